"""No setpoint, limit or decision waits for a solver that blocks or raises. No server runs."""

import itertools
import threading
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.learning.history.series import SeriesKind
from cerise.learning.planning import program
from cerise.learning.sites import Outlook
from cerise.site import run_planner
from cerise.site.settings import Limit
from cerise.site.solver_thread import SolverWait
from tests.site import test_workload
from tests.site.test_accounts import START, create_job, stopped_cluster
from tests.site.test_bookings import convert_time
from tests.site.test_daemon_faults import depot
from tests.site.test_equipment import create_limit
from tests.site.test_workload import HourlyWorkload, draw_prices
from tests.support.event_loop import run_in_loop

__all__ = ["depot", "stopped_cluster"]


# A site that waits for a blocked solver would otherwise never end its test.
_BLOCK_TIMEOUT_SECONDS = 120


class FaultySolver:
    """Replaces HiGHS. While `fault` is set, each call blocks or raises."""

    def __init__(self, monkeypatch):
        self.has_timed_out = False
        self.fault, self.release_event = None, threading.Event()
        self._solve = program.milp
        monkeypatch.setattr(program, "milp", self._solve_program)
        monkeypatch.setattr("cerise.site.solver_thread._MIN_WAIT_SECONDS", 0.02)
        monkeypatch.setattr("cerise.site.daemon._SOLVER_TIMEOUT_SECONDS", 0.05)

    def _solve_program(self, *arguments, **options):
        if self.fault == "raises":
            raise RuntimeError("the solver has failed")
        if self.fault == "blocks" and not self.release_event.wait(_BLOCK_TIMEOUT_SECONDS):
            self.has_timed_out = True
            self.release_event.set()
        return self._solve(*arguments, **options)


@pytest.fixture
def solver(monkeypatch):
    solver = FaultySolver(monkeypatch)
    yield solver
    solver.release_event.set()
    assert not solver.has_timed_out


def create_site_limit(start, end, **powers):
    return Limit(start=convert_time(START + start), end=convert_time(START + end), **powers)


async def apply_limit(depot, limit):
    await depot.daemon.site.set_limits([limit])
    depot.daemon.request_plan()
    await depot.daemon.wait_for_plan()
    await depot.daemon.site.start_synchronization()


@pytest.mark.parametrize("fault", ["blocks", "raises"])
@pytest.mark.parametrize("min_power_kw", [0, 50])
@run_in_loop
async def test_jobs_finish_within_the_limits_without_a_solver(depot, solver, fault, min_power_kw):
    solver.fault = fault
    depot.create_files()
    jobs = [create_job(40, 300, 0, 1500, name) for name in ("van", "bus", "car")]
    jobs[0] = replace(jobs[0], min_power_kw=min_power_kw)
    async with depot.run_daemon() as site:
        for job in jobs:
            await depot.post_job(job)
        assert depot.get_power_kw(10) == pytest.approx(600)

        await apply_limit(depot, create_site_limit(0, 600, import_kw=100))
        assert depot.get_power_kw(10) == pytest.approx(100)
        for start in range(300, 1500, 300):
            depot.seconds = start - 14
            await depot.wait_until(lambda: depot.get_power_kw(depot.seconds + 14) is not None)
            applied = [each for each in site._state.applied if each.start < START + 600]
            assert all(each.power_kw <= 100.0001 for each in applied)

        actual = [(each.is_admitted, each.delivered_kwh) for each in site.list_jobs()]
        assert actual == [(True, pytest.approx(40, abs=0.1))] * 3


@pytest.mark.parametrize("fault", ["blocks", "raises"])
@run_in_loop
async def test_bank_continues_its_plan_and_follows_a_limit_without_a_solver(depot, solver, fault):
    depot.create_files("battery_bank", capacity_kwh=2000)
    depot.import_series("home", SeriesKind.PRICE, "EUR/MWh", [1, 2, 3] + [300] * 300, "north")
    async with depot.run_daemon():
        await depot.wait_for_power(10, 600)
        solver.fault = fault

        await apply_limit(depot, create_site_limit(0, 300, import_kw=20))
        assert depot.get_power_kw(10) == pytest.approx(20)
        depot.seconds = 286

        await depot.wait_for_power(300, 600)


