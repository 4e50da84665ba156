"""A TLS listener for many small connections whose clients authenticate with a token.

It polls its sockets itself, inside the asyncio loop. That costs less per message than an asyncio
transport, and lets it ration the time spent on clients that have not authenticated, so that a
reconnect storm does not delay the others (journal/gateway-event-loop.md).
"""

import asyncio
import os
import resource
import select
import socket
import ssl
import time
from collections.abc import Callable

from cerise.errors import UnavailableError
from cerise.transport.addresses import create_listening_socket
from cerise.transport.input_budget import InputBudget
from cerise.transport.sockets import permit_delayed_acknowledgements
from cerise.transport.streams import StreamHandler
from cerise.transport.tls_stream import TlsStream

MAX_CONNECTION_COUNT = 50_000
MAX_UNAUTHENTICATED_COUNT = 1024
AUTHENTICATION_TIMEOUT_SECONDS = 10.0
# Replaces the timeout above while MAX_UNAUTHENTICATED_COUNT connections block new ones.
CONGESTED_AUTHENTICATION_TIMEOUT_SECONDS = 2.0
# A client that reads none of its buffered output for this long is dropped.
WRITE_TIMEOUT_SECONDS = 20.0
# A write to a client with more than this buffered drops the client.
MAX_OUTPUT_BYTES = 8 << 20
MAX_UNAUTHENTICATED_OUTPUT_BYTES = 64 << 10
# The unfinished messages of all clients together.
MAX_INPUT_BYTES = 256 << 20

_READ_BYTES = 65_536
_MAX_WRITE_BYTES = 128 << 10
# About 2 ms of HTTP requests, which a gateway's engine waits for.
_MAX_EVENTS_PER_POLL = 32
_ACCEPTS_PER_EVENT = 8
_SWEEP_SECONDS = 0.25
# Unauthenticated clients get this share of a busy loop, in slices no longer than the maximum.
_SETUP_TIME_SHARE = 0.25
_MAX_SETUP_SLICE_SECONDS = 0.002
_LISTEN_BACKLOG = 65_535
_KEEPALIVE_IDLE_SECONDS = 60
# Clients get none of the highest descriptors, so that the process can still reach other nodes.
_RESERVED_DESCRIPTOR_SHARE = 1 / 16


