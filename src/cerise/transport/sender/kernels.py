"""A queue of TLS writes, which run in order and without the GIL.

The event loop adds jobs. Whoever needs one finished runs the queue up to it: usually the sender
thread, but the event loop never waits for a thread that has not begun.
"""

import socket
from typing import Any

import numpy as np
from numba import types
from numba.extending import intrinsic

from cerise.jit import compile_cold_subroutine, compile_kernel, compile_loop_kernel
from cerise.transport.batch.kernels import declare_function
from cerise.transport.batch.openssl import BIO_CTRL_INFO

JOB_COUNT = 256
# The ciphertext of one step is still in the cache when it is sent.
_STEP_SIZE = 128 << 10
_MSG_NOSIGNAL, _SHUT_RDWR = int(socket.MSG_NOSIGNAL), int(socket.SHUT_RDWR)

# `session` is an `SSL *` with memory buffers, and the last two fields describe the plaintext.
_JOB_DTYPE = np.dtype([(name, "<i8") for name in ("session", "descriptor", "address", "size")])
QUEUE_DTYPE = np.dtype(
    [
        # Two of sem_t: one post for each job, and the right to run the next job.
        ("job_semaphore", "<i8", (8,)),
        ("lock_semaphore", "<i8", (8,)),
        # The first element is the number of finished jobs.
        ("finished_counts", "<i8", (8,)),
        ("pending_addresses", "<i8", (8,)),
        # An eventfd, signalled when a job leaves ciphertext in its session's buffer.
        ("backlog_descriptor", "<i8"),
        # The thread ends after this many jobs. It is -1 until then.
        ("last_job_count", "<i8"),
        ("jobs", _JOB_DTYPE, (JOB_COUNT,)),
        ("sent_bytes", "u1", (_STEP_SIZE,)),
    ]
)

_ADDRESS, _INT, _SIZE = types.intp, types.intc, types.intp
_send_bytes = declare_function("send", _SIZE(_INT, _ADDRESS, _SIZE, _INT))
_shut_down_socket = declare_function("shutdown", _INT(_INT, _INT))
_signal_event = declare_function("eventfd_write", _INT(_INT, types.uint64))
_yield_core = declare_function("sched_yield", _INT())
_initialize_semaphore = declare_function("sem_init", _INT(_ADDRESS, _INT, _INT))
_post_semaphore = declare_function("sem_post", _INT(_ADDRESS))
_wait_for_semaphore = declare_function("sem_wait", _INT(_ADDRESS))
_try_semaphore = declare_function("sem_trywait", _INT(_ADDRESS))
_write_session = declare_function("SSL_write", _INT(_ADDRESS, _ADDRESS, _INT))
_get_output_buffer = declare_function("SSL_get_wbio", _ADDRESS(_ADDRESS))
_clear_errors = declare_function("ERR_clear_error", types.void())
_read_buffer = declare_function("BIO_read", _INT(_ADDRESS, _ADDRESS, _INT))
_control_buffer = declare_function("BIO_ctrl", _SIZE(_ADDRESS, _INT, _SIZE, _ADDRESS))


def _type_load_acquire(_typing_context: Any, address: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], context.get_value_type(types.int64).as_pointer())
        return builder.load_atomic(pointer, "acquire", 8)

    return types.int64(types.int64), generate


def _type_store_release(_typing_context: Any, address: Any, value: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], arguments[1].type.as_pointer())
        builder.store_atomic(arguments[1], pointer, "release", 8)
        return context.get_dummy_value()

    return types.none(types.int64, types.int64), generate


_load_acquire: Any = intrinsic(_type_load_acquire)
_store_release: Any = intrinsic(_type_store_release)


@compile_cold_subroutine
def _send_ciphertext(queue: Any, buffer: int, descriptor: int) -> bool:
    """Send from the memory `buffer`, which keeps what the socket refuses. Return if it is empty."""
    while True:
        size = _control_buffer(buffer, BIO_CTRL_INFO, 0, queue.pending_addresses.ctypes.data)
        if size <= 0:
            return True
        size = min(size, _STEP_SIZE)
        sent_size = _send_bytes(descriptor, queue.pending_addresses[0], size, _MSG_NOSIGNAL)
        if sent_size <= 0:
            return False
        _read_buffer(buffer, queue.sent_bytes.ctypes.data, sent_size)


@compile_cold_subroutine
def _run_job(queue: Any, job: Any) -> None:
    offset, is_sent = 0, True
    while offset < job.size:
        # The records of a step, with their headers and tags, take one `send`.
        end = min(offset + _STEP_SIZE - 1024, job.size)
        while offset < end:
            written_size = _write_session(job.session, job.address + offset, end - offset)
            if written_size <= 0:
                # The event loop then reads the end of the stream, and closes it.
                _clear_errors()
                _shut_down_socket(job.descriptor, _SHUT_RDWR)
                return
            offset += written_size
        buffer = _get_output_buffer(job.session)
        is_sent = is_sent and _send_ciphertext(queue, buffer, job.descriptor)
    if not is_sent:
        _signal_event(queue.backlog_descriptor, 1)


@compile_cold_subroutine
def _run_jobs(queue: Any, job_count: int) -> None:
    count_address = np.int64(queue.finished_counts.ctypes.data)
    while _load_acquire(count_address) < job_count:
        if _try_semaphore(queue.lock_semaphore.ctypes.data) != 0:
            _yield_core()
            continue
        finished_count = _load_acquire(count_address)
        if finished_count < job_count:
            _run_job(queue, queue.jobs[finished_count % JOB_COUNT])
            _store_release(count_address, finished_count + 1)
        _post_semaphore(queue.lock_semaphore.ctypes.data)


@compile_loop_kernel
def initialize_queue(queues: Any) -> None:
    _initialize_semaphore(queues[0].job_semaphore.ctypes.data, 0, 0)
    _initialize_semaphore(queues[0].lock_semaphore.ctypes.data, 0, 1)


@compile_loop_kernel
def add_job(queues: Any, job_index: int, session: int, descriptor: int, plaintext: Any) -> int:
    """Queue the next job, and return how many are finished."""
    queue = queues[0]
    _run_jobs(queue, job_index + 1 - JOB_COUNT)
    job = queue.jobs[job_index % JOB_COUNT]
    job.session, job.descriptor = session, descriptor
    job.address, job.size = plaintext.ctypes.data, len(plaintext)
    _post_semaphore(queue.job_semaphore.ctypes.data)
    return int(_load_acquire(np.int64(queue.finished_counts.ctypes.data)))


@compile_loop_kernel
def finish_jobs(queues: Any, job_count: int) -> None:
    """Return when the first `job_count` jobs are finished."""
    _run_jobs(queues[0], job_count)


@compile_kernel
def serve_queue(queues: Any) -> None:
    queue, job_count = queues[0], 0
    while job_count != queue.last_job_count:
        # A signal can interrupt the wait.
        if _wait_for_semaphore(queue.job_semaphore.ctypes.data) == 0:
            job_count += 1
            _run_jobs(queue, job_count)
