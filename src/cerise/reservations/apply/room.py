"""Decides whether the arrays have room for an entry, which no kernel can make while it applies."""

from enum import IntEnum
from typing import Any

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.reservations.capacity.site_usage import UNUSED_ENTRY
from cerise.reservations.entry.layout import OPERATIONS_PER_RECORD
from cerise.reservations.table.layout import OutcomeQueue, State, Table
from cerise.reservations.table.memory import fill_slice
from cerise.reservations.transitions.protection import index_outcomes

# Above this index, the outcomes move to the start of their queue once most of them are protected.
_MIN_COMPACTION_INDEX = 4096


class Shortage(IntEnum):
    """The bits of `find_shortages`: the arrays that must grow."""

    OUTBOXES = 1
    DEFERRED_MESSAGES = 2
    OUTCOMES = 4
    SITE_ROWS = 8
    OUTPUTS = 16


@compile_loop_kernel
def lacks_rows(table: Table, operation_count: int, free_share: float) -> bool:
    """Return whether `operation_count` new rows would leave less than `free_share` of `table`."""
    free_count = len(table.rows) - table.header[0].row_count
    return bool(operation_count + free_share * len(table.rows) > free_count)


@compile_subroutine
def _compact_outcomes(queue: OutcomeQueue) -> None:
    header, count = queue.header[0], 0
    for index in range(header.first_index, header.end_index):
        if queue.outcomes[index].status != 0:
            queue.outcomes[count] = queue.outcomes[index]
            count += 1
    header.first_index, header.end_index = 0, count
    fill_slice(queue.buckets, -1)
    index_outcomes(queue)


@compile_subroutine
def _lacks_site_rows(state: State, row_count: int) -> Any:
    entries, site_percent = state.ledger.site_entries, state.registers[0].site_share_percent
    if not 0 < site_percent < UNLIMITED_PERCENT:
        return False
    return row_count > len(entries) or entries[len(entries) - row_count] != UNUSED_ENTRY


@compile_loop_kernel
def find_shortages(state: State, operation_count: int) -> int:
    """Return the Shortage bits for `operation_count` operations, after freeing what is unused."""
    if operation_count == 0:
        return 0
    outboxes, queue, shortages = state.outboxes, state.queue, 0
    for peer, stream in enumerate(outboxes.streams):
        first_sequence = max(stream.acknowledged_sequence, outboxes.spilled_sequences[peer])
        # One more is for the watermark that may follow these messages.
        if stream.next_sequence - first_sequence + operation_count >= outboxes.messages.shape[1]:
            shortages |= Shortage.OUTBOXES.value
        waiting_count = outboxes.deferred_ranges[peer].waiting_count
        if waiting_count + operation_count // OPERATIONS_PER_RECORD > outboxes.deferred.shape[1]:
            shortages |= Shortage.DEFERRED_MESSAGES.value
    header = queue.header[0]
    is_sparse = header.end_index >= _MIN_COMPACTION_INDEX
    if is_sparse and 2 * header.first_index >= header.end_index:
        _compact_outcomes(queue)
    if header.end_index + operation_count > len(queue.outcomes):
        shortages |= Shortage.OUTCOMES.value
    if _lacks_site_rows(state, operation_count):
        shortages |= Shortage.SITE_ROWS.value
    if operation_count > len(state.outputs.new_holds):
        shortages |= Shortage.OUTPUTS.value
    return shortages
