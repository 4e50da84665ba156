"""Decides which messages of a stream are deferred, reads their rows and resumes them.

Messages keep their order only within a shift and its replacement. Those of other shifts commute,
except that a deferred release frees its capacity later. A barrier follows every earlier message.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import may_use_further_counters
from cerise.reservations.capacity.work import compute_message_cost
from cerise.reservations.leader.cold.deferred_keys import add_key, find_key_slot, remove_key
from cerise.reservations.leader.cold.layout import (
    ANYWHERE,
    FAILED,
    MAX_UNIT_COUNT,
    NO_ROOM,
    ON_LOOP,
    ON_THREAD,
    POSTPONED,
    READY,
    Cold,
)
from cerise.reservations.leader.cold.reads import attach_shift
from cerise.reservations.store.kernels.pages import Words
from cerise.reservations.table.index import hash_key
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, clear_record, copy_prefix
from cerise.reservations.table.prefetching import prefetch_stored_lookups

# Beyond this the stream itself waits, which bounds the snapshot.
_MAX_DEFERRED_COUNT = 8192
# Only the rows of this many messages of a stream are read at a time, which bounds a scan.
_MAX_READING_COUNT = 512
_RESUMED_SEQUENCE = -1


@compile_subroutine
def _count_units(cold: Cold, peer: int) -> Any:
    extent = cold.messages.ranges[peer]
    return extent.end_index - extent.first_index


@compile_loop_kernel
def can_take_messages(cold: Cold, peer: int) -> bool:
    return bool(_count_units(cold, peer) < _MAX_DEFERRED_COUNT)


@compile_subroutine
def _is_barrier(message: Record) -> Any:
    return message.kind == Kind.REPORTS_FINISHED or message.kind == Kind.RESEND_FINISHED


@compile_subroutine
def _compute_digests(cold: Cold, options: Record, message: Record) -> tuple[Any, Any]:
    """Return the digests of the message's shift and of the replaced one, or the first twice."""
    seed = cold.reads.header[0].hash_seed
    digest = np.int64(hash_key(seed, message))
    is_replacement = options.kind == Kind.OPTIONS and (options.id_high != 0 or options.id_low != 0)
    return digest, np.int64(hash_key(seed, options)) if is_replacement else digest


@compile_subroutine
def needs_replaced_shift(state: State, options: Record, message: Record, source: int) -> Any:
    """A replaced shift lends its counters to a PREPARE or RESTORE, and is ended by a report."""
    if options.kind != Kind.OPTIONS or options.id_high == 0:
        return False
    region = state.registers[0].region
    may_pair = message.kind == Kind.PREPARE or message.kind == Kind.RESTORE
    return source == region or (
        may_pair and (message.destination != region or may_use_further_counters(state, message))
    )


@compile_subroutine
def _attach_message(
    cold: Cold, state: State, peer: int, options: Record, message: Record, permission: Any
) -> Any:
    """Attach all cold rows of `message`, or none. Return their highest state."""
    if message.kind == Kind.VOTE or message.kind >= Kind.RESEND_FINISHED:
        return READY
    row_count, region = cold.header[0].row_count, state.registers[0].region
    source = peer if message.kind < Kind.VOTE else region
    row_state = attach_shift(cold, state, message, source, permission)
    if needs_replaced_shift(state, options, message, source):
        row_state = max(row_state, attach_shift(cold, state, options, source, permission))
    if row_state != READY:
        cold.header[0].row_count = row_count
    if row_state in (NO_ROOM, POSTPONED):
        cold.header[0].due_peer_mask |= 1 << peer
    return row_state


@compile_cold_subroutine
def _add_unit(cold: Cold, peer: int, sequence: int, options: Record, message: Record) -> None:
    units, extent = cold.messages.units[peer], cold.messages.ranges[peer]
    if extent.end_index == MAX_UNIT_COUNT:
        if extent.first_index == 0:
            raise OverflowError("the leader's array of deferred messages is full")
        for index in range(_count_units(cold, peer)):
            units[index] = units[extent.first_index + index]
        extent.first_index, extent.end_index = 0, _count_units(cold, peer)
    unit = units[extent.end_index]
    extent.end_index += 1
    unit.sequence = sequence
    copy_prefix(unit.options, options)
    copy_prefix(unit.message, message)
    for digest in _compute_digests(cold, options, message):
        add_key(cold.messages.keys[peer], digest)


@compile_subroutine
def _follows_deferred_message(cold: Cold, peer: int, options: Record, message: Record) -> Any:
    if _count_units(cold, peer) == 0:
        return False
    keys, is_deferred = cold.messages.keys[peer], _is_barrier(message)
    for digest in _compute_digests(cold, options, message):
        is_deferred |= keys[find_key_slot(keys, digest)].unit_count != 0
    return is_deferred


