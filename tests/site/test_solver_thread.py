"""Mixed-integer programs run beside the event loop, and give the same plans there."""

import asyncio
import itertools
import threading
import time
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.learning.planning import switching
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.settings import Limit, SiteSettings
from cerise.site.workload import Workload
from tests.site import test_accounts
from tests.site.support import AdjustableClocks
from tests.site.test_accounts import Harness, stopped_cluster
from tests.site.test_bookings import convert_time
from tests.site.test_equipment import create_limit, create_van
from tests.site.test_workload import START
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop

__all__ = ["stopped_cluster"]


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


@pytest.mark.parametrize("limit_count", [0, 1, 3])
@run_in_loop
async def test_plan_obeys_the_limits_that_arrive_during_its_solves(
    stopped_cluster, solver_threads, monkeypatch, limit_count
):
    settings = SiteSettings(
        kind="charging_depot", power_cap_kw=20, interval_minutes=60, efficiency=1
    )
    harness, loop = Harness(stopped_cluster, settings, np.arange(48.0)), asyncio.get_running_loop()
    site, start = harness.site, test_accounts.START
    vans = [test_accounts.create_job(22, 11, 0, 12 * 3600, name) for name in ("a", "b")]
    site.replace_jobs([replace(each, min_power_kw=11, min_run_minutes=60) for each in vans], start)
    times = [convert_time(start + 3600 * hour) for hour in range(limit_count + 1)]
    limits = [Limit(start=a, end=b, import_kw=0) for a, b in itertools.pairwise(times)]
    create_schedule = Workload.create_schedule

    def create_after_limit(*arguments):
        if limits:
            asyncio.run_coroutine_threadsafe(site.set_limits([limits.pop(0)]), loop).result()
        return create_schedule(*arguments)

    monkeypatch.setattr(Workload, "create_schedule", create_after_limit)
    decision = await site.decide_interval(start)
    while limits:
        await site.revise_setpoints(start)

    powers_kw = [each.home_kw for each in (decision.setpoint, *site.get_plan().intervals)]
    assert np.flatnonzero(powers_kw).tolist() == [limit_count + hour for hour in range(4)]
    assert not decision.missed_kwh
    assert solver_threads and threading.current_thread() not in solver_threads
