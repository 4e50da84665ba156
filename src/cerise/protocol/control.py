"""Control-room calls, which a gateway authorizes and forwards to its region's leader.

Reads are linearizable. Changes go through the log and are idempotent by `change_id`. Interval
ranges are half-open. A region answers only for the line directions that it owns.
"""

import struct
from typing import Annotated, Literal, NamedTuple

import msgspec

MAX_PAGE_ROW_COUNT = 50_000
# The first key of a page: both halves of the ID, the site key and the source.
SCAN_CURSOR = struct.Struct(">QQIB")
KW_MS_PER_MWH = 1000 * 3_600_000
NOT_RELEASED_MS = 2**62
PRICE_SCALE = 1000
MAX_PRICE = 10**6 * PRICE_SCALE
# A month of quarter hours. It bounds the time for which one entry occupies a replica.
MAX_SCHEDULE_STEP_COUNT = 3000
# Over a year of daily documents.
MAX_SCHEDULE_DOCUMENT_COUNT = 400

_Uint32 = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class Call(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """Base of all calls."""


class Change(Call, frozen=True, kw_only=True):
    """Base of the calls that change a line direction. Each returns ChangeResult."""

    change_id: str
    direction: int
    actor: str
    reason: str
    # Compute the result without changing anything.
    preview: bool = False
    # The number of regions in the caller's or the gateway's manifest. It does not enter the log.
    region_count: int = 0
    # For a sink, the gateway sets the token's operator. It does not enter the log.
    caller_index: int | None = None


class _RangeChange(Change, frozen=True, kw_only=True):
    """Says which intervals a range covers only in part. The leader rounds it, and resets both."""

    # From the beginning of `start_interval` to the range's start.
    start_offset_ms: int = 0
    has_partial_end: bool = False


class ScheduleSummary(msgspec.Struct, frozen=True, array_like=True):
    """What the audit trail keeps of a SetSchedule, besides its range and its lowest limit."""

    step_count: int
    digest: bytes
    document: str
    revision: int


class SetLimit(_RangeChange, frozen=True, kw_only=True):
    """Set the limit from `start_interval` (default: now) to `end_interval` (default: for ever)."""

    limit_kw: int
    start_interval: int | None = None
    end_interval: int | None = None
    curtail: bool = False
    # The caller's "now" in Unix time, or 0 for that of the gateway. It does not enter the log.
    caller_time_ms: int = 0
    # Keep the shifts that exceed the limit, instead of refusing the change.
    cap: bool = False
    # Only in the record of a SetSchedule.
    schedule: ScheduleSummary | None = None


class OfferSink(SetLimit, frozen=True, kw_only=True):
    """Set the limit and the price of the sink `direction`, which the first offer creates.

    The sink keeps the `operator_indexes` and the `contract` of its first offer.
    """

    name: str
    # The leader sets it to `caller_index`.
    owner_index: int = 0
    # Those who may book it, besides the owner. Empty means all, and None the same as before.
    operator_indexes: tuple[int, ...] | None = None
    contract: str | None = None
    # For each MWh, in units of 1 / PRICE_SCALE. None keeps the price of each offered interval.
    price: int | None = None


class SetSchedule(Change, frozen=True, kw_only=True):
    """Set the limits of many ranges in one log entry. The other fields are those of SetLimit."""

    # (start_interval, end_interval, limit_kw), sorted and disjoint.
    steps: Annotated[
        tuple[tuple[_Uint32, _Uint32, _Uint32], ...],
        msgspec.Meta(min_length=1, max_length=MAX_SCHEDULE_STEP_COUNT),
    ]
    curtail: bool = False
    cap: bool = False
    caller_time_ms: int = 0
    # A schedule is invalid after a higher `revision` of the same non-empty `document`.
    document: str = ""
    revision: _Uint32 = 0
    # Further (document, revision). They are remembered only from cluster version 7.
    documents: Annotated[
        tuple[tuple[str, _Uint32], ...], msgspec.Meta(max_length=MAX_SCHEDULE_DOCUMENT_COUNT)
    ] = ()

    def list_revisions(self) -> list[tuple[str, int]]:
        """Return each (document, revision) that the steps come from."""
        return [each for each in ((self.document, self.revision), *self.documents) if each[0]]

    @property
    def start_interval(self) -> int:
        return self.steps[0][0]

    @property
    def end_interval(self) -> int:
        return self.steps[-1][1]


class SetClosed(_RangeChange, frozen=True, kw_only=True):
    """Close or open the direction to new shifts. Accepted shifts stay."""

    closed: bool
    start_interval: int | None = None
    end_interval: int | None = None


class SetQuota(Change, frozen=True, kw_only=True):
    """Cap one operator's new shifts on the direction in every interval. None removes the cap."""

    operator_index: int
    quota_kw: int | None


class ConfirmLimits(Change, frozen=True, kw_only=True):
    """Declare the limits, closures and quotas complete after the recovery `recovery_epoch`."""

    recovery_epoch: int


class AcknowledgeSite(Change, frozen=True, kw_only=True):
    """Declare, as its operator, that a site has stopped its revoked shifts on the direction.

    Those whose route starts with the direction are released. Repeat it while it is `pending`.
    """

    # The gateway replaces the operator's bits by those of the token.
    site_key: int


class AttestStopped(Change, frozen=True, kw_only=True):
    """Declare, as the owner, that a site has stopped its revoked shifts on the direction.

    It frees only this direction, once each shift's source commits it. Repeat it while `pending`.
    """

    operator_index: int
    # None covers every site of the operator.
    site_index: int | None


LimitSetting = SetLimit | OfferSink | SetSchedule
LineChange = LimitSetting | SetClosed | SetQuota | ConfirmLimits | AcknowledgeSite | AttestStopped


class Excess(msgspec.Struct, frozen=True):
    """An interval whose bookings and holds exceed a limit."""

    interval: int
    reserved_kw: int


class Victim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A shift that a curtailment would revoke."""

    id_high: int
    id_low: int
    site_key: int
    power_kw: int
    start_interval: int
    interval_count: int
    destination: int
    source: int


class ChangeResult(msgspec.Struct, frozen=True):
    """`pending` means that shifts are being revoked; `refused` that `curtail` is needed.

    A change that is `pending` without `excess` is committed, but too few other regions store it,
    or its first interval has not begun for them or the caller. The `victims` of a pending
    attestation are the revoked shifts that only one with a new `change_id` can cover.
    """

    status: Literal["applied", "pending", "refused"]
    excess: tuple[Excess, ...] = ()
    # How many shifts this call revokes, or its acknowledgement or attestation covers.
    shift_count: int = 0
    victims: tuple[Victim, ...] = ()
    # For a committed cap, whether enough other regions store it.
    stored: bool | None = None
    # An offer is refused, because the intervals in `excess` cannot take its price.
    changes_price: bool = False
    # The count of a large curtailment was cut short, so `shift_count` is a lower bound.
    has_more_shifts: bool = False


class ChangeRecord(msgspec.Struct, frozen=True):
    """A change in the audit trail. It is `pending` until a repetition would be `applied`."""

    change: LineChange
    timestamp: int = msgspec.field(name="stamp")
    pending: bool = False


class ListLines(Call, frozen=True, kw_only=True):
    """Read the owned directions, by default from the current interval. Returns LineReport."""

    start_interval: int | None = None
    interval_count: int = 12
    # The gateway sets it. If false, `unacknowledged_site_keys` may be outdated, which saves a scan.
    include_sites: bool = True
    # If false, the report has only the times, and is available during a rebuild.
    include_directions: bool = True


class DirectionReport(msgspec.Struct, frozen=True):
    """One direction. Each list has one value for each interval from `LineReport.start_interval`.

    `limit_kw` is the latest limit set. It is pending in the intervals where `booked_kw + held_kw`
    exceeds it, and in force in the others.
    """

    direction: int
    limit_kw: list[int]
    booked_kw: list[int]
    held_kw: list[int]
    closed: list[bool]
    quota_kw_by_operator: dict[int, int]
    changes: list[ChangeRecord]
    # Sites whose shifts were selected for revocation and still hold capacity.
    unacknowledged_site_keys: list[int]
    # The direction takes no new shifts until a ConfirmLimits names `recovery_epoch`.
    unconfirmed: bool = False
    recovery_epoch: int = 0
    # Apart from `changes`, in which release 0.1.0 refuses an AcknowledgeSite.
    acknowledgements: list[ChangeRecord] = []
    # Apart from both, in which release 0.2.0 refuses an AttestStopped.
    attestations: list[ChangeRecord] = []
    # The intervals that exceed a cap, and in which nothing is being revoked.
    capped_intervals: list[int] = []


class LineReport(msgspec.Struct, frozen=True):
    """Result of ListLines."""

    log_time_ms: int
    start_interval: int
    directions: list[DirectionReport]
    # The log time of the call, whereas `log_time_ms` is that of the last entry. None if the
    # region's time is `unknown` or `ahead`.
    current_time_ms: int | None = None
    # The regions from which this one has ever committed a message. None if its log may lack some.
    heard_region_indexes: list[int] | None = None


class ReadSchedule(Call, frozen=True, kw_only=True):
    """Read a direction's limits, by default from now on. Returns SchedulePage."""

    direction: int
    start_interval: _Uint32 | None = None
    end_interval: _Uint32 | None = None


class ScheduleStep(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A range with one limit. `timestamp` is that of its change, or 0 for the initial limit."""

    start_interval: int
    end_interval: int | None
    limit_kw: int
    cap: bool
    pending: bool
    timestamp: int


class SchedulePage(msgspec.Struct, frozen=True):
    """Consecutive steps. Unless `next_interval` is None, the next page starts there."""

    steps: list[ScheduleStep]
    next_interval: int | None


class ListSinks(Call, frozen=True, kw_only=True):
    """Read the region's sinks that the caller owns or may book. Returns SinkPage."""

    start_interval: _Uint32 | None = None
    interval_count: int = 12
    # The `next_name` of the previous page.
    first_name: str = ""
    # The gateway sets the token's operator, and whether the token may see that operator's sites.
    caller_index: int = 0
    include_sites: bool = False


class SinkPeriod(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive intervals with the same values. `reserved_kw` is booked or held."""

    start_interval: int
    end_interval: int
    limit_kw: int
    reserved_kw: int
    price: int


class SinkReport(msgspec.Struct, frozen=True):
    """One sink. `periods` omits the intervals without a limit and a load."""

    name: str
    owner_index: int
    operator_indexes: tuple[int, ...]
    contract: str
    periods: list[SinkPeriod]
    unconfirmed: bool
    recovery_epoch: int
    # Only for the owner.
    unacknowledged_site_keys: list[int]


class SinkPage(msgspec.Struct, frozen=True):
    """Sinks in the order of their names."""

    sinks: list[SinkReport]
    next_name: str | None


class ListSinkNames(Call, frozen=True, kw_only=True):
    """Read the names of every region's sinks, as far as this one has them. Returns SinkNames."""


class SinkNames(msgspec.Struct, frozen=True):
    """Result of ListSinkNames."""

    names_by_region: dict[int, list[str]]


class ShiftFilter(msgspec.Struct, frozen=True):
    """Conditions on stored shifts. None matches everything."""

    operator_index: int | None = None
    site_key: int | None = None
    # With a direction, the shifts that use it, from any source. Without, this region's own shifts.
    direction: int | None = None
    start_interval: int | None = None
    end_interval: int | None = None
    include_refused: bool = False
    # The shifts that were decided or ended after this timestamp. Only for ScanShifts.
    after_timestamp: int | None = msgspec.field(default=None, name="after_stamp")
    # Set by a caller that uses only counts, and energies before this time. It selects nothing, but
    # a line's export is served even if it may lack endings from this time on.
    end_time_ms: int | None = None
    # For a sink, the gateway sets the token's operator. Only the owner reads the others' shifts.
    caller_index: int | None = None


class ScanShifts(Call, frozen=True, kw_only=True):
    """Read the current state of stored shifts in ID order. Returns ShiftPage.

    Start with an empty `cursor` and pass each page's `next_cursor` until `has_more` is false. A
    page may be empty. In every region, a row's timestamps have the log times of its source.
    """

    filter: ShiftFilter = ShiftFilter()
    cursor: bytes = b""


class ListShifts(ScanShifts, frozen=True, kw_only=True):
    """Like ScanShifts, for the shifts that hold capacity and whose window has not passed."""

    # A page has at most this many shifts. 0 leaves that to the replica, as does release 0.4.0.
    limit: int = 0


class SettleSinks(ScanShifts, frozen=True, kw_only=True):
    """Like ScanShifts for a sink, or with SINK_COUNTER_BASE for all. A page has `sink_totals`."""


class SinkTotal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one site's shifts in a page have reserved of a sink, on one UTC day.

    Add up `energy_kw_ms`, and its product with `price` for the amount. A day with several prices
    has two totals, whose prices are those around the mean.
    """

    name: str
    owner_index: int
    contract: str
    site_key: int
    # Days since 1970.
    day: int
    price: int
    energy_kw_ms: int


class DeletionMark(NamedTuple):
    """Upper bounds of the deleted shifts and refusals that a reader of events started without.

    Replicas delete different files, so each bound can be higher on another replica.
    """

    shift_timestamp: int = 0
    shift_id_time_ms: int = 0
    shift_end_interval: int = 0
    refusal_timestamp: int = 0
    refusal_id_time_ms: int = 0


class ReadEvents(Call, frozen=True, kw_only=True):
    """Read transitions with a timestamp above `cursor`, in timestamp order. Returns EventPage.

    Each row is one event: the shift as it was decided (`ended_timestamp` is 0), or as it was
    cancelled, revoked or attested. The event's timestamp is the larger of the row's two.
    `cursor=None` starts from now, and 0 at the oldest retained event. Any other cursor that deleted
    events follow is refused, unless `deletion_mark` shows that the reader started without them.
    """

    filter: ShiftFilter = ShiftFilter()
    cursor: int | None = 0
    limit: int = MAX_PAGE_ROW_COUNT
    # None from a client of release 0.3.0, which therefore starts after the last deleted event.
    deletion_mark: DeletionMark | None = None


class ReadTotals(Call, frozen=True, kw_only=True):
    """Read the settlement totals of the filter's intervals. Returns TotalsPage.

    Pass each page's `next_interval` as the `cursor` until it is None, and add the pages up.
    """

    filter: ShiftFilter = ShiftFilter()
    cursor: int | None = None


class RouteTotal(msgspec.Struct, frozen=True):
    """What one operator's accepted shifts on one route have reserved."""

    operator_index: int
    source: int
    destination: int
    directions: tuple[int, ...]
    shift_count: int
    energy_mwh: float
    # Reserved, and then cancelled by the site.
    cancelled_mwh: float
    # Reserved, and then given up by a replacement.
    replaced_mwh: float = 0.0
    # Between a revocation or replacement and the release of the shift's last line.
    held_mwh: float = 0.0
    # The part of `held_mwh` that replacements have reserved too.
    overlap_mwh: float = 0.0


class TotalsPage(msgspec.Struct, frozen=True):
    """Result of ReadTotals."""

    totals: list[RouteTotal]
    next_interval: int | None


class ShiftPage(msgspec.Struct, frozen=True):
    """`rows` holds about MAX_PAGE_ROW_COUNT SHIFT_DTYPE records at most."""

    rows: bytes
    next_cursor: bytes
    has_more: bool
    # A TERMS_DTYPE record for each row, or none if all rows are plain.
    terms: bytes = b""
    # For each row as little-endian int64, when a revoked shift released its last line, or
    # NOT_RELEASED_MS. Otherwise 0. It is empty if all are 0.
    released_ms: bytes = b""
    # In the same form, when the owner of the filter's line direction attested the shift.
    attested_ms: bytes = b""
    # An OVERLAP_DTYPE record for each row, or none if no row has an overlap.
    overlaps: bytes = b""
    # Instead of `rows`, for SettleSinks.
    sink_totals: list[SinkTotal] = []


class EventPage(msgspec.Struct, frozen=True):
    """`rows` holds at most MAX_PAGE_ROW_COUNT SHIFT_DTYPE records."""

    rows: bytes
    next_cursor: int
    has_more: bool
    # The source's log time of each event, as little-endian uint64. If absent, that of its
    # timestamp.
    times_ms: bytes = b""
    # As in ShiftPage.
    terms: bytes = b""
    # By row index, the line direction that an attestation has freed. The row reads as revoked.
    attested_directions: dict[int, int] = {}
    # For the next call. Its bounds are 0 if no omitted event follows the call's cursor.
    # None if the call had none, and events were deleted.
    deletion_mark: DeletionMark | None = None


class GetStatus(Call, frozen=True, kw_only=True):
    """Read one replica's local state. Any replica answers. Returns ReplicaStatus."""


class StreamStatus(msgspec.Struct, frozen=True):
    """The stream pair with one peer region."""

    peer_region: int
    backlog_count: int
    reachable: bool
    halted: bool
    # Without the peer's commit. 0 if it is unknown.
    round_trip_ms: int = 0


class ReplicaStatus(msgspec.Struct, frozen=True):
    """Result of GetStatus. The counts are of this region's own shifts since it was created."""

    is_leader: bool
    is_recovering: bool
    term: int
    applied_index: int
    log_time_ms: int
    accepted_count: int
    refused_count: int
    # Shifts from any source that are undecided, being cancelled, or revoked and unacknowledged.
    open_count: int
    streams: list[StreamStatus]
    # Names of the lines whose direction from this region awaits a ConfirmLimits.
    unconfirmed_lines: list[str] = []
    # Why this replica rejects every request, or would as the leader. Empty if it does not.
    rejection_cause: str = ""
    # Whether this replica knows a leader.
    has_leader: bool = True
    # What an administrator must do so that the region decides, with the command. Usually empty.
    action: str = ""
    # How long recent entries took to commit, or on a follower to be written. 0 if it is unknown.
    commit_ms: int = 0


ControlCall = (
    LineChange
    | ListLines
    | ReadSchedule
    | ListSinks
    | ListSinkNames
    | ScanShifts
    | SettleSinks
    | ListShifts
    | ReadEvents
    | ReadTotals
    | GetStatus
)
