"""When a log changes its cluster version. Only the number changes here, and no format or rule."""

import threading
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.cluster.backup import create_backup, restore_backup
from cerise.cluster.membership import activate_version, renew_certificates
from cerise.cluster.versions import check_nodes_speak
from cerise.config.alliance import Role, read_manifest
from cerise.config.cluster_version import MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import AuthorizationError, InputError
from cerise.identity.authority import Authority
from cerise.identity.keys import load_tls_key
from cerise.identity.manifests import install_manifest
from cerise.protocol.codes import Status
from cerise.raft.interface import Entry
from cerise.reservations.state.snapshots import create_image
from cerise.reservations.state.state_machine import StateMachine
from cerise.rounds.log.application import RoundLog
from cerise.rounds.log.commands import AddChallenge
from cerise.runtime.context import NodeContext
from cerise.transport import ProtocolError
from tests.reservations.peers.support import create_frame
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH, disable_apply_stage
from tests.support.clusters import create_cluster, format_topology, run_cerise

NEXT_VERSION = MAX_CLUSTER_VERSION + 1


@pytest.fixture
def next_release(monkeypatch):
    for name in (
        "reservations.state.batch.FORMAT_VERSION",
        "reservations.state.entry_codec.FORMAT_VERSION",
        "reservations.peers.peer_streams.MAX_CLUSTER_VERSION",
        "rounds.log.application.MAX_CLUSTER_VERSION",
    ):
        monkeypatch.setattr(f"cerise.{name}", NEXT_VERSION)


@pytest.mark.parametrize("seed", range(3))
def test_region_logs_no_message_under_an_earlier_version_than_its_sender(
    next_release, monkeypatch, seed
):
    """Only north's leader ever gets the manifest, and it crashes."""
    grid = SimulatedGrid(seed)
    apply_batch, versions, first_sequences = StateMachine.apply_batch, {}, {}

    def check_batch(machine, batch, time_ms):
        assert batch.format_version >= machine.log_version
        if batch.format_version == NEXT_VERSION > machine.log_version:
            for peer in set(range(len(grid.groups))) - {machine.region}:
                first_sequences[machine.region, peer] = machine.streams.get_positions(peer)[1]
        for chunk in batch.chunks:
            first_sequence = first_sequences.get((chunk.sender, machine.region), float("inf"))
            if chunk.messages and chunk.end_sequence > first_sequence:
                assert batch.format_version == NEXT_VERSION
        versions[machine.region] = batch.format_version
        return apply_batch(machine, batch, time_ms)

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "apply_batch", check_batch)
    leader = grid.groups[NORTH].get_leader()
    assert create_image(leader.application.machine).format_version == grid.alliance.active_version

    leader.application.update_alliance(replace(grid.alliance, active_version=NEXT_VERSION))
    shifts = []
    for _ in range(20):
        shifts += [grid.request_shift(NORTH, SOUTH, 1), grid.request_shift(SOUTH, NORTH, 1)]
        grid.simulation.run_for(0.003)
    grid.simulation.run_until(lambda: all(each.last_status == Status.ACCEPTED for each in shifts))
    leader.crash()
    grid.simulation.run_for(2)

    assert versions == dict.fromkeys(range(len(grid.groups)), NEXT_VERSION)
    assert create_image(grid.get_machine(NORTH)).format_version == NEXT_VERSION


@pytest.mark.parametrize("version", [3, NEXT_VERSION])
def test_frame_of_an_unknown_version_does_not_reach_the_log(version):
    grid = SimulatedGrid(0)
    replica = grid.groups[NORTH].get_leader().application
    payload = create_frame(log_version=version)

    with pytest.raises(ProtocolError, match=f"log_version={version}"):
        replica.handle_stream_frame(CENTRAL, 0, payload)

    grid.simulation.run_for(1)
    assert replica.machine.log_version == grid.alliance.active_version


def create_round_log():
    raft = mock.Mock(is_leader=True, term=1)
    raft.clock.get_time_ms.return_value = 0
    return RoundLog(raft, lambda: None, lambda: 0.0, snapshot_entry_count=1), raft


def commit_command(log):
    """Return the version of the entry."""
    log.submit_command(AddChallenge(0, bytes(16)), lambda _result: None)
    payload = log.take_proposal()
    log.apply_entries([Entry(log.applied_index + 1, 1, 0, payload)])
    return payload[0]


