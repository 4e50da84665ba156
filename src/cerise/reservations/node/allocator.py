"""Makes the C allocator reuse memory instead of returning it to the kernel.

A replica frees and allocates tables and frames of up to tens of megabytes all the time. By default
glibc maps each anew, and every page then costs a fault and a clear (journal/batch-throughput.md).
"""

import ctypes
import platform

import numpy as np

_M_TRIM_THRESHOLD = -1
_M_MMAP_MAX = -4
_M_ARENA_MAX = -8
_RETAINED_BYTE_COUNT = 256 << 20
# Touched and freed at start. In a virtual machine, the first touch of a huge page can take 50 ms,
# which on a leader causes an election when load first arrives.
_PREFAULTED_BYTE_COUNT = 128 << 20


def retain_freed_memory() -> None:
    """Call it before any thread allocates. It does nothing without glibc."""
    if platform.libc_ver()[0] == "glibc":
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(_M_TRIM_THRESHOLD, _RETAINED_BYTE_COUNT)
        mallopt(_M_MMAP_MAX, 0)
        # One heap lets the loop reuse what the sealing thread frees.
        mallopt(_M_ARENA_MAX, 1)
        np.ones(_PREFAULTED_BYTE_COUNT, np.uint8)
