"""Overlaps the regions' reads of a replaced shift, which would otherwise follow each other.

When the source starts such a read, it sends the key to the transit regions of the replacement. That
is only a hint: it enters no log, and a lost one costs only time.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_loop_kernel
from cerise.native.buffers import view_bytes, view_records
from cerise.native.stages import OK
from cerise.reservations.leader.cold.lanes import count_queued_reads, start_jobs
from cerise.reservations.leader.cold.layout import MAX_ENTRY_ROW_COUNT, ON_THREAD, Cold
from cerise.reservations.leader.cold.reads import attach_shift
from cerise.reservations.peers.layout import Peers
from cerise.reservations.peers.sending import send_keys
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.table.layout import State

_KEY_SIZE = KEY_DTYPE.itemsize
# A key is dropped while this many reads await a thread.
_MAX_QUEUED_COUNT = 512


class Prefetcher(NamedTuple):
    cold: Cold
    state: State


@compile_loop_kernel
def send_prefetch_keys(cold: Cold, peers: Peers, now: float) -> None:
    """Call after `end_entry`."""
    header = cold.header[0]
    for peer in range(len(cold.prefetch_counts) if header.prefetch_mask != 0 else 0):
        if header.prefetch_mask >> peer & 1:
            keys = cold.prefetch_keys[peer][: cold.prefetch_counts[peer]]
            send_keys(peers, peer, view_bytes(keys), now)
            cold.prefetch_counts[peer] = 0
    header.prefetch_mask = 0


@compile_loop_kernel
def prefetch_rows(prefetcher: Prefetcher, data: NDArray[np.uint8], source: int) -> int:
    """A stage, between two entries: start reading the rows of the keys that `source` has sent."""
    cold = prefetcher.cold
    cold.header[0].max_row_count = MAX_ENTRY_ROW_COUNT
    for key in view_records(data, 0, len(data) // _KEY_SIZE, KEY_DTYPE):
        cold.header[0].row_count = 0
        if count_queued_reads(cold.reads) < _MAX_QUEUED_COUNT:
            attach_shift(cold, prefetcher.state, key, source, ON_THREAD)
    start_jobs(cold.reads)
    return OK
