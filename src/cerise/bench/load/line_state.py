"""Reads the cluster's own account of its lines and sinks, as a client does."""

import time
from datetime import UTC, datetime
from pathlib import Path

from cerise.bench.load.counters import get_sink_price, list_counters
from cerise.bench.load.record import LineState
from cerise.client.blocking import Client
from cerise.config.alliance import load_alliance
from cerise.errors import UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.protocol.changes import SinkOffer
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.protocol.lines import LineInterval
from cerise.protocol.sinks import SinkStatus

_TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 0.1


def get_interval_time(interval: int) -> datetime:
    return datetime.fromtimestamp(interval * INTERVAL_SECONDS, UTC)


def _open_client(cluster_directory: Path, role: TokenRole, operator_index: int = 0) -> Client:
    alliance = load_alliance(cluster_directory)
    token = load_default_token(cluster_directory, alliance, role, operator_index)
    return Client(alliance, token, timeout_seconds=_TIMEOUT_SECONDS)


def offer_sinks(cluster_directory: Path, sink_name: str, power_kw: int) -> None:
    """Offer a sink in each region, and return once the other regions know its name."""
    topology = load_alliance(cluster_directory).topology
    for counter in list_counters(topology, sink_name)[-len(topology.regions) :]:
        region = topology.regions[counter.region].name
        offer = SinkOffer(power_kw=power_kw, price=get_sink_price(counter.region))
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        with _open_client(cluster_directory, TokenRole.CONTROL, counter.owner_index) as client:
            while (status := client.change_sink(sink_name, region, offer).status) != "applied":
                if status == "refused" or time.monotonic() > deadline:
                    raise UnavailableError(f"the offer of {sink_name} in {region} is {status}")
                time.sleep(_POLL_SECONDS)


def list_sink_intervals(sink: SinkStatus, intervals: range) -> list[LineInterval]:
    """Describe a sink like a line. All of its reserved power counts as booked."""
    results = []
    for start in map(get_interval_time, intervals):
        period = next((each for each in sink.periods if each.start <= start < each.end), None)
        limit_kw, reserved_kw, free_kw = (
            (period.power_kw, period.reserved_kw, period.free_kw) if period else (0, 0, 0)
        )
        is_pending = reserved_kw > limit_kw
        results.append(LineInterval(start, limit_kw, reserved_kw, 0, free_kw, False, is_pending))
    return results


def read_line_state(
    cluster_directory: Path, intervals: range | None = None, sink_name: str | None = None
) -> LineState:
    """Return every counter's state in `intervals`, by default the whole horizon."""
    current = int(time.time()) // INTERVAL_SECONDS
    intervals = intervals or range(current, current + HORIZON_INTERVAL_COUNT + 1)
    start, topology = get_interval_time(intervals.start), load_alliance(cluster_directory).topology
    with _open_client(cluster_directory, TokenRole.VIEWER) as client:
        listing = client.list_lines(start, len(intervals))
    for region, error in listing.unavailable_regions.items():
        raise UnavailableError(f"cannot read the lines of region {region}: {error}")
    rows_by_name = {(x.line, x.source): x.intervals for x in listing.lines + listing.interfaces}
    rows = []
    for counter in list_counters(topology, sink_name):
        region = topology.regions[counter.region].name
        if counter.kind != "sink":
            rows.append(rows_by_name[counter.name, region])
            continue
        # Only the owner lists the intervals of a pending offer.
        with _open_client(cluster_directory, TokenRole.VIEWER, counter.owner_index) as client:
            sinks = client.list_sinks(start, len(intervals), region).sinks
        sink = next(each for each in sinks if each.sink == sink_name)
        rows.append(list_sink_intervals(sink, intervals))
    return LineState(
        intervals.start,
        [[interval.limit_kw for interval in row] for row in rows],
        [[interval.booked_kw for interval in row] for row in rows],
        [[interval.held_kw for interval in row] for row in rows],
    )
