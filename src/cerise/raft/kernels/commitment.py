"""The quorum rule, and what it decides: the commit index and the confirmation of reads."""

from cerise.raft.core.registers import MemberRegisters, RaftArrays


def compute_quorum_value(raft: RaftArrays, own_value: int) -> int:
    """Return the highest value that a majority of the members has reached.

    The caller stores each follower's value in `raft.quorum_values`. Only voters count. During a
    growth, most of the old members must have reached it too.
    """
    member, values = raft.member, raft.quorum_values
    if member.is_sole_voter:
        return own_value
    values[member.slot] = own_value
    for slot in raft.follower_slots:
        if not raft.progress[slot].is_voter:
            values[slot] = 0
    quorum_value = 0
    for candidate in values[: member.member_count]:
        reached_count = old_count = 0
        for slot in range(member.member_count):
            reached_count += values[slot] >= candidate
            old_count += values[slot] >= candidate and slot < member.old_member_count
        if 2 * reached_count > member.member_count and 2 * old_count > member.old_member_count:
            quorum_value = max(quorum_value, candidate)
    return quorum_value


def raise_commit_index(member: MemberRegisters, commit_index: int) -> None:
    if commit_index > member.commit_index:
        member.commit_index = commit_index
        member.has_committed = not member.is_recovering


def advance_commit_index(raft: RaftArrays) -> None:
    """On the leader: call it after each acknowledgement, and after each write of this member."""
    member, leader = raft.member, raft.leader
    own_index = raft.log.cursors.durable_index
    member.replicated_index = own_index
    for slot in raft.follower_slots:
        progress = raft.progress[slot]
        raft.quorum_values[slot] = progress.match_index
        held_index = progress.match_index if progress.is_voter or progress.is_learner else 0
        member.replicated_index = min(member.replicated_index, held_index)
    quorum_index = compute_quorum_value(raft, own_index)
    # Entries of earlier terms commit only together with one of this term.
    if member.commit_index < quorum_index >= leader.first_index:
        raise_commit_index(member, quorum_index)
        if raft.options.entry_interval_seconds == 0:
            leader.next_send_time = 0.0


def get_confirmed_read_sequence(raft: RaftArrays) -> int:
    """Return the latest `read_sequence` after which a majority still followed this leader."""
    for slot in raft.follower_slots:
        raft.quorum_values[slot] = raft.progress[slot].read_sequence
    return compute_quorum_value(raft, raft.leader.read_sequence)