@compile_loop_kernel
def defer_messages(
    cold: Cold, state: State, peer: int, first_sequence: int, messages: Records, sequences: Words
) -> int:
    """Attach the rows of the stream's next `messages`, or defer them.

    Put the sequences of the deferred ones into `sequences`, and return their count.
    """
    options, count = cold.messages.ranges[peer].options, 0
    for index, message in enumerate(messages):
        prefetch_stored_lookups(state.table, messages, index)
        if message.kind == Kind.OPTIONS:
            copy_prefix(options, message)
            continue
        permission = ANYWHERE if _count_units(cold, peer) < _MAX_READING_COUNT else ON_LOOP
        if (
            _follows_deferred_message(cold, peer, options, message)
            or _attach_message(cold, state, peer, options, message, permission) != READY
        ):
            _add_unit(cold, peer, first_sequence + index, options, message)
            sequences[count] = first_sequence + index
            count += 1
        clear_record(options)
    return count


@compile_subroutine
def _is_blocked(cold: Cold, peer: int, unit: Record) -> Any:
    """Return whether the current scan has left an earlier message of the unit's shifts."""
    keys, scan_number = cold.messages.keys[peer], cold.messages.ranges[peer].scan_number
    is_blocked = False
    for digest in _compute_digests(cold, unit.options, unit.message):
        is_blocked |= keys[find_key_slot(keys, digest)].blocked_scan_number == scan_number
    return is_blocked


@compile_subroutine
def _finish_unit(cold: Cold, peer: int, unit: Record, is_resumed: Any) -> None:
    """Remove the unit's keys, or else block them for the rest of the scan."""
    keys, scan_number = cold.messages.keys[peer], cold.messages.ranges[peer].scan_number
    for digest in _compute_digests(cold, unit.options, unit.message):
        if is_resumed:
            remove_key(keys, digest)
        else:
            keys[find_key_slot(keys, digest)].blocked_scan_number = scan_number


@compile_subroutine
def _remove_resumed_units(cold: Cold, peer: int, end_index: int) -> None:
    """Move the remaining units before `end_index` up to it, so that no later one moves."""
    units, extent, first_index = cold.messages.units[peer], cold.messages.ranges[peer], end_index
    for index in range(end_index - 1, extent.first_index - 1, -1):
        if units[index].sequence != _RESUMED_SEQUENCE:
            first_index -= 1
            units[first_index] = units[index]
    extent.first_index = first_index
    if first_index == extent.end_index:
        extent.first_index = extent.end_index = 0


@compile_loop_kernel
def resume_messages(cold: Cold, state: State, peer: int, sequences: Words) -> int:
    """Attach the rows of the deferred messages that the entry applies, and return their count.

    Their sequences go to `sequences`, in ascending order. Its length also limits their cost.
    """
    header, extent = cold.header[0], cold.messages.ranges[peer]
    if _count_units(cold, peer) == 0 or header.due_peer_mask >> peer & 1 == 0:
        return 0
    header.due_peer_mask &= ~(1 << peer)
    extent.scan_number += 1
    index, count, cost, reading_count = extent.first_index + 0, 0, 0, 0
    while index < extent.end_index and reading_count < _MAX_READING_COUNT:
        if cost >= len(sequences):
            header.due_peer_mask |= 1 << peer
            header.is_entry_due = 1
            break
        unit, is_first = cold.messages.units[peer, index], index - extent.first_index == count
        row_count = header.row_count
        row_state = _attach_message(cold, state, peer, unit.options, unit.message, ON_THREAD)
        # A corrupt page must not keep the rows of other shifts from being read.
        reading_count += row_state != READY and row_state != FAILED
        is_next = is_first or not (_is_barrier(unit.message) or _is_blocked(cold, peer, unit))
        is_resumed = is_next and row_state == READY
        _finish_unit(cold, peer, unit, is_resumed)
        if is_resumed:
            sequences[count], unit.sequence = unit.sequence, _RESUMED_SEQUENCE
            count += 1
            cost += compute_message_cost(state, unit.message)
        else:
            header.row_count = row_count
        index += 1
    if count > 0:
        _remove_resumed_units(cold, peer, index)
    return count


@compile_loop_kernel
def load_units(cold: Cold, peer: int, units: Records) -> None:
    """Replace the deferred messages of `peer` by `units`."""
    extent = cold.messages.ranges[peer]
    for unit in cold.messages.units[peer][extent.first_index : extent.end_index]:
        _finish_unit(cold, peer, unit, True)
    extent.first_index = extent.end_index = 0
    for unit in units:
        _add_unit(cold, peer, unit.sequence, unit.options, unit.message)
    cold.header[0].due_peer_mask |= 1 << peer
