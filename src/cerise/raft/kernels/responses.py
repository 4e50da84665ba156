"""A leader takes its followers' acknowledgements."""

from typing import Any

from cerise.native.buffers import compute_crc32, view_record
from cerise.raft.core.messages import AppendResponse
from cerise.raft.core.registers import ProgressRegisters, RaftArrays
from cerise.raft.core.ring import get_slot
from cerise.raft.core.wire import RESPONSE_DTYPE, RESPONSE_HEADER_BYTES
from cerise.raft.kernels.commitment import advance_commit_index
from cerise.raft.kernels.headers import has_valid_header, is_from_known_process
from cerise.raft.shared import record_wall_time


def receive_response(raft: RaftArrays, data: Any, slot: int) -> bool:
    """Take a voter's or learner's AppendResponse with no conflict, planned stop or new health.

    Return False, with nothing changed, for any other frame.
    """
    if not (raft.member.has_leader_role and has_valid_header(data, RESPONSE_HEADER_BYTES)):
        return False
    message = view_record(data, 0, RESPONSE_DTYPE)
    if not is_from_known_process(raft, message, slot):
        return False
    progress = raft.progress[slot]
    if not (
        (progress.is_voter or progress.is_learner)
        and message.incarnation_id == progress.incarnation_id
        and not message.has_conflict
        and message.is_stopping == progress.is_stopping
        and compute_crc32(data[RESPONSE_HEADER_BYTES:], 0) == progress.health_checksum
    ):
        return False
    raft.contacts[slot].contact_time = raft.member.now
    record_response(raft, progress, message)
    finish_probe(raft, progress, message.generation)
    return True


def record_response(raft: RaftArrays, progress: ProgressRegisters, message: AppendResponse) -> None:
    """Take a response of the follower's current incarnation, and commit what it completes."""
    now, last_index = raft.member.now, raft.log.cursors.last_index
    # An ordinary acknowledgement unblocks nothing, since every entry has been sent.
    if progress.is_catching_up or not (progress.is_delayed or progress.next_index > last_index):
        raft.leader.next_send_time = 0.0
    progress.contact_time = now
    progress.is_recovering = message.is_recovering
    progress.is_eligible = message.is_eligible
    progress.is_slow = message.is_slow
    if not progress.is_learner:
        sample = raft.wall_samples[progress.slot]
        record_wall_time(raft.clock, sample, now, message.wall_time_ms, message.saved_time_ms)
    progress.read_sequence = max(progress.read_sequence, message.read_sequence)
    if progress.match_index < message.match_index <= last_index:
        # The first follower to acknowledge an entry gets the next one at once.
        is_first = message.match_index > raft.progress[raft.follower_slots[0]].match_index
        if is_first and not progress.is_learner:
            _move_to_front(raft.follower_slots, progress.slot)
        progress.match_index = message.match_index
        progress.match_time = now
        progress.next_index = max(progress.next_index, message.match_index + 1)
        _release_window(raft, progress)
    advance_commit_index(raft)


def finish_probe(raft: RaftArrays, progress: ProgressRegisters, generation: int) -> None:
    """After a response without a conflict: resume sending entries, unless a snapshot must come."""
    has_base = progress.match_index >= raft.log.cursors.base_index
    if generation == progress.generation and (has_base or not progress.needs_snapshot):
        progress.is_probing = progress.needs_snapshot = False


def _release_window(raft: RaftArrays, progress: ProgressRegisters) -> None:
    if progress.match_index >= raft.log.cursors.base_index:
        total_bytes = get_slot(raft.log, progress.match_index).total_bytes
        released_bytes = max(total_bytes - progress.inflight_start_bytes, 0)
        progress.inflight_start_bytes += released_bytes
        progress.inflight_bytes = max(progress.inflight_bytes - released_bytes, 0)


def _move_to_front(slots: Any, slot: int) -> None:
    moved_slot = slot
    for rank in range(len(slots)):
        slots[rank], moved_slot = moved_slot, slots[rank]
        if moved_slot == slot:
            return
