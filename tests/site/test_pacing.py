"""A fleet's sites share their event loop by the measured times of their plans."""

import asyncio
import itertools
from unittest import mock

import pytest

from cerise.concurrency import cancel_tasks
from cerise.fleet import host
from cerise.site import solver_thread
from cerise.site.daemon import FleetMembership, SiteDaemon
from cerise.site.pacing import SPACING_SECONDS, Pacer, measure_loop_time
from cerise.site.view import AllianceView
from tests.site.test_accounts import START, create_job, stopped_cluster
from tests.site.test_daemon_faults import depot
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["depot", "stopped_cluster"]


@pytest.mark.parametrize("plan_seconds", [[0.01] * 1000, [0.08] * 1000, [0.5, 0.01] * 25])
def test_each_site_has_the_time_of_its_plan_before_the_next_is_due(plan_seconds):
    pacer = Pacer()
    for index, seconds in enumerate(plan_seconds):
        pacer.record_plan(index, seconds)

    leads = [SPACING_SECONDS * x + pacer.get_lead_seconds(x) for x in range(len(plan_seconds))]

    gaps = [second - first for first, second in itertools.pairwise(leads)]
    assert gaps == pytest.approx([max(2 * each, SPACING_SECONDS) for each in plan_seconds[:-1]])


def test_revisions_of_all_sites_use_half_of_the_event_loop():
    now, started = 0.0, set()
    pacer = Pacer(lambda: now)
    for index in range(1000):
        pacer.record_plan(index, 0.05)

    for now in range(11):  # noqa: B007
        started |= {x for x in range(1000) if x not in started and pacer.try_start_revision(x)}

    assert len(started) == pytest.approx((10 + 2) / 0.1, abs=2)


@run_in_loop
async def test_loop_time_omits_waits_and_passes_on_a_cancellation(monkeypatch):
    now, results = 0, []
    monkeypatch.setattr(
        "cerise.site.pacing.time", mock.Mock(perf_counter=lambda: now, thread_time=lambda: now)
    )

    def advance_time(seconds):
        nonlocal now
        now += seconds

    async def plan():
        advance_time(1)
        asyncio.get_running_loop().call_soon(advance_time, 100)
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.01):
                await asyncio.Event().wait()
        advance_time(2)
        return "plan"

    assert (await measure_loop_time(plan(), results.append), results) == ("plan", [3])


@run_in_loop
async def test_pause_during_a_plan_delays_no_later_revision(monkeypatch):
    now = 0
    clocks = mock.Mock(perf_counter=lambda: now, thread_time=lambda: 0)
    monkeypatch.setattr("cerise.site.pacing.time", clocks)
    pacer = Pacer(lambda: now)

    async def plan():
        nonlocal now
        now += 20

    assert pacer.try_start_revision(0)
    await measure_loop_time(plan(), lambda seconds: pacer.record_plan(0, seconds))

    assert [pacer.try_start_revision(index) for index in (0, 1)] == [True, True]


@pytest.mark.parametrize(("earlier_seconds", "seconds"), [(30, 0.01), (0.01, 5), (5, 5)])
def test_revision_delays_others_by_its_own_time(earlier_seconds, seconds):
    now = 0.0
    pacer = Pacer(lambda: now)
    pacer.record_plan(0, earlier_seconds)
    assert pacer.try_start_revision(0)

    pacer.record_plan(0, seconds)

    now = 2 * seconds - 2.1
    assert not pacer.try_start_revision(1)
    now += 0.2
    assert pacer.try_start_revision(1)


