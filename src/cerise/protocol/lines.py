"""Tie-lines and their changes as users see them."""

from datetime import UTC, datetime
from typing import Literal

import msgspec

from cerise.config.topology import FULL_WEIGHT, Topology
from cerise.errors import InputError
from cerise.protocol import control
from cerise.protocol.codes import SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.shifts import format_shift_id, get_interval_start
from cerise.protocol.times import AwareTime


class LineInterval(msgspec.Struct, frozen=True, gc=False):
    """One 5-minute interval of one direction.

    `held_kw` belongs to undecided shifts and to revoked ones that are not acknowledged. The limit
    is `pending` while booked and held power exceed it, and also `capped` if those shifts stay.
    """

    start: AwareTime
    limit_kw: int
    booked_kw: int
    held_kw: int
    free_kw: int
    closed: bool
    pending: bool
    capped: bool = False


class LineChangeEntry(msgspec.Struct, frozen=True, kw_only=True):
    """A change in the audit trail. Only the line's owner sees `actor` and `reason`.

    A schedule is a `set-limit` with a `step_count`, and its lowest limit.
    """

    time: AwareTime
    action: Literal["set-limit", "close", "open", "set-quota", "confirm", "acknowledge", "attest"]
    actor: str
    reason: str
    pending: bool
    power_kw: int | None = None
    operator: str | None = None
    start: AwareTime | None = None
    end: AwareTime | None = None
    site_index: int | None = None
    cap: bool = False
    step_count: int | None = None


class InterfaceMember(msgspec.Struct, frozen=True):
    """A line direction whose shifts count toward an interface, with their power times `weight`."""

    line: str
    source: str
    destination: str
    weight: float


class LineStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One direction of a line. `pending` is true while any change is not yet `applied`.

    An `unconfirmed` direction takes no new shifts until its owner confirms the limits.
    `recovery_epoch` identifies the last forced recovery of `source`, and is 0 if it had none.
    An interface has `members`, and the region that books it as `source` and `destination`.
    """

    line: str
    source: str
    destination: str
    owner: str
    pending: bool
    unconfirmed: bool
    recovery_epoch: int
    intervals: list[LineInterval]
    quota_kw_by_operator: dict[str, int]
    # `operator/site_index` of each site that has yet to acknowledge a revocation.
    unacknowledged_sites: list[str]
    changes: list[LineChangeEntry]
    members: list[InterfaceMember] = []


class LineListing(msgspec.Struct, frozen=True):
    """The directions that could be read, and the error of each region that did not answer."""

    lines: list[LineStatus]
    unavailable_regions: dict[str, str] = {}
    interfaces: list[LineStatus] = []


def create_listing(statuses: list[LineStatus], errors: dict[str, str]) -> LineListing:
    """Return the listing of the directions and interfaces in `statuses`."""
    interfaces = [status for status in statuses if status.members]
    return LineListing([status for status in statuses if not status.members], errors, interfaces)


class ScheduledLimit(msgspec.Struct, frozen=True, gc=False):
    """A range with one limit. It is `pending` until the load fits and other regions store it."""

    start: AwareTime
    # None means for ever.
    end: AwareTime | None
    limit_kw: int
    cap: bool
    pending: bool
    # None for the initial limit.
    changed_at: AwareTime | None


class LineSchedule(msgspec.Struct, frozen=True):
    """The consecutive limits of one direction in a period."""

    line: str
    source: str
    destination: str
    steps: list[ScheduledLimit]
    # Over HTTP, the `start` of the next page, if there is one.
    next_start: AwareTime | None = None


class ExcessInterval(msgspec.Struct, frozen=True):
    """An interval in which more than the new limit is reserved."""

    start: AwareTime
    reserved_kw: int


class CurtailedShift(msgspec.Struct, frozen=True, gc=False):
    """A shift that a lower limit would revoke."""

    id: str
    operator: str
    site_index: int
    source: str
    destination: str
    power_kw: int
    start: AwareTime
    end: AwareTime


class LineChangeResult(msgspec.Struct, frozen=True):
    """`pending` means that the load does not fit yet, and `refused` that nothing has changed.

    A change that is `pending` without `excess` is committed, but too few other regions store it,
    or its first interval has not begun for them or the caller. Repeat it until it is `applied`.
    """

    line: str
    source: str
    destination: str
    status: Literal["applied", "pending", "refused"]
    preview: bool
    excess: list[ExcessInterval]
    # How many shifts this call revokes, or its acknowledgement or attestation covers.
    shift_count: int = 0
    # In a preview, the newest 10,000 of those that would be revoked. In a pending attestation,
    # the revoked shifts that only one with a new `change_id` can cover.
    shifts: list[CurtailedShift] = []
    # Whether the change is a cap, which revokes nothing.
    cap: bool = False
    # For a cap, whether enough other regions store it. Repeat the change while it is false.
    stored: bool | None = None
    # An offer of a sink is refused, because the intervals in `excess` cannot take its price.
    changes_price: bool = False
    # The count of a large curtailment was cut short, so `shift_count` is a lower bound.
    has_more_shifts: bool = False

    @property
    def awaits_regions(self) -> bool:
        """Whether a repetition can complete the change without any site's action."""
        awaits_sites = bool(self.excess or self.shifts)
        return self.status == "pending" and (self.stored is False or not awaits_sites)


