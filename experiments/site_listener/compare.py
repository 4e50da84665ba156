"""Compares five ways to serve one small TLS request per read (journal/gateway-event-loop.md).

    python experiments/site_listener/compare.py

Each server answers a 40-byte request with 72 bytes. Three client processes keep one request in
flight on each of 2,400 connections. The figure is requests per second of server CPU time.
It runs on commit e84b890.
"""

import asyncio
import multiprocessing
import os
import select
import socket
import ssl
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import uvloop
from inline_stream import InlineStream

from cerise.cluster.ports import allocate_ports
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import load_topology
from cerise.identity.tls import NodeTls, create_site_context, get_server_name
from cerise.runtime.process import raise_file_limit
from cerise.transport import tls_server
from cerise.transport.tls_server import AcceptedStream, TlsServer

HOST = "127.0.0.1"
REQUEST, RESPONSE = bytes(40), bytes(72)
CLIENT_COUNT, CONNECTIONS_PER_CLIENT, SECONDS = 3, 800, 2.0


class PlainProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(RESPONSE)


class SharedBufferProtocol(asyncio.BufferedProtocol):
    buffer = memoryview(bytearray(65_536))

    def connection_made(self, transport):
        self.transport = transport

    def get_buffer(self, sizehint):
        return self.buffer

    def buffer_updated(self, nbytes):
        bytes(self.buffer[:nbytes])
        self.transport.write(RESPONSE)


class StreamHandler:
    def __init__(self, stream: AcceptedStream) -> None:
        self.stream = stream
        self.is_new = True

    def handle_data(self, data: bytes) -> None:
        if self.is_new:
            self.is_new = False
            self.stream.mark_authenticated()
        self.stream.write(RESPONSE)

    def handle_close(self) -> None:
        pass


def serve_uvloop(protocol: type) -> Callable[[int, ssl.SSLContext], None]:
    async def serve(port: int, context: ssl.SSLContext) -> None:
        loop = asyncio.get_running_loop()
        await (await loop.create_server(protocol, HOST, port, ssl=context)).serve_forever()

    return lambda port, context: uvloop.run(serve(port, context))


def serve_tls_server(port: int, context: ssl.SSLContext) -> None:
    async def serve() -> None:
        TlsServer(HOST, port, context, StreamHandler)
        await asyncio.Event().wait()

    uvloop.run(serve())


def serve_inline_streams(port: int, context: ssl.SSLContext) -> None:
    tls_server.AcceptedStream = InlineStream
    serve_tls_server(port, context)


def serve_ssl_sockets(port: int, context: ssl.SSLContext) -> None:
    """Has no write buffer and blocks in handshakes, so it is an upper bound for this design."""
    listener, poller, sockets = socket.create_server((HOST, port)), select.epoll(), {}
    poller.register(listener, select.EPOLLIN)
    while True:
        for descriptor, _ in poller.poll(None, 128):
            if (connection := sockets.get(descriptor)) is None:
                connection = context.wrap_socket(listener.accept()[0], server_side=True)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection.setblocking(False)
                sockets[connection.fileno()] = connection
                poller.register(connection, select.EPOLLIN)
            elif connection.recv(16_384):
                connection.send(RESPONSE)


def run_client(port, context, server_name, barrier, counts) -> None:
    poller, sockets = select.epoll(), {}
    for _ in range(CONNECTIONS_PER_CLIENT):
        plain = socket.create_connection((HOST, port))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection = context.wrap_socket(plain, server_hostname=server_name)
        connection.send(REQUEST)
        sockets[connection.fileno()] = connection
        poller.register(connection, select.EPOLLIN)
    barrier.wait()
    count, end_time = 0, time.monotonic() + SECONDS
    while time.monotonic() < end_time:
        for descriptor, _ in poller.poll(1, 128):
            if sockets[descriptor].recv(128) != RESPONSE:
                raise RuntimeError("wrong answer")
            sockets[descriptor].send(REQUEST)
            count += 1
    counts.put(count)
    time.sleep(60)


def read_usage(pid: int) -> tuple[float, int]:
    """Return the CPU seconds and resident bytes of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds, int(fields[21]) * os.sysconf("SC_PAGE_SIZE")


def main() -> None:
    raise_file_limit()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "cluster"
        alliance = initialize_cluster(path, load_topology(None))
        node = alliance.list_nodes(Role.GATEWAY)[0]
        tls = NodeTls(alliance, ClusterDirectory(path).get_node_directory(node.name))
    servers = {
        "uvloop Protocol": serve_uvloop(PlainProtocol),
        "uvloop BufferedProtocol": serve_uvloop(SharedBufferProtocol),
        "epoll, SSLSocket": serve_ssl_sockets,
        "epoll, inline MemoryBIO": serve_inline_streams,
        "epoll, TlsStream (TlsServer)": serve_tls_server,
    }
    fork = multiprocessing.get_context("fork")
    for name, serve in servers.items():
        (port,) = allocate_ports(1)
        barrier, counts = fork.Barrier(CLIENT_COUNT + 1), fork.Queue()
        server = fork.Process(target=serve, args=(port, tls.public_server))
        server.start()
        time.sleep(0.3)
        _, idle_bytes = read_usage(server.pid)
        arguments = (port, create_site_context(alliance), get_server_name(node), barrier, counts)
        clients = [fork.Process(target=run_client, args=arguments) for _ in range(CLIENT_COUNT)]
        for client in clients:
            client.start()
        barrier.wait()
        start_seconds, _ = read_usage(server.pid)
        request_count = sum(counts.get() for _ in clients)
        end_seconds, used_bytes = read_usage(server.pid)
        for process in (server, *clients):
            process.kill()
            process.join()
        kib = (used_bytes - idle_bytes) / (CLIENT_COUNT * CONNECTIONS_PER_CLIENT) / 1024
        rate = request_count / (end_seconds - start_seconds)
        print(f"{name:30} {rate:8.0f} requests per CPU second, {kib:4.0f} KiB a connection")


if __name__ == "__main__":
    main()
