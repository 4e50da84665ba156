"""Measures a gateway's CPU time per request, or that of a Python relay that has no logic.

Usage: python benchmarks/gateway_cost.py [--batch-size N] [--cores N] [--relay] [RATE...]

1,500 TLS connections send frames at random times. A stub leader accepts each request after 38 ms,
and sends a frame every 2 ms. The leader and each client process need a core of their own.
"""

import argparse
import asyncio
import gc
import itertools
import math
import multiprocessing
import os
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict, deque
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.tls import NodeTls, create_site_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.records import REQUEST_DTYPE, create_responses
from cerise.protocol.replica_wire import FrameKind, Leadership
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import GossipService
from cerise.runtime.process import raise_file_limit
from cerise.transport import Listener, Router
from cerise.transport.batch.openssl import create_client_context
from cerise.transport.batch.segments import SEGMENT_DTYPE
from cerise.transport.batch.table import NativeTlsStream, StreamTable
from cerise.transport.frames import FrameParser, encode_header
from cerise.transport.tls_stream import TlsStream

sys.path.append(str(Path(__file__).parents[1]))
from tests.support.clusters import create_cluster, format_topology, issue_test_token

GATEWAY_NAME, LEADER_NAME = "north-gateway-0", "north-replica-0"
CONNECTION_COUNT, WARMUP_SECONDS = 1500, 2.0
_ACCEPTED = Status.ACCEPTED.value
_HEADER_SIZE, _RESPONSE_SIZE = wire.FRAME_HEADER.size, wire.RESPONSE_RECORD.size
_FRAME_SIZE = _HEADER_SIZE + wire.REQUEST_RECORD.size


def grant_leases(cluster: LocalCluster) -> list[GossipService]:
    """Answer the gateway's pulls on the manifest port of each replica of its region."""
    services = []
    for node in cluster.alliance.list_nodes(Role.REPLICA, 0):
        context = NodeContext(cluster.get_node_directory(node.name))
        context.lease_expiry_seconds = math.inf
        services.append(GossipService(context, partial(asyncio.sleep, 0)))
    return services


async def serve_as_leader(cluster: LocalCluster) -> None:
    _services = grant_leases(cluster)
    node, queue, router = cluster.alliance.get_node(LEADER_NAME), deque(), Router()
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(LEADER_NAME))
    router.add_frame_handler(
        FrameKind.REQUESTS, lambda _, __, payload: queue.append((time.monotonic() + 0.038, payload))
    )
    listener = Listener(node.host, node.port, lambda: tls.peer_server, router)
    for step in range(sys.maxsize):
        await asyncio.sleep(0.002)
        requests = b""
        while queue and queue[0][0] <= time.monotonic():
            requests += queue.popleft()[1]
        for connection in listener.connections:
            if step % 10 == 0:
                leadership = Leadership(0, 1, True, time.time_ns() // 1_000_000)
                connection.send(FrameKind.LEADERSHIP, msgspec.msgpack.encode(leadership))
            if requests:
                records = np.frombuffer(requests, REQUEST_DTYPE)
                responses = create_responses(records, 0, Status.ACCEPTED, Reason.NONE)
                connection.send(FrameKind.ANSWERS, responses.tobytes())


def read_stream(stream: TlsStream) -> bytes:
    stream.receive_ciphertext()
    return stream.decrypt_received()


async def serve_as_relay(cluster: LocalCluster) -> None:
    node, leader_node = map(cluster.alliance.get_node, (GATEWAY_NAME, LEADER_NAME))
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(GATEWAY_NAME))
    listener, poller, streams = socket.create_server((node.host, node.port)), select.epoll(), {}
    for _ in range(CONNECTION_COUNT):
        stream = TlsStream(listener.accept()[0], tls.public_server, None)
        await stream.perform_handshake()
        while not read_stream(stream):
            pass
        stream.write(wire.encode_frame(wire.SiteFrame.WELCOME))
        streams[stream.socket.fileno()] = stream
    leader_socket = socket.create_connection((leader_node.host, leader_node.port))
    leader = TlsStream(leader_socket, tls.peer_client, get_server_name(leader_node))
    await leader.perform_handshake()
    streams[leader_socket.fileno()] = leader
    for descriptor in streams:
        poller.register(descriptor, select.EPOLLIN)
    parser = FrameParser()
    suffix_size = REQUEST_DTYPE.itemsize - wire.REQUEST_RECORD.size
    header = wire.encode_frame(wire.SiteFrame.ANSWERS, bytes(_RESPONSE_SIZE))[:_HEADER_SIZE]
    while True:
        requests = b""
        for descriptor, _ in poller.poll():
            data = read_stream(streams[descriptor])
            if streams[descriptor] is not leader:
                suffix = descriptor.to_bytes(suffix_size, "little")
                for start in range(0, len(data), _FRAME_SIZE):
                    requests += data[start + _HEADER_SIZE : start + _FRAME_SIZE] + suffix
                continue
            for kind, payload in parser.parse_frames(data):
                for start in range(0, len(payload) * (kind == FrameKind.ANSWERS), _RESPONSE_SIZE):
                    response = payload[start : start + _RESPONSE_SIZE]
                    # The client's tag is still where a gateway would put the site key.
                    frame = header + response[:32] + response[16:20] + response[36:]
                    streams[int.from_bytes(response[32:36], "little")].write(frame)
        if requests:
            leader.write(encode_header(FrameKind.REQUESTS, len(requests)) + requests)
            time.sleep(0.0005)


