"""The frames of a segment of version 3: whole blocks, followed by a block with their XOR.

No two frames share a block, so their writes can be in flight together. The parity block restores
any one corrupt block, so a frame needs no second write before it is acknowledged.
"""

import zlib
from typing import Any

import numpy as np

from cerise.errors import InputError, StorageError
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import DiskState
from cerise.raft.core.records import decode_records
from cerise.raft.storage.block_buffer import BLOCK_BYTES
from cerise.raft.storage.segment_format import SALT_BYTES, Frame

# The encoded records follow it.
FRAME_HEADER_DTYPE = np.dtype(
    [
        (name, "<i8")
        for name in (
            "salt",
            "checksum",
            "body_bytes",
            "number",
            "durable_count",
            "previous_index",
            "previous_term",
            "epoch",
            "term",
            "vote_slot",
            "vote_incarnation_id",
            "disk_state",
        )
    ]
)
FRAME_HEADER_BYTES = FRAME_HEADER_DTYPE.itemsize
# The checksum covers the bytes from here to the end of the records.
CHECKED_OFFSET = 16
# The `vote_slot` of a member that has not voted in its term.
NO_VOTE = -1
BLOCK_WORD_COUNT = BLOCK_BYTES // 8
# The columns of the first three fields in a block of int64.
_SALT, _CHECKSUM, _BODY_BYTES = range(3)


def get_frame_bytes(body_bytes: Any) -> Any:
    """Return the size of a frame, with its parity block, whose records have `body_bytes`."""
    return (FRAME_HEADER_BYTES + body_bytes + 2 * BLOCK_BYTES - 1) // BLOCK_BYTES * BLOCK_BYTES


def get_checked_range(block_index: int, body_bytes: int) -> tuple[int, int]:
    """Return the start and end, within one block of a frame, of what the checksum covers."""
    end = min(FRAME_HEADER_BYTES + body_bytes - block_index * BLOCK_BYTES, BLOCK_BYTES)
    return (CHECKED_OFFSET if block_index == 0 else 0), end


def weigh_checksum(block_index: int, crc: int) -> int:
    """Return a block's term of the checksum. A sum lets the reader test each repair cheaply."""
    return (2 * block_index + 1) * crc


def decode_frame(data: bytes, offset: int, salt: bytes, data_offset: int = 0) -> Frame | None:
    """Return the frame at `offset`, or None if more than one of its blocks is invalid.

    `data` starts at `data_offset` of its segment.
    """
    block_count = (len(data) - offset) // BLOCK_BYTES
    if block_count < 2:
        return None
    blocks = np.frombuffer(data, "<i8", block_count * BLOCK_WORD_COUNT, offset)
    blocks = blocks.reshape(block_count, BLOCK_WORD_COUNT)
    salt_word = int.from_bytes(salt, "little", signed=True)
    initial_crc = (data_offset + offset) // BLOCK_BYTES
    content = _verify_blocks(blocks, salt_word, initial_crc)
    is_repaired = content is None
    if content is None:
        content = _repair_blocks(blocks, salt_word, initial_crc)
    return None if content is None else _parse_frame(content, data_offset + offset, is_repaired)


def find_durable_count(data: bytes, offset: int, salt: bytes) -> int:
    """Return the highest `durable_count` of the frames from `offset` on, or 0."""
    frames = (
        decode_frame(data, start, salt)
        for start in range(offset, len(data), BLOCK_BYTES)
        if data[start : start + SALT_BYTES] == salt
    )
    return max((frame.durable_count for frame in frames if frame is not None), default=0)


def _count_content_blocks(blocks: Any, salt_word: int) -> int:
    """Return the number of blocks before the parity block, or 0 if the header is invalid."""
    salt, _, body_bytes = blocks[0, : _BODY_BYTES + 1].tolist()
    count: int = get_frame_bytes(body_bytes) // BLOCK_BYTES - 1
    return count if salt == salt_word and body_bytes >= 0 and count < len(blocks) else 0


def _compute_term(block: Any, block_index: int, body_bytes: int, initial_crc: int) -> int:
    start, end = get_checked_range(block_index, body_bytes)
    return weigh_checksum(block_index, zlib.crc32(block.data.cast("B")[start:end], initial_crc))


def _compute_terms(content: Any, initial_crc: int) -> list[int]:
    body_bytes = int(content[0, _BODY_BYTES])
    return [
        _compute_term(block, index, body_bytes, initial_crc) for index, block in enumerate(content)
    ]


def _verify_blocks(blocks: Any, salt_word: int, initial_crc: int) -> Any:
    """Return the blocks of an intact frame without its parity block, or None."""
    content = blocks[: _count_content_blocks(blocks, salt_word)]
    is_intact = len(content) and sum(_compute_terms(content, initial_crc)) == content[0, _CHECKSUM]
    return content if is_intact else None


def _repair_blocks(blocks: Any, salt_word: int, initial_crc: int) -> Any:
    """Like `_verify_blocks`, with one block replaced by the XOR of the others."""
    if count := _count_content_blocks(blocks, salt_word):
        content, body_bytes = blocks[:count].copy(), int(blocks[0, _BODY_BYTES])
        error = np.bitwise_xor.reduce(blocks[: count + 1])
        terms = _compute_terms(content, initial_crc)
        difference = int(content[0, _CHECKSUM]) - sum(terms)
        for index in range(1, count):
            block = content[index] ^ error
            if _compute_term(block, index, body_bytes, initial_crc) - terms[index] == difference:
                content[index] = block
                return content
    # Without the first block the size is unknown. Row `index` is the header that `index + 1`
    # content blocks would give.
    headers = np.bitwise_xor.accumulate(blocks[1:, : _BODY_BYTES + 1])
    sizes = BLOCK_BYTES * np.arange(2, len(blocks) + 1)
    has_size = get_frame_bytes(headers[:, _BODY_BYTES]) == sizes
    for index in np.flatnonzero(has_size & (headers[:, _SALT] == salt_word)).tolist():
        repaired = blocks[: index + 2].copy()
        repaired[0] = np.bitwise_xor.reduce(repaired[1:])
        if (content := _verify_blocks(repaired, salt_word, initial_crc)) is not None:
            return content
    return None


def _parse_frame(content: Any, offset: int, is_repaired: bool) -> Frame:
    fields = content[0, _BODY_BYTES : FRAME_HEADER_BYTES // 8].tolist()
    body_bytes, number, durable_count, previous_index, previous_term, *hard_state = fields
    epoch, term, vote_slot, vote_incarnation_id, disk_state = hard_state
    try:
        if min(*fields[:-3], vote_slot - NO_VOTE, vote_incarnation_id) < 0:
            raise ValueError("a field of its header is negative")
        vote = None if vote_slot == NO_VOTE else (vote_slot, vote_incarnation_id)
        body = content.data.cast("B")[FRAME_HEADER_BYTES : FRAME_HEADER_BYTES + body_bytes]
        write = LogWrite(
            HardState(epoch, term, vote, DiskState(disk_state)),
            previous_index,
            previous_term,
            decode_records(body),
        )
    except (InputError, ValueError) as error:
        raise StorageError(f"the frame at offset {offset} is invalid: {error}") from None
    return Frame(number, write, offset + get_frame_bytes(body_bytes), durable_count, is_repaired)
