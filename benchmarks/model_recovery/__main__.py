"""Train on 14 operator processes, poison the model through one, and restore a checkpoint.

Run `python -m benchmarks.model_recovery DIRECTORY` from the repository. It takes about 10 minutes,
and fails unless the alert's metric rises, 9 votes change nothing and 10 restore the checkpoint.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from msgspec.structs import replace

from cerise.cluster import provisioning
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import TRAINING_ROLES
from cerise.config.alliance import Role
from cerise.config.privacy import PrivacySettings
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.learning.history.registration import store_generated_history
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.synthetic import generate_history
from cerise.rounds.operator.checkpoints import INTERVAL_ROUND_COUNT

TRAINING = TrainingSettings(period_seconds=4, grace_seconds=4, hidden_width=16)
# A large budget lets few sites, and so little processor time, give large steps.
PRIVACY = PrivacySettings(
    budget_period="lifetime", epsilon=50, noise_multiplier=1, backlog_round_count=288
)
SITE_COUNT = 40
HONEST_ROUND_COUNT = 60
ALERT_RATIO = 1.05


def run_command(cluster: LocalCluster, *arguments: object) -> Any:
    command = [sys.executable, "-m", "cerise", *map(str, arguments), "--format", "json"]
    return json.loads(subprocess.check_output([*command, "--cluster", str(cluster.path)]))


def wait_until(get_value: Callable[[], Any], timeout_seconds: float = 900) -> Any:
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no result within timeout_seconds={timeout_seconds}")
        time.sleep(TRAINING.period_seconds)
    return value


def create_cluster(path: Path) -> None:
    """Create an alliance whose next checkpoint is due after HONEST_ROUND_COUNT rounds."""
    age_seconds = (INTERVAL_ROUND_COUNT - HONEST_ROUND_COUNT) * TRAINING.period_seconds
    topology = replace(load_topology(), training=TRAINING, privacy=PRIVACY)
    with mock.patch.object(provisioning, "time", mock.Mock(time=lambda: time.time() - age_seconds)):
        alliance = provisioning.initialize_cluster(path, topology)
    for node in alliance.list_nodes(Role.OPERATOR):
        directory = LocalCluster(path).get_node_directory(node.name).data_directory
        history = generate_history(node.name, "north", int(time.time()), SITE_COUNT, 60)
        store_generated_history(HistoryStore(directory / DIRECTORY_NAME), history)


def run_recovery(cluster: LocalCluster) -> None:
    names = [operator.name for operator in cluster.alliance.topology.operators]
    *_, honest_node, faulty_node = (node.name for node in cluster.list_nodes([Role.OPERATOR]))

    def get_gauge(name: str) -> float:
        page = (cluster.fetch_admin_page(honest_node, "/metrics") or b"").decode()
        match = re.search(rf"^cerise_model_loss_{name} (\S+)$", page, re.MULTILINE)
        return float(match[1] if match else "nan")

    def report_stage(stage: str) -> None:
        loss = run_command(cluster, "policy", "score", "--operator", names[-2])["model_loss_ratio"]
        version, gauge = (
            cluster.get_node_status(honest_node)["model_round"],
            get_gauge("over_checkpoint"),
        )
        print(f"{stage}: version {version}, loss {loss:.3f}, alert metric {gauge:.3f}", flush=True)

    def wait_for_votes(count: int) -> dict[str, Any]:
        def list_rounds() -> list[dict[str, Any]]:
            rounds = run_command(cluster, "round", "list", "--limit", 100)["rounds"]
            return [r for r in rounds if r["model_digest"] and len(r["restore_votes"]) == count]

        summary: dict[str, Any] = wait_until(list_rounds)[-1]
        return summary

    wait_until(lambda: (cluster.get_node_status(honest_node)["model_round"] or 0) >= 288)
    report_stage("trained")
    trainer_path = cluster.get_node_directory(faulty_node).data_directory / "trainer.toml"
    function = f"{__package__}.faulty_trainer:compute_gradient_sum"
    trainer_path.write_text(f'function = "{function}"\nclipping = "trainer"\n')
    cluster.restart_node(faulty_node)
    wait_until(lambda: get_gauge("over_checkpoint") > ALERT_RATIO)
    report_stage("poisoned")

    checkpoints = run_command(cluster, "model", "checkpoints", "--operator", names[0])[
        "checkpoints"
    ]
    print(checkpoints, flush=True)
    best = min(checkpoints, key=lambda each: each["loss_ratio"])
    for name in names[:9]:
        run_command(cluster, "model", "restore", best["round_number"], "--operator", name)
    if wait_for_votes(9)["model_digest"] == best["digest"]:
        raise AssertionError("9 votes restored the checkpoint")
    report_stage("9 votes")
    cluster.stop_node(faulty_node)
    run_command(cluster, "model", "restore", best["round_number"], "--operator", names[9])
    summary = wait_for_votes(10)
    if summary["model_digest"] != best["digest"]:
        raise AssertionError(f"round {summary['round_number']} did not publish the checkpoint")
    report_stage(f"restored in round {summary['round_number']}")
    wait_until(lambda: get_gauge("over_checkpoint") < ALERT_RATIO)
    report_stage("alert cleared")
    print(run_command(cluster, "round", "list", "--limit", 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="A new directory for the cluster.")
    path = parser.parse_args().directory
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[2])
    create_cluster(path)
    with LocalCluster(path) as cluster:
        cluster.start(TRAINING_ROLES)
        run_recovery(cluster)


if __name__ == "__main__":
    main()
