"""The recorded changes of one region's lines. They decide only whether a change is a repetition."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import takewhile
from operator import attrgetter
from typing import Literal

import numpy as np

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.changes import WITHDRAWAL_END_INTERVAL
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
    SetLimit,
    SetQuota,
)
from cerise.reservations.state.step_function import UNBOUNDED_INTERVAL, Version
from cerise.reservations.state.tombstones import (
    Tombstone,
    TombstoneKind,
    Tombstones,
    compute_digest,
    encode_tombstones,
)

# Schedules arrive for all directions, all day. Their own low bound keeps snapshots small.
MAX_SCHEDULE_COUNT = 50
# Even in a peer's copy, because a recovery reruns the attestations from their records.
MIN_ATTESTATION_COUNT = 10_000
# The bounds of `AuditTrail.dropped_digests` for each direction.
MAX_DROPPED_ID_COUNT = 2**17
MAX_DROPPED_SCHEDULE_ID_COUNT = 1024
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


def get_end_interval(change: LineChange) -> int | None:
    """Return the interval from which a repetition of `change` is invalid, if there is one."""
    return getattr(change, "end_interval", None)


def _get_subject(change: LineChange) -> object:
    """Return a value that is equal for two changes if the later one can override the earlier."""
    return type(change), change.direction, isinstance(change, SetQuota) and change.operator_index


def _is_schedule(change: LineChange) -> bool:
    return isinstance(change, SetLimit) and change.schedule is not None


def _get_group(change: LineChange) -> tuple[str, int]:
    """Each group has its own bound, so that its records displace or block no others."""
    if isinstance(change, AcknowledgeSite):
        return "acknowledgements", change.site_key >> SITE_INDEX_BITS
    if isinstance(change, AttestStopped):
        return "attestations", change.direction
    return "schedules" if _is_schedule(change) else "changes", change.direction


def _get_listing(change: LineChange) -> tuple[str, int]:
    name = _get_group(change)[0]
    return "changes" if name == "schedules" else name, change.direction


def _get_bound(group: tuple[str, int], max_count: int, entry_version: int) -> int:
    if group[0] == "attestations" and applies_version_7_rules(entry_version):
        return max(max_count, MIN_ATTESTATION_COUNT)
    return min(max_count, MAX_SCHEDULE_COUNT) if group[0] == "schedules" else max_count


def _identify_record(change: LineChange) -> tuple[TombstoneKind, int, bytes]:
    """Return the kind, owner and name of the tombstone of the record of `change`."""
    kind = TombstoneKind.CHANGE
    if isinstance(change, AcknowledgeSite):
        kind = TombstoneKind.ACKNOWLEDGEMENT
    elif isinstance(change, AttestStopped):
        kind = TombstoneKind.ATTESTATION
    return kind, _get_group(change)[1], change.change_id.encode()


def _list_revisions(record: ChangeRecord) -> list[tuple[str, int]]:
    """Return the document and revision of a schedule's record, if it names one."""
    summary = record.change.schedule if isinstance(record.change, SetLimit) else None
    return [(summary.document, summary.revision)] if summary and summary.document else []


def create_document_tombstones(
    record: ChangeRecord, revisions: Iterable[tuple[str, int]]
) -> list[Tombstone]:
    """Return the tombstones of the documents that the schedule of `record` was read from."""
    kind, direction = TombstoneKind.DOCUMENT, record.change.direction
    end_interval = get_end_interval(record.change)
    return [
        Tombstone(kind, direction, document.encode(), end_interval, record.timestamp, (revision,))
        for document, revision in revisions
    ]


def is_withdrawal(change: LineChange) -> bool:
    """Return whether `change` has the invalid end that records a withdrawn document."""
    return get_end_interval(change) == WITHDRAWAL_END_INTERVAL


def create_withdrawal_tombstones(change: LineChange, timestamp: int) -> list[Tombstone]:
    """Return the tombstone of the document that the summarized, invalid `change` withdraws."""
    if not is_withdrawal(change):
        return []
    record = ChangeRecord(change, timestamp)
    tombstones = create_document_tombstones(record, _list_revisions(record))
    return [each._replace(end_interval=None) for each in tombstones]