async def open_streams(cluster: LocalCluster, count: int) -> list[NativeTlsStream]:
    node, streams = cluster.alliance.get_node(GATEWAY_NAME), []
    context = create_client_context(cluster.alliance.ca_certificate_pem)
    while len(streams) < count:
        try:
            tcp_socket = socket.create_connection((node.host, node.port))
        except ConnectionRefusedError:
            await asyncio.sleep(0.05)
            continue
        stream = NativeTlsStream(tcp_socket, context, get_server_name(node))
        await stream.perform_handshake()
        token = issue_test_token(cluster, site_index=len(streams))
        stream.write(wire.encode_frame(wire.SiteFrame.HELLO, token.encode()))
        while not read_stream(stream):
            pass
        streams.append(stream)
    return streams


def open_further_connections(cluster: LocalCluster, count: int, barrier) -> None:
    """Connect 500 sites at a time during the measurement, as when another gateway has failed."""
    node, context = cluster.alliance.get_node(GATEWAY_NAME), create_site_context(cluster.alliance)
    tokens, streams = [issue_test_token(cluster, site_index=index) for index in range(count)], []

    async def connect_sites() -> None:
        while tokens:
            hello = wire.encode_frame(wire.SiteFrame.HELLO, tokens.pop().encode())
            streams.append(
                stream := await asyncio.open_connection(
                    node.host, node.port, ssl=context, server_hostname=get_server_name(node)
                )
            )
            stream[1].write(hello)
            await stream[0].readexactly(_HEADER_SIZE)

    async def connect_all() -> None:
        start_time = time.monotonic()
        await asyncio.gather(*(connect_sites() for _ in range(500)))
        print(f"{count} further connections took {time.monotonic() - start_time:.1f} s", flush=True)
        await asyncio.Future()

    barrier.wait()
    time.sleep(WARMUP_SECONDS)
    threading.Thread(target=barrier.wait).start()
    uvloop.run(connect_all())