class LoadResult(msgspec.Struct, frozen=True):
    """The result of each direction of a file, and the least complete of their statuses.

    A region in `unavailable_regions` may lack the schedules that `directions` omits.
    """

    status: Literal["applied", "pending", "refused"]
    directions: list[LineChangeResult]
    unavailable_regions: dict[str, str]


def get_timestamp_time(timestamp: int) -> datetime:
    """Return the log time of `timestamp`."""
    return datetime.fromtimestamp((timestamp >> TIMESTAMP_COUNTER_BITS) / 1000, UTC)


def get_operator_name(topology: Topology, operator_index: int) -> str:
    """Return the name of an operator, which may be newer than this manifest."""
    operators = topology.operators
    is_known = operator_index < len(operators)
    return operators[operator_index].name if is_known else f"operator{operator_index}"


def split_site_key(topology: Topology, site_key: int) -> tuple[str, int]:
    """Return the operator's name and the site index."""
    operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
    return get_operator_name(topology, operator_index), site_index


def find_direction(topology: Topology, line: str, source: str) -> int:
    """Return the direction of `line` that leaves `source`, or the interface that `source` books."""
    counter = topology.find_interface_counter(line)
    if counter is None:
        return topology.find_direction(line, source)
    region = topology.regions[topology.get_direction(counter).source].name
    if topology.regions[topology.get_region_index(source)].name != region:
        raise InputError(f"region {source} does not book interface {line}; use {region}")
    return counter


def select_directions(topology: Topology, line: str, source: str | None) -> list[int]:
    """Return the direction of `line` that leaves `source`, or both without a source.

    An interface has one.
    """
    if source is not None:
        return [find_direction(topology, line, source)]
    if (counter := topology.find_interface_counter(line)) is not None:
        return [counter]
    line_index = topology.get_line_index(line)
    return [2 * line_index, 2 * line_index + 1]


def get_direction_names(topology: Topology, direction: int) -> tuple[str, str, str]:
    """Return the names of a direction's line, source and destination."""
    line = topology.get_direction(direction)
    regions = topology.regions
    return line.line_name, regions[line.source].name, regions[line.destination].name


def describe_lines(topology: Topology, report: control.LineReport) -> list[LineStatus]:
    """Return those directions and interfaces of `report` that `topology` knows."""
    return [
        _describe_direction(topology, direction, report.start_interval)
        for direction in report.directions
        if topology.has_counter(direction.direction)
    ]


def describe_result(
    topology: Topology,
    change: control.Change,
    result: control.ChangeResult,
    sink_names: tuple[str, str, str] | None = None,
) -> LineChangeResult:
    """For a sink, `sink_names` has its name, and twice that of its region."""
    excess = [
        ExcessInterval(get_interval_start(each.interval), each.reserved_kw)
        for each in result.excess
    ]
    names = sink_names or get_direction_names(topology, change.direction)
    shifts = [_describe_victim(topology, victim) for victim in result.victims]
    cap = isinstance(change, control.LimitSetting) and change.cap
    return LineChangeResult(
        *names,
        result.status,
        change.preview,
        excess,
        result.shift_count,
        shifts,
        cap,
        result.stored,
        result.changes_price,
        result.has_more_shifts,
    )


def describe_schedule(
    topology: Topology, direction: int, page: control.SchedulePage
) -> LineSchedule:
    steps = [
        ScheduledLimit(
            get_interval_start(step.start_interval),
            None if step.end_interval is None else get_interval_start(step.end_interval),
            step.limit_kw,
            step.cap,
            step.pending,
            get_timestamp_time(step.timestamp) if step.timestamp else None,
        )
        for step in page.steps
    ]
    next_start = None if page.next_interval is None else get_interval_start(page.next_interval)
    return LineSchedule(*get_direction_names(topology, direction), steps, next_start)


