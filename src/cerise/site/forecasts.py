"""Forecasts from a site's own history: the published model or the rule, tuned on the site."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from cerise.learning.forecast import Forecaster, Policy
from cerise.learning.history.series import Series, Values
from cerise.learning.outlook import forecast_prices
from cerise.learning.series import convert_to_hourly
from cerise.learning.tuning import tune_forecaster
from cerise.site.freshness import Model

# History that tuning can use: eight weeks of examples and the six weeks before them.
HISTORY_SECONDS = 14 * 7 * 86_400
RETUNING_SECONDS = 86_400
# A series without a value in this period gives no forecast.
MAX_SILENCE_SECONDS = 7 * 86_400
# Sites that share a source are on the local policy or on one of a few versions.
_MAX_CACHED_VERSION_COUNT = 5

# Maps the start of the decided interval to what is known then, by region or by meter name.
ReadHistory = Callable[[int], Mapping[str, Series]]


@dataclass
class _Tuning:
    start: int
    forecasters: dict[str, Forecaster]
    forecast_start: int | None = None
    forecasts: Mapping[str, Values] | None = None


class ForecastSource:
    """Forecasts the prices of all regions, which sites may share, or one site's meter.

    A tuned copy is stored under its parent's version, so it expires with its parent.
    """

    def __init__(self, read_history: ReadHistory, interval_seconds: int, *, is_meter: bool) -> None:
        self.read_history = read_history
        self._interval_seconds = interval_seconds
        self._is_meter = is_meter
        self._tunings: dict[int | None, _Tuning] = {}

    def compute_forecasts(self, model: Model | None, start: int) -> Mapping[str, Values]:
        """Return 24 hours from `start` for each recent series. None selects the local policy."""
        version = None if model is None else model.version
        tuning = self._tunings.pop(version, None)
        if tuning is None or not 0 <= start - tuning.start < RETUNING_SECONDS:
            tuning = _Tuning(start, {})
        self._tunings[version] = tuning
        if len(self._tunings) > (1 if self._is_meter else _MAX_CACHED_VERSION_COUNT):
            del self._tunings[next(iter(self._tunings))]
        if tuning.forecasts is not None and tuning.forecast_start == start:
            return tuning.forecasts
        forecasts = {}
        for name, series in self.read_history(start).items():
            if np.isnan(series.select_range(start - MAX_SILENCE_SECONDS, start + 1).values).all():
                continue
            if name not in tuning.forecasters:
                tuning.forecasters[name] = self._create_forecaster(model, series, start)
            # Known values replace their forecasts, which suits a meter as well as a price.
            forecasts[name] = forecast_prices(
                tuning.forecasters[name], series, start, self._interval_seconds
            )
        tuning.forecast_start, tuning.forecasts = start, forecasts
        return forecasts

    def _create_forecaster(self, model: Model | None, series: Series, start: int) -> Forecaster:
        if model is not None and not self._is_meter:
            # Tuning a published price network lowered its score.
            return model.policy.price
        policy = Policy() if model is None else model.policy
        past = convert_to_hourly(series.select_range(start - HISTORY_SECONDS, start))
        return tune_forecaster(policy.meter if self._is_meter else policy.price, past)
