"""Loads the kernels of this package."""

from typing import Any, cast

import numpy as np
from numba import int64, typeof

from cerise.native.reference import create_reference
from cerise.native.stages import Stage
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold import lanes, messages, reads, requests
from cerise.reservations.leader.cold.layout import UNIT_DTYPE, Cold
from cerise.reservations.leader.cold.prefetch import Prefetcher, prefetch_rows
from cerise.reservations.leader.cold.reader import RowReader
from cerise.reservations.leader.cold.rows import create_cold_arrays
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.table.layout import State


def load_cold_kernels(state: State) -> Cold:
    """Call every kernel once, on the empty arrays that it returns. The reader needs no host."""
    reader = RowReader(cast(ReplicaHost, None))
    cold = create_cold_arrays(reader.reads, 0.0)
    records, words = np.empty(0, REQUEST_DTYPE), np.empty(0, np.int64)
    reads.begin_entry(cold, 0.0, 0)
    messages.load_units(cold, 0, np.empty(0, UNIT_DTYPE))
    messages.can_take_messages(cold, 0)
    messages.resume_messages(cold, state, 0, words)
    messages.defer_messages(cold, state, 0, 0, np.empty(0, MESSAGE_DTYPE), words)
    reads.attach_key_rows(cold, state, np.empty(0, KEY_DTYPE), 0)
    requests.resume_requests(cold, state, records)
    requests.delay_requests(cold, state, records, records)
    reads.end_entry(cold)
    reads.is_entry_due(cold)
    requests.expire_requests(cold, state, 0.0, records)
    requests.mark_read_only(state, records, np.empty(0, ROW_DTYPE), words, np.empty(0, np.bool_))
    requests.requeue_requests(cold, records, 0.0)
    reader.close_files()
    Stage(prefetch_rows, create_reference(Prefetcher(cold, state)))
    for kernel in (lanes.run_job, lanes.serve_lane):
        cast(Any, kernel).compile((typeof(reader.reads), typeof(reader.reads.searcher), int64))
    return cold
