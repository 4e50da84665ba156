"""Requests, responses and errors of the HTTP server."""

import functools
import math
from collections.abc import AsyncGenerator, Callable, Coroutine
from dataclasses import dataclass
from email.utils import formatdate
from http import HTTPStatus
from typing import Any, Generic, TypeVar
from urllib.parse import parse_qsl

import msgspec

from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError

PROBLEM_CONTENT_TYPE = "application/problem+json"
EVENT_STREAM_CONTENT_TYPE = "text/event-stream"
KEEPALIVE_EVENT = b":\n\n"
_MAX_QUERY_FIELD_COUNT = 32

PrincipalT = TypeVar("PrincipalT")
BodyT = TypeVar("BodyT")
QueryT = TypeVar("QueryT")
Headers = tuple[tuple[str, str], ...]


def _parse_float(text: str) -> float:
    number = float(text)
    if math.isinf(number):
        raise ValueError("a number is out of range")
    return int(number) if number.is_integer() and abs(number) <= 2**53 else number


_integer_decoder = msgspec.json.Decoder(float_hook=_parse_float)


class Problem(msgspec.Struct, frozen=True):
    """An error as in RFC 9457. `detail` names the cause and the correction."""

    status: int
    title: str
    detail: str


class HttpError(CeriseError):
    """An error with a specific status code."""

    def __init__(self, status: int, detail: str, headers: Headers = ()) -> None:
        super().__init__(detail)
        self.status = status
        self.headers = headers


class Response(msgspec.Struct, frozen=True, gc=False):
    """A complete response. Header values must not contain a client's text."""

    body: bytes
    status: int = 200
    content_type: str = "application/json"
    headers: Headers = ()


# Creates a response that takes long to encode. The server calls it in its caller's turn.
LazyResponse = Callable[[], Response]


class StreamingResponse(msgspec.Struct, frozen=True):
    """A response whose next chunk is requested once the client has taken the previous one.

    Without `content_length` it is sent chunked, except to an HTTP/1.0 client. An exception from
    `chunks` aborts the connection, so that the client sees an incomplete body. The server closes
    `chunks` when the client disconnects.
    """

    chunks: AsyncGenerator[bytes | memoryview, None]
    content_type: str
    content_length: int | None = None
    status: int = 200
    headers: Headers = ()


class Request(msgspec.Struct, Generic[PrincipalT]):
    """A request that matched a route. Header names are in lower case."""

    headers: dict[bytes, bytes]
    # The values of the route's `{name}` segments.
    path_parameters: dict[str, str]
    query_string: bytes
    # None on a public route.
    principal: PrincipalT
    # Sends the response of a handler that returned None. Call it exactly once.
    respond: Callable[[Response | LazyResponse], None]
    body: bytes = b""

    def parse_body(self, decoder: msgspec.json.Decoder[BodyT]) -> BodyT:
        """Decode the body as JSON, whatever its declared type, or raise InputError."""
        try:
            try:
                return decoder.decode(self.body)
            except msgspec.ValidationError:
                # JSON Schema counts 5.0 as an integer, and msgspec does not.
                return decoder.decode(msgspec.json.encode(_integer_decoder.decode(self.body)))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"invalid request body: {str(error)[:500]}") from None

    def parse_query(self, query_type: type[QueryT]) -> QueryT:
        """Convert the query string to the Struct `query_type`, or raise InputError."""
        try:
            fields = parse_qsl(
                self.query_string.decode(),
                keep_blank_values=True,
                max_num_fields=_MAX_QUERY_FIELD_COUNT,
            )
            if len(dict(fields)) < len(fields):
                raise ValueError("a parameter is repeated")
            return msgspec.convert(dict(fields), query_type, strict=False)
        except ValueError as error:
            raise InputError(f"invalid query string: {error}") from error


PendingResponse = Coroutine[Any, Any, Response | LazyResponse | StreamingResponse]


@dataclass(frozen=True)
class Route(Generic[PrincipalT]):
    """An endpoint. `path` may contain whole `{name}` segments.

    `handle` is a coroutine function, or returns a Response, or returns None and later calls
    `request.respond`, which saves a task. A CeriseError that it raises becomes a problem document.
    Pipelined requests to routes with `is_concurrent` start without waiting for each other's
    responses. Their `handle` must not be a coroutine function.
    """

    method: str
    path: str
    handle: Callable[[Request[PrincipalT]], Response | PendingResponse | None]
    max_body_bytes: int = 0
    is_public: bool = False
    accepts_query: bool = True
    is_concurrent: bool = False


def create_event_stream(events: AsyncGenerator[bytes, None]) -> StreamingResponse:
    """Return server-sent `events` with the headers that disable a proxy's cache and buffering."""
    headers = (("cache-control", "no-store"), ("x-accel-buffering", "no"))
    return StreamingResponse(events, EVENT_STREAM_CONTENT_TYPE, headers=headers)


def create_problem_response(error: CeriseError) -> Response:
    """Return the problem document for `error`."""
    headers: Headers = ()
    if isinstance(error, HttpError):
        status, headers = error.status, error.headers
    elif isinstance(error, InputError):
        status = 400
    elif isinstance(error, AuthorizationError):
        status = 403
    elif isinstance(error, UnavailableError):
        status, headers = 503, (("retry-after", "1"),)
    else:
        status = 500
    problem = Problem(status, HTTPStatus(status).phrase, str(error))
    return Response(msgspec.json.encode(problem), status, PROBLEM_CONTENT_TYPE, headers)


@functools.lru_cache(maxsize=256)
def encode_head(status: int, content_type: str, headers: Headers, time_seconds: int) -> bytes:
    """Return the status line and the header lines, without the framing header."""
    lines = [
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}",
        f"date: {formatdate(time_seconds, usegmt=True)}",
        f"content-type: {content_type}",
        *(f"{name}: {value}" for name, value in headers),
    ]
    return "".join(f"{line}\r\n" for line in lines).encode("ascii")
