"""The state of a member that its application's kernels read, and the arithmetic of log time.

The functions are plain Python. A kernel that calls one first passes this module to
`jit.register_functions`.
"""

import math
from typing import NamedTuple

from cerise.native.registers import Registers, define_registers

# The size of the buffer that a `propose` stage fills.
PROPOSAL_BUFFER_BYTES = 4 << 20
# The largest frequency error of an oscillator that NTP corrects. A faster drift is not followed.
MAX_SLEW_MS_PER_SECOND = 0.5


@define_registers
class StatusRegisters(Registers):
    # The monotonic time in seconds and the wall time, as of the current input or step.
    now: float
    wall_time_ms: int
    # These two change only just before `Application.handle_leadership_change`. A leader counts as
    # one once it has applied every entry of earlier terms.
    is_leader: bool
    announced_term: int
    epoch: int
    commit_index: int
    applied_index: int
    # After this monotonic time the member hears no leader and could vote for one, or has just won.
    failover_time: float
    # The application sets it to have its `propose` stage called once.
    is_proposal_requested: bool
    # The application sets it to when its `timer` stage, if that is bound, is due.
    timer_time: float
    # The result of a step: the monotonic time of the next one, unless input comes first, and
    # whether the application's network input can wait for it.
    deadline: float
    is_input_paused: bool


@define_registers
class ClockRegisters(Registers):
    """An offset is a Unix time in ms minus the monotonic time. NaN stands for an unknown value."""

    offset_ms: float
    # The last `offset_ms` since this machine booted, also of an earlier process.
    saved_offset_ms: float
    # Tells followers a step backwards from a delayed message.
    step_count: int
    adjustment_time: float
    stale_input_end_time: float
    # The offset of a majority's wall clocks, and since when they disagree with this clock.
    disagreement_offset_ms: float
    disagreement_time: float


@define_registers
class WallSample(Registers):
    """The last reading of one member's clocks."""

    offset_ms: float
    sample_time: float
    # Its `get_saved_time_ms` at `sample_time`.
    saved_time_ms: int


class SharedArrays(NamedTuple):
    """`RaftMember.shared`. Both items are records, so a kernel reads `shared.status.now`."""

    status: StatusRegisters
    clock: ClockRegisters


def get_clock_time_ms(clock: ClockRegisters, now: float) -> int:
    """Return the Unix time, or 0 while it is unknown."""
    return 0 if math.isnan(clock.offset_ms) else int(1000 * now + clock.offset_ms)


def get_saved_time_ms(clock: ClockRegisters, now: float) -> int:
    """Return the last known time plus the monotonic time since then, or 0 after a reboot."""
    return 0 if math.isnan(clock.saved_offset_ms) else int(1000 * now + clock.saved_offset_ms)


def take_slew_allowance_ms(clock: ClockRegisters, now: float) -> float:
    """Return how far `clock` may be slewed for the time since the last call."""
    # After a pause the samples are old, so the pause earns no allowance.
    elapsed_seconds = min(now - clock.adjustment_time, 1.0)
    clock.adjustment_time = now
    return MAX_SLEW_MS_PER_SECOND * elapsed_seconds


def follow_clock(clock: ClockRegisters, now: float, time_ms: int, step_count: int) -> None:
    """Adopt another member's `get_clock_time_ms`, which is too low by the message's delay."""
    if time_ms == 0 or now < clock.stale_input_end_time:
        return
    offset_ms = time_ms - 1000 * now
    max_slew_ms = take_slew_allowance_ms(clock, now)
    if not math.isnan(clock.offset_ms) and step_count == clock.step_count:
        offset_ms = max(offset_ms, clock.offset_ms - max_slew_ms)
    clock.offset_ms = offset_ms
    clock.step_count = step_count
    clock.disagreement_offset_ms = math.nan


def record_wall_time(
    clock: ClockRegisters, sample: WallSample, now: float, wall_time_ms: int, saved_time_ms: int
) -> None:
    """Store a member's wall time and its `get_saved_time_ms` in its `sample`."""
    if now >= clock.stale_input_end_time:
        sample.offset_ms = wall_time_ms - 1000 * now
        sample.sample_time = now
        sample.saved_time_ms = saved_time_ms
