"""Concurrent writes that need neither the GIL nor a blocked event loop.

A write goes to io_uring. Threads take it where that is unavailable, or lacks the resources for it.
A write is durable on completion if its descriptor has O_DSYNC.
"""

import errno
import os
import select
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import structlog

from cerise.jit import compile_kernel, compile_loop_kernel, compile_subroutine
from cerise.native.libc import ADDRESS, INT, SIZE, declare_function, get_errno
from cerise.native.reference import create_reference
from cerise.native.registers import Registers, define_registers, view_for_kernels
from cerise.raft.storage import io_ring
from cerise.raft.storage.io_ring import (
    MAX_REQUEST_COUNT,
    IoRing,
    submit_to_ring,
    take_ring_completion,
)

_THREAD_COUNT_WITHOUT_RING = 8
# io_uring could not start a worker or allocate memory, which says nothing about the disk.
_RESOURCE_RESULTS = (-errno.EAGAIN, -errno.ECANCELED, -errno.EINTR, -errno.ENOMEM)

_read = declare_function("read", SIZE(INT, ADDRESS, SIZE))
_write = declare_function("write", SIZE(INT, ADDRESS, SIZE))
_write_at = declare_function("pwrite", SIZE(INT, ADDRESS, SIZE, SIZE))
_logger = structlog.get_logger(__name__)


@define_registers
class Request(Registers):
    """One write. Its buffer must stay unchanged while it is in flight."""

    descriptor: int
    address: int
    size: int
    offset: int
    is_in_flight: bool
    # Valid once it is no longer in flight. 0 for a success.
    error_number: int


@define_registers
class Pipes(Registers):
    """Each byte in a pipe is the index of a request."""

    request_reader: int
    request_writer: int
    completion_reader: int
    completion_writer: int
    # The number of requests that the threads have.
    request_count: int


class QueueState(NamedTuple):
    requests: Any
    ring: IoRing
    pipes: Pipes
    # Element `index` is `index`, as a pipe carries it.
    indexes: Any
    completed_indexes: Any
    # While one of these numbers is not zero, the threads take every write.
    ring_bypasses: Any


class WriteQueue:
    """Owns the ring and the threads. One of `descriptors` is readable after each completion."""

    def __init__(
        self, *, uses_ring: bool = True, thread_count: int | None = None, ring_bypasses: Any = None
    ) -> None:
        self._ring = _create_ring_if_available() if uses_ring else io_ring.create_absent_ring()
        self.has_ring = self._ring.registers.descriptor >= 0
        self.pipes = Pipes(*os.pipe(), *os.pipe())
        os.set_blocking(self.pipes.completion_reader, False)
        self.descriptors = [self.pipes.completion_reader]
        if self.has_ring:
            self.descriptors.append(self._ring.registers.descriptor)
        self.requests = (Request * MAX_REQUEST_COUNT)()
        state = QueueState(
            self.requests,
            self._ring,
            self.pipes,
            np.arange(MAX_REQUEST_COUNT, dtype=np.uint8),
            np.zeros(MAX_REQUEST_COUNT, np.uint8),
            np.zeros(0) if ring_bypasses is None else ring_bypasses,
        )
        self.state = create_reference(view_for_kernels(state))
        collect_completions(self.state)
        if thread_count is None:
            # It starts now, because the ring fails over to it when no more threads can start.
            thread_count = 1 if self.has_ring else _THREAD_COUNT_WITHOUT_RING
        self._threads = [
            threading.Thread(target=self._create_worker(), name="raft-log", daemon=True)
            for _ in range(thread_count)
        ]
        for thread in self._threads:
            thread.start()

    def wait_for_completion(self) -> None:
        poller = select.poll()
        for descriptor in self.descriptors:
            poller.register(descriptor, select.POLLIN)
        poller.poll()

    def close(self) -> None:
        """Wait for the writes in flight. Later writes never complete."""
        while any(request.is_in_flight for request in self.requests):
            self.wait_for_completion()
            collect_completions(self.state)
        pipes = self.pipes
        os.close(pipes.request_writer)
        for thread in self._threads:
            thread.join()
        for descriptor in (pipes.request_reader, pipes.completion_writer, *self.descriptors):
            os.close(descriptor)
        pipes.request_writer = pipes.completion_reader = self._ring.registers.descriptor = -1

    def _create_worker(self) -> Callable[[], object]:
        # Without room for a request this only loads the kernel, which the thread must not do late.
        _serve_requests(self.state, np.zeros(0, np.uint8))
        return partial(_serve_requests, self.state, np.zeros(1, np.uint8))


