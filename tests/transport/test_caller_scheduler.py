"""The steps of a busy caller's coroutines take turns with the other callers' work."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from cerise.transport import scheduler
from cerise.transport.http.messages import Response, Route
from cerise.transport.http.server import HttpApplication
from tests.support.event_loop import run_in_loop, wait_until_true
from tests.transport.test_http_pipelining import encode_request


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduler, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    return clock


@pytest.mark.parametrize("suspension_count", [0, 2])
@run_in_loop
async def test_coroutine_handlers_of_one_site_delay_no_other_site(clock, suspension_count):
    """Case `untimed_handlers_stall_gateways`."""
    tokens = []

    async def handle_slowly(request):
        for _ in range(suspension_count):
            await asyncio.sleep(0)
        tokens.append(request.principal)
        clock.seconds += 0.002
        return Response(b"")

    application = HttpApplication(
        [Route("GET", "/listing", handle_slowly)], bytes, identify_caller=bytes
    )
    for token in [b"site"] * 50 + [b"other"]:
        connection = application.create_connection(mock.Mock(drain=lambda: asyncio.sleep(0)))
        connection.handle_data(encode_request(b"/listing", token))
    await wait_until_true(lambda: len(tokens) == 51)

    assert tokens.index(b"other") < 10


@run_in_loop
async def test_task_that_awaits_its_turn_can_be_cancelled(clock):
    callers, events = scheduler.CallerScheduler(), []

    async def run_steps(name):
        try:
            clock.seconds += 0.1
            await asyncio.sleep(0)
            return name
        finally:
            events.append(name)

    tasks = [callers.start_task("site", run_steps(name)) for name in "abc"]
    await asyncio.sleep(0)
    tasks[0].cancel()
    tasks[1].cancel()

    results = await asyncio.gather(*tasks, return_exceptions=True)

    assert tasks[0].cancelled() and tasks[1].cancelled() and results[2] == "c"
    # The second coroutine never began.
    assert events == ["a", "c"]


@run_in_loop
async def test_task_gets_the_exception_of_its_future(clock):
    future = asyncio.get_running_loop().create_future()

    async def await_future():
        await future

    task = scheduler.CallerScheduler().start_task("site", await_future())
    await asyncio.sleep(0)
    future.set_exception(KeyError("missing"))

    with pytest.raises(KeyError):
        await task
