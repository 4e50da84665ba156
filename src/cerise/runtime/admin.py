"""The admin port: /metrics, /livez, /readyz and /status over plain HTTP, read-only."""

import asyncio
import os
from typing import cast

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from cerise.errors import UnavailableError
from cerise.runtime.context import NodeContext
from cerise.transport.http.messages import Request, Response, Route
from cerise.transport.http.server import HttpApplication
from cerise.transport.tls_server import TlsStream

_MAX_CONNECTION_COUNT = 64
_CONNECTION_LIFETIME_SECONDS = 10.0


class _PlainStream(asyncio.Protocol):
    """Presents a TCP connection to the HTTP server as a stream."""

    def __init__(self, application: HttpApplication[None], streams: set["_PlainStream"]) -> None:
        self._streams = streams
        self._handler = application.create_connection(cast(TlsStream, self))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._streams.add(self)
        is_admitted = len(self._streams) <= _MAX_CONNECTION_COUNT
        self._timer = asyncio.get_running_loop().call_later(
            _CONNECTION_LIFETIME_SECONDS if is_admitted else 0, self._transport.abort
        )

    def data_received(self, data: bytes) -> None:
        self._handler.handle_data(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._streams.discard(self)
        self._handler.handle_close()

    def write(self, data: bytes) -> None:
        # One response for each connection bounds the work and the output buffer of a client.
        if not self._transport.is_closing():
            self._transport.write(data)
            self._transport.close()

    def close(self) -> None:
        self._transport.close()

    def set_reading_paused(self, is_paused: bool) -> None:
        """Do nothing: `write` closes the connection, which ends reading."""


async def start_admin_server(context: NodeContext) -> asyncio.Server:
    """Listen on `admin_host` and the node's `admin_port`."""
    headers = (("connection", "close"),)

    def create_text_response(text: str, status: int = 200) -> Response:
        return Response(f"{text}\n".encode(), status, "text/plain", headers)

    def get_liveness(_request: Request[None]) -> Response:
        return create_text_response("live")

    def get_readiness(_request: Request[None]) -> Response:
        is_ready = context.is_ready()
        return create_text_response("ready" if is_ready else "not ready", 200 if is_ready else 503)

    def get_metrics(_request: Request[None]) -> Response:
        return Response(generate_latest(context.registry), 200, CONTENT_TYPE_LATEST, headers)

    def get_status(_request: Request[None]) -> Response:
        status = {
            "leader": False,
            **context.get_role_status(),
            "name": context.node.name,
            "cluster_id": context.alliance.cluster_id,
            "pid": os.getpid(),
            "ready": context.is_ready(),
            "manifest_revision": context.alliance.revision,
            "has_free_disk": context.has_free_disk,
        }
        return Response(msgspec.json.encode(status, enc_hook=str), headers=headers)

    handlers = {
        "/livez": get_liveness,
        "/readyz": get_readiness,
        "/metrics": get_metrics,
        "/status": get_status,
    }
    application = HttpApplication[None](
        [Route("GET", path, handle, is_public=True) for path, handle in handlers.items()],
        authenticate=lambda _token: None,
    )
    streams: set[_PlainStream] = set()
    host, port = context.settings.admin_host, context.node.admin_port
    try:
        return await asyncio.get_running_loop().create_server(
            lambda: _PlainStream(application, streams), host, port
        )
    except OSError as error:
        raise UnavailableError(
            f"cannot listen on admin port {host}:{port} ({error.strerror}); "
            "stop the process that uses it"
        ) from None
