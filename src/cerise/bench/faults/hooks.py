"""Disk, clock and upload faults inside a node's process, installed from outside the server's code.

The runner puts `startup/` on the nodes' PYTHONPATH. Its `sitecustomize` wraps the functions of the
standard library through which a node reaches the disk and the wall clock, and the one class that
bypasses them.
"""

import enum
import errno
import mmap
import os
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

STARTUP_DIRECTORY = Path(__file__).with_name("startup")
_POLL_SECONDS = 0.02


class Switch(enum.IntEnum):
    CLOCK_OFFSET_SECONDS = 0
    WRITE_DELAY_SECONDS = 1
    IS_DISK_HUNG = 2
    IS_DISK_FULL = 3
    IS_UPLOAD_CORRUPT = 4


def map_switches(node_directory: Path) -> "memoryview[float]":
    """Return the node's switches, in memory that the runner and the node share."""
    with (node_directory / "fault-switches").open("a+b") as file:
        file.truncate(8 * len(Switch))
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("d")


@contextmanager
def use_hooks() -> Iterator[None]:
    """Give the hooks to the nodes that start in the block. They must not be forked."""
    paths = filter(None, (os.environ.get("PYTHONPATH"), str(STARTUP_DIRECTORY)))
    with mock.patch.dict(os.environ, PYTHONPATH=os.pathsep.join(paths)):
        yield


def install_hooks() -> None:
    """Wrap the clock and the disk, if this process runs a node."""
    arguments = sys.orig_argv
    if "node" not in arguments or arguments[arguments.index("node") + 1] != "run":
        return
    node_directory = Path(arguments[arguments.index("node") + 2])
    switches = map_switches(node_directory)
    _wrap_clock(switches)
    _wrap_disk(switches, str(node_directory / "data"))
    if "-replica-" in node_directory.name or node_directory.name.startswith("aggregator-"):
        _wrap_log_writes(switches)
    if node_directory.name.startswith("operator-"):
        _wrap_encryption(switches)


def _wrap_encryption(switches: "memoryview[float]") -> None:
    # The node sets this only after this import has loaded NumPy.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from cerise.crypto import RoundCipher, precompile

    encrypt = RoundCipher.encrypt

    def encrypt_and_corrupt(*arguments: Any) -> Iterator[bytes]:
        # At its start, an operator loads its kernels by verifying a ciphertext that is no upload.
        is_upload = sys._getframe(1).f_globals["__name__"] != precompile.__name__
        for chunk in encrypt(*arguments):
            is_corrupt = is_upload and switches[Switch.IS_UPLOAD_CORRUPT]
            yield bytes(chunk[:-64]) + bytes(64) if is_corrupt else chunk

    RoundCipher.encrypt = encrypt_and_corrupt  # type: ignore[method-assign, assignment]


def _wrap_clock(switches: "memoryview[float]") -> None:
    get_time_ns = time.time_ns
    time.time_ns = lambda: get_time_ns() + int(switches[Switch.CLOCK_OFFSET_SECONDS] * 1e9)
    time.time = lambda: time.time_ns() / 1e9


def _wrap_disk(switches: "memoryview[float]", data_directory: str) -> None:
    write_buffers, allocate, get_disk_usage = os.pwritev, os.posix_fallocate, shutil.disk_usage

    def delay_calls(function: Callable[..., Any]) -> Callable[..., Any]:
        def call_after_delay(*arguments: Any) -> Any:
            if delay_seconds := switches[Switch.WRITE_DELAY_SECONDS]:
                time.sleep(delay_seconds)
            while switches[Switch.IS_DISK_HUNG]:
                time.sleep(_POLL_SECONDS)
            return function(*arguments)

        return call_after_delay

    def refuse_growth(descriptor: int, end_offset: int) -> None:
        if switches[Switch.IS_DISK_FULL] and end_offset > os.fstat(descriptor).st_size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def write_unless_full(descriptor: int, buffers: Any, offset: int, flags: int = 0) -> int:
        refuse_growth(descriptor, offset + sum(map(len, buffers)))
        return write_buffers(descriptor, buffers, offset, flags)

    def allocate_unless_full(descriptor: int, offset: int, length: int, /) -> None:
        refuse_growth(descriptor, offset + length)
        allocate(descriptor, offset, length)

    def refuse_new_files(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and switches[Switch.IS_DISK_FULL] and arguments[2] & os.O_CREAT:
            path = str(arguments[0])
            if path.startswith(data_directory) and not Path(path).exists():
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)

    def report_disk_usage(path: Any) -> Any:
        usage = get_disk_usage(path)
        return usage._replace(free=0) if switches[Switch.IS_DISK_FULL] else usage

    os.pwritev = delay_calls(write_unless_full)
    os.posix_fallocate = allocate_unless_full
    os.fsync = delay_calls(os.fsync)
    os.fdatasync = delay_calls(os.fdatasync)
    shutil.disk_usage = report_disk_usage
    sys.addaudithook(refuse_new_files)


def _wrap_log_writes(switches: "memoryview[float]") -> None:
    # The node sets this only after this import has loaded NumPy.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from cerise.bench.faults.slow_queue import SlowWriteQueue
    from cerise.raft.storage import write_queue

    delays = switches[Switch.WRITE_DELAY_SECONDS : Switch.IS_DISK_HUNG + 1]
    write_queue.WriteQueue = partial(SlowWriteQueue, delays)  # type: ignore[misc, assignment]
