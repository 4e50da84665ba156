"""The daemon under clock steps, restarts, bad files and slow equipment. No server runs."""

import asyncio
import collections
import contextlib
import errno
import time
from unittest import mock

import msgspec
import numpy as np
import pytest

from cerise.concurrency import cancel_tasks
from cerise.errors import UnavailableError
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.clock import Clocks
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from tests.site.test_accounts import START, create_job, stopped_cluster
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["stopped_cluster"]


class Depot:
    """A 600 kW depot whose clock the test sets. Times are seconds after START."""

    def __init__(self, cluster, path):
        self.cluster, self.directory = cluster, SiteDirectory(path / "site")
        self.seconds, self.wall_error_seconds = 10, 0
        self.clocks = Clocks(
            lambda: START + self.seconds + self.wall_error_seconds, lambda: self.seconds
        )
        # With None, no gateway answers.
        self.log_error_seconds, self.log_read_count = None, 0

    async def read_log_time(self, _region):
        self.log_read_count += 1
        if self.log_error_seconds is None:
            raise UnavailableError("no gateway answers")
        return START + self.seconds + self.log_error_seconds

    def create_files(self, kind="charging_depot", **fields):
        settings = DaemonSettings(kind=kind, power_cap_kw=600, efficiency=1, **fields)
        self.directory.create_files(self.cluster.path, issue_test_token(self.cluster), settings)

    @contextlib.asynccontextmanager
    async def run_daemon(self):
        self.daemon = SiteDaemon(self.directory, self.clocks)
        self.task = asyncio.create_task(self.daemon.run(lambda _: None))
        try:
            await self.wait_until(self.daemon.site.get_plan)
            yield self.daemon.site
        finally:
            await cancel_tasks([self.task])

    async def wait_until(self, predicate):
        deadline = time.monotonic() + 15
        while not predicate():
            assert not self.task.done(), self.task.exception()
            assert time.monotonic() < deadline, self.daemon.site.get_setpoints()
            await asyncio.sleep(0.01)

    async def post_job(self, job):
        self.daemon.replace_posted_jobs({job.name}, [job])
        await self.daemon.wait_for_plan()
        await self.daemon.site.start_synchronization()

    async def wait_for_power(self, seconds, power_kw):
        await self.wait_until(lambda: self.get_power_kw(seconds) == pytest.approx(power_kw, abs=1))

    def get_power_kw(self, seconds):
        applied = self.daemon.site._state.applied
        return next((x.power_kw for x in applied if x.start <= START + seconds < x.end), None)

    def import_series(self, name, kind, unit, values, region="", first_seconds=0):
        values = np.array(values, float)
        series = Series(name, kind, unit, START + first_seconds, 300, values, region)
        self.directory.history.append_series([series])

    def write_job(self, job):
        self.directory.inputs_path.write_text(
            f'[[job]]\nname = "{job.name}"\nenergy_kwh = {job.energy_kwh}\n'
            f"max_power_kw = {job.max_power_kw}\n"
            f"release = {job.release}\ndeadline = {job.deadline}\n"
        )


@pytest.fixture
def depot(stopped_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 0)
    monkeypatch.setattr("cerise.site.daemon._POLL_SECONDS", 0.01)
    depot = Depot(stopped_cluster, tmp_path)
    monkeypatch.setattr("cerise.client.AsyncClient.read_log_time_seconds", depot.read_log_time)
    return depot


def announce_time(depot, error_seconds):
    """Deliver an announcement of an operator whose clock is `error_seconds` ahead."""
    guard, roster = depot.daemon.site.follower.guard, mock.Mock()
    challenge = guard.create_challenge()
    roster.verify_signed.return_value = mock.Mock(
        nonce=challenge.nonce,
        held_ms=0,
        request_time_ms=1000 * (START + depot.seconds + error_seconds),
        current_round=0,
        latest_version=None,
    )
    guard.accept_announcement(challenge, mock.Mock(operator_index=0), roster)


@pytest.mark.parametrize("error_seconds", [7200, 2 * 86_400])
@pytest.mark.parametrize("machine", ["operator", "site"])
@run_in_loop
async def test_step_of_one_of_two_clocks_changes_no_setpoint(depot, machine, error_seconds):
    depot.create_files()
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(10, 600, 0, 110))
        setpoints = site.get_setpoints()

        announce_time(depot, error_seconds * (machine == "operator"))
        depot.wall_error_seconds = error_seconds * (machine == "site")
        await asyncio.sleep(0.3)

        assert site.get_setpoints() == setpoints and not depot.task.done()


