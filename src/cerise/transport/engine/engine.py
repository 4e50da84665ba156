"""Binds connections, descriptors and stages to the engine, and does what it leaves to Python."""

import asyncio
import ctypes
import os
import select
import time
from collections import Counter
from collections.abc import Callable, Iterable

import numpy as np

from cerise.errors import UnavailableError
from cerise.native.frames import parse_queued_frames
from cerise.native.libc import LIBC
from cerise.native.stages import NO_DATA, Stage
from cerise.native.step import AWAIT_FLUSH
from cerise.transport.calls import Buffer
from cerise.transport.connection import Connection
from cerise.transport.engine import kernels, layout
from cerise.transport.engine.channel import DescriptorHandler, EngineChannel
from cerise.transport.engine.layout import NO_DESTINATION, NO_ENDPOINT, ByteBuffer
from cerise.transport.engine.python_timer import PythonTimer
from cerise.transport.engine.sender_thread import SenderThread
from cerise.transport.engine.sessions import watch_sessions
from cerise.transport.engine.state import create_state
from cerise.transport.event_loop import EngineEventLoop
from cerise.transport.liveness import KEEPALIVE_INTERVAL_SECONDS

# Takes a frame's kind and payload.
FrameSender = Callable[[int, bytes], object]

_BYTE_DTYPE = np.dtype(np.uint8)
_MAX_WAIT_SECONDS = 1.0
# A reading of two clocks that took longer was interrupted.
_MAX_CLOCK_READING_NS = 50_000


def load_kernels() -> None:
    """Compile the engine's kernels, or load them from the cache."""
    _, reference = create_state(1)
    kernels.load_kernels(reference)
    Stage(kernels.flush_frames, reference)
    Stage(kernels.read_input, reference)


