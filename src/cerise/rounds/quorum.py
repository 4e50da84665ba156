"""Whose endorsements make a round's manifest, or its model, the only one.

The relay chooses the members of a key, and can keep several keys in use. So the quorum follows
from the rosters that the authority has signed. See journal/roster-quorums.md.
"""

from collections.abc import Collection

from cerise.config.version_rules import applies_version_7_rules
from cerise.crypto.keys import compute_endorsement_quorum
from cerise.rounds.signing import MAX_DISHONEST_COUNT, THRESHOLD, Roster


def is_roster_quorum(indexes: Collection[int], roster: Roster, version: int) -> bool:
    """Return whether `indexes` share an honest operator with any other set that passes this test.

    That includes the test under an earlier or later manifest. `indexes` must be a quorum of one
    roster and intersect every quorum of those before it. All but MAX_DISHONEST_COUNT of the members
    always pass, if they are at least THRESHOLD.
    """
    if not applies_version_7_rules(version):
        return True
    rosters = [set(each) for each in (*roster.earlier_rosters, roster.active_indexes)]
    signers = rosters[-1].intersection(indexes)
    for position, members in enumerate(rosters):
        quorum = compute_endorsement_quorum(len(members), THRESHOLD)
        # A manifest from between a member's departure and its return does not wait for it.
        if len(signers.intersection(*rosters[position:])) >= quorum:
            return True
        intersecting_count = len(members) - quorum + MAX_DISHONEST_COUNT + 1
        # Departed members cannot sign, so a removal by the authority lowers the required count.
        available_count = len(members & rosters[-1]) - MAX_DISHONEST_COUNT
        if len(signers & members) < min(intersecting_count, available_count):
            return False
    return False
