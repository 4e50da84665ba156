"""In a move, a successor continues its predecessor's incarnation, so it counts without a Rejoin.

To the group that is a pause of one member, provided that:

1. The predecessor sends nothing after it has described its incarnation.
2. The successor's durable log is at least as up to date as the predecessor's whole log was then.
3. Only the successor's process that met the second condition inherits it.
"""

import msgspec
from msgspec.structs import replace

from cerise.raft.core.log import HardState
from cerise.raft.core.messages import DiskState
from cerise.raft.core.state import MemberState


class Incarnation(msgspec.Struct, frozen=True):
    """What a voter has promised, other than its log."""

    incarnation_id: int
    hard_state: HardState
    recovery_term: int
    unfenced_vote_term: int


def describe_incarnation(state: MemberState) -> Incarnation | None:
    """Return None unless the member is an ordinary voter."""
    is_established = state.hard_state.disk_state is DiskState.ESTABLISHED
    if state.is_recovering or state.is_stopping or not is_established:
        return None
    return Incarnation(
        state.incarnation_id, state.hard_state, state.recovery_term, state.unfenced_vote_term
    )


def inherit_incarnation(state: MemberState, incarnation: Incarnation) -> None:
    """Call it on a learner that has just taken the slot."""
    hard_state = incarnation.hard_state
    if hard_state.epoch != state.epoch:
        return
    # As a learner, this process has cast no vote in a later term.
    if state.term > hard_state.term:
        hard_state = replace(hard_state, term=state.term, vote=None)
    state.hard_state, state.incarnation_id = hard_state, incarnation.incarnation_id
    state.is_recovering, state.recovery_term = False, incarnation.recovery_term
    state.unfenced_vote_term = incarnation.unfenced_vote_term
