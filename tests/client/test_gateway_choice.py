"""How clients spread over a region's gateways as those fail and return."""

import asyncio
import contextlib

import msgspec
import pytest

from cerise.bench.faults import site_link
from cerise.client import AsyncClient, connector
from cerise.config.alliance import Role
from cerise.gateway.request_table import create_rejections
from cerise.identity.tls import NodeTls, create_site_context
from cerise.protocol import wire
from cerise.protocol.codes import Reason
from cerise.protocol.wire import SiteFrame, encode_frame
from cerise.transport.tls_server import TlsServer
from tests.support.clusters import create_cluster, format_topology, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true

# With this many, a correct client fails an assertion about the spread in under 1 of 10**9 runs.
CLIENT_COUNT = 120
SHIFT_ID = "019b0000-0000-7000-8000-000000000000"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp("choice"), format_topology(gateway_count=3))


@pytest.fixture(autouse=True)
def shorten_return_delays(monkeypatch):
    for module in (connector, site_link):
        monkeypatch.setattr(module, "_MIN_RETURN_SECONDS", 0.5)
        monkeypatch.setattr(module, "_MAX_RETURN_SECONDS", 1.0)


class FakeGateway:
    def __init__(self, cluster, node):
        self.node = node
        self.connections = set()
        self.has_leader = True
        self.ping_count = 0
        self.requests = []
        self._tls = NodeTls(cluster.alliance, cluster.get_node_directory(node.name)).public_server
        self.start()

    def start(self):
        self._server = TlsServer(
            self.node.host, self.node.port, self._tls, lambda stream: FakeConnection(self, stream)
        )

    def close(self):
        if self._server is not None:
            self._server.close()
        self._server = None

    def answer_requests(self):
        for stream, request in self.requests:
            answer = create_rejections(request, 0, 0, Reason.NOT_FOUND)
            stream.write(encode_frame(SiteFrame.ANSWERS, answer))


class FakeConnection:
    def __init__(self, gateway, stream):
        self._gateway, self._stream = gateway, stream

    def handle_data(self, data):
        _, kind, _ = wire.FRAME_HEADER.unpack_from(data)
        if kind == SiteFrame.HELLO:
            self._gateway.connections.add(self)
            welcome = msgspec.json.encode(wire.Welcome("north", 0))
            self._stream.write(encode_frame(SiteFrame.WELCOME, welcome))
        elif kind == SiteFrame.PING:
            self._gateway.ping_count += 1
            if self._gateway.has_leader:
                self._stream.write(encode_frame(SiteFrame.PING))
        else:
            self._gateway.requests.append((self._stream, data[wire.FRAME_HEADER.size :]))

    def handle_close(self):
        self._gateway.connections.discard(self)


@contextlib.contextmanager
def start_gateways(cluster):
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(contextlib.closing(FakeGateway(cluster, node)))
            for node in cluster.alliance.list_nodes(Role.GATEWAY, 0)
        ]


def count_connections(gateways):
    return [len(gateway.connections) for gateway in gateways]


async def connect_client(cluster, stack, _seed):
    client = AsyncClient(cluster.alliance, issue_test_token(cluster), on_revocation=print)
    await stack.enter_async_context(client)


async def connect_checker_site(cluster, stack, seed):
    link = site_link.SiteLink("", 0, cluster.alliance.list_nodes(Role.GATEWAY, 0), print, print)
    task = asyncio.create_task(
        link.maintain_connection(create_site_context(cluster.alliance), seed)
    )
    stack.callback(task.cancel)


@pytest.mark.parametrize("connect_site", [connect_client, connect_checker_site])
@run_in_loop
async def test_sites_of_a_failed_gateway_spread_over_the_others_and_return(cluster, connect_site):
    async with contextlib.AsyncExitStack() as stack:
        gateways = stack.enter_context(start_gateways(cluster))
        for seed in range(CLIENT_COUNT):
            await connect_site(cluster, stack, seed)
            while sum(count_connections(gateways)) <= seed:
                await asyncio.sleep(0.001)
        initial_counts = count_connections(gateways)
        assert min(initial_counts) > 0

        gateways[0].close()
        await wait_until_true(lambda: sum(count_connections(gateways)) == CLIENT_COUNT)
        counts = count_connections(gateways)
        assert counts[1] > initial_counts[1]
        assert counts[2] > initial_counts[2]

        gateways[0].start()
        await wait_until_true(lambda: count_connections(gateways) == initial_counts)


async def send_lookup(client, gateways):
    """Return the lookup's task, and the gateway that holds its request."""
    for gateway in gateways:
        gateway.requests.clear()
    task = asyncio.create_task(client.get_shift(SHIFT_ID, "north"))
    await wait_until_true(lambda: any(gateway.requests for gateway in gateways))
    return task, next(gateway for gateway in gateways if gateway.requests)


async def find_current_gateway(client, gateways):
    task, gateway = await send_lookup(client, gateways)
    gateway.answer_requests()
    await task
    return gateway


@run_in_loop
async def test_client_returns_only_to_a_leader_and_repeats_no_request(cluster, monkeypatch):
    monkeypatch.setattr(connector, "PING_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr("cerise.client.channel._NETWORK_MARGIN_SECONDS", 60)
    with start_gateways(cluster) as gateways:
        async with AsyncClient(cluster.alliance, issue_test_token(cluster)) as client:
            preferred = await find_current_gateway(client, gateways)
            preferred.close()
            fallback = await find_current_gateway(client, gateways)
            preferred.has_leader = False
            preferred.start()
            await wait_until_true(lambda: preferred.ping_count >= 2)
            task, gateway = await send_lookup(client, gateways)
            assert gateway is fallback

            preferred.has_leader, preferred.ping_count = True, 0
            await wait_until_true(lambda: preferred.ping_count)
            await asyncio.sleep(0.1)
            assert fallback.connections
            fallback.answer_requests()

            assert (await task).reason == "not_found"
            assert not preferred.requests
            await wait_until_true(lambda: not fallback.connections)
            assert await find_current_gateway(client, gateways) is preferred
