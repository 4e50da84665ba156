"""The rules by which a candidate wins."""

from collections.abc import Mapping
from dataclasses import dataclass

from cerise.raft.core.fencing import may_rely_on_fence
from cerise.raft.core.messages import DiskState, VoteResponse
from cerise.raft.core.state import MemberState


@dataclass(frozen=True)
class ElectionResult:
    # The (slot, incarnation ID) pairs that the winner's first entry admits, if it needed recovering
    # voters.
    admitted_incarnation_ids: tuple[tuple[int, int], ...] = ()
    # The voters that were admitted earlier, if some voter has yet to catch up.
    awaited_incarnation_ids: tuple[int, ...] = ()


def tally_votes(
    state: MemberState, granted_by_slot: Mapping[int, VoteResponse]
) -> ElectionResult | None:
    """Decide an election or a pre-vote. `granted_by_slot` includes the candidate's own vote."""
    votes, log = granted_by_slot.values(), state.log
    candidate_slot, member_count = state.slot, state.member_count
    recovered_slots = [
        vote.slot
        for vote in votes
        if not vote.is_recovering and log.is_admitted(vote.slot, vote.incarnation_id)
    ]
    # Plain Raft, among the members that cannot have forgotten an entry or a vote.
    if candidate_slot in recovered_slots and state.is_quorum(recovered_slots):
        return ElectionResult()
    # The other rules count recovering voters. No majority exists to commit their Rejoin, so the
    # winner's first entry admits them. A voter beside a fence holds every committed entry.
    incarnation_ids = tuple(sorted((vote.slot, vote.incarnation_id) for vote in votes))
    if fenced_slots := {slot for vote in votes for slot in vote.fenced_slots}:
        # The voter relies on the fence until its own log ends it, so no election may.
        incarnation_ids = tuple(item for item in incarnation_ids if item[0] not in fenced_slots)
        has_won = state.is_quorum(dict(incarnation_ids)) and candidate_slot not in fenced_slots
        return ElectionResult(incarnation_ids) if has_won else None
    # An established disk may be an old copy, but at most a minority is. So the candidate has every
    # committed entry if all members vote for it, or a majority that is attested not to be old.
    established_slots = [vote.slot for vote in votes if vote.disk_state is DiskState.ESTABLISHED]
    if len(votes) < member_count:
        if _may_bypass_fence(state, granted_by_slot):
            return None
        established_slots = [
            slot
            for slot in established_slots
            if granted_by_slot[slot].incarnation_id in state.attested_incarnation_ids
        ]
    elif any(vote.disk_state is DiskState.FORCED for vote in votes):
        # A forced recovery has given up the entries that only the lost disks held. Those may
        # include a growth, which only the founder's first entry records again.
        has_all_members = member_count >= state.target_member_count
        return ElectionResult(incarnation_ids) if has_all_members else None
    elif log.last_index == 0:
        # Every member has granted its vote to an empty log, so every log is empty.
        established_slots += [vote.slot for vote in votes if vote.disk_state is DiskState.NEW]
    if not state.is_quorum(established_slots):
        return None
    if not state.is_quorum(recovered_slots):
        return ElectionResult(incarnation_ids)
    # That majority proves the log complete. Admitting it again would mark a cold start.
    return ElectionResult(
        tuple(item for item in incarnation_ids if item[0] not in recovered_slots),
        tuple(granted_by_slot[slot].incarnation_id for slot in recovered_slots),
    )


def _may_bypass_fence(state: MemberState, granted_by_slot: Mapping[int, VoteResponse]) -> bool:
    """Whether an attested member has not voted, and so may go on relying on a fence."""
    voter_ids = {vote.incarnation_id for vote in granted_by_slot.values()}
    return not voter_ids.issuperset(state.attested_incarnation_ids) and any(
        may_rely_on_fence(state, slot) for slot in range(state.member_count)
    )
