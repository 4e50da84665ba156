"""Expected failures of the site daemon. README.md lists them under its known issues."""

import asyncio

import pytest

from tests.site.test_accounts import create_job, stopped_cluster
from tests.site.test_bookings import harness
from tests.site.test_daemon_faults import SteadyEquipment, announce_time, depot, follow_operator
from tests.site.test_freshness import Machine
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["depot", "harness", "stopped_cluster"]


@pytest.mark.xfail(reason="a high time is kept for two models", raises=AssertionError, strict=True)
def test_fresh_model_is_used_after_a_clock_correction():
    machine = Machine()
    machine.confirm(99, error_seconds=7200)
    machine.receive_model(100)

    assert machine.select_version() == 100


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


@pytest.mark.xfail(reason="the site's clock dates a revision", raises=AssertionError, strict=True)
@run_in_loop
async def test_start_with_a_slow_clock_credits_no_past_time(depot, monkeypatch, tmp_path):
    async def wait_for_first_poll(_follower, _timeout_seconds):
        announce_time(depot, 0)

    monkeypatch.setattr(
        "cerise.site.follower.ModelFollower.wait_for_first_poll", wait_for_first_poll
    )
    depot.cluster = create_cluster(
        tmp_path / "cluster", format_topology(operator_count=10, settings="[training]")
    )
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    depot.seconds, depot.wall_error_seconds = 120, -50

    async with depot.run_daemon() as site:
        await follow_operator(depot, 0)
        await depot.wait_for_power(130, 600)

        assert site.list_jobs()[0].delivered_kwh == pytest.approx(30)


@pytest.mark.xfail(reason="the operator contradicts the step", raises=AssertionError, strict=True)
@run_in_loop
async def test_large_correction_against_the_operator_clock_leaves_a_setpoint(depot):
    depot.create_files()
    depot.wall_error_seconds = 3600
    async with depot.run_daemon():
        await follow_operator(depot, 3600)
        depot.wall_error_seconds = 0

        await depot.post_job(create_job(100, 600, 0, 7200))

        assert depot.get_power_kw(20) is not None


@pytest.mark.xfail(reason="energy is settled by the old clock", raises=AssertionError, strict=True)
@run_in_loop
async def test_late_adoption_of_a_clock_correction_credits_no_future_time(depot):
    depot.create_files()
    depot.wall_error_seconds = 60
    async with depot.run_daemon() as site:
        await follow_operator(depot, 60)
        depot.wall_error_seconds = 0
        await depot.post_job(create_job(10, 600, 75, 195))
        depot.seconds = 80

        await follow_operator(depot, 0)

        assert site.list_jobs()[0].delivered_kwh == pytest.approx(300 * 5 / 3600)


@pytest.mark.xfail(reason="a decision confirms the admission", raises=AssertionError, strict=True)
@run_in_loop
async def test_job_posted_during_the_first_slow_call_is_refused_or_finishes(depot, monkeypatch):
    # A decision waits this long for the equipment, in real time.
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0.01)
    depot.create_files(apply_command=("true",))
    depot.seconds = 205
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        equipment = SteadyEquipment(depot, monkeypatch, 25)
        duration_seconds = depot.daemon._apply_durations.pop()
        depot.daemon.replace_posted_jobs({"car"}, [create_job(0.1, 10, 0, 7200, "car")])
        await equipment.run_until(220)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(11, 600, 0, 300)])
        await equipment.run_until(230)
        depot.daemon._apply_durations.append(duration_seconds)
        await equipment.run_until(300)

        is_admitted = site._state.jobs[1].is_admitted
        assert not is_admitted or equipment.energies_kwh["van"] == pytest.approx(11)
