"""The setpoints of past times keep the shifts that they had."""

import json
from datetime import datetime

import pytest

from tests.site.test_bookings import harness
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["harness"]

HOME, REMOTE = (2000, 0), (0, 2000)


@run_in_loop
async def test_revocation_keeps_the_past_and_so_does_a_restart(harness):
    times, expected = (10, 299, 300, 430, 450, 599), [REMOTE] * 4 + [HOME] * 2
    async with harness.run_daemon():
        await harness.start_remote_load(900)
        harness.set_time(286)
        await harness.wait_for_load(300, *REMOTE)
        await harness.daemon.site.start_synchronization()
        harness.set_time(450)

        await harness.curtail_line()

        await harness.wait_for_bookings()
        assert list(map(harness.read_load_kw, times)) == expected
    harness.daemon.directory.setpoints_path.unlink()
    harness.set_time(520)

    async with harness.run_daemon():
        await harness.daemon.site.start_synchronization()

        # A revision drops the intervals that have ended.
        assert list(map(harness.read_load_kw, times[2:])) == expected[2:]


@pytest.mark.parametrize("lag_seconds", [0, 100])
@run_in_loop
async def test_equipment_with_a_slow_clock_gets_no_revoked_shift(harness, lag_seconds):
    """Its clock may be 10 s behind any of the three."""
    async with harness.run_daemon():
        await harness.start_remote_load(900)
        harness.set_time(200)
        await harness.follow_operator(-lag_seconds)

        await harness.curtail_line()

        await wait_until_true(lambda: harness.read_load_kw(250) == HOME)
        document = json.loads(harness.daemon.directory.setpoints_path.read_text())
        file_seconds = datetime.fromisoformat(document["time"]).timestamp() - harness.start
        assert harness.read_load_kw(file_seconds - lag_seconds - 10) == HOME
        assert harness.read_load_kw(10) == REMOTE
