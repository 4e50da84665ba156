"""Fences the absent members of a group, so that any one of the others can restart.

A fence is an entry that admits `FENCED_INCARNATION_ID` for a slot. Once those of one member of
three, or of two of five, are committed, every commit needs all other members, including the commit
that readmits a slot. So each of them, unless it has restarted, holds every committed entry, and its
vote alone proves a candidate's log complete.
"""

from cerise.raft.core.messages import FENCED_INCARNATION_ID
from cerise.raft.core.state import MemberState

# A follower hears nothing of a former leader's return, so an old reset proves nothing.
_RESET_LIFETIME_SECONDS = 5.0


def uses_fences(state: MemberState) -> bool:
    return state.old_member_count == state.member_count in (3, 5) and not state.is_learner


def find_fenced_slots(state: MemberState) -> list[int]:
    """Return the fenced slots if their fences prove that this member has every committed entry."""
    log = state.log
    # A winner of the member's last vote may have readmitted a slot without the member's log.
    if state.is_recovering or log.last_term < state.unfenced_vote_term:
        return []
    # The leader may have ended the fence without this member (`absence.py`).
    if state.has_announced_stop:
        return []
    # Commits do not need a learner, although a growth may have ended its recovery.
    if state.is_learner:
        return []
    slots = [slot for slot in state.peer_slots if is_fence_committed(state, slot)]
    # With one of five fenced, a majority does not need any particular one of the other four.
    return slots if len(slots) == state.member_count // 2 else []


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


def has_process_ended(state: MemberState, slot: int) -> bool:
    """Such a member returns recovering, so its fence costs no availability."""
    peer = state.contact_by_slot[slot]
    has_ended = peer.contact_time <= peer.reset_time > state.now - _RESET_LIFETIME_SECONDS
    return has_ended and state.now >= peer.handover_end_time


def get_max_silence_seconds(state: MemberState, is_stop_planned: bool) -> float:
    """Return when to fence a silent member, which then cannot replace another until its Rejoin.

    A machine that loses power resets no connection. Without a fence, a stopping member could not
    rejoin until the silent one returns. But a short silence is probably a stall, after which that
    member must replace the stopped one.
    """
    options = state.options
    if is_stop_planned:
        return min(options.fence_before_stop_seconds, options.fence_after_silence_seconds)
    return options.fence_after_silence_seconds
