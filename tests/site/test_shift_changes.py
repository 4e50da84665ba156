"""The gateways' reports of shifts that another program has changed."""

import asyncio
import contextlib
import functools
import operator
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, ShiftRequest
from cerise.client.channel import RegionChannel
from cerise.config.alliance import Role
from cerise.errors import InputError, UnavailableError
from cerise.gateway.watchers import ShiftWatchers
from cerise.protocol.shift_changes import ChangePosition, Subscription
from cerise.protocol.wire import ShiftChange, SiteFrame
from cerise.site.bookings import create_marked_id
from tests.site.test_bookings import convert_time, harness
from tests.site.test_confirmation import create_flexible_job, end_shift_without_push
from tests.support.clusters import format_topology, issue_test_token, run_cerise, run_cluster
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["harness"]

WATCHING = ShiftChange.IS_WATCHING
GAP = ShiftChange.HAS_GAP | WATCHING


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = format_topology(gateway_count=2)
    with run_cluster(tmp_path_factory.mktemp("changes"), topology) as running_cluster:
        yield running_cluster


def create_request(harness, **fields):
    window = {"start": convert_time(harness.start), "end": convert_time(harness.start + 600)}
    return ShiftRequest(source="north", destination="central", power_kw=900, **window, **fields)


def create_client(harness, gateway_index, token=None, **options):
    """Return a client that knows only one gateway of north."""
    alliance = harness.cluster.alliance
    other = alliance.list_nodes(Role.GATEWAY, 0)[1 - gateway_index]
    alliance = replace(alliance, nodes=tuple(each for each in alliance.nodes if each != other))
    return AsyncClient(alliance, token or harness.token, timeout_seconds=30, **options)


@contextlib.asynccontextmanager
async def watch_shifts(harness, token=None):
    """Yield a function that returns the changes since its last call, once they include one."""

    async def take_changes(expected):
        await wait_until_true(lambda: any(expected in each for each in changes))
        result = functools.reduce(operator.or_, changes) & ~ShiftChange.IS_WATCHING
        changes.clear()
        return result

    changes = []
    options = {"on_revocation": lambda _: None, "on_shift_change": changes.append}
    async with create_client(harness, 0, token, **options):
        assert await take_changes(ShiftChange.IS_WATCHING) == ShiftChange.HAS_GAP
        yield take_changes


@run_in_loop
async def test_changes_through_another_gateway_reach_only_their_site(harness):
    ended, changed = ShiftChange.MARKED_ENDED, ShiftChange.UNMARKED_CHANGED
    other_token = issue_test_token(harness.cluster, site_index=999)
    async with (
        watch_shifts(harness) as take_changes,
        watch_shifts(harness, other_token) as take_other_changes,
        create_client(harness, 1) as client,
        create_client(harness, 1, other_token) as other_client,
    ):
        unmarked = await client.request_shift(create_request(harness))
        assert await take_changes(changed) == changed

        await client.get_shift(unmarked.id, "north")
        marked = await client.request_shift(create_request(harness, id=create_marked_id()))
        await client.cancel_shift(marked.id, "north")
        assert await take_changes(ended) == ended

        await client.cancel_shift(unmarked.id, "north")
        assert changed in await take_changes(changed)

        await other_client.cancel_shift(create_marked_id(), "north")
        assert await take_other_changes(ended) == ended


@run_in_loop
async def test_decision_counts_a_shift_that_was_booked_after_the_listing(harness, monkeypatch):
    # Only the decision's own listing can find it.
    monkeypatch.setattr(
        "cerise.site.daemon.SiteDaemon._list_changed_shifts", lambda _: asyncio.Event().wait()
    )
    async with harness.run_daemon(jobs=[create_flexible_job(harness)]):
        site = harness.daemon.site
        harness.set_time(-40)
        await asyncio.sleep(0.2)
        await wait_for_watch(site)
        await harness.request_unmarked_shift(1500)
        await wait_until_true(lambda: site.watch.has_other_shifts_changed)
        harness.set_time(-14)
        await wait_until_true(lambda: site.decided_until > harness.start)

        assert site.get_setpoints()[-1].home_kw == pytest.approx(1500, abs=1)


async def wait_for_watch(site):
    """Return once a gateway watches the site's shifts, and every gap is settled."""
    channel = site._requester.client._get_channel(0)
    await wait_until_true(
        lambda: channel.is_watching and all(link.is_watching for link in channel._pool.links)
    )
    await site.poll_running_shifts()
    await site.reconcile_shifts()


@pytest.fixture
def unpolled_harness(harness, monkeypatch):
    """Its daemon finds a change only through a report."""
    for name in ("_maintain_shifts", "_poll_shifts"):
        monkeypatch.setattr(
            f"cerise.site.daemon.SiteDaemon.{name}", lambda _: asyncio.Event().wait()
        )
    return harness


@run_in_loop
async def test_running_load_follows_reported_changes(unpolled_harness):
    harness = unpolled_harness
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        await wait_for_watch(harness.daemon.site)

        await harness.request_unmarked_shift(1500)

        await harness.wait_for_load(100, 1500, 500)


@run_in_loop
async def test_cancellation_is_reported_and_needs_no_poll(unpolled_harness, monkeypatch):
    harness = unpolled_harness
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site = harness.daemon.site
        await wait_for_watch(site)
        client = site._requester.client
        monkeypatch.setattr(client, "get_shift", mock.AsyncMock(wraps=client.get_shift))
        await site.poll_running_shifts()
        client.get_shift.assert_not_awaited()

        await end_shift_without_push(harness)

        await harness.wait_for_load(100, 2000, 0)


