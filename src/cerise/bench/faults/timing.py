"""What clients saw during each fault, and the promises about answer times."""

from collections.abc import Iterator

import msgspec
import numpy as np

from cerise.bench.faults.record import Fault, Rows, select_rows
from cerise.bench.faults.shift_checks import ShiftHistory
from cerise.bench.faults.violations import Violation, report_shifts
from cerise.protocol.codes import Kind, Reason, Status

# The gateway's deadline starts when it reads a request. This covers the way there and back.
_TRANSIT_SECONDS = 0.03
# A fault's effects are attributed to it until this long after its repair, or the next fault.
_AFTERMATH_SECONDS = 60.0
_MAX_SLOWDOWN = 1.25
# These faults touch no gateway and no link to one, so the deadline holds in their regions too.
_KINDS_WITH_WORKING_GATEWAYS = ("isolate-region", "cut-regions", "one-way-regions", "wipe-disk")


class Impact(msgspec.Struct, frozen=True):
    """First attempts to reserve, sent in a period. A miss is one without a decision in time."""

    request_count: int
    miss_count: int
    # The misses: decided after the deadline, `unknown`, `rejected`, or no answer or connection.
    late_count: int
    unknown_count: int
    rejected_count: int
    unanswered_count: int
    # Final refusals in time, because of the fault.
    unreachable_count: int
    accepted_p50_ms: float | None
    accepted_p99_ms: float | None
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


def _get_percentile_ms(latencies: Rows, percent: float) -> float | None:
    return round(float(np.percentile(latencies, percent)) * 1000, 1) if len(latencies) else None


