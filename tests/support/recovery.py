"""The forced recovery of a region of a real cluster."""

import shutil
from pathlib import Path

from cerise.cluster.local import LocalCluster
from tests.support.clusters import run_cerise


def recover_north_from_backup(cluster: LocalCluster, backup_path: Path) -> None:
    names = [f"north-replica-{index}" for index in range(3)]
    cluster.kill_node(*names)
    for name in names:
        shutil.rmtree(cluster.get_node_directory(name).data_directory)
    node_path = cluster.get_node_directory(names[0]).path
    run_cerise("node", "restore", backup_path, node_path)
    output = run_cerise("node", "force-recover", node_path, "--confirm").stdout
    assert "cerise line confirm" in output
    cluster.start()
