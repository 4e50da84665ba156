"""A site's time, from two of three clocks: its own, its operator's and its region's log time.

An offset is a Unix time less the boot time. This module performs no I/O. journal/site-time.md gives
the reasons for its rules.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from cerise.runtime.boot_clock import get_boot_seconds

# The error that a correct clock may have. Two clocks agree within it.
CLOCK_TOLERANCE_SECONDS = 10.0
# An operator answers every 30 s, so an older reading may predate a correction of its clock.
MAX_READING_AGE_SECONDS = 120.0

Source = Literal["wall", "operator", "region"]


@dataclass(frozen=True)
class Clocks:
    """The two clocks of a site's machine."""

    get_wall_seconds: Callable[[], float] = time.time
    get_boot_seconds: Callable[[], float] = get_boot_seconds


@dataclass(frozen=True)
class Reading:
    """Another machine's offset. It is at most `transit_seconds` too high, and never too low."""

    offset_seconds: float
    boot_seconds: float
    transit_seconds: float


def are_agreed(first_seconds: float, second_seconds: float) -> bool:
    return abs(first_seconds - second_seconds) <= CLOCK_TOLERANCE_SECONDS


class SchedulingClock:
    """Runs on the boot clock. Only `adopt_step` changes its offset by more than the tolerance."""

    def __init__(self, clocks: Clocks) -> None:
        self.clocks = clocks
        self.wall_step_count = 0
        # Whether two sources have ever agreed.
        self.is_confirmed = False
        # The latest of each other source, however old.
        self.readings: dict[Source, Reading] = {}
        self._wall_offset_seconds = clocks.get_wall_seconds() - clocks.get_boot_seconds()
        self._offset_seconds = self._wall_offset_seconds
        self._is_wall_outvoted = False
        # The steps of the wall clock that precede the latest reading.
        self._compared_step_count = 0
        # Whether the operator has disagreed since the region's latest reading.
        self._has_operator_disagreed = False

    @property
    def has_disagreement(self) -> bool:
        """Whether a new reading of the region could show which clock is wrong."""
        offsets = [each.offset_seconds for each in self.readings.values()]
        return self._has_operator_disagreed or not all(
            are_agreed(each, self._offset_seconds) for each in (self.read_wall_offset(), *offsets)
        )

    def get_time_seconds(self) -> float:
        """Return the Unix time."""
        wall_offset = self.read_wall_offset()
        if not self._is_wall_outvoted and are_agreed(wall_offset, self._offset_seconds):
            self._offset_seconds = wall_offset
        return self.clocks.get_boot_seconds() + self._offset_seconds

    def get_earliest_seconds(self) -> float:
        """Return a Unix time that has passed for the equipment, whichever source it follows."""
        offset_seconds = min(self._offset_seconds, *self.read_offsets().values())
        return self.clocks.get_boot_seconds() + offset_seconds - CLOCK_TOLERANCE_SECONDS

    def get_lead_seconds(self, source: Source) -> float:
        """Return how far `source` is ahead, or 0 if it agrees or has no recent reading."""
        lead_seconds = self.read_offsets().get(source, self._offset_seconds) - self._offset_seconds
        return lead_seconds if abs(lead_seconds) > CLOCK_TOLERANCE_SECONDS else 0.0

    def compute_skew_seconds(self) -> float:
        """Return the larger lead over the region of the wall clock and this one, less any delay."""
        if (reading := self.readings.get("region")) is None:
            return 0.0
        offsets = self.read_wall_offset(), self._offset_seconds
        leads = [each - reading.offset_seconds for each in offsets]
        return max((max(each, min(each + reading.transit_seconds, 0)) for each in leads), key=abs)

    def read_wall_offset(self) -> float:
        """Return the wall clock's offset, and count its steps."""
        # Reading the wall clock first keeps a pause between the two reads from raising the offset.
        offset_seconds = self.clocks.get_wall_seconds() - self.clocks.get_boot_seconds()
        self.wall_step_count += not are_agreed(offset_seconds, self._wall_offset_seconds)
        self._wall_offset_seconds = offset_seconds
        return offset_seconds

    def read_offsets(self) -> dict[Source, float]:
        """Return the offset of the wall clock, and of each source with a recent reading."""
        min_boot_seconds = self.clocks.get_boot_seconds() - MAX_READING_AGE_SECONDS
        offsets: dict[Source, float] = {"wall": self.read_wall_offset()}
        for source, reading in self.readings.items():
            if reading.boot_seconds >= min_boot_seconds:
                offsets[source] = reading.offset_seconds
        return offsets

    def record_reading(
        self, source: Source, offset_seconds: float, transit_seconds: float = 0.0
    ) -> None:
        """Record what the operator or the region has just answered."""
        self.read_wall_offset()
        self._compared_step_count = self.wall_step_count
        boot_seconds = self.clocks.get_boot_seconds()
        self.readings[source] = Reading(offset_seconds, boot_seconds, transit_seconds)
        if source == "region":
            self._has_operator_disagreed = False
        elif not are_agreed(offset_seconds, self._offset_seconds):
            self._has_operator_disagreed = True

    def adopt_step(self) -> bool:
        """Take the offset on which two sources agree, if any. Return whether that was a step.

        With no other source, follow a step of the wall clock that none has been compared with.
        """
        previous_offset, others = self._offset_seconds, self.read_offsets()
        wall_offset = others.pop("wall")
        can_outvote = len(others) == 2 and are_agreed(*others.values())
        # The lower limit keeps a wall clock at the tolerance from causing a step at each reading.
        limit = CLOCK_TOLERANCE_SECONDS / (2 if can_outvote and self._is_wall_outvoted else 1)
        is_wall_agreed = any(abs(each - wall_offset) <= limit for each in others.values())
        self.is_confirmed |= is_wall_agreed or can_outvote
        if is_wall_agreed or (not others and self._compared_step_count < self.wall_step_count):
            self._offset_seconds, self._is_wall_outvoted = wall_offset, False
        elif can_outvote:
            self._offset_seconds, self._is_wall_outvoted = others["region"], True
        return not are_agreed(self._offset_seconds, previous_offset)
