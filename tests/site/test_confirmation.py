"""Load runs only under confirmed shifts, and holds its shift until it has stopped."""

import asyncio
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, Shift
from cerise.errors import UnavailableError
from cerise.site.setpoints import Equipment, RemoteLoad, Setpoint
from cerise.site.state import Booking, Commitment
from tests.site.test_bookings import convert_time, harness
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["harness"]


def create_flexible_job(harness):
    """It runs from 0 to 600, and has the spare time to be decided only 15 s ahead."""
    return replace(harness.create_job(0, 600), deadline=convert_time(harness.start + 1800))


async def end_shift_without_push(harness):
    """Like a revocation that the operator acknowledges, a cancellation is never pushed."""
    (shift,) = await harness.list_shifts()
    async with AsyncClient(harness.cluster.alliance, harness.token, timeout_seconds=30) as client:
        await client.cancel_shift(shift.id, "north")


def disconnect_client(patch, client):
    async def list_shifts(_source):
        raise UnavailableError("no gateway is reachable")

    async def get_shift(shift_id, source):
        return Shift(shift_id, "unknown", source=source)

    patch.setattr(client, "list_shifts", list_shifts)
    patch.setattr(client, "get_shift", get_shift)
    patch.setattr(client, "is_connected", lambda _: False)


@pytest.mark.parametrize("is_disconnected", [False, True])
@run_in_loop
async def test_no_load_starts_under_an_unconfirmed_shift(harness, monkeypatch, is_disconnected):
    async with harness.run_daemon(jobs=[create_flexible_job(harness)]):
        site = harness.daemon.site
        harness.set_time(-40)
        await asyncio.sleep(0.2)
        await site.reconcile_shifts()
        await end_shift_without_push(harness)
        if is_disconnected:
            disconnect_client(monkeypatch, site._requester.client)
        ((ended_id, booking),) = site._state.bookings.items()
        assert booking.start == site.decided_until == harness.start

        harness.set_time(-14)
        await wait_until_true(lambda: site.decided_until > harness.start)

        assert ended_id not in [each.shift_id for each in site.get_setpoints()[-1].remote_loads]


@run_in_loop
async def test_reconnected_daemon_lists_its_shifts(harness, monkeypatch):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        await asyncio.sleep(0.2)
        with monkeypatch.context() as patch:
            disconnect_client(patch, harness.daemon.site._requester.client)
            await end_shift_without_push(harness)
            await asyncio.sleep(0.2)

        await asyncio.wait_for(harness.wait_for_load(100, 2000, 0), 8)


@run_in_loop
async def test_revoked_replacement_stops_the_load_before_its_response_arrives(harness, monkeypatch):
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site, loads_kw = harness.daemon.site, []
        request_shifts = site._requester.client.request_shifts

        async def revoke_before_response(requests):
            responses = await request_shifts(requests)
            if requests[0].replaces:
                await site._handle_revocation(Shift(requests[0].id, "revoked", source="north"))
                loads_kw.append(harness.read_load_kw(100))
            return responses

        monkeypatch.setattr(site._requester.client, "request_shifts", revoke_before_response)
        await harness.post_jobs(harness.create_job(0, 600, 500))
        await wait_until_true(lambda: loads_kw)

        assert loads_kw[0] == (500, 0)


@run_in_loop
async def test_replacement_during_a_call_inherits_its_load():
    commitments, may_run = [Commitment(0, 300, 10, {})], []

    def create_setpoint(each):
        loads = [RemoteLoad("old", "south", 10)] if each.power_kw else []
        return Setpoint(convert_time(each.start), convert_time(each.end), 0, loads, {})

    async def apply_setpoints(setpoints):
        if setpoints[0].remote_loads:
            equipment.record_replacement("old", "new")
            commitments[0] = Commitment(0, 300, 0, {})
        else:
            may_run.append(equipment.may_run_shift("new", Booking("south", 0, 300, 10), 100))

    equipment = Equipment(
        apply_setpoints,
        lambda: [(each, create_setpoint(each)) for each in commitments],
        lambda _: None,
        lambda _: None,
        lambda: None,
        0,
    )
    await equipment.publish_setpoints()

    assert may_run == [True]


@pytest.mark.parametrize(
    ("reduced_name", "expected"),
    [
        ("job", [(100, 0, 2700), (1900, 2700, 3000), (100, 2700, 3000)]),
        ("second", [(2000, 0, 2700), (100, 2700, 3000)]),
    ],
)
@run_in_loop
async def test_partly_used_shift_follows_the_load(harness, reduced_name, expected):
    def create_jobs(reduced_name):
        return [
            replace(harness.create_job(*window, 100 if name == reduced_name else 2000), name=name)
            for name, window in (("job", (0, 2700)), ("second", (2700, 3000)))
        ]

    def sum_by_interval(bookings):
        return [
            sum(power_kw for power_kw, start, end in bookings if start <= seconds < end)
            for seconds in range(0, 3300, 300)
        ]

    async with harness.run_daemon(jobs=create_jobs(None)):
        await harness.daemon.site.start_synchronization()
        assert await harness.list_bookings() == [(2000, 0, 3000)]

        harness.daemon.replace_posted_jobs({"job", "second"}, create_jobs(reduced_name))

        deadline = time.monotonic() + 15
        while sum_by_interval(actual := await harness.list_bookings()) != sum_by_interval(expected):
            assert time.monotonic() < deadline, actual
            await asyncio.sleep(0.05)


