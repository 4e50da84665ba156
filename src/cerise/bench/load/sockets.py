"""Thousands of TLS connections and timers on one epoll loop."""

import contextlib
import heapq
import math
import select
import socket
import ssl
import time
from collections.abc import Callable

from cerise.config.alliance import Node
from cerise.identity.tls import get_server_name
from cerise.transport.sockets import configure_tcp_socket, read_unacknowledged_seconds

_RECEIVE_SIZE = 65_536
_READABLE = select.EPOLLIN
_RECORD_SIZE = 16_384
# Waking up costs more than a message, so each iteration handles what this period has gathered.
# It delays a send and an answer by half of it each, on average, which counts as latency.
_ITERATION_SECONDS = 0.0005
_TIMER_SLOTS_PER_SECOND = 1000
_MAX_EVENT_COUNT = 4096


class SocketLoop:
    """Calls `handlers[descriptor](event_mask)`, and then the timers that are due."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self.handlers: dict[int, Callable[[int], None]] = {}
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
        slots, handlers, now = self._timer_slots, self.handlers, time.monotonic()
        if slots:
            deadline = min(deadline, slots[0] / _TIMER_SLOTS_PER_SECOND)
        if (pause_seconds := self.poll_time + _ITERATION_SECONDS - now) > 0:
            time.sleep(pause_seconds)
            now += pause_seconds
        # epoll rounds its timeout up to a millisecond.
        ready = self.epoll.poll(max(deadline - now - 0.001, 0), _MAX_EVENT_COUNT)
        # A timer must not find a connection silent whose data arrived before it was due.
        self.poll_time = now = time.monotonic()
        # A handler may close a socket and reuse its descriptor, so all are looked up first.
        for handle_event, mask in [(handlers[key], mask) for key, mask in ready]:
            handle_event(mask)
        while slots and slots[0] <= now * _TIMER_SLOTS_PER_SECOND:
            for callback in self._timers.pop(heapq.heappop(slots)):
                callback(now)


class TlsSocket:
    """A connection to `gateway`. A subclass implements the three `on_` methods."""

    __slots__ = ("_incoming", "_is_open", "_loop", "_outgoing", "_socket", "_tls", "_unsent")

    def __init__(self, loop: SocketLoop, tls_context: ssl.SSLContext, gateway: Node) -> None:
        self._loop, self._is_open, self._unsent = loop, False, bytearray()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = tls_context.wrap_bio(
            self._incoming, self._outgoing, False, get_server_name(gateway)
        )
        self._socket = socket.socket(socket.AF_INET6 if ":" in gateway.host else socket.AF_INET)
        self._socket.setblocking(False)
        configure_tcp_socket(self._socket)
        # The source port may be that of a killed node, which must be able to bind it again.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.connect_ex((gateway.host, gateway.port))
        loop.handlers[self._socket.fileno()] = self._handle_event
        loop.epoll.register(self._socket, select.EPOLLOUT)

    def on_open(self) -> None:
        raise NotImplementedError

    def on_data(self, data: bytes) -> None:
        raise NotImplementedError

    def on_error(self, error: OSError) -> None:
        raise NotImplementedError

    def write(self, data: bytes) -> None:
        self._tls.write(data)
        self._send_output()

    def abort(self) -> None:
        self._loop.handlers.pop(self._socket.fileno(), None)
        self._socket.close()

    def read_unacknowledged_seconds(self) -> float:
        return read_unacknowledged_seconds(self._socket)

    def _send_output(self) -> None:
        data = self._outgoing.read()
        if not self._unsent:
            if not (data := data[self._send_data(data) :]):
                return
            self._loop.epoll.modify(self._socket, select.EPOLLIN | select.EPOLLOUT)
        self._unsent += data

    def _send_data(self, data: bytes | bytearray) -> int:
        try:
            return self._socket.send(data)
        except BlockingIOError:
            return 0
        except OSError:
            # The next read reports the failure.
            return len(data)

    def _handle_event(self, mask: int) -> None:
        plaintext = b""
        try:
            if (
                mask != _READABLE
                and mask & (select.EPOLLOUT | select.EPOLLERR) == select.EPOLLOUT
                and self._socket.fileno() >= 0
            ):
                del self._unsent[: self._send_data(self._unsent)]
                if not self._unsent:
                    self._loop.epoll.modify(self._socket, select.EPOLLIN)
                if not self._is_open:
                    self._continue_handshake()
            if not self._incoming.write(self._socket.recv(_RECEIVE_SIZE)):
                raise ConnectionResetError("the gateway refused or closed the connection")
            if not self._is_open:
                self._continue_handshake()
            while self._is_open and self._incoming.pending:
                plaintext += self._tls.read(_RECORD_SIZE)
        except (BlockingIOError, ssl.SSLWantReadError):
            pass
        except OSError as error:
            self.abort()
            self.on_error(error)
            return
        if plaintext:
            self.on_data(plaintext)

    def _continue_handshake(self) -> None:
        with contextlib.suppress(ssl.SSLWantReadError):
            self._tls.do_handshake()
            self._is_open = True
        self._send_output()
        if self._is_open:
            self.on_open()
