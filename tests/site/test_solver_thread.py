"""Mixed-integer programs run beside the event loop, and give the same plans there."""

import asyncio
import threading
import time
from datetime import UTC, datetime
from unittest import mock

import numpy as np
import pytest

from cerise.learning.planning import switching
from cerise.learning.sites import Outlook
from cerise.site.daemon import FleetMembership, SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.view import AllianceView
from tests.site.support import AdjustableClocks
from tests.site.test_equipment import create_limit, create_van
from tests.site.test_workload import START, HourlyWorkload
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop

PRICES = np.arange(24.0)


@pytest.fixture
def solver_threads(monkeypatch):
    """The thread of each mixed-integer solve."""
    threads, solve_switching = [], switching.solve_switching

    def record_thread(*arguments):
        threads.append(threading.current_thread())
        return solve_switching(*arguments)

    monkeypatch.setattr(switching, "solve_switching", record_thread)
    monkeypatch.setattr(switching, "_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("cerise.site.run_planner._SEARCH_SECONDS", 60)
    return threads


@run_in_loop
async def test_daemon_solves_admissions_plans_and_limits_off_the_event_loop(
    idle_cluster, tmp_path, solver_threads, monkeypatch
):
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 0)
    directory = SiteDirectory(tmp_path / "site")
    settings = DaemonSettings(
        kind="charging_depot", power_cap_kw=15, interval_minutes=60, efficiency=1
    )
    directory.create_files(idle_cluster.path, issue_test_token(idle_cluster), settings)
    directory.data_directory.mkdir()
    # They would fit at any power, so only the program can refuse the second.
    directory.save_posted_jobs([create_van(name, 14, 0, 2, 11) for name in ("a", "b")])
    daemon = SiteDaemon(directory, AdjustableClocks(START - 600 - time.time()).create_clocks())

    decisions = []
    await daemon.run(decisions.append, is_single=True)

    assert decisions[0].setpoint.start == datetime.fromtimestamp(START, UTC)
    assert [each.is_admitted for each in daemon.site.list_jobs()] == [True, False]
    assert len(solver_threads) == 2
    assert (await daemon.site.set_limits([create_limit(0, 2, import_kw=10)])).keys() == {"a"}
    assert len(solver_threads) == 3
    assert threading.current_thread() not in solver_threads


@pytest.mark.parametrize("change_count", [0, 1, 3])
@run_in_loop
async def test_plan_obeys_the_limits_that_arrive_during_its_solve(solver_threads, change_count):
    workload, reference = HourlyWorkload(power_cap_kw=20), HourlyWorkload(power_cap_kw=20)
    limits = [create_limit(hour, hour + 1, import_kw=0) for hour in range(change_count)]
    pending_limits, loop = limits.copy(), asyncio.get_running_loop()
    arguments = START, Outlook(3600, PRICES, PRICES), workload.tariff
    for each in (workload, reference):
        each.replace_jobs([create_van(name, 22, 0, 12, 11, 60) for name in ("a", "b")], START)

    def plan_on_copy(draft, _state):
        if pending_limits:
            loop.call_soon_threadsafe(workload.set_limits, [pending_limits.pop(0)], START)
        draft.create_schedule(*arguments)

    async with workload.precompute_change(plan_on_copy):
        schedule = workload.create_schedule(*arguments)

    assert solver_threads.count(threading.current_thread()) == (change_count == 3)
    assert schedule.plan.power_kw.nonzero()[0].tolist() == [change_count + x for x in range(4)]
    for limit in limits:
        reference.set_limits([limit], START)
    assert schedule.list_commitments(np.inf) == (
        reference.create_schedule(*arguments).list_commitments(np.inf)
    )
    assert workload.state == reference.state


@run_in_loop
async def test_fleet_gives_each_slow_site_its_own_time_to_decide(idle_cluster, tmp_path):
    token, view = issue_test_token(idle_cluster), AllianceView(idle_cluster.alliance)
    membership, daemons = FleetMembership(view, token, mock.Mock(), 0, []), []
    for index, min_power_kw in enumerate([4.1, 0, 4.1, 4.1]):
        directory = SiteDirectory(tmp_path / str(index))
        directory.data_directory.mkdir(parents=True)
        directory.save_site_settings(DaemonSettings(kind="charging_depot", power_cap_kw=15))
        directory.save_posted_jobs([create_van("van", 14, 0, 2, min_power_kw, 0)])
        clocks = AdjustableClocks(START - 600 - time.time()).create_clocks()
        daemons.append(SiteDaemon(directory, clocks, membership))

    async def list_leads():
        for daemon in daemons:
            await daemon._update_inputs(START)
        leads = np.arange(0, 30, 0.5)
        return [max(x for x in leads if each._is_decision_due(x, START)) for each in daemons]

    assert await list_leads() == [15, 15, 17.5, 20]
    daemons[0].replace_posted_jobs({"van"}, [])
    assert await list_leads() == [15, 15, 15, 17.5]
