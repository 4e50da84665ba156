"""The storage effects that a member returns to the loop, which performs them (`driver/loop.py`)."""

from collections.abc import Callable
from typing import Any, NamedTuple

from cerise.raft.core.messages import Record
from cerise.raft.interface import Snapshot


class FileJob(NamedTuple):
    """Blocking work on snapshot files. Jobs and log reads run in the background, in order."""

    function: Callable[[], Any]
    # Its argument returns the result of `function`, or raises its exception.
    callback: Callable[[Callable[[], Any]], None]


class LogRead(NamedTuple):
    """A read of durable entries that have left memory."""

    first_index: int
    max_bytes: int
    callback: Callable[[Callable[[], list[Record]]], None]


class LogCompaction(NamedTuple):
    """Permits the removal of the entries up to `log_index`."""

    log_index: int


# A Snapshot has been installed, and must replace the application's state.
StorageEffect = FileJob | LogRead | LogCompaction | Snapshot
