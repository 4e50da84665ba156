"""Both ways to write without blocking."""

import errno
import os
import resource
import subprocess
import sys
import textwrap

import numpy as np
import pytest

from cerise.raft.storage import io_ring
from cerise.raft.storage.write_queue import WriteQueue, collect_completions, submit_request

each_backend = pytest.mark.parametrize("uses_ring", [True, False])


def start_writes(queue, descriptor, parts):
    """Write the arrays `parts` one behind the other, all at once."""
    offset = 0
    for index, part in enumerate(parts):
        request = queue.requests[index]
        request.descriptor, request.offset = descriptor, offset
        request.address, request.size = part.ctypes.data, len(part)
        submit_request(queue.state, index)
        offset += len(part)


def write_parts(queue, descriptor, parts):
    """Return the error number of each write."""
    start_writes(queue, descriptor, parts)
    while any(request.is_in_flight for request in queue.requests):
        queue.wait_for_completion()
        collect_completions(queue.state)
    return [request.error_number for request in queue.requests[: len(parts)]]


def create_parts(*sizes):
    return [np.frombuffer(os.urandom(size), np.uint8) for size in sizes]


@each_backend
def test_writes_reach_their_offsets_and_close_waits(uses_ring, tmp_path):
    queue = WriteQueue(uses_ring=uses_ring)
    parts, last_parts = create_parts(5, 1, 4096, 3 << 20, *[17] * 29), create_parts(4)
    with (tmp_path / "file").open("wb") as file:
        # More completions than the ring has entries.
        for _ in range(3):
            assert write_parts(queue, file.fileno(), parts) == [0] * len(parts)
        start_writes(queue, file.fileno(), last_parts)
        queue.close()

    assert (tmp_path / "file").read_bytes() == bytes(last_parts[0]) + b"".join(parts)[4:]


@each_backend
def test_partial_write_is_an_error(uses_ring, tmp_path):
    queue = WriteQueue(uses_ring=uses_ring)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        with (tmp_path / "file").open("wb") as file:
            assert write_parts(queue, file.fileno(), create_parts(2 << 20)) == [errno.EFBIG]
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        queue.close()


def test_thread_is_used_without_io_uring(monkeypatch, tmp_path):
    monkeypatch.setattr(io_ring, "_REQUIRED_FEATURES", 1 << 40)
    queue = WriteQueue()
    with (tmp_path / "file").open("wb") as file:
        assert (queue.has_ring, write_parts(queue, file.fileno(), create_parts(8))) == (False, [0])
    queue.close()


def test_ring_write_succeeds_at_the_task_limit(tmp_path):
    """A buffered write needs a worker, and io_uring cancels it if it cannot start one."""
    program = """
        import os, resource, sys
        from tests.raft.test_write_queue import WriteQueue, create_parts, write_parts
        queue = WriteQueue()
        write_parts(queue, -1, create_parts(1))
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
        os.posix_fallocate(descriptor, 0, 1 << 20)
        if os.getuid() == 0:
            # The limit does not apply to root.
            os.setuid(65534)
        resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
        print(write_parts(queue, descriptor, create_parts(4096)))
    """
    command = [sys.executable, "-c", textwrap.dedent(program), tmp_path / "file"]

    result = subprocess.run(command, capture_output=True, text=True, timeout=120)

    assert result.stdout.endswith("[0]\n"), result.stderr
