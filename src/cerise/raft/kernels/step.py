"""The step: a member reads, proposes, sends, writes and applies what its inputs so far permit.

A phase that kernels cannot finish is returned to Python (`driver/loop.py`), which performs it and
then continues the step. Without bound stages, that is how a Python application is called.
"""

import math

from cerise.native.stages import OK, call_stage, is_stage_bound
from cerise.native.step import AWAIT_FLUSH, FLUSH_ASYNCHRONOUSLY
from cerise.raft.core.registers import (
    APPLY_STAGE,
    DELIVER_STAGE,
    FLUSH_STAGE,
    INPUT_STAGE,
    NO_SLOT,
    TIMER_STAGE,
    RaftArrays,
)
from cerise.raft.core.timing import TICK_HEARTBEATS, TIMER_HORIZON_HEARTBEATS
from cerise.raft.kernels.applying import call_entry_stage, select_committed_entries
from cerise.raft.kernels.commitment import get_confirmed_read_sequence
from cerise.raft.kernels.following import send_response
from cerise.raft.kernels.proposing import can_propose, is_draining_backlog, propose_entry
from cerise.raft.kernels.sending import send_appends
from cerise.raft.kernels.writing import finish_writes, reap_writes, start_writes

# The phases, in order. Applying and delivering alternate.
CLOCK, REAP, TICK, INPUT, TIMER, PROPOSAL, CONTROL = range(7)
FLUSH, WRITE, EFFECTS, DELIVERY, APPLY, READS, END = range(7, 14)
# Slewing corrects a shorter one.
_MIN_SUSPENSION_SECONDS = 1.0
# A stall shows only in a late timer, and a loaded leader's timers are this far apart.
_MEASURING_HORIZON_HEARTBEATS = 0.125


def run_phases(raft: RaftArrays, previous_phase: int) -> int:
    """Run the phases after `previous_phase`. Return the first that needs Python, or END."""
    phase = _run_compiled_phases(raft, previous_phase)
    call_stage(raft.stages, FLUSH_STAGE, raft.log.ring[:0], AWAIT_FLUSH)
    return phase


def _run_compiled_phases(raft: RaftArrays, previous_phase: int) -> int:
    member, step, no_data = raft.member, raft.step, raft.log.ring[:0]
    if previous_phase == CLOCK:
        # The application's requests need no further step until the control phase.
        step.is_scheduled = True
        member.failover_time = get_failover_time(raft)
        if not reap_writes(raft):
            return REAP
    if previous_phase < TICK:
        finish_writes(raft)
        if member.now >= step.next_tick_time:
            return TICK
    if previous_phase < INPUT and _is_input_due(raft):  # noqa: SIM102
        if call_stage(raft.stages, INPUT_STAGE, no_data) < OK:
            return INPUT
    # After the input, or a stall of this process would pass for the silence of the others.
    if previous_phase < TIMER and member.now >= _get_timer_time(raft):  # noqa: SIM102
        if call_stage(raft.stages, TIMER_STAGE, no_data, int(1e9 * member.now)) < OK:
            return TIMER
    if previous_phase < PROPOSAL and can_propose(raft) and not propose_entry(raft):
        return PROPOSAL
    if previous_phase < CONTROL:
        step.is_scheduled = False
        if _is_control_due(raft):
            return CONTROL
    # Sending first lets the followers' writes overlap this one, and all overlap the applying.
    if previous_phase < FLUSH:
        _send_messages(raft)
        if not _start_flush(raft):
            return FLUSH
    if previous_phase < WRITE and not start_writes(raft):
        return WRITE
    if previous_phase < EFFECTS and step.has_effects:
        return EFFECTS
    if previous_phase < DELIVERY:
        select_committed_entries(raft)
    if previous_phase < READS:
        phase = _apply_entries(raft)
        if phase != READS or _is_read_served(raft):
            return phase
    _finish_step(raft)
    return END


def has_stalled(raft: RaftArrays) -> bool:
    """Whether a step is so late that this process cannot have run in the meantime."""
    # A leader's full step itself takes about half a heartbeat interval.
    heartbeat_count = 1.0 if raft.member.is_leader and raft.step.is_full else 0.5
    return raft.member.now - raft.member.deadline > heartbeat_count * raft.options.heartbeat_seconds


def was_suspended(raft: RaftArrays, suspended_seconds: float) -> bool:
    """Whether the machine's total time in suspension has grown."""
    return suspended_seconds - raft.step.suspended_seconds > _MIN_SUSPENSION_SECONDS


