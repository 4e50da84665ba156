"""Forecasts from a site's own history, blended with the published model if there is one."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from cerise.learning.forecast import Forecaster, RuleForecaster
from cerise.learning.history.series import Series, Values
from cerise.learning.model.dimensions import CONTEXT_HOURS, HORIZON_HOURS
from cerise.learning.outlook import forecast_prices, forecast_quantiles
from cerise.learning.series import convert_to_hourly
from cerise.learning.tuning import TUNING_HOURS, SiteFit
from cerise.site.freshness import Model

HISTORY_SECONDS = 3600 * (TUNING_HOURS + CONTEXT_HOURS)
# A series without a value in this period gives no forecast.
MAX_SILENCE_SECONDS = 7 * 86_400

# Maps the start of the decided interval to what is known then, by region or by meter name.
ReadHistory = Callable[[int], Mapping[str, Series]]


@dataclass(frozen=True)
class _CachedFit:
    fit: SiteFit
    hour: int
    delay_hours: int
    reading_count: int


class ForecastSource:
    """Forecasts the prices of all regions, which sites may share, or one site's meter.

    The blend is made for each forecast, so it never outlives the model in it.
    """

    def __init__(self, read_history: ReadHistory, interval_seconds: int, *, is_meter: bool) -> None:
        self.read_history = read_history
        self._interval_seconds = interval_seconds
        self._is_meter = is_meter
        self._fits: dict[str, _CachedFit] = {}
        self._forecasts: dict[str, Values] = {}
        self._forecast_key: tuple[int, int | None] | None = None

    def discard_forecasts(self) -> None:
        """Read the history again, also for a start that has a forecast."""
        self._forecast_key = None

    def compute_forecasts(self, model: Model | None, start: int) -> Mapping[str, Values]:
        """Return 24 hours from `start` for each recent series. None selects the local policy.

        A price forecast has one value per interval, which is NaN before the series' first price.
        A meter forecast is (interval, quantile).
        """
        model = model if self._is_meter else None
        key = (start, None if model is None else model.version)
        if key != self._forecast_key:
            parent = RuleForecaster() if model is None else model.policy.meter
            end = start + (1 if self._is_meter else 3600 * HORIZON_HOURS)
            self._forecasts = {
                name: self._forecast_series(name, series, parent, start)
                for name, series in self.read_history(start).items()
                if series.select_range(start - MAX_SILENCE_SECONDS, end).count_values()
            }
            self._forecast_key = key
        return self._forecasts

    def _forecast_series(self, name: str, series: Series, parent: Forecaster, start: int) -> Values:
        blend = self._update_fit(name, series, start // 3600).create_blend(parent)
        if self._is_meter:
            return forecast_quantiles(blend, series, start, self._interval_seconds)
        prices = forecast_prices(blend, series, start, self._interval_seconds)
        ends = start + self._interval_seconds * np.arange(1, len(prices) + 1)
        return np.where(ends > series.trim_missing().first_start, prices, np.nan)

    def _update_fit(self, name: str, series: Series, hour: int) -> SiteFit:
        """Fit again daily, after an import of more than a day, and when the delay changes."""
        past = series.select_range(3600 * hour - HISTORY_SECONDS, 3600 * hour)
        history = convert_to_hourly(past.resample(3600).trim_missing())
        delay_hours, reading_count = hour - history.end_hour, int(np.isfinite(history.values).sum())
        cached = self._fits.get(name)
        if (
            cached is None
            or cached.delay_hours != delay_hours
            or not 0 <= hour - cached.hour < HORIZON_HOURS
            or abs(reading_count - cached.reading_count) > HORIZON_HOURS
        ):
            cached = _CachedFit(SiteFit(history, delay_hours), hour, delay_hours, reading_count)
            self._fits[name] = cached
        return cached.fit
