"""The accepting side of mutually authenticated connections."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Collection

import structlog

from cerise.config.alliance import Role
from cerise.errors import CeriseError, UnavailableError
from cerise.identity.tls import check_peer_protocol, get_peer_identity
from cerise.transport.addresses import create_listening_socket
from cerise.transport.connection import Connection, Limits, Router
from cerise.transport.tls_stream import TlsStream

MAX_HANDSHAKE_COUNT = 256
MAX_CONNECTIONS_PER_PEER = 64
# The connecting side detects failures. This timeout only frees what it abandoned.
_IDLE_TIMEOUT_SECONDS = 30.0
_ACCEPT_RETRY_SECONDS = 0.1
# A handshake takes about 1 ms of the event loop, so a flood gets at most a fifth of it.
MAX_ACCEPTS_PER_SECOND = 200
# At that rate a connection waits in the backlog for less than the handshake timeout.
_BACKLOG = 512

_logger = structlog.get_logger(__name__)


class Listener:
    """Accepts connections from its construction, which needs a running event loop, until `close`.

    `get_tls_context` is called for each connection, so renewed certificates take effect.
    Peers of other than the `unversioned_roles` must share a cluster version. By default those are
    the roles whose certificates commands use, since a command may be of an earlier release.
    """

    def __init__(
        self,
        host: str,
        port: int,
        get_tls_context: Callable[[], ssl.SSLContext],
        router: Router,
        limits: Limits | None = None,
        unversioned_roles: Collection[Role] = (Role.ADMIN, Role.OPERATOR),
    ) -> None:
        self._unversioned_roles = unversioned_roles
        self._get_tls_context = get_tls_context
        self._router = router
        self._limits = limits or Limits()
        try:
            self._socket = create_listening_socket(host, port, _BACKLOG)
        except OSError as error:
            raise UnavailableError(
                f"cannot listen on host={host} port={port}: {error.strerror}; "
                "stop the process that uses the port, or configure another address"
            ) from None
        self.port: int = self._socket.getsockname()[1]
        # Dictionaries serve as sets that keep the oldest entry first.
        self._connections: dict[Connection, None] = {}
        self._handshake_tasks: dict[asyncio.Task[None], None] = {}
        self._loop = asyncio.get_running_loop()
        # A token bucket that holds one second of accepts is empty while this is in the future.
        self._next_accept_time = 0.0
        self._resume_accepting()
        router.add_close_handler(lambda connection: self._connections.pop(connection, None))

    @property
    def connections(self) -> list[Connection]:
        """The open, authenticated connections, oldest first."""
        return [connection for connection in self._connections if not connection.is_closed]

    def close(self) -> None:
        """Stop listening and close every connection."""
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
        for task in self._handshake_tasks:
            task.cancel()
        for connection in self.connections:
            connection.close()

    def _pause_accepting(self, duration_seconds: float) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._loop.call_later(duration_seconds, self._resume_accepting)

    def _resume_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_connection)

    def _accept_connection(self) -> None:
        try:
            tcp_socket, _ = self._socket.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError as error:
            _logger.warning("accept failed", reason=str(error))
            self._pause_accepting(_ACCEPT_RETRY_SECONDS)
            return
        now = self._loop.time()
        self._next_accept_time = max(self._next_accept_time, now - 1) + 1 / MAX_ACCEPTS_PER_SECOND
        if self._next_accept_time > now:
            self._pause_accepting(self._next_accept_time - now)
        if len(self._handshake_tasks) >= MAX_HANDSHAKE_COUNT:
            # Evicting the oldest keeps silent connections from locking out real peers.
            oldest_task = next(iter(self._handshake_tasks))
            del self._handshake_tasks[oldest_task]
            oldest_task.cancel()
        task = self._loop.create_task(self._authenticate_peer(tcp_socket))
        self._handshake_tasks[task] = None

        def finish_handshake(_task: asyncio.Task[None]) -> None:
            self._handshake_tasks.pop(task, None)
            if task.cancelled():
                tcp_socket.close()

        task.add_done_callback(finish_handshake)

    async def _authenticate_peer(self, tcp_socket: socket.socket) -> None:
        try:
            stream = TlsStream(tcp_socket, self._get_tls_context(), None)
            async with asyncio.timeout(self._limits.handshake_timeout_seconds):
                await stream.perform_handshake()
            peer = get_peer_identity(stream.tls)
            if peer.role not in self._unversioned_roles:
                check_peer_protocol(stream.tls, peer)
        except (OSError, EOFError, CeriseError) as error:
            _logger.debug("handshake failed", reason=repr(error))
            tcp_socket.close()
            return
        peer_connections = [other for other in self.connections if other.peer == peer]
        if len(peer_connections) >= MAX_CONNECTIONS_PER_PEER:
            peer_connections[0].close(f"more than {MAX_CONNECTIONS_PER_PEER} connections")
        connection = Connection(stream, peer, self._router, self._limits, _IDLE_TIMEOUT_SECONDS)
        self._connections[connection] = None
        connection.start()
