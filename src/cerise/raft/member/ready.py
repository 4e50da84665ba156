"""The effects that a member returns to the loop, which performs them (`driver/loop.py`)."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import msgspec

from cerise.raft.core.log import LogWrite
from cerise.raft.core.messages import Message, Record
from cerise.raft.core.reads import ReadResult
from cerise.raft.interface import Entry, Snapshot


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


class Ready(msgspec.Struct, gc=False):
    """The effects of all inputs since the previous Ready. Perform them in this order."""

    # (destination slot, message). None of them depends on `write`.
    messages: list[tuple[int, Message]]
    storage_effects: Sequence[StorageEffect]
    # Answer it with `RaftMember.finish_write`. No Ready has another write before that.
    write: LogWrite | None
    # Whether `is_leader`, `leader_slot` or `term` of the member has changed.
    has_leadership_changed: bool
    committed_entries: Sequence[Entry]
    read_results: Sequence[ReadResult]
