"""Checks and summarizes the record of a run, or of its shards."""

from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from cerise.bench.checker.arbiter import compute_accepted_energy, compute_serial_energy
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.checker.timing import Timeline
from cerise.bench.load.record import GeneratorStatus, Record, join_exchanges
from cerise.bench.resources import RoleUsage
from cerise.bench.shifts import diagnosis
from cerise.config.alliance import Role
from cerise.errors import InputError

# The promised time to a final answer, whatever deadline the cluster is configured with.
_DEADLINE_SECONDS = 0.2
_FLOOD_KEYS = (
    *("offered_per_second", "decided_per_second", "request_count", "decided_count"),
    *("rejected_count", "late_count", "count_by_reason", "decided_p50_ms", "decided_p99_ms"),
)


def merge_shards(records: Sequence[Record]) -> Record:
    """Return one record on the clock of the first."""
    merged = records[0].observations
    for record in records[1:]:
        shard = record.observations
        if shard.marker != merged.marker:
            raise InputError(
                "the directories have different start times; pass the shards of one run"
            )
        if set(shard.shard_indexes) & set(merged.shard_indexes):
            raise InputError("two directories hold the same shard; pass each shard once")
        merged.shard_indexes += shard.shard_indexes
        merged.generators += shard.generators
        merged.steal_times += shard.steal_times
        merged.details = shard.details | merged.details
        for rows in (record.requests, record.responses):
            rows["time"] += merged.start - shard.start
    return Record(merged, *join_exchanges([(each.requests, each.responses) for each in records]))


def build_report(history: ShiftHistory) -> dict[str, Any]:
    """Return the result document."""
    observations = history.observations
    has_flood = observations.flood_site_key is not None
    # The arbiter would give one shard the capacity that the others took, and serve a whole flood.
    is_comparable = len(observations.shard_indexes) == observations.shard_count and not has_flood
    with ThreadPoolExecutor() as executor:
        serial_energy = executor.submit(
            lambda: is_comparable and compute_serial_energy(history.record)
        )
        violations = executor.submit(find_violations, history)
        timeline = Timeline(history, _DEADLINE_SECONDS)
        summary = timeline.summarize()
    counts = sum(
        (Counter({each.check: each.count}) for each in violations.result()), Counter[str]()
    )
    return {
        **summary,
        **diagnosis.summarize_steal(
            observations, int(np.bincount(timeline.source, minlength=1).argmax())
        ),
        **diagnosis.summarize_late_requests(timeline),
        **diagnosis.summarize_snapshots(timeline),
        "burst_timely_per_second": diagnosis.summarize_burst(timeline),
        "accepted_energy_ratio": (
            round(compute_accepted_energy(history) / serial_energy.result(), 4)
            if serial_energy.result()
            else None
        ),
        "violation_count": counts.total(),
        "violations": dict(counts),
        "violation_details": [each.detail for each in violations.result()],
        "line_totals_checked": observations.final_lines is not None,
        "duration_seconds": round(observations.end - observations.start, 6),
        "faults": timeline.measure_faults(),
        "flood": _summarize_flood(history) if has_flood else None,
        **_summarize_generators([each for each in observations.generators if not each.is_flood]),
        **_summarize_usage(observations.usage_by_role, summary["decided_count"]),
        **observations.details,
    }


def _summarize_flood(history: ShiftHistory) -> dict[str, Any]:
    summary = Outcomes(history, _DEADLINE_SECONDS, is_flood=True).summarize()
    return {key: summary[key] for key in _FLOOD_KEYS}


def _summarize_generators(statuses: Sequence[GeneratorStatus]) -> dict[str, Any]:
    frame_count = sum(status.direct_frame_count for status in statuses)
    write_count = sum(status.direct_write_count for status in statuses)
    return {
        **{
            name: sum(getattr(status, name) for status in statuses)
            for name in ("unresolved_count", "connection_count", "disconnect_count", "repeat_count")
        },
        "reconnect_seconds": max(status.reconnect_seconds for status in statuses) or None,
        "generator_lag_p99_ms": max(status.lag_p99_ms for status in statuses),
        "frames_per_write": round(frame_count / write_count, 2) if write_count else None,
        "generator_lag_max_ms": max(status.lag_max_ms for status in statuses),
    }


def _summarize_usage(usage_by_role: dict[str, RoleUsage], decided_count: int) -> dict[str, Any]:
    servers = [each for role, each in usage_by_role.items() if role in (Role.REPLICA, Role.GATEWAY)]
    server_cpu_seconds = sum(usage.cpu_seconds for usage in servers)
    return {
        "server_cores": round(sum(usage.cpu_cores for usage in servers), 2) or None,
        "decided_per_core_second": (
            round(decided_count / server_cpu_seconds) if server_cpu_seconds else None
        ),
        "usage_by_role": usage_by_role,
    }
