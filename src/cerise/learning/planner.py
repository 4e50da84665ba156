"""Schedules of least expected cost for data center parks, charging depots and battery banks.

Forecasts enter only the objective. Energy, deadlines and power caps are constraints that do not
depend on them, so they hold whatever a model says.
"""

import contextlib
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.series import Values
from cerise.learning.planning.costs import (
    HOME_SEGMENT_COUNT,
    MAX_PRICE,
    Supply,
    bound_outlook,
    bound_values,
    create_supply,
)
from cerise.learning.planning.flow import COMPLETION_TOLERANCE, Flow, compute_flow, continue_flow
from cerise.learning.planning.periods import Periods, create_outlook_periods, create_periods
from cerise.learning.planning.solver import (
    Placements,
    format_overload_message,
    maximize_energies,
    solve_battery,
    solve_jobs,
)
from cerise.learning.sites import (
    BatteryBank,
    ChargingDepot,
    DataCenterPark,
    Job,
    Outlook,
    Shift,
    Site,
)

_ACCEPTED_COST = -4 * MAX_PRICE  # Below every price, so that accepted shifts are used first.
_REQUEST_COST = 1e-5  # At equal prices the load stays at home.
_ROUNDING_KW = 1e-6
_ROUNDING_SHARE = 1e-7  # A caller's slack must not turn the last 2,000 kW into a shift of 1,999.
# An alternative region may lose this share of a shift's saving.
_ALTERNATIVE_LOSS_SHARE = 0.1
_MAX_ALTERNATIVE_COUNT = 3
# A shift starts and ends at multiples of this time, also inside a longer interval.
_SHIFT_STEP_SECONDS = 300
_ROUNDING_INDEX = 1e-9


@dataclass(frozen=True)
class Plan:
    """Flexible power per interval, in kW.

    `power_kw` is the total wherever it runs, and is negative while a battery discharges.
    `home_kw` is that less the accepted shifts: what the site runs unless it gets another
    acceptance. `job_power_kw` has one row per job or vehicle. `shifts` are the requests that
    would lower the cost further, with the largest saving first.

    These powers are means. Where a job's window starts or ends inside an interval, the power
    changes there: `period_job_power_kw` has its constant values between `period_bounds`.
    """

    power_kw: Values
    home_kw: Values
    job_power_kw: Values
    period_bounds: Values
    period_job_power_kw: Values
    shifts: tuple[Shift, ...] = ()
    # Whether the plan ignores costs, because it is not from the linear program.
    is_fallback: bool = False


def plan_site(
    site: Site, outlook: Outlook, accepted: Sequence[Shift] = (), refused: Sequence[Shift] = ()
) -> Plan:
    """Return the cheapest plan. Raises InputError if no schedule meets the site's constraints.

    After a refusal, call again with it in `refused`: the plan then uses the next best region or
    time. Running all of `power_kw` at home is within the power cap, so a revoked shift needs no
    new plan. Only data center parks shift load.
    """
    outlook, loads_kw = bound_outlook(outlook)
    count, cap_kw = len(outlook.prices), site.power_cap_kw
    # Rounding must not move a part of an interval into another billing period.
    billing_end = round(site.tariff.remaining_days * 24 / outlook.interval_hours, 9)
    if isinstance(site, BatteryBank):
        hours = np.full(count, outlook.interval_hours)
        hours[0] *= 1 - site.elapsed_share
        shares = np.clip(billing_end - np.arange(count), 0.0, 1.0)
        supply = create_supply(
            site.tariff, outlook.prices, loads_kw - cap_kw, hours, 2 * cap_kw, shares
        )
        return _create_bank_plan(solve_battery(site, supply))

    jobs = _list_grid_jobs(site)
    for job in jobs:
        job.check_window(outlook.interval_hours, cap_kw)
    periods = create_periods([*jobs, *site.cap_reductions], outlook.prices, billing_end)
    caps_kw = np.maximum(cap_kw - periods.compute_power_limits(site.cap_reductions).sum(axis=0), 0)
    prices, hours = outlook.prices[periods.sources], outlook.interval_hours * periods.durations
    shares = np.clip((billing_end - periods.starts) / (periods.ends - periods.starts), 0, 1)
    supply = create_supply(site.tariff, prices, loads_kw[periods.sources], hours, caps_kw, shares)
    # The program approximates large workloads, and fails on values beyond its numeric range.
    with contextlib.suppress(InputError):
        if isinstance(site, DataCenterPark) and (site.movable_kw or accepted):
            plan = _plan_with_shifts(site, outlook, periods, supply, caps_kw, accepted, refused)
        else:
            plan = _create_plan(jobs, periods, solve_jobs(jobs, periods, supply, caps_kw)[0])
        if not periods.is_merged or _can_finish_later(site, outlook, plan):
            return plan
    flow = compute_home_flow(site, outlook.interval_hours)
    if not flow.is_complete.all():
        raise InputError(format_overload_message(cap_kw))
    return _convert_flow(jobs, flow, count, accepted)


