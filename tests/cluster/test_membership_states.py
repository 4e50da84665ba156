"""Streams, leases, revocations and plans work with only a quorum of each region, in every state.

North's standby stands in south, and south's in central. No process is started.
"""

import asyncio
import contextlib
import itertools
import math
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.cluster import recovery_plan, revoking
from cerise.cluster.publishing import Publication
from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Growth, GrowthPhase, Move, RegionRecovery, Revocation, Role
from cerise.config.raft import STANDBY_SLOT
from cerise.errors import UnavailableError
from cerise.reservations.node.log_copies import DiskReport, LogCopy
from cerise.runtime import lease
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import Update
from tests.identity.test_leases import run_pending_steps
from tests.reservations.peers.support import Endpoint
from tests.reservations.peers.test_sending import submit_requests
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH
from tests.support.clusters import create_cluster, format_topology
from tests.support.known_bugs import KnownBugError, check_required_behavior

# The running replicas of a region in each state. The last one leads.
QUORUM_SLOTS = {
    "plain": (1, 2),
    "learning": (1, 2),
    "joint": (1, 2, 4),
    "finished": (2, 3, 4),
    "moving": (1, 2),
    "promoted": (STANDBY_SLOT,),
}


@pytest.fixture(scope="module")
def five_replica_cluster(tmp_path_factory):
    topology = format_topology(standby_region="south")
    topology = topology.replace('name = "south"', 'name = "south"\nstandby_region = "central"')
    topology = topology.replace("gateway_count", "replica_count = 5\ngateway_count")
    return create_cluster(tmp_path_factory.mktemp("states") / "grid", topology)


def apply_state(alliance, region_index, state):
    """Return `alliance`, in which the region has five replicas, with that region in `state`."""
    if state in set(GrowthPhase):
        growth = Growth(region_index, 3, GrowthPhase(state))
        return replace(alliance, growths=(*alliance.growths, growth))
    replicas = alliance.list_nodes(Role.REPLICA, region_index)
    regions = list(alliance.topology.regions)
    regions[region_index] = replace(regions[region_index], replica_count=3)
    nodes = tuple(
        replace(node, key_fingerprint="") if state == "unjoined" and node in replicas else node
        for node in alliance.nodes
        if node not in replicas[3:]
    )
    topology = replace(alliance.topology, regions=tuple(regions))
    alliance = replace(alliance, topology=topology, nodes=nodes)
    if state == "moving":
        return replace(
            alliance, moves=(*alliance.moves, Move(replicas[0].name, "next", None, True))
        )
    if state == "promoted":
        recovery = RegionRecovery(region_index, 1, is_promotion=True)
        return replace(alliance, recoveries=(*alliance.recoveries, recovery))
    return alliance


def apply_states(cluster, north_state, south_state, central_state="plain"):
    """Return the manifest, and the running replicas of each region."""
    alliance, running = cluster.alliance, {}
    for index, state in {NORTH: north_state, CENTRAL: central_state, SOUTH: south_state}.items():
        alliance = apply_state(alliance, index, state)
        replicas = alliance.list_nodes(Role.REPLICA, index, includes_standby=True)
        running[index] = [node for node in replicas if node.index in QUORUM_SLOTS.get(state, ())]
    return alliance, running


def has_lease(cluster, name, alliance, running, is_sole_voter=True):
    """Return whether the node `name` gets its lease if only the `running` nodes answer."""

    async def pull_revocations(node):
        if node not in running:
            raise UnavailableError("connection refused")
        return Update(None, (), 0.0, has_lease=True, is_sole_voter=node.is_standby & is_sole_voter)

    async def run_lease():
        context = NodeContext(cluster.get_node_directory(name))
        context.alliance, context.is_disk_established = alliance, lambda: True
        task = asyncio.create_task(lease.create_lease(context, pull_revocations).run())
        await run_pending_steps()
        assert not task.done()
        await cancel_tasks([task])
        return context.has_lease

    with mock.patch.object(lease, "_RETRY_SECONDS", 0):
        return asyncio.run(run_lease())


@pytest.mark.parametrize("state", QUORUM_SLOTS)
def test_messages_for_a_silent_peer_reach_its_leader(five_replica_cluster, state):
    """Case `two_promoted_standbys_never_connect`."""
    grid = ScriptedGrid()
    alliance, _ = apply_states(five_replica_cluster, "plain", "plain", central_state=state)
    leader = Endpoint(grid.regions[NORTH].machine, alliance)
    submit_requests(grid)

    for now in (0.1, 1.0, 2.0):
        leader.run_tick(now)

    slots = {slot for slot, start, end in leader.take_ranges() if start < end}
    assert QUORUM_SLOTS[state][-1] in slots
    assert slots <= {*range(alliance.topology.regions[CENTRAL].replica_count), *QUORUM_SLOTS[state]}


@pytest.mark.parametrize("state", QUORUM_SLOTS)
def test_restarted_replica_gets_its_lease_from_one_other_region(five_replica_cluster, state):
    """Case `promoted_peer_grants_no_lease`."""
    alliance, running = apply_states(five_replica_cluster, state, "plain", "unjoined")
    arguments = five_replica_cluster, "south-replica-0", alliance

    assert has_lease(*arguments, running[NORTH])
    assert not has_lease(*arguments, running[NORTH][1:])
    assert has_lease(*arguments, running[NORTH], is_sole_voter=False) == (state != "promoted")