@pytest.mark.parametrize("min_power_kw", [0, 50])
@run_in_loop
async def test_late_optimum_revises_the_setpoints(depot, solver, min_power_kw):
    depot.create_files()
    depot.import_series("home", SeriesKind.PRICE, "EUR/MWh", [900, 900] + [10] * 300, "north")
    jobs = [create_job(40, 300, 0, 3600, name) for name in ("van", "bus")]
    solver.fault = "blocks"
    async with depot.run_daemon() as site:
        for job in jobs:
            await depot.post_job(replace(job, min_power_kw=min_power_kw))
        assert depot.get_power_kw(40) > 0
        depot.seconds = 40

        solver.release_event.set()

        await depot.wait_for_power(40, 0)
        await depot.wait_until(lambda: site.get_plan().intervals[0].home_kw == 0)
        assert not site.get_plan().missed_kwh


@pytest.mark.parametrize(("is_late", "expected"), [(False, [True, True]), (True, [False, True])])
@run_in_loop
async def test_late_admission_tests_only_new_jobs_on_the_event_loop(monkeypatch, is_late, expected):
    monkeypatch.setattr("cerise.site.workload.is_slow_to_solve", lambda _: True)
    monkeypatch.setattr("cerise.site.workload.run_admission", AsyncMock(return_value=not is_late))
    workload, start = HourlyWorkload(), test_workload.START
    first, refused = (test_workload.create_job(name, 100, 100, 0, 1) for name in ("a", "b"))
    workload.replace_jobs([first, refused], start)

    async with workload.precompute_change(lambda *_: None, SolverWait(), 0):
        workload.replace_jobs([refused, test_workload.create_job("new", 1, 1, 2, 4)], start)

    assert [each.is_admitted for each in workload.state.jobs[1:]] == expected


@pytest.mark.parametrize("seed", range(6))
def test_continued_plans_complete_each_admitted_job_within_every_limit(seed):
    """Each hour has new jobs or limits, and the optimizer answers in a quarter of them."""
    generator, workload = np.random.default_rng(seed), HourlyWorkload("charging_depot")
    workload.may_search = False
    jobs, schedule, delivered_kwh = [], None, {}
    for hour in range(60):
        start = test_workload.START + 3600 * hour
        if hour < 16:
            release = hour + generator.uniform(0, 4)
            window = release, release + generator.uniform(2, 38)
            job = test_workload.create_job(str(hour), generator.uniform(50, 400), 60, *window)
            jobs.append(replace(job, min_power_kw=20 * (seed % 2) * (hour % 3 == 0)))
            first = hour + int(generator.integers(8))
            limit = create_limit(first, first + 2, import_kw=generator.choice((0, 50, 200)))
            workload.set_limits([limit], start)
        workload.replace_jobs(jobs, start)
        workload.remove_expired_jobs(start)
        if generator.random() < 0.25:
            draft, prices = workload.create_draft(), draw_prices(generator)
            draft.state.jobs = [each for each in draft.state.jobs if each.job != jobs[-1]]
            schedule = draft.create_schedule(start, Outlook(3600, prices, prices), workload.tariff)
            workload.adopt_runs(draft, start, is_current=False)
        schedule = workload.continue_schedule(start, schedule)
        workload.accounts.replace_commitments(
            commitments := schedule.list_commitments(start + 3600)
        )
        workload.accounts.record_application(workload.state.commitments, start)

        assert not workload.exceeds_limits(start)
        for part, job in itertools.product(commitments, jobs):
            if power_kw := part.job_power_kw.get(job.name, 0):
                assert job.min_power_kw <= power_kw <= job.max_power_kw + 1e-9
                assert job.release.timestamp() <= part.start < part.end <= job.deadline.timestamp()
                energy_kwh = 0.95 * power_kw * (part.end - part.start) / 3600
                delivered_kwh[job] = delivered_kwh.get(job, 0) + energy_kwh
        for each in workload.state.jobs:
            if each.is_admitted and each.job.deadline.timestamp() <= start:
                assert delivered_kwh[each.job] == pytest.approx(each.job.energy_kwh, abs=0.02)
    assert len(delivered_kwh) > 8


