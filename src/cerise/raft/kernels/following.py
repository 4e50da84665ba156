"""A follower appends its leader's entries, and acknowledges them once they are durable."""

from typing import Any

from cerise.native.buffers import copy_bytes, view_record
from cerise.native.frames import has_room, reserve_frame
from cerise.raft.core.messages import MAX_ENTRY_BYTES, Append
from cerise.raft.core.records import RECORD_HEADER_BYTES, RECORD_HEADER_DTYPE, get_record_bytes
from cerise.raft.core.registers import MemberRegisters, RaftArrays
from cerise.raft.core.ring import (
    NO_ROOM,
    LogArrays,
    count_free_slots,
    find_room,
    get_term,
    index_record,
)
from cerise.raft.core.wire import (
    APPEND_DTYPE,
    APPEND_HEADER_BYTES,
    RESPONSE_DTYPE,
    RESPONSE_HEADER_BYTES,
    RESPONSE_KIND,
)
from cerise.raft.kernels.commitment import raise_commit_index
from cerise.raft.kernels.headers import (
    has_valid_header,
    is_from_known_process,
    send_frame,
    write_sender,
)
from cerise.raft.shared import follow_clock, get_saved_time_ms

# Check-quorum needs fewer signs of life than the election timer, so most heartbeats get no answer.
_HEARTBEATS_PER_RESPONSE = 2.5


def receive_append(raft: RaftArrays, data: Any, slot: int) -> bool:
    """Take an Append of the known leader whose entries continue the log and admit nobody.

    Return False, with nothing changed, for any other frame.
    """
    member, log = raft.member, raft.log
    if not has_valid_header(data, APPEND_HEADER_BYTES):
        return False
    message = view_record(data, 0, APPEND_DTYPE)
    records = data[APPEND_HEADER_BYTES:]
    ring_offset = find_room(log, len(records))
    if not (
        member.has_follower_role
        and member.leader_slot == slot
        and is_from_known_process(raft, message, slot)
        and message.previous_index == log.cursors.last_index
        and message.previous_term == get_term(log, log.cursors.last_index)
        and ring_offset != NO_ROOM
        and _has_only_plain_records(records, count_free_slots(log))
    ):
        return False
    raft.contacts[slot].contact_time = member.now
    record_leader_contact(member)
    if accept_append(raft, message, len(records) > 0):
        _append_records(log, records, ring_offset)
        verify_entries(raft, log.cursors.last_index, message.commit_index)
    return True


def record_leader_contact(member: MemberRegisters) -> None:
    member.leader_contact_time = member.now
    member.election_deadline = member.now + member.timeout_seconds


def accept_append(raft: RaftArrays, message: Append, has_records: bool) -> bool:
    """Take the header of an Append, after `record_leader_contact`.

    Return False if the leader has rewound since it was sent.
    """
    member, follower = raft.member, raft.follower
    max_seconds = raft.options.max_election_timeout_seconds
    member.election_deadline += min(message.timeout_extension_ms / 1000, max_seconds)
    if message.generation < follower.generation:
        return False
    if message.read_sequence > follower.read_sequence:
        follower.read_sequence = message.read_sequence
        # With entries, their acknowledgement confirms the read.
        follower.is_response_due |= not has_records
    if message.generation > follower.generation or member.now > follower.next_response_time:
        follower.is_response_due = True
    follower.generation = message.generation
    follower.is_stop_blocked = message.is_fence_pending or not message.has_stop_notice
    follower.is_leader_stalling = message.is_leader_stalling
    member.replicated_index = message.replicated_index
    follow_clock(raft.clock, member.now, message.clock_time_ms, message.clock_step_count)
    return True


def verify_entries(raft: RaftArrays, last_index: int, leader_commit_index: int) -> None:
    """Record that the log equals the leader's up to `last_index`."""
    follower = raft.follower
    follower.has_conflict = False
    follower.verified_index = max(follower.verified_index, last_index)
    raise_commit_index(raft.member, min(leader_commit_index, follower.verified_index))


def get_match_index(raft: RaftArrays) -> int:
    return min(raft.follower.verified_index, raft.log.cursors.durable_index)


def send_response(raft: RaftArrays) -> None:
    """Send one cumulative acknowledgement if there is something to report."""
    member, follower = raft.member, raft.follower
    match_index = get_match_index(raft)
    if not (follower.is_response_due or match_index > follower.reported_index):
        return
    byte_count = RESPONSE_HEADER_BYTES + len(raft.health)
    # After a restart with an older term, this member could accept a deposed leader.
    is_term_durable = member.durable_revision == member.hard_state_revision
    if not (is_term_durable and has_room(raft.frames, byte_count)):
        return
    follower.is_response_due = False
    follower.next_response_time = (
        member.now + _HEARTBEATS_PER_RESPONSE * raft.options.heartbeat_seconds
    )
    follower.reported_index = match_index
    member.has_announced_stop = member.is_stopping

    payload = reserve_frame(raft.frames, byte_count)
    payload[:RESPONSE_HEADER_BYTES] = 0
    response = view_record(payload, 0, RESPONSE_DTYPE)
    write_sender(raft, response)
    response.generation = follower.generation
    response.match_index = match_index
    response.read_sequence = follower.read_sequence
    response.wall_time_ms = member.wall_time_ms
    response.saved_time_ms = get_saved_time_ms(raft.clock, member.now)
    if follower.has_conflict:
        response.has_conflict = True
        response.conflict_index = follower.conflict_index
        response.conflict_term = follower.conflict_term
    response.is_recovering = member.is_recovering
    response.is_eligible = member.is_eligible
    response.is_stopping = member.is_stopping
    response.is_slow = member.is_slow
    copy_bytes(payload, RESPONSE_HEADER_BYTES, raft.health)
    send_frame(raft, follower.leader_slot, RESPONSE_KIND, byte_count)


def _has_only_plain_records(records: Any, max_count: int) -> bool:
    """Whether `records` are at most `max_count` valid ones, without admissions."""
    offset = record_count = 0
    while offset + RECORD_HEADER_BYTES <= len(records):
        header = view_record(records, offset, RECORD_HEADER_DTYPE)
        if min(header.term, header.time_ms) < 0 or header.payload_bytes > MAX_ENTRY_BYTES:
            return False
        if header.admission_count or header.is_unanimous:
            return False
        offset += get_record_bytes(int(header.payload_bytes), 0)
        record_count += 1
    return offset == len(records) and record_count <= max_count


def _append_records(log: LogArrays, records: Any, start_offset: int) -> None:
    final_offset = copy_bytes(log.ring, start_offset, records)
    while start_offset < final_offset:
        header = view_record(log.ring, start_offset, RECORD_HEADER_DTYPE)
        payload_bytes = int(header.payload_bytes)
        end_offset = start_offset + get_record_bytes(payload_bytes, 0)
        index_record(log, header.term, header.time_ms, payload_bytes, start_offset, end_offset)
        start_offset = end_offset
