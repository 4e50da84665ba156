"""Finds the holds whose votes are overdue, on the monotonic clock. `timeouts.py` sets the times."""

from typing import Any

import numpy as np

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Status
from cerise.protocol.records import Records
from cerise.reservations.leader.stages.queues import (
    count_free_items,
    pop_items,
    push_item,
    view_items,
)
from cerise.reservations.leader.stages.slow_requests import record_slow_hold
from cerise.reservations.leader.stages.state import LeaderState, SlowCause
from cerise.reservations.table.index import find_live_row, view_as_key
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, copy_prefix
from cerise.reservations.table.prefetching import prefetch_lookups
from cerise.reservations.table.shifts import count_hops


@compile_loop_kernel
def add_holds(
    leader: LeaderState, keys: Records, arrival_seconds: float, closing_seconds: float, now: float
) -> None:
    for key in keys:
        hold = push_item(leader.queues.holds)
        copy_prefix(hold, key)
        hold.arrival_seconds, hold.recorded_cause = arrival_seconds, 0
        hold.queue_seconds = closing_seconds - arrival_seconds
        hold.commit_seconds = now - closing_seconds


@compile_subroutine
def _find_awaited_regions(machine: State, key: Record) -> Any:
    """Return a bit for each region whose vote the shift awaits."""
    mask: Any = 0
    row_index = find_live_row(machine.table, key, machine.registers[0].region)
    if row_index >= 0 and machine.table.rows[row_index].status == Status.PENDING:
        shift = machine.table.rows[row_index]
        for hop in range(count_hops(shift.route)):
            if shift.awaited_mask >> hop & 1:
                mask |= 1 << np.int64(machine.routing.importers[shift.route[hop]])
    return mask


@compile_subroutine
def _remove_finished_holds(leader: LeaderState, checked_count: int) -> int:
    """Remove those of the first `checked_count` holds that await no region. Count the others."""
    holds, first_index = view_items(leader.queues.holds), checked_count
    for index in range(checked_count - 1, -1, -1):
        if holds[index].awaited_mask != 0:
            first_index -= 1
            if first_index > index:
                copy_prefix(holds[first_index], holds[index])
    pop_items(leader.queues.holds, first_index)
    return checked_count - first_index


@compile_subroutine
def count_undecided_holds(leader: LeaderState, max_arrival_seconds: float) -> int:
    """Forget the decided holds up to `max_arrival_seconds`, and count the others, now the first."""
    holds, count = view_items(leader.queues.holds), 0
    while count < len(holds) and holds[count].arrival_seconds <= max_arrival_seconds:
        prefetch_lookups(leader.machine.table, holds, count)
        holds[count].awaited_mask = _find_awaited_regions(leader.machine, holds[count])
        count += 1
    return _remove_finished_holds(leader, count)


@compile_subroutine
def take_expired_holds(leader: LeaderState, undecided_count: int, now: float) -> None:
    """Move the expired ones of those that `count_undecided_holds` has found to `expired_keys`.

    One has expired if it awaits a region, and arrived by its time in `max_arrivals_seconds`.
    """
    keys = leader.queues.expired_keys
    for hold in view_items(leader.queues.holds)[:undecided_count]:
        for region, max_seconds in enumerate(leader.queues.max_arrivals_seconds):
            is_expired = hold.awaited_mask >> region & 1 and hold.arrival_seconds <= max_seconds
            if is_expired and count_free_items(keys) > 0:
                record_slow_hold(leader, hold, SlowCause.TIMEOUT.value, now)
                copy_prefix(push_item(keys), view_as_key(hold))
                hold.awaited_mask = 0
    _remove_finished_holds(leader, undecided_count)
