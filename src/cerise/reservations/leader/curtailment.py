"""Selects what a lower limit revokes: the newest shifts, but none that fits without the others."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cerise.config.topology import FULL_WEIGHT
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    NO_DIRECTION,
    TIMESTAMP_COUNTER_BITS,
    Flag,
    Status,
)
from cerise.protocol.records import Records, copy_prefixes, join_records
from cerise.reservations.leader.planning import exclude_fitting_shifts, select_victims
from cerise.reservations.records import VICTIM_DTYPE, join_rows, remove_sinks
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.scanning import MAX_INTEGER, REFUSED_MASK, Selection
from cerise.reservations.table.source_times import move_times_to_timestamps

# The scan first reads the IDs of this last span of time, and doubles it for each older one.
_FIRST_SPAN_MS = 2000
# A span with more candidates is divided, which bounds the rows that are sorted at once.
_MAX_SPAN_ROW_COUNT = 200_000

# (id_high, id_low, site_key, source)
_Key = tuple[int, int, int, int]
# By direction, its weight on the curtailed interface. All are 0 for another counter.
_Weights = NDArray[np.uint16]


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
        direction_masks=machine.select_counter(direction).direction_masks,
        start_interval=int(intervals[0]),
        end_interval=int(intervals[-1]) + 1,
        status_mask=~REFUSED_MASK,
    )
    view = machine.store.create_view(selection)
    log_time_ms = machine.get_register("log_time_ms")
    window_ms = 1000 * machine.configuration.admission_window_seconds
    oldest_ms = log_time_ms - (HORIZON_INTERVAL_COUNT + 2) * INTERVAL_MS - 2 * window_ms
    open_view = create_current_open_view(machine, selection._replace(include_settled=False), view)
    weights = np.zeros(NO_DIRECTION + 1, np.uint16)
    if interface := machine.configuration.list_interfaces(machine.region).get(direction):
        weights[list(interface.directions)] = interface.weights

    def find_victims() -> Records:
        pairs, index_by_key = _read_pairs(open_view, weights)
        groups, waiting = [], np.empty(0, VICTIM_DTYPE)
        spans = _iterate_candidates(view, index_by_key, weights, log_time_ms, max(oldest_ms, 0))
        for start_ms, pages in spans:
            waiting = join_records([waiting, *pages], VICTIM_DTYPE)
            # A shift with an unread ID arrived within the admission window, and was decided soon.
            bound_ms = start_ms + 2 * window_ms if start_ms > max(oldest_ms, 0) else 0
            is_newer = waiting["rank"] >= bound_ms << TIMESTAMP_COUNTER_BITS
            candidates, waiting = waiting.compress(is_newer), waiting.compress(~is_newer)
            candidates = candidates.take(np.argsort(candidates["rank"], kind="stable")[::-1])
            is_victim = select_victims(candidates, pairs, first_interval, excess_kw)
            groups.append(candidates.compress(is_victim))
            if not np.any(excess_kw > 0):
                break
        for index in reversed(range(len(groups))):
            is_spared = exclude_fitting_shifts(groups[index], pairs, first_interval, excess_kw)
            groups[index] = groups[index].compress(~is_spared)
        return join_records(groups, VICTIM_DTYPE)

    return find_victims


def mark_overlapping_shifts(shifts: Records, intervals: ArrayLike) -> NDArray[np.bool_]:
    """Return for each of `shifts` whether its window has one of the sorted `intervals`."""
    starts = shifts["start_interval"]
    ends = starts.astype(np.int64) + shifts["interval_count"]
    return np.asarray(np.searchsorted(intervals, starts) < np.searchsorted(intervals, ends))


def create_current_open_view(
    machine: StateMachine, selection: Selection, full_view: StoreView | None = None
) -> StoreView:
    """Return the open shifts of `selection`, in which `include_settled` must be False.

    `full_view`, a current view of the same selection with the settled shifts, saves a copy of the
    live rows.
    """
    store = machine.store
    if not store.has_sealed_open_rows:
        return store.create_open_view(selection)
    # The live table's settled rows supersede their sealed open copies.
    view = full_view or store.create_view(selection)
    return replace(view, selection=selection, catalog=store.file_set.open_rows)


def _list_keys(rows: Records, prefix: str = "") -> list[_Key]:
    keys: list[_Key] = rows[[f"{prefix}id_high", f"{prefix}id_low", "site_key", "source"]].tolist()
    return keys


def _read_pairs(view: StoreView, weights: _Weights) -> tuple[Records, dict[_Key, int]]:
    """Return the candidates that are paired with each other, side by side, and their indexes."""
    pages = (rows.compress(rows["paired_id_high"] != 0) for rows in view.iterate_pages())
    rows = join_rows([rows.compress(_mark_candidates(rows)) for rows in pages])
    row_index_by_key = {key: index for index, key in enumerate(_list_keys(rows))}
    order = []
    for index, paired_key in enumerate(_list_keys(rows, "paired_")):
        if row_index_by_key.get(paired_key, -1) > index:
            order += [index, row_index_by_key[paired_key]]
    rows = rows.take(order)
    return _convert_to_victims(rows, {}, weights), {
        key: i for i, key in enumerate(_list_keys(rows))
    }


def _convert_to_victims(
    rows: Records, pair_index_by_key: dict[_Key, int], weights: _Weights
) -> Records:
    move_times_to_timestamps(rows)
    victims = copy_prefixes(rows, VICTIM_DTYPE)
    victims["source"], victims["pair_index"] = rows["source"], -1
    victims["weight"] = FULL_WEIGHT
    if weights.any():
        routes = rows["route"].copy()
        remove_sinks(routes)
        victims["weight"] = weights[routes].max(axis=1)
    # Subtracting wraps the 0 of an undecided shift around to the highest value.
    victims["rank"] = rows["decided_timestamp"] - np.uint64(1)
    if pair_index_by_key:
        indexes = np.flatnonzero(rows["paired_id_high"])
        keys = _list_keys(rows.take(indexes))
        victims["pair_index"][indexes] = [pair_index_by_key.get(key, -1) for key in keys]
    return victims


def _iterate_candidates(
    view: StoreView,
    pair_index_by_key: dict[_Key, int],
    weights: _Weights,
    log_time_ms: int,
    oldest_ms: int,
) -> Iterator[tuple[int, list[Records]]]:
    """Yield ever earlier times, each with the remaining candidates whose IDs are not older."""
    end_ms, span_ms = MAX_INTEGER, _FIRST_SPAN_MS
    while end_ms > oldest_ms:
        start_ms = max(min(end_ms, log_time_ms) - span_ms, 0)
        selection = view.selection._replace(min_id_time_ms=start_ms, max_id_time_ms=end_ms)
        max_row_count = _MAX_SPAN_ROW_COUNT if span_ms > _FIRST_SPAN_MS else MAX_INTEGER
        span_view = replace(view, selection=selection)
        pages = _read_candidates(span_view, pair_index_by_key, weights, max_row_count)
        if pages is None:
            span_ms //= 2
            continue
        yield start_ms, pages
        end_ms = start_ms
        if 4 * sum(map(len, pages)) < _MAX_SPAN_ROW_COUNT:
            span_ms *= 2


def _mark_candidates(rows: Records) -> NDArray[np.bool_]:
    """Return which `rows` hold capacity and are not being revoked."""
    statuses = np.ascontiguousarray(rows["status"])
    is_holding = (statuses == Status.PENDING.value) | (statuses == Status.ACCEPTED.value)
    return np.asarray(is_holding & (rows["flags"] & Flag.CURTAILING.value == 0))


def _read_candidates(
    view: StoreView, pair_index_by_key: dict[_Key, int], weights: _Weights, max_row_count: int
) -> list[Records] | None:
    """Return pages of VICTIM_DTYPE records, or None if there are more than `max_row_count`."""
    pages, row_count = [], 0
    for rows in view.iterate_pages():
        # A victim has a third of a row's bytes, so every further copy follows the conversion.
        victims = _convert_to_victims(rows, pair_index_by_key, weights)
        pages.append(victims.compress(_mark_candidates(rows)))
        row_count += len(pages[-1])
        if row_count > max_row_count:
            return None
    return pages
