"""Parsing, routing and limits of the HTTP server.

A request is routed and authenticated when its headers end, before any of its body is stored.
A connection starts its requests and sends their responses in order. Only those of concurrent
routes overlap.
"""

import asyncio
import contextlib
import functools
import re
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Hashable, Iterable
from typing import Any, Generic, cast
from urllib.parse import unquote

import httptools

from cerise.errors import AuthorizationError, CeriseError
from cerise.transport.http.messages import (
    HttpError,
    LazyResponse,
    PendingResponse,
    PrincipalT,
    Request,
    Response,
    Route,
    StreamingResponse,
    create_problem_response,
    encode_head,
)
from cerise.transport.scheduler import CallerScheduler
from cerise.transport.streams import Stream

MAX_HEAD_BYTES = 16_384
MAX_PIPELINED_COUNT = 64
# The body of a request that failed routing or authentication is discarded up to this size before
# the error is sent, since many clients read nothing until they have sent everything.
_MAX_DISCARDED_BYTES = 1 << 20
# Concurrent requests overlap only while their bodies total this much. Otherwise one connection
# could submit more work at once than an idle server admits.
_MAX_CONCURRENT_BODY_BYTES = 128 << 10
_FEED_BYTES = 4096
_WRITE_BYTES = 65_536
_CHALLENGE = (("www-authenticate", "Bearer"),)
_SCHEME_AND_AUTHORITY = re.compile(rb"\Ahttps?://[^/]*/?", re.IGNORECASE)


class _Exchange(Generic[PrincipalT]):
    """A parsed request or its error, and then its response."""

    __slots__ = (
        "accepts_chunks",
        "body_size",
        "is_concurrent",
        "item",
        "keeps_alive",
        "omits_body",
        "result",
        "streamed_item",
    )

    def __init__(
        self,
        item: tuple[Route[PrincipalT], Request[PrincipalT]] | CeriseError,
        keeps_alive: bool,
        method: bytes,
        version: str,
    ) -> None:
        # None once it has started.
        self.item: tuple[Route[PrincipalT], Request[PrincipalT]] | CeriseError | None = item
        self.is_concurrent = isinstance(item, tuple) and item[0].is_concurrent
        self.body_size = len(item[1].body) if isinstance(item, tuple) else 0
        self.keeps_alive = keeps_alive
        self.omits_body = method == b"HEAD"
        self.accepts_chunks = version == "1.1"
        # The request, while its handler may stream a response.
        self.streamed_item: tuple[Route[PrincipalT], Request[PrincipalT]] | None = None
        # None until the handler responds, and while a task sends the response.
        self.result: Response | LazyResponse | None = None


def _ignore_response(_response: Response | LazyResponse) -> None:
    """The `respond` of a request that has not started."""


async def _iterate_body(body: bytes) -> AsyncGenerator[bytes, None]:
    yield body


