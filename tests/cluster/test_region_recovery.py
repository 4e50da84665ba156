"""`cerise region recover` on a local cluster. Each test leaves the shared cluster serving."""

import hashlib
from collections.abc import Iterator

import pytest

from cerise.cluster.local import LocalCluster
from cerise.cluster.region_recovery import start_recovery
from cerise.cluster.replica_access import ReplicaAccess
from cerise.reservations.node.recovery_service import FreezeCopy, VerifyCopy
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift_after_outage
from tests.cluster.test_lost_limits import export_shifts, run_line_command
from tests.raft.storage import flip_bit
from tests.support.clusters import (
    format_topology,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.recovery import (
    NORTH_REPLICAS,
    destroy_disks,
    recover_region,
    restore_north_from_backup,
    resume_restarted_region,
)

SOUTH_REPLICAS = [f"south-replica-{index}" for index in range(3)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("grid"), format_topology(TWO_REGIONS)) as each:
        yield each


@pytest.fixture
def client(cluster):
    with create_client(cluster.path) as each:
        yield each


def add_history(cluster, client, limit_mw):
    """Change the limit and book a shift. Return a check that both are still in force."""
    run_line_command(cluster, "set-limit", "north-south", "--limit", f"{limit_mw}MW")
    shift = request_shift_after_outage(client)
    assert shift.status == "accepted"
    expected_exports = export_shifts(cluster)

    def check_history():
        assert client.get_shift(shift.id, "north") == shift
        assert export_shifts(cluster) == expected_exports
        assert f"{limit_mw} MW" in run_line_command(cluster, "show", "north-south")
        assert request_shift_after_outage(client).status == "accepted"

    return check_history


def hash_files(path):
    files = (each for each in path.rglob("*") if each.is_file())
    return {each.relative_to(path): hashlib.sha256(each.read_bytes()).digest() for each in files}


def plan_recovery(cluster, *options, exit_code=0):
    command = ("region", "recover", "north", "--cluster", cluster.path)
    return run_cerise_json(*command, *options, exit_code=exit_code)


def test_running_replicas_with_empty_disks_name_the_command_and_recover(cluster, client):
    check_history = add_history(cluster, client, 301)
    destroy_disks(cluster, NORTH_REPLICAS)
    for name in NORTH_REPLICAS:
        cluster.start_node(name, wait=False)
    for name in NORTH_REPLICAS:
        log_path = cluster.get_node_directory(name).log_path
        command = f"`cerise region recover north --cluster {cluster.path}`"
        wait_until(lambda path=log_path, text=command: text in path.read_text())
        assert command in cluster.get_node_status(name)["action"]
    pids = list(map(cluster.get_pid, NORTH_REPLICAS))

    result = recover_region(cluster.path)

    assert (result["step"], result["source_node"]) == ("recover", None)
    assert result["epoch"] == cluster.alliance.get_region_epoch(0) > 0
    assert (result["unconfirmed_lines"], result["accepted_shifts"]) == ([], [])
    check_history()
    # The replicas have restarted themselves, and hold their locks.
    assert list(map(LocalCluster(cluster.path).get_pid, NORTH_REPLICAS)) == pids


def test_region_that_works_is_left_alone(cluster):
    revision = cluster.alliance.revision

    for options in ((), ("--from", "north-replica-1"), ("--discard-log",)):
        assert recover_region(cluster.path, *options)["step"] == "none"

    assert cluster.alliance.revision == revision


def test_best_survivor_is_chosen_and_every_log_is_kept(cluster, client):
    cluster.stop_node(NORTH_REPLICAS[0])
    check_history = add_history(cluster, client, 302)
    cluster.kill_node(*NORTH_REPLICAS)
    destroy_disks(cluster, NORTH_REPLICAS[1:2])
    directories = [cluster.get_node_directory(name) for name in NORTH_REPLICAS[::2]]
    expected_files = [hash_files(each.raft_directory) for each in directories]
    node_files = [hash_files(each.path) for each in directories]

    assert plan_recovery(cluster)["source_node"] == NORTH_REPLICAS[2]
    assert [hash_files(each.path) for each in directories] == node_files
    result = recover_region(cluster.path)

    assert result["source_node"] == NORTH_REPLICAS[2]
    check_history()
    name = f"raft-before-{result['epoch']}-1"
    assert [hash_files(each.data_directory / name) for each in directories] == expected_files


def test_backup_serves_unless_it_extends_past_an_earlier_recovery(cluster, client, tmp_path):
    node_path = cluster.get_node_directory(NORTH_REPLICAS[0]).path
    run_cerise("node", "backup", node_path, tmp_path / "early")
    check_history = add_history(cluster, client, 303)
    run_cerise("node", "backup", node_path, tmp_path / "late")
    assert [path.name for path in (tmp_path / "late/data").glob("raft*")] == ["raft"]
    restore_north_from_backup(cluster, tmp_path / "early")
    assert recover_region(cluster.path)["source_node"] == NORTH_REPLICAS[0]
    check_history()

    check_history = add_history(cluster, client, 304)
    restore_north_from_backup(cluster, tmp_path / "late")
    error = plan_recovery(cluster, "--from", NORTH_REPLICAS[0], "--confirm", exit_code=2)["error"]
    assert "extends past the starting point of an earlier recovery" in error
    assert plan_recovery(cluster)["source_node"] is None

    # A replica that starts sets a log of an earlier epoch aside, where it is still found.
    restore_north_from_backup(cluster, tmp_path / "early")
    cluster.start_node(NORTH_REPLICAS[0], wait=False)
    wait_until(lambda: "epoch" in cluster.get_node_status(NORTH_REPLICAS[0]))
    result = recover_region(cluster.path, "--from", NORTH_REPLICAS[0])
    assert result["copies"][0]["directory"].startswith("raft-before-")
    assert result["source_node"] == NORTH_REPLICAS[0]
    check_history()


def test_corrupt_sole_survivor_keeps_its_log(cluster, client):
    check_history = add_history(cluster, client, 305)
    survivor = cluster.get_node_directory(NORTH_REPLICAS[0])
    metadata_path = survivor.raft_directory / "files/raft-manifest"
    wait_until(lambda: metadata_path.exists() and b"accepted-" in metadata_path.read_bytes())
    cluster.kill_node(*NORTH_REPLICAS)
    destroy_disks(cluster, NORTH_REPLICAS[1:])
    for path in (survivor.raft_directory / "files").glob("accepted-*"):
        flip_bit(path, 4096)
    expected_files = hash_files(survivor.raft_directory)

    result = recover_region(cluster.path)

    (copy,) = (each for each in result["copies"] if each["directory"] == "raft")
    assert "is damaged" in copy["problem"]
    check_history()
    assert (
        hash_files(survivor.data_directory / f"raft-before-{result['epoch']}-1") == expected_files
    )


def test_command_names_an_absent_region_and_continues_when_repeated(cluster, client):
    check_history = add_history(cluster, client, 306)
    cluster.kill_node(*SOUTH_REPLICAS)
    destroy_disks(cluster, NORTH_REPLICAS)
    # This signs the revision and starts nothing, like a command that is interrupted there.
    node_path = cluster.get_node_directory(NORTH_REPLICAS[1]).path
    result = run_cerise("node", "force-recover", node_path, "--discard-log", "--confirm")
    assert "`cerise region recover north" in result.stderr
    revision = cluster.alliance.revision
    assert plan_recovery(cluster)["step"] == "continue"

    wait_until(
        lambda: (
            "waits for the records of south"
            in plan_recovery(cluster, "--confirm", "--wait", "2s", exit_code=4)["error"]
        )
    )
    for name in SOUTH_REPLICAS:
        cluster.start_node(name, wait=False)
    resume_restarted_region(cluster, SOUTH_REPLICAS[0])
    recover_region(cluster.path)

    assert cluster.alliance.revision == revision
    check_history()


def test_old_disk_that_returns_is_set_aside(cluster, client, tmp_path):
    """The replica also has its old manifest, so a message of the new group tells it first."""
    name = NORTH_REPLICAS[2]
    directory = cluster.get_node_directory(name)
    cluster.kill_node(*NORTH_REPLICAS)
    old_manifest = (directory.path / "alliance.json").read_bytes()
    directory.data_directory.rename(tmp_path / "old")
    destroy_disks(cluster, NORTH_REPLICAS[:2])
    epoch = recover_region(cluster.path)["epoch"]
    check_history = add_history(cluster, client, 307)

    destroy_disks(cluster, [name])
    (tmp_path / "old").rename(directory.data_directory)
    (directory.path / "alliance.json").write_bytes(old_manifest)
    cluster.start_node(name)

    assert cluster.get_node_status(name)["epoch"] == epoch
    assert (directory.data_directory / f"raft-before-{epoch}-1").exists()
    check_history()


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("east",), "use one of north, south"),
        (("north", "--from", "south-replica-0"), "is in another group"),
        (("north", "--from", "north-replica-9"), "is unknown"),
    ],
)
def test_invalid_arguments_are_refused(cluster, arguments, expected_text):
    result = run_cerise("region", "recover", *arguments, "--cluster", cluster.path, exit_code=2)

    assert expected_text in result.stderr


def test_replica_that_starts_between_two_calls_is_awaited(cluster, client, monkeypatch):
    check_history = add_history(cluster, client, 310)
    cluster.kill_node(*NORTH_REPLICAS)
    destroy_disks(cluster, NORTH_REPLICAS[1:])
    call_replica, call_types = ReplicaAccess.call_replica, {VerifyCopy, FreezeCopy}

    def start_and_call_replica(access, node, call, result_type):
        if type(call) in call_types:
            call_types.remove(type(call))
            cluster.kill_node(node.name)
            # Its directory is then in use, and its manifest port is not open yet.
            cluster.start_node(node.name, wait=False)
        return call_replica(access, node, call, result_type)

    monkeypatch.setattr(ReplicaAccess, "call_replica", start_and_call_replica)

    plan = start_recovery(cluster, 0, None, False, print)

    assert (plan.step, plan.founder, call_types) == ("recover", NORTH_REPLICAS[0], set())
    assert recover_region(cluster.path)["step"] == "continue"
    check_history()
