"""Fills a buffer with an entry. All of the writer's state is in the entry's header.

Each `add_` kernel returns False, and changes nothing, if its section does not fit.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes, view_record
from cerise.protocol.codes import NO_REGION
from cerise.reservations.entry.layout import (
    CHUNK_DTYPE,
    ENTRY_HEADER_SIZE,
    ENTRY_MARKER,
    EPOCHS_DTYPE,
    IS_PACKABLE,
    PREFIX_SIZES,
    RECORD_SIZES,
    SECTION_ALIGNMENT,
    SECTION_HEADER_SIZE,
    STORED_ROWS_PREFIX_DTYPE,
    SectionKind,
    align_offset,
    get_entry_header,
    get_section_header,
)
from cerise.reservations.table.memory import Record, clear_record, fill_slice
from cerise.reservations.table.packing import Bytes, get_unpacked_size, pack_into

# A section takes at most this much more than its data.
MAX_SECTION_OVERHEAD: int = SECTION_HEADER_SIZE + max(PREFIX_SIZES) + SECTION_ALIGNMENT


@compile_loop_kernel
def start_entry(
    entry: Bytes, version: int, epoch: int, unreachable_mask: int, commit_index: int
) -> None:
    """Write a header without sections, flags or responsive peers."""
    header = get_entry_header(entry)
    clear_record(header)
    header.marker, header.version = ENTRY_MARKER, version
    header.size = header.unpacked_size = ENTRY_HEADER_SIZE
    header.epoch, header.unreachable_mask = epoch, unreachable_mask
    header.commit_index = commit_index
    fill_slice(header.responsive_peers, NO_REGION)


@compile_loop_kernel
def get_entry_size(entry: Bytes) -> int:
    return int(get_entry_header(entry).size)


@compile_loop_kernel
def has_sections(entry: Bytes) -> bool:
    return get_entry_size(entry) > ENTRY_HEADER_SIZE


@compile_loop_kernel
def get_free_size(entry: Bytes) -> int:
    """Return how many bytes of data one more section may have."""
    return len(entry) - get_entry_size(entry) - MAX_SECTION_OVERHEAD


@compile_subroutine
def count_section(header: Record, kind: int, unpacked_size: int) -> None:
    """Add a section with `unpacked_size` bytes of data to the totals in the entry's `header`."""
    header.unpacked_size += SECTION_HEADER_SIZE + PREFIX_SIZES[kind] + align_offset(unpacked_size)
    count = unpacked_size // RECORD_SIZES[kind]
    if kind == SectionKind.REQUESTS:
        header.request_count += count
        header.record_count += count
    elif kind == SectionKind.CHUNK or kind == SectionKind.RESUMPTION:
        header.record_count += count
    elif kind == SectionKind.COMMANDS:
        header.command_count += 1
        header.record_count += count
    elif kind == SectionKind.STORED_ROWS:
        header.row_count += count
    elif kind == SectionKind.RARE_CONTENT:
        header.has_rare_content = 1


@compile_loop_kernel
def _add_section(entry: Bytes, kind: int, subject: int, command: int, data: Bytes) -> int:
    """Return the offset of the new section's prefix, which the caller must fill, or -1."""
    if len(data) > get_free_size(entry):
        return -1
    header = get_entry_header(entry)
    section = get_section_header(entry, get_entry_size(entry))
    prefix_offset = get_entry_size(entry) + SECTION_HEADER_SIZE
    start = prefix_offset + PREFIX_SIZES[kind]
    if IS_PACKABLE[kind]:
        end = start + pack_into(data, RECORD_SIZES[kind], entry[start:])
        count_section(header, kind, get_unpacked_size(data))
    else:
        end = copy_bytes(entry, start, data)
        count_section(header, kind, len(data))
    section.kind, section.subject, section.command = kind, subject, command
    section.reserved, section.size = 0, end - start
    fill_slice(entry[end : align_offset(end)], 0)
    header.size = align_offset(end)
    return prefix_offset


@compile_subroutine
def _add_data(entry: Bytes, kind: Any, subject: Any, data: Bytes) -> int:
    # The conversions keep Numba from compiling `_add_section` once for each constant.
    return _add_section(entry, np.int64(kind), np.int64(subject), np.int64(0), data)  # type: ignore[arg-type]


@compile_loop_kernel
def add_requests(entry: Bytes, data: Bytes) -> bool:
    """Add REQUEST_DTYPE records, plain or packed."""
    return _add_data(entry, SectionKind.REQUESTS.value, 0, data) >= 0


@compile_loop_kernel
def add_chunk(entry: Bytes, sender: int, chunk: Record, data: Bytes) -> bool:
    """Add messages, plain or packed. `chunk` is any record with the fields of CHUNK_DTYPE."""
    offset = _add_data(entry, SectionKind.CHUNK.value, sender, data)
    if offset < 0:
        return False
    prefix = view_record(entry, offset, CHUNK_DTYPE)
    prefix.sender_epoch, prefix.receiver_epoch = chunk.sender_epoch, chunk.receiver_epoch
    prefix.received_sequence = chunk.received_sequence
    prefix.trimmed_sequence = chunk.trimmed_sequence
    prefix.first_sequence = chunk.first_sequence
    prefix.applied_sequence = chunk.applied_sequence
    prefix.running_hash = chunk.running_hash
    return True


@compile_loop_kernel
def add_stored_rows(entry: Bytes, read_timestamp: int, data: Bytes) -> bool:
    offset = _add_data(entry, SectionKind.STORED_ROWS.value, 0, data)
    if offset >= 0:
        view_record(entry, offset, STORED_ROWS_PREFIX_DTYPE).read_timestamp = read_timestamp
    return offset >= 0


@compile_loop_kernel
def add_deferrals(entry: Bytes, peer: int, sequences: NDArray[np.int64]) -> bool:
    """Add the ascending `sequences` of all chunks of `peer`. Call it once for each peer."""
    return _add_data(entry, SectionKind.DEFERRALS.value, peer, view_bytes(sequences)) >= 0


@compile_loop_kernel
def add_resumption(
    entry: Bytes, peer: int, peer_epoch: int, own_epoch: int, sequences: NDArray[np.int64]
) -> bool:
    offset = _add_data(entry, SectionKind.RESUMPTION.value, peer, view_bytes(sequences))
    if offset >= 0:
        prefix = view_record(entry, offset, EPOCHS_DTYPE)
        prefix.sender_epoch, prefix.receiver_epoch = peer_epoch, own_epoch
    return offset >= 0


@compile_loop_kernel
def add_hint(entry: Bytes, direction: int, data: Bytes) -> bool:
    return _add_data(entry, SectionKind.HINT.value, direction, data) >= 0


@compile_loop_kernel
def add_commands(entry: Bytes, kind: int, region: int, keys: Bytes) -> bool:
    """Add the command `kind` for the KEY_DTYPE `keys` of shifts whose source is `region`."""
    section_kind: Any = np.int64(SectionKind.COMMANDS.value)
    return _add_section(entry, section_kind, region, kind, keys) >= 0


@compile_loop_kernel
def add_rare_content(entry: Bytes, data: Bytes) -> bool:
    return _add_data(entry, SectionKind.RARE_CONTENT.value, 0, data) >= 0
