"""The client across a fork, event loops and a paused gateway."""

import asyncio
import multiprocessing
import signal

import numpy as np
import pytest

from cerise.cli.client_options import ClusterAccess
from cerise.client import AsyncClient
from cerise.errors import InputError
from tests.gateway.support import TIMEOUT_SECONDS, allocate_start, create_client, create_request
from tests.support.clusters import issue_test_token

START = allocate_start()


@pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
def test_parent_and_forked_child_both_use_the_client(cluster):
    context = multiprocessing.get_context("fork")
    statuses = context.Queue()

    def request_shift():
        statuses.put(client.request_shift(create_request(START, np.int64(50))).status)

    with create_client(cluster) as client:
        client.request_shift(create_request(START, 1))
        child = context.Process(target=request_shift, daemon=True)
        child.start()
        assert statuses.get(timeout=TIMEOUT_SECONDS) == "accepted"
        child.join()
        assert client.request_shift(create_request(START, 1)).status == "accepted"


def test_async_client_serves_one_event_loop_after_another(cluster):
    client = AsyncClient(cluster.alliance, issue_test_token(cluster), on_revocation=print)

    def request_on_new_loop():
        return asyncio.run(client.request_shift(create_request(START, 1)))

    async def request_on_two_loops():
        await client.request_shift(create_request(START, 1))
        await asyncio.to_thread(request_on_new_loop)

    assert [request_on_new_loop().status for _ in range(2)] == ["accepted"] * 2
    with pytest.raises(InputError, match="another event loop"):
        asyncio.run(request_on_two_loops())
    asyncio.run(client.close())


@pytest.mark.parametrize("name", ["north-gateway-0", "north-gateway-1"])
def test_request_is_repeated_before_a_paused_gateways_deadline(cluster, name):
    async def request_shifts():
        async with AsyncClient(cluster.alliance, issue_test_token(cluster)) as client:
            await client.request_shift(create_request(START, 1))
            # Without receipts, the first attempt alone would outlast this timeout.
            client.timeout_seconds = cluster.alliance.topology.reservations.deadline_ms / 1000
            cluster.pause_node(name)
            try:
                return await client.request_shifts([create_request(START, 1) for _ in range(20)])
            finally:
                cluster.resume_node(name)

    assert {shift.status for shift in asyncio.run(request_shifts())} == {"accepted"}


def test_command_does_not_build_the_repr_of_its_result(cluster):
    repr_calls = []

    class Listing:
        def __repr__(self):
            repr_calls.append(self)
            return "Listing"

    listing = Listing()
    access = ClusterAccess(cluster.path, None, None, TIMEOUT_SECONDS)
    # asyncio replaces only the default handler, and a background job ignores SIGINT.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        result = access.run_client(issue_test_token(cluster), lambda _: asyncio.sleep(0, listing))
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    assert result is listing
    assert not repr_calls
