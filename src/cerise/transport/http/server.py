"""Parsing, routing and limits of the HTTP server.

A request is routed and authenticated when its headers end, before any of its body is stored.
Each connection serves one request at a time, in order.
"""

import asyncio
import re
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, Generic, cast
from urllib.parse import unquote

import httptools

from cerise.errors import AuthorizationError, CeriseError
from cerise.transport.http.messages import (
    HttpError,
    PendingResponse,
    PrincipalT,
    Request,
    Response,
    Route,
    StreamingResponse,
    create_problem_response,
    encode_head,
)
from cerise.transport.streams import Stream

MAX_HEAD_BYTES = 16_384
MAX_PIPELINED_COUNT = 64
# The body of a request that failed routing or authentication is discarded up to this size before
# the error is sent, since many clients read nothing until they have sent everything.
_MAX_DISCARDED_BYTES = 1 << 20
_FEED_BYTES = 4096
_WRITE_BYTES = 65_536
_CHALLENGE = (("www-authenticate", "Bearer"),)
_SCHEME_AND_AUTHORITY = re.compile(rb"\Ahttps?://[^/]*/?", re.IGNORECASE)


class HttpApplication(Generic[PrincipalT]):
    """A set of routes. Pass `create_connection` to TlsServer as `create_handler`.

    `authenticate` gets the bearer token of every request to a route that is not public, and raises
    AuthorizationError if it is invalid. Without `keeps_alive`, a connection gets one response.
    """

    def __init__(
        self,
        routes: Iterable[Route[PrincipalT]],
        authenticate: Callable[[bytes], PrincipalT],
        *,
        keeps_alive: bool = True,
    ) -> None:
        self.authenticate = authenticate
        self.keeps_alive = keeps_alive
        routes_by_path: dict[str, dict[bytes, Route[PrincipalT]]] = {}
        for route in routes:
            routes_by_path.setdefault(route.path, {})[route.method.encode()] = route
            if route.method == "GET":
                routes_by_path[route.path][b"HEAD"] = route
        self._fixed_paths = {
            path.encode(): methods for path, methods in routes_by_path.items() if "{" not in path
        }
        self._patterns = [
            (re.compile(re.sub(r"\\{(\w+)\\}", r"(?P<\1>[^/]+)", re.escape(path))), methods)
            for path, methods in routes_by_path.items()
            if "{" in path
        ]

    def create_connection(self, stream: Stream) -> "HttpConnection[PrincipalT]":
        """Return the handler of a new stream."""
        return HttpConnection(self, stream)

    def find_route(self, method: bytes, path: bytes) -> tuple[Route[PrincipalT], dict[str, str]]:
        """Return the route and its path parameters, or raise HttpError."""
        parameters = {}
        methods = self._fixed_paths.get(path)
        if methods is None:
            for pattern, methods in self._patterns:  # noqa: B007
                if match := pattern.fullmatch(path.decode("latin-1")):
                    parameters = {name: unquote(text) for name, text in match.groupdict().items()}
                    break
            else:
                raise HttpError(404, f"no resource has the path {path.decode('latin-1')[:200]!r}")
        route = methods.get(method)
        if route is None:
            allowed = b", ".join(methods).decode()
            raise HttpError(405, f"this path supports only {allowed}", (("allow", allowed),))
        return route, parameters


