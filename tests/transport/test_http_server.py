"""What HTTP/1.1 requires of every server."""

import asyncio
import re
import time
from email.utils import parsedate_to_datetime
from unittest import mock

import pytest

from cerise.transport.http.messages import Response, Route, StreamingResponse
from cerise.transport.http.server import HttpApplication
from tests.support.event_loop import run_in_loop, wait_until_true


async def stream_words(_request):
    async def generate_words():
        yield b"one"
        yield b"two"

    return StreamingResponse(generate_words(), "text/plain")


ROUTES = [
    Route("GET", "/stream", stream_words, is_public=True),
    Route("GET", "/page", lambda request: Response(b"page" + request.query_string), is_public=True),
    Route("POST", "/echo", lambda request: Response(request.body), 100, is_public=True),
]


def exchange_bytes(data: bytes, part_size: int = 1000) -> list[tuple[int, dict[str, str], str]]:
    """Return the status, headers and body of each response."""
    stream = mock.Mock()
    connection = HttpApplication(ROUTES, lambda _token: None).create_connection(stream)
    for offset in range(0, len(data), part_size):
        connection.handle_data(data[offset : offset + part_size])
    output = b"".join(call.args[0] for call in stream.write.call_args_list).decode()
    responses = []
    for text in re.split(r"HTTP/1.1 (?=\d)", output)[1:]:
        head, body = text.split("\r\n\r\n")
        headers = dict(line.split(": ") for line in head.split("\r\n")[1:])
        responses.append((int(head[:3]), headers, body))
    return responses


def test_head_gets_the_headers_of_get_and_never_a_body() -> None:
    head, get, missing = exchange_bytes(
        b"HEAD /page HTTP/1.1\r\n\r\nGET /page HTTP/1.1\r\n\r\nHEAD /none HTTP/1.1\r\n\r\n"
    )

    assert [each[::2] for each in (head, get, missing)] == [(200, ""), (200, "page"), (404, "")]
    assert head[1]["content-length"] == "4"
    assert abs(parsedate_to_datetime(get[1]["date"]).timestamp() - time.time()) < 60


@pytest.mark.parametrize("part_size", [1, 7, 1000])
@pytest.mark.parametrize(
    "body",
    [b"Content-Length: 2\r\n\r\nab", b"Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"],
)
def test_upgrade_offer_is_ignored(body: bytes, part_size: int) -> None:
    request = b"POST /echo HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n" + body

    assert [each[::2] for each in exchange_bytes(2 * request, part_size)] == [(200, "ab")] * 2


@pytest.mark.parametrize(
    ("request_head", "expected_body"),
    [
        (b"GET /stream HTTP/1.0", b"onetwo"),
        (b"GET /stream HTTP/1.0\r\nConnection: keep-alive", b"onetwo"),
        (b"GET /page HTTP/1.0\r\nConnection: keep-alive\r\nExpect: 100-continue", b"page"),
        (b"GET /stream HTTP/1.1\r\nConnection: close", b"3\r\none\r\n3\r\ntwo\r\n0\r\n\r\n"),
    ],
)
@run_in_loop
async def test_http_1_0_gets_no_chunks_and_no_persistent_connection(request_head, expected_body):
    stream = mock.Mock(drain=lambda: asyncio.sleep(0))
    connection = HttpApplication(ROUTES, lambda _token: None).create_connection(stream)

    connection.handle_data(request_head + b"\r\n\r\n")
    await wait_until_true(lambda: stream.close.called)

    output = b"".join(call.args[0] for call in stream.write.call_args_list)
    head, body = output.split(b"\r\n\r\n", 1)
    assert body == expected_body
    assert b"connection: close" in head
    assert (b"chunked" in head) == (b"HTTP/1.1" in request_head)


@pytest.mark.parametrize(
    ("length", "expected_status"),
    [(b"100".zfill(5000), 200), (b"101".zfill(5000), 413), (b"9" * 5000, 400)],
    ids=["zeros", "zeros_above_limit", "nines"],
)
def test_content_length_of_5000_digits_gets_a_response(length, expected_status):
    head = b"POST /echo HTTP/1.1\r\nContent-Length: %b\r\n\r\n" % length

    (response,) = exchange_bytes(head + b"a" * int(length[-3:]))

    assert response[0] == expected_status


def test_absolute_form_target_is_routed_by_its_path() -> None:
    (response,) = exchange_bytes(b"GET https://gateway:8443/page?a=/b HTTP/1.1\r\n\r\n")

    assert response[::2] == (200, "pagea=/b")


@run_in_loop
async def test_disconnection_closes_the_generator_of_a_streamed_response():
    semaphore = asyncio.Semaphore()

    async def generate_chunks():
        async with semaphore:
            yield b"unread"

    # This reference keeps the garbage collector from closing the generator.
    response = StreamingResponse(generate_chunks(), "text/plain")
    routes = [Route("GET", "/", mock.AsyncMock(return_value=response), is_public=True)]
    stream = mock.Mock(drain=asyncio.Event().wait)
    connection = HttpApplication(routes, lambda _token: None).create_connection(stream)
    connection.handle_data(b"GET / HTTP/1.1\r\n\r\n")
    await wait_until_true(semaphore.locked)

    connection.handle_close()
    await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})

    assert not semaphore.locked()
