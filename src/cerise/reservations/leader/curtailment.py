"""Selects what a lower limit revokes: the newest shifts, but none that fits without the others."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS, Flag, Status
from cerise.protocol.records import Records, copy_prefixes, join_records
from cerise.reservations.kernels.planning import select_victims, spare_victims
from cerise.reservations.kernels.scanning import MAX_INTEGER, REFUSED_MASK
from cerise.reservations.kernels.source_times import move_times_to_timestamps
from cerise.reservations.records import VICTIM_DTYPE, join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import StoreView

# The scan first reads the IDs of this last span of time, and doubles it for each older one.
_FIRST_SPAN_MS = 2000
# A span with more candidates is divided, which bounds the rows that are sorted at once.
_MAX_SPAN_ROW_COUNT = 200_000


def create_victim_scan(
    machine: StateMachine, direction: int, excess_kw: NDArray[np.int64]
) -> Callable[[], Records] | None:
    """Return a background job that finds VICTIM_DTYPE records, newest first, if there is excess.

    `excess_kw` starts at the current interval. The job consumes it.
    """
    first_interval = machine.lines.current_interval
    intervals = first_interval + np.flatnonzero(excess_kw > 0)
    if len(intervals) == 0:
        return None
    selection = machine.select_retained()._replace(
        direction=direction,
        start_interval=int(intervals[0]),
        end_interval=int(intervals[-1]) + 1,
        status_mask=~REFUSED_MASK,
    )
    view = machine.store.create_view(selection)
    log_time_ms = machine.get_register("log_time_ms")
    window_ms = 1000 * machine.configuration.admission_window_seconds
    oldest_ms = log_time_ms - (HORIZON_INTERVAL_COUNT + 2) * INTERVAL_MS - 2 * window_ms

    def find_victims() -> Records:
        groups = []
        for candidates in _iterate_candidates(view, log_time_ms, max(oldest_ms, 0)):
            groups.append(candidates[select_victims(candidates, first_interval, excess_kw)])
            if not np.any(excess_kw > 0):
                break
        groups = [each[~spare_victims(each, first_interval, excess_kw)] for each in groups[::-1]]
        return join_records(groups[::-1], VICTIM_DTYPE)

    return find_victims


def _iterate_candidates(view: StoreView, log_time_ms: int, oldest_ms: int) -> Iterator[Records]:
    """Yield the candidates of ever older IDs. In each group they are undecided, then newest."""
    end_ms, span_ms = MAX_INTEGER, _FIRST_SPAN_MS
    while end_ms > oldest_ms:
        start_ms = max(min(end_ms, log_time_ms) - span_ms, 0)
        selection = view.selection._replace(min_id_time_ms=start_ms, max_id_time_ms=end_ms)
        max_row_count = _MAX_SPAN_ROW_COUNT if span_ms > _FIRST_SPAN_MS else MAX_INTEGER
        rows = _read_candidates(replace(view, selection=selection), max_row_count)
        if rows is None:
            span_ms //= 2
            continue
        move_times_to_timestamps(rows)
        candidates = copy_prefixes(rows, VICTIM_DTYPE)
        candidates["source"] = rows["source"]
        # Subtracting wraps the 0 of an undecided shift around to the highest value.
        yield candidates.take(np.argsort(rows["decided_timestamp"] - np.uint64(1))[::-1])
        end_ms = start_ms
        if 4 * len(rows) < _MAX_SPAN_ROW_COUNT:
            span_ms *= 2


def _read_candidates(view: StoreView, max_row_count: int) -> Records | None:
    """Return the holding shifts that are not being revoked, or None if there are too many."""
    parts, row_count = [], 0
    for rows in view.iterate_pages():
        is_holding = np.isin(rows["status"], (Status.PENDING, Status.ACCEPTED))
        parts.append(rows.compress(is_holding & (rows["flags"] & Flag.CURTAILING.value == 0)))
        row_count += len(parts[-1])
        if row_count > max_row_count:
            return None
    return join_rows(parts)
