"""The limit changes that the log has refused, so that no leader proposes a late copy of one.

They decide no entry, so replicas that know different ones still agree.
"""

from collections import defaultdict

from cerise.protocol.control import Excess, LineChange

_MAX_COUNT_PER_DIRECTION = 10_000


class RefusedLimits:
    """Each direction's latest refused changes, with the first interval that was in excess."""

    def __init__(self) -> None:
        self._by_direction: dict[int, dict[LineChange, Excess]] = defaultdict(dict)

    def add_refusal(self, change: LineChange, excess: Excess) -> None:
        refusals = self._by_direction[change.direction]
        refusals[change] = excess
        if len(refusals) > _MAX_COUNT_PER_DIRECTION:
            del refusals[next(iter(refusals))]

    def get_excess(self, change: LineChange) -> Excess | None:
        """Return why `change` was refused, or None if it was not."""
        return self._by_direction.get(change.direction, {}).get(change)

    def list_refusals(self) -> list[tuple[LineChange, Excess]]:
        return [item for refusals in self._by_direction.values() for item in refusals.items()]