def continue_job_plan(
    site: ChargingDepot,
    interval_hours: float,
    interval_count: int,
    preferred: Flow,
    fixed_count: int,
    priority_count: int,
) -> tuple[Plan, Values]:
    """Return a plan close to `preferred`, and the share of each job's energy. It needs no solver.

    The first `fixed_count` jobs run at full power, and have no row in `preferred`. The next
    `priority_count` get their energy before the others.
    """
    jobs, count = _list_grid_jobs(site), len(site.cap_reductions)
    fixed, others = [*site.cap_reductions, *jobs[:fixed_count]], jobs[fixed_count:]
    flow = continue_flow(
        others, interval_hours, site.power_cap_kw, fixed, priority_count, preferred
    )
    flow = Flow(flow.bounds, flow.power_kw[count:], flow.shares[count:])
    return _convert_flow(jobs, flow, interval_count, ()), flow.shares


def continue_bank_plan(bank: BatteryBank, interval_hours: float, preferred_kw: Values) -> Plan:
    """Return `preferred_kw`, cut to the bank's limits and bounds. It needs no solver."""
    import_kw, export_kw = (
        np.minimum(np.full(len(preferred_kw), bank.power_cap_kw), limits_kw).tolist()
        for limits_kw in (bank.import_limits_kw, bank.export_limits_kw)
    )
    stored_kwh, powers_kw = bank.stored_kwh, []
    for index, power_kw in enumerate(preferred_kw.tolist()):
        hours = interval_hours * (1 if index else 1 - bank.elapsed_share)
        lowest_kw, highest_kw = (
            change_kwh / hours * (1 / bank.efficiency if change_kwh > 0 else bank.efficiency)
            for bound_kwh in (bank.min_kwh, min(bank.max_kwh, bank.capacity_kwh))
            for change_kwh in [bound_kwh - stored_kwh]
        )
        bounded_kw = min(max(power_kw, lowest_kw), highest_kw)
        powers_kw.append(min(max(bounded_kw, -export_kw[index]), import_kw[index]) + 0.0)
        stored_kwh += bank.compute_stored_change(powers_kw[-1], hours)
    return replace(_create_bank_plan(np.array(powers_kw)), is_fallback=True)


def _create_bank_plan(power_kw: Values) -> Plan:
    no_jobs = np.empty((0, len(power_kw)))
    return Plan(power_kw, power_kw, no_jobs, np.arange(len(power_kw) + 1.0), no_jobs)


def compute_home_flow(
    site: DataCenterPark | ChargingDepot, interval_hours: float, partial_count: int | None = None
) -> Flow:
    """Return what fits of each job, beside those before it. It is exact for any workload.

    A job after the first `partial_count` (default: all) gets all of its energy or none.
    """
    jobs = _list_grid_jobs(site)
    return _compute_site_flow(
        site, jobs, interval_hours, len(jobs) if partial_count is None else partial_count
    )


