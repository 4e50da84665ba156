"""Fences an absent member of a group of three, so that either of the other two can restart.

A fence is an entry that admits `FENCED_INCARNATION_ID` for a slot. Once it is committed, every
commit needs both other members, including the commit that readmits the slot. So either of them,
unless it has restarted, holds every committed entry, and its vote alone proves a candidate's log
complete.
"""

from cerise.raft.core.messages import FENCED_INCARNATION_ID
from cerise.raft.core.state import MemberState

# With five members, a majority does not need any particular one of the other four.
_FENCING_MEMBER_COUNT = 3
# A follower hears nothing of a former leader's return, so an old reset proves nothing.
_RESET_LIFETIME_SECONDS = 5.0


def uses_fences(state: MemberState) -> bool:
    counts = state.member_count, state.old_member_count
    return counts == (_FENCING_MEMBER_COUNT, _FENCING_MEMBER_COUNT) and not state.is_learner


def find_fenced_slot(state: MemberState) -> int | None:
    """Return the fenced slot if its fence proves that this member has every committed entry."""
    log = state.log
    # A winner of the member's last vote may have readmitted the slot without the member's log.
    if state.is_recovering or log.last_term < state.unfenced_vote_term:
        return None
    # The leader may have ended the fence without this member (`absence.py`).
    if state.has_announced_stop:
        return None
    # Commits do not need a learner, although a growth may have ended its recovery.
    if state.is_learner:
        return None
    for slot in state.peer_slots:
        if is_fence_committed(state, slot):
            return slot
    return None


def is_fence_committed(state: MemberState, slot: int) -> bool:
    log = state.log
    return (
        log.is_admitted(slot, FENCED_INCARNATION_ID)
        and log.admission_by_slot[slot].log_index <= state.commit_index
    )


def may_rely_on_fence(state: MemberState, slot: int) -> bool:
    """Whether the log has a fence of `slot` whose end is not known to be committed."""
    log = state.log
    return log.fence_index_by_slot.get(slot, 0) > state.commit_index or (
        (slot, FENCED_INCARNATION_ID) in log.get_position(state.commit_index).incarnation_ids
    )


def is_fence_due(
    state: MemberState, slot: int, silence_seconds: float, is_stop_planned: bool
) -> bool:
    """Whether to fence an absent member, which then cannot replace another until its Rejoin."""
    peer, options = state.contact_by_slot[slot], state.options
    # A process that has ended returns recovering, so its fence costs no availability.
    if peer.contact_time <= peer.reset_time > state.now - _RESET_LIFETIME_SECONDS:
        return True
    # Without a fence, a stopping member could not rejoin until the silent one returns. A shorter
    # silence is probably a stall, after which that member must replace the stopped one.
    if is_stop_planned and silence_seconds >= options.fence_before_stop_seconds:
        return True
    # A machine that loses power resets no connection.
    return silence_seconds >= options.fence_after_silence_seconds
