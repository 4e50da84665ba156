"""The `apply` stage, which applies a steady-state entry without Python.

It leaves any other entry to `StateMachine.apply_batch`, which calls the same steps in the same
order. The rules for requests, messages and commands are stages too, so they compile only once.
"""

from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from cerise.config.version_rules import takes_epochs_from_manifest
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes, view_record, view_records
from cerise.native.stages import NEEDS_PYTHON, OK, call_stage
from cerise.protocol.codes import INTERVAL_MS, Kind
from cerise.protocol.records import Records
from cerise.reservations.apply.chunks import has_current_epochs, is_contradicted, receive_chunk
from cerise.reservations.apply.room import find_shortages, lacks_rows
from cerise.reservations.capacity.received_hints import load_hint
from cerise.reservations.entry.layout import (
    CHUNK_DTYPE,
    ENTRY_HEADER_SIZE,
    ENTRY_MARKER,
    EPOCHS_DTYPE,
    SECTION_HEADER_SIZE,
    SECTION_KIND_COUNT,
    STORED_ROWS_PREFIX_DTYPE,
    SectionKind,
    count_operations,
    get_entry_header,
    get_section_header,
)
from cerise.reservations.entry.reader import (
    find_deferrals,
    get_next_offset,
    get_section_data,
    unpack_entry,
    view_sequences,
)
from cerise.reservations.records import MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.recovery.watermarks import send_due_watermarks
from cerise.reservations.table.clock import advance_log_time
from cerise.reservations.table.deferral import defer_messages, take_units
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, clear_record, copy_prefix
from cerise.reservations.table.packing import Bytes
from cerise.reservations.table.residency import load_stored_rows
from cerise.reservations.transitions.protection import remove_protected_outcomes

_MESSAGE_SIZE = MESSAGE_DTYPE.itemsize
_ROW_SIZE = ROW_DTYPE.itemsize
# The commands that no phase of a recovery is needed for.
_STEADY_COMMANDS = (
    Kind.TIME_OUT.value,
    Kind.ACKNOWLEDGE_REVOCATION.value,
    Kind.CURTAIL.value,
    Kind.ATTEST.value,
    Kind.REPLACE_WITNESS.value,
)


class Rule(IntEnum):
    """The indexes of `Applier.rules`."""

    REQUESTS = 0
    MESSAGES = 1
    COMMANDS = 2


class Cause(IntEnum):
    """Why the stage has left an entry to Python."""

    NONE = 0
    # The replica checks its snapshots and its storage.
    PERIODIC_CHECK = 1
    # The entry is of version 5 or of a new version, is too large for the buffer, or is malformed.
    FORMAT = 2
    RECOVERY = 3
    NEW_INTERVAL = 4
    # A configuration, a line change, or a line's settings in a stream.
    RARE_CONTENT = 5
    FULL_TABLE = 6
    SHORT_ARRAY = 7


CONTROL_DTYPE = np.dtype(
    [
        ("applied_index", "<i8"),
        # The Cause of the last call.
        ("cause", "<i8"),
        # Python gets the first entry with at least this log time.
        ("next_check_time_ms", "<i8"),
        # Python freezes the live table before less than this share of it is free.
        ("free_row_share", "<f8"),
    ]
)


class Applier(NamedTuple):
    """The state of the stage. Only `state` is replicated."""

    state: State
    control: Records
    rules: Any
    # The unpacked entry, and the messages of a resumption.
    entry_buffer: Bytes
    message_buffer: Records


@compile_loop_kernel
def set_peers(state: State, unreachable_mask: int, responsive_peers: Bytes) -> None:
    """Adopt the leader's view of the other regions."""
    registers = state.registers[0]
    registers.unreachable_mask = unreachable_mask
    if takes_epochs_from_manifest(registers.entry_version):
        # The log may have lost a limit, and its recovery would accept a hold that peers have.
        registers.unreachable_mask |= state.outboxes.halted_mask[0]
    copy_bytes(state.queue.responsive_peers, 0, responsive_peers)