def _compute_site_flow(
    site: DataCenterPark | ChargingDepot, jobs: Sequence[Job], hours: float, partial_count: int
) -> Flow:
    """Return the flow of `jobs` under the site's reduced cap."""
    count = len(site.cap_reductions)
    all_jobs = [*site.cap_reductions, *jobs]
    flow = compute_flow(all_jobs, hours, site.power_cap_kw, count + partial_count)
    return Flow(flow.bounds, flow.power_kw[count:], flow.shares[count:])


def compute_feasible_shares(
    site: DataCenterPark | ChargingDepot, outlook: Outlook, exact_count: int | None = None
) -> Values:
    """Return the largest share of each job's energy that fits. Earlier jobs have priority.

    A job after the first `exact_count` (default: all) gets less if that avoids a fallback plan.
    """
    jobs, hours, cap_kw = _list_grid_jobs(site), outlook.interval_hours, site.power_cap_kw
    flow = compute_home_flow(site, hours)
    if exact_count in (None, len(jobs)):
        return flow.shares
    all_jobs = [*site.cap_reductions, *jobs]
    periods = create_periods(all_jobs, outlook.prices)
    try:
        energies_kwh = maximize_energies(all_jobs, periods, hours * periods.durations, cap_kw)
    except InputError:
        return flow.shares
    shares = (
        energies_kwh[len(site.cap_reductions) :] / [job.energy_kwh or 1.0 for job in jobs]
    ).clip(0, 1)
    # Merged periods and the solver's rounding can exceed what fits.
    shares *= _compute_site_flow(site, scale_jobs(jobs, shares), hours, len(jobs)).shares
    is_exact = (shares >= flow.shares - COMPLETION_TOLERANCE)[:exact_count].all()
    return np.asarray(shares if is_exact else flow.shares)


def scale_jobs(jobs: Sequence[Job], shares: Values) -> list[Job]:
    """Return `jobs` with `shares` of their energy."""
    return [
        replace(job, energy_kwh=job.energy_kwh * share)
        for job, share in zip(jobs, shares.tolist(), strict=True)
    ]


def _can_finish_later(site: DataCenterPark | ChargingDepot, outlook: Outlook, plan: Plan) -> bool:
    """Return whether the energy that `plan` leaves for the time after the outlook fits there."""
    count = len(outlook.prices)
    planned_kwh = outlook.interval_hours * plan.job_power_kw.sum(axis=1)
    later_jobs = [
        Job(
            max(job.energy_kwh * (1 - COMPLETION_TOLERANCE) - energy_kwh, 0),
            job.max_power_kw,
            max(job.release_index, count),
            job.deadline_index,
        )
        for job, energy_kwh in zip(_list_grid_jobs(site), planned_kwh.tolist(), strict=True)
        if job.deadline_index > count
    ]
    return bool(_compute_site_flow(site, later_jobs, outlook.interval_hours, 0).is_complete.all())


def _convert_flow(
    jobs: Sequence[Job], flow: Flow, interval_count: int, accepted: Sequence[Shift]
) -> Plan:
    bounds = np.union1d(np.arange(interval_count + 1.0), flow.bounds[flow.bounds < interval_count])
    # The added period follows the last deadline.
    power_kw = np.pad(flow.power_kw, ((0, 0), (0, 1)))
    power_kw = power_kw[:, np.searchsorted(flow.bounds, bounds[:-1], "right") - 1]
    plan = _create_plan(jobs, create_outlook_periods(bounds), power_kw, accepted)
    return replace(plan, is_fallback=True)


def _list_grid_jobs(site: DataCenterPark | ChargingDepot) -> Sequence[Job]:
    """Return the jobs with the energy that they draw from the grid."""
    if isinstance(site, DataCenterPark):
        return site.jobs
    efficiency = site.charging_efficiency
    return [replace(job, energy_kwh=job.energy_kwh / efficiency) for job in site.vehicles]


