"""What an application reports about its member, and which member could serve better."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec


class Health(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Followers send it to the leader, which compares it with its own."""

    # Some calls fail or soon will, as with a corrupt file or a failed write of one.
    is_degraded: bool = False
    # The nodes outside the group that a leader may need, and this member has no connection to.
    unreachable_names: frozenset[str] = frozenset()


class Dependency(NamedTuple):
    """A leader needs connections to `min_count` of the nodes in `names`."""

    names: frozenset[str]
    min_count: int = 1


def count_faults(health: Health, dependencies: Sequence[Dependency]) -> tuple[int, bool]:
    """Return the number of unmet dependencies, and `is_degraded`. A lower pair serves better."""
    unmet_count = sum(
        len(names - health.unreachable_names) < min_count for names, min_count in dependencies
    )
    return unmet_count, health.is_degraded


def is_healthier(candidate: Health, leader: Health, dependencies: Sequence[Dependency]) -> bool:
    """Whether a handover to `candidate` is an improvement.

    The next leader may have other `dependencies`. The second comparison is the same on every
    member, so handovers cannot form a cycle.
    """
    return count_faults(candidate, dependencies) < count_faults(leader, dependencies) and (
        (len(candidate.unreachable_names), candidate.is_degraded)
        < (len(leader.unreachable_names), leader.is_degraded)
    )