@pytest.mark.parametrize("states", [*itertools.product(QUORUM_SLOTS, repeat=2)], ids="-".join)
def test_gateway_gets_its_lease(five_replica_cluster, states):
    alliance, running = apply_states(five_replica_cluster, *states)
    name = alliance.list_site_gateways(NORTH)[-1].name
    nodes = [*itertools.chain(*running.values())]
    leaders = [quorum[-1] for quorum in running.values()]

    assert has_lease(five_replica_cluster, name, alliance, nodes)
    assert not has_lease(five_replica_cluster, name, alliance, leaders)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="standbys grant no gateway a lease")
def test_gateway_gets_its_lease_if_every_region_is_promoted(five_replica_cluster):
    alliance, running = apply_states(five_replica_cluster, "promoted", "promoted", "unjoined")
    name = alliance.list_site_gateways(NORTH)[-1].name

    is_leased = has_lease(five_replica_cluster, name, alliance, running[NORTH] + running[SOUTH])

    with check_required_behavior():
        assert is_leased


@pytest.mark.parametrize("has_quorum", [False, True])
@pytest.mark.parametrize("central_state", ["plain", "unjoined"])
@pytest.mark.parametrize("state", QUORUM_SLOTS)
def test_revocation_needs_a_quorum_of_each_joined_region(
    five_replica_cluster, monkeypatch, state, central_state, has_quorum
):
    alliance, running = apply_states(five_replica_cluster, state, "promoted", central_state)
    nodes = [*itertools.chain(*running.values())][not has_quorum :]
    names = [
        node.name for node in (*nodes, *alliance.list_nodes(Role.GATEWAY, includes_standby=True))
    ]
    entry = Revocation(0, "id", 0, b"")
    updates = dict.fromkeys(names, Update(None, (entry,), 0.0, is_sole_voter=True))
    monkeypatch.setattr(revoking, "load_alliance", lambda _path: alliance)
    monkeypatch.setattr(revoking, "fetch_updates", lambda *_: updates)
    failure = pytest.raises(UnavailableError, match="NOT confirmed in north, where")

    with contextlib.nullcontext() if has_quorum else failure:
        publication = Publication(1, names, {}, [], True)
        revoking.confirm_revocation(five_replica_cluster.path, entry, publication, print)


def plan_during_election(cluster, state, election_seconds, discard_log=False, **fields):
    """Return the step for north, whose running replicas have intact logs and as yet no leader."""
    alliance, running = apply_states(cluster, state, "plain")
    recovery = RegionRecovery(NORTH, 1, founder_id="founder")
    alliance, clock = replace(alliance, recoveries=(recovery,)), SimpleNamespace(seconds=0.0)
    copy = LogCopy("raft", epoch=1, log_index=100, time_ms=1000)
    status = {"epoch": 1, "term": 3, "disk_state": "established", "action": None}
    status |= {"needs_recovery": False, **fields}

    def fetch_statuses(_nodes):
        leader = running[NORTH][-1] if clock.seconds >= election_seconds else None
        return {node: {**status, "leader": node == leader} for node in running[NORTH]}

    def advance_clock(seconds):
        clock.seconds += seconds

    access = SimpleNamespace(
        alliance=alliance,
        fetch_statuses=fetch_statuses,
        get_stopped_directory=lambda _node: None,
        call_replica=lambda _node, _call, result_type: (
            DiskReport([copy], []) if result_type is DiskReport else copy
        ),
    )
    fake_time = SimpleNamespace(monotonic=lambda: clock.seconds, sleep=advance_clock)
    with mock.patch.object(recovery_plan, "time", fake_time, create=True):
        return recovery_plan.create_plan(access, NORTH, None, discard_log)


@pytest.mark.parametrize("discard_log", [False, True])
@pytest.mark.parametrize("state", [state for state in QUORUM_SLOTS if state != "promoted"])
def test_recovery_leaves_a_group_alone_between_two_leaders(
    five_replica_cluster, state, discard_log
):
    assert plan_during_election(five_replica_cluster, state, 3, discard_log).step == "none"


def test_recovery_knows_of_a_rollback_that_only_the_next_leader_reports(five_replica_cluster):
    fields = {"needs_recovery": True, "rejection_cause": "rolled_back"}

    plan = plan_during_election(five_replica_cluster, "plain", 3, **fields)

    assert (plan.step, plan.is_rolled_back) == ("recover", True)


@pytest.mark.parametrize(
    "fields", [{"epoch": 0}, {"disk_state": "unverified"}, {"action": "run `cerise node resume`"}]
)
def test_recovery_awaits_no_election_that_cannot_succeed(five_replica_cluster, fields):
    assert plan_during_election(five_replica_cluster, "plain", 0.05, **fields).step == "recover"


def test_only_an_option_replaces_an_intact_group_that_never_elects(five_replica_cluster):
    with pytest.raises(UnavailableError, match=r"intact logs.* --from or --discard-log"):
        plan_during_election(five_replica_cluster, "plain", math.inf)

    assert plan_during_election(five_replica_cluster, "plain", math.inf, True).step == "recover"
