"""Plans with more releases and deadlines than MAX_SPLIT_VARIABLE_COUNT allows splits for."""

from dataclasses import replace

import numpy as np
import pytest

from cerise.learning.planner import compute_feasible_shares, plan_site, scale_jobs
from cerise.learning.planning.periods import create_periods
from cerise.learning.sites import ChargingDepot, DataCenterPark, Job, Outlook, Shift, Tariff


def test_each_of_many_jobs_can_use_its_whole_window():
    starts = np.random.default_rng(0).uniform(0, 48, 1000)
    jobs = [Job(1, 1, start, start + 96) for start in starts]

    periods = create_periods(jobs, np.zeros(288))

    assert (periods.compute_power_limits(jobs) @ periods.durations).min() == pytest.approx(96)


def check_plan(plan, jobs, power_cap_kw):
    bounds, powers_kw = plan.period_bounds, plan.period_job_power_kw
    assert powers_kw.sum(axis=0).max() <= power_cap_kw * (1 + 1e-6)
    assert powers_kw @ np.diff(bounds) == pytest.approx([job.energy_kwh for job in jobs], abs=1e-5)
    for job, row_kw in zip(jobs, powers_kw, strict=True):
        is_inside = (job.release_index <= bounds[:-1]) & (bounds[1:] <= job.deadline_index)
        assert (row_kw <= job.max_power_kw * (1 + 1e-9) * is_inside).all()


def test_many_jobs_without_spare_time_are_completed():
    starts = np.random.default_rng(0).integers(0, 12 * 3600, 1000) / 3600
    jobs = [Job(8 - 1e-6, 1, start, start + 8) for start in starts]
    outlook = Outlook(3600, np.zeros(24), np.zeros(24))

    check_plan(plan_site(ChargingDepot(jobs, 1000, Tariff(), 1), outlook), jobs, 1000)


@pytest.mark.parametrize("exact_count", [0, 30])
@pytest.mark.parametrize("seed", range(20))
def test_partial_periods_keep_the_windows_and_the_power_cap(monkeypatch, seed, exact_count):
    monkeypatch.setattr("cerise.learning.planning.periods.MAX_SPLIT_VARIABLE_COUNT", 20)
    random = np.random.default_rng(seed)
    windows = np.sort(random.uniform(0, 8, (30, 2)))
    jobs = [Job(3 * (end - start), 4, start, end) for start, end in windows]
    outlook = Outlook(3600, random.uniform(10, 100, 8), np.zeros(8))
    site = DataCenterPark(jobs=jobs, power_cap_kw=40, movable_kw=10)
    jobs = scale_jobs(jobs, compute_feasible_shares(site, outlook, exact_count) * (1 - 1e-7))

    plan = plan_site(replace(site, jobs=jobs), outlook, [Shift("south", 1, 2, 10)])

    check_plan(plan, jobs, 40)
    assert exact_count or not plan.is_fallback


def test_consecutive_jobs_beyond_the_split_limit_all_fit():
    """Each needs 90% of the power cap for its own 80 s. The 40 small jobs only add variables."""
    jobs = [Job(0.001, 1, 0, 24) for _ in range(40)]
    jobs += [Job(90 / 45, 100, index / 45, (index + 1) / 45) for index in range(960)]
    outlook = Outlook(3600, np.zeros(24), np.zeros(24))
    site = ChargingDepot(jobs, 100, Tariff(), 1)

    assert compute_feasible_shares(site, outlook).min() == pytest.approx(1)
    check_plan(plan_site(site, outlook), jobs, 100)


def test_plan_leaves_no_more_for_merged_periods_than_fits_there():
    """After the outlook, other jobs take the whole cap in every second hour."""
    jobs = [Job(100, 100, hour, hour + 1) for hour in range(24, 824, 2)]
    jobs.append(Job(10 * (400 + 20), 10, 0, 824))
    outlook = Outlook(3600, np.repeat([100.0, 0], [11, 13]), np.zeros(24))

    plan = plan_site(ChargingDepot(jobs, 100, Tariff(), 1), outlook)

    assert plan.job_power_kw[-1].sum() >= 10 * 20 - 1e-3
