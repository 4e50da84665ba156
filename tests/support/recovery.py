"""The recovery of a region of a real cluster."""

import shutil
from pathlib import Path
from typing import Any

from cerise.cluster.local import LocalCluster
from tests.support.clusters import run_cerise, run_cerise_json, wait_until

NORTH_REPLICAS = [f"north-replica-{index}" for index in range(3)]


def destroy_disks(cluster: LocalCluster, names: list[str]) -> None:
    cluster.kill_node(*names)
    for name in names:
        if (path := cluster.get_node_directory(name).data_directory).exists():
            shutil.rmtree(path)


def recover_region(path: Path, *options: object, region: str = "north") -> Any:
    """Run `cerise region recover --confirm` in the authority's `path`, and return its JSON."""
    command = ("region", "recover", region, "--cluster", path, "--confirm", "--wait", "2m")
    return run_cerise_json(*command, *options)


def resume_restarted_region(cluster: LocalCluster, replica_name: str) -> None:
    """Follow the advice of north's recovery, which awaits the restarted region of that replica."""
    command = ("region", "recover", "north", "--cluster", cluster.path, "--confirm", "--wait", "2s")
    wait_until(lambda: "cerise node resume" in run_cerise_json(*command, exit_code=4)["error"])
    run_cerise("node", "resume", cluster.get_node_directory(replica_name).path)


def restore_north_from_backup(cluster: LocalCluster, backup_path: Path) -> None:
    destroy_disks(cluster, NORTH_REPLICAS)
    run_cerise("node", "restore", backup_path, cluster.get_node_directory(NORTH_REPLICAS[0]).path)
