"""Makes a killed process reset its connections before its memory is freed, not after.

Peers start an election on the reset. Linux frees a process's memory in the last thread to exit, and
only then drops that thread's reference to the descriptor table, which takes 30 ms for a replica.
If the last thread has a table of its own, the sockets close at once (journal/raft-failover.md).
"""

import ctypes
import os
import random
import signal
import threading

# On one CPU they exit one after another, so that one of them is almost always last.
_THREAD_COUNT = 32
_CLOSE_RANGE_UNSHARE = 2


def start_exit_threads() -> None:
    """Start idle native threads that hold no descriptor. Do nothing where that is unsupported."""
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "close_range"):
        return

    def create_threads() -> None:
        # The new threads inherit this thread's signal mask, scheduling and empty descriptor table.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(0)))])
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        if libc.close_range(0, -1, _CLOSE_RANGE_UNSHARE) == 0:
            for _ in range(_THREAD_COUNT):
                libc.pthread_create(ctypes.byref(ctypes.c_ulong()), None, libc.pause, None)

    thread = threading.Thread(target=create_threads)
    thread.start()
    thread.join()
