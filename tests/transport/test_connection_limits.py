"""A server bounds the memory and descriptors of its connections."""

import asyncio
import contextlib
import socket
import subprocess
import sys
from unittest import mock

from msgspec.structs import replace

from cerise.gateway.fleet_streams import FleetStreams
from cerise.gateway.site_connection import SiteConnection
from cerise.identity.principal import TokenRole
from cerise.identity.tls import NodeTls, create_site_context, get_server_name
from cerise.protocol import wire
from cerise.runtime.context import NodeContext
from cerise.transport.http.messages import Response
from cerise.transport.http.server import HttpApplication, Route
from cerise.transport.tls_server import TlsServer
from tests.gateway.scripted_dispatcher import create_services
from tests.gateway.test_listener import EchoHandler
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true

GATEWAY = "north-gateway-0"
# Prints its port, awaits a line, accepts what it can, and prints whether it can open a socket.
LIMITED_SERVER_SCRIPT = """
import asyncio, errno, resource, socket, ssl
from unittest import mock
from cerise.transport import tls_server

async def run_server():
    tls_server.AUTHENTICATION_TIMEOUT_SECONDS = 3600
    resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server = tls_server.TlsServer("127.0.0.1", 0, context, mock.Mock())
    print(server.port, flush=True)
    input()
    for _ in range(200):
        await asyncio.sleep(0)
    assert server.streams
    try:
        socket.socket().close()
        print("opened")
    except OSError as error:
        print(errno.errorcode[error.errno])
    server.close()

asyncio.run(run_server())
"""


@run_in_loop
async def test_dropped_connection_keeps_no_output(tmp_path):
    """Case `closed_connections_keep_output`. A reference cycle keeps a fleet's stream alive."""
    cluster, streams = create_cluster(tmp_path), []
    node = cluster.alliance.get_node(GATEWAY)
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(GATEWAY))

    class FloodingHandler(EchoHandler):
        def handle_data(self, data):
            self._stream.mark_authenticated()
            while not self._stream.is_closed:
                self._stream.write(bytes(1 << 16))
            streams.append(self._stream)

    with contextlib.closing(TlsServer(node.host, 0, tls.public_server, FloodingHandler)) as server:
        options = {
            "ssl": create_site_context(cluster.alliance),
            "server_hostname": get_server_name(node),
        }
        _, writer = await asyncio.open_connection(node.host, server.port, **options)
        writer.write(b"request")
        await wait_until_true(lambda: streams)
        writer.transport.abort()

    assert server.slow_reader_count == 1
    assert sum(map(len, streams[0]._tls._unsent_chunks)) == 0


@run_in_loop
async def test_fleet_connection_buffers_at_most_8_mib_of_unfinished_frames(tmp_path):
    """Case `fleet_connection_pins_gateway_memory`."""
    cluster, connections = create_cluster(tmp_path), set()
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        services = create_services(NodeContext(cluster.get_node_directory(GATEWAY)))
    principal = services.verifier.verify_signature(issue_test_token(cluster))
    services.authenticate_token = lambda *_: principal
    streams = FleetStreams(
        services,
        principal,
        mock.Mock(),
        lambda stream: SiteConnection(services, connections, stream),
    )
    kind = wire.SiteFrame.FLEXIBLE_REQUESTS
    frame = wire.encode_frame(kind, bytes(wire.MAX_RECORDS_PER_FRAME * wire.REQUEST_SIZES[kind]))
    parts = wire.encode_frame(wire.SiteFrame.HELLO, b"token"), frame[:-1]

    for number in range(100):
        streams.handle_frames(wire.STREAM_HEADER.pack(number) + part for part in parts)
    await wait_until_true(lambda: services.scheduler._task is None)

    assert connections
    byte_count = sum(len(each._parser.partial_frame) + len(each._unparsed) for each in connections)
    assert byte_count <= 8 << 20


@run_in_loop
async def test_fleet_connection_reports_its_own_unfinished_frame(tmp_path):
    """Case `fleet_frames_exceed_input_budget`."""
    cluster, stream = create_cluster(tmp_path), mock.Mock()
    with mock.patch("cerise.gateway.services.ReplicaGroup"):
        services = create_services(NodeContext(cluster.get_node_directory(GATEWAY)))
    principal = services.verifier.verify_signature(issue_test_token(cluster))
    services.authenticate_token = lambda *_: replace(principal, role=TokenRole.FLEET)
    connection = SiteConnection(services, set(), stream)
    connection.handle_data(wire.encode_frame(wire.SiteFrame.FLEET_HELLO, b"token"))

    connection.handle_data(wire.encode_frame(wire.SiteFrame.STREAM, bytes(100_000))[:50_000])

    stream.record_unfinished_input.assert_called_with(50_000)

    # Case `fleet_queued_frames_exceed_input_budget`.
    services.scheduler.is_ready = lambda _: False
    connection.handle_data(wire.encode_frame(wire.SiteFrame.STREAM, bytes(100_000))[50_000:])
    assert stream.record_unfinished_input.call_args.args[0] > 100_000


@run_in_loop
async def test_listener_drops_the_oldest_unfinished_bodies_beyond_its_budget(tmp_path, monkeypatch):
    monkeypatch.setattr("cerise.transport.tls_server.MAX_INPUT_BYTES", 2500)
    cluster = create_cluster(tmp_path)
    node = cluster.alliance.get_node(GATEWAY)
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(GATEWAY))
    route = Route("POST", "/", lambda _: Response(b""), max_body_bytes=2000)
    create_handler = HttpApplication([route], bytes).create_connection
    head = b"POST / HTTP/1.1\r\nAuthorization: Bearer a\r\nContent-Length: 1001\r\n\r\n"
    options = {
        "ssl": create_site_context(cluster.alliance),
        "server_hostname": get_server_name(node),
    }

    with contextlib.closing(TlsServer(node.host, 0, tls.public_server, create_handler)) as server:
        connections = []
        for _ in range(3):
            connections.append(await asyncio.open_connection(node.host, server.port, **options))
            connections[-1][1].write(head + bytes(1000))
            await wait_until_true(lambda: not server.accept_times)
        assert await connections[0][0].read() == b""
        for reader, writer in connections[1:]:
            writer.write(b"0")
            assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
        assert server.input_budget.byte_count == 0
        for _, writer in connections:
            writer.transport.abort()


def test_listener_leaves_descriptors_for_other_connections():
    """Case `file_limit_ends_gateway_lease`. Each renewal of a lease needs a new socket."""
    command = [sys.executable, "-c", LIMITED_SERVER_SCRIPT]
    with (
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as process,
        contextlib.ExitStack() as stack,
    ):
        address = "127.0.0.1", int(process.stdout.readline())
        for _ in range(100):
            stack.enter_context(socket.create_connection(address))
        output = process.communicate("\n")[0].strip()

    assert output in ("opened", "EMFILE")
    assert output == "opened"
