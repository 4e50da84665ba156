"""What clients saw during each fault, and the promises about answer times."""

from collections.abc import Iterator

import msgspec
import numpy as np

from cerise.bench.checker.history import ShiftHistory, is_any
from cerise.bench.checker.statistics import Outcomes, compute_percentile_ms
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import Fault, Rows, select_rows
from cerise.config.version_rules import applies_version_7_rules, protects_outcomes
from cerise.protocol.codes import Reason, Status

# The gateway's deadline starts when it reads a request. This covers the way there and back.
_TRANSIT_SECONDS = 0.03
# A fault's effects are attributed to it until this long after its repair, or the next fault.
_AFTERMATH_SECONDS = 60.0
_MAX_SLOWDOWN = 1.25
# These faults touch no gateway and no link to one, so the deadline holds in their regions too.
_KINDS_WITH_WORKING_GATEWAYS = (
    "isolate-region",
    "cut-regions",
    "one-way-regions",
    "wipe-disk",
    "move-replica",
    "grow-region",
)
_FAILOVER_KINDS = ("pause-machine", "kill-gateway", "pause-gateway", "restart")


class Impact(msgspec.Struct, frozen=True):
    """The requests scheduled in a period. A miss is one without a decision in time."""

    request_count: int
    miss_count: int
    # The misses whose first answer had that status.
    cancelling_count: int
    unknown_count: int
    rejected_count: int
    # Final refusals in time, because of the fault.
    unreachable_count: int
    accepted_p50_ms: float | None
    accepted_p99_ms: float | None
    decided_max_ms: float | None
    # Between acceptances, in the worst source region.
    longest_gap_ms: float


class FaultImpact(msgspec.Struct, frozen=True):
    """Times are seconds: from the run's start, and from the fault's repair to normal service."""

    kind: str
    target: str
    start_seconds: float
    duration_seconds: float
    recovery_seconds: float
    impact: Impact
    # Of acceptances whose route avoids the fault's regions: before the fault, and during it.
    bystander_p50_ms: tuple[float | None, float | None]
    bystander_p99_ms: tuple[float | None, float | None]


