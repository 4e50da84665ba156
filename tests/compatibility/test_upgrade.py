"""The procedure of docs/upgrading.md, with each release's own code from the Git history."""

import json
import os
import shutil
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from cerise.bench.shifts.checkout import precompile_checkout, use_checkout
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import apply_topology
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from tests.cluster.test_moves import begin_move
from tests.compatibility.generate_fixture import SETTINGS
from tests.compatibility.support import extract_release
from tests.support.clusters import (
    create_cluster,
    format_topology,
    run_cerise,
    run_cerise_json,
    wait_until,
)

RELEASE_COMMITS = {"0.1.0": "a90dcbf", "0.2.0": "107a49e"}


@pytest.fixture(scope="module", params=RELEASE_COMMITS)
def release_environment(request, pytestconfig):
    """Makes Python import a release. Its source, with its compiled kernels, is cached."""
    directory = extract_release(pytestconfig, RELEASE_COMMITS[request.param])
    return os.environ | {"PYTHONPATH": str(directory / "src")}


@pytest.fixture
def run_release(release_environment):
    def run_command(*arguments, exit_code=0):
        result = subprocess.run(
            [sys.executable, "-m", "cerise", *map(str, arguments), "--format", "json"],
            env=release_environment,
            capture_output=True,
        )
        assert result.returncode == exit_code, result.stderr.decode()
        return json.loads(result.stdout)

    return run_command


