"""A TCP proxy process that adds a constant delay and can hold traffic back, like a partition.

It reads a ProxyPlan, replies with one listening port for each route, and then reads and
confirms ProxyUpdates.
"""

import gc
import select
import socket
import sys
import time
from collections import deque

import msgspec

from cerise.bench.polling import PrecisePoller
from cerise.bench.workers import receive_from_parent, send_to_parent
from cerise.config.alliance import LOOPBACK_HOST
from cerise.transport.sockets import configure_tcp_socket

RegionPair = tuple[int, int]

_RECEIVE_SIZE = 256 * 1024
# The TCP window of the simulated path: 1 GB/s at a one-way delay of 15 ms.
_MAX_QUEUED_BYTES = 16 * 2**20


class ProxyRoute(msgspec.Struct, frozen=True):
    """Connections from `source_region` to one node in `target_region`."""

    source_region: int
    target_region: int
    host: str
    port: int


class ProxyPlan(msgspec.Struct, frozen=True):
    one_way_delay_seconds: float
    routes: list[ProxyRoute]


class ProxyUpdate(msgspec.Struct, frozen=True):
    # (sending region, receiving region)
    blocked_pairs: set[RegionPair]
    # Replaces the `port` of the routes to a `target_region`.
    port_by_target: dict[int, int]


class _Endpoint:
    """One socket of a proxied connection, with the data on its way to that socket."""

    __slots__ = ("due_chunks", "event_mask", "is_at_end", "other", "pair", "queued_size", "socket")
    other: "_Endpoint"

    def __init__(self, tcp_socket: socket.socket, pair: RegionPair) -> None:
        tcp_socket.setblocking(False)
        configure_tcp_socket(tcp_socket)
        self.socket = tcp_socket
        self.pair = pair
        # An empty chunk closes the connection.
        self.due_chunks: deque[bytes] = deque()
        self.queued_size = 0
        self.is_at_end = False
        self.event_mask = 0


class DelayProxy:
    """Forwards every route in one thread. The delay is constant, so one queue orders all data."""

    def __init__(self, plan: ProxyPlan) -> None:
        self._poller = PrecisePoller()
        self._delay_seconds = plan.one_way_delay_seconds
        self._blocked_pairs: set[RegionPair] = set()
        self._port_by_target: dict[int, int] = {}
        self._delayed_chunks: deque[tuple[float, _Endpoint, bytes]] = deque()
        self._endpoints: dict[int, _Endpoint] = {}
        self._listeners: dict[int, tuple[socket.socket, ProxyRoute]] = {}
        for route in plan.routes:
            listener = socket.create_server((LOOPBACK_HOST, 0), backlog=1024)
            self._listeners[listener.fileno()] = (listener, route)
            self._poller.epoll.register(listener, select.EPOLLIN)
        self._poller.epoll.register(sys.stdin.fileno(), select.EPOLLIN)

    def list_ports(self) -> list[int]:
        return [listener.getsockname()[1] for listener, _ in self._listeners.values()]

    def run_forever(self) -> None:
        delayed_chunks = self._delayed_chunks
        while True:
            timeout_seconds = delayed_chunks[0][0] - time.monotonic() if delayed_chunks else 1.0
            for descriptor, mask in self._poller.poll_events(timeout_seconds):
                if (endpoint := self._endpoints.get(descriptor)) is not None:
                    if mask & ~select.EPOLLOUT and not endpoint.is_at_end:
                        self._receive_chunk(endpoint)
                    if mask & ~select.EPOLLIN:
                        self._send_due_chunks(endpoint)
                elif descriptor in self._listeners:
                    self._accept_connection(*self._listeners[descriptor])
                elif descriptor == sys.stdin.fileno():
                    self._receive_update()
            now = time.monotonic()
            while delayed_chunks and delayed_chunks[0][0] <= now:
                _, endpoint, chunk = delayed_chunks.popleft()
                endpoint.due_chunks.append(chunk)
                if len(endpoint.due_chunks) == 1:
                    self._send_due_chunks(endpoint)

    def _receive_update(self) -> None:
        update = receive_from_parent(ProxyUpdate)
        self._blocked_pairs, self._port_by_target = update.blocked_pairs, update.port_by_target
        for endpoint in list(self._endpoints.values()):
            self._send_due_chunks(endpoint)
        send_to_parent(True)

    def _accept_connection(self, listener: socket.socket, route: ProxyRoute) -> None:
        client = _Endpoint(listener.accept()[0], (route.target_region, route.source_region))
        server = _Endpoint(socket.socket(), (route.source_region, route.target_region))
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        # A refused connection shows as a failed read, and reaches the client after the delay.
        port = self._port_by_target.get(route.target_region, route.port)
        server.socket.connect_ex((route.host, port))
        client.other, server.other = server, client
        for endpoint in (client, server):
            self._endpoints[endpoint.socket.fileno()] = endpoint
            self._update_event_mask(endpoint)

    def _receive_chunk(self, endpoint: _Endpoint) -> None:
        try:
            chunk = endpoint.socket.recv(_RECEIVE_SIZE)
        except BlockingIOError:
            return
        except OSError:
            chunk = b""
        other = endpoint.other
        self._delayed_chunks.append((time.monotonic() + self._delay_seconds, other, chunk))
        other.queued_size += len(chunk)
        if not chunk or other.queued_size > _MAX_QUEUED_BYTES:
            endpoint.is_at_end = not chunk
            self._update_event_mask(endpoint)

    def _send_due_chunks(self, endpoint: _Endpoint) -> None:
        if endpoint.socket.fileno() < 0:
            return
        chunks = endpoint.due_chunks
        while chunks and endpoint.pair not in self._blocked_pairs:
            chunk = chunks[0]
            if not chunk:
                for side in (endpoint, endpoint.other):
                    del self._endpoints[side.socket.fileno()]
                    side.socket.close()
                return
            try:
                sent_size = endpoint.socket.send(chunk)
            except BlockingIOError:
                break
            except OSError:
                # The read side reports the failure; data for a dead socket is discarded.
                sent_size = len(chunk)
            endpoint.queued_size -= sent_size
            if sent_size < len(chunk):
                chunks[0] = chunk[sent_size:]
                break
            chunks.popleft()
        if chunks or not endpoint.event_mask == endpoint.other.event_mask == select.EPOLLIN:
            self._update_event_mask(endpoint)
            self._update_event_mask(endpoint.other)

    def _update_event_mask(self, endpoint: _Endpoint) -> None:
        mask = 0
        if not endpoint.is_at_end and endpoint.other.queued_size <= _MAX_QUEUED_BYTES:
            mask |= select.EPOLLIN
        if endpoint.due_chunks and endpoint.pair not in self._blocked_pairs:
            mask |= select.EPOLLOUT
        # epoll reports a hang-up under any mask, so an idle socket must leave the set.
        if mask and not endpoint.event_mask:
            self._poller.epoll.register(endpoint.socket, mask)
        elif endpoint.event_mask and not mask:
            self._poller.epoll.unregister(endpoint.socket)
        elif mask != endpoint.event_mask:
            self._poller.epoll.modify(endpoint.socket, mask)
        endpoint.event_mask = mask


if __name__ == "__main__":
    proxy = DelayProxy(receive_from_parent(ProxyPlan))
    send_to_parent(proxy.list_ports())
    gc.freeze()
    proxy.run_forever()
