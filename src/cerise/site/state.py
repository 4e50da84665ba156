"""What a site remembers across a restart. Times are Unix seconds."""

from pathlib import Path
from typing import Literal

import msgspec

from cerise.files import write_file_atomically
from cerise.site.settings import Job
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
STATE_FILE_NAME = "state.json"


class Progress(msgspec.Struct):
    """A job, and the energy of the intervals decided for it. A withdrawn job keeps its record."""

    job: Job
    delivered_kwh: float = 0.0
    is_active: bool = True
    # A job that is not admitted gets the capacity that the admitted ones leave.
    is_admitted: bool = True


class Commitment(msgspec.Struct, frozen=True):
    """The power decided for one interval, wherever it runs."""

    start: int
    end: int
    power_kw: float
    job_power_kw: dict[str, float]


class Booking(msgspec.Struct):
    """A shift that the site has requested. Only `accepted` lets load leave the site.

    `unconfirmed` may be accepted and is looked up. `abandoned` is cancelled.
    """

    region: str
    start: int
    end: int
    power_kw: int
    status: Literal["accepted", "unconfirmed", "abandoned"] = "abandoned"


class SiteState(msgspec.Struct):
    """The contents of `state.json`."""

    format_version: int
    jobs: list[Progress] = []
    # A battery bank's energy at the end of the last commitment. None stands for half full.
    stored_kwh: float | None = None
    # Identifies the latest correction of `stored_kwh`. None in a file of release 0.1.0.
    measurement_id: str | None = None
    # The flexible energy at home by hour since the Unix epoch, kept under a demand charge.
    home_kwh_by_hour: dict[int, float] = {}
    # The last two: the running interval, and the next one if it is decided.
    commitments: list[Commitment] = []
    bookings: dict[str, Booking] = {}


def load_state(path: Path | None) -> SiteState:
    """Return the state in `path`, or an empty one."""
    if path is None or not path.exists():
        return SiteState(FORMAT_VERSION, measurement_id="")
    state = decode_versioned_json(path.read_bytes(), path, SiteState, FORMAT_VERSION)
    # The file may predate a revocation that the site has already acknowledged.
    for booking in state.bookings.values():
        if booking.status == "accepted":
            booking.status = "unconfirmed"
    return state


def save_state(path: Path | None, state: SiteState) -> None:
    """Durably replace `path`, if there is one."""
    if path is not None:
        write_file_atomically(path, msgspec.json.encode(state))
