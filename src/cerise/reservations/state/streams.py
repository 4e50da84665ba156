"""The replicated ends of the streams between regions: outboxes, positions and epochs."""

import bisect
from collections import defaultdict, deque
from itertools import islice
from operator import attrgetter

import msgspec
import numpy as np
from numpy.typing import DTypeLike

from cerise.native.buffers import create_sparse_array
from cerise.protocol.codes import Kind
from cerise.protocol.records import (
    Records,
    view_bytes,
)
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import (
    MESSAGE_DTYPE,
    OPTIONS_MESSAGE_DTYPE,
)
from cerise.reservations.state.deferral import MESSAGE_SIZE, get_trailing_options
from cerise.reservations.store.outbox_files import OutboxSegment
from cerise.reservations.store.sealed_file import SealedFile
from cerise.reservations.table.layout import (
    DEFERRED_DTYPE,
    DEFERRED_RANGE_DTYPE,
    STREAM_DTYPE,
    Outboxes,
)

# A backlog that stays in the ring and the largest entry leave room, so a ring rarely grows.
MIN_OUTBOX_CAPACITY = 2**17
# At a snapshot, a longer backlog moves from the ring to a file. At a million requests a second, the
# busiest stream has about 50,000 messages in flight.
MAX_RING_BACKLOG_COUNT = 2**16
# A peer's first segments, and those that follow the one being sent, are in memory.
_LOADED_SEGMENT_COUNT = 2
# Twice what a leader defers of one stream, and an entry.
_MIN_DEFERRED_CAPACITY = 2**15
_NONE: frozenset[int] = frozenset()


class StreamImage(msgspec.Struct, frozen=True, array_like=True):
    """One peer's stream in a snapshot."""

    epoch: int
    is_halted: bool
    # The fields of STREAM_DTYPE.
    positions: tuple[int, int, int, int, int]
    messages: bytes
    hashes: bytes
    received_options: bytes = bytes(OPTIONS_MESSAGE_DTYPE.itemsize)
    deferred_units: dict[int, bytes] = {}


def _split_ring(ring: Records, start: int, end: int) -> tuple[memoryview, memoryview]:
    """Return the bytes of the sequences from `start` to `end`, before and after the wrap."""
    first = start & (len(ring) - 1)
    last = first + end - start
    return view_bytes(ring[first:last]), view_bytes(ring[: max(last - len(ring), 0)])


def _create_rows(row_count: int, length: int, dtype: DTypeLike) -> Records:
    """Return a two-dimensional array whose pages are faulted in one by one as they are used."""
    array: Records = create_sparse_array(max(row_count, 1) * length, dtype)
    return array.reshape(-1, length)[:row_count]


