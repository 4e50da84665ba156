"""What remains of a line change without a record, so that no repetition of it is applied.

Tombstones exist from cluster version 7. Like steps, they can be merged in any order.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from cerise.protocol.codes import INTERVAL_SECONDS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records

# A table keeps at least this many rows. It is trimmed once it has an eighth more.
MAX_TOMBSTONE_COUNT = 2**17
_MAX_FIELD_VALUE = 2**32 - 1


class TombstoneKind(IntEnum):
    """Each kind has its own tables, so that it displaces no other."""

    # The IDs of records that have left the audit trail.
    CHANGE = 0
    ACKNOWLEDGEMENT = 1
    ATTESTATION = 2
    # The value is the highest revision.
    DOCUMENT = 3
    # The values are the fields of the first Excess.
    REFUSAL = 4
    INVALID_CHANGE = 5


_VALUE_COUNTS = {TombstoneKind.DOCUMENT: 1, TombstoneKind.REFUSAL: 2}
# `seconds` is the Unix time of the end or, in a table without ends, of the change.
_DTYPES = {
    kind: np.dtype(
        [("digest", "<u8"), ("seconds", "<u4"), ("values", "<u4", (_VALUE_COUNTS.get(kind, 0),))]
    )
    for kind in TombstoneKind
}

# (kind, owner, whether its rows have an end). The owner is a counter or an operator.
_TableKey = tuple[TombstoneKind, int, bool]
# With its rows.
TombstoneTable = tuple[_TableKey, bytes]


class Tombstone(NamedTuple):
    """It is kept until `end_interval` has left the retention, or for ever if that is None."""

    kind: TombstoneKind
    owner: int
    name: bytes
    end_interval: int | None
    timestamp: int
    values: tuple[int, ...] = ()


def compute_digest(name: bytes) -> bytes:
    return hashlib.blake2b(name, digest_size=8).digest()


def _encode_field(value: int) -> bytes:
    return min(max(value, 0), _MAX_FIELD_VALUE).to_bytes(4, "little")


def encode_tombstones(tombstones: Iterable[Tombstone]) -> list[TombstoneTable]:
    parts_by_key: dict[_TableKey, list[bytes]] = defaultdict(list)
    for kind, owner, name, end_interval, timestamp, values in tombstones:
        seconds = (timestamp >> TIMESTAMP_COUNTER_BITS) // 1000
        if end_interval is not None:
            seconds = end_interval * INTERVAL_SECONDS
        parts = parts_by_key[kind, owner, end_interval is not None]
        parts += compute_digest(name), _encode_field(seconds), *map(_encode_field, values)
    return [(key, b"".join(parts)) for key, parts in sorted(parts_by_key.items())]


def _view_rows(kind: TombstoneKind, data: bytes) -> Records:
    return np.frombuffer(data, _DTYPES[kind], len(data) // _DTYPES[kind].itemsize)


def _merge_rows(known: Records, added: Records) -> Records:
    """Return the union of sorted `known` and `added`, with the highest fields of each digest."""
    digests, first_indexes = np.unique(added["digest"], return_index=True)
    indexes = np.searchsorted(known["digest"], digests)
    is_new = indexes == len(known)
    is_new[~is_new] = known["digest"][indexes[~is_new]] != digests[~is_new]
    # Without fields, the rows are copied several times faster.
    raw_dtype, new_rows = f"V{known.itemsize}", added.take(first_indexes[is_new])
    merged = np.insert(known.view(raw_dtype), indexes[is_new], new_rows.view(raw_dtype))
    rows: Records = merged.view(known.dtype)
    indexes = np.searchsorted(rows["digest"], added["digest"])
    for name in ("seconds", "values"):
        np.maximum.at(rows[name], indexes, added[name])
    return rows


def _trim_rows(rows: Records) -> Records:
    """Return the MAX_TOMBSTONE_COUNT `rows` with the latest `seconds`."""
    # With the index as a tiebreaker, the result does not depend on NumPy's algorithm.
    ranks = rows["seconds"].astype(np.uint64) << np.uint64(32) | np.arange(len(rows), dtype="u8")
    min_rank = np.partition(ranks, -MAX_TOMBSTONE_COUNT)[-MAX_TOMBSTONE_COUNT]
    return rows.compress(ranks >= min_rank)


class Tombstones:
    """The tables are sorted by digest. They are immutable bytes, so a snapshot shares them."""

    def __init__(self) -> None:
        self._tables: dict[_TableKey, bytes] = {}

    def find_values(
        self, kind: TombstoneKind, owner: int, names: Iterable[bytes]
    ) -> dict[bytes, list[int]]:
        """Return the highest values of those `names` that have a tombstone."""
        names = list(names)
        digests = np.frombuffer(b"".join(map(compute_digest, names)), "<u8")
        values_by_name: dict[bytes, list[int]] = {}
        for has_end in (False, True):
            if data := self._tables.get((kind, owner, has_end)):
                rows = _view_rows(kind, data)
                rows = rows.take(np.searchsorted(rows["digest"], digests), mode="clip")
                for index in np.flatnonzero(rows["digest"] == digests).tolist():
                    values = rows["values"][index].tolist()
                    values_by_name[names[index]] = max(values, values_by_name.get(names[index], []))
        return values_by_name

    def merge_tables(self, tables: Iterable[TombstoneTable]) -> None:
        for key, data in tables:
            known = _view_rows(key[0], self._tables.get(key, b""))
            rows = _merge_rows(known, _view_rows(key[0], data))
            is_full = len(rows) > MAX_TOMBSTONE_COUNT + MAX_TOMBSTONE_COUNT // 8
            self._tables[key] = (_trim_rows(rows) if is_full else rows).tobytes()

    def list_tables(self) -> list[TombstoneTable]:
        return sorted(item for item in self._tables.items() if item[1])

    def drop_ended(self, floor_interval: int) -> None:
        """Forget the tombstones that end by `floor_interval`. No ended change is valid."""
        for key, data in list(self._tables.items()):
            if key[2]:
                rows = _view_rows(key[0], data)
                is_kept = rows["seconds"] > floor_interval * INTERVAL_SECONDS
                if not is_kept.all():
                    self._tables[key] = rows.compress(is_kept).tobytes()
                if not is_kept.any():
                    del self._tables[key]
