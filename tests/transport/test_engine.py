"""The engine's stages, destinations and descriptors, over real TLS connections on loopback."""

import asyncio
import os
import random
import select
import signal
import socket
import threading
import time
from contextlib import closing
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
import pytest
import uvloop

from cerise.config.alliance import LOOPBACK_HOST
from cerise.jit import compile_loop_kernel
from cerise.native.buffers import load_acquire, view_bytes, view_record
from cerise.native.frames import append_frame
from cerise.native.reference import create_reference
from cerise.native.registers import view_for_kernels
from cerise.native.stages import BUSY, MALFORMED, NEEDS_PYTHON, OK, Stage, StageTable, call_stage
from cerise.native.step import AWAIT_FLUSH, FLUSH_ASYNCHRONOUSLY, STEP_DTYPE
from cerise.transport import Limits, Listener, Router, open_connection
from cerise.transport.engine import kernels
from cerise.transport.engine.engine import Engine
from cerise.transport.engine.layout import CLOSE
from cerise.transport.engine.metrics import EngineCollector
from cerise.transport.event_loop import EngineEventLoop
from tests.support.event_loop import wait_until_true
from tests.transport.test_connections import TIMEOUT_SECONDS, nodes  # noqa: F401

KIND = 7
SOURCE = 1
SETTINGS_DTYPE = np.dtype(
    [
        *((name, "<i8") for name in ("frame_count", "step_count", "step_status", "wall_time_ms")),
        *((name, "?") for name in ("is_busy", "is_paused", "is_read_due", "overlaps_flush")),
        ("marked_count", "<i8"),
        ("deadline", "<f8"),
        ("expiry_time", "<f8"),
    ]
)


class EchoState(NamedTuple):
    settings: Any
    frames: Any
    stages: Any


@compile_loop_kernel
def echo_frame(state, payload, source, kind):
    """The first byte selects the status: p(ython), m(alformed), b(usy) or r(aise)."""
    command = payload[0] if len(payload) else 0
    if command == ord("p"):
        return NEEDS_PYTHON
    if command == ord("m"):
        return MALFORMED
    if command == ord("b") and state.settings[0].is_busy:
        return BUSY
    if command == ord("r"):
        raise ValueError("the stage has failed")
    state.settings[0].frame_count += 1
    return OK if append_frame(state.frames, source, kind, payload) else BUSY


@compile_loop_kernel
def run_step(state, data):
    settings, step = state.settings[0], view_record(data, 0, STEP_DTYPE)
    settings.step_count += 1
    settings.wall_time_ms = step.wall_time_ms
    if settings.is_read_due:
        settings.is_read_due = False
        call_stage(state.stages, 0, data)
    if settings.overlaps_flush:
        call_stage(state.stages, 1, data, FLUSH_ASYNCHRONOUSLY)
        # The thread has the connection, and this frame must follow the ones that it sends.
        if settings.frame_count > settings.marked_count:
            settings.marked_count = settings.frame_count
            append_frame(state.frames, SOURCE, KIND, view_bytes(state.settings)[:8])
        call_stage(state.stages, 2, data)
        call_stage(state.stages, 1, data, AWAIT_FLUSH)
    if step.now >= settings.deadline:
        settings.deadline, settings.expiry_time = np.inf, step.now
        append_frame(state.frames, SOURCE, KIND, data[:1])
    step.deadline, step.is_input_paused = settings.deadline, settings.is_paused
    return settings.step_status


class SenderState(NamedTuple):
    sender: Any
    completion_semaphore: Any


@compile_loop_kernel
def wait_for_sender(state, _data):
    """Spin until the thread has posted, so that the step cannot take its work back."""
    while state.sender.is_busy and load_acquire(state.completion_semaphore, 0) == 0:
        pass
    return OK


