"""Decides when each job with a minimum power is on, by a mixed-integer program."""

from collections.abc import Callable, Sequence

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.series import Values
from cerise.learning.planning.costs import Supply
from cerise.learning.planning.program import Indexes, LinearProgram
from cerise.learning.planning.runs import (
    Demand,
    Headroom,
    Segment,
    create_segments,
    trim_segments,
)

# These keep a solution within about a second (journal/equipment-constraints.md).
_MAX_SWITCH_COUNT = 500
_MAX_POWER_COUNT = 5000
_TIMEOUT_SECONDS = 2.0
# Jobs switch at multiples of the shortest of these that keeps the program within those limits.
_BLOCK_SECONDS = (300, 600, 900, 1800, 3600)
# Starting a job, and raising its power, costs as much as this many hours at the mean price.
_START_HOURS = 0.002
_RAISE_HOURS = 0.001
# Each hour of delay adds this share of the mean price, so that jobs keep their spare time.
_DELAY_SHARE = 0.0005


def choose_bounds(
    demands: Sequence[Demand], headroom: Headroom, origin: int, interval_seconds: int, end: int
) -> Indexes | None:
    """Return the program's periods, which reach at least to `end`, or None if it is too large.

    `origin` is the Unix time of 0, so that blocks begin where prices change.
    """
    switched = [each for each in demands if each.min_power_kw]
    fixed_times = [0, end, *headroom.bounds.tolist()]
    for each in demands:
        fixed_times += [each.release, each.deadline]
    for each in switched:
        if each.running_since is not None:
            run_end = each.release + each.get_required_seconds(each.release)
            fixed_times.append(min(run_end, each.deadline))
    total_seconds = sum(each.deadline - each.release for each in switched)
    last_time = max(end, *(each.deadline for each in switched))
    for seconds in _BLOCK_SECONDS:
        if seconds % interval_seconds or total_seconds > seconds * _MAX_SWITCH_COUNT:
            continue
        if last_time > seconds * _MAX_POWER_COUNT:
            continue
        bounds = np.union1d(np.arange(-origin % seconds, last_time, seconds), fixed_times)
        counts = [np.ptp(bounds.searchsorted([each.release, each.deadline])) for each in demands]
        switch_count = sum(n for n, each in zip(counts, demands, strict=True) if each.min_power_kw)
        if switch_count <= _MAX_SWITCH_COUNT and sum(counts) <= _MAX_POWER_COUNT:
            return bounds
    return None


def solve_switching(
    demands: Sequence[Demand],
    headroom: Headroom,
    bounds: Indexes,
    create_supply: Callable[[Indexes, Values], Supply],
) -> list[list[Segment]] | None:
    """Return the runs of the demands with a minimum power, or None if none were found.

    They leave room for the other demands. `create_supply` takes `bounds` and the free power.
    """
    program, free_kw = LinearProgram(), headroom.get_free_kw(bounds[:-1])
    supply = create_supply(bounds, free_kw)
    segments = supply.add_segments(program)
    balances = program.add_constraints(0, np.zeros(len(segments)))
    program.add_terms(balances[:, None], segments, -1)
    program.add_terms(program.add_constraints(0, free_kw[:, None]), segments)
    mean_price, variables = max(float(np.abs(supply.costs[:, 0]).mean()), 1.0), []
    for demand in demands:
        first, end = bounds.searchsorted([demand.release, demand.deadline])
        hours = supply.hours[first:end]
        delay_costs = _DELAY_SHARE * mean_price * hours * bounds[first:end] / 3600
        powers = program.add_variables(delay_costs, demand.max_power_kw)
        program.add_terms(balances[first:end], powers)
        # A run may end inside a period, which `trim_segments` finds.
        excess_kwh = demand.min_power_kw * hours.max(initial=0)
        total = program.add_constraints(demand.energy_kwh, demand.energy_kwh + excess_kwh)
        program.add_terms(total, powers, hours)
        if demand.min_power_kw:
            times = bounds[first : end + 1]
            switches = _add_switches(program, demand, times, powers, mean_price)
            variables.append((demand, times, powers, switches))
    try:
        solution = program.find_optimum("no runs fit", _TIMEOUT_SECONDS)
    except InputError:
        return None
    runs = []
    for demand, times, powers, switches in variables:
        power_kw = solution[powers].round(9).clip(demand.min_power_kw, demand.max_power_kw)
        is_on = solution[switches] > 0.5
        runs.append(trim_segments(demand, create_segments(times, power_kw * is_on)))
    return runs


def _add_switches(
    program: LinearProgram, demand: Demand, times: Indexes, powers: Indexes, mean_price: float
) -> Indexes:
    """Add whether the job is on in each period between `times`, and return those variables."""
    count, period_starts = len(powers), times[:-1]
    was_on, zeros = demand.running_since is not None, np.zeros(count)
    continued_seconds = demand.get_required_seconds(demand.release) * was_on
    # A job that is on has no reason for a later run that is too short.
    run_seconds = demand.min_run_seconds if was_on else demand.get_required_seconds(demand.release)
    is_forced = period_starts < demand.release + max(continued_seconds, demand.must_continue)
    switches = program.add_variables(0, zeros + 1, is_forced, is_integer=True)
    for bound_kw, lower, upper in (
        (demand.min_power_kw, 0, np.inf),
        (demand.max_power_kw, -np.inf, 0),
    ):
        limits = program.add_constraints(zeros + lower, upper)
        program.add_terms(limits, powers)
        program.add_terms(limits, switches, -bound_kw)

    start_cost = _START_HOURS * mean_price * demand.max_power_kw
    starts = program.add_variables(start_cost, period_starts + run_seconds <= demand.deadline)
    raises = program.add_variables(zeros + _RAISE_HOURS * mean_price, np.inf)
    for changes, values, initial in ((starts, switches, 1), (raises, powers, demand.max_power_kw)):
        rises = program.add_constraints(-np.inf, (np.arange(count) == 0) * was_on * initial)
        program.add_terms(rises, values)
        program.add_terms(rises[1:], values[:-1], -1)
        program.add_terms(rises, changes, -1)

    # A period within the run time of a start is on.
    offsets = period_starts[:, None] - period_starts
    period_indexes, start_indexes = np.nonzero((offsets >= 0) & (offsets < max(run_seconds, 1)))
    minimums = program.add_constraints(-np.inf, zeros)
    program.add_terms(minimums, switches, -1)
    program.add_terms(minimums[period_indexes], starts[start_indexes])
    # The energy suffices for every run's minimum time.
    if run_seconds:
        max_start_count = (demand.longest_seconds + 1 - continued_seconds) // run_seconds
        program.add_terms(program.add_constraints(0, max_start_count), starts)
    return switches