def _create_plan(
    jobs: Sequence[Job], periods: Periods, job_power_kw: Values, accepted: Sequence[Shift] = ()
) -> Plan:
    """Return the plan of the power by (job, period), without new shifts."""
    periods, job_power_kw = periods.split_at_windows(jobs, job_power_kw)
    accepted_kw = _sum_shifts(accepted, periods.outlook_bounds)
    power_kw, durations = job_power_kw.sum(axis=0), np.diff(periods.outlook_bounds)
    return Plan(
        periods.reduce_by_interval(np.add, durations * power_kw),
        periods.reduce_by_interval(np.add, durations * np.maximum(power_kw - accepted_kw, 0)),
        periods.reduce_by_interval(np.add, durations * job_power_kw),
        periods.outlook_bounds,
        job_power_kw,
    )


def _sum_shifts(shifts: Sequence[Shift], bounds: Values) -> Values:
    """Return the lowest total power of `shifts` between each two of the indexes `bounds`."""
    firsts, ends = np.reshape([each.window for each in shifts], (-1, 2)).T
    # The total falls only where a shift ends.
    inner_ends = ends[(bounds[0] < ends) & (ends < bounds[-1] - _ROUNDING_INDEX)]
    times = np.append(bounds[:-1], inner_ends) + _ROUNDING_INDEX
    is_covered = (firsts <= times[:, None]) & (times[:, None] < ends)
    totals_kw = is_covered @ np.array([each.power_kw for each in shifts], np.float64)
    power_kw, count = totals_kw[: len(bounds) - 1], len(bounds) - 1
    np.minimum.at(power_kw, np.searchsorted(bounds, times[count:], "right") - 1, totals_kw[count:])
    return np.asarray(power_kw)


def _plan_with_shifts(
    site: DataCenterPark,
    outlook: Outlook,
    periods: Periods,
    home_supply: Supply,
    caps_kw: Values,
    accepted: Sequence[Shift],
    refused: Sequence[Shift],
) -> Plan:
    count, interval_count = periods.outlook_period_count, len(outlook.prices)
    sources, bounds = periods.sources[:count], periods.outlook_bounds
    accepted_kw = _sum_shifts(accepted, bounds)
    booked_kw = accepted_kw + _sum_shifts(site.unusable_shifts, bounds)
    free_kw = np.maximum(site.movable_kw - booked_kw, 0)
    names, region_costs = compute_region_costs(site, outlook, refused)

    # More segments in each of the outlook's periods: first for new shifts, then for accepted ones.
    # They are by region only if a job cannot use every region.
    rows, held_kw, placements = region_costs.argmin(axis=0)[None], accepted_kw[None], None
    if any(job.regions is not None for job in site.jobs):
        rows = np.repeat(np.arange(len(names))[:, None], interval_count, axis=1)
        held = ["", *sorted({shift.region for shift in accepted})]
        groups = [[shift for shift in accepted if shift.region == name] for name in held]
        held_kw = np.array([_sum_shifts(group, bounds) for group in groups])
        is_allowed = [
            [x in (job.regions or ()) or job.regions is None for x in names + held]
            for job in site.jobs
        ]
        placements = Placements(np.array(is_allowed), len(rows), free_kw)
    remote_costs = np.take_along_axis(region_costs, rows, axis=0)[:, sources]
    remote_kw = np.where(remote_costs < np.inf, free_kw, 0)
    remote_costs = np.minimum(remote_costs, 2 * MAX_PRICE)
    costs = np.vstack([remote_costs + _REQUEST_COST, np.full(held_kw.shape, _ACCEPTED_COST)])
    supply = home_supply.append_segments(costs.T, np.vstack([remote_kw, held_kw]).T)
    job_power_kw, used_kw = solve_jobs(site.jobs, periods, supply, caps_kw, placements)

    home_kw = np.maximum(job_power_kw[:, :count].sum(axis=0) - accepted_kw, 0)
    prices, base_load_kw = outlook.prices[sources], outlook.base_load_kw[sources]
    shifts: list[Shift] = []
    for index, row in enumerate(rows):
        shift_kw = used_kw[:count, HOME_SEGMENT_COUNT + index]
        shift_kw = np.floor(shift_kw * (1 + _ROUNDING_SHARE) + _ROUNDING_KW)
        savings = supply.hours[:count] * (
            site.tariff.compute_cost_rate(prices, base_load_kw, home_kw)
            - site.tariff.compute_cost_rate(prices, base_load_kw, home_kw - shift_kw)
            - remote_costs[index] * shift_kw / 1000
        )
        usable = [x for x in accepted if placements is None or x.region == names[index]]
        shifts += _merge_shifts(
            [names[each] for each in row],
            _compute_step_powers(bounds, shift_kw, usable, outlook.interval_seconds),
            periods.reduce_by_interval(np.add, savings),
        )
    if placements is None:
        costs_per_kw = region_costs * outlook.interval_hours / 1000
        shifts = [_add_alternatives(shift, names, costs_per_kw) for shift in shifts]
    shifts.sort(key=lambda shift: -shift.saving)
    return replace(_create_plan(site.jobs, periods, job_power_kw, accepted), shifts=tuple(shifts))


