"""The listener whose kernels read and write, against clients of the `ssl` module."""

import asyncio
import contextlib
import os
import random
import socket
import ssl

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.identity.tls import create_site_context, get_server_name
from cerise.transport.batch.openssl import create_client_context, create_server_context
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from cerise.transport.batch.server import BatchTlsServer
from cerise.transport.batch.table import NativeTlsStream
from cerise.transport.tls_stream import TlsStream
from tests.support.clusters import create_cluster

GATEWAY_NAME = "north-gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp("batch"))


class Handler:
    def __init__(self, stream):
        self._stream = stream

    def handle_data(self, data):
        self._stream.mark_authenticated()
        self._stream.set_owner(0)
        self._stream.write(data)

    def handle_close(self):
        pass


class EchoServer:
    """Echoes each read with the write kernel, and in Python if that leaves it."""

    def __init__(self, cluster):
        self.node = cluster.alliance.get_node(GATEWAY_NAME)
        self.client_context = create_site_context(cluster.alliance)
        self.outcomes = set()
        self.max_batch_size = 0
        directory = cluster.get_node_directory(GATEWAY_NAME)
        context = create_server_context(directory.certificate_path, directory.key_path)
        self.server = BatchTlsServer(self.node.host, 0, context, Handler)
        asyncio.get_running_loop().add_reader(self.server.poller.fileno(), self._echo_reads)

    def _echo_reads(self):
        table = self.server.table
        segments, words, count = table.segments, table.words, table.read_streams()
        is_received = segments[:count]["outcome"] == Outcome.RECEIVED
        others, writes = segments[:count][~is_received], segments[:count][is_received]
        writes = np.array(writes[writes["size"] > 0], SEGMENT_DTYPE)
        writes["outcome"] = Outcome.UNTOUCHED
        data = words[: max(writes["offset"] + writes["size"], default=0) // 4 + 1].copy()
        self.server.write_segments(writes, data, len(writes))
        for descriptor, _, offset, size, _, outcome in writes.tolist():
            self.outcomes.add(outcome)
            if outcome == Outcome.UNTOUCHED:
                self.server.streams[descriptor].write(data.tobytes()[offset : offset + size])
        self.max_batch_size = max(self.max_batch_size, len(writes))
        segments[: len(others)] = others
        self.server.finish_reads(len(others))

    async def open_stream(self):
        tcp_socket = socket.create_connection((self.node.host, self.server.port))
        stream = TlsStream(tcp_socket, self.client_context, get_server_name(self.node))
        await stream.perform_handshake()
        stream.write(b"token")
        assert await read_bytes(stream, 5) == b"token"
        return stream


async def read_bytes(stream, size):
    data = bytearray()
    async with asyncio.timeout(30):
        while len(data) < size:
            await asyncio.sleep(0)
            stream.flush()
            stream.receive_ciphertext()
            data += stream.decrypt_received()
    return bytes(data)


def run_with_server(cluster, scenario):
    async def run():
        echo = EchoServer(cluster)
        with contextlib.closing(echo.server):
            await scenario(echo)
        return echo

    return asyncio.run(run())


@pytest.mark.parametrize("core_count", [1, 4])
def test_each_stream_of_a_large_batch_gets_its_own_bytes(cluster, monkeypatch, core_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(core_count))
    generator = random.Random(0)

    async def scenario(echo):
        streams = [await echo.open_stream() for _ in range(250)]
        for _ in range(8):
            messages = [generator.randbytes(generator.choice([1, 40, 20_000])) for _ in streams]
            for stream, message in zip(streams, messages, strict=True):
                stream.write(message)
            for stream, message in zip(streams, messages, strict=True):
                assert await read_bytes(stream, len(message)) == message
        for stream in streams:
            stream.socket.close()

    assert run_with_server(cluster, scenario).max_batch_size == 250


def test_partial_writes_keep_the_order_and_kernels_resume_after_them(cluster):
    message = random.Random(0).randbytes(2 << 20)

    async def scenario(echo):
        stream = await echo.open_stream()
        (accepted,) = echo.server.streams.values()
        accepted._tls.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32_768)
        stream.write(message)
        async with asyncio.timeout(30):
            while Outcome.UNTOUCHED not in echo.outcomes:
                stream.flush()
                await asyncio.sleep(0)

        assert await read_bytes(stream, len(message)) == message
        assert Outcome.PARTIALLY_SENT in echo.outcomes
        echo.outcomes.clear()
        stream.write(b"next")
        assert await read_bytes(stream, 4) == b"next"
        assert echo.outcomes == {Outcome.COMPLETE}
        stream.socket.close()

    run_with_server(cluster, scenario)


def test_record_that_arrives_bytewise_is_read_once(cluster):
    async def scenario(echo):
        stream = await echo.open_stream()
        stream.tls.write(b"message")
        for byte in stream._outgoing.read():
            stream.socket.send(bytes([byte]))
            await asyncio.sleep(0.001)

        assert await read_bytes(stream, 7) == b"message"
        stream.socket.close()

    run_with_server(cluster, scenario)


@pytest.mark.parametrize(
    "end_stream",
    [
        TlsStream.send_close_notify,
        lambda stream: stream.socket.shutdown(socket.SHUT_WR),
        lambda stream: stream.socket.send(b"\x17\x03\x03\x00\x20" + bytes(32)),
        lambda stream: stream.socket.send(b"\xff" * 100),
    ],
    ids=["close_notify", "end of file", "forged record", "no record"],
)
def test_ended_or_corrupt_stream_is_closed_and_others_continue(cluster, end_stream):
    async def scenario(echo):
        ending, other = await echo.open_stream(), await echo.open_stream()
        end_stream(ending)
        other.write(b"message")

        assert await read_bytes(other, 7) == b"message"
        with pytest.raises((EOFError, OSError)):
            await read_bytes(ending, 1)
        assert len(echo.server.streams) == 1
        ending.socket.close()
        other.socket.close()

    run_with_server(cluster, scenario)


def test_older_tls_version_is_refused(cluster):
    async def scenario(echo):
        echo.client_context.minimum_version = ssl.TLSVersion.TLSv1_2
        echo.client_context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
            await echo.open_stream()

    run_with_server(cluster, scenario)


@pytest.mark.parametrize("mismatch", [None, "name", "authority"])
def test_native_client_verifies_the_server(cluster, tmp_path, mismatch):
    alliance = create_cluster(tmp_path).alliance if mismatch == "authority" else cluster.alliance
    node = alliance.get_node("north-replica-0" if mismatch == "name" else GATEWAY_NAME)

    async def scenario(echo):
        context = create_client_context(alliance.ca_certificate_pem)
        refusal = pytest.raises(ssl.SSLError, match="certificate verify failed")
        with socket.create_connection((echo.node.host, echo.server.port)) as tcp_socket:
            stream = NativeTlsStream(tcp_socket, context, get_server_name(node))
            with refusal if mismatch else contextlib.nullcontext():
                await stream.perform_handshake()
                stream.write(b"token")
                assert await read_bytes(stream, 5) == b"token"

    run_with_server(cluster, scenario)


def test_key_of_another_certificate_is_refused(cluster):
    own, other = map(cluster.get_node_directory, (GATEWAY_NAME, "north-replica-0"))

    with pytest.raises(InputError, match="cannot load the certificate"):
        create_server_context(own.certificate_path, other.key_path)
