"""Real regions in which a node directory is copied, as a cloned machine or a redeployment does."""

import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from cerise.cluster.admin_client import fetch_node_status
from cerise.config.layout import NodeDirectory
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.support.clusters import create_cluster, format_topology, run_cerise, wait_until

REPLICAS = [f"north-replica-{index}" for index in range(3)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    path = tmp_path_factory.mktemp("copies")
    with create_cluster(path / "cluster", format_topology(TWO_REGIONS)) as created:
        shutil.copytree(created.get_node_directory(REPLICAS[1]).data_directory, path / "initial")
        created.start()
        yield created


def test_duplicate_is_named_and_does_not_stop_the_region(cluster, tmp_path):
    copy = NodeDirectory(tmp_path / "copy")
    cluster.pause_node(REPLICAS[0])
    shutil.copytree(cluster.get_node_directory(REPLICAS[0]).path, copy.path)
    cluster.resume_node(REPLICAS[0])
    cluster.wait_until_ready(REPLICAS)
    host = "127.0.0.2"
    copy.save_settings(replace(copy.load_settings(), listen_host=host, admin_host=host))
    command = [sys.executable, "-m", "cerise", "node", "run", str(copy.path)]
    directories = [copy, *map(cluster.get_node_directory, REPLICAS)]
    with (
        create_client(cluster.path) as client,
        (tmp_path / "log").open("w") as log,
        subprocess.Popen(command, stderr=log) as process,
    ):
        try:
            wait_until(
                lambda: all(
                    f"two processes run as {REPLICAS[0]}" in str(fetch_node_status(directory))
                    for directory in directories
                )
            )
            cluster.stop_node(REPLICAS[2])
            assert request_shift(client).status == "accepted"
        finally:
            process.terminate()
        wait_until(lambda: cluster.get_node_status(REPLICAS[1]).get("action", "") is None)
        assert request_shift(client).status == "accepted"
    assert (tmp_path / "log").read_text().count("two processes have one identity") >= 1
    cluster.start_node(REPLICAS[2])


def test_disk_copied_again_from_init_cannot_resume_the_region(cluster):
    directory = cluster.get_node_directory(REPLICAS[1])
    with create_client(cluster.path) as client:
        cluster.kill_node(REPLICAS[0])
        shift = request_shift(client)
        cluster.kill_node(*REPLICAS[1:])
        shutil.rmtree(directory.data_directory)
        shutil.copytree(cluster.path.parent / "initial", directory.data_directory)
        for name in REPLICAS[:2]:
            cluster.start_node(name, wait=False)
        wait_until(lambda: all("has_leader" in cluster.get_node_status(x) for x in REPLICAS[:2]))
        for name in REPLICAS[:2]:
            node_path = cluster.get_node_directory(name).path
            assert "no majority" in run_cerise("node", "resume", node_path, exit_code=4).stderr

        cluster.start_node(REPLICAS[2])
        assert client.get_shift(shift.id, source="north").status == "accepted"
