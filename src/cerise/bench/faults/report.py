"""Applies every check to a record."""

from collections import Counter

import msgspec
import numpy as np

from cerise.bench.faults import line_checks, shift_checks
from cerise.bench.faults.disks import compute_booking_digest
from cerise.bench.faults.model_checks import check_models
from cerise.bench.faults.record import Record
from cerise.bench.faults.timing import FaultImpact, Impact, Timeline
from cerise.bench.faults.violations import Violation
from cerise.protocol.codes import Status

_HISTORY_CHECKS = (
    shift_checks.check_answers,
    shift_checks.check_decisions,
    shift_checks.check_stored_shifts,
    shift_checks.check_disks,
    line_checks.check_limits,
    line_checks.check_line_totals,
    line_checks.check_limit_updates,
    line_checks.check_refusals,
)


class FaultReport(msgspec.Struct, frozen=True, kw_only=True):
    violation_count: int
    violations: list[Violation]
    fault_count: int
    # What the checks had to look at. A check without material cannot fail.
    coverage: dict[str, int]
    requests_per_second: float
    generator_lag_ms: float
    overall: Impact
    faults: list[FaultImpact]
    marker: int
    # By region, what `inspect-disk` must print on a majority of its replicas.
    expected_disk_digests: dict[str, str]


def _count_coverage(record: Record) -> dict[str, int]:
    observations, models = record.observations, record.observations.models
    status_counts = np.bincount(record.answers["status"], minlength=256)
    outcomes = Counter(outcome for each in models.rounds.values() for outcome in each.outcomes)
    return {
        "requests": int(record.requests["is_sent"].sum()),
        **{f"{status.name.lower()}_answers": int(status_counts[status]) for status in Status},
        "stored_shifts": len(record.stored),
        "limit_changes": len(observations.limit_updates),
        "disk_audits": len(record.disk_audits),
        "final_disks": len(observations.disk_digests),
        "published_rounds": outcomes["published"],
        "aborted_rounds": outcomes["aborted"],
        "recomputed_models": sum(bool(each.recomputed_digest) for each in models.rounds.values()),
        "model_uses": sum(use.version is not None for use in models.uses),
        "fallback_uses": sum(use.version is None for use in models.uses),
    }


def check_record(record: Record, *, should_check_times: bool) -> FaultReport:
    observations = record.observations
    history = shift_checks.ShiftHistory(record)
    timeline = Timeline(history)
    violations = [violation for check in _HISTORY_CHECKS for violation in check(history)]
    violations += check_models(observations.models)
    violations += [Violation("no_recovery", 1, text) for text in observations.recovery_failures]
    if should_check_times:
        violations += timeline.check_answer_times()
    return FaultReport(
        violation_count=sum(violation.count for violation in violations),
        violations=violations,
        fault_count=len(observations.faults),
        coverage=_count_coverage(record),
        requests_per_second=round(
            (record.requests["time"] < observations.end).sum()
            / (observations.end - observations.start)
        ),
        generator_lag_ms=observations.generator_lag_ms,
        overall=timeline.measure_period(observations.start, observations.end),
        faults=timeline.measure_faults(),
        marker=observations.marker,
        expected_disk_digests={
            region.name: compute_booking_digest(record.stored, index)
            for index, region in enumerate(observations.topology.regions)
        },
    )