def send_load(cluster: LocalCluster, options, rate: float, barrier, results) -> None:
    """Send on schedule, even after a rejection, and report the latency of each acceptance."""
    poller, generator = select.epoll(), np.random.default_rng()
    table, descriptors = StreamTable(poller), []
    for stream in asyncio.run(open_streams(cluster, CONNECTION_COUNT // options.clients)):
        table.add_stream(stream)
        poller.register(stream.socket, select.EPOLLIN)
        descriptors.append(stream.socket.fileno())
    count = round(rate * (WARMUP_SECONDS + options.duration) / options.batch_size)
    send_times = np.sort(generator.uniform(-WARMUP_SECONDS, options.duration, count))
    record = wire.REQUEST_RECORD.pack(1, 2, 0, 1, 1, 1, Kind.RESERVE, 1)
    frame = wire.encode_frame(wire.SiteFrame.REQUESTS, record * options.batch_size)
    words = np.tile(np.frombuffer(frame, np.uint32), count)
    # The tag is the index of the frame.
    tags = words.reshape(count, -1)[
        :, _HEADER_SIZE // 4 + wire.REQUEST_TAG_WORD :: len(record) // 4
    ]
    tags[:] = np.arange(count)[:, None]
    writes = np.zeros(count, SEGMENT_DTYPE)
    writes["descriptor"], writes["size"] = generator.choice(descriptors, count), len(frame)
    writes["offset"] = np.arange(count) * len(frame)
    # Touching the memory now keeps page faults out of the run.
    received, size = memoryview(bytearray(b"\1" * (3 * words.nbytes))), 0
    reads, sent_count = [], 0
    gc.disable()
    barrier.wait()
    start_time = time.monotonic() + WARMUP_SECONDS
    while (elapsed := time.monotonic() - start_time) < options.duration + 0.2:
        due_count = min(int(send_times.searchsorted(elapsed)) - sent_count, 256)
        table.write_streams(writes[sent_count:], words, due_count)
        sent_count += due_count
        segments, elapsed = table.segments[: table.read_streams()], time.monotonic() - start_time
        for descriptor, _, offset, read_size, _, _ in segments.tolist():
            received[size : size + read_size] = table.data[offset : offset + read_size]
            reads.append((descriptor, size, size := size + read_size, elapsed))
    barrier.wait()
    parsers, latencies, offsets = defaultdict(SiteFrameParser), [], send_times.tolist()
    for descriptor, start, end, elapsed in reads:
        for _, payload in parsers[descriptor].parse_frames(bytes(received[start:end])):
            latencies += (
                elapsed - offsets[tag]
                for tag, _, status, _, _ in wire.RESPONSE_STATUS_FIELDS.iter_unpack(payload)
                if status == _ACCEPTED and offsets[tag] >= 0
            )
    results.put(np.array(latencies))
    time.sleep(60)


def read_cpu_seconds(process_id: int) -> float:
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure_rate(cluster: LocalCluster, options: argparse.Namespace, rate: float) -> str:
    fork, cores = multiprocessing.get_context("fork"), sorted(os.sched_getaffinity(0))
    party_count = options.clients + 1 + bool(options.reconnections)
    barrier, results = fork.Barrier(party_count, timeout=60 + options.duration), fork.Queue()
    targets = [lambda: uvloop.run(serve_as_leader(cluster))]
    targets += [
        lambda: send_load(cluster, options, rate / options.clients, barrier, results)
    ] * options.clients
    if options.reconnections:
        targets.append(lambda: open_further_connections(cluster, options.reconnections, barrier))
    processes = []
    try:
        # A child inherits the affinity.
        for target, core in zip(targets, itertools.cycle(cores[options.cores :]), strict=False):
            os.sched_setaffinity(0, [core])
            processes.append(fork.Process(target=target))
            processes[-1].start()
        os.sched_setaffinity(0, cores[: options.cores])
        if options.relay:
            processes.append(fork.Process(target=lambda: asyncio.run(serve_as_relay(cluster))))
            processes[-1].start()
        else:
            cluster.start_node(GATEWAY_NAME, wait=False)
        barrier.wait()
        time.sleep(WARMUP_SECONDS)
        process_id = processes[-1].pid if options.relay else cluster.get_pid(GATEWAY_NAME)
        start_seconds, steal_seconds = read_cpu_seconds(process_id), read_steal_seconds()
        if options.observer:
            subprocess.run(options.observer.format(pid=process_id), shell=True, check=False)
        barrier.wait()
        core_count = (read_cpu_seconds(process_id) - start_seconds) / options.duration
        stolen_count = (read_steal_seconds() - steal_seconds) / options.duration
        latencies = np.concatenate([results.get() for _ in range(options.clients)])
    finally:
        os.sched_setaffinity(0, cores)
        for process in reversed(processes):
            process.kill()
            process.join()
        cluster.stop()
    p50_ms, p99_ms, max_ms = 1000 * np.percentile(latencies, [50, 99, 100])
    return (
        f"{rate:7.0f}/s: {np.sum(latencies < 0.2) / options.duration:7.0f}/s accepted in time, "
        f"{core_count:.3f} cores, {core_count * options.duration / len(latencies) * 1e6:.2f} us "
        f"an acceptance, p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, max {max_ms:.1f} ms, "
        f"{stolen_count:.2f} cores stolen"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rates", nargs="*", type=float, default=[20, 2000, 20_000])
    parser.add_argument("--batch-size", type=int, default=1)
    parser.add_argument("--cores", type=int, default=1, help="The gateway's cores.")
    parser.add_argument("--clients", type=int, default=3, help="A divisor of 1,500.")
    parser.add_argument("--duration", type=float, default=3.0, help="In seconds.")
    parser.add_argument(
        "--reconnections", type=int, default=0, help="Sites that connect meanwhile."
    )
    parser.add_argument("--relay", action="store_true", help="Only for single requests.")
    parser.add_argument(
        "--observer", help="A command for the measurement, like 'perf record -p {pid} sleep 2'."
    )
    options = parser.parse_args()
    raise_file_limit()
    with tempfile.TemporaryDirectory() as directory:
        topology = format_topology(gateway_count=2)
        cluster = create_cluster(Path(directory) / "cluster", topology)
        for rate in options.rates:
            print(measure_rate(cluster, options, rate), flush=True)


if __name__ == "__main__":
    main()
