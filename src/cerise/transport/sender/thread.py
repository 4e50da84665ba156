"""Moves the encryption and sending of node frames off the event loop, while frames are large.

Small frames alone stay on the loop, since waking the thread costs as much as sending one
(journal/leader-cost.md). The loop finishes a stream's jobs before it uses that stream itself, so
no TLS session is used by two threads at once.
"""

import asyncio
import ctypes
import functools
import os
import socket
import ssl
import threading
import time
import weakref
from collections import deque
from ctypes import c_int, c_long, c_void_p

import numpy as np
from numba import typeof

from cerise.transport.batch.openssl import LIBRARY
from cerise.transport.sender import kernels
from cerise.transport.tls_stream import TlsStream

# After a frame of this size, the thread takes all frames for this long.
LARGE_FRAME_BYTES = 24 << 10
_ACTIVE_SECONDS = 0.02
# A stream's send buffer can exceed `unsent_byte_count` by this much.
_MAX_UNCOUNTED_BYTES = 4 << 20
_BYTE_DTYPE = np.dtype(np.uint8)
_NO_BYTES = np.frombuffer(b"", _BYTE_DTYPE)
# CRYPTO_EX_INDEX_SSL and CRYPTO_EX_new of openssl/crypto.h.
_SESSION_CLASS_INDEX = 0
_NewCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p, c_void_p, c_int, c_long, c_void_p)


class _LastSession(threading.local):
    address = 0


_last_session = _LastSession()


def _record_session(address: int, *_arguments: object) -> None:
    _last_session.address = address


# OpenSSL keeps its address for the life of the process.
_session_callback = _NewCallback(_record_session)


@functools.cache
def _watch_sessions() -> None:
    """Have OpenSSL report each new `SSL *`, which the `ssl` module does not expose."""
    prototype = ctypes.PYFUNCTYPE(c_int, c_int, c_long, c_void_p, _NewCallback, c_void_p, c_void_p)
    add_index = prototype(("CRYPTO_get_ex_new_index", LIBRARY))
    add_index(_SESSION_CLASS_INDEX, 0, None, _session_callback, None, None)


def load_kernels() -> None:
    queues = np.zeros(1, kernels.QUEUE_DTYPE)
    kernels.initialize_queue(queues)
    kernels.add_job(queues, 0, 0, 0, _NO_BYTES)
    kernels.finish_jobs(queues, 0)
    kernels.serve_queue.compile((typeof(queues),))  # type: ignore[attr-defined]


class SenderThread:
    """Serves the streams that `create_stream` returns. Use it only from the running event loop."""

    def __init__(self) -> None:
        _watch_sessions()
        self._loop = asyncio.get_running_loop()
        self._streams = weakref.WeakSet[ThreadedStream]()
        self._queues = np.zeros(1, kernels.QUEUE_DTYPE)
        self._queues["last_job_count"] = -1
        self._queues["backlog_descriptor"] = self._descriptor = os.eventfd(0)
        kernels.initialize_queue(self._queues)
        self.job_count = 0
        # What the latest jobs, among them all unfinished ones, point to.
        self._references: deque[tuple[ThreadedStream, bytes]] = deque()
        self._active_end_time = 0.0
        self._is_closed = False
        self._loop.add_reader(self._descriptor, self._handle_backlog)
        self._thread = threading.Thread(
            target=kernels.serve_queue, args=(self._queues,), name="sender", daemon=True
        )
        self._thread.start()

    def create_stream(
        self, tcp_socket: socket.socket, context: ssl.SSLContext, server_name: str | None
    ) -> TlsStream:
        stream = ThreadedStream(self, tcp_socket, context, server_name)
        self._streams.add(stream)
        return stream

    def offer_write(self, stream: "ThreadedStream", plaintext: bytes) -> bool:
        """Queue the write as job number `job_count`, or return False if the caller must do it."""
        now = time.monotonic()
        if len(plaintext) >= LARGE_FRAME_BYTES and not self._is_closed:
            self._active_end_time = now + _ACTIVE_SECONDS
        elif now >= self._active_end_time:
            return False
        self._references.append((stream, plaintext))
        data, descriptor = np.frombuffer(plaintext, _BYTE_DTYPE), stream.socket.fileno()
        finished_count = kernels.add_job(
            self._queues, self.job_count, stream.session_address, descriptor, data
        )
        self.job_count += 1
        while len(self._references) > self.job_count - finished_count:
            self._references.popleft()
        return True

    def finish_jobs(self, job_count: int) -> None:
        kernels.finish_jobs(self._queues, job_count)

    def close(self) -> None:
        """Finish the queued writes and end the thread. The streams then write by themselves."""
        self._is_closed, self._active_end_time = True, 0.0
        self._queues["last_job_count"] = self.job_count + 1
        kernels.add_job(self._queues, self.job_count, 0, 0, _NO_BYTES)
        self._thread.join()
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)
        self._report_backlogs()

    def _handle_backlog(self) -> None:
        os.eventfd_read(self._descriptor)
        self._report_backlogs()

    def _report_backlogs(self) -> None:
        for stream in list(self._streams):
            stream.report_backlog()


class ThreadedStream(TlsStream):
    """A write may return before it reaches the kernel. Its error is then raised by a later call."""

    def __init__(
        self,
        sender: SenderThread,
        tcp_socket: socket.socket,
        context: ssl.SSLContext,
        server_name: str | None,
    ) -> None:
        _last_session.address = 0
        super().__init__(tcp_socket, context, server_name)
        # 0 if the interpreter has its own copy of OpenSSL, which kernels cannot call.
        self.session_address = _last_session.address
        self._sender = sender
        # The number of this stream's last job, or 0 once that is known to be finished.
        self._job_number = 0
        # The bytes of its jobs since `unsent_byte_count` was last exact.
        self._uncounted_size = 0

    def write(self, plaintext: bytes | memoryview) -> None:
        self._uncounted_size += len(plaintext)
        if (
            self.session_address != 0
            and self.unsent_byte_count == 0
            and self._uncounted_size <= _MAX_UNCOUNTED_BYTES
            and self._sender.offer_write(self, bytes(plaintext))
        ):
            self._job_number = self._sender.job_count
        else:
            self._uncounted_size = 0
            self._finish_jobs()
            super().write(plaintext)

    def decrypt_received(self) -> bytes:
        self._finish_jobs()
        return super().decrypt_received()

    def flush(self) -> None:
        self._finish_jobs()
        self._send_ciphertext()
        super().flush()

    def close(self) -> None:
        self._finish_jobs()
        super().close()

    def report_backlog(self) -> None:
        """Have the stream's owner flush the ciphertext that the socket refused from a job."""
        self._finish_jobs()
        if self._outgoing.pending and self.handle_backlog is not None:
            self.handle_backlog()

    def _finish_jobs(self) -> None:
        if self._job_number != 0:
            self._sender.finish_jobs(self._job_number)
            self._job_number = 0
