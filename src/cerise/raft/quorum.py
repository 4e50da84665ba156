"""Quorum arithmetic and the rules by which a candidate wins."""

import enum
from collections.abc import Mapping

from cerise.raft.log import RaftLog
from cerise.raft.messages import DiskState, VoteResponse


class Victory(enum.Enum):
    MAJORITY = enum.auto()
    UNANIMOUS = enum.auto()


def compute_majority_value(values: list[int]) -> int:
    """Return the highest value that a majority has reached, given one value for each member."""
    values.sort()
    return values[(len(values) - 1) // 2]


def tally_votes(
    granted_by_slot: Mapping[int, VoteResponse],
    candidate_slot: int,
    member_count: int,
    log: RaftLog,
) -> Victory | None:
    """Decide an election or a pre-vote. `granted_by_slot` includes the candidate's own vote."""
    votes = granted_by_slot.values()
    if not granted_by_slot[candidate_slot].is_recovering:
        recovered_count = sum(
            not vote.is_recovering
            and (vote.slot == candidate_slot or log.is_admitted(vote.slot, vote.nonce))
            for vote in votes
        )
        if 2 * recovered_count > member_count:
            return Victory.MAJORITY
    if len(votes) == member_count:
        disk_states = [vote.disk_state for vote in votes]
        if DiskState.FORCED in disk_states:
            return Victory.UNANIMOUS
        if 2 * disk_states.count(DiskState.ESTABLISHED) > member_count:
            return Victory.UNANIMOUS
    return None
