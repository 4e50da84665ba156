"""Starting and stopping processes. Gateways alone start fastest, so most tests use only them."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from cerise.cluster import local
from cerise.cluster.local import LocalCluster
from cerise.cluster.placement import list_ports
from cerise.config.alliance import Role
from cerise.errors import CeriseError
from tests.cluster.shifts import TWO_REGIONS
from tests.support.clusters import (
    create_cluster,
    format_topology,
    run_cerise,
    run_cerise_json,
    wait_until,
)

TOPOLOGY = format_topology(TWO_REGIONS)


def list_node_pids(cluster: LocalCluster) -> list[int]:
    """Find the cluster's nodes by command line, independently of their locks."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"\0node\0run\0{cluster.path}/".encode() in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids


def get_parent_pid(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def test_commands_start_report_and_stop_a_cluster(tmp_path: Path) -> None:
    (tmp_path / "topology.toml").write_text(TOPOLOGY)
    path = tmp_path / "cluster with spaces"
    run_cerise("init", path, "--topology", tmp_path / "topology.toml")
    with LocalCluster(path) as cluster:
        processes = run_cerise_json("cluster", "start", path)["processes"]

        assert sorted(each["pid"] for each in processes) == sorted(list_node_pids(cluster))
        assert len({each["data_directory"] for each in processes}) == 8
        assert {each["region"] for each in processes if each["leader"]} == {"north", "south"}
        assert "not empty" in run_cerise("init", path, exit_code=2).stderr
        node_path = cluster.get_node_directory("north-replica-0").path
        assert "is in use by process" in run_cerise("node", "run", node_path, exit_code=2).stderr
        cluster.pause_node("south-replica-1")
        stopped_processes = run_cerise_json("cluster", "stop", path)["processes"]

        assert [each["pid"] for each in stopped_processes] == [None] * 8
        assert list_node_pids(cluster) == []
        last_line = (
            cluster.get_node_directory("south-replica-1").log_path.read_text().splitlines()[-1]
        )
        assert json.loads(last_line)["event"] == "node_stopped"


def test_stop_refuses_the_directory_of_one_node(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, TOPOLOGY)
    directory = cluster.get_node_directory(cluster.list_nodes()[0].name)

    assert "one node" in run_cerise("cluster", "stop", directory.path, exit_code=2).stderr


def test_clusters_created_before_either_starts_get_distinct_ports(tmp_path: Path) -> None:
    clusters = [create_cluster(tmp_path / name, TOPOLOGY) for name in "ab"]

    ports = [port for each in clusters for node in each.alliance.nodes for port in list_ports(node)]

    assert len(set(ports)) == 2 * 8 * 4


# On one core, the four nodes are forked.
@pytest.mark.parametrize("core_count", [None, 1])
def test_interrupted_start_leaves_no_process(tmp_path: Path, core_count: int | None) -> None:
    with create_cluster(tmp_path, TOPOLOGY) as cluster:
        # One replica of three can never become ready, so the command is still waiting.
        for name in ("north-replica-1", "north-replica-2", "south-replica-1", "south-replica-2"):
            shutil.rmtree(cluster.get_node_directory(name).path)
        arguments = [sys.executable, "-m", "cerise", "cluster", "start", str(tmp_path)]
        with subprocess.Popen(arguments, stderr=subprocess.DEVNULL) as process:
            os.sched_setaffinity(process.pid, list(os.sched_getaffinity(0))[:core_count])
            wait_until(lambda: list_node_pids(cluster), timeout_seconds=300)
            process.send_signal(signal.SIGINT)

        assert process.returncode == 1
        assert list_node_pids(cluster) == []


@pytest.mark.parametrize("max_spawned_count", [0, 100])
def test_interrupt_inside_popen_leaves_no_process(tmp_path, monkeypatch, max_spawned_count):
    processes = []
    create_process = subprocess.Popen

    def create_process_and_interrupt(*arguments, **options):
        processes.append(create_process(*arguments, **options))
        signal.raise_signal(signal.SIGINT)
        return processes[-1]

    with create_cluster(tmp_path, TOPOLOGY) as cluster:
        monkeypatch.setattr("cerise.cluster.local._MAX_SPAWNED_NODES_PER_CORE", max_spawned_count)
        monkeypatch.setattr("cerise.cluster.local.precompile_kernels", lambda _roles: None)
        monkeypatch.setattr(subprocess, "Popen", create_process_and_interrupt)
        with pytest.raises(KeyboardInterrupt):
            LocalCluster(cluster.path, detached=True).start()

        processes[0].communicate(timeout=10)
        assert list_node_pids(cluster) == []


def test_running_and_paused_nodes_end_with_their_killed_parent(tmp_path: Path) -> None:
    program = (
        "import os, pathlib, sys; from cerise.cluster.local import LocalCluster\n"
        "cluster = LocalCluster(pathlib.Path(sys.argv[1]))\n"
        "for name in sys.argv[2:]: cluster.start_node(name, wait=False)\n"
        "while not all(map(cluster.get_node_status, sys.argv[2:])): pass\n"
        "cluster.pause_node(name); os.waitpid(cluster.get_pid(name), os.WUNTRACED)\n"
        "os.kill(os.getpid(), 9)"
    )
    with create_cluster(tmp_path, TOPOLOGY) as cluster:
        arguments = [sys.executable, "-c", program, tmp_path, "north-gateway-0", "south-gateway-0"]

        assert subprocess.run(arguments).returncode == -signal.SIGKILL
        wait_until(lambda: not list_node_pids(cluster))


def test_forked_nodes_have_their_own_log_and_command_line(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(local, "_MAX_SPAWNED_NODES_PER_CORE", 0)
    with create_cluster(tmp_path, TOPOLOGY) as cluster:
        cluster.start()

        processes = cluster.get_status()
        assert sorted(each.pid for each in processes) == sorted(list_node_pids(cluster))
        for process in processes:
            assert os.getpgid(process.pid) == process.pid
            assert get_parent_pid(process.pid) != os.getpid()
            lines = cluster.get_node_directory(process.name).log_path.read_text().splitlines()
            assert {json.loads(line)["node"] for line in lines} == {process.name}
        launcher_pids = {get_parent_pid(process.pid) for process in processes}
    assert list_node_pids(cluster) == []
    assert not any(Path(f"/proc/{pid}").exists() for pid in launcher_pids)


def test_forked_node_that_exits_before_locking_fails_the_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(local, "_MAX_SPAWNED_NODES_PER_CORE", 0)
    monkeypatch.setenv("CERISE_LOG_LEVEL", "verbose")
    with create_cluster(tmp_path, TOPOLOGY) as cluster:
        with pytest.raises(CeriseError, match=r"(?s)north-gateway-0 exited.*CERISE_LOG_LEVEL"):
            cluster.start([Role.GATEWAY])
        assert list_node_pids(cluster) == []


def test_running_and_paused_forked_nodes_end_with_their_killed_parent(tmp_path: Path) -> None:
    program = (
        "import os, pathlib, sys; from cerise.cluster import local\n"
        "local._MAX_SPAWNED_NODES_PER_CORE = 0\n"
        "cluster = local.LocalCluster(pathlib.Path(sys.argv[1])); cluster.start()\n"
        "cluster.pause_node('north-gateway-0')\n"
        "while cluster.get_node_status('north-gateway-0'): pass\n"
        "os.kill(os.getpid(), 9)"
    )
    with create_cluster(tmp_path, TOPOLOGY) as cluster:
        result = subprocess.run([sys.executable, "-c", program, tmp_path])

        assert result.returncode == -signal.SIGKILL
        wait_until(lambda: not list_node_pids(cluster))


def test_occupied_port_is_named_before_anything_starts(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, TOPOLOGY)
    node = cluster.alliance.get_node("south-gateway-0")

    with socket.create_server((node.host, node.http_port)):
        error = run_cerise("cluster", "start", tmp_path, exit_code=4).stderr
        node_path = cluster.get_node_directory(node.name).path
        checks = run_cerise_json("node", "preflight", node_path, exit_code=1)["checks"]

    assert f"south-gateway-0 cannot listen on 127.0.0.1:{node.http_port}" in error
    assert [check["name"] for check in checks if check["result"] == "error"] == ["ports"]
    assert list_node_pids(cluster) == []


def test_node_refuses_the_data_and_manifest_of_another_cluster(tmp_path: Path) -> None:
    with create_cluster(tmp_path / "a", TOPOLOGY) as cluster:
        directory = cluster.get_node_directory("north-gateway-0")
        foreign = create_cluster(tmp_path / "b", TOPOLOGY).get_node_directory("north-gateway-0")
        shutil.copytree(foreign.data_directory, directory.data_directory, dirs_exist_ok=True)

        with pytest.raises(CeriseError, match=r"(?s)north-gateway-0 exited.*belongs to"):
            cluster.start([Role.GATEWAY])
        assert list_node_pids(cluster) == []
        shutil.copy(foreign.path / "alliance.json", directory.path)
        assert (
            "but the node joined" in run_cerise("node", "run", directory.path, exit_code=2).stderr
        )


def test_descriptor_table_is_grown_before_it_is_needed():
    program = (
        "from cerise.runtime.process import raise_file_limit\n"
        "print(raise_file_limit(), raise_file_limit(), open('/proc/self/status').read())"
    )

    words = subprocess.check_output([sys.executable, "-c", program], text=True).split()

    assert int(words[words.index("FDSize:") + 1]) >= min(int(words[0]), 65_536)
