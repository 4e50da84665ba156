"""Allocates the arrays of a region's CapacityLedger."""

import numpy as np

from cerise.config.topology import LAST_INTERFACE_COUNTER, MAX_OPERATOR_COUNT
from cerise.protocol.codes import MAX_SINK_NUMBER, SINK_COUNTER_BASE
from cerise.reservations.capacity.row_storage import extend_rows
from cerise.reservations.table.layout import (
    CELL_DTYPE,
    OWNED_INTERFACE_DTYPE,
    RING_LENGTH,
    CapacityLedger,
)

# Lines and interfaces, and the row that all sinks share in `operator_kw`.
_RESERVED_COUNTER_COUNT = LAST_INTERFACE_COUNTER + 2
_RESERVED_SINK_COUNT = 1024


def create_ledger() -> CapacityLedger:
    """Return a ledger that owns nothing yet."""
    return CapacityLedger(
        np.full(SINK_COUNTER_BASE, -1, np.int64),
        np.zeros((0, RING_LENGTH), CELL_DTYPE),
        np.zeros((0, RING_LENGTH), np.int64),
        np.zeros((0, MAX_OPERATOR_COUNT, RING_LENGTH), np.int64),
        np.zeros((0, MAX_OPERATOR_COUNT), np.int64),
        np.zeros(0, np.int64),
        np.zeros((1, RING_LENGTH), np.int32),
        np.zeros(0, OWNED_INTERFACE_DTYPE),
    )


def resize_ledger(previous: CapacityLedger, counters: list[int]) -> CapacityLedger:
    """Return a ledger with a row for each of `counters`. It takes over the arrays of `previous`.

    The sinks come last, and each kind starts with the counters that `previous` has.
    """
    sink_count = sum(counter > SINK_COUNTER_BASE for counter in counters)
    count, indexes = len(counters) - sink_count, previous.owned_indexes
    old_count = np.count_nonzero(indexes[:SINK_COUNTER_BASE] >= 0)
    arrays = {}
    for name in ("cells", "tolerated_kw", "operator_kw", "quota_kw"):
        old, has_sink_rows = getattr(previous, name), name != "operator_kw"
        row_count = count + (sink_count if has_sink_rows else sink_count > 0)
        reserved_count = _RESERVED_COUNTER_COUNT + has_sink_rows * _RESERVED_SINK_COUNT
        arrays[name] = new = extend_rows(old, row_count, reserved_count)
        if count > old_count and len(old) > old_count:
            # In one dimension, NumPy moves an overlapping range without a temporary copy.
            words, size = new.reshape(-1).view(np.int64), new[0].nbytes // 8
            sinks = words[old_count * size : len(old) * size]
            words[count * size :][: len(sinks)] = sinks
            words[old_count * size : count * size] = 0
    if sink_count > 0 and len(indexes) == SINK_COUNTER_BASE:
        indexes = np.full(SINK_COUNTER_BASE + MAX_SINK_NUMBER + 1, -1, np.int64)
    indexes[counters] = range(len(counters))
    return previous._replace(owned_indexes=indexes, **arrays)
