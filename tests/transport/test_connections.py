"""Listeners, links and calls over real TLS connections on loopback."""

import asyncio
import os
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from contextlib import closing

import pytest
import uvloop
from msgspec.structs import replace

from cerise.config.alliance import LOOPBACK_HOST
from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.identity.tls import NodeTls, create_site_context, get_node_identity
from cerise.transport import (
    Connection,
    Limits,
    Link,
    Listener,
    Router,
    open_connection,
    redundant_link,
)
from cerise.transport import listener as listener_module
from cerise.transport.engine.channel import EngineChannel
from cerise.transport.engine.engine import Engine
from cerise.transport.event_loop import EngineEventLoop
from cerise.transport.frames import ProtocolError
from cerise.transport.sockets import PathStatistics
from tests.support.clusters import create_cluster

ECHO_KIND = 1
INVALID_KIND = 2
TIMEOUT_SECONDS = 30


class Nodes:
    """The credentials of two nodes, and a server on the first that echoes frames and calls."""

    def __init__(self, tmp_path_factory: pytest.TempPathFactory) -> None:
        cluster = create_cluster(tmp_path_factory.mktemp("cluster"))
        self.alliance = cluster.alliance
        # It takes the connections of `start_listener` and `connect`.
        self.engine: Engine | None = None
        nodes = self.alliance.nodes[:2]
        self.server, self.client = (get_node_identity(self.alliance, node) for node in nodes)
        self.server_tls, self.client_tls = (
            NodeTls(self.alliance, cluster.get_node_directory(node.name)) for node in nodes
        )

    def start_listener(self, port: int = 0, limits: Limits | None = None) -> Listener:
        def handle_frame(connection: Connection, kind: int, payload: bytes) -> None:
            if kind == INVALID_KIND:
                raise ProtocolError("invalid frame")
            connection.send(kind, payload)

        async def handle_call(connection: Connection, request: bytes) -> bytes:
            if request == b"deny":
                raise AuthorizationError("denied")
            if request == b"fail":
                raise KeyError("secret")
            if request == b"hang":
                await connection.wait_closed()
            return request + bytes([connection.peer == self.client])

        router = Router()
        router.add_frame_handler([ECHO_KIND, INVALID_KIND], handle_frame)
        router.add_call_handler(0, handle_call)
        router.add_connect_handler(self.attach_connection)
        return Listener(LOOPBACK_HOST, port, lambda: self.server_tls.peer_server, router, limits)

    async def connect(
        self, port: int, router: Router | None = None, limits: Limits | None = None
    ) -> Connection:
        context, router = self.client_tls.peer_client, router or Router()
        router.add_connect_handler(self.attach_connection)
        return await open_connection(LOOPBACK_HOST, port, self.server, context, router, limits)

    def attach_connection(self, connection: Connection) -> None:
        if self.engine is not None:
            self.engine.attach_connection(connection)
            assert isinstance(connection.channel, EngineChannel)


@pytest.fixture(scope="module")
def nodes(tmp_path_factory: pytest.TempPathFactory) -> Nodes:
    return Nodes(tmp_path_factory)


def run_in_event_loop(test: Callable[[Nodes], Awaitable[None]]) -> Callable[..., None]:
    """Run `test` without an engine, with one in callbacks, and with one that waits for asyncio."""

    async def run_with_engine(nodes: Nodes) -> None:
        failures: list[Exception] = []
        with closing(Engine(1, failures.append)) as nodes.engine:
            await asyncio.wait_for(test(nodes), TIMEOUT_SECONDS)
        assert failures == []

    @pytest.mark.parametrize("mode", ["asyncio", "callbacks", "waiter"])
    def run_test(nodes: Nodes, mode: str) -> None:
        nodes.engine = None
        loop_factory = EngineEventLoop if mode == "waiter" else uvloop.new_event_loop
        with asyncio.Runner(loop_factory=loop_factory) as runner:
            if mode == "asyncio":
                runner.run(asyncio.wait_for(test(nodes), TIMEOUT_SECONDS))
            else:
                runner.run(run_with_engine(nodes))
        nodes.engine = None

    return run_test


async def call_echo(connection: Connection | Link, request: bytes = b"x") -> bytes:
    return await connection.call(0, request, timeout_seconds=TIMEOUT_SECONDS)


