"""The time by which a site schedules. This module performs no I/O."""

from collections.abc import Callable

from cerise.site.freshness import Clocks

# The error that a correct clock may have.
CLOCK_TOLERANCE_SECONDS = 10.0


class SchedulingClock:
    """Follows the wall clock, but after a step of it runs on the boot clock until `adopt_step`.

    `get_operator_offset` returns the operator's time less boot time, or None if it is unknown.
    That time never becomes the site's, because two clocks cannot show which of them is wrong.
    """

    def __init__(self, clocks: Clocks, get_operator_offset: Callable[[], float | None]) -> None:
        self._clocks = clocks
        self._get_operator_offset = get_operator_offset
        self._offset_seconds = self._read_wall_offset()

    def get_time_seconds(self) -> float:
        """Return the Unix time."""
        wall_seconds = self._clocks.get_wall_seconds()
        boot_seconds = self._clocks.get_boot_seconds()
        if abs(wall_seconds - boot_seconds - self._offset_seconds) > CLOCK_TOLERANCE_SECONDS:
            return boot_seconds + self._offset_seconds
        self._offset_seconds = wall_seconds - boot_seconds
        return wall_seconds

    def get_operator_lead_seconds(self) -> float:
        """Return how far the operator's clock is ahead, or 0 within CLOCK_TOLERANCE_SECONDS."""
        operator_offset = self._get_operator_offset()
        lead_seconds = 0.0 if operator_offset is None else operator_offset - self._offset_seconds
        return lead_seconds if lead_seconds > CLOCK_TOLERANCE_SECONDS else 0.0

    def get_ignored_step_seconds(self) -> float:
        """Return the wall clock's lead over the scheduling time, which is 0 without a step."""
        step_seconds = self._read_wall_offset() - self._offset_seconds
        return step_seconds if abs(step_seconds) > CLOCK_TOLERANCE_SECONDS else 0.0

    def adopt_step(self) -> bool:
        """Follow a step of the wall clock unless the operator contradicts it. Return if it did."""
        operator_offset, wall_offset = self._get_operator_offset(), self._read_wall_offset()
        if not self.get_ignored_step_seconds() or (
            operator_offset is not None
            and abs(operator_offset - self._offset_seconds) < abs(operator_offset - wall_offset)
        ):
            return False
        self._offset_seconds = wall_offset
        return True

    def _read_wall_offset(self) -> float:
        return self._clocks.get_wall_seconds() - self._clocks.get_boot_seconds()
