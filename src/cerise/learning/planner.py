"""Least-cost schedules for data center parks, charging depots and battery banks.

Forecasts enter only the objective. Energy, deadlines and power caps are constraints that do not
depend on them, so they hold whatever a model says.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from cerise.learning.history.series import Values
from cerise.learning.sites import (
    BatteryBank,
    ChargingDepot,
    DataCenterPark,
    Job,
    Outlook,
    Shift,
    Site,
    Tariff,
)
from cerise.learning.solver import fill_cheapest_segments, solve_battery, solve_jobs

MAX_PRICE = 1e6
_ACCEPTED_COST = -4 * MAX_PRICE  # Below every price, so that accepted shifts are used first.
_ROUNDING_KW = 1e-6


@dataclass(frozen=True)
class Plan:
    """Flexible power per interval, in kW.

    `power_kw` is the total wherever it runs, and is negative while a battery discharges.
    `home_kw` is that less the accepted shifts: what the site runs unless it gets another
    acceptance. `job_power_kw` has one row per job or vehicle. `shifts` are the requests that
    would lower the cost further, with the largest saving first.
    """

    power_kw: Values
    home_kw: Values
    job_power_kw: Values
    shifts: tuple[Shift, ...] = ()


def plan_site(
    site: Site, outlook: Outlook, accepted: Sequence[Shift] = (), refused: Sequence[Shift] = ()
) -> Plan:
    """Return the cheapest plan. Raises InputError if no schedule meets the site's constraints.

    After a refusal, call again with it in `refused`: the plan then uses the next best region or
    time. Running all of `power_kw` at home is within the power cap, so a revoked shift needs no
    new plan. Only data center parks shift load.
    """
    outlook = replace(
        outlook,
        prices=_bound_values(outlook.prices, MAX_PRICE),
        base_load_kw=_bound_values(outlook.base_load_kw, 1e9),
    )
    if isinstance(site, BatteryBank):
        power_kw = solve_battery(site, outlook)
        return Plan(power_kw, power_kw, np.empty((0, len(power_kw))))
    costs, capacities = compute_home_segments(
        site.tariff, outlook.prices, outlook.base_load_kw, site.power_cap_kw
    )
    if isinstance(site, ChargingDepot):
        jobs = [
            replace(vehicle, energy_kwh=vehicle.energy_kwh / site.charging_efficiency)
            for vehicle in site.vehicles
        ]
        job_power_kw = _schedule_jobs(jobs, costs, capacities, outlook.interval_hours)
        return Plan(job_power_kw.sum(axis=0), job_power_kw.sum(axis=0), job_power_kw)
    return _plan_data_center(site, outlook, costs, capacities, accepted, refused)


def compute_home_segments(
    tariff: Tariff, prices: Values, base_load_kw: Values, power_cap_kw: float
) -> tuple[Values, Values]:
    """Return costs and capacities with a last axis of 2: within and above the subscribed power."""
    within_kw = np.clip(tariff.subscribed_kw - base_load_kw, 0, power_cap_kw)
    costs = np.stack([prices, prices + tariff.overrun_price], axis=-1)
    return costs, np.stack([within_kw, power_cap_kw - within_kw], axis=-1)


def _bound_values(values: Values, limit: float) -> Values:
    bounded: Values = np.clip(np.nan_to_num(np.asarray(values, np.float64)), -limit, limit)
    return bounded


def _schedule_jobs(
    jobs: Sequence[Job], costs: Values, capacities: Values, interval_hours: float
) -> Values:
    """Return (job, interval) power. Each interval's segments must be in ascending cost order."""
    for job in jobs:
        job.check_window(len(costs), interval_hours, float(capacities[0].sum()))
    if len(jobs) != 1:
        return solve_jobs(jobs, costs, capacities, interval_hours)
    (job,) = jobs
    limits_kw = np.zeros((len(costs), 1))
    limits_kw[job.release_index : job.deadline_index] = job.max_power_kw
    capacities = _truncate_segments(capacities, limits_kw)
    return fill_cheapest_segments(costs, capacities, job.energy_kwh / interval_hours)[None]


