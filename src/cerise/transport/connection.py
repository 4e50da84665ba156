"""An authenticated connection that carries frames and calls."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

import msgspec
import structlog

from cerise.errors import AuthorizationError, CeriseError, InputError
from cerise.identity.tls import PeerIdentity, check_peer_protocol, get_peer_identity
from cerise.transport.calls import Buffer, CallTable
from cerise.transport.channel import Channel, LoopChannel
from cerise.transport.frames import (
    CALL_KIND,
    DEFAULT_MAX_PAYLOAD_BYTES,
    ERROR_KIND,
    KEEPALIVE_KIND,
    RESULT_KIND,
    ProtocolError,
    encode_header,
)
from cerise.transport.liveness import get_idle_seconds
from cerise.transport.sockets import PathStatistics, read_path_statistics
from cerise.transport.tls_stream import TlsStream

FrameHandler = Callable[["Connection", int, bytes], None]
CallHandler = Callable[["Connection", bytes], Awaitable[Buffer]]
ConnectionHandler = Callable[["Connection"], None]

_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, kw_only=True)
class Limits:
    """Bounds on what one peer can make this process hold."""

    max_payload_bytes: int = DEFAULT_MAX_PAYLOAD_BYTES
    # A send that finds more than this queued closes the connection.
    max_buffered_bytes: int = 64 * 2**20
    handshake_timeout_seconds: float = 5.0
    # The connecting side closes after this long without a byte, not counting its own pauses.
    idle_timeout_seconds: float = 2.0

    def describe_overflow(self) -> str:
        return f"send buffer exceeds max_buffered_bytes={self.max_buffered_bytes}"


def describe_peer(peer: PeerIdentity) -> str:
    """Return `peer` as it appears in messages."""
    return f"{peer.role} {peer.index} of region {peer.region_index}"


class Router:
    """The handlers of a listener or link. Handlers may be added at any time."""

    def __init__(self) -> None:
        self.frame_handlers: dict[int, FrameHandler] = {}
        self.call_handlers: dict[int, CallHandler] = {}
        self.connect_handlers: list[ConnectionHandler] = []
        self.close_handlers: list[ConnectionHandler] = []

    def add_frame_handler(self, kinds: int | Iterable[int], handler: FrameHandler) -> None:
        """Call `handler(connection, kind, payload)` for frames of `kinds`.

        Any exception from the handler closes that connection only.
        """
        for kind in [kinds] if isinstance(kinds, int) else kinds:
            if kind in self.frame_handlers or not 0 < kind < KEEPALIVE_KIND:
                raise ValueError(f"frame kind={kind} is reserved or already has a handler")
            self.frame_handlers[kind] = handler

    def add_call_handler(self, method: int, handler: CallHandler) -> None:
        """Answer calls of `method` (0 to 255) with `await handler(connection, request)`."""
        self.call_handlers[method] = handler

    def add_connect_handler(self, handler: ConnectionHandler) -> None:
        """Call `handler` before a connection's first frame. Raising refuses the connection."""
        self.connect_handlers.append(handler)

    def add_close_handler(self, handler: ConnectionHandler) -> None:
        """Call `handler` once for each closed connection, never from within `send` or `close`."""
        self.close_handlers.append(handler)


