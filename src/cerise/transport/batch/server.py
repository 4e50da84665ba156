"""A TlsServer whose authenticated streams cost no Python while their traffic is ordinary."""

import os
import socket
import ssl
import threading
import time
from collections.abc import Callable
from typing import Any, cast

import numpy as np
from numba import int64, typeof

from cerise.transport.batch import kernels
from cerise.transport.batch.openssl import MemoryBuffer, ServerContext, ServerSession
from cerise.transport.batch.segments import NO_OWNER, SEGMENT_DTYPE, Outcome, create_sparse_array
from cerise.transport.streams import StreamHandler
from cerise.transport.tls_server import AcceptedStream, TlsServer
from cerise.transport.tls_stream import TlsStream

# Takes the segments, their data as 32-bit words, their number, and the time. It moves the segments
# that it does not consume to the front, and returns how many they are.
SegmentConsumer = Callable[[Any, Any, int, float], int]


class _NativeTlsStream(TlsStream):
    create_buffer = cast(Any, MemoryBuffer)

    def get_addresses(self) -> tuple[int, ...]:
        objects = self.tls, self._incoming, self._outgoing
        return tuple(cast(ServerSession | MemoryBuffer, each).address for each in objects)

    def queue_ciphertext(self) -> None:
        """Take over what a kernel has encrypted and not sent."""
        self._send_ciphertext()


class BatchStream(AcceptedStream):
    """A stream that kernels may use from `mark_authenticated` until its handler is released."""

    __slots__ = ("_entry", "_owner")

    def __init__(self, server: "BatchTlsServer", tcp_socket: socket.socket) -> None:
        # This stream's element of the kernels' table, while they may use it.
        self._entry: Any = None
        self._owner = NO_OWNER
        super().__init__(server, _NativeTlsStream(tcp_socket, server.tls_context, None))

    def mark_authenticated(self) -> None:
        super().mark_authenticated()
        if self._handler is not None and self.descriptor < kernels.DESCRIPTOR_COUNT:
            self._entry = cast(BatchTlsServer, self._server).stream_table[self.descriptor]
            addresses = cast(_NativeTlsStream, self._tls).get_addresses()
            self._entry["session"], self._entry["incoming"], self._entry["outgoing"] = addresses
            self._entry["owner"] = self._owner
            self._entry["has_unsent_output"] = self.has_unsent_output

    def set_owner(self, owner: int) -> None:
        """Label this stream's future reads with `owner`, for the SegmentConsumer."""
        if owner != self._owner:
            self._owner = owner
            if self._entry is not None:
                self._entry["owner"] = owner

    def finish_read(self, data: bytes, has_ended: bool) -> None:
        """Handle plaintext that a kernel has read and the SegmentConsumer has left."""
        if data and self._handler is not None:
            self._handler.handle_data(data)
        if has_ended:
            self.abort()

    def finish_write(self) -> None:
        """Buffer the rest of a PARTIALLY_SENT segment."""
        try:
            cast(_NativeTlsStream, self._tls).queue_ciphertext()
        except OSError:
            self.abort()
        if self.has_unsent_output:
            self._await_progress()
        else:
            self._update_event_mask()

    def _release_handler(self) -> None:
        if self._entry is not None:
            self._entry["session"] = 0
            self._entry = None
        super()._release_handler()

    def _update_event_mask(self) -> None:
        if self._entry is not None:
            self._entry["has_unsent_output"] = self.has_unsent_output
        super()._update_event_mask()


