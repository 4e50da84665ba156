"""A simulated alliance of real meters and prices, split by meter and by time."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.series import Series
from cerise.learning.model.dimensions import WEEK_HOURS
from cerise.learning.series import HourlySeries, convert_to_hourly

OPERATOR_COUNT = 14
PEAK_KW = 1000.0
MIN_WEEK_COUNT = 10
MAX_WEEK_COUNT = 52
_TEST_WEEK_FRACTION = 1 / 4
_SCORED_METER_FRACTION = 1 / 3


@dataclass(frozen=True)
class Span:
    """The hours in [start_hour, end_hour) since the Unix epoch."""

    start_hour: int
    end_hour: int

    def format_range(self) -> str:
        return "/".join(format_time(3600 * hour) for hour in (self.start_hour, self.end_hour))


@dataclass(frozen=True)
class Scenario:
    """`training_meters` end where the test starts. No model is trained on `scored_meters`."""

    training_meters: list[HourlySeries]
    scored_meters: list[HourlySeries]
    zones: list[Series]
    training: Span
    test: Span

    def list_operator_sites(self, site_count: int) -> list[list[HourlySeries]]:
        """Divide the training meters among the operators, and repeat them up to `site_count`."""
        count = len(self.training_meters)
        shares = np.array_split(np.arange(max(count, OPERATOR_COUNT)) % count, OPERATOR_COUNT)
        return [
            [
                replace(self.training_meters[index], name=f"site {number}")
                for number, index in enumerate(np.resize(share, site_count))
            ]
            for share in shares
        ]


def create_scenario(prices: Sequence[Series], loads: Sequence[Series], seed: int) -> Scenario:
    """Hold out a random third of the meters, and the last quarter of the weeks."""
    timeline, meters = _align_meters(prices, [convert_to_hourly(series) for series in loads])
    week_count = (timeline.end_hour - timeline.start_hour) // WEEK_HOURS
    test_hour = timeline.end_hour - WEEK_HOURS * round(_TEST_WEEK_FRACTION * week_count)
    test = Span(test_hour, timeline.end_hour)
    zones = [
        series
        for series in prices
        if series.first_start <= 3600 * (test_hour - 2 * WEEK_HOURS)
        and series.end > 3600 * (test.end_hour - WEEK_HOURS)
    ]
    if not zones:
        raise InputError(f"no price series covers {timeline.format_range()}; supply one that does")
    scaled_meters = []
    for index in np.random.default_rng(seed).permutation(len(meters)):
        meter = meters[index].select_hours(timeline.start_hour, timeline.end_hour)
        past = meter.select_hours(0, test_hour).values
        if (past > 0).any() and (peak := float(np.nanpercentile(past, 99))) > 0:
            scaled_meters.append(replace(meter, values=meter.values * (PEAK_KW / peak)))
    if len(scaled_meters) < 2:
        raise InputError(
            f"{len(scaled_meters)} load series have positive values before the test span; supply "
            "at least 2, because the scored meters are left out of training"
        )
    scored_count = round(_SCORED_METER_FRACTION * len(scaled_meters))
    training_meters = [meter.select_hours(0, test_hour) for meter in scaled_meters[scored_count:]]
    training = Span(timeline.start_hour, test_hour)
    return Scenario(training_meters, scaled_meters[:scored_count], zones, training, test)


def _align_meters(
    prices: Sequence[Series], meters: Sequence[HourlySeries]
) -> tuple[Span, list[HourlySeries]]:
    """Return the last weeks that the prices and the median meter can cover, and the meters.

    Meters from another time than the prices are moved by whole weeks, which keeps their weekdays.
    """
    start_hour = min(series.first_start for series in prices) // 3600
    end_hour = max(series.end for series in prices) // 3600
    lengths = {
        "prices": end_hour - start_hour,
        "loads": int(np.median([len(meter.values) for meter in meters])),
    }
    for name, length in lengths.items():
        if length < MIN_WEEK_COUNT * WEEK_HOURS:
            raise InputError(
                f"the {name} cover {length // 24} days; a split into training and test needs at "
                f"least {7 * MIN_WEEK_COUNT}"
            )

    def is_concurrent(meter: HourlySeries) -> bool:
        overlap_hours = min(meter.end_hour, end_hour) - max(meter.start_hour, start_hour)
        return overlap_hours >= MIN_WEEK_COUNT * WEEK_HOURS

    concurrent_ends = [meter.end_hour for meter in meters if is_concurrent(meter)]
    last_hour = min(end_hour, int(np.median(concurrent_ends or [end_hour])))
    aligned = []
    for meter in meters:
        weeks = 0 if is_concurrent(meter) else math.ceil((last_hour - meter.end_hour) / WEEK_HOURS)
        aligned.append(replace(meter, start_hour=meter.start_hour + WEEK_HOURS * weeks))
    week_count = min(min(last_hour - start_hour, lengths["loads"]) // WEEK_HOURS, MAX_WEEK_COUNT)
    return Span(last_hour - WEEK_HOURS * week_count, last_hour), aligned
