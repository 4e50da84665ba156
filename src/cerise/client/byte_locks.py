"""Shared byte locks in a request log's directory, which show the open clients and live runs.

A range is named by a tuple, and has one byte for each holder's number. The kernel releases the
locks when their process exits.
"""

import contextlib
import fcntl
import hashlib
import os
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path

from cerise.client.ownership import OwnershipFile
from cerise.runtime.lock import FLOCK_RECORD

RangeName = tuple[int | str | None, ...]

HOLDER_NUMBER_COUNT = 1 << 31
# Network file systems share only a file's locks, and only the directory's last as long as entries.
_LOCK_NAMES = ("lock", ".")
_instances: weakref.WeakSet["ByteLocks"] = weakref.WeakSet()


def _compute_offset(range_name: RangeName) -> int:
    digest = hashlib.blake2s(repr(range_name).encode(), digest_size=4).digest()
    return (int.from_bytes(digest) >> 1) * HOLDER_NUMBER_COUNT


def _are_current(files: list[OwnershipFile]) -> bool:
    return bool(files and files[0].is_open and os.fstat(files[0].descriptor).st_nlink)


def _list_locked_bytes(descriptor: int, start: int, end: int) -> Iterator[int]:
    """Yield the offsets from `start` to before `end` that another open file description locks."""
    spans = [(start, end)]
    while spans:
        start, end = spans.pop()
        if start < end:
            query = FLOCK_RECORD.pack(fcntl.F_WRLCK, os.SEEK_SET, start, end - start, 0)
            record = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query)
            lock_type, _, offset, *_ = FLOCK_RECORD.unpack(record)
            if lock_type != fcntl.F_UNLCK:
                yield (offset := max(offset, start))
                spans += [(start, offset), (offset + 1, end)]


class ByteLocks:
    """The locks of the holder `number` in `directory`."""

    def __init__(self, directory: Path, number: int) -> None:
        self._directory, self._number = directory, number
        self.range_names: set[RangeName] = set()
        # The files and the ranges that they lack. Threads share a run's locks, so it is one value.
        self._state: tuple[list[OwnershipFile], set[RangeName]] = [], set()
        _instances.add(self)

    def lock_range(self, range_name: RangeName, open_file: Callable[[str, int], int]) -> None:
        """Also lock the earlier ranges again if the files were deleted or closed."""
        files, unlocked_names = self._state
        if range_name not in self.range_names:
            unlocked_names.add(range_name)
            self.range_names.add(range_name)
        if not _are_current(files):
            files = [
                OwnershipFile(open_file(_LOCK_NAMES[0], os.O_RDONLY)),
                OwnershipFile(os.open(self._directory, os.O_RDONLY)),
            ]
            unlocked_names = set(self.range_names)
            self._state = files, unlocked_names
        for name in list(unlocked_names):
            offset = _compute_offset(name) + self._number
            lock = FLOCK_RECORD.pack(fcntl.F_RDLCK, os.SEEK_SET, offset, 1, 0)
            for file in files:
                fcntl.fcntl(file.descriptor, fcntl.F_OFD_SETLK, lock)
            unlocked_names.discard(name)

    def release_ranges(self) -> None:
        self._state, self.range_names = ([], set()), set()

    def list_holders(self, range_name: RangeName) -> set[int]:
        """Return the holders' numbers in the range, which may omit this one.

        Each query scans all locks of the file, and one through `files` skips this holder's.
        """
        offset, files = _compute_offset(range_name), self._state[0]
        if not _are_current(files):
            files = []
            for name in _LOCK_NAMES:
                with contextlib.suppress(FileNotFoundError):
                    files.append(OwnershipFile(os.open(self._directory / name, os.O_RDONLY)))
        return {
            each - offset
            for file in files
            for each in _list_locked_bytes(file.descriptor, offset, offset + HOLDER_NUMBER_COUNT)
        }


def _release_inherited_locks() -> None:
    """A forked process receives no revocation until its first call, which locks again."""
    for locks in _instances:
        locks.release_ranges()


os.register_at_fork(after_in_child=_release_inherited_locks)
