"""Which blocks may be used in which round.

The answer depends only on the site's name, the block's end and the round number. It uses no
stored state, so neither an old disk nor a second import can make a retired block eligible.
"""

import hashlib
import math
from dataclasses import dataclass

import msgspec

from cerise.config.privacy import PrivacySettings
from cerise.learning.features import EXAMPLE_HOURS

BLOCK_HOURS = EXAMPLE_HOURS


@dataclass(frozen=True)
class Cohort:
    """The blocks whose end hour is in (`after_hour`, `last_hour`].

    Each of them is eligible in `round_count` rounds in all.
    """

    after_hour: int
    last_hour: int
    round_count: int

    def list_block_ends(self, site_name: str, start_hour: int, end_hour: int) -> range:
        """Return the end hours of the site's blocks that lie within [start_hour, end_hour)."""
        first = max(self.after_hour + 1, start_hour + BLOCK_HOURS)
        first += (get_block_offset(site_name) - first) % BLOCK_HOURS
        return range(first, min(self.last_hour, end_hour) + 1, BLOCK_HOURS)


def get_block_offset(site_name: str) -> int:
    """Return the hour, modulo 192, at which the site's blocks end. Sites are staggered."""
    return int.from_bytes(hashlib.sha256(site_name.encode()).digest()[:8], "little") % BLOCK_HOURS


class PrivacySchedule(msgspec.Struct, frozen=True):
    """The privacy settings, and the alliance's clock: round 0 starts at `start_seconds`."""

    settings: PrivacySettings
    start_seconds: float
    period_seconds: float

    @property
    def start_hour(self) -> int:
        return math.floor(self.start_seconds / 3600)

    @property
    def live_round_count(self) -> int:
        """The rounds in which a block that ends after the start is eligible: 8 days' worth."""
        return math.ceil(BLOCK_HOURS * 3600 / self.period_seconds)

    @property
    def backlog_rounds(self) -> range:
        first_round = self.settings.backlog_first_round
        return range(first_round, first_round + self.settings.backlog_round_count)

    def get_released_hour(self, round_number: int) -> int:
        """Return the latest block end that has become eligible by `round_number`."""
        round_start = self.start_seconds + round_number * self.period_seconds
        return math.floor(round_start / 3600) - self.settings.import_delay_hours

    def get_first_live_round(self, end_hour: int) -> int:
        """Return the round in which a block that ends after the start becomes eligible."""
        release_seconds = 3600 * (end_hour + self.settings.import_delay_hours)
        return math.ceil((release_seconds - self.start_seconds) / self.period_seconds)

    def list_cohorts(self, round_number: int) -> list[Cohort]:
        """Return the disjoint cohorts that are eligible in `round_number`."""
        cohorts = []
        if round_number in self.backlog_rounds:
            cohorts.append(Cohort(0, self.start_hour, self.settings.backlog_round_count))
        if self.settings.unit == "block":
            retired_hour = self.get_released_hour(round_number - self.live_round_count)
            after_hour = max(self.start_hour, retired_hour)
            last_hour = self.get_released_hour(round_number)
            if after_hour < last_hour:
                cohorts.append(Cohort(after_hour, last_hour, self.live_round_count))
        return cohorts
