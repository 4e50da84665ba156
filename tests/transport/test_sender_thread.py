"""Connections whose large frames a thread encrypts and sends, over real TLS on loopback."""

import asyncio
import os
import random
import socket
from contextlib import closing

import pytest
import uvloop

from cerise.config.alliance import LOOPBACK_HOST
from cerise.transport import Limits, Listener, Router
from cerise.transport.sender.kernels import JOB_COUNT
from cerise.transport.sender.thread import LARGE_FRAME_BYTES, SenderThread, load_kernels
from cerise.transport.tls_stream import node_stream_factory
from tests.transport.test_connections import ECHO_KIND, TIMEOUT_SECONDS, Nodes, call_echo

# No keepalive is missed, however slow the machine is.
LIMITS = Limits(idle_timeout_seconds=TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    load_kernels()
    return Nodes(tmp_path_factory)


def run_with_sender(test):
    async def run_test(nodes):
        with closing(SenderThread()) as sender:
            node_stream_factory.set(sender.create_stream)
            await asyncio.wait_for(test(nodes, sender), TIMEOUT_SECONDS)

    def run_loop(nodes):
        uvloop.run(run_test(nodes))

    run_loop.__name__ = test.__name__
    return run_loop


def create_receiver(payloads):
    router = Router()
    router.add_frame_handler(
        ECHO_KIND, lambda _connection, _kind, payload: payloads.append(payload)
    )
    return router


@run_with_sender
async def test_frames_of_several_connections_keep_their_order(nodes, sender):
    listener, generator = nodes.start_listener(), random.Random(0)
    sent, echoed = [[], [], []], [[], [], []]
    connections = [await nodes.connect(listener.port, create_receiver(x), LIMITS) for x in echoed]

    for number in range(8 * JOB_COUNT):
        index, size = generator.randrange(3), generator.choice([0, 100, LARGE_FRAME_BYTES, 40_000])
        sent[index].append(generator.randbytes(size))
        connections[index].send(ECHO_KIND, sent[index][-1])
        if number % 20 == 0:
            await call_echo(connections[index])
    for connection in connections:
        await call_echo(connection)
        connection.close()

    assert echoed == sent
    assert sender.job_count > JOB_COUNT
    listener.close()


@run_with_sender
async def test_rest_of_a_frame_is_sent_once_the_socket_takes_it(nodes, sender):
    listener, echoed = nodes.start_listener(), []
    connection = await nodes.connect(listener.port, create_receiver(echoed), LIMITS)
    connection._stream.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65_536)
    # Without a keepalive or a further frame, only the thread's report can send the rest.
    connection._timer.cancel()
    payload = os.urandom(3 << 20)

    connection.send(ECHO_KIND, payload)
    assert sender.job_count == 1
    sender.finish_jobs(1)
    assert connection._stream._outgoing.pending > 0
    while not echoed:
        await asyncio.sleep(0.001)

    assert echoed == [payload]
    assert connection.buffered_byte_count == 0
    connection.close()
    listener.close()


@run_with_sender
async def test_peer_that_does_not_read_fills_only_its_own_buffer(nodes, sender):
    listener = nodes.start_listener()
    limits = Limits(max_buffered_bytes=1 << 20, idle_timeout_seconds=TIMEOUT_SECONDS)
    blocked, other = [await nodes.connect(listener.port, None, limits) for _ in range(2)]

    # The loop does not run, so the listener reads nothing.
    sent_count = sum(blocked.send(ECHO_KIND, bytes(1 << 16)) for _ in range(2000))

    assert 0 < sender.job_count <= sent_count < 2000
    assert "max_buffered_bytes" in blocked.close_reason
    assert await call_echo(other, bytes(LARGE_FRAME_BYTES)) == bytes(LARGE_FRAME_BYTES) + b"\1"
    other.close()
    listener.close()


@run_with_sender
async def test_frame_is_sent_although_its_connection_closes_at_once(nodes, sender):
    received, closed = [], asyncio.Event()
    router = create_receiver(received)
    router.add_close_handler(lambda _connection: closed.set())
    listener = Listener(LOOPBACK_HOST, 0, lambda: nodes.server_tls.peer_server, router)
    connection = await nodes.connect(listener.port, None, LIMITS)
    payload = os.urandom(LARGE_FRAME_BYTES)

    connection.send(ECHO_KIND, payload)
    connection.close()
    await closed.wait()

    assert sender.job_count == 1
    assert received == [payload]
    listener.close()


@run_with_sender
async def test_small_frames_stay_on_the_loop(nodes, sender):
    listener = nodes.start_listener()
    connection = await nodes.connect(listener.port, None, LIMITS)

    assert await call_echo(connection, bytes(1000)) == bytes(1000) + b"\1"

    assert sender.job_count == 0
    connection.close()
    listener.close()
