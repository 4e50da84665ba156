"""One site's connection to the gateways of a region, chosen as docs/site-protocol.md asks."""

import asyncio
import contextlib
import random
import ssl
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from cerise.concurrency import run_all
from cerise.config.alliance import Node
from cerise.identity.tls import get_server_name
from cerise.protocol.wire import FRAME_HEADER, SiteFrame, encode_frame

# The timeout and return delays of the public client.
_SILENCE_SECONDS = 0.7
_MIN_RETURN_SECONDS = 10.0
_MAX_RETURN_SECONDS = 40.0
_CONNECT_SECONDS = 2.0

Context = TypeVar("Context")


class SiteLink(Generic[Context]):
    """Calls `on_frame` for answers and revocations, and `on_loss` for each unanswered request."""

    def __init__(
        self,
        token: str,
        site_key: int,
        gateways: list[Node],
        on_frame: Callable[["SiteLink[Context]", int, bytes], None],
        on_loss: Callable[[Context], None],
    ) -> None:
        self.site_key = site_key
        self.region = gateways[0].region_index
        self.unanswered: dict[int, Context] = {}
        self.last_progress_time = 0.0
        self.on_frame = on_frame
        self._token = token
        self._gateways = gateways
        self._on_loss = on_loss
        self._gateway_index = 0
        self._connected = asyncio.Event()
        self._protocol: _FrameProtocol[Context] | None = None

    @property
    def is_connected(self) -> bool:
        return self._protocol is not None and not self._protocol.transport.is_closing()

    async def maintain_connection(self, tls_context: ssl.SSLContext, seed: int) -> None:
        """Stay connected until cancelled. `seed` fixes the order of preference of the gateways."""
        self._gateways = random.Random(seed).sample(self._gateways, len(self._gateways))
        await run_all(self._fail_over(tls_context), self._return_to_first_gateway(tls_context))

    def send_request(self, tag: int, request: bytes, context: Context, now: float) -> None:
        assert self._protocol is not None
        if not self.unanswered:
            self.last_progress_time = now
        self.unanswered[tag] = context
        self._protocol.transport.write(encode_frame(SiteFrame.REQUESTS, request))

    def close_if_silent(self, now: float) -> None:
        if self.unanswered and now - self.last_progress_time > _SILENCE_SECONDS:
            self.close()

    def close(self) -> None:
        if self._protocol is not None:
            self._protocol.transport.abort()

    async def _fail_over(self, tls_context: ssl.SSLContext) -> None:
        while True:
            try:
                self._protocol = await self._connect_gateway(tls_context, self._gateway_index)
                self._connected.set()
                while not self._protocol.closed.is_set():
                    await self._protocol.closed.wait()
            except OSError:
                await asyncio.sleep(random.uniform(0.05, 0.5))
            finally:
                self.close()
                self._protocol = None
                self._report_losses(list(self.unanswered))
            self._gateway_index = (self._gateway_index + 1) % len(self._gateways)

    async def _return_to_first_gateway(self, tls_context: ssl.SSLContext) -> None:
        delay_seconds = _MIN_RETURN_SECONDS
        while True:
            await asyncio.sleep(delay_seconds * random.uniform(0.2, 1.0))
            delay_seconds = min(2 * delay_seconds, _MAX_RETURN_SECONDS)
            if self._protocol is None or self._gateway_index == 0:
                delay_seconds = _MIN_RETURN_SECONDS
                self._connected.clear()
                await self._connected.wait()
                continue
            for index in range(len(self._gateways)):
                if self._protocol is not None and index < self._gateway_index:
                    with contextlib.suppress(OSError):
                        await self._replace_connection(tls_context, self._protocol, index)

    async def _replace_connection(
        self, tls_context: ssl.SSLContext, previous: "_FrameProtocol[Context]", gateway_index: int
    ) -> None:
        successor = await self._connect_gateway(tls_context, gateway_index, needs_leader=True)
        if self._protocol is not previous:
            successor.transport.abort()
            return
        self._protocol, self._gateway_index = successor, gateway_index
        tags = list(self.unanswered)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SILENCE_SECONDS):
                    await successor.closed.wait()
        finally:
            previous.transport.abort()
            self._report_losses(tags)

    def _report_losses(self, tags: list[int]) -> None:
        for tag in tags:
            if tag in self.unanswered:
                self._on_loss(self.unanswered.pop(tag))

    async def _connect_gateway(
        self, tls_context: ssl.SSLContext, gateway_index: int, *, needs_leader: bool = False
    ) -> "_FrameProtocol[Context]":
        gateway = self._gateways[gateway_index]
        async with asyncio.timeout(_CONNECT_SECONDS):
            transport, protocol = await asyncio.get_running_loop().create_connection(
                lambda: _FrameProtocol(self),
                gateway.host,
                gateway.port,
                ssl=tls_context,
                server_hostname=get_server_name(gateway),
            )
        try:
            await protocol.exchange_frame(encode_frame(SiteFrame.HELLO, self._token.encode()))
            if needs_leader:
                await protocol.exchange_frame(encode_frame(SiteFrame.PING))
        except BaseException:
            transport.abort()
            raise
        return protocol


class _FrameProtocol(asyncio.Protocol, Generic[Context]):
    transport: asyncio.Transport

    def __init__(self, link: SiteLink[Context]) -> None:
        self._replied = asyncio.Event()
        self.closed = asyncio.Event()
        self._link = link
        self._buffer = b""

    async def exchange_frame(self, frame: bytes) -> None:
        """Send HELLO or PING, and wait for its reply."""
        if self.transport.is_closing():
            raise ConnectionResetError
        self._replied.clear()
        self.transport.write(frame)
        async with asyncio.timeout(_CONNECT_SECONDS):
            await self._replied.wait()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = transport  # type: ignore[assignment]

    def data_received(self, data: bytes) -> None:
        self._link.last_progress_time = time.monotonic()
        data = self._buffer + data
        while len(data) >= FRAME_HEADER.size:
            length, kind, _ = FRAME_HEADER.unpack_from(data)
            end = FRAME_HEADER.size + length
            if len(data) < end:
                break
            if kind in (SiteFrame.WELCOME, SiteFrame.PING):
                self._replied.set()
            elif kind in (SiteFrame.ANSWERS, SiteFrame.REVOCATIONS):
                self._link.on_frame(self._link, kind, data[FRAME_HEADER.size : end])
            data = data[end:]
        self._buffer = data

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
