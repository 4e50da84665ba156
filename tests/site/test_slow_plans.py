"""A site's guarantees hold while its plan waits for the solver thread, as in a busy fleet."""

import asyncio
import contextlib
from unittest import mock

import numpy as np
import pytest

from cerise.learning.sites import Outlook
from cerise.site import solver_thread
from tests.site.test_bookings import harness
from tests.site.test_confirmation import create_flexible_job, disconnect_client
from tests.site.test_workload import START, HourlyWorkload, create_job, decide_hour
from tests.support.event_loop import run_in_loop

__all__ = ["harness"]


@contextlib.asynccontextmanager
async def delay_next_plan(trigger):
    """Call `trigger`, and keep the plan that it causes waiting until the block ends."""
    waiting_event, release_event = asyncio.Event(), asyncio.Event()

    async def run_after_release(action):
        waiting_event.set()
        await release_event.wait()
        await solver_thread.run_in_solver_thread(action)

    with (
        mock.patch("cerise.site.workload.is_slow_to_solve", return_value=True),
        mock.patch("cerise.site.workload.run_in_solver_thread", run_after_release),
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
