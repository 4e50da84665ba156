"""The listener's limits on clients that do not authenticate."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from cerise.identity.tls import NodeTls, create_site_context, get_server_name
from cerise.transport import tls_server
from cerise.transport.batch.openssl import create_server_context
from cerise.transport.batch.server import BatchTlsServer
from cerise.transport.tls_server import AcceptedStream, TlsServer
from tests.support.clusters import create_cluster
from tests.support.event_loop import run_with_idle_clock


class EchoHandler:
    def __init__(self, stream: AcceptedStream) -> None:
        self._stream = stream

    def handle_data(self, data: bytes) -> None:
        self._stream.mark_authenticated()
        self._stream.write(data)

    def handle_close(self) -> None:
        pass


@pytest.mark.parametrize("group", ["X25519", "prime256v1"])
@pytest.mark.parametrize("is_native", [False, True])
def test_client_with_one_key_exchange_group_connects(tmp_path, group, is_native):
    cluster = create_cluster(tmp_path)
    node = cluster.alliance.get_node("north-gateway-0")
    directory = cluster.get_node_directory(node.name)
    client_context = create_site_context(cluster.alliance)
    client_context.set_ecdh_curve(group)
    server_context = (
        create_server_context(directory.certificate_path, directory.key_path)
        if is_native
        else NodeTls(cluster.alliance, directory).public_server
    )

    async def exchange_bytes():
        server = (BatchTlsServer if is_native else TlsServer)(
            node.host, 0, server_context, EchoHandler
        )
        with contextlib.closing(server):
            reader, writer = await asyncio.open_connection(
                node.host, server.port, ssl=client_context, server_hostname=get_server_name(node)
            )
            writer.write(b"token")
            with contextlib.closing(writer):
                return await reader.readexactly(5)

    assert asyncio.run(exchange_bytes()) == b"token"


def test_silent_clients_are_bounded_and_cannot_lock_others_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(tls_server, "MAX_UNAUTHENTICATED_COUNT", 8)
    monkeypatch.setattr(tls_server, "CONGESTED_AUTHENTICATION_TIMEOUT_SECONDS", 0.3)
    monkeypatch.setattr(tls_server, "AUTHENTICATION_TIMEOUT_SECONDS", 3600)
    cluster = create_cluster(tmp_path)
    node = cluster.alliance.get_node("north-gateway-0")
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(node.name))
    options = {
        "ssl": create_site_context(cluster.alliance),
        "server_hostname": get_server_name(node),
    }
    unauthenticated_counts = []

    async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bytes:
        writer.write(b"token")
        return await reader.read(5)

    async def run() -> None:
        def create_handler(stream: AcceptedStream) -> EchoHandler:
            unauthenticated_counts.append(len(server.accept_times) + 1)
            return EchoHandler(stream)

        server = TlsServer(node.host, 0, tls.public_server, create_handler)
        try:
            early = await asyncio.open_connection(node.host, server.port, **options)
            assert await echo(*early) == b"token"
            silent = [await asyncio.open_connection(node.host, server.port) for _ in range(20)]
            late = await asyncio.open_connection(node.host, server.port, **options)

            assert [await echo(*late), await echo(*early)] == [b"token"] * 2
            assert await silent[0][0].read() == b""
            for _, writer in (early, late, *silent):
                writer.close()
        finally:
            server.close()

    run_with_idle_clock(run())

    assert max(unauthenticated_counts) == 8


@pytest.mark.parametrize("is_authenticated", [False, True])
def test_output_is_buffered_only_for_an_authenticated_client(
    tmp_path: Path, is_authenticated: bool
) -> None:
    cluster = create_cluster(tmp_path)
    node = cluster.alliance.get_node("north-gateway-0")
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(node.name))
    piece = bytes(16 << 10)
    buffered_sizes = []

    class FloodingHandler(EchoHandler):
        def handle_data(self, data: bytes) -> None:
            if is_authenticated:
                self._stream.mark_authenticated()
            # The client shares this event loop, so it reads nothing meanwhile.
            while not self._stream.is_closed:
                self._stream.write(piece)
                buffered_sizes.append(self._stream._tls.unsent_byte_count)

    async def run() -> None:
        server = TlsServer(node.host, 0, tls.public_server, FloodingHandler)
        try:
            _, writer = await asyncio.open_connection(
                node.host,
                server.port,
                ssl=create_site_context(cluster.alliance),
                server_hostname=get_server_name(node),
            )
            writer.write(b"request")
            async with asyncio.timeout(30):
                while not server.slow_reader_count:
                    await asyncio.sleep(0.01)
            writer.transport.abort()
        finally:
            server.close()

    asyncio.run(run())

    limit = 8 << 20 if is_authenticated else 64 << 10
    assert limit < max(buffered_sizes) < limit + 2 * len(piece)
