"""What a site remembers across a restart. Times are Unix seconds."""

from pathlib import Path
from typing import Literal

import msgspec

from cerise.files import write_file_atomically
from cerise.learning.planning.runs import Segment
from cerise.paths import path_exists
from cerise.site.settings import Job
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 2
STATE_FILE_NAME = "state.json"


class Progress(msgspec.Struct):
    """A job, and the energy of the intervals decided for it. A withdrawn job keeps its record."""

    job: Job
    delivered_kwh: float = 0.0
    is_active: bool = True
    # A job that is not admitted gets the capacity that the admitted ones leave.
    is_admitted: bool = True
    # Unique in the site's state, and unchanged when the job changes.
    job_id: int = 0
    # With a minimum power: its last run so far, and the planned ones that complete it.
    segments: list[Segment] = []


class Commitment(msgspec.Struct, frozen=True):
    """The constant power of an interval or a part of one, wherever it runs."""

    start: int
    end: int
    power_kw: float
    job_power_kw: dict[str, float]
    power_kw_by_job_id: dict[int, float] = {}
    # The part of `power_kw` under shifts, when the commitment was decided or applied.
    remote_kw: float = 0.0


class PowerRange(msgspec.Struct, frozen=True):
    """`lowest` bounds the total, the home and each job's power. `highest` bounds the total."""

    lowest: list[Commitment]
    highest: list[Commitment]


class UnconfirmedStart(msgspec.Struct, frozen=True):
    """A start whose time no second clock has confirmed, and what it credited for its downtime."""

    downtime_seconds: int
    credited: list[Commitment]


class RemoteLoad(msgspec.Struct, frozen=True):
    """Load that runs in `region` under an accepted shift."""

    shift_id: str
    region: str
    power_kw: float
    # Each job's part. The rest of its power runs at home.
    job_power_kw: dict[str, float] = {}


class RemoteSpan(msgspec.Struct, frozen=True):
    """The remote loads of one setpoint."""

    start: int
    end: int
    loads: list[RemoteLoad]


class Booking(msgspec.Struct):
    """A shift that the site has requested. Only `accepted` lets load leave the site.

    `unconfirmed` may be accepted and is looked up, or replaced if its ID is unmarked. `abandoned`
    is cancelled. `revoked` is kept so that a repeated revocation is recognized.
    """

    region: str
    start: int
    end: int
    power_kw: int
    status: Literal["accepted", "unconfirmed", "abandoned", "revoked"] = "abandoned"
    sink: str | None = None

    def create_part(self, start: int, end: int, power_kw: int) -> "Booking":
        """Return the booking of a shift that is to replace this one."""
        return Booking(self.region, start, end, power_kw, sink=self.sink)


class SiteState(msgspec.Struct):
    """The contents of `state.json`."""

    format_version: int
    jobs: list[Progress] = []
    next_job_id: int = 0
    # The jobs that the last decision ended. It precedes their deadlines, so they may still run.
    ended_job_ids: list[int] = []
    # The settings under which the jobs were admitted, or 0.
    admission_cap_kw: float = 0.0
    admission_efficiency: float = 0.0
    # A battery bank's energy at the end of the last commitment. None stands for half full.
    stored_kwh: float | None = None
    # Identifies the latest correction of `stored_kwh`. None in a file of release 0.1.0.
    measurement_id: str | None = None
    # The flexible energy at home by hour since the Unix epoch, kept under a demand charge.
    home_kwh_by_hour: dict[int, float] = {}
    # Those of the last two decided intervals.
    commitments: list[Commitment] = []
    # The commitments that the equipment last confirmed.
    applied: list[Commitment] = []
    # The range of `applied` and of the calls since then that the equipment may have followed.
    unconfirmed: PowerRange | None = None
    # How far such calls may have put a bank below (negative) and above `stored_kwh`.
    stored_errors_kwh: tuple[float, float] = (0.0, 0.0)
    # The latest ones, in order.
    unconfirmed_starts: list[UnconfirmedStart] = []
    # Those of the setpoints that the equipment was last given, in order.
    remote_spans: list[RemoteSpan] = []
    # The energies above count what was applied until this time, and `commitments` after it.
    accounted_until: int = 0
    bookings: dict[str, Booking] = {}
    # The time of the equipment's first failure since its last success.
    failing_since: int | None = None
    # Until its next success, the equipment may follow other setpoints that end by this time.
    unknown_until: int = 0
    # Disjoint and in order, each of whole intervals (`limits.py`).
    import_limits: list[Segment] = []
    export_limits: list[Segment] = []

    def list_cap_reductions(self, power_cap_kw: float) -> list[Segment]:
        """Return how far the import limits lie below `power_cap_kw`."""
        return [
            Segment(a, b, power_cap_kw - kw) for a, b, kw in self.import_limits if kw < power_cap_kw
        ]

    @property
    def decided_until(self) -> int:
        """The time at which the last decided interval ends, or 0."""
        return self.commitments[-1].end if self.commitments else 0

    def extend_unknown_until(self, end: int = 0) -> None:
        """Raise `unknown_until` to `end`, and to the end of the decided and applied commitments."""
        ends = (each.end for each in self.commitments + self.applied)
        self.unknown_until = max(self.unknown_until, end, *ends)


def load_state(path: Path | None) -> SiteState:
    """Return the state in `path`, or an empty one."""
    if path is None or not path_exists(path):
        return SiteState(FORMAT_VERSION, measurement_id="")
    state = decode_versioned_json(path.read_bytes(), path, SiteState, FORMAT_VERSION, (1,))
    if state.format_version == 1:
        _migrate_version_1(state)
    # The file may predate a revocation that the site has already acknowledged.
    for booking in state.bookings.values():
        if booking.status == "accepted":
            booking.status = "unconfirmed"
    return state


def _migrate_version_1(state: SiteState) -> None:
    """Number the jobs. Version 1 counted every commitment as applied."""
    for job_id, progress in enumerate(state.jobs):
        progress.job_id = job_id
    latest_first = sorted(state.jobs, key=lambda each: each.job.deadline, reverse=True)
    for index, commitment in enumerate(state.commitments):
        job_ids = {
            each.job.name: each.job_id
            for each in latest_first
            if each.job.deadline.timestamp() >= commitment.end
        }
        powers = {
            job_ids[name]: kw for name, kw in commitment.job_power_kw.items() if name in job_ids
        }
        state.commitments[index] = msgspec.structs.replace(commitment, power_kw_by_job_id=powers)
    state.applied = list(state.commitments)
    state.next_job_id, state.format_version = len(state.jobs), FORMAT_VERSION


def save_state(path: Path | None, state: SiteState) -> None:
    """Durably replace `path`, if there is one."""
    if path is not None:
        write_file_atomically(path, msgspec.json.encode(state))
