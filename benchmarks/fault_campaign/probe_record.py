"""What the probes sent and got back. Times are Unix seconds, and intervals are their 300th."""

from datetime import UTC, datetime

import msgspec

from benchmarks.region_loss.record import Row
from cerise.client import Shift, ShiftRequest


def get_start(interval: int) -> datetime:
    return datetime.fromtimestamp(interval * 300, UTC)


class Step(msgspec.Struct, tag=True, kw_only=True):
    """One call, which was repeated from `sent` until its final answer at `received`."""

    sent: float
    received: float


class ShiftCall(Step):
    """`kind` is request, repeat, lookup or cancel, or conflict or foreign, which must fail."""

    kind: str
    request: ShiftRequest
    shift: Shift


class Listing(Step):
    shifts: list[Shift]


class Change(Step):
    """`revoked_ids` has the shifts that a lookup found ended after it."""

    change_id: str
    on_excess: str
    limit_kw: int
    price: float | None
    status: str
    revoked_ids: list[str] = []


class Reading(Step):
    """For each interval of the window. Only a sink has prices."""

    limits_kw: list[int]
    reserved_kw: list[int]
    prices: list[float]


class ProbeRecord(msgspec.Struct, kw_only=True):
    """One site and one owner, who take turns on a counter that nobody else uses in `intervals`."""

    # line, interface or sink
    kind: str
    name: str
    region: str
    owner: str
    operator: str
    site_index: int
    source: str
    destination: str
    intervals: tuple[int, int]
    # By "LINE REGION", in thousandths, for the direction that leaves the region.
    weights: dict[str, int] = {}
    # Such a probe books the current interval, and its sink's offer never changes.
    is_running: bool = False
    prices: list[float] = []
    steps: list[ShiftCall | Listing | Change | Reading] = []
    # When the site's revocation callback returned.
    stop_times: dict[str, float] = {}
    # The owner's feed of a sink: each event's shift ID and status.
    events: list[tuple[str, str]] = []
    rows: list[Row] | None = None
    # The MWh and the amount that the site's operator, and then the sink's owner, exported.
    settlements: list[tuple[float, float]] = []


class Summary(msgspec.Struct):
    start: float
    end: float
    mwh_by_column: dict[str, float]


class ProbeRun(msgspec.Struct):
    probes: list[ProbeRecord] = []
    # Of adjacent periods, in which only the running probes have shifts.
    summaries: list[Summary] = []
