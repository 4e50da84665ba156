"""The time that a daemon books and holds, on a running cluster with an adjustable clock."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.site.test_bookings import harness
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["harness"]


@run_in_loop
async def test_long_job_is_booked_one_hour_ahead(harness):
    async with harness.run_daemon():
        await harness.post_jobs(harness.create_job(0, 6 * 3600))
        await harness.wait_for_bookings((2000, 0, 3600))

        harness.set_time(-14)
        await harness.wait_for_load(0, 0, 2000)

        harness.set_time(286)

        await harness.wait_for_bookings((2000, 0, 3600), (2000, 3600, 4200))


@pytest.mark.parametrize(
    ("windows", "expected"),
    [
        ([(3000, 3600)], [(2000, 3000, 3600)]),
        ([(10, 500), (1900, 2400)], [(2000, 0, 600), (2000, 1800, 2400)]),
    ],
)
@run_in_loop
async def test_hourly_site_books_only_the_five_minutes_with_load(harness, windows, expected):
    async with harness.run_daemon(interval_minutes=60):
        await harness.post_jobs(*(harness.create_job(*each) for each in windows))
        await harness.wait_for_bookings(*expected)

        harness.set_time(-14)

        for start, _ in windows:
            await harness.wait_for_load(start, 0, 2000)
        await harness.daemon.site.start_synchronization()
        assert await harness.list_bookings() == expected


@run_in_loop
async def test_hourly_site_books_no_more_than_its_varying_load(harness):
    jobs = [harness.create_job(0, 600, 1900), replace(harness.create_job(0, 3600, 100), name="low")]
    async with harness.run_daemon(interval_minutes=60, jobs=jobs):
        await harness.daemon.site.start_synchronization()
        bookings = await harness.list_bookings()

    booked_kwh = sum(power_kw * (end - start) / 3600 for power_kw, start, end in bookings)
    assert booked_kwh == pytest.approx(sum(each.energy_kwh for each in jobs), rel=0.02)


@run_in_loop
async def test_setpoint_continues_under_the_next_shift(harness):
    jobs = [harness.create_job(0, 450, 1900), replace(harness.create_job(0, 3600, 100), name="low")]
    async with harness.run_daemon(interval_minutes=60, jobs=jobs):
        await harness.wait_for_bookings((100, 600, 3600), (2000, 0, 600))

        harness.set_time(-14)

        for start, remote_kw in ((0, 2000), (450, 100), (600, 100)):
            await harness.wait_for_load(start, 0, remote_kw)
        await harness.daemon.site.start_synchronization()
        assert await harness.list_bookings() == [(100, 600, 3600), (2000, 0, 600)]


@run_in_loop
async def test_decided_hour_gives_up_idle_steps_once_the_equipment_has_left_them(harness):
    low = replace(harness.create_job(0, 3600, 100), name="low")
    async with harness.run_daemon(interval_minutes=60):
        await harness.post_jobs(harness.create_job(0, 3600, 1900), low)
        await harness.wait_for_bookings((2000, 0, 3600))
        harness.set_time(-14)
        await harness.wait_for_load(0, 0, 2000)
        site = harness.daemon.site
        await site.start_synchronization()

        harness.failure_path.touch()
        await harness.post_jobs(harness.create_job(0, 900, 1900))
        await wait_until_true(lambda: site.is_equipment_failing)
        assert (2000, 0, 3600) in await harness.list_bookings()
        harness.failure_path.unlink()

        await harness.wait_for_bookings((100, 900, 3600), (2000, 0, 900))
        await harness.wait_for_load(900, 0, 100)


@run_in_loop
async def test_failing_site_acknowledges_a_revoked_shift_that_no_setpoint_has_used(harness):
    async with harness.run_daemon():
        site = harness.daemon.site
        await harness.post_jobs(harness.create_job(1200, 1800))
        await harness.wait_for_bookings((2000, 1200, 1800))
        await site.start_synchronization()
        harness.failure_path.touch()
        local_job = replace(harness.create_job(-280, 0, 100), name="local", regions=())
        harness.daemon.replace_posted_jobs({"local"}, [local_job])
        await wait_until_true(lambda: site.is_equipment_failing)

        await asyncio.wait_for(harness.curtail_line(), 60)

        await harness.wait_for_bookings()
        assert site.is_equipment_failing
