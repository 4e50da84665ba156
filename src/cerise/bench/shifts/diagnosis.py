"""The parts of the report that say when and why requests were slow."""

from typing import Any

import numpy as np

from cerise.bench.checker.statistics import Outcomes, compute_percentile_ms
from cerise.bench.load.record import Observations
from cerise.protocol.codes import Status

MAX_UNDISTURBED_STEAL_CORES = 0.5
# Late requests whose send times are further apart than this belong to different periods.
_PERIOD_GAP_SECONDS = 0.25
_MAX_PERIOD_COUNT = 10
# A replica starts to seal its table about this long before the first file appears.
_SEALING_SECONDS = 0.2
_BURST_RECOVERY_SECONDS = 1.0
_STAGES = ("generator", "rejected", "retry", "release", "decision", "gateway_queue")


def summarize_steal(observations: Observations, busiest_region: int) -> dict[str, Any]:
    """`disturbed` is None if no machine is known to be over the limit, and one is unknown."""
    regions = {busiest_region, *(index for fault in observations.faults for index in fault.regions)}
    cores = [
        machine.cores
        for machine in observations.steal_times
        if not machine.regions or machine.regions & regions
    ]
    max_cores = max((each for each in cores if each is not None), default=None)
    is_disturbed = max_cores is not None and max_cores > MAX_UNDISTURBED_STEAL_CORES
    return {
        "disturbed": is_disturbed if is_disturbed or (cores and None not in cores) else None,
        "steal_cores": max_cores,
        "steal_cores_by_machine": {each.name: each.cores for each in observations.steal_times},
    }


def summarize_late_requests(outcomes: Outcomes) -> dict[str, Any]:
    """Return the stage of each late request, and the periods in which most were sent."""
    observations = outcomes.history.observations
    indexes = np.flatnonzero(outcomes.is_late)
    requests, request_indexes = outcomes.history.record.requests, outcomes.request_indexes[indexes]
    first_statuses, latencies = outcomes.first_status[indexes], outcomes.latency[indexes]
    # In the order of _STAGES. The first condition that holds names the stage.
    conditions = [
        requests["lag_seconds"][request_indexes] > outcomes.deadline_seconds / 2,
        outcomes.status[indexes] == Status.REJECTED,
        (first_statuses == Status.REJECTED)
        | (
            (requests["copy_count"][request_indexes] > 1)
            & (outcomes.first_latency[indexes] == latencies)
        ),
        first_statuses == Status.CANCELLING,
        first_statuses == Status.UNKNOWN,
    ]
    stages = np.select(conditions, list(range(len(conditions))), len(conditions))
    times = outcomes.time[indexes] - observations.start
    bounds = np.flatnonzero(np.diff(times) > _PERIOD_GAP_SECONDS) + 1
    periods = np.split(np.arange(len(times)), bounds) if len(times) else []
    periods = sorted(periods, key=len, reverse=True)[:_MAX_PERIOD_COUNT]
    region_names = [region.name for region in observations.topology.regions]

    def count_names(codes: Any, names: Any) -> dict[str, int]:
        return {names[code]: int(count) for code, count in enumerate(np.bincount(codes)) if count}

    return {
        "late_count_by_stage": count_names(stages, _STAGES),
        "late_periods": [
            {
                "start_seconds": round(float(times[period[0]]), 2),
                "end_seconds": round(float(times[period[-1]]), 2),
                "late_count": len(period),
                "count_by_stage": count_names(stages[period], _STAGES),
                "count_by_source": count_names(outcomes.source[indexes[period]], region_names),
            }
            for period in sorted(periods, key=lambda period: int(period[0]))
        ],
    }


def summarize_burst(outcomes: Outcomes) -> dict[str, float | None] | None:
    """Return the timely decisions a second, by send time. `after` starts 1 s after the burst."""
    observations = outcomes.history.observations
    if observations.burst_period is None:
        return None
    start, end = (observations.start + offset for offset in observations.burst_period)
    is_timely = outcomes.is_decided & ~outcomes.is_late
    periods = {
        "before": (observations.start, start),
        "during": (start, end),
        "after": (end + _BURST_RECOVERY_SECONDS, observations.end),
    }
    return {
        name: round(int(is_timely[outcomes.select_period(low, high)].sum()) / (high - low), 1)
        if high > low
        else None
        for name, (low, high) in periods.items()
    }


def summarize_snapshots(outcomes: Outcomes) -> dict[str, Any]:
    """Compare the acceptances that were requested in the second of a snapshot with the others."""
    observations = outcomes.history.observations
    is_affected = np.zeros(len(outcomes.time), bool)
    for time in observations.snapshot_times:
        start = time - _SEALING_SECONDS
        is_affected[outcomes.select_period(start, start + 1)] = True
    return {
        "snapshot_seconds": [
            round(time - observations.start, 2) for time in observations.snapshot_times
        ],
        **{
            f"{name}_accepted_p99_ms": compute_percentile_ms(
                outcomes.latency[outcomes.is_accepted & selection & is_affected.any()], 99
            )
            for name, selection in (("snapshot", is_affected), ("no_snapshot", ~is_affected))
        },
    }
