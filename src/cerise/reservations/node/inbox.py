"""Buffers one peer region's messages until they are in the log.

Followers get copies while their leader is silent, so its successor need not wait a round trip.
"""

import bisect
from operator import attrgetter

from cerise.reservations.state.batch import Chunk, StreamFrame

_MAX_BUFFERED_BYTE_COUNT = 32 << 20
_get_first_sequence = attrgetter("first_sequence")


class Inbox:
    """Volatile. Whatever it drops, the peer sends again."""

    def __init__(self) -> None:
        self._chunks: list[Chunk] = []
        self._byte_count = 0
        # What the peer's latest known leader last sent, and that leader's (epoch, term).
        self.latest_chunk: Chunk | None = None
        self.leadership = (-1, -1)
        self.leader_slot = -1
        self.last_contact_seconds = float("-inf")
        # When each of the peer's replicas last sent a failover notice, and when this one did.
        self.notice_seconds_by_slot: dict[int, float] = {}
        self.own_notice_seconds = float("-inf")

    def add_frame(self, slot: int, frame: StreamFrame, now_seconds: float) -> None:
        chunk = frame.chunk
        leadership = (chunk.epochs[0], frame.term)
        if leadership >= self.leadership:
            self.latest_chunk = chunk
            self.leadership = leadership
            self.leader_slot = slot
            self.last_contact_seconds = now_seconds
        if chunk.messages:
            bisect.insort(self._chunks, chunk, key=_get_first_sequence)
            self._byte_count += len(chunk.messages)

    def drop_before(self, epochs: tuple[int, int], sequence: int) -> None:
        """Drop the leading chunks that end by `sequence`, are of another stream or do not fit."""
        chunks = self._chunks
        while chunks and (
            chunks[0].end_sequence <= sequence
            or chunks[0].epochs != epochs
            or self._byte_count > _MAX_BUFFERED_BYTE_COUNT
        ):
            self._byte_count -= len(chunks.pop(0).messages)

    def get_chunk_at(self, epochs: tuple[int, int], sequence: int) -> Chunk | None:
        """Return a chunk that holds the message `sequence`, and drop those before it."""
        self.drop_before(epochs, sequence)
        chunks = self._chunks
        return chunks[0] if chunks and chunks[0].first_sequence <= sequence else None
