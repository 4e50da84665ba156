"""Selection of one round's training examples."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cerise.learning.features import Examples, create_examples
from cerise.learning.model.layout import HORIZON_HOURS
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.eligibility import BLOCK_HOURS, PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries


@dataclass(frozen=True)
class PrivateSample:
    """`expected_count` follows from the series' time spans, never from their readings."""

    examples: Examples
    expected_count: float


def sample_windows(
    series_list: Sequence[HourlySeries], count: int, random: SecureRandom
) -> Examples:
    """Draw up to `count` 8-day windows, uniformly and with overlap. This is not private."""
    usable = [series for series in series_list if len(series.values) >= BLOCK_HOURS]
    if not usable:
        return _gather_examples([])
    totals = np.cumsum([len(series.values) - BLOCK_HOURS + 1 for series in usable])
    positions = random.draw_integers(count, int(totals[-1]))
    indexes = np.searchsorted(totals, positions, side="right")
    return _gather_examples(
        [
            (usable[index], usable[index].end_hour - int(totals[index] - 1 - position))
            for index, position in zip(indexes, positions, strict=True)
        ]
    )


def sample_private_examples(
    meters: Sequence[HourlySeries],
    schedule: PrivacySchedule,
    round_number: int,
    random: SecureRandom,
) -> PrivateSample:
    """Include each eligible unit independently (Poisson sampling), as at most one example."""
    selected: list[tuple[HourlySeries, int]] = []
    expected_count = 0.0
    for cohort in schedule.list_cohorts(round_number):
        units = []
        for meter in meters:
            ends = cohort.list_block_ends(meter.name, meter.start_hour, meter.end_hour)
            if ends and schedule.settings.unit == "site":
                units.append((meter, ends[int(random.draw_integers(1, len(ends))[0])]))
            else:
                units += [(meter, end_hour) for end_hour in ends]
        if units:
            rate = calibrate_sampling_rate(schedule.settings, cohort.round_count)
            expected_count += rate * len(units)
            selected += [units[i] for i in np.flatnonzero(random.draw_uniform(len(units)) < rate)]
    return PrivateSample(_gather_examples(selected), expected_count)


def _gather_examples(blocks: Sequence[tuple[HourlySeries, int]]) -> Examples:
    """Return the examples of the blocks given as (series, end hour)."""
    values = np.empty((len(blocks), BLOCK_HOURS), np.float32)
    for row, (series, end_hour) in zip(values, blocks, strict=True):
        end_index = end_hour - series.start_hour
        row[:] = series.values[end_index - BLOCK_HOURS : end_index]
    return create_examples(values, [end_hour - HORIZON_HOURS for _, end_hour in blocks])
