"""The changes that were refused or invalid, so that no leader proposes a late copy of one."""

from collections import defaultdict
from itertools import chain, islice

import msgspec
from msgspec.structs import replace

from cerise.protocol.codes import SINK_COUNTER_BASE
from cerise.protocol.control import (
    AcknowledgeSite,
    ChangeRecord,
    Excess,
    LineChange,
    SetClosed,
    SetLimit,
)
from cerise.reservations.state.audit_trail import get_end_interval
from cerise.reservations.state.limit_rows import identify_change, summarize_change
from cerise.reservations.state.tombstones import Tombstone, TombstoneKind, Tombstones

_MAX_COUNT_PER_DIRECTION = 10_000
# Stands for the excess of a change that was invalid.
INVALID_EXCESS = Excess(-1, 0)
# In the order of their precedence.
_KINDS = TombstoneKind.INVALID_CHANGE, TombstoneKind.REFUSAL

Refusal = tuple[LineChange, Excess]
_Key = tuple[TombstoneKind, bytes]


def _get_kind(excess: Excess) -> TombstoneKind:
    return TombstoneKind.INVALID_CHANGE if excess == INVALID_EXCESS else TombstoneKind.REFUSAL


def _get_owner(kind: TombstoneKind, change: LineChange) -> int:
    """Any operator can acknowledge, or name any sink, so those invalid changes share one table."""
    is_shared = isinstance(change, AcknowledgeSite) or change.direction > SINK_COUNTER_BASE
    is_invalid = kind == TombstoneKind.INVALID_CHANGE
    return SINK_COUNTER_BASE if is_shared and is_invalid else change.direction


def _encode_name(kind: TombstoneKind, change: LineChange) -> bytes:
    """Another change may take the same ID, for example the same limit as a curtailment."""
    identity = identify_change(change)
    # Another reason makes the repetition of a recorded change invalid, but not the change itself.
    if kind == TombstoneKind.REFUSAL:
        identity = replace(identity, reason="")
    return msgspec.msgpack.encode(identity)


def _create_key(kind: TombstoneKind, change: LineChange) -> _Key:
    return kind, _encode_name(kind, change)


def create_refusal_tombstone(change: LineChange, excess: Excess, timestamp: int) -> Tombstone:
    kind = _get_kind(excess)
    values = () if excess == INVALID_EXCESS else (excess.interval, excess.reserved_kw)
    identity = kind, _get_owner(kind, change), _encode_name(kind, change)
    return Tombstone(*identity, get_end_interval(change), timestamp, values)


def find_refusal_tombstone(tombstones: Tombstones, change: LineChange) -> Excess | None:
    """Return why `change` was refused, or None if it has no such tombstone."""
    for kind in _KINDS:
        name = _encode_name(kind, change)
        for values in tombstones.find_values(kind, _get_owner(kind, change), [name]).values():
            return Excess(*values) if values else INVALID_EXCESS
    return None


def _get_group(change: LineChange) -> tuple[int, bool]:
    """Any operator can send acknowledgements, which must not displace the owner's changes."""
    return change.direction, isinstance(change, AcknowledgeSite)


def repeats_record(change: LineChange, excess: Excess, record: ChangeRecord | None) -> bool:
    """Return whether the change of a refusal was applied for another token, as 0.5.0 could do."""
    if record is None:
        return False
    known = record.change
    if isinstance(change, SetLimit | SetClosed) and isinstance(known, SetLimit | SetClosed):
        # An invalid change is stored with its range not yet rounded.
        if change.start_offset_ms > 0:
            change = replace(change, start_interval=known.start_interval, start_offset_ms=0)
        if change.has_partial_end:
            change = replace(change, end_interval=known.end_interval, has_partial_end=False)
    return _encode_name(_get_kind(excess), change) == _encode_name(_get_kind(excess), known)


class RefusedLimits:
    """Each direction's latest refusals from before cluster version 7, with the first Excess.

    Replicas may know different ones, so they decide no entry. From version 7, each leader commits
    those that it knows as tombstones.
    """

    def __init__(self) -> None:
        # The inner key is the kind and name of the refusal's tombstone.
        self._by_direction: dict[tuple[int, bool], dict[_Key, Refusal]] = defaultdict(dict)

    def __len__(self) -> int:
        return sum(map(len, self._by_direction.values()))

    def add_refusal(self, change: LineChange, excess: Excess) -> None:
        refusals = self._by_direction[_get_group(change)]
        refusals[_create_key(_get_kind(excess), change)] = summarize_change(change), excess
        if len(refusals) > _MAX_COUNT_PER_DIRECTION:
            del refusals[next(iter(refusals))]

    def remove_refusal(self, change: LineChange, excess: Excess) -> None:
        self._by_direction[_get_group(change)].pop(_create_key(_get_kind(excess), change), None)

    def get_excess(self, change: LineChange, record: ChangeRecord | None) -> Excess | None:
        """Return why `change` was refused, or None if it was not. `record` has its ID."""
        refusals = self._by_direction.get(_get_group(change), {})
        for kind in _KINDS if refusals else ():
            refusal = refusals.get(_create_key(kind, change))
            if refusal and not repeats_record(*refusal, record):
                return refusal[1]
        return None

    def drop_ended(self, floor_interval: int) -> None:
        """Forget the changes that end by `floor_interval`. No ended change is valid."""
        for refusals in self._by_direction.values():
            for key, (change, _) in list(refusals.items()):
                end_interval = get_end_interval(change)
                if end_interval is not None and end_interval <= floor_interval:
                    del refusals[key]

    def list_refusals(self, max_count: int | None = None) -> list[Refusal]:
        groups = (refusals.values() for refusals in self._by_direction.values())
        return list(islice(chain.from_iterable(groups), max_count))
