"""No site can use up the calls of others."""

import asyncio
import functools
import time
from unittest import mock

import msgspec
import pytest

from cerise.errors import UnavailableError
from cerise.gateway.call_slots import MAX_CONCURRENT_CALL_COUNT, MAX_CONCURRENT_SITE_CALL_COUNT
from cerise.gateway.site_connection import SiteConnection
from cerise.identity.principal import TokenRole
from cerise.protocol.control import LineReport, ListLines, ReadEvents
from cerise.protocol.wire import SiteFrame, encode_frame
from cerise.runtime.context import NodeContext
from tests.gateway.scripted_dispatcher import create_services
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true


@run_in_loop
async def test_abandoned_calls_count_against_their_own_site_only(tmp_path):
    cluster = create_cluster(tmp_path)
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        context = NodeContext(cluster.get_node_directory("north-gateway-0"))
        services = create_services(context)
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


@run_in_loop
async def test_sites_wait_for_their_operators_slots_in_order(tmp_path):
    cluster = create_cluster(tmp_path)
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        services = create_services(NodeContext(cluster.get_node_directory("north-gateway-0")))
    principal = services.verifier.verify_signature(issue_test_token(cluster))
    site_keys, running_counts = [], [0]

    async def call_leader(call):
        site_keys.append(call.filter.site_key)
        running_counts.append(running_counts[-1] + 1)
        await asyncio.sleep(0)
        running_counts.append(running_counts[-1] - 1)
        return b"page"

    services.replicas.call_leader = call_leader
    sites = [msgspec.structs.replace(principal, site_index=index) for index in range(650)]
    results = await asyncio.gather(*(services.execute_call(each, ReadEvents()) for each in sites))

    assert results == [b"page"] * 650
    assert site_keys == sorted(site_keys)
    assert max(running_counts) == MAX_CONCURRENT_CALL_COUNT


@run_in_loop
async def test_one_sites_frames_delay_no_other_site(tmp_path):
    cluster = create_cluster(tmp_path)
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        context = NodeContext(cluster.get_node_directory("north-gateway-0"))
        services = create_services(context)
    services.authenticate_token = lambda token, _: services.verifier.verify_signature(
        token.decode()
    )
    services.dispatcher.set_leader(0)
    connections, site_indexes = [], []

    def write_slowly(site_index, _data):
        site_indexes.append(site_index)
        time.sleep(0.002)

    for site_index in [0] * 50 + [1]:
        stream = mock.Mock(is_closed=False, descriptor=0)
        connections.append(SiteConnection(services, set(), stream))
        token = issue_test_token(cluster, site_index=site_index)
        connections[-1].handle_data(encode_frame(SiteFrame.HELLO, token.encode()))
        stream.write = functools.partial(write_slowly, site_index)
    for connection in connections:
        connection.handle_data(encode_frame(SiteFrame.PING))
    await wait_until_true(lambda: len(site_indexes) == len(connections))

    assert site_indexes.index(1) < 10


@pytest.mark.parametrize("role", list(TokenRole))
@run_in_loop
async def test_line_report_requests_sites_only_for_roles_that_see_them(tmp_path, role):
    cluster = create_cluster(tmp_path)
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        context = NodeContext(cluster.get_node_directory("north-gateway-0"))
        services = create_services(context)
    call_leader = mock.AsyncMock(return_value=msgspec.msgpack.encode(LineReport(0, 0, [])))
    services.replicas.call_leader = call_leader
    principal = services.verifier.verify_signature(issue_test_token(cluster))

    await services.execute_call(msgspec.structs.replace(principal, role=role), ListLines())

    expected = role in (TokenRole.OPERATOR, TokenRole.CONTROL)
    call_leader.assert_awaited_once_with(ListLines(include_sites=expected))

    call = ListLines(include_sites=False)
    await services.execute_call(msgspec.structs.replace(principal, role=role), call)
    call_leader.assert_awaited_with(call)