class AcceptedStream:
    """The Stream of one TLS connection."""

    __slots__ = (
        "_drained",
        "_handler",
        "_is_closing",
        "_is_established",
        "_is_paused",
        "_poller",
        "_server",
        "_tls",
        "descriptor",
        "is_closed",
    )

    def __init__(self, server: "TlsServer", tls: TlsStream) -> None:
        self._server = server
        self.descriptor = tls.socket.fileno()
        self._poller = server.setup_poller
        self._tls = tls
        self._drained: asyncio.Event | None = None
        self._is_established = False
        self._is_paused = False
        self._is_closing = False
        self.is_closed = False
        self._poller.register(self.descriptor, select.EPOLLIN)
        self._handler: StreamHandler | None = server.create_handler(self)

    @property
    def has_unsent_output(self) -> bool:
        return self._tls.unsent_byte_count > 0 and not self.is_closed

    def mark_authenticated(self) -> None:
        """Lift the time and rate limits that apply before authentication."""
        if self._server.accept_times.pop(self, None) is not None:
            self._poller.unregister(self.descriptor)
            self._poller = self._server.poller
            self._poller.register(self.descriptor, self._get_event_mask())

    def set_reading_paused(self, is_paused: bool) -> None:
        """Stop or resume reading from the socket."""
        self._is_paused = is_paused
        self._update_event_mask()

    def record_unfinished_input(self, byte_count: int) -> None:
        """Report what the handler buffers. That may abort this stream or others."""
        self._server.input_budget.set_count(self, 0 if self._handler is None else byte_count)

    def write(self, data: bytes | memoryview) -> None:
        """Send `data` now, and buffer what the socket does not take."""
        tls = self._tls
        if self.is_closed or self._is_closing:
            return
        if (unsent_count := tls.unsent_byte_count) > MAX_UNAUTHENTICATED_OUTPUT_BYTES and (
            unsent_count > MAX_OUTPUT_BYTES or self in self._server.accept_times
        ):
            self._server.slow_reader_count += 1
            self.abort()
            return
        try:
            # The TLS output buffer keeps the size of the largest write until the stream closes.
            while len(data) > _MAX_WRITE_BYTES:
                data = memoryview(data)
                tls.write(bytes(data[:_MAX_WRITE_BYTES]))
                data = data[_MAX_WRITE_BYTES:]
            tls.write(data)
        except OSError:
            self.abort()
        if tls.unsent_byte_count and not unsent_count:
            self._await_progress()

    async def drain(self) -> None:
        """Wait until the buffered output is sent or the stream is closed."""
        while self.has_unsent_output:
            self._drained = self._drained or asyncio.Event()
            await self._drained.wait()

    def close(self) -> None:
        """Close after sending the buffered output.

        Input is discarded until the client closes too, since closing a socket with unread input
        resets the connection and can destroy the last message.
        """
        if self.is_closed or self._is_closing:
            return
        self._release_handler()
        self._is_closing, self._is_paused = True, False
        try:
            self._tls.send_close_notify()
        except OSError:
            self.abort()
        self._await_progress()

    def abort(self) -> None:
        """Close at once, and discard the buffered output."""
        self._release_handler()
        if self.is_closed:
            return
        self.is_closed = True
        self._poller.unregister(self.descriptor)
        self._tls.close()
        del self._server.streams[self.descriptor]
        self._server.accept_times.pop(self, None)
        self._server.write_times.pop(self, None)
        self._signal_drained()

    def handle_event(self, event_mask: int) -> None:
        """Serve the socket after the poller reported `event_mask`."""
        tls = self._tls
        try:
            if event_mask & select.EPOLLOUT:
                self._flush_output()
                if event_mask == select.EPOLLOUT:
                    return
            if self._handler is None:
                if not tls.socket.recv(_READ_BYTES):
                    self.abort()
                return
            tls.receive_ciphertext(_READ_BYTES)
            if not self._is_established:
                self._is_established = tls.advance_handshake()
                if tls.unsent_byte_count:
                    self._await_progress()
            data = tls.decrypt_received()
        except BlockingIOError:
            return
        except (OSError, EOFError):
            self.abort()
            return
        if data:
            self._handler.handle_data(data)
        if tls.has_ended:
            self.abort()

    def _release_handler(self) -> None:
        handler, self._handler = self._handler, None
        if handler is not None:
            self.record_unfinished_input(0)
            handler.handle_close()

    def _await_progress(self) -> None:
        """Restart the write timeout, and poll for writability if there is unsent output."""
        if not self.is_closed:
            self._server.write_times[self] = time.monotonic()
            self._update_event_mask()

    def _flush_output(self) -> None:
        self._tls.flush()
        self._await_progress()
        if not self._tls.unsent_byte_count:
            if not self._is_closing:
                del self._server.write_times[self]
            self._signal_drained()

    def _signal_drained(self) -> None:
        if self._drained is not None:
            self._drained.set()
            self._drained = None

    def _get_event_mask(self) -> int:
        return (0 if self._is_paused else select.EPOLLIN) | (
            select.EPOLLOUT if self.has_unsent_output else 0
        )

    def _update_event_mask(self) -> None:
        if not self.is_closed:
            self._poller.modify(self.descriptor, self._get_event_mask())


