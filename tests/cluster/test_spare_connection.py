"""Real leaders keep a second connection to each other, for when a lost packet blocks the first."""

from pathlib import Path

from cerise.config.alliance import Role
from tests.support.clusters import format_topology, run_cluster, wait_until

_ESTABLISHED = "01"


def count_connections(cluster, source_name, target_name):
    process_directory = Path(f"/proc/{cluster.get_pid(source_name)}")
    links = {str(path.resolve()).rpartition("/")[2] for path in process_directory.glob("fd/*")}
    rows = [line.split() for line in (process_directory / "net/tcp").read_text().splitlines()[1:]]
    port = f":{cluster.alliance.get_node(target_name).port:04X}"
    return sum(
        row[2].endswith(port) and row[3] == _ESTABLISHED and f"socket:[{row[9]}]" in links
        for row in rows
    )


def test_second_connection_follows_the_leader_of_the_other_region(tmp_path):
    with run_cluster(tmp_path / "grid", format_topology(["north", "south"])) as cluster:
        names = [node.name for node in cluster.alliance.list_nodes(Role.REPLICA, 1)]

        def has_expected_connections():
            source_name, leader_name = cluster.wait_for_leader(0), cluster.wait_for_leader(1)
            counts = [count_connections(cluster, source_name, name) for name in names]
            return counts == [1 + (name == leader_name) for name in names]

        wait_until(has_expected_connections)
        names.remove(first_leader := cluster.wait_for_leader(1))
        cluster.kill_node(first_leader)

        wait_until(has_expected_connections)