@run_in_event_loop
async def test_frames_of_all_sizes_arrive_in_order(nodes: Nodes) -> None:
    listener = nodes.start_listener()
    echoes: list[bytes] = []
    router = Router()
    router.add_frame_handler(ECHO_KIND, lambda _connection, _kind, payload: echoes.append(payload))
    connection = await nodes.connect(listener.port, router)
    payloads = [os.urandom(size) for size in (0, 1, 16_376, 16_384, 20_000_000, 5, 300_000)]

    for payload in payloads:
        connection.send(ECHO_KIND, payload[:3], memoryview(payload)[3:])
    for payload in [*payloads, b"last"]:
        connection.send(ECHO_KIND, payload)
    await connection.drain()

    assert connection.buffered_byte_count == 0
    assert await call_echo(connection) == b"x\1"
    assert echoes == [*payloads, *payloads, b"last"]
    listener.close()


@run_in_event_loop
async def test_call_errors_reach_the_caller_and_keep_the_connection(nodes: Nodes) -> None:
    listener = nodes.start_listener()
    connection = await nodes.connect(listener.port)

    with pytest.raises(AuthorizationError, match="denied"):
        await call_echo(connection, b"deny")
    with pytest.raises(CeriseError, match=r"^internal error; see the server's log$"):
        await call_echo(connection, b"fail")
    with pytest.raises(InputError, match="method=9"):
        await connection.call(9, timeout_seconds=TIMEOUT_SECONDS)
    with pytest.raises(UnavailableError, match="did not answer"):
        await connection.call(0, b"hang", timeout_seconds=0.01)
    pending_call = asyncio.create_task(call_echo(connection, b"hang"))
    assert await call_echo(connection) == b"x\1"
    listener.close()
    with pytest.raises(UnavailableError, match="closed"):
        await pending_call


@run_in_event_loop
async def test_invalid_frame_closes_only_its_connection(nodes: Nodes) -> None:
    listener = nodes.start_listener(limits=Limits(max_payload_bytes=100))
    other_connection = await nodes.connect(listener.port)

    for kind, size in [(INVALID_KIND, 0), (99, 0), (241, 1), (ECHO_KIND, 101)]:
        connection = await nodes.connect(listener.port)
        connection.send(kind, bytes(size))
        await connection.wait_closed()

    assert await call_echo(other_connection) == b"x\1"
    assert len(listener.connections) == 1
    listener.close()


@run_in_event_loop
async def test_wrong_or_missing_certificate_is_refused(nodes: Nodes) -> None:
    listener = nodes.start_listener()

    with pytest.raises(AuthorizationError):
        await open_connection(
            LOOPBACK_HOST, listener.port, nodes.client, nodes.client_tls.peer_client
        )
    anonymous_connection = await open_connection(
        LOOPBACK_HOST, listener.port, nodes.server, create_site_context(nodes.alliance)
    )
    with pytest.raises(UnavailableError, match="closed"):
        await call_echo(anonymous_connection)

    assert listener.connections == []
    listener.close()


@run_in_event_loop
async def test_replacing_a_key_closes_its_open_connection(nodes: Nodes) -> None:
    listener = nodes.start_listener()
    connection = await nodes.connect(listener.port)
    assert await call_echo(connection) == b"x\1"
    (accepted_connection,) = listener.connections
    server, client, *others = nodes.alliance.nodes
    new_nodes = (server, replace(client, key_fingerprint="0" * 64), *others)

    nodes.server_tls.update_trusted_keys(replace(nodes.alliance, nodes=new_nodes))
    await connection.wait_closed()
    nodes.server_tls.update_trusted_keys(nodes.alliance)

    assert "not in the manifest" in accepted_connection.close_reason
    listener.close()


@run_in_event_loop
async def test_full_send_buffer_closes_the_connection(nodes: Nodes) -> None:
    listener = nodes.start_listener()
    connection = await nodes.connect(listener.port, limits=Limits(max_buffered_bytes=100_000))

    # The event loop does not run between the sends, so the server reads nothing.
    results = [connection.send(ECHO_KIND, bytes(1 << 20)) for _ in range(64)]

    assert results[0] and not results[-1]
    assert "max_buffered_bytes" in connection.close_reason
    listener.close()


@run_in_event_loop
async def test_link_reconnects_with_the_current_tls_context(nodes: Nodes) -> None:
    listener = nodes.start_listener()
    contexts = [create_site_context(nodes.alliance)]
    closed = asyncio.Event()
    router = Router()
    router.add_close_handler(lambda _connection: closed.set())
    link = Link(LOOPBACK_HOST, listener.port, nodes.server, lambda: contexts[-1], router)
    await closed.wait()
    contexts.append(nodes.client_tls.peer_client)
    while not listener.connections:
        await asyncio.sleep(0.01)
    assert await call_echo(link) == b"x\1"

    closed.clear()
    listener.close()
    await closed.wait()
    assert not link.send(ECHO_KIND)
    listener = nodes.start_listener(listener.port)

    assert await call_echo(link) == b"x\1"
    link.close()
    listener.close()


