"""The score: the share of the perfect-foresight saving over an even schedule that is captured."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from cerise.errors import InputError
from cerise.learning.evaluation.scenario import PEAK_KW, SCORED_SITES_PER_OPERATOR, Operator, Span
from cerise.learning.forecast import Forecaster, Policy, is_rule
from cerise.learning.history.series import Values
from cerise.learning.model.layout import HISTORY_HOURS, HORIZON_HOURS
from cerise.learning.outlook import interpolate_hours, merge_published_prices
from cerise.learning.planner import plan_site
from cerise.learning.series import HourlySeries
from cerise.learning.sites import BatteryBank, ChargingDepot, DataCenterPark, Job, Outlook, Tariff
from cerise.learning.tuning import tune_forecaster

SiteKind = Literal["data-center", "depot", "battery"]

POWER_CAP_KW = 0.5 * PEAK_KW
DAILY_ENERGY_KWH = 6 * POWER_CAP_KW
BATTERY_KWH = 2 * POWER_CAP_KW
# Each vehicle group's arrival and departure, in hours from the start of the plan.
VEHICLE_WINDOWS = ((0, 12), (4, 18), (10, 24))


@dataclass(frozen=True)
class Task:
    """What every site schedules each day.

    `overrun_ratio` is the surcharge above the subscribed power, as a multiple of the zone's mean
    price. With `is_real_time` the plan is revised every interval, once that interval's price is
    out; otherwise it is fixed a day ahead.
    """

    site_kind: SiteKind = "data-center"
    overrun_ratio: float = 2.0
    is_real_time: bool = False

    def __post_init__(self) -> None:
        if self.is_real_time and self.site_kind != "data-center":
            raise InputError(f"--real-time scores data centers only, not {self.site_kind!r}")
        if not math.isfinite(self.overrun_ratio):
            raise InputError(f"overrun_ratio={self.overrun_ratio} must be a finite number")


@dataclass(frozen=True)
class Savings:
    """Savings over the even schedule, summed over site-days, with prices hidden and known."""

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


class SiteDays:
    """One operator's scored sites on each day of `span`. Plans start at staggered hours."""

    def __init__(self, operator: Operator, span: Span, task: Task) -> None:
        self._operator, self._span, self._task = operator, span, task
        self._meters = operator.meters[:SCORED_SITES_PER_OPERATOR]
        prices = operator.prices.resample(max(300, operator.prices.interval_seconds))
        self._interval_seconds = prices.interval_seconds
        self._intervals_per_hour = 3600 // prices.interval_seconds
        earlier = Span(0, span.start_hour).cut_series(operator.hourly_prices).values
        mean_price = abs(float(np.nanmean(earlier)))
        self._tariff = Tariff(PEAK_KW, min(task.overrun_ratio * mean_price, 1e6))

        days = np.arange(span.start_hour, span.end_hour - 2 * HORIZON_HOURS + 1, 24)
        site_indexes = np.repeat(np.arange(len(self._meters)), len(days))
        hours = np.tile(days, len(self._meters)) + 24 * site_indexes // len(self._meters)
        actual_prices = np.stack(
            [prices.select_range(3600 * h, 3600 * (h + HORIZON_HOURS)).values for h in hours]
        )
        loads = np.stack(
            [
                self._meters[index].get_window(hour, hour + HORIZON_HOURS)
                for index, hour in zip(site_indexes, hours, strict=True)
            ]
        )
        is_complete = np.isfinite(actual_prices).all(axis=1) & np.isfinite(loads).all(axis=1)
        self._site_indexes, self._hours = site_indexes[is_complete], hours[is_complete]
        self._prices = actual_prices[is_complete]
        self._loads = interpolate_hours(loads[is_complete], 0, self._interval_seconds)
        self._even_cost = self._compute_cost(self._create_even_schedule())
        self._perfect_saving = self._compute_saving(self._plan_days(self._prices, self._loads))

    def __len__(self) -> int:
        return len(self._hours)

    def compute_savings(self, policy: Policy, is_tuned: bool = False) -> Savings:
        """With `is_tuned`, each site tunes `policy` every week on its history up to then."""
        loads = np.empty((len(self), HORIZON_HOURS))
        for index, meter in enumerate(self._meters):
            rows = self._site_indexes == index
            forecasters = self._list_forecasters(policy.meter, meter, is_tuned)
            loads[rows] = self._forecast_hours(forecasters, meter, self._hours[rows])
        loads = interpolate_hours(loads, 0, self._interval_seconds)
        forecasters = self._list_forecasters(
            policy.price, self._operator.hourly_prices, is_tuned and is_rule(policy.price)
        )
        if self._task.is_real_time:
            hidden_kw = self._run_in_real_time(forecasters, loads)
        else:
            hourly = self._forecast_hours(forecasters, self._operator.hourly_prices, self._hours)
            hidden_kw = self._plan_days(interpolate_hours(hourly, 0, self._interval_seconds), loads)
        return Savings(
            self._compute_saving(hidden_kw),
            self._compute_saving(self._plan_days(self._prices, loads)),
            self._perfect_saving,
        )

    def _list_forecasters(
        self, parent: Forecaster, series: HourlySeries, is_tuned: bool
    ) -> list[Forecaster]:
        """Return the forecaster of each week of the span."""
        return [
            tune_forecaster(parent, Span(0, hour).cut_series(series)) if is_tuned else parent
            for hour in range(self._span.start_hour, self._span.end_hour, HISTORY_HOURS)
        ]

    def _forecast_hours(
        self, forecasters: Sequence[Forecaster], series: HourlySeries, hours: NDArray[np.int64]
    ) -> Values:
        windows = series.get_values(hours[:, None] + np.arange(-HISTORY_HOURS, 0))
        weeks = (hours - self._span.start_hour) // HISTORY_HOURS
        forecast = np.empty((len(hours), HORIZON_HOURS))
        for forecaster in {id(forecaster): forecaster for forecaster in forecasters}.values():
            rows = np.array([other is forecaster for other in forecasters])[weeks]
            if rows.any():
                forecast[rows] = forecaster.compute_forecast(windows[rows], hours[rows])
        return forecast

    def _run_in_real_time(self, forecasters: Sequence[Forecaster], loads: Values) -> Values:
        """Run only the first interval of each plan. The price forecast is renewed hourly."""
        power_kw = np.zeros_like(self._prices)
        remaining_kw = np.full(len(self), DAILY_ENERGY_KWH * self._intervals_per_hour)
        interval_count = power_kw.shape[1]
        for index in range(interval_count):
            hour, offset = divmod(index, self._intervals_per_hour)
            if offset == 0:
                series = self._operator.hourly_prices
                hourly = self._forecast_hours(forecasters, series, self._hours + hour)
                expected = interpolate_hours(hourly, 0, self._interval_seconds)
            forecast = expected[:, offset : offset + interval_count - index]
            published = np.full(forecast.shape, np.nan)
            published[:, 0] = self._prices[:, index]
            prices = merge_published_prices(forecast, published, self._interval_seconds)
            for row, total_kw in enumerate(remaining_kw):
                energy_kwh = max(total_kw / self._intervals_per_hour, 0)
                site = self._create_park(energy_kwh, interval_count - index)
                outlook = Outlook(self._interval_seconds, prices[row], loads[row, index:])
                power_kw[row, index] = plan_site(site, outlook).power_kw[0]
            remaining_kw -= power_kw[:, index]
        return power_kw

    def _create_park(self, energy_kwh: float, interval_count: int) -> DataCenterPark:
        job = Job(energy_kwh, POWER_CAP_KW, 0, interval_count)
        return DataCenterPark([job], POWER_CAP_KW, self._tariff)

    def _plan_days(self, prices: Values, loads: Values) -> Values:
        site: BatteryBank | ChargingDepot | DataCenterPark
        if self._task.site_kind == "data-center":
            site = self._create_park(DAILY_ENERGY_KWH, prices.shape[1])
        elif self._task.site_kind == "battery":
            half_kwh = BATTERY_KWH / 2
            site = BatteryBank(BATTERY_KWH, POWER_CAP_KW, half_kwh, half_kwh, self._tariff)
        else:
            site = ChargingDepot(self._list_vehicles(), POWER_CAP_KW, self._tariff, 1.0)
        power_kw = np.empty_like(prices)
        for row, price_row, load_row in zip(power_kw, prices, loads, strict=True):
            row[:] = plan_site(site, Outlook(self._interval_seconds, price_row, load_row)).power_kw
        return power_kw

    def _list_vehicles(self) -> list[Job]:
        energy_kwh, count = DAILY_ENERGY_KWH / len(VEHICLE_WINDOWS), self._intervals_per_hour
        return [
            Job(energy_kwh, POWER_CAP_KW / 2, count * arrival, count * departure)
            for arrival, departure in VEHICLE_WINDOWS
        ]

    def _create_even_schedule(self) -> Values:
        """Each job's energy spread evenly over its window. A battery stays idle."""
        power_kw = np.zeros(HORIZON_HOURS * self._intervals_per_hour)
        if self._task.site_kind == "data-center":
            power_kw += DAILY_ENERGY_KWH / HORIZON_HOURS
        elif self._task.site_kind == "depot":
            for job in self._list_vehicles():
                window = power_kw[job.release_index : job.deadline_index]
                window += job.energy_kwh * self._intervals_per_hour / len(window)
        return power_kw

    def _compute_cost(self, power_kw: Values) -> float:
        rates = self._tariff.compute_cost_rate(self._prices, self._loads, power_kw)
        return float(rates.sum()) / self._intervals_per_hour

    def _compute_saving(self, power_kw: Values) -> float:
        return self._even_cost - self._compute_cost(power_kw)
