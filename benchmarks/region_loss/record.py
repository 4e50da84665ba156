"""What clients sent and got back. Times are Unix seconds, and intervals are their 300th."""

import math
from datetime import datetime

import msgspec

from cerise.client import Shift, ShiftRequest

# A line, and the region that the direction leaves.
Direction = tuple[str, str]


def get_interval(moment: datetime) -> int:
    return int(moment.timestamp()) // 300


class Exchange(msgspec.Struct):
    """`kind` is request, lookup, cancel, acknowledge or notice (of a revocation)."""

    kind: str
    sent: float
    received: float
    shift: Shift
    # The gateway's machine, or 0 if the Python client chose it.
    machine: int = 0


class ShiftHistory(msgspec.Struct):
    site: str
    request: ShiftRequest
    exchanges: list[Exchange] = []
    # The site runs the load between these times.
    started: float = math.inf
    stopped: float = math.inf


class Change(msgspec.Struct):
    """`kind` is limit, closure, quota or attestation. It was repeated until `status` was final."""

    direction: Direction
    kind: str
    sent: float
    value: int | None = None
    intervals: tuple[int, int] = (0, 2**31)
    # The operator of a quota, or the site of an attestation.
    subject: str = ""
    status: str = "pending"
    received: float = math.inf


class LineReading(msgspec.Struct):
    """No change of the direction was in progress."""

    direction: Direction
    sent: float
    received: float
    is_unconfirmed: bool
    quotas_kw: dict[str, int]
    # By interval: the limit, whether it is closed, and the booked and the held power.
    cells: dict[int, tuple[int, bool, int, int]]


class Row(msgspec.Struct):
    id: str
    operator: str
    source: str
    destination: str
    route: str
    power_kw: int
    start: datetime
    end: datetime
    status: str
    reason: str | None
    decided_at: datetime | None
    ended_at: datetime | None
    released_at: datetime | None
    energy_mwh: float
    held_mwh: float = 0
    overlap_mwh: float = 0


class Export(msgspec.Struct):
    """One operator's shifts from `source`, or all those on its direction of `line`."""

    source: str
    operator: str | None
    line: str | None
    sent: float
    received: float
    rows: list[Row]
    # Only after the load has ended: the count, and the reserved, held and overlap MWh.
    summary: list[float] | None = None


class Event(msgspec.Struct):
    time: float
    received: float
    shift: Shift
    attested_line: str | None


class Loss(msgspec.Struct):
    """From the first fault until the region serves again."""

    region: str
    start: float
    end: float = math.inf
    is_overlapping: bool = False
    listed_ids: list[str] = []


class Record(msgspec.Struct):
    shifts: dict[str, ShiftHistory] = {}
    changes: list[Change] = []
    readings: list[LineReading] = []
    exports: list[Export] = []
    events: list[Event] = []
    losses: list[Loss] = []
    # By machine, when its replacement began.
    replaced_machines: dict[int, float] = {}
    failures: list[str] = []
    fault_count: int = 0
    # When cluster version 6 was activated.
    activated: float = 0
    # From this time on, every shift has its final state.
    drained: float = math.inf