def get_failover_time(raft: RaftArrays) -> float:
    """Return from when this member hears no leader and could vote for one, or has just won."""
    member = raft.member
    if member.has_leader_role:
        return -math.inf if member.commit_index < raft.leader.first_index else math.inf
    if member.is_recovering:
        return math.inf
    if not member.has_follower_role or member.leader_slot == NO_SLOT:
        return -math.inf
    return member.leader_contact_time + raft.options.election_timeout_seconds / 2


def _is_input_due(raft: RaftArrays) -> bool:
    """Whether to read paused input: a leader does before an entry, a follower at intervals."""
    member = raft.member
    is_due = member.is_input_paused and member.now >= raft.step.next_input_time
    return is_due and not is_draining_backlog(raft)


def _get_timer_time(raft: RaftArrays) -> float:
    return raft.member.timer_time if is_stage_bound(raft.stages, TIMER_STAGE) else math.inf


def _is_control_due(raft: RaftArrays) -> bool:
    member = raft.member
    is_election_due = not member.has_leader_role and member.now >= member.election_deadline
    return raft.step.needs_control or is_election_due


def _start_flush(raft: RaftArrays) -> bool:
    """Return False if Python must send the frames."""
    if raft.frames.used_sizes[0] == 0:
        return True
    return call_stage(raft.stages, FLUSH_STAGE, raft.log.ring[:0], FLUSH_ASYNCHRONOUSLY) >= OK


def _send_messages(raft: RaftArrays) -> None:
    if raft.member.has_follower_role:
        send_response(raft)
    elif raft.member.has_leader_role and raft.member.now >= raft.leader.next_send_time:
        send_appends(raft)


def _apply_entries(raft: RaftArrays) -> int:
    """Return APPLY or DELIVERY if an entry needs Python for that, and otherwise READS."""
    member = raft.member
    while member.applied_index < raft.step.apply_end_index:
        if call_entry_stage(raft, APPLY_STAGE, member.applied_index + 1) < OK:
            return APPLY
        member.applied_index += 1
        if member.is_leader and call_entry_stage(raft, DELIVER_STAGE, member.applied_index) < OK:
            return DELIVERY
    return READS


def _is_read_served(raft: RaftArrays) -> bool:
    """Whether a read has failed, or a majority has confirmed the first one."""
    return raft.step.has_reads and (
        not raft.member.has_leader_role
        or get_confirmed_read_sequence(raft) >= raft.step.awaited_read_sequence
    )


def _finish_step(raft: RaftArrays) -> None:
    """Set `is_input_paused`, and the `deadline` of the next step without further input."""
    member, step, now = raft.member, raft.step, raft.member.now
    member.failover_time = get_failover_time(raft)
    step.has_backlog = step.is_applying and member.applied_index < member.commit_index
    if member.has_leader_role:
        # While entries follow each other, a frame that woke the process could only wait for the
        # next one. A whole interval without a request ends the pause.
        is_waiting = now < step.next_proposal_time or step.has_backlog
        member.is_input_paused = member.is_leader and (
            member.is_proposal_requested or (member.is_input_paused and is_waiting)
        )
        step.next_input_time = step.next_proposal_time
        deadline = raft.leader.next_send_time
        if (member.is_input_paused and is_waiting) or can_propose(raft):
            deadline = min(deadline, step.next_proposal_time)
    else:
        # While the leader is heard, no input is urgent.
        silence_seconds = now - member.leader_contact_time
        member.is_input_paused = (
            member.has_follower_role and silence_seconds < raft.options.heartbeat_seconds
        )
        if now >= step.next_input_time:
            step.next_input_time = now + TICK_HEARTBEATS * raft.options.heartbeat_seconds
        deadline = member.election_deadline
    step.needs_control |= step.is_unsettled and step.is_applying
    # The entries may have been a part of those committed, or have made a new leader current.
    if step.has_backlog or (step.is_applying and member.has_leader_role and not member.is_leader):
        deadline = now
    _update_deadline(raft, min(deadline, _get_timer_time(raft)))


def _update_deadline(raft: RaftArrays, deadline: float) -> None:
    member = raft.member
    # A near timer reveals a stall of this process before it is taken for a silent leader.
    horizon_seconds = TIMER_HORIZON_HEARTBEATS * raft.options.heartbeat_seconds
    if member.has_follower_role and raft.follower.is_leader_stalling:
        horizon_seconds = _MEASURING_HORIZON_HEARTBEATS * raft.options.heartbeat_seconds
    deadline = min(max(deadline, member.now), member.now + horizon_seconds)
    # A follower keeps a timer that is somewhat early, since setting one is a system call.
    slack_seconds = 0.0 if member.has_leader_role else horizon_seconds / 2
    if not max(deadline - slack_seconds, member.now) < member.deadline <= deadline:
        member.deadline = deadline
