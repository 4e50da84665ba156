"""Adds up shifts into exact integer totals by operator, route and interval.

An acceptance adds the energy from its time to the end of the window, and a termination subtracts
the energy from its own time on. Each is counted once, by the timestamp that this region gave it, so
the totals of consecutive ranges of timestamps add up.

Revoked shifts also have a total for each reason. There the revocation adds the energy from its time
on, and the release of the last line subtracts it again. The total with OVERLAP_REASON does the same
for the overlaps of replaced shifts.

No line limit bounds cancelled or replaced energy, so it can wrap around. An estimate in larger
units tells how often it has. That is a further total, with ESTIMATE_FLAG in its reason.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.jit import compile_kernel, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.store.kernels.pages import create_columns
from cerise.reservations.store.kernels.zones import add_route
from cerise.reservations.table.memory import (
    Record,
    get_address,
    get_record_at,
    load_word,
    mix_word,
    prefetch,
    prefetch_record,
)
from cerise.reservations.table.overlaps import get_overlap_booking, has_overlap
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, Selection, is_route_selected
from cerise.reservations.table.shifts import (
    get_end_interval,
    get_released_timestamp,
    has_release_offset,
    was_accepted,
)
from cerise.reservations.table.source_times import (
    get_acceptance_ms,
    get_release_ms,
    get_termination_ms,
)

TOTAL_KEY_WORD_COUNT = 3
TOTAL_DTYPE = np.dtype(
    [
        ("interval", "<i8"),
        ("route", "u1", (MAX_ROUTE_LENGTH,)),
        ("source", "u1"),
        ("destination", "u1"),
        ("operator_index", "<u2"),
        # 1 for another region's total, which it has sent after a forced recovery.
        ("is_imported", "u1"),
        # Reason.NONE for the total of all accepted shifts, or the reason of revoked ones.
        ("reason", "u1"),
        # What was reserved or, with a reason, held between the revocation and the release.
        ("energy_kw_ms", "<i8"),
        # What was reserved and then cancelled by its site or, with a reason, revoked.
        ("cancelled_kw_ms", "<i8"),
        # The accepted shifts whose window covers the interval, and those that start with it.
        ("shift_count", "<i8"),
        ("start_count", "<i8"),
        # The acceptances and terminations of the former.
        ("event_count", "<i8"),
    ]
)
# Files store `is_imported` and `reason` as one column of 16 bits.
TOTAL_COLUMNS = create_columns(
    TOTAL_DTYPE[[name for name in TOTAL_DTYPE.names or () if name != "reason"]], {}
)
OVERLAP_REASON = 0x40
ESTIMATE_FLAG = 0x80
# An estimate omits these low bits of each power. For 2**32 shifts, its error is below 2**63 kW ms.
ESTIMATE_SHIFT = 12
# For each of a row's four totals: the start, the end, and two intervals for each of its events.
_MAX_STEPS_PER_ROW = 22
_BLOCK_ROW_COUNT = 32
# Half of the slots hold the steps of a block.
_MIN_SLOT_COUNT = 2048
_EMPTY_INTERVAL = -1


class _Block(NamedTuple):
    """The steps of a few rows, before they are added to the hash table."""

    steps: Records
    # One element each: the number of steps, and the key of the next ones.
    counts: Any
    keys: Records


@compile_subroutine
def _has_same_key(first: Record, second: Record) -> Any:
    is_equal = True
    for word_index in range(TOTAL_KEY_WORD_COUNT):
        is_equal &= load_word(first, word_index) == load_word(second, word_index)
    return is_equal


@compile_subroutine
def _hash_total(key: Record) -> Any:
    digest = np.uint64(0)
    for word_index in range(TOTAL_KEY_WORD_COUNT):
        digest = mix_word(digest, load_word(key, word_index))
    return np.int64(digest)


@compile_subroutine
def _find_total(totals: Records, slots: Any, key: Record) -> Any:
    """Return the index of the total with this key, appending a copy of `key` if there is none.

    `slots` is a hash table of indexes plus 1, followed by the number of totals.
    """
    slot_index = _hash_total(key) & (len(slots) - 2)
    while slots[slot_index] != 0:
        if _has_same_key(totals[slots[slot_index] - 1], key):
            return slots[slot_index] - 1
        slot_index = (slot_index + 1) & (len(slots) - 2)
    totals[slots[-1]] = key
    slots[-1] += 1
    slots[slot_index] = slots[-1]
    return slots[-1] - 1


@compile_subroutine
def _count_slots(total_count: int) -> int:
    slot_count = 2
    while slot_count < total_count + total_count // 2:
        slot_count *= 2
    return slot_count + 1


@compile_subroutine
def _find_step(block: _Block, first_index: int, interval: Any) -> Record:
    """Return the step of `interval` from `first_index` on, which is appended if there is none."""
    steps, count = block.steps, block.counts[0]
    for index in range(first_index, count):
        if steps[index].interval == interval:
            return steps[index]
    steps[count] = block.keys[0]
    steps[count].interval = interval
    block.counts[0] += 1
    return steps[count]


@compile_subroutine
def _add_values(target: Record, total: Record, sign: int) -> None:
    target.energy_kw_ms += sign * total.energy_kw_ms
    target.cancelled_kw_ms += sign * total.cancelled_kw_ms
    target.shift_count += sign * total.shift_count
    target.start_count += sign * total.start_count
    target.event_count += sign * total.event_count


@compile_subroutine
def _add_event(
    block: _Block,
    first_index: int,
    window: tuple[Any, Any],
    time_ms: Any,
    change: tuple[Any, Any, Any],
) -> None:
    """From `time_ms` on, add `change`: (power in kW, cancelled power in kW, shift count)."""
    power_kw, cancelled_kw, shift_count = change
    interval, elapsed_ms = divmod(time_ms, INTERVAL_MS)
    for step_interval, duration_ms, count in (
        (window[0], 0, 1),
        (interval, INTERVAL_MS - elapsed_ms, 0),
        (interval + 1, elapsed_ms, 0),
        (window[1], -INTERVAL_MS, -1),
    ):
        if duration_ms != 0 or count != 0:
            step = _find_step(block, first_index, step_interval)
            step.energy_kw_ms += power_kw * duration_ms
            step.cancelled_kw_ms += cancelled_kw * duration_ms
            step.event_count += count
            step.shift_count += shift_count * count
            step.start_count += shift_count * (count > 0)


@compile_subroutine
def _is_in_range(timestamp: Any, timestamp_range: tuple[int, int]) -> Any:
    return timestamp != 0 and timestamp_range[0] < np.int64(timestamp) <= timestamp_range[1]


@compile_subroutine
def _add_row(block: _Block, row: Record, accepted: tuple[int, int], ended: tuple[int, int]) -> None:
    key, first_index = block.keys[0], block.counts[0]
    key.operator_index = row.site_key >> SITE_INDEX_BITS
    key.source, key.destination, key.reason = row.source, row.destination, Reason.NONE.value
    for hop in range(MAX_ROUTE_LENGTH):
        key.route[hop] = row.route[hop]
    power_kw, window = np.int64(row.power_kw), (np.int64(row.start_interval), get_end_interval(row))
    start_ms, end_ms = window[0] * INTERVAL_MS, window[1] * INTERVAL_MS
    time_ms = min(max(start_ms, get_acceptance_ms(row)), end_ms)
    if _is_in_range(row.decided_timestamp, accepted):
        _add_event(block, first_index, window, time_ms, (power_kw, 0, 1))
    if row.ended_timestamp == 0:
        return
    time_ms = min(max(time_ms, get_termination_ms(row)), end_ms)
    if _is_in_range(row.ended_timestamp, ended):
        cancelled_kw = 0 if row.status == Status.REVOKED else power_kw
        _add_event(block, first_index, window, time_ms, (-power_kw, cancelled_kw, 0))
        is_replaced = has_release_offset(row) and row.reason == Reason.REPLACED
        estimate = power_kw >> ESTIMATE_SHIFT
        if estimate > 0 and (is_replaced or cancelled_kw > 0):
            key.reason = ESTIMATE_FLAG | (Reason.REPLACED.value if is_replaced else 0)
            _add_event(block, block.counts[0], window, time_ms, (0, estimate, 0))
    if has_release_offset(row):
        key.reason = row.reason
        _add_hold(block, row, (window[0], window[1], power_kw), time_ms, ended)
        if has_overlap(row):
            key.reason = OVERLAP_REASON
            _add_hold(block, row, get_overlap_booking(row), time_ms, ended)


@compile_subroutine
def _add_hold(
    block: _Block, row: Record, booking: tuple[Any, Any, Any], time_ms: Any, ended: tuple[int, int]
) -> None:
    """Count `booking`, (start, end, power in kW), from `time_ms` until the row's release."""
    first_index, window, power_kw = block.counts[0], booking[:2], booking[2]
    time_ms = min(max(time_ms, window[0] * INTERVAL_MS), window[1] * INTERVAL_MS)
    if _is_in_range(row.ended_timestamp, ended):
        _add_event(block, first_index, window, time_ms, (power_kw, power_kw, 0))
    if _is_in_range(get_released_timestamp(row), ended):
        time_ms = min(max(time_ms, get_release_ms(row)), window[1] * INTERVAL_MS)
        _add_event(block, first_index, window, time_ms, (-power_kw, 0, 0))


