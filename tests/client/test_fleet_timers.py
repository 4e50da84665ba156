"""A fleet's timers leave each iteration of the event loop time to read the shared connection."""

import asyncio
import time
from collections import Counter
from unittest import mock

import pytest

from cerise.client.channel import RegionChannel
from cerise.client.fleet_timers import MAX_TIMER_COUNT, queue_timer
from cerise.identity.principal import format_site_token
from tests.support.event_loop import run_in_loop

TIMER_COUNT = 10 * MAX_TIMER_COUNT


@pytest.mark.parametrize(
    ("token", "expected_count"),
    [(format_site_token("fleet", 7), MAX_TIMER_COUNT), ("site", TIMER_COUNT)],
)
@run_in_loop
async def test_only_the_timers_of_a_fleet_are_spread_over_iterations(token, expected_count):
    channel = mock.Mock(_loop=asyncio.get_running_loop(), _token=token)
    iteration_index, counts, due_time = 0, Counter(), time.monotonic() - 1

    for _ in range(TIMER_COUNT):
        RegionChannel.call_at(channel, due_time, lambda _: counts.update([iteration_index]))
    while iteration_index < 20:
        await asyncio.sleep(0)
        iteration_index += 1

    assert (counts.total(), max(counts.values())) == (TIMER_COUNT, expected_count)


@run_in_loop
async def test_timer_that_raises_does_not_stop_the_others():
    errors, event = [], asyncio.Event()
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))

    queue_timer(mock.Mock(side_effect=ValueError))
    queue_timer(event.set)

    await asyncio.wait_for(event.wait(), 60)
    assert [type(each["exception"]) for each in errors] == [ValueError]


@run_in_loop
async def test_sites_with_requests_and_idle_sites_do_not_wait_for_each_other():
    """Case `busy_fleet_misses_failover`."""
    loop, token, kinds = asyncio.get_running_loop(), format_site_token("fleet", 7), []

    for kind, exchanges in (("idle", {}), ("requesting", {0: mock.Mock()})):
        channel = mock.Mock(_loop=loop, _token=token, _exchanges_by_tag=exchanges)
        for _ in range(TIMER_COUNT):
            RegionChannel.call_at(channel, 0, lambda _, kind=kind: kinds.append(kind))
    while not kinds:
        await asyncio.sleep(0)

    assert Counter(kinds[:MAX_TIMER_COUNT]) == dict.fromkeys(
        ("idle", "requesting"), MAX_TIMER_COUNT // 2
    )


@run_in_loop
async def test_timer_of_an_answered_request_does_not_wait_for_the_idle_sites():
    """It also serves the site's next request."""
    loop, token, kinds = asyncio.get_running_loop(), format_site_token("fleet", 7), []
    channel = mock.Mock(_loop=loop, _token=token, _exchanges_by_tag={})
    for _ in range(TIMER_COUNT):
        queue_timer(lambda: kinds.append("idle"))

    channel._exchanges_by_tag[0] = mock.Mock()
    RegionChannel.call_at(channel, 0, lambda _: kinds.append("answered"))
    channel._exchanges_by_tag.clear()
    while "answered" not in kinds:
        await asyncio.sleep(0)

    assert kinds.index("answered") < TIMER_COUNT / 2
