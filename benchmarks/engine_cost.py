"""The cost of one frame in each way to run a node's connection (journal/engine-loop.md).

A client process sends a frame every millisecond, and the server echoes it. The server also has a
Python timer every 10 ms, as a leader has. It reports the processor time of the server's loop for
each frame, and the round trip.

Usage: python -m benchmarks.engine_cost [--size BYTES] [--spinning-threads COUNT]
"""

import argparse
import asyncio
import multiprocessing
import socket
import ssl
import sys
import tempfile
import threading
import time
from multiprocessing.connection import Connection as Pipe
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import LOOPBACK_HOST
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import load_topology
from cerise.identity.tls import NodeTls, get_server_name
from cerise.jit import compile_loop_kernel
from cerise.native.frames import FrameQueue, append_frame
from cerise.native.stages import BUSY, OK, Stage
from cerise.transport import Connection, Listener, Router
from cerise.transport.engine.engine import Engine
from cerise.transport.event_loop import EngineEventLoop
from cerise.transport.frames import HEADER, HEADER_SIZE, encode_header

_KIND = 1
_FRAME_COUNT = 3000
# The event loop, whether an engine has the connection, and whether a stage takes the frames.
_VARIANTS = {
    "uvloop, Python": (uvloop.new_event_loop, False, False),
    "engine in uvloop, Python handler": (uvloop.new_event_loop, True, False),
    "engine as waiter, Python handler": (EngineEventLoop, True, False),
    "engine in uvloop, stage": (uvloop.new_event_loop, True, True),
    "engine as waiter, stage": (EngineEventLoop, True, True),
}


@compile_loop_kernel
def _echo_frame(frames: FrameQueue, payload: Any, source: int, kind: int) -> int:
    return OK if append_frame(frames, source, kind, payload) else BUSY


def _run_client(pipe: Pipe, context: ssl.SSLContext, server_name: str, size: int) -> None:
    frame = encode_header(_KIND, size) + bytes(size)
    while True:
        tcp_socket = socket.create_connection((LOOPBACK_HOST, pipe.recv()))
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        durations = []
        with context.wrap_socket(tcp_socket, server_hostname=server_name) as tls_socket:
            reader = tls_socket.makefile("rb")
            for _ in range(_FRAME_COUNT):
                time.sleep(0.001)
                start_seconds, kind = time.perf_counter(), None
                tls_socket.sendall(frame)
                while kind != _KIND:
                    payload_size, _, kind, _ = HEADER.unpack(reader.read(HEADER_SIZE))
                    reader.read(payload_size)
                durations.append(time.perf_counter() - start_seconds)
            reader.close()
        pipe.send(durations)


async def _serve_client(pipe: Pipe, tls: NodeTls, has_engine: bool, has_stage: bool) -> float:
    """Return the loop's processor seconds for each frame."""
    loop, router = asyncio.get_running_loop(), Router()
    start_time: asyncio.Future[float] = loop.create_future()
    closed = asyncio.Event()
    engine = Engine(1, sys.exit) if has_engine else None
    if engine is not None and has_stage:
        engine.bind_frame_stage([_KIND], Stage(_echo_frame, engine.frames))

    def handle_connect(connection: Connection) -> None:
        if engine is not None:
            engine.attach_connection(connection)
            engine.set_source(connection, [_KIND], 0)
            engine.set_destination(0, connection)
        start_time.set_result(time.thread_time())

    def schedule_tick() -> None:
        loop.call_later(0.01, schedule_tick)

    def echo_frame(connection: Connection, kind: int, payload: bytes) -> None:
        connection.send(kind, payload)

    router.add_connect_handler(handle_connect)
    router.add_frame_handler(_KIND, echo_frame)
    router.add_close_handler(lambda _connection: closed.set())
    listener = Listener(LOOPBACK_HOST, 0, lambda: tls.peer_server, router)
    pipe.send(listener.port)
    schedule_tick()
    await closed.wait()
    cpu_seconds = time.thread_time() - start_time.result()
    listener.close()
    if engine is not None:
        engine.close()
    return cpu_seconds / _FRAME_COUNT


def _spin_in_python() -> None:
    while True:
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=256)
    parser.add_argument("--spinning-threads", type=int, default=0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        alliance = initialize_cluster(Path(directory), load_topology())
        node = alliance.nodes[0]
        tls = NodeTls(alliance, ClusterDirectory(Path(directory)).get_node_directory(node.name))
    pipe, client_pipe = multiprocessing.Pipe()
    arguments = client_pipe, tls.peer_client, get_server_name(node), options.size
    fork_context = multiprocessing.get_context("fork")
    fork_context.Process(target=_run_client, args=arguments, daemon=True).start()
    # As in a replica.
    sys.setswitchinterval(0.0002)
    for _ in range(options.spinning_threads):
        threading.Thread(target=_spin_in_python, daemon=True).start()
    for _ in range(3):
        for name, (loop_factory, has_engine, has_stage) in _VARIANTS.items():
            with asyncio.Runner(loop_factory=loop_factory) as runner:
                cpu_seconds = runner.run(_serve_client(pipe, tls, has_engine, has_stage))
            p50_us, p99_us = 1e6 * np.percentile(pipe.recv(), [50, 99])
            print(
                f"{name:33} {1e6 * cpu_seconds:6.1f} us of CPU; "
                f"round trip p50 {p50_us:5.0f} us, p99 {p99_us:5.0f} us"
            )


if __name__ == "__main__":
    main()
