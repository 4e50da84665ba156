"""Applies every check to a record."""

from collections import Counter

import msgspec
import numpy as np

from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.disks import compute_booking_digest
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.timing import FaultImpact, Impact, Timeline
from cerise.bench.checker.violations import Violation
from cerise.bench.load.record import Origin, Record, select_rows
from cerise.protocol.codes import SINK_COUNTER, Reason, Status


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


def _count_counter_coverage(history: ShiftHistory) -> dict[str, int]:
    counts = Counter[str]()
    for index in history.list_further_counters():
        charges_kw = history.compute_charges(history.grants, index)
        counts[f"{history.counters[index].kind}_grants"] += int(np.count_nonzero(charges_kw))
    if counts:
        rows = select_rows(history.responses, history.responses["status"] == Status.REFUSED)
        # In a refusal, this byte names the interface or the sink that was the limit.
        counts["sink_refusals"] = int((rows["validation_error"] == SINK_COUNTER).sum())
        counts["interface_refusals"] = int((rows["validation_error"] > 0).sum())
        counts["interface_refusals"] -= counts["sink_refusals"]
        counts["sink_settlements"] = len(history.observations.sink_settlements)
    return counts


def _count_coverage(history: ShiftHistory) -> dict[str, int]:
    record, is_accepted = history.record, np.isfinite(history.accept_time)
    observations, models = record.observations, record.observations.models
    status_counts = np.bincount(record.responses["status"], minlength=256)
    outcomes = Counter(outcome for each in models.rounds.values() for outcome in each.outcomes)
    return {
        "requests": int(np.count_nonzero(record.requests["copy_count"])),
        **{f"{status.name.lower()}_answers": int(status_counts[status]) for status in Status},
        "stored_shifts": len(history.stored),
        "library_answers": int(np.count_nonzero(record.responses["origin"] & Origin.LIBRARY.value)),
        **{
            f"grants_with_other_{field}": int(
                (history.grants[field] != history.shifts[field])[is_accepted].sum()
            )
            for field in ("power_kw", "start", "destination")
        },
        "replacements": int(is_accepted[history.replacements].sum()),
        **{
            f"{reason.name.lower()}_refusals": int((record.responses["reason"] == reason).sum())
            for reason in (Reason.LINE_CLOSED, Reason.QUOTA)
        },
        **_count_counter_coverage(history),
        "events": sum(map(len, observations.events_by_operator.values())),
        "settlement_totals": int(np.count_nonzero(observations.settled_mwh)),
        "limit_changes": len(observations.line_updates),
        "caps": sum(update.is_cap for update in observations.line_updates),
        "line_readings": len(observations.line_readings),
        "attestations": len(observations.attested_numbers),
        "exports_before_a_loss": len(history.exported),
        "recovery_acceptances": len(observations.recovery_accepted_numbers),
        "disk_audits": len(record.disk_audits),
        "final_disks": len(observations.disk_digests),
        "published_rounds": outcomes["published"],
        "aborted_rounds": outcomes["aborted"],
        "recomputed_models": sum(bool(each.recomputed_digest) for each in models.rounds.values()),
        "spent_budgets": sum(bool(each[-1].epsilon_spent) for each in models.budgets.values()),
        "model_uses": sum(use.version is not None for use in models.uses),
        "fallback_uses": sum(use.version is None for use in models.uses),
    }


def check_record(record: Record, *, should_check_times: bool) -> FaultReport:
    observations = record.observations
    history = ShiftHistory(record)
    timeline = Timeline(history, observations.topology.reservations.deadline_ms / 1000)
    violations = find_violations(history)
    if should_check_times:
        violations += timeline.check_response_times()
    return FaultReport(
        violation_count=sum(violation.count for violation in violations),
        violations=violations,
        fault_count=len(observations.faults),
        coverage=_count_coverage(history),
        requests_per_second=round(
            (record.requests["time"] < observations.end).sum()
            / (observations.end - observations.start)
        ),
        generator_lag_ms=max(status.lag_max_ms for status in observations.generators),
        overall=timeline.measure_period(observations.start, observations.end),
        faults=timeline.measure_faults(),
        marker=observations.marker,
        expected_disk_digests={
            region.name: compute_booking_digest(history.stored, index)
            for index, region in enumerate(observations.topology.regions)
        },
    )
