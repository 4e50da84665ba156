"""The scalar state of a member, which its kernels and its Python classes share.

Times are monotonic seconds. Each Python class extends its registers with what only Python uses.
"""

import ctypes
from typing import Any, NamedTuple

from cerise.native.registers import Registers, RegistersT, define_registers
from cerise.raft.core.ring import LogArrays
from cerise.raft.shared import ClockRegisters, StatusRegisters

NO_SLOT = -1
# The members have the lowest slots, and a learner has any other.
SLOT_COUNT = 8
# The indexes of `RaftArrays.stages` (`raft/interface.py`).
STAGE_NAMES = ("reap", "input", "timer", "propose", "flush", "write", "apply", "deliver")
REAP_STAGE, INPUT_STAGE, TIMER_STAGE, PROPOSE_STAGE = range(4)
FLUSH_STAGE, WRITE_STAGE, APPLY_STAGE, DELIVER_STAGE = range(4, 8)


@define_registers
class OptionRegisters(Registers):
    """The fields of `RaftOptions` that kernels read."""

    heartbeat_seconds: float
    standby_heartbeat_seconds: float
    election_timeout_seconds: float
    max_election_timeout_seconds: float
    entry_interval_seconds: float
    compiled_entry_interval_seconds: float
    max_message_bytes: int
    max_inflight_bytes: int
    catch_up_window_bytes: int
    max_cached_bytes: int


@define_registers
class MemberRegisters(StatusRegisters):
    slot: int
    member_count: int
    # Lower than `member_count` during a growth, when a quorum also needs most of these slots.
    old_member_count: int
    # Whether this is a promoted standby that commits alone (`promotion.py`).
    is_sole_voter: bool
    incarnation_id: int
    is_recovering: bool
    # Whether the commit index has risen since the recovery.
    has_committed: bool
    # `epoch` and `term` repeat the hard state, whose every change raises the revision.
    term: int
    hard_state_revision: int
    submitted_revision: int
    durable_revision: int
    # At most one is set. A candidate that has not entered a new term still has its follower.
    has_leader_role: bool
    has_follower_role: bool
    # The member that is known to lead, or NO_SLOT.
    leader_slot: int
    # The election timeout with its jitter, and when it ends.
    timeout_seconds: float
    election_deadline: float
    # When a leader was last heard.
    leader_contact_time: float
    # The last entry that every member is known to hold.
    replicated_index: int
    is_eligible: bool
    is_stopping: bool
    # After a leader was told of this member's planned stop, the member relies on no fence.
    has_announced_stop: bool
    # Whether the machine is too slow to keep the leadership, or to take it from a slow one.
    is_slow: bool


@define_registers
class StepRegisters(Registers):
    """What decides the phases of a step (`kernels/step.py`)."""

    # Whether the host will run a step, or the current one has yet to reach its control phase.
    is_scheduled: bool
    # The phase at which the engine's last step has stopped.
    phase: int
    # Python has work in the control phase, or in the phase of its effects.
    needs_control: bool
    has_effects: bool
    # Whether the control phase awaits a frame, a finished write or an applied entry.
    is_unsettled: bool
    # Whether a read is pending, and the confirmation that the first one awaits.
    has_reads: bool
    awaited_read_sequence: int
    # False while the application's state awaits a snapshot.
    may_apply: bool
    # The last entry that the current step applies, and whether there is any.
    apply_end_index: int
    is_applying: bool
    # The last step has applied only some of the committed entries.
    has_backlog: bool
    # The last step has applied as much as one may.
    is_full: bool
    next_tick_time: float
    next_input_time: float
    next_proposal_time: float
    next_apply_time: float
    # The spacing that followed the last proposal.
    entry_interval_seconds: float
    # The time in suspension that the log clock has taken into account.
    suspended_seconds: float
    # How many log writes may be pending, and how many are reported as durable but not processed.
    max_write_count: int
    finished_write_count: int
    # The total duration of the durable writes.
    write_seconds: float


@define_registers
class FollowerRegisters(Registers):
    leader_slot: int
    # Entries up to here equal the leader's. Later ones may be left over from an older term.
    verified_index: int
    generation: int
    read_sequence: int
    # After a rejected Append: index and term of the last entry that might equal the leader's.
    has_conflict: bool
    conflict_index: int
    conflict_term: int
    # Whether a planned stop must wait: for a fence, or until the leader knows of that stop.
    is_stop_blocked: bool
    is_leader_stalling: bool
    is_response_due: bool
    next_response_time: float
    reported_index: int


@define_registers
class LeaderRegisters(Registers):
    # The term's first entry.
    first_index: int
    # When the last entry was appended, and `applied_index` at that time.
    entry_time: float
    entry_applied_index: int
    # `send_appends` has nothing to do before this time. Any input that changes that resets it.
    next_send_time: float
    read_sequence: int
    # Until a majority has confirmed `read_sequence`: when to send it to every follower.
    read_deadline: float
    is_fence_pending: bool
    is_resigning: bool
    timeout_extension_ms: int
    # `SlowdownDetector.is_stalling`.
    is_stalling: bool


@define_registers
class ProgressRegisters(Registers):
    """What the leader knows about one follower."""

    slot: int
    incarnation_id: int
    # Whether this incarnation has finished recovery and the log admits its incarnation ID.
    is_voter: bool
    # It gets the log, and is never fenced or counted. Only a growth admits it.
    is_learner: bool
    is_recovering: bool
    is_eligible: bool
    is_stopping: bool
    is_slow: bool
    # The CRC-32 of its encoded `Health`.
    health_checksum: int
    match_index: int
    next_index: int
    generation: int
    # Until a probe succeeds, only empty appends are sent.
    is_probing: bool
    needs_snapshot: bool
    # From a probe until the last entry has been sent.
    is_catching_up: bool
    # New entries wait, because followers that acknowledge sooner make a majority.
    is_delayed: bool
    # What may be sent beyond `catch_up_window_bytes`, because the log has grown meanwhile.
    credit_bytes: int
    # The size of the sent entries that are not yet acknowledged, and the log's `total_bytes` before
    # the first of them.
    inflight_bytes: int
    inflight_start_bytes: int
    send_time: float
    sent_commit_index: int
    sent_read_sequence: int
    read_sequence: int
    contact_time: float
    # When `match_index` last grew. A follower whose disk hangs keeps responding.
    match_time: float


@define_registers
class ContactRegisters(Registers):
    """The last message of another member, in any role."""

    contact_time: float
    incarnation_id: int


class RaftArrays(NamedTuple):
    """All that the kernels read and write. Python calls them uncompiled on the same memory."""

    options: OptionRegisters
    member: MemberRegisters
    step: StepRegisters
    log: LogArrays
    clock: ClockRegisters
    # Each is valid only while the member has that role.
    follower: FollowerRegisters
    leader: LeaderRegisters
    # These three are indexed by slot: WallSamples, ContactRegisters and ProgressRegisters.
    wall_samples: Any
    contacts: Any
    progress: Any
    # The followers' slots. The member that was last the first to acknowledge an entry comes first,
    # and learners come last.
    follower_slots: Any
    # The argument of `compute_quorum_value`, by slot.
    quorum_values: Any
    # This member's encoded `Health`.
    health: Any
    # A FrameQueue whose destinations are the slots, and a StageTable.
    frames: Any
    stages: Any


def reuse_registers(cls: type[RegistersT], registers: Registers) -> RegistersT:
    """Clear `registers`, and return an instance of their subclass `cls` in the same memory."""
    ctypes.memset(ctypes.byref(registers), 0, ctypes.sizeof(registers))
    return cls.from_buffer(registers)