def _create_ring_if_available() -> IoRing:
    try:
        return io_ring.create_ring()
    except OSError as error:
        _logger.info("io_uring is unavailable; log writes use threads", reason=str(error))
        return io_ring.create_absent_ring()


@compile_subroutine
def start_write(queue: QueueState, index: int, descriptor: int, data: Any, offset: int) -> None:
    """Write the uint8 array `data` as request `index`, which must not be in flight."""
    request = queue.requests[index]
    request.descriptor, request.offset = descriptor, offset
    request.address, request.size = data.ctypes.data, len(data)
    submit_request(queue, index)


@compile_loop_kernel
def submit_request(queue: QueueState, index: int) -> None:
    """Start the write of request `index`, or repeat it after a failure."""
    request = queue.requests[index]
    request.is_in_flight, request.error_number = True, 0
    is_bypassed = False
    for bypass in queue.ring_bypasses:
        is_bypassed |= bypass != 0
    if is_bypassed or not submit_to_ring(queue.ring, request, index):
        _submit_to_thread(queue, index)


@compile_subroutine
def _submit_to_thread(queue: QueueState, index: int) -> None:
    queue.pipes.request_count += 1
    _write(queue.pipes.request_writer, queue.indexes[index:].ctypes.data, 1)


@compile_loop_kernel
def collect_completions(queue: QueueState) -> None:
    """Clear `is_in_flight` of every finished request."""
    index, result = take_ring_completion(queue.ring)
    while index >= 0:
        request = queue.requests[index]
        if 0 <= result < request.size or result in _RESOURCE_RESULTS:
            _submit_to_thread(queue, index)
        else:
            request.is_in_flight, request.error_number = False, max(-result, 0)
        index, result = take_ring_completion(queue.ring)
    if queue.pipes.request_count > 0:
        indexes = queue.completed_indexes
        count = _read(queue.pipes.completion_reader, indexes.ctypes.data, len(indexes))
        for position in range(count):
            queue.requests[indexes[position]].is_in_flight = False
            queue.pipes.request_count -= 1


@compile_subroutine
def wait_for_request(queue: QueueState, index_buffer: Any) -> Any:
    """Return the index of this thread's next request, or -1 once the queue is closed."""
    while True:
        count = _read(queue.pipes.request_reader, index_buffer.ctypes.data, len(index_buffer))
        if count > 0:
            return np.int64(index_buffer[0])
        if count == 0 or get_errno() != errno.EINTR:
            return -1


@compile_subroutine
def perform_request(queue: QueueState, index: int) -> None:
    """Write on this thread, and report the completion."""
    request = queue.requests[index]
    written_size = 0
    while written_size < request.size and request.error_number == 0:
        result = _write_at(
            request.descriptor,
            request.address + written_size,
            request.size - written_size,
            request.offset + written_size,
        )
        if result > 0:
            written_size += result
        elif result == 0:
            request.error_number = errno.EIO
        elif get_errno() != errno.EINTR:
            request.error_number = get_errno()
    _write(queue.pipes.completion_writer, queue.indexes[index:].ctypes.data, 1)


@compile_kernel
def _serve_requests(queue: QueueState, index_buffer: Any) -> None:
    while True:
        index = wait_for_request(queue, index_buffer)
        if index < 0:
            return
        perform_request(queue, index)
