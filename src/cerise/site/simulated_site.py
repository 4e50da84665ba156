"""One simulated site: generated history and daily jobs, and an audit of what the site then does."""

import functools
import random
import time
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime

import numpy as np

from cerise.client import Shift
from cerise.learning.history.series import Series, Values
from cerise.learning.synthetic import generate_meter, generate_prices
from cerise.rounds.distribution.protocol import MAX_MODEL_AGE_ROUNDS
from cerise.site.controller import Site
from cerise.site.forecasts import ForecastSource
from cerise.site.job_list import ENERGY_TOLERANCE
from cerise.site.setpoints import Decision, Setpoint
from cerise.site.settings import Job, SiteSettings
from cerise.site.view import AllianceView

DAY_SECONDS = 86_400
HISTORY_SECONDS = 42 * DAY_SECONDS


@dataclass(frozen=True)
class Market:
    """Generated real-time prices from before `start` until a day after it, by region."""

    start: int
    interval_seconds: int
    regions: tuple[str, ...]

    @functools.cached_property
    def prices(self) -> dict[str, Series]:
        start, end = self.start - HISTORY_SECONDS, self.start + DAY_SECONDS
        return {
            name: generate_prices(name, start, end, self.interval_seconds) for name in self.regions
        }

    @functools.cached_property
    def forecast_source(self) -> ForecastSource:
        return ForecastSource(self._read_past_prices, self.interval_seconds, is_meter=False)

    def _read_past_prices(self, start: int) -> Mapping[str, Series]:
        return {
            region: series.select_range(series.first_start, start)
            for region, series in self.prices.items()
        }


@dataclass
class Audit:
    """Totals over the simulated sites. Costs are in the prices' currency."""

    cost: float = 0.0
    baseline_cost: float = 0.0
    remote_kwh: float = 0.0
    shift_counts: Counter[str] = field(default_factory=Counter)
    highest_versions: dict[str, int] = field(default_factory=dict)
    violations: dict[str, int] = field(
        default_factory=lambda: dict.fromkeys(
            ("lower_version", "stale_model", "unaccepted_remote_load", "power_cap", "deadline"), 0
        )
    )


def create_settings(site_number: int, power_cap_kw: float, interval_minutes: int) -> SiteSettings:
    """Return a data center park for even `site_number`, else a charging depot or a battery bank."""
    create = functools.partial(
        SiteSettings,
        power_cap_kw=power_cap_kw,
        interval_minutes=interval_minutes,  # type: ignore[arg-type]
    )
    if site_number % 2 == 0:
        return create(kind="data_center", movable_kw=power_cap_kw / 2, shift_price=5.0)
    if site_number % 4 == 1:
        return create(kind="charging_depot", subscribed_kw=1.3 * power_cap_kw, overrun_price=60.0)
    return create(kind="battery_bank", capacity_kwh=3 * power_cap_kw)


