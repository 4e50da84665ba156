"""The streams of a fleet's connection. Each behaves as the connection of one site."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterable

from cerise.gateway.services import GatewayServices, identify_caller
from cerise.identity.principal import MAX_FLEET_SITE_COUNT, Principal
from cerise.protocol.frames import FrameError
from cerise.protocol.wire import (
    MAX_STREAM_BYTES,
    STREAM_HEADER,
    FailureCode,
    SiteFrame,
    encode_frame,
)
from cerise.transport.batch.segments import NO_DESCRIPTOR
from cerise.transport.batch.server import BatchStream
from cerise.transport.input_budget import InputBudget
from cerise.transport.streams import StreamHandler

# For all fleets of one operator on one gateway.
MAX_STREAM_COUNT = 3 * MAX_FLEET_SITE_COUNT
# The input that the paused streams of one connection may hold, and that of its unfinished frames.
_MAX_HELD_BYTES = 8 << 20
# The memory of a queued frame beyond its data.
_FRAME_OVERHEAD_BYTES = 128
_STEP_SECONDS = 0.001


class FleetStream:
    """The part of BatchStream that a SiteConnection uses. No kernel reads or writes it."""

    descriptor = NO_DESCRIPTOR
    handler: StreamHandler

    def __init__(self, streams: "FleetStreams", number: int) -> None:
        self.number = number
        self.is_closed = False
        # The input since reading was paused, or None.
        self.held_input: bytearray | None = None
        self._streams = streams

    @property
    def has_unsent_output(self) -> bool:
        return self._streams.connection.has_unsent_output

    async def drain(self) -> None:
        await self._streams.connection.drain()

    def write(self, data: bytes) -> None:
        if data and not self.is_closed:
            self._streams.send_bytes(self.number, data)

    def close(self) -> None:
        self._streams.close_stream(self)

    abort = close

    def set_reading_paused(self, is_paused: bool) -> None:
        if not is_paused:
            self._streams.resume_stream(self)
        elif self.held_input is None:
            self.held_input = bytearray()

    def record_unfinished_input(self, byte_count: int) -> None:
        self._streams.record_unfinished_input(self, 0 if self.is_closed else byte_count)

    def mark_authenticated(self) -> None:
        """Do nothing: the fleet's connection is authenticated already."""

    def set_owner(self, _owner: int) -> None:
        """Do nothing: Python parses every read."""


