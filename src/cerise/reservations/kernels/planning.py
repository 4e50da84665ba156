"""What the leader computes before it proposes. None of it changes replicated state."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, NO_DIRECTION, Kind, Status
from cerise.protocol.records import Records
from cerise.reservations.kernels.layout import RING_MASK, Table
from cerise.reservations.kernels.memory import Record
from cerise.reservations.kernels.shifts import count_hops, get_end_interval
from cerise.reservations.kernels.table import find_live_row, prefetch_slot
from cerise.reservations.kernels.terms import has_options


@compile_subroutine
def _appears_to_fit(route: Any, remote_free_kw: NDArray[np.int32], request: Record) -> bool:
    start = np.int64(request.start_interval)
    end = min(get_end_interval(request), start + HORIZON_INTERVAL_COUNT + 1)
    for hop in range(1, count_hops(route)):
        for interval in range(start, end):
            if request.power_kw > remote_free_kw[route[hop], interval & RING_MASK]:
                return False
    return True


@compile_loop_kernel
def add_route_hints(
    routes: NDArray[np.uint8], remote_free_kw: NDArray[np.int32], requests: Records
) -> bool:
    """Set each request's `route_mask`. Return whether one is flexible, and needs whole hints."""
    needs_hints = False
    for request in requests:
        needs_hints |= has_options(request)
        request.route_mask = 0
        if request.kind == Kind.RESERVE and request.destination < len(routes):
            for route_index in range(routes.shape[1]):
                route = routes[request.destination, route_index]
                if route[0] != NO_DIRECTION and _appears_to_fit(route, remote_free_kw, request):
                    request.route_mask |= 1 << route_index
    return needs_hints


@compile_loop_kernel
def find_awaited_regions(
    table: Table, importers: NDArray[np.uint8], region: int, keys: Records, masks: NDArray[np.int64]
) -> int:
    """Set a bit in `masks` for each region whose vote a key's shift awaits. Count the bits."""
    count = 0
    for key_index in range(len(keys)):
        prefetch_slot(table, keys, key_index)
        row_index = find_live_row(table, keys[key_index], region)
        if row_index >= 0 and table.rows[row_index].status == Status.PENDING:
            shift = table.rows[row_index]
            for hop in range(count_hops(shift.route)):
                if shift.awaited_mask >> hop & 1:
                    masks[key_index] |= 1 << importers[shift.route[hop]]
                    count += 1
    return count


@compile_subroutine
def _slice_window(shift: Record, first_interval: int) -> slice:
    start = max(np.int64(shift.start_interval) - first_interval, 0)
    return slice(start, max(get_end_interval(shift) - first_interval, 0))


@compile_kernel
def select_victims(
    candidates: Records, first_interval: int, excess_kw: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Mark, in order, each candidate that reduces `excess_kw`, and subtract its power from it."""
    is_selected = np.zeros(len(candidates), np.bool_)
    for index, shift in enumerate(candidates):
        overlap_kw = excess_kw[_slice_window(shift, first_interval)]
        # With `np.any`, loading this kernel would import SciPy's BLAS.
        for value_kw in overlap_kw:
            is_selected[index] |= value_kw > 0
        for offset in range(len(overlap_kw) if is_selected[index] else 0):
            overlap_kw[offset] -= shift.power_kw
    return is_selected


@compile_kernel
def spare_victims(
    victims: Records, first_interval: int, excess_kw: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Mark, in reverse order, each victim that fits after all, and add it back to `excess_kw`."""
    is_spared = np.ones(len(victims), np.bool_)
    for index in range(len(victims) - 1, -1, -1):
        shift = victims[index]
        overlap_kw = excess_kw[_slice_window(shift, first_interval)]
        for value_kw in overlap_kw:
            is_spared[index] &= value_kw + shift.power_kw <= 0
        for offset in range(len(overlap_kw) if is_spared[index] else 0):
            overlap_kw[offset] += shift.power_kw
    return is_spared
