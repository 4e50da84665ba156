"""What a running standby could start a new epoch from."""

from cerise.raft.member.member import RaftMember
from cerise.reservations.node.log_copies import LogCopy
from cerise.reservations.node.replica import Replica
from cerise.reservations.state.entry_codec import decode_commit_record


def find_commit_index(raft: RaftMember) -> int:
    """After a restart without a leader, only the last payload shows more than the snapshot."""
    log, commit_index = raft.state.log, raft.state.commit_index
    for log_index in range(log.last_index, max(log.first_cached_index - 1, commit_index), -1):
        if payload := log.read_records(log_index, log_index)[0].payload:
            record = decode_commit_record(payload)
            return max(commit_index, record.commit_index if record else 0)
    return commit_index


def describe_standby_log(replica: Replica) -> LogCopy:
    """It reads no file, since the standby checks its files while it runs."""
    raft = replica.raft
    end, problem = raft.state.log.get_position(find_commit_index(raft)), None
    if end.log_index == 0:
        problem = "it is empty"
    elif not raft.has_complete_state or replica.has_corrupt_files:
        problem = "a sealed file is corrupt"
    elif raft.get_clock_state() == "ahead":
        problem = "its log time is ahead of the clock"
    return LogCopy(
        "raft", raft.epoch, end.log_index, end.time_ms, raft.state.is_sole_voter, problem
    )