class BatchTlsServer(TlsServer):
    """Offers each poll's reads to `consume_segments` first, and to the handlers otherwise."""

    def __init__(
        self,
        host: str,
        port: int,
        tls_context: ServerContext,
        create_handler: Callable[[BatchStream], StreamHandler],
        consume_segments: SegmentConsumer,
        finish_poll: Callable[[], None],
        record_delay: Callable[[float, float], None],
    ) -> None:
        load_kernels()
        context = cast(ssl.SSLContext, tls_context)
        super().__init__(host, port, context, cast(Any, create_handler), finish_poll, record_delay)
        self._consume_segments = consume_segments
        self._tables = create_sparse_array(1, kernels.TABLE_DTYPE)
        self._segments = np.zeros(kernels.MAX_READ_COUNT, SEGMENT_DTYPE)
        self._words = create_sparse_array(
            kernels.MAX_READ_COUNT * kernels.READ_STRIDE // 4, np.uint32
        )
        self._data = self._words.data.cast("B")
        self._readonly_words = np.frombuffer(self._data.toreadonly(), np.uint32)
        self.stream_table = self._tables["streams"][0]
        thread_count = min(len(os.sched_getaffinity(0)), kernels.MAX_THREAD_COUNT)
        self._tables["poller"], self._tables["thread_count"] = self.poller.fileno(), thread_count
        kernels.initialize_threads(self._tables)
        self._threads = [
            threading.Thread(target=kernels.serve_shard, args=(self._tables, index), daemon=True)
            for index in range(1, thread_count)
        ]
        for thread in self._threads:
            thread.start()

    def set_tls_context(self, tls_context: ServerContext) -> None:
        """Use `tls_context` for new connections."""
        self.tls_context = cast(ssl.SSLContext, tls_context)

    def write_segments(self, segments: Any, words: Any, count: int) -> int:
        """Write the first `count` segments. Return 0 unless some may still be UNTOUCHED.

        The caller writes those itself: their streams are closed or have unsent output.
        """
        if not (incomplete_count := kernels.write_streams(self._tables, segments, words, count)):
            return 0
        for descriptor, _, _, _, _, outcome in segments[:count].tolist():
            if outcome == Outcome.PARTIALLY_SENT:
                cast(BatchStream, self.streams[descriptor]).finish_write()
            elif outcome == Outcome.ENDED and descriptor in self.streams:
                self.streams[descriptor].abort()
        return incomplete_count

    def close(self) -> None:
        super().close()
        self._tables["thread_count"] = 1
        kernels.stop_threads(self._tables)
        for thread in self._threads:
            thread.join()

    def _create_stream(self, tcp_socket: socket.socket) -> AcceptedStream:
        return BatchStream(self, tcp_socket)

    def _serve_authenticated(self) -> None:
        now, segments = time.monotonic(), self._segments
        count = kernels.read_streams(self._tables, segments, self._words)
        other_count = self._consume_segments(segments, self._readonly_words, count, now)
        events = self._finish_reads(segments[:other_count].tolist()) if other_count else []
        self._record_delay(self._delay_probe.measure_delay(events, count, now), now)
        self._finish_poll()

    def _finish_reads(self, segments: list[tuple[int, ...]]) -> list[tuple[int, int]]:
        """Give each segment to its stream, and return the events of other descriptors."""
        events = []
        for descriptor, _, offset, size, event_mask, outcome in segments:
            if (stream := self.streams.get(descriptor)) is None:
                events.append((descriptor, event_mask))
                continue
            try:
                if outcome == Outcome.UNTOUCHED:
                    stream.handle_event(event_mask)
                else:
                    data = bytes(self._data[offset : offset + size])
                    cast(BatchStream, stream).finish_read(data, outcome == Outcome.ENDED)
            except Exception as error:
                self._report_handler_error(stream, error)
        return events


def load_kernels() -> None:
    """Compile every kernel of this package, or load it from the cache."""
    tables, segments, words = (
        typeof(np.zeros(0, dtype)) for dtype in (kernels.TABLE_DTYPE, SEGMENT_DTYPE, np.uint32)
    )
    for kernel, signature in (
        (kernels.read_streams, (tables, segments, words)),
        (kernels.write_streams, (tables, segments, words, int64)),
        (kernels.initialize_threads, (tables,)),
        (kernels.serve_shard, (tables, int64)),
        (kernels.stop_threads, (tables,)),
    ):
        cast(Any, kernel).compile(signature)
