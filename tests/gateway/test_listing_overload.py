"""Sites that list without a pause get about as many listings as the leader can serve."""

import asyncio
import contextlib
import random
import selectors
import time
from collections import Counter
from unittest import mock

import msgspec
import pytest

from cerise.client.pool import compute_backoff_seconds
from cerise.errors import UnavailableError
from cerise.gateway.call_slots import MAX_CONCURRENT_CALL_COUNT, CallSlots
from cerise.identity.principal import TokenRole
from cerise.protocol.control import ListShifts, ReadEvents
from cerise.protocol.listings import is_listing_start
from cerise.reservations.queries.scheduler import Caller, QueryScheduler
from cerise.site.controller import SHIFT_TIMEOUT_SECONDS
from tests.gateway.test_revocation_source import Gateway

# A page of one operator's sites, while 13 other operators take turns with it.
PAGE_SECONDS = 0.2
FLOOD_SECONDS = 30


class SimulatedSelector(selectors.DefaultSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += max(timeout, 1e-6)
        return []


def run_in_simulated_time(coroutine):
    selector = SimulatedSelector()
    with (
        mock.patch("time.monotonic", lambda: selector.now),
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner,
    ):
        return runner.run(coroutine)


class Region:
    """A gateway's services, and its leader's scheduler with jobs of `page_seconds`."""

    def __init__(self, path, page_seconds=PAGE_SECONDS):
        self._gateway, self._random = Gateway(path), random.Random(0)
        self._gateway.announce_leader(mock.Mock(call=self._serve_call), 1)
        host = mock.Mock(get_monotonic_seconds=time.monotonic)
        host.run_job = lambda _queue, job, handle_result: asyncio.get_running_loop().call_later(
            page_seconds, handle_result, job()
        )
        self._scheduler = QueryScheduler(host)

    async def execute_call(self, site_index, call):
        principal = msgspec.structs.replace(self._gateway.principal, site_index=site_index)
        return await self._gateway.services.execute_call(principal, call)

    async def repeat_call(self, site_index, call):
        """Like a site daemon's channel, which raises TimeoutError here."""
        async with asyncio.timeout(SHIFT_TIMEOUT_SECONDS):
            failure_count = 0
            while True:
                with contextlib.suppress(UnavailableError):
                    return await self.execute_call(site_index, call)
                failure_count += 1
                await asyncio.sleep(compute_backoff_seconds(failure_count, self._random))

    async def flood_leader(self, site_count, page_count):
        """Return the number of complete listings by site."""

        async def list_repeatedly(site_index):
            await asyncio.sleep(self._random.random())
            while True:
                with contextlib.suppress(TimeoutError):
                    for page_index in range(page_count):
                        await self.repeat_call(site_index, ListShifts(cursor=bytes(page_index)))
                    counts[site_index] += 1
                await asyncio.sleep(0.01 * self._random.random())

        counts = Counter()
        tasks = [asyncio.create_task(list_repeatedly(index)) for index in range(site_count)]
        await asyncio.sleep(FLOOD_SECONDS)
        for task in tasks:
            task.cancel()
        return counts

    async def _serve_call(self, _method, request, timeout_seconds):
        call, reply = (
            msgspec.msgpack.decode(request, type=ListShifts | ReadEvents),
            asyncio.Future(),
        )
        caller = Caller((0, None), call.filter.site_key, is_listing_start(call))
        self._scheduler.add_query(caller, lambda: lambda: b"page", reply.set_result)
        if isinstance(result := await asyncio.shield(reply), UnavailableError):
            raise result
        return result


@pytest.mark.parametrize("page_count", [1, 3])
@pytest.mark.parametrize("site_count", [4, 12, 36, 110])
def test_flood_gets_most_of_the_leaders_capacity(tmp_path, site_count, page_count):
    async def flood_leader():
        return await Region(tmp_path).flood_leader(site_count, page_count)

    counts = run_in_simulated_time(flood_leader())

    assert counts.total() * page_count * PAGE_SECONDS > 0.8 * FLOOD_SECONDS
    assert len(counts) >= min(site_count, counts.total()) / 2


@pytest.mark.parametrize(("site_count", "page_seconds"), [(3, 1.0), (150, 0.01)])
def test_burst_of_listings_needs_no_repetition(tmp_path, site_count, page_seconds):
    """An HTTP client would get an error."""

    async def list_once():
        region = Region(tmp_path, page_seconds)
        calls = (region.execute_call(index, ListShifts()) for index in range(site_count))
        return await asyncio.gather(*calls)

    assert run_in_simulated_time(list_once()) == [b"page"] * site_count


@pytest.mark.parametrize("is_slot_transferred", [False, True])
def test_cancelled_waiter_loses_no_slot(is_slot_transferred):
    async def cancel_waiter():
        slots = CallSlots()
        sites = [mock.Mock(role=TokenRole.SITE, site_index=index) for index in range(10)]
        for site in sites[:MAX_CONCURRENT_CALL_COUNT]:
            await slots.acquire_slot(site, True)
        first, second = (asyncio.create_task(slots.acquire_slot(x, True)) for x in sites[-2:])
        await asyncio.sleep(0.1)
        steps = [first.cancel, lambda: slots.release_slot(sites[0])]
        for step in reversed(steps) if is_slot_transferred else steps:
            step()
        await second
        with pytest.raises(UnavailableError, match="this operator has"):
            await slots.acquire_slot(sites[0], True)
        return first.cancelled(), slots.has_waiters()

    assert run_in_simulated_time(cancel_waiter()) == (True, False)


@pytest.mark.parametrize("site_count", [100, 160, 240])
def test_polling_sites_all_get_their_listings_if_the_queue_allows_it(tmp_path, site_count):
    """Case `overdue_listings_starve`. An HTTP client gets each error."""

    async def poll_listings():
        async def poll_site(site_index):
            await asyncio.sleep(site_index / site_count)
            for _ in range(6):
                await region.execute_call(site_index, ListShifts())
                await asyncio.sleep(1)

        region = Region(tmp_path, 0.01)
        return await asyncio.gather(*map(poll_site, range(site_count)), return_exceptions=True)

    assert run_in_simulated_time(poll_listings()) == [None] * site_count
