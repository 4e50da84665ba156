"""What a scored site schedules each day, and what that costs."""

import math
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from cerise.errors import InputError
from cerise.learning.evaluation.scenario import PEAK_KW
from cerise.learning.history.series import Values
from cerise.learning.outlook import create_outlook, merge_published_prices
from cerise.learning.planner import plan_site
from cerise.learning.sites import (
    BatteryBank,
    ChargingDepot,
    DataCenterPark,
    Job,
    Outlook,
    Site,
    Tariff,
)

SiteKind = Literal["data-center", "depot", "battery"]

POWER_CAP_KW = 0.5 * PEAK_KW
DAILY_ENERGY_KWH = 6 * POWER_CAP_KW
BATTERY_KWH = 2 * POWER_CAP_KW
BILLING_DAY_COUNT = 30
# Each job's highest power, and its release and deadline in hours from the start of the plan.
_DAILY_JOBS = {
    "data-center": [(POWER_CAP_KW, 0, 24)],
    "depot": [(POWER_CAP_KW / 2, *window) for window in ((0, 12), (4, 18), (10, 24))],
    "battery": [],
}


@dataclass(frozen=True)
class Task:
    """`overrun_ratio` is the overrun price as a multiple of the zone's mean price.

    With `is_real_time` the plan is revised every interval, once that interval's price is out;
    otherwise it is fixed a day ahead.
    """

    site_kind: SiteKind = "data-center"
    overrun_ratio: float = 2.0
    is_real_time: bool = False
    demand_price: float = 0.0

    def __post_init__(self) -> None:
        if self.is_real_time and (self.site_kind != "data-center" or self.demand_price):
            raise InputError("--real-time scores data centers only, without --demand-price")
        self.create_tariff(1.0)

    def create_tariff(self, mean_price: float) -> Tariff:
        if not math.isfinite(self.overrun_ratio):
            raise InputError(f"overrun_ratio={self.overrun_ratio} must be a finite number")
        return Tariff(PEAK_KW, min(self.overrun_ratio * abs(mean_price), 1e6), self.demand_price)


class SiteDays:
    """One site's days, whose actual `prices` and `loads_kw` are (day, interval)."""

    def __init__(self, kind: SiteKind, tariff: Tariff, prices: Values, loads_kw: Values) -> None:
        self._kind, self._tariff, self._prices, self._loads_kw = kind, tariff, prices, loads_kw
        self._interval_seconds = 86_400 // prices.shape[1]
        self._billing_periods = np.array_split(
            np.arange(len(prices)), max(round(len(prices) / BILLING_DAY_COUNT), 1)
        )

    def compute_saving(self, power_kw: Values) -> float:
        """Return the saving over spreading each job evenly, or over an idle battery."""
        even_kw = np.zeros_like(power_kw)
        for job in self._list_jobs(1):
            hours = (job.deadline_index - job.release_index) * self._interval_seconds / 3600
            even_kw[:, int(job.release_index) : int(job.deadline_index)] += job.energy_kwh / hours
        return self._compute_cost(even_kw) - self._compute_cost(power_kw)

    def plan_with_foresight(self) -> Values:
        """Return the optimum. A demand charge couples the days, so it needs one plan per period."""
        power_kw = np.empty_like(self._prices)
        groups = self._billing_periods if self._tariff.demand_price else np.c_[: len(power_kw)]
        for days in groups:
            site = self._create_site(replace(self._tariff, remaining_days=len(days)), len(days))
            outlook = Outlook(
                self._interval_seconds, self._prices[days].ravel(), self._loads_kw[days].ravel()
            )
            power_kw[days] = plan_site(site, outlook).power_kw.reshape(len(days), -1)
        return power_kw

    def plan_day_ahead(self, prices: Values, load_quantiles_kw: Values) -> Values:
        """Plan each day from its forecasts, and from the actual peak of the days before it."""
        power_kw = np.empty_like(self._prices)
        for days in self._billing_periods:
            peak_kw = 0.0
            for day in days:
                tariff = replace(self._tariff, peak_kw=peak_kw, remaining_days=days[-1] + 1 - day)
                outlook = create_outlook(
                    self._interval_seconds, prices[day], load_quantiles_kw[day]
                )
                power_kw[day] = plan_site(self._create_site(tariff, 1), outlook).power_kw
                peak_kw = max(peak_kw, (power_kw[day] + self._loads_kw[day]).max())
        return power_kw

    def plan_in_real_time(self, prices: Values, load_quantiles_kw: Values) -> Values:
        """Run only each plan's first interval. `prices[day, hour]` is forecast at that hour."""
        power_kw = np.zeros_like(self._prices)
        count, hours = power_kw.shape[1], self._interval_seconds / 3600
        for day, index in np.ndindex(power_kw.shape):
            hour, offset = divmod(index, count // 24)
            published = np.full(count - index, np.nan)
            published[0] = self._prices[day, index]
            forecast = prices[day, hour, offset:][: len(published)]
            outlook = create_outlook(
                self._interval_seconds,
                merge_published_prices(forecast, published, self._interval_seconds),
                load_quantiles_kw[day, index:],
            )
            energy_kwh = max(DAILY_ENERGY_KWH - hours * power_kw[day].sum(), 0)
            job = Job(energy_kwh, POWER_CAP_KW, 0, len(published))
            site = DataCenterPark([job], POWER_CAP_KW, self._tariff)
            power_kw[day, index] = plan_site(site, outlook).power_kw[0]
        return power_kw

    def _create_site(self, tariff: Tariff, day_count: int) -> Site:
        if self._kind == "battery":
            return BatteryBank(BATTERY_KWH, POWER_CAP_KW, BATTERY_KWH / 2, BATTERY_KWH / 2, tariff)
        if self._kind == "depot":
            return ChargingDepot(self._list_jobs(day_count), POWER_CAP_KW, tariff, 1.0)
        return DataCenterPark(self._list_jobs(day_count), POWER_CAP_KW, tariff)

    def _list_jobs(self, day_count: int) -> list[Job]:
        jobs, count = _DAILY_JOBS[self._kind], 3600 // self._interval_seconds
        return [
            Job(
                DAILY_ENERGY_KWH / len(jobs), power_kw, count * (hour + first), count * (hour + end)
            )
            for hour in range(0, 24 * day_count, 24)
            for power_kw, first, end in jobs
        ]

    def _compute_cost(self, power_kw: Values) -> float:
        rates = self._tariff.compute_cost_rate(self._prices, self._loads_kw, power_kw)
        peaks_kw = [(self._loads_kw + power_kw)[days].max() for days in self._billing_periods]
        energy_cost = rates.sum() * self._interval_seconds / 3600
        return float(energy_cost + self._tariff.demand_price * sum(peaks_kw))
