"""Selects what a lower limit revokes: from the oldest shift on, each one that no longer fits.

Only the kept shifts decide whether a later one fits. So revoking a victim changes no other verdict,
and a new scan finds exactly the remaining ones. journal/curtailment-steps.md has the design.
"""

import contextlib
import itertools
from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cerise.config.topology import FULL_WEIGHT
from cerise.protocol.codes import NO_DIRECTION, TIMESTAMP_COUNTER_BITS, Flag, Status
from cerise.protocol.records import Records, copy_prefixes, join_records
from cerise.reservations.leader.planning import admit_shifts, mark_ranks_from_cutoff, remove_shifts
from cerise.reservations.leader.victim_proof import VictimProof, count_min_victims, weigh_powers
from cerise.reservations.records import (
    ATTESTATION_STATUS,
    KEY_DTYPE,
    ROW_DTYPE,
    VICTIM_DTYPE,
    join_rows,
    remove_sinks,
)
from cerise.reservations.state.checkpoints import ProofRecord, ScanRecord, SpanRecord
from cerise.reservations.state.lines import FUTURE_INTERVAL_COUNT
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.kernels.zones import find_matching_zones
from cerise.reservations.store.load_bounds import (
    BOUND_DTYPE,
    combine_bounds,
    compute_bounds,
    get_bounds,
)
from cerise.reservations.store.sealed_file import MIN_KEY, Key, UnreadableFileError
from cerise.reservations.store.search_index import SearchIndex
from cerise.reservations.store.view import StoreView, select_rows, sort_current_rows
from cerise.reservations.table.scanning import MAX_INTEGER, REFUSED_MASK, Selection
from cerise.reservations.table.source_times import mark_curtailed_shifts, move_times_to_timestamps

# A step ends once it has read this many rows. A page counts as at least the minimum, and one that
# the store has cut short as at least half of a step.
_STEP_ROW_COUNT = 2**16
_MIN_PAGE_ROW_COUNT = 2**10
# IDs are read in spans, from the newest. Their stored rows double from the first to the maximum.
_FIRST_SPAN_ROW_COUNT = 2**16
_MAX_SPAN_ROW_COUNT = 2**20
# The victims are found in bands of the exceeded intervals, which start at these indexes.
_BAND_START_INDEXES = (0, 1, 5, 21, 85)
# With more rows that `load_bounds.py` has yet to cover, no victim is proven early.
_MAX_UNCOVERED_ROW_COUNT = 2**23
_MAX_RANK = 2**64 - 1
_NO_VICTIMS = np.empty(0, VICTIM_DTYPE)

_Intervals = NDArray[np.int64]
_Keys = NDArray[np.bytes_]


class _Span(NamedTuple):
    """The shifts of `selection` with one of `intervals` and none of `excluded_intervals`."""

    selection: Selection
    intervals: _Intervals
    excluded_intervals: _Intervals = np.empty(0, np.int64)
    min_rank: int = 0


