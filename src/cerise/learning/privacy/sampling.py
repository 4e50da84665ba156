"""Selection of one round's privacy units."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import compress
from typing import NamedTuple

from cerise.learning.features import EXAMPLE_HOURS
from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.eligibility import PrivacySchedule, compute_site_id
from cerise.learning.privacy.noise import SecureRandom

# The sites that a round draws under unit = "none".
_SITE_BATCH_SIZE = 64
# A site enters the ledger once its readings span this long. Its forecasts read the last 28 days.
MIN_HISTORY_HOURS = 30 * 24
# A site trains on this much of its latest readings, so that the model follows a change.
RECENT_HOURS = 365 * 24


class Span(NamedTuple):
    """The hours [start_hour, end_hour) of one site. In a round, `name` is its privacy ID."""

    name: str
    start_hour: int
    end_hour: int

    @classmethod
    def from_summary(cls, summary: SeriesSummary) -> "Span":
        return cls(summary.name, summary.first_start // 3600, -(-summary.end // 3600))

    @property
    def has_example(self) -> bool:
        return self.end_hour - self.start_hour >= EXAMPLE_HOURS

    @property
    def has_start_history(self) -> bool:
        return self.end_hour - self.start_hour >= MIN_HISTORY_HOURS


class Sample(NamedTuple):
    """`eligible_count` has no noise, so it must not leave the operator."""

    units: list[Span]
    eligible_count: int


def find_max_sampling_rate(schedule: PrivacySchedule) -> float:
    """Return the largest rate at which any round samples a site."""
    rounds = schedule.site_rounds
    round_counts = (rounds.initial_calibration_count, rounds.first_year_round_count)
    return max(calibrate_sampling_rate(schedule.settings, count) for count in round_counts)


def sample_units(
    sites: Sequence[Span],
    schedule: PrivacySchedule,
    round_number: int,
    random: SecureRandom,
    candidate_rate: float = 1.0,
) -> Sample:
    """Include each eligible unit independently (Poisson sampling).

    The caller must keep only those units that an independent draw at `candidate_rate` included.
    """
    sites = [site for site in sites if site.has_example]
    if schedule.settings.unit == "none":
        indexes = random.draw_integers(_SITE_BATCH_SIZE if sites else 0, len(sites))
        return Sample([sites[index] for index in indexes], len(sites))
    selected: list[Span] = []
    eligible_count = 0
    for units, round_count in _list_eligible_units(sites, schedule, round_number):
        rate = calibrate_sampling_rate(schedule.settings, round_count)
        selected += compress(units, candidate_rate * random.draw_uniform(len(units)) < rate)
        eligible_count += len(units)
    return Sample(selected, eligible_count)


def _list_eligible_units(
    sites: Sequence[Span], schedule: PrivacySchedule, round_number: int
) -> Iterator[tuple[list[Span], int]]:
    """Yield groups of disjoint units, each with the round count that sets its sampling rate."""
    sites_by_first_round = defaultdict(list)
    for name, start_hour, end_hour in sites:
        first_round = schedule.first_round_by_site.get(compute_site_id(name))
        if first_round is not None:
            start_hour = max(start_hour, end_hour - RECENT_HOURS)
            sites_by_first_round[first_round].append(Span(name, start_hour, end_hour))
    for first_round, units in sites_by_first_round.items():
        if round_count := schedule.find_calibration_count(first_round, round_number):
            yield units, round_count