async def follow_operator(depot, error_seconds):
    announce_time(depot, error_seconds)
    await depot.daemon.site.align_with_clock()


@pytest.mark.parametrize("event", ["none", "correction", "restart"])
@run_in_loop
async def test_fast_operator_clock_keeps_the_credited_setpoints(depot, event):
    depot.create_files()
    async with contextlib.AsyncExitStack() as stack:
        site = await stack.enter_async_context(depot.run_daemon())
        await depot.post_job(create_job(300, 300, 0, 7200))
        await follow_operator(depot, 240)
        await depot.post_job(create_job(200, 200, 0, 7200, "bus"))
        depot.seconds = 20
        if event == "correction":
            await follow_operator(depot, 0)
        elif event == "restart":
            await stack.aclose()
            site = await stack.enter_async_context(depot.run_daemon())
        await depot.post_job(create_job(100, 100, 0, 7200, "car"))

        assert [depot.get_power_kw(each) for each in (20, 249, 260)] == pytest.approx([600] * 3)
        assert [each.delivered_kwh for each in site.list_jobs()[:2]] == pytest.approx(
            [300 * 290 / 3600, 200 * 290 / 3600]
        )


@pytest.mark.parametrize("kind", ["charging_depot", "battery_bank"])
@pytest.mark.parametrize("measured_kwh", [2, 5, 45, 60])
@run_in_loop
async def test_measurement_is_dated_by_the_site_clock(depot, kind, measured_kwh):
    """The setpoints have delivered 5 kWh by the site's clock, and 45 kWh by the operator's."""
    is_bank = kind == "battery_bank"
    depot.create_files(kind, capacity_kwh=200 * is_bank)
    prices = [10, 20, 30, 40, 50] + [900] * 6 + [100] * 300
    depot.import_series("home", SeriesKind.PRICE, "EUR/MWh", prices, "north")
    if is_bank:
        depot.directory.inputs_path.write_text("stored_kwh = 0\n")
    else:
        depot.write_job(create_job(200, 600, 0, 7200))
    async with depot.run_daemon() as site:
        await depot.wait_for_power(10, 600)
        depot.seconds = 40
        await follow_operator(depot, 240)

        if is_bank:
            site.record_stored_energy(measured_kwh)
            actual_kwh = site._accounts.compute_stored_kwh(START + 40)
        else:
            site.record_progress("van", measured_kwh)
            pending_kwh = sum(site._accounts.compute_pending_kwh(START + 40).values())
            actual_kwh = site.list_jobs()[0].delivered_kwh - pending_kwh

        assert actual_kwh == pytest.approx(measured_kwh)


@run_in_loop
async def test_setpoints_cover_the_present_of_both_clocks(depot):
    depot.create_files()
    async with depot.run_daemon():
        await depot.post_job(create_job(300, 300, 0, 7200))
        for depot.seconds in range(10, 700, 50):
            await follow_operator(depot, 280)
            await depot.post_job(create_job(300, 300, 0, 7200))

            assert depot.get_power_kw(depot.seconds) == pytest.approx(300)
            assert depot.get_power_kw(depot.seconds + 280) == pytest.approx(300)


@run_in_loop
async def test_operator_clock_that_stays_an_hour_ahead_stops_no_load(depot):
    depot.create_files(interval_minutes=60)
    async with depot.run_daemon():
        for depot.seconds in (10, 610):
            await follow_operator(depot, 3600)
            await depot.post_job(create_job(900, 300, 0, 20_000))

        assert depot.get_power_kw(620) == pytest.approx(300)


@run_in_loop
async def test_adoption_of_a_fast_operator_clock_leaves_no_setpoint_gap(depot):
    depot.create_files()
    depot.seconds = 100
    async with depot.run_daemon():
        await depot.post_job(create_job(300, 300, 0, 7200))
        await follow_operator(depot, 290)
        await depot.post_job(create_job(300, 300, 0, 7200))

        assert [depot.get_power_kw(each) for each in (290, 350, 400)] == pytest.approx([300] * 3)


