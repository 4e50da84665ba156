"""`cerise member apply` with a higher `replica_count`."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cerise.cluster import growing, revoking
from cerise.cluster.membership import apply_topology, revise_manifest
from cerise.cluster.publishing import Publication
from cerise.cluster.region_access import RegionAccess
from cerise.config.alliance import GrowthPhase, Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import InputError
from cerise.gateway.key_prover import KeyProver
from cerise.identity.key_proofs import Endorsement
from cerise.runtime import lease
from tests.cluster.shifts import create_client, request_shift, request_shift_after_outage
from tests.cluster.test_moves import TOPOLOGY, begin_move
from tests.identity.test_key_proofs import endorse, verify
from tests.identity.test_leases import keep_lease, run_pending_steps
from tests.support.clusters import create_cluster, run_cerise, run_cerise_json, run_cluster
from tests.support.event_loop import run_in_loop

GROWN_TOPOLOGY = TOPOLOGY.replace('name = "north"\n', 'name = "north"\nreplica_count = 5\n')
NORTH = [f"north-replica-{index}" for index in range(5)]


def create_growing_cluster(path, phase):
    cluster = create_cluster(path, TOPOLOGY)
    directory = ClusterDirectory(path)
    (growth,) = apply_topology(directory, parse_topology(GROWN_TOPOLOGY)).growths
    growths = (replace(growth, phase=phase),)
    revise_manifest(directory, lambda _authority, alliance: replace(alliance, growths=growths))
    return cluster


def test_changes_that_cannot_work_are_refused(tmp_path):
    create_cluster(tmp_path / "old", TOPOLOGY, active_version=5)
    with pytest.raises(InputError, match="member activate"):
        apply_topology(ClusterDirectory(tmp_path / "old"), parse_topology(GROWN_TOPOLOGY))
    cluster = create_growing_cluster(tmp_path / "grid", GrowthPhase.JOINT)
    with pytest.raises(InputError, match="restore replica_count=5"):
        apply_topology(ClusterDirectory(cluster.path), parse_topology(TOPOLOGY))
    with pytest.raises(InputError, match="is growing"):
        begin_move(cluster, tmp_path / "new", GROWN_TOPOLOGY)


@pytest.mark.parametrize(
    ("phase", "slots", "has_majority", "is_proof"),
    [
        (GrowthPhase.LEARNING, (0, 1), True, True),
        (GrowthPhase.LEARNING, (2, 3, 4), False, False),
        (GrowthPhase.JOINT, (0, 1), False, True),
        (GrowthPhase.JOINT, (2, 3, 4), False, True),
        (GrowthPhase.JOINT, (2, 3), False, False),
        (GrowthPhase.JOINT, (0, 1, 4), True, True),
        (GrowthPhase.FINISHED, (0, 1), False, False),
        (GrowthPhase.FINISHED, (2, 3, 4), True, True),
    ],
)
def test_leases_and_key_proofs_count_by_the_phase(
    tmp_path, monkeypatch, phase, slots, has_majority, is_proof
):
    cluster, names = create_growing_cluster(tmp_path, phase), [NORTH[slot] for slot in slots]
    monkeypatch.setattr(lease, "_RETRY_SECONDS", 0)

    async def has_gateway_lease():
        async with keep_lease(cluster, "north-gateway-0") as (context, peers):
            peers.has_lease_by_name = dict.fromkeys(names, True)
            await run_pending_steps()
            return context.has_lease

    assert cluster.alliance.has_majority(0, names) == has_majority
    assert asyncio.run(has_gateway_lease()) == has_majority
    assert (verify(cluster, [endorse(cluster, name) for name in names]) is not None) == is_proof


def test_revocation_is_not_confirmed_by_the_manifest_of_an_earlier_phase(tmp_path):
    learning, joint = (
        create_growing_cluster(tmp_path, GrowthPhase.LEARNING).alliance,
        GrowthPhase.JOINT,
    )
    later = replace(learning, growths=(replace(learning.growths[0], phase=joint),))
    assert revoking._describe_leases(learning) != revoking._describe_leases(later)


@pytest.mark.parametrize("absent_step", [None, 0, 1, 2])
def test_growth_ends_only_once_every_replica_has_every_revocation(tmp_path, absent_step):
    create_growing_cluster(tmp_path, GrowthPhase.JOINT)
    names = [NORTH[step == absent_step :] for step in range(3)]
    publications = [Publication(3, names[step], {}, [], True) for step in (0, 2)]
    updates = dict.fromkeys(names[1], SimpleNamespace(revocations=()))
    with (
        mock.patch.object(growing, "publish_directory", side_effect=publications),
        mock.patch.object(growing, "fetch_updates", return_value=updates),
    ):
        has_copied = growing._copy_revocations(RegionAccess(ClusterDirectory(tmp_path), 0))
    assert has_copied == (absent_step is None)


@pytest.mark.parametrize(
    ("connected_slots", "expected_slots"),
    [((0, 1, 2, 3, 4), {1, 2, 3, 4}), ((2, 3, 4), {2, 3, 4}), ((0, 1), {0, 1}), ((2, 3), set())],
)
@run_in_loop
async def test_key_proof_also_serves_a_client_that_missed_the_growth(
    connected_slots, expected_slots
):
    def create_link(slot):
        async def call(*_arguments, **_options):
            await asyncio.sleep(0.01 * (4 - slot))
            return msgspec.msgpack.encode(Endorsement(slot, "", 1, b""))

        return SimpleNamespace(is_connected=slot in connected_slots, call=call)

    prover = KeyProver(list(map(create_link, range(5))))
    prover.voter_counts = {3, 5}
    endorsements = await prover._collect_endorsements(b"")
    assert {each.replica_index for each in endorsements} == expected_slots


def test_grown_region_serves_without_two_old_replicas_and_can_be_recovered(tmp_path):
    roles = [Role.REPLICA, Role.GATEWAY]
    with run_cluster(tmp_path, TOPOLOGY, roles) as cluster, create_client(tmp_path) as old_client:
        shifts, options = [request_shift(old_client)], ("--cluster", tmp_path)
        ClusterDirectory(tmp_path).topology_path.write_text(GROWN_TOPOLOGY)
        assert "repeat `cerise member apply`" in run_cerise("member", "apply", *options).stdout
        run_cerise("member", "apply", *options, "--wait", "1s", exit_code=4)
        # It is still a group of three.
        cluster.kill_node(NORTH[0])
        shifts.append(request_shift_after_outage(old_client))
        cluster.start(roles)
        assert "member apply" in cluster.get_node_status(NORTH[4])["action"]
        assert cluster.get_node_status(NORTH[4])["member_count"] == 3

        assert "north has grown to 5 replicas" in run_cerise("member", "apply", *options).stdout
        assert not cluster.get_node_status(NORTH[4])["action"]
        shifts.append(request_shift(old_client))
        cluster.kill_node(*NORTH[:2])
        cluster.restart_node("north-gateway-0")
        with create_client(tmp_path) as client:
            shifts.append(request_shift_after_outage(client))
            cluster.kill_node(*NORTH)
            for name in NORTH:
                shutil.rmtree(cluster.get_node_directory(name).data_directory)
            command = "region", "recover", "north", "--from", NORTH[4], "--discard-log"
            assert run_cerise_json(*command, *options, "--confirm", "--wait", "2m")["serving"]
            cluster.wait_until_ready(NORTH)
            assert {cluster.get_node_status(name)["member_count"] for name in NORTH} == {5}
            assert {client.get_shift(shift.id).status for shift in shifts} == {"accepted"}
