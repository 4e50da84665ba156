"""Compare three ways to run TLS on uvloop: CPU per small frame, and throughput of large ones.

`cerise.transport` uses memory buffers (journal/transport.md). Both ends run in one process.

Usage: python experiments/tls_transports.py
"""

import asyncio
import contextlib
import socket
import ssl
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import uvloop

from cerise.cluster.provisioning import initialize_cluster
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import load_topology
from cerise.identity.tls import NodeTls, get_server_name
from cerise.transport.tls_stream import TlsStream

Receiver = Callable[[int], None]
Writer = Callable[[bytes], None]


async def open_memory_buffers(
    tcp_socket: socket.socket, context: ssl.SSLContext, name: str | None, receive: Receiver
) -> Writer:
    loop = asyncio.get_running_loop()
    stream = TlsStream(tcp_socket, context, name)
    await stream.perform_handshake()

    def read() -> None:
        stream.receive_ciphertext()
        receive(len(stream.decrypt_received()))

    def flush() -> None:
        stream.flush()
        if not stream.unsent_byte_count:
            loop.remove_writer(tcp_socket.fileno())

    def write(data: bytes) -> None:
        stream.write(data)
        if stream.unsent_byte_count:
            loop.add_writer(tcp_socket.fileno(), flush)

    loop.add_reader(tcp_socket.fileno(), read)
    return write


async def open_ssl_socket(
    tcp_socket: socket.socket, context: ssl.SSLContext, name: str | None, receive: Receiver
) -> Writer:
    loop = asyncio.get_running_loop()
    tls_socket = await asyncio.to_thread(
        context.wrap_socket, tcp_socket, server_side=name is None, server_hostname=name
    )
    tls_socket.setblocking(False)
    unsent = memoryview(b"")

    def read() -> None:
        with contextlib.suppress(ssl.SSLWantReadError):
            receive(len(tls_socket.recv(16_384)))

    def write(data: bytes | None = None) -> None:
        nonlocal unsent
        if data is None:
            loop.remove_writer(tls_socket.fileno())
        else:
            unsent = memoryview(data)
        try:
            while unsent:
                unsent = unsent[tls_socket.send(unsent) :]
        except ssl.SSLWantWriteError:
            loop.add_writer(tls_socket.fileno(), write)

    loop.add_reader(tls_socket.fileno(), read)
    return write


async def open_buffered_protocol(
    tcp_socket: socket.socket, context: ssl.SSLContext, name: str | None, receive: Receiver
) -> Writer:
    loop = asyncio.get_running_loop()
    buffer = memoryview(bytearray(256 * 1024))

    class Protocol(asyncio.BufferedProtocol):
        def get_buffer(self, sizehint: int) -> memoryview:
            return buffer

        def buffer_updated(self, nbytes: int) -> None:
            receive(len(bytes(buffer[:nbytes])))

    if name is None:
        transport, _ = await loop.connect_accepted_socket(Protocol, tcp_socket, ssl=context)
    else:
        transport, _ = await loop.create_connection(
            Protocol, sock=tcp_socket, ssl=context, server_hostname=name
        )
    return transport.write


async def measure_cpu_seconds(open_end, tls: NodeTls, name: str, size: int, count: int) -> float:
    """Return the CPU time to send and receive one frame, when `count` bounce between two ends."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sockets = [socket.create_connection(listener.getsockname()), listener.accept()[0]]
    for tcp_socket in sockets:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    frame, received_size, done = bytes(size), 0, asyncio.Event()

    def receive(byte_count: int) -> None:
        nonlocal received_size
        received_size += byte_count
        frame_count, remainder = divmod(received_size, size)
        if frame_count == count:
            done.set()
        elif byte_count and not remainder:
            writers[frame_count % 2](frame)

    writers = await asyncio.gather(
        open_end(sockets[0], tls.peer_client, name, receive),
        open_end(sockets[1], tls.peer_server, None, receive),
    )
    start_seconds = time.process_time()
    writers[0](frame)
    await done.wait()
    return (time.process_time() - start_seconds) / count


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        alliance = initialize_cluster(Path(directory), load_topology())
        node = alliance.nodes[0]
        tls = NodeTls(alliance, ClusterDirectory(Path(directory)).get_node_directory(node.name))
    for _ in range(3):
        for open_end in (open_memory_buffers, open_ssl_socket, open_buffered_protocol):
            figures = [
                uvloop.run(measure_cpu_seconds(open_end, tls, get_server_name(node), size, count))
                for size, count in ((256, 20_000), (65_536, 2000), (4 << 20, 40))
            ]
            print(
                f"{open_end.__name__:24} 256 B: {1e6 * figures[0]:5.1f} us  64 KiB: "
                f"{1e6 * figures[1]:5.0f} us  4 MiB: {(4 << 20) / figures[2] / 1e6:5.0f} MB/s"
            )


if __name__ == "__main__":
    main()
