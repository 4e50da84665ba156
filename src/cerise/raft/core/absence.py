"""Elections that count a recovering voter, because an absent member prevents a unanimous one."""

from collections.abc import Mapping

from cerise.raft.core.messages import FENCED_INCARNATION_ID, DiskState, VoteResponse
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
    """Readmit a fenced member in place of one that has stopped, and relies on no fence."""
    fenced_slots, stopping_member = granted_by_slot[state.slot].fenced_slots, state.stopping_member
    if stopping_member is None or not state.log.is_admitted(*stopping_member):
        return None
    votes = [vote for vote in granted_by_slot.values() if vote.slot not in fenced_slots]
    # Until the fenced member has caught up, neither it nor the fence lets the stopped one rejoin.
    replacements = [
        vote
        for vote in granted_by_slot.values()
        if vote.slot in fenced_slots
        and vote.last_index >= state.log.base.log_index
        and vote.disk_state is DiskState.ESTABLISHED
    ]
    incarnation_id_by_slot = {vote.slot: vote.incarnation_id for vote in votes + replacements[:1]}
    # Of five, another voter relies on the fences until it has the first entry. So commits must
    # still need that voter, and so must this election, or that voter could win the same term.
    if len(fenced_slots) > 1:
        incarnation_id_by_slot[stopping_member[0]] = FENCED_INCARNATION_ID
    slots = [slot for slot, each in incarnation_id_by_slot.items() if each != FENCED_INCARNATION_ID]
    if not (replacements and state.is_quorum(slots)):
        return None
    return ElectionResult(tuple(sorted(incarnation_id_by_slot.items())))
