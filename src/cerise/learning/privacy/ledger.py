"""The durable record of the rounds in which an operator has used its meter readings."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from cerise.errors import InputError, StorageError
from cerise.files import sync_directory, write_file_atomically
from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.eligibility import (
    PrivacySchedule,
    SiteHours,
    compute_site_id,
    get_block_offset,
)
from cerise.learning.privacy.exemptions import exempt_absent_hours
from cerise.learning.privacy.sampling import Span
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 4
# The capacity of the encrypted copy, whose size must not depend on the sites.
MAX_SITE_COUNT = 16_384


class Ledger(msgspec.Struct, frozen=True, kw_only=True):
    """The schedule under which updates were released, and the last round that released one.

    A round without an exemption counts as charged, whether or not the operator took part.
    """

    format_version: int = FORMAT_VERSION
    schedule: PrivacySchedule
    last_round: int


class _LedgerFile(msgspec.Struct, frozen=True):
    """A Ledger with the bytes of its schedule. Release 0.3.0 ignores and omits `checksum`."""

    format_version: int
    schedule: msgspec.Raw
    last_round: int
    checksum: str | None = None

    def compute_checksum(self) -> str:
        return blake3(msgspec.json.encode(replace(self, checksum=None))).hexdigest()


class LedgerChecksumError(StorageError):
    """The ledger differs from what was written."""


@dataclass
class LedgerConfirmation:
    """What the other operators have confirmed to this process about its site ledger."""

    # Whether the ledger on disk has every site that ever trained.
    is_current: bool = False
    # The latest round whose ledger, written by this process, a quorum has recorded.
    round_number: int = -1


def get_ledger_path(data_directory: Path) -> Path:
    return data_directory / "privacy" / "ledger.json"


def get_opt_in_path(data_directory: Path) -> Path:
    """Return the empty file by which an operator asks to go on training under a lifetime budget."""
    return data_directory / "privacy" / "opt-in"


def _get_outdated_path(data_directory: Path) -> Path:
    return data_directory / "privacy" / "outdated"


def is_ledger_outdated(data_directory: Path) -> bool:
    """Return whether the site ledger on disk may lack sites that have trained."""
    return _get_outdated_path(data_directory).exists()


def set_ledger_outdated(data_directory: Path, is_outdated: bool) -> None:
    """Store the result of `is_ledger_outdated`."""
    path = _get_outdated_path(data_directory)
    if not is_outdated:
        path.unlink(missing_ok=True)
    elif not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory)
        write_file_atomically(path, b"")


def load_ledger(data_directory: Path) -> Ledger | None:
    """Return the ledger, or None if no round has been charged."""
    path = get_ledger_path(data_directory)
    if not path.exists():
        return None
    content, earlier_versions = path.read_bytes(), (2, 3)
    stored = decode_versioned_json(content, path, _LedgerFile, FORMAT_VERSION, earlier_versions)
    if stored.checksum not in (None, stored.compute_checksum()):
        raise LedgerChecksumError(
            f"{path}: the content does not match its checksum; delete it and restart the operator"
        )
    ledger = decode_versioned_json(content, path, Ledger, FORMAT_VERSION, earlier_versions)
    if ledger.format_version < FORMAT_VERSION:
        settings = replace(ledger.schedule.settings, budget_period="lifetime")
        if ledger.format_version == 2:
            settings = replace(settings, budget_start="backlog")
        return Ledger(
            schedule=replace(ledger.schedule, settings=settings), last_round=ledger.last_round
        )
    return ledger


def can_register_site(schedule: PrivacySchedule, round_number: int, site_count: int) -> bool:
    """Return whether a ledger with `site_count` entries accepts another in `round_number`."""
    return round_number + 1 >= schedule.settings.backlog_first_round and site_count < MAX_SITE_COUNT


def register_sites(
    schedule: PrivacySchedule, round_number: int, sites: Iterable[Span], confirmed_round: int
) -> PrivacySchedule:
    """Let each new site that has enough history begin at the next start after `round_number`."""
    first_rounds = dict(schedule.first_round_by_site)
    if can_register_site(schedule, round_number, len(first_rounds)):
        start_round = schedule.site_rounds.find_start(round_number + 1)
        for site in sites:
            if site.has_start_history and len(first_rounds) < MAX_SITE_COUNT:
                first_rounds.setdefault(compute_site_id(site.name), start_round)
    confirmed_round = max(confirmed_round, schedule.confirmed_round)
    return replace(schedule, first_round_by_site=first_rounds, confirmed_round=confirmed_round)


def record_site_hours(
    schedule: PrivacySchedule, meters: Iterable[SeriesSummary]
) -> PrivacySchedule:
    """Extend `schedule.hours_by_site` to the readings of `meters`."""
    hours_by_site = dict(schedule.hours_by_site)
    for name, start_hour, end_hour in map(Span.from_summary, meters):
        site_id = compute_site_id(name)
        if (known := hours_by_site.get(site_id)) is not None:
            start_hour, end_hour = min(start_hour, known.start_hour), max(end_hour, known.end_hour)
        hours_by_site[site_id] = SiteHours(get_block_offset(name), start_hour, end_hour)
    return replace(schedule, hours_by_site=hours_by_site)


def charge_round(
    data_directory: Path,
    schedule: PrivacySchedule,
    round_number: int,
    meters: Sequence[SeriesSummary],
    confirmed_round: int = -1,
) -> PrivacySchedule | None:
    """Durably charge `round_number`, and return `schedule` with the ledger's entries.

    Returns None if that or a later round is already charged.

    Raises InputError if earlier rounds were charged under another schedule, because a changed
    schedule could make retired blocks eligible again.
    """
    ledger = load_ledger(data_directory) or Ledger(schedule=schedule, last_round=-1)
    recorded = PrivacySchedule(
        ledger.schedule.settings, ledger.schedule.start_seconds, ledger.schedule.period_seconds
    )
    if recorded != schedule:
        raise InputError(
            f"{get_ledger_path(data_directory)}: the budget was spent under "
            f"{msgspec.json.encode(recorded).decode()}, but the alliance now has "
            f"{msgspec.json.encode(schedule).decode()}; install the manifest that has those values"
        )
    if round_number <= ledger.last_round:
        return None
    if schedule.settings.has_site_ledger:
        sites = map(Span.from_summary, meters)
        schedule = register_sites(ledger.schedule, round_number, sites, confirmed_round)
        if schedule.opt_in_round is None and get_opt_in_path(data_directory).exists():
            schedule = replace(schedule, opt_in_round=round_number)
    else:
        schedule = exempt_absent_hours(ledger.schedule, round_number, meters)
        schedule = record_site_hours(schedule, meters)
    save_ledger(data_directory, Ledger(schedule=schedule, last_round=round_number))
    return schedule


def save_ledger(data_directory: Path, ledger: Ledger) -> None:
    """Replace the ledger durably."""
    path = get_ledger_path(data_directory)
    if not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory)
    schedule = msgspec.Raw(msgspec.json.encode(ledger.schedule))
    stored = _LedgerFile(ledger.format_version, schedule, ledger.last_round)
    stored = replace(stored, checksum=stored.compute_checksum())
    write_file_atomically(path, msgspec.json.encode(stored), b"\n")
