"""One connection to a gateway for all sites of a fleet, with a stream for each link."""

import asyncio
import math
import time
from collections.abc import Callable

from cerise.client.connection import GatewayConnection, LinkHandler
from cerise.client.link import Link
from cerise.client.manifest import ManifestTracker
from cerise.client.pool import CONNECT_TIMEOUT_SECONDS
from cerise.concurrency import ChangeSignal
from cerise.errors import CeriseError, UnavailableError
from cerise.protocol.frames import FrameError
from cerise.protocol.wire import STREAM_HEADER, SiteFrame, decode_failure, encode_frame

# The event loop, the fleet's token, and the gateway's name, host and port.
_Key = tuple[asyncio.AbstractEventLoop, str, str, str, int]
_connections: dict[_Key, "_FleetConnection"] = {}


class SiteStream:
    """The transport of one link of a site's session."""

    def __init__(
        self, connection: "_FleetConnection", session: LinkHandler, link: Link, signal: ChangeSignal
    ) -> None:
        self.session = session
        self.link = link
        # Set when the session may write.
        self.number: int | None = None
        self._connection = connection
        self._signal = signal

    def write(self, data: bytes) -> None:
        if self.number is not None:
            self._connection.send_bytes(self.number, data)

    def abort(self) -> None:
        self._connection.remove_stream(self)
        self._signal.notify_waiters()

    def read_unacknowledged_seconds(self) -> float:
        return self._connection.transport.read_unacknowledged_seconds()

    def close_if_revoked(self) -> None:
        self._connection.transport.close_if_revoked()


class _FleetConnection:
    """The LinkHandler of the shared connection. It closes with its last stream."""

    def __init__(
        self, key: _Key, link: Link, tracker: ManifestTracker, ask: Callable[[str], None]
    ) -> None:
        self._key = key
        self._loop, self._token = key[:2]
        self._link = Link(link.gateway, math.inf)
        self._waiting_streams: dict[SiteStream, None] = {}
        self._streams: dict[int, SiteStream] = {}
        self._next_number = 0
        self._is_welcomed = False
        self._output: list[bytes] = []
        # Since when the gateway has owed a reply.
        self.wait_start_time = time.monotonic()
        self.transport = GatewayConnection(self, self._link, tracker, ChangeSignal(), ask)

    def add_stream(self, stream: SiteStream) -> None:
        self._waiting_streams[stream] = None
        self._loop.call_soon(self._start_streams)

    def remove_stream(self, stream: SiteStream) -> None:
        self._waiting_streams.pop(stream, None)
        if stream.number is not None:
            del self._streams[stream.number]
            self.send_bytes(stream.number, b"")
            stream.number = None
        if not (self._streams or self._waiting_streams):
            self.disconnect()

    def send_bytes(self, number: int, data: bytes) -> None:
        """Send what all sites write in one iteration of the event loop together."""
        if data:
            self.wait_start_time = min(self.wait_start_time, time.monotonic())
        if not self._output:
            self._loop.call_soon(self._flush_output)
        self._output.append(encode_frame(SiteFrame.STREAM, STREAM_HEADER.pack(number) + data))

    def handle_connected(self, _link: Link, _now: float) -> None:
        self.transport.write(encode_frame(SiteFrame.FLEET_HELLO, self._token.encode()))

    def handle_delay(self, _link: Link, error: UnavailableError) -> None:
        for stream in self._waiting_streams:
            stream.session.handle_delay(stream.link, error)

    def handle_data(self, link: Link, data: bytes, now: float) -> None:
        self.wait_start_time = math.inf
        try:
            for kind, payload in link.parser.parse_frames(data):
                if kind == SiteFrame.STREAM and len(payload) >= STREAM_HEADER.size:
                    self._deliver_bytes(payload, now)
                elif kind == SiteFrame.WELCOME:
                    self._is_welcomed = True
                    self._start_streams()
                elif kind == SiteFrame.ERROR:
                    self.handle_close(link, decode_failure(payload), now)
        except FrameError as error:
            message = f"{link.gateway.name} sent an invalid frame ({error}); upgrade cerise"
            self.handle_close(link, UnavailableError(message), now)

    def handle_close(self, _link: Link, error: CeriseError, now: float) -> None:
        self.disconnect()
        for stream in [*self._streams.values(), *self._waiting_streams]:
            stream.session.handle_close(stream.link, error, now)

    def close(self) -> None:
        self.disconnect()
        for stream in [*self._streams.values(), *self._waiting_streams]:
            stream.session.close()

    def disconnect(self) -> None:
        if _connections.get(self._key) is self:
            del _connections[self._key]
            self._is_welcomed = False
            self.transport.abort()

    def _start_streams(self) -> None:
        while self._is_welcomed and self._waiting_streams:
            stream = next(iter(self._waiting_streams))
            del self._waiting_streams[stream]
            stream.number, stream.link.timeout_error = self._next_number, None
            self._streams[self._next_number] = stream
            self._next_number += 1
            stream.session.handle_connected(stream.link, time.monotonic())

    def _deliver_bytes(self, payload: bytes, now: float) -> None:
        if (stream := self._streams.get(STREAM_HEADER.unpack_from(payload)[0])) is None:
            return
        if data := payload[STREAM_HEADER.size :]:
            stream.session.handle_data(stream.link, data, now)
        else:
            error = UnavailableError(f"{stream.link.gateway.name} closed the site's stream")
            stream.session.handle_close(stream.link, error, now)

    def _flush_output(self) -> None:
        output, self._output = self._output, []
        self.transport.write(b"".join(output))


def open_stream(
    fleet_token: str,
    session: LinkHandler,
    link: Link,
    tracker: ManifestTracker,
    signal: ChangeSignal,
    ask_other_gateways: Callable[[str], None],
) -> SiteStream:
    """Return a transport for `link`. The other parameters are those of GatewayConnection."""
    loop, gateway, now = asyncio.get_running_loop(), link.gateway, time.monotonic()
    key = loop, fleet_token, gateway.name, gateway.host, gateway.port
    connection = _connections.get(key)
    if connection is not None and now > connection.wait_start_time + CONNECT_TIMEOUT_SECONDS:
        # The sites' links time out one by one, so their successors would keep it open for ever.
        loop.call_soon(connection.handle_close, link, link.create_timeout_error(), now)
        connection.disconnect()
    if key not in _connections:
        _connections[key] = _FleetConnection(key, link, tracker, ask_other_gateways)
    stream = SiteStream(_connections[key], session, link, signal)
    _connections[key].add_stream(stream)
    return stream