class AuditTrail:
    """`records` is keyed by `change_id`, in the order of the versions."""

    def __init__(self) -> None:
        self.records: dict[str, VersionedRecord] = {}
        # The attestations that this replica, as the leader, has found to have no shift left to
        # free. It decides no entry, and saves their repetitions a search.
        self.completed_ids: set[str] = set()
        # Of the removed records, and of the changes that were refused or invalid.
        self.tombstones = Tombstones()
        # By direction, the digests of the IDs that `trim_groups` has removed before cluster version
        # 7, oldest first. Those of schedules are under the direction's complement.
        self.dropped_digests: dict[int, bytes] = {}
        # The same records, in the same order.
        self._groups: dict[tuple[str, int], dict[str, VersionedRecord]] = defaultdict(dict)
        self._listings: dict[tuple[str, int], dict[str, VersionedRecord]] = defaultdict(dict)
        # No record's version has a later timestamp.
        self.max_version_timestamp = 0

    def get_listing(
        self, name: Literal["changes", "acknowledgements", "attestations"], direction: int
    ) -> dict[str, VersionedRecord]:
        """Return the part of `records` that a report of `direction` has under `name`."""
        return self._listings.get((name, direction), {})

    def is_dropped(self, change: LineChange) -> bool:
        """Return whether the record of a change with this ID was removed."""
        kind, owner, name = _identify_record(change)
        digest, keys = compute_digest(name), (change.direction, ~change.direction)
        is_listed = any(digest in self.dropped_digests.get(key, b"") for key in keys)
        return is_listed or bool(self.tombstones.find_values(kind, owner, [name]))

    def find_revisions(self, direction: int, documents: Iterable[str]) -> dict[str, int]:
        """Return the highest revision that `direction` has loaded of `documents`, or else 0."""
        names = {document: document.encode() for document in documents}
        values = self.tombstones.find_values(TombstoneKind.DOCUMENT, direction, names.values())
        revisions = {document: values.get(name, [0])[0] for document, name in names.items()}
        for record in self._groups.get(("schedules", direction), {}).values():
            for document, revision in _list_revisions(record):
                if document in revisions:
                    revisions[document] = max(revisions[document], revision)
        return revisions

    def add_dropped_digests(self, digests_by_direction: dict[int, bytes]) -> None:
        for direction, digests in digests_by_direction.items():
            known = np.frombuffer(self.dropped_digests.get(direction, b""), _DIGEST_DTYPE)
            added = np.frombuffer(digests, _DIGEST_DTYPE, len(digests) // _DIGEST_DTYPE.itemsize)
            merged = np.concatenate([known, added[~np.isin(added, known)]])
            max_count = MAX_DROPPED_SCHEDULE_ID_COUNT if direction < 0 else MAX_DROPPED_ID_COUNT
            self.dropped_digests[direction] = merged[-max_count:].tobytes()

    def count_records(self, change: LineChange) -> int:
        """Return the size of the group of `change`."""
        return len(self._groups.get(_get_group(change), ()))

    def add_records(self, records: Iterable[VersionedRecord]) -> None:
        is_sorted = True
        for record in records:
            change_id = record.change.change_id
            if known := self.records.get(change_id):
                if known.version >= record.version:
                    continue
                self._remove_record(known)
            is_sorted &= next(reversed(self.records.values()), record).version <= record.version
            self.records[change_id] = self._groups[_get_group(record.change)][change_id] = record
            self._listings[_get_listing(record.change)][change_id] = record
            self.max_version_timestamp = max(self.max_version_timestamp, record.version[1])
        if not is_sorted:
            ordered = sorted(self.records.values(), key=attrgetter("version"))
            self.records, self._groups, self._listings = {}, defaultdict(dict), defaultdict(dict)
            self.add_records(ordered)

    def _remove_record(self, record: VersionedRecord) -> None:
        del self.records[record.change.change_id]
        self.completed_ids.discard(record.change.change_id)
        del self._groups[_get_group(record.change)][record.change.change_id]
        del self._listings[_get_listing(record.change)][record.change.change_id]

    def _add_tombstones(self, removed_records: list[VersionedRecord]) -> None:
        tombstones = []
        for record in removed_records:
            identity, end = _identify_record(record.change), get_end_interval(record.change)
            tombstones.append(Tombstone(*identity, end, record.timestamp))
            tombstones += create_document_tombstones(record, _list_revisions(record))
        self.tombstones.merge_tables(encode_tombstones(tombstones))

    def exceeds_count(self, max_count: int, entry_version: int) -> bool:
        return any(
            len(records) > _get_bound(group, max_count, entry_version)
            for group, records in self._groups.items()
        )

    def trim_groups(
        self,
        max_count: int,
        list_effective_ids: Callable[[int], set[str | None]],
        entry_version: int,
    ) -> None:
        """Shrink each group of over `max_count` records to nine tenths of that.

        The newest half stays. Of the others, a direction's effective ones are removed last.
        """
        removed_records = []
        for group in sorted(self._groups):
            bound = _get_bound(group, max_count, entry_version)
            if len(self._groups[group]) <= bound:
                continue
            records = list(self._groups[group].values())
            effective_ids = list_effective_ids(records[0].change.direction)
            candidates = records[: len(records) - (bound + 1) // 2]
            candidates.sort(key=lambda record: record.change.change_id in effective_ids)
            removed_records += candidates[: len(records) - bound + bound // 10]
        for record in removed_records:
            self._remove_record(record)
        if applies_version_7_rules(entry_version):
            self._add_tombstones(removed_records)
            return
        digests: dict[int, bytes] = defaultdict(bytes)
        for change in (record.change for record in removed_records):
            key = ~change.direction if _is_schedule(change) else change.direction
            digests[key] += compute_digest(change.change_id.encode())
        self.add_dropped_digests(digests)

    def drop_ineffective_records(self, floor_interval: int, entry_version: int) -> None:
        """Remove the changes that decide no interval from `floor_interval` on."""
        overridden: set[object] = set()
        removed_records = []
        # The others were made later, and so start later.
        old_records = takewhile(
            lambda each: get_interval(each.timestamp) <= floor_interval, self.records.values()
        )
        for record in reversed(list(old_records)):
            start, end = get_range(record)
            subject = _get_subject(record.change)
            if end <= floor_interval or (subject in overridden and start <= floor_interval):
                self._remove_record(record)
                removed_records.append(record)
            elif start <= floor_interval and end == UNBOUNDED_INTERVAL:
                overridden.add(subject)
        if applies_version_7_rules(entry_version):
            self._add_tombstones(removed_records)
            self.tombstones.drop_ended(floor_interval)
