"""A bounded FIFO of records of any type, whose items are always one contiguous array.

The items move back to the start of the buffer as it empties. So a queue touches memory only in
proportion to its greatest length, where a ring would touch all of its capacity.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_subroutine, compile_view_subroutine
from cerise.native.buffers import copy_bytes, create_sparse_array, view_bytes
from cerise.protocol.records import Records

_FIRST, _END = 0, 1


class RecordQueue(NamedTuple):
    # The index of the first item, and the one after the last.
    bounds: Any
    records: Records


def create_queue(dtype: np.dtype[Any], capacity: int) -> RecordQueue:
    return RecordQueue(np.zeros(2, np.int64), create_sparse_array(capacity, dtype))


@compile_view_subroutine
def view_items(queue: RecordQueue) -> Records:
    """Return the items, oldest first. Any change of the queue invalidates the view."""
    return queue.records[queue.bounds[_FIRST] : queue.bounds[_END]]


@compile_view_subroutine
def count_items(queue: RecordQueue) -> Any:
    return queue.bounds[_END] - queue.bounds[_FIRST]


@compile_subroutine
def count_free_items(queue: RecordQueue) -> Any:
    return len(queue.records) - count_items(queue)


@compile_subroutine
def _move_to_start(queue: RecordQueue) -> None:
    copy_bytes(view_bytes(queue.records), 0, view_items(queue))
    queue.bounds[_END] = count_items(queue)
    queue.bounds[_FIRST] = 0


@compile_subroutine
def push_item(queue: RecordQueue) -> Any:
    """Return a new last item, which the caller must fill."""
    if queue.bounds[_END] == len(queue.records):
        if queue.bounds[_FIRST] == 0:
            raise OverflowError("a queue of the leader is full")
        _move_to_start(queue)
    queue.bounds[_END] += 1
    return queue.records[queue.bounds[_END] - 1]


@compile_subroutine
def pop_items(queue: RecordQueue, count: int) -> None:
    """Remove the first `count` items."""
    queue.bounds[_FIRST] += count
    if queue.bounds[_FIRST] >= count_items(queue):
        _move_to_start(queue)


@compile_view_subroutine
def truncate_items(queue: RecordQueue, count: int) -> None:
    """Remove all but the first `count` items."""
    queue.bounds[_END] = queue.bounds[_FIRST] + count
