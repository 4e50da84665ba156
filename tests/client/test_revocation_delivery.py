"""Every revocation reaches the callback, and no request runs with a revoked token or a typo."""

import asyncio
import contextlib
import os
import threading
from unittest import mock

import pytest

from cerise.client import AsyncClient, Client
from cerise.client.revocations import RevocationHandler
from cerise.errors import AuthorizationError
from cerise.protocol.codes import Kind
from cerise.protocol.shifts import Shift
from cerise.transport.http.messages import Response
from cerise.transport.http.openapi import Endpoint, create_routes
from cerise.transport.http.server import HttpApplication
from tests.support.clusters import create_cluster, issue_test_token, wait_until


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("grid"))
    return cluster.alliance, issue_test_token(cluster)


@pytest.fixture(autouse=True)
def subscribed_indexes(monkeypatch):
    indexes = set()

    def create_channel(gateways, *_arguments):
        async def maintain_connection():
            indexes.add(gateways[0].region_index)
            await asyncio.Event().wait()

        return mock.Mock(maintain_connection=maintain_connection)

    monkeypatch.setattr("cerise.client.async_client.RegionChannel", create_channel)
    monkeypatch.setattr("cerise.client.revocations._RETRY_SECONDS", 0.05)
    return indexes


def create_revocation(number):
    return Shift(str(number), "revoked", "curtailed", source="north")


@pytest.mark.parametrize("fault", [SystemExit, StopIteration, "coroutine", "executor"])
def test_blocking_client_runs_the_callback_until_it_returns(credentials, monkeypatch, fault):
    stopped, errors = threading.Event(), [] if isinstance(fault, str) else [fault]

    def stop_load(_shift):
        if errors:
            raise errors.pop()
        stopped.set()

    async def stop_load_async(shift):
        stop_load(shift)

    monkeypatch.setattr("concurrent.futures.thread._shutdown", fault == "executor")
    client = Client(
        *credentials, on_revocation=stop_load_async if fault == "coroutine" else stop_load
    )
    thread = client._get_thread()
    handler = thread.client._revocations
    handler._queue_acknowledgement = mock.Mock()
    thread._loop.call_soon_threadsafe(handler.handle_revocation, create_revocation(0))

    assert stopped.wait(10)
    wait_until(lambda: handler._queue_acknowledgement.called)
    client.close()


@pytest.mark.parametrize("error", [ConnectionError, asyncio.CancelledError])
def test_failing_callbacks_do_not_block_another(error):
    async def deliver_revocations():
        stopped = asyncio.Event()

        def stop_load(shift):
            if shift.id == "200":
                stopped.set()
            raise error

        handler = RevocationHandler(stop_load, acknowledge)
        for number in range(201):
            handler.handle_revocation(create_revocation(number))
        await asyncio.wait_for(stopped.wait(), 10)

    acknowledge = mock.AsyncMock()
    asyncio.run(deliver_revocations())
    acknowledge.assert_not_called()


@pytest.mark.parametrize("is_closed", [False, True])
def test_subscriptions_are_restored(credentials, subscribed_indexes, is_closed):
    client = AsyncClient(*credentials, on_revocation=print)

    async def use_client(regions):
        await client.__aenter__()
        client.subscribe(regions)
        await asyncio.sleep(0)
        if is_closed:
            await client.close()

    asyncio.run(use_client(["south"]))
    subscribed_indexes.clear()
    asyncio.run(use_client([]))
    assert subscribed_indexes == {0, 2}


def test_subscriptions_survive_a_loop_that_is_closed_with_its_tasks(
    credentials, subscribed_indexes
):
    client = AsyncClient(*credentials, on_revocation=print)

    async def subscribe_south():
        client.subscribe(["south"])
        await asyncio.sleep(0)

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        loop.set_exception_handler(lambda *_: None)
        loop.run_until_complete(subscribe_south())
    subscribed_indexes.clear()
    asyncio.run(subscribe_south())
    assert subscribed_indexes == {2}


def test_closed_client_subscribes_again_for_a_booking(credentials, subscribed_indexes):
    async def book_after_close():
        async with AsyncClient(*credentials, on_revocation=print) as client:
            pass
        subscribed_indexes.clear()
        client._open_channel(2, (0, 0, 0, 0, 0, Kind.RESERVE))
        await asyncio.sleep(0)

    asyncio.run(book_after_close())
    assert subscribed_indexes == {0, 2}


def test_callback_that_fails_in_a_task_group_is_repeated():
    async def deliver_revocation():
        errors, stopped = [ConnectionError], asyncio.Event()

        async def stop_rack():
            if errors:
                raise errors.pop()
            stopped.set()

        async def stop_load(_shift):
            async with asyncio.TaskGroup() as group:
                group.create_task(stop_rack())

        RevocationHandler(stop_load, mock.AsyncMock(return_value=[revocation])).handle_revocation(
            revocation
        )
        await asyncio.wait_for(stopped.wait(), 10)

    revocation = create_revocation(0)
    asyncio.run(deliver_revocation())


def test_replacement_is_awaited_on_successive_event_loops():
    async def wait_for_acknowledgement(status, timeout_seconds):
        acknowledge.return_value = [Shift("old", status)]
        handler.confirm_replacement(("north", "old"), Shift("new", "accepted", source="north"))
        await handler.wait_for_replacements(timeout_seconds)

    handler = RevocationHandler(None, acknowledge := mock.AsyncMock())
    asyncio.run(wait_for_acknowledgement("unknown", 0.01))
    asyncio.run(wait_for_acknowledgement("revoked", 10))
    assert not handler._successors


def test_forked_client_inherits_subscriptions(credentials, subscribed_indexes):
    with Client(*credentials, on_revocation=print) as client:
        client.subscribe(["south"])
        wait_until(lambda: subscribed_indexes == {0, 2})
        subscribed_indexes.clear()
        with mock.patch("cerise.client.blocking.os", getpid=lambda: os.getpid() + 1), client:
            client.subscribe([])
            assert subscribed_indexes == {0, 2}


def test_interrupted_call_is_cancelled(credentials):
    started, cancelled = threading.Event(), threading.Event()

    async def wait_for_response():
        started.set()
        try:
            await asyncio.Event().wait()
        finally:
            cancelled.set()

    def interrupt_wait():
        started.wait(10)
        raise InterruptedError

    with Client(*credentials) as client:
        with (
            mock.patch("concurrent.futures.Future.result", side_effect=interrupt_wait),
            pytest.raises(InterruptedError),
        ):
            client._get_thread().run_coroutine(wait_for_response())
        assert cancelled.wait(10)


def post_change(target, is_revoked):
    """Return the status code. With `is_revoked`, the token is revoked between head and body."""

    def change_line(_request):
        return Response(b"{}")

    authenticate, stream = mock.Mock(), mock.Mock()
    routes = create_routes([Endpoint("POST", "/change", change_line, dict, max_body_bytes=2)], {})
    connection = HttpApplication(routes, authenticate).create_connection(stream)
    headers = b"authorization: Bearer token\r\ncontent-length: 2\r\n"
    connection.handle_data(b"POST %b HTTP/1.1\r\n%b\r\n" % (target, headers))
    authenticate.side_effect = AuthorizationError("revoked") if is_revoked else None
    connection.handle_data(b"{}")
    return int(stream.write.call_args.args[0].split()[1])


def test_unknown_query_parameter_is_refused():
    assert post_change(b"/change", is_revoked=False) == 200
    assert post_change(b"/change?preview=true", is_revoked=False) == 400


def test_token_is_checked_again_after_the_body():
    assert post_change(b"/change", is_revoked=True) == 401