def test_continued_plan_keeps_the_powers_of_an_unchanged_one():
    workload, prices, start = HourlyWorkload(), test_workload.FALLING_PRICES, test_workload.START
    windows = [(0, 5), (0.5, 7.25), (2, 20), (0, 90)]
    jobs = [test_workload.create_job(str(each), 150, 80, *each) for each in windows]
    workload.replace_jobs(jobs, start)
    optimum = workload.create_schedule(start, Outlook(3600, prices, prices), workload.tariff)

    actual = workload.continue_schedule(start, optimum).plan.job_power_kw

    assert actual == pytest.approx(optimum.plan.job_power_kw, abs=1e-6)


@pytest.mark.parametrize("import_kw", [1, 7, 20, 33])
@pytest.mark.parametrize("stored_kwh", [0, 333, 700])
def test_bank_below_its_minimum_has_an_optimum_under_tight_limits(stored_kwh, import_kw):
    workload = HourlyWorkload("battery_bank", 1000, capacity_kwh=4000, min_kwh=800)
    workload._settings = replace(workload._settings, interval_minutes=5)
    start, prices = test_workload.START + 100, np.zeros(288)
    workload.accounts.set_stored_energy(stored_kwh, start)
    limits = [create_limit(0, 1, import_kw=0), create_limit(1, 30, import_kw=import_kw)]
    workload.set_limits(limits, start)

    schedule = workload.create_schedule(start, Outlook(300, prices, prices), workload.tariff)

    assert schedule.plan.power_kw[:13] == pytest.approx([0] * 12 + [import_kw], abs=1e-3)


def test_linear_program_has_a_timeout(monkeypatch):
    monkeypatch.setattr(program, "_TIMEOUT_SECONDS", 1e-9)
    workload, prices = HourlyWorkload("battery_bank", capacity_kwh=400), np.arange(24.0)

    with pytest.raises(TimeoutError):
        workload.create_schedule(
            test_workload.START, Outlook(3600, prices, prices), workload.tariff
        )


@pytest.mark.parametrize("switched_count", [1, 100])
@pytest.mark.parametrize("import_kw", [90, 1])
def test_limit_repeats_many_admissions_with_few_flows(monkeypatch, switched_count, import_kw):
    workload, start = HourlyWorkload(), test_workload.START
    workload.may_search = False
    jobs = [test_workload.create_job(str(index), 2, 10, 0, 10) for index in range(200)]
    for index in range(1, 2 * switched_count, 2):
        jobs[index] = replace(jobs[index], min_power_kw=4)
    assert workload.replace_jobs(jobs, start) == {}
    flows, compute_flow = [], run_planner.compute_flow
    monkeypatch.setattr(run_planner, "compute_flow", lambda *x: flows.append(x) or compute_flow(*x))

    reasons = workload.set_limits([create_limit(0, 8, import_kw=import_kw)], start)

    assert len(flows) <= 4 and bool(reasons) == (import_kw == 1)


@pytest.mark.parametrize(("import_kw", "expected"), [(0, False), (100, True)])
def test_time_under_a_limit_is_not_spare_time(import_kw, expected):
    workload, prices, start = HourlyWorkload(), np.arange(24.0), test_workload.START
    workload.set_limits([create_limit(1, 5, import_kw=import_kw)], start)
    workload.replace_jobs([test_workload.create_job("a", 100, 100, 0, 4)], start)

    schedule = workload.create_schedule(start, Outlook(3600, prices, prices), workload.tariff)

    assert schedule.can_absorb_delay(start, 60) == expected