@run_in_event_loop
async def test_silent_peer_is_closed_and_idle_peer_is_not(nodes: Nodes) -> None:
    limits = Limits(idle_timeout_seconds=1)
    listener = nodes.start_listener()
    idle_connection = await nodes.connect(listener.port, limits=limits)
    writers: list[asyncio.StreamWriter] = []
    context: ssl.SSLContext = nodes.server_tls.peer_server
    silent_server = await asyncio.start_server(
        lambda _reader, writer: writers.append(writer), LOOPBACK_HOST, ssl=context
    )
    connection = await nodes.connect(silent_server.sockets[0].getsockname()[1], limits=limits)

    await connection.wait_closed()

    assert "idle_timeout_seconds" in connection.close_reason
    assert await call_echo(idle_connection) == b"x\1"
    writers[0].transport.abort()
    silent_server.close()
    listener.close()


@run_in_event_loop
async def test_unauthenticated_connections_are_bounded(nodes: Nodes) -> None:
    listener = nodes.start_listener(limits=Limits(handshake_timeout_seconds=2 * TIMEOUT_SECONDS))
    streams = [
        await asyncio.open_connection(LOOPBACK_HOST, listener.port)
        for _ in range(listener_module.MAX_HANDSHAKE_COUNT + 1)
    ]

    assert await streams[0][0].read() == b""
    assert await call_echo(await nodes.connect(listener.port)) == b"x\1"
    for _, writer in streams:
        writer.close()
    listener.close()


@run_in_event_loop
async def test_accept_rate_is_limited(nodes: Nodes) -> None:
    listener = nodes.start_listener()
    start_time = time.monotonic()
    # The allowed burst, and half a second's worth more.
    for _ in range(3 * listener_module.MAX_ACCEPTS_PER_SECOND // 2):
        socket.create_connection((LOOPBACK_HOST, listener.port)).close()

    assert await call_echo(await nodes.connect(listener.port)) == b"x\1"
    assert time.monotonic() - start_time > 0.45
    listener.close()


@run_in_event_loop
async def test_handshake_times_out(nodes: Nodes) -> None:
    listener = nodes.start_listener(limits=Limits(handshake_timeout_seconds=0.05))
    reader, writer = await asyncio.open_connection(LOOPBACK_HOST, listener.port)

    assert await reader.read() == b""
    writer.close()
    listener.close()


def test_redundant_link_sends_twice_only_while_packets_are_lost(
    nodes: Nodes, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(redundant_link, "_LOSS_WINDOW_SECONDS", 0.5)
    echoes: list[bytes] = []
    router = Router()
    router.add_frame_handler(ECHO_KIND, lambda _connection, _kind, payload: echoes.append(payload))

    async def send_frame(link: redundant_link.RedundantLink, payload: bytes = b"") -> None:
        assert link.send(ECHO_KIND, payload)
        await asyncio.sleep(0.01)
        link.adapt_connections()

    async def count_copies(link: redundant_link.RedundantLink, payload: bytes) -> int:
        await send_frame(link, payload)
        for each in (link.primary, *link.spares):
            await each.call(0, b"", timeout_seconds=TIMEOUT_SECONDS)
        return echoes.count(payload)

    async def run_test() -> None:
        listener = nodes.start_listener()
        context = nodes.client_tls.peer_client
        link = redundant_link.RedundantLink(
            lambda: Link(LOOPBACK_HOST, listener.port, nodes.server, lambda: context, router)
        )
        connection = await link.primary.wait_connected(TIMEOUT_SECONDS)
        assert await count_copies(link, b"healthy") == 1
        assert connection.read_path_statistics().segment_bytes >= 536

        with monkeypatch.context() as patch:
            patch.setattr(
                Connection, "read_path_statistics", lambda _: PathStatistics(100, len(echoes), 1000)
            )
            while sum(spare.is_connected for spare in link.spares) < 4:
                await send_frame(link, bytes(1000))
            assert await count_copies(link, b"lossy") == 2
            assert link.get_max_payload_bytes() < 200
            assert await count_copies(link, b"above every spare window".ljust(1001)) == 1
        while link.spares:
            await send_frame(link)
        assert await count_copies(link, b"healed") == 1
        link.close()
        listener.close()

    uvloop.run(asyncio.wait_for(run_test(), TIMEOUT_SECONDS))
