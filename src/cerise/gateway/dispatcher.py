"""Batches requests to the leader and gives each exactly one answer within the deadline.

It performs no I/O of its own and takes the time as an argument. The rules for each request are in
`kernels`, whether it comes alone, in a batch or over HTTP. An acceptance passes `submit_segments`
or `submit_requests`, then `flush_requests` and `handle_responses`.
"""

import functools
import math
import secrets
import struct
from collections.abc import Callable
from typing import Any, cast

import numpy as np
from numba import boolean, float64, int64, typeof

from cerise.config.failover import derive_failover_timers
from cerise.gateway import admission
from cerise.gateway.kernels import requests, responses
from cerise.gateway.kernels.admission import SITE_REQUESTS_PER_SECOND, SUSPENSION_SECONDS
from cerise.gateway.kernels.layout import STATE_DTYPE
from cerise.gateway.metrics import ResponseStatistics
from cerise.gateway.senders import Sender, SenderTable
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME
from cerise.protocol.wire import FRAME_HEADER, REQUEST_RECORD, RESPONSE_RECORD
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome, create_sparse_array

# The shortest time between two calls of `handle_tick`.
TICK_SECONDS = 0.005
# Covers one tick and the time that an answer spends in sockets.
_DEADLINE_MARGIN_SECONDS = 0.015
# A request waits no longer for a leader, because the rest of the deadline is too short to decide.
_EARLY_DEADLINE_SHARE = 0.75
FORWARDED_SIZE = REQUEST_DTYPE.itemsize
# `limits` and the fields after it, `region_limits` and `socket_delay_seconds`.
_WINDOW_FIELDS = struct.Struct("<13d")
_WORD = np.dtype(np.uint32)


class Dispatcher:
    """The request path of one gateway."""

    def __init__(
        self, region_index: int, deadline_seconds: float, request_tick: Callable[[], None]
    ) -> None:
        """`request_tick` follows an answer that makes `get_tick_time` earlier."""
        load_kernels()
        self.receipt_seconds = derive_failover_timers(
            round(1000 * deadline_seconds)
        ).receipt_seconds
        self._states = states = _create_states(region_index, deadline_seconds)
        states["receipt_seconds"] = self.receipt_seconds
        self.window = admission.AdmissionWindow(deadline_seconds)
        self.statistics = ResponseStatistics(states)
        self.senders = SenderTable(states["senders"][0])
        # When the leader last sent anything. The owner sets it.
        self.leader_time = -math.inf
        # The admitted requests that wait for `flush_requests`.
        self.queued_count = 0
        # The owner may set `BatchTlsServer.write_segments`. What that leaves UNTOUCHED goes to the
        # senders' callbacks.
        self.write_segments: Callable[[Any, Any, int], int] = lambda _segments, _words, count: count
        self._request_tick = request_tick
        self._send: Callable[[memoryview], object] | None = None
        self._tick_time = math.inf
        self._segments, self._output_words = states["segments"][0], states["output_words"][0]
        self._window_bytes = states.view(np.uint8).data[
            cast(Any, STATE_DTYPE).fields["limits"][1] :
        ]
        self._leader_frame = states["leader_frame"][0].data.cast("B")

    @property
    def in_flight_count(self) -> int:
        """The number of admitted and unanswered requests."""
        return int(self._states["open_count"][0])

    def get_tick_time(self, now: float) -> float:
        """Return when `handle_tick` next has work, which is infinite if there is no request."""
        return max(self._tick_time, now)

    def submit_segments(self, segments: Any, words: Any, count: int, now: float) -> int:
        """Submit the reads that hold only request frames, and return the number of the others.

        A segment's owner is the index of a connection's sender.
        """
        self._copy_window()
        other_count, admitted_count, output_count, has_shed = requests.submit_segments(
            self._states, segments, words, count, now
        )
        self._finish_submission(admitted_count, output_count, has_shed, now)
        return other_count

    def submit_requests(
        self,
        sender: Sender,
        records: bytes,
        now: float,
        record_size: int = REQUEST_RECORD.size,
        *,
        is_ordered: bool = False,
    ) -> None:
        """Queue whole records for `flush_requests`, or reject them at once.

        If not all are admitted, the urgent ones may be. With `is_ordered`, the leader decides them
        in order even if one awaits a disk read.
        """
        self._copy_window()
        admitted_count, output_count, has_shed = requests.submit_records(
            self._states,
            self.senders.register_sender(sender),
            np.frombuffer(records, _WORD),
            record_size // 4,
            now,
            is_ordered,
        )
        self._finish_submission(admitted_count, output_count, has_shed, now)

    def flush_requests(self) -> None:
        """Send the queued requests. Without a leader they wait for `set_leader`."""
        self.queued_count, count = 0, MAX_REQUESTS_PER_FRAME
        while count == MAX_REQUESTS_PER_FRAME and self._send is not None:
            if count := requests.collect_requests(self._states):
                self._send(self._leader_frame[: count * FORWARDED_SIZE])

    def set_leader(self, send: Callable[[memoryview], object] | None) -> None:
        """Send every unanswered request to a new leader or connection. None holds them.

        The argument of `send` is valid only during the call.
        """
        self._send = send
        self._states["send_cursor"], self._states["has_leader"] = 0, send is not None
        self.flush_requests()

    def handle_responses(self, payload: bytes, now: float) -> None:
        """Process an ANSWERS frame from any replica."""
        if len(payload) % RESPONSE_RECORD.size:
            raise ValueError(f"an ANSWERS frame of {len(payload)} bytes has a partial record")
        output_count, count, timely_count, latency_seconds, has_repeats = (
            responses.handle_responses(
                self._states, np.frombuffer(payload, _WORD), now, self.window.congested_seconds
            )
        )
        if count:
            self._deliver_outputs(output_count)
            self.window.record_responses(count, timely_count, latency_seconds / count, now)
        if has_repeats and self._tick_time > now:
            self._tick_time = now
            self._request_tick()

    def handle_tick(self, now: float) -> None:
        """Send the receipts and repeats that are due, and answer requests at their deadline."""
        # Receipts are withheld while the leader is silent, because this gateway may be cut off.
        sends_receipts = self._send is not None and self.leader_time > now - self.receipt_seconds
        output_count, has_repeats, self._tick_time = responses.handle_tick(
            self._states, now, sends_receipts
        )
        if output_count:
            self._deliver_outputs(output_count)
        if has_repeats:
            self._tick_time = now
            while count := requests.collect_repeats(self._states, now):
                if self._send is not None:
                    self._send(self._leader_frame[: count * FORWARDED_SIZE])

    def expire_requests(self, now: float) -> None:
        """Answer every request as at its deadline, so that no later leader gets it."""
        timeout_seconds = float(self._states["timeout_seconds"][0])
        self._states["timeout_seconds"] = 0.0
        output_count, _, self._tick_time = responses.handle_tick(self._states, now, False)
        self._states["timeout_seconds"] = timeout_seconds
        if output_count:
            self._deliver_outputs(output_count)

    def _copy_window(self) -> None:
        window = self.window
        _WINDOW_FIELDS.pack_into(
            self._window_bytes,
            0,
            *window.limits,
            *window.region_limits,
            window.socket_delay_seconds,
        )

    def _finish_submission(
        self, admitted_count: int, output_count: int, has_shed: bool, now: float
    ) -> None:
        self.queued_count += admitted_count
        if admitted_count and self._tick_time == math.inf:
            self._tick_time = now + self.receipt_seconds
        if output_count:
            self.window.has_shed |= has_shed
            self._deliver_outputs(output_count)

    def _deliver_outputs(self, count: int) -> None:
        if not self.write_segments(self._segments, self._output_words, count):
            return
        # A callback may submit a request, which overwrites the outputs, so they are copied first.
        data = self._output_words.data.cast("B")
        frames = [
            (self.senders.get_sender(owner), bytes(data[offset : offset + size]))
            for _, owner, offset, size, _, outcome in self._segments[:count].tolist()
            if outcome == Outcome.UNTOUCHED
        ]
        for sender, frame in frames:
            if len(frame) > FRAME_HEADER.size:
                sender.receive_responses(frame[FRAME_HEADER.size :])
                self.senders.release_if_idle(sender)
            elif frame and sender.send_receipt is not None:
                sender.send_receipt()
            elif not frame and sender.suspend_reading is not None:
                sender.suspend_reading(SUSPENSION_SECONDS)


