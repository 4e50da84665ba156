"""Loads the kernels of this package."""

from typing import Any, cast

import numpy as np
from numba import int64, typeof

from cerise.native.reference import create_reference
from cerise.native.stages import Stage
from cerise.protocol.records import REQUEST_DTYPE
from cerise.raft.shared import ClockRegisters, SharedArrays, StatusRegisters
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold import lanes, lookahead, messages, reads, requests
from cerise.reservations.leader.cold.layout import UNIT_DTYPE, Cold
from cerise.reservations.leader.cold.prefetch import Prefetcher, prefetch_rows
from cerise.reservations.leader.cold.reader import RowReader
from cerise.reservations.leader.cold.rows import create_cold_arrays
from cerise.reservations.leader.cold.wakeup import create_wakeup_stage
from cerise.reservations.records import KEY_DTYPE, ROW_DTYPE
from cerise.reservations.store.kernels import lookup
from cerise.reservations.table.layout import State


def load_cold_kernels(state: State) -> Cold:
    """Call each kernel that Python calls, on the arrays that this returns. No host is needed."""
    reader = RowReader(cast(ReplicaHost, None))
    cold = create_cold_arrays(reader.reads, 0.0)
    records, words = np.empty(0, REQUEST_DTYPE), np.empty(0, np.int64)
    messages.load_units(cold, 0, np.empty(0, UNIT_DTYPE))
    reads.attach_key_rows(cold, state, np.empty(0, KEY_DTYPE), 0)
    requests.mark_read_only(state, records, np.empty(0, ROW_DTYPE), words, np.empty(0, np.bool_))
    requests.requeue_requests(cold, records, 0.0)
    lookup.close_files(reader.reads.searcher)
    create_wakeup_stage(SharedArrays(StatusRegisters(), ClockRegisters()))
    Stage(prefetch_rows, create_reference(Prefetcher(cold, state)))
    for kernel in (lanes.run_job, lanes.serve_lane):
        cast(Any, kernel).compile((typeof(reader.reads), typeof(reader.reads.searcher), int64))
    for job in (lookahead.run_lookahead_job, lookahead.serve_lookahead):
        cast(Any, job).compile((typeof(reader.reads.lookahead),))
    return cold
