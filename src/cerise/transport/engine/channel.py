"""The Python side of the engine's endpoints: connections, and plain descriptors."""

import asyncio
import ctypes
import os
from collections import Counter
from collections.abc import Callable

import numpy as np

from cerise.transport.connection import Connection
from cerise.transport.engine import kernels, layout
from cerise.transport.engine.layout import EngineState
from cerise.transport.frames import HEADER_SIZE, FrameParser, ProtocolError

_BYTE_DTYPE = np.dtype(np.uint8)
_REASON_BY_FAILURE = {
    layout.END_OF_STREAM: "the peer closed the connection",
    layout.TLS_FAILURE: "a TLS record is invalid",
}


class EngineChannel:
    """The Channel of a connection that is the engine's endpoint `index`."""

    def __init__(
        self,
        connection: Connection,
        index: int,
        state: EngineState,
        reference: EngineState,
        request_pass: Callable[[], None],
        release_endpoint: Callable[[int], None],
    ) -> None:
        self.index = index
        self.activity: layout.Endpoint = state.endpoints[index]
        self.start = request_pass
        self.connection = connection
        self._state, self._reference = state, reference
        self._plaintext: layout.ByteBuffer = state.plaintext_buffers[index]
        self._ciphertext: layout.ByteBuffer = state.ciphertext_buffers[index]
        self._release_endpoint = release_endpoint
        self._flushed = asyncio.Event()

    @property
    def unsent_byte_count(self) -> int:
        plaintext, ciphertext = self._plaintext, self._ciphertext
        return plaintext.end - plaintext.start + ciphertext.end - ciphertext.start

    def write(self, data: bytes) -> None:
        if not kernels.write_plaintext(
            self._reference, self.index, np.frombuffer(data, _BYTE_DTYPE)
        ):
            self._close_after_failure()

    async def wait_flushed(self) -> None:
        self.activity.is_drain_awaited = True
        self._flushed.clear()
        await self._flushed.wait()

    def close(self) -> None:
        self._release_endpoint(self.index)
        # The next connection reuses the endpoint.
        self.activity = layout.Endpoint()
        self._plaintext = self._ciphertext = layout.ByteBuffer()
        self._flushed.set()

    def perform_task(self, call_counts: Counter[int | str]) -> None:
        """Handle the result of `kernels.take_task`."""
        control = self._state.control
        if control.task == layout.DELIVER:
            kind = control.frame_kind
            call_counts[kind] += 1
            payload = ctypes.string_at(control.payload_address, control.payload_size)
            self.connection.handle_frame(kind, payload)
        elif control.task == layout.NOTIFY:
            self.activity.is_drain_awaited = False
            self._flushed.set()
        else:
            self._close_after_failure()

    def _close_after_failure(self) -> None:
        connection, failure = self.connection, self.activity.failure
        if failure == layout.INVALID_HEADER:
            connection.close_after_error(self._explain_invalid_header())
        elif failure == layout.MALFORMED_FRAME:
            error = ProtocolError(f"a frame of kind={self.activity.failed_kind} is malformed")
            connection.close_after_error(error)
        elif failure == layout.TIMEOUT:
            connection.close_after_timeout()
        elif failure == layout.OUTPUT_OVERFLOW:
            connection.close(connection.limits.describe_overflow())
        else:
            connection.close(_REASON_BY_FAILURE.get(failure) or os.strerror(failure))

    def _explain_invalid_header(self) -> ProtocolError:
        buffer = self._state.received_buffers[self.index]
        header = ctypes.string_at(buffer.address + buffer.start, HEADER_SIZE)
        try:
            list(FrameParser(self.activity.max_payload_size).parse_frames(header))
        except ProtocolError as error:
            return error
        raise RuntimeError(f"only the engine rejects the frame header {header.hex()}")


class DescriptorHandler:
    """The Python handler of a plain descriptor."""

    def __init__(self, handler: Callable[[], None] | None) -> None:
        self._handler = handler

    def perform_task(self, call_counts: Counter[int | str]) -> None:
        call_counts["descriptor"] += 1
        if self._handler is None:
            raise RuntimeError("the stage of a descriptor without a handler needs Python")
        self._handler()
