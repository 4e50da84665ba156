"""A daemon's shifts while another program changes them, or its clock differs from the region's."""

import asyncio
from unittest import mock

import pytest

from cerise.client import Shift
from cerise.files import write_file_atomically
from cerise.protocol.control import LineReport
from cerise.site import daemon
from tests.site.test_bookings import harness
from tests.site.test_confirmation import end_shift_without_push
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["harness"]


@pytest.fixture
def old_gateways(monkeypatch):
    """The gateways report no changes, like those of release 0.4.0."""
    monkeypatch.setattr("cerise.site.controller.Site._handle_shift_change", None)


@pytest.mark.usefixtures("old_gateways")
@run_in_loop
async def test_running_load_comes_home_when_another_program_cancels_its_shift(harness, monkeypatch):
    """The test ends each sleep between polls. None exceeds 10 s, and one poll must suffice."""

    async def intercept_sleep(seconds):
        if seconds == daemon._POLL_SECONDS:
            return await asyncio.sleep(seconds)
        timers.put_nowait((seconds, expiry := asyncio.Event()))
        return await expiry.wait()

    async def wait_for_timer():
        seconds, expiry = await asyncio.wait_for(timers.get(), 60)
        assert seconds <= 10
        return expiry

    timers = asyncio.Queue()
    monkeypatch.setattr(daemon, "asyncio", mock.Mock(wraps=asyncio, sleep=intercept_sleep))
    monkeypatch.setattr(daemon, "random", mock.Mock(uniform=max))
    # Without listings, only a poll can find the cancellation.
    monkeypatch.setattr(daemon.SiteDaemon, "_maintain_shifts", lambda _: asyncio.Event().wait())
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        (await wait_for_timer()).set()
        expiry = await wait_for_timer()
        await end_shift_without_push(harness)
        await harness.daemon.site.start_synchronization()
        assert harness.read_load_kw(100) == (0, 2000)

        expiry.set()
        await wait_for_timer()

        assert harness.read_load_kw(100) == (2000, 0)


@pytest.mark.usefixtures("old_gateways")
@run_in_loop
async def test_unanswered_poll_leaves_running_load_remote(harness, monkeypatch):
    async def get_shift(shift_id, source):
        shift_ids.append(shift_id)
        return Shift(shift_id, "rejected", "overloaded", source=source)

    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site, shift_ids = harness.daemon.site, []
        await asyncio.sleep(0.2)
        await site.reconcile_shifts()

        monkeypatch.setattr(site._requester.client, "get_shift", get_shift)
        await wait_until_true(lambda: len(shift_ids) > 1)

        assert harness.read_load_kw(100) == (0, 2000)