class Timeline:
    """The first attempts to reserve, in the order in which they were sent."""

    def __init__(self, history: ShiftHistory) -> None:
        self._record = record = history.record
        self._deadline_seconds = record.observations.topology.reservations.deadline_ms / 1000
        requests = record.requests
        answers = select_rows(record.answers, record.answers["request"] >= 0)
        answer_indexes = np.full(len(requests), -1)
        answer_indexes.put(answers["request"], np.arange(len(answers)), mode="clip")
        is_first = (requests["kind"] == Kind.RESERVE) & (requests["is_retry"] == 0)
        is_first &= (requests["is_sent"] == 0) | (
            requests["time"] == history.reserve_time.take(requests["number"], mode="clip")
        )
        indexes = np.flatnonzero(is_first)
        indexes = indexes[np.argsort(requests["time"][indexes], kind="stable")]
        self._requests = select_rows(requests, indexes)
        self._times = np.ascontiguousarray(self._requests["time"])
        # The appended element stands for a missing answer.
        self._status, self._reason, answer_times = (
            np.append(answers[field], default)[answer_indexes[indexes]]
            for field, default in (
                ("status", np.uint8(0)),
                ("reason", np.uint8(0)),
                ("time", np.inf),
            )
        )
        self._latency = answer_times - self._times
        self._routes = history.routes[self._requests["number"].clip(max=history.size - 1)]
        self._is_decided = ~np.isin(self._status, (0, Status.UNKNOWN, Status.REJECTED))
        self._is_miss = ~self._is_decided | (self._latency > self._deadline_seconds)
        self._is_unreachable = (self._status == Status.REFUSED) & np.isin(
            self._reason, (Reason.REGION_UNREACHABLE, Reason.TIMEOUT)
        )
        self._faults = sorted(record.observations.faults, key=lambda fault: fault.start)

    def measure_period(self, start: float, end: float) -> Impact:
        period = self._select_period(start, end)
        status, latency, is_miss = (
            self._status[period],
            self._latency[period],
            self._is_miss[period],
        )
        is_accepted = status == Status.ACCEPTED
        accept_times = (self._times[period] + latency)[is_accepted]
        sources = self._requests["source"][period][is_accepted]
        longest_gap = max(
            np.diff(np.sort([start, end, *accept_times[sources == region].tolist()])).max()
            for region in range(len(self._record.observations.topology.regions))
        )
        return Impact(
            len(status),
            int(is_miss.sum()),
            int((is_miss & self._is_decided[period]).sum()),
            int((status == Status.UNKNOWN).sum()),
            int((status == Status.REJECTED).sum()),
            int((status == 0).sum()),
            int((self._is_unreachable[period] & ~is_miss).sum()),
            _get_percentile_ms(latency[is_accepted], 50),
            _get_percentile_ms(latency[is_accepted], 99),
            round(float(longest_gap) * 1000, 1),
        )

    def measure_faults(self) -> list[FaultImpact]:
        impacts = []
        for fault in self._faults:
            end = self._get_aftermath_end(fault)
            impacts.append(
                FaultImpact(
                    fault.kind,
                    fault.target,
                    round(fault.start - self._record.observations.start, 2),
                    round(fault.end - fault.start, 2),
                    self._measure_recovery(fault.end, end),
                    self.measure_period(fault.start - self._deadline_seconds, end),
                    *self._compare_bystanders(fault),
                )
            )
        return impacts

    def check_answer_times(self) -> Iterator[Violation]:
        """Meaningful only where the cluster and the load have the cores that they need."""
        numbers = self._requests["number"]
        is_overdue = self._latency > self._deadline_seconds + _TRANSIT_SECONDS
        for fault in self._faults:
            if fault.kind not in _KINDS_WITH_WORKING_GATEWAYS:
                period = self._select_period(fault.start - 1, self._get_aftermath_end(fault))
                is_overdue[period] &= ~np.isin(self._requests["source"][period], fault.regions)
        yield from report_shifts("gateway_deadline", numbers[is_overdue])
        for fault in self._faults:
            end = self._get_aftermath_end(fault)
            if any(f is not fault and f.start < end and fault.start < f.end for f in self._faults):
                continue
            if fault.kind == "wipe-disk":
                period = self._select_period(fault.end, end)
                yield from report_shifts(
                    "late_during_rejoin", numbers[period][self._is_miss[period]]
                )
            elif fault.kind == "isolate-region":
                yield from self._check_isolation(fault)

    def _compare_bystanders(self, fault: Fault) -> list[tuple[float | None, float | None]]:
        """Return (before, during) p50 and p99 of acceptances whose route avoids the regions."""
        lines = self._record.observations.topology.lines
        directions = [
            2 * index + side
            for index, line in enumerate(lines)
            for side in (0, 1)
            if set(line.region_indexes) & set(fault.regions)
        ]
        before = self._select_period(fault.start - 3, fault.start - self._deadline_seconds)
        latencies = [
            self._latency[period][
                (self._status[period] == Status.ACCEPTED)
                & ~np.isin(self._routes[period], directions).any(axis=1)
            ]
            for period in (before, self._select_period(fault.start, fault.end))
        ]
        return [
            (_get_percentile_ms(latencies[0], percent), _get_percentile_ms(latencies[1], percent))
            for percent in (50, 99)
        ]

    def _measure_recovery(self, start: float, end: float) -> float:
        """Return the time until a second begins in which under 1% of requests are affected."""
        for time in np.arange(start, end, 0.1):
            period = self._select_period(time, time + 1)
            is_affected = self._is_miss[period] | self._is_unreachable[period]
            if is_affected.sum() <= 0.01 * len(is_affected):
                return round(float(time) - start, 1)
        return round(end - start, 1)

    def _check_isolation(self, fault: Fault) -> Iterator[Violation]:
        period = self._select_period(fault.start, fault.end - self._deadline_seconds)
        numbers = self._requests["number"][period]
        yield from report_shifts("no_refusal_in_time", numbers[self._is_miss[period]])
        before_ms, during_ms = self._compare_bystanders(fault)[0]
        if before_ms and during_ms and during_ms > _MAX_SLOWDOWN * before_ms:
            yield Violation("bystander_latency", 1, f"p50 {before_ms} ms, then {during_ms} ms")

    def _select_period(self, start: float, end: float) -> slice:
        return slice(*np.searchsorted(self._times, (start, end)))

    def _get_aftermath_end(self, fault: Fault) -> float:
        # Requests that are in flight when the next fault starts belong to that one.
        starts = [each.start - 1 for each in self._faults if each.start > fault.end]
        latest = min(*starts, fault.end + _AFTERMATH_SECONDS, self._record.observations.end)
        return max(fault.end, latest)
