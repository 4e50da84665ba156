"""The durable record of the rounds in which an operator has used its meter readings."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cerise.errors import InputError
from cerise.files import sync_directory, write_file_atomically
from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.exemptions import exempt_absent_hours
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 2


class Ledger(msgspec.Struct, frozen=True, kw_only=True):
    """The schedule under which updates were released, and the last round that released one.

    A round without an exemption counts as charged, whether or not the operator took part.
    """

    format_version: int = FORMAT_VERSION
    schedule: PrivacySchedule
    last_round: int


def get_ledger_path(data_directory: Path) -> Path:
    return data_directory / "privacy" / "ledger.json"


def load_ledger(data_directory: Path) -> Ledger | None:
    """Return the ledger, or None if no round has been charged."""
    path = get_ledger_path(data_directory)
    if not path.exists():
        return None
    return decode_versioned_json(
        path.read_bytes(), path, Ledger, FORMAT_VERSION, earlier_versions=(1,)
    )


def charge_round(
    data_directory: Path,
    schedule: PrivacySchedule,
    round_number: int,
    meters: Sequence[SeriesSummary],
) -> PrivacySchedule | None:
    """Durably charge `round_number`, and return `schedule` with the operator's exemptions.

    Returns None if that or a later round is already charged.

    Raises InputError if earlier rounds were charged under another schedule, because a changed
    schedule could make retired blocks eligible again.
    """
    ledger = load_ledger(data_directory) or Ledger(schedule=schedule, last_round=-1)
    if (recorded := replace(ledger.schedule, exemptions=())) != schedule:
        raise InputError(
            f"{get_ledger_path(data_directory)}: the budget was spent under "
            f"{msgspec.json.encode(recorded).decode()}, but the alliance now has "
            f"{msgspec.json.encode(schedule).decode()}; install the manifest that has those values"
        )
    if round_number <= ledger.last_round:
        return None
    schedule = exempt_absent_hours(ledger.schedule, round_number, meters)
    _save_ledger(data_directory, Ledger(schedule=schedule, last_round=round_number))
    return schedule


def _save_ledger(data_directory: Path, ledger: Ledger) -> None:
    path = get_ledger_path(data_directory)
    if not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory)
    write_file_atomically(path, msgspec.json.encode(ledger), b"\n")
