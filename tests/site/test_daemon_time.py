"""The daemon under one wrong clock of three. No server runs."""

import contextlib
import json
from datetime import datetime

import pytest

from tests.site.test_accounts import START, create_job, stopped_cluster
from tests.site.test_daemon_faults import announce_time, depot, follow_operator
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import run_in_loop

__all__ = ["depot", "stopped_cluster"]


@pytest.fixture
def trained_depot(depot, monkeypatch, tmp_path):
    """Its operator and its region answer with the true time during the daemon's start."""

    async def wait_for_first_poll(_follower, _timeout_seconds):
        announce_time(depot, 0)

    monkeypatch.setattr(
        "cerise.site.follower.ModelFollower.wait_for_first_poll", wait_for_first_poll
    )
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 60)
    depot.cluster = create_cluster(
        tmp_path / "cluster", format_topology(operator_count=10, settings="[training]")
    )
    depot.log_error_seconds = 0
    return depot


def read_file_seconds(depot):
    document = json.loads(depot.directory.setpoints_path.read_text())
    return datetime.fromisoformat(document["time"]).timestamp() - START


@run_in_loop
async def test_start_with_a_slow_clock_credits_no_past_time(trained_depot):
    depot = trained_depot
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    depot.seconds, depot.wall_error_seconds = 120, -50

    async with depot.run_daemon() as site:
        await follow_operator(depot, 0)
        await depot.wait_for_power(130, 600)

        assert site.list_jobs()[0].delivered_kwh == pytest.approx(30)
        assert read_file_seconds(depot) == 120


@pytest.mark.parametrize("wall_error_seconds", [-7200, 100, 7200])
@run_in_loop
async def test_restart_with_a_wrong_clock_credits_each_second_once(
    trained_depot, wall_error_seconds
):
    depot = trained_depot
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    async with depot.run_daemon():
        await depot.wait_for_power(20, 600)
    depot.seconds, depot.wall_error_seconds = 40, wall_error_seconds

    async with depot.run_daemon() as site:
        await site.start_synchronization()

        assert site.list_jobs()[0].delivered_kwh == pytest.approx(600 * 290 / 3600)


@contextlib.asynccontextmanager
async def restart_before_the_network(depot, wall_error_seconds):
    """Restart at 40 s. The operator and the region answer only after the first plan."""
    depot.seconds, depot.wall_error_seconds = 40, wall_error_seconds
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        depot.log_error_seconds = 0
        await follow_operator(depot, 0)
        depot.daemon.request_plan()
        await depot.daemon.wait_for_plan()
        await site.start_synchronization()
        yield site


@pytest.mark.parametrize("wall_error_seconds", [-86_400, -25, 100, 3600])
@run_in_loop
async def test_late_correction_of_a_restart_credits_each_second_once(depot, wall_error_seconds):
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    async with depot.run_daemon():
        await depot.wait_for_power(20, 600)

    async with restart_before_the_network(depot, wall_error_seconds) as site:
        pending_kwh = sum(site._accounts.compute_pending_kwh(START + 40).values())

        assert site.list_jobs()[0].delivered_kwh - pending_kwh == pytest.approx(600 * 30 / 3600)


@pytest.mark.parametrize(
    ("wall_error_seconds", "refused_job"),
    [(-3600, (140, 600, -600, 900)), (1000, (75, 600, 300, 1800))],
)
@run_in_loop
async def test_late_correction_of_a_restart_restores_the_admissions(
    depot, wall_error_seconds, refused_job
):
    depot.create_files()
    async with depot.run_daemon():
        await depot.post_job(create_job(100, 600, 300, 900, "first"))
        await depot.post_job(create_job(100, 600, 900, 1500, "second"))
        await depot.post_job(create_job(*refused_job, "refused"))

    async with restart_before_the_network(depot, wall_error_seconds) as site:
        actual = {each.job.name: each.is_admitted for each in site.list_jobs()}

        assert actual == {"first": True, "second": True, "refused": False}


@run_in_loop
async def test_large_correction_against_the_operator_clock_leaves_a_setpoint(depot):
    depot.create_files()
    depot.wall_error_seconds, depot.log_error_seconds = 3600, 0
    async with depot.run_daemon():
        await follow_operator(depot, 3600)
        depot.wall_error_seconds = 0

        await depot.post_job(create_job(100, 600, 0, 7200))

        assert depot.get_power_kw(20) is not None


@run_in_loop
async def test_late_adoption_of_a_clock_correction_credits_no_future_time(depot):
    depot.create_files()
    depot.wall_error_seconds, depot.log_error_seconds = 60, 0
    async with depot.run_daemon() as site:
        await follow_operator(depot, 60)
        depot.wall_error_seconds = 0
        await depot.post_job(create_job(10, 600, 75, 195))
        depot.seconds = 80

        await follow_operator(depot, 0)

        pending_kwh = sum(site._accounts.compute_pending_kwh(START + 80).values())
        assert site.list_jobs()[0].delivered_kwh - pending_kwh == pytest.approx(300 * 5 / 3600)
        assert depot.get_power_kw(80) == pytest.approx(300)


@run_in_loop
async def test_step_that_only_the_region_contradicts_rewrites_the_time_in_the_file(depot):
    depot.create_files()
    depot.log_error_seconds = 0
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(500, 600, 0, 7200))
        setpoints = site.get_setpoints()

        depot.seconds, depot.wall_error_seconds = 200, 7200

        await depot.wait_until(lambda: read_file_seconds(depot) == 200)
        assert site.get_setpoints() == setpoints


@run_in_loop
async def test_log_time_is_read_at_the_start_and_while_clocks_disagree(depot):
    depot.create_files()
    depot.log_error_seconds = 0
    async with depot.run_daemon():
        counts = []
        for depot.seconds, error_seconds in [(20, 0), (200, 0), (201, 90), (210, 90), (262, 90)]:
            await follow_operator(depot, error_seconds)
            counts.append(depot.log_read_count)

        assert counts == [1, 1, 2, 2, 3]