@run_in_loop
async def test_repeated_retries_wait_for_other_sites_unless_the_setpoints_change(
    depot, monkeypatch
):
    monkeypatch.setattr("cerise.site.setpoints._RETRY_SECONDS", 0.001)
    command = mock.AsyncMock(side_effect=OSError())
    monkeypatch.setattr("cerise.site.daemon.ApplyCommand.run_command", command)
    depot.create_files(apply_command=("false",))
    pacer, view = Pacer(), AllianceView(depot.cluster.alliance)
    renewer = mock.Mock()
    membership = FleetMembership(view, depot.directory.load_token(), renewer, 0, pacer, 1)
    daemon = SiteDaemon(depot.directory, depot.clocks, membership)
    task = asyncio.create_task(daemon.run(lambda _: None))

    async with pacer._retry_lock:
        await wait_until_true(lambda: command.call_count >= 2)
        await asyncio.sleep(0.1)
        assert command.call_count == 2
        daemon.replace_posted_jobs({"van"}, [create_job(10, 600, 0, 110)])
        await wait_until_true(lambda: command.call_count >= 3)
    command.side_effect = None

    await wait_until_true(lambda: daemon.site.is_equipment_current)
    await cancel_tasks([task])


def test_site_decides_earlier_by_the_time_of_the_sites_after_it(depot):
    depot.create_files()
    pacer, view = Pacer(), AllianceView(depot.cluster.alliance)
    membership = FleetMembership(view, depot.directory.load_token(), mock.Mock(), 0, pacer, 1)
    daemon = SiteDaemon(depot.directory, depot.clocks, membership)
    pacer.record_plan(0, 5)
    daemon._record_loop_time(0.01)

    assert [daemon._is_decision_due(each, START) for each in (24.9, 25.1)] == [True, False]


@run_in_loop
async def test_reserved_time_includes_the_call_of_the_equipment(depot, monkeypatch):
    depot.create_files()
    now, daemon = 0, SiteDaemon(depot.directory, depot.clocks)
    clocks = mock.Mock(perf_counter=lambda: now, thread_time=lambda: now)
    monkeypatch.setattr("cerise.site.pacing.time", clocks)

    def write_setpoints(*_arguments):
        nonlocal now
        now += 3

    monkeypatch.setattr("cerise.site.daemon.write_file_atomically", write_setpoints)
    daemon._membership = member = mock.Mock(site_index=7)
    async with daemon.site:
        await daemon._make_decision(START + 300)
        await daemon.site.start_synchronization()
        daemon._record_loop_time(1)

    member.pacer.record_plan.assert_called_with(7, 4)


@pytest.mark.parametrize(("site_count", "expected"), [(250, 1), (500, 2), (1000, 4), (2500, 4)])
def test_full_worker_polls_its_sites_less_often(site_count, expected):
    pacer = Pacer()
    for index in range(site_count):
        pacer.record_plan(index, 0.01)

    assert pacer.get_poll_factor() == expected


@pytest.mark.parametrize("iteration_seconds", [0, 0.2, 1])
@run_in_loop
async def test_starts_catch_up_with_a_slow_event_loop_before_any_solve(
    monkeypatch, iteration_seconds
):
    now, defer_solves = 0.0, mock.Mock()

    async def advance_time(seconds):
        nonlocal now
        now += max(seconds, iteration_seconds)

    monkeypatch.setattr(host, "time", mock.Mock(monotonic=lambda: now))
    monkeypatch.setattr(host, "asyncio", mock.Mock(sleep=advance_time))
    monkeypatch.setattr(host, "defer_solves", defer_solves)

    await host.FleetHost._start_tasks(mock.Mock(_tasks={}), list(range(1000)))

    assert 40 - 1 <= now <= max(40, 1000 / 8 * iteration_seconds) + 1
    assert defer_solves.called == (iteration_seconds == 1)


@run_in_loop
async def test_deferred_solve_waits_for_the_rest_of_the_deferral(monkeypatch):
    now = 100.0

    def advance_time(seconds):
        nonlocal now
        now += seconds

    monkeypatch.setattr(solver_thread, "time", mock.Mock(monotonic=lambda: now, sleep=advance_time))
    monkeypatch.setattr(solver_thread, "_deferred_until", 0.0)
    solver_thread.defer_solves(2)

    await asyncio.to_thread(solver_thread._wait_for_event_loop, asyncio.get_running_loop())

    assert now == 102
