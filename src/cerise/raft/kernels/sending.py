"""A leader sends entries and heartbeats to each follower, within that follower's window."""

import math
from typing import Any

from cerise.config.raft import STANDBY_SLOT
from cerise.native.buffers import copy_bytes, view_record
from cerise.native.frames import has_room, reserve_frame
from cerise.raft.core.registers import ProgressRegisters, RaftArrays
from cerise.raft.core.ring import (
    count_bytes,
    find_contiguous_end,
    find_range_end,
    get_slot,
    get_term,
)
from cerise.raft.core.wire import APPEND_DTYPE, APPEND_HEADER_BYTES, APPEND_KIND
from cerise.raft.kernels.commitment import get_confirmed_read_sequence
from cerise.raft.kernels.headers import send_frame, write_sender
from cerise.raft.shared import get_clock_time_ms

# An idle follower answers every third heartbeat. It is live until it has missed this many.
MAX_MISSED_HEARTBEAT_COUNT = 8
# Whatever its window, a follower may catch up this many times as fast as the log grows.
_CATCH_UP_RATE_FACTOR = 2


def schedule_entry(raft: RaftArrays) -> None:
    """After an append: have the followers beyond a majority write several entries at once."""
    member, log = raft.member, raft.log
    previous_index = log.cursors.last_index - 1
    raft.leader.entry_time, raft.leader.entry_applied_index = member.now, member.applied_index
    raft.leader.next_send_time = 0.0
    # While commits are slower than entries, every follower may be the one that completes them.
    may_delay = (
        get_slot(log, previous_index + 1).payload_bytes > 0
        and member.commit_index == log.cursors.durable_index == previous_index
    )
    min_send_time = member.now + raft.step.entry_interval_seconds - raft.options.heartbeat_seconds
    for rank in range(len(raft.follower_slots)):
        progress = raft.progress[raft.follower_slots[rank]]
        may_delay = may_delay and progress.is_voter and not progress.is_catching_up
        if progress.is_learner:
            progress.is_delayed = not progress.is_catching_up
        else:
            is_spare = may_delay and rank >= member.member_count // 2
            progress.is_delayed = is_spare and progress.send_time > min_send_time
        if progress.is_catching_up and not progress.is_probing:
            entry_bytes = count_bytes(log, previous_index, previous_index + 1)
            progress.credit_bytes += _CATCH_UP_RATE_FACTOR * entry_bytes


def rewind_follower(progress: ProgressRegisters, next_index: int) -> None:
    """Abandon what is in flight and probe at `next_index`."""
    progress.next_index = next_index
    progress.generation += 1
    progress.is_probing = progress.is_catching_up = True
    progress.needs_snapshot = False
    progress.inflight_bytes = progress.credit_bytes = 0


def send_appends(raft: RaftArrays) -> None:
    """Send new entries and due heartbeats. Call it from `next_send_time` on."""
    now, leader = raft.member.now, raft.leader
    deadline = now + raft.options.heartbeat_seconds
    if leader.read_deadline < math.inf:
        if get_confirmed_read_sequence(raft) == leader.read_sequence:
            leader.read_deadline = math.inf
        elif now < leader.read_deadline:
            deadline = min(deadline, leader.read_deadline)
    for slot in raft.follower_slots:
        deadline = min(deadline, _serve_follower(raft, raft.progress[slot]))
    leader.next_send_time = deadline


def send_append(
    raft: RaftArrays, progress: ProgressRegisters, records: Any, last_index: int
) -> bool:
    """Send `records`, which are the follower's next entries up to `last_index`, or none.

    Return False if the frame queue is full.
    """
    member, leader, log = raft.member, raft.leader, raft.log
    byte_count = APPEND_HEADER_BYTES + len(records)
    if not has_room(raft.frames, byte_count):
        return False
    previous_index = progress.next_index - 1
    payload = reserve_frame(raft.frames, byte_count)
    payload[:APPEND_HEADER_BYTES] = 0
    message = view_record(payload, 0, APPEND_DTYPE)
    write_sender(raft, message)
    message.generation = progress.generation
    message.previous_index = previous_index
    message.previous_term = max(get_term(log, previous_index), 0)
    message.commit_index = member.commit_index
    message.read_sequence = leader.read_sequence
    message.replicated_index = member.replicated_index
    message.clock_time_ms = get_clock_time_ms(raft.clock, member.now)
    message.clock_step_count = raft.clock.step_count
    message.timeout_extension_ms = leader.timeout_extension_ms
    message.is_fence_pending = leader.is_fence_pending
    message.is_leader_stalling = leader.is_stalling
    message.has_stop_notice = progress.is_stopping
    copy_bytes(payload, APPEND_HEADER_BYTES, records)
    send_frame(raft, progress.slot, APPEND_KIND, byte_count)

    progress.send_time = member.now
    progress.sent_commit_index = member.commit_index
    progress.sent_read_sequence = leader.read_sequence
    if last_index > previous_index:
        if progress.inflight_bytes == 0:
            progress.inflight_start_bytes = get_slot(log, previous_index).total_bytes
        entry_bytes = count_bytes(log, previous_index, last_index)
        progress.next_index = last_index + 1
        progress.inflight_bytes += entry_bytes
        progress.credit_bytes = max(0, progress.credit_bytes - entry_bytes)
    return True