@compile_subroutine
def _insert_steps(slots: Records, steps: Records) -> int:
    """Add `steps` to the hash table `slots`, and return the number of new keys."""
    mask, new_count = len(slots) - 1, 0
    for step in steps:
        prefetch(slots[_hash_total(step) & mask])
    for step in steps:
        index = _hash_total(step) & mask
        while slots[index].interval != _EMPTY_INTERVAL and not _has_same_key(slots[index], step):
            index = (index + 1) & mask
        if slots[index].interval == _EMPTY_INTERVAL:
            slots[index] = step
            new_count += 1
        else:
            _add_values(slots[index], step, 1)
    return new_count


@compile_subroutine
def _clear_slots(slots: Records) -> None:
    for slot in slots:
        slot.interval = _EMPTY_INTERVAL


@compile_subroutine
def _compact_slots(slots: Records) -> int:
    """Move the used slots to the front, and return their count."""
    count = 0
    for index in range(len(slots)):
        slots[count] = slots[index]
        count += slots[index].interval != _EMPTY_INTERVAL
    return count


@compile_kernel
def compute_steps(rows: Records, accepted: tuple[int, int], ended: tuple[int, int]) -> Records:
    """Return by how much each total differs from that of the interval before.

    Count the acceptances whose timestamps are above the first and up to the second value of
    `accepted`, and the terminations and releases within `ended`. `start_count` is no difference.
    """
    steps = np.empty(_MAX_STEPS_PER_ROW * _BLOCK_ROW_COUNT, TOTAL_DTYPE)
    block = _Block(steps, np.zeros(1, np.int64), np.zeros(1, TOTAL_DTYPE))
    slots, used_count = np.empty(_MIN_SLOT_COUNT, TOTAL_DTYPE), 0
    _clear_slots(slots)
    for start in range(0, len(rows), _BLOCK_ROW_COUNT):
        if 2 * used_count > len(slots):
            used_slots = slots[: _compact_slots(slots)]
            slots = np.empty(4 * len(slots), TOTAL_DTYPE)
            _clear_slots(slots)
            _insert_steps(slots, used_slots)
        block.counts[0] = 0
        for row in rows[start : start + _BLOCK_ROW_COUNT]:
            prefetch_record(get_record_at(rows, get_address(row), _BLOCK_ROW_COUNT))
            # An empty window has no total, so its `start_count` would go to the next route.
            if was_accepted(row) and row.interval_count != 0 and not row.is_excluded_from_totals:
                _add_row(block, row, accepted, ended)
        used_count += _insert_steps(slots, steps[: block.counts[0]])
    return slots[: _compact_slots(slots)]


