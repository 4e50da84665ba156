"""Runs an HttpApplication without TLS, for the admin port and the dashboard."""

import asyncio
from typing import Any, cast

from cerise.transport.http.server import HttpApplication

DEFAULT_MAX_CONNECTION_COUNT = 128
_AUTHENTICATION_TIMEOUT_SECONDS = 10.0


class _PlainStream(asyncio.Protocol):
    """The Stream of one TCP connection."""

    _transport: asyncio.Transport

    def __init__(
        self, application: HttpApplication[Any], streams: set["_PlainStream"], max_count: int
    ) -> None:
        self._handler = application.create_connection(self)
        self._streams = streams
        self._max_count = max_count
        self._writable = asyncio.Event()
        self._writable.set()
        self._timer = asyncio.get_running_loop().call_later(
            _AUTHENTICATION_TIMEOUT_SECONDS, self.abort
        )

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._streams.add(self)
        if len(self._streams) > self._max_count:
            self.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._streams.discard(self)
        self._timer.cancel()
        self._writable.set()
        self._handler.handle_close()

    def data_received(self, data: bytes) -> None:
        self._handler.handle_data(data)

    def pause_writing(self) -> None:
        self._writable.clear()
        self._transport.pause_reading()

    def resume_writing(self) -> None:
        self._writable.set()
        self._transport.resume_reading()

    def record_unfinished_input(self, byte_count: int) -> None:
        """Do nothing: `max_connection_count` bounds it."""

    def mark_authenticated(self) -> None:
        self._timer.cancel()

    def set_reading_paused(self, is_paused: bool) -> None:
        (self._transport.pause_reading if is_paused else self._transport.resume_reading)()

    def write(self, data: bytes | memoryview) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    async def drain(self) -> None:
        await self._writable.wait()

    def close(self) -> None:
        self._transport.close()

    def abort(self) -> None:
        self._transport.abort()


async def start_plain_server(
    application: HttpApplication[Any],
    host: str,
    port: int,
    max_connection_count: int = DEFAULT_MAX_CONNECTION_COUNT,
) -> asyncio.Server:
    """Listen on `host`. A connection that presents no valid token is closed after 10 s."""
    streams: set[_PlainStream] = set()
    loop = asyncio.get_running_loop()
    return await loop.create_server(
        lambda: _PlainStream(application, streams, max_connection_count), host, port
    )
