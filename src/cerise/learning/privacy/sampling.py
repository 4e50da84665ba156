"""Selection of one round's training examples."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.eligibility import BLOCK_HOURS, PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries


@dataclass(frozen=True)
class PrivateSample:
    """`expected_count` follows from the series' time spans, never from their readings."""

    units: list[HourlySeries]
    expected_count: float


def sample_private_units(
    meters: Sequence[HourlySeries],
    schedule: PrivacySchedule,
    round_number: int,
    random: SecureRandom,
) -> PrivateSample:
    """Include each eligible unit independently (Poisson sampling), cut to its own hours."""
    selected: list[tuple[HourlySeries, int, int]] = []
    expected_count = 0.0
    for cohort in schedule.list_cohorts(round_number):
        units = []
        for meter in meters:
            ends = cohort.list_block_ends(meter.name, meter.start_hour, meter.end_hour)
            if ends and schedule.settings.unit == "site":
                units.append((meter, ends[0] - BLOCK_HOURS, ends[-1]))
            else:
                units += [(meter, end_hour - BLOCK_HOURS, end_hour) for end_hour in ends]
        if units:
            rate = calibrate_sampling_rate(schedule.settings, cohort.round_count)
            expected_count += rate * len(units)
            selected += [units[i] for i in np.flatnonzero(random.draw_uniform(len(units)) < rate)]
    return PrivateSample([meter.select_hours(*hours) for meter, *hours in selected], expected_count)
