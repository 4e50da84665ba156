"""Starts log writes, several of which may be pending, and takes their completions in order."""

from cerise.native.stages import OK, call_stage, is_stage_bound
from cerise.raft.core.registers import REAP_STAGE, WRITE_STAGE, RaftArrays
from cerise.raft.core.ring import (
    count_bytes,
    count_pending_writes,
    find_contiguous_end,
    finish_write,
    get_oldest_write,
    get_slot,
    get_term,
    record_write,
)
from cerise.raft.kernels.commitment import advance_commit_index


def start_writes(raft: RaftArrays) -> bool:
    """Hand the unwritten entries to the `write` stage. Return False if Python must write."""
    member, log, cursors = raft.member, raft.log, raft.log.cursors
    while count_pending_writes(log) < raft.step.max_write_count:
        if member.submitted_revision != member.hard_state_revision:
            return False
        previous_index = cursors.submitted_index
        if previous_index == cursors.last_index:
            break
        # The stage repeats the hard state of Python's last write.
        if cursors.submitted_write_count == 0:
            return False
        last_index = find_contiguous_end(log, previous_index + 1, cursors.last_index)
        start_offset = get_slot(log, previous_index + 1).start_offset
        records = log.ring[start_offset : get_slot(log, last_index).end_offset]
        previous_term, record_count = get_term(log, previous_index), last_index - previous_index
        status = call_stage(
            raft.stages, WRITE_STAGE, records, previous_index, previous_term, record_count
        )
        if status < OK:
            return False
        record_write(log, last_index, member.hard_state_revision, member.now)
    return True


def reap_writes(raft: RaftArrays) -> bool:
    """Have the `reap` stage count the finished writes. Return False if Python must."""
    if not is_stage_bound(raft.stages, REAP_STAGE):
        return True
    write_count = call_stage(raft.stages, REAP_STAGE, raft.log.ring[:0])
    if write_count < 0:
        return False
    raft.step.finished_write_count += write_count
    return True


def finish_writes(raft: RaftArrays) -> None:
    """Make the entries and the hard state of the finished writes durable."""
    member, step, log = raft.member, raft.step, raft.log
    if step.finished_write_count == 0:
        return
    if step.finished_write_count > count_pending_writes(log):
        raise RuntimeError("more log writes have finished than were started")
    # Entries that await their commit stay too, unless they are more than a leader has in flight.
    uncommitted_bytes = count_bytes(log, member.commit_index, log.cursors.durable_index)
    extra_bytes = min(max(uncommitted_bytes, 0), raft.options.max_inflight_bytes)
    for _ in range(step.finished_write_count):
        write = get_oldest_write(log)
        step.write_seconds += member.now - write.start_time
        member.durable_revision = write.hard_state_revision
        finish_write(log, raft.options.max_cached_bytes + extra_bytes)
    step.finished_write_count = 0
    step.needs_control |= step.is_unsettled
    if member.has_leader_role:
        advance_commit_index(raft)
