"""Plans a site's load from its forecasts, and requests the shifts that the plan needs."""

import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field, replace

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
from cerise.site.schedule import Schedule
from cerise.site.settings import SiteSettings
from cerise.site.shift_requests import ShiftRequester
from cerise.site.solver_thread import Optimizer, SolverWait
from cerise.site.state import SiteState
from cerise.site.view import AllianceView
from cerise.site.workload import Workload

# Later shifts are planned but not yet requested, because their forecasts will still change.
BOOKING_WINDOW_SECONDS = 3600
# After a refusal or a partial grant the planner tries its next best option, up to this often.
MAX_REQUEST_ROUND_COUNT = 3
_logger = structlog.get_logger(__name__)


def _move_shifts(shifts: Iterable[sites.Shift], offset: int) -> list[sites.Shift]:
    return [replace(each, start_index=each.start_index + offset) for each in shifts]


def _cut_shift(shift: sites.Shift, end_index: int) -> sites.Shift:
    if shift.intervals.stop <= end_index:
        return shift
    count = end_index - shift.start_index
    return replace(shift, interval_count=count, margins=(shift.margins[0], 0.0))


@dataclass(frozen=True)
class Solution:
    """The optimizer's plan for `draft`, and the state of the negotiation that asked for it."""

    schedule: Schedule
    draft: Workload
    # The result of `Workload.encode_inputs` before the plan.
    inputs: object
    refused: list[sites.Shift]
    remaining_count: int


