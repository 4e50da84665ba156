"""TLS over a non-blocking socket, with memory buffers between the two.

One system call moves any number of TLS records, and a write reaches the kernel before the call
returns, which asyncio transports under uvloop do not guarantee (journal/transport.md).
"""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections import deque
from collections.abc import Callable

from cerise.transport.sockets import configure_tcp_socket

RECEIVE_SIZE = 256 * 1024
_MAX_RECORD_SIZE = 16_384
# A peer that sends more than this without completing the handshake is disconnected.
_MAX_HANDSHAKE_BYTES = 64 * 1024


class _ThreadState(threading.local):
    def __init__(self) -> None:
        # Shared by the thread's streams. A new 256 KiB for each read costs three system calls.
        self.receive_buffer = memoryview(bytearray(RECEIVE_SIZE))
        # `engine.sessions` stores each new `SSL *` here.
        self.last_session_address = 0


thread_state = _ThreadState()


class TlsStream:
    """An encrypted byte stream. I/O methods raise OSError (including ssl.SSLError) or EOFError."""

    # The type of buffer that the context's `wrap_bio` takes.
    create_buffer = ssl.MemoryBIO

    def __init__(self, tcp_socket: socket.socket, context: ssl.SSLContext, server_name: str | None):
        """Wrap `tcp_socket` as a client of `server_name`, or as a server if that is None."""
        tcp_socket.setblocking(False)
        configure_tcp_socket(tcp_socket)
        self.socket = tcp_socket
        self._receive_buffer = thread_state.receive_buffer
        self._incoming = self.create_buffer()
        self._outgoing = self.create_buffer()
        thread_state.last_session_address = 0
        self.tls = context.wrap_bio(
            self._incoming,
            self._outgoing,
            server_side=server_name is None,
            server_hostname=server_name,
        )
        # 0 if kernels cannot use the session.
        self.session_address = thread_state.last_session_address
        self._unsent_chunks: deque[memoryview] = deque()
        self.unsent_byte_count = 0
        # The peer has sent close_notify.
        self.has_ended = False

    async def perform_handshake(self) -> None:
        """Complete the TLS handshake. The caller sets the timeout."""
        loop = asyncio.get_running_loop()
        received_size = 0
        while not self.advance_handshake():
            while self.unsent_byte_count:
                await self._wait_until_ready(loop.add_writer, loop.remove_writer)
                self.flush()
            await self._wait_until_ready(loop.add_reader, loop.remove_reader)
            received_size += self.receive_ciphertext(_MAX_RECORD_SIZE)
            if received_size > _MAX_HANDSHAKE_BYTES:
                raise ConnectionError(f"TLS handshake exceeds {_MAX_HANDSHAKE_BYTES} bytes")

    def advance_handshake(self) -> bool:
        """Continue the handshake with the received ciphertext. Return whether it is complete."""
        try:
            self.tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        finally:
            # After a failure this sends the alert that tells the peer the cause.
            self._send_ciphertext()
        return True

    def send_close_notify(self) -> None:
        """End the output. The socket stays open."""
        with contextlib.suppress(ssl.SSLError):
            self.tls.unwrap()
        self._send_ciphertext()

    def receive_ciphertext(self, max_size: int = RECEIVE_SIZE) -> int:
        """Read from the socket once and return the number of bytes read."""
        try:
            size = self.socket.recv_into(self._receive_buffer, max_size)
        except BlockingIOError:
            return 0
        if not size or self.has_ended:
            raise EOFError("the peer closed the connection")
        return self._incoming.write(self._receive_buffer[:size])

    def decrypt_received(self) -> bytes:
        """Return the plaintext of all complete records received so far."""
        chunks = []
        try:
            while self._incoming.pending:
                chunk = self.tls.read(_MAX_RECORD_SIZE)
                if not chunk:
                    self.has_ended = True
                    break
                chunks.append(chunk)
        except ssl.SSLWantReadError:
            pass
        return b"".join(chunks)

    def write(self, plaintext: bytes | memoryview) -> None:
        """Encrypt `plaintext`, send what the socket accepts and queue the rest for `flush`."""
        written_size = self.tls.write(plaintext)
        while written_size < len(plaintext):
            written_size += self.tls.write(memoryview(plaintext)[written_size:])
        self._send_ciphertext()

    def flush(self) -> None:
        """Send queued ciphertext until the socket would block."""
        while self._unsent_chunks:
            chunk = self._unsent_chunks[0]
            sent_size = self._send_bytes(chunk)
            self.unsent_byte_count -= sent_size
            if sent_size < len(chunk):
                self._unsent_chunks[0] = chunk[sent_size:]
                return
            self._unsent_chunks.popleft()

    def close(self) -> None:
        """Close the socket, and free the unsent output."""
        self.socket.close()
        self._unsent_chunks.clear()

    def _send_ciphertext(self) -> None:
        ciphertext = self._outgoing.read()
        if not ciphertext:
            return
        sent_size = 0 if self.unsent_byte_count else self._send_bytes(ciphertext)
        if sent_size < len(ciphertext):
            self._unsent_chunks.append(memoryview(ciphertext)[sent_size:])
            self.unsent_byte_count += len(ciphertext) - sent_size

    def _send_bytes(self, data: bytes | memoryview) -> int:
        try:
            return self.socket.send(data)
        except BlockingIOError:
            return 0

    async def _wait_until_ready(
        self,
        register: Callable[[int, Callable[[], None]], None],
        unregister: Callable[[int], object],
    ) -> None:
        ready = asyncio.Event()
        register(self.socket.fileno(), ready.set)
        try:
            await ready.wait()
        finally:
            unregister(self.socket.fileno())
