"""Buffers one peer region's messages until they are in the log.

Followers get copies while their leader is silent, so its successor need not wait a round trip.
"""

import bisect
from operator import attrgetter

from msgspec.structs import replace

from cerise.config.cluster_version import MIN_CLUSTER_VERSION
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.batch import Chunk, ReceiverState, StreamFrame, StreamProgress

NO_LEADERSHIP = (-1, -1)
_MAX_BUFFERED_BYTE_COUNT = 32 << 20
_MESSAGE_SIZE = MESSAGE_DTYPE.itemsize
_get_first_sequence = attrgetter("first_sequence")


class Inbox:
    """Volatile. Whatever it drops, the peer sends again."""

    def __init__(self) -> None:
        self._chunks: list[Chunk] = []
        self._byte_count = 0
        # What the peer's latest known leader last sent, and that leader's (epoch, term).
        self.latest_chunk: Chunk | None = None
        self.receiver_state: ReceiverState | None = None
        self.progress: StreamProgress | None = None
        self.leadership = NO_LEADERSHIP
        self.leader_slot = -1
        # The highest `StreamFrame.log_version` so far.
        self.log_version = MIN_CLUSTER_VERSION
        self.last_contact_seconds = float("-inf")
        # When each of the peer's replicas last sent a failover notice, and when this one did.
        self.notice_seconds_by_slot: dict[int, float] = {}
        self.own_notice_seconds = float("-inf")

    def add_frame(self, slot: int, frame: StreamFrame, now_seconds: float) -> None:
        chunk = frame.chunk
        if frame.log_version > self.log_version:
            self.log_version = frame.log_version
        leadership = (chunk.epochs[0], frame.term)
        if leadership < self.leadership:
            return
        if leadership > self.leadership:
            # After a rollback the new leader has other messages at the same sequences.
            self._chunks, self._byte_count = [], 0
        self.latest_chunk, self.receiver_state = chunk, frame.receiver_state
        self.progress = frame.progress
        self.leadership = leadership
        self.leader_slot = slot
        self.last_contact_seconds = now_seconds
        if chunk.messages:
            bisect.insort(self._chunks, chunk, key=_get_first_sequence)
            self._byte_count += len(chunk.messages)
            while self._byte_count > _MAX_BUFFERED_BYTE_COUNT:
                self._byte_count -= len(self._chunks.pop().messages)

    def drop_before(self, epochs: tuple[int, int], sequence: int) -> None:
        """Drop the leading chunks that end by `sequence` or are of another stream."""
        chunks = self._chunks
        while chunks and (chunks[0].end_sequence <= sequence or chunks[0].epochs != epochs):
            self._byte_count -= len(chunks.pop(0).messages)

    def take_chunk(self, epochs: tuple[int, int], sequence: int, max_count: int) -> Chunk | None:
        """Remove and join the messages from `sequence` on, until they reach `max_count`."""
        chunks, end_sequence = self._chunks, sequence
        parts, last_chunk = [], None
        while chunks and end_sequence - sequence < max_count:
            chunk = chunks[0]
            if chunk.epochs == epochs:
                if (skipped_count := end_sequence - chunk.first_sequence) < 0:
                    break
                if messages := chunk.messages[skipped_count * _MESSAGE_SIZE :]:
                    parts.append(messages)
                    last_chunk = chunk
                    end_sequence += len(messages) // _MESSAGE_SIZE
            self._byte_count -= len(chunks.pop(0).messages)
        if last_chunk is None or last_chunk.first_sequence == sequence:
            return last_chunk
        return replace(last_chunk, first_sequence=sequence, messages=memoryview(b"".join(parts)))