@dataclass(frozen=True, kw_only=True)
class Negotiator:
    """Alternates between the optimizer and the servers."""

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
    optimizer: Optimizer[Solution]
    wait: SolverWait
    # The regions that the last plan had no price for.
    _unpriced_regions: set[str] = field(default_factory=set, init=False)

    async def negotiate_plan(
        self,
        start: int,
        refused: list[sites.Shift],
        previous: Schedule | None,
        *,
        has_new_inputs: bool = True,
    ) -> tuple[Selection, Schedule]:
        """Request the plan's next shifts and plan again, until it needs no more or none is left.

        If the optimizer is late or fails, the result continues its last plan, or else `previous`.
        A later call without `has_new_inputs` then resumes the negotiation.
        """
        step = self.settings.interval_seconds
        origin = start - start % step
        window_end = max(start, self.state.decided_until) + BOOKING_WINDOW_SECONDS
        window_count = math.ceil((window_end - origin) / step)
        # A shift may start before `window_end`, and ends an hour after the setpoints at the latest.
        booking_end = max(origin + step, self.state.decided_until) + BOOKING_WINDOW_SECONDS
        may_request = self.bookings.is_reconciled and not self.bookings.is_suspended
        remaining_count = MAX_REQUEST_ROUND_COUNT if may_request else 0
        sink_prices = None
        if self.settings.sinks:
            # A site that cannot request shifts does not wait for other regions.
            sinks = self.settings.sinks if may_request else {}
            sink_prices = await fetch_sink_prices(self.requester.client, sinks, origin, step)
        deadline = self.wait.compute_deadline()
        is_resumed = not has_new_inputs and (self.optimizer.is_busy or self.optimizer.has_result)
        if not is_resumed:
            previous = self._adopt_solution(start, self.optimizer.take_result())[0] or previous
        while True:
            # The model is selected for each plan, because a request may outlast its validity.
            selection = self.guard.select_model()
            if not is_resumed:
                home_count = 0 if remaining_count else window_count
                arguments = start, refused, remaining_count, selection, home_count, sink_prices
                try:
                    request = self._create_request(*arguments)
                except Exception:
                    # A forecast can fail on stored history, which must not stop the site.
                    _logger.exception("plan_not_optimized")
                    return selection, self.workload.continue_schedule(start, previous)
                await self.optimizer.solve_request(request, deadline)
            is_resumed, solution = False, self.optimizer.take_result()
            schedule, is_current = self._adopt_solution(start, solution)
            previous, shifts = schedule or previous, []
            if solution is not None and not self.optimizer.is_busy:
                # The indexes of a late solution may count from another interval.
                offset = solution.schedule.start // step - start // step
                refused = _move_shifts(solution.refused, offset)
                remaining_count = min(remaining_count, solution.remaining_count)
                shifts = [
                    _cut_shift(shift, math.ceil((booking_end - origin) / step))
                    for shift in _move_shifts(solution.schedule.plan.shifts, offset)
                    if 0 <= shift.start_index < window_count
                ]
            if not (shifts and remaining_count):
                if schedule is None or not is_current:
                    schedule = self.workload.continue_schedule(start, previous)
                return selection, schedule
            if self.settings.sinks:
                shifts = [replace(shift, alternative_regions=()) for shift in shifts]
            remaining_count -= 1
            responses = await self.requester.request_shifts(origin, step, shifts)
            for shift, response in zip(shifts, responses, strict=True):
                refused += self._list_exhausted(origin, shift, response)
                if response.status in ("unknown", "rejected"):
                    remaining_count = 0

    def _adopt_solution(
        self, start: int, solution: Solution | None
    ) -> tuple[Schedule | None, bool]:
        """Return the schedule of `solution`, and whether it is the one for the present state."""
        if solution is None:
            return None, False
        schedule = solution.schedule
        if schedule.plan.is_fallback:
            _logger.warning("plan_ignores_costs", job_count=len(schedule.jobs))
        is_current = schedule.start == start and solution.inputs == self.workload.encode_inputs()
        self.workload.adopt_runs(solution.draft, start, is_current=is_current)
        return schedule, is_current

    def _create_request(
        self,
        start: int,
        refused: list[sites.Shift],
        remaining_count: int,
        selection: Selection,
        home_count: int,
        sink_prices: dict[str, Values] | None,
    ) -> Callable[[], Solution]:
        """A shift may be revoked meanwhile. The plan also fits at home, and another one follows."""
        origin = start - start % self.settings.interval_seconds
        tariff = self.settings.create_tariff()
        if tariff.demand_price:
            meters = self.meter.read_history(origin).values()
            tariff = compute_current_tariff(self.settings, self.state, meters, origin)
        outlook = self._create_outlook(selection, origin, home_count, sink_prices)
        accepted, unusable = self.bookings.list_accepted(start), self.bookings.list_unusable(start)
        inputs, draft, refused = (
            self.workload.encode_inputs(),
            self.workload.create_draft(),
            [*refused],
        )

        def solve_plan() -> Solution:
            schedule = draft.create_schedule(start, outlook, tariff, accepted, refused, unusable)
            return Solution(schedule, draft, inputs, refused, remaining_count)

        return solve_plan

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
        self._log_missing_prices(prices)
        if home_region not in prices:
            return create_outlook(step, np.zeros(len(starts)), base_load_kw)
        has_price = ~np.isnan(prices[home_region])
        home_prices = np.where(has_price, prices[home_region], np.nanmean(prices[home_region]))
        now = self.clock.get_time_seconds()
        # The rest of the running interval can be booked, from its present step on.
        first_start = max(now - now % step, origin + home_count * step)
        last_start = now + HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS - step
        is_bookable = has_price & (first_start <= starts) & (starts <= last_start)
        remote_prices = {
            region: np.where(is_bookable, values, np.nan)
            for region, values in (prices if sink_prices is None else sink_prices).items()
            if self.settings.movable_kw and region in self.view.list_destinations(home_region)
        }
        return create_outlook(step, home_prices, base_load_kw, remote_prices)

    def _log_missing_prices(self, priced_regions: Collection[str]) -> None:
        """Log each change of the regions whose missing price prevents shifts."""
        if not self.settings.movable_kw:
            return
        home_region = self.bookings.region
        destinations = () if self.settings.sinks else self.view.list_destinations(home_region)
        regions = {home_region, *destinations}.difference(priced_regions)
        if regions and regions != self._unpriced_regions:
            _logger.warning(
                "regions_without_price",
                regions=sorted(regions),
                reason="a shift needs a price from the last 7 days for both of its regions; "
                "import them with `cerise data import FILE --region NAME`",
            )
        self._unpriced_regions.clear()
        self._unpriced_regions.update(regions)
