"""The changes that were refused or invalid, so that no leader proposes a late copy of one.

They decide no entry, so replicas that know different ones still agree.
"""

from collections import defaultdict

from cerise.protocol.control import AcknowledgeSite, Excess, LineChange
from cerise.reservations.state.limit_rows import summarize_change

_MAX_COUNT_PER_DIRECTION = 10_000
# Stands for the excess of a change that was invalid.
INVALID_EXCESS = Excess(-1, 0)


def _get_group(change: LineChange) -> tuple[int, bool]:
    """Any operator can send acknowledgements, which must not displace the owner's changes."""
    return change.direction, isinstance(change, AcknowledgeSite)


class RefusedLimits:
    """Each direction's latest refused changes, with the first interval that was in excess."""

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

    def list_refusals(self) -> list[tuple[LineChange, Excess]]:
        return [item for refusals in self._by_direction.values() for item in refusals.items()]
