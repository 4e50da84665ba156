"""One authenticated connection from a client to a gateway."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from cerise.client.manifest import ManifestTracker
from cerise.config.alliance import Node
from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.identity.tls import get_server_name, is_peer_key_revoked
from cerise.protocol import wire
from cerise.protocol.shifts import RequestFields
from cerise.protocol.wire import Answer, FailureCode, SiteFrame, encode_frame

_TAG_MASK = (1 << 32) - 1
_ERROR_TYPES = {
    FailureCode.UNAUTHORIZED: AuthorizationError,
    FailureCode.UNAVAILABLE: UnavailableError,
}


def _decode_failure(payload: bytes) -> CeriseError:
    failure = msgspec.json.decode(payload, type=wire.Failure)
    return _ERROR_TYPES.get(failure.code, InputError)(failure.message)


class _Exchange:
    """The answers to one REQUESTS frame."""

    __slots__ = ("answers", "finished", "first_tag", "missing_count")

    def __init__(self, first_tag: int, count: int, finished: asyncio.Future[None]) -> None:
        self.first_tag = first_tag
        self.answers: list[Answer | None] = [None] * count
        self.missing_count = count
        self.finished = finished


class GatewayConnection(asyncio.Protocol):
    """Any timeout closes the connection, so that the caller moves to another gateway."""

    def __init__(
        self,
        name: str,
        handle_revocation: Callable[[Answer], None],
        handle_goaway: Callable[["GatewayConnection"], None],
    ) -> None:
        self.name = name
        self._handle_goaway = handle_goaway
        self._is_draining = False
        self._handle_revocation = handle_revocation
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._ssl_object: ssl.SSLObject | None = None
        self._input = bytearray()
        self._next_tag = 0
        self._exchanges_by_tag: dict[int, _Exchange] = {}
        self._call_number = 0
        # By call number. WELCOME, PING and MANIFEST use the negated frame kind.
        self._replies: dict[int, asyncio.Future[bytes | CeriseError]] = {}
        # Why the connection closed, or None while it is open.
        self.error: CeriseError | None = None
        self.closed = asyncio.Event()

    @classmethod
    async def open(
        cls,
        gateway: Node,
        tracker: ManifestTracker,
        token: str,
        handle_revocation: Callable[[Answer], None],
        handle_goaway: Callable[["GatewayConnection"], None],
        timeout_seconds: float,
    ) -> "GatewayConnection":
        """Connect, authenticate, and give `tracker` a newer manifest if the gateway has one.

        Raises UnavailableError or AuthorizationError. A revoked key never receives `token`.
        """
        connection = cls(gateway.name, handle_revocation, handle_goaway)
        try:
            async with asyncio.timeout(timeout_seconds):
                await connection._loop.create_connection(
                    lambda: connection,
                    gateway.host,
                    gateway.port,
                    ssl=tracker.tls_context,
                    server_hostname=get_server_name(gateway),
                )
            connection.close_if_revoked()
            hello = encode_frame(SiteFrame.HELLO, token.encode())
            reply = await connection._fetch_reply(-SiteFrame.WELCOME, hello, timeout_seconds)
            welcome = msgspec.json.decode(reply, type=wire.Welcome)
            if welcome.manifest_revision > tracker.alliance.revision:
                await connection.update_manifest(tracker, timeout_seconds)
            # Another connection may have delivered a revision in the meantime.
            connection.close_if_revoked()
            if connection.error is not None:
                raise connection.error
        except BaseException as error:
            connection.close()
            if isinstance(error, OSError | msgspec.DecodeError):
                raise UnavailableError(
                    f"cannot connect to {gateway.name} at {gateway.host}:{gateway.port} "
                    f"({str(error) or 'timeout'}); check that the cluster is running"
                ) from None
            raise
        return connection

    async def exchange_requests(
        self, requests: Sequence[RequestFields], timeout_seconds: float
    ) -> list[Answer | None]:
        """Send one frame. An answer is None if the connection closed before it arrived."""
        if self._next_tag + len(requests) > _TAG_MASK:
            self._next_tag = 0
        tags = range(self._next_tag, self._next_tag + len(requests))
        self._next_tag = tags.stop
        exchange = _Exchange(tags.start, len(requests), self._loop.create_future())
        if self.error is not None:
            return exchange.answers
        pack = wire.REQUEST_RECORD.pack
        records = [
            pack(id_high, id_low, tag, *fields)
            for tag, (id_high, id_low, *fields) in zip(tags, requests, strict=True)
        ]
        self._exchanges_by_tag.update(dict.fromkeys(tags, exchange))
        await self._send_frame(
            encode_frame(SiteFrame.REQUESTS, b"".join(records)), exchange.finished, timeout_seconds
        )
        return exchange.answers

    async def call(self, request: bytes, timeout_seconds: float) -> bytes:
        """Send an encoded ControlCall and return the encoded result."""
        self._call_number = number = (self._call_number + 1) & _TAG_MASK
        frame = encode_frame(SiteFrame.CALL, wire.CALL_HEADER.pack(number) + request)
        return await self._fetch_reply(number, frame, timeout_seconds)

    async def ping(self, timeout_seconds: float) -> None:
        """Raise UnavailableError unless the gateway responds."""
        await self._fetch_reply(-SiteFrame.PING, encode_frame(SiteFrame.PING), timeout_seconds)

    async def update_manifest(self, tracker: ManifestTracker, timeout_seconds: float) -> None:
        """Give `tracker` the gateway's manifest if it is newer. Close on an invalid one."""
        request = wire.MANIFEST_REQUEST.pack(tracker.alliance.revision)
        frame = encode_frame(SiteFrame.MANIFEST, request)
        if content := await self._fetch_reply(-SiteFrame.MANIFEST, frame, timeout_seconds):
            try:
                tracker.adopt_manifest(content, self.name)
            except CeriseError as error:
                # Not an AuthorizationError, which would end the caller's attempts.
                self.close(UnavailableError(str(error)))

    def close_if_revoked(self) -> None:
        """Close the connection if a manifest has revoked the gateway's key."""
        if self.error is None and self._ssl_object and is_peer_key_revoked(self._ssl_object):
            message = f"{self.name} presented a key that the manifest revokes"
            self.close(UnavailableError(f"{message}; stop its old machine"))

    def close(self, error: CeriseError | None = None) -> None:
        """Close the connection and wake everything that waits on it."""
        if self.error is not None:
            return
        self.error = error or UnavailableError(f"the connection to {self.name} closed")
        self.closed.set()
        if self._transport is not None:
            self._transport.abort()
        for exchange in self._exchanges_by_tag.values():
            if not exchange.finished.done():
                exchange.finished.set_result(None)
        self._exchanges_by_tag.clear()
        for key in self._replies:
            self._set_reply(key, self.error)

    def close_when_idle(self) -> None:
        """Close the connection as soon as it awaits no answer or reply."""
        self._is_draining = True
        self._close_if_drained()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport  # type: ignore[assignment]
        self._ssl_object = transport.get_extra_info("ssl_object")

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def data_received(self, data: bytes) -> None:
        self._input += data
        while len(self._input) >= wire.FRAME_HEADER.size and self.error is None:
            length, kind, version = wire.FRAME_HEADER.unpack_from(self._input)
            if version != wire.PROTOCOL_VERSION or length > wire.MAX_RESPONSE_BYTES:
                message = f"{self.name} sent {length} bytes of version={version}; upgrade cerise"
                self.close(UnavailableError(message))
                return
            end = wire.FRAME_HEADER.size + length
            if len(self._input) < end:
                return
            payload = bytes(memoryview(self._input)[wire.FRAME_HEADER.size : end])
            del self._input[:end]
            self._handle_frame(kind, payload)
        self._close_if_drained()

    def _close_if_drained(self) -> None:
        if (
            self._is_draining
            and not self._exchanges_by_tag
            and all(reply.done() for reply in self._replies.values())
        ):
            self.close()

    async def _send_frame(self, frame: bytes, reply: Awaitable[object], seconds: float) -> None:
        timer = self._loop.call_later(seconds, self._handle_timeout, seconds)
        try:
            if self._transport is not None and not self._transport.is_closing():
                self._transport.write(frame)
            await reply
        finally:
            timer.cancel()

    def _handle_timeout(self, timeout_seconds: float) -> None:
        error = UnavailableError(f"{self.name} did not respond within {timeout_seconds:.3g} s")
        self.close(error)

    async def _fetch_reply(self, key: int, frame: bytes, timeout_seconds: float) -> bytes:
        if self.error is not None:
            raise self.error
        reply = self._replies[key] = self._loop.create_future()
        try:
            await self._send_frame(frame, reply, timeout_seconds)
        finally:
            del self._replies[key]
        result: bytes | CeriseError = reply.result()
        if isinstance(result, CeriseError):
            raise result
        return result

    def _set_reply(self, key: int, result: bytes | CeriseError) -> None:
        reply = self._replies.get(key)
        if reply is not None and not reply.done():
            reply.set_result(result)

    def _handle_frame(self, kind: int, payload: bytes) -> None:
        if kind == SiteFrame.ANSWERS:
            self._handle_answers(payload)
        elif kind == SiteFrame.REVOCATIONS:
            for fields in wire.ANSWER_RECORD.iter_unpack(payload):
                self._handle_revocation(Answer(*fields))
        elif kind == SiteFrame.GOAWAY:
            self._handle_goaway(self)
        elif kind == SiteFrame.ERROR:
            self.close(_decode_failure(payload))
        elif kind in (SiteFrame.RESULT, SiteFrame.CALL_ERROR):
            (number,), body = (
                wire.CALL_HEADER.unpack_from(payload),
                payload[wire.CALL_HEADER.size :],
            )
            self._set_reply(number, body if kind == SiteFrame.RESULT else _decode_failure(body))
        else:
            self._set_reply(-kind, payload)

    def _handle_answers(self, payload: bytes) -> None:
        for fields in wire.ANSWER_RECORD.iter_unpack(payload):
            answer = Answer(*fields)
            exchange = self._exchanges_by_tag.pop(answer.tag)
            exchange.answers[answer.tag - exchange.first_tag] = answer
            exchange.missing_count -= 1
            if not exchange.missing_count and not exchange.finished.done():
                exchange.finished.set_result(None)