@run_in_loop
async def test_progress_goes_to_the_job_that_runs_by_the_site_clock(depot):
    depot.create_files()
    jobs = [create_job(10, 600, 0, 200), create_job(50, 600, 200, 7200)]
    async with depot.run_daemon() as site:
        depot.daemon.replace_posted_jobs({"van"}, jobs)
        await depot.daemon.wait_for_plan()
        await site.start_synchronization()
        first_kwh, second_kwh = (each.delivered_kwh for each in site.list_jobs())
        await follow_operator(depot, 240)

        site.record_progress("van", 1)

        actual_kwh = [each.delivered_kwh for each in site.list_jobs()]
        assert actual_kwh == pytest.approx([first_kwh + 1, second_kwh])


@pytest.mark.parametrize("lag_seconds", [50, 280])
@run_in_loop
async def test_slow_site_clock_delays_no_decision(depot, lag_seconds):
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    depot.wall_error_seconds = -lag_seconds
    async with depot.run_daemon():
        for depot.seconds in (286, 586, 886):
            await follow_operator(depot, 0)

            await depot.wait_for_power(depot.seconds + 14, 600)
            assert depot.get_power_kw(depot.seconds) == pytest.approx(600)


@run_in_loop
async def test_site_without_an_operator_follows_its_clock_there_and_back(depot):
    depot.create_files()
    async with depot.run_daemon():
        await depot.post_job(create_job(10, 600, 0, 110))
        depot.seconds, depot.wall_error_seconds = 20, 7200
        await depot.wait_for_power(7220, 0)
        depot.seconds, depot.wall_error_seconds = 40, 0

        # The job had 360 kW for 10 s, so it needs 9 kWh in the remaining 70 s.
        await depot.wait_for_power(50, 9 * 3600 / 70)


@pytest.mark.parametrize("error_seconds", [7200, 2 * 86_400])
@run_in_loop
async def test_restart_after_a_clock_correction_decides_the_present(depot, error_seconds):
    depot.create_files()
    depot.wall_error_seconds = error_seconds
    async with depot.run_daemon():
        await depot.wait_for_power(error_seconds + 20, 0)
    depot.wall_error_seconds = 0

    async with depot.run_daemon():
        await depot.post_job(create_job(10, 600, 0, 110))
        await depot.wait_for_power(20, 360)


@run_in_loop
async def test_shorter_interval_keeps_the_running_job(depot):
    depot.create_files(interval_minutes=60)
    async with depot.run_daemon():
        await depot.post_job(create_job(10, 600, 0, 110))
    path = depot.directory.settings_path
    path.write_text(path.read_text().replace("interval_minutes = 60", "interval_minutes = 5"))
    depot.seconds = 20

    async with depot.run_daemon() as site:
        await site.start_synchronization()
        assert depot.get_power_kw(30) == pytest.approx(360)


@pytest.mark.parametrize("first_run", ["applied", "failed", "state_lost"])
@run_in_loop
async def test_load_of_a_longer_interval_may_run_until_a_success(depot, first_run):
    depot.create_files(interval_minutes=60, apply_command=("true",))
    failure = mock.patch("cerise.site.apply_command.ApplyCommand.run_command", side_effect=OSError)
    with failure if first_run == "failed" else contextlib.nullcontext():
        async with depot.run_daemon() as site:
            await depot.wait_until(lambda: site.is_equipment_current or site.is_equipment_failing)
    if first_run == "state_lost":
        (depot.directory.data_directory / "state.json").unlink()
    path = depot.directory.settings_path
    path.write_text(path.read_text().replace("interval_minutes = 60", "interval_minutes = 5"))

    for _ in range(3):
        with failure:
            async with depot.run_daemon() as site:
                assert site._equipment.get_load_end("shift") >= START + 3600

    async with depot.run_daemon() as site:
        await site.start_synchronization()
    with failure:
        async with depot.run_daemon() as site:
            assert site._equipment.get_load_end("shift") == START + 600


@run_in_loop
async def test_repeated_single_run_decides_the_same_interval(depot):
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    decisions = []

    for _ in range(4):
        daemon = SiteDaemon(depot.directory, depot.clocks)
        await daemon.run(decisions.append, is_single=True)

    assert {each.setpoint.start.timestamp() for each in decisions} == {START + 300}
    assert daemon.site.list_jobs()[0].delivered_kwh == pytest.approx(50)


