"""A daemon with `sinks` in its settings, on a running cluster."""

import asyncio

import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, SinkOffer
from cerise.errors import InputError
from cerise.identity.principal import TokenRole
from cerise.site.settings import SiteSettings
from tests.site.test_bookings import convert_time, harness
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop

__all__ = ["harness"]


@run_in_loop
async def test_site_with_sinks_books_only_their_cheap_offers(harness):
    async def offer_sink(start, end, power_kw, **fields):
        window = {
            "start": convert_time(harness.start + start),
            "end": convert_time(harness.start + end),
        }
        token = issue_test_token(harness.cluster, TokenRole.CONTROL)
        offer = SinkOffer(power_kw=power_kw, **window, **fields)
        async with AsyncClient(harness.cluster.alliance, token, timeout_seconds=30) as client:
            while (await client.change_sink("hall", "south", offer)).status == "pending":
                await asyncio.sleep(0.05)

    # The home price is 300. Central has a price of 20, but no sink.
    await offer_sink(0, 900, 1500, price=100)
    await offer_sink(900, 1200, 1500, price=400)
    async with harness.run_daemon(sinks={"south": "Hall", "central": "missing"}):
        await harness.post_jobs(harness.create_job(0, 1500))
        await harness.wait_for_bookings((1500, 0, 900))
        await harness.post_jobs(harness.create_job(0, 600, 1000))
        await harness.wait_for_bookings((1000, 0, 600))
        (shift,) = await harness.list_shifts()
        assert (shift.destination, shift.sink) == ("south", "hall")

        harness.set_time(-14)
        await harness.wait_for_load(0, 0, 1000)
        await offer_sink(0, 1200, 0, curtail=True)
        assert harness.read_load_kw(0) == (1000, 0)


@run_in_loop
async def test_shift_outside_new_sinks_carries_no_load_and_is_cancelled(harness):
    async with harness.run_daemon():
        await harness.start_remote_load(900)
    directory = harness.daemon.directory
    directory.save_site_settings(replace(directory.load_site_settings(), sinks={"south": "other"}))

    async with harness.run_daemon():
        await harness.wait_for_load(30, 2000, 0)
        await harness.wait_for_bookings()


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"sinks": {"south": "hall"}}, "movable_kw"),
        ({"sinks": {"south": "a b"}, "movable_kw": 1}, "a b"),
    ],
)
def test_invalid_sinks_are_refused(fields, message):
    with pytest.raises(InputError, match=message):
        SiteSettings(kind="data_center", power_cap_kw=1, **fields)


@run_in_loop
async def test_sink_in_the_home_region_is_refused(harness):
    with pytest.raises(InputError, match="use any of central, south"):
        async with harness.run_daemon(sinks={"north": "hall"}):
            pass