class Streams:
    """Indexed by region. `outboxes` is replaced when it grows."""

    def __init__(self, region: int) -> None:
        self._region = region
        # By peer, the unacknowledged messages that precede those in the ring.
        self._segments: dict[int, deque[OutboxSegment]] = defaultdict(deque)
        self._unwritten_segments: list[tuple[int, OutboxSegment]] = []
        self._allocate_outboxes(0, MIN_OUTBOX_CAPACITY, _MIN_DEFERRED_CAPACITY)

    def _allocate_outboxes(self, region_count: int, capacity: int, deferred_capacity: int) -> None:
        self.outboxes = Outboxes(
            np.zeros(region_count, STREAM_DTYPE),
            _create_rows(region_count, capacity, MESSAGE_DTYPE),
            _create_rows(region_count, capacity, np.uint64),
            np.zeros(region_count, OPTIONS_MESSAGE_DTYPE),
            np.zeros(region_count, np.int64),
            np.zeros(region_count, np.int64),
            np.zeros(1, np.int64),
            _create_rows(region_count, deferred_capacity, DEFERRED_DTYPE),
            np.zeros(region_count, DEFERRED_RANGE_DTYPE),
        )

    @property
    def epochs(self) -> list[int]:
        """A copy of the highest group epoch that this log has seen of each region, and its own."""
        epochs: list[int] = self.outboxes.epochs.tolist()
        return epochs

    @property
    def halted_regions(self) -> frozenset[int]:
        """A halted stream has lost or altered messages, and carries none until an epoch rises.

        If this region is included, its own log lost entries, and only its own epoch counts.
        """
        mask: int = self.outboxes.halted_mask.item()
        return frozenset(x for x in range(mask.bit_length()) if mask >> x & 1) if mask else _NONE

    def set_epoch(self, region: int, epoch: int) -> None:
        self.outboxes.epochs[region] = epoch

    def set_halted(self, region: int, is_halted: bool) -> None:
        mask = self.outboxes.halted_mask
        mask[0] = mask[0] & ~(1 << region) | is_halted << region

    def get_own_epoch(self) -> int:
        """Return 0, or the epoch of the region's last forced recovery that this log has applied."""
        epochs = self.epochs
        return epochs[self._region] if epochs else 0

    def get_epochs(self, peer: int) -> tuple[int, int]:
        """Return the epochs that a current Chunk from `peer` carries."""
        epochs = self.epochs
        return epochs[peer], epochs[self._region]

    def get_positions(self, peer: int) -> tuple[int, int, int]:
        """Return the stream's (acknowledged_sequence, next_sequence, received_sequence)."""
        positions: tuple[int, int, int] = self.outboxes.streams.item(peer)[:3]
        return positions

    def get_applied_sequence(self, peer: int) -> int:
        """Return the sequence before which no message of `peer` is deferred."""
        first_index, _, waiting_count = self.outboxes.deferred_ranges.item(peer)
        if waiting_count == 0:
            return self.get_positions(peer)[2]
        return int(self.outboxes.deferred["sequence"].item(peer, first_index))

    def get_deferred_units(self, peer: int) -> dict[int, bytes]:
        """Return the received messages that are not applied yet, by ascending sequence."""
        first_index, end_index, _ = self.outboxes.deferred_ranges.item(peer)
        units = self.outboxes.deferred[peer, first_index:end_index]
        units = units.compress(units["is_waiting"])
        # A record ends with its OPTIONS message and the message.
        sizes = MESSAGE_SIZE * (1 + (units["options"]["kind"] == Kind.OPTIONS))
        records = units.view(f"V{DEFERRED_DTYPE.itemsize}").tolist()
        fields = zip(units["sequence"].tolist(), records, sizes.tolist(), strict=True)
        return {sequence: record[-size:] for sequence, record, size in fields}

    def _load_deferred_units(self, peer: int, units: dict[int, bytes]) -> None:
        records = self.outboxes.deferred[peer, : len(units)]
        size = DEFERRED_DTYPE.itemsize
        view_bytes(records)[:] = b"".join(data.rjust(size, b"\0") for data in units.values())
        records["sequence"], records["is_waiting"] = list(units), 1
        self.outboxes.deferred_ranges[peer] = (0, len(units), len(units))

    def get_received_hash(self, peer: int) -> int:
        running_hash: int = self.outboxes.streams["received_hash"].item(peer)
        return running_hash

    def halt_all_streams(self) -> None:
        """Call if this log has lost entries. They may have changed any of the region's lines."""
        self.outboxes.halted_mask[0] = (1 << len(self.epochs)) - 1

    def get_received_options(self, peer: int) -> bytes:
        """Return the OPTIONS message that belongs to the next message of `peer`, or nothing."""
        return get_trailing_options(self.outboxes.received_options[peer].tobytes())

    def set_received_options(self, peer: int, options: bytes) -> None:
        view_bytes(self.outboxes.received_options[peer : peer + 1])[:] = options or bytes(
            MESSAGE_SIZE
        )

    def add_regions(self, region_count: int) -> None:
        is_halted = self._region in self.halted_regions
        new_streams = [StreamImage(0, is_halted, (0, 0, 0, 0, 0), b"", b"")] * (
            region_count - len(self.epochs)
        )
        self.load_images(self.create_images() + new_streams)

    def grow_outboxes(self, message_count: int) -> None:
        """Make room for `message_count` more messages to and from each peer."""
        self.load_images(self.create_images(), message_count)

    def _drop_segments(self, peer: int, acknowledged_sequence: int) -> None:
        segments = self._segments[peer]
        while segments and segments[0].end_sequence <= acknowledged_sequence:
            segments.popleft().is_obsolete = True

    def reset_stream(self, peer: int) -> None:
        self._drop_segments(peer, self.get_positions(peer)[1])
        self.outboxes.spilled_sequences[peer] = 0
        self.outboxes.streams[peer] = self.outboxes.received_options[peer] = 0
        if self._region not in self.halted_regions:
            self.set_halted(peer, False)
        # Like messages in flight, they have had no effect, and the rebuild replaces them.
        self.outboxes.deferred_ranges[peer] = 0

    def has_spilled_backlog(self) -> bool:
        """Return whether an unacknowledged message has left its ring."""
        sequences = enumerate(self.outboxes.spilled_sequences.tolist())
        return any(end and end > self.get_positions(peer)[0] for peer, end in sequences)

    def has_long_backlog(self) -> bool:
        """Return whether `spill_outboxes` would move any message."""
        return any(end - start > MAX_RING_BACKLOG_COUNT for start, end in self._list_ring_ranges())

    def spill_outboxes(self) -> list[tuple[OutboxSegment, ...]]:
        """Move long backlogs out of the rings. Return each peer's segments."""
        outboxes = self.outboxes
        for peer, (start, end) in enumerate(self._list_ring_ranges()):
            self._drop_segments(peer, self.get_positions(peer)[0])
            if end - start > MAX_RING_BACKLOG_COUNT:
                content = tuple(
                    np.frombuffer(bytearray().join(_split_ring(ring[peer], start, end)), ring.dtype)
                    for ring in (outboxes.messages, outboxes.hashes)
                )
                self._segments[peer].append(segment := OutboxSegment(start, end, content))
                self._unwritten_segments.append((peer, segment))
                outboxes.spilled_sequences[peer] = end
        return [tuple(self._segments[peer]) for peer in range(len(self.epochs))]

    def unload_segments(self) -> None:
        """Free the segments whose files have been written, unless they are next to be sent."""
        segments, self._unwritten_segments = self._unwritten_segments, []
        for peer, segment in segments:
            self._drop_segments(peer, self.get_positions(peer)[0])
            if segment.file is None:
                self._unwritten_segments.append((peer, segment))
            elif segment not in islice(self._segments[peer], _LOADED_SEGMENT_COUNT):
                segment.content = None

    def restore_segments(self, peer: int, files: list[SealedFile]) -> None:
        end = int(self.outboxes.spilled_sequences[peer])
        for file in reversed(files):
            start = end - file.info.record_count // 2
            self._segments[peer].appendleft(OutboxSegment(start, end, file=file))
            end = start

    def load_messages(self, peer: int, start: int, host: ReplicaHost) -> bool:
        """Return whether `read_messages` can start at `start`. Have later segments read ahead."""
        if start >= self.outboxes.spilled_sequences[peer]:
            return True
        self._drop_segments(peer, self.get_positions(peer)[0])
        segments = self.find_segments(peer, start)
        for segment in segments:
            segment.start_loading(host)
        return any(x.first_sequence <= start and x.content is not None for x in segments)

    def find_segments(self, peer: int, start: int) -> list[OutboxSegment]:
        """Return the segment of the spilled sequence `start`, and those to read ahead."""
        segments = self._segments[peer]
        index = bisect.bisect_right(segments, start, key=attrgetter("end_sequence"))
        return list(islice(segments, index, index + _LOADED_SEGMENT_COUNT))

    def _list_ring_ranges(self) -> list[tuple[int, int]]:
        spilled_sequences = self.outboxes.spilled_sequences.tolist()
        return [
            (max(stream[0], spilled_sequences[peer]), stream[1])
            for peer, stream in enumerate(self.outboxes.streams.tolist())
        ]

    def read_messages(self, peer: int, start: int, end: int) -> tuple[Records, Records]:
        """Return the messages from sequence `start`, at most up to `end`, and each one's hash."""
        if start < self.outboxes.spilled_sequences[peer]:
            segment = self.find_segments(peer, start)[0]
            (messages, hashes), first = segment.content or (), start - segment.first_sequence
        else:
            messages, hashes = self.outboxes.messages[peer], self.outboxes.hashes[peer]
            first = start & (len(messages) - 1)
        indexes = slice(first, first + end - start)
        return messages[indexes], hashes[indexes].view(np.uint64)

    def create_images(self) -> list[StreamImage]:
        images, ranges = [], self._list_ring_ranges()
        for peer, positions in enumerate(self.outboxes.streams.tolist()):
            messages, hashes = (
                b"".join(_split_ring(ring[peer], *ranges[peer]))
                for ring in (self.outboxes.messages, self.outboxes.hashes)
            )
            is_halted = peer in self.halted_regions
            options = self.outboxes.received_options[peer].tobytes()
            units = self.get_deferred_units(peer)
            images.append(
                StreamImage(
                    self.epochs[peer], is_halted, positions, messages, hashes, options, units
                )
            )
        return images

    def load_images(self, images: list[StreamImage], spare_count: int = 0) -> None:
        backlog = max((len(image.hashes) // 8 for image in images), default=0)
        capacity = 1 << (max(2 * (backlog + spare_count), MIN_OUTBOX_CAPACITY) - 1).bit_length()
        deferred_count = max((len(image.deferred_units) for image in images), default=0)
        deferred_capacity = max(2 * deferred_count + spare_count, _MIN_DEFERRED_CAPACITY)
        self._allocate_outboxes(len(images), capacity, deferred_capacity)
        for peer, image in enumerate(images):
            self.set_epoch(peer, image.epoch)
            self.set_halted(peer, image.is_halted)
            self._load_deferred_units(peer, image.deferred_units)
            self.outboxes.streams[peer] = image.positions
            self.set_received_options(peer, image.received_options)
            start, end = image.positions[1] - len(image.hashes) // 8, image.positions[1]
            self.outboxes.spilled_sequences[peer] = start if start > image.positions[0] else 0
            rings = (self.outboxes.messages, self.outboxes.hashes)
            for ring, content in zip(rings, (image.messages, image.hashes), strict=True):
                head, tail = _split_ring(ring[peer], start, end)
                head[:], tail[:] = content[: len(head)], content[len(head) :]
