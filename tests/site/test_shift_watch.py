"""When a site lists its shifts again."""

import asyncio

import pytest

from cerise.protocol.wire import ShiftChange
from cerise.site.shift_watch import ShiftWatch
from tests.support.event_loop import run_in_loop


@run_in_loop
async def test_gap_after_a_failed_listing_awaits_the_retry(monkeypatch):
    monkeypatch.setattr("cerise.site.shift_watch._MAX_GAP_DELAY_SECONDS", 0.001)
    watch = ShiftWatch()
    watch.record_result(has_failed=True)
    watch.record_change(ShiftChange.HAS_GAP | ShiftChange.IS_WATCHING)

    with pytest.raises(TimeoutError):
        await asyncio.wait_for(watch.wait_until_listing_is_due(), 0.2)

    watch.record_result(has_failed=False)
    await watch.wait_until_listing_is_due()


def test_retry_delay_doubles_up_to_two_minutes(monkeypatch):
    monkeypatch.setattr("random.uniform", max)
    watch, delays_seconds = ShiftWatch(), []

    for has_failed in (True, True, True, True, False, True):
        watch.record_result(has_failed)
        delays_seconds.append(watch.draw_retry_delay())

    assert delays_seconds == [30, 60, 120, 120, 30, 30]