@compile_loop_kernel
def load_rows(state: State, data: Bytes, read_timestamp: int) -> None:
    rows = view_records(data, 0, len(data) // _ROW_SIZE, ROW_DTYPE)
    load_stored_rows(state.table, rows, read_timestamp)


@compile_loop_kernel
def resume_messages(applier: Applier, peer: int, epochs: Record, sequences: Any) -> None:
    """Apply the deferred messages of `peer` with these `sequences`, in that order."""
    state, buffer = applier.state, applier.message_buffer
    if not has_current_epochs(state, peer, epochs):
        return
    # An OPTIONS message at the end of the last chunk belongs to the first message of the next one.
    options, saved_options, messages = state.outboxes.received_options[peer], buffer[0], buffer[1:]
    copy_prefix(saved_options, options)
    clear_record(options)
    step = len(messages) // 2
    for start in range(0, len(sequences), step):
        count = take_units(state.outboxes, peer, sequences[start : start + step], messages)
        call_stage(applier.rules, Rule.MESSAGES.value, view_bytes(messages[:count]), peer)
    copy_prefix(options, saved_options)


@compile_loop_kernel
def apply_received_messages(applier: Applier, peer: int, data: Bytes, deferrals: Any) -> None:
    """Apply the messages that `receive_chunk` has just received, but defer those of `deferrals`."""
    count = len(data) // _MESSAGE_SIZE
    if len(deferrals) > 0:
        messages = view_records(data, 0, count, MESSAGE_DTYPE)
        count = defer_messages(applier.state.outboxes, peer, messages, deferrals)
    call_stage(applier.rules, Rule.MESSAGES.value, data[: count * _MESSAGE_SIZE], peer)


@compile_loop_kernel
def sweep_outcomes(state: State) -> None:
    if state.queue.header[0].is_sweep_due:
        remove_protected_outcomes(state)


@compile_subroutine
def _check_header(applier: Applier, payload: Bytes, time_ms: int) -> Any:
    """Return the Cause that the entry's header or the state gives."""
    state, control = applier.state, applier.control[0]
    registers = state.registers[0]
    if len(payload) < ENTRY_HEADER_SIZE or payload[0] != ENTRY_MARKER:
        return Cause.FORMAT.value
    header = get_entry_header(payload)
    if header.version != registers.entry_version or len(state.outboxes.epochs) == 0:
        return Cause.FORMAT.value
    if header.has_rare_content:
        return Cause.RARE_CONTENT.value
    recovery_mask = registers.rebuilding_mask | registers.added_mask | registers.unfinished_mask
    has_new_epoch = header.epoch > state.outboxes.epochs[registers.region]
    if recovery_mask != 0 or has_new_epoch or header.is_rolled_back:
        return Cause.RECOVERY.value
    if time_ms // INTERVAL_MS != registers.current_interval or time_ms < registers.log_time_ms:
        return Cause.NEW_INTERVAL.value
    if time_ms >= control.next_check_time_ms:
        return Cause.PERIODIC_CHECK.value
    operation_count = count_operations(int(header.record_count), int(header.row_count))
    if lacks_rows(state.table, operation_count, control.free_row_share):
        return Cause.FULL_TABLE.value
    return Cause.SHORT_ARRAY.value if find_shortages(state, operation_count) else Cause.NONE.value


@compile_subroutine
def _check_chunk(state: State, peer: int, chunk: Record, data: Bytes) -> Any:
    # Positions only rise within an entry, so no chunk is contradicted later if it is not now.
    if chunk.sender_epoch > state.outboxes.epochs[peer] or is_contradicted(state, peer, chunk):
        return Cause.RECOVERY.value
    for message in view_records(data, 0, len(data) // _MESSAGE_SIZE, MESSAGE_DTYPE):
        if message.kind == Kind.LINE_FRAGMENT:
            return Cause.RARE_CONTENT.value
    return Cause.NONE.value


@compile_subroutine
def _check_sections(state: State, entry: Bytes) -> Any:
    """Return the first Cause that a section of the unpacked `entry` gives."""
    offset, cause = ENTRY_HEADER_SIZE, Cause.NONE.value
    while offset < len(entry) and cause == Cause.NONE:
        section = get_section_header(entry, offset)
        if section.kind != SectionKind.HINT and section.subject >= len(state.outboxes.epochs):
            cause = Cause.FORMAT.value
        elif section.kind == SectionKind.COMMANDS and int(section.command) not in _STEADY_COMMANDS:
            cause = Cause.RECOVERY.value
        elif section.kind == SectionKind.CHUNK:
            chunk = view_record(entry, offset + SECTION_HEADER_SIZE, CHUNK_DTYPE)
            data = get_section_data(entry, offset)
            cause = _check_chunk(state, int(section.subject), chunk, data)
        offset = get_next_offset(entry, offset)
    return cause


@compile_subroutine
def _apply_chunk(applier: Applier, entry: Bytes, peer: int, chunk: Record, data: Bytes) -> None:
    new_size = receive_chunk(applier.state, peer, chunk, data)
    if new_size > 0:
        deferrals, offset = entry[:0], find_deferrals(entry, peer)
        if offset >= 0:
            deferrals = get_section_data(entry, offset)
        new_data = data[len(data) - new_size :]
        apply_received_messages(applier, peer, new_data, view_sequences(deferrals))


@compile_subroutine
def _apply_section(applier: Applier, entry: Bytes, offset: int) -> None:
    state, section = applier.state, get_section_header(entry, offset)
    subject, data = int(section.subject) + 0, get_section_data(entry, offset)
    prefix_offset = offset + SECTION_HEADER_SIZE
    if section.kind == SectionKind.HINT:
        load_hint(state.routing.hints, subject, data, state.registers[0].entry_version)
    elif section.kind == SectionKind.STORED_ROWS:
        prefix = view_record(entry, prefix_offset, STORED_ROWS_PREFIX_DTYPE)
        load_rows(state, data, prefix.read_timestamp)
    elif section.kind == SectionKind.RESUMPTION:
        epochs = view_record(entry, prefix_offset, EPOCHS_DTYPE)
        resume_messages(applier, subject, epochs, view_sequences(data))
    elif section.kind == SectionKind.CHUNK:
        _apply_chunk(applier, entry, subject, view_record(entry, prefix_offset, CHUNK_DTYPE), data)
    elif section.kind == SectionKind.COMMANDS:
        call_stage(applier.rules, Rule.COMMANDS.value, data, section.command, subject)
    elif section.kind == SectionKind.REQUESTS:
        call_stage(applier.rules, Rule.REQUESTS.value, data)


@compile_subroutine
def _apply_unpacked_entry(applier: Applier, entry: Bytes, time_ms: int) -> None:
    state, header = applier.state, get_entry_header(entry)
    advance_log_time(state.registers, state.routing.settings, time_ms)
    send_due_watermarks(state)
    set_peers(state, header.unreachable_mask, view_bytes(header.responsive_peers))
    for kind in range(SECTION_KIND_COUNT):
        if kind == SectionKind.REQUESTS:
            sweep_outcomes(state)
        offset = ENTRY_HEADER_SIZE
        while offset < len(entry):
            if get_section_header(entry, offset).kind == kind:
                _apply_section(applier, entry, offset)
            offset = get_next_offset(entry, offset)


@compile_loop_kernel
def apply_entry(applier: Applier, payload: Bytes, log_index: int, time_ms: int) -> int:
    """Apply the committed entry `payload`, or change nothing and return NEEDS_PYTHON."""
    cause, size = _check_header(applier, payload, time_ms), 0
    if cause == Cause.NONE:
        size = unpack_entry(payload, applier.entry_buffer)
        entry = applier.entry_buffer[: max(size, 0)]
        cause = Cause.FORMAT.value if size < 0 else _check_sections(applier.state, entry)
    applier.control[0].cause = cause
    if cause != Cause.NONE:
        return NEEDS_PYTHON
    _apply_unpacked_entry(applier, applier.entry_buffer[:size], time_ms)
    applier.control[0].applied_index = log_index
    return OK
