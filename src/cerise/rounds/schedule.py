"""Round numbers. Round r is the r-th period since the alliance's start time."""

import math
from dataclasses import dataclass

from cerise.config.alliance import Alliance


@dataclass(frozen=True)
class RoundSchedule:
    """Converts between Unix times and round numbers."""

    start_time_seconds: float
    period_seconds: float

    def get_round_number(self, unix_seconds: float) -> int:
        """Return the round whose period contains that time, or 0 before the start."""
        return max(0, math.floor((unix_seconds - self.start_time_seconds) / self.period_seconds))

    def get_start_seconds(self, round_number: int) -> float:
        """Return the Unix time at which the round's period starts."""
        return self.start_time_seconds + round_number * self.period_seconds


def create_schedule(alliance: Alliance) -> RoundSchedule:
    """Return the alliance's schedule."""
    return RoundSchedule(alliance.start_time_seconds, alliance.topology.training.period_seconds)
