"""Exact solvers for jobs and for a battery bank."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.learning.history.series import Values
from cerise.learning.planning.costs import HOME_SEGMENT_COUNT, Supply
from cerise.learning.planning.periods import Periods
from cerise.learning.planning.program import Indexes, LinearProgram
from cerise.learning.sites import BatteryBank, Job

# Per MWh and period of delay. At equal prices a job runs early, which leaves time to spare.
_DELAY_COST = 1e-5
# Per MWh charged or discharged. A bank stays idle unless cycling gains something.
_CYCLING_COST = 1e-4
# Leaves slack for the solver's rounding.
_REACH_SHARE = 1 - 1e-9


class Placements(NamedTuple):
    """Which job may use which of the segments after the home ones.

    The first `new_count` of those share `new_kw`, in each of the outlook's periods.
    """

    is_allowed: NDArray[np.bool_]
    new_count: int
    new_kw: Values


def format_overload_message(power_cap_kw: float) -> str:
    return (
        f"the jobs cannot all meet their deadlines within power_cap_kw={power_cap_kw:g}; "
        "extend a deadline or raise the cap"
    )


def solve_jobs(
    jobs: Sequence[Job],
    periods: Periods,
    supply: Supply,
    caps_kw: Values,
    placements: Placements | None = None,
) -> tuple[Values, Values]:
    """Return the cheapest power that completes `jobs`, by (job, period) and (period, segment)."""
    limits_kw = periods.compute_power_limits(jobs)
    energies_kwh = np.array([job.energy_kwh for job in jobs])
    if not jobs or (len(jobs) == 1 and not supply.tariff.demand_price and placements is None):
        period_limits_kw = np.minimum(limits_kw.sum(axis=0), caps_kw)
        used_kw = _fill_cheapest_segments(supply, period_limits_kw, energies_kwh.sum())
        return np.tile(used_kw.sum(axis=1), (len(jobs), 1)), used_kw
    program = LinearProgram()
    delay_costs = _DELAY_COST * np.arange(len(supply.hours))[:, None]
    segments = replace(supply, costs=supply.costs + delay_costs).add_segments(program)
    balances = program.add_constraints(0, np.zeros(len(segments)))
    program.add_terms(balances[:, None], segments, -1)
    is_capped = supply.capacities_kw.sum(axis=1) > caps_kw
    caps = program.add_constraints(0, caps_kw[is_capped, None])
    program.add_terms(caps, segments[is_capped])
    totals = program.add_constraints(energies_kwh, energies_kwh)
    powers = _add_job_powers(program, limits_kw, supply.hours, totals, balances)
    _add_peak_caps(program, powers, limits_kw, periods.compute_peak_factors(jobs), caps_kw)
    if placements is not None:
        _add_placements(program, placements, powers, limits_kw, segments[:, HOME_SEGMENT_COUNT:])
    solution = program.find_optimum(format_overload_message(caps_kw.max()))
    power_kw = np.zeros(limits_kw.shape)
    power_kw[limits_kw > 0] = solution[powers]
    return power_kw, solution[segments]


def maximize_energies(
    jobs: Sequence[Job], periods: Periods, hours: Values, power_cap_kw: float
) -> Values:
    """Return the most energy that each job can get without taking any from a job before it.

    The feasible energies form a polymatroid, so any descending weights give that order.
    """
    program = LinearProgram()
    energies = program.add_variables(np.arange(-len(jobs), 0), [job.energy_kwh for job in jobs])
    totals = program.add_constraints(0, np.zeros(len(jobs)))
    program.add_terms(totals, energies, -1)
    caps = program.add_constraints(0, np.full(len(hours), power_cap_kw))
    limits_kw = periods.compute_power_limits(jobs)
    powers = _add_job_powers(program, limits_kw, hours, totals, caps)
    caps_kw = np.full(len(hours), power_cap_kw)
    _add_peak_caps(program, powers, limits_kw, periods.compute_peak_factors(jobs), caps_kw)
    return program.find_optimum("the jobs' energy_kwh and max_power_kw are out of range")[energies]


def _add_placements(
    program: LinearProgram,
    placements: Placements,
    powers: Indexes,
    limits_kw: Values,
    remote_segments: Indexes,
) -> None:
    """Let each remote segment carry only jobs that may use it. Equal jobs form one group."""
    is_allowed, new_count, new_kw = placements
    remote_segments = remote_segments[: len(new_kw)]
    program.add_terms(program.add_constraints(0, new_kw[:, None]), remote_segments[:, :new_count])
    groups, group_indexes = np.unique(is_allowed, axis=0, return_inverse=True)
    upper_kw = np.where(groups, np.inf, 0)[:, None, :] + np.zeros((len(new_kw), 1))
    moved = program.add_variables(0, upper_kw)
    by_segment = program.add_constraints(0, np.zeros(remote_segments.shape))
    program.add_terms(by_segment, moved)
    program.add_terms(by_segment, remote_segments, -1)
    by_group = program.add_constraints(-np.inf, np.zeros((len(groups), limits_kw.shape[1])))
    program.add_terms(by_group[:, : len(new_kw), None], moved)
    job_indexes, period_indexes = np.nonzero(limits_kw)
    program.add_terms(by_group[group_indexes.ravel()[job_indexes], period_indexes], powers, -1)


def _add_job_powers(
    program: LinearProgram, limits_kw: Values, hours: Values, by_job: Indexes, by_period: Indexes
) -> Indexes:
    """Add a power for each positive limit to `by_period`, and its energy to `by_job`."""
    job_indexes, period_indexes = np.nonzero(limits_kw)
    powers = program.add_variables(0, limits_kw[job_indexes, period_indexes])
    program.add_terms(by_job[job_indexes], powers, hours[period_indexes])
    program.add_terms(by_period[period_indexes], powers)
    return powers


def _add_peak_caps(
    program: LinearProgram, powers: Indexes, limits_kw: Values, factors: Values, caps_kw: Values
) -> None:
    """Cap the sum of the jobs' peak powers in each period that a job's window covers partly."""
    is_capped = (factors > 1).any(axis=0) & ((limits_kw * factors).sum(axis=0) > caps_kw)
    caps = np.zeros(len(is_capped), np.int64)
    caps[is_capped] = program.add_constraints(0, caps_kw[is_capped])
    period_indexes = np.nonzero(limits_kw)[1]
    is_term = is_capped[period_indexes]
    program.add_terms(
        caps[period_indexes[is_term]], powers[is_term], factors[limits_kw > 0][is_term]
    )


def _fill_cheapest_segments(supply: Supply, limits_kw: Values, energy_kwh: float) -> Values:
    """The optimum for a single job without a demand charge, much faster than the linear program."""
    hours = supply.hours[:, None]
    available_kwh = hours * _take_cheapest(supply.costs, supply.capacities_kw, limits_kw[:, None])
    used_kwh = _take_cheapest(supply.costs.ravel(), available_kwh.ravel(), energy_kwh)
    return used_kwh.reshape(available_kwh.shape) / hours


def _take_cheapest(costs: Values, amounts: Values, total: Values | float) -> Values:
    """Return the cheapest parts of `amounts` that sum to `total` along the last axis."""
    order = np.argsort(costs, kind="stable")
    sorted_amounts = np.take_along_axis(amounts, order, -1)
    cheaper_amounts = sorted_amounts.cumsum(axis=-1) - sorted_amounts
    parts = np.empty_like(amounts)
    np.put_along_axis(parts, order, np.clip(total - cheaper_amounts, 0, sorted_amounts), -1)
    return parts


def solve_battery(bank: BatteryBank, supply: Supply) -> Values:
    """Return the bank's grid power per interval. `supply` starts at its full discharge."""
    program, hours, cap_kw = LinearProgram(), supply.hours, bank.power_cap_kw
    zeros = np.zeros(len(hours))
    import_kw = np.minimum(zeros + cap_kw, bank.import_limits_kw)
    export_kw = np.minimum(zeros + cap_kw, bank.export_limits_kw)
    charges = program.add_variables(_CYCLING_COST * hours, import_kw)
    discharges = program.add_variables((_CYCLING_COST + bank.cycle_price) * hours, export_kw)
    # A bank outside its bounds returns as fast as the limits allow.
    highest_kwh = bank.stored_kwh + (import_kw * hours).cumsum() * bank.efficiency * _REACH_SHARE
    lowest_kwh = bank.stored_kwh - (export_kw * hours).cumsum() / bank.efficiency * _REACH_SHARE
    lower_kwh = np.minimum(bank.min_kwh, highest_kwh)
    upper_kwh = np.maximum(min(bank.max_kwh, bank.capacity_kwh), lowest_kwh)
    lower_kwh[-1] = max(lower_kwh[-1], bank.final_kwh)
    balances = program.add_constraints(zeros + cap_kw, cap_kw)
    program.add_terms(balances[:, None], supply.add_segments(program))
    program.add_terms(balances, charges, -1)
    program.add_terms(balances, discharges)
    energies = program.add_variables(0, upper_kwh, lower_kwh)
    initial_kwh = np.append(bank.stored_kwh, zeros[1:])
    changes = program.add_constraints(initial_kwh, initial_kwh)
    program.add_terms(changes, energies)
    program.add_terms(changes[1:], energies[:-1], -1)
    program.add_terms(changes, charges, -hours * bank.efficiency)
    program.add_terms(changes, discharges, hours / bank.efficiency)
    solution = program.find_optimum(
        f"final_kwh={bank.final_kwh:g} cannot be reached from stored_kwh={bank.stored_kwh:g} at "
        f"power_cap_kw={cap_kw:g}; lower final_kwh"
    )
    # At negative prices the program charges and discharges at once to waste energy, which a bank
    # cannot do. Only the net power is kept; it stores more, so it is cut when the bank is full.
    power_kw: Values = solution[charges] - solution[discharges]
    stored_kwh = bank.stored_kwh
    for index, duration in enumerate(hours):
        room_kwh = upper_kwh[index] - stored_kwh
        room_kw = room_kwh / duration * (1 / bank.efficiency if room_kwh > 0 else bank.efficiency)
        power_kw[index] = min(power_kw[index], max(room_kw, -export_kw[index]))
        stored_kwh += bank.compute_stored_change(power_kw[index], duration)
    return power_kw
