"""A refused token is reported to any kind of callback, and subscriptions outlast the refusal."""

import asyncio
import time
from unittest import mock

import msgspec
import pytest

from cerise.client import AsyncClient
from cerise.client.manifest import ManifestTracker
from cerise.client.revocations import RevocationHandler
from cerise.errors import AuthorizationError, UnavailableError
from cerise.protocol.shifts import Shift
from cerise.protocol.wire import SiteFrame, Welcome, encode_frame
from tests.support.clusters import create_cluster, format_topology, issue_test_token

REFUSAL, OUTAGE = AuthorizationError("unknown operator"), UnavailableError("connection refused")


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("grid"), format_topology(gateway_count=2))
    return cluster.alliance, issue_test_token(cluster)


@pytest.fixture
def errors_by_gateway(monkeypatch):
    """Replace the connections. A gateway index without an error accepts the token."""
    errors = {0: REFUSAL, 1: REFUSAL}

    def open_connection(session, link, _tracker, signal, _ask_other_gateways):
        def send_response():
            if error := errors.get(link.gateway.index):
                session.handle_close(link, error, time.monotonic())
            else:
                frame = encode_frame(SiteFrame.WELCOME, msgspec.json.encode(Welcome("north", 0, 0)))
                session.handle_data(link, frame + encode_frame(SiteFrame.PING), time.monotonic())

        asyncio.get_running_loop().call_soon(send_response)
        return mock.Mock(abort=signal.notify_waiters)

    monkeypatch.setattr("cerise.client.channel.GatewayConnection", open_connection)
    monkeypatch.setattr("cerise.client.channel._REFUSAL_RETRY_SECONDS", 0.02, raising=False)
    return errors


@pytest.mark.parametrize("second_error", [OUTAGE, REFUSAL])
def test_subscription_resumes_after_a_refusal(credentials, errors_by_gateway, second_error):
    async def run_client():
        refusals = asyncio.Queue()
        async with (
            AsyncClient(
                *credentials, on_revocation=print, on_token_refused=lambda: refusals.put_nowait(1)
            ) as client,
            asyncio.timeout(15),
        ):
            for _ in range(2):
                errors_by_gateway.update({0: REFUSAL, 1: second_error})
                session = client._channels[0]._session
                for link in list(session.pool.links):
                    session.handle_close(link, OUTAGE, time.monotonic())
                await refusals.get()
                await asyncio.sleep(0.5)
                assert refusals.empty()
                del errors_by_gateway[1]
                while not client.is_connected("north"):
                    await asyncio.sleep(0.01)
                await asyncio.sleep(0.05)

    asyncio.run(run_client())


def test_coroutine_token_callback_runs_and_may_close_the_client(credentials, errors_by_gateway):
    async def run_client():
        async def stop_load():
            await client.close()
            stopped.set()

        stopped = asyncio.Event()
        client = AsyncClient(*credentials, on_revocation=print, on_token_refused=stop_load)
        async with client:
            await asyncio.wait_for(stopped.wait(), 10)

    asyncio.run(run_client())


def test_coroutine_manifest_callback_runs(credentials):
    async def adopt_manifest():
        contents = asyncio.Queue()
        ManifestTracker(alliance, lambda: None, contents.put).adopt_manifest(b"content", "gateway")
        assert await asyncio.wait_for(contents.get(), 10) == b"content"

    alliance = credentials[0]
    revised = msgspec.structs.replace(alliance, revision=alliance.revision + 1)
    with mock.patch("cerise.identity.authority.verify_manifest", return_value=revised):
        asyncio.run(adopt_manifest())


def test_coroutine_filter_is_awaited():
    async def is_own_shift(shift):
        return shift.id == "own"

    async def deliver_revocations():
        shifts = asyncio.Queue()
        acknowledge = mock.AsyncMock(return_value=[Shift("own", "revoked")])
        handler = RevocationHandler(shifts.put, acknowledge, is_own_shift)
        for shift_id in ("other", "own"):
            handler.handle_revocation(Shift(shift_id, "revoked", "curtailed", source="north"))
        assert (await asyncio.wait_for(shifts.get(), 10)).id == "own"

    asyncio.run(deliver_revocations())


def test_refusal_is_reported_again_after_a_call_has_reconnected(
    credentials, errors_by_gateway, monkeypatch
):
    async def run_client():
        refusals = asyncio.Semaphore(0)
        client = AsyncClient(*credentials, on_revocation=print, on_token_refused=refusals.release)
        async with client, asyncio.timeout(15):
            await refusals.acquire()
            errors_by_gateway.clear()
            call = asyncio.create_task(client.get_health("north"))
            while not client.is_connected("north"):
                await asyncio.sleep(0.01)
            call.cancel()
            await asyncio.sleep(0.05)
            errors_by_gateway.update({0: REFUSAL, 1: REFUSAL})
            session = client._channels[0]._session
            for link in list(session.pool.links):
                session.handle_close(link, REFUSAL, time.monotonic())
            await refusals.acquire()

    monkeypatch.setattr("cerise.client.channel._REFUSAL_RETRY_SECONDS", 60)
    asyncio.run(run_client())
