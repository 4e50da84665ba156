"""Checks an entry, and copies it with every section unpacked. Everything else reads that copy."""

from typing import Any

from cerise.config.topology import MAX_REGION_COUNT
from cerise.jit import compile_loop_kernel, compile_subroutine, compile_view_subroutine
from cerise.native.buffers import copy_bytes, view_records
from cerise.protocol.codes import NO_DIRECTION, NO_REGION
from cerise.reservations.capacity.received_hints import is_valid_hint
from cerise.reservations.entry.layout import (
    ENTRY_HEADER_SIZE,
    ENTRY_MARKER,
    IS_PACKABLE,
    PREFIX_SIZES,
    RECORD_SIZES,
    SECTION_HEADER_SIZE,
    SECTION_KIND_COUNT,
    SEQUENCE_DTYPE,
    SectionKind,
    align_offset,
    get_entry_header,
    get_section_header,
)
from cerise.reservations.entry.writer import count_section
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes, unpack_into

_SEQUENCE_SIZE = SEQUENCE_DTYPE.itemsize


@compile_view_subroutine
def get_section_data(entry: Bytes, offset: int) -> Bytes:
    """Return the data of the section at `offset`."""
    section = get_section_header(entry, offset)
    start = offset + SECTION_HEADER_SIZE + PREFIX_SIZES[section.kind]
    return entry[start : start + int(section.size)]


@compile_view_subroutine
def get_next_offset(entry: Bytes, offset: int) -> int:
    """Return the offset after the section at `offset`."""
    section = get_section_header(entry, offset)
    size: int = SECTION_HEADER_SIZE + PREFIX_SIZES[section.kind] + int(section.size)
    return align_offset(offset + size)


@compile_view_subroutine
def view_sequences(data: Bytes) -> Any:
    return view_records(data, 0, len(data) // _SEQUENCE_SIZE, SEQUENCE_DTYPE)


@compile_subroutine
def find_deferrals(entry: Bytes, peer: int) -> int:
    """Return the offset of the first DEFERRALS section of `peer`, or -1."""
    offset = ENTRY_HEADER_SIZE
    while offset < len(entry):
        section = get_section_header(entry, offset)
        if section.kind == SectionKind.DEFERRALS and section.subject == peer:
            return offset
        offset = get_next_offset(entry, offset)
    return -1


@compile_subroutine
def _is_ascending(sequences: Any) -> bool:
    for index in range(1, len(sequences)):  # noqa: SIM110
        if sequences[index] <= sequences[index - 1]:
            return False
    return True


@compile_subroutine
def _is_valid_section(unpacked: Bytes, offset: int) -> bool:
    """Check the section at `offset`. Those before it are in `unpacked` too."""
    header, section = get_entry_header(unpacked), get_section_header(unpacked, offset)
    data = get_section_data(unpacked, offset)
    if section.kind == SectionKind.HINT:
        return bool(section.subject < NO_DIRECTION) and is_valid_hint(data, int(header.version))
    if section.kind == SectionKind.RARE_CONTENT:
        return not header.has_rare_content
    if section.kind == SectionKind.DEFERRALS:
        is_first = find_deferrals(unpacked, int(section.subject)) == offset
        if not (is_first and _is_ascending(view_sequences(data))):
            return False
    return bool(section.subject < MAX_REGION_COUNT)


@compile_subroutine
def _unpack_section(entry: Bytes, offset: int, unpacked: Bytes) -> bool:
    """Append the section at `offset` of `entry` to `unpacked`. Return False if it is malformed."""
    kind, header = int(get_section_header(entry, offset).kind), get_entry_header(unpacked)
    if kind >= SECTION_KIND_COUNT or get_next_offset(entry, offset) > len(entry):
        return False
    unpacked_offset, head_size = int(header.unpacked_size), SECTION_HEADER_SIZE + PREFIX_SIZES[kind]
    data, start = get_section_data(entry, offset), unpacked_offset + head_size
    if start > len(unpacked):
        return False
    copy_bytes(unpacked, unpacked_offset, entry[offset : offset + head_size])
    size = -1
    if IS_PACKABLE[kind]:
        size = unpack_into(data, RECORD_SIZES[kind], unpacked[start:])
    elif len(data) % RECORD_SIZES[kind] == 0 and start + len(data) <= len(unpacked):
        size = copy_bytes(unpacked[start:], 0, data)
    if size < 0:
        return False
    get_section_header(unpacked, unpacked_offset).size = size
    if not _is_valid_section(unpacked, unpacked_offset):
        return False
    count_section(header, kind, size)
    return True


@compile_subroutine
def _get_totals(header: Record) -> Any:
    return (
        header.unpacked_size,
        header.record_count,
        header.request_count,
        header.row_count,
        header.command_count,
        header.has_rare_content,
    )


@compile_subroutine
def _is_valid_header(header: Record, size: int) -> bool:
    for peer in header.responsive_peers:
        if peer >= MAX_REGION_COUNT and peer != NO_REGION:
            return False
    has_sizes = header.size == size and header.unpacked_size >= ENTRY_HEADER_SIZE
    return bool(header.marker == ENTRY_MARKER and has_sizes)


@compile_loop_kernel
def unpack_entry(entry: Bytes, buffer: Bytes) -> int:
    """Write the unpacked `entry` to `buffer`, and return its size.

    Return -1 if `entry` is malformed, or if its `unpacked_size` exceeds `buffer`.
    """
    if len(entry) < ENTRY_HEADER_SIZE:
        return -1
    declared = get_entry_header(entry)
    if not _is_valid_header(declared, len(entry)) or declared.unpacked_size > len(buffer):
        return -1
    unpacked = buffer[: declared.unpacked_size]
    copy_bytes(unpacked, 0, entry[:ENTRY_HEADER_SIZE])
    header = get_entry_header(unpacked)
    header.size, header.unpacked_size = len(unpacked), ENTRY_HEADER_SIZE
    header.record_count = header.request_count = header.row_count = header.command_count = 0
    header.has_rare_content = 0
    offset = ENTRY_HEADER_SIZE
    while offset < len(entry):
        has_header = offset + SECTION_HEADER_SIZE <= len(entry)
        if not (has_header and _unpack_section(entry, offset, unpacked)):
            return -1
        offset = get_next_offset(entry, offset)
    return len(unpacked) if _get_totals(header) == _get_totals(declared) else -1
