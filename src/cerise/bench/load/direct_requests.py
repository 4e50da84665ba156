"""The requests that a generator sends, holds or rejects without their site's session.

Thousands of sessions do not fit in the processor's cache, and most requests need none: they get
one decision on a healthy connection, or meet a pause that the session has already started. Any
other request is handed over to its session (journal/generator-cost.md).
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, cast

import numpy as np
from numba import float64, int64, typeof

from cerise.bench.load import direct_kernels as kernels
from cerise.bench.load import direct_layout as layout
from cerise.bench.load.exchange_log import RESPONSE_SIZE, ExchangeLog
from cerise.bench.load.record import Origin, Rows
from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS
from cerise.client.link import SentFrame
from cerise.client.throttle import Throttle
from cerise.native.buffers import create_sparse_array
from cerise.protocol.codes import Kind
from cerise.protocol.overload import KIND_OFFSET
from cerise.protocol.wire import MAX_RECORDS_PER_FRAME, SiteFrame
from cerise.transport.batch.segments import NO_DESCRIPTOR, SEGMENT_DTYPE

SegmentWriter = Callable[[Any, Any, int], None]
_REQUESTS, _FLEXIBLE_REQUESTS = SiteFrame.REQUESTS.value, SiteFrame.FLEXIBLE_REQUESTS.value
_ACKNOWLEDGE = Kind.ACKNOWLEDGE_REVOCATION.value
_GATEWAY, _RESULT = Origin.GATEWAY.value, Origin.RESULT.value


class DirectRequests:
    """A request is open from its direct message's start until the answer or the handover."""

    def __init__(
        self,
        log: ExchangeLog,
        careless_flags: Sequence[bool],
        read_unacknowledged_seconds: Callable[[int], float] = lambda _: 0.0,
        receive_revocations: Callable[[int, bytes, float], None] = lambda *_: None,
    ) -> None:
        """`careless_flags` has one element for each site.

        `read_unacknowledged_seconds` takes a site's index, and asks its direct connection.
        `receive_revocations` takes a descriptor, the payload of a REVOCATIONS frame and the time.
        """
        self._log = log
        self._read_unacknowledged_seconds = read_unacknowledged_seconds
        self._receive_revocations = receive_revocations
        # The number of requests that have ended without a session.
        self.result_count = 0
        self.write_count = 0
        # A session must know of a request by the time that its connection can count as silent.
        self.silence_seconds = math.inf
        # The same if TCP has not acknowledged the request.
        self.acknowledgement_seconds = math.inf
        sites = self._sites = np.zeros(len(careless_flags), layout.SITE_DTYPE)
        sites["descriptor"], sites["last_index"], sites["segment_index"] = NO_DESCRIPTOR, -1, -1
        sites["is_careless"] = careless_flags
        # By site index. SITE_DTYPE describes them.
        self.receive_times: Any = sites["receive_time"].data
        self.descriptors: Any = sites["descriptor"].data
        self.message_counts: Any = sites["message_count"].data
        self._pause_end_times: Any = sites["pause_end_time"].data
        self._lookup_pause_end_times: Any = sites["lookup_pause_end_time"].data
        self._rejections = sites["rejection"]
        states = self._states = create_sparse_array(1, layout.STATE_DTYPE)
        self._segments, self._output_words = states["segments"][0], states["output_words"][0]
        self._output, self._results, self._failures = (
            states[name][0].data for name in ("output_words", "result_words", "failure_words")
        )
        self._revocations = states["revocations"][0]
        self._deferred_counts = states["deferred_count"].data
        self._deferred_times = states["deferred"]["due_time"][0].data
        self._sent, self._check_times = states["messages"][0], states["check_times"][0].data
        self._tags = np.zeros(0, layout.TAG_DTYPE)
        self._send_times: Any = self._tags["send_time"].data
        self._expiry_time = math.inf
        self.queue_messages(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.int64))
        self._load_kernels()

    @property
    def is_queue_empty(self) -> bool:
        return self._position == len(self._queue)

    @property
    def frame_count(self) -> int:
        return int(self._states["next_index"][0])

    def get_due_time(self) -> float:
        """Return when the next queued or deferred message is due, or infinity if there is none."""
        due_time: float = self._due_times[self._position]
        return min(due_time, self._deferred_times[0]) if self._deferred_counts[0] else due_time

    def get_expiry_time(self) -> float:
        return self._expiry_time

    def queue_messages(self, site_indexes: Rows, first_tags: Rows, counts: Rows) -> None:
        """Follow the queued messages, which must all have started, with these logged ones."""
        queue = self._queue = np.zeros(len(first_tags), layout.QUEUED_DTYPE)
        queue["site_index"], queue["tag"], queue["count"] = site_indexes, first_tags, counts
        queue["due_time"] = self._log.requests["time"][first_tags]
        self._due_times: Any = np.append(queue["due_time"], math.inf).data
        self._states["position"] = self._position = 0
        self._grow_tags()

    def add_message(self, site_index: int, tags: range, now: float) -> None:
        """Make an unscheduled message with these logged requests due."""
        self._grow_tags()
        kernels.defer_message(self._states, now, site_index, tags.start, len(tags))

    def copy_pause(self, site_index: int, throttle: Throttle) -> None:
        """Apply the pause of the site's session to its direct messages."""
        if throttle.lookup_pause_end_time > 0 and (
            throttle.pause_end_time != self._pause_end_times[site_index]
            or throttle.lookup_pause_end_time != self._lookup_pause_end_times[site_index]
        ):
            self._pause_end_times[site_index] = throttle.pause_end_time
            self._lookup_pause_end_times[site_index] = throttle.lookup_pause_end_time
            self._rejections[site_index] = np.frombuffer(throttle.rejection, np.uint32)

    def start_messages(self, write_segments: SegmentWriter, now: float) -> list[tuple[int, range]]:
        """Start some of the due messages. Return the site and tags of those that need a session."""
        log = self._log
        self._position, segment_count, word_count, other_count = kernels.start_messages(
            self._states, self._sites, log.requests, log.request_words, self._tags, self._queue, now
        )
        if segment_count:
            write_segments(self._segments, self._output_words, segment_count)
            self.write_count += segment_count
            self._expiry_time = min(self._expiry_time, now + self._get_check_seconds())
        if word_count:
            self._log_results(word_count, now, _RESULT)
        if not other_count:
            return []
        others = self._states["others"][0, :other_count].tolist()
        return [(site_index, range(tag, tag + count)) for _, site_index, tag, count in others]

    def take_responses(self, segments: Any, words: Any, count: int, now: float) -> int:
        """Consume and log the reads that need no session. Return the number of the others."""
        counts = kernels.take_responses(
            self._states, self._sites, self._log.requests, self._tags, segments, words, count, now
        )
        other_count, result_word_count, failure_word_count, revocation_count = counts
        if failure_word_count:
            self._log.append_responses(self._failures[:failure_word_count], now, _GATEWAY)
        if result_word_count:
            self._log_results(result_word_count, now, _GATEWAY | _RESULT)
        if revocation_count:
            for descriptor, _, start, size, _, _ in self._revocations[:revocation_count].tolist():
                self._receive_revocations(descriptor, words[start : start + size].tobytes(), now)
        return other_count

    def repeat_rejected(self, site_index: int, responses: bytes, now: float) -> bytes:
        """Repeat the `overloaded` results of a careless site's session, and return the others."""
        words = np.frombuffer(responses, np.uint32)
        word_count = kernels.repeat_rejected(
            self._states, site_index, self._log.requests, self._tags, words, now
        )
        return bytes(self._results[:word_count])

    def create_frame(self, tags: Sequence[int], send_time: float) -> SentFrame:
        """Return a frame of these logged requests. Acknowledgements have no timeout."""
        is_flexible, word_count = kernels.encode_requests(
            self._states, self._log.request_words, np.array(tags, np.int64)
        )
        records = self._output[:word_count].tobytes()
        is_endless = records[KIND_OFFSET] == _ACKNOWLEDGE
        deadline = math.inf if is_endless else send_time + DEFAULT_TIMEOUT_SECONDS
        kind = _FLEXIBLE_REQUESTS if is_flexible else _REQUESTS
        return SentFrame(kind, records, send_time, deadline)

    def take_frames(self, tags: Iterable[int]) -> list[SentFrame]:
        """Close and return those of these requests that are open."""
        send_times, kinds = self._send_times, self._log.requests["kind"]
        # A frame has one timeout, so acknowledgements get their own.
        groups: dict[tuple[float, bool], list[int]] = {}
        for tag in tags:
            if tag < len(send_times) and (send_time := send_times[tag]) != layout.CLOSED:
                send_times[tag] = layout.CLOSED
                groups.setdefault((send_time, kinds.item(tag) == _ACKNOWLEDGE), []).append(tag)
        return [
            self.create_frame(group[start : start + MAX_RECORDS_PER_FRAME], send_time)
            for (send_time, _), group in groups.items()
            for start in range(0, len(group), MAX_RECORDS_PER_FRAME)
        ]

    def take_site_frames(self, site_index: int) -> list[SentFrame]:
        """Close and return the site's open requests."""
        count = kernels.list_site_messages(self._states, self._sites, self._tags, site_index)
        indexes = self._states["listed_indexes"][0, :count].tolist() if count else []
        return [frame for index in indexes[::-1] for frame in self._take_message(index)]

    def take_expired_frames(self, now: float) -> Iterator[tuple[int, list[SentFrame]]]:
        """Close and yield the open requests that may be silent or overdue, with their sites."""
        if now < self._expiry_time:
            return
        count, self._expiry_time = self._check_messages(now)
        for index in self._states["listed_indexes"][0, :count].tolist() if count else ():
            slot = index & layout.RING_MASK
            send_time, site_index, *_ = self._sent[slot].tolist()
            if (
                self._check_times[slot] == math.inf
                or self._read_unacknowledged_seconds(site_index) >= now - send_time
            ) and (frames := self._take_message(index)):
                yield site_index, frames

    def _grow_tags(self) -> None:
        if len(self._tags) < len(self._log.requests):
            tags = create_sparse_array(len(self._log.requests), layout.TAG_DTYPE)
            tags[: len(self._tags)] = self._tags
            self._tags, self._send_times = tags, tags["send_time"].data

    def _log_results(self, word_count: int, now: float, origin: int) -> None:
        self.result_count += 4 * word_count // RESPONSE_SIZE
        self._log.append_responses(self._results[:word_count], now, origin)

    def _get_check_seconds(self) -> float:
        return min(self.acknowledgement_seconds, self.silence_seconds)

    def _check_messages(self, now: float) -> tuple[int, float]:
        return kernels.check_messages(
            self._states,
            self._sites,
            self._tags,
            self._get_check_seconds(),
            self.silence_seconds,
            float(now),
        )

    def _load_kernels(self) -> None:
        self.start_messages(lambda *_: None, 0.0)
        self.take_responses(np.zeros(0, SEGMENT_DTYPE), np.frombuffer(b"", np.uint32), 0, 0.0)
        self.create_frame([0], 0.0)
        signature = typeof(self._states), float64, int64, int64, int64
        cast(Any, kernels.defer_message).compile(signature)
        self._check_messages(0.0)
        self.repeat_rejected(0, b"", 0.0)
        if len(self._sites):
            self.take_site_frames(0)

    def _take_message(self, index: int) -> list[SentFrame]:
        send_time, _, first_tag, count, *_ = self._sent[index & layout.RING_MASK].tolist()
        tags = range(first_tag, first_tag + count)
        return self.take_frames(tag for tag in tags if self._send_times[tag] == send_time)
