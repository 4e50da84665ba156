"""The rounds in which a site is eligible, given its first round. They never depend on readings.

Every operator adds noise in every round, so a budget is worth most when all sites spend it in the
same rounds. After its initial rounds, a site therefore takes part only in common rounds, whose
numbers are multiples of an interval. See journal/training-schedule.md.
"""

import math
from dataclasses import dataclass

from cerise.config.privacy import PrivacySettings

DAY_SECONDS = 86_400
YEAR_SECONDS = 365 * DAY_SECONDS
# A new site takes part in 8 common rounds a day for 90 days, and later in the first of each 8.
_DAILY_ROUND_COUNT = 8
_FREQUENT_ROUND_COUNT = 90 * _DAILY_ROUND_COUNT


@dataclass(frozen=True)
class SiteRounds:
    """The public schedule of an alliance."""

    settings: PrivacySettings
    period_seconds: float

    @property
    def frequent_interval(self) -> int:
        """The rounds from one common round to the next: 3 hours' worth."""
        return math.ceil(DAY_SECONDS / _DAILY_ROUND_COUNT / self.period_seconds)

    @property
    def daily_interval(self) -> int:
        return _DAILY_ROUND_COUNT * self.frequent_interval

    @property
    def daily_phase_offset(self) -> int:
        """The rounds from a site's first one until it takes part only once a day."""
        return self.settings.backlog_round_count + _FREQUENT_ROUND_COUNT * self.frequent_interval

    @property
    def first_year_round_count(self) -> int:
        """The most rounds in which a site is eligible within 365 days of its first."""
        initial_count = self.settings.backlog_round_count
        remaining = max(math.ceil(YEAR_SECONDS / self.period_seconds) - initial_count, 0)
        frequent_length = min(remaining, _FREQUENT_ROUND_COUNT * self.frequent_interval)
        return (
            initial_count
            + math.ceil(frequent_length / self.frequent_interval)
            + math.ceil((remaining - frequent_length) / self.daily_interval)
        )

    @property
    def initial_calibration_count(self) -> int:
        """The round count whose calibrated sampling rate applies in a site's initial rounds."""
        if self.settings.has_lifetime_budget:
            return self.settings.backlog_round_count
        return self.first_year_round_count

    def get_round_kind(self, round_number: int) -> int:
        """Return 2 for a daily common round, and 1 for another common round.

        Other rounds have a kind of at most 0, which changes at each round in which sites start.
        """
        intervals = (self.frequent_interval, self.daily_interval)
        offset = max(round_number - self.settings.backlog_first_round, 0)
        start_index = offset // self.settings.backlog_round_count
        return sum(round_number % interval == 0 for interval in intervals) or -start_index

    def find_start(self, earliest_round: int) -> int:
        """Return the first round of a site that is ready from `earliest_round` on.

        Sites start together, at the multiples of the initial round count. Only in the alliance's
        first such span does a site start at once.
        """
        offset = earliest_round - self.settings.backlog_first_round
        length = self.settings.backlog_round_count
        return earliest_round if offset < length else earliest_round + -offset % length

    def list_initial_rounds(self, first_round: int) -> range:
        return range(first_round, first_round + self.settings.backlog_round_count)

    def list_common_rounds(self, first_round: int, within: range) -> tuple[range, range]:
        """Return the site's frequent and daily rounds among the consecutive rounds `within`."""
        frequent_start = self.list_initial_rounds(first_round).stop
        daily_start = first_round + self.daily_phase_offset

        def list_multiples(start: int, stop: int, interval: int) -> range:
            start = max(start, within.start)
            return range(start + -start % interval, min(stop, within.stop), interval)

        return (
            list_multiples(frequent_start, daily_start, self.frequent_interval),
            list_multiples(daily_start, within.stop, self.daily_interval),
        )
