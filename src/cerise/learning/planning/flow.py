"""Which jobs fit under a power cap: a maximum flow of energy from the jobs to periods of time.

Jobs enter the network one at a time, by Dinic's algorithm (1970). An augmenting path moves earlier
jobs to other periods, but never changes their energy.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_cold_subroutine, compile_kernel
from cerise.learning.history.series import Values
from cerise.learning.planning.periods import list_windows
from cerise.learning.planning.program import Indexes
from cerise.learning.sites import Job

# A job that lacks at most this share of its energy is complete.
COMPLETION_TOLERANCE = 1e-9
# No path is searched for a smaller share of a job's energy, which is floating-point rounding.
_ROUNDING_SHARE = 1e-13
# A plan of the linear program may lack this share, which is not worth a change of power.
_SOLVER_ROUNDING_SHARE = 1e-8


@dataclass(frozen=True)
class Flow:
    """`power_kw` is constant in each (job, period), between the interval indexes `bounds`."""

    bounds: Values
    power_kw: Values
    # The share of each job's energy that it gets.
    shares: Values

    @property
    def is_complete(self) -> NDArray[np.bool_]:
        return self.shares >= 1 - COMPLETION_TOLERANCE

    def sample_power(self, indexes: Values) -> Values:
        """Return the power by (job, index). It is 0 outside `bounds`."""
        columns = np.searchsorted(self.bounds, indexes, "right") - 1
        return np.pad(self.power_kw, ((0, 0), (0, 1)))[:, columns]


def compute_flow(
    jobs: Sequence[Job], interval_hours: float, power_cap_kw: float, partial_count: int
) -> Flow:
    """Give each job, in order, the most energy that it can get without taking any from another.

    Only the first `partial_count` jobs keep a part. A later one gets all of its energy or none.
    """
    windows = list_windows(jobs)
    bounds = np.union1d(0.0, windows)
    hours = interval_hours * np.diff(bounds)
    energies_kwh = np.array([job.energy_kwh for job in jobs], np.float64)
    flow_kwh = np.zeros((len(jobs), len(hours)))
    _add_jobs(
        flow_kwh,
        energies_kwh,
        power_cap_kw * hours,
        np.array([job.max_power_kw for job in jobs], np.float64),
        hours,
        np.searchsorted(bounds, windows),
        partial_count,
        0,
    )
    return _create_flow(bounds, hours, flow_kwh, energies_kwh)


def continue_flow(
    jobs: Sequence[Job],
    interval_hours: float,
    power_cap_kw: float,
    fixed: Sequence[Job],
    priority_count: int,
    preferred: Flow,
) -> Flow:
    """Return `preferred`, changed only as far as `jobs` need. The rows are `fixed`, then `jobs`.

    `fixed` run at full power in their windows. The first `priority_count` of `jobs` get the most
    energy beside those, and then the others. `preferred` has one row for each of `jobs`.
    """
    all_jobs = [*fixed, *jobs]
    windows = list_windows(all_jobs)
    bounds = np.union1d(np.append(0.0, windows), preferred.bounds)
    starts, hours = bounds[:-1], interval_hours * np.diff(bounds)
    max_powers_kw = np.array([job.max_power_kw for job in all_jobs], np.float64)
    energies_kwh = np.array([job.energy_kwh for job in all_jobs], np.float64)
    is_inside = (windows[:, :1] <= starts) & (starts < windows[:, 1:])
    all_flow_kwh = max_powers_kw[:, None] * is_inside * hours
    free_kwh = np.maximum(power_cap_kw * hours - all_flow_kwh[: len(fixed)].sum(axis=0), 0)

    rows = slice(len(fixed), None)
    flow_kwh, needed_kwh = all_flow_kwh[rows], energies_kwh[rows]
    np.minimum(flow_kwh, preferred.sample_power(starts) * hours, out=flow_kwh)
    remaining_kwh = needed_kwh[:, None] - (flow_kwh.cumsum(axis=1) - flow_kwh)
    np.minimum(flow_kwh, np.maximum(remaining_kwh, 0), out=flow_kwh)
    period_ranges = np.searchsorted(bounds, windows[rows])
    # `preferred` has left the rest of a job for the time after its end, so that is filled first.
    is_later = starts >= preferred.bounds[-1]
    passes = (is_later, windows[rows, 1] > preferred.bounds[-1]), (True, True)
    for first, end in ((0, priority_count), (priority_count, len(jobs))):
        used_kwh = flow_kwh[first:end].sum(axis=0)
        flow_kwh[first:end] *= np.divide(
            free_kwh, used_kwh, out=np.ones(len(hours)), where=used_kwh > free_kwh
        )
        free_kwh = np.maximum(free_kwh - used_kwh, 0)
        for is_usable, is_selected in passes:
            missing_kwh = (needed_kwh - flow_kwh.sum(axis=1)) * is_selected
            missing_kwh[:first] = 0
            missing_kwh[missing_kwh < _SOLVER_ROUNDING_SHARE * needed_kwh] = 0
            usable_kwh = free_kwh * is_usable
            network = usable_kwh, max_powers_kw[rows], hours, period_ranges
            _add_jobs(flow_kwh[:end], missing_kwh, *network, end, end)
            free_kwh = np.where(is_usable, usable_kwh, free_kwh)
    return _create_flow(bounds, hours, all_flow_kwh, energies_kwh)


def _create_flow(bounds: Values, hours: Values, flow_kwh: Values, energies_kwh: Values) -> Flow:
    shares = np.ones(len(energies_kwh))
    np.divide(flow_kwh.sum(axis=1), energies_kwh, out=shares, where=energies_kwh > 0)
    return Flow(bounds, flow_kwh / hours, shares.clip(0, 1))


def load_kernel() -> None:
    """Compile the kernel or load it from the cache, so that no decision waits for that."""
    compute_flow([], 1.0, 1.0, 0)


@compile_kernel
def _add_jobs(
    flow_kwh: Values,
    energies_kwh: Values,
    free_kwh: Values,
    max_powers_kw: Values,
    hours: Values,
    windows: Indexes,
    partial_count: int,
    initial_count: int,
) -> None:
    """Add `energies_kwh` to `flow_kwh` by (job, period), and subtract them from `free_kwh`.

    The nodes are the jobs, followed by the periods. `windows` has each job's range of periods.
    Only the first `initial_count` jobs may already have flow.
    """
    job_count, period_count = flow_kwh.shape
    network = (flow_kwh, free_kwh, max_powers_kw, hours, windows, initial_count)
    levels = np.empty(job_count + period_count, np.int64)
    nodes, cursors = np.empty_like(levels), np.empty_like(levels)
    # The nodes that can never again reach free capacity.
    is_exhausted = np.zeros(len(levels), np.bool_)
    # The periods that the last refused job could reach, and the energy that was free in them.
    is_in_cut, cut_kwh = np.zeros(period_count, np.bool_), 0.0
    for job in range(job_count):
        energy_kwh = missing_kwh = energies_kwh[job]
        if job >= partial_count:
            max_kwh = cut_kwh
            for period in range(windows[job, 0], windows[job, 1]):
                max_kwh += 0.0 if is_in_cut[period] else max_powers_kw[job] * hours[period]
            if max_kwh < energy_kwh * (1 - 2 * COMPLETION_TOLERANCE):
                continue
        while missing_kwh > _ROUNDING_SHARE * energy_kwh and _assign_levels(
            network, job, is_exhausted, levels, nodes, cursors
        ):
            missing_kwh = _add_blocking_flow(network, job, missing_kwh, levels, nodes, cursors)
        if job >= partial_count and missing_kwh > COMPLETION_TOLERANCE * energy_kwh:
            cut_kwh = 0.0
            for period in range(period_count):
                is_in_cut[period] = levels[job_count + period] >= 0
                cut_kwh += flow_kwh[job, period] * is_in_cut[period]
                free_kwh[period] += flow_kwh[job, period]
                flow_kwh[job, period] = 0.0
        elif job < partial_count and missing_kwh > _ROUNDING_SHARE * energy_kwh:
            for node in range(len(levels)):
                is_exhausted[node] = levels[node] >= 0


_Network = tuple[Values, Values, Values, Values, Indexes, int]


@compile_cold_subroutine
def _get_successors(network: _Network, source: int, node: int) -> tuple[int, int]:
    """Return the range of nodes that `node` can have an edge to. Later jobs have no flow."""
    job_count, windows = len(network[0]), network[4]
    if node < job_count:
        return job_count + windows[node, 0], job_count + windows[node, 1]
    return 0, max(source, network[5])


@compile_cold_subroutine
def _get_residual_kwh(network: _Network, tail: int, head: int) -> float:
    """Return how much more a job can use of a period, or how much it can give back."""
    flow_kwh, _, max_powers_kw, hours, _, _ = network
    job_count = len(flow_kwh)
    if tail < job_count:
        period = head - job_count
        return float(max_powers_kw[tail] * hours[period] - flow_kwh[tail, period])
    return float(flow_kwh[head, tail - job_count])


@compile_cold_subroutine
def _assign_levels(
    network: _Network,
    source: int,
    is_exhausted: NDArray[np.bool_],
    levels: Indexes,
    queue: Indexes,
    cursors: Indexes,
) -> bool:
    """Search breadth first up to the nearest periods with free capacity. Return if there is one."""
    job_count, free_kwh = len(network[0]), network[1]
    for node in range(len(levels)):
        # No path is as long as this level.
        levels[node] = len(levels) + 1 if is_exhausted[node] else -1
        cursors[node] = _get_successors(network, source, node)[0]
    levels[source], queue[0], queue_length = 0, source, 1
    index, is_found = 0, False
    while index < queue_length and not (is_found and queue[index] >= job_count):
        tail = queue[index]
        index += 1
        first, end = _get_successors(network, source, tail)
        for head in range(first, end):
            if levels[head] < 0 and _get_residual_kwh(network, tail, head) > 0:
                levels[head], queue[queue_length] = levels[tail] + 1, head
                queue_length += 1
                is_found |= head >= job_count and free_kwh[head - job_count] > 0
    return is_found


@compile_cold_subroutine
def _add_blocking_flow(
    network: _Network,
    source: int,
    missing_kwh: float,
    levels: Indexes,
    path: Indexes,
    cursors: Indexes,
) -> float:
    """Saturate the paths along `levels`, earlier periods first. Return the energy still missing."""
    flow_kwh, free_kwh = network[0], network[1]
    job_count, depth = len(flow_kwh), 0
    path[0] = source
    while depth >= 0 and missing_kwh > 0:
        tail = path[depth]
        if tail >= job_count and free_kwh[tail - job_count] > 0:
            amount_kwh = min(missing_kwh, free_kwh[tail - job_count])
            for index in range(depth):
                amount_kwh = min(
                    amount_kwh, _get_residual_kwh(network, path[index], path[index + 1])
                )
            for index in range(0, depth, 2):
                flow_kwh[path[index], path[index + 1] - job_count] += amount_kwh
                if index:
                    flow_kwh[path[index], path[index - 1] - job_count] -= amount_kwh
            free_kwh[tail - job_count] -= amount_kwh
            missing_kwh -= amount_kwh
            depth = 0
            continue
        head, end = cursors[tail], _get_successors(network, source, tail)[1]
        while head < end and not (
            levels[head] == depth + 1 and _get_residual_kwh(network, tail, head) > 0
        ):
            head += 1
        cursors[tail] = head
        if head < end:
            depth += 1
            path[depth] = head
        else:
            levels[tail] = -1
            depth -= 1
    return missing_kwh
