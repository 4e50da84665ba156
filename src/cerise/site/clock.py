"""The time by which a site schedules. This module performs no I/O."""

import math
from collections.abc import Callable

from cerise.site.freshness import Clocks

# The error that a correct clock may have.
CLOCK_TOLERANCE_SECONDS = 10.0
# A larger lead of the operator's clock counts only after _CONFIRMATION_SECONDS, because following
# a wrong one would leave the equipment without a setpoint for the present.
_MAX_UNCONFIRMED_LEAD_SECONDS = 300.0
_CONFIRMATION_SECONDS = 600.0


class SchedulingClock:
    """Follows the wall clock, but after a step of it runs on the boot clock until `adopt_step`.

    A wall clock that is behind is corrected by the operator's clock, unless that one has stepped.
    `get_operator_offset` returns the operator's time less boot time, or None if it is unknown.
    """

    def __init__(self, clocks: Clocks, get_operator_offset: Callable[[], float | None]) -> None:
        self._clocks = clocks
        self._get_operator_offset = get_operator_offset
        self._offset_seconds = self._read_wall_offset()
        # Added to the wall clock.
        self._correction_seconds = 0.0
        self._min_time_seconds = -math.inf
        self._operator_offset: float | None = None
        # The boot time since which the operator's clock counts, or infinity after a step of it.
        self._operator_valid_since = math.inf

    def get_time_seconds(self) -> float:
        """Return the Unix time."""
        return max(self._read_site_time() + self._correction_seconds, self._min_time_seconds)

    def get_uncertainty_seconds(self) -> float:
        """Return how far `get_time_seconds` is ahead if the operator's clock is the wrong one."""
        return max(self._correction_seconds, self._min_time_seconds - self._read_site_time())

    def get_retention_seconds(self) -> float:
        """Return how long ended setpoints are kept: the uncertainty, unless it counts as a step."""
        if self._correction_seconds > _MAX_UNCONFIRMED_LEAD_SECONDS:
            return 0.0
        return self.get_uncertainty_seconds()

    def get_earliest_seconds(self) -> float:
        """Return the earliest Unix time that the equipment may have."""
        return self.get_time_seconds() - self.get_uncertainty_seconds()

    def set_min_time(self, seconds: float) -> None:
        """Make `seconds` the lower bound of `get_time_seconds` until the next adopted step."""
        self._min_time_seconds = seconds

    def adopt_step(self) -> bool:
        """Follow both clocks. Return whether the time stepped, which ends all setpoints."""
        operator_offset, previous_correction = self._get_operator_offset(), self._correction_seconds
        has_stepped = self._adopt_wall_step(operator_offset)
        if operator_offset is not None and self._update_correction(operator_offset):
            correction_seconds = max(previous_correction, self._correction_seconds)
            has_stepped |= correction_seconds > _MAX_UNCONFIRMED_LEAD_SECONDS
        if has_stepped:
            self._min_time_seconds = -math.inf
        return has_stepped

    def _read_site_time(self) -> float:
        wall_seconds = self._clocks.get_wall_seconds()
        boot_seconds = self._clocks.get_boot_seconds()
        if abs(wall_seconds - boot_seconds - self._offset_seconds) > CLOCK_TOLERANCE_SECONDS:
            return boot_seconds + self._offset_seconds
        self._offset_seconds = wall_seconds - boot_seconds
        return wall_seconds

    def _adopt_wall_step(self, operator_offset: float | None) -> bool:
        """Follow a step of the wall clock, unless the operator contradicts it."""
        wall_offset = self._read_wall_offset()
        offset = self._offset_seconds + self._correction_seconds
        if abs(wall_offset - self._offset_seconds) <= CLOCK_TOLERANCE_SECONDS or (
            operator_offset is not None
            and abs(operator_offset - offset) < abs(operator_offset - wall_offset)
        ):
            return False
        self._offset_seconds, self._correction_seconds = wall_offset, 0.0
        return True

    def _update_correction(self, operator_offset: float) -> bool:
        boot_seconds = self._clocks.get_boot_seconds()
        previous_offset, self._operator_offset = self._operator_offset, operator_offset
        lead_seconds = operator_offset - self._offset_seconds
        error_seconds = min(abs(lead_seconds), abs(lead_seconds - self._correction_seconds))
        if previous_offset is None or error_seconds <= CLOCK_TOLERANCE_SECONDS:
            self._operator_valid_since = boot_seconds
        elif abs(operator_offset - previous_offset) > CLOCK_TOLERANCE_SECONDS:
            self._operator_valid_since = math.inf
        correction_seconds = max(lead_seconds, 0.0)
        change_seconds = correction_seconds - self._correction_seconds
        delay_seconds = _CONFIRMATION_SECONDS * (change_seconds > _MAX_UNCONFIRMED_LEAD_SECONDS)
        if (
            abs(change_seconds) <= CLOCK_TOLERANCE_SECONDS
            or boot_seconds < self._operator_valid_since + delay_seconds
        ):
            return False
        self._correction_seconds = correction_seconds
        return True

    def _read_wall_offset(self) -> float:
        return self._clocks.get_wall_seconds() - self._clocks.get_boot_seconds()