class HttpConnection(Generic[PrincipalT]):
    """One client. The `on_` methods are the callbacks that httptools requires."""

    def __init__(self, application: HttpApplication[PrincipalT], stream: Stream) -> None:
        self._application = application
        self._stream = stream
        self._parser: Any = httptools.HttpRequestParser(self)
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._body_parts: list[bytes] = []
        # The bytes that may still be received before the current head or body must end.
        self._remaining_bytes = MAX_HEAD_BYTES
        self._current: tuple[Route[PrincipalT], Request[PrincipalT]] | CeriseError | None = None
        # Parsed requests or their errors, each with whether the connection stays open after it,
        # its method and its HTTP version.
        self._queue: deque[
            tuple[tuple[Route[PrincipalT], Request[PrincipalT]] | CeriseError, bool, bytes, str]
        ] = deque()
        self._method = b""
        self._version = "1.1"
        # The head of the current request without its Upgrade header, until it is parsed again.
        self._plain_head = b""
        self._keeps_alive = True
        self._omits_body = False
        self._accepts_chunks = True
        self._is_busy = False
        self._is_dispatching = False
        self._is_paused = False
        self._is_authenticated = False
        self._task: asyncio.Task[None] | None = None

    def handle_data(self, data: bytes) -> None:
        """Parse `data`, and start the first complete request."""
        if self._parser is None:
            return
        try:
            # httptools buffers an unfinished header, so the limit is checked between short feeds.
            for offset in range(0, len(data), _FEED_BYTES):
                part = data[offset : offset + _FEED_BYTES]
                self._remaining_bytes -= len(part)
                self._feed_parser(part)
                if self._remaining_bytes < 0:
                    raise self._create_size_error()
        except httptools.HttpParserCallbackError as error:
            if not isinstance(error.__context__, CeriseError):
                raise
            self._fail_connection(error.__context__)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._fail_connection(HttpError(400, f"malformed HTTP/1.1 request: {error}"))
        except CeriseError as error:
            self._fail_connection(error)
        self._dispatch_requests()

    def handle_close(self) -> None:
        """Cancel the running handler."""
        self._parser = self._current = None
        self._queue.clear()
        if self._task is not None:
            self._task.cancel()

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        headers, self._headers = self._headers, {}
        url, self._url = self._url, b""
        method = self._method = self._parser.get_method()
        self._version = self._parser.get_http_version()
        if self._version != "1.1":
            headers.pop(b"expect", None)
        if headers.pop(b"upgrade", None) is not None and self._parser.should_upgrade():
            version = self._version.encode()
            lines = b"".join(b"%b: %b\r\n" % item for item in headers.items())
            self._plain_head = b"%b %b HTTP/%b\r\n%b\r\n" % (method, url, version, lines)
            return
        path, _, query_string = url.partition(b"?")
        if not path.startswith(b"/"):
            path = _SCHEME_AND_AUTHORITY.sub(b"/", path)
        try:
            route, parameters = self._application.find_route(method, path)
            principal = cast(PrincipalT, None) if route.is_public else self._authenticate(headers)
            request = Request(headers, parameters, query_string, principal, self._send_response)
            self._current = (route, request)
            # The parser permits any number of leading zeros, and `int` at most 4,300 digits.
            if float(headers.get(b"content-length", 0)) > route.max_body_bytes:
                raise self._create_size_error()
        except CeriseError as error:
            if b"expect" in headers:
                raise
            self._current = error
            self._remaining_bytes = _MAX_DISCARDED_BYTES
        else:
            self._remaining_bytes = route.max_body_bytes + MAX_HEAD_BYTES
            if b"expect" in headers and not self._is_busy and not self._queue:
                self._stream.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, body: bytes) -> None:
        if type(self._current) is tuple:
            self._body_parts.append(body)

    def on_message_complete(self) -> None:
        current = self._current
        if current is None:
            if self._plain_head:
                return
            raise RuntimeError("the parser ended a message that has no head")
        keeps_alive = (
            self._application.keeps_alive
            and self._version == "1.1"
            and self._parser.should_keep_alive()
        )
        if isinstance(current, tuple):
            current[1].body = b"".join(self._body_parts)
            self._body_parts.clear()
            if len(current[1].body) > current[0].max_body_bytes:
                raise self._create_size_error()
        else:
            # Closing makes a client without a valid token pass the listener's rate limit again.
            keeps_alive = False
        if len(self._queue) >= MAX_PIPELINED_COUNT:
            raise HttpError(429, f"more than {MAX_PIPELINED_COUNT} requests are pipelined")
        self._queue.append((current, keeps_alive, self._method, self._version))
        self._method = b""
        self._current = None
        self._remaining_bytes = MAX_HEAD_BYTES
        if self._headers:
            # Trailers must not become headers of the next request.
            self._headers = {}

    def _feed_parser(self, data: bytes) -> None:
        """Parse `data`, and decline every upgrade offer by ignoring it.

        httptools skips the body of such a request, so a new parser reads it without the offer.
        """
        while True:
            try:
                self._parser.feed_data(data)
                return
            except httptools.HttpParserUpgrade as upgrade:
                if not self._plain_head:
                    raise
                data, self._plain_head = self._plain_head + data[upgrade.args[0] :], b""
                self._parser = httptools.HttpRequestParser(self)

    def _authenticate(self, headers: dict[bytes, bytes]) -> PrincipalT:
        scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
        if scheme.lower() != b"bearer":
            raise HttpError(401, "send the header 'Authorization: Bearer TOKEN'", _CHALLENGE)
        try:
            principal = self._application.authenticate(token)
        except AuthorizationError as error:
            raise HttpError(401, str(error), _CHALLENGE) from error
        if not self._is_authenticated:
            self._is_authenticated = True
            self._stream.mark_authenticated()
        return principal

    def _create_size_error(self) -> CeriseError:
        if self._current is None:
            return HttpError(431, f"the request line and headers exceed {MAX_HEAD_BYTES} bytes")
        if isinstance(self._current, CeriseError):
            return self._current
        return HttpError(413, f"the request body exceeds {self._current[0].max_body_bytes} bytes")

    def _fail_connection(self, error: CeriseError) -> None:
        self._parser = None
        self._queue.append((error, False, self._method, self._version))

    def _dispatch_requests(self) -> None:
        if self._is_dispatching:
            return
        self._is_dispatching = True
        while self._queue and not self._is_busy:
            item, self._keeps_alive, method, version = self._queue.popleft()
            self._omits_body, self._accepts_chunks = method == b"HEAD", version == "1.1"
            self._is_busy = True
            try:
                if not isinstance(item, tuple):
                    raise item
                route, request = item
                if not route.is_public:
                    # The token may have been revoked or may have expired since the head arrived.
                    self._authenticate(request.headers)
                if request.query_string and not route.accepts_query:
                    raise HttpError(400, f"invalid query string: {route.path} has no parameters")
                result = route.handle(request)
            except CeriseError as error:
                result = create_problem_response(error)
            if isinstance(result, Response):
                self._send_response(result)
            elif result is not None:
                self._task = asyncio.create_task(self._await_response(result))
                # A task that is cancelled before its first step never starts the coroutine.
                self._task.add_done_callback(lambda _task, pending=result: pending.close())  # type: ignore[misc]
        self._is_dispatching = False
        if self._is_paused != bool(self._queue):
            self._is_paused = not self._is_paused
            self._stream.set_reading_paused(self._is_paused)

    def _send_response(self, response: Response) -> None:
        self._stream.write(
            b"%b%bcontent-length: %d\r\n\r\n%b"
            % (
                encode_head(
                    response.status, response.content_type, response.headers, int(time.time())
                ),
                b"" if self._keeps_alive else b"connection: close\r\n",
                len(response.body),
                b"" if self._omits_body else response.body,
            )
        )
        self._finish_response()

    def _finish_response(self) -> None:
        self._is_busy = False
        self._task = None
        if not self._keeps_alive:
            self._stream.close()
        elif self._queue:
            self._dispatch_requests()

    async def _await_response(self, pending: PendingResponse) -> None:
        try:
            try:
                response = await pending
            except CeriseError as error:
                response = create_problem_response(error)
            if isinstance(response, Response):
                self._send_response(response)
            else:
                await self._stream_response(response)
        except CeriseError:
            self._stream.abort()
        except Exception:
            self._task = None
            self._stream.abort()
            raise

    async def _stream_response(self, response: StreamingResponse) -> None:
        # For HTTP/1.0, closing the connection ends a body of unknown length.
        is_chunked = response.content_length is None and self._accepts_chunks
        framing = b"" if self._keeps_alive else b"connection: close\r\n"
        if is_chunked:
            framing += b"transfer-encoding: chunked\r\n"
        elif response.content_length is not None:
            framing += b"content-length: %d\r\n" % response.content_length
        head = encode_head(
            response.status, response.content_type, response.headers, int(time.time())
        )
        self._stream.write(b"%b%b\r\n" % (head, framing))
        if self._omits_body:
            self._finish_response()
            return
        async for chunk in response.chunks:
            for offset in range(0, len(chunk), _WRITE_BYTES):
                part = bytes(chunk[offset : offset + _WRITE_BYTES])
                self._stream.write(b"%x\r\n%b\r\n" % (len(part), part) if is_chunked else part)
                await self._stream.drain()
                # `drain` does not yield while the client keeps up.
                await asyncio.sleep(0)
        if is_chunked:
            self._stream.write(b"0\r\n\r\n")
        self._finish_response()
