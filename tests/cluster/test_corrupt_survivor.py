"""Under cluster version 5, a region is recovered from its only disk, which has a corrupt file."""

import shutil

from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.cluster.test_lost_limits import export_shifts, run_line_command
from tests.raft.storage import flip_bit
from tests.support.clusters import format_topology, run_cerise, run_cluster, wait_until

REPLICAS = [f"north-replica-{index}" for index in range(3)]


def test_corrupt_sole_survivor_keeps_its_line_changes(tmp_path):
    with (
        run_cluster(tmp_path / "grid", format_topology(TWO_REGIONS), active_version=5) as cluster,
        create_client(cluster.path) as client,
    ):
        run_line_command(cluster, "set-limit", "north-south", "--limit", "200MW", "--reason", "Ice")
        shift = request_shift(client, power_kw=40_000)
        directories = {name: cluster.get_node_directory(name) for name in REPLICAS}
        manifests = [each.raft_directory / "files/raft-manifest" for each in directories.values()]
        wait_until(lambda: all(x.exists() and b"accepted-" in x.read_bytes() for x in manifests))
        run_line_command(cluster, "set-limit", "north-south", "--limit", "100MW")
        expected_exports = export_shifts(cluster)
        survivor = directories.pop(cluster.wait_for_leader(0))
        cluster.kill_node(*REPLICAS)
        for directory in directories.values():
            shutil.rmtree(directory.data_directory)
        for path in (survivor.raft_directory / "files").glob("accepted-*"):
            flip_bit(path, 4096)

        result = run_cerise("node", "force-recover", survivor.path, "--discard-log", "--confirm")
        cluster.start()

        assert client.get_shift(shift.id, "north").status == "accepted"
        assert export_shifts(cluster) == expected_exports
        assert request_shift(client).reason == "line_unconfirmed"
        run_line_command(cluster, "confirm", "north-south")
        refusal = request_shift(client, power_kw=70_000)
        assert (refusal.reason, refusal.free_kw) == ("capacity", 60_000)
        assert "Ice" in run_line_command(cluster, "show", "north-south")
        assert "other than the limits" in result.stdout
