"""A simulated alliance, built from real prices and load profiles and split by time."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.learning.history.series import Series
from cerise.learning.model.layout import HISTORY_HOURS, FloatArray
from cerise.learning.series import HourlySeries, TrainingHistory, convert_to_hourly

OPERATOR_COUNT = 14
SCORED_OPERATOR_COUNT = 6
SCORED_SITES_PER_OPERATOR = 8
NEWCOMER_SITE_COUNT = 5
NEWCOMER_HISTORY_HOURS = 14 * 24
PEAK_KW = 1000.0
MIN_WEEK_COUNT = 10
MAX_WEEK_COUNT = 52
_TRAINING_FRACTION = 0.6
_VALIDATION_FRACTION = 0.15
_SITE_NOISE = 0.05
_YEAR_HOURS = 8765.82


@dataclass(frozen=True)
class Span:
    """The hours in [start_hour, end_hour) since the Unix epoch."""

    start_hour: int
    end_hour: int

    def cut_series(self, series: HourlySeries) -> HourlySeries:
        """Return a view of the part of `series` within the span."""
        first = max(self.start_hour, series.start_hour)
        stop = max(self.end_hour, first) - series.start_hour
        return HourlySeries(series.name, first, series.values[first - series.start_hour : stop])

    def format_range(self) -> str:
        return "/".join(format_time(3600 * hour) for hour in (self.start_hour, self.end_hour))


@dataclass(frozen=True)
class Operator:
    """Sites over all three spans, and their zone's prices: hourly, and at their own resolution."""

    meters: list[HourlySeries]
    hourly_prices: HourlySeries
    prices: Series

    def get_history(self, meter_span: Span, price_span: Span) -> TrainingHistory:
        return TrainingHistory(
            [meter_span.cut_series(meter) for meter in self.meters],
            [price_span.cut_series(self.hourly_prices)],
        )


@dataclass(frozen=True)
class Scenario:
    """The newcomer is not a member: no model of the alliance is trained on its sites."""

    operators: list[Operator]
    scored_indexes: list[int]
    newcomer: Operator
    training: Span
    validation: Span
    test: Span

    def get_training_history(self, operator: Operator) -> TrainingHistory:
        return operator.get_history(self.training, Span(0, self.training.end_hour))


def create_scenario(
    prices: Sequence[Series], loads: Sequence[Series], site_count: int, seed: int
) -> Scenario:
    """Deal the load profiles and the price zones out to the operators and one newcomer."""
    random = np.random.default_rng(seed)
    hourly_prices = [convert_to_hourly(series) for series in prices]
    timeline, profiles = _align_profiles(hourly_prices, [convert_to_hourly(s) for s in loads])
    week_count = (timeline.end_hour - timeline.start_hour) // HISTORY_HOURS
    training_end, validation_end = (
        timeline.start_hour + HISTORY_HOURS * round(fraction * week_count)
        for fraction in (_TRAINING_FRACTION, _TRAINING_FRACTION + _VALIDATION_FRACTION)
    )
    profiles = _scale_profiles(profiles, training_end - timeline.start_hour)
    zones = [
        (hourly, series)
        for hourly, series in zip(hourly_prices, prices, strict=True)
        if hourly.start_hour < training_end - 2 * HISTORY_HOURS
    ]
    # Zones that reach the end of the test come first, and only they are scored.
    zones.sort(key=lambda zone: zone[0].end_hour <= timeline.end_hour - HISTORY_HOURS)
    scored_zone_count = sum(zone[0].end_hour > timeline.end_hour - HISTORY_HOURS for zone in zones)
    if scored_zone_count == 0:
        raise InputError(f"no price series covers {timeline.format_range()}; supply one that does")

    order = np.resize(random.permutation(len(profiles)), max(len(profiles), OPERATOR_COUNT + 1))
    *groups, newcomer_group = np.array_split(order, OPERATOR_COUNT + 1)
    operators = [
        Operator(
            _create_meters(f"operator {index}", profiles[group], site_count, timeline, random),
            *zones[index % len(zones)],
        )
        for index, group in enumerate(groups)
    ]
    newcomer = Operator(
        _create_meters("newcomer", profiles[newcomer_group], NEWCOMER_SITE_COUNT, timeline, random),
        *zones[seed % scored_zone_count],
    )
    scored = [index for index in range(OPERATOR_COUNT) if index % len(zones) < scored_zone_count]
    return Scenario(
        operators,
        scored[:SCORED_OPERATOR_COUNT],
        newcomer,
        Span(timeline.start_hour, training_end),
        Span(training_end, validation_end),
        Span(validation_end, timeline.end_hour),
    )


def _align_profiles(
    prices: Sequence[HourlySeries], loads: Sequence[HourlySeries]
) -> tuple[Span, FloatArray]:
    """Return the last whole weeks that both files can cover, and the loads over them.

    Loads from another time are moved by whole weeks to the same season, and wrap around at their
    end. No load hour is used twice, so none is in both training and test.
    """
    price_span, load_span = (
        Span(min(s.start_hour for s in group), max(s.end_hour for s in group))
        for group in (prices, loads)
    )
    for name, span in (("prices", price_span), ("loads", load_span)):
        if span.end_hour - span.start_hour < MIN_WEEK_COUNT * HISTORY_HOURS:
            raise InputError(
                f"the {name} cover {(span.end_hour - span.start_hour) // 24} days; a split into "
                f"training, validation and test needs at least {7 * MIN_WEEK_COUNT}"
            )
    end_hour = min(price_span.end_hour, load_span.end_hour)
    length = end_hour - max(price_span.start_hour, load_span.start_hour)
    is_concurrent = length >= MIN_WEEK_COUNT * HISTORY_HOURS
    if not is_concurrent:
        end_hour = price_span.end_hour
        length = min(span.end_hour - span.start_hour for span in (price_span, load_span))
    length = HISTORY_HOURS * min(length // HISTORY_HOURS, MAX_WEEK_COUNT)
    hours = np.arange(end_hour - length, end_hour)
    if not is_concurrent:
        year_count = round((hours[0] - load_span.start_hour) / _YEAR_HOURS)
        hours -= HISTORY_HOURS * round(year_count * _YEAR_HOURS / HISTORY_HOURS)
        hours = load_span.start_hour + (hours - load_span.start_hour) % length
    return Span(end_hour - length, end_hour), np.stack([s.get_values(hours) for s in loads])


def _scale_profiles(profiles: FloatArray, training_hours: int) -> FloatArray:
    """Scale each profile's 99th percentile in training to PEAK_KW. Drops those with no load."""
    peaks = np.percentile(np.nan_to_num(profiles[:, :training_hours]), 99, axis=1)
    if not (peaks > 0).any():
        raise InputError("no load series has positive values in the training span")
    return np.asarray(PEAK_KW * profiles[peaks > 0] / peaks[peaks > 0, None], np.float32)


def _create_meters(
    operator_name: str,
    profiles: FloatArray,
    site_count: int,
    timeline: Span,
    random: np.random.Generator,
) -> list[HourlySeries]:
    """Each site is mostly one of the operator's profiles, plus a second one and hourly noise."""
    primary = np.arange(site_count) % len(profiles)
    secondary = random.integers(len(profiles), size=site_count)
    shares = random.uniform(0, 0.4, (site_count, 1)).astype(np.float32)
    values = (1 - shares) * profiles[primary] + shares * profiles[secondary]
    values *= 1 + _SITE_NOISE * random.standard_normal(values.shape, np.float32)
    return [
        HourlySeries(f"{operator_name} site {index}", timeline.start_hour, row)
        for index, row in enumerate(values)
    ]
