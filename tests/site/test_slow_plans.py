"""A site's guarantees hold while its plan waits for the solver thread, as in a busy fleet."""

import asyncio
import contextlib
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.sites import Outlook
from cerise.site import solver_thread
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.settings import Limit
from cerise.site.solver_thread import Optimizer
from tests.site.test_bookings import convert_time, harness
from tests.site.test_confirmation import create_flexible_job, disconnect_client
from tests.site.test_workload import START, HourlyWorkload, create_job, decide_hour
from tests.support.event_loop import run_in_loop

__all__ = ["harness"]


@contextlib.asynccontextmanager
async def delay_next_plan(trigger, is_delayed=lambda: True):
    """Call `trigger`, and keep the first solve for which `is_delayed()` waiting in the block."""
    waiting_event, release_event = asyncio.Event(), asyncio.Event()

    run_admission, solve_request = solver_thread.run_admission, Optimizer.solve_request

    def delay_calls(function):
        async def call_after_release(*arguments):
            if is_delayed():
                waiting_event.set()
                await release_event.wait()
            return await function(*arguments)

        return call_after_release

    with (
        mock.patch("cerise.site.workload.is_slow_to_solve", return_value=True),
        mock.patch("cerise.site.workload.run_admission", delay_calls(run_admission)),
        mock.patch.object(Optimizer, "solve_request", delay_calls(solve_request)),
    ):
        trigger()
        await asyncio.wait_for(waiting_event.wait(), 30)
        yield
        release_event.set()


@pytest.mark.parametrize("has_timed_out", [False, True])
@run_in_loop
async def test_decided_load_is_confirmed_while_a_plan_waits(harness, monkeypatch, has_timed_out):
    monkeypatch.setattr("cerise.site.controller._LOCK_TIMEOUT_SECONDS", 0.1)
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)]):
        client = harness.daemon.site._requester.client
        harness.set_time(-14 if has_timed_out else -70)
        await harness.wait_for_load(0, 0, 2000)
        await harness.daemon.site.start_synchronization()

        async with delay_next_plan(harness.daemon.request_plan):
            disconnect_client(monkeypatch, client)
            monkeypatch.setattr(client, "is_connected", lambda _: not has_timed_out)
            harness.set_time(-14)

            await asyncio.wait_for(harness.wait_for_load(0, 2000, 0), 30)


@run_in_loop
async def test_load_does_not_move_to_another_unconfirmed_shift(harness, monkeypatch):
    monkeypatch.setattr("cerise.site.controller._LOCK_TIMEOUT_SECONDS", 0.1)
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)], movable_kw=4000):
        daemon, site = harness.daemon, harness.daemon.site
        harness.set_time(-70)
        await harness.wait_for_load(0, 0, 2000)
        await site.start_synchronization()
        second_job = replace(harness.create_job(0, 600), name="second")

        # The plan has booked a second shift, which no setpoint uses yet.
        async with delay_next_plan(
            lambda: daemon.replace_posted_jobs({"second"}, [second_job]),
            lambda: len(site._bookings.list_accepted(harness.start)) == 2,
        ):
            disconnect_client(monkeypatch, site._requester.client)
            await site.confirm_shifts()

            assert not any(each.remote_loads for each in site.get_setpoints())


@run_in_loop
async def test_late_plan_confirms_its_shifts_again(harness, monkeypatch):
    async with harness.run_daemon(jobs=[create_flexible_job(harness)]):
        site, client = harness.daemon.site, harness.daemon.site._requester.client
        assert site.get_plan().intervals[0].remote_loads

        async with delay_next_plan(lambda: harness.set_time(-14)):
            disconnect_client(monkeypatch, client)
            # The connection has not timed out yet.
            monkeypatch.setattr(client, "is_connected", lambda _: True)
            harness.set_time(10)

        await site.changes.wait_until(lambda: site.decided_until > harness.start)
        assert not any(each.remote_loads for each in site.get_setpoints())


def create_depot_job(harness, name, release, deadline, run_seconds):
    job = harness.create_job(release, deadline, 3600)
    return replace(job, name=name, energy_kwh=run_seconds)


