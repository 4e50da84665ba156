"""The rules by which a candidate wins."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from cerise.raft.core.log import RaftLog
from cerise.raft.core.messages import DiskState, VoteResponse


@dataclass(frozen=True)
class ElectionResult:
    # The (slot, incarnation ID) pairs that the winner's first entry admits, if it needed recovering
    # voters.
    admitted_incarnation_ids: tuple[tuple[int, int], ...] = ()
    # The voters that were admitted earlier, if some voter has yet to catch up.
    awaited_incarnation_ids: tuple[int, ...] = ()


def tally_votes(
    granted_by_slot: Mapping[int, VoteResponse],
    candidate_slot: int,
    member_count: int,
    log: RaftLog,
    attested_incarnation_ids: Collection[int],
) -> ElectionResult | None:
    """Decide an election or a pre-vote. `granted_by_slot` includes the candidate's own vote."""
    votes = granted_by_slot.values()
    recovered_slots = [
        vote.slot
        for vote in votes
        if not vote.is_recovering and log.is_admitted(vote.slot, vote.incarnation_id)
    ]
    # Plain Raft, among the members that cannot have forgotten an entry or a vote.
    if candidate_slot in recovered_slots and 2 * len(recovered_slots) > member_count:
        return ElectionResult()
    # The other rules count recovering voters. No majority exists to commit their Rejoin, so the
    # winner's first entry admits them. A voter beside a fence holds every committed entry.
    incarnation_ids = tuple(sorted((vote.slot, vote.incarnation_id) for vote in votes))
    if fenced_slots := {vote.fenced_slot for vote in votes} - {None}:
        # The voter relies on the fence until its own log ends it, so no election may.
        incarnation_ids = tuple(item for item in incarnation_ids if item[0] not in fenced_slots)
        has_won = len(incarnation_ids) == member_count - 1 and candidate_slot not in fenced_slots
        return ElectionResult(incarnation_ids) if has_won else None
    # An established disk may be an old copy, but at most a minority is. So the candidate has every
    # committed entry if all members vote for it, or a majority that is attested not to be old.
    established_incarnation_ids = [
        vote.incarnation_id for vote in votes if vote.disk_state is DiskState.ESTABLISHED
    ]
    if len(votes) < member_count:
        established_incarnation_ids = [
            incarnation_id
            for incarnation_id in established_incarnation_ids
            if incarnation_id in attested_incarnation_ids
        ]
    elif any(vote.disk_state is DiskState.FORCED for vote in votes):
        # A forced recovery has given up the entries that only the lost disks held.
        return ElectionResult(incarnation_ids)
    elif log.last_index == 0:
        # Every member has granted its vote to an empty log, so every log is empty.
        established_incarnation_ids += [
            vote.incarnation_id for vote in votes if vote.disk_state is DiskState.NEW
        ]
    if 2 * len(established_incarnation_ids) <= member_count:
        return None
    if 2 * len(recovered_slots) <= member_count:
        return ElectionResult(incarnation_ids)
    # That majority proves the log complete. Admitting it again would mark a cold start.
    return ElectionResult(
        tuple(item for item in incarnation_ids if item[0] not in recovered_slots),
        tuple(granted_by_slot[slot].incarnation_id for slot in recovered_slots),
    )