@run_in_loop
async def test_slow_command_starts_early_and_counts_in_admission(depot, monkeypatch):
    async def apply_setpoints(_command, _path):
        depot.seconds += 45

    monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", apply_setpoints)
    monkeypatch.setattr("cerise.site.daemon.time", mock.Mock(monotonic=lambda: depot.seconds))
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        await depot.post_job(create_job(50, 600, 300, 600))
        await depot.post_job(create_job(10, 600, 0, depot.seconds + 70, "bus"))
        assert [each.is_admitted for each in site.list_jobs()] == [True, False]
        depot.seconds = 300 - 46

        await depot.wait_for_power(300, 600)


@pytest.mark.parametrize("content", ["[[job", "duplicate"])
@run_in_loop
async def test_earlier_jobs_outlast_a_bad_file_and_a_restart(depot, content):
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    async with depot.run_daemon():
        await depot.wait_for_power(20, 600)
    path = depot.directory.inputs_path
    path.write_text(2 * path.read_text() if content == "duplicate" else content)
    depot.seconds = 310

    async with depot.run_daemon() as site:
        await depot.post_job(create_job(1, 600, 0, 7200, "bus"))
        await depot.wait_for_power(320, 600)
        assert [each.job.name for each in site.list_jobs()] == ["van", "bus"]


@pytest.mark.parametrize("region", ["north", "central"])
@run_in_loop
async def test_second_currency_leaves_the_home_prices_in_use(depot, region):
    depot.create_files()
    depot.import_series("home", SeriesKind.PRICE, "EUR/MWh", [100, 10, 100], "north")
    depot.import_series("abroad", SeriesKind.PRICE, "USD/MWh", [1, 90], region)

    async with depot.run_daemon():
        await depot.post_job(create_job(40, 600, 0, 900))
        assert depot.get_power_kw(20) == 0


@run_in_loop
async def test_imported_readings_revise_the_plan(depot):
    depot.create_files(subscribed_kw=1000, overrun_price=10_000)
    async with depot.run_daemon():
        await depot.post_job(create_job(100, 600, 0, 7200))
        await depot.wait_for_power(20, 600)

        depot.import_series("main", SeriesKind.LOAD, "kW", [900] * 4032, "", -14 * 86_400)

        await depot.wait_until(lambda: depot.get_power_kw(20) < 110)


@run_in_loop
async def test_interval_is_applied_after_the_disk_was_full(depot):
    depot.create_files()
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(500, 600, 0, 7200))
        with mock.patch("os.fsync", side_effect=OSError(errno.ENOSPC, "full")):
            depot.seconds = 290
            await wait_until_true(lambda: site.is_equipment_failing or depot.task.done())

        await depot.wait_for_power(300, 600)


@pytest.mark.parametrize(("deadline_seconds", "expected_kw"), [(600, 600), (1200, None)])
@run_in_loop
async def test_job_without_spare_time_is_decided_a_command_timeout_earlier(
    depot, deadline_seconds, expected_kw
):
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(50, 600, 300, deadline_seconds))
        depot.seconds = 300 - 75
        await asyncio.sleep(0.2)

        await depot.wait_until(lambda: site.decided_until == START + (600 if expected_kw else 300))
        await site.start_synchronization()
        assert depot.get_power_kw(300) == pytest.approx(expected_kw)


@run_in_loop
async def test_first_slow_command_delivers_a_job_without_spare_time(depot, monkeypatch):
    async def run_command(_command, _path):
        if depot.seconds == 225:
            depot.seconds += 45

    monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(50, 600, 300, 600))
        depot.seconds = 225
        await depot.wait_for_power(400, 600)

        assert depot.seconds == 270
        assert site.list_jobs()[0].delivered_kwh == pytest.approx(50)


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


@pytest.mark.parametrize(
    ("duration_seconds", "is_changed", "is_admitted"),
    [(1, False, True), (8, False, True), (45, False, False), (15, True, True), (45, True, False)],
)
@run_in_loop
async def test_admission_without_spare_time_waits_for_the_command(
    depot, monkeypatch, duration_seconds, is_changed, is_admitted
):
    async def run_command(_command, _path):
        await asyncio.sleep(0.2)
        depot.seconds = 100 + duration_seconds

    depot.create_files(apply_command=("true",))
    depot.seconds = 100
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        if is_changed:
            await depot.post_job(create_job(1, 600, 100, 300))
        monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(30, 600, 100, 300)])

        (progress,) = await depot.daemon.wait_for_admissions()

        assert progress.is_admitted == is_admitted
        if is_admitted:
            await depot.wait_until(lambda: site.list_jobs()[0].delivered_kwh == pytest.approx(30))


