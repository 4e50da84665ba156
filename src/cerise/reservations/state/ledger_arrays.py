"""Allocates the arrays of a region's CapacityLedger."""

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.codes import MAX_SINK_NUMBER, SINK_COUNTER_BASE
from cerise.reservations.table.layout import (
    CELL_DTYPE,
    OWNED_INTERFACE_DTYPE,
    RING_LENGTH,
    CapacityLedger,
)

# Rows for sinks are allocated in multiples of this, so that few new sinks copy the ledger.
_SINK_BLOCK_SIZE = 16


def create_ledger(counter_count: int = 0, sink_count: int = 0) -> CapacityLedger:
    """Return a ledger that owns nothing yet. `counter_count` does not include the sinks."""
    row_count = counter_count - (-sink_count // _SINK_BLOCK_SIZE) * _SINK_BLOCK_SIZE
    has_sinks = sink_count > 0
    return CapacityLedger(
        np.full(SINK_COUNTER_BASE + has_sinks * (MAX_SINK_NUMBER + 1), -1, np.int64),
        np.zeros((row_count, RING_LENGTH), CELL_DTYPE),
        np.zeros((row_count, RING_LENGTH), np.int64),
        np.zeros((counter_count + has_sinks, MAX_OPERATOR_COUNT, RING_LENGTH), np.int64),
        np.zeros((row_count, MAX_OPERATOR_COUNT), np.int64),
        np.zeros(0, np.int64),
        np.zeros((1, RING_LENGTH), np.int32),
        np.zeros(0, OWNED_INTERFACE_DTYPE),
    )


def resize_ledger(previous: CapacityLedger, counters: list[int]) -> CapacityLedger:
    """Return a ledger with a row for each of `counters`, and the contents of `previous`.

    The sinks come last, and each kind starts with the counters that `previous` has.
    """
    sink_count = sum(counter > SINK_COUNTER_BASE for counter in counters)
    count, old_indexes = len(counters) - sink_count, previous.owned_indexes
    old_count = np.count_nonzero(old_indexes[:SINK_COUNTER_BASE] >= 0)
    ledger = previous
    if count > old_count or len(counters) > len(previous.cells):
        ledger = create_ledger(count, sink_count)._replace(
            site_entries=previous.site_entries,
            site_kw=previous.site_kw,
            interfaces=previous.interfaces,
        )
        for name in ("cells", "tolerated_kw", "operator_kw", "quota_kw"):
            # As integers, cells are copied ten times faster than by field.
            old, new = (getattr(each, name).view(np.int64) for each in (previous, ledger))
            new[:old_count] = old[:old_count]
            new[count : count + len(old) - old_count] = old[old_count:]
    ledger.owned_indexes[counters] = range(len(counters))
    return ledger
