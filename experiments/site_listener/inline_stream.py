"""An AcceptedStream with its own TLS code instead of TlsStream (journal/gateway-event-loop.md)."""

import asyncio
import contextlib
import os
import select
import socket
import ssl
import time

from cerise.transport.streams import StreamHandler
from cerise.transport.tls_server import (
    MAX_OUTPUT_BYTES,
    MAX_UNAUTHENTICATED_OUTPUT_BYTES,
    TlsServer,
)

_READ_BYTES = 65_536
_TLS_RECORD_BYTES = 16_384


class InlineStream:
    """The Stream of one TLS connection."""

    __slots__ = (
        "_descriptor",
        "_drained",
        "_handler",
        "_incoming",
        "_is_closing",
        "_is_established",
        "_is_paused",
        "_outgoing",
        "_output",
        "_poller",
        "_server",
        "_tls",
        "is_closed",
    )

    def __init__(self, server: "TlsServer", tcp_socket: socket.socket) -> None:
        tcp_socket.setblocking(False)
        descriptor = tcp_socket.detach()
        self._server = server
        self._descriptor = descriptor
        self._poller = server.setup_poller
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = server.tls_context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._output = bytearray()
        self._drained: asyncio.Event | None = None
        self._is_established = False
        self._is_paused = False
        self._is_closing = False
        self.is_closed = False
        self._poller.register(descriptor, select.EPOLLIN)
        self._handler: StreamHandler | None = server.create_handler(self)

    @property
    def has_unsent_output(self) -> bool:
        return bool(self._output)

    def mark_authenticated(self) -> None:
        """Lift the time and rate limits that apply before authentication."""
        if self._server.accept_times.pop(self, None) is not None:
            self._poller.unregister(self._descriptor)
            self._poller = self._server.poller
            self._poller.register(self._descriptor, self._get_event_mask())

    def set_reading_paused(self, is_paused: bool) -> None:
        """Stop or resume reading from the socket."""
        self._is_paused = is_paused
        self._update_event_mask()

    def write(self, data: bytes | memoryview) -> None:
        """Send `data` now, and buffer what the socket does not take."""
        try:
            self._tls.write(data)
        except ssl.SSLError:
            self.abort()
        else:
            self._send_ciphertext()

    async def drain(self) -> None:
        """Wait until the buffered output is sent or the stream is closed."""
        while self._output:
            self._drained = self._drained or asyncio.Event()
            await self._drained.wait()

    def close(self) -> None:
        """Close after sending the buffered output.

        Input is discarded until the client closes too, since closing a socket with unread input
        resets the connection and can destroy the last message.
        """
        if self.is_closed or self._is_closing:
            return
        self._is_closing = True
        self._release_handler()
        with contextlib.suppress(ssl.SSLError):
            self._tls.unwrap()
        self._send_ciphertext()
        self.set_reading_paused(False)
        if not self.is_closed:
            self._server.write_times[self] = time.monotonic()

    def abort(self) -> None:
        """Close at once, and discard the buffered output."""
        self._release_handler()
        if self.is_closed:
            return
        self.is_closed = True
        self._poller.unregister(self._descriptor)
        os.close(self._descriptor)
        del self._server.streams[self._descriptor]
        self._server.accept_times.pop(self, None)
        self._server.write_times.pop(self, None)
        self._output.clear()
        self._signal_drained()

    def handle_event(self, event_mask: int) -> None:
        """Serve the socket after the poller reported `event_mask`."""
        if event_mask & select.EPOLLOUT:
            self._flush_output()
            if self.is_closed or event_mask == select.EPOLLOUT:
                return
        try:
            ciphertext = os.read(self._descriptor, _READ_BYTES)
        except BlockingIOError:
            return
        except OSError:
            ciphertext = b""
        if not ciphertext:
            self.abort()
            return
        handler = self._handler
        if handler is None:
            return
        incoming = self._incoming
        incoming.write(ciphertext)
        data = b""
        is_open = True
        try:
            if not self._is_established:
                self._tls.do_handshake()
                self._is_established = True
            while is_open and incoming.pending:
                record = self._tls.read(_TLS_RECORD_BYTES)
                data += record
                is_open = bool(record)
        except ssl.SSLWantReadError:
            self._send_ciphertext()
        except ssl.SSLError:
            is_open = False
        if data:
            handler.handle_data(data)
        if not is_open:
            self._release_handler()
            self._send_ciphertext()
            self.abort()

    def _release_handler(self) -> None:
        handler, self._handler = self._handler, None
        if handler is not None:
            handler.handle_close()

    def _send_ciphertext(self) -> None:
        ciphertext = self._outgoing.read()
        if self.is_closed or not ciphertext:
            return
        if len(self._output) > MAX_UNAUTHENTICATED_OUTPUT_BYTES and (
            len(self._output) > MAX_OUTPUT_BYTES or self in self._server.accept_times
        ):
            self._server.slow_reader_count += 1
            self.abort()
        elif self._output:
            self._output += ciphertext
        elif (sent_count := self._send(ciphertext)) < len(ciphertext) and not self.is_closed:
            self._output += memoryview(ciphertext)[sent_count:]
            self._server.write_times[self] = time.monotonic()
            self._update_event_mask()

    def _send(self, ciphertext: bytes | bytearray) -> int:
        try:
            return os.write(self._descriptor, ciphertext)
        except BlockingIOError:
            return 0
        except OSError:
            self.abort()
            return 0

    def _flush_output(self) -> None:
        del self._output[: self._send(self._output)]
        if self.is_closed:
            return
        self._server.write_times[self] = time.monotonic()
        if not self._output:
            if not self._is_closing:
                del self._server.write_times[self]
            self._update_event_mask()
            self._signal_drained()

    def _signal_drained(self) -> None:
        if self._drained is not None:
            self._drained.set()
            self._drained = None

    def _get_event_mask(self) -> int:
        return (0 if self._is_paused else select.EPOLLIN) | (select.EPOLLOUT if self._output else 0)

    def _update_event_mask(self) -> None:
        if not self.is_closed:
            self._poller.modify(self._descriptor, self._get_event_mask())