def _truncate_segments(capacities: Values, limits_kw: Values) -> Values:
    totals_kw: Values = np.minimum(capacities.cumsum(axis=1), limits_kw)
    return np.asarray(np.diff(totals_kw, prepend=0, axis=1))


def _plan_data_center(
    site: DataCenterPark,
    outlook: Outlook,
    home_costs: Values,
    home_capacities: Values,
    accepted: Sequence[Shift],
    refused: Sequence[Shift],
) -> Plan:
    interval_count = len(outlook.prices)
    accepted_kw = np.zeros(interval_count)
    for shift in accepted:
        accepted_kw[shift.intervals] += shift.power_kw
    regions, remote_costs = _find_cheapest_regions(site, outlook, refused)
    remote_kw = np.where(remote_costs < np.inf, np.maximum(site.movable_kw - accepted_kw, 0), 0)
    remote_costs = np.minimum(remote_costs, 2 * MAX_PRICE)

    # Segment columns: home within the subscription, home above it, remote, already accepted.
    costs = np.column_stack([home_costs, remote_costs, np.full(interval_count, _ACCEPTED_COST)])
    capacities = np.column_stack([home_capacities, remote_kw, accepted_kw])
    order = np.argsort(costs, axis=1, kind="stable")
    sorted_capacities = _truncate_segments(
        np.take_along_axis(capacities, order, axis=1), np.array(site.power_cap_kw)
    )
    job_power_kw = _schedule_jobs(
        site.jobs,
        np.take_along_axis(costs, order, axis=1),
        sorted_capacities,
        outlook.interval_hours,
    )
    power_kw = job_power_kw.sum(axis=0)
    used_kw = np.empty_like(capacities)
    np.put_along_axis(used_kw, order, _truncate_segments(sorted_capacities, power_kw[:, None]), 1)

    home_kw = np.maximum(power_kw - accepted_kw, 0)
    shift_kw = np.floor(used_kw[:, 2] + _ROUNDING_KW)
    savings = outlook.interval_hours * (
        site.tariff.compute_cost_rate(outlook.prices, outlook.base_load_kw, home_kw)
        - site.tariff.compute_cost_rate(outlook.prices, outlook.base_load_kw, home_kw - shift_kw)
        - remote_costs * shift_kw / 1000
    )
    return Plan(power_kw, home_kw, job_power_kw, _merge_shifts(regions, shift_kw, savings))


def _find_cheapest_regions(
    site: DataCenterPark, outlook: Outlook, refused: Sequence[Shift]
) -> tuple[list[str], Values]:
    """Return each interval's cheapest region not yet refused, and its cost or infinity."""
    names = ["", *outlook.remote_prices]
    costs = np.full((len(names), len(outlook.prices)), np.inf)
    for row, prices in zip(costs[1:], outlook.remote_prices.values(), strict=True):
        row[:] = np.where(np.isnan(prices), np.inf, _bound_values(prices, MAX_PRICE))
    for shift in refused:
        if shift.region in names:
            costs[names.index(shift.region), shift.intervals] = np.inf
    return [names[row] for row in costs.argmin(axis=0)], costs.min(axis=0) + site.shift_price


def _merge_shifts(regions: list[str], shift_kw: Values, savings: Values) -> tuple[Shift, ...]:
    shifts: list[Shift] = []
    for index in map(int, np.flatnonzero(shift_kw)):
        shift = Shift(regions[index], index, 1, int(shift_kw[index]), float(savings[index]))
        last = shifts[-1] if shifts else shift
        if (last.region, last.power_kw, last.intervals.stop) == (
            shift.region,
            shift.power_kw,
            index,
        ):
            shifts[-1] = replace(
                last, interval_count=last.interval_count + 1, saving=last.saving + shift.saving
            )
        else:
            shifts.append(shift)
    return tuple(sorted(shifts, key=lambda shift: -shift.saving))
