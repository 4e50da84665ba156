"""Decides which of the processes that share a forked `Client` may acknowledge a shift.

A shift's owners are the processes that requested it. If none of them has an open client, they are
the subscribers to its region with the lowest fork depth. Only an owner acknowledges, and only once
the callback has returned in every other process that requested the shift. A process that has
replaced the shift acknowledges it too, after an owner's callback, since its next replacement must
follow the acknowledgement.

The processes inherit a file in memory. Each records its requests in a table of that file, and holds
POSIX locks on one byte for the table and on one for each subscription. A child does not inherit
these locks, and the kernel releases them when the process ends.

The file's header has a flag for each region to which any process has subscribed.

A process that has evicted entries holds another lock for each region of its requests. An owner that
did not request a shift also waits for the callback in these processes.
"""

import contextlib
import fcntl
import hashlib
import itertools
import os
import weakref
import zlib
from collections.abc import Iterable, Iterator
from typing import Literal

from cerise.client.forks import get_fork_depth
from cerise.config.topology import MAX_REGION_COUNT
from cerise.runtime.lock import find_lock_holder

# A table is a hash table whose buckets are ring buffers. It retains about 200,000 requests.
_ENTRY_SIZE = 16
_BUCKET_SIZE = 256 * _ENTRY_SIZE
_BUCKET_COUNT = 1024
_TABLE_SIZE = _BUCKET_COUNT * _BUCKET_SIZE
# At least MAX_REGION_COUNT. It keeps the buckets aligned to pages.
_HEADER_SIZE = _BUCKET_SIZE
_MAX_DEPTH = 1 << 31
# "notified" is "stopped" for a shift whose request is not in the table.
# "released" is added when an owner that did not request the shift acknowledges it.
_EntryState = Literal["running", "stopped", "notified", "released"]


def _encode_entry(process_id: int, region_index: int, shift_id: str, state: _EntryState) -> bytes:
    text = f"{process_id} {region_index} {shift_id} {state}"
    return hashlib.blake2s(text.encode(), digest_size=_ENTRY_SIZE).digest()


def _get_bucket_offset(table_index: int, shift_id: str) -> int:
    bucket_index = zlib.crc32(shift_id.encode()) % _BUCKET_COUNT
    return _HEADER_SIZE + table_index * _TABLE_SIZE + bucket_index * _BUCKET_SIZE


def _get_subscription_offset(region_index: int) -> int:
    """Return the lock offset for fork depth 0. A table's lock offset is its index."""
    return (region_index + 1) << 32


def _get_eviction_offset(region_index: int, table_index: int) -> int:
    return _get_subscription_offset(region_index) + _MAX_DEPTH + table_index


class OwnershipFile:
    """An inherited file, by default a new one in memory. It is open while it is referenced."""

    def __init__(self, descriptor: int | None = None) -> None:
        self.descriptor = os.memfd_create("cerise-client") if descriptor is None else descriptor
        self._status = os.fstat(self.descriptor)
        weakref.finalize(self, self._close_descriptor, self.descriptor, self._status).atexit = False

    @property
    def is_open(self) -> bool:
        """False in a daemon that has closed its inherited descriptors."""
        return self._is_same_file(self.descriptor, self._status)

    @staticmethod
    def _is_same_file(descriptor: int, status: os.stat_result) -> bool:
        try:
            return os.path.samestat(os.fstat(descriptor), status)
        except OSError:
            return False

    @classmethod
    def _close_descriptor(cls, descriptor: int, status: os.stat_result) -> None:
        if cls._is_same_file(descriptor, status):
            os.close(descriptor)