class HttpApplication(Generic[PrincipalT]):
    """A set of routes. Pass `create_connection` to TlsServer as `create_handler`.

    `authenticate` gets the bearer token of every request to a route that is not public, and raises
    AuthorizationError if it is invalid. `check_route` may then refuse the request too. Both run
    again during a StreamingResponse, which their errors abort.
    Without `keeps_alive`, which may change, a connection closes after its next request.
    With `identify_caller`, principals with different results get equal shares of a busy server.
    """

    def __init__(
        self,
        routes: Iterable[Route[PrincipalT]],
        authenticate: Callable[[bytes], PrincipalT],
        *,
        keeps_alive: bool = True,
        identify_caller: Callable[[PrincipalT], Hashable] = lambda _principal: None,
        check_route: Callable[[Route[PrincipalT]], None] = lambda _route: None,
    ) -> None:
        self.check_route = check_route
        self.authenticate = authenticate
        self.keeps_alive = keeps_alive
        self.identify_caller = identify_caller
        self.scheduler = CallerScheduler()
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
        self._body_size = 0
        self._has_reported_body = False
        # The bytes that may still be received before the current head or body must end.
        self._remaining_bytes = MAX_HEAD_BYTES
        self._current: tuple[Route[PrincipalT], Request[PrincipalT]] | CeriseError | None = None
        self._unparsed = b""
        # The requests that have not started, and those that have and await their response.
        self._queue: deque[_Exchange[PrincipalT]] = deque()
        self._started: deque[_Exchange[PrincipalT]] = deque()
        self._method = b""
        self._version = "1.1"
        # The head of the current request without its Upgrade header, until it is parsed again.
        self._plain_head = b""
        # True while steps are running or deferred.
        self._is_dispatching = False
        # That of the latest token.
        self._caller: Hashable = None
        self._is_paused = False
        self._is_authenticated = False
        self._task: asyncio.Task[None] | None = None

    def handle_data(self, data: bytes) -> None:
        """Parse `data` and start its requests, now or in the caller's turn."""
        if self._parser is not None:
            self._unparsed += data
            self._dispatch_requests()

    def _parse_received(self) -> None:
        data, self._unparsed = self._unparsed, b""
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
        if self._body_size or self._has_reported_body:
            self._has_reported_body = self._body_size > 0
            self._stream.record_unfinished_input(self._body_size)

    def handle_close(self) -> None:
        """Cancel the running handler."""
        self._parser = self._current = None
        self._unparsed = b""
        self._body_parts.clear()
        self._queue.clear()
        self._started.clear()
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
            request = Request(headers, parameters, query_string, principal, _ignore_response)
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
            if b"expect" in headers and not self._started and not self._queue:
                self._stream.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, body: bytes) -> None:
        if type(self._current) is tuple:
            self._body_parts.append(body)
            self._body_size += len(body)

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
            self._body_size = 0
            if len(current[1].body) > current[0].max_body_bytes:
                raise self._create_size_error()
        else:
            # Closing makes a client without a valid token pass the listener's rate limit again.
            keeps_alive = False
        if len(self._queue) >= MAX_PIPELINED_COUNT:
            raise HttpError(429, f"more than {MAX_PIPELINED_COUNT} requests are pipelined")
        self._queue.append(_Exchange(current, keeps_alive, self._method, self._version))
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
        self._caller = self._application.identify_caller(principal)
        if not self._is_authenticated:
            self._is_authenticated = True
            self._stream.mark_authenticated()
        return principal

    def _check_access(self, route: Route[PrincipalT], request: Request[PrincipalT]) -> None:
        if not route.is_public:
            # The token may have been revoked or may have expired since the head arrived.
            self._authenticate(request.headers)
            self._application.check_route(route)

    def _create_size_error(self) -> CeriseError:
        if self._current is None:
            return HttpError(431, f"the request line and headers exceed {MAX_HEAD_BYTES} bytes")
        if isinstance(self._current, CeriseError):
            return self._current
        return HttpError(413, f"the request body exceeds {self._current[0].max_body_bytes} bytes")

    def _fail_connection(self, error: CeriseError) -> None:
        self._parser = None
        self._queue.append(_Exchange(error, False, self._method, self._version))

    def _dispatch_requests(self) -> None:
        """Run steps until none is left, or until the caller has used its share of the time."""
        if not self._is_dispatching:
            self._is_dispatching = True
            scheduler = self._application.scheduler
            while step := self._select_step():
                if self._caller is None:
                    step()
                elif scheduler.is_ready(self._caller):
                    scheduler.run_step(self._caller, step)
                else:
                    scheduler.defer_call(self._caller, self._resume_dispatch)
                    break
            else:
                self._is_dispatching = False
        if self._is_paused != bool(self._queue or self._unparsed):
            self._is_paused = not self._is_paused
            self._stream.set_reading_paused(self._is_paused)

    def _resume_dispatch(self) -> None:
        try:
            if step := self._select_step():
                self._application.scheduler.run_step(self._caller, step)
            self._is_dispatching = False
            self._dispatch_requests()
        except Exception as error:
            self._stream.abort()
            context = {"message": "HTTP handler failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    def _select_step(self) -> Callable[[], None] | None:
        started = self._started
        if self._unparsed:
            return self._parse_received
        if started and callable(started[0].result):
            return self._create_response
        if self._queue and (
            not started
            or (
                self._queue[0].is_concurrent
                and started[-1].is_concurrent
                and started[-1].keeps_alive
                and len(started) < MAX_PIPELINED_COUNT
                and sum(each.body_size for each in started) + self._queue[0].body_size
                <= _MAX_CONCURRENT_BODY_BYTES
            )
        ):
            return self._start_request
        return None

    def _create_response(self) -> None:
        exchange = self._started[0]
        self._set_result(exchange, cast(LazyResponse, exchange.result)())

    def _start_request(self) -> None:
        exchange = self._queue.popleft()
        self._started.append(exchange)
        item, exchange.item = exchange.item, None
        try:
            if not isinstance(item, tuple):
                raise cast(CeriseError, item)
            route, request = item
            self._check_access(route, request)
            if request.query_string and not route.accepts_query:
                raise HttpError(400, f"invalid query string: {route.path} has no parameters")
            request.respond = functools.partial(self._set_result, exchange)
            result = route.handle(request)
        except CeriseError as error:
            result = create_problem_response(error)
        if isinstance(result, Response):
            self._set_result(exchange, result)
        elif result is not None:
            exchange.streamed_item = route, request
            self._task = self._start_response(exchange, result)
            # A task that is cancelled before its first step never starts the coroutine.
            self._task.add_done_callback(lambda _task: result.close())

    def _set_result(self, exchange: _Exchange[PrincipalT], result: Response | LazyResponse) -> None:
        exchange.result = result
        self._send_responses()

    def _send_responses(self) -> None:
        """Send the responses that no unfinished request precedes."""
        while self._started and isinstance(response := self._started[0].result, Response):
            exchange = self._started[0]
            exchange.result = None
            if len(response.body) > _WRITE_BYTES:
                # The next response waits until the client has read this one.
                streaming = StreamingResponse(
                    _iterate_body(response.body),
                    response.content_type,
                    len(response.body),
                    response.status,
                    response.headers,
                )
                self._task = self._start_response(exchange, streaming)
                break
            self._stream.write(
                b"%b%bcontent-length: %d\r\n\r\n%b"
                % (
                    encode_head(
                        response.status, response.content_type, response.headers, int(time.time())
                    ),
                    b"" if exchange.keeps_alive else b"connection: close\r\n",
                    len(response.body),
                    b"" if exchange.omits_body else response.body,
                )
            )
            self._finish_exchange()
        self._dispatch_requests()

    def _finish_exchange(self) -> None:
        # A failed write has closed the connection, and removed the exchange.
        if self._started and not self._started.popleft().keeps_alive:
            self.handle_close()
            self._stream.close()

    def _start_response(
        self, exchange: _Exchange[PrincipalT], pending: PendingResponse | StreamingResponse
    ) -> asyncio.Task[None]:
        coroutine = self._await_response(exchange, pending)
        if self._caller is None:
            return asyncio.create_task(coroutine)
        return self._application.scheduler.start_task(self._caller, coroutine)

    async def _await_response(
        self, exchange: _Exchange[PrincipalT], pending: PendingResponse | StreamingResponse
    ) -> None:
        try:
            try:
                response = pending if isinstance(pending, StreamingResponse) else await pending
            except CeriseError as error:
                response = create_problem_response(error)
            if isinstance(response, StreamingResponse):
                async with contextlib.aclosing(response.chunks):
                    await self._stream_response(exchange, response)
                self._task = None
                self._finish_exchange()
            else:
                self._task, exchange.result, exchange.streamed_item = None, response, None
            self._send_responses()
        except CeriseError:
            self._stream.abort()
        except Exception:
            self._task = None
            self._stream.abort()
            raise

    async def _stream_response(
        self, exchange: _Exchange[PrincipalT], response: StreamingResponse
    ) -> None:
        # For HTTP/1.0, closing the connection ends a body of unknown length.
        is_chunked = response.content_length is None and exchange.accepts_chunks
        framing = b"" if exchange.keeps_alive else b"connection: close\r\n"
        if is_chunked:
            framing += b"transfer-encoding: chunked\r\n"
        elif response.content_length is not None:
            framing += b"content-length: %d\r\n" % response.content_length
        head = encode_head(
            response.status, response.content_type, response.headers, int(time.time())
        )
        self._stream.write(b"%b%b\r\n" % (head, framing))
        if exchange.omits_body:
            return
        async for chunk in response.chunks:
            for offset in range(0, len(chunk), _WRITE_BYTES):
                if exchange.streamed_item is not None:
                    self._check_access(*exchange.streamed_item)
                part = bytes(chunk[offset : offset + _WRITE_BYTES])
                self._stream.write(b"%x\r\n%b\r\n" % (len(part), part) if is_chunked else part)
                await self._stream.drain()
                # `drain` does not yield while the client keeps up.
                await asyncio.sleep(0)
        if is_chunked:
            self._stream.write(b"0\r\n\r\n")
