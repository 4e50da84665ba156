"""The part of a hint that tells what is left of each site's share, from cluster version 5.

It is an array of ranges, sorted by site and interval. A site has a range only where its share
allows less than both the free capacity and its operator's allowance.

From cluster version 7, a hint that omits ranges ends with one for OMITTED_SITE_KEY, whose
`allowed_kw` is the most that a site holds in an omitted interval. Such a site holds at most
`end_interval` kW, or has at least `start_interval` kW left. Only gateways read it.
"""

from typing import Any

import numpy as np

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.version_rules import applies_version_7_rules, tracks_site_shares
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import MAX_POWER_KW
from cerise.protocol.hints import OMITTED_SITE_KEY
from cerise.protocol.records import Records
from cerise.reservations.capacity.availability import (
    Account,
    Credit,
    create_account,
    get_credit_kw,
    measure_free_capacity,
)
from cerise.reservations.capacity.site_usage import UNUSED_ENTRY, unpack_entry
from cerise.reservations.table.layout import HINTED_INTERVAL_COUNT, RING_MASK, Hints, Key, State
from cerise.reservations.table.memory import Record, find_maximum
from cerise.reservations.table.shifts import get_end_interval, get_operator_index

MAX_SITE_RANGE_COUNT = 512
# Measuring this many intervals of sites takes the leader about 2 ms. A later site is measured only
# where it holds at least the line's peak usage divided by _MAX_LARGE_SITE_COUNT.
_MAX_MEASURED_COUNT = 250_000
_MAX_LARGE_SITE_COUNT = 256
# Reading a site's row costs as much as measuring this many intervals.
_ROW_READ_COUNT = 150


