"""When a leader appends its application's next entry, and how a `propose` stage fills it."""

from cerise.native.buffers import view_record
from cerise.native.stages import call_stage
from cerise.raft.core.records import RECORD_HEADER_BYTES, RECORD_HEADER_DTYPE, get_record_bytes
from cerise.raft.core.registers import PROPOSE_STAGE, RaftArrays
from cerise.raft.core.ring import (
    NO_ROOM,
    count_bytes,
    count_free_slots,
    count_pending_writes,
    find_room,
    get_slot,
    index_record,
)
from cerise.raft.kernels.sending import has_capacity, schedule_entry
from cerise.raft.shared import PROPOSAL_BUFFER_BYTES, get_clock_time_ms

PROPOSAL_RECORD_BYTES = RECORD_HEADER_BYTES + PROPOSAL_BUFFER_BYTES
# The spacing of entries while committed ones wait to be applied.
_BACKLOG_HEARTBEATS = 0.5
# The least number applied for each of those entries, since one step can outlast the spacing.
_MIN_DRAINED_COUNT = 2


def is_draining_backlog(raft: RaftArrays) -> bool:
    """Whether a leader's step only applies.

    A saturated leader that proposed in every step would keep any backlog for good, since a step
    applies only one large entry (journal/batch-roofline.md).
    """
    member, delay_seconds = raft.member, _BACKLOG_HEARTBEATS * raft.options.heartbeat_seconds
    is_behind = member.is_leader and raft.step.has_backlog
    return is_behind and (
        member.now < raft.leader.entry_time + delay_seconds
        or member.applied_index < raft.leader.entry_applied_index + _MIN_DRAINED_COUNT
    )


def can_propose(raft: RaftArrays) -> bool:
    """Whether the application has asked for an entry, and the log can take it now."""
    member, log, cursors = raft.member, raft.log, raft.log.cursors
    if not member.is_proposal_requested or member.now < raft.step.next_proposal_time:
        return False
    if not (member.has_leader_role and member.is_leader and member.announced_term == member.term):
        return False
    if is_draining_backlog(raft):
        return False
    # A batch stays open until this disk can take its write, or entries commit without this disk.
    if count_pending_writes(log) >= raft.step.max_write_count and (
        member.commit_index < cursors.last_index
        or count_bytes(log, cursors.submitted_index, cursors.last_index)
        >= raft.options.max_inflight_bytes
    ):
        return False
    return has_capacity(raft)


def get_entry_time_ms(raft: RaftArrays) -> int:
    """Return the log time of the next entry."""
    last_time_ms = get_slot(raft.log, raft.log.cursors.last_index).time_ms
    return max(last_time_ms, get_clock_time_ms(raft.clock, raft.member.now))


def propose_entry(raft: RaftArrays) -> bool:
    """Have the `propose` stage fill the next entry in the ring. Return False if Python must."""
    log = raft.log
    start_offset = find_room(log, PROPOSAL_RECORD_BYTES)
    if start_offset == NO_ROOM or count_free_slots(log) == 0:
        return False
    raft.member.is_proposal_requested = False
    time_ms = get_entry_time_ms(raft)
    buffer = log.ring[start_offset + RECORD_HEADER_BYTES : start_offset + PROPOSAL_RECORD_BYTES]
    log_index = log.cursors.last_index + 1
    payload_bytes = call_stage(raft.stages, PROPOSE_STAGE, buffer, log_index, time_ms)
    if payload_bytes < 0:
        return False
    if payload_bytes > len(buffer):
        raise ValueError("the propose stage has returned a size beyond its buffer")
    delay_next_proposal(raft, payload_bytes > 0, raft.options.compiled_entry_interval_seconds)
    if payload_bytes > 0:
        header = view_record(log.ring, start_offset, RECORD_HEADER_DTYPE)
        header.term = raft.member.term
        header.time_ms = time_ms
        header.payload_bytes = payload_bytes
        header.admission_count = header.is_unanimous = 0
        record_bytes = get_record_bytes(payload_bytes, 0)
        buffer[payload_bytes : record_bytes - RECORD_HEADER_BYTES] = 0
        end_offset = start_offset + record_bytes
        index_record(log, raft.member.term, time_ms, payload_bytes, start_offset, end_offset)
        schedule_entry(raft)
    return True


def delay_next_proposal(raft: RaftArrays, has_entry: bool, interval_seconds: float) -> None:
    """After a proposal. An application that has no entry yet and asks again waits too."""
    if has_entry or raft.member.is_proposal_requested:
        raft.step.entry_interval_seconds = interval_seconds
        raft.step.next_proposal_time = raft.member.now + interval_seconds
