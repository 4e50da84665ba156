"""Measures how long a readable socket waits until a poll returns it.

The probe is an always readable descriptor that queues behind the ready sockets, and is timed.
Linux returns ready descriptors in FIFO order, also across calls with too small a `maxevents`.
"""

import math
import os
import select
from typing import Any

import numpy as np

from cerise.jit import compile_loop_kernel
from cerise.transport.system import EVENT_DTYPE, POLLER_MODIFY, control_poller

# A poll with fewer events shows that no queue exists.
_MIN_EVENT_COUNT = 8
_PROBE_DTYPE = np.dtype(
    [
        ("poller", "<i8"),
        ("descriptor", "<i8"),
        # When the probe entered the queue, or infinity if it is not in it.
        ("start_time", "<f8"),
        ("delay_seconds", "<f8"),
        # 1 if the last poll returned it.
        ("has_returned", "<i8"),
        ("events", EVENT_DTYPE, (1,)),
    ]
)


def create_delay_probes(poller: select.epoll) -> Any:
    """Return an array of one probe. The caller closes its `descriptor`."""
    descriptor = os.eventfd(1)
    poller.register(descriptor, 0)
    event = (select.EPOLLIN | select.EPOLLONESHOT, descriptor)
    return np.array([(poller.fileno(), descriptor, math.inf, 0.0, 0, [event])], _PROBE_DTYPE)


@compile_loop_kernel
def measure_delay(probes: Any, segments: Any, count: int, now: float) -> float:
    """Return the current delay in seconds. Call it with the segments of every poll.

    If the probe `has_returned`, the last segment replaces its own.
    """
    probe = probes[0]
    probe.has_returned = 0
    if probe.start_time < math.inf:
        for index in range(count):
            if segments[index].descriptor == probe.descriptor and not probe.has_returned:
                segments[index], probe.has_returned = segments[count - 1], 1
        if not probe.has_returned:
            return float(max(probe.delay_seconds, now - probe.start_time))
        probe.start_time, probe.delay_seconds = math.inf, now - probe.start_time
    if count < _MIN_EVENT_COUNT:
        probe.delay_seconds = 0.0
    else:
        probe.start_time = now
        control_poller(probe.poller, POLLER_MODIFY, probe.descriptor, probe.events.ctypes.data)
    return float(probe.delay_seconds)
