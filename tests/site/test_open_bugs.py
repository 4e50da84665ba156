"""Expected failures of the site daemon. README.md lists them under its known issues."""

import asyncio

import pytest

from tests.site.test_accounts import create_job, stopped_cluster
from tests.site.test_bookings import harness
from tests.site.test_confirmation import create_flexible_job, end_shift_without_push
from tests.site.test_daemon_faults import depot, follow_operator
from tests.site.test_freshness import Machine
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["depot", "harness", "stopped_cluster"]


@pytest.mark.xfail(reason="a high time is kept for two models", raises=AssertionError, strict=True)
def test_fresh_model_is_used_after_a_clock_correction():
    machine = Machine()
    machine.confirm(99, error_seconds=7200)
    machine.receive_model(100)

    assert machine.select_version() == 100


@pytest.mark.xfail(reason="a lasting lead is adopted", raises=AssertionError, strict=True)
@run_in_loop
async def test_operator_clock_that_stays_an_hour_ahead_stops_no_load(depot):
    depot.create_files(interval_minutes=60)
    async with depot.run_daemon():
        for depot.seconds in (10, 610):
            await follow_operator(depot, 3600)
            await depot.post_job(create_job(900, 300, 0, 20_000))

        assert depot.get_power_kw(620) == pytest.approx(300)


@pytest.mark.xfail(reason="the skipped time is not decided", raises=AssertionError, strict=True)
@run_in_loop
async def test_adoption_of_a_fast_operator_clock_leaves_no_setpoint_gap(depot):
    depot.create_files()
    depot.seconds = 100
    async with depot.run_daemon():
        await depot.post_job(create_job(300, 300, 0, 7200))
        await follow_operator(depot, 290)
        await depot.post_job(create_job(300, 300, 0, 7200))

        assert [depot.get_power_kw(each) for each in (290, 350, 400)] == pytest.approx([300] * 3)


@pytest.mark.xfail(reason="a failed call may have started the load", raises=AssertionError)
@run_in_loop
async def test_interval_that_was_never_applied_is_not_booked(harness):
    async with harness.run_daemon(jobs=[harness.create_job(0, 3600)]):
        await harness.daemon.site.start_synchronization()
        harness.failure_path.touch()
        harness.set_time(-14)
        await wait_until_true(lambda: harness.daemon.site.is_equipment_failing)
        harness.set_time(50)
        for _ in range(100):
            if (bookings := await harness.list_bookings()) != [(2000, 0, 3600)]:
                break
            await asyncio.sleep(0.05)

        assert bookings == []


@pytest.mark.xfail(reason="a site lists its shifts once in each interval", raises=AssertionError)
@run_in_loop
async def test_decision_counts_a_shift_that_was_booked_after_the_listing(harness):
    async with harness.run_daemon(jobs=[create_flexible_job(harness)]):
        site = harness.daemon.site
        harness.set_time(-40)
        await asyncio.sleep(0.2)
        await site.reconcile_shifts()
        await harness.request_unmarked_shift(1500)
        harness.set_time(-14)
        await wait_until_true(lambda: site.decided_until > harness.start)

        assert site.get_setpoints()[-1].home_kw == pytest.approx(1500, abs=1)


@pytest.mark.xfail(reason="only earlier slow calls count in admission", raises=AssertionError)
@run_in_loop
async def test_first_slow_command_makes_no_job_late(depot, monkeypatch):
    async def run_command(_command, _path):
        if depot.seconds == 100:
            depot.seconds += 45

    monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        depot.seconds = 100
        await depot.post_job(create_job(30, 600, 100, 300))

        (progress,) = site.list_jobs()
        assert not progress.is_admitted or progress.delivered_kwh == pytest.approx(30)


@pytest.mark.xfail(reason="another program's cancellation is not pushed", raises=AssertionError)
@run_in_loop
async def test_running_load_comes_home_when_another_program_cancels_its_shift(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        await asyncio.sleep(0.2)
        await harness.daemon.site.reconcile_shifts()

        await end_shift_without_push(harness)
        await asyncio.sleep(2)

        assert harness.read_load_kw(100) == (2000, 0)
