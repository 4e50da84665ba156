"""The replicated ends of the streams between regions: outboxes, positions and epochs."""

import msgspec
import numpy as np

from cerise.protocol.records import (
    Records,
    view_bytes,
)
from cerise.reservations.kernels.layout import STREAM_DTYPE, Outboxes
from cerise.reservations.records import (
    MESSAGE_DTYPE,
    TERMS_MESSAGE_DTYPE,
)

MIN_OUTBOX_CAPACITY = 2**15


class StreamImage(msgspec.Struct, frozen=True, array_like=True):
    """One peer's stream in a snapshot."""

    epoch: int
    is_halted: bool
    # The fields of STREAM_DTYPE.
    positions: tuple[int, int, int, int, int]
    messages: bytes
    hashes: bytes
    received_terms: bytes = bytes(TERMS_MESSAGE_DTYPE.itemsize)


def _split_ring(ring: Records, start: int, end: int) -> tuple[memoryview, memoryview]:
    """Return the bytes of the sequences from `start` to `end`, before and after the wrap."""
    first = start & (len(ring) - 1)
    last = first + end - start
    return view_bytes(ring[first:last]), view_bytes(ring[: max(last - len(ring), 0)])


class Streams:
    """Indexed by region. `outboxes` is replaced when it grows."""

    def __init__(self, region: int) -> None:
        self._region = region
        # The highest group epoch of each region that this log has seen, its own included.
        self.epochs: list[int] = []
        # A halted stream has lost or altered messages, and carries none until an epoch rises.
        self.halted_regions: set[int] = set()
        self.outboxes = self._allocate(0, MIN_OUTBOX_CAPACITY)

    @staticmethod
    def _allocate(region_count: int, capacity: int) -> Outboxes:
        shape = (region_count, capacity)
        streams = np.zeros(region_count, STREAM_DTYPE)
        return Outboxes(
            streams,
            np.empty(shape, MESSAGE_DTYPE),
            np.empty(shape, np.uint64),
            np.zeros(region_count, TERMS_MESSAGE_DTYPE),
        )

    def get_own_epoch(self) -> int:
        """Return 0, or the epoch of the region's last forced recovery that this log has applied."""
        return self.epochs[self._region] if self.epochs else 0

    def get_epochs(self, peer: int) -> tuple[int, int]:
        """Return the epochs that a current Chunk from `peer` carries."""
        return self.epochs[peer], self.epochs[self._region]

    def get_positions(self, peer: int) -> tuple[int, int, int]:
        """Return the stream's (acknowledged_sequence, next_sequence, received_sequence)."""
        positions: tuple[int, int, int] = self.outboxes.streams.item(peer)[:3]
        return positions

    def add_regions(self, region_count: int) -> None:
        new_streams = [StreamImage(0, False, (0, 0, 0, 0, 0), b"", b"")] * (
            region_count - len(self.epochs)
        )
        self.load_images(self.create_images() + new_streams)

    def reserve_capacity(self, message_count: int) -> bool:
        """Make room for `message_count` more messages to each peer. Return whether it grew."""
        backlog = max([stream[1] - stream[0] for stream in self.outboxes.streams.tolist()])
        if backlog + message_count <= self.outboxes.messages.shape[1]:
            return False
        self.load_images(self.create_images(), message_count)
        return True

    def trim_outbox(self, peer: int, acknowledged_sequence: int) -> None:
        self.outboxes.streams["acknowledged_sequence"][peer] = acknowledged_sequence

    def reset_stream(self, peer: int) -> None:
        self.outboxes.streams[peer] = self.outboxes.received_terms[peer] = 0
        self.halted_regions.discard(peer)

    def read_messages(self, peer: int, start: int, end: int) -> tuple[memoryview, int]:
        """Return the messages from sequence `start`, up to `end` or the ring's, and their hash."""
        capacity = self.outboxes.messages.shape[1]
        first = start & (capacity - 1)
        last = min(first + end - start, capacity)
        return view_bytes(self.outboxes.messages[peer, first:last]), self.outboxes.hashes.item(
            peer, last - 1
        )

    def create_images(self) -> list[StreamImage]:
        images = []
        for peer, positions in enumerate(self.outboxes.streams.tolist()):
            messages, hashes = (
                b"".join(_split_ring(ring[peer], *positions[:2]))
                for ring in (self.outboxes.messages, self.outboxes.hashes)
            )
            is_halted = peer in self.halted_regions
            terms = self.outboxes.received_terms[peer].tobytes()
            images.append(
                StreamImage(self.epochs[peer], is_halted, positions, messages, hashes, terms)
            )
        return images

    def load_images(self, images: list[StreamImage], spare_count: int = 0) -> None:
        backlog = max((image.positions[1] - image.positions[0] for image in images), default=0)
        capacity = 1 << (max(2 * (backlog + spare_count), MIN_OUTBOX_CAPACITY) - 1).bit_length()
        self.outboxes = self._allocate(len(images), capacity)
        self.epochs = [image.epoch for image in images]
        self.halted_regions = {peer for peer, image in enumerate(images) if image.is_halted}
        for peer, image in enumerate(images):
            self.outboxes.streams[peer] = image.positions
            view_bytes(self.outboxes.received_terms[peer : peer + 1])[:] = image.received_terms
            rings = (self.outboxes.messages, self.outboxes.hashes)
            for ring, content in zip(rings, (image.messages, image.hashes), strict=True):
                head, tail = _split_ring(ring[peer], *image.positions[:2])
                head[:], tail[:] = content[: len(head)], content[len(head) :]