class ShiftOwnership:
    """One process's table and locks in `file`."""

    def __init__(self, file: OwnershipFile) -> None:
        self._file = file
        self._process_id = os.getpid()
        self._region_indexes: set[int] = set()
        self._requested_indexes: set[int] = set()
        self._evicted_indexes: set[int] = set()
        self._write_offsets: dict[int, int] = {}
        for self._table_index in itertools.count():
            with contextlib.suppress(BlockingIOError, PermissionError):
                fcntl.lockf(file.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._table_index)
                break

    def record_subscription(self, region_index: int) -> None:
        if region_index not in self._region_indexes:
            offset = _get_subscription_offset(region_index) + get_fork_depth()
            fcntl.lockf(self._file.descriptor, fcntl.LOCK_SH, 1, offset)
            os.pwrite(self._file.descriptor, b"\x01", region_index)
            self._region_indexes.add(region_index)

    def list_adoptable_regions(self, home_index: int) -> list[int]:
        """Return the regions that lost all subscribers, if no open client has a lower fork depth.

        Every open client subscribes to the region `home_index`.
        """
        if not (self._file.is_open and self._has_lowest_depth(home_index)):
            return []
        descriptor = self._file.descriptor
        return [
            index
            for index, flag in enumerate(os.pread(descriptor, MAX_REGION_COUNT, 0))
            if flag
            and index not in self._region_indexes
            and find_lock_holder(descriptor, _get_subscription_offset(index), _MAX_DEPTH) is None
        ]

    def record_request(self, region_index: int, shift_id: str) -> None:
        """Call this before the request is sent."""
        self._requested_indexes.add(region_index)
        self._append_entry(region_index, shift_id, "running")

    def record_stop(self, region_index: int, shift_id: str) -> bool:
        """Record that this process runs no load under the shift. Return whether it requested it."""
        running_entry = _encode_entry(self._process_id, region_index, shift_id, "running")
        stopped_entry = _encode_entry(self._process_id, region_index, shift_id, "stopped")
        offset = _get_bucket_offset(self._table_index, shift_id)
        bucket = os.pread(self._file.descriptor, _BUCKET_SIZE, offset)
        if running_entry in bucket:
            bucket = bucket.replace(running_entry, stopped_entry)
            os.pwrite(self._file.descriptor, bucket, offset)
        if stopped_entry in bucket:
            return True
        if (
            region_index in self._evicted_indexes
            and _encode_entry(self._process_id, region_index, shift_id, "notified") not in bucket
        ):
            self._append_entry(region_index, shift_id, "notified")
        return False

    def can_acknowledge(self, region_index: int, shift_id: str, has_replaced: bool) -> bool:
        """Call this only after the callback or replacement has returned: it records the stop."""
        is_requester = self.record_stop(region_index, shift_id)
        is_owner = is_requester or self._has_lowest_depth(region_index)
        if not (is_owner or has_replaced):
            return False
        tables = list(self._list_other_tables())
        if any(self._may_run_load(each, region_index, shift_id, is_requester) for each in tables):
            return False
        if not is_owner:
            return any(
                self._find_state(each, region_index, shift_id, ("stopped", "released"))
                for each in tables
            )
        own_table = self._table_index, self._process_id
        if not (is_requester or self._find_state(own_table, region_index, shift_id, ("released",))):
            self._append_entry(region_index, shift_id, "released")
        return True

    def release_locks(self) -> None:
        fcntl.lockf(self._file.descriptor, fcntl.LOCK_UN)

    def _append_entry(self, region_index: int, shift_id: str, state: _EntryState) -> None:
        descriptor = self._file.descriptor
        bucket_offset = _get_bucket_offset(self._table_index, shift_id)
        offset = self._write_offsets.get(bucket_offset, 0)
        if offset >= _BUCKET_SIZE:
            for index in self._requested_indexes - self._evicted_indexes:
                lock_offset = _get_eviction_offset(index, self._table_index)
                fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, lock_offset)
                self._evicted_indexes.add(index)
        entry = _encode_entry(self._process_id, region_index, shift_id, state)
        os.pwrite(descriptor, entry, bucket_offset + offset % _BUCKET_SIZE)
        self._write_offsets[bucket_offset] = offset + _ENTRY_SIZE

    def _has_lowest_depth(self, region_index: int) -> bool:
        """Return whether no subscriber to the region has a lower fork depth."""
        offset, depth = _get_subscription_offset(region_index), get_fork_depth()
        return depth == 0 or find_lock_holder(self._file.descriptor, offset, depth) is None

    def _may_run_load(
        self, table: tuple[int, int], region_index: int, shift_id: str, ignores_evictions: bool
    ) -> bool:
        """Return whether to wait for the process of `table`, an item of `_list_other_tables`."""
        state = self._find_state(table, region_index, shift_id, ("running", "stopped", "notified"))
        if state is not None:
            return state == "running"
        descriptor, lock_offset = (
            self._file.descriptor,
            _get_eviction_offset(region_index, table[0]),
        )
        return not ignores_evictions and find_lock_holder(descriptor, lock_offset, 1) is not None

    def _find_state(
        self,
        table: tuple[int, int],
        region_index: int,
        shift_id: str,
        states: Iterable[_EntryState],
    ) -> _EntryState | None:
        """Return the first of `states` for which `table` has an entry of the shift."""
        descriptor, (table_index, process_id) = self._file.descriptor, table
        bucket = os.pread(descriptor, _BUCKET_SIZE, _get_bucket_offset(table_index, shift_id))
        for state in states:
            if _encode_entry(process_id, region_index, shift_id, state) in bucket:
                return state
        return None

    def _list_other_tables(self) -> Iterator[tuple[int, int]]:
        """Yield the table index and the ID of each other process that has an open client."""
        descriptor = self._file.descriptor
        for table_index in range(os.fstat(descriptor).st_size // _TABLE_SIZE + 1):
            if (process_id := find_lock_holder(descriptor, table_index, 1)) is not None:
                yield table_index, process_id