def has_capacity(raft: RaftArrays) -> bool:
    """Whether every entry so far is on its way to a majority, so that another can follow."""
    last_index = raft.log.cursors.last_index
    current_count = 1
    for slot in raft.follower_slots:
        progress = raft.progress[slot]
        if progress.next_index > last_index and progress.is_voter and not progress.is_probing:
            current_count += 1
    has_quorum = raft.member.is_sole_voter or 2 * current_count > raft.member.member_count
    return has_quorum and not raft.leader.is_resigning


def get_window_bytes(raft: RaftArrays, progress: ProgressRegisters) -> int:
    """Return the size at which the follower's next message ends, or 0 if it may get no entries."""
    options = raft.options
    if progress.is_probing or progress.inflight_bytes >= options.max_inflight_bytes:
        return 0
    if not _is_throttled(raft, progress):
        return options.max_message_bytes
    if progress.inflight_bytes > 0 and progress.credit_bytes < options.catch_up_window_bytes:
        return 0
    return min(options.max_message_bytes, max(options.catch_up_window_bytes, progress.credit_bytes))


def is_live(raft: RaftArrays, progress: ProgressRegisters) -> bool:
    silence_seconds = raft.member.now - progress.contact_time
    return silence_seconds < MAX_MISSED_HEARTBEAT_COUNT * raft.options.heartbeat_seconds


def _serve_follower(raft: RaftArrays, progress: ProgressRegisters) -> float:
    """Send what is due to one follower, and return when more will be."""
    now, log, cursors = raft.member.now, raft.log, raft.log.cursors
    if progress.is_delayed:
        due_time = _get_due_time(raft, progress)
        if now < due_time:
            return due_time
        progress.is_delayed = False
    if progress.next_index <= cursors.base_index:
        rewind_follower(progress, cursors.base_index + 1)
        progress.needs_snapshot = True
    while True:
        last_index = _select_entries(raft, progress)
        if last_index >= progress.next_index:
            start_offset = get_slot(log, progress.next_index).start_offset
            end_offset = get_slot(log, last_index).end_offset
        elif _is_heartbeat_due(raft, progress):
            start_offset = end_offset = 0
        else:
            break
        if not send_append(raft, progress, log.ring[start_offset:end_offset], last_index):
            # The queue is empty again in the next step.
            return now
    # Python reads entries that have left the ring.
    if progress.next_index < cursors.first_cached_index and get_window_bytes(raft, progress) > 0:
        raft.step.has_effects = True
    if progress.next_index > cursors.last_index and not progress.is_probing:
        progress.is_catching_up = False
    return _get_heartbeat_time(raft, progress)


def _get_heartbeat_time(raft: RaftArrays, progress: ProgressRegisters) -> float:
    if progress.slot == STANDBY_SLOT:
        return progress.send_time + raft.options.standby_heartbeat_seconds
    return progress.send_time + raft.options.heartbeat_seconds


def _select_entries(raft: RaftArrays, progress: ProgressRegisters) -> int:
    """Return the last cached entry of the follower's next message, or `next_index - 1`."""
    log, first_index = raft.log, progress.next_index
    if not log.cursors.first_cached_index <= first_index <= log.cursors.last_index:
        return first_index - 1
    window_bytes = get_window_bytes(raft, progress)
    if window_bytes == 0:
        return first_index - 1
    last_index = find_range_end(log, first_index, log.cursors.last_index, window_bytes)
    return find_contiguous_end(log, first_index, last_index)


def _is_heartbeat_due(raft: RaftArrays, progress: ProgressRegisters) -> bool:
    return (
        raft.member.now >= _get_heartbeat_time(raft, progress)
        or _is_read_due(raft, progress)
        # Where entries follow each other closely, the next one carries the commit index.
        or (
            progress.sent_commit_index < raft.member.commit_index
            and raft.options.entry_interval_seconds == 0
            and not progress.is_probing
        )
    )


def _is_read_due(raft: RaftArrays, progress: ProgressRegisters) -> bool:
    is_unsent = progress.sent_read_sequence < raft.leader.read_sequence
    return is_unsent and raft.member.now >= raft.leader.read_deadline and not progress.is_learner


def _get_due_time(raft: RaftArrays, progress: ProgressRegisters) -> float:
    """Return when a delayed follower gets its entries: soon, unless they commit without it."""
    heartbeat_time = _get_heartbeat_time(raft, progress)
    if progress.is_learner:
        return heartbeat_time
    if _is_read_due(raft, progress) or raft.leader.is_resigning:
        return raft.member.now
    if raft.member.commit_index == raft.log.cursors.last_index:
        return heartbeat_time
    return min(heartbeat_time, raft.leader.entry_time + raft.step.entry_interval_seconds)


def _is_throttled(raft: RaftArrays, progress: ProgressRegisters) -> bool:
    """Whether the follower is catching up while a majority commits without it."""
    if not progress.is_catching_up:
        return False
    current_count = 0
    for slot in raft.follower_slots:
        other = raft.progress[slot]
        if other.is_voter and not other.is_catching_up and is_live(raft, other):
            current_count += 1
    return raft.member.is_sole_voter or current_count >= raft.member.member_count // 2
