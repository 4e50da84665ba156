"""Spares the event loop the page faults of a snapshot's copy of the site rows.

With 27,000 rows, they take several times as long as the copy, and longer than an election timeout.
"""

import mmap
from functools import partial
from typing import cast

import numpy as np
from numpy.typing import NDArray

from cerise.reservations.capacity.site_usage import count_site_rows, dump_site_rows
from cerise.reservations.host import ReplicaHost
from cerise.reservations.table.layout import RING_LENGTH, CapacityLedger

# Each row has one page.
_MIN_ROW_COUNT = 1024
# For the rows that are added until the snapshot.
_SPARE_ROW_COUNT = 4096
_NO_BUFFER = np.empty((0, RING_LENGTH), np.int32)


def _create_resident_buffer(row_count: int) -> NDArray[np.int32]:
    buffer = np.empty((row_count, RING_LENGTH), np.int32)
    buffer.reshape(-1).view(np.uint8)[:: mmap.PAGESIZE] = 0
    return buffer


class SiteRowBuffer:
    """Each buffer serves one snapshot."""

    def __init__(self) -> None:
        self._buffer = _NO_BUFFER
        self._is_preparing = False

    def prepare_buffer(self, ledger: CapacityLedger, host: ReplicaHost) -> None:
        """Have a thread create the next snapshot's buffer, unless there is a sufficient one."""
        row_count = count_site_rows(ledger)
        if row_count < _MIN_ROW_COUNT:
            self._buffer = _NO_BUFFER
        elif row_count + _SPARE_ROW_COUNT // 2 > len(self._buffer) and not self._is_preparing:
            self._is_preparing = True
            job = partial(_create_resident_buffer, row_count + _SPARE_ROW_COUNT)
            host.run_job("tables", job, self._set_buffer)

    def dump_rows(self, ledger: CapacityLedger) -> tuple[bytes, bytes]:
        """Like `dump_site_rows`. The rows may be a view of bytes."""
        count = count_site_rows(ledger)
        if not 0 < count <= len(self._buffer):
            return dump_site_rows(ledger)
        rows, self._buffer = self._buffer[:count], _NO_BUFFER
        rows[:] = ledger.site_kw[:count]
        return ledger.site_entries[:count].tobytes(), cast(bytes, rows.data.cast("B"))

    def _set_buffer(self, buffer: NDArray[np.int32]) -> None:
        self._buffer, self._is_preparing = buffer, False
