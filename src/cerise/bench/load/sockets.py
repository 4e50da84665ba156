"""Thousands of TLS connections and timers on one epoll loop."""

import contextlib
import heapq
import math
import select
import socket
import time
from collections.abc import Callable
from typing import Any

from cerise.config.alliance import Node
from cerise.identity.tls import get_server_name
from cerise.transport.batch.openssl import Context
from cerise.transport.batch.segments import Outcome, SegmentConsumer
from cerise.transport.batch.table import NativeTlsStream, StreamTable
from cerise.transport.sockets import read_unacknowledged_seconds

# Waking up costs more than a message, so each iteration handles what this period has gathered.
# It delays a send and an answer by half of it each, on average, which counts as latency.
_ITERATION_SECONDS = 0.0005
_TIMER_SLOTS_PER_SECOND = 1000
_MAX_POLL_COUNT = 16


class SocketLoop:
    """Offers reads to `consume_segments` and then to their sockets, and runs the due timers."""

    def __init__(self, consume_segments: SegmentConsumer) -> None:
        self.epoll = select.epoll()
        self.table = StreamTable(self.epoll)
        self.sockets: dict[int, TlsSocket] = {}
        # For the other descriptors in `epoll`.
        self.handlers: dict[int, Callable[[], None]] = {}
        self._consume_segments = consume_segments
        # By the end of a slot, in slots. `_timer_slots` is a heap of the keys.
        self._timers: dict[int, list[Callable[[float], None]]] = {}
        self._timer_slots: list[int] = []
        self.poll_time = 0.0

    def call_at(self, due_time: float, callback: Callable[[float], None]) -> None:
        """Call `callback(now)` at most one slot after `due_time`, or never if that is infinite."""
        if due_time == math.inf:
            return
        slot = int(due_time * _TIMER_SLOTS_PER_SECOND) + 1
        if (callbacks := self._timers.get(slot)) is None:
            callbacks = self._timers[slot] = []
            heapq.heappush(self._timer_slots, slot)
        callbacks.append(callback)

    def run_iteration(self, deadline: float) -> None:
        """Handle what is ready, waiting at most one iteration past the monotonic `deadline`."""
        slots, now = self._timer_slots, time.monotonic()
        if slots:
            deadline = min(deadline, slots[0] / _TIMER_SLOTS_PER_SECOND)
        if (pause_seconds := self.poll_time + _ITERATION_SECONDS - now) > 0:
            time.sleep(pause_seconds)
            now += pause_seconds
        # epoll rounds its timeout up to a millisecond.
        if (timeout_seconds := deadline - now - 0.001) > 0:
            self.epoll.poll(timeout_seconds, 1)
        # A timer must not find a connection silent whose data arrived before it was due.
        self.poll_time = now = time.monotonic()
        for _ in range(_MAX_POLL_COUNT):
            if self._read_sockets() < len(self.table.segments):
                break
        while slots and slots[0] <= now * _TIMER_SLOTS_PER_SECOND:
            for callback in self._timers.pop(heapq.heappop(slots)):
                callback(now)

    def write_segments(self, segments: Any, words: Any, count: int) -> None:
        """Write the first `count` of `segments`, whose descriptors are those of open sockets."""
        if not self.table.write_streams(segments, words, count):
            return
        for descriptor, _, offset, size, _, outcome in segments[:count].tolist():
            if outcome == Outcome.PARTIALLY_SENT:
                self.sockets[descriptor].finish_write()
            elif outcome == Outcome.UNTOUCHED and descriptor in self.sockets:
                data = words.data.cast("B")[offset : offset + size]
                TlsSocket.write(self.sockets[descriptor], data)

    def _read_sockets(self) -> int:
        table = self.table
        if not (count := table.read_streams()):
            return 0
        other_count = self._consume_segments(table.segments, table.words, count, time.monotonic())
        # A handler may close a socket and reuse its descriptor, so all are looked up first.
        segments = table.segments[:other_count].tolist() if other_count else ()
        for each, (descriptor, _, offset, size, _, outcome) in [
            (self.sockets.get(segment[0]), segment) for segment in segments
        ]:
            if each is None:
                self.handlers[descriptor]()
            elif not each.is_closed:
                each.handle_read(bytes(table.data[offset : offset + size]), outcome)
        return count


class TlsSocket:
    """A connection to `gateway`. A subclass implements the three `on_` methods."""

    __slots__ = ("_is_open", "_loop", "_stream", "descriptor", "is_closed")

    def __init__(self, loop: SocketLoop, tls_context: Context, gateway: Node) -> None:
        tcp_socket = socket.socket(socket.AF_INET6 if ":" in gateway.host else socket.AF_INET)
        self._loop, self._is_open, self.is_closed = loop, False, False
        self._stream = NativeTlsStream(tcp_socket, tls_context, get_server_name(gateway))
        self.descriptor = tcp_socket.fileno()
        # The source port may be that of a killed node, which must be able to bind it again.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        tcp_socket.connect_ex((gateway.host, gateway.port))
        loop.sockets[self.descriptor] = self
        loop.epoll.register(tcp_socket, select.EPOLLOUT)

    def on_open(self) -> None:
        raise NotImplementedError

    def on_data(self, data: bytes) -> None:
        raise NotImplementedError

    def on_error(self, error: Exception) -> None:
        raise NotImplementedError

    def write(self, data: bytes | memoryview) -> None:
        # The next read reports a failure.
        with contextlib.suppress(OSError):
            self._stream.write(data)
        if self._stream.unsent_byte_count:
            self._update_event_mask()

    def finish_write(self) -> None:
        """Buffer the rest of a PARTIALLY_SENT segment."""
        with contextlib.suppress(OSError):
            self._stream.queue_ciphertext()
        self._update_event_mask()

    def set_owner(self, owner: int) -> None:
        if not self.is_closed:
            self._loop.table.set_owner(self.descriptor, owner)

    def abort(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self._loop.table.remove_stream(self.descriptor)
            del self._loop.sockets[self.descriptor]
            self._stream.socket.close()

    def read_unacknowledged_seconds(self) -> float:
        return read_unacknowledged_seconds(self._stream.socket)

    def handle_read(self, data: bytes, outcome: int) -> None:
        """Take the plaintext that a kernel has read, or serve the socket if it is UNTOUCHED."""
        error: Exception | None = None
        if outcome == Outcome.UNTOUCHED:
            try:
                data = self._serve_socket()
            except (OSError, EOFError) as cause:
                error = cause
        elif outcome == Outcome.ENDED:
            error = EOFError("the gateway closed the connection")
        if data:
            self.on_data(data)
        if error is not None and not self.is_closed:
            self.abort()
            self.on_error(error)

    def _serve_socket(self) -> bytes:
        stream = self._stream
        stream.receive_ciphertext()
        stream.flush()
        if not self._is_open and stream.advance_handshake():
            self._is_open = True
            self._loop.table.add_stream(stream)
            self.on_open()
        self._update_event_mask()
        return stream.decrypt_received() if self._is_open and not self.is_closed else b""

    def _update_event_mask(self) -> None:
        if not self.is_closed:
            output_mask = select.EPOLLOUT if self._stream.unsent_byte_count else 0
            self._loop.epoll.modify(self.descriptor, select.EPOLLIN | output_mask)
            self._loop.table.update_output_state(self.descriptor)