@pytest.mark.usefixtures("old_gateways")
@run_in_loop
async def test_poll_outlasts_a_token_replacement(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site = harness.daemon.site
        for iteration_count in range(6):
            poll = asyncio.create_task(site.poll_running_shifts())
            for _ in range(iteration_count):
                await asyncio.sleep(0)

            await site.replace_token(harness.token)

            await asyncio.wait_for(poll, 30)
            assert harness.read_load_kw(100) == (0, 2000)


@run_in_loop
async def test_decision_books_without_a_listing(harness, monkeypatch):
    async with harness.run_daemon(jobs=[harness.create_job(3600, 3900)]):
        site = harness.daemon.site
        harness.set_time(-14)
        await wait_until_true(lambda: site.decided_until > harness.start)
        harness.set_time(260)
        await asyncio.sleep(0.2)
        await site.reconcile_shifts()
        assert await harness.list_bookings() == []
        list_shifts = mock.AsyncMock(wraps=site._requester.client.list_shifts)
        monkeypatch.setattr(site._requester.client, "list_shifts", list_shifts)

        harness.set_time(286)

        await harness.wait_for_bookings((2000, 3600, 3900))
        list_shifts.assert_not_awaited()


@pytest.mark.usefixtures("old_gateways")
@run_in_loop
async def test_running_shift_is_not_looked_up_every_second(harness, monkeypatch):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        await asyncio.sleep(0.2)
        await harness.daemon.site.reconcile_shifts()
        client = harness.daemon.site._requester.client
        monkeypatch.setattr(client, "get_shift", mock.AsyncMock(wraps=client.get_shift))

        await asyncio.sleep(4)

        assert client.get_shift.await_count <= 1


@run_in_loop
async def test_old_last_entry_is_no_clock_skew(harness, monkeypatch):
    async def call_after_outage(channel, call, *arguments):
        result = await call_gateway(channel, call, *arguments)
        if isinstance(result, LineReport):
            return LineReport(result.log_time_ms - 65_000, result.start_interval, result.directions)
        return result

    monkeypatch.setattr("cerise.site.log_time._MAX_READ_INTERVAL_SECONDS", 0)
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site = harness.daemon.site
        channel_type = type(site._requester.client._get_channel(0))
        call_gateway = channel_type.call
        monkeypatch.setattr(channel_type, "call", call_after_outage)

        await site.reconcile_shifts()
        await site.start_synchronization()

        assert await harness.list_bookings() == [(2000, 0, 600)]


@run_in_loop
async def test_scheduling_clock_that_ignores_a_correction_books_nothing(harness):
    async with harness.run_daemon():
        await harness.follow_operator(0)
        harness.clocks.wall_error_seconds = -60

        await harness.post_jobs(harness.create_job(0, 600))

        assert await harness.list_bookings() == []


@pytest.mark.parametrize("field", ["wall_error_seconds", "log_error_seconds"])
@pytest.mark.parametrize("skew_seconds", [-45, 45])
@run_in_loop
async def test_load_runs_at_home_while_the_clock_differs_from_the_log_time(
    harness, field, skew_seconds
):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        harness.failure_path.touch()
        setattr(harness.clocks, field, skew_seconds)
        harness.set_time(81)
        await harness.daemon.site.reconcile_shifts()

        assert not harness.daemon.site.get_setpoints()[-1].remote_loads
        await harness.post_jobs(harness.create_job(0, 600))
        assert await harness.list_bookings() == [(2000, 0, 600)]
        harness.failure_path.unlink()
        await harness.wait_for_bookings()

        setattr(harness.clocks, field, 0)
        await harness.post_jobs(harness.create_job(0, 600))
        await harness.wait_for_load(100, 0, 2000)


@run_in_loop
async def test_failed_command_that_started_the_load_keeps_its_interval_booked(harness):
    equipment_path = harness.path / "equipment.json"
    command = ("sh", "-c", f'cp "$0" "{equipment_path}"; test ! -e "{harness.failure_path}"')
    async with harness.run_daemon(jobs=[harness.create_job(0, 3600)], apply_command=command):
        await harness.daemon.site.start_synchronization()
        harness.failure_path.touch()
        harness.set_time(-14)
        await wait_until_true(lambda: harness.daemon.site.is_equipment_failing)
        await wait_until_true(lambda: "shift_id" in equipment_path.read_text())

        harness.set_time(50)

        await harness.wait_for_bookings((2000, 0, 300))


@pytest.mark.parametrize(
    ("exit_codes", "expected"),
    [([199], []), ([1], [(2000, 0, 300)]), ([1, 199], [(2000, 0, 300)])],
    ids=["declared", "undeclared", "declared_too_late"],
)
@run_in_loop
async def test_interval_that_was_never_applied_is_not_booked(harness, exit_codes, expected):
    """Only exit code 199 shows that. The command reads its code from a file."""
    path = harness.path / "exit_code"
    path.write_text("0")
    command = ("sh", "-c", f'read code < "{path}"; echo $code >> "{path}.log"; exit $code')
    async with harness.run_daemon(jobs=[harness.create_job(0, 3600)], apply_command=command):
        await harness.daemon.site.start_synchronization()
        for code in map(str, exit_codes):
            write_file_atomically(path, code.encode())
            harness.set_time(-14)
            log_path = path.with_suffix(".log")
            await wait_until_true(lambda: log_path.read_text().split().count(code) > 1)  # noqa: B023
        assert await harness.list_bookings() == [(2000, 0, 3600)]

        harness.set_time(50)

        await harness.wait_for_bookings(*expected)


@run_in_loop
async def test_unchanged_equipment_keeps_the_shift_of_its_earlier_setpoints(harness):
    command = ("sh", "-c", f'test ! -e "{harness.failure_path}" || exit 199')
    async with harness.run_daemon(apply_command=command):
        await harness.start_remote_load(3600)
        harness.failure_path.touch()
        await harness.post_jobs()
        await wait_until_true(lambda: harness.daemon.site.is_equipment_failing)

        harness.set_time(100)
        await wait_until_true(lambda: harness.daemon.site._bookings.is_suspended)
        await harness.daemon.site.reconcile_shifts()

        assert await harness.list_bookings() == [(2000, 0, 3600)]
        harness.set_time(301)
        await harness.wait_for_bookings()


@run_in_loop
async def test_correction_ends_the_skew_although_the_region_reports_no_time(harness, monkeypatch):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site = harness.daemon.site
        harness.clocks.wall_error_seconds = 45
        await site.reconcile_shifts()
        read_log_time = mock.AsyncMock(return_value=None)
        monkeypatch.setattr(site._requester.client, "read_log_time_seconds", read_log_time)
        await harness.post_jobs(harness.create_job(0, 600))
        await harness.wait_for_bookings()
        harness.clocks.wall_error_seconds = 0

        await harness.post_jobs(harness.create_job(0, 600))

        # A clock step credits whole seconds, so the job may have had one more.
        bookings = await harness.list_bookings()
        assert all(kw <= 2000 and 0 <= start < end <= 600 for kw, start, end in bookings), bookings
        booked_kws = sum(kw * (end - start) for kw, start, end in bookings)
        assert 2000 * 598 <= booked_kws <= 2000 * 600
