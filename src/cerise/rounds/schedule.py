"""Round numbers. Round r is the r-th period since the alliance's start time."""

import math
from dataclasses import dataclass

from cerise.config.alliance import Alliance
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.site_rounds import SiteRounds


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
    training = alliance.topology.training
    # A multiple of this interval keeps the phase of the common rounds, so it adds none to any year.
    daily_interval = SiteRounds(alliance.topology.privacy, training.period_seconds).daily_interval
    offset_seconds = training.round_offset_days * daily_interval * training.period_seconds
    return RoundSchedule(alliance.start_time_seconds - offset_seconds, training.period_seconds)


def create_privacy_schedule(alliance: Alliance) -> PrivacySchedule:
    """Return the schedule of an operator whose ledger is empty."""
    topology = alliance.topology
    return PrivacySchedule(
        topology.privacy, alliance.start_time_seconds, topology.training.period_seconds
    )