@pytest.mark.parametrize(("deadline_seconds", "is_failing"), [(7200, False), (300, True)])
@run_in_loop
async def test_admission_waits_neither_with_spare_time_nor_after_a_failure(
    depot, monkeypatch, deadline_seconds, is_failing
):
    async def run_command(_command, _path):
        await asyncio.sleep(0.2 if is_failing else 60)
        raise OSError("the equipment does not answer")

    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(30, 600, 0, deadline_seconds)])

        (progress,) = await asyncio.wait_for(depot.daemon.wait_for_admissions(), 15)

        assert progress.is_admitted


@pytest.mark.parametrize(
    ("durations_seconds", "is_admitted"), [((2, 40), False), ((40, 0), False), ((2, 1), True)]
)
@run_in_loop
async def test_earlier_call_does_not_confirm_a_changed_job(
    depot, monkeypatch, durations_seconds, is_admitted
):
    async def run_command(_command, _path):
        await change_event.wait()
        await asyncio.sleep(0.2)
        depot.seconds += next(durations, 0)

    change_event, durations = asyncio.Event(), iter(durations_seconds)
    depot.create_files(apply_command=("true",))
    depot.seconds = 100
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
        for job in (create_job(15, 20, 100, 7200), create_job(15, 600, 100, 210)):
            depot.daemon.replace_posted_jobs({"van"}, [job])
            await depot.daemon.wait_for_plan()
        change_event.set()

        (progress,) = await depot.daemon.wait_for_admissions()

        assert progress.is_admitted == is_admitted


@run_in_loop
async def test_revision_keeps_the_setpoint_of_an_ignored_clock_correction(depot):
    depot.create_files()
    depot.wall_error_seconds = 60
    async with depot.run_daemon():
        await follow_operator(depot, 60)
        depot.wall_error_seconds = 0
        await depot.post_job(create_job(10, 600, 75, 135, "bus"))
        depot.seconds = 80
        await follow_operator(depot, 60)

        await depot.post_job(create_job(40, 50, 0, 3600))

        assert depot.get_power_kw(85) == pytest.approx(600)


@pytest.mark.parametrize(
    ("duration_seconds", "energy_kwh", "is_admitted"), [(40, 15, False), (20, 8, True)]
)
@run_in_loop
async def test_slow_call_counts_although_the_total_power_is_unchanged(
    depot, monkeypatch, duration_seconds, energy_kwh, is_admitted
):
    async def run_command(_command, _path):
        await asyncio.sleep(0.2)
        depot.seconds = 100 + duration_seconds

    depot.create_files(apply_command=("true",))
    depot.seconds = 100
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(1200, 600, 0, 28_800, "bus"))
        monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(energy_kwh, 600, 100, 210)])

        jobs = await depot.daemon.wait_for_admissions()

        assert [each.is_admitted for each in jobs] == [True, is_admitted]
        if is_admitted:
            expected_kwh = pytest.approx(energy_kwh)
            await depot.wait_until(lambda: site.list_jobs()[1].delivered_kwh == expected_kwh)


@run_in_loop
async def test_changed_job_is_not_admitted_if_repeated_slow_calls_make_it_late(depot, monkeypatch):
    async def run_command(_command, _path):
        await asyncio.sleep(0.2)
        depot.seconds += 40

    depot.create_files(apply_command=("true",))
    async with depot.run_daemon():
        await depot.post_job(create_job(15, 20, 0, 7200))
        monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(15, 600, 0, 150)])

        (progress,) = await depot.daemon.wait_for_admissions()

        assert not progress.is_admitted


def slow_down_calls(depot, monkeypatch, durations_seconds):
    """Make the calls take `durations_seconds`, and later ones no time."""

    async def run_command(_command, _path):
        await asyncio.sleep(0.2)
        depot.seconds += next(durations, 0)

    durations = iter(durations_seconds)
    monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)


async def wait_for_catch_up(depot):
    """Wait until the equipment follows the last revision that a late call causes."""
    site = depot.daemon.site
    await depot.daemon.wait_for_admissions()
    await depot.wait_until(
        lambda: (
            site.is_equipment_current and not (site.is_behind_plan or site._planning_lock.locked())
        )
    )


