"""Measures what one small TLS message costs its writer and its reader, with no logic around it.

Usage: python benchmarks/message_cost.py [CONNECTION_COUNT]

One thread writes batches to random connections on loopback with the gateway's kernels, and reads
them at the other ends. It never waits, so this is the least that a site's frame can cost.
"""

import select
import socket
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from cerise.identity.tls import get_server_name
from cerise.protocol.wire import FRAME_HEADER, RESPONSE_RECORD
from cerise.runtime.process import raise_file_limit
from cerise.transport.batch.openssl import create_client_context, create_server_context
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from cerise.transport.batch.table import NativeTlsStream, StreamTable

sys.path.append(str(Path(__file__).parents[1]))
from tests.support.clusters import create_cluster

GATEWAY_NAME = "north-gateway-0"
MESSAGE_SIZE, MESSAGE_COUNT = FRAME_HEADER.size + RESPONSE_RECORD.size, 60_000


def connect_streams(count: int) -> list[tuple[NativeTlsStream, NativeTlsStream]]:
    """Return the client's and the server's end of each connection, after the handshake."""
    with tempfile.TemporaryDirectory() as path:
        cluster = create_cluster(Path(path) / "cluster")
        directory = cluster.get_node_directory(GATEWAY_NAME)
        server_context = create_server_context(directory.certificate_path, directory.key_path)
        client_context = create_client_context(cluster.alliance.ca_certificate_pem)
        name = get_server_name(cluster.alliance.get_node(GATEWAY_NAME))
    pairs = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for _ in range(count):
            tcp_socket = socket.create_connection(listener.getsockname())
            client = NativeTlsStream(tcp_socket, client_context, name)
            server = NativeTlsStream(listener.accept()[0], server_context, None)
            for stream in (client, server, client, server):
                stream.receive_ciphertext()
                stream.advance_handshake()
            pairs.append((client, server))
    return pairs


def main() -> None:
    raise_file_limit()
    pairs = connect_streams(int(sys.argv[1]) if len(sys.argv) > 1 else 1500)
    pollers = select.epoll(), select.epoll()
    tables = [StreamTable(poller) for poller in pollers]
    for pair in pairs:
        for stream, table, poller in zip(pair, tables, pollers, strict=True):
            table.add_stream(stream)
            poller.register(stream.socket, select.EPOLLIN)
    descriptors = np.array([[stream.socket.fileno() for stream in pair] for pair in pairs])
    words, generator = np.zeros(MESSAGE_SIZE // 4, np.uint32), np.random.default_rng(0)
    for batch_size in (2, 16, 128):
        segments, times = np.zeros(batch_size, SEGMENT_DTYPE), []
        for index in range(MESSAGE_COUNT // batch_size):
            side = index % 2
            segments["descriptor"] = generator.choice(descriptors[:, side], batch_size, False)
            segments["size"], segments["outcome"] = MESSAGE_SIZE, Outcome.UNTOUCHED
            start_time = time.perf_counter()
            tables[side].write_streams(segments, words, batch_size)
            write_time = time.perf_counter()
            if (count := tables[1 - side].read_streams()) != batch_size:
                raise RuntimeError(f"{count} of batch_size={batch_size} messages arrived")
            times.append((start_time, write_time, time.perf_counter()))
        write_us, read_us = np.median(np.diff(times), axis=0) / batch_size * 1e6
        print(f"batches of {batch_size:3}: write {write_us:.1f} us, read {read_us:.1f} us")


if __name__ == "__main__":
    main()
