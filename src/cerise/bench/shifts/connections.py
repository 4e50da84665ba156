"""Many site connections on one epoll loop, with no work per answer except a timestamp."""

import os
import select
import socket
import ssl
import time
from collections import deque
from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from cerise.bench.polling import PrecisePoller
from cerise.errors import AuthorizationError, UnavailableError
from cerise.protocol.wire import FRAME_HEADER, PROTOCOL_VERSION, SiteFrame, encode_frame
from cerise.transport.sockets import configure_tcp_socket

_RECEIVE_SIZE = 16_384
_RETRY_SECONDS = 0.1
# How long a replaced connection stays open for its answers. The gateway's deadline is shorter.
_DRAIN_SECONDS = 0.5
_ANSWERS_HEADER_SUFFIX = FRAME_HEADER.pack(0, SiteFrame.ANSWERS, PROTOCOL_VERSION)[4:]
_HEADER_SIZE = FRAME_HEADER.size


class GatewayAddress(NamedTuple):
    host: str
    port: int
    server_name: str


class _State(Enum):
    CLOSED = auto()
    CONNECTING = auto()
    HANDSHAKING = auto()
    AUTHENTICATING = auto()
    OPEN = auto()


class SiteConnection:
    """One site's connection to a region. After a failure it moves to the next of `gateways`."""

    __slots__ = (
        "gateway_index",
        "gateways",
        "owner",
        "received",
        "socket",
        "state",
        "token",
        "unsent",
    )
    socket: socket.socket

    def __init__(self, token: str, gateways: Sequence[GatewayAddress], gateway_index: int) -> None:
        self.token = token
        self.gateways = gateways
        self.gateway_index = gateway_index
        self.state = _State.CLOSED
        # Set on the second connection that a site has during a migration: first on the successor
        # until it is authenticated, then on the replaced socket. It is never reconnected.
        self.owner: SiteConnection | None = None
        self.received = b""
        # None exactly when a frame can be written at once.
        self.unsent: deque[bytes] | None = deque()

    def get_gateway(self) -> GatewayAddress:
        return self.gateways[self.gateway_index % len(self.gateways)]