@run_in_loop
async def test_change_during_a_gap_is_listed(unpolled_harness, monkeypatch):
    harness = unpolled_harness
    monkeypatch.setattr("cerise.site.shift_watch._MAX_GAP_DELAY_SECONDS", 0.1)
    async with harness.run_daemon():
        await harness.start_remote_load(600)
        site = harness.daemon.site
        await wait_for_watch(site)
        record_change = site.watch.record_change
        monkeypatch.setattr(site.watch, "record_change", mock.Mock())
        await harness.request_unmarked_shift(1500)
        await wait_until_true(lambda: site.watch.record_change.called)

        record_change(ShiftChange.HAS_GAP | ShiftChange.IS_WATCHING)

        await harness.wait_for_load(100, 1500, 500)


@run_in_loop
async def test_slow_listing_causes_no_gap(harness):
    """A gap makes a daemon list again at once, so an overload of listings would never end."""
    changes, handle_frame = [], RegionChannel.handle_frame

    def drop_results(channel, link, kind, payload):
        if kind != SiteFrame.RESULT:
            handle_frame(channel, link, kind, payload)

    options = {"on_revocation": lambda _: None, "on_shift_change": changes.append}
    async with create_client(harness, 0, **options) as client:
        await wait_until_true(lambda: client.is_watching("north"))
        changes.clear()
        with (
            mock.patch.object(client, "timeout_seconds", 0.5),
            mock.patch.object(client._get_channel(0)._session, "attempt_seconds", 0.5),
            mock.patch.object(RegionChannel, "handle_frame", drop_results),
            pytest.raises(UnavailableError),
        ):
            await client.list_shifts("north")
        await wait_until_true(lambda: client.is_watching("north"))

    assert not any(ShiftChange.HAS_GAP in each for each in changes)


@run_in_loop
async def test_gateway_does_not_watch_through_a_leader_that_refuses_the_subscription(monkeypatch):
    monkeypatch.setattr("cerise.gateway.watchers._SUBSCRIPTION_TIMEOUT_SECONDS", 0.01)
    watchers, changes = ShiftWatchers(), []
    watchers.set_leader(leader := mock.AsyncMock(**{"call.return_value": b""}))
    await asyncio.sleep(0.01)
    leader.call.assert_not_awaited()
    watchers.add_watcher(7, changes.append)
    await wait_until_true(lambda: changes)

    leader.call.side_effect = InputError("call method=53 has no handler on this node")
    watchers.set_leader(leader)

    await wait_until_true(lambda: leader.call.await_count > 3)
    assert changes == [GAP, 0]
    watchers.set_leader(None)


@pytest.mark.parametrize(
    ("missed_changes", "expected"),
    [
        (None, [GAP, GAP, GAP]),
        (b"", [WATCHING, WATCHING, GAP]),
        (b"\1\0\0\0\x08", [WATCHING, WATCHING | ShiftChange.UNMARKED_CHANGED, GAP]),
    ],
)
@run_in_loop
async def test_new_leader_is_a_gap_only_if_it_lacks_the_missed_changes(missed_changes, expected):
    def create_leader(term, missed_changes):
        reply = msgspec.msgpack.encode(Subscription(ChangePosition(0, term, 9), missed_changes))
        return mock.AsyncMock(**{"call.return_value": reply})

    watchers, changes = ShiftWatchers(), [[], [], []]
    for site_key in (0, 1):
        watchers.add_watcher(site_key, changes[site_key].append)
    watchers.set_leader(create_leader(1, None))
    await wait_until_true(lambda: changes[1] == [GAP])
    watchers.set_leader(None)
    watchers.add_watcher(2, changes[2].append)
    await wait_until_true(lambda: changes[1] == [GAP, 0])

    watchers.set_leader(leader := create_leader(2, missed_changes))

    await wait_until_true(lambda: changes[2])
    assert [each[-1] for each in changes] == expected
    assert msgspec.msgpack.decode(leader.call.await_args_list[0].args[1]) == [0, 1, 9]
    watchers.set_leader(None)


@pytest.mark.parametrize(("options", "expected_kw"), [((), [1, 900]), (("--load-stopped",), [1])])
@run_in_loop
async def test_replaced_shift_of_a_stopped_daemon_is_acknowledged(harness, options, expected_kw):
    async with create_client(harness, 0) as client:
        shift = await client.request_shift(create_request(harness, id=create_marked_id()))
    arguments = ["shift", "request", "--cluster", harness.cluster.path, "--token", harness.token]
    arguments += ["--from", "north", "--to", "central", "--power", "1kW", "--duration", "10m"]
    arguments += ["--start", shift.start.isoformat(), *options]
    if options:
        assert "--replaces" in run_cerise(*arguments, exit_code=2).stderr

    result = run_cerise(*arguments, "--replaces", shift.id)

    assert [power_kw for power_kw, _, _ in await harness.list_bookings()] == expected_kw
    assert ("holds capacity" in result.stderr) == (not options)


@run_in_loop
async def test_change_that_a_gateway_misses_in_a_leader_change_is_reported_without_a_gap(harness):
    cluster, gateway_name = harness.cluster, "north-gateway-0"
    async with watch_shifts(harness) as take_changes, create_client(harness, 1) as client:
        leader_name = cluster.wait_for_leader(0)
        cluster.pause_node(gateway_name)
        try:
            cluster.kill_node(leader_name)
            assert (await client.request_shift(create_request(harness))).status == "accepted"
        finally:
            cluster.resume_node(gateway_name)

        assert await take_changes(ShiftChange.UNMARKED_CHANGED) == ShiftChange.UNMARKED_CHANGED
        marked = await client.request_shift(create_request(harness, id=create_marked_id()))
        await client.cancel_shift(marked.id, "north")
        assert ShiftChange.HAS_GAP not in await take_changes(ShiftChange.MARKED_ENDED)
    cluster.start_node(leader_name)
