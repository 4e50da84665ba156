"""The rules by which gateways and replicas get their leases, and commands wait for them."""

import asyncio
import contextlib
import math
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.cluster import revoking
from cerise.cluster.membership import revise_manifest
from cerise.cluster.publishing import Publication
from cerise.config.alliance import RegionRecovery, Revocation
from cerise.config.layout import ClusterDirectory
from cerise.errors import UnavailableError
from cerise.runtime import context as context_module
from cerise.runtime import lease
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import Update
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import run_in_loop

GATEWAY, STANDBY = "north-gateway-0", "north-replica-standby"
NORTH, CENTRAL, SOUTH = (
    [f"{region}-replica-{index}" for index in range(3)] for region in ("north", "central", "south")
)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=1000.0)
    for module in (lease, context_module):
        monkeypatch.setattr(module, "get_boot_seconds", lambda: clock.seconds)
    monkeypatch.setattr(lease, "_RETRY_SECONDS", 0)
    return clock


class Peers:
    """Those in `has_lease_by_name` reply, those in `silent_names` hang, and the others refuse."""

    def __init__(self):
        self.has_lease_by_name, self.silent_names, self.pulled_names = {}, set(), []

    async def pull(self, node):
        self.pulled_names.append(node.name)
        while node.name in self.silent_names:
            await asyncio.sleep(0)
        if node.name not in self.has_lease_by_name:
            raise UnavailableError("refused")
        return Update(None, (), 0.0, has_lease=self.has_lease_by_name[node.name])


async def run_pending_steps():
    for _ in range(20):
        await asyncio.sleep(0)


@contextlib.asynccontextmanager
async def keep_lease(cluster, name):
    context, peers = NodeContext(cluster.get_node_directory(name)), Peers()
    task = asyncio.create_task(lease.create_lease(context, peers.pull).run())
    try:
        yield context, peers
        assert not task.done()
    finally:
        task.cancel()


@run_in_loop
async def test_gateway_needs_most_replicas_and_only_those_that_have_caught_up(
    stopped_cluster, clock
):
    async with keep_lease(stopped_cluster, GATEWAY) as (context, peers):
        peers.silent_names = {NORTH[0]}
        peers.has_lease_by_name = {NORTH[1]: True, NORTH[2]: False}
        await run_pending_steps()
        assert not context.has_lease

        peers.has_lease_by_name[NORTH[2]] = True
        for _ in range(9):
            await run_pending_steps()
            assert context.has_lease
            clock.seconds += 5
        assert peers.pulled_names.count(NORTH[1]) == 5

        del peers.has_lease_by_name[NORTH[2]]
        clock.seconds += 24.9
        await run_pending_steps()
        assert context.has_lease
        clock.seconds += 0.2
        assert not context.has_lease


@run_in_loop
async def test_most_replicas_of_the_standby_region_renew_a_lease_too(tmp_path, clock):
    cluster = create_cluster(tmp_path, format_topology(standby_region="south"))
    async with keep_lease(cluster, GATEWAY) as (context, peers):
        names = NORTH[0], STANDBY, SOUTH[0], *CENTRAL
        peers.has_lease_by_name = dict.fromkeys(names, True)
        await run_pending_steps()
        assert not context.has_lease

        peers.has_lease_by_name[SOUTH[1]] = True
        await run_pending_steps()
        assert context.has_lease


@run_in_loop
async def test_lease_counts_from_the_start_of_a_delayed_pull(stopped_cluster, clock):
    async with keep_lease(stopped_cluster, GATEWAY) as (context, peers):
        peers.silent_names, peers.has_lease_by_name = set(NORTH), dict.fromkeys(NORTH, True)
        await run_pending_steps()
        clock.seconds += 9
        peers.silent_names = set()
        await run_pending_steps()

        assert context.lease_expiry_seconds == 1000 + lease.LEASE_SECONDS


@pytest.mark.parametrize(
    ("has_lease_by_name", "is_caught_up"),
    [
        ({GATEWAY: True}, True),
        ({NORTH[1]: True, NORTH[2]: True}, True),
        ({SOUTH[0]: False, SOUTH[2]: False}, True),
        ({GATEWAY: False, NORTH[1]: True, NORTH[2]: False}, False),
        ({NORTH[0]: True, NORTH[1]: True, CENTRAL[0]: True, SOUTH[0]: True}, False),
    ],
)
@run_in_loop
async def test_replica_catches_up_from_nodes_that_include_a_holder(
    stopped_cluster, clock, has_lease_by_name, is_caught_up
):
    async with keep_lease(stopped_cluster, NORTH[0]) as (context, peers):
        peers.has_lease_by_name = has_lease_by_name
        await run_pending_steps()
        clock.seconds += 3600

        assert context.has_lease == is_caught_up


