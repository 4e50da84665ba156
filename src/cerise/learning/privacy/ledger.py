"""The durable record of the rounds in which an operator has used its meter readings."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.files import sync_directory, write_file_atomically
from cerise.learning.privacy.eligibility import (
    MAX_SITE_COUNT,
    PrivacySchedule,
    compute_site_id,
    merge_keys,
)
from cerise.paths import path_exists
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 4


class Ledger(msgspec.Struct, frozen=True, kw_only=True):
    """The schedule under which updates were released, and the last round that released one.

    Every round counts as charged, whether or not the operator took part.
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
    return path_exists(_get_outdated_path(data_directory))


def set_ledger_outdated(data_directory: Path, is_outdated: bool) -> None:
    """Store the result of `is_ledger_outdated`."""
    path = _get_outdated_path(data_directory)
    if not is_outdated:
        path.unlink(missing_ok=True)
    elif not path_exists(path):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory)
        write_file_atomically(path, b"")


def load_ledger(data_directory: Path) -> Ledger | None:
    """Return the ledger, or None if no round has been charged."""
    path = get_ledger_path(data_directory)
    if not path_exists(path):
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


class Entrant(NamedTuple):
    """A registered site. All of its `privacy_ids` get the same entry."""

    privacy_ids: Sequence[str]
    has_start_history: bool
    # A round in which it may have trained without an entry.
    spent_round: int | None = None


def register_sites(
    schedule: PrivacySchedule, round_number: int, sites: Iterable[Entrant], confirmed_round: int
) -> PrivacySchedule:
    """Let each new site that has enough history begin at the next start after `round_number`.

    A site reserves its entries whatever its readings, so those never exclude a later one.
    """
    first_rounds, parents = dict(schedule.first_round_by_site), dict(schedule.parent_by_site)
    free_count = MAX_SITE_COUNT - len(first_rounds)
    can_start = round_number + 1 >= schedule.settings.backlog_first_round
    start_round = schedule.site_rounds.find_start(round_number + 1)
    for site in sites:
        keys = list(map(compute_site_id, site.privacy_ids))
        if (missing_count := sum(key not in first_rounds for key in keys)) > free_count:
            continue
        free_count -= missing_count
        own_start = start_round if can_start and site.has_start_history else None
        rounds = [*map(first_rounds.get, keys), site.spent_round, own_start]
        if known_rounds := [each for each in rounds if each is not None]:
            first_rounds |= dict.fromkeys(keys, min(known_rounds))
            merge_keys(parents, keys)
    return replace(
        schedule,
        first_round_by_site=first_rounds,
        parent_by_site=parents,
        confirmed_round=max(confirmed_round, schedule.confirmed_round),
    )


def save_ledger(data_directory: Path, ledger: Ledger) -> None:
    """Replace the ledger durably."""
    path = get_ledger_path(data_directory)
    if not path_exists(path):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory)
    schedule = msgspec.Raw(msgspec.json.encode(ledger.schedule))
    stored = _LedgerFile(ledger.format_version, schedule, ledger.last_round)
    stored = replace(stored, checksum=stored.compute_checksum())
    write_file_atomically(path, msgspec.json.encode(stored), b"\n")
