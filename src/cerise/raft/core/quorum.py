"""Quorum arithmetic and the rules by which a candidate wins."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from cerise.raft.core.log import RaftLog
from cerise.raft.core.messages import DiskState, VoteResponse


@dataclass(frozen=True)
class Victory:
    # The (slot, nonce) pairs that the winner's first entry admits, if it needed recovering voters.
    admitted_nonces: tuple[tuple[int, int], ...] = ()


def compute_majority_value(values: list[int]) -> int:
    """Return the highest value that a majority has reached, given one value for each member."""
    values.sort()
    return values[(len(values) - 1) // 2]


def tally_votes(
    granted_by_slot: Mapping[int, VoteResponse],
    candidate_slot: int,
    member_count: int,
    log: RaftLog,
    vouched_nonces: Collection[int],
) -> Victory | None:
    """Decide an election or a pre-vote. `granted_by_slot` includes the candidate's own vote."""
    votes = granted_by_slot.values()
    recovered_slots = [
        vote.slot
        for vote in votes
        if not vote.is_recovering and log.is_admitted(vote.slot, vote.nonce)
    ]
    if candidate_slot in recovered_slots and 2 * len(recovered_slots) > member_count:
        return Victory()
    nonces = tuple(sorted((vote.slot, vote.nonce) for vote in votes))
    if fenced_slots := {vote.fenced_slot for vote in votes} - {None}:
        # The voter relies on the fence until its own log ends it, so no election may.
        nonces = tuple(item for item in nonces if item[0] not in fenced_slots)
        has_won = len(nonces) == member_count - 1 and candidate_slot not in fenced_slots
        return Victory(nonces) if has_won else None
    established_nonces = [vote.nonce for vote in votes if vote.disk_state is DiskState.ESTABLISHED]
    if len(votes) < member_count:
        established_nonces = [nonce for nonce in established_nonces if nonce in vouched_nonces]
    elif any(vote.disk_state is DiskState.FORCED for vote in votes):
        return Victory(nonces)
    elif log.last_index == 0:
        # Every member has granted its vote to an empty log, so every log is empty.
        established_nonces += [vote.nonce for vote in votes if vote.disk_state is DiskState.NEW]
    return Victory(nonces) if 2 * len(established_nonces) > member_count else None
