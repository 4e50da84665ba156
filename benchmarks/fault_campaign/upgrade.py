"""An alliance whose nodes change between two releases, until the activation."""

import random
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np

from cerise.bench.faults.run import LocalRun
from cerise.bench.load.record import STORED_DTYPE, Record, get_row_bytes
from cerise.cluster.local import LocalCluster
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.version_rules import protects_outcomes


def select_releases(cluster: LocalCluster, checkout: Path, names: list[str]) -> None:
    """From their next start, the nodes of `names` run `checkout`, and the others this release."""
    for node in cluster.alliance.nodes:
        link = cluster.get_node_directory(node.name).path / "release"
        link.unlink(missing_ok=True)
        if node.name in names:
            link.symlink_to(checkout)


def count_starts(cluster: LocalCluster) -> Counter[str]:
    """Return how many node processes have imported each checkout."""
    paths = cluster.path.glob("nodes/*/releases.log")
    return Counter(line for path in paths for line in path.read_text().splitlines())


def mix_releases(cluster: LocalCluster, checkout: Path, generator: random.Random) -> None:
    """Upgrade three nodes, and take others back, so that half of them run `checkout`."""
    names = [node.name for node in cluster.alliance.nodes]
    old_names = [x for x in names if (cluster.get_node_directory(x).path / "release").exists()]
    new_names = [each for each in names if each not in old_names]
    upgraded = generator.sample(old_names, 3 if new_names else len(names) // 2)
    downgraded = generator.sample(new_names, 3 if new_names else 0)
    select_releases(cluster, checkout, [x for x in old_names if x not in upgraded] + downgraded)
    for name in upgraded + downgraded:
        cluster.restart_node(name)


def activate_release(run: LocalRun, checkout: Path, seed: int) -> None:
    """Upgrade every node. Then activate while replicas and gateways are killed and cut off."""
    select_releases(run.cluster, checkout, [])
    restart_nodes(run.cluster, None, lambda _: None)
    command = [sys.executable, "-m", "cerise", "member", "activate", "--cluster", run.cluster.path]
    version = run.cluster.alliance.active_version
    kinds = "kill", "pause", "isolate-node", "cut-regions", "kill-gateway"
    observations = run.session.observations
    observations.details["activation_start_time"] = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        # The command requires an answer from every node before it signs.
        while run.cluster.alliance.active_version == version and process.poll() is None:
            time.sleep(0.002)
        run.injector.inject_faults(kinds, len(kinds), 0.02, seed)
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    observations.active_version = run.cluster.alliance.active_version
    observations.details["activation_time"] = time.monotonic()
    if not protects_outcomes(version):
        observations.details["protection_time"] = time.monotonic()


def drop_unprotected_exports(record: Record) -> None:
    """Before cluster version 6, no other region stores a cancellation that found no shift."""
    observations = record.observations
    is_early = record.responses["time"] < observations.details.get("protection_time", 0)
    for index, data in enumerate(observations.exports):
        rows = np.frombuffer(data, STORED_DTYPE)
        is_kept = (rows["power_kw"] > 0) | ~np.isin(
            rows["number"], record.responses["number"][is_early]
        )
        observations.exports[index] = get_row_bytes(rows)[is_kept].tobytes()