class Connection:
    """Frames arrive in order, each at most once. Use only from the event loop's thread."""

    def __init__(
        self,
        stream: TlsStream,
        peer: PeerIdentity,
        router: Router,
        limits: Limits,
        idle_timeout_seconds: float,
    ) -> None:
        self.peer = peer
        self.is_closed = False
        self.close_reason = ""
        self.stream = stream
        self.limits = limits
        # A connect handler may close it and put another in its place.
        self.channel: Channel = LoopChannel(
            stream, self, limits.max_payload_bytes, idle_timeout_seconds
        )
        self._router = router
        self._loop = asyncio.get_running_loop()
        self._peer_name = describe_peer(peer)
        self._calls = CallTable(self.send, self._peer_name)
        self._checked_fingerprints: object = None
        self._closed = asyncio.Event()

    def start(self) -> None:
        """Run the connect handlers, then deliver frames that arrived with the handshake."""
        try:
            for handler in self._router.connect_handlers:
                handler(self)
        except Exception as error:
            self.close_after_error(error)
        if not self.is_closed:
            self.channel.start()

    @property
    def buffered_byte_count(self) -> int:
        """Bytes that `send` accepted and the kernel has not."""
        return self.channel.unsent_byte_count

    def check_protocol(self) -> None:
        """Raise AuthorizationError if the peer is a node of an incompatible release."""
        check_peer_protocol(self.stream.tls, self.peer)

    @property
    def idle_seconds(self) -> float:
        """How long no byte has arrived, to a keepalive interval, without this process's pauses."""
        return get_idle_seconds(self.channel.activity)

    def get_peer_host(self) -> str:
        """Return the peer's IP address, for messages."""
        try:
            return str(self.stream.socket.getpeername()[0])
        except OSError:
            return "an unknown address"

    def read_path_statistics(self) -> PathStatistics:
        return read_path_statistics(self.stream.socket)

    def send(self, kind: int, *parts: Buffer) -> bool:
        """Write one frame at once. Return False, and drop it, if the connection is closed.

        `parts` are concatenated and copied. Pass a contiguous NumPy array as `array.data`.
        """
        if self.is_closed:
            return False
        payload = b"".join(parts)
        if len(payload) > self.limits.max_payload_bytes:
            raise InputError(
                f"frame payload_size={len(payload)} exceeds "
                f"max_payload_bytes={self.limits.max_payload_bytes}; split the message"
            )
        if self.channel.unsent_byte_count > self.limits.max_buffered_bytes:
            self.close(self.limits.describe_overflow())
        else:
            self.channel.write(encode_header(kind, len(payload)) + payload)
        return not self.is_closed

    async def drain(self) -> None:
        """Wait until the send buffer is empty or the connection is closed."""
        while not self.is_closed and self.channel.unsent_byte_count:
            await self.channel.wait_flushed()

    async def call(self, method: int, *parts: Buffer, timeout_seconds: float) -> bytes:
        """Return the result of the peer's handler for `method`, or raise its CeriseError.

        A timeout or closed connection raises UnavailableError; the handler may still have run.
        """
        return await self._calls.call(method, parts, timeout_seconds)

    def close(self, reason: str = "closed locally") -> None:
        """Close at once and discard buffered bytes. Closing again has no effect."""
        if self.is_closed:
            return
        self.is_closed = True
        self.close_reason = reason
        self.channel.close()
        self.stream.close()
        self._calls.fail_calls(reason)
        for handler in self._router.close_handlers:
            self._loop.call_soon(handler, self)
        self._closed.set()

    async def wait_closed(self) -> None:
        """Wait until the connection is closed and its close handlers have run."""
        await self._closed.wait()
        await asyncio.sleep(0)

    def handle_frame(self, kind: int, payload: bytes) -> None:
        """Pass a frame from the channel to its handler, whose exception closes the connection."""
        handler = self._router.frame_handlers.get(kind)
        try:
            if handler is None:
                self._handle_transport_frame(kind, payload)
            else:
                handler(self, kind, payload)
        except Exception as error:
            self.close_after_error(error)

    def close_after_error(self, error: Exception) -> None:
        if isinstance(error, CeriseError | msgspec.DecodeError):
            _logger.warning("closing connection", peer=self._peer_name, reason=str(error))
        else:
            _logger.error("frame handler failed", peer=self._peer_name, exc_info=error)
        self.close(str(error))

    def close_after_timeout(self) -> None:
        timeout_seconds = self.channel.activity.idle_timeout_seconds
        self.close(f"no data within idle_timeout_seconds={timeout_seconds:g}")

    def check_peer_key(self) -> None:
        """Close if a new manifest has replaced the peer's key since the handshake."""
        fingerprints = getattr(self.stream.tls.context, "key_fingerprints", None)
        if fingerprints is not self._checked_fingerprints and not self.is_closed:
            self._checked_fingerprints = fingerprints
            try:
                get_peer_identity(self.stream.tls)
            except AuthorizationError as error:
                self.close_after_error(error)

    def _handle_transport_frame(self, kind: int, payload: bytes) -> None:
        if kind == CALL_KIND:
            self._calls.handle_call(payload, self._run_call_handler)
        elif kind in (RESULT_KIND, ERROR_KIND):
            self._calls.handle_reply(kind, payload)
        elif kind != KEEPALIVE_KIND:
            raise ProtocolError(f"frame kind={kind} has no handler on this node")

    async def _run_call_handler(self, method: int, request: bytes) -> Buffer:
        handler = self._router.call_handlers.get(method)
        if handler is None:
            raise InputError(f"call method={method} has no handler on this node")
        try:
            return await handler(self, request)
        except msgspec.DecodeError as error:
            raise InputError(f"invalid request for method={method}: {error}") from None
