"""A daemon's bookings against its load, on a running cluster with an adjustable clock."""

import asyncio
import contextlib
import itertools
import json
import shlex
import time
from collections import defaultdict
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, LimitChange, ShiftRequest
from cerise.concurrency import cancel_tasks
from cerise.identity.principal import TokenRole
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.follower import ModelFollower
from cerise.site.settings import Job
from tests.site.support import AdjustableClocks
from tests.support.clusters import issue_test_token, run_cerise
from tests.support.event_loop import run_in_loop, wait_until_true

_test_numbers_by_cluster = defaultdict(lambda: itertools.count(1))


def convert_time(seconds):
    return datetime.fromtimestamp(seconds, UTC)


class Harness:
    """A data center in north that can move 2 MW. Times count from an hour of its own."""

    def __init__(self, cluster, path):
        number = next(_test_numbers_by_cluster[cluster.path])
        self.cluster, self.path = cluster, path
        assert number < 24, "this test is beyond the 48-hour horizon; move it to another module"
        self.start = (int(time.time()) // 3600 + 2 * number) * 3600
        self.token = issue_test_token(cluster, site_index=number)
        self.clocks = AdjustableClocks()
        self.set_time(-280)
        # `apply_command` fails while this file exists.
        self.failure_path = path / "failure"

    def set_time(self, seconds):
        self.clocks.passed_seconds = self.start + seconds - time.time()

    @contextlib.asynccontextmanager
    async def run_daemon(self, name="site", jobs=(), **fields):
        directory = SiteDirectory(self.path / name)
        if not directory.path.exists():
            command = ("sh", "-c", f"test ! -e {shlex.quote(str(self.failure_path))}")
            fields = {"movable_kw": 2000, "apply_command": command} | fields
            settings = DaemonSettings(kind="data_center", power_cap_kw=5000, **fields)
            directory.create_files(self.cluster.path, self.token, settings)
            directory.history.append_series(
                [
                    Series(
                        region,
                        SeriesKind.PRICE,
                        "EUR/MWh",
                        self.start - 7200,
                        3600,
                        np.full(9, price),
                        region,
                    )
                    for region, price in (("north", 300.0), ("central", 20.0))
                ]
            )
            directory.save_posted_jobs(list(jobs))
        self.daemon = SiteDaemon(directory, self.clocks.create_clocks())
        task = asyncio.create_task(self.daemon.run(lambda _: None))
        try:
            await asyncio.wait_for(self.daemon.wait_for_plan(), 60)
            yield
            assert not task.done(), task.exception()
        finally:
            await cancel_tasks([task])

    def create_job(self, release, deadline, power_kw=2000):
        return Job(
            name="job",
            energy_kwh=power_kw * (deadline - release) / 3600,
            max_power_kw=power_kw,
            release=convert_time(self.start + release),
            deadline=convert_time(self.start + deadline),
        )

    async def post_jobs(self, *jobs):
        self.daemon.replace_posted_jobs({"job"}, list(jobs))
        await self.daemon.wait_for_plan()

    async def follow_operator(self, lead_seconds):
        site, clocks = self.daemon.site, self.clocks.create_clocks()
        operator_offset = clocks.get_wall_seconds() - clocks.get_boot_seconds() + lead_seconds
        site.clock.record_reading("operator", operator_offset)
        await site.align_with_clock()

    async def request_unmarked_shift(self, power_kw, end_seconds=600):
        window = {"start": convert_time(self.start), "end": convert_time(self.start + end_seconds)}
        request = ShiftRequest(source="north", destination="central", power_kw=power_kw, **window)
        async with AsyncClient(self.cluster.alliance, self.token, timeout_seconds=30) as client:
            shift = await client.request_shift(request)
        assert shift.status == "accepted"
        return shift

    async def curtail_line(self):
        token = issue_test_token(self.cluster, TokenRole.CONTROL)
        window = {"start": convert_time(self.start), "end": convert_time(self.start + 3600)}
        async with AsyncClient(self.cluster.alliance, token, timeout_seconds=30) as client:
            change = LimitChange(limit_kw=0, curtail=True, **window)
            await client.change_line("north-central", "north", change)

    async def list_shifts(self):
        async with AsyncClient(self.cluster.alliance, self.token, timeout_seconds=30) as client:
            return (await client.list_shifts("north")).shifts

    async def list_bookings(self):
        """Return the power, start and end of each shift that holds capacity."""
        return sorted(
            (each.power_kw, each.start.timestamp() - self.start, each.end.timestamp() - self.start)
            for each in await self.list_shifts()
        )

    async def wait_for_bookings(self, *expected):
        deadline = time.monotonic() + 30
        while (actual := await self.list_bookings()) != list(expected):
            assert time.monotonic() < deadline, actual
            await asyncio.sleep(0.05)

    def read_load_kw(self, seconds):
        """Return the power at home and in other regions that `setpoints.json` has for a time."""
        path = self.daemon.directory.setpoints_path
        for each in json.loads(path.read_text())["setpoints"] if path.exists() else []:
            start, end = (datetime.fromisoformat(each[key]).timestamp() for key in ("start", "end"))
            if start <= self.start + seconds < end:
                return round(each["home_kw"]), round(
                    sum(load["power_kw"] for load in each["remote_loads"])
                )
        return None

    async def wait_for_load(self, seconds, home_kw, remote_kw):
        await wait_until_true(lambda: self.read_load_kw(seconds) == (home_kw, remote_kw))

    async def start_remote_load(self, deadline):
        """Post a job from 0 to `deadline`, and advance the clock into its first interval."""
        await self.post_jobs(self.create_job(0, deadline))
        self.set_time(-14)
        await self.wait_for_load(0, 0, 2000)
        await self.daemon.site.start_synchronization()
        self.set_time(20)


@pytest.fixture
def harness(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 0)
    monkeypatch.setattr("cerise.site.daemon._POLL_SECONDS", 0.02)
    # These tests check results, so a busy machine must not turn an answer into a timeout.
    monkeypatch.setattr("cerise.site.controller.SHIFT_TIMEOUT_SECONDS", 10.0)
    harness = Harness(cluster, tmp_path)
    harness.clocks.patch_log_time(monkeypatch)
    return harness


@run_in_loop
async def test_site_with_a_refused_token_runs_no_shift(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(900)
        (token_path := harness.path / "token").write_text(harness.token)
        arguments = ("--cluster", harness.cluster.path, "--operator", "op0", token_path)
        await asyncio.to_thread(run_cerise, "token", "revoke", *arguments)
        await harness.wait_for_load(100, 2000, 0)
        await harness.curtail_line()
        harness.set_time(286)
        await wait_until_true(lambda: harness.read_load_kw(300))
        assert harness.read_load_kw(300) == (2000, 0)
    async with harness.run_daemon():
        await harness.daemon.site.start_synchronization()
        assert harness.read_load_kw(300) == (2000, 0)


@pytest.mark.parametrize(("has_job", "movable_kw"), [(True, 2000), (False, 2000), (False, 0)])
@run_in_loop
async def test_empty_disk_adopts_or_cancels_the_standing_shifts(harness, has_job, movable_kw):
    job = harness.create_job(0, 1800)
    async with harness.run_daemon(jobs=[job]):
        (shift,) = await harness.list_shifts()

    async with harness.run_daemon("new", [job] * has_job, movable_kw=movable_kw):
        await harness.daemon.site.start_synchronization()
        assert await harness.list_shifts() == [shift] * has_job


@run_in_loop
async def test_unmarked_shift_counts_but_is_neither_run_nor_released(harness):
    async with harness.run_daemon():
        unmarked = await harness.request_unmarked_shift(1500)
        await harness.post_jobs(harness.create_job(0, 600))
        assert await harness.list_bookings() == [(500, 0, 600), (1500, 0, 600)]
        harness.set_time(-14)
        await harness.wait_for_load(0, 1500, 500)

        await harness.curtail_line()
        await harness.wait_for_bookings((1500, 0, 600))
        await asyncio.sleep(0.3)
        assert [(each.id, each.status) for each in await harness.list_shifts()] == [
            (unmarked.id, "revoked")
        ]


@run_in_loop
async def test_site_yields_to_an_unmarked_shift_that_is_booked_later(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        await harness.request_unmarked_shift(1500)
        harness.set_time(250)
        await harness.wait_for_load(260, 1500, 500)
        await harness.wait_for_bookings((500, 0, 600), (1500, 0, 600))


@run_in_loop
async def test_unmarked_shift_is_run_and_cancelled_if_the_settings_say_so(harness):
    await harness.request_unmarked_shift(2000)
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)], adopt_unmarked_shifts=True):
        harness.set_time(-14)
        await harness.wait_for_load(0, 0, 2000)
        assert await harness.list_bookings() == [(2000, 0, 600)]
        await harness.post_jobs()
        await harness.wait_for_bookings()


