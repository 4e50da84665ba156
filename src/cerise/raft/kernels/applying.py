"""Chooses the committed entries that a step applies, and passes one to a stage."""

from cerise.native.stages import NEEDS_PYTHON, call_stage
from cerise.raft.core.records import RECORD_HEADER_BYTES
from cerise.raft.core.registers import RaftArrays
from cerise.raft.core.ring import count_bytes, find_range_end, get_slot
from cerise.raft.core.timing import TICK_HEARTBEATS

# One step applies at most about this much, so that a long replay does not starve heartbeats.
MAX_APPLY_BYTES = 48 << 10


def select_committed_entries(raft: RaftArrays) -> None:
    """Set `apply_end_index`."""
    member, step = raft.member, raft.step
    step.apply_end_index = member.applied_index
    if member.applied_index < member.commit_index and step.may_apply and _is_apply_due(raft):
        step.apply_end_index = find_range_end(
            raft.log, member.applied_index + 1, member.commit_index, MAX_APPLY_BYTES
        )
    step.is_applying = step.apply_end_index > member.applied_index
    step.is_full = step.is_applying and (
        count_bytes(raft.log, member.applied_index, step.apply_end_index) >= MAX_APPLY_BYTES
    )


def call_entry_stage(raft: RaftArrays, stage_index: int, log_index: int) -> int:
    """Return the status of the `apply` or `deliver` stage for one entry.

    Raft's own entries, and those that have left the ring, need Python.
    """
    slot = get_slot(raft.log, log_index)
    if log_index < raft.log.cursors.first_cached_index or slot.payload_bytes == 0:
        return NEEDS_PYTHON
    payload_offset = slot.start_offset + RECORD_HEADER_BYTES
    payload = raft.log.ring[payload_offset : payload_offset + slot.payload_bytes]
    return call_stage(raft.stages, stage_index, payload, log_index, slot.time_ms)


def _is_apply_due(raft: RaftArrays) -> bool:
    """Nobody waits for a follower's state, so it applies several entries together.

    The code is then in the processor's caches for all but the first. It waits for the end of its
    write, so that applying does not delay the acknowledgement.
    """
    member, cursors, options = raft.member, raft.log.cursors, raft.options
    if member.is_input_paused and member.has_follower_role and options.entry_interval_seconds > 0:
        due_time = raft.step.next_apply_time
        if cursors.durable_index < cursors.last_index:
            due_time += options.heartbeat_seconds
        if member.now < due_time and (
            count_bytes(raft.log, member.applied_index, cursors.last_index) < MAX_APPLY_BYTES
        ):
            return False
        raft.step.next_apply_time = member.now + TICK_HEARTBEATS * options.heartbeat_seconds
    return True
