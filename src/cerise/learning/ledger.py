"""The durable record of the rounds in which an operator has used its meter readings."""

from pathlib import Path

import msgspec

from cerise.errors import InputError
from cerise.files import sync_directory, write_file_atomically
from cerise.learning.eligibility import PrivacySchedule
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1


class Ledger(msgspec.Struct, frozen=True, kw_only=True):
    """The schedule under which updates were released, and the last round that released one.

    Every round up to `last_round` counts as charged, whether or not the operator took part.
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
    return decode_versioned_json(path.read_bytes(), path, Ledger, FORMAT_VERSION)


def charge_round(data_directory: Path, schedule: PrivacySchedule, round_number: int) -> bool:
    """Durably charge `round_number`. Return False if it or a later round is already charged.

    Raises InputError if earlier rounds were charged under another schedule, because a changed
    schedule could make retired blocks eligible again.
    """
    path = get_ledger_path(data_directory)
    ledger = load_ledger(data_directory)
    if ledger is None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(data_directory)
    elif ledger.schedule != schedule:
        raise InputError(
            f"{path}: the budget was spent under {msgspec.json.encode(ledger.schedule).decode()}, "
            f"but the alliance now has {msgspec.json.encode(schedule).decode()}; install the "
            "manifest that has those values"
        )
    elif round_number <= ledger.last_round:
        return False
    content = msgspec.json.encode(Ledger(schedule=schedule, last_round=round_number))
    write_file_atomically(path, content, b"\n")
    return True
