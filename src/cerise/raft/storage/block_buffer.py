"""Turns appends into writes of whole, aligned blocks, as O_DIRECT requires."""

import mmap

BLOCK_BYTES = 4096
_ZEROS = bytes(BLOCK_BYTES)


def round_up_to_block(size: int) -> int:
    return size + -size % BLOCK_BYTES


class BlockBuffer:
    """Repeats the end of the previous append, which shares a block with the next."""

    def __init__(self) -> None:
        self._buffer = memoryview(b"")
        self._partial_block = b""

    def align_append(self, data: bytearray, offset: int) -> memoryview:
        """Return the blocks that hold `data`, valid until the next call.

        `offset` is the start of a block, or the end of the previous append.
        """
        start = offset % BLOCK_BYTES
        end = start + len(data)
        size = round_up_to_block(end)
        if size > len(self._buffer):
            self._buffer = memoryview(mmap.mmap(-1, 2 * size))
        blocks = self._buffer[:size]
        blocks[:start] = self._partial_block[:start]
        blocks[start:end] = data
        blocks[end:] = _ZEROS[: size - end]
        self._partial_block = bytes(blocks[end - end % BLOCK_BYTES : end])
        return blocks