class VictimScan:
    """Finds the victims as of its creation, in steps that each read a few pages.

    A limit of 0 revokes every shift, so its victims come from the first step on. Any other limit
    first needs two passes, which keep no page. Meanwhile every other step finds the victims of one
    early interval that a VictimProof can prove. The attributes are valid between steps.
    """

    def __init__(
        self,
        machine: StateMachine,
        direction: int,
        excess_kw: NDArray[np.int64],
        *,
        is_by_start: bool,
    ) -> None:
        """`excess_kw` starts at the current interval, and must have a positive value.

        With `is_by_start`, the victims of earlier intervals come first, and each must be revoked or
        discarded (`is_planning`). Otherwise the newest come first.
        """
        self._store, self._first_interval = machine.store, machine.lines.current_interval
        self._timestamp = machine.get_register("timestamp")
        self._window_ms = 1000 * machine.configuration.admission_window_seconds
        self._excess_kw = excess_kw.copy()
        self._intervals = self._first_interval + np.flatnonzero(excess_kw > 0)
        self._thresholds_kw = read_retained_kw(machine, direction) - excess_kw
        self._is_cleared = (excess_kw > 0) & (self._thresholds_kw <= 0)
        self._band_starts = _BAND_START_INDEXES if is_by_start else (0,)
        self._weights = np.zeros(NO_DIRECTION + 1, np.uint16)
        if interface := machine.configuration.list_interfaces(machine.region).get(direction):
            self._weights[list(interface.directions)] = interface.weights
        selection = machine.select_retained()._replace(
            direction=direction,
            direction_masks=machine.select_counter(direction).direction_masks,
            status_mask=~(REFUSED_MASK | 1 << ATTESTATION_STATUS),
        )
        self.view = self._store.create_view(_select_intervals(selection, self._intervals))
        self._search_index, self._is_original_view = self._store.file_set.search_index, True
        # The pairs of candidates side by side, and their sorted keys with the index of each.
        self._pairs = _NO_VICTIMS
        self._pair_keys, self._pair_indexes = _encode_keys(_NO_VICTIMS), np.empty(0, np.int64)
        # A victim has at least the cutoff of one of its intervals, and is not in `_spared_keys`.
        self._cutoff_ranks = np.where(self._is_cleared, np.uint64(0), np.uint64(_MAX_RANK))
        self._spared_keys = _encode_keys(_NO_VICTIMS)
        # Of the removed shifts, the least load, and each page's span index, highest `id_high` and
        # lowest rank.
        self._min_added_kw = MAX_INTEGER // 2
        self._page_bounds: list[tuple[int, int, int]] = []
        # A lower bound of all victims, which the first proof and the end of the passes raise.
        self.min_victim_count, self.is_count_exact = 0, False
        # The removed shifts that were not admitted again.
        self._removed_count = 0
        self._pages = self._iterate_victims(self.view.live_rows)
        # The arguments of the last pass, and its current band and span. A proof has the band -1.
        self._spans: list[_Span] = []
        self._undecided_victims = _NO_VICTIMS
        self.position = (-1, 0)
        # What this scan's proof has read, and before that an earlier scan's.
        self._proof_record: ProofRecord | None = None
        # Until this ends, the victims are proven ones. Later steps return again those that remain.
        self.is_planning = True
        self._proven_pages: Iterator[Records] | None = None
        if not self._is_cleared[self._intervals - self._first_interval].all():
            bounds, files = get_bounds(self.view.catalog.files, self._first_interval)
            if sum(file.info.record_count for file in files) <= _MAX_UNCOVERED_ROW_COUNT:
                self._proven_pages = self._iterate_proven_victims(
                    bounds,
                    replace(self.view, catalog=Catalog(files)),
                    machine.list_members(direction) or [direction],
                    excess_kw.copy(),
                )
        self._is_proof_turn = self._has_proven_victims = self._needs_new_view = False
        # Whether the last pass omits the shifts that its view shows as revoked.
        self._omits_revoked = False
        # The undecided candidates, once `_pairs` is loaded.
        self._pending: Records | None = None
        self._row_budget = 0
        self.is_finished = False
        # Why the last step has ended early. The next one repeats the read.
        self.read_error: UnreadableFileError | None = None

    @property
    def has_current_files(self) -> bool:
        return self.view.catalog is self._store.file_set.rows

    def create_step(self, *, needs_victims: bool = True) -> Callable[[], Records]:
        """Return a background job that finds the next VICTIM_DTYPE records, possibly none."""
        may_prove = needs_victims and self._proven_pages is not None and self._pending is not None
        self._is_proof_turn = may_prove and not self._is_proof_turn
        if self._needs_new_view or not self.has_current_files:
            self._needs_new_view = False
            # A merge deletes the files of a view, which also keeps frozen tables in memory.
            self.view = self._store.create_view(self.view.selection)
            self._search_index, self._is_original_view = self._store.file_set.search_index, False
        return self._run_step

    def create_record(self) -> ProofRecord | ScanRecord | None:
        """Return what continues the scan, once all victims so far are revoked."""
        if self.position[0] < 0:
            # Proven victims are discarded when the planning ends.
            return self._proof_record if self.is_planning else None

        def encode_intervals(intervals: _Intervals) -> bytes:
            return (intervals - self._first_interval).astype("<u2").tobytes()

        spans = [
            SpanRecord(
                span.selection.min_id_time_ms,
                span.selection.max_id_time_ms,
                span.selection.after_timestamp,
                encode_intervals(span.intervals),
                encode_intervals(span.excluded_intervals),
                span.min_rank,
            )
            for span in self._spans
        ]
        arrays = self._cutoff_ranks, self._spared_keys, self._undecided_victims
        cutoff_ranks, spared_keys, undecided_victims = (each.tobytes() for each in arrays)
        intervals = encode_intervals(self._intervals)
        parts = intervals, cutoff_ranks, spared_keys, undecided_victims
        return ScanRecord(self._timestamp, *parts, spans, self.position)

    def resume_record(self, record: ProofRecord | ScanRecord, first_interval: int) -> None:
        """Before the first step: continue an earlier scan's proof, or else its last pass."""
        if isinstance(record, ProofRecord):
            self._proof_record = record
            return

        def decode_intervals(data: bytes) -> _Intervals:
            return np.frombuffer(data, "<u2").astype(np.int64) + first_interval

        self._first_interval, self._timestamp = first_interval, record.timestamp
        self._intervals = decode_intervals(record.intervals)
        self._cutoff_ranks = np.frombuffer(record.cutoff_ranks, np.uint64).copy()
        self._spared_keys = np.frombuffer(record.spared_keys, self._spared_keys.dtype)
        self._undecided_victims = np.frombuffer(record.undecided_victims, VICTIM_DTYPE).copy()
        self._spans = [
            _Span(
                self.view.selection._replace(
                    min_id_time_ms=span.min_id_time_ms,
                    max_id_time_ms=span.max_id_time_ms,
                    after_timestamp=span.after_timestamp,
                ),
                decode_intervals(span.intervals),
                decode_intervals(span.excluded_intervals),
                span.min_rank,
            )
            for span in record.spans
        ]
        self.is_planning, self._proven_pages, self._is_original_view = False, None, False
        self._omits_revoked, self.position = True, record.position
        self._pages = self._iterate_bands(is_resumed=True)

    def close(self) -> None:
        """Free an unfinished scan, which its generator refers to. A running step completes."""
        self._pages, self._proven_pages = iter(()), None

    def _run_step(self) -> Records:
        self._row_budget, self.read_error, pages = _STEP_ROW_COUNT, None, []
        for page in (self._proven_pages or ()) if self._is_proof_turn else self._pages:
            pages.append(page)
            if self._row_budget <= 0 or self.read_error:
                break
        else:
            self._proven_pages, self.is_finished = None, not self._is_proof_turn
        victims = join_records(pages, VICTIM_DTYPE)
        return victims.take(np.lexsort((victims["rank"], -self._find_bands(victims)))[::-1])

    def _find_bands(self, shifts: Records) -> NDArray[np.int64]:
        """Return the band of the first exceeded interval of each of `shifts`."""
        indexes = np.searchsorted(self._intervals, shifts["start_interval"])
        return np.searchsorted(self._band_starts, indexes, "right") - 1

    def _iterate_victims(self, live_rows: Records) -> Iterator[Records]:
        """Yield once for each page that is read. `live_rows` have the undecided shifts."""
        pending_rows = live_rows.compress(
            _mark_candidates(live_rows) & (live_rows["status"] == Status.PENDING)
        )
        del live_rows
        intervals = self._intervals[~self._is_cleared[self._intervals - self._first_interval]]
        while True:
            try:
                spans = [_Span(each, self._intervals) for each in _divide_ids(self.view)]
                if len(intervals) > 0:
                    self._load_pairs()
                break
            except UnreadableFileError as error:
                self.read_error = error
                yield _NO_VICTIMS
        # They all have the highest rank, and a table's order differs between leaders.
        self._pending = pending = self._convert_to_victims(sort_current_rows(pending_rows))
        if len(intervals) > 0:
            removed = select_overlapping_shifts(pending, intervals)
            remove_shifts(removed, self._pairs, self._first_interval, self._excess_kw)
            self._removed_count = len(removed)
            spans = yield from self._remove_newest(spans, intervals)
            yield from self._admit_oldest(spans, intervals, removed)
            self.min_victim_count = self._removed_count
            self.is_count_exact = len(intervals) == len(self._intervals)
        self.is_planning, self._proven_pages = False, None
        if self._has_proven_victims:
            self._omits_revoked, self._needs_new_view, self._row_budget = True, True, 0
            yield _NO_VICTIMS
        self._spans, self._undecided_victims = spans, self._select_victims(pending)
        yield from self._iterate_bands(is_resumed=False)

    def _iterate_bands(self, *, is_resumed: bool) -> Iterator[Records]:
        """Run the last pass from `position` on."""
        undecided, bands = self._undecided_victims, np.split(self._intervals, self._band_starts[1:])
        for band, index in itertools.product(range(len(bands)), range(len(self._spans))):
            if (band, index) >= self.position and len(bands[band]) > 0:
                if index == 0:
                    shifts = select_overlapping_shifts(undecided, bands[band])
                    shifts = shifts.compress(self._find_bands(shifts) == band)
                    yield from self._read_unrevoked(shifts) if is_resumed else [shifts]
                self.position = band, index
                yield from self._read_span_victims(self._spans[index], bands[band], band)

    def _read_unrevoked(self, victims: Records) -> Iterator[Records]:
        """Yield those of `victims` that are still candidates."""
        if len(victims) > 0:
            keys, times_ms = np.sort(_encode_keys(victims)), victims["id_high"] >> 16
            selection = self.view.selection._replace(
                min_id_time_ms=int(times_ms.min()), max_id_time_ms=int(times_ms.max()) + 1
            )
            span = _Span(selection, self._intervals)
            for shifts in self._read_candidates(span, self._intervals, is_current=True):
                yield shifts.compress(_find_keys(keys, shifts) >= 0)

    def _read_span_victims(
        self, span: _Span, intervals: _Intervals, band: int
    ) -> Iterator[Records]:
        """Yield them from the newest, so that capacity freed meanwhile spares the oldest."""
        pages = []
        for shifts in self._read_candidates(span, intervals):
            victims = self._select_victims(shifts.compress(self._find_bands(shifts) == band))
            if len(victims) > 0:
                pages.append(victims)
            yield _NO_VICTIMS
        yield from self._split_victims(join_records(pages, VICTIM_DTYPE))

    def _split_victims(self, victims: Records) -> Iterator[Records]:
        """Yield `victims` from the newest, in pages of one step."""
        order = np.argsort(~victims["rank"], kind="stable")
        for start in range(0, len(order), _STEP_ROW_COUNT):
            page = victims.take(order[start : start + _STEP_ROW_COUNT])
            self._row_budget -= len(page)
            yield page

    def _iterate_proven_victims(
        self,
        parts: list[Records],
        uncovered_view: StoreView,
        directions: Sequence[int],
        excess_kw: NDArray[np.int64],
    ) -> Iterator[Records]:
        """Yield those of the earliest interval that has any. `parts` bounds the other files' load.

        The later views lack cancelled shifts, which `excess_kw` has. So a failed read ends this.
        """
        thresholds_kw = self._thresholds_kw[self._intervals - self._first_interval]
        bounds = join_records(parts, BOUND_DTYPE)
        with contextlib.suppress(UnreadableFileError):
            for rows in uncovered_view.iterate_pages():
                bounds = combine_bounds([bounds, compute_bounds(rows, self._first_interval)])
                self._row_budget -= max(len(rows), _MIN_PAGE_ROW_COUNT)
                yield _NO_VICTIMS
            del uncovered_view
            bounds = bounds.compress(np.isin(bounds["direction"], directions))
            for name in ("total_kw", "max_kw"):
                bounds[name] *= -(-int(self._weights.max()) // FULL_WEIGHT) or 1
            undecided = _NO_VICTIMS if self._pending is None else self._pending
            peak = self._first_interval + int(excess_kw.argmax())
            self.min_victim_count = count_min_victims(bounds, undecided, peak, int(excess_kw.max()))
            for index, offset in enumerate(self._intervals - self._first_interval):
                excess = int(excess_kw[offset])
                proof = VictimProof(bounds, self._intervals, thresholds_kw, index, excess)
                self._row_budget -= _STEP_ROW_COUNT // 8
                yield from self._prove_victims(proof, self._intervals[index : index + 1])
                if self._has_proven_victims:
                    return
                yield _NO_VICTIMS

    def _prove_victims(self, proof: VictimProof, pivot: _Intervals) -> Iterator[Records]:
        """Pass the candidates that use the one interval of `pivot` to `proof`, span by span."""
        if proof.is_exhausted or self._pending is None:
            return
        proof.remove_shifts(select_overlapping_shifts(self._pending, pivot))
        waiting, end_rank = [], _MAX_RANK
        selection = _select_intervals(self.view.selection, pivot)
        if (record := self._proof_record) is not None and record.pivot == pivot[0]:
            # The pivot has been exceeded ever since, so it has taken no shift.
            proof.skip_load(record.retained_kw)
            selection = selection._replace(max_id_time_ms=record.end_time_ms)
            end_rank = record.end_time_ms << TIMESTAMP_COUNTER_BITS
        view = replace(self.view, selection=selection)
        spans = [_Span(selection, pivot) for selection in _divide_ids(view)]
        del view
        for span in spans:
            if proof.is_exhausted:
                return
            start_rank = (start_ms := span.selection.min_id_time_ms) << TIMESTAMP_COUNTER_BITS
            for each in span, self._select_late_decisions(span, start_rank):
                for shifts in self._read_candidates(each, pivot):
                    waiting.append(shifts.compress(shifts["rank"] < end_rank))
                    yield _NO_VICTIMS
            shifts, end_rank = join_records(waiting, VICTIM_DTYPE), start_rank
            is_due = shifts["rank"] >= start_rank
            waiting = [shifts.compress(~is_due)]
            victims = proof.remove_shifts(shifts.compress(is_due))
            self._has_proven_victims |= len(victims) > 0
            yield from self._split_victims(victims)
            if self._has_proven_victims:
                retained_kw = proof.retained_kw + int(weigh_powers(waiting[0]).sum())
                self._proof_record = ProofRecord(int(pivot[0]), start_ms, retained_kw)
                self.position = -1, self.position[1] + 1

    def _select_victims(self, shifts: Records) -> Records:
        is_marked = mark_ranks_from_cutoff(shifts, self._first_interval, self._cutoff_ranks)
        shifts = shifts.compress(is_marked)
        return shifts.compress(_find_keys(self._spared_keys, shifts) < 0)

    def _remove_newest(
        self, spans: list[_Span], intervals: _Intervals
    ) -> Generator[Records, None, list[_Span]]:
        """Subtract each interval's newest shifts until the rest fit. Return the spans of those."""
        removed_spans: list[_Span] = []
        exceeded = self._intervals
        for span in spans:
            removed_spans.append(span := span._replace(intervals=exceeded))
            yield from self._remove_span(span, len(removed_spans) - 1, intervals)
            is_exceeded = self._excess_kw[exceeded - self._first_interval] > 0
            # A shift of any age is a victim of a limit of 0, and leaves room in other intervals.
            if is_exceeded.all() or self._is_cleared.any():
                continue
            fitting, exceeded = exceeded[~is_exceeded], exceeded[is_exceeded]
            min_rank = min([self._timestamp + 1, *(rank for *_, rank in self._page_bounds)])
            # Later spans have the late decisions that also use an exceeded interval.
            span = span._replace(intervals=fitting, excluded_intervals=exceeded)
            removed_spans.append(span := self._select_late_decisions(span, min_rank))
            yield from self._remove_span(span, len(removed_spans) - 1, intervals)
            if len(exceeded) == 0:
                break
        return removed_spans

    def _remove_span(self, span: _Span, index: int, intervals: _Intervals) -> Iterator[Records]:
        for shifts in self._read_candidates(span, intervals):
            if len(shifts) > 0:
                remove_shifts(shifts, self._pairs, self._first_interval, self._excess_kw)
                self._removed_count += len(shifts)
                max_id, min_rank = int(shifts["id_high"].max()), int(shifts["rank"].min())
                self._page_bounds.append((index, max_id, min_rank))
                weighted_kw = int(shifts["power_kw"].min()) * int(shifts["weight"].min())
                self._min_added_kw = min(self._min_added_kw, -(-weighted_kw // FULL_WEIGHT))
            yield _NO_VICTIMS

    def _admit_oldest(
        self, spans: list[_Span], intervals: _Intervals, pending: Records
    ) -> Iterator[Records]:
        """Add the removed shifts that fit, in order, which yields the cutoffs and spared keys."""
        self._excess_kw[self._is_cleared] = MAX_INTEGER // 2
        span_indexes, max_ids, min_ranks = np.array(self._page_bounds, np.uint64).reshape(-1, 3).T
        waiting, spared_keys, retained_count = [pending], [], 0

        def admit_waiting(max_rank: int) -> int:
            shifts = join_records(waiting, VICTIM_DTYPE)
            is_due = shifts["rank"] <= max_rank
            waiting[:], shifts = [shifts.compress(~is_due)], shifts.compress(is_due)
            shifts = shifts.take(np.argsort(shifts["rank"], kind="stable"))
            first_interval, cutoff_ranks = self._first_interval, self._cutoff_ranks
            shifts = shifts.compress(
                admit_shifts(shifts, self._pairs, first_interval, self._excess_kw, cutoff_ranks)
            )
            self._removed_count -= len(shifts)
            is_marked = mark_ranks_from_cutoff(shifts, first_interval, cutoff_ranks)
            spared_keys.append(_encode_keys(shifts.compress(is_marked)))
            return len(waiting[0])

        for index in sorted(set(span_indexes.tolist()), reverse=True):
            for shifts in self._read_candidates(spans[index], intervals):
                waiting.append(shifts)
                if len(shifts) > 0 and sum(map(len, waiting)) > 2 * retained_count:
                    # A span's pages come in the order of IDs, which is only nearly that of ranks.
                    is_later = (span_indexes == index) & (max_ids >= shifts["id_high"].max())
                    is_unread = is_later | (span_indexes < index)
                    unread_rank = int(min_ranks.min(where=is_unread, initial=_MAX_RANK))
                    retained_count = admit_waiting(unread_rank - 1)
                    intervals = self._close_full_intervals(intervals, unread_rank)
                yield _NO_VICTIMS
                if len(intervals) == 0:
                    break
            if len(intervals) == 0:
                break
        admit_waiting(_MAX_RANK)
        self._spared_keys = np.sort(np.concatenate(spared_keys))

    def _close_full_intervals(self, intervals: _Intervals, unread_rank: int) -> _Intervals:
        """Return those in which an unread shift may still fit, and give the others a cutoff."""
        is_full = self._excess_kw[intervals - self._first_interval] + self._min_added_kw > 0
        offsets = intervals[is_full] - self._first_interval
        self._cutoff_ranks[offsets] = self._cutoff_ranks[offsets].clip(max=unread_rank)
        return intervals[~is_full]

    def _select_late_decisions(self, span: _Span, min_rank: int) -> _Span:
        """Return the span of the IDs before `span` that have `min_rank` or a higher one."""
        time_ms = min_rank >> TIMESTAMP_COUNTER_BITS
        selection = span.selection._replace(
            # A shift has arrived within the admission window, and was decided soon.
            min_id_time_ms=max(time_ms - 2 * self._window_ms, 0),
            max_id_time_ms=span.selection.min_id_time_ms,
            after_timestamp=(time_ms << TIMESTAMP_COUNTER_BITS) - 1,
        )
        return span._replace(selection=selection, min_rank=min_rank)

    def _read_candidates(
        self, span: _Span, intervals: _Intervals, *, is_current: bool = False
    ) -> Iterator[Records]:
        """Yield the decided candidates that also use one of `intervals`, by page in key order.

        With `is_current`, yield all that the view has, whatever they were at the scan's creation.
        """
        selection = _select_intervals(_select_intervals(span.selection, span.intervals), intervals)
        key: Key | None = MIN_KEY
        while key is not None:
            view = self.view
            try:
                for rows, key in replace(view, selection=selection).iterate_ranges(key):  # noqa: B020
                    min_row_count = _STEP_ROW_COUNT // 2 if key else _MIN_PAGE_ROW_COUNT
                    self._row_budget -= max(len(rows), min_row_count)
                    is_candidate = self._mark_decided_candidates(rows) | is_current
                    if self._omits_revoked:
                        is_candidate &= _mark_candidates(rows)
                    # A victim has a third of a row's bytes, so every copy follows the conversion.
                    shifts = self._convert_to_victims(rows)
                    del rows
                    is_candidate &= mark_overlapping_shifts(shifts, intervals)
                    is_candidate &= mark_overlapping_shifts(shifts, span.intervals)
                    is_candidate &= ~mark_overlapping_shifts(shifts, span.excluded_intervals)
                    yield shifts.compress(is_candidate & (shifts["rank"] >= span.min_rank))
                    if self.view is not view:
                        break
            except UnreadableFileError as error:
                self.read_error = error
                yield _NO_VICTIMS

    def _mark_decided_candidates(self, rows: Records) -> NDArray[np.bool_]:
        """Return which `rows` were accepted, and not being revoked, at the scan's creation."""
        if self._is_original_view:
            return np.asarray(_mark_candidates(rows) & (rows["status"] != Status.PENDING))
        decided, ended = rows["decided_timestamp"], rows["ended_timestamp"]
        was_accepted = (decided > 0) & (decided <= self._timestamp)
        is_changed = (ended > self._timestamp) | (
            (ended == 0) & mark_curtailed_shifts(rows, MAX_INTEGER)
        )
        is_changed &= ~mark_curtailed_shifts(rows, self._timestamp)
        return np.asarray(was_accepted & (_mark_candidates(rows) | is_changed))

    def _load_pairs(self) -> None:
        rows = _read_pairs(self.view, self._search_index)
        keys, self._pairs = _encode_keys(rows), self._convert_to_victims(rows)
        self._pair_indexes = np.argsort(keys)
        self._pair_keys = keys[self._pair_indexes]
        if (rows["status"] == Status.ACCEPTED).reshape(-1, 2).all(axis=1).any():
            # An accepted replacement may add nothing to the shift that it replaces.
            self._min_added_kw = 0

    def _convert_to_victims(self, rows: Records) -> Records:
        move_times_to_timestamps(rows)
        victims = copy_prefixes(rows, VICTIM_DTYPE)
        victims["source"], victims["weight"] = rows["source"], FULL_WEIGHT
        if self._weights.any():
            routes = rows["route"].copy()
            remove_sinks(routes)
            victims["weight"] = self._weights[routes].max(axis=1)
        # Subtracting wraps the 0 of an undecided shift around to the highest value.
        victims["rank"] = rows["decided_timestamp"] - np.uint64(1)
        indexes = np.append(self._pair_indexes, -1)
        victims["pair_index"] = indexes[_find_keys(self._pair_keys, victims)]
        return victims


def read_retained_kw(machine: StateMachine, direction: int) -> NDArray[np.int64]:
    """Return the load that no curtailment has selected, from the current interval on."""
    start = machine.lines.current_interval
    cells = machine.lines.read_cells(direction, start, start + FUTURE_INTERVAL_COUNT)
    return np.asarray(cells["booked_kw"] + cells["held_kw"] - cells["curtailing_kw"])


def select_overlapping_shifts(shifts: Records, intervals: ArrayLike) -> Records:
    return shifts.compress(mark_overlapping_shifts(shifts, intervals))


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


def _select_intervals(selection: Selection, intervals: _Intervals) -> Selection:
    """Narrow `selection` to the shifts that overlap the range of the sorted `intervals`."""
    return selection._replace(
        start_interval=max(selection.start_interval, int(intervals[0])),
        end_interval=min(selection.end_interval, int(intervals[-1]) + 1),
    )


def _divide_ids(view: StoreView) -> list[Selection]:
    """Return the selection of `view` in spans of ID times, the newest first."""
    times_ms, row_counts = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
    for index in find_matching_zones(view.catalog.records, view.selection).tolist():
        groups = view.catalog.files[index].groups
        groups = groups.take(find_matching_zones(groups, view.selection))
        times_ms.append(groups["max_id_time_ms"])
        row_counts.append(groups["record_count"])
    all_times_ms = np.concatenate(times_ms)
    order = np.argsort(-all_times_ms)
    totals = np.concatenate(row_counts)[order].cumsum()
    spans, end_ms = [], view.selection.max_id_time_ms
    total = span_row_count = _FIRST_SPAN_ROW_COUNT
    while (index := int(np.searchsorted(totals, total)) + 1) < len(totals):
        if (start_ms := int(all_times_ms[order[index]]) + 1) < end_ms:
            spans.append(view.selection._replace(min_id_time_ms=start_ms, max_id_time_ms=end_ms))
            end_ms = start_ms
        span_row_count = min(2 * span_row_count, _MAX_SPAN_ROW_COUNT)
        total += span_row_count
    return [*spans, view.selection._replace(max_id_time_ms=end_ms)]


def _mark_candidates(rows: Records) -> NDArray[np.bool_]:
    """Return which `rows` hold capacity and are not being revoked."""
    statuses = np.ascontiguousarray(rows["status"])
    is_holding = (statuses == Status.PENDING.value) | (statuses == Status.ACCEPTED.value)
    return np.asarray(is_holding & (rows["flags"] & Flag.CURTAILING.value == 0))


def _encode_keys(shifts: Records) -> _Keys:
    """Return the key and the source of each of the contiguous `shifts` as one sortable value."""
    keys = np.empty(len(shifts), [("key", KEY_DTYPE), ("source", "u1")])
    keys["key"], keys["source"] = copy_prefixes(shifts, KEY_DTYPE), shifts["source"]
    return keys.view(f"S{keys.itemsize}")


def _find_keys(sorted_keys: _Keys, shifts: Records) -> NDArray[np.int64]:
    """Return the index of each of `shifts` in `sorted_keys`, or -1."""
    if len(sorted_keys) == 0:
        return np.full(len(shifts), -1)
    keys = _encode_keys(shifts)
    indexes = np.searchsorted(sorted_keys, keys).clip(max=len(sorted_keys) - 1)
    return np.where(sorted_keys[indexes] == keys, indexes, -1)


def _create_paired_keys(rows: Records) -> Records:
    """Return rows that have only the key of each one's paired shift."""
    keys = np.zeros(len(rows), ROW_DTYPE)
    keys["id_high"], keys["id_low"] = rows["paired_id_high"], rows["paired_id_low"]
    keys["site_key"], keys["source"] = rows["site_key"], rows["source"]
    return keys


def _read_pairs(view: StoreView, search_index: SearchIndex) -> Records:
    """Return the candidates that are paired with each other, side by side.

    An acceptance revokes the replaced shift. So in such a pair the replacement is undecided, or
    has just been accepted, and is in a table in either case. Only the other shift may be sealed.
    """
    rows = view.select_table_rows(view.selection)
    if not rows["paired_id_high"].any():
        return rows[:0]
    rows = sort_current_rows(rows)
    paired = rows.compress(_mark_candidates(rows) & (rows["paired_id_high"] != 0))
    sealed = _create_paired_keys(paired)
    sealed = sealed.compress(_find_keys(np.sort(_encode_keys(rows)), sealed) < 0)
    search_index.fill_rows(sealed)
    sealed = select_rows(sealed, view.selection)
    paired = join_rows([paired, sealed.compress(_mark_candidates(sealed))])
    paired = paired.take(np.argsort(_encode_keys(paired)))
    other_indexes = _find_keys(_encode_keys(paired), _create_paired_keys(paired))
    indexes = np.flatnonzero(other_indexes > np.arange(len(paired)))
    return paired.take(np.column_stack([indexes, other_indexes[indexes]]).ravel())
