"""A running node whose address the manifest changes."""

from cerise.cluster.membership import apply_topology
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from tests.support.clusters import format_topology, run_cluster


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
