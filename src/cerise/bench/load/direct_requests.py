"""The requests that a generator has written to a connection without its site's session.

Thousands of sessions do not fit in the processor's cache, and most requests need none: they get
one decision on a healthy connection. Any other request is handed over to its session.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from cerise.bench.load import direct_kernels as kernels
from cerise.bench.load.generator import has_options
from cerise.bench.load.record import Rows
from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS
from cerise.client.link import SentFrame
from cerise.protocol.wire import FRAME_HEADER, PROTOCOL_VERSION, REQUEST_SIZES, SiteFrame
from cerise.transport.batch.kernels import MAX_READ_COUNT, READ_STRIDE
from cerise.transport.batch.segments import NO_DESCRIPTOR, SEGMENT_DTYPE, create_sparse_array

# The site's index, the requests' tags, the frame's kind, and the frame with its header.
Message = tuple[int, range, int, bytes]
# The lags as float32 seconds, the number of direct messages, and the last message if it is not one.
StartedMessages = tuple[memoryview, int, Message | None]
SegmentWriter = Callable[[Any, Any, int], None]
_MIN_DISCARD_COUNT = 256


def encode_messages(rows: Rows, starts: Rows, site_indexes: Iterable[int]) -> list[Message]:
    """Return the messages whose bounds in `rows` are `starts`. The tags must be consecutive.

    As in the client, only a message with an option has the larger records.
    """
    table, first_tag = rows.view(np.uint8).reshape(len(rows), -1), int(rows["tag"][0])
    are_flexible = np.logical_or.reduceat(has_options(rows), starts[:-1]).tolist()
    layouts = {}
    for is_flexible in set(are_flexible):
        kind = (SiteFrame.FLEXIBLE_REQUESTS if is_flexible else SiteFrame.REQUESTS).value
        size = REQUEST_SIZES[kind]
        layouts[is_flexible] = kind, size, table[:, :size].tobytes()
    return [
        (
            site_index,
            range(first_tag + start, first_tag + end),
            kind,
            FRAME_HEADER.pack((end - start) * size, kind, PROTOCOL_VERSION)
            + data[start * size : end * size],
        )
        for site_index, (start, end), (kind, size, data) in zip(
            site_indexes,
            pairwise(starts.tolist()),
            map(layouts.__getitem__, are_flexible),
            strict=True,
        )
    ]


class DirectRequests:
    """A request is open from its direct message's start until the decision or the handover."""

    def __init__(
        self, site_count: int, read_unacknowledged_seconds: Callable[[int], float] = lambda _: 0.0
    ) -> None:
        """`read_unacknowledged_seconds` takes a site's index, and asks its direct connection."""
        self._read_unacknowledged_seconds = read_unacknowledged_seconds
        self._open_flags = np.zeros(0, np.bool_)
        # A session must know of a request by the time that its connection can count as silent.
        self.silence_seconds = math.inf
        # The same if TCP has not acknowledged the request.
        self.acknowledgement_seconds = math.inf
        self._sites = np.zeros(site_count, kernels.SITE_DTYPE)
        self._sites["descriptor"], self._sites["last_index"] = NO_DESCRIPTOR, -1
        # By site index. SITE_DTYPE describes them.
        self.receive_times: Any = self._sites["receive_time"].data
        self.descriptors: Any = self._sites["descriptor"].data
        self.message_counts: Any = self._sites["message_count"].data
        self._states = create_sparse_array(1, kernels.STATE_DTYPE)
        self._sent = self._states["messages"][0]
        self._check_times = self._states["check_times"][0]
        self._decisions = create_sparse_array(MAX_READ_COUNT * READ_STRIDE // 4, np.uint32)
        # The queued messages from `_first_index` on, which is at most the oldest open one.
        self._messages: list[Message] = []
        self._first_index = 0
        self._expiry_time = math.inf
        self.queue_messages([], [])
        self._load_kernels()

    @property
    def next_due_time(self) -> float:
        """When the next queued message is due, or infinity if there is none."""
        return self._due_times[self._position]

    def queue_messages(self, messages: list[Message], due_times: list[float]) -> None:
        """Follow the queued messages, which must all have started, with these."""
        self._queue = np.array(
            [
                (due_time, site_index, tags.start, len(tags), len(frame))
                for due_time, (site_index, tags, _, frame) in zip(due_times, messages, strict=True)
            ],
            kernels.QUEUED_DTYPE,
        )
        self._segments = np.zeros(len(messages), SEGMENT_DTYPE)
        sizes = self._segments["size"] = self._queue["size"]
        self._segments["offset"] = sizes.cumsum() - sizes
        self._words = np.frombuffer(bytearray().join([each[3] for each in messages]), np.uint32)
        self._lags_seconds = np.zeros(len(messages), np.float32)
        self._due_times, self._position = [*due_times, math.inf], 0
        self._messages += messages
        if messages and (tag_count := messages[-1][1].stop) > len(self._open_flags):
            self._open_flags = np.concatenate([self._open_flags, np.zeros(tag_count, np.bool_)])

    def start_messages(self, write_segments: SegmentWriter, now: float) -> StartedMessages:
        """Write the due messages, up to the first whose site has no direct connection."""
        start = self._position
        end, direct_end = kernels.start_messages(
            self._states,
            self._sites,
            self._open_flags,
            self._queue,
            self._segments,
            self._lags_seconds,
            start,
            now,
        )
        self._position = end
        if direct_end > start:
            write_segments(self._segments[start:], self._words, direct_end - start)
        self._expiry_time = min(self._expiry_time, now + self._get_check_seconds())
        other = self._messages[direct_end - len(self._queue)] if end > direct_end else None
        return self._lags_seconds.data[start:end].cast("B"), direct_end - start, other

    def take_decisions(
        self, segments: Any, words: Any, count: int, now: float
    ) -> tuple[int, bytes]:
        """Consume the reads that need no session. Return the number of others, and the answers."""
        other_count, word_count = kernels.take_decisions(
            self._sites, self._open_flags, segments, words, count, self._decisions, now
        )
        return other_count, self._decisions[:word_count].tobytes()

    def close_requests(self, tags: Rows) -> bool:
        """Close all of `tags` and return True, or close none if one is not open."""
        flags = self._open_flags
        if not (len(tags) and tags.max() < len(flags) and flags[tags].all()):
            return False
        flags[tags] = False
        return True

    def has_open_request(self, tags: Rows) -> bool:
        return bool(self._open_flags[tags[tags < len(self._open_flags)]].any())

    def get_expiry_time(self) -> float:
        return self._expiry_time

    def take_site_frames(self, site_index: int) -> list[SentFrame]:
        """Remove and return the site's open requests."""
        index, frames = int(self._sites["last_index"][site_index]), []
        self._sites["last_index"][site_index] = -1
        while index >= self._first_index:
            if (frame := self._take_frame(index)) is not None:
                frames.append(frame)
            index = int(self._sent["previous"][index % kernels.RING_SIZE])
        return frames[::-1]

    def take_expired_frames(self, now: float) -> Iterator[tuple[int, SentFrame]]:
        """Remove and yield the open requests that may be silent or overdue, with their sites."""
        count, oldest_index, self._expiry_time = self._check_messages(now)
        for index in self._states["expired_indexes"][0, :count].tolist() if count else ():
            slot = index % kernels.RING_SIZE
            send_time, site_index, *_ = self._sent[slot].tolist()
            if (
                self._check_times[slot] == math.inf
                or self._read_unacknowledged_seconds(site_index) >= now - send_time
            ) and (frame := self._take_frame(index)) is not None:
                yield site_index, frame
        if oldest_index >= self._first_index + _MIN_DISCARD_COUNT:
            del self._messages[: oldest_index - self._first_index]
            self._first_index = oldest_index

    def _get_check_seconds(self) -> float:
        return min(self.acknowledgement_seconds, self.silence_seconds)

    def _check_messages(self, now: float) -> tuple[int, int, float]:
        return kernels.check_messages(
            self._states,
            self._sites,
            self._open_flags,
            self._get_check_seconds(),
            self.silence_seconds,
            float(now),
        )

    def _load_kernels(self) -> None:
        self.start_messages(lambda *_: None, 0.0)
        self.take_decisions(self._segments, np.frombuffer(b"", np.uint32), 0, 0.0)
        self._check_messages(0.0)

    def _take_frame(self, index: int) -> SentFrame | None:
        """Close and return the open requests of a message, if it has any."""
        _, tags, kind, frame = self._messages[index - self._first_index]
        flags = self._open_flags[tags.start : tags.stop]
        if not flags.any():
            return None
        records = np.frombuffer(frame[FRAME_HEADER.size :], f"V{REQUEST_SIZES[kind]}")[flags]
        flags[:] = False
        send_time = float(self._sent["send_time"][index % kernels.RING_SIZE])
        return SentFrame(kind, records.tobytes(), send_time, send_time + DEFAULT_TIMEOUT_SECONDS)
