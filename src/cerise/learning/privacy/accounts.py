"""Charges each round to an operator's registered sites. It reads no meter readings."""

import contextlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import structlog
from msgspec.structs import replace

from cerise.errors import InputError, StorageError
from cerise.files import write_file_atomically
from cerise.learning.history.registry import FirstRounds
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy import conversion
from cerise.learning.privacy.budget import CohortBudget, compute_budget
from cerise.learning.privacy.eligibility import (
    PrivacySchedule,
    compute_site_id,
    find_root_key,
    merge_keys,
)
from cerise.learning.privacy.ledger import (
    Entrant,
    Ledger,
    LedgerChecksumError,
    LedgerConfirmation,
    get_ledger_path,
    get_opt_in_path,
    load_ledger,
    register_sites,
    save_ledger,
)
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Span
from cerise.paths import path_exists

_logger = structlog.get_logger(__name__)


class RegisteredSite(NamedTuple):
    """`spans` has the hours of each stored series that may train, under the series' name."""

    privacy_id: str
    ledger_names: list[str]
    spans: list[Span]
    # Whether a current ledger or the administrator has shown that no other site is this meter.
    is_distinct: bool = True

    @property
    def has_start_history(self) -> bool:
        return any(span.has_start_history for span in self.spans)


class Fleet(NamedTuple):
    """An operator's registered sites, in the order of their registration."""

    sites: list[RegisteredSite]
    site_capacity: int
    unregistered_count: int
    charged_id_groups: list[list[str]]

    def compute_budget(self, schedule: PrivacySchedule, round_number: int) -> list[CohortBudget]:
        ids_of_sites = [site.ledger_names for site in self.sites if site.spans]
        return compute_budget(ids_of_sites, schedule, round_number)


class ChargedRound(NamedTuple):
    """What a round may use. Only `site_capacity` may leave the operator."""

    # None if the round gets no meter data.
    schedule: PrivacySchedule | None = None
    # One for each privacy ID, which is its name, so a site adds at most one clipped gradient.
    sites: Sequence[Span] = ()
    series_name_by_id: Mapping[str, str] = {}
    site_capacity: int = 0
    unregistered_count: int = 0
    has_history: bool = False
    # None unless the round was charged in a current ledger.
    budgets: list[CohortBudget] | None = None


def load_fleet(store: HistoryStore, schedule: PrivacySchedule, is_current: bool = True) -> Fleet:
    """`is_current` says whether `schedule` is from a ledger that has every merge of IDs."""
    with store.read_history() as transaction:
        registry, summaries = transaction.registry, transaction.list_series(SeriesKind.LOAD)
    spans = {
        summary.name: conversion.exclude_blocks(schedule, Span.from_summary(summary))
        for summary in summaries
    }
    groups = registry.charged_id_groups
    charged_ids = {privacy_id for group in groups for privacy_id in group}
    sites = [
        RegisteredSite(
            site.privacy_id,
            registry.list_ledger_names(site, schedule.first_round_by_site),
            [spans.pop(name) for name in site.series_names if name in spans],
            site.is_declared_new or not charged_ids.isdisjoint(site.ledger_names),
        )
        for site in registry.sites
    ]
    sites = _merge_sites(sites, schedule, [] if is_current else groups)
    return Fleet(sites, registry.site_capacity, len(spans), groups)


def _merge_sites(
    sites: list[RegisteredSite], schedule: PrivacySchedule, id_groups: list[list[str]]
) -> list[RegisteredSite]:
    """Combine the sites whose IDs were one site's before a removal or a loss of the registry."""
    parents, site_by_root = dict(schedule.parent_by_site), dict[str, RegisteredSite]()
    for privacy_ids in (*id_groups, *(site.ledger_names for site in sites)):
        merge_keys(parents, list(map(compute_site_id, privacy_ids)))
    for site in sites:
        root = find_root_key(parents, compute_site_id(site.ledger_names[0]))
        merged = site_by_root.setdefault(root, RegisteredSite(site.privacy_id, [], [], False))
        merged.ledger_names.extend(site.ledger_names)
        merged.spans.extend(site.spans)
        site_by_root[root] = merged._replace(is_distinct=merged.is_distinct or site.is_distinct)
    return list(site_by_root.values())


def enter_sites(
    schedule: PrivacySchedule,
    round_number: int,
    fleet: Fleet,
    confirmed_round: int = -1,
    daily_round: int | None = None,
) -> PrivacySchedule:
    """Return `schedule` with the entries of `fleet`, which has trained since any `daily_round`."""
    if not schedule.settings.has_site_ledger:
        return schedule
    entrants = []
    for site in fleet.sites:
        rounds = [conversion.find_backlog_round(schedule, span.start_hour) for span in site.spans]
        rounds.append(daily_round if site.has_start_history else None)
        spent_round = min((each for each in rounds if each is not None), default=None)
        entrants.append(Entrant(site.ledger_names, site.has_start_history, spent_round))
    return register_sites(schedule, round_number, entrants, confirmed_round)


class Membership(NamedTuple):
    """`operator_id` differs between alliances, and when a company joins again."""

    operator_id: str = ""
    # Whether it was added after training was enabled, and whether any operator has left.
    is_added: bool = False
    has_former_operator: bool = False


DEFAULT_MEMBERSHIP = Membership()


