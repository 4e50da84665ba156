"""The savings of every method at one site that no model was trained on."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacyUnit
from cerise.learning.evaluation.scenario import Span
from cerise.learning.evaluation.task import SiteDays, Task
from cerise.learning.features import cut_windows
from cerise.learning.forecast import Forecaster, RuleForecaster, load_policy
from cerise.learning.history.series import Series, Values
from cerise.learning.model.dimensions import HORIZON_HOURS, QUANTILE_WEIGHTS, WEEK_HOURS
from cerise.learning.model.layout import FloatArray
from cerise.learning.outlook import interpolate_hours
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.tuning import SiteFit

NEWCOMER_HISTORY_HOURS = 14 * 24
# A real site fits daily. With a long history this period gives nearly the same result.
_REFIT_DAY_COUNT = 7

# An inference file, and the unit under which it was trained.
TrainedModel = tuple[bytes, PrivacyUnit]


@dataclass(frozen=True)
class Savings:
    """Savings over the even schedule, with prices hidden, prices known, and everything known."""

    hidden: float
    known: float
    perfect: float

    def __add__(self, other: "Savings") -> "Savings":
        return Savings(
            self.hidden + other.hidden, self.known + other.known, self.perfect + other.perfect
        )


def compute_score(saving: float, perfect_saving: float) -> float:
    """Return `saving` in percent of `perfect_saving`, or 0 if nothing could be saved."""
    return 100 * saving / perfect_saving if perfect_saving > 1e-6 else 0.0


class Zone:
    """A zone's prices in the `test` span, and a site's own forecast of them from each hour."""

    def __init__(self, prices: Series, test: Span) -> None:
        self.test, self.interval_seconds = test, prices.interval_seconds
        self._prices = prices.select_range(3600 * test.start_hour, 3600 * test.end_hour).values
        hourly = convert_to_hourly(prices)
        self.mean_price = float(np.nanmean(hourly.select_hours(0, test.start_hour).values))
        forecasts = []
        for hours in np.arange(test.start_hour, test.end_hour).reshape(-1, WEEK_HOURS):
            blend = SiteFit(hourly.select_hours(0, hours[0])).create_blend(RuleForecaster())
            forecasts.append(blend.compute_quantiles(cut_windows(hourly, hours)[0], hours))
        self._forecasts = np.concatenate(forecasts) @ QUANTILE_WEIGHTS

    def get_actual_prices(self, hours: NDArray[np.int64]) -> Values:
        count = 3600 // self.interval_seconds
        first_indexes = count * (hours[:, None] - self.test.start_hour)
        return np.asarray(self._prices[first_indexes + np.arange(count * HORIZON_HOURS)])

    def get_forecasts(self, hours: NDArray[np.int64]) -> Values:
        hourly = self._forecasts[hours - self.test.start_hour]
        return interpolate_hours(hourly, 0, self.interval_seconds)


def score_site(
    models: Mapping[str, TrainedModel],
    tasks: Sequence[Task],
    index: int,
    meter: HourlySeries,
    zone: Zone,
) -> list[dict[str, Savings]]:
    """Return each task's savings by method, or no method if the site has no complete day.

    `index` seeds the hour at which plans start.
    """
    first_hour = np.random.default_rng(index).integers(24)
    last_hour = zone.test.end_hour - 2 * HORIZON_HOURS
    hours = np.arange(zone.test.start_hour, last_hour + 1, 24) + first_hour
    loads_kw, prices = cut_windows(meter, hours)[1], zone.get_actual_prices(hours)
    is_complete = np.isfinite(prices).all(axis=1) & np.isfinite(loads_kw).all(axis=1)
    results: list[dict[str, Savings]] = [{} for _ in tasks]
    if not is_complete.any():
        return results
    hours, prices = hours[is_complete], prices[is_complete]
    actual_kw = interpolate_hours(loads_kw[is_complete], 0, zone.interval_seconds)
    forecasters = {name: load_policy(*model).meter for name, model in models.items()}
    forecasts = forecast_methods(forecasters, meter, hours)
    for task, result in zip(tasks, results, strict=True):
        # Real time needs a plan for every interval, so it scores only every 24th day of a site.
        rows = slice(index % min(len(hours), 24), None, 24) if task.is_real_time else slice(None)
        tariff = task.create_tariff(zone.mean_price)
        days = SiteDays(task.site_kind, tariff, prices[rows], actual_kw[rows])
        perfect_saving = days.compute_saving(days.plan_with_foresight())
        plan, forecast_hours = days.plan_day_ahead, hours
        if task.is_real_time:
            plan, forecast_hours = days.plan_in_real_time, hours[rows, None] + np.arange(24)
        price_forecasts = zone.get_forecasts(forecast_hours)
        for name, hourly in forecasts.items():
            quantiles = interpolate_hours(hourly[rows].swapaxes(1, 2), 0, zone.interval_seconds)
            quantiles = quantiles.swapaxes(1, 2)
            result[name] = Savings(
                days.compute_saving(plan(price_forecasts, quantiles)),
                days.compute_saving(days.plan_day_ahead(prices[rows], quantiles)),
                perfect_saving,
            )
    return results


def forecast_methods(
    models: Mapping[str, Forecaster], meter: HourlySeries, hours: NDArray[np.int64]
) -> dict[str, FloatArray]:
    """Return each method's quantiles from each of `hours`, given only the readings before it."""
    forecasts: dict[str, list[FloatArray]] = defaultdict(list)
    windows, rule = cut_windows(meter, hours)[0], RuleForecaster()

    def add_forecasts(name: str, forecaster: Forecaster, rows: slice = slice(None)) -> None:
        forecasts[name].append(forecaster.compute_quantiles(windows[rows], hours[rows]))

    for name, forecaster in {"rule": rule, **models}.items():
        add_forecasts(name, forecaster)
    for row in range(0, len(hours), _REFIT_DAY_COUNT):
        fit, rows = SiteFit(meter.select_hours(0, hours[row])), slice(row, row + _REFIT_DAY_COUNT)
        add_forecasts("site_local", fit.create_blend(rule), rows)
        for name, model in models.items():
            add_forecasts(f"{name}_tuned", fit.create_blend(model), rows)

    windows[:, :-NEWCOMER_HISTORY_HOURS] = np.nan
    add_forecasts("newcomer_rule", rule)
    for row, hour in enumerate(hours):
        fit = SiteFit(meter.select_hours(hour - NEWCOMER_HISTORY_HOURS, hour))
        for name, model in {**models, "local": rule}.items():
            add_forecasts(f"newcomer_{name}", fit.create_blend(model), slice(row, row + 1))
    return {name: np.concatenate(parts) for name, parts in forecasts.items()}
