"""A TlsServer whose authenticated streams cost no Python while their traffic is ordinary."""

import os
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, cast

from cerise.transport.batch.openssl import Context
from cerise.transport.batch.segments import NO_OWNER, Outcome, SegmentConsumer
from cerise.transport.batch.table import NativeTlsStream, StreamTable
from cerise.transport.streams import StreamHandler
from cerise.transport.tls_server import AcceptedStream, TlsServer


class BatchStream(AcceptedStream):
    """A stream that kernels may use from `mark_authenticated` until its handler is released."""

    __slots__ = ("_owner", "_table")

    def __init__(self, server: "BatchTlsServer", tcp_socket: socket.socket) -> None:
        self._table = server.table
        self._owner = NO_OWNER
        tls = NativeTlsStream(tcp_socket, cast(Context, server.tls_context), None)
        super().__init__(server, tls)

    def mark_authenticated(self) -> None:
        if self in self._server.accept_times and self._handler is not None:
            self._table.add_stream(cast(NativeTlsStream, self._tls))
        super().mark_authenticated()

    def set_owner(self, owner: int) -> None:
        """Label this authenticated stream's future reads with `owner`, for the SegmentConsumer."""
        if owner != self._owner and self._handler is not None:
            self._owner = owner
            self._table.set_owner(self.descriptor, owner)

    def finish_read(self, data: bytes, has_ended: bool) -> None:
        """Handle plaintext that a kernel has read and the SegmentConsumer has left."""
        if data and self._handler is not None:
            self._handler.handle_data(data)
        if has_ended:
            self.abort()

    def finish_write(self) -> None:
        """Buffer the rest of a PARTIALLY_SENT segment."""
        try:
            cast(NativeTlsStream, self._tls).queue_ciphertext()
        except OSError:
            self.abort()
        if self.has_unsent_output:
            self._await_progress()
        else:
            self._update_event_mask()

    def _release_handler(self) -> None:
        if self._handler is not None:
            self._table.remove_stream(self.descriptor)
        super()._release_handler()

    def _update_event_mask(self) -> None:
        if not self.is_closed:
            self._table.update_output_state(self.descriptor)
        super()._update_event_mask()


class BatchTlsServer(TlsServer):
    """Offers each poll's reads to `consume_segments` first, and to the handlers otherwise."""

    def __init__(
        self,
        host: str,
        port: int,
        tls_context: Context,
        create_handler: Callable[[BatchStream], StreamHandler],
        consume_segments: SegmentConsumer,
        finish_poll: Callable[[], None],
        record_delay: Callable[[float, float], None],
    ) -> None:
        context = cast(ssl.SSLContext, tls_context)
        super().__init__(host, port, context, cast(Any, create_handler), finish_poll, record_delay)
        self._consume_segments = consume_segments
        self.table = StreamTable(self.poller, thread_count=len(os.sched_getaffinity(0)))

    def set_tls_context(self, tls_context: Context) -> None:
        """Use `tls_context` for new connections."""
        self.tls_context = cast(ssl.SSLContext, tls_context)

    def write_segments(self, segments: Any, words: Any, count: int) -> int:
        """Write the first `count` segments. Return 0 unless some may still be UNTOUCHED.

        The caller writes those itself: their streams are closed or have unsent output.
        """
        if not (incomplete_count := self.table.write_streams(segments, words, count)):
            return 0
        for descriptor, _, _, _, _, outcome in segments[:count].tolist():
            if outcome == Outcome.PARTIALLY_SENT:
                cast(BatchStream, self.streams[descriptor]).finish_write()
            elif outcome == Outcome.ENDED and descriptor in self.streams:
                self.streams[descriptor].abort()
        return incomplete_count

    def close(self) -> None:
        super().close()
        self.table.close()

    def _create_stream(self, tcp_socket: socket.socket) -> AcceptedStream:
        return BatchStream(self, tcp_socket)

    def _serve_authenticated(self) -> None:
        now, segments = time.monotonic(), self.table.segments
        count = self.table.read_streams()
        other_count = self._consume_segments(segments, self.table.words, count, now)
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
                    data = bytes(self.table.data[offset : offset + size])
                    cast(BatchStream, stream).finish_read(data, outcome == Outcome.ENDED)
            except Exception as error:
                self._report_handler_error(stream, error)
        return events