class SiteAccounts:
    """One operator's ledger and registry, as its rounds use them."""

    def __init__(
        self,
        data_directory: Path,
        schedule: PrivacySchedule,
        confirmation: LedgerConfirmation,
        membership: Membership = DEFAULT_MEMBERSHIP,
    ) -> None:
        self._data_directory = data_directory
        self._schedule = schedule
        self._confirmation = confirmation
        self._membership = membership
        self._store = HistoryStore(data_directory / DIRECTORY_NAME)
        # It has the first round in which sites trained without a ledger, until one charges it.
        self._daily_round_path = get_ledger_path(data_directory).with_name("daily-round")
        self._last_round = -1

    def charge_round(self, round_number: int, random: SecureRandom) -> ChargedRound:
        """Durably charge `round_number`, unless that or a later round is already charged.

        Raises InputError if earlier rounds were charged under other settings.
        """
        is_current = self._confirmation.is_current or not self._schedule.settings.has_site_ledger
        ledger = self._load_ledger(is_current)
        schedule, budgets = ledger.schedule, None
        is_open = round_number > max(ledger.last_round, self._last_round)
        if is_open and is_current:
            schedule = conversion.convert_schedule(schedule, round_number)
            self._adopt_history(schedule.first_round_by_site)
        fleet = load_fleet(self._store, schedule, is_current)
        if is_open and is_current:
            schedule = self._charge_ledger(schedule, round_number, fleet)
            budgets = fleet.compute_budget(schedule, round_number)
        elif is_open:
            schedule = self._charge_daily_round(schedule, round_number, fleet)
            self._last_round = round_number
        sites, series_name_by_id = [], {}
        for site in fleet.sites:
            if spans := [span for span in site.spans if span.has_example]:
                span = spans[random.draw_integers(1, len(spans))[0] if len(spans) > 1 else 0]
                sites.append(span._replace(name=site.privacy_id))
                series_name_by_id[site.privacy_id] = span.name
        has_history = any(site.has_start_history for site in fleet.sites)
        return ChargedRound(
            schedule if is_open else None,
            sites,
            series_name_by_id,
            fleet.site_capacity,
            fleet.unregistered_count,
            has_history if schedule.settings.has_site_ledger else bool(sites),
            budgets,
        )

    def _load_ledger(self, is_current: bool) -> Ledger:
        ledger = None
        with contextlib.suppress(*([] if is_current else [LedgerChecksumError])):
            ledger = load_ledger(self._data_directory)
        ledger = ledger or Ledger(schedule=self._schedule, last_round=-1)
        stored = ledger.schedule
        recorded = PrivacySchedule(stored.settings, stored.start_seconds, stored.period_seconds)
        if recorded != self._schedule:
            raise InputError(
                f"{get_ledger_path(self._data_directory)}: the budget was spent under "
                f"{msgspec.json.encode(recorded).decode()}, but the alliance now has "
                f"{msgspec.json.encode(self._schedule).decode()}; install the manifest that has "
                "those values"
            )
        return ledger

    def _charge_ledger(
        self, schedule: PrivacySchedule, round_number: int, fleet: Fleet
    ) -> PrivacySchedule:
        path = self._daily_round_path
        daily_round = int(path.read_bytes()) if path_exists(path) else None
        confirmed_round = self._confirmation.round_number
        schedule = enter_sites(schedule, round_number, fleet, confirmed_round, daily_round)
        if schedule.opt_in_round is None and path_exists(get_opt_in_path(self._data_directory)):
            schedule = replace(schedule, opt_in_round=round_number)
        save_ledger(self._data_directory, Ledger(schedule=schedule, last_round=round_number))
        path.unlink(missing_ok=True)
        if (groups := [site.ledger_names for site in fleet.sites]) != fleet.charged_id_groups:
            # A round must not wait for an import. The next one tries again.
            with (
                contextlib.suppress(StorageError),
                self._store.edit_history(waits_for_lock=False) as transaction,
            ):
                transaction.registry.set_charged_id_groups(groups)
        return schedule

    def _charge_daily_round(
        self, schedule: PrivacySchedule, round_number: int, fleet: Fleet
    ) -> PrivacySchedule:
        """Make sites eligible only in the daily rounds, which every first round includes."""
        first_round = -schedule.site_rounds.daily_phase_offset
        if round_number < schedule.settings.backlog_first_round or not any(
            schedule.count_site_rounds(first_round, range(round_number, round_number + 1))
        ):
            return replace(schedule, first_round_by_site={})
        if not path_exists(self._daily_round_path):
            self._daily_round_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(self._daily_round_path, b"%d" % round_number)
        sites = [site for site in fleet.sites if site.is_distinct]
        if len(sites) < len(fleet.sites):
            _logger.warning(
                "without the ledger, some privacy IDs may be one meter's, so they do not train",
                id_count=len(fleet.sites) - len(sites),
                correction="restore the ledger, or confirm distinct meters with `--new`",
            )
        keys = (compute_site_id(site.privacy_id) for site in sites if site.has_start_history)
        return replace(schedule, first_round_by_site=dict.fromkeys(keys, first_round))

    def _adopt_history(self, first_rounds: FirstRounds) -> None:
        """Unregister the sites that may have spent a budget under an entry that they lack."""
        operator_id, is_added, has_former_operator = self._membership
        may_have_rejoined = is_added or (has_former_operator and not first_rounds)
        with self._store.read_history() as transaction:
            is_unrecorded = may_have_rejoined and not transaction.registry.may_have_rejoined
            trained_by = transaction.get_trained_by()
            is_foreign = trained_by not in (None, operator_id)
            is_first_use = trained_by is None and bool(first_rounds)
            has_doubt = transaction.registry.list_doubtful_sites(first_rounds, is_foreign)
        # Nearly every round changes nothing, and must not wait for a long import.
        if is_foreign or is_first_use or is_unrecorded or has_doubt:
            with self._store.edit_history() as transaction:
                transaction.set_trained_by(operator_id)
                if may_have_rejoined:
                    transaction.registry.record_possible_rejoin()
                for site in transaction.registry.list_doubtful_sites(first_rounds, is_foreign):
                    transaction.registry.remove_series(site.series_names)
