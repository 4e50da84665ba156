"""The clock from which a leader takes log time.

It runs at the rate of the hardware's clock, and passes from leader to leader. Wall clocks only
correct an oscillator's drift. It steps to a member's wall clock by one of three rules:

1. Other groups show that time (`confirm_by_readings`). A group that spans regions has no other
   groups, and asks its own members (`confirm_by_majority`).
2. The group restarts just after its last entry, and a machine that has not rebooted verifies that
   time by its monotonic clock (`compare_wall_clocks`).
3. An administrator confirms that time (`confirm_by_operator`).

A machine that has not rebooted also objects to wall clocks that are slow. That confirms no time.
A leader whose time service has not confirmed the wall clocks takes them only from running groups.

The rules keep a group available. No line limit depends on them (journal/log-time.md).
"""

import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

from cerise.raft import shared
from cerise.raft.core.registers import SLOT_COUNT
from cerise.raft.shared import ClockRegisters, WallSample

ClockState = Literal["synchronized", "provisional", "unknown", "ahead"]
# In these states, a decision by log time could be wrong.
UNUSABLE_CLOCK_STATES = ("unknown", "ahead")

# A correct clock is this close to the true time, so two correct clocks can differ by twice this.
AGREEMENT_MS = 10_000
# The error of log time that is tolerated. It is half of the default admission window, so the
# requests of sites with correct clocks are still admitted.
MAX_TIME_ERROR_MS = 30_000
# Most wall clocks of a group that spans regions must contradict its clock this long to step it.
PERSISTENCE_SECONDS = 60.0
_SAMPLE_LIFETIME_SECONDS = 3.0
# How long a restarted group listens for another group that knows a different time.
_OBJECTION_WAIT_SECONDS = 1.0
# After a suspension, queued messages and other groups' readings show the old time for this long.
_STALE_INPUT_SECONDS = 2.0


class ClockReading(NamedTuple):
    """What one group shows to the others: its running clock and its wall clocks. 0 is none."""

    # A negative value is an objection: the negated saved time, beside the wall clocks.
    known_time_ms: int = 0
    unconfirmed_time_ms: int = 0


class TimeServiceStatus(NamedTuple):
    # Whether the wall clock is synchronized. None if the machine has never had a time service.
    is_synchronized: bool | None = None
    # The time that the service has added to the monotonic clock by changing its rate.
    correction_seconds: float = 0.0


def _agrees(first_ms: float, second_ms: float) -> bool:
    return abs(first_ms - second_ms) <= AGREEMENT_MS


def _count_readings(
    time_ms: float, tolerance_ms: float, readings: Sequence[ClockReading]
) -> tuple[int, int, int]:
    """Return the counts of (running clocks at `time_ms`, wall clocks at it, other running ones)."""
    known_count = unconfirmed_count = objection_count = 0
    for known_time_ms, unconfirmed_time_ms in readings:
        if not known_time_ms:
            unconfirmed_count += abs(unconfirmed_time_ms - time_ms) <= tolerance_ms
        elif abs(known_time_ms - time_ms) <= tolerance_ms:
            known_count += 1
        else:
            objection_count += 1
    return known_count, unconfirmed_count, objection_count


def _is_time_confirmed(
    time_ms: float, tolerance_ms: float, readings: Sequence[ClockReading], has_own_objection: bool
) -> bool:
    """Whether most other groups confirm `time_ms`. `readings` has an item for each of them.

    All wall clocks may share one wrong time server, which cannot set a running clock. A running
    clock therefore breaks a tie, and outweighs any number of wall clocks.
    """
    known_count, unconfirmed_count, objection_count = _count_readings(
        time_ms, tolerance_ms, readings
    )
    if known_count:
        return 2 * (known_count + unconfirmed_count) >= len(readings)
    return not (objection_count or has_own_objection) and 2 * unconfirmed_count > len(readings)


def _is_time_disputed(time_ms: float, readings: Sequence[ClockReading]) -> bool:
    """Whether most groups that show their wall clocks have neither those nor a clock at `time_ms`.

    After a pause of all machines, only the wall clocks are right.
    """
    disputes = [
        min(abs(each_ms - time_ms) for each_ms in reading) > MAX_TIME_ERROR_MS
        for reading in readings
        if reading.unconfirmed_time_ms
    ]
    return 2 * sum(disputes) > len(disputes)


