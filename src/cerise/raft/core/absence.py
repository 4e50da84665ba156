"""Elections that count a recovering voter, because an absent member prevents a unanimous one."""

from collections.abc import Mapping

from cerise.raft.core.messages import DiskState, VoteResponse
from cerise.raft.core.quorum import ElectionResult
from cerise.raft.core.state import MemberState


def tally_votes_during_absence(
    state: MemberState, granted_by_slot: Mapping[int, VoteResponse]
) -> ElectionResult | None:
    """Decide an election or a pre-vote that `tally_votes` has not."""
    # A unanimous election admits every restarted member, and so need not wait for a download.
    absent_slots = [
        x for x in state.peer_slots if x not in granted_by_slot and _is_absent(state, x)
    ]
    if not absent_slots or state.is_recovering:
        return None
    if not state.log.is_admitted(state.slot, state.incarnation_id):
        return None
    return _count_committed_rejoins(state, granted_by_slot) or _end_fence(state, granted_by_slot)


def _is_absent(state: MemberState, slot: int) -> bool:
    peer = state.contact_by_slot[slot]
    silence_seconds = state.options.get_absence_seconds(state.detector.get_timeout_seconds())
    return peer.contact_time <= max(peer.reset_time, state.now - silence_seconds)


def _count_committed_rejoins(
    state: MemberState, granted_by_slot: Mapping[int, VoteResponse]
) -> ElectionResult | None:
    """A log with a voter's committed Rejoin has every entry that the voter may have forgotten."""
    log = state.log
    incarnation_id_by_slot = {
        vote.slot: vote.incarnation_id
        for vote in granted_by_slot.values()
        if log.is_admitted(vote.slot, vote.incarnation_id)
        and (
            not vote.is_recovering
            or log.admission_by_slot[vote.slot].log_index <= state.commit_index
        )
    }
    if state.is_quorum(incarnation_id_by_slot):
        return ElectionResult(awaited_incarnation_ids=tuple(incarnation_id_by_slot.values()))
    return None


def _end_fence(
    state: MemberState, granted_by_slot: Mapping[int, VoteResponse]
) -> ElectionResult | None:
    """Readmit the fenced member if the only other one that could rely on the fence has stopped."""
    fenced_slot, stopping_member = granted_by_slot[state.slot].fenced_slot, state.stopping_member
    if fenced_slot is None or fenced_slot not in granted_by_slot or stopping_member is None:
        return None
    if not state.log.is_admitted(*stopping_member):
        return None
    # Until the fenced member has caught up, neither it nor the fence lets the stopped one rejoin.
    fenced_vote = granted_by_slot[fenced_slot]
    needs_snapshot = fenced_vote.last_index < state.log.base.log_index
    if needs_snapshot or fenced_vote.disk_state is not DiskState.ESTABLISHED:
        return None
    votes = granted_by_slot.values()
    return ElectionResult(tuple(sorted((vote.slot, vote.incarnation_id) for vote in votes)))
