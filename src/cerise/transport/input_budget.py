"""Bounds the memory of the messages that a group of streams has begun to receive."""

from typing import Protocol


class _Abortable(Protocol):
    def abort(self) -> None: ...


class InputBudget:
    """Beyond `max_byte_count`, it aborts the stream whose input has been unfinished the longest."""

    def __init__(self, max_byte_count: int) -> None:
        self._max_byte_count = max_byte_count
        self.byte_count = 0
        self._counts: dict[_Abortable, int] = {}

    def set_count(self, stream: _Abortable, byte_count: int) -> None:
        """Record the input that `stream` buffers. A stream that closes must report 0."""
        self.byte_count += byte_count - self._counts.get(stream, 0)
        if not byte_count:
            self._counts.pop(stream, None)
            return
        self._counts[stream] = byte_count
        while self.byte_count > self._max_byte_count:
            oldest = next(iter(self._counts))
            self.byte_count -= self._counts.pop(oldest)
            oldest.abort()
