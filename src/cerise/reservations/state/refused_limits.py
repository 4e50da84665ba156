"""The changes that were refused or invalid, so that no leader proposes a late copy of one."""

from collections import defaultdict

import msgspec

from cerise.protocol.codes import SINK_COUNTER_BASE
from cerise.protocol.control import AcknowledgeSite, Excess, LineChange
from cerise.reservations.state.audit_trail import get_end_interval
from cerise.reservations.state.limit_rows import identify_change, summarize_change
from cerise.reservations.state.tombstones import Tombstone, TombstoneKind, Tombstones

_MAX_COUNT_PER_DIRECTION = 10_000
# Stands for the excess of a change that was invalid.
INVALID_EXCESS = Excess(-1, 0)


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
        identity = msgspec.structs.replace(identity, reason="")
    return msgspec.msgpack.encode(identity)


def create_refusal_tombstone(change: LineChange, excess: Excess, timestamp: int) -> Tombstone:
    is_invalid = excess == INVALID_EXCESS
    kind = TombstoneKind.INVALID_CHANGE if is_invalid else TombstoneKind.REFUSAL
    values = () if is_invalid else (excess.interval, excess.reserved_kw)
    identity = kind, _get_owner(kind, change), _encode_name(kind, change)
    return Tombstone(*identity, get_end_interval(change), timestamp, values)


def find_refusal_tombstone(tombstones: Tombstones, change: LineChange) -> Excess | None:
    """Return why `change` was refused, or None if it has no such tombstone."""
    for kind in (TombstoneKind.INVALID_CHANGE, TombstoneKind.REFUSAL):
        name = _encode_name(kind, change)
        for values in tombstones.find_values(kind, _get_owner(kind, change), [name]).values():
            return Excess(*values) if values else INVALID_EXCESS
    return None


def _get_group(change: LineChange) -> tuple[int, bool]:
    """Any operator can send acknowledgements, which must not displace the owner's changes."""
    return change.direction, isinstance(change, AcknowledgeSite)


class RefusedLimits:
    """Each direction's latest refusals from before cluster version 7, with the first Excess.

    They decide no entry and are not sent, so replicas that know different ones still agree.
    """

    def __init__(self) -> None:
        self._by_direction: dict[tuple[int, bool], dict[LineChange, Excess]] = defaultdict(dict)

    def add_refusal(self, change: LineChange, excess: Excess) -> None:
        refusals = self._by_direction[_get_group(change)]
        refusals[summarize_change(change)] = excess
        if len(refusals) > _MAX_COUNT_PER_DIRECTION:
            del refusals[next(iter(refusals))]

    def get_excess(self, change: LineChange) -> Excess | None:
        """Return why `change` was refused, or None if it was not."""
        return self._by_direction.get(_get_group(change), {}).get(summarize_change(change))

    def drop_ended(self, floor_interval: int) -> None:
        """Forget the changes that end by `floor_interval`. No ended change is valid."""
        for refusals in self._by_direction.values():
            for change in list(refusals):
                end_interval = get_end_interval(change)
                if end_interval is not None and end_interval <= floor_interval:
                    del refusals[change]

    def list_refusals(self) -> list[tuple[LineChange, Excess]]:
        return [item for refusals in self._by_direction.values() for item in refusals.items()]