def test_round_log_changes_its_version_at_one_entry_and_never_returns(next_release):
    log, raft = create_round_log()
    assert commit_command(log) == MIN_CLUSTER_VERSION
    assert raft.save_snapshot.call_args.args[0].data[0] == MIN_CLUSTER_VERSION

    log.active_version = NEXT_VERSION
    assert log.state.entry_version == MIN_CLUSTER_VERSION
    assert commit_command(log) == log.state.entry_version == NEXT_VERSION

    # The next leader has the snapshot, and not yet the manifest.
    snapshot = raft.save_snapshot.call_args.args[0]
    successor, _ = create_round_log()
    successor.restore_snapshot(snapshot)
    assert commit_command(successor) == snapshot.data[0] == NEXT_VERSION


def sign_revision(cluster, **changes):
    alliance = cluster.alliance
    key = load_tls_key(ClusterDirectory(cluster.path).authority_key_path)
    revised = replace(alliance, revision=alliance.revision + 1, **changes)
    return Authority(key, alliance.ca_certificate_pem).sign_manifest(revised)


def test_active_version_is_never_lowered(tmp_path):
    cluster = create_cluster(tmp_path)
    install_manifest(tmp_path, sign_revision(cluster, active_version=NEXT_VERSION), "test")
    manifest = read_manifest(tmp_path)

    with pytest.raises(AuthorizationError, match="lowers active_version"):
        install_manifest(tmp_path, sign_revision(cluster, active_version=NEXT_VERSION - 1), "test")
    for revise in (activate_version, renew_certificates):
        with pytest.raises(InputError, match="upgrade cerise"):
            revise(ClusterDirectory(tmp_path))

    assert read_manifest(tmp_path) == manifest


@pytest.mark.parametrize("version", range(4, MIN_CLUSTER_VERSION))
def test_node_starts_once_an_offline_activation_has_reached_the_minimum(tmp_path, version):
    cluster = create_cluster(tmp_path, active_version=version)
    directory = cluster.get_node_directory("north-replica-0")
    command = ("member", "activate", "--cluster", tmp_path)
    with pytest.raises(InputError, match=f"at least {MIN_CLUSTER_VERSION}.*activate --offline"):
        NodeContext(directory)
    assert "pass --offline" in run_cerise(*command, exit_code=4).stderr
    recovery = run_cerise("region", "recover", "north", "--cluster", tmp_path, exit_code=2)
    assert "activate --offline" in recovery.stderr
    # Certificates may have expired while the alliance was stopped.
    run_cerise("member", "renew", "--cluster", tmp_path)

    for _ in range(2):
        output = run_cerise(*command, "--offline").stdout

        assert f"activate cluster version {MAX_CLUSTER_VERSION}" in output
        alliance = NodeContext(directory).alliance
        assert (alliance.active_version, alliance.revision) == (MIN_CLUSTER_VERSION, 3)


def test_backup_of_a_retired_version_starts_with_the_manifest_that_its_error_asks_for(tmp_path):
    cluster = create_cluster(tmp_path / "grid", active_version=MIN_CLUSTER_VERSION - 1)
    backup_path, restored = tmp_path / "backup", NodeDirectory(tmp_path / "restored")
    create_backup(cluster.get_node_directory("north-replica-0"), backup_path)
    activate_version(ClusterDirectory(cluster.path), is_offline=True)
    restore_backup(backup_path, restored)

    with pytest.raises(InputError, match=r"from a backup[^.]* `cerise member install"):
        NodeContext(restored)
    run_cerise("member", "install", restored.path, "--manifest", cluster.path / "alliance.json")

    assert NodeContext(restored).alliance.active_version == MIN_CLUSTER_VERSION


def test_activation_awaits_a_node_that_stalls(tmp_path):
    with create_cluster(tmp_path, format_topology(("north", "south"))) as cluster:
        cluster.start([Role.GATEWAY, Role.REPLICA])
        nodes = tuple(cluster.list_nodes([Role.GATEWAY]))
        cluster.pause_node(nodes[0].name)
        timer = threading.Timer(6, cluster.resume_node, [nodes[0].name])
        timer.start()
        try:
            check_nodes_speak(replace(cluster.alliance, nodes=nodes), MAX_CLUSTER_VERSION)
        finally:
            timer.join()
