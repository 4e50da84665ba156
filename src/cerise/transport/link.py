"""The connecting side: single connections, and links that reconnect."""

import asyncio
import random
import ssl
from collections.abc import Callable

import structlog

from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.identity.tls import PeerIdentity, get_peer_identity, get_server_name
from cerise.transport.addresses import connect_socket
from cerise.transport.calls import Buffer
from cerise.transport.connection import Connection, Limits, Router, describe_peer
from cerise.transport.tls_stream import TlsStream

# A new attempt is faster than the kernel's exponential SYN retransmission after a partition.
_TCP_CONNECT_TIMEOUT_SECONDS = 1.0
_MIN_RETRY_SECONDS = 0.002
_MAX_RETRY_SECONDS = 0.25
# A connection that lasted this long resets the backoff.
_STABLE_CONNECTION_SECONDS = 1.0

_logger = structlog.get_logger(__name__)


async def open_connection(
    host: str,
    port: int,
    expected_peer: PeerIdentity,
    tls_context: ssl.SSLContext,
    router: Router | None = None,
    limits: Limits | None = None,
) -> Connection:
    """Connect once. Raise UnavailableError, or AuthorizationError for an unexpected certificate."""
    limits = limits or Limits()
    description = f"{describe_peer(expected_peer)} at {host}:{port}"
    try:
        tcp_socket = await connect_socket(host, port, _TCP_CONNECT_TIMEOUT_SECONDS)
        try:
            stream = TlsStream(tcp_socket, tls_context, get_server_name(expected_peer))
            async with asyncio.timeout(limits.handshake_timeout_seconds):
                await stream.perform_handshake()
            peer = get_peer_identity(stream.tls)
            if peer != expected_peer:
                raise AuthorizationError(
                    f"expected {description}, but the certificate is of {describe_peer(peer)}"
                )
        except BaseException:
            tcp_socket.close()
            raise
    except ssl.SSLCertVerificationError as error:
        raise AuthorizationError(f"invalid certificate from {description}: {error}") from None
    except (OSError, EOFError) as error:
        raise UnavailableError(f"cannot connect to {description}: {error!r}") from None
    connection = Connection(stream, peer, router or Router(), limits, limits.idle_timeout_seconds)
    connection.start()
    return connection


class Link:
    """Keeps one connection to a node, from construction in a running event loop until `close`.

    Frames sent while it is down are dropped, and those in flight at a failure may be lost: resend
    from the router's connect handler.
    """

    def __init__(
        self,
        host: str,
        port: int,
        peer: PeerIdentity,
        get_tls_context: Callable[[], ssl.SSLContext],
        router: Router | None = None,
        limits: Limits | None = None,
    ) -> None:
        self.host = host
        self.port = port
        self.peer = peer
        self.last_error = "not connected yet"
        self._get_tls_context = get_tls_context
        self._limits = limits
        self._connection: Connection | None = None
        self._connected = asyncio.Event()
        # The link records its connection before the application's connect handlers run.
        self._shared_router = router or Router()
        self._router = Router()
        self._router.frame_handlers = self._shared_router.frame_handlers
        self._router.call_handlers = self._shared_router.call_handlers
        self._router.close_handlers = self._shared_router.close_handlers
        self._router.add_connect_handler(self._handle_connect)
        self._task = asyncio.create_task(self._maintain_connection())

    @property
    def connection(self) -> Connection | None:
        """The open connection, if any."""
        connection = self._connection
        return None if connection is None or connection.is_closed else connection

    @property
    def is_connected(self) -> bool:
        return self.connection is not None

    @property
    def buffered_byte_count(self) -> int:
        connection = self.connection
        return 0 if connection is None else connection.buffered_byte_count

    def send(self, kind: int, *parts: Buffer) -> bool:
        """Like `Connection.send`. Return False if the frame was dropped."""
        return self._connection is not None and self._connection.send(kind, *parts)

    async def wait_connected(self, timeout_seconds: float) -> Connection:
        """Return the open connection, or raise UnavailableError after the timeout."""
        try:
            async with asyncio.timeout(timeout_seconds):
                while (connection := self.connection) is None:
                    self._connected.clear()
                    await self._connected.wait()
                return connection
        except TimeoutError:
            message = f"no connection to {describe_peer(self.peer)}: {self.last_error}"
            raise UnavailableError(message) from None

    async def call(self, method: int, *parts: Buffer, timeout_seconds: float) -> bytes:
        """Like `Connection.call`. The timeout includes waiting for a connection."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        connection = await self.wait_connected(timeout_seconds)
        return await connection.call(method, *parts, timeout_seconds=deadline - loop.time())

    def close(self) -> None:
        """Close the connection and stop reconnecting."""
        self._task.cancel()
        if self._connection is not None:
            self._connection.close()

    def _handle_connect(self, connection: Connection) -> None:
        connection.check_protocol()
        self._connection = connection
        self._connected.set()
        for handler in self._shared_router.connect_handlers:
            handler(connection)

    async def _maintain_connection(self) -> None:
        loop = asyncio.get_running_loop()
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            try:
                connection = await open_connection(
                    self.host,
                    self.port,
                    self.peer,
                    self._get_tls_context(),
                    self._router,
                    self._limits,
                )
            except CeriseError as error:
                if isinstance(error, AuthorizationError) and str(error) != self.last_error:
                    _logger.warning("peer authentication failed", reason=str(error))
                self.last_error = str(error)
            else:
                start_time = loop.time()
                await connection.wait_closed()
                self.last_error = connection.close_reason
                if loop.time() - start_time >= _STABLE_CONNECTION_SECONDS:
                    retry_seconds = _MIN_RETRY_SECONDS
            await asyncio.sleep(retry_seconds * random.uniform(0.5, 1.0))
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
