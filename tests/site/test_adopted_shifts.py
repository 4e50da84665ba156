"""The daemon runs adopted capacity under its own mark, which no other client acknowledges."""

import pytest

from cerise.protocol.shifts import has_daemon_mark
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
