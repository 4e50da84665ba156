"""Counts and latencies of the measured requests of a history."""

from collections import Counter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.bench.shifts.histogram import BIN_COUNT, compute_bins, compute_quantile_ms
from cerise.bench.shifts.history import (
    MICROSECONDS_PER_SECOND,
    NO_ANSWER,
    Action,
    has_final_answer,
)
from cerise.config.topology import Topology
from cerise.protocol.codes import Reason, Status
from cerise.protocol.records import Records

# The promised time to a final answer, whatever deadline the cluster is configured with.
_DEADLINE_US = 200_000
_GAP_RESOLUTION_US = 100
_TIMELINE_LENGTH = 10
_LATENCY_CLASSES = ("accepted", "refused", "source_refused", "cancelled", "rejected", "decided")


class Statistics:
    """Accumulates rows in any order. Latency runs from a request's scheduled send time."""

    def __init__(self, topology: Topology, duration_seconds: float) -> None:
        self._topology = topology
        self._duration_us = duration_seconds * MICROSECONDS_PER_SECOND
        self._counts: Counter[str] = Counter()
        self._reason_counts = np.zeros(256, np.int64)
        self._histograms = {name: np.zeros(BIN_COUNT, np.int64) for name in _LATENCY_CLASSES}
        self._timeline_histograms = np.zeros((_TIMELINE_LENGTH, BIN_COUNT), np.int64)
        self._timeline_late_counts = np.zeros(_TIMELINE_LENGTH, np.int64)
        self._last_decision_us = 0
        region_count = len(topology.regions)
        # Answers that arrive over a minute after the run share the last slot.
        slot_count = int(self._duration_us + 60 * MICROSECONDS_PER_SECOND) // _GAP_RESOLUTION_US
        self._has_acceptance = np.zeros((region_count, slot_count), np.bool_)
        self._last_undecided_us = np.zeros(region_count, np.int64)
        self._direction_sources = np.full(256, 255, np.uint8)
        self._direction_sources[: topology.direction_count] = [
            direction.source for direction in topology.list_directions()
        ]

    def add_rows(self, rows: Records) -> None:
        action, status, reason, source, send_us, answer_us = (
            rows[name].copy()
            for name in ("action", "status", "reason", "source", "send_us", "answer_us")
        )
        is_measured = action != Action.LOOKUP
        latencies_us = answer_us - send_us
        is_decided = has_final_answer(rows) & is_measured
        is_reserve = action == Action.RESERVE
        is_accepted = is_reserve & (status == Status.ACCEPTED)
        is_refused = is_reserve & (status == Status.REFUSED)
        is_rejected = is_measured & (status == Status.REJECTED)
        is_late = is_measured & ~(is_decided & (latencies_us <= _DEADLINE_US))
        is_retried = is_decided & (action == Action.RETRY)
        selections = {
            "request": is_measured,
            "decided": is_decided,
            "accepted": is_accepted,
            "refused": is_refused,
            "source_refused": is_refused
            & (reason == Reason.CAPACITY)
            & (self._direction_sources[rows["limiting_direction"]] == source),
            "cancelled": is_decided & ~is_accepted & ~is_refused & ~is_retried,
            "retried": is_retried,
            "rejected": is_rejected,
            "unknown": is_measured & ~is_decided & ~is_rejected,
            "late": is_late,
            "overdue": is_measured & ((status == NO_ANSWER) | (latencies_us > _DEADLINE_US)),
            "lookup": ~is_measured,
        }
        bins = compute_bins(latencies_us)
        for name, is_selected in selections.items():
            self._counts[name] += int(np.count_nonzero(is_selected))
            if name in self._histograms:
                self._histograms[name] += np.bincount(bins[is_selected], minlength=BIN_COUNT)
        self._reason_counts += np.bincount(reason[is_refused | is_rejected], minlength=256)
        self._last_decision_us = int(answer_us[is_decided].max(initial=self._last_decision_us))

        periods = (send_us * (_TIMELINE_LENGTH / self._duration_us)).astype(np.int64)
        periods = np.minimum(periods, _TIMELINE_LENGTH - 1)
        cells = (periods * BIN_COUNT + bins)[is_accepted]
        np.add.at(self._timeline_histograms.reshape(-1), cells, 1)
        np.add.at(self._timeline_late_counts, periods[is_late], 1)

        slots = answer_us[is_accepted] // _GAP_RESOLUTION_US
        slots = np.minimum(slots, self._has_acceptance.shape[1] - 1)
        self._has_acceptance[source[is_accepted], slots] = True
        is_undecided = is_reserve & ~is_decided & (reason != Reason.INVALID)
        np.maximum.at(self._last_undecided_us, source[is_undecided], send_us[is_undecided])

    def summarize(self) -> dict[str, Any]:
        """Return the report's counts, rates and latencies."""
        # Decisions that arrive more than one deadline after the run lengthen it.
        elapsed_us = max(self._duration_us, self._last_decision_us - _DEADLINE_US)
        gaps_ms = {
            region.name: self._compute_longest_gap_ms(index)
            for index, region in enumerate(self._topology.regions)
        }
        return {
            "offered_per_second": round(self._counts["request"] / self._duration_us * 1e6, 1),
            "decided_per_second": round(self._counts["decided"] / elapsed_us * 1e6, 1),
            **{f"{name}_count": count for name, count in self._counts.items()},
            "count_by_reason": {
                reason.name.lower(): int(self._reason_counts[reason])
                for reason in Reason
                if self._reason_counts[reason]
            },
            **{
                f"{name}_{label}_ms": compute_quantile_ms(histogram, quantile)
                for name, histogram in self._histograms.items()
                for label, quantile in (("p50", 0.5), ("p99", 0.99), ("p999", 0.999), ("max", 1))
            },
            "longest_gap_ms": max((gap for gap in gaps_ms.values() if gap), default=None),
            "longest_gap_ms_by_region": gaps_ms,
            "accepted_p99_ms_series": [
                compute_quantile_ms(histogram, 0.99) for histogram in self._timeline_histograms
            ],
            "late_count_series": self._timeline_late_counts.tolist(),
        }

    def _compute_longest_gap_ms(self, region_index: int) -> float | None:
        slots: NDArray[np.int64] = np.flatnonzero(self._has_acceptance[region_index])
        if not len(slots):
            return None
        # A region that never recovers has a gap from its last acceptance to its last request.
        end_slot = self._last_undecided_us[region_index] // _GAP_RESOLUTION_US
        gap = np.diff(slots, append=max(end_slot, slots[-1])).max()
        return float(gap * _GAP_RESOLUTION_US / 1000)
