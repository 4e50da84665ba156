"""The clock from which a leader takes log time.

It runs on the monotonic clock, which nobody can set, and passes from leader to leader. Wall clocks
only correct its drift. It steps to them once other groups or an operator confirm their time.
"""

import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

ClockState = Literal["synchronized", "provisional", "unknown", "ahead"]
# In these states, a decision by log time could be wrong.
UNUSABLE_CLOCK_STATES = ("unknown", "ahead")

# Two clocks agree if they differ by at most this.
AGREEMENT_MS = 10_000
# A group that restarts this close to its last entry needs no confirmation, unless another group
# knows a different time. Log time that is further ahead of the clock is unusable.
MAX_UNCONFIRMED_GAP_MS = 30_000
# An operator types the time, so it is less exact.
OPERATOR_AGREEMENT_MS = 120_000
# Wall clocks that contradict a running clock must persist this long before they confirm anything.
PERSISTENCE_SECONDS = 60.0
MAX_SLEW_MS_PER_SECOND = 10.0
_SAMPLE_LIFETIME_SECONDS = 3.0
# How long a restarted group listens for such an objection.
_OBJECTION_WAIT_SECONDS = 1.0


class ClockReading(NamedTuple):
    """The times that one group confirms to the others. 0 stands for none."""

    known_time_ms: int = 0
    unconfirmed_time_ms: int = 0


def _agrees(first_ms: float, second_ms: float) -> bool:
    return abs(first_ms - second_ms) <= AGREEMENT_MS


def is_time_confirmed(time_ms: float, readings: Sequence[ClockReading]) -> bool:
    """Whether most other groups confirm `time_ms`. `readings` has an item for each of them.

    A group that knows the time breaks a tie, and outweighs any number that only read wall clocks.
    """
    known_count = unconfirmed_count = objection_count = 0
    for reading in readings:
        if _agrees(reading.known_time_ms, time_ms):
            known_count += 1
        elif _agrees(reading.unconfirmed_time_ms, time_ms):
            unconfirmed_count += 1
        elif reading.known_time_ms:
            objection_count += 1
    if known_count:
        return 2 * (known_count + unconfirmed_count) >= len(readings)
    return objection_count == 0 and 2 * unconfirmed_count > len(readings)


