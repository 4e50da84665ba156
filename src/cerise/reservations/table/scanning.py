"""Bulk work on arrays of rows, for sealing, merging and queries."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.codes import SINK_COUNTER_BASE, SITE_INDEX_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.table.index import compare_key, is_newer
from cerise.reservations.table.memory import Record, get_address, get_record_at, prefetch
from cerise.reservations.table.shifts import (
    count_hops,
    get_end_interval,
    get_id_time_ms,
    get_last_timestamp,
    get_sink,
    has_direction,
    is_forgotten,
    is_holding,
    is_open,
)

GATHER_DISTANCE = 8
_ROW_SIZE = ROW_DTYPE.itemsize
_CACHE_LINE_SIZE = 64

ANY = -1
MAX_INTEGER = 2**63 - 1
REFUSED_MASK = 1 << Status.REFUSED


class Selection(NamedTuple):
    """Conditions that a row must all meet. ID times and intervals are half-open ranges."""

    min_id_time_ms: int = 0
    max_id_time_ms: int = MAX_INTEGER
    # The row's last timestamp is above the first of these, and its first is not above the second.
    after_timestamp: int = ANY
    last_timestamp: int = MAX_INTEGER
    source: int = ANY
    # A counter. For an interface or a sink, the route must have one of the directions whose bits
    # are set in `direction_masks`. That is the last line to a sink. SINK_COUNTER_BASE is any sink.
    direction: int = ANY
    operator_index: int = ANY
    site_key: int = ANY
    start_interval: int = ANY
    end_interval: int = MAX_INTEGER
    # One bit for each Status.
    status_mask: int = ANY
    include_open: bool = True
    include_settled: bool = True
    include_released: bool = True
    refusal_floor_ms: int = 0
    retention_floor_interval: int = 0
    direction_masks: tuple[int, int, int, int] = (0, 0, 0, 0)


def create_direction_masks(directions: Iterable[int]) -> tuple[int, int, int, int]:
    bits = np.zeros(256, np.bool_)
    bits[list(directions)] = True
    return tuple(np.packbits(bits, bitorder="little").view("<i8").tolist())


@compile_subroutine
def merge_direction_masks(selection: Selection) -> Any:
    """Return the bit `direction % 64` of each of the selection's `direction_masks`."""
    masks = selection.direction_masks
    return masks[0] | masks[1] | masks[2] | masks[3]


@compile_subroutine
def is_route_selected(route: Any, selection: Selection) -> Any:
    if selection.direction == ANY or merge_direction_masks(selection) == 0:
        return selection.direction == ANY or has_direction(route, selection.direction)
    first_hop, hop_count = 0, count_hops(route)
    if selection.direction >= SINK_COUNTER_BASE:
        sink, selected_sink = get_sink(route), selection.direction - SINK_COUNTER_BASE
        if sink == 0 or (selected_sink != 0 and sink != selected_sink):
            return False
        first_hop = hop_count - 1
    for hop in range(first_hop, hop_count):
        if selection.direction_masks[route[hop] >> 6] >> (route[hop] & 63) & 1:
            return True
    return False


@compile_subroutine
def is_selected(row: Record, selection: Selection) -> Any:
    return (
        row.status != 0
        and selection.status_mask >> np.int64(row.status) & 1 == 1
        and (selection.include_open if is_open(row) else selection.include_settled)
        and (selection.include_released or is_holding(row))
        and get_last_timestamp(row) > selection.after_timestamp
        and np.int64(row.decided_timestamp or row.ended_timestamp) <= selection.last_timestamp
        and selection.min_id_time_ms <= get_id_time_ms(row) < selection.max_id_time_ms
        and (selection.source == ANY or row.source == selection.source)
        and (selection.site_key == ANY or row.site_key == selection.site_key)
        and (
            selection.operator_index == ANY
            or row.site_key >> SITE_INDEX_BITS == selection.operator_index
        )
        and get_end_interval(row) > selection.start_interval
        and row.start_interval < selection.end_interval
        and is_route_selected(row.route, selection)
        and not is_forgotten(row, selection.refusal_floor_ms, selection.retention_floor_interval)
    )


@compile_kernel
def copy_selected_rows(rows: Records, selection: Selection, output: Records) -> int:
    """Copy the selected rows to the front of `output`, which may be `rows`. Return their count."""
    count = 0
    for row in rows:
        if is_selected(row, selection):
            output[count] = row
            count += 1
    return count


@compile_subroutine
def prefetch_row(rows: Records, row_index: int) -> None:
    """Start loading every cache line of a row that a gather will copy."""
    for offset in range(0, _ROW_SIZE, _CACHE_LINE_SIZE):
        prefetch(get_record_at(rows, get_address(rows[row_index]) + offset, 0))


@compile_kernel
def gather_current_rows(rows: Records, order: NDArray[np.int64], output: Records) -> int:
    """Copy `rows[order]`, keeping the newest copy of each shift. Return the count."""
    count = 0
    for position, row_index in enumerate(order):
        prefetch_row(rows, order[min(position + GATHER_DISTANCE, len(order) - 1)])
        row = rows[row_index]
        if count == 0 or compare_key(output[count - 1], row, row.source) != 0:
            output[count] = row
            count += 1
        elif is_newer(row, output[count - 1]):
            output[count - 1] = row
    return count