def _create_states(region_index: int, deadline_seconds: float) -> Any:
    states = create_sparse_array(1, STATE_DTYPE)
    timeout_seconds = max(deadline_seconds - _DEADLINE_MARGIN_SECONDS, deadline_seconds / 2)
    states["timeout_seconds"] = timeout_seconds
    states["early_seconds"] = min(deadline_seconds * _EARLY_DEADLINE_SHARE, timeout_seconds)
    states["budget_seconds"] = admission.MAX_SITE_BURST / SITE_REQUESTS_PER_SECOND
    template = create_responses(np.zeros(1, REQUEST_DTYPE), region_index, status=0, reason=0)
    states["response_template"] = template.view(_WORD)
    # A random start keeps answers to this gateway's previous process from matching.
    first_sequence = (1 << 32) + secrets.randbits(32)
    for name in ("next_sequence", "receipt_cursor", "early_cursor", "timeout_cursor"):
        states[name] = first_sequence
    return states


@functools.cache
def load_kernels() -> None:
    """Compile the dispatcher's kernels or load them from the cache, and forbid other signatures."""
    states, segments = typeof(np.zeros(0, STATE_DTYPE)), typeof(np.zeros(0, SEGMENT_DTYPE))
    words = typeof(np.frombuffer(b"", _WORD))
    for kernel, signature in (
        (requests.submit_segments, (states, segments, words, int64, float64)),
        (requests.submit_records, (states, int64, words, int64, float64, boolean)),
        (requests.collect_requests, (states,)),
        (requests.collect_repeats, (states, float64)),
        (responses.handle_responses, (states, words, float64, float64)),
        (responses.handle_tick, (states, float64, boolean)),
    ):
        cast(Any, kernel).compile(signature)
        cast(Any, kernel).disable_compile()