@run_in_loop
async def test_shift_that_another_program_cancels_carries_no_more_load(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        (shift,) = await harness.list_shifts()
        async with AsyncClient(harness.cluster.alliance, harness.token) as client:
            await client.cancel_shift(shift.id, "north")
        harness.set_time(250)
        await harness.wait_for_load(260, 2000, 0)


@run_in_loop
async def test_future_shift_is_released_at_once_even_while_the_equipment_fails(harness):
    async with harness.run_daemon():
        await harness.daemon.site.start_synchronization()
        harness.failure_path.touch()
        await harness.post_jobs(harness.create_job(0, 900))
        assert await harness.list_bookings() == [(2000, 0, 900)]
        await harness.post_jobs(harness.create_job(300, 600, 1000))
        await harness.wait_for_bookings((1000, 300, 600))
        await harness.post_jobs()
        assert await harness.list_bookings() == []


@pytest.mark.parametrize("remaining_kw", [0, 500])
@run_in_loop
async def test_running_shift_is_released_only_after_the_equipment_follows(harness, remaining_kw):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        harness.failure_path.touch()
        jobs = [harness.create_job(0, 600, remaining_kw)] if remaining_kw else []
        await harness.post_jobs(*(replace(job, energy_kwh=1000) for job in jobs))
        await harness.wait_for_load(100, 0, remaining_kw)
        await asyncio.sleep(0.3)
        assert await harness.list_bookings() == [(2000, 0, 600)]

        harness.failure_path.unlink()
        await harness.wait_for_bookings(*[(remaining_kw, 0, 600)] * len(jobs))


@run_in_loop
async def test_empty_disk_cancels_a_running_shift_only_after_the_equipment_follows(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
    harness.failure_path.touch()

    async with harness.run_daemon("new"):
        await asyncio.sleep(0.3)
        assert await harness.list_bookings() == [(2000, 0, 600)]
        harness.failure_path.unlink()
        await harness.wait_for_bookings()


@run_in_loop
async def test_shift_is_cancelled_when_its_job_ends_inside_an_interval(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(85)
        assert await harness.list_bookings() == [(2000, 0, 300)]
        assert harness.read_load_kw(85) == (0, 0)
        await harness.daemon.site.reconcile_shifts()
        harness.set_time(86)
        await harness.wait_for_bookings()


@run_in_loop
async def test_restart_across_a_decision_leaves_no_interval_without_a_setpoint(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(900)
    harness.set_time(304)

    async with harness.run_daemon():
        await harness.daemon.site.start_synchronization()
        assert harness.read_load_kw(599) == (0, 2000)
        assert harness.daemon.site.get_setpoints()[-1].start <= convert_time(harness.start + 320)


@run_in_loop
async def test_start_just_before_an_interval_does_not_skip_it(harness, monkeypatch):
    async def wait_for_first_poll(_follower, _timeout_seconds):
        harness.set_time(1)

    monkeypatch.setattr(ModelFollower, "wait_for_first_poll", wait_for_first_poll)
    harness.set_time(-14)
    async with harness.run_daemon(jobs=[harness.create_job(0, 900)], movable_kw=0):
        await harness.wait_for_load(299, 2000, 0)
        assert harness.daemon.site.decided_until == harness.start + 300


@run_in_loop
async def test_job_makes_up_for_a_late_apply_command_before_its_deadline(harness):
    async with harness.run_daemon(movable_kw=0):
        harness.failure_path.touch()
        await harness.post_jobs(replace(harness.create_job(-280, 0), energy_kwh=20))
        harness.set_time(-140)
        harness.failure_path.unlink()
        await wait_until_true(
            lambda: harness.daemon.site.list_jobs()[0].delivered_kwh == pytest.approx(20, rel=0.01)
        )
        assert harness.read_load_kw(-1)[0] >= 20 * 3600 // 140


@run_in_loop
async def test_job_file_takes_effect_inside_the_running_interval(harness):
    async with harness.run_daemon(movable_kw=0):
        job = harness.create_job(-280, 0, 100)
        harness.daemon.directory.inputs_path.write_text(
            f'[[job]]\nname = "a"\nenergy_kwh = 50\nmax_power_kw = 100\n'
            f"release = {job.release}\ndeadline = {job.deadline}\n"
        )
        await harness.wait_for_load(-100, 100, 0)


@run_in_loop
async def test_site_holds_no_shift_while_its_equipment_keeps_failing(harness):
    job = harness.create_job(600, 3600)
    async with harness.run_daemon(jobs=[job]):
        await harness.daemon.site.start_synchronization()
        harness.failure_path.touch()
        harness.set_time(-14)
        await wait_until_true(lambda: harness.daemon.site.is_equipment_failing)
        assert await harness.list_bookings() == [(2000, 600, 3600)]
        harness.set_time(50)
        await harness.wait_for_bookings()
        await harness.post_jobs(job)
        assert await harness.list_bookings() == []

    async with harness.run_daemon():
        assert await harness.list_bookings() == []
        harness.failure_path.unlink()
        await harness.wait_for_bookings((2000, 600, 3600))


@run_in_loop
async def test_failing_equipment_keeps_only_the_intervals_that_it_may_run(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(3600)
        harness.failure_path.touch()
        await harness.post_jobs(harness.create_job(0, 3600, 1500))
        await wait_until_true(lambda: harness.daemon.site.is_equipment_failing)
        harness.set_time(100)

        # The equipment may still follow its last success, at 2,000 kW.
        await harness.wait_for_bookings((2000, 0, 300))
        harness.set_time(286)
        await wait_until_true(lambda: harness.read_load_kw(300))
        assert harness.read_load_kw(300)[1] == 0
        assert await harness.list_bookings() == [(2000, 0, 300)]


@run_in_loop
async def test_revocation_that_spans_a_token_replacement_waits_for_the_equipment(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(300)
        harness.failure_path.touch()
        await harness.curtail_line()
        await harness.wait_for_load(100, 2000, 0)

        await harness.daemon.site.replace_token(harness.token)
        await wait_until_true(lambda: harness.daemon.site.is_gateway_connected)
        await asyncio.sleep(0.3)
        assert [each.status for each in await harness.list_shifts()] == ["revoked"]
        harness.failure_path.unlink()
        await harness.wait_for_bookings()


@run_in_loop
async def test_fast_operator_clock_releases_no_shift_under_running_load(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(3600)
        await harness.follow_operator(150)
        harness.failure_path.touch()
        await harness.post_jobs()
        await harness.wait_for_load(100, 0, 0)
        await asyncio.sleep(0.3)

        assert await harness.list_bookings() == [(2000, 0, 3600)]
        harness.failure_path.unlink()
        await harness.wait_for_bookings()


@run_in_loop
async def test_replacement_keeps_the_running_interval_of_both_clocks(harness):
    async with harness.run_daemon(interval_minutes=15):
        await harness.start_remote_load(2700)
        harness.set_time(100)
        await harness.follow_operator(240)
        await harness.post_jobs(harness.create_job(0, 900))
        await harness.daemon.site.start_synchronization()

        assert harness.read_load_kw(200) == (0, 2000)
        await harness.wait_for_bookings((2000, 0, 900))


@run_in_loop
async def test_operator_lead_above_300_seconds_keeps_the_running_interval_booked(harness):
    async with harness.run_daemon(interval_minutes=15):
        await harness.start_remote_load(2700)
        for lead_seconds in (295, 301, 307):
            await harness.follow_operator(lead_seconds)
        await harness.post_jobs(harness.create_job(0, 900))
        await harness.daemon.site.start_synchronization()

        assert harness.read_load_kw(30) == (0, 2000)
        await harness.wait_for_bookings((2000, 0, 900))
        harness.set_time(580)
        await harness.post_jobs()
        harness.set_time(901)
        await harness.wait_for_bookings()
