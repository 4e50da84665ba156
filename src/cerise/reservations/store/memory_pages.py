"""Keeps page faults off the event loop.

A virtual machine's host backs memory at its first touch, which takes about 11 ms for a huge page
(journal/leader-cost.md).
"""

import ctypes
import mmap

from cerise.protocol.records import Records

# Linux before 5.14 refuses it, and the event loop then takes the faults.
_MADV_POPULATE_WRITE = 23
# The call blocks other threads that grow the heap, so each covers one huge page.
_POPULATE_STEP_BYTE_COUNT = 2 << 20

_advise_memory = ctypes.CDLL(None).madvise
_advise_memory.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def populate_pages(records: Records) -> None:
    """Fault in the pages of contiguous `records`. Another thread may be using them."""
    start, end = records.ctypes.data, records.ctypes.data + records.nbytes
    for address in range(start - start % mmap.PAGESIZE, end, _POPULATE_STEP_BYTE_COUNT):
        _advise_memory(address, min(end - address, _POPULATE_STEP_BYTE_COUNT), _MADV_POPULATE_WRITE)