@contextlib.asynccontextmanager
async def run_depot(harness):
    """Its job needs 500 s of the whole cap, and is idle until the price falls at 0."""
    directory = SiteDirectory(harness.path / "site")
    settings = DaemonSettings(kind="charging_depot", power_cap_kw=3600, efficiency=1)
    directory.create_files(harness.cluster.path, harness.token, settings)
    prices, first = np.array([900.0, 900] + [20] * 7), harness.start - 7200
    directory.history.append_series(
        [Series("north", SeriesKind.PRICE, "EUR/MWh", first, 3600, prices, "north")]
    )
    directory.save_posted_jobs([create_depot_job(harness, "first", -300, 600, 500)])
    async with harness.run_daemon():
        await harness.wait_for_load(-1, 0, 0)
        harness.set_time(-240)
        yield harness.daemon


async def list_admitted_jobs(daemon):
    """Return their names, and check that the next plan completes them."""
    await daemon.wait_for_admissions()
    daemon.request_plan()
    names = [each.job.name for each in await daemon.wait_for_admissions() if each.is_admitted]
    assert not daemon.site.get_plan().missed_kwh.keys() & names
    return names


@pytest.mark.parametrize("is_limit_delayed", [True, False])
@pytest.mark.parametrize(("limit_kw", "expected_names"), [(0, []), (3000, ["first"])])
@run_in_loop
async def test_limit_ends_an_admission_that_its_solves_invalidate(
    harness, is_limit_delayed, limit_kw, expected_names
):
    async with run_depot(harness) as daemon:
        start, end = (convert_time(harness.start + each) for each in (300, 600))
        tasks = []

        async def post_limit():
            await daemon.site.set_limits([Limit(start=start, end=end, import_kw=limit_kw)])
            daemon.request_plan()

        async with delay_next_plan(
            lambda: tasks.append(asyncio.create_task(post_limit())),
            lambda: is_limit_delayed or tasks[0].done(),
        ):
            harness.set_time(-190)
        await tasks[0]

        assert await list_admitted_jobs(daemon) == expected_names


@pytest.mark.parametrize(
    ("window", "wait_seconds", "expected_names"),
    [
        pytest.param((-300, 0, 200), 50, ["first"], id="runs at once"),
        pytest.param((-300, 0, 238), 4, ["first"], id="has less spare time than a short delay"),
        pytest.param((300, 600, 300), 50, ["first"], id="displaces the first job"),
        pytest.param((-300, 600, 240), 110, ["first"], id="can absorb a shorter delay"),
        pytest.param((300, 600, 150), 50, ["first", "second"], id="still fits"),
    ],
)
@run_in_loop
async def test_posted_job_is_admitted_only_if_it_fits_after_its_solves(
    harness, window, wait_seconds, expected_names
):
    async with run_depot(harness) as daemon:
        job = create_depot_job(harness, "second", *window)

        async with delay_next_plan(lambda: daemon.replace_posted_jobs({"second"}, [job])):
            harness.set_time(-240 + wait_seconds)

        assert await list_admitted_jobs(daemon) == expected_names


def test_time_that_is_settled_during_a_solve_is_not_used_twice():
    workload, prices = HourlyWorkload(power_cap_kw=60), np.arange(24.0)
    tight_job, new_job = create_job("tight", 60, 60, 0, 1), create_job("new", 0.5, 60, 0, 1)
    assert workload.replace_jobs([tight_job], START) == {}
    decide_hour(workload, 0, prices)
    start = START + 600
    workload.accounts.settle_energy(start)

    # The equipment confirms a call while the revision from `start` waits.
    workload.accounts.record_application(workload.state.commitments, start + 60)
    reasons = workload.replace_jobs([tight_job, new_job], start)
    schedule = workload.create_schedule(start, Outlook(3600, prices, prices), workload.tariff)
    workload.accounts.replace_commitments(schedule.list_commitments(START + 3600))

    assert (reasons.keys(), workload.state.jobs[0].delivered_kwh) == ({"new"}, pytest.approx(60))