class ConnectionPool:
    """Collects ANSWERS payloads with their monotonic arrival times. Reconnects after failures."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self.answer_payloads: list[bytes] = []
        self.answer_times: list[float] = []
        self.open_count = 0
        self.disconnect_count = 0
        self._tls_context = tls_context
        self._poller = PrecisePoller()
        self._connections: dict[int, SiteConnection] = {}
        self._retries: deque[tuple[float, SiteConnection]] = deque()
        self._draining: deque[tuple[float, SiteConnection]] = deque()
        self._last_error = "no answer"

    def connect_sites(
        self, connections: Sequence[SiteConnection], concurrency: int, timeout_seconds: float
    ) -> None:
        """Open `connections`. Raise UnavailableError if none opens for `timeout_seconds`."""
        started_count = best_open_count = 0
        progress_time = time.monotonic()
        while self.open_count < len(connections):
            while started_count < min(len(connections), self.open_count + concurrency):
                self._start_connection(connections[started_count])
                started_count += 1
            self.poll_connections(0.01)
            if self.open_count > best_open_count:
                best_open_count, progress_time = self.open_count, time.monotonic()
            elif time.monotonic() - progress_time > timeout_seconds:
                raise UnavailableError(
                    f"only {self.open_count} of {len(connections)} sites connected: "
                    f"{self._last_error}; check that the gateways run"
                )

    def close_connections(self) -> None:
        for connection in list(self._connections.values()):
            self._close_connection(connection)

    def send_frame(self, connection: SiteConnection, frame: bytes) -> None:
        """Send or queue `frame`. A failure of the connection, or of its next attempt, drops it."""
        if connection.unsent is not None:
            connection.unsent.append(frame)
            return
        try:
            sent_size = connection.socket.send(frame)
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            sent_size = 0
        except OSError as error:
            self._fail_connection(connection, error)
            return
        if sent_size < len(frame):
            connection.unsent = deque([frame[sent_size:]])
            self._flush_frames(connection)

    def poll_connections(self, timeout_seconds: float) -> None:
        """Handle ready connections, waiting at most `timeout_seconds` for the first."""
        connections = self._connections
        for descriptor, mask in self._poller.poll_events(timeout_seconds):
            connection = connections[descriptor]
            try:
                if connection.unsent is not None and not self._advance_connection(connection, mask):
                    continue
                data = connection.socket.recv(_RECEIVE_SIZE)
                if (
                    data[4:_HEADER_SIZE] == _ANSWERS_HEADER_SUFFIX
                    and int.from_bytes(data[:4], "little") == len(data) - _HEADER_SIZE
                    and not connection.received
                ):
                    self.answer_payloads.append(data[_HEADER_SIZE:])
                    self.answer_times.append(time.monotonic())
                else:
                    self._parse_frames(connection, data)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            except OSError as error:
                self._fail_connection(connection, error)
        while self._retries and self._retries[0][0] <= time.monotonic():
            self._start_connection(self._retries.popleft()[1])
        while self._draining and self._draining[0][0] <= time.monotonic():
            self._close_connection(self._draining.popleft()[1])

    def _start_connection(self, connection: SiteConnection) -> None:
        host, port, _ = connection.get_gateway()
        connection.socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        connection.socket.setblocking(False)
        configure_tcp_socket(connection.socket)
        # The source port may be that of a killed node, which must be able to bind it again.
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        connection.socket.connect_ex((host, port))
        connection.state = _State.CONNECTING
        self._connections[connection.socket.fileno()] = connection
        self._poller.epoll.register(connection.socket, select.EPOLLOUT)

    def _advance_connection(self, connection: SiteConnection, mask: int) -> bool:
        """Continue the handshake or a blocked write. Return whether to read."""
        if connection.state is _State.CONNECTING:
            if code := connection.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                raise OSError(code, os.strerror(code))
            self._poller.epoll.modify(connection.socket, select.EPOLLIN)
            connection.socket = self._tls_context.wrap_socket(
                connection.socket,
                server_hostname=connection.get_gateway().server_name,
                do_handshake_on_connect=False,
            )
            connection.state = _State.HANDSHAKING
        if connection.state is _State.HANDSHAKING:
            assert isinstance(connection.socket, ssl.SSLSocket)
            connection.socket.do_handshake()
            connection.socket.sendall(encode_frame(SiteFrame.HELLO, connection.token.encode()))
            connection.state = _State.AUTHENTICATING
            return False
        if mask & select.EPOLLOUT:
            self._flush_frames(connection)
        return connection.state is not _State.CLOSED

    def _flush_frames(self, connection: SiteConnection) -> None:
        unsent = connection.unsent
        try:
            while unsent:
                sent_size = connection.socket.send(unsent[0])
                unsent[0] = unsent[0][sent_size:]
                if not unsent[0]:
                    unsent.popleft()
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            self._poller.epoll.modify(connection.socket, select.EPOLLIN | select.EPOLLOUT)
        except OSError as error:
            self._fail_connection(connection, error)
        else:
            connection.unsent = None
            self._poller.epoll.modify(connection.socket, select.EPOLLIN)

    def _parse_frames(self, connection: SiteConnection, data: bytes) -> None:
        if not data:
            raise ConnectionResetError("the gateway closed the connection")
        data = connection.received + data
        offset = 0
        is_welcomed = False
        while len(data) - offset >= _HEADER_SIZE:
            payload_size, kind, _ = FRAME_HEADER.unpack_from(data, offset)
            end = offset + _HEADER_SIZE + payload_size
            if end > len(data):
                break
            payload, offset = data[offset + _HEADER_SIZE : end], end
            if kind == SiteFrame.ANSWERS:
                self.answer_payloads.append(payload)
                self.answer_times.append(time.monotonic())
            elif kind == SiteFrame.WELCOME:
                connection.state = _State.OPEN
                self.open_count += 1
                self._poller.epoll.modify(connection.socket, select.EPOLLIN | select.EPOLLOUT)
                is_welcomed = True
            elif kind == SiteFrame.GOAWAY and connection.owner is None:
                index = connection.gateway_index + 1
                successor = SiteConnection(connection.token, connection.gateways, index)
                successor.owner = connection
                self._start_connection(successor)
            elif kind == SiteFrame.ERROR:
                message = f"the gateway answered {payload.decode(errors='replace')}"
                if b'"unauthorized"' in payload:
                    raise AuthorizationError(message)
                raise ConnectionAbortedError(message)
        connection.received = data[offset:]
        if is_welcomed and connection.owner is not None:
            self._finish_migration(connection.owner, connection)

    def _finish_migration(self, owner: SiteConnection, successor: SiteConnection) -> None:
        """Exchange the two sockets, as the client library does after GOAWAY."""
        if owner.state is _State.OPEN:
            owner.socket, successor.socket = successor.socket, owner.socket
            owner.received, successor.received = successor.received, owner.received
            owner.unsent, successor.unsent = successor.unsent, owner.unsent
            owner.gateway_index = successor.gateway_index
            self._connections.update({each.socket.fileno(): each for each in (owner, successor)})
        self._draining.append((time.monotonic() + _DRAIN_SECONDS, successor))

    def _fail_connection(self, connection: SiteConnection, error: OSError) -> None:
        self._last_error = str(error)
        was_open = connection.state is _State.OPEN
        self._close_connection(connection)
        if connection.owner is not None:
            return
        connection.gateway_index += 1
        if was_open:
            self.disconnect_count += 1
            self._retries.appendleft((0.0, connection))
        else:
            self._retries.append((time.monotonic() + _RETRY_SECONDS, connection))

    def _close_connection(self, connection: SiteConnection) -> None:
        self.open_count -= connection.state is _State.OPEN
        # A failed `wrap_socket` has closed the descriptor already.
        self._connections.pop(connection.socket.fileno(), None)
        connection.socket.close()
        connection.state, connection.unsent, connection.received = _State.CLOSED, deque(), b""
