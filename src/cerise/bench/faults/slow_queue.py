"""Delays a node's log writes without the GIL, each by itself, as a remote disk would."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from cerise.jit import compile_kernel
from cerise.native.libc import INT, declare_function
from cerise.raft.storage.log_writer import MARKER_REQUEST
from cerise.raft.storage.write_queue import (
    QueueState,
    WriteQueue,
    perform_request,
    wait_for_request,
)

_DELAY_SECONDS, _IS_HUNG = range(2)
_POLL_MICROSECONDS = 20_000

_sleep = declare_function("usleep", INT(INT))


class SlowWriteQueue(WriteQueue):
    """`switches` has the delay in seconds, and whether the disk hangs. Both may change any time."""

    def __init__(self, switches: "memoryview[float]", *, uses_ring: bool = True) -> None:
        ring_bypasses = np.frombuffer(switches.cast("B"), np.float64)
        super().__init__(
            uses_ring=uses_ring, thread_count=MARKER_REQUEST + 1, ring_bypasses=ring_bypasses
        )

    def _create_worker(self) -> Callable[[], object]:
        _serve_requests_slowly(self.state, np.zeros(0, np.uint8))
        return partial(_serve_requests_slowly, self.state, np.zeros(1, np.uint8))


@compile_kernel
def _serve_requests_slowly(queue: QueueState, index_buffer: Any) -> None:
    while True:
        index = wait_for_request(queue, index_buffer)
        if index < 0:
            return
        _sleep(int(queue.ring_bypasses[_DELAY_SECONDS] * 1e6))
        while queue.ring_bypasses[_IS_HUNG]:
            _sleep(_POLL_MICROSECONDS)
        perform_request(queue, index)