class EchoServer:
    """A server in an engine, whose Python handler echoes in upper case, and a plain client."""

    def __init__(self, nodes):  # noqa: F811
        self.nodes = nodes
        self.failures, self.echoes, self.continuation_count = [], [], 0
        self.engine = Engine(2, self.failures.append)
        settings = np.zeros(1, SETTINGS_DTYPE)
        self.settings = settings.view(np.recarray)[0]
        self.settings.deadline = np.inf
        self.state = create_reference(EchoState(settings, self.engine.frames, StageTable(3)))
        self.state.stages.bind(0, self.engine.input_stage)
        self.state.stages.bind(1, self.engine.flush_stage)
        self.engine.bind_frame_stage([KIND], Stage(echo_frame, self.state))
        self.engine.bind_step(Stage(run_step, self.state), self._continue_step)
        self.is_on_loop = False

    async def connect(self, limits=None):
        router, client_router, tls = Router(), Router(), self.nodes.server_tls
        router.add_connect_handler(self._handle_connect)
        router.add_frame_handler(KIND, lambda each, kind, payload: each.send(kind, payload.upper()))
        client_router.add_frame_handler(KIND, lambda *frame: self.echoes.append(frame[2]))
        self.connection = None
        with closing(Listener(LOOPBACK_HOST, 0, lambda: tls.peer_server, router, limits)) as server:
            self.client = await open_connection(
                LOOPBACK_HOST,
                server.port,
                self.nodes.server,
                self.nodes.client_tls.peer_client,
                client_router,
                Limits(idle_timeout_seconds=TIMEOUT_SECONDS),
            )
            await wait_until_true(lambda: self.connection)
            server._connections.clear()

    def send_frames(self, *payloads):
        for payload in payloads:
            self.client.send(KIND, payload)

    async def wait_for_echoes(self, count):
        await wait_until_true(lambda: len(self.echoes) >= count)
        return self.echoes

    def _handle_connect(self, connection):
        if self.is_on_loop:
            connection.stream.session_address = 0
        self.connection = connection
        self.engine.attach_connection(connection, is_input=True)
        self.engine.set_source(connection, [KIND], SOURCE)
        self.engine.set_destination(SOURCE, connection)

    def _continue_step(self):
        self.continuation_count += 1


@pytest.fixture(params=[uvloop.new_event_loop, EngineEventLoop], ids=["callbacks", "waiter"])
def run_test(request, nodes):  # noqa: F811
    async def run_with_server(test, limits):
        server = EchoServer(nodes)
        with closing(server.engine):
            await server.connect(limits)
            with closing(server.client):
                await asyncio.wait_for(test(server), TIMEOUT_SECONDS)
        assert server.failures == []

    def run_in_loop(test, limits=None):
        with asyncio.Runner(loop_factory=request.param) as runner:
            runner.run(run_with_server(test, limits))

    return run_in_loop


def test_frames_for_stages_and_for_python_keep_their_order(run_test):
    async def check(server):
        generator = random.Random(0)
        sizes = [generator.choice([0, 1, 9, 20_000, 300_000]) for _ in range(300)] + [6_000_000]
        payloads = [generator.choice([b"p", b"x"]) + generator.randbytes(size) for size in sizes]
        server.send_frames(*payloads, b"")

        expected = [each.upper() if each[:1] == b"p" else each for each in payloads]
        assert await server.wait_for_echoes(len(payloads) + 1) == [*expected, b""]
        assert server.engine.call_counts[KIND] == sum(each[:1] == b"p" for each in payloads)

    run_test(check)


def start_sender_thread(server, waits_for_thread):
    state = server.engine.state
    server.engine.start_sender_thread()
    if waits_for_thread:
        fields = view_for_kernels(SenderState(state.sender, state.semaphores[1]))
        server.state.stages.bind(2, Stage(wait_for_sender, create_reference(fields)))
    server.settings.overlaps_flush = True