@compile_kernel
def accumulate_steps(steps: Records) -> Records:
    """Return the totals of `steps`, which are sorted by operator, route and then interval."""
    count = event_count = 0
    for index in range(len(steps) - 1):
        event_count += steps[index].event_count
        if event_count != 0:
            count += steps[index + 1].interval - steps[index].interval
    totals = np.empty(count, TOTAL_DTYPE)
    sums = np.zeros(1, TOTAL_DTYPE)
    count = 0
    # The steps of each route add up to 0, so the sums need no reset between routes.
    for index in range(len(steps) - 1):
        step = steps[index]
        _add_values(sums[0], step, 1)
        for interval in range(step.interval, steps[index + 1].interval):
            if sums[0].event_count == 0:
                break
            totals[count] = step
            totals[count].interval = interval
            _add_values(totals[count], step, -1)
            _add_values(totals[count], sums[0], 1)
            sums[0].start_count = 0
            count += 1
    return totals


@compile_subroutine
def _rank_total(total: Record) -> tuple[Any, Any, Any]:
    """Return a value that each event increases, unless that event leaves the interval unchanged.

    An acceptance adds a shift, and a termination lowers the energy. With a reason, a revocation
    adds to `cancelled_kw_ms`, and a release lowers the energy.
    """
    revoked_kw_ms = total.cancelled_kw_ms if total.reason != Reason.NONE else 0
    return total.shift_count, revoked_kw_ms, -total.energy_kw_ms


@compile_kernel
def combine_totals(totals: Records) -> Records:
    """Return one total for each key: the sum, or the most complete of the imported ones."""
    output = np.empty(len(totals), TOTAL_DTYPE)
    slots = np.zeros(_count_slots(len(totals)), np.int32)
    for total in totals:
        known_count = slots[-1]
        index = _find_total(output, slots, total)
        target: Record = output[index]
        is_new = index == known_count
        if not is_new and not total.is_imported:
            _add_values(target, total, 1)
        elif not is_new and _rank_total(total) > _rank_total(target):
            _add_values(target, target, -1)
            _add_values(target, total, 1)
    return output[: slots[-1]]


@compile_kernel
def select_totals(totals: Records, selection: Selection) -> Records:
    """Return the totals that meet the conditions on operator, source, direction and interval."""
    output, count = np.empty(len(totals), TOTAL_DTYPE), 0
    for total in totals:
        if (
            selection.start_interval <= total.interval < selection.end_interval
            and selection.operator_index in (ANY, np.int64(total.operator_index))
            and selection.source in (ANY, np.int64(total.source))
            and is_route_selected(total.route, selection)
        ):
            output[count] = total
            count += 1
    return output[:count]


@compile_loop_kernel
def extend_zone(zones: Records, totals: Records) -> None:
    """Extend `zones[0]` over `totals`, and over every ID and status."""
    zone = zones[0]
    zone.min_id_time_ms, zone.max_id_time_ms, zone.status_mask = 0, MAX_INTEGER, ANY
    for total in totals:
        zone.start_interval = min(zone.start_interval, total.interval)
        zone.end_interval = max(zone.end_interval, total.interval + 1)
        add_route(zone, total.operator_index, total.source, total.route)
