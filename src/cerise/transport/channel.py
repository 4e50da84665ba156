"""The byte transport below a connection: on the event loop here, or in the engine."""

import asyncio
import os
from typing import Protocol

from cerise.transport.frames import KEEPALIVE_KIND, FrameParser, ProtocolError, encode_header
from cerise.transport.liveness import KEEPALIVE_INTERVAL_SECONDS, Activity, advance_idle_time
from cerise.transport.tls_stream import TlsStream


class FrameReceiver(Protocol):
    """The connection, as its channel sees it."""

    is_closed: bool

    def handle_frame(self, kind: int, payload: bytes) -> None: ...

    def close_after_error(self, error: Exception) -> None: ...

    def close_after_timeout(self) -> None: ...

    def check_peer_key(self) -> None:
        """The channel calls this once in each keepalive interval."""

    def close(self, reason: str) -> None: ...


class Channel(Protocol):
    @property
    def activity(self) -> Activity: ...

    @property
    def unsent_byte_count(self) -> int: ...

    def start(self) -> None:
        """Deliver the frames that arrived with the handshake."""

    def write(self, data: bytes) -> None:
        """Send whole frames, and keep what the socket does not take. A failure closes."""

    async def wait_flushed(self) -> None:
        """Wait until the output has become empty or the channel is closed."""

    def close(self) -> None:
        """Stop using the stream, which stays open."""


class LoopChannel:
    """Reads and writes a stream in callbacks of the running event loop."""

    def __init__(
        self,
        stream: TlsStream,
        receiver: FrameReceiver,
        max_payload_bytes: int,
        idle_timeout_seconds: float,
    ) -> None:
        self.activity = self
        self.has_received = self.has_sent = False
        self.idle_seconds, self.idle_timeout_seconds = 0.0, idle_timeout_seconds
        self._stream = stream
        self._receiver = receiver
        self._descriptor = stream.socket.fileno()
        self._parser = FrameParser(max_payload_bytes)
        self._flushed = asyncio.Event()
        self._flushed.set()
        self._loop = asyncio.get_running_loop()
        self._schedule_liveness_check()

    @property
    def unsent_byte_count(self) -> int:
        return self._stream.unsent_byte_count

    def start(self) -> None:
        self._loop.add_reader(self._descriptor, self._handle_readable)
        self._watch_output()
        self._handle_readable()

    def write(self, data: bytes) -> None:
        self.has_sent = True
        try:
            self._stream.write(data)
        except OSError as error:
            self._receiver.close(str(error))
            return
        self._watch_output()

    async def wait_flushed(self) -> None:
        await self._flushed.wait()

    def close(self) -> None:
        self._timer.cancel()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._flushed.set()

    def _handle_readable(self) -> None:
        receiver, self.has_received = self._receiver, True
        try:
            self._stream.receive_ciphertext()
            plaintext = self._stream.decrypt_received()
        except (OSError, EOFError) as error:
            receiver.close(str(error))
            return
        try:
            for kind, payload in self._parser.parse_frames(plaintext):
                receiver.handle_frame(kind, payload)
                if receiver.is_closed:
                    return
        except ProtocolError as error:
            receiver.close_after_error(error)

    def _watch_output(self) -> None:
        if self._stream.unsent_byte_count and self._flushed.is_set():
            self._flushed.clear()
            self._loop.add_writer(self._descriptor, self._handle_writable)

    def _handle_writable(self) -> None:
        try:
            self._stream.flush()
        except OSError as error:
            self._receiver.close(str(error))
            return
        if not self._stream.unsent_byte_count:
            self._loop.remove_writer(self._descriptor)
            self._flushed.set()

    def _schedule_liveness_check(self) -> None:
        # All connections of a process share one phase, so their checks cost one wake-up.
        phase = (self._loop.time() / KEEPALIVE_INTERVAL_SECONDS + os.getpid() / 101) % 1
        delay_seconds = KEEPALIVE_INTERVAL_SECONDS * (1.5 - phase)
        self._timer = self._loop.call_later(delay_seconds, self._check_liveness)

    def _check_liveness(self) -> None:
        self._schedule_liveness_check()
        if advance_idle_time(self):
            self._receiver.close_after_timeout()
        self._receiver.check_peer_key()
        if not (self.has_sent or self.unsent_byte_count or self._receiver.is_closed):
            self.write(encode_header(KEEPALIVE_KIND, 0))
        self.has_sent = False
