"""The daemon runs adopted capacity under its own mark, which no other client acknowledges."""

from unittest import mock

import pytest

from cerise.protocol.shifts import has_daemon_mark
from cerise.site.shift_requests import ShiftRequester
from cerise.site.state import Booking
from tests.site.test_bookings import Harness
from tests.support.event_loop import run_in_loop


@pytest.fixture
def harness(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 0)
    monkeypatch.setattr("cerise.site.daemon._POLL_SECONDS", 0.02)
    # These tests check results, so a busy machine must not turn an answer into a timeout.
    monkeypatch.setattr("cerise.site.controller.SHIFT_TIMEOUT_SECONDS", 10.0)
    return Harness(cluster, tmp_path)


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


async def is_replaced_on_adoption(now, may_run):
    requester = ShiftRequester(
        client=mock.Mock(timeout_seconds=2),
        bookings=mock.Mock(region="north", by_id={"old": Booking("south", 0, 900, 2000)}),
        equipment=mock.Mock(may_run_shift=lambda *_: may_run),
        clock=mock.Mock(get_time_seconds=lambda: now),
        save_state=mock.Mock(),
        on_shift=mock.Mock(),
    )

    with mock.patch.object(requester, "_send_requests") as send_requests:
        await requester._replace_unmarked(["old"])

    return send_requests.called


@pytest.mark.parametrize(
    ("now", "may_run", "is_replaced"), [(100, True, True), (310, False, True), (310, True, False)]
)
@run_in_loop
async def test_adoption_releases_no_interval_whose_load_may_run(now, may_run, is_replaced):
    assert await is_replaced_on_adoption(now, may_run) == is_replaced


@pytest.mark.xfail(reason="every begun shift is cancelled", raises=AssertionError, strict=True)
@run_in_loop
async def test_adoption_replaces_a_begun_shift_in_the_middle_of_an_interval():
    assert await is_replaced_on_adoption(450, may_run=True)


@pytest.mark.xfail(
    reason="only a newly adopted shift is replaced", raises=pytest.fail.Exception, strict=True
)
@run_in_loop
async def test_shift_that_was_adopted_before_the_upgrade_is_replaced(harness):
    await harness.request_unmarked_shift(2000)
    # Release 0.3.0 stores an adopted shift as it stores a marked one.
    with mock.patch("cerise.site.shift_requests.has_daemon_mark", return_value=True) as has_mark:
        jobs = [harness.create_job(0, 600)]
        async with harness.run_daemon(jobs=jobs, adopt_unmarked_shifts=True):
            harness.set_time(-14)
            await harness.wait_for_load(0, 0, 2000)
            has_mark.side_effect = has_daemon_mark

            await harness.daemon.site.reconcile_shifts()

            shifts = await harness.list_shifts()
    if not all(has_daemon_mark(shift.id) for shift in shifts):
        pytest.fail("load runs under an unmarked shift")
