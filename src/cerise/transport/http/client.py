"""A persistent HTTPS connection for GET requests, which keeps the part of a body that arrived."""

import asyncio
import ssl
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, cast

import httptools

from cerise.errors import UnavailableError
from cerise.identity.tls import is_peer_key_revoked
from cerise.transport.addresses import connect_socket
from cerise.transport.http.server import MAX_HEAD_BYTES


@dataclass
class ClientResponse:
    """A response. `error` says why it is incomplete; `status` is 0 if not even its head arrived."""

    status: int = 0
    body: bytes = b""
    error: str | None = None


class HttpsConnection(asyncio.Protocol):
    """Sends one request at a time. The `on_` methods are the callbacks that httptools requires."""

    _transport: asyncio.Transport
    _ssl_object: ssl.SSLObject

    def __init__(self, server_name: str) -> None:
        self.is_closed = False
        self._server_name = server_name
        self._parser: Any = httptools.HttpResponseParser(self)
        self._response = ClientResponse()
        self._body_parts: list[bytes] = []
        self._finished = asyncio.Event()
        self._remaining_bytes = 0

    @classmethod
    async def open(
        cls, host: str, port: int, context: ssl.SSLContext, server_name: str, timeout_seconds: float
    ) -> "HttpsConnection":
        """Connect to the server certified as `server_name`, or raise UnavailableError."""
        try:
            async with asyncio.timeout(timeout_seconds):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: cls(server_name),
                    sock=await connect_socket(host, port),
                    ssl=context,
                    server_hostname=server_name,
                )
        except OSError as error:
            reason = str(error) or type(error).__name__
            raise UnavailableError(f"cannot connect to {host}:{port}: {reason}") from None
        return connection

    async def fetch(
        self,
        target: str,
        headers: Mapping[str, str],
        max_body_bytes: int,
        timeout_seconds: float,
        body: bytes | None = None,
    ) -> ClientResponse:
        """GET `target`, or POST `body` to it. A period of `timeout_seconds` without data ends it.

        The connection is closed after an incomplete response or a cancellation. Nothing is sent to
        a server whose key is revoked.
        """
        if self.is_closed:
            return ClientResponse(error="the connection is closed")
        if is_peer_key_revoked(self._ssl_object):
            self.close()
            return ClientResponse(error=f"the manifest revokes the key of {self._server_name}")
        response = self._response = ClientResponse()
        self._remaining_bytes = max_body_bytes + MAX_HEAD_BYTES
        self._finished.clear()
        lines = [
            f"{'GET' if body is None else 'POST'} {target} HTTP/1.1",
            f"host: {self._server_name}",
        ]
        if body is not None:
            lines.append(f"content-length: {len(body)}")
        lines += [f"{name}: {value}" for name, value in headers.items()]
        self._transport.write("\r\n".join([*lines, "", ""]).encode("ascii") + (body or b""))
        try:
            while not self._finished.is_set():
                remaining_bytes = self._remaining_bytes
                try:
                    async with asyncio.timeout(timeout_seconds):
                        await self._finished.wait()
                except TimeoutError:
                    if self._remaining_bytes == remaining_bytes:
                        self._fail_response(f"no data for {timeout_seconds:g} s")
        finally:
            if not self._finished.is_set():
                self.close()
            response.body = b"".join(self._body_parts)
            self._body_parts.clear()
            self._response, self._remaining_bytes = ClientResponse(), 0
        return response

    def close(self) -> None:
        """Close at once."""
        self.is_closed = True
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._ssl_object = transport.get_extra_info("ssl_object")

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail_response("the server closed the connection")

    def data_received(self, data: bytes) -> None:
        self._remaining_bytes -= len(data)
        if self._remaining_bytes < 0:
            self._fail_response("the response is larger than expected")
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._fail_response(f"malformed HTTP response: {error}")

    def on_headers_complete(self) -> None:
        self._response.status = self._parser.get_status_code()

    def on_body(self, body: bytes) -> None:
        self._body_parts.append(body)

    def on_message_complete(self) -> None:
        self._finished.set()
        if not self._parser.should_keep_alive():
            self.close()

    def _fail_response(self, reason: str) -> None:
        if not self._finished.is_set():
            self._response.error = reason
            self._finished.set()
        self.close()
