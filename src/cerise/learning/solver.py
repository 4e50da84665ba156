"""Exact solvers for the planner. A segment is an amount of power in one interval at one cost."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse
from scipy.optimize import Bounds, LinearConstraint, milp

from cerise.errors import InputError
from cerise.learning.history.series import Values
from cerise.learning.sites import BatteryBank, Job, Outlook


def fill_cheapest_segments(costs: Values, capacities: Values, total_kw: ArrayLike) -> Values:
    """Return the power per interval that sums to `total_kw` at the least cost.

    `costs` and `capacities` are (..., interval, segment); leading axes are independent problems.
    This is the optimum for a single job, and much faster than the linear program.
    """
    flat_shape = (*costs.shape[:-2], -1)
    order = np.argsort(costs.reshape(flat_shape), axis=-1, kind="stable")
    sorted_capacities = np.take_along_axis(capacities.reshape(flat_shape), order, axis=-1)
    cheaper_kw = sorted_capacities.cumsum(axis=-1) - sorted_capacities
    sorted_kw = np.clip(np.asarray(total_kw)[..., None] - cheaper_kw, 0, sorted_capacities)
    used_kw = np.empty_like(sorted_kw)
    np.put_along_axis(used_kw, order, sorted_kw, axis=-1)
    power_kw: Values = used_kw.reshape(costs.shape).sum(axis=-1)
    return power_kw


def solve_jobs(
    jobs: Sequence[Job], costs: Values, capacities: Values, interval_hours: float
) -> Values:
    """Return the (job, interval) power that completes every job at the least cost."""
    interval_count, segment_count = costs.shape
    is_open = np.zeros((len(jobs), interval_count), bool)
    for row, job in zip(is_open, jobs, strict=True):
        row[job.release_index : job.deadline_index] = True
    job_indexes, interval_indexes = np.nonzero(is_open)
    # Variables: each job's power in each interval of its window, then each segment's power.
    # Rows: each job's energy, then each interval's balance of jobs and segments.
    pair_count = len(job_indexes)
    segment_rows = np.repeat(np.arange(interval_count), segment_count)
    rows = np.concatenate([job_indexes, len(jobs) + interval_indexes, len(jobs) + segment_rows])
    columns = np.concatenate([np.arange(pair_count), np.arange(pair_count + costs.size)])
    entries = np.concatenate([np.ones(2 * pair_count), -np.ones(costs.size)])
    totals = np.zeros(len(jobs) + interval_count)
    totals[: len(jobs)] = [job.energy_kwh / interval_hours for job in jobs]
    limits_kw = np.array([job.max_power_kw for job in jobs])
    # The feasible loads form a polymatroid, whose optimum depends only on the order of the costs.
    # Ranks keep the program well scaled whatever the forecast is.
    cost_ranks = np.unique(costs, return_inverse=True)[1].ravel()
    solution = _solve_linear_program(
        np.concatenate([np.zeros(pair_count), cost_ranks]),
        LinearConstraint(sparse.csc_array((entries, (rows, columns))), totals, totals),
        Bounds(0, np.concatenate([limits_kw[job_indexes], capacities.ravel()])),
        f"the {len(jobs)} jobs cannot all meet their deadlines within "
        f"power_cap_kw={capacities[0].sum():g}; extend a deadline or raise the cap",
    )
    power_kw = np.zeros(is_open.shape)
    power_kw[is_open] = solution[:pair_count]
    return power_kw


def solve_battery(bank: BatteryBank, outlook: Outlook) -> Values:
    """Return the bank's grid power per interval: positive while it charges."""
    count, hours = len(outlook.prices), outlook.interval_hours
    # Variables, `count` of each: charge, discharge, stored energy, power above the subscription.
    identity = sparse.eye_array(count)
    matrix = sparse.block_array(
        [
            [
                -hours * bank.efficiency * identity,
                hours / bank.efficiency * identity,
                identity - sparse.eye_array(count, k=-1),
                None,
            ],
            [identity, -identity, None, -identity],
        ]
    )
    initial_kwh = np.zeros(count)
    initial_kwh[0] = bank.stored_kwh
    # Beyond the bank's own power, more or less headroom does not change the optimum.
    headroom_kw = np.clip(
        bank.tariff.subscribed_kw - outlook.base_load_kw, -bank.power_cap_kw, bank.power_cap_kw
    )
    lower = np.zeros(4 * count)
    lower[3 * count - 1] = bank.final_kwh
    upper = np.repeat([bank.power_cap_kw, bank.power_cap_kw, bank.capacity_kwh, np.inf], count)
    overrun_prices = np.full(count, bank.tariff.overrun_price)
    solution = _solve_linear_program(
        np.concatenate([outlook.prices, -outlook.prices, np.zeros(count), overrun_prices]),
        LinearConstraint(
            matrix,
            np.concatenate([initial_kwh, np.full(count, -np.inf)]),
            np.concatenate([initial_kwh, headroom_kw]),
        ),
        Bounds(lower, upper),
        f"final_kwh={bank.final_kwh:g} cannot be reached from stored_kwh={bank.stored_kwh:g} at "
        f"power_cap_kw={bank.power_cap_kw:g}; lower final_kwh",
    )
    # At negative prices the program charges and discharges at once to waste energy, which a bank
    # cannot do. Only the net power is kept; it stores more, so it is cut when the bank is full.
    power_kw: Values = solution[:count] - solution[count : 2 * count]
    stored_kwh = bank.stored_kwh
    for index in range(count):
        room_kw = max(bank.capacity_kwh - stored_kwh, 0) / (hours * bank.efficiency)
        power_kw[index] = min(power_kw[index], room_kw)
        stored_kwh += bank.compute_stored_change(power_kw[index], hours)
    return power_kw


def _solve_linear_program(
    costs: Values, constraint: Any, bounds: Any, infeasible_message: str
) -> Values:
    result = milp(costs, constraints=constraint, bounds=bounds)
    if not result.success:
        raise InputError(infeasible_message)
    solution: Values = np.clip(result.x, bounds.lb, bounds.ub)
    return solution