class LogClock:
    """One member's copy. An offset is a Unix time in ms minus the monotonic time `now`."""

    def __init__(self, member_count: int, now: float) -> None:
        self._member_count = member_count
        self._start_time = now
        # When the wall clocks may be adopted unconfirmed. None before the first comparison.
        self._adoption_time: float | None = None
        self._offset_ms: float | None = None
        self._adjustment_time = 0.0
        # Tells followers a step backwards from a delayed message.
        self.step_count = 0
        # By slot: the offset of its wall clock, and when that was read.
        self._wall_samples: dict[int, tuple[float, float]] = {}
        # The same for the wall clocks of a majority, since they began to disagree with this clock.
        self._disagreement: tuple[float, float] | None = None

    def get_time_ms(self, now: float) -> int:
        """Return the Unix time, or 0 while it is unknown."""
        return 0 if self._offset_ms is None else int(1000 * now + self._offset_ms)

    def get_state(self, now: float, wall_time_ms: int, log_time_ms: int) -> ClockState:
        time_ms = self.get_time_ms(now)
        if time_ms == 0:
            return "unknown"
        if log_time_ms - time_ms > MAX_UNCONFIRMED_GAP_MS:
            return "ahead"
        return "synchronized" if _agrees(wall_time_ms, time_ms) else "provisional"

    def follow_clock(self, now: float, time_ms: int, step_count: int) -> None:
        """Adopt another member's `get_time_ms`, which is too low by the message's delay."""
        if time_ms == 0:
            return
        offset_ms = time_ms - 1000 * now
        max_slew_ms = self._take_slew_allowance_ms(now)
        if self._offset_ms is not None and step_count == self.step_count:
            offset_ms = max(offset_ms, self._offset_ms - max_slew_ms)
        self._offset_ms, self.step_count = offset_ms, step_count
        self._disagreement = None

    def record_wall_time(self, now: float, slot: int, wall_time_ms: int) -> None:
        self._wall_samples[slot] = wall_time_ms - 1000 * now, now

    def compare_wall_clocks(self, now: float, log_time_ms: int) -> None:
        """On the leader: slew toward the wall clocks that agree, and time those that do not."""
        offsets_ms = self._list_wall_offsets_ms(now)
        if not offsets_ms:
            return
        majority_ms = offsets_ms[0]
        if self._offset_ms is None:
            self._adoption_time = self._adoption_time or now + _OBJECTION_WAIT_SECONDS
            # Measured at the start, or a slow clock would reach the last entry by waiting.
            gap_ms = abs(1000 * self._start_time + majority_ms - log_time_ms)
            if log_time_ms == 0 or (
                gap_ms <= MAX_UNCONFIRMED_GAP_MS and now >= self._adoption_time
            ):
                self._step_clock(majority_ms)
            return
        max_slew_ms = self._take_slew_allowance_ms(now)
        if agreeing_ms := sorted(each for each in offsets_ms if _agrees(each, self._offset_ms)):
            error_ms = agreeing_ms[(len(agreeing_ms) - 1) // 2] - self._offset_ms
            self._offset_ms += min(max(error_ms, -max_slew_ms), max_slew_ms)
        if _agrees(majority_ms, self._offset_ms):
            self._disagreement = None
        elif self._disagreement is None or not _agrees(majority_ms, self._disagreement[0]):
            self._disagreement = majority_ms, now

    def get_reading(self, now: float) -> ClockReading:
        is_in_doubt = self._offset_ms is None or self._has_disagreed_for(now, PERSISTENCE_SECONDS)
        if is_in_doubt and (offsets_ms := self._list_wall_offsets_ms(now)):
            return ClockReading(self.get_time_ms(now), int(1000 * now + offsets_ms[0]))
        return ClockReading(self.get_time_ms(now))

    def confirm_by_readings(self, now: float, readings: Sequence[ClockReading]) -> None:
        """On the leader: step to a member's wall clock if the other groups confirm it.

        A running clock steps only to the time of a majority of the members.
        """
        offsets_ms = self._list_wall_offsets_ms(now)
        if self._offset_ms is not None:
            # Messages that waited out a pause show a time that is too early, until they expire.
            may_step_back = self._has_disagreed_for(now, _SAMPLE_LIFETIME_SECONDS)
            offsets_ms = [
                each
                for each in offsets_ms[:1]
                if not _agrees(each, self._offset_ms) and (may_step_back or each > self._offset_ms)
            ]
        for offset_ms in offsets_ms:
            if is_time_confirmed(1000 * now + offset_ms, readings):
                self._step_clock(offset_ms)
                return
        if (
            self._offset_ms is None
            and offsets_ms
            and any(
                reading.known_time_ms
                and not _agrees(reading.known_time_ms, 1000 * now + offsets_ms[0])
                for reading in readings
            )
        ):
            self._adoption_time = math.inf

    def confirm_by_majority(self, now: float, log_time_ms: int) -> None:
        """On the leader of a group without peers: step to the time of most members' wall clocks.

        With a member down, one slow clock decides that time, so one before the log is no start.
        """
        reading = self.get_reading(now)
        is_plausible = reading.unconfirmed_time_ms >= log_time_ms - MAX_UNCONFIRMED_GAP_MS
        if reading.known_time_ms or is_plausible:
            self.confirm_by_readings(now, [reading])
        # Slewing would take minutes to make up for a start from a clock that is seconds slow.
        for majority_ms in self._list_wall_offsets_ms(now)[:1]:
            if self._offset_ms is not None and _agrees(majority_ms, self._offset_ms):
                self._offset_ms = max(self._offset_ms, majority_ms)

    def confirm_by_operator(self, now: float, time_ms: int) -> bool:
        """On the leader: step to a member's wall clock that shows `time_ms`, or return False."""
        for offset_ms in self._list_wall_offsets_ms(now):
            if abs(1000 * now + offset_ms - time_ms) <= OPERATOR_AGREEMENT_MS:
                self._step_clock(offset_ms)
                return True
        return False

    def _list_wall_offsets_ms(self, now: float) -> list[float]:
        """Return the live members' offsets, or none if those are no majority.

        The first is the highest that a majority has reached.
        """
        offsets_ms = sorted(
            offset_ms
            for offset_ms, sample_time in self._wall_samples.values()
            if now - sample_time < _SAMPLE_LIFETIME_SECONDS
        )
        majority_count = self._member_count // 2 + 1
        if len(offsets_ms) < majority_count:
            return []
        return [offsets_ms.pop(-majority_count), *offsets_ms]

    def _has_disagreed_for(self, now: float, duration_seconds: float) -> bool:
        return self._disagreement is not None and now - self._disagreement[1] >= duration_seconds

    def _step_clock(self, offset_ms: float) -> None:
        self._offset_ms = offset_ms
        self.step_count += 1
        self._disagreement = None

    def _take_slew_allowance_ms(self, now: float) -> float:
        # After a pause the samples are old, so the pause earns no allowance.
        elapsed_seconds = min(now - self._adjustment_time, 1.0)
        self._adjustment_time = now
        return MAX_SLEW_MS_PER_SECOND * elapsed_seconds
