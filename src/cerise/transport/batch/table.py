"""The streams that kernels may read and write, and the threads that run those kernels."""

import select
import socket
import ssl
import threading
from typing import Any, cast

import numpy as np
from numba import int64, typeof

from cerise.native.buffers import create_sparse_array
from cerise.transport.batch import kernels
from cerise.transport.batch.openssl import Context, MemoryBuffer, Session
from cerise.transport.batch.segments import NO_OWNER, SEGMENT_DTYPE
from cerise.transport.tls_stream import TlsStream


class NativeTlsStream(TlsStream):
    """A TlsStream on an `openssl.Context`, which a StreamTable can take after the handshake."""

    create_buffer = cast(Any, MemoryBuffer)

    def __init__(self, tcp_socket: socket.socket, context: Context, server_name: str | None):
        super().__init__(tcp_socket, cast(ssl.SSLContext, context), server_name)

    def get_addresses(self) -> tuple[int, ...]:
        objects = self.tls, self._incoming, self._outgoing
        return tuple(cast(Session | MemoryBuffer, each).address for each in objects)

    def queue_ciphertext(self) -> None:
        """Take over the rest of a PARTIALLY_SENT segment."""
        self._send_ciphertext()


class StreamTable:
    """Reads the ready streams of an epoll set into `segments` and `data`, and writes batches."""

    def __init__(self, poller: select.epoll, thread_count: int = 1) -> None:
        load_kernels()
        self.segments = np.zeros(kernels.MAX_READ_COUNT, SEGMENT_DTYPE)
        self.writable_words = create_sparse_array(
            len(self.segments) * kernels.READ_STRIDE // 4, np.uint32
        )
        self.data: memoryview = self.writable_words.data.cast("B").toreadonly()
        self.words = np.frombuffer(self.data, np.uint32)
        self.tables = create_sparse_array(1, kernels.TABLE_DTYPE)
        self._entries = self.tables["streams"][0]
        # The reference keeps each stream's addresses valid.
        self._streams: dict[int, NativeTlsStream] = {}
        thread_count = min(thread_count, kernels.MAX_THREAD_COUNT)
        self.tables["poller"], self.tables["thread_count"] = poller.fileno(), thread_count
        kernels.initialize_threads(self.tables)
        self._threads = [
            threading.Thread(target=kernels.serve_shard, args=(self.tables, index), daemon=True)
            for index in range(1, thread_count)
        ]
        for thread in self._threads:
            thread.start()

    def add_stream(self, stream: NativeTlsStream) -> None:
        """Let kernels use `stream`, without an owner. Remove it before its socket closes."""
        if (descriptor := stream.socket.fileno()) < kernels.DESCRIPTOR_COUNT:
            self._streams[descriptor] = stream
            has_unsent_output = stream.unsent_byte_count > 0
            self._entries[descriptor] = (*stream.get_addresses(), NO_OWNER, has_unsent_output)

    def remove_stream(self, descriptor: int) -> None:
        if self._streams.pop(descriptor, None) is not None:
            self._entries["session"][descriptor] = 0

    def set_owner(self, descriptor: int, owner: int) -> None:
        """Label the stream's future reads with `owner`."""
        if descriptor in self._streams:
            self._entries["owner"][descriptor] = owner

    def update_output_state(self, descriptor: int) -> None:
        """Call when the stream starts or ceases to have unsent output."""
        if (stream := self._streams.get(descriptor)) is not None:
            self._entries["has_unsent_output"][descriptor] = stream.unsent_byte_count > 0

    def read_streams(self) -> int:
        """Fill one of `segments` for each ready descriptor, and return their number."""
        return kernels.read_streams(self.tables, self.segments, self.writable_words)

    def write_streams(self, segments: Any, words: Any, count: int) -> int:
        """Write the first `count` of `segments`, and return how many are not COMPLETE."""
        return kernels.write_streams(self.tables, segments, words, count)

    def close(self) -> None:
        self.tables["thread_count"] = 1
        kernels.stop_threads(self.tables)
        for thread in self._threads:
            thread.join()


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