@run_in_loop
async def test_disconnected_daemon_withdraws_remote_load_that_has_not_started(harness, monkeypatch):
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)]):
        harness.set_time(-14)
        await harness.wait_for_load(0, 0, 2000)
        await asyncio.sleep(0.2)

        disconnect_client(monkeypatch, harness.daemon.site._requester.client)

        await asyncio.wait_for(harness.wait_for_load(0, 2000, 0), 8)


@run_in_loop
async def test_disconnected_daemon_withdraws_remote_load_that_was_not_applied(harness, monkeypatch):
    async with harness.run_daemon():
        await harness.daemon.site.start_synchronization()
        harness.failure_path.touch()
        harness.set_time(20)
        await wait_until_true(lambda: harness.daemon.site.decided_until > harness.start)
        job = replace(harness.create_job(0, 600), energy_kwh=2000 * 560 / 3600)
        await harness.post_jobs(job)
        await wait_until_true(lambda: (harness.read_load_kw(100) or (0, 0))[1])
        await asyncio.sleep(0.2)

        disconnect_client(monkeypatch, harness.daemon.site._requester.client)

        await asyncio.wait_for(wait_until_true(lambda: not harness.read_load_kw(100)[1]), 5)


@run_in_loop
async def test_revocation_is_acknowledged_while_the_setpoints_keep_changing(harness, monkeypatch):
    async def change_setpoints(setpoints):
        await asyncio.sleep(0.05)
        applied.append(setpoints)
        *earlier, last = site._state.commitments
        site._state.commitments = [*earlier, replace(last, power_kw=last.power_kw - 1)]

    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site, applied = harness.daemon.site, []
        (shift,) = await harness.list_shifts()
        monkeypatch.setattr(site._equipment, "_apply_setpoints", change_setpoints)
        await change_setpoints([])
        site.start_synchronization()
        await asyncio.sleep(0.01)

        await asyncio.wait_for(site._handle_revocation(shift), 5)

        assert shift.id not in [load.shift_id for each in applied[-1] for load in each.remote_loads]


@run_in_loop
async def test_early_decision_is_confirmed_again_before_its_start(harness):
    async with harness.run_daemon(jobs=[harness.create_job(0, 600)]):
        site = harness.daemon.site
        harness.set_time(-40)
        await harness.wait_for_load(0, 0, 2000)
        await asyncio.sleep(0.2)
        await site.reconcile_shifts()
        await site.start_synchronization()
        await end_shift_without_push(harness)

        harness.set_time(-14)

        await asyncio.wait_for(harness.wait_for_load(0, 2000, 0), 8)


@pytest.mark.parametrize("is_unreachable", [False, True])
@run_in_loop
async def test_retry_starts_no_load_under_an_ended_shift(harness, monkeypatch, is_unreachable):
    async def apply_setpoints(setpoints):
        if is_failing:
            raise OSError("the equipment does not answer")
        applied.append(setpoints)

    async with harness.run_daemon(jobs=[harness.create_job(0, 600)]):
        site, applied, is_failing = harness.daemon.site, [], True
        await site.start_synchronization()
        monkeypatch.setattr(site._equipment, "_apply_setpoints", apply_setpoints)
        harness.set_time(-14)
        await wait_until_true(lambda: site.is_equipment_failing)
        await asyncio.sleep(0.2)
        await site.reconcile_shifts()
        assert site.get_setpoints()[-1].remote_loads
        await end_shift_without_push(harness)
        if is_unreachable:
            # The connection has not timed out yet.
            disconnect_client(monkeypatch, site._requester.client)
            monkeypatch.setattr(site._requester.client, "is_connected", lambda _: True)
        # A lookup that preceded the cancellation is followed by one more call.
        await asyncio.sleep(0.3)

        is_failing = False
        await wait_until_true(lambda: applied)

        assert not any(each.remote_loads for each in applied[0])


@run_in_loop
async def test_new_site_whose_equipment_never_succeeds_releases_its_shifts(harness):
    harness.failure_path.touch()
    async with harness.run_daemon(jobs=[harness.create_job(600, 3600)]):
        await wait_until_true(lambda: harness.daemon.site.is_equipment_failing)
        await harness.post_jobs(harness.create_job(600, 1800))
        assert await harness.list_bookings()

        harness.set_time(-200)

        await harness.wait_for_bookings()


@run_in_loop
async def test_failed_listing_is_repeated_before_the_next_decision(harness, monkeypatch):
    """The decision's own listing would fail, because every site decides in the same second."""

    async def list_shifts_unless_overloaded(client, source):
        if is_overloaded:
            raise UnavailableError("overloaded")
        listing = await list_shifts(client, source)
        listing_event.set()
        return listing

    list_shifts, listing_event, is_overloaded = AsyncClient.list_shifts, asyncio.Event(), True
    monkeypatch.setattr(AsyncClient, "list_shifts", list_shifts_unless_overloaded)
    # The periodic listing is 220 s away.
    monkeypatch.setattr("cerise.site.daemon.random", mock.Mock(uniform=max))
    monkeypatch.setattr("cerise.site.daemon._LISTING_RETRY_SECONDS", 0.1)
    monkeypatch.setattr("cerise.site.shift_watch._RETRY_DELAYS_SECONDS", (0.05, 0.3))
    async with harness.run_daemon(jobs=[create_flexible_job(harness)]):
        site = harness.daemon.site
        assert not site.has_shifts
        is_overloaded = False
        await asyncio.wait_for(listing_event.wait(), 30)
        is_overloaded = True

        await site.decide_interval(harness.start)

        assert site.get_setpoints()[-1].remote_loads
