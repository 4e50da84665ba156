"""Counts and latencies of the timed requests, from the scheduled send to the result."""

from typing import Any

import numpy as np

from cerise.bench.checker.history import ShiftHistory, is_any
from cerise.bench.load.record import NO_GATEWAY, TIMED_ACTIONS, Action, Origin, Rows
from cerise.protocol.codes import Reason, Status

_SERIES_LENGTH = 10
_REASON_NAMES = {each.value: each.name.lower() for each in Reason} | {NO_GATEWAY: "no_gateway"}


def compute_percentile_ms(latencies: Rows, percent: float) -> float | None:
    if not len(latencies):
        return None
    return round(float(np.percentile(latencies, percent, method="inverted_cdf")) * 1000, 2)


class Outcomes:
    """Arrays over the timed requests, in order of their scheduled times.

    They cover the flooding site alone if `is_flood`, and otherwise every other site.
    """

    def __init__(
        self, history: ShiftHistory, deadline_seconds: float, *, is_flood: bool = False
    ) -> None:
        self.history, self.deadline_seconds = history, deadline_seconds
        requests, responses = history.record.requests, history.record.responses
        is_selected = is_any(requests["action"], *TIMED_ACTIONS)
        if (flood_site_key := history.observations.flood_site_key) is not None:
            is_selected &= (requests["site_key"] == flood_site_key) == is_flood
        indexes = np.flatnonzero(is_selected)
        indexes = indexes[np.argsort(requests["time"][indexes], kind="stable")]
        self.request_indexes = indexes
        self.time, self.action, self.source, self.number, replaced_marker = (
            requests[field][indexes]
            for field in ("time", "action", "source", "number", "replaced_marker")
        )
        self._results = results = history.result_indexes[indexes]
        self.status = history.get_response_field("status", results)
        self.reason = history.get_response_field("reason", results)
        self.latency = history.get_response_field("time", results, np.inf) - self.time
        # Each generator logs its answers in order of time, and the last assignment remains.
        firsts = np.full(len(requests) + 1, -1)
        firsts[responses["request"].clip(max=len(requests))[::-1]] = np.arange(len(responses))[::-1]
        self.first_status = history.get_response_field("status", firsts[indexes])
        self.first_latency = history.get_response_field("time", firsts[indexes], np.inf) - self.time

        self.is_library = history.get_response_field("origin", results) & Origin.LIBRARY.value > 0
        self.is_reservation = self.action == Action.RESERVE
        self.is_accepted = self.is_reservation & (self.status == Status.ACCEPTED)
        self.is_decided = is_any(
            self.status, Status.ACCEPTED, Status.REFUSED, Status.CANCELLED, Status.REVOKED
        )
        # A schedule cannot know whether the shift that it refers to was accepted, or recorded.
        is_final = self.is_decided | ((replaced_marker > 0) & (self.reason == Reason.INVALID))
        is_final |= self.reason == Reason.NOT_FOUND
        self.is_late = ~is_final | (self.latency > deadline_seconds)

    def select_period(self, start: float, end: float) -> slice:
        return slice(*np.searchsorted(self.time, (start, end)))

    def compute_gaps_ms(self, start: float, end: float) -> dict[str, float]:
        """Return each source region's longest time without an acceptance."""
        period, gaps_ms = self.select_period(start, end), {}
        times = self.time[period]
        for index, region in enumerate(self.history.observations.topology.regions):
            is_local = self.source[period] == index
            accept_times = np.sort(
                (times + self.latency[period])[is_local & self.is_accepted[period]]
            )
            # A region that does not recover has a gap until its last request.
            is_open = is_local & ~self.is_decided[period] & (self.reason[period] != Reason.INVALID)
            bounds = accept_times if len(accept_times) else np.array([start])
            gaps = np.diff(bounds, append=times[is_open].max(initial=bounds[-1]))
            gaps_ms[region.name] = round(float(gaps.max()) * 1000, 1)
        return gaps_ms

    def summarize(self) -> dict[str, Any]:
        """Return the counts, rates and latencies of docs/benchmarks.md."""
        start, end = self.history.observations.start, self.history.observations.end
        selections = self._select_classes()
        summary: dict[str, Any] = {
            f"{name}_count": int(np.count_nonzero(each)) for name, each in selections.items()
        }
        for name in (
            "accepted",
            "refused",
            "source_refused",
            "cancelled",
            "lookup",
            "rejected",
            "decided",
            "library_accepted",
        ):
            latencies = self.latency[selections[name]]
            for label, percent in (("p50", 50), ("p99", 99), ("p999", 99.9), ("max", 100)):
                summary[f"{name}_{label}_ms"] = compute_percentile_ms(latencies, percent)
        # Decisions that arrive more than one deadline after the run lengthen it.
        last_time = float((self.time + self.latency)[self.is_decided].max(initial=start))
        elapsed_seconds = max(end, last_time - self.deadline_seconds) - start
        reason_counts = np.bincount(self.reason[selections["refused"] | selections["rejected"]])
        bounds = np.searchsorted(self.time, np.linspace(start, end, _SERIES_LENGTH + 1)[1:-1])
        accepted_latencies = np.split(np.where(self.is_accepted, self.latency, np.inf), bounds)
        gaps_ms = self.compute_gaps_ms(start, np.inf)
        return {
            "offered_per_second": round(len(self.time) / (end - start), 1),
            "decided_per_second": round(summary["decided_count"] / elapsed_seconds, 1),
            "request_count": len(self.time),
            **summary,
            "count_by_reason": {
                _REASON_NAMES.get(code, str(code)): count
                for code, count in enumerate(reason_counts.tolist())
                if count
            },
            "longest_gap_ms": max(gaps_ms.values()),
            "longest_gap_ms_by_region": gaps_ms,
            "accepted_p99_ms_series": [
                compute_percentile_ms(part[np.isfinite(part)], 99) for part in accepted_latencies
            ],
            "late_count_series": [int(part.sum()) for part in np.split(self.is_late, bounds)],
        }

    def _select_classes(self) -> dict[str, Rows]:
        sources = np.full(256, 255, np.uint8)
        for index, direction in enumerate(self.history.observations.topology.list_directions()):
            sources[index] = direction.source
        limiting_sources = sources[
            self.history.get_response_field("limiting_direction", self._results)
        ]
        is_refused = self.is_reservation & (self.status == Status.REFUSED)
        is_retried = self.is_decided & (self.action == Action.RETRY)
        is_lookup = self.is_decided & (self.action == Action.TIMED_LOOKUP)
        is_cancelling = self.first_status == Status.CANCELLING
        return {
            "decided": self.is_decided,
            "accepted": self.is_accepted,
            "refused": is_refused,
            "source_refused": is_refused
            & (self.reason == Reason.CAPACITY)
            & (limiting_sources == self.source),
            "cancelled": self.is_decided
            & ~(self.is_accepted | is_refused | is_retried | is_lookup),
            "lookup": is_lookup,
            "retried": is_retried,
            "rejected": self.status == Status.REJECTED,
            "cancelling": (self.status == 0) & is_cancelling,
            "unknown": (self.status == 0) & ~is_cancelling,
            "late": self.is_late,
            "late_cancelling": self.is_late & is_cancelling,
            "late_unknown": self.is_late & (self.first_status == Status.UNKNOWN),
            "timeout": is_refused & (self.reason == Reason.TIMEOUT),
            "overdue": self.first_latency > self.deadline_seconds,
            "library_accepted": self.is_library & self.is_accepted,
            "library_late": self.is_library & self.is_late,
        }
