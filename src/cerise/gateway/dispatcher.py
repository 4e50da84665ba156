"""Batches requests to the leader and gives each exactly one answer within the deadline.

It performs no I/O of its own and takes the time as an argument. The rules for each request are in
`kernels`, whether it comes alone, in a batch or over HTTP. The engine calls them through
`kernels.stages`, and this class does for what Python has parsed.
"""

import functools
import math
import secrets
from collections.abc import Callable
from typing import Any, cast

import numpy as np
from numba import boolean, float64, int64, typeof

from cerise.config.failover import derive_failover_timers
from cerise.gateway.kernels import admission, forwarding, outputs, requests, responses, window
from cerise.gateway.kernels.layout import MAX_ANNOUNCEMENT_SIZE, NO_LEADER, STATE_DTYPE
from cerise.gateway.metrics import ResponseStatistics
from cerise.gateway.senders import Sender, SenderTable
from cerise.native.buffers import copy_to_array, create_sparse_array
from cerise.native.frames import FrameQueue, create_frame_queue
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.wire import FRAME_HEADER, REQUEST_RECORD, RESPONSE_RECORD
from cerise.transport.batch.segments import Outcome

# The requests that a site may execute beyond `kernels.admission.SITE_REQUESTS_PER_SECOND`.
MAX_SITE_BURST = 1_000_000
# Covers one tick and the time that an answer spends in sockets.
_DEADLINE_MARGIN_SECONDS = 0.015
# A request waits no longer for a leader, because the rest of the deadline is too short to decide.
_EARLY_DEADLINE_SHARE = 0.75
# The time between small frames grows with the region's gateways, which bounds their joint rate.
_FLUSH_INTERVAL_SECONDS_PER_GATEWAY = 0.00025
_MIN_FLUSH_INTERVAL_SECONDS = 0.0005
_MAX_FLUSH_INTERVAL_SECONDS = 0.004
# How long an answer may wait for others to the same site. It is within the deadline's margin.
_MAX_COALESCING_SECONDS = 0.008
_COALESCING_DEADLINE_SHARE = 0.04
# If that saves too few writes, it may wait for the site's next answers until this age.
_MAX_DEFERRAL_AGE_SECONDS = 0.1
_DEFERRAL_DEADLINE_SHARE = 0.5
# How often Python reads the region's time from the leader's announcements.
_ANNOUNCEMENT_SECONDS = 0.25
_WORD = np.dtype(np.uint32)


class Dispatcher:
    """The request path of one gateway. Its frames for the leader go to `frames`."""

    def __init__(self, region_index: int, deadline_seconds: float, frames: FrameQueue) -> None:
        load_kernels()
        self.frames = frames
        self.states = _create_states(region_index, deadline_seconds)
        self.state: Any = self.states.view(np.recarray)[0]
        self.window: window.Window = self.states["window"].view(np.recarray)[0]
        window.initialize_window(self.window, deadline_seconds)
        self.set_gateway_count(1)
        self._revocation_sizes = self.states["revocation_size"]
        self.statistics = ResponseStatistics(self.states)
        self.senders = SenderTable(self.states["senders"][0])
        self.segments, self.output_words = (
            self.states["segments"][0],
            self.states["output_words"][0],
        )
        # The owner may set `BatchTlsServer.write_segments`. What that leaves UNTOUCHED goes to the
        # senders' callbacks.
        self.write_segments: Callable[[Any, Any, int], int] = lambda _segments, _words, count: count

    @property
    def in_flight_count(self) -> int:
        """The number of admitted and unanswered requests."""
        return int(self.state.open_count)

    @property
    def admission_limit(self) -> float:
        """The `in_flight_count` above which the heaviest operator's reservations are rejected."""
        return float(self.window.limits[window.RESERVATION_PRIORITY, 0])

    def set_gateway_count(self, gateway_count: int) -> None:
        """Take this gateway's share of the region's headroom and of the leader's frames."""
        window.set_gateway_count(self.window, gateway_count)
        self.state.flush_interval_seconds = min(
            max(gateway_count * _FLUSH_INTERVAL_SECONDS_PER_GATEWAY, _MIN_FLUSH_INTERVAL_SECONDS),
            _MAX_FLUSH_INTERVAL_SECONDS,
        )

    def should_return_probe(self, asks_for_capacity: bool, now: float) -> bool:
        """Return whether to return a site's PING or CAPACITY frame."""
        return admission.should_return_probe(self.states, asks_for_capacity, now)

    def submit_requests(
        self,
        sender: Sender,
        records: bytes,
        now: float,
        record_size: int = REQUEST_RECORD.size,
        *,
        is_ordered: bool = False,
        follows_earlier: bool = False,
    ) -> None:
        """Queue whole records for the next step, or reject them at once.

        If not all are admitted, the urgent ones may be. With `is_ordered`, the leader decides them
        in order even if one awaits a disk read, and with `follows_earlier` also after the site's
        earlier requests.
        """
        index, words = (
            self.senders.register_sender(sender),
            np.frombuffer(bytearray(records), _WORD),
        )
        requests.submit_records(
            self.states, index, words, record_size // 4, now, is_ordered, follows_earlier
        )
        self.deliver_outputs()

    def set_leader(self, destination: int | None) -> None:
        """Send every unanswered request to a new leader or connection. None holds them."""
        state = self.state
        state.leader_destination = NO_LEADER if destination is None else destination
        state.leader_number += 1
        state.send_cursor = 0
        forwarding.forward_requests(self.states, self.frames)

    def record_failover(self, now: float) -> None:
        """Admit more for a moment, because a new leader has announced itself."""
        window.record_failover(self.window, now)

    def record_announcement(self, payload: bytes, time_ms: int, now: float) -> None:
        """Take the leader's LEADERSHIP frame. Kernels take its repetitions for a while."""
        state = self.state
        state.leader_time = state.announcement_end_time = now
        if time_ms >> 32 and len(payload) <= MAX_ANNOUNCEMENT_SIZE:
            state.announcement[: len(payload)] = np.frombuffer(payload, np.uint8)
            state.announcement_size = len(payload)
            state.announcement_end_time = now + _ANNOUNCEMENT_SECONDS

    def handle_responses(self, payload: bytes, source: int, now: float) -> None:
        """Process an ANSWERS frame from the replica whose destination is `source`."""
        if len(payload) % RESPONSE_RECORD.size:
            raise ValueError(f"an ANSWERS frame of {len(payload)} bytes has a partial record")
        responses.handle_responses(self.states, copy_to_array(payload).view(_WORD), source, now)
        self.deliver_outputs()

    def take_revocations(self) -> bytes:
        """Return the records of the REVOCATIONS frames that kernels have collected."""
        if not (size := self._revocation_sizes[0]):
            return b""
        self._revocation_sizes[0] = 0
        return bytes(self.states["revocation_bytes"][0, :size])

    def expire_requests(self, now: float) -> None:
        """Answer every request as at its deadline, so that no later leader gets it."""
        state = self.state
        timeout_seconds, state.timeout_seconds = state.timeout_seconds, 0.0
        responses.handle_deadlines(self.states, now)
        state.timeout_seconds = timeout_seconds
        self.deliver_outputs()

    def deliver_outputs(self) -> None:
        """Send the kernels' pending answers and other frames to their senders."""
        count = outputs.collect_outputs(self.states)
        if count and self.write_segments(self.segments, self.output_words, count):
            self.deliver_untouched_segments(count)

    def deliver_untouched_segments(self, count: int) -> None:
        """Pass those of the first `count` segments that no kernel has written to the callbacks."""
        # A callback may submit a request, which overwrites the outputs, so they are copied first.
        data = self.output_words.data.cast("B")
        frames = [
            (self.senders.get_sender(owner), bytes(data[offset : offset + size]))
            for _, owner, offset, size, _, outcome in self.segments[:count].tolist()
            if outcome == Outcome.UNTOUCHED
        ]
        for sender, frame in frames:
            if len(frame) > FRAME_HEADER.size:
                sender.receive_responses(frame[FRAME_HEADER.size :])
                self.senders.release_if_idle(sender)
            elif frame and sender.send_empty_frame is not None:
                sender.send_empty_frame(frame)
            elif not frame and sender.suspend_reading is not None:
                sender.suspend_reading(admission.SUSPENSION_SECONDS)