@pytest.mark.parametrize("later_seconds", [0, 40, 44])
@pytest.mark.parametrize("is_changed", [False, True])
@run_in_loop
async def test_admitted_job_finishes_whether_or_not_the_calls_stay_slow(
    depot, monkeypatch, is_changed, later_seconds
):
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        if is_changed:
            await depot.post_job(create_job(10, 20, 0, 7200))
        slow_down_calls(depot, monkeypatch, [40] + [later_seconds] * 9)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(10, 600, 0, 200)])

        await wait_for_catch_up(depot)

        (progress,) = site.list_jobs()
        assert progress.is_admitted and progress.delivered_kwh == pytest.approx(10)


class SteadyEquipment:
    """Follows each call's setpoints after `delay_seconds` of simulated time."""

    def __init__(self, depot, monkeypatch, delay_seconds):
        self.depot, self.delay_seconds = depot, delay_seconds
        self.call_end_seconds, self.energies_kwh = 0, collections.defaultdict(float)
        monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", self.run_command)
        # The daemon measures its calls in real time.
        depot.daemon._apply_durations.append(delay_seconds)

    async def run_command(self, _path):
        self.call_end_seconds = self.depot.seconds + self.delay_seconds
        await self.depot.wait_until(lambda: self.depot.seconds >= self.call_end_seconds)

    def is_idle(self):
        """Return whether the daemon has nothing to do until the time advances."""
        daemon, site = self.depot.daemon, self.depot.daemon.site
        return (
            daemon._planned_change_count == daemon._change_count
            and not site._planning_lock.locked()
            and (site.is_equipment_current or self.depot.seconds < self.call_end_seconds)
        )

    async def run_until(self, seconds):
        """Advance the time in steps of 5 s, and add up the energy of the applied setpoints."""
        while self.depot.seconds < seconds:
            for _ in range(3):
                await asyncio.sleep(0.01)
                await self.depot.wait_until(self.is_idle)
            start = START + self.depot.seconds
            for each in self.depot.daemon.site._state.applied:
                hours = max(min(each.end, start + 5) - max(each.start, start), 0) / 3600
                for name, power_kw in each.job_power_kw.items():
                    self.energies_kwh[name] += hours * power_kw
            self.depot.seconds += 5


@run_in_loop
async def test_admitted_job_finishes_after_a_revision_with_steady_slow_calls(depot, monkeypatch):
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        equipment = SteadyEquipment(depot, monkeypatch, 25)
        depot.daemon.replace_posted_jobs({"van"}, [create_job(3.8, 240, 0, 155)])
        await equipment.run_until(15)
        depot.daemon.replace_posted_jobs({"car"}, [create_job(0.8, 120, 0, 80, "car")])
        await equipment.run_until(150)
        is_admitted = site.list_jobs()[0].is_admitted

        await equipment.run_until(155)

        assert (is_admitted, equipment.energies_kwh["van"]) == (True, pytest.approx(3.8))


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


@pytest.mark.parametrize("changed_values", [None, (10, 120, 0, 280), (4, 240, 0, 280)])
@run_in_loop
async def test_steady_slow_calls_do_not_defer_a_withdrawal_or_a_lower_limit(
    depot, monkeypatch, changed_values
):
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(15, 240, 0, 280))
        await depot.post_job(create_job(5, 120, 0, 280, "car"))
        equipment = SteadyEquipment(depot, monkeypatch, 25)
        await equipment.run_until(50)

        jobs = [create_job(*changed_values)] if changed_values else []
        depot.daemon.replace_posted_jobs({"van"}, jobs)
        await equipment.run_until(80)

        (running,) = site._accounts.slice_commitments(START + 76, START + 77)
        assert running.job_power_kw.get("van", 0) <= (120.001 if jobs else 0)
        assert running.power_kw == pytest.approx(sum(running.job_power_kw.values()))
        assert running.job_power_kw["car"] > 0


@run_in_loop
async def test_setpoints_above_a_lowered_cap_are_not_kept(depot):
    depot.create_files(apply_command=("true",))
    async with depot.run_daemon() as site:
        await depot.post_job(create_job(15, 240, 0, 280))
        workload = site._workload
        assert workload.can_keep_commitments(START + 10, START + 20)

        workload._settings = msgspec.structs.replace(workload._settings, power_cap_kw=100)

        assert not workload.can_keep_commitments(START + 10, START + 20)