@compile_loop_kernel
def encode_site_ranges(state: State, direction: int, ranges: Records, peaks_kw: Any) -> int:
    """Write the ranges of an owned `direction`, and return their count.

    Whenever `ranges` is full, a ceiling is lowered, and only the allowances below it are kept.
    `peaks_kw` may have the recent maximum of each site row, which saves reading most of them.
    """
    ledger, registers = state.ledger, state.registers[0]
    percent = registers.site_share_percent
    if not tracks_site_shares(registers.entry_version) or percent >= UNLIMITED_PERCENT:
        return 0
    start = registers.first_shared_interval
    end = registers.current_interval - 1 + HINTED_INTERVAL_COUNT
    count, ceiling_kw, min_share_kw = 0, MAX_POWER_KW, MAX_POWER_KW
    large_kw = 1
    for interval in range(start, end):
        cell = ledger.cells[ledger.owned_indexes[direction], interval & RING_MASK]
        large_kw = max(large_kw, (cell.booked_kw + cell.held_kw) // _MAX_LARGE_SITE_COUNT)
        if cell.limit_kw > 0:
            min_share_kw = min(min_share_kw, cell.limit_kw * percent // 100)
    measured_count = omitted_kw = unmeasured_kw = 0
    for entry in ledger.site_entries:
        if entry == UNUSED_ENTRY:
            break
        site_key, site_direction, site_row = unpack_entry(entry)
        if site_direction != direction:
            continue
        site_kw = ledger.site_kw[site_row]
        peak_kw = peaks_kw[site_row] if site_row < len(peaks_kw) else find_maximum(site_kw)
        min_measured_kw = large_kw if measured_count > _MAX_MEASURED_COUNT else 1
        if peak_kw < min_measured_kw or min_share_kw - peak_kw >= ceiling_kw:
            omitted_kw = max(omitted_kw, peak_kw)
            unmeasured_kw = max(unmeasured_kw, peak_kw * (peak_kw < min_measured_kw))
            continue
        measured_count += _ROW_READ_COUNT
        operator_index = get_operator_index(Key(0, 0, site_key))
        site = create_account(state, direction, operator_index, site_row, Credit(0, 0, 0))
        operator = create_account(state, direction, operator_index, -1, Credit(0, 0, 0))
        for interval in range(start, end):
            used_kw = site_kw[interval & RING_MASK]
            if used_kw < min_measured_kw:
                omitted_kw, unmeasured_kw = max(omitted_kw, used_kw), max(unmeasured_kw, used_kw)
                continue
            measured_count += 1
            free_kw, _, allowed_kw = measure_free_capacity(site, interval)
            if allowed_kw >= min(free_kw, measure_free_capacity(operator, interval)[2]):
                continue
            if allowed_kw < ceiling_kw:
                count = _append_interval(ranges, count, site_key, interval, allowed_kw)
            else:
                omitted_kw = max(omitted_kw, used_kw)
            while count == len(ranges):
                if ceiling_kw == 1:
                    return _append_omission(state, ranges, count, MAX_POWER_KW + 0, 0, 0)
                ceiling_kw = ceiling_kw * 15 // 16
                omitted_kw = max(omitted_kw, _find_dropped_usage(site, ranges, ceiling_kw))
                count = _retain_ranges(ranges, ceiling_kw)
    return _append_omission(state, ranges, count, omitted_kw, ceiling_kw, unmeasured_kw)


@compile_subroutine
def _find_dropped_usage(account: Account, ranges: Records, ceiling_kw: int) -> Any:
    """Return the most that a site holds in the ranges that `_retain_ranges` would drop."""
    used_kw = 0
    for site_range in ranges:
        if site_range.allowed_kw >= ceiling_kw:
            for interval in range(site_range.start_interval, site_range.end_interval):
                share_kw = (
                    account.cells[interval & RING_MASK].limit_kw * account.site_percent // 100
                )
                used_kw = max(used_kw, share_kw - site_range.allowed_kw)
    return used_kw


@compile_subroutine
def _append_omission(
    state: State, ranges: Records, count: int, omitted_kw: Any, ceiling_kw: Any, unmeasured_kw: Any
) -> int:
    """Return the new count. If `ranges` is full, the last one is replaced."""
    if omitted_kw == 0 or not applies_version_7_rules(state.registers[0].entry_version):
        return count
    index = min(count, len(ranges) - 1)
    ranges[index].site_key, ranges[index].allowed_kw = OMITTED_SITE_KEY, omitted_kw
    ranges[index].start_interval, ranges[index].end_interval = ceiling_kw, unmeasured_kw
    return index + 1


@compile_subroutine
def _append_interval(
    ranges: Records, count: int, site_key: Any, interval: int, allowed_kw: Any
) -> int:
    """Extend the last of `count` ranges or append one. Return the new count."""
    last = ranges[max(count - 1, 0)]
    is_adjacent = count > 0 and last.site_key == site_key and last.end_interval == interval
    if not (is_adjacent and last.allowed_kw == allowed_kw):
        last, count = ranges[count], count + 1
        last.site_key, last.start_interval, last.allowed_kw = site_key, interval, allowed_kw
    last.end_interval = interval + 1
    return count


@compile_subroutine
def _retain_ranges(ranges: Records, ceiling_kw: int) -> int:
    count = 0
    for site_range in ranges:
        if site_range.allowed_kw < ceiling_kw:
            ranges[count] = site_range
            count += 1
    return count


@compile_subroutine
def _bisect_ranges(hints: Hints, direction: Any, site_key: Any) -> int:
    low, high = 0, hints.site_range_counts[direction]
    while low < high:
        middle = (low + high) >> 1
        if hints.site_ranges[direction, middle].site_key < site_key:
            low = middle + 1
        else:
            high = middle
    return low


@compile_subroutine
def find_site_ranges(hints: Hints, direction: Any, shift: Record) -> range:
    """Return the indexes of the ranges of the shift's site."""
    site_key = np.int64(shift.site_key)
    start = _bisect_ranges(hints, direction, site_key)
    return range(start, _bisect_ranges(hints, direction, site_key + 1))


@compile_subroutine
def subtract_site_hold(
    hints: Hints, direction: int, shift: Record, credit: Credit, power_kw: Any
) -> None:
    """Lower the site's ranges within the shift's window by `power_kw`, less `credit`."""
    start, end = np.int64(shift.start_interval), get_end_interval(shift)
    for interval in (start, end, np.int64(credit.start_interval), np.int64(credit.end_interval)):
        _split_range(hints, direction, shift, interval)
    for index in find_site_ranges(hints, direction, shift):
        site_range = hints.site_ranges[direction, index]
        if site_range.start_interval < end and start < site_range.end_interval:
            added_kw = max(power_kw - get_credit_kw(credit, site_range.start_interval), 0)
            site_range.allowed_kw = max(site_range.allowed_kw - added_kw, 0)


@compile_subroutine
def _split_range(hints: Hints, direction: int, shift: Record, interval: Any) -> None:
    """Split the site's range that spans the start of `interval`, unless the array is full."""
    ranges, count = hints.site_ranges[direction], hints.site_range_counts[direction]
    for index in find_site_ranges(hints, direction, shift):
        site_range = ranges[index]
        if site_range.start_interval < interval < site_range.end_interval and count < len(ranges):
            for later_index in range(count, index, -1):
                ranges[later_index] = ranges[later_index - 1]
            ranges[index].end_interval = ranges[index + 1].start_interval = interval
            hints.site_range_counts[direction] += 1
            return
