"""The recorded changes of one region's lines. They decide only whether a change is a repetition."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import takewhile
from operator import attrgetter

import numpy as np

from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    SITE_INDEX_BITS,
    TIMESTAMP_COUNTER_BITS,
)
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    ChangeRecord,
    ConfirmLimits,
    LineChange,
    SetQuota,
)
from cerise.reservations.state.step_function import UNBOUNDED_INTERVAL, Version

# For each direction: a week of a 48-hour profile in quarter hours, republished every 15 minutes.
MAX_DROPPED_ID_COUNT = 2**17
_DIGEST_DTYPE = np.dtype("<u8")


class VersionedRecord(ChangeRecord, frozen=True, kw_only=True, omit_defaults=True):
    """A change as regions store and exchange it."""

    version: Version


def get_interval(timestamp: int) -> int:
    return (timestamp >> TIMESTAMP_COUNTER_BITS) // INTERVAL_MS


def get_range(record: ChangeRecord) -> tuple[int, int]:
    """Return the intervals that a change covers. It never covers those that passed before it."""
    change, first_interval = record.change, get_interval(record.timestamp)
    if isinstance(change, AcknowledgeSite | AttestStopped):
        return first_interval, first_interval + 1 + HORIZON_INTERVAL_COUNT
    if isinstance(change, SetQuota | ConfirmLimits):
        return first_interval, UNBOUNDED_INTERVAL
    start_interval = max(change.start_interval or 0, first_interval)
    return start_interval, change.end_interval or UNBOUNDED_INTERVAL


def _get_subject(change: LineChange) -> object:
    """Return a value that is equal for two changes if the later one can override the earlier."""
    return type(change), change.direction, isinstance(change, SetQuota) and change.operator_index


def _get_group(change: LineChange) -> object:
    """Each group has its own bound, so that its records displace or block no others."""
    if isinstance(change, AcknowledgeSite):
        return "acknowledgements", change.site_key >> SITE_INDEX_BITS
    return "attestations" if isinstance(change, AttestStopped) else "changes", change.direction


def _compute_digest(change: LineChange) -> bytes:
    return hashlib.blake2b(change.change_id.encode(), digest_size=_DIGEST_DTYPE.itemsize).digest()


class AuditTrail:
    """`records` is keyed by `change_id`, in the order of the versions."""

    def __init__(self) -> None:
        self.records: dict[str, VersionedRecord] = {}
        # The attestations that this replica, as the leader, has found to have no shift left to
        # free. It decides no entry, and saves their repetitions a search.
        self.completed_ids: set[str] = set()
        # By direction, the digests of the IDs that `trim_groups` has removed, oldest first.
        self.dropped_digests: dict[int, bytes] = {}
        self._counts: Counter[object] = Counter()

    def is_dropped(self, change: LineChange) -> bool:
        """Return whether a change with this ID was removed to make room for later ones."""
        return _compute_digest(change) in self.dropped_digests.get(change.direction, b"")

    def add_dropped_digests(self, digests_by_direction: dict[int, bytes]) -> None:
        for direction, digests in digests_by_direction.items():
            known = np.frombuffer(self.dropped_digests.get(direction, b""), _DIGEST_DTYPE)
            added = np.frombuffer(digests, _DIGEST_DTYPE, len(digests) // _DIGEST_DTYPE.itemsize)
            merged = np.concatenate([known, added[~np.isin(added, known)]])
            self.dropped_digests[direction] = merged[-MAX_DROPPED_ID_COUNT:].tobytes()

    def count_records(self, change: LineChange) -> int:
        """Return the size of the group of `change`."""
        return self._counts[_get_group(change)]

    def add_records(self, records: Iterable[VersionedRecord]) -> None:
        is_sorted = True
        for record in records:
            change_id = record.change.change_id
            if known := self.records.get(change_id):
                if known.version >= record.version:
                    continue
                self._remove_record(known)
            is_sorted &= next(reversed(self.records.values()), record).version <= record.version
            self.records[change_id] = record
            self._counts[_get_group(record.change)] += 1
        if not is_sorted:
            ordered = sorted(self.records.values(), key=attrgetter("version"))
            self.records = {record.change.change_id: record for record in ordered}

    def _remove_record(self, record: VersionedRecord) -> None:
        del self.records[record.change.change_id]
        self.completed_ids.discard(record.change.change_id)
        self._counts[_get_group(record.change)] -= 1

    def exceeds_count(self, max_count: int) -> bool:
        return max(self._counts.values(), default=0) > max_count

    def trim_groups(self, max_count: int, effective_ids: set[str | None]) -> None:
        """Shrink each group of over `max_count` records to nine tenths of that.

        The newest half stays. Of the others, those of `effective_ids` are removed last.
        """
        groups: dict[object, list[VersionedRecord]] = {
            group: [] for group, count in self._counts.items() if count > max_count
        }
        for record in self.records.values():
            groups.get(_get_group(record.change), []).append(record)
        digests: dict[int, bytes] = defaultdict(bytes)
        for records in groups.values():
            candidates = records[: len(records) - (max_count + 1) // 2]
            candidates.sort(key=lambda record: record.change.change_id in effective_ids)
            for record in candidates[: len(records) - max_count + max_count // 10]:
                self._remove_record(record)
                digests[record.change.direction] += _compute_digest(record.change)
        self.add_dropped_digests(digests)

    def drop_ineffective_records(self, floor_interval: int) -> None:
        """Forget the changes that decide no interval from `floor_interval` on."""
        overridden: set[object] = set()
        # The others were made later, and so start later.
        old_records = takewhile(
            lambda each: get_interval(each.timestamp) <= floor_interval, self.records.values()
        )
        for record in reversed(list(old_records)):
            start, end = get_range(record)
            subject = _get_subject(record.change)
            if end <= floor_interval or (subject in overridden and start <= floor_interval):
                self._remove_record(record)
            elif start <= floor_interval and end == UNBOUNDED_INTERVAL:
                overridden.add(subject)
