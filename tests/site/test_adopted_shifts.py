"""The daemon runs adopted capacity under its own mark, which no other client acknowledges."""

import asyncio
from unittest import mock

import pytest

from cerise.errors import UnavailableError
from cerise.protocol.shifts import has_daemon_mark
from cerise.site.clock import Clocks, SchedulingClock
from cerise.site.daemon import SiteDaemon
from cerise.site.shift_requests import ShiftRequester
from cerise.site.state import Booking
from tests.site.test_bookings import harness
from tests.support.event_loop import run_in_loop

__all__ = ["harness"]


@run_in_loop
async def test_adopted_shift_is_replaced_by_a_marked_one(harness):
    await harness.request_unmarked_shift(2000)
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)], adopt_unmarked_shifts=True):
        harness.set_time(-14)
        await harness.wait_for_load(0, 0, 2000)
        await harness.wait_for_bookings((2000, 0, 600))
        (shift,) = await harness.list_shifts()

        assert has_daemon_mark(shift.id)
        (load,) = harness.daemon.site.get_setpoints()[-1].remote_loads
        assert load.shift_id == shift.id


async def is_replaced_on_adoption(now, may_run, log_seconds=None):
    booking = Booking("south", 0, 900, 2000, "unconfirmed")
    clock = SchedulingClock(Clocks(lambda: now, lambda: 0))
    requester = ShiftRequester(
        client=mock.Mock(timeout_seconds=2),
        bookings=mock.Mock(region="north", by_id={"old": booking}),
        equipment=mock.Mock(may_run_shift=lambda *_: may_run),
        clock=clock,
        log_time=mock.Mock(),
        save_state=mock.Mock(),
        on_shift=mock.Mock(),
    )
    if log_seconds is not None:
        clock.record_reading("region", log_seconds)

    with mock.patch.object(requester, "_send_requests") as send_requests:
        await requester.replace_unmarked(["old"])

    assert send_requests.called or booking.status == "unconfirmed"
    return send_requests.called


@pytest.mark.parametrize(
    ("now", "log_seconds", "may_run", "is_replaced"),
    [
        (100, None, True, True),
        (310, None, False, True),
        (310, None, True, False),
        (450, None, True, False),
        (450, 290, True, False),
        (309, 309, True, False),
        (299, 450, True, False),
    ],
)
@run_in_loop
async def test_adoption_releases_no_interval_whose_load_may_run(
    now, log_seconds, may_run, is_replaced
):
    assert await is_replaced_on_adoption(now, may_run, log_seconds) == is_replaced


@run_in_loop
async def test_adoption_replaces_a_begun_shift_in_the_middle_of_an_interval():
    assert await is_replaced_on_adoption(450, may_run=True, log_seconds=450)


@pytest.mark.parametrize("is_command_failing", [False, True])
@run_in_loop
async def test_begun_shift_is_replaced_once_its_load_is_home(
    harness, monkeypatch, is_command_failing
):
    monkeypatch.setattr("cerise.site.daemon._LISTING_RETRY_SECONDS", 0.5)
    # Only a replacement can get capacity, as on a closed line.
    monkeypatch.setattr("cerise.site.negotiation.MAX_REQUEST_ROUND_COUNT", 0)
    unmarked = await harness.request_unmarked_shift(2000)
    harness.set_time(301)
    if is_command_failing:
        harness.failure_path.touch()

    async with harness.run_daemon(jobs=[harness.create_job(0, 600)], adopt_unmarked_shifts=True):
        if is_command_failing:
            assert [shift.id for shift in await harness.list_shifts()] == [unmarked.id]
            harness.failure_path.unlink()

        await harness.wait_for_bookings((2000, 300, 600))
        await harness.wait_for_load(590, 0, 2000)


@run_in_loop
async def test_single_run_adopts_a_begun_shift(harness, monkeypatch):
    monkeypatch.setattr("cerise.site.synchronizer.FAST_APPLY_SECONDS", 60)
    monkeypatch.setattr("cerise.site.negotiation.MAX_REQUEST_ROUND_COUNT", 0)
    harness.set_time(301)
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)], adopt_unmarked_shifts=True):
        await harness.daemon.site.start_synchronization()
    await harness.request_unmarked_shift(2000)

    daemon = SiteDaemon(harness.daemon.directory, harness.clocks.create_clocks())
    await asyncio.wait_for(daemon.run(lambda _: None, is_single=True), 60)

    await harness.wait_for_bookings((2000, 300, 600))


@pytest.mark.parametrize("has_earlier_failure", [False, True])
@run_in_loop
async def test_single_run_with_a_slow_command_uses_a_begun_shift(
    harness, monkeypatch, has_earlier_failure
):
    async def run_slow_command(_path):
        await asyncio.sleep(1)

    monkeypatch.setattr("cerise.site.synchronizer.FAST_APPLY_SECONDS", 0.01)
    monkeypatch.setattr("cerise.site.negotiation.MAX_REQUEST_ROUND_COUNT", 0)
    harness.set_time(301)
    async with harness.run_daemon(jobs=[harness.create_job(0, 900)], adopt_unmarked_shifts=True):
        await harness.daemon.site.start_synchronization()
    await harness.request_unmarked_shift(2000, end_seconds=900)
    daemon, decisions = SiteDaemon(harness.daemon.directory, harness.clocks.create_clocks()), []
    monkeypatch.setattr(daemon._command, "run_command", run_slow_command)
    if has_earlier_failure:
        daemon.site._state.failing_since = harness.start + 301

    await asyncio.wait_for(daemon.run(decisions.append, is_single=True), 60)

    assert await harness.list_bookings() == [(2000, 300, 900)]
    assert harness.read_load_kw(600) == (0, 2000)
    assert has_earlier_failure or decisions[0].setpoint.remote_loads


@pytest.mark.parametrize("is_listing_failing", [False, True])
@run_in_loop
async def test_shift_that_was_adopted_before_the_upgrade_is_replaced(harness, is_listing_failing):
    unmarked = await harness.request_unmarked_shift(2000)
    # Release 0.3.0 stores an adopted shift as it stores a marked one.
    with (
        mock.patch("cerise.site.bookings.has_daemon_mark", return_value=True),
        mock.patch("cerise.site.shift_requests.has_daemon_mark", return_value=True),
    ):
        jobs = [harness.create_job(0, 600)]
        async with harness.run_daemon(jobs=jobs, adopt_unmarked_shifts=True):
            harness.set_time(-14)
            await harness.wait_for_load(0, 0, 2000)
    assert [shift.id for shift in await harness.list_shifts()] == [unmarked.id]
    harness.set_time(20)
    if is_listing_failing:
        error = UnavailableError("too many calls")
        with mock.patch("cerise.client.AsyncClient.list_shifts", side_effect=error):
            async with harness.run_daemon():
                assert not harness.daemon.site.get_setpoints()[-1].remote_loads

    async with harness.run_daemon():
        (load,) = harness.daemon.site.get_setpoints()[-1].remote_loads

        assert has_daemon_mark(load.shift_id)
        await harness.wait_for_bookings((2000, 0, 600))
        assert [shift.id for shift in await harness.list_shifts()] == [load.shift_id]
