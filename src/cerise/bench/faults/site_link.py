"""One site's connection to the gateways of a region, which moves on when a gateway fails."""

import asyncio
import contextlib
import random
import ssl
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from cerise.client.wire import FRAME_HEADER, SiteFrame, encode_frame
from cerise.config.alliance import Node
from cerise.identity.tls import get_server_name

# The timeout of the public client.
_SILENCE_SECONDS = 0.7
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
        self.transport: asyncio.Transport | None = None
        self.last_progress_time = 0.0
        self.on_frame = on_frame
        self._token = token
        self._gateways = gateways
        self._on_loss = on_loss

    async def maintain_connection(self, tls_context: ssl.SSLContext, gateway_index: int) -> None:
        """Connect until cancelled, each time to the next gateway."""
        while True:
            gateway_index += 1
            gateway = self._gateways[gateway_index % len(self._gateways)]
            with contextlib.suppress(OSError):
                await self._use_gateway(tls_context, gateway)
                continue
            await asyncio.sleep(random.uniform(0.05, 0.5))

    def send_request(self, tag: int, request: bytes, context: Context, now: float) -> None:
        assert self.transport is not None
        if not self.unanswered:
            self.last_progress_time = now
        self.unanswered[tag] = context
        self.transport.write(encode_frame(SiteFrame.REQUESTS, request))

    def close_if_silent(self, now: float) -> None:
        if self.unanswered and now - self.last_progress_time > _SILENCE_SECONDS:
            self.close()

    def close(self) -> None:
        transport, self.transport = self.transport, None
        if transport is not None:
            transport.abort()

    async def _use_gateway(self, tls_context: ssl.SSLContext, gateway: Node) -> None:
        protocol = _FrameProtocol(self)
        async with asyncio.timeout(_CONNECT_SECONDS):
            transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: protocol,
                gateway.host,
                gateway.port,
                ssl=tls_context,
                server_hostname=get_server_name(gateway),
            )
        try:
            if transport.is_closing():
                raise ConnectionResetError
            transport.write(encode_frame(SiteFrame.HELLO, self._token.encode()))
            await asyncio.wait_for(protocol.welcomed.wait(), _CONNECT_SECONDS)
            self.transport = transport
            await protocol.closed.wait()
        finally:
            transport.abort()
            self.transport = None
            while self.unanswered:
                self._on_loss(self.unanswered.popitem()[1])

    @property
    def is_connected(self) -> bool:
        return self.transport is not None and not self.transport.is_closing()


class _FrameProtocol(asyncio.Protocol, Generic[Context]):
    def __init__(self, link: SiteLink[Context]) -> None:
        self.welcomed = asyncio.Event()
        self.closed = asyncio.Event()
        self._link = link
        self._buffer = b""

    def data_received(self, data: bytes) -> None:
        self._link.last_progress_time = time.monotonic()
        data = self._buffer + data
        while len(data) >= FRAME_HEADER.size:
            length, kind, _ = FRAME_HEADER.unpack_from(data)
            end = FRAME_HEADER.size + length
            if len(data) < end:
                break
            if kind == SiteFrame.WELCOME:
                self.welcomed.set()
            elif kind in (SiteFrame.ANSWERS, SiteFrame.REVOCATIONS):
                self._link.on_frame(self._link, kind, data[FRAME_HEADER.size : end])
            data = data[end:]
        self._buffer = data

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
