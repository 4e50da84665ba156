"""Takes messages out of a stream's order, so that one whose row is slow to read delays no other.

A deferred message is replicated state. It counts as received, and has its effect in a later entry.
The *units* of a peer are sorted by sequence, and the first one of its range is always waiting.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_subroutine
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.table.layout import Outboxes
from cerise.reservations.table.memory import Record, clear_record, copy_prefix

# Above this index, the units move to the start of their array once most of them are resumed.
_MIN_COMPACTION_INDEX = 512


@compile_subroutine
def get_applied_sequence(outboxes: Outboxes, peer: int) -> Any:
    """Return the sequence before which no message of `peer` is deferred."""
    extent = outboxes.deferred_ranges[peer]
    if extent.waiting_count == 0:
        return outboxes.streams[peer].received_sequence
    return outboxes.deferred[peer, extent.first_index].sequence


@compile_subroutine
def _compact_units(outboxes: Outboxes, peer: int) -> None:
    units, extent, count = outboxes.deferred[peer], outboxes.deferred_ranges[peer], 0
    for index in range(extent.first_index, extent.end_index):
        if units[index].is_waiting:
            units[count] = units[index]
            count += 1
    extent.first_index, extent.end_index = 0, count


@compile_subroutine
def _append_unit(outboxes: Outboxes, peer: int, sequence: int) -> Record:
    extent, capacity = outboxes.deferred_ranges[peer], outboxes.deferred.shape[1]
    if extent.end_index >= min(max(_MIN_COMPACTION_INDEX, 2 * extent.waiting_count), capacity):
        _compact_units(outboxes, peer)
    if extent.end_index == capacity:
        raise OverflowError("the array of deferred messages is full")
    unit = outboxes.deferred[peer, extent.end_index]
    unit.sequence, unit.is_waiting = sequence, 1
    extent.end_index += 1
    extent.waiting_count += 1
    return unit


@compile_subroutine
def defer_messages(
    outboxes: Outboxes, peer: int, messages: Records, sequences: NDArray[np.int64]
) -> int:
    """Move those of the ascending `sequences` out of the `messages` that were received last.

    The others move to the start of `messages`. Return their count.
    """
    first_sequence = outboxes.streams[peer].received_sequence - len(messages)
    position = kept_count = 0
    while position < len(sequences) and sequences[position] < first_sequence:
        position += 1
    is_previous_kept = False
    for index in range(len(messages)):
        if position == len(sequences) or sequences[position] != first_sequence + index:
            messages[kept_count] = messages[index]
            kept_count += 1
            is_previous_kept = True
            continue
        unit = _append_unit(outboxes, peer, first_sequence + index)
        copy_prefix(unit.message, messages[index])
        clear_record(unit.options)
        if index == 0:
            copy_prefix(unit.options, outboxes.received_options[peer])
            clear_record(outboxes.received_options[peer])
        elif is_previous_kept and messages[kept_count - 1].kind == Kind.OPTIONS:
            kept_count -= 1
            copy_prefix(unit.options, messages[kept_count])
        position += 1
        is_previous_kept = False
    return kept_count


@compile_subroutine
def _bisect_units(outboxes: Outboxes, peer: int, sequence: int) -> Any:
    extent = outboxes.deferred_ranges[peer]
    low, high = extent.first_index + 0, extent.end_index + 0
    while low < high:
        middle = (low + high) >> 1
        if outboxes.deferred[peer, middle].sequence < sequence:
            low = middle + 1
        else:
            high = middle
    return low


@compile_subroutine
def take_units(
    outboxes: Outboxes, peer: int, sequences: NDArray[np.int64], messages: Records
) -> int:
    """Move the units of `sequences` to `messages`, which is twice as long. Return the count used.

    A sequence is missing if its chunk has halted the stream.
    """
    units, extent, count = outboxes.deferred[peer], outboxes.deferred_ranges[peer], 0
    for sequence in sequences:
        index = _bisect_units(outboxes, peer, sequence)
        if index == extent.end_index or units[index].sequence != sequence:
            continue
        unit = units[index]
        if unit.is_waiting:
            unit.is_waiting = 0
            extent.waiting_count -= 1
            if unit.options.kind == Kind.OPTIONS:
                copy_prefix(messages[count], unit.options)
                count += 1
            copy_prefix(messages[count], unit.message)
            count += 1
    while extent.first_index < extent.end_index and not units[extent.first_index].is_waiting:
        extent.first_index += 1
    return count
