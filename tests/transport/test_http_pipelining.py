"""Pipelined requests overlap, keep their order, and delay no other caller."""

import asyncio
import re
import time
from unittest import mock

from cerise.transport.http.messages import Response, Route
from cerise.transport.http.server import HttpApplication
from tests.support.event_loop import run_in_loop, wait_until_true


def encode_request(path, token=b"site", headers=b""):
    return b"GET %b HTTP/1.1\r\nauthorization: Bearer %b\r\n%b\r\n" % (path, token, headers)


def read_output(stream):
    return b"".join(call.args[0] for call in stream.write.call_args_list)


def create_connection(requests):
    routes = [
        Route("GET", "/shift", requests.append, is_concurrent=True),
        Route("GET", "/listing", requests.append),
    ]
    stream = mock.Mock(drain=lambda: asyncio.sleep(0))
    return HttpApplication(routes, bytes).create_connection(stream), stream


@run_in_loop
async def test_concurrent_requests_start_together_and_respond_in_order():
    connection, stream = create_connection(requests := [])
    paths = [b"/shift"] * 3 + [b"/listing", b"/shift"]
    connection.handle_data(b"".join(map(encode_request, paths)))
    assert len(requests) == 3

    requests[2].respond(Response(b"<2>"))
    requests[1].respond(lambda: Response(b"<1>".ljust(200_000)))
    assert not stream.write.called
    requests[0].respond(Response(b"<0>"))
    await wait_until_true(lambda: len(requests) == 4)

    assert re.findall(rb"<(\d)>", read_output(stream)) == [b"0", b"1", b"2"]


def test_nothing_runs_after_a_request_that_closes_the_connection():
    connection, stream = create_connection(requests := [])
    connection.handle_data(
        encode_request(b"/shift", headers=b"connection: close\r\n") + encode_request(b"/shift")
    )
    requests[0].respond(Response(b""))

    assert (len(requests), stream.write.call_count, stream.close.call_count) == (1, 1, 1)


@run_in_loop
async def test_large_response_is_read_before_the_next_request_starts():
    connection, stream = create_connection(requests := [])
    stream.drain = (is_read := asyncio.Event()).wait
    connection.handle_data(2 * encode_request(b"/listing"))
    requests[0].respond(Response(bytes(10 << 20)))
    await asyncio.sleep(0.01)
    assert len(requests) == 1 and len(read_output(stream)) < 100_000

    is_read.set()
    await wait_until_true(lambda: len(requests) == 2)
    assert read_output(stream).endswith(bytes(10 << 20))


@run_in_loop
async def test_busy_caller_delays_no_other():
    callers = []

    def list_slowly(request):
        callers.append(request.principal)
        time.sleep(0.002)
        return Response(b"")

    routes = [Route("GET", "/listing", list_slowly)]
    application = HttpApplication(routes, bytes, identify_caller=bytes)
    for token in [b"busy"] * 20 + [b"other"]:
        application.create_connection(mock.Mock()).handle_data(
            10 * encode_request(b"/listing", token)
        )
    await wait_until_true(lambda: len(callers) == 210)

    assert callers[:40].count(b"other") == 10


@run_in_loop
async def test_large_concurrent_requests_wait_for_earlier_responses():
    requests = []
    route = Route("GET", "/batch", requests.append, max_body_bytes=50_000, is_concurrent=True)
    connection = HttpApplication([route], bytes).create_connection(mock.Mock())
    request = encode_request(b"/batch", headers=b"content-length: 50000\r\n") + bytes(50_000)
    connection.handle_data(5 * request)
    await wait_until_true(lambda: len(requests) >= 2)
    await asyncio.sleep(0.05)
    assert len(requests) == 2

    requests[0].respond(Response(b""))
    await wait_until_true(lambda: len(requests) == 3)
