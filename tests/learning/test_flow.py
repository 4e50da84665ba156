"""The incremental maximum flow, against SciPy's solver for a whole network."""

import numpy as np
import pytest
from scipy import sparse
from scipy.sparse.csgraph import maximum_flow

from cerise.learning.planning.flow import compute_flow
from cerise.learning.sites import Job

HOUR_COUNT = 14


def compute_reference_kwh(jobs, cap_kw):
    """Return the maximum flow of jobs with integer values, with one node for each hour."""
    sink = 1 + len(jobs) + HOUR_COUNT
    capacities = np.zeros((sink + 1, sink + 1), np.int32)
    hours = capacities[:, 1 + len(jobs) : sink]
    for node, job in enumerate(jobs, 1):
        capacities[0, node] = job.energy_kwh
        hours[node, job.release_index : job.deadline_index] = job.max_power_kw
    capacities[1 + len(jobs) : sink, sink] = cap_kw
    return maximum_flow(sparse.csr_array(capacities), 0, sink).flow_value


def draw_jobs(random):
    jobs = []
    for _ in range(random.integers(1, 25)):
        release, deadline = sorted(random.integers(0, HOUR_COUNT + 1, 2).tolist())
        power_kw = int(random.integers(0, 9))
        energy_kwh = int(random.integers(0, power_kw * (deadline - release) + 3))
        jobs.append(Job(energy_kwh, power_kw, release, deadline))
    return jobs


# The second unit makes every value inexact in floating point.
@pytest.mark.parametrize(("kw_unit", "hour_unit"), [(1, 1), (0.37, 1 / 7), (1e9 / 3, 1e-4)])
@pytest.mark.parametrize("seed", range(5))
def test_each_job_gets_what_it_adds_to_the_maximum_flow(seed, kw_unit, hour_unit):
    random, refused_count = np.random.default_rng(seed), 0
    for _ in range(20):
        jobs, cap_kw = draw_jobs(random), int(random.integers(1, 25))
        partial_count = int(random.integers(len(jobs) + 1))
        kept, expected_kwh = [], []
        for index, job in enumerate(jobs):
            added_kwh = compute_reference_kwh([*kept, job], cap_kw) - sum(expected_kwh)
            is_kept = index < partial_count or added_kwh == job.energy_kwh
            kept += [job] * int(is_kept)
            expected_kwh.append(added_kwh * is_kept)
        refused_count += len(jobs) - len(kept)
        scaled = [
            Job(
                job.energy_kwh * kw_unit * hour_unit,
                job.max_power_kw * kw_unit,
                job.release_index,
                job.deadline_index,
            )
            for job in jobs
        ]

        flow = compute_flow(scaled, hour_unit, cap_kw * kw_unit, partial_count)

        power_kw = flow.power_kw / kw_unit
        assert power_kw @ np.diff(flow.bounds) == pytest.approx(expected_kwh, abs=1e-9)
        assert flow.is_complete.tolist() == [
            job.energy_kwh == kwh for job, kwh in zip(jobs, expected_kwh, strict=True)
        ]
        assert (power_kw.sum(axis=0) <= cap_kw + 1e-9).all() and (power_kw >= 0).all()
        for job, row_kw in zip(jobs, power_kw, strict=True):
            is_inside = (job.release_index < flow.bounds[1:]) & (
                flow.bounds[:-1] < job.deadline_index
            )
            assert (row_kw <= job.max_power_kw * is_inside * (1 + 1e-12)).all()
    assert refused_count > 10
