"""No site can use up the calls of others."""

import asyncio
from unittest import mock

import pytest

from cerise.errors import UnavailableError
from cerise.gateway.services import MAX_CONCURRENT_SITE_CALL_COUNT, GatewayServices
from cerise.protocol.control import ReadEvents
from cerise.runtime.context import NodeContext
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true


@run_in_loop
async def test_abandoned_calls_count_against_their_own_site_only(tmp_path):
    cluster = create_cluster(tmp_path)
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        context = NodeContext(cluster.get_node_directory("north-gateway-0"))
        services = GatewayServices(context, lambda: None, lambda: None)
    result = services.replicas.call_leader.return_value = asyncio.Future()
    poller, other = (
        services.verifier.verify_signature(issue_test_token(cluster, site_index=index))
        for index in range(2)
    )
    tasks = [
        asyncio.create_task(services.execute_call(principal, ReadEvents()))
        for principal in [poller] * MAX_CONCURRENT_SITE_CALL_COUNT + [other]
    ]
    await wait_until_true(lambda: services.replicas.call_leader.call_count == len(tasks))

    tasks[0].cancel()
    await asyncio.wait(tasks[:1])

    with pytest.raises(UnavailableError, match="this site has"):
        await services.execute_call(poller, ReadEvents())
    result.set_result(b"page")
    assert await tasks[-1] == await services.execute_call(poller, ReadEvents()) == b"page"
