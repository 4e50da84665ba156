"""Thousands of TLS connections and timers on one epoll loop, at half of asyncio's cost."""

import heapq
import itertools
import os
import select
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable

from cerise.bench.polling import PrecisePoller
from cerise.config.alliance import Node
from cerise.identity.tls import get_server_name
from cerise.transport.sockets import configure_tcp_socket

# One TLS record, so that no plaintext remains buffered after a read.
_RECEIVE_SIZE = 16_384
# Timers that are this close share a wake-up.
_TIMER_SLACK_SECONDS = 0.001


class SocketLoop:
    """Calls `handlers[descriptor](event_mask)`, and then the timers that are due."""

    def __init__(self) -> None:
        self.poller = PrecisePoller(max_event_count=4096)
        self.handlers: dict[int, Callable[[int], None]] = {}
        self._timers: list[tuple[float, int, Callable[[float], None]]] = []
        self._timer_numbers = itertools.count()

    def call_at(self, due_time: float, callback: Callable[[float], None]) -> None:
        heapq.heappush(self._timers, (due_time, next(self._timer_numbers), callback))

    def run_iteration(self, deadline: float) -> None:
        """Handle what is ready, waiting at most until the monotonic time `deadline`."""
        timers, handlers, now = self._timers, self.handlers, time.monotonic()
        if timers:
            deadline = min(deadline, timers[0][0] + _TIMER_SLACK_SECONDS)
        # A handler may close a socket and reuse its descriptor, so all are looked up first.
        events = [(handlers[key], mask) for key, mask in self.poller.poll_events(deadline - now)]
        # A timer must not find a connection silent whose data arrived before it was due.
        now = time.monotonic()
        for handle_event, mask in events:
            handle_event(mask)
        while timers and timers[0][0] <= now:
            heapq.heappop(timers)[2](now)


class TlsSocket:
    """A connection to `gateway`. A subclass implements the three `on_` methods."""

    __slots__ = ("_is_open", "_loop", "_server_name", "_socket", "_tls", "_unsent")

    def __init__(self, loop: SocketLoop, tls_context: ssl.SSLContext, gateway: Node) -> None:
        self._loop, self._tls, self._server_name = loop, tls_context, get_server_name(gateway)
        self._is_open = False
        self._unsent: deque[bytes] | None = None
        self._socket = socket.socket(socket.AF_INET6 if ":" in gateway.host else socket.AF_INET)
        self._socket.setblocking(False)
        configure_tcp_socket(self._socket)
        # The source port may be that of a killed node, which must be able to bind it again.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.connect_ex((gateway.host, gateway.port))
        loop.handlers[self._socket.fileno()] = self._handle_event
        loop.poller.epoll.register(self._socket, select.EPOLLOUT)

    def on_open(self) -> None:
        raise NotImplementedError

    def on_data(self, data: bytes) -> None:
        raise NotImplementedError

    def on_error(self, error: OSError) -> None:
        raise NotImplementedError

    def write(self, data: bytes) -> None:
        if self._unsent is not None:
            self._unsent.append(data)
        elif rest := self._send_data(data):
            self._unsent = deque([rest])
            self._loop.poller.epoll.modify(self._socket, select.EPOLLIN | select.EPOLLOUT)

    def abort(self) -> None:
        self._loop.handlers.pop(self._socket.fileno(), None)
        self._socket.close()
        self._is_open = False

    def _send_data(self, data: bytes) -> bytes:
        """Return what the socket did not take. The next read reports a failure."""
        try:
            while data:
                data = data[self._socket.send(data) :]
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            return data
        except OSError:
            pass
        return b""

    def _handle_event(self, mask: int) -> None:
        try:
            if not self._is_open:
                self._continue_handshake()
                return
            if mask & select.EPOLLOUT:
                self._flush_data()
            data = self._socket.recv(_RECEIVE_SIZE)
            if not data:
                raise ConnectionResetError("the gateway closed the connection")
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            pass
        except OSError as error:
            self.abort()
            self.on_error(error)
        else:
            self.on_data(data)

    def _continue_handshake(self) -> None:
        if code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))
        if not isinstance(self._socket, ssl.SSLSocket):
            self._loop.poller.epoll.modify(self._socket, select.EPOLLIN)
            self._socket = self._tls.wrap_socket(
                self._socket, server_hostname=self._server_name, do_handshake_on_connect=False
            )
        self._socket.do_handshake()
        self._is_open = True
        self.on_open()

    def _flush_data(self) -> None:
        while self._unsent:
            if rest := self._send_data(self._unsent.popleft()):
                self._unsent.appendleft(rest)
                return
        self._unsent = None
        self._loop.poller.epoll.modify(self._socket, select.EPOLLIN)