def select_known(actual, expected):
    """Return `actual` without the keys that `expected` lacks."""
    if isinstance(expected, dict):
        return {key: select_known(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_known(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


def test_alliance_is_upgraded_with_its_data_and_can_go_back(run_release, tmp_path: Path) -> None:
    path, topology_path = tmp_path / "grid", tmp_path / "topology.toml"
    topology_path.write_text(
        format_topology(("north", "south"), operator_count=10, settings=SETTINGS)
    )
    start = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=3)
    window = ("--start", start.isoformat(), "--end", (start + timedelta(hours=1)).isoformat())
    cluster_option = ("--cluster", path)
    operator = (*cluster_option, "--operator", "op0")
    request = ("shift", "request", *operator, "--from", "north", "--to", "south", *window)
    rows = (f"{start - timedelta(hours=4 + hour)},{hour * hour % 97}" for hour in range(1000))
    (tmp_path / "meter.csv").write_text("\n".join(["start,depot_kw", *rows]))

    def get_model_round(run):
        return run("round", "list", *cluster_option)["latest_model_round"]

    def read_state(run):
        return [
            *(run("shift", "get", *operator, "--from", "north", id) for id in shift_ids),
            run("line", "show", *operator, "north-south", "--from", "north", *window),
            run("shift", "export", *operator, "--summary", *window),
            run("data", "list", *operator),
        ]

    run_release("init", path, "--topology", topology_path)
    with LocalCluster(path) as cluster:
        run_release("data", "import", tmp_path / "meter.csv", *operator)
        run_release("cluster", "start", path)
        run_release("line", "set-limit", *cluster_option, "north-south", "--limit", "350MW")
        shift_ids = [run_release(*request, "--power", power)["id"] for power in ("300MW", "20MW")]
        run_release("shift", "cancel", *operator, "--from", "north", shift_ids[1])
        wait_until(lambda: get_model_round(run_release), 300)
        run_release("model", "export", *cluster_option, tmp_path / "old.safetensors")
        expected = read_state(run_release)
        activate = ("member", "activate", *cluster_option)
        assert "stop them" in run_cerise(*activate, "--offline", exit_code=2).stderr
        cluster.stop()
        shutil.copytree(path, tmp_path / "grid.old")
        assert "activate --offline" in run_cerise("cluster", "start", path, exit_code=2).stderr

        run_cerise(*activate, "--offline")
        cluster.start()

        old_round = get_model_round(run_cerise_json)
        assert read_state(run_release) == expected
        assert select_known(read_state(run_cerise_json), expected) == expected
        run_cerise("model", "verify", *cluster_option, tmp_path / "old.safetensors")
        run_cerise("member", "renew", *cluster_option)
        run_cerise(*activate)
        assert run_release(*request, "--power", "51MW", exit_code=3)["reason"] == "capacity"
        assert run_release(*request, "--power", "50MW")["status"] == "accepted"
        wait_until(lambda: get_model_round(run_cerise_json) > old_round, 300)

        cluster.stop()
        shutil.rmtree(path)
        (tmp_path / "grid.old").rename(path)
        run_release("cluster", "start", path, *(f"--role={role}" for role in RESERVATION_ROLES))

        assert read_state(run_release) == expected


def test_separate_machines_are_upgraded_while_they_are_stopped(tmp_path, pytestconfig):
    release = extract_release(pytestconfig, "c0d0678")
    hosts = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
    topology = format_topology(("north", "south")).replace(
        "gateway_count = 1", f"replica_hosts = {hosts}\ngateway_hosts = {hosts[:1]}"
    )
    (tmp_path / "topology.toml").write_text(topology)
    authority, machines = tmp_path / "authority", [tmp_path / host for host in hosts]
    manifest = ("--manifest", authority / "alliance.json")
    operator = ("--cluster", authority, "--operator", "op0", "--from", "north")
    start = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=3)
    request = ("shift", "request", *operator, "--to", "south", "--start", start.isoformat())
    request += ("--duration", "1h", "--power")

    def start_machines():
        for machine in machines:
            run_cerise("member", "install", machine, *manifest, "--start", "background")
        for machine in machines:
            for node in machine.glob("*/node.key"):
                run_cerise("node", "status", node.parent, "--wait", "5m")

    def stop_machines():
        for machine in filter(Path.exists, machines):
            run_cerise("cluster", "stop", machine)

    try:
        precompile_checkout(release)
        with use_checkout(release):
            run_cerise("init", authority, "--topology", tmp_path / "topology.toml")
            for machine in machines:
                run_cerise("member", "request", machine, "--host", machine.name, *manifest)
            requests = tmp_path.glob("*/*.request.json")
            run_cerise("member", "approve", "--cluster", authority, *requests)
            start_machines()
            shift = run_cerise_json(*request, "300MW")
            stop_machines()
        assert "member install" in (
            run_cerise("member", "activate", "--offline", "--cluster", authority).stdout
        )
        result = run_cerise("node", "run", machines[0] / "north-replica-0", exit_code=2)
        assert "member install" in result.stderr

        start_machines()
        run_cerise("member", "activate", "--cluster", authority)

        assert run_cerise_json("shift", "get", *operator, shift["id"])["status"] == "accepted"
        assert "capacity" in run_cerise(*request, "101MW", exit_code=3).stdout
        assert run_cerise_json(*request, "100MW")["status"] == "accepted"
    finally:
        stop_machines()


def test_gateway_of_an_earlier_release_is_refused_and_named(release_environment, tmp_path):
    topology = format_topology(("north", "south"), has_long_timeouts=False)
    with create_cluster(tmp_path, topology) as cluster:
        cluster.start([Role.REPLICA])
        gateway, replica = "north-gateway-0", "north-replica-0"
        command = ["node", "run", cluster.get_node_directory(gateway).path]
        with subprocess.Popen(
            [sys.executable, "-m", "cerise", *command], env=release_environment
        ) as process:
            try:
                wait_until(lambda: cluster.get_node_status(replica).get("incompatible_peers"))

                assert gateway in cluster.get_node_status(replica)["action"]
                assert not cluster.get_node_status(gateway)["ready"]
            finally:
                process.terminate()


def test_release_reads_the_manifest_of_a_move_and_a_growth(run_release, tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "grid")
    text = format_topology().replace('name = "south"\n', 'name = "south"\nreplica_count = 5\n')
    apply_topology(ClusterDirectory(cluster.path), parse_topology(text))
    begin_move(cluster, tmp_path / "new", text)

    listing = run_release("member", "list", "--cluster", cluster.path)

    assert listing["revision"] == cluster.alliance.revision == 3
    assert len(listing["nodes"]) == len(cluster.alliance.nodes)