def compute_region_costs(
    site: DataCenterPark, outlook: Outlook, refused: Sequence[Shift]
) -> tuple[list[str], Values]:
    """Return region names, and the cost of each (region, interval) or infinity if it is refused."""
    names = ["", *outlook.remote_prices]
    costs = np.full((len(names), len(outlook.prices)), np.inf)
    for row, prices in zip(costs[1:], outlook.remote_prices.values(), strict=True):
        row[:] = np.where(np.isnan(prices), np.inf, bound_values(prices, MAX_PRICE))
    for shift in refused:
        if shift.region in names:
            costs[names.index(shift.region), shift.intervals] = np.inf
    return names, costs + site.shift_price


def _add_alternatives(shift: Shift, names: list[str], costs_per_kw: Values) -> Shift:
    costs = shift.power_kw * costs_per_kw[:, shift.intervals].sum(axis=1)
    limit = costs.min() + _ALTERNATIVE_LOSS_SHARE * shift.saving
    regions = [
        names[i] for i in np.argsort(costs) if costs[i] <= limit and names[i] != shift.region
    ]
    return replace(shift, alternative_regions=tuple(regions[:_MAX_ALTERNATIVE_COUNT]))


def _compute_step_powers(
    bounds: Values, shift_kw: Values, accepted: Sequence[Shift], interval_seconds: int
) -> Values:
    """Return by (interval, step of a shift) the power to request for the periods' `shift_kw`.

    A period between `bounds` has counted on `accepted` only as far as they cover all of it.
    """
    step_count = max(interval_seconds // _SHIFT_STEP_SECONDS, 1)
    remote_kw = shift_kw + _sum_shifts(accepted, bounds)
    peaks_kw = np.zeros(round(bounds[-1]) * step_count)
    for index in np.flatnonzero(shift_kw):
        first, end = step_count * bounds[index : index + 2]
        steps = slice(math.floor(first + _ROUNDING_INDEX), math.ceil(end - _ROUNDING_INDEX))
        peaks_kw[steps] = np.maximum(peaks_kw[steps], remote_kw[index])
    held_kw = _sum_shifts(accepted, np.arange(len(peaks_kw) + 1) / step_count)
    return np.maximum(peaks_kw - held_kw, 0).reshape(-1, step_count)


def _merge_shifts(regions: list[str], step_kw: Values, savings: Values) -> list[Shift]:
    """Return one shift for each sequence of steps with the same region and power."""
    shifts: list[Shift] = []
    step_count, previous = step_kw.shape[1], None
    for index, step in np.argwhere(step_kw).tolist():
        region, power_kw = regions[index], int(step_kw[index, step])
        position = index * step_count + step
        if previous != (region, power_kw, position - 1):
            shifts.append(Shift(region, index, 1, power_kw, margins=(step / step_count, 0)))
        last, previous = shifts[-1], (region, power_kw, position)
        shifts[-1] = replace(
            last,
            interval_count=index + 1 - last.start_index,
            saving=last.saving + float(savings[index] * (power_kw / step_kw[index].sum())),
            margins=(last.margins[0], 1 - (step + 1) / step_count),
        )
    return shifts
