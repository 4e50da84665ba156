"""An alliance whose nodes change between two releases, until the activation."""

import random
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from cerise.bench.faults.catalog import FAULT_KINDS
from cerise.bench.faults.run import LocalRun
from cerise.cluster.local import LocalCluster
from cerise.cluster.rolling_restart import restart_nodes

_FAULTS_PER_DRAW = 10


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


def inject_mixed_faults(
    run: LocalRun,
    checkout: Path,
    kinds: tuple[str, ...],
    fault_count: int,
    gap_seconds: float,
    seed: int,
) -> None:
    """Upgrade or downgrade to a random half of the nodes before each ten faults."""
    cluster, generator = run.cluster, random.Random(seed)
    names = [node.name for node in cluster.alliance.nodes]
    kinds = tuple(kind for kind in kinds if kind in (*FAULT_KINDS, "long-outage"))
    previous_names = names
    for first in range(0, fault_count, _FAULTS_PER_DRAW):
        old_names = generator.sample(names, len(names) // 2)
        select_releases(cluster, checkout, old_names)
        for name in sorted(set(old_names) ^ set(previous_names)):
            cluster.restart_node(name)
        previous_names = old_names
        count = min(_FAULTS_PER_DRAW, fault_count - first)
        run.injector.inject_faults(kinds, count, gap_seconds, generator.getrandbits(32))


def activate_release(run: LocalRun, checkout: Path, seed: int) -> None:
    """Upgrade every node. Then activate while replicas and gateways are killed and cut off."""
    select_releases(run.cluster, checkout, [])
    restart_nodes(run.cluster, None, lambda _: None)
    command = [sys.executable, "-m", "cerise", "member", "activate", "--cluster", run.cluster.path]
    version = run.cluster.alliance.active_version
    kinds = "kill", "pause", "isolate-node", "cut-regions", "kill-gateway"
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        # The command requires an answer from every node before it signs.
        while run.cluster.alliance.active_version == version and process.poll() is None:
            time.sleep(0.002)
        run.injector.inject_faults(kinds, len(kinds), 0.02, seed)
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    run.session.observations.active_version = run.cluster.alliance.active_version
