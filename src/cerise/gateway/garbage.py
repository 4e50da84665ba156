"""Runs Python's full garbage collection only when memory suggests garbage.

By default one follows each growth of the heap by a quarter. It visits every connection, which
stalled a gateway for 125 ms while 15,000 sites connected (journal/gateway-engine.md).
"""

import gc
import sys

# In blocks of Python's allocator. A site's connection holds about 40.
_BLOCKS_PER_CONNECTION = 60
_MIN_GROWTH_BLOCK_COUNT = 200_000
_MAX_THRESHOLD = (1 << 31) - 1


class FullCollector:
    """It replaces the automatic full collections until `close`."""

    def __init__(self) -> None:
        self._thresholds = gc.get_threshold()
        gc.set_threshold(*self._thresholds[:2], _MAX_THRESHOLD)
        self._set_limit(0)

    def collect_if_due(self, connection_count: int) -> None:
        """Collect if the heap has grown by more than `connection_count` connections explain."""
        if _count_other_blocks(connection_count) > self._max_block_count:
            gc.collect()
            self._set_limit(connection_count)

    def close(self) -> None:
        gc.set_threshold(*self._thresholds)

    def _set_limit(self, connection_count: int) -> None:
        count = _count_other_blocks(connection_count)
        self._max_block_count = count + max(count // 4, _MIN_GROWTH_BLOCK_COUNT)


def _count_other_blocks(connection_count: int) -> int:
    return sys.getallocatedblocks() - _BLOCKS_PER_CONNECTION * connection_count