def promote_standby(alliance):
    return replace(alliance, recoveries=(RegionRecovery(0, 1, is_promotion=True),))


@run_in_loop
async def test_member_of_a_promoted_standby_catches_up_after_the_handback(stopped_cluster, clock):
    async with keep_lease(stopped_cluster, NORTH[0]) as (context, peers):
        peers.has_lease_by_name = dict.fromkeys(SOUTH, True)
        await run_pending_steps()
        assert context.has_lease

        context.adopt_alliance(promote_standby(context.alliance))
        await run_pending_steps()
        assert not context.has_lease

        peers.has_lease_by_name = {SOUTH[0]: True}
        context.is_disk_established = lambda: True
        await run_pending_steps()
        assert not context.has_lease

        peers.has_lease_by_name[SOUTH[1]] = True
        await run_pending_steps()
        assert context.has_lease


def confirm_without_gateway(cluster, get_start_id, lost_names=NORTH[2:], handback_seconds=0):
    """Return the seconds for which the command waits while north's gateway is silent."""
    entry, clock = Revocation(0, "id", 0, b""), SimpleNamespace(seconds=0.0)

    def fetch_updates(alliance, *_):
        return {
            node.name: Update(
                None,
                (entry,),
                0.0,
                start_id=get_start_id(node.name, clock.seconds),
                is_sole_voter=node.name == STANDBY and clock.seconds < handback_seconds,
            )
            for node in alliance.nodes
            if node.name not in (GATEWAY, *lost_names)
        }

    def advance_clock(seconds):
        clock.seconds += seconds

    publication = Publication(1, [node.name for node in cluster.alliance.nodes], {}, [], True)
    fake_time = SimpleNamespace(monotonic=lambda: clock.seconds, sleep=advance_clock)
    with mock.patch.multiple(revoking, fetch_updates=fetch_updates, time=fake_time):
        revoking.confirm_revocation(cluster.path, entry, publication, print)
    return clock.seconds


def test_command_waits_for_a_lease_only_after_the_activation(stopped_cluster, tmp_path):
    assert confirm_without_gateway(stopped_cluster, lambda *_: 1) > lease.LEASE_SECONDS
    assert confirm_without_gateway(create_cluster(tmp_path, active_version=5), lambda *_: 1) == 0


def test_replica_that_restarts_during_the_wait_does_not_count(stopped_cluster):
    def restart_replica(restarted_name):
        return lambda name, seconds: 2 if name == restarted_name and seconds > 0 else 1

    confirm_without_gateway(stopped_cluster, restart_replica(SOUTH[0]))
    with pytest.raises(UnavailableError, match="NOT confirmed in north,"):
        confirm_without_gateway(stopped_cluster, restart_replica(NORTH[0]))


def test_standby_region_must_keep_the_revocation_during_the_wait_too(tmp_path):
    cluster = create_cluster(tmp_path, format_topology(standby_region="south"))
    with pytest.raises(UnavailableError, match="NOT confirmed in south,"):
        confirm_without_gateway(cluster, lambda name, seconds: name in SOUTH[:2] and seconds > 0)


def test_promoted_standby_replaces_the_majority_only_while_it_serves_alone(tmp_path):
    cluster = create_cluster(tmp_path, format_topology(standby_region="south"))

    def confirm(handback_seconds):
        return confirm_without_gateway(cluster, lambda *_: 1, NORTH, handback_seconds)

    # A later recovery has replaced the group of a standby that the manifest does not promote.
    with pytest.raises(UnavailableError, match="NOT confirmed in north,"):
        confirm(math.inf)
    revise_manifest(ClusterDirectory(tmp_path), lambda _, alliance: promote_standby(alliance))

    assert confirm(math.inf) > lease.LEASE_SECONDS
    for handback_seconds in (0, 10):
        with pytest.raises(UnavailableError, match="NOT confirmed in north,"):
            confirm(handback_seconds)