class Timeline(Outcomes):
    """Relates the outcomes to the faults."""

    def __init__(self, history: ShiftHistory, deadline_seconds: float) -> None:
        super().__init__(history, deadline_seconds)
        self._is_unreachable = self.is_reservation & is_any(
            self.reason, Reason.REGION_UNREACHABLE, Reason.TIMEOUT
        )
        self._faults = sorted(history.observations.faults, key=lambda fault: fault.start)

    def measure_period(self, start: float, end: float) -> Impact:
        period = self.select_period(start, end)
        latencies, is_late = self.latency[period], self.is_late[period]
        first_counts = np.bincount(self.first_status[period][is_late], minlength=256).tolist()
        return Impact(
            len(latencies),
            int(is_late.sum()),
            first_counts[Status.CANCELLING],
            first_counts[Status.UNKNOWN],
            first_counts[Status.REJECTED],
            int((self._is_unreachable[period] & ~is_late).sum()),
            compute_percentile_ms(latencies[self.is_accepted[period]], 50),
            compute_percentile_ms(latencies[self.is_accepted[period]], 99),
            compute_percentile_ms(latencies[self.is_decided[period]], 100),
            max(self.compute_gaps_ms(start, end).values()),
        )

    def measure_faults(self) -> list[FaultImpact]:
        impacts = []
        for fault in self._faults:
            end = self._get_aftermath_end(fault)
            impacts.append(
                FaultImpact(
                    fault.kind,
                    fault.target,
                    round(fault.start - self.history.observations.start, 2),
                    round(fault.end - fault.start, 2),
                    self._measure_recovery(fault.end, end),
                    self.measure_period(fault.start - self.deadline_seconds, end),
                    *self._compare_bystanders(fault),
                )
            )
        return impacts

    def check_response_times(self) -> Iterator[Violation]:
        """Meaningful only where the cluster and the load have the cores that they need."""
        numbers = self.number
        # The client library does not show its first answer.
        is_overdue = ~self.is_library
        is_overdue &= self.first_latency > self.deadline_seconds + _TRANSIT_SECONDS
        for fault in self._faults:
            if fault.kind not in _KINDS_WITH_WORKING_GATEWAYS:
                period = self.select_period(fault.start - 1, self._get_aftermath_end(fault))
                is_overdue[period] &= ~np.isin(self.source[period], fault.regions)
        yield from report_shifts("gateway_deadline", numbers[is_overdue])
        is_unfounded = self._is_unreachable.copy()
        for fault in self._faults:
            is_earlier = self.time + self.latency < fault.start - 1
            is_unfounded &= is_earlier | (self.time > self._get_aftermath_end(fault))
        yield from report_shifts("refusal_without_fault", numbers[is_unfounded])
        for fault in self._faults:
            end = self._get_aftermath_end(fault)
            if any(f is not fault and f.start < end and fault.start < f.end for f in self._faults):
                continue
            if fault.kind in _FAILOVER_KINDS:
                period = self.select_period(fault.start, end)
                yield from report_shifts(
                    "late_during_failover", numbers[period][self.is_late[period]]
                )
            elif fault.kind == "wipe-disk":
                period = self.select_period(fault.end, end)
                yield from report_shifts(
                    "late_during_rejoin", numbers[period][self.is_late[period]]
                )
            elif fault.kind in ("move-replica", "grow-region"):
                period = self.select_period(fault.start, end)
                yield from report_shifts(
                    "late_during_membership_change", numbers[period][self.is_late[period]]
                )
            elif fault.kind == "isolate-region":
                yield from self._check_isolation(fault)

    def _compare_bystanders(self, fault: Fault) -> list[tuple[float | None, float | None]]:
        """Return (before, during) p50 and p99 of acceptances whose route avoids the regions."""
        lines = self.history.observations.topology.lines
        directions = [
            2 * index + side
            for index, line in enumerate(lines)
            for side in (0, 1)
            if set(line.region_indexes) & set(fault.regions)
        ]
        routes = self.history.grants["route"]
        before = self.select_period(fault.start - 3, fault.start - self.deadline_seconds)
        latencies = [
            self.latency[period][
                self.is_accepted[period]
                & ~np.isin(routes[self.number[period]], directions).any(axis=1)
            ]
            for period in (before, self.select_period(fault.start, fault.end))
        ]
        return [
            (
                compute_percentile_ms(latencies[0], percent),
                compute_percentile_ms(latencies[1], percent),
            )
            for percent in (50, 99)
        ]

    def _measure_recovery(self, start: float, end: float) -> float:
        """Return the time until a second begins in which under 1% of requests are affected."""
        for time in np.arange(start, end, 0.1):
            period = self.select_period(time, time + 1)
            is_affected = self.is_late[period] | self._is_unreachable[period]
            if is_affected.sum() <= 0.01 * len(is_affected):
                return round(float(time) - start, 1)
        return round(end - start, 1)

    def _check_isolation(self, fault: Fault) -> Iterator[Violation]:
        period = self.select_period(fault.start, fault.end - self.deadline_seconds)
        is_late = self.is_late[period] & self.is_reservation[period]
        if protects_outcomes(self.history.observations.active_version):
            is_late &= ~self._find_holds_in_flight(fault)[period]
            yield from self._check_protection(fault)
        if applies_version_7_rules(self.history.observations.active_version):
            is_late &= ~self._find_timely_rejections(fault)[period]
        yield from report_shifts("no_refusal_in_time", self.number[period][is_late])
        before_ms, during_ms = self._compare_bystanders(fault)[0]
        if before_ms and during_ms and during_ms > _MAX_SLOWDOWN * before_ms:
            yield Violation("bystander_latency", 1, f"p50 {before_ms} ms, then {during_ms} ms")

    def _find_holds_in_flight(self, fault: Fault) -> Rows:
        """Return which requests the isolated source held before it noticed the isolation.

        No peer can store their timeouts, so they must get `unknown` in time instead.
        """
        is_in_flight = self.time < fault.start + self.deadline_seconds + _TRANSIT_SECONDS
        is_unknown = self.first_status == Status.UNKNOWN
        is_unknown &= self.first_latency <= self.deadline_seconds + _TRANSIT_SECONDS
        is_isolated = np.isin(self.source, fault.regions)
        return np.asarray(is_isolated & is_in_flight & (is_unknown | self.is_library))

    def _find_timely_rejections(self, fault: Fault) -> Rows:
        """Return which requests a source that reaches no region has rejected in time."""
        has_two_regions = len(self.history.observations.topology.regions) == 2
        is_isolated = np.isin(self.source, fault.regions) | has_two_regions
        is_rejected = (self.status == Status.REJECTED) & self._is_unreachable
        return np.asarray(is_isolated & is_rejected & (self.latency <= self.deadline_seconds))

    def _check_protection(self, fault: Fault) -> Iterator[Violation]:
        """An isolated source reports no new timeout or cancellation, since it could lose them."""
        history, responses = self.history, self.history.responses
        start, end = fault.start + _TRANSIT_SECONDS, fault.end - _TRANSIT_SECONDS
        rows = select_rows(
            responses, np.isin(responses["source"], fault.regions) & (responses["time"] < end)
        )
        numbers = rows["number"]
        is_new = (rows["reason"] == Reason.TIMEOUT) & (history.reserve_time[numbers] > start)
        is_cancelled = is_any(rows["status"], Status.CANCELLING, Status.CANCELLED)
        is_new |= is_cancelled & (rows["power_kw"] > 0) & (history.cancel_time[numbers] > start)
        yield from report_shifts("unprotected_answer", numbers[is_new])

    def _get_aftermath_end(self, fault: Fault) -> float:
        # Requests that are in flight when the next fault starts belong to that one.
        starts = [each.start - 1 for each in self._faults if each.start > fault.end]
        latest = min(*starts, fault.end + _AFTERMATH_SECONDS, self.history.observations.end)
        return max(fault.end, latest)