@pytest.mark.parametrize("waits_for_thread", [False, True])
def test_sender_thread_keeps_the_order_of_the_frames(run_test, waits_for_thread):
    async def check(server):
        start_sender_thread(server, waits_for_thread)
        generator = random.Random(0)
        sizes = [generator.choice([9, 20_000, 300_000]) for _ in range(200)] + [6_000_000]
        payloads = [b"x" + generator.randbytes(size) for size in sizes]
        server.send_frames(*payloads)

        last_mark = len(payloads).to_bytes(8, "little")
        await wait_until_true(lambda: last_mark in server.echoes[-1:])
        echoes = []
        for frame in server.echoes:
            if len(frame) == len(last_mark):
                assert int.from_bytes(frame, "little") == len(echoes)
            else:
                echoes.append(frame)
        assert echoes == payloads
        assert server.engine.state.sender.send_count > 0 or not waits_for_thread

    run_test(check)


@pytest.mark.parametrize("ending", ["read", "resume", "close"])
def test_input_that_the_sender_thread_has_read_reaches_its_stage(run_test, ending):
    async def check(server):
        engine, settings = server.engine, server.settings
        start_sender_thread(server, waits_for_thread=True)
        settings.is_paused, settings.marked_count = True, 100
        engine.request_pass()
        await wait_until_true(lambda: engine.state.control.is_input_paused)
        server.send_frames(b"x", b"y")
        descriptor = server.connection.stream.socket.fileno()
        await wait_until_true(lambda: select.select([descriptor], [], [], 0)[0])

        engine.send_frame(SOURCE, KIND, bytes(50_000))
        await wait_until_true(lambda: engine.state.sender.read_time_ns)
        assert settings.frame_count == 0
        if ending == "close":
            engine.state.tasks[server.connection.channel.index] |= CLOSE
        settings.is_read_due, settings.is_paused = ending == "read", ending != "resume"
        engine.request_pass()

        await wait_until_true(lambda: settings.frame_count > 0)

    run_test(check)


def test_stage_gets_only_the_frames_of_a_source(run_test):
    async def check(server):
        server.engine.set_source(server.connection, [KIND], None)
        server.send_frames(b"x")
        assert await server.wait_for_echoes(1) == [b"X"]
        # A later connection in the same endpoint inherits nothing.
        server.engine.set_source(server.connection, [KIND], SOURCE)
        server.connection.close()
        assert not server.engine.state.sources[:4].any()
        assert not server.engine.frames.destinations[SOURCE].is_connected

    run_test(check)


def test_malformed_frame_closes_its_connection_after_the_earlier_frames(run_test):
    async def check(server):
        server.send_frames(b"x", b"p", b"m", b"y")
        await server.client.wait_closed()

        assert server.echoes == [b"x", b"P"]
        assert server.settings.frame_count == 1
        assert "kind=7 is malformed" in server.connection.close_reason

    run_test(check)


def test_frames_before_the_end_of_the_stream_are_delivered(run_test):
    async def check(server):
        server.engine.set_destination(SOURCE, None)
        server.send_frames(b"x", b"y")
        server.client.stream.send_close_notify()
        await server.connection.wait_closed()
        assert server.settings.frame_count == 2

    run_test(check)


def test_corrupt_record_closes_the_connection(run_test):
    async def check(server):
        server.client.stream.socket.send(b"\x17\x03\x03\x00\x20" + bytes(32))
        await server.connection.wait_closed()
        assert server.connection.close_reason == "a TLS record is invalid"

    run_test(check)


def test_busy_stage_stops_the_reading_without_spinning(run_test):
    async def check(server):
        server.settings.is_busy = True
        server.send_frames(b"b", *[bytes(1 << 20)] * 30)
        await asyncio.sleep(0.1)
        step_count = server.settings.step_count
        await asyncio.sleep(0.1)

        assert server.settings.step_count - step_count < 20
        assert server.echoes == [] and server.client.buffered_byte_count > 0
        server.settings.is_busy = False
        server.engine.request_pass()
        assert (await server.wait_for_echoes(31))[0] == b"b"

    run_test(check)


