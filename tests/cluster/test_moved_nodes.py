"""A running node whose address the manifest changes."""

import socket

from cerise.cluster.membership import apply_topology
from cerise.cluster.publishing import publish_directory
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.alliance import MANIFEST_FILE_NAME, Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from tests.support.clusters import format_topology, run_cluster, wait_until


def test_rolling_restart_moves_running_nodes(tmp_path):
    topology = format_topology(("north", "south"))
    moved = topology.replace("gateway_count = 1", 'gateway_hosts = ["127.0.0.2"]', 1)
    with run_cluster(tmp_path / "grid", topology) as cluster:
        pid = cluster.get_pid("north-gateway-0")
        apply_topology(ClusterDirectory(cluster.path), parse_topology(moved))
        assert cluster.get_node_status("north-gateway-0").get("pid") == pid

        restart_nodes(cluster, [Role.GATEWAY])

        status = cluster.get_node_status("north-gateway-0")
        assert status["ready"] and status["pid"] != pid


def test_node_that_learns_its_new_address_at_its_start_listens_there(tmp_path):
    name, topology = "north-gateway-0", format_topology(("north", "south"))
    moved = topology.replace("gateway_count = 1", 'gateway_hosts = ["127.0.0.2"]', 1)
    with run_cluster(tmp_path / "grid", topology) as cluster:
        manifest_path = cluster.get_node_directory(name).path / MANIFEST_FILE_NAME
        old_manifest = manifest_path.read_bytes()
        apply_topology(ClusterDirectory(cluster.path), parse_topology(moved))
        publish_directory(cluster.path)
        wait_until(lambda: "address" in (cluster.get_node_status(name).get("action") or ""))
        cluster.stop_node(name)
        manifest_path.write_bytes(old_manifest)

        cluster.start_node(name, wait=False)

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.2", cluster.alliance.get_node(name).port)) == 0

        wait_until(is_listening)
        assert "address" not in (cluster.get_node_status(name).get("action") or "")
