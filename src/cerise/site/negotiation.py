"""Plans a site's load from its forecasts, and requests the shifts that the plan needs."""

import math
from dataclasses import dataclass, replace

import numpy as np
import structlog

from cerise.client import Shift
from cerise.learning import sites
from cerise.learning.history.series import Values
from cerise.learning.model.dimensions import QUANTILE_COUNT
from cerise.learning.outlook import create_outlook
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.site.billing import compute_current_tariff
from cerise.site.bookings import Bookings
from cerise.site.clock import SchedulingClock
from cerise.site.forecasts import ForecastSource
from cerise.site.freshness import FreshnessGuard, Selection
from cerise.site.job_list import HORIZON_SECONDS
from cerise.site.offers import fetch_sink_prices
from cerise.site.settings import SiteSettings
from cerise.site.shift_requests import ShiftRequester
from cerise.site.state import SiteState
from cerise.site.view import AllianceView
from cerise.site.workload import Schedule, Workload

# Later shifts are planned but not yet requested, because their forecasts will still change.
BOOKING_WINDOW_SECONDS = 3600
# After a refusal or a partial grant the planner tries its next best option, up to this often.
MAX_REQUEST_ROUND_COUNT = 3
_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, kw_only=True)
class Negotiator:
    """Alternates between the planner and the servers."""

    view: AllianceView
    settings: SiteSettings
    state: SiteState
    guard: FreshnessGuard
    clock: SchedulingClock
    prices: ForecastSource
    meter: ForecastSource
    workload: Workload
    bookings: Bookings
    requester: ShiftRequester

    async def negotiate_plan(
        self, start: int, refused: list[sites.Shift]
    ) -> tuple[Selection, Schedule]:
        """Request the plan's next shifts and plan again, until it needs no more or none is left."""
        step = self.settings.interval_seconds
        origin = start - start % step
        window_end = max(start, self.state.decided_until) + BOOKING_WINDOW_SECONDS
        window_count = math.ceil((window_end - origin) / step)
        may_request = self.bookings.is_reconciled and not self.bookings.is_suspended
        remaining_count = MAX_REQUEST_ROUND_COUNT if may_request else 0
        tariff = self.settings.create_tariff()
        if tariff.demand_price:
            meters = self.meter.read_history(origin).values()
            tariff = compute_current_tariff(self.settings, self.state, meters, origin)
        sink_prices = None
        if self.settings.sinks:
            # A site that cannot request shifts does not wait for other regions.
            sinks = self.settings.sinks if may_request else {}
            sink_prices = await fetch_sink_prices(self.requester.client, sinks, origin, step)
        while True:
            # The model is selected for each plan, because a request may outlast its validity.
            selection = self.guard.select_model()
            outlook = self._create_outlook(
                selection, origin, 0 if remaining_count else window_count, sink_prices
            )
            schedule = await self._create_schedule(start, outlook, tariff, refused)
            if schedule.plan.is_fallback:
                _logger.warning("plan_ignores_costs", job_count=len(schedule.jobs))
            shifts = [shift for shift in schedule.plan.shifts if shift.start_index < window_count]
            if not shifts:
                return selection, schedule
            if self.settings.sinks:
                shifts = [replace(shift, alternative_regions=()) for shift in shifts]
            remaining_count -= 1
            responses = await self.requester.request_shifts(origin, step, shifts)
            for shift, response in zip(shifts, responses, strict=True):
                refused += self._list_exhausted(origin, shift, response)
                if response.status in ("unknown", "rejected"):
                    remaining_count = 0

    async def _create_schedule(
        self, start: int, outlook: sites.Outlook, tariff: sites.Tariff, refused: list[sites.Shift]
    ) -> Schedule:
        """A shift may be revoked meanwhile. The plan also fits at home, and another one follows."""
        accepted, unusable = self.bookings.list_accepted(start), self.bookings.list_unusable(start)
        arguments = start, outlook, tariff, accepted, refused, unusable
        async with self.workload.precompute_change(lambda x, _: x.create_schedule(*arguments)):
            return self.workload.create_schedule(*arguments)

    def _list_exhausted(
        self, origin: int, shift: sites.Shift, response: Shift
    ) -> list[sites.Shift]:
        """Return the regions and intervals in which `response` to `shift` shows a full line."""
        if response.status == "accepted":
            is_partial = response.power_kw != shift.power_kw
            return [replace(shift, region=response.destination or "")] if is_partial else []
        if response.interval is not None:
            # The intervals before the full one may still have room.
            index = (int(response.interval.timestamp()) - origin) // self.settings.interval_seconds
            if shift.start_index < index < shift.intervals.stop:
                shift = replace(
                    shift, start_index=index, interval_count=shift.intervals.stop - index
                )
        regions = [response.destination or shift.region]
        if response.reason == "capacity":
            # Any other reason concerns only the destination that the source chose.
            regions = [shift.region, *shift.alternative_regions]
        return [replace(shift, region=region) for region in regions]

    def _create_outlook(
        self,
        selection: Selection,
        origin: int,
        home_count: int,
        sink_prices: dict[str, Values] | None,
    ) -> sites.Outlook:
        """Return the forecasts. No new shift is possible in the first `home_count` intervals."""
        step, home_region = self.settings.interval_seconds, self.bookings.region
        starts = np.arange(origin, origin + HORIZON_SECONDS, step)
        base_load_kw = np.zeros((len(starts), QUANTILE_COUNT))
        prices = self.prices.compute_forecasts(selection.model, origin)
        if self.settings.overrun_price or self.settings.demand_price:
            base_load_kw = sum(
                self.meter.compute_forecasts(selection.model, origin).values(), base_load_kw
            )
        if home_region not in prices:
            return create_outlook(step, np.zeros(len(starts)), base_load_kw)
        has_price = ~np.isnan(prices[home_region])
        home_prices = np.where(has_price, prices[home_region], np.nanmean(prices[home_region]))
        now = self.clock.get_time_seconds()
        first_start = max(now - now % INTERVAL_SECONDS, origin + home_count * step)
        last_start = now + HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS - step
        is_bookable = has_price & (first_start <= starts) & (starts <= last_start)
        remote_prices = {
            region: np.where(is_bookable, values, np.nan)
            for region, values in (prices if sink_prices is None else sink_prices).items()
            if self.settings.movable_kw and region in self.view.list_destinations(home_region)
        }
        return create_outlook(step, home_prices, base_load_kw, remote_prices)