class FleetStreams:
    """Passes STREAM frames to their handlers in short steps, in the fleet's turn.

    A paused stream holds its input, so that one site's rate limit stops no other site.
    """

    def __init__(
        self,
        services: GatewayServices,
        principal: Principal,
        connection: BatchStream,
        create_handler: Callable[[FleetStream], StreamHandler],
    ) -> None:
        self.connection = connection
        self._services = services
        self._operator_index = principal.operator_index
        self._caller = identify_caller(principal)
        self._create_handler = create_handler
        self._streams: dict[int, FleetStream] = {}
        self._last_number = -1
        self._frames: deque[tuple[int, bytes]] = deque()
        self._held_byte_count = self._partial_byte_count = self._queued_byte_count = 0
        self._input_budget = InputBudget(_MAX_HELD_BYTES)
        self._is_deferred = False

    @property
    def has_streams(self) -> bool:
        return bool(self._streams or self._frames)

    def handle_frames(self, payloads: Iterable[bytes]) -> None:
        """Take the payloads of STREAM frames, or raise FrameError."""
        for payload in payloads:
            if len(payload) < STREAM_HEADER.size:
                raise FrameError(FailureCode.MALFORMED_FRAME, "a STREAM frame lacks its number")
            (number,) = STREAM_HEADER.unpack_from(payload)
            self._frames.append((number, payload[STREAM_HEADER.size :]))
            self._queued_byte_count += len(payload) - STREAM_HEADER.size
        self._schedule_step()

    def send_bytes(self, number: int, data: bytes) -> None:
        """Empty `data` closes the stream."""
        for start in range(0, len(data) or 1, MAX_STREAM_BYTES):
            payload = STREAM_HEADER.pack(number) + data[start : start + MAX_STREAM_BYTES]
            self.connection.write(encode_frame(SiteFrame.STREAM, payload))

    def record_unfinished_input(self, stream: FleetStream, byte_count: int) -> None:
        self._input_budget.set_count(stream, byte_count)
        self._report_input()

    def record_partial_frame(self, byte_count: int) -> None:
        """Record the size of the connection's own unfinished STREAM frame."""
        self._partial_byte_count = byte_count
        self._report_input()

    def _report_input(self) -> None:
        """The listener counts the sum, since a token may open many connections."""
        byte_count = self._input_budget.byte_count + self._held_byte_count
        byte_count += self._queued_byte_count + _FRAME_OVERHEAD_BYTES * len(self._frames)
        self.connection.record_unfinished_input(byte_count + self._partial_byte_count)

    def resume_stream(self, stream: FleetStream) -> None:
        """Deliver the held input before the stream's later frames, but not during this call."""
        held_input, stream.held_input = stream.held_input, None
        if held_input:
            self._held_byte_count -= len(held_input)
            if not stream.is_closed:
                self._frames.appendleft((stream.number, bytes(held_input)))
                self._queued_byte_count += len(held_input)
                self._defer_step()

    def close_stream(self, stream: FleetStream) -> None:
        if self._streams.pop(stream.number, None) is not None:
            stream.is_closed = True
            self._services.stream_counts[self._operator_index] -= 1
            self.resume_stream(stream)
            stream.record_unfinished_input(0)
            stream.handler.handle_close()
            # Only a full garbage collection would free the cycle.
            del stream.handler
            self.send_bytes(stream.number, b"")

    def close(self) -> None:
        self._frames.clear()
        self._queued_byte_count = 0
        for stream in list(self._streams.values()):
            self.close_stream(stream)

    def _schedule_step(self) -> None:
        scheduler = self._services.scheduler
        if scheduler.is_ready(self._caller):
            scheduler.run_step(self._caller, self._process_frames)
        self._defer_step()

    def _defer_step(self) -> None:
        if self._frames and not self._is_deferred:
            self._is_deferred = True
            self.connection.set_reading_paused(True)
            self._services.scheduler.defer_call(self._caller, self._run_deferred_step)

    def _run_deferred_step(self) -> None:
        self._is_deferred = False
        try:
            self._services.scheduler.run_step(self._caller, self._process_frames)
            self._services.request_step()
            self._defer_step()
            self.connection.set_reading_paused(self._is_deferred)
        except Exception as error:
            self.connection.abort()
            context = {"message": "fleet connection failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    def _process_frames(self) -> None:
        end_time = time.monotonic() + _STEP_SECONDS
        while self._frames and time.monotonic() < end_time:
            number, data = self._frames.popleft()
            self._queued_byte_count -= len(data)
            if number > self._last_number:
                self._open_stream(number)
            if (stream := self._streams.get(number)) is None:
                continue
            if not data:
                self.close_stream(stream)
            elif stream.held_input is None:
                stream.handler.handle_data(data)
            else:
                stream.held_input += data
                self._held_byte_count += len(data)
                if self._held_byte_count > _MAX_HELD_BYTES:
                    streams = self._streams.values()
                    self.close_stream(max(streams, key=lambda each: len(each.held_input or b"")))
        self._report_input()

    def _open_stream(self, number: int) -> None:
        self._last_number = number
        if self._services.stream_counts[self._operator_index] >= MAX_STREAM_COUNT:
            self.send_bytes(number, b"")
            return
        self._services.stream_counts[self._operator_index] += 1
        stream = self._streams[number] = FleetStream(self, number)
        stream.handler = self._create_handler(stream)
