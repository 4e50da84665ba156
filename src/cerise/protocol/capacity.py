"""What a caller can book on the routes from a region: the calls, and the result as users see it."""

import itertools
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from typing import Annotated

import msgspec

from cerise.config.routes import Route
from cerise.config.topology import MAX_REGION_COUNT, Topology
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT
from cerise.protocol.control import Call, SinkReport
from cerise.protocol.shifts import MAX_INTERVAL, get_interval_start
from cerise.protocol.times import AwareTime

# The current interval and the horizon.
BOOKABLE_INTERVAL_COUNT = HORIZON_INTERVAL_COUNT + 1
# How long a gateway answers from one copy of its leader's hints.
REFRESH_SECONDS = 1.0

IntervalCount = Annotated[int, msgspec.Meta(ge=1, le=BOOKABLE_INTERVAL_COUNT)]


class ReadHints(Call, frozen=True, kw_only=True):
    """Only from a gateway to its leader, since it shows every operator. Returns HintTable."""


class HintTable(msgspec.Struct, frozen=True):
    """What the leader knows of the counters on its region's routes."""

    time_ms: int
    ring_length: int
    # By destination, without those through an unreachable region.
    routes: list[list[Route]]
    # By counter, in the format of `hints.py`. A counter whose region has sent none is absent.
    hints: dict[int, bytes]


class ReadCapacity(Call, frozen=True, kw_only=True):
    """The gateway answers it, by default from the current interval on. Returns CapacityReport."""

    # None selects all.
    destination: Annotated[int, msgspec.Meta(ge=0, lt=MAX_REGION_COUNT)] | None = None
    start_interval: Annotated[int, msgspec.Meta(ge=0, le=MAX_INTERVAL)] | None = None
    interval_count: IntervalCount = 12


class RoutePower(msgspec.Struct, frozen=True, array_like=True):
    """The rounded power that the caller can book on `route` in each interval."""

    route: Route
    powers_kw: list[int]


class CapacityReport(msgspec.Struct, frozen=True):
    """Result of ReadCapacity. `routes` is by destination, each in the order of preference."""

    time_ms: int
    start_interval: int
    interval_count: int
    routes: dict[int, list[RoutePower]]


class CapacityPeriod(msgspec.Struct, frozen=True, gc=False):
    """Consecutive intervals with the same bookable power. `route` is empty if that is 0."""

    start: AwareTime
    end: AwareTime
    power_kw: int
    route: tuple[str, ...]


class RouteCapacity(msgspec.Struct, frozen=True):
    """What the caller could book at `time`, rounded down to two digits. It reserves nothing.

    A shift has one route, so `power_kw`, for one shift through all `periods`, can be below each
    period's.
    """

    source: str
    destination: str
    time: AwareTime
    power_kw: int
    periods: list[CapacityPeriod]


class CapacityChange(msgspec.Struct, frozen=True):
    """The periods that differ from a stream's earlier events. The first event has all."""

    time: AwareTime
    periods: list[CapacityPeriod]


# (power_kw, route) of one interval.
Choice = tuple[int, Route]


def list_choices(routes: Sequence[RoutePower], interval_count: int) -> list[Choice]:
    """Return for each interval the first of `routes` with the most power."""
    choices: list[Choice] = [(0, ())] * interval_count
    for each in routes:
        choices = [
            (power_kw, each.route) if power_kw > choice[0] else choice
            for choice, power_kw in zip(choices, each.powers_kw, strict=True)
        ]
    return choices


def limit_to_sink(report: CapacityReport, sink: SinkReport) -> CapacityReport:
    """Return `report` with no more power than `sink` has free in the same intervals."""
    free_kw = [0] * report.interval_count
    for period in () if sink.unconfirmed else sink.periods:
        for interval in range(period.start_interval, period.end_interval):
            free_kw[interval - report.start_interval] = max(period.limit_kw - period.reserved_kw, 0)
    routes = {
        destination: [RoutePower(x.route, list(map(min, x.powers_kw, free_kw))) for x in powers]
        for destination, powers in report.routes.items()
    }
    return msgspec.structs.replace(report, routes=routes)


def compute_window_power(routes: Sequence[RoutePower]) -> int:
    """Return the most power of one shift through all intervals."""
    return max((min(each.powers_kw) for each in routes), default=0)


def describe_periods(
    topology: Topology, start_interval: int, choices: Iterable[Choice | None]
) -> list[CapacityPeriod]:
    """Join the intervals with equal `choices`, and leave out those with None."""
    periods, end = [], start_interval
    names_by_route: dict[Route, tuple[str, ...]] = {}
    for choice, group in itertools.groupby(choices):
        start, end = end, end + len(list(group))
        if choice is None:
            continue
        power_kw, route = choice
        if route not in names_by_route:
            names_by_route[route] = tuple(_get_line_name(topology, each) for each in route)
        times = get_interval_start(start), get_interval_start(end)
        periods.append(CapacityPeriod(*times, power_kw, names_by_route[route]))
    return periods


def _get_line_name(topology: Topology, direction: int) -> str:
    """The line may be newer than this manifest."""
    is_known = direction < topology.direction_count
    return topology.lines[direction // 2].name if is_known else f"line{direction // 2}"


def convert_time(time_ms: int) -> datetime:
    return datetime.fromtimestamp(time_ms / 1000, UTC)


def describe_capacity(
    topology: Topology, source: int, destination: int, report: CapacityReport
) -> RouteCapacity:
    routes = report.routes.get(destination, [])
    choices = list_choices(routes, report.interval_count)
    return RouteCapacity(
        topology.regions[source].name,
        topology.regions[destination].name,
        convert_time(report.time_ms),
        compute_window_power(routes),
        describe_periods(topology, report.start_interval, choices),
    )