def _create_states(region_index: int, deadline_seconds: float) -> Any:
    states = create_sparse_array(1, STATE_DTYPE)
    timeout_seconds = max(deadline_seconds - _DEADLINE_MARGIN_SECONDS, deadline_seconds / 2)
    states["timeout_seconds"] = timeout_seconds
    states["early_seconds"] = min(deadline_seconds * _EARLY_DEADLINE_SHARE, timeout_seconds)
    states["max_coalescing_seconds"] = min(
        deadline_seconds * _COALESCING_DEADLINE_SHARE, _MAX_COALESCING_SECONDS
    )
    states["max_deferral_age_seconds"] = min(
        deadline_seconds * _DEFERRAL_DEADLINE_SHARE, _MAX_DEFERRAL_AGE_SECONDS
    )
    timers = derive_failover_timers(round(1000 * deadline_seconds))
    states["receipt_seconds"] = timers.receipt_seconds
    states["budget_seconds"] = MAX_SITE_BURST / admission.SITE_REQUESTS_PER_SECOND
    states["leader_destination"], states["leader_time"] = NO_LEADER, -math.inf
    states["tick_time"] = states["revocation_time"] = math.inf
    template = create_responses(np.zeros(1, REQUEST_DTYPE), region_index, status=0, reason=0)
    states["response_template"] = template.view(_WORD)
    # A random start keeps answers to this gateway's previous process from matching.
    first_sequence = (1 << 32) + secrets.randbits(32)
    for name in ("next_sequence", "receipt_cursor", "early_cursor", "timeout_cursor"):
        states[name] = first_sequence
    return states


@functools.cache
def load_kernels() -> None:
    """Compile the kernels that a Dispatcher calls, or load them from the cache."""
    states, words = typeof(np.zeros(0, STATE_DTYPE)), typeof(np.zeros(0, _WORD))
    window_type, frames = typeof(np.zeros(1, window.WINDOW_DTYPE)[0]), typeof(create_frame_queue(1))
    for kernel, signature in (
        (window.initialize_window, (window_type, float64)),
        (window.record_failover, (window_type, float64)),
        (window.set_gateway_count, (window_type, int64)),
        (admission.should_return_probe, (states, boolean, float64)),
        (requests.submit_records, (states, int64, words, int64, float64, boolean, boolean)),
        (forwarding.forward_requests, (states, frames)),
        (responses.handle_responses, (states, words, int64, float64)),
        (responses.handle_deadlines, (states, float64)),
        (outputs.collect_outputs, (states,)),
    ):
        cast(Any, kernel).compile(signature)
