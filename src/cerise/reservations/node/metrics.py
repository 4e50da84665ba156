"""A replica's /status fields and Prometheus metrics."""

from collections.abc import Iterator

import msgspec
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from cerise.reservations.node.control_service import get_status, list_awaited_regions
from cerise.reservations.node.replica import Replica
from cerise.reservations.statistics import BOUNDS_SECONDS, ORIGIN_NAMES, STAGE_NAMES, Statistics

_SEALING_ACTION = (
    "this replica cannot write its sealed files, or not fast enough; check its log, and the free "
    "space, inodes and speed of its disk"
)


def _collect_statistics(statistics: Statistics) -> Iterator[Metric]:
    latencies = HistogramMetricFamily(
        "cerise_stage_seconds",
        "On the leader, each batch's time to close, to commit, and until a peer acknowledges",
        labels=["stage"],
    )
    bounds = [*map(str, BOUNDS_SECONDS), "+Inf"]
    for stage, name in enumerate(STAGE_NAMES):
        counts = statistics.latency_counts[stage].cumsum().tolist()
        buckets = list(zip(bounds, counts, strict=True))
        latencies.add_metric([name], buckets, statistics.latency_sums_seconds[stage])
    yield latencies
    repeats = CounterMetricFamily(
        "cerise_merged_repeats",
        "Copies of an unanswered request that the leader has kept out of its log",
        labels=["origin"],
    )
    for name, count in zip(ORIGIN_NAMES, statistics.merged_counts.tolist(), strict=True):
        repeats.add_metric([name], count)
    yield repeats


def describe_replica(replica: Replica) -> dict[str, object]:
    status, machine = get_status(replica), replica.machine
    fields = msgspec.to_builtins(status)
    # In /status, any action of the role would replace Raft's, which may name a duplicate process.
    if status.rejection_cause not in ("rolled_back", "cold_start"):
        del fields["action"]
    return {
        **({} if replica.can_store_shifts() else {"action": _SEALING_ACTION}),
        "leader": status.is_leader,
        "log_version": machine.log_version,
        "region_epochs": machine.streams.epochs,
        "awaited_regions": list_awaited_regions(replica),
        # Whether a recovery may help although the group has a leader.
        "needs_recovery": bool(machine.streams.halted_regions or replica.host.files.corrupt_names)
        or machine.recovery.unverifiable_mask != 0
        or replica.raft.get_clock_state() == "ahead",
        **fields,
    }


class ReplicaCollector(Collector):
    """Stream metrics exist on the leader only."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    def collect(self) -> Iterator[Metric]:
        status, machine = get_status(self._replica), self._replica.machine
        decisions = CounterMetricFamily(
            "cerise_shift_decisions", "Shifts decided in this region", labels=["status"]
        )
        decisions.add_metric(["accepted"], status.accepted_count)
        decisions.add_metric(["refused"], status.refused_count)
        yield decisions
        entries = CounterMetricFamily(
            "cerise_python_entries", "Log entries that needed Python", labels=["cause"]
        )
        for cause, count in machine.python_entry_counts.items():
            entries.add_metric([cause], count)
        yield entries
        yield from _collect_statistics(self._replica.host.statistics)
        gauges = {
            "open_shifts": ("Shifts that await a vote, a release or a site", status.open_count),
            "log_time_seconds": ("Log time of the last applied batch", status.log_time_ms / 1000),
            "sealed_files": ("Sealed shift files", len(machine.store.file_set.files)),
            "damaged_files": (
                "Sealed files that await their repair from another replica",
                len(self._replica.host.files.corrupt_names),
            ),
            "blocking_reads": (
                "Rows that the event loop has read from files, because no entry carried them",
                machine.store.blocking_read_count,
            ),
            "region_rebuilding": (
                "1 while bookings are rebuilt after a recovery",
                machine.get_register("rebuilding_mask") != 0,
            ),
            "region_cold_start": (
                "1 while a restarted region awaits the confirmation of its log by most others",
                status.rejection_cause == "cold_start",
            ),
            "unconfirmed_lines": (
                "Line directions that refuse new shifts until their owners confirm the limits",
                len(status.unconfirmed_lines),
            ),
        }
        for name, (description, value) in gauges.items():
            yield GaugeMetricFamily(f"cerise_{name}", description, value=float(value))

        topology = self._replica.alliance.topology
        utilization = GaugeMetricFamily(
            "cerise_line_utilization",
            "The highest ratio of reserved power to the limit in the next hour",
            labels=["line", "source"],
        )
        regions = topology.regions
        for direction in filter(topology.has_counter, machine.lines.initial_limits_kw):
            line = topology.get_direction(direction)
            labels = [line.line_name, regions[line.source].name]
            utilization.add_metric(labels, machine.lines.compute_utilization(direction))
        yield utilization

        for name, field, description in (
            (
                "backlog_messages",
                "backlog_count",
                "Messages that the peer region has not acknowledged",
            ),
            ("reachable", "reachable", "1 while new shifts are sent to the peer region"),
            ("halted", "halted", "1 if the stream needs a recovery"),
        ):
            family = GaugeMetricFamily(f"cerise_stream_{name}", description, labels=["peer"])
            for stream in status.streams:
                family.add_metric([regions[stream.peer_region].name], float(getattr(stream, field)))
            yield family
