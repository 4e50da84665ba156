"""Compares a gateway's CPU time per request with that of a relay that has no logic.

Usage: python benchmarks/gateway_cost.py [RATE...]

Both serve the same 1,500 TLS connections, which send single requests at random times, and the same
stub leader, which accepts each after 38 ms and sends a frame every 2 ms. It needs four cores.
"""

import asyncio
import multiprocessing
import os
import random
import select
import socket
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from cerise.cluster.local import LocalCluster
from cerise.identity.tls import NodeTls, create_site_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, create_answers
from cerise.protocol.replica_wire import FrameKind, Leadership
from cerise.runtime.process import raise_file_limit
from cerise.transport import Listener, Router
from cerise.transport.frames import FrameParser, encode_header
from cerise.transport.tls_stream import TlsStream

sys.path.append(str(Path(__file__).parents[1]))
from tests.support.clusters import create_cluster, format_topology, issue_test_token

GATEWAY_NAME, LEADER_NAME = "north-gateway-0", "north-replica-0"
CLIENT_COUNT, CONNECTIONS_PER_CLIENT, DURATION_SECONDS = 2, 750, 3.0
_HEADER_SIZE, _ANSWER_SIZE = wire.FRAME_HEADER.size, wire.ANSWER_RECORD.size
_FRAME_SIZE = _HEADER_SIZE + wire.REQUEST_RECORD.size


async def serve_as_leader(cluster: LocalCluster) -> None:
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
                connection.send(
                    FrameKind.LEADERSHIP, msgspec.msgpack.encode(Leadership(0, 1, True))
                )
            if requests:
                records = np.frombuffer(requests, REQUEST_DTYPE)
                answers = create_answers(records, 0, Status.ACCEPTED, Reason.NONE)
                connection.send(FrameKind.ANSWERS, answers.tobytes())


def read_stream(stream: TlsStream) -> bytes:
    stream.receive_ciphertext()
    return stream.decrypt_received()


async def serve_as_relay(cluster: LocalCluster) -> None:
    node, leader_node = map(cluster.alliance.get_node, (GATEWAY_NAME, LEADER_NAME))
    tls = NodeTls(cluster.alliance, cluster.get_node_directory(GATEWAY_NAME))
    listener, poller, streams = socket.create_server((node.host, node.port)), select.epoll(), {}
    for _ in range(CLIENT_COUNT * CONNECTIONS_PER_CLIENT):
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
    header = wire.encode_frame(wire.SiteFrame.ANSWERS, bytes(_ANSWER_SIZE))[:_HEADER_SIZE]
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
                for start in range(0, len(payload) * (kind == FrameKind.ANSWERS), _ANSWER_SIZE):
                    answer = payload[start : start + _ANSWER_SIZE]
                    streams[int.from_bytes(answer[32:36], "little")].write(header + answer)
        if requests:
            leader.write(encode_header(FrameKind.REQUESTS, len(requests)) + requests)
            time.sleep(0.0005)


def send_load(cluster: LocalCluster, rate: float, barrier) -> None:
    node, context = cluster.alliance.get_node(GATEWAY_NAME), create_site_context(cluster.alliance)
    hello = wire.encode_frame(wire.SiteFrame.HELLO, issue_test_token(cluster).encode())
    poller, sockets = select.epoll(), {}
    while len(sockets) < CONNECTIONS_PER_CLIENT:
        try:
            plain = socket.create_connection((node.host, node.port))
        except ConnectionRefusedError:
            time.sleep(0.05)
            continue
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection = context.wrap_socket(plain, server_hostname=get_server_name(node))
        connection.send(hello)
        connection.recv(1024)
        sockets[connection.fileno()] = connection
        poller.register(connection, select.EPOLLIN)
    record = wire.REQUEST_RECORD.pack(1, 2, 3, 1, 1, 1, Kind.RESERVE, 1)
    frame = wire.encode_frame(wire.SiteFrame.REQUESTS, record)
    count = round(rate * DURATION_SECONDS)
    offsets = sorted(random.uniform(0, DURATION_SECONDS) for _ in range(count))
    schedule = deque(zip(offsets, random.choices(list(sockets.values()), k=count), strict=True))
    barrier.wait()
    start_time, accepted_count = time.monotonic(), 0
    while (elapsed := time.monotonic() - start_time) < DURATION_SECONDS + 0.2:
        while schedule and schedule[0][0] <= elapsed:
            schedule.popleft()[1].send(frame)
        for descriptor, _ in poller.poll(0):
            answers = sockets[descriptor].recv(16_384)[_HEADER_SIZE:]
            accepted_count += answers[48::_ANSWER_SIZE].count(Status.ACCEPTED)
    if accepted_count != count:
        print(f"only {accepted_count} of {count} requests were accepted", flush=True)
    barrier.wait()
    time.sleep(60)


def read_cpu_seconds(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def measure_cores(cluster: LocalCluster, rate: float, is_relay: bool) -> float:
    fork = multiprocessing.get_context("fork")
    barrier = fork.Barrier(CLIENT_COUNT + 1, timeout=60)
    targets = [lambda: send_load(cluster, rate / CLIENT_COUNT, barrier)] * CLIENT_COUNT
    targets.append(lambda: uvloop.run(serve_as_leader(cluster)))
    if is_relay:
        targets.append(lambda: asyncio.run(serve_as_relay(cluster)))
    else:
        cluster.start_node(GATEWAY_NAME, wait=False)
    processes = [fork.Process(target=target) for target in targets]
    for process in processes:
        process.start()
    try:
        barrier.wait()
        process_id = processes[-1].pid if is_relay else cluster.get_pid(GATEWAY_NAME)
        process_ids = [process_id, *(process.pid for process in processes[: CLIENT_COUNT + 1])]
        for each, core in zip(process_ids, sorted(os.sched_getaffinity(0)), strict=False):
            os.sched_setaffinity(each, [core])
        start_seconds = read_cpu_seconds(process_id)
        barrier.wait()
        return (read_cpu_seconds(process_id) - start_seconds) / DURATION_SECONDS
    finally:
        for process in reversed(processes):
            process.kill()
            process.join()
        cluster.stop()


def main() -> None:
    raise_file_limit()
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory) / "cluster", format_topology(gateway_count=2))
        for rate in map(float, sys.argv[1:] or [20, 2000, 20_000]):
            figures = []
            for name in ("gateway", "relay"):
                cores = measure_cores(cluster, rate, name == "relay")
                figures.append(f"{name} {cores:.3f} cores, {cores / rate * 1e6:.1f} us a request")
            print(f"{rate:6.0f}/s:", "; ".join(figures), flush=True)


if __name__ == "__main__":
    main()