class Engine:
    """Create it in the running event loop, before the connections that it will take.

    On an EngineEventLoop it runs while asyncio waits. On any other loop it runs in a callback for
    each wake-up. An exception in a stage, or in the Python function bound with it, ends all stages
    and is passed to `handle_failure`.
    """

    def __init__(self, destination_count: int, handle_failure: Callable[[Exception], None]) -> None:
        watch_sessions()
        self.state, self._reference = create_state(destination_count)
        kernels.load_kernels(self._reference)
        self.frames = self.state.frames
        # For the step: the first sends the queued frames, and the second reads the input group.
        self.flush_stage = Stage(kernels.flush_frames, self._reference)
        self.input_stage = Stage(kernels.read_input, self._reference)
        # How often Python ran: for a frame of each kind, or for another cause.
        self.call_counts: Counter[int | str] = Counter()
        self._python_timer: PythonTimer | None = None
        self._handle_failure = handle_failure
        self._control = self.state.control
        self._continue_step: Callable[[], None] = lambda: None
        self._owners: dict[int, EngineChannel | DescriptorHandler] = {}
        self._index_by_descriptor: dict[int, int] = {}
        self._senders: dict[int, FrameSender] = {}
        self._is_pass_scheduled = self._is_closed = False
        self._sender_thread: SenderThread | None = None
        self._pollers = [select.epoll() for _ in range(layout.POLLER_COUNT)]
        self.state.poller_descriptors[:] = [poller.fileno() for poller in self._pollers]
        main, input_poller, output_poller = map(int, self.state.poller_descriptors)
        timer = self._control.timer_descriptor = _create_timer()
        self._add_event_source(timer, select.EPOLLIN | select.EPOLLET, layout.TIMER_EVENT)
        self._add_event_source(input_poller, select.EPOLLIN, layout.INPUT_EVENT)
        self._add_event_source(output_poller, select.EPOLLIN, layout.OUTPUT_EVENT)
        self._control.check_time_ns = time.monotonic_ns()
        loop = self._loop = asyncio.get_running_loop()
        self._check_peer_keys()
        self._selector = None
        if isinstance(loop, EngineEventLoop) and loop.selector.waiter is None:
            self._selector, loop.selector.waiter = loop.selector, self._run_while_waiting
            self._add_event_source(loop.selector.fileno(), select.EPOLLIN, layout.PYTHON_EVENT)
        else:
            loop.add_reader(main, self._run_pass)

    @property
    def is_waiter(self) -> bool:
        """Whether the event loop waits in this engine, which can then measure its idle time."""
        return self._selector is not None

    def start_python_timer(self) -> PythonTimer:
        """Return the timer, which takes about 2 µs for each return to Python."""
        self._python_timer = self._python_timer or PythonTimer()
        return self._python_timer

    def start_sender_thread(self) -> None:
        """Let the step overlap the sending of large output with its other work."""
        self._sender_thread = SenderThread(
            self.state,
            self._reference,
            lambda error: self._loop.call_soon_threadsafe(self._handle_failure, error),
        )

    def attach_connection(self, connection: Connection, *, is_input: bool = False) -> None:
        """Take over a connection, in a connect handler. `is_input` puts it in the input group.

        If kernels cannot use its TLS session, it stays on the event loop, and Python handles all
        of its frames.
        """
        stream, limits = connection.stream, connection.limits
        if (
            stream.session_address == 0
            or stream.unsent_byte_count > 0
            or connection.is_closed
            or isinstance(connection.channel, EngineChannel)
            or len(self._owners) == layout.MAX_ENDPOINT_COUNT
        ):
            return
        endpoint = layout.Endpoint(
            descriptor=stream.socket.fileno(),
            session=stream.session_address,
            max_payload_size=limits.max_payload_bytes,
            max_buffered_size=limits.max_buffered_bytes,
            idle_timeout_seconds=connection.channel.activity.idle_timeout_seconds,
        )
        index = self._add_endpoint(endpoint, is_input)
        connection.channel.close()
        connection.channel = self._owners[index] = EngineChannel(
            connection, index, self.state, self._reference, self.request_pass, self._remove_endpoint
        )

    def set_source(self, connection: Connection, kinds: Iterable[int], source: int | None) -> None:
        """Pass a connection's frames of `kinds` to their stages, or with None to its router."""
        if (index := self._get_index(connection)) != NO_ENDPOINT:
            self.state.sources[index, list(kinds)] = 0 if source is None else source + 1

    def set_destination(self, destination: int, connection: Connection | None) -> None:
        """Send the frames for `destination` on `connection`, which has no other, or drop them."""
        state = self.state
        self.flush_stage()
        if (previous := state.routes[destination]) != NO_ENDPOINT:
            state.endpoints[previous].destination = NO_DESTINATION
        index = state.routes[destination] = self._get_index(connection)
        is_connected = connection is not None and not connection.is_closed
        queued = self.frames.destinations[destination]
        queued.is_connected, queued.backlog_size = is_connected, 0
        if connection is not None and index != NO_ENDPOINT:
            queued.backlog_size = connection.buffered_byte_count
            state.endpoints[index].destination = destination
        is_on_loop = is_connected and index == NO_ENDPOINT
        self.divert_frames(destination, connection.send if connection and is_on_loop else None)

    def divert_frames(self, destination: int, send_frame: FrameSender | None) -> None:
        """Have Python send the frames for `destination`, until None or `set_destination`."""
        self._send_diverted_frames()
        self.state.is_diverted[destination] = send_frame is not None
        if send_frame is not None:
            self._senders[destination] = send_frame

    def send_frame(self, destination: int, kind: int, payload: Buffer) -> None:
        """Add a frame to the queue, which the next pass sends."""
        data = np.frombuffer(memoryview(payload).toreadonly(), _BYTE_DTYPE)
        if not kernels.queue_frame(self._reference, destination, int(kind), data):
            raise ValueError(f"frame payload_size={len(data)} exceeds the frame queue")
        self.request_pass()

    def bind_frame_stage(self, kinds: Iterable[int], stage: Stage | None) -> None:
        """Call `stage(payload, source, kind, now_ns)` for the frames that `set_source` permits."""
        for kind in kinds:
            self.state.stages.bind(kind, stage)

    def bind_step(self, stage: Stage | None, continue_step: Callable[[], None]) -> None:
        """Call `stage(STEP_DTYPE)` in each pass, and `continue_step` if it needs Python."""
        self.state.stages.bind(layout.STEP_STAGE, stage)
        self._continue_step = continue_step
        self.request_pass()

    def add_descriptor(
        self,
        descriptor: int,
        stage: Stage | None = None,
        handler: Callable[[], None] | None = None,
        *,
        is_input: bool = False,
    ) -> None:
        """While `descriptor` is readable, call `stage(empty, descriptor)`, or else `handler`.

        With neither, each new event only wakes the step, and nothing needs to read it.
        """
        is_wakeup = stage is None and handler is None
        endpoint = layout.Endpoint(descriptor=descriptor, is_wakeup=is_wakeup)
        index = self._index_by_descriptor[descriptor] = self._add_endpoint(endpoint, is_input)
        self._owners[index] = DescriptorHandler(handler)
        self.state.stages.bind(layout.FIRST_DESCRIPTOR_STAGE + index, stage)

    def remove_descriptor(self, descriptor: int) -> None:
        if (index := self._index_by_descriptor.pop(descriptor, None)) is not None:
            self._remove_endpoint(index)

    def set_input_paused(self, is_paused: bool) -> None:
        """Do what a step does with `is_input_paused`, while none is bound."""
        kernels.set_input_paused(self._reference, is_paused)

    def read_input(self) -> None:
        """Read the input group from Python, and call all of its stages and handlers."""
        self.input_stage()
        self._perform_tasks(is_input_only=True)

    def request_pass(self) -> None:
        """Run the step and send the queued frames, once the current callback has returned."""
        if self._selector is None and not self._is_pass_scheduled:
            self._is_pass_scheduled = True
            self._loop.call_soon(self._run_pass)

    def unbind_stages(self) -> None:
        """Call no stage from now on."""
        # An exception may have ended a step while the sender thread had the connections.
        self.flush_stage(NO_DATA, AWAIT_FLUSH)
        stages = self.state.stages
        for index in np.flatnonzero(stages[:, 0]):
            stages.bind(index, None)
        for descriptor in list(self._index_by_descriptor):
            self.remove_descriptor(descriptor)
        self._control.is_step_unfinished = False

    def close(self) -> None:
        """Close the attached connections. The plain descriptors stay open."""
        if self._is_closed:
            return
        self.unbind_stages()
        if self._sender_thread is not None:
            self._sender_thread.stop()
        for connection in self._list_connections():
            connection.close()
        self._key_timer.cancel()
        self._is_closed = True
        if self._selector is None:
            self._loop.remove_reader(self._pollers[layout.MAIN_POLLER].fileno())
        else:
            self._selector.waiter = None
        self.state.poller_descriptors[:] = -1
        for poller in self._pollers:
            poller.close()
        os.close(self._control.timer_descriptor)
        kernels.free_frame_buffers(self._reference)

    def _list_connections(self) -> list[Connection]:
        return [each.connection for each in self._owners.values() if type(each) is EngineChannel]

    def _check_peer_keys(self) -> None:
        self._key_timer = self._loop.call_later(KEEPALIVE_INTERVAL_SECONDS, self._check_peer_keys)
        for connection in self._list_connections():
            connection.check_peer_key()

    def _get_index(self, connection: Connection | None) -> int:
        if connection is None or connection.is_closed:
            return NO_ENDPOINT
        channel = connection.channel
        return channel.index if isinstance(channel, EngineChannel) else NO_ENDPOINT

    def _add_event_source(self, descriptor: int, mask: int, data: int) -> None:
        if error_number := kernels.add_event_source(self._reference, descriptor, mask, data):
            raise OSError(error_number, os.strerror(error_number))

    def _add_endpoint(self, endpoint: layout.Endpoint, is_input: bool) -> int:
        if self._is_closed:
            raise UnavailableError("this node is stopping")
        index = next(each for each in range(len(self._owners) + 1) if each not in self._owners)
        endpoint.poller = layout.INPUT_POLLER if is_input else layout.MAIN_POLLER
        endpoint.destination = NO_DESTINATION
        self.state.endpoints[index] = endpoint
        if error_number := kernels.add_endpoint(self._reference, index):
            raise OSError(error_number, os.strerror(error_number))
        self._control.endpoint_count = max(self._control.endpoint_count, index + 1)
        return index

    def _remove_endpoint(self, index: int) -> None:
        state = self.state
        if (destination := state.endpoints[index].destination) != NO_DESTINATION:
            state.routes[destination] = NO_ENDPOINT
            self.frames.destinations[destination].is_connected = False
            self.frames.destinations[destination].backlog_size = 0
        kernels.remove_endpoint(self._reference, index)
        state.sources[index] = 0
        state.stages.bind(layout.FIRST_DESCRIPTOR_STAGE + index, None)
        del self._owners[index]
        self._control.endpoint_count = max(self._owners, default=-1) + 1

    def _run_while_waiting(self, timeout_seconds: float | None) -> bool:
        wait_seconds = _MAX_WAIT_SECONDS if timeout_seconds is None else timeout_seconds
        if not self._run_passes(int(min(wait_seconds, _MAX_WAIT_SECONDS) * 1e9)):
            self.call_counts["asyncio" if self._control.is_python_ready else "timer"] += 1
        return self._control.is_python_ready

    def _run_pass(self) -> None:
        if self._is_closed:
            return
        # A requested pass is for the step. After a wake-up the endpoints come first.
        self._control.is_poll_due |= not self._is_pass_scheduled
        self._is_pass_scheduled = False
        if self._run_passes(0):
            self.request_pass()

    def _run_passes(self, duration_ns: int) -> bool:
        """Return whether the engine needed Python."""
        control = self._control
        # Python and the step must see one wall clock, also if a test has replaced Python's.
        boot_ns, wall_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME), time.time_ns()
        reading_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - boot_ns
        if reading_ns < _MAX_CLOCK_READING_NS or control.wall_offset_ns == 0:
            control.wall_offset_ns = wall_ns - boot_ns
        try:
            if timer := self._python_timer:
                timer.finish_period()
            needs_python = kernels.run_passes(self._reference, time.monotonic_ns() + duration_ns)
            if timer:
                timer.start_period()
            if not needs_python:
                return False
            if control.is_step_unfinished:
                self.call_counts["step"] += 1
                self._continue_step()
            self._send_diverted_frames()
            self._perform_tasks(is_input_only=False)
        except Exception as error:
            self.unbind_stages()
            self._handle_failure(error)
        return True

    def _perform_tasks(self, is_input_only: bool) -> None:
        while (index := kernels.take_task(self._reference, is_input_only)) != NO_ENDPOINT:
            self._owners[index].perform_task(self.call_counts)

    def _send_diverted_frames(self) -> None:
        if self.state.diverted_frames.end:
            for destination, kind, payload in _take_frames(self.state.diverted_frames):
                self.call_counts["diverted"] += 1
                self._senders[destination](kind, payload)


def _create_timer() -> int:
    # Python has timerfd functions from version 3.13 on.
    descriptor: int = LIBC.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def _take_frames(buffer: ByteBuffer) -> list[tuple[int, int, bytes]]:
    """Empty a buffer of frames in the queue's format."""
    data, buffer.end = ctypes.string_at(buffer.address, buffer.end), 0
    return parse_queued_frames(data)
