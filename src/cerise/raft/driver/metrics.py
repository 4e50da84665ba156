"""Prometheus metrics of a Raft member, read from its status at each scrape."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cerise.raft.driver.loop import RaftLoop

# By field of MemberStatus.
_GAUGE_DESCRIPTIONS = {
    "is_leader": "1 if this member leads its group.",
    "is_recovering": "1 until this member has rejoined its group after a start.",
    "is_disk_stalled": "1 while a log write is overdue, as on a hung or full disk.",
    "needs_resumption": "1 while the group needs its absent members or `cerise node resume`.",
    "clock_error_seconds": "This machine's wall clock minus the group's log time.",
    "epoch": "0, or the epoch of the last forced recovery of the group.",
    "term": "The current term.",
    "commit_index": "The last log index known to be committed.",
    "applied_index": "The last log index applied to the state machine.",
    "snapshot_index": "The log index of the stored snapshot.",
    "election_timeout_seconds": "The election timeout, which grows after failed elections.",
}
_COUNTERS = {
    "election_count": ("elections", "Elections started by this member, without pre-votes."),
    "installed_snapshot_count": ("installed_snapshots", "Snapshots received from a leader."),
    "write_count": ("log_writes", "Group commits."),
    "write_seconds": ("log_write_seconds", "Time spent waiting for group commits."),
}


class RaftCollector(Collector):
    def __init__(self, loop: RaftLoop) -> None:
        self._loop = loop

    def collect(self) -> Iterator[Metric]:
        status = self._loop.member.get_status()
        yield GaugeMetricFamily(
            "cerise_raft_has_leader",
            "1 if this member knows a leader.",
            status.leader_slot is not None,
        )
        yield GaugeMetricFamily(
            "cerise_raft_longest_step_seconds",
            "The longest step of the event loop in the last 30 to 60 s.",
            self._loop.step_timer.longest_seconds,
        )
        phase_counts = CounterMetricFamily(
            "cerise_raft_python_phases", "Phases of a step that needed Python.", labels=["phase"]
        )
        for name, count in self._loop.phase_counts.items():
            phase_counts.add_metric([name.lstrip("_")], count)
        yield phase_counts
        for field, description in _GAUGE_DESCRIPTIONS.items():
            yield GaugeMetricFamily(f"cerise_raft_{field}", description, getattr(status, field))
        for field, (name, description) in _COUNTERS.items():
            yield CounterMetricFamily(f"cerise_raft_{name}", description, getattr(status, field))
