"""A TlsServer whose authenticated streams cost no Python while their traffic is ordinary."""

import os
import socket
import ssl
from collections.abc import Callable
from typing import Any, cast

from cerise.transport.batch.delay import create_delay_probes
from cerise.transport.batch.openssl import Context
from cerise.transport.batch.segments import NO_OWNER, Outcome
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
        """Label this authenticated stream's future reads with `owner`."""
        if owner != self._owner and self._handler is not None:
            self._owner = owner
            self._table.set_owner(self.descriptor, owner)

    def finish_read(self, data: bytes, has_ended: bool) -> None:
        """Handle plaintext that a kernel has read and left."""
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
    """Its owner reads the authenticated streams with `table` while `poller` is readable."""

    def __init__(
        self,
        host: str,
        port: int,
        tls_context: Context,
        create_handler: Callable[[BatchStream], StreamHandler],
    ) -> None:
        super().__init__(host, port, cast(ssl.SSLContext, tls_context), cast(Any, create_handler))
        self._loop.remove_reader(self.poller.fileno())
        self.table = StreamTable(self.poller, thread_count=len(os.sched_getaffinity(0)))
        self.delay_probes = create_delay_probes(self.poller)

    def set_tls_context(self, tls_context: Context) -> None:
        """Use `tls_context` for new connections."""
        self.tls_context = cast(ssl.SSLContext, tls_context)

    def write_segments(self, segments: Any, words: Any, count: int) -> int:
        """Write the first `count` segments. Return 0 unless some may still be UNTOUCHED.

        The caller writes those itself: their streams are closed or have unsent output.
        """
        if incomplete_count := self.table.write_streams(segments, words, count):
            self.finish_writes(segments, count)
        return incomplete_count

    def finish_writes(self, segments: Any, count: int) -> None:
        """Handle those of the first `count` segments that were sent partly, or that failed."""
        for descriptor, _, _, _, _, outcome in segments[:count].tolist():
            if outcome == Outcome.PARTIALLY_SENT:
                cast(BatchStream, self.streams[descriptor]).finish_write()
            elif outcome == Outcome.ENDED and descriptor in self.streams:
                self.streams[descriptor].abort()

    def finish_reads(self, count: int) -> None:
        """Give the first `count` of the table's segments to their streams."""
        for descriptor, _, offset, size, event_mask, outcome in self.table.segments[
            :count
        ].tolist():
            if (stream := self.streams.get(descriptor)) is None:
                continue
            try:
                if outcome == Outcome.UNTOUCHED:
                    stream.handle_event(event_mask)
                else:
                    data = bytes(self.table.data[offset : offset + size])
                    cast(BatchStream, stream).finish_read(data, outcome == Outcome.ENDED)
            except Exception as error:
                self._report_handler_error(stream, error)

    def close(self) -> None:
        super().close()
        self.table.close()
        os.close(self.delay_probes["descriptor"][0])

    def _create_stream(self, tcp_socket: socket.socket) -> AcceptedStream:
        return BatchStream(self, tcp_socket)