def _describe_victim(topology: Topology, victim: control.Victim) -> CurtailedShift:
    source, destination = (
        topology.regions[index].name if index < len(topology.regions) else f"region{index}"
        for index in (victim.source, victim.destination)
    )
    return CurtailedShift(
        format_shift_id(victim.id_high, victim.id_low),
        *split_site_key(topology, victim.site_key),
        source,
        destination,
        victim.power_kw,
        get_interval_start(victim.start_interval),
        get_interval_start(victim.start_interval + victim.interval_count),
    )


def _describe_direction(
    topology: Topology, report: control.DirectionReport, start_interval: int
) -> LineStatus:
    columns = zip(report.limit_kw, report.booked_kw, report.held_kw, report.closed, strict=True)
    capped_intervals = set(report.capped_intervals)
    intervals = [
        LineInterval(
            get_interval_start(interval),
            limit_kw,
            booked_kw,
            held_kw,
            0 if closed or report.unconfirmed else max(limit_kw - booked_kw - held_kw, 0),
            closed,
            booked_kw + held_kw > limit_kw,
            interval in capped_intervals,
        )
        for interval, (limit_kw, booked_kw, held_kw, closed) in enumerate(columns, start_interval)
    ]
    line, source, destination = get_direction_names(topology, report.direction)
    records = sorted(
        report.changes + report.acknowledgements + report.attestations,
        key=lambda record: record.timestamp,
    )
    return LineStatus(
        line=line,
        source=source,
        destination=destination,
        owner=get_operator_name(topology, topology.get_direction(report.direction).owner_index),
        pending=any(record.pending for record in report.changes),
        unconfirmed=report.unconfirmed,
        recovery_epoch=report.recovery_epoch,
        intervals=intervals,
        quota_kw_by_operator={
            get_operator_name(topology, index): quota_kw
            for index, quota_kw in report.quota_kw_by_operator.items()
        },
        unacknowledged_sites=[
            "{}/{}".format(*split_site_key(topology, key))
            for key in report.unacknowledged_site_keys
        ],
        changes=[_describe_change(topology, record) for record in records],
        members=list_members(topology, report.direction),
    )


def list_members(topology: Topology, counter: int) -> list[InterfaceMember]:
    """Return the line directions of an interface, or nothing for a line."""
    interface = topology.find_interface(counter)
    pairs = zip(interface.directions, interface.weights, strict=True) if interface else ()
    return [
        InterfaceMember(*get_direction_names(topology, direction), weight / FULL_WEIGHT)
        for direction, weight in pairs
    ]


def _describe_change(topology: Topology, record: control.ChangeRecord) -> LineChangeEntry:
    change = record.change
    entry = LineChangeEntry(
        time=get_timestamp_time(record.timestamp),
        action="set-quota",
        actor=change.actor,
        reason=change.reason,
        pending=record.pending,
    )
    if isinstance(change, control.ConfirmLimits):
        return msgspec.structs.replace(entry, action="confirm")
    if isinstance(change, control.AcknowledgeSite):
        operator, site_index = split_site_key(topology, change.site_key)
        return msgspec.structs.replace(
            entry, action="acknowledge", operator=operator, site_index=site_index
        )
    if isinstance(change, control.AttestStopped):
        operator = get_operator_name(topology, change.operator_index)
        return msgspec.structs.replace(
            entry, action="attest", operator=operator, site_index=change.site_index
        )
    if isinstance(change, control.SetQuota):
        operator = get_operator_name(topology, change.operator_index)
        return msgspec.structs.replace(entry, power_kw=change.quota_kw, operator=operator)
    start, end = (
        None if interval is None else get_interval_start(interval)
        for interval in (change.start_interval, change.end_interval)
    )
    if isinstance(change, control.SetLimit):
        entry = msgspec.structs.replace(
            entry,
            action="set-limit",
            power_kw=change.limit_kw,
            cap=change.cap,
            step_count=change.schedule.step_count if change.schedule else None,
        )
    elif isinstance(change, control.SetClosed):
        entry = msgspec.structs.replace(entry, action="close" if change.closed else "open")
    return msgspec.structs.replace(entry, start=start, end=end)