class SimulatedSite:
    """A real Site for the day of `market`. Its baseline runs every job at home, at once."""

    def __init__(
        self,
        name: str,
        view: AllianceView,
        token: str,
        settings: SiteSettings,
        market: Market,
        audit: Audit,
    ) -> None:
        self.name = name
        self._market, self._audit = market, audit
        self._accepted: dict[str, Shift] = {}
        self._setpoint: Setpoint | None = None
        self.site = Site(
            view,
            token,
            settings,
            prices=market.forecast_source,
            meter=ForecastSource(self._read_past_load, settings.interval_seconds, is_meter=True),
            apply_setpoints=self.apply_setpoints,
            on_shift=self._record_shift,
        )
        self._job = None if settings.kind == "battery_bank" else self._generate_job()
        self._delivered_kwh = 0.0
        if self._job is not None and (reasons := self.site.replace_jobs([self._job], market.start)):
            raise RuntimeError(f"the generated job of {name} is infeasible: {reasons}")

    async def decide_interval(self, start: int) -> Decision:
        """Decide the interval at `start`, and check the model against the machine's own clock."""
        earliest_round = self.site.follower.guard.schedule.get_round_number(time.time())
        decision = await self.site.decide_interval(start)
        if decision.model_version is not None:
            self.check_version(decision.model_version, earliest_round)
        return decision

    async def shut_down(self) -> None:
        """Cancel the site's shifts and close it."""
        await self.site.release_shifts()
        await self.site.close()

    def check_version(self, version: int, current_round: int) -> None:
        """Audit the use of model `version` in `current_round`."""
        violations, highest_versions = self._audit.violations, self._audit.highest_versions
        violations["stale_model"] += current_round - version > MAX_MODEL_AGE_ROUNDS
        violations["lower_version"] += version < highest_versions.get(self.name, 0)
        highest_versions[self.name] = max(version, highest_versions.get(self.name, 0))

    async def apply_setpoints(self, setpoints: list[Setpoint]) -> None:
        """Audit each remote load against the answers that the cluster gave."""
        self._setpoint = setpoints[-1] if setpoints else None
        for setpoint in setpoints:
            for load in setpoint.remote_loads:
                shift = self._accepted.get(load.shift_id)
                self._audit.violations["unaccepted_remote_load"] += not (
                    shift is not None
                    and shift.destination == load.region
                    and (shift.start or setpoint.end) <= setpoint.start
                    and setpoint.end <= (shift.end or setpoint.start)
                    and load.power_kw <= (shift.power_kw or 0)
                )

    def settle_interval(self) -> None:
        """Charge the last applied setpoint at the actual prices. Call it once per decision."""
        setpoint, settings, audit = self._setpoint, self.site.settings, self._audit
        if setpoint is None:
            return
        hours = settings.interval_seconds / 3600
        index = (int(setpoint.start.timestamp()) - self._market.start) // settings.interval_seconds
        home_kw = np.full(len(self._get_prices(self.site.region)), setpoint.home_kw)
        audit.cost += float(self._compute_home_costs(home_kw)[index])
        total_kw = setpoint.home_kw
        for load in setpoint.remote_loads:
            price = float(self._get_prices(load.region)[index]) + settings.shift_price
            audit.cost += hours * load.power_kw * price / 1000
            audit.remote_kwh += hours * load.power_kw
            total_kw += load.power_kw
        audit.violations["power_cap"] += abs(total_kw) > settings.power_cap_kw * (1 + 1e-9)
        if self._job is None:
            # Energy put into a bank is worth the day's mean price; its losses are not.
            stored_kw = total_kw * (
                settings.efficiency if total_kw > 0 else 1 / settings.efficiency
            )
            mean_price = float(self._get_prices(self.site.region).mean())
            audit.baseline_cost += hours * stored_kw * mean_price / 1000
            return
        delivered_kwh = hours * total_kw * settings.job_efficiency
        self._delivered_kwh += delivered_kwh
        audit.baseline_cost += delivered_kwh * self._compute_baseline_price(self._job)
        if setpoint.end == self._job.deadline:
            missing_kwh = self._job.energy_kwh - self._delivered_kwh
            audit.violations["deadline"] += missing_kwh > ENERGY_TOLERANCE * self._job.energy_kwh

    def _generate_job(self) -> Job:
        generator = random.Random(f"{self.name} {self._market.start}")
        release_hour = generator.randrange(3)
        hour_count = generator.randrange(8, 25 - release_hour)
        power_kw = self.site.settings.power_cap_kw
        return Job(
            name="daily",
            energy_kwh=power_kw * hour_count * generator.uniform(0.25, 0.6),
            max_power_kw=power_kw,
            release=datetime.fromtimestamp(self._market.start + 3600 * release_hour, UTC),
            deadline=datetime.fromtimestamp(
                self._market.start + 3600 * (release_hour + hour_count), UTC
            ),
        )

    @functools.cached_property
    def _meter(self) -> Series:
        start, end = self._market.start - HISTORY_SECONDS, self._market.start + DAY_SECONDS
        peak_kw = self.site.settings.power_cap_kw
        return generate_meter(self.name, self.site.region, start, end, peak_kw=peak_kw)

    def _read_past_load(self, start: int) -> Mapping[str, Series]:
        return {self.name: self._meter.select_range(self._meter.first_start, start - start % 3600)}

    def _select_day(self, series: Series) -> Values:
        start, end = self._market.start, self._market.start + DAY_SECONDS
        day = series.select_range(start, end).resample(self._market.interval_seconds)
        return day.select_range(start, end).values

    def _get_prices(self, region: str) -> Values:
        return self._select_day(self._market.prices[region])

    def _compute_home_costs(self, power_kw: Values) -> Values:
        settings, prices = self.site.settings, self._get_prices(self.site.region)
        base_load_kw = self._select_day(self._meter) if settings.overrun_price else 0 * prices
        rates = settings.create_tariff().compute_cost_rate(prices, base_load_kw, power_kw)
        return rates * settings.interval_seconds / 3600

    def _compute_baseline_price(self, job: Job) -> float:
        """Return the cost per delivered kWh of running `job` at full power from its release."""
        settings = self.site.settings
        ends = self._market.start + np.arange(0, DAY_SECONDS + 1, settings.interval_seconds)
        drawn_kwh = np.clip(
            (ends - job.release.timestamp()) / 3600 * job.max_power_kw,
            0,
            job.energy_kwh / settings.job_efficiency,
        )
        power_kw = np.diff(drawn_kwh) * 3600 / settings.interval_seconds
        return float(self._compute_home_costs(power_kw).sum()) / job.energy_kwh

    def _record_shift(self, shift: Shift) -> None:
        self._audit.shift_counts[shift.status] += 1
        if shift.status == "accepted":
            self._accepted[shift.id] = shift
        else:
            self._accepted.pop(shift.id, None)