class TlsServer:
    """Listens from its construction until `close`."""

    def __init__(
        self,
        host: str,
        port: int,
        tls_context: ssl.SSLContext,
        create_handler: Callable[[AcceptedStream], StreamHandler],
    ) -> None:
        try:
            self._listener = create_listening_socket(host, port, _LISTEN_BACKLOG)
        except OSError as error:
            raise UnavailableError(f"cannot listen on {host}:{port}: {error.strerror}") from error
        # Accepted sockets inherit these options.
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_SECONDS)
        self.port: int = self._listener.getsockname()[1]
        self.tls_context = tls_context
        self.create_handler = create_handler
        self.streams: dict[int, AcceptedStream] = {}
        # Unauthenticated streams, oldest first.
        self.accept_times: dict[AcceptedStream, float] = {}
        # The last progress of each stream that has buffered output or is closing.
        self.write_times: dict[AcceptedStream, float] = {}
        self.slow_reader_count = 0
        self.input_budget = InputBudget(MAX_INPUT_BYTES)
        self.poller = select.epoll()
        # Holds the listener and the unauthenticated streams.
        self.setup_poller = select.epoll()
        self.setup_poller.register(self._listener, select.EPOLLIN)
        self._setup_end_time = time.monotonic()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self.poller.fileno(), self._serve_authenticated)
        self._loop.add_reader(self.setup_poller.fileno(), self._serve_unauthenticated)
        self._sweep_timer = self._loop.call_later(_SWEEP_SECONDS, self._sweep_streams)

    def stop_accepting(self) -> None:
        """Refuse new connections, and abort those that have not authenticated."""
        self._sweep_timer.cancel()
        self._loop.remove_reader(self.setup_poller.fileno())
        self._listener.close()
        for stream in list(self.accept_times):
            stream.abort()

    def stop_reading(self) -> None:
        """Also read nothing more. Streams can still be written to."""
        self.stop_accepting()
        self._loop.remove_reader(self.poller.fileno())

    def close(self) -> None:
        """Stop listening and abort every connection."""
        self.stop_reading()
        for stream in list(self.streams.values()):
            stream.abort()
        self.poller.close()
        self.setup_poller.close()

    def _serve_authenticated(self) -> None:
        self._dispatch_events(self.poller.poll(0, _MAX_EVENTS_PER_POLL))

    def _serve_unauthenticated(self) -> None:
        now = time.monotonic()
        share_seconds = (now - self._setup_end_time) * _SETUP_TIME_SHARE
        end_time = now + min(share_seconds, _MAX_SETUP_SLICE_SECONDS)
        while events := self.setup_poller.poll(0, 1):
            if events[0][0] == self._listener.fileno():
                self._accept_connections()
            else:
                self._dispatch_events(events)
            if time.monotonic() >= end_time:
                break
        self._setup_end_time = time.monotonic()

    def _dispatch_events(self, events: list[tuple[int, int]]) -> None:
        get_stream = self.streams.get
        for descriptor, event_mask in events:
            stream = get_stream(descriptor)
            if stream is not None:
                try:
                    stream.handle_event(event_mask)
                except Exception as error:
                    self._report_handler_error(stream, error)

    def _report_handler_error(self, stream: AcceptedStream, error: Exception) -> None:
        """A defect that one client triggers must not affect the others."""
        stream.abort()
        self._loop.call_exception_handler({"message": "stream handler failed", "exception": error})

    def _create_stream(self, tcp_socket: socket.socket) -> AcceptedStream:
        tls = TlsStream(tcp_socket, self.tls_context, None)
        permit_delayed_acknowledgements(tcp_socket)
        return AcceptedStream(self, tls)

    def _accept_connections(self) -> None:
        for _ in range(_ACCEPTS_PER_EVENT):
            if (
                len(self.accept_times) >= MAX_UNAUTHENTICATED_COUNT
                or len(self.streams) >= MAX_CONNECTION_COUNT
            ):
                break
            try:
                if self._is_next_descriptor_reserved():
                    break
                connection, _address = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:
                break
            descriptor = connection.fileno()
            stream = self.streams[descriptor] = self._create_stream(connection)
            self.accept_times[stream] = time.monotonic()
        else:
            return
        # At a connection or descriptor limit. The next sweep resumes accepting.
        self.setup_poller.modify(self._listener, 0)

    def _is_next_descriptor_reserved(self) -> bool:
        """A new descriptor always has the lowest free number."""
        os.close(descriptor := os.dup(self._listener.fileno()))
        limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        return descriptor >= limit * (1 - _RESERVED_DESCRIPTOR_SHARE)

    def _sweep_streams(self) -> None:
        self._sweep_timer = self._loop.call_later(_SWEEP_SECONDS, self._sweep_streams)
        is_congested = len(self.accept_times) >= MAX_UNAUTHENTICATED_COUNT
        authentication_timeout = (
            CONGESTED_AUTHENTICATION_TIMEOUT_SECONDS
            if is_congested
            else AUTHENTICATION_TIMEOUT_SECONDS
        )
        now = time.monotonic()
        for times, timeout_seconds in (
            (self.accept_times, authentication_timeout),
            (self.write_times, WRITE_TIMEOUT_SECONDS),
        ):
            for stream in [key for key, start in times.items() if now - start > timeout_seconds]:
                stream.abort()
        self.setup_poller.modify(self._listener, select.EPOLLIN)
