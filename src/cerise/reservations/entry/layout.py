"""An entry is a header, followed by sections in any order.

A section is its header, a prefix that depends on its kind, its data, and zeros up to a multiple of
8 bytes. Long arrays of requests, messages and rows are packed (`table/packing.py`).
"""

from enum import IntEnum
from typing import Any

import numpy as np

from cerise.config.topology import MAX_REGION_COUNT
from cerise.jit import compile_view_subroutine
from cerise.native.buffers import view_record
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE, ROW_DTYPE

# No MessagePack value starts with this byte, and so no entry of an earlier version does.
ENTRY_MARKER = 0xC1
# A replica's arrays start with room for an entry of this `record_count`. A larger one grows them.
MAX_ENTRY_RECORD_COUNT = 8192
# One record can change a shift, the shift that it replaces, and a paired shift of each.
OPERATIONS_PER_RECORD = 4
SECTION_ALIGNMENT = 8

ENTRY_HEADER_DTYPE = np.dtype(
    [
        ("marker", "u1"),
        ("version", "u1"),
        # From here to `responsive_peers`, the fields with those names in `Batch`.
        ("starts_term", "u1"),
        ("is_rolled_back", "u1"),
        ("size", "<u4"),
        ("epoch", "<i8"),
        ("unreachable_mask", "<i8"),
        ("commit_index", "<i8"),
        # Padded with NO_REGION.
        ("responsive_peers", "u1", (MAX_REGION_COUNT,)),
        # The size that the entry would have if no section were packed.
        ("unpacked_size", "<u4"),
        # Requests, messages, resumed messages and the keys of COMMANDS sections.
        ("record_count", "<u4"),
        ("request_count", "<u4"),
        ("row_count", "<u4"),
        # The number of COMMANDS sections.
        ("command_count", "<u4"),
        ("has_rare_content", "u1"),
        ("reserved", "u1", (3,)),
    ]
)
ENTRY_HEADER_SIZE = ENTRY_HEADER_DTYPE.itemsize


class SectionKind(IntEnum):
    """Sections are applied in this order, and those of one kind in the order of the entry."""

    # The bytes of `capacity/received_hints.py`. Its `subject` is the line direction.
    HINT = 0
    # The sealed rows that the leader has read as of the timestamp in the prefix.
    STORED_ROWS = 1
    # Sequences of messages that earlier entries deferred. The prefix has the stream's two epochs.
    RESUMPTION = 2
    # The ascending sequences of the messages in this entry's chunks that wait for their rows.
    DEFERRALS = 3
    # Consecutive committed messages of a peer, possibly none, after a CHUNK_DTYPE record.
    CHUNK = 4
    # The keys of the shifts that the leader nominates for `command`. Its `subject` is their source.
    COMMANDS = 5
    # One MessagePack value, which only Python applies (`state/entry_codec.py`).
    RARE_CONTENT = 6
    REQUESTS = 7


SECTION_KIND_COUNT = len(SectionKind)
# `subject` is a peer, unless SectionKind says otherwise. `size` is that of the data.
SECTION_HEADER_DTYPE = np.dtype(
    [("kind", "u1"), ("subject", "u1"), ("command", "u1"), ("reserved", "u1"), ("size", "<u4")]
)
SECTION_HEADER_SIZE = SECTION_HEADER_DTYPE.itemsize

STORED_ROWS_PREFIX_DTYPE = np.dtype([("read_timestamp", "<i8")])
# A stream restarts when either epoch rises.
EPOCHS_DTYPE = np.dtype([("sender_epoch", "<i8"), ("receiver_epoch", "<i8")])
# `Chunk` describes the fields.
CHUNK_DTYPE = np.dtype(
    [
        *EPOCHS_DTYPE.descr,
        ("received_sequence", "<i8"),
        ("trimmed_sequence", "<i8"),
        ("first_sequence", "<i8"),
        ("applied_sequence", "<i8"),
        ("running_hash", "<u8"),
    ]
)
SEQUENCE_DTYPE = np.dtype(np.int64)

# By SectionKind: the size of its prefix, the size of one record, and whether it may be packed.
_SECTION_FORMATS = {
    SectionKind.HINT: (0, 1, False),
    SectionKind.STORED_ROWS: (STORED_ROWS_PREFIX_DTYPE.itemsize, ROW_DTYPE.itemsize, True),
    SectionKind.RESUMPTION: (EPOCHS_DTYPE.itemsize, SEQUENCE_DTYPE.itemsize, False),
    SectionKind.DEFERRALS: (0, SEQUENCE_DTYPE.itemsize, False),
    SectionKind.CHUNK: (CHUNK_DTYPE.itemsize, MESSAGE_DTYPE.itemsize, True),
    SectionKind.COMMANDS: (0, KEY_DTYPE.itemsize, False),
    SectionKind.RARE_CONTENT: (0, 1, False),
    SectionKind.REQUESTS: (0, REQUEST_DTYPE.itemsize, True),
}
PREFIX_SIZES, RECORD_SIZES, IS_PACKABLE = zip(*map(_SECTION_FORMATS.get, SectionKind), strict=True)


@compile_view_subroutine
def get_entry_header(entry: Any) -> Any:
    return view_record(entry, 0, ENTRY_HEADER_DTYPE)


@compile_view_subroutine
def get_section_header(entry: Any, offset: int) -> Any:
    return view_record(entry, offset, SECTION_HEADER_DTYPE)


@compile_view_subroutine
def align_offset(offset: int) -> int:
    return offset + SECTION_ALIGNMENT - 1 & -SECTION_ALIGNMENT


@compile_view_subroutine
def count_operations(record_count: int, row_count: int) -> int:
    """Return a bound on an entry's new live rows, outputs and messages to one peer."""
    return OPERATIONS_PER_RECORD * record_count + row_count
