"""The checks with which an administrator's commands give loads a privacy budget."""

import re
from collections.abc import Collection, Mapping, Sequence

from cerise.errors import InputError
from cerise.learning.history.duplicates import Copy
from cerise.learning.history.privacy_ids import (
    find_metering_point_id,
    is_bare_nmi,
    is_metering_point_id,
)
from cerise.learning.history.registry import FirstRounds, Registry
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import HistoryStore, Transaction
from cerise.learning.privacy.eligibility import MAX_SITE_COUNT, compute_site_id
from cerise.learning.privacy.ledger import load_ledger


class DoubtfulMeterError(InputError):
    """A series that would get a new budget may be a known meter."""


def load_first_rounds(store: HistoryStore) -> FirstRounds:
    """Return the entries of the ledger in the data directory of `store`."""
    ledger = load_ledger(store.path.parent.parent)
    return ledger.schedule.first_round_by_site if ledger else {}


def confirm_series(
    store: HistoryStore,
    id_by_name: Mapping[str, str | None],
    *,
    is_new: bool = False,
    allow_duplicates: bool = False,
) -> dict[str, str]:
    """Register every series, or raise InputError and register none. Returns the IDs by name.

    None keeps a registered ID, and otherwise takes the name. `is_new` declares that no series
    which gets a new budget is a known meter.
    """
    with store.edit_history() as transaction:
        registry, first_rounds = transaction.registry, load_first_rounds(store)
        ids = {
            name: privacy_id or registry.get_privacy_id(name) or choose_default_id(name)
            for name, privacy_id in id_by_name.items()
        }
        registry.release_reserved_names(ids)
        new_ids, doubts = _select_new_budgets(registry, ids, first_rounds)
        if doubts and not is_new and not _are_certainly_new(registry, new_ids, first_rounds):
            name, doubt = min(doubts.items())
            raise DoubtfulMeterError(
                f"{name!r} may be a known meter, because {doubt}; if it is, pass that meter's "
                "--id or run `cerise data rename OLD NEW`; otherwise pass --new"
            )
        if not allow_duplicates:
            _refuse_copies(transaction, new_ids)
        registry.register_series(ids, first_rounds, is_new)
        return ids


def register_imported_series(
    store: HistoryStore,
    transaction: Transaction,
    identifier_by_name: Mapping[str, str],
    *,
    register: bool,
    is_new: bool,
    allow_duplicates: bool,
    declared_ids: Mapping[str, str],
    new_names: Collection[str],
) -> None:
    """Register those imported loads that are certainly new, or whose ID has a budget.

    `identifier_by_name` has each load's ID in its file, or "". Only `register` and `is_new`
    register a load without one, unless a mapping has it in `declared_ids`. No ID changes.
    `new_names` were not stored before the import.
    """
    registry = transaction.registry
    ids = {
        name: declared_ids.get(name) or identifier or choose_default_id(name)
        for name, identifier in identifier_by_name.items()
        if registry.get_privacy_id(name) is None
        and (identifier or register or is_new or name in declared_ids)
    }
    if not ids:
        return
    first_rounds = load_first_rounds(store)
    new_ids, doubts = _select_new_budgets(registry, ids, first_rounds)
    if is_new or (
        all(identifier_by_name[name] == key for name, key in new_ids.items())
        and _are_certainly_new(registry, new_ids, first_rounds)
    ):
        doubtful_names: Collection[str] = ()
    else:
        undeclared_names = () if register else new_ids.keys() - declared_ids
        doubtful_names = {*doubts, *undeclared_names}
    if not allow_duplicates:
        _refuse_copies(transaction, _omit_names(new_ids, doubtful_names), new_names)
    registry.register_series(_omit_names(ids, doubtful_names), first_rounds, is_new)


def store_generated_history(store: HistoryStore, series_list: Sequence[Series]) -> None:
    """Append `series_list`, register its loads by name, and fit `site_capacity` to them."""
    with store.edit_history() as transaction:
        transaction.append_series(series_list, replace_values=False)
        names = [series.name for series in series_list if series.kind is SeriesKind.LOAD]
        registry = transaction.registry
        registry.set_site_capacity(MAX_SITE_COUNT)
        registry.register_series({name: name for name in names}, {})
        registry.set_site_capacity(max(len(registry.sites), 1))


def choose_default_id(name: str) -> str:
    return find_metering_point_id(name) or name


def list_copies(transaction: Transaction, id_by_name: Mapping[str, str]) -> list[Copy]:
    """Return each pair of loads that are copies under different IDs, with its first period.

    `id_by_name` has the unregistered loads to compare too. Removed loads are always compared.
    """
    registry, stored_names = transaction.registry, transaction.list_names()

    def get_id(name: str) -> str | None:
        default_id = None if name in stored_names else name
        return id_by_name.get(name) or registry.get_privacy_id(name) or default_id

    return transaction.detector.list_stored_copies(get_id)


def _omit_names(id_by_name: Mapping[str, str], names: Collection[str]) -> dict[str, str]:
    return {name: key for name, key in id_by_name.items() if name not in names}


def _select_new_budgets(
    registry: Registry, id_by_name: Mapping[str, str], first_rounds: FirstRounds
) -> tuple[dict[str, str], dict[str, str]]:
    """Return the assignments that start a budget, and why each may be another ID's meter."""
    unassigned_entries = registry.select_unassigned_entries(first_rounds)
    known_ids = {
        privacy_id
        for name, privacy_id in id_by_name.items()
        if registry.has_budget(privacy_id, first_rounds)
        or registry.get_privacy_id(name)
        or compute_site_id(name) in unassigned_entries
    }
    new_ids = {name: key for name, key in id_by_name.items() if key not in known_ids}
    if registry.may_have_rejoined:
        return new_ids, dict.fromkeys(new_ids, "it may have trained under another operator's name")
    if count := len(unassigned_entries - set(map(compute_site_id, (*id_by_name, *known_ids)))):
        doubt = f"the ledger has {count} privacy IDs without a series"
        return new_ids, dict.fromkeys(new_ids, doubt)
    registered_ids = (key for site in registry.sites for key in site.ledger_names)
    id_by_spelling, doubts = {_normalize_id(key): key for key in registered_ids}, {}
    for name, privacy_id in new_ids.items():
        other_id = id_by_spelling.setdefault(_normalize_id(privacy_id), privacy_id)
        if other_id != privacy_id:
            doubts[name] = f"its privacy ID differs from {other_id!r} only in case or punctuation"
    return new_ids, doubts


def _are_certainly_new(
    registry: Registry, id_by_name: Mapping[str, str], first_rounds: FirstRounds
) -> bool:
    has_scheme = all(map(is_metering_point_id, id_by_name.values()))
    return has_scheme and registry.has_only_metering_point_ids(first_rounds)


def _normalize_id(privacy_id: str) -> str:
    if is_bare_nmi(privacy_id):
        privacy_id = find_metering_point_id(f"NMI:{privacy_id}") or privacy_id
    return " ".join(re.findall(r"[^\W_]+", privacy_id.casefold()))


def _refuse_copies(
    transaction: Transaction, id_by_name: Mapping[str, str], new_names: Collection[str] = ()
) -> None:
    for copy in list_copies(transaction, id_by_name) if id_by_name else ():
        if copy.name not in id_by_name:
            copy = copy._replace(name=copy.other_name, other_name=copy.name)
        if copy.name in id_by_name:
            correction = f"run `cerise data rename {copy.other_name!r} {copy.name!r}`"
            raise copy.create_error(correction, new_names)