def test_exception_in_a_stage_ends_all_stages(run_test):
    async def check(server):
        server.send_frames(b"r")
        await wait_until_true(lambda: server.failures)
        step_count = server.settings.step_count
        server.send_frames(b"x")

        assert await server.wait_for_echoes(2) == [b"R", b"X"]
        assert server.settings.step_count == step_count
        assert str(server.failures.pop()) == "the stage has failed"

    run_test(check)


def test_paused_input_is_read_only_by_the_step(run_test):
    async def check(server):
        server.settings.is_paused = True
        server.engine.request_pass()
        await asyncio.sleep(0.01)
        server.send_frames(b"x", b"p", b"y")
        await asyncio.sleep(0.05)
        assert server.settings.frame_count == 0

        server.settings.is_read_due = True
        server.engine.request_pass()
        assert await server.wait_for_echoes(3) == [b"x", b"P", b"y"]
        server.send_frames(b"z")
        server.settings.is_paused = False
        server.engine.request_pass()
        assert (await server.wait_for_echoes(4))[3] == b"z"

    run_test(check)


def test_step_runs_at_its_deadline_with_the_wall_clock_of_python(run_test, monkeypatch):
    async def check(server):
        get_time_ns = time.time_ns
        monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + 3600 * 10**9)
        deadline = server.settings.deadline = time.monotonic() + 0.02
        server.engine.request_pass()
        await server.wait_for_echoes(1)

        assert server.settings.expiry_time >= deadline
        assert abs(time.time_ns() // 10**6 - server.settings.wall_time_ms) < 60_000

    run_test(check)


def test_step_that_always_needs_python_starves_nothing(run_test):
    async def check(server):
        server.settings.step_status = NEEDS_PYTHON
        server.send_frames(b"x", b"p")
        assert await server.wait_for_echoes(2) == [b"x", b"P"]
        assert server.continuation_count > 0

    run_test(check)


def test_step_that_always_needs_python_resumes_the_input(run_test):
    async def check(server):
        server.settings.is_paused = True
        server.engine.request_pass()
        await wait_until_true(lambda: server.engine.state.control.is_input_paused)
        server.settings.step_status, server.settings.is_paused = NEEDS_PYTHON, False
        server.engine.request_pass()
        server.send_frames(b"x")
        assert await server.wait_for_echoes(1) == [b"x"]

    run_test(check)


def test_backlog_is_reported_and_bounded(run_test):
    async def check(server):
        engine, destination = server.engine, server.engine.frames.destinations[SOURCE]
        server.client.channel.close()
        for _ in range(12):
            engine.send_frame(SOURCE, KIND, bytes(1 << 20))
        await asyncio.sleep(0.05)
        assert 0 < destination.backlog_size == server.connection.buffered_byte_count

        server.client.channel.start()
        await server.wait_for_echoes(12)
        assert destination.backlog_size == 0
        for _ in range(60):
            engine.send_frame(SOURCE, KIND, bytes(1 << 20))
        await server.connection.wait_closed()
        assert "max_buffered_bytes" in server.connection.close_reason
        assert (destination.backlog_size, destination.is_connected) == (0, False)

    run_test(check, Limits(max_buffered_bytes=16 << 20))


def test_keepalives_need_no_python(run_test):
    async def check(server):
        server.client.channel.idle_timeout_seconds = 1.0
        server.connection.channel.activity.idle_timeout_seconds = 1.0
        await asyncio.sleep(1.5)

        assert not server.client.is_closed and not server.connection.is_closed
        assert set(server.engine.call_counts) <= {"timer", "asyncio"}

    run_test(check)


def test_closed_engine_refuses_a_connection(run_test):
    async def check(server):
        server.engine.close()
        await server.connect()
        assert server.connection.close_reason == "this node is stopping"
        server.client.close()

    run_test(check)


def test_frame_kind_of_an_enumeration_compiles_nothing(run_test):
    async def check(server):
        server.engine.send_frame(np.int32(SOURCE), IntEnum("Kind", {"ECHO": KIND}).ECHO, b"x")
        assert await server.wait_for_echoes(1) == [b"x"]
        assert len(kernels.queue_frame.signatures) == 1

    run_test(check)


def test_diverted_frames_reach_python(run_test):
    async def check(server):
        diverted = []
        server.engine.divert_frames(SOURCE, lambda *frame: diverted.append(frame))
        server.send_frames(b"x", b"", b"y" * 9)
        await wait_until_true(lambda: len(diverted) == 3)
        server.engine.divert_frames(SOURCE, None)
        server.send_frames(b"z")

        assert await server.wait_for_echoes(1) == [b"z"]
        assert diverted == [(KIND, b"x"), (KIND, b""), (KIND, b"y" * 9)]

    run_test(check)


def test_connection_whose_session_kernels_cannot_use_still_works(run_test):
    async def check(server):
        server.client.close()
        server.is_on_loop = True
        await server.connect()
        server.engine.send_frame(SOURCE, KIND, b"queued")
        assert await server.wait_for_echoes(1) == [b"queued"]
        server.send_frames(b"x")
        assert await server.wait_for_echoes(2) == [b"queued", b"X"]
        server.connection.close()
        server.client.close()

    run_test(check)


def test_descriptors_wake_the_step_or_call_their_handler(run_test):
    async def check(server):
        event, (reader, writer), received = os.eventfd(0), socket.socketpair(), []
        server.engine.add_descriptor(event)
        server.engine.add_descriptor(reader.fileno(), None, lambda: received.append(reader.recv(1)))

        def signal_from_thread():
            time.sleep(0.05)
            for _ in range(2):
                count, deadline = server.settings.step_count, time.monotonic() + 0.1
                os.eventfd_write(event, 1)
                while server.settings.step_count == count and time.monotonic() < deadline:
                    time.sleep(0.001)
            writer.send(b"ab")

        await asyncio.to_thread(signal_from_thread)
        await wait_until_true(lambda: received == [b"a", b"b"])
        assert server.settings.step_count < 1000
        server.engine.remove_descriptor(reader.fileno())
        writer.send(b"c")
        await asyncio.sleep(0.02)
        assert received == [b"a", b"b"]
        for each in (reader, writer):
            each.close()
        os.close(event)

    run_test(check)


def test_waiting_engine_passes_frames_without_python_and_yields_to_signals(nodes):  # noqa: F811
    async def check():
        server, signalled = EchoServer(nodes), asyncio.Event()
        await server.connect()
        # From here on a thread is the client.
        server.client.channel.close()
        stream, frame = server.client.stream, b"\1\0\0\0\1\7\0\0x"
        stream.socket.setblocking(True)

        def exchange_frames():
            for _ in range(500):
                stream.write(frame)
                while stream.receive_ciphertext() and frame not in stream.decrypt_received():
                    pass
            os.kill(os.getpid(), signal.SIGUSR1)

        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, signalled.set)
        server.engine.call_counts.clear()
        threading.Thread(target=exchange_frames, daemon=True).start()
        await asyncio.wait_for(signalled.wait(), TIMEOUT_SECONDS)

        assert server.settings.frame_count == 500
        assert set(server.engine.call_counts) <= {"timer", "asyncio"}
        assert server.engine.call_counts.total() < 100
        samples = [s for metric in EngineCollector(server.engine).collect() for s in metric.samples]
        values = {sample.name: sample.value for sample in samples}
        assert values["cerise_loop_iteration_seconds_count"] >= 500
        assert values["cerise_loop_idle_seconds_total"] > 0
        assert values["cerise_loop_longest_iteration_seconds"] > 0
        server.engine.close()
        server.client.close()

    with asyncio.Runner(loop_factory=EngineEventLoop) as runner:
        runner.run(check())