class LogClock(ClockRegisters):
    """One member's copy. An offset is a Unix time in ms minus the monotonic time `now`."""

    def __init__(self, member_count: int, now: float) -> None:
        self.member_count = member_count
        self._start_time = now
        # Set by an application that calls `confirm_by_readings`.
        self.has_peer_groups = False
        # When the wall clocks may be adopted unconfirmed. None before the first comparison.
        self._adoption_time: float | None = None
        self.offset_ms = self.saved_offset_ms = self.disagreement_offset_ms = math.nan
        self.stale_input_end_time = -math.inf
        # One for each slot.
        self.wall_samples = (WallSample * SLOT_COUNT)()
        self._discard_samples()
        self._time_service = TimeServiceStatus()
        self._own_wall_offset_ms = 0.0
        # The last argument of `confirm_by_readings`.
        self.peer_readings: Sequence[ClockReading] = ()

    get_time_ms = shared.get_clock_time_ms
    get_saved_time_ms = shared.get_saved_time_ms
    follow_clock = shared.follow_clock

    @property
    def _is_known(self) -> bool:
        return not math.isnan(self.offset_ms)

    def get_state(self, now: float, wall_time_ms: int, log_time_ms: int) -> ClockState:
        time_ms = self.get_time_ms(now)
        if time_ms == 0:
            return "unknown"
        if log_time_ms - time_ms > MAX_TIME_ERROR_MS:
            return "ahead"
        return "synchronized" if _agrees(wall_time_ms, time_ms) else "provisional"

    def handle_suspension(self, now: float) -> None:
        """Discard the time, as a restart does, because the monotonic clock has stood still."""
        self._start_time, self.stale_input_end_time = now, now + _STALE_INPUT_SECONDS
        self.offset_ms = self.disagreement_offset_ms = math.nan
        self._adoption_time = None
        self._discard_samples()

    def record_time_service(self, now: float, wall_time_ms: int, status: TimeServiceStatus) -> None:
        """Take the service's corrections out of the monotonic clock. Call it about each second."""
        if self._is_known:
            added_seconds = status.correction_seconds - self._time_service.correction_seconds
            self.offset_ms -= 1000 * added_seconds
        self._time_service, self._own_wall_offset_ms = status, wall_time_ms - 1000 * now

    def get_later_wall_time_ms(self, now: float) -> int:
        """On the leader: return the time of most wall clocks if they are ahead of this, or 0."""
        offset_ms = self.disagreement_offset_ms
        return int(1000 * now + offset_ms) if offset_ms > self.offset_ms else 0

    def record_wall_time(
        self, now: float, slot: int, wall_time_ms: int, saved_time_ms: int = 0
    ) -> None:
        shared.record_wall_time(self, self.wall_samples[slot], now, wall_time_ms, saved_time_ms)

    def compare_wall_clocks(self, now: float, log_time_ms: int) -> None:
        """On the leader: slew toward the wall clocks that agree, and time those that do not."""
        offsets_ms = self._list_wall_offsets_ms(now)
        if not offsets_ms:
            return
        majority_ms = offsets_ms[0]
        if not self._is_known:
            # Rule 2. The last entry confirms the wall clocks, so a short restart needs no other
            # group. A new group has no such entry, and waits for its peer groups if it has any.
            self._adoption_time = self._adoption_time or now + _OBJECTION_WAIT_SECONDS
            # Measured at the start, or a slow clock would reach the last entry by waiting.
            gap_ms = abs(1000 * self._start_time + majority_ms - log_time_ms)
            if (log_time_ms == 0 and not self.has_peer_groups) or (
                gap_ms <= MAX_TIME_ERROR_MS
                and now >= self._adoption_time
                # Machines without a hardware clock also show that gap after a long power loss.
                and self._has_verified_sample(now, majority_ms)
            ):
                self._step_clock(majority_ms)
            return
        max_slew_ms = shared.take_slew_allowance_ms(self, now)
        if agreeing_ms := sorted(each for each in offsets_ms if _agrees(each, self.offset_ms)):
            error_ms = agreeing_ms[(len(agreeing_ms) - 1) // 2] - self.offset_ms
            self.offset_ms += min(max(error_ms, -max_slew_ms), max_slew_ms)
        if _agrees(majority_ms, self.offset_ms):
            self.disagreement_offset_ms = math.nan
        elif not _agrees(majority_ms, self.disagreement_offset_ms):
            self.disagreement_offset_ms, self.disagreement_time = majority_ms, now

    def get_reading(self, now: float) -> ClockReading:
        offsets_ms = self._list_wall_offsets_ms(now)
        if not offsets_ms:
            return ClockReading(self.get_time_ms(now))
        wall_time_ms = int(1000 * now + offsets_ms[0])
        if self._is_known:
            return ClockReading(self.get_time_ms(now), wall_time_ms)
        saved_ms = self._find_later_saved_offset_ms(now, offsets_ms[0])
        objection_ms = 0 if saved_ms is None else -int(1000 * now + saved_ms)
        is_unsynchronized = self._is_unsynchronized(now, offsets_ms[0])
        return ClockReading(objection_ms, 0 if is_unsynchronized else wall_time_ms)

    def confirm_by_readings(self, now: float, readings: Sequence[ClockReading]) -> None:
        """On the leader: step to a member's wall clock if the other groups confirm it (rule 1)."""
        self.peer_readings = readings
        offsets_ms = self._list_wall_offsets_ms(now)
        if not offsets_ms:
            return
        majority_ms, tolerance_ms = offsets_ms[0], 2.0 * AGREEMENT_MS
        if not self._is_known:
            # An unreported pause of the machines makes a long outage look like a short restart.
            # Another group's running clock overrules rule 2.
            filtered_readings = self._filter_objections(now, majority_ms, readings)
            if _count_readings(1000 * now + majority_ms, tolerance_ms, filtered_readings)[2] > 0:
                self._adoption_time = math.inf
        else:
            # A running clock is wrong only if its machines were frozen or it took a wrong time.
            # Messages that waited out a pause show a time that is too early, until they expire.
            step_ms = majority_ms - self.offset_ms
            if abs(step_ms) <= AGREEMENT_MS or (
                step_ms < 0 and not self._has_disagreed_for(now, _SAMPLE_LIFETIME_SECONDS)
            ):
                return
            # A group that is closer to this clock than to the wall clocks confirms no step.
            offsets_ms, tolerance_ms = [majority_ms], min(tolerance_ms, abs(step_ms) / 2)
        for offset_ms in offsets_ms:
            is_slow = self._find_later_saved_offset_ms(now, offset_ms) is not None
            objects = is_slow or self._is_unsynchronized(now, offset_ms)
            filtered_readings = self._filter_objections(now, offset_ms, readings)
            if _is_time_confirmed(1000 * now + offset_ms, tolerance_ms, filtered_readings, objects):
                self._step_clock(offset_ms)
                return

    def confirm_by_majority(self, now: float, log_time_ms: int) -> None:
        """On the leader of a group that spans regions: step to most members' wall clocks."""
        offsets_ms = self._list_wall_offsets_ms(now)
        for majority_ms in offsets_ms[:1]:
            if not self._is_known:
                # With a member down, one slow clock decides `majority_ms`.
                agreeing_count = sum(_agrees(each, majority_ms) for each in offsets_ms)
                if (
                    1000 * now + majority_ms >= log_time_ms - MAX_TIME_ERROR_MS
                    or 2 * agreeing_count > self.member_count
                ):
                    self._step_clock(majority_ms)
            elif _agrees(majority_ms, self.offset_ms):
                # Slewing would take minutes to correct a start from a clock that is seconds slow.
                self.offset_ms = max(self.offset_ms, majority_ms)
            elif self._has_disagreed_for(now, PERSISTENCE_SECONDS):
                self._step_clock(majority_ms)

    def is_time_disputed(self, time_ms: int) -> bool:
        """On the leader: return whether most reachable groups show another time."""
        return _is_time_disputed(time_ms, self.peer_readings)

    def confirm_by_operator(self, now: float, time_ms: int) -> bool:
        """On the leader: step to the wall clock that is closest to `time_ms` (rule 3).

        Return False if none is within MAX_TIME_ERROR_MS, or if that time is disputed. Log time
        never decreases, so neither a typing error nor one group's wrong clocks may advance it.
        """
        typed_ms = time_ms - 1000 * now
        offsets_ms = self._list_wall_offsets_ms(now)
        offset_ms = min(offsets_ms, key=lambda each: abs(each - typed_ms), default=math.inf)
        if abs(offset_ms - typed_ms) > MAX_TIME_ERROR_MS or self.is_time_disputed(time_ms):
            return False
        self._step_clock(offset_ms)
        return True

    def _list_wall_offsets_ms(self, now: float) -> list[float]:
        """Return the live members' offsets, or none if those are no majority.

        The first is the highest that a majority has reached.
        """
        offsets_ms = sorted(sample.offset_ms for sample in self._list_live_samples(now))
        majority_count = self.member_count // 2 + 1
        if len(offsets_ms) < majority_count:
            return []
        return [offsets_ms.pop(-majority_count), *offsets_ms]

    def _list_saved_samples(self, now: float) -> list[tuple[float, float]]:
        """Return (wall offset, saved offset) in ms for each live member that has not rebooted."""
        return [
            (sample.offset_ms, sample.saved_time_ms - 1000 * sample.sample_time)
            for sample in self._list_live_samples(now)
            if sample.saved_time_ms
        ]

    def _list_live_samples(self, now: float) -> list[WallSample]:
        return [
            sample
            for sample in self.wall_samples
            if now - sample.sample_time < _SAMPLE_LIFETIME_SECONDS
        ]

    def _discard_samples(self) -> None:
        for sample in self.wall_samples:
            sample.sample_time = -math.inf

    def _has_verified_sample(self, now: float, offset_ms: float) -> bool:
        return any(
            abs(wall_ms - saved_ms) <= MAX_TIME_ERROR_MS
            and abs(wall_ms - offset_ms) <= 2 * AGREEMENT_MS
            for wall_ms, saved_ms in self._list_saved_samples(now)
        )

    def _is_unsynchronized(self, now: float, offset_ms: float) -> bool:
        """Whether this machine has a time service, and neither it nor an uptime shows `offset_ms`.

        Machines without a hardware clock all boot at the time of a common power loss.
        """
        is_synchronized = self._time_service.is_synchronized
        return not (
            is_synchronized is None
            or (is_synchronized and abs(self._own_wall_offset_ms - offset_ms) <= 2 * AGREEMENT_MS)
            or self._has_verified_sample(now, offset_ms)
        )

    def _find_later_saved_offset_ms(self, now: float, offset_ms: float) -> float | None:
        """Return a live member's saved offset if all of those show `offset_ms` to be slow.

        An earlier one shows nothing, because an unreported pause stops the monotonic clock.
        """
        saved_ms = min((each for _, each in self._list_saved_samples(now)), default=-math.inf)
        return saved_ms if saved_ms - offset_ms > MAX_TIME_ERROR_MS else None

    def _filter_objections(
        self, now: float, offset_ms: float, readings: Sequence[ClockReading]
    ) -> list[ClockReading]:
        """Return `readings` without the objections that do not apply to `offset_ms`.

        None applies to a time that this group's own saved time verifies.
        """
        is_verified = self._has_verified_sample(now, offset_ms)
        max_saved_time_ms = math.inf if is_verified else 1000 * now + offset_ms + MAX_TIME_ERROR_MS
        return [
            each._replace(known_time_ms=0) if 0 < -each.known_time_ms <= max_saved_time_ms else each
            for each in readings
        ]

    def _has_disagreed_for(self, now: float, duration_seconds: float) -> bool:
        has_disagreement = not math.isnan(self.disagreement_offset_ms)
        return has_disagreement and now - self.disagreement_time >= duration_seconds

    def _step_clock(self, offset_ms: float) -> None:
        self.offset_ms = offset_ms
        self.step_count += 1
        self.disagreement_offset_ms = math.nan
