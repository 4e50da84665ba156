"""The operators' histories and privacy budgets, in a local run with the policy trainer."""

import subprocess
import sys

import msgspec

from cerise.bench.load.record import BudgetReading, ModelRecord
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Node, Role
from cerise.learning.history.registration import store_generated_history
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.synthetic import generate_history

_SITE_COUNT = 20
_DAY_COUNT = 30


def list_trainers(cluster: LocalCluster) -> list[Node]:
    """Return the operators that train on meter readings."""
    training = cluster.alliance.topology.training
    is_private = training.enabled and training.trainer == "policy"
    return cluster.alliance.list_nodes(Role.OPERATOR) if is_private else []


def import_history(cluster: LocalCluster, node: Node) -> None:
    """Store and register the same generated readings every time."""
    alliance = cluster.alliance
    region = alliance.topology.regions[node.region_index].name
    history = generate_history(
        node.name, region, alliance.start_time_seconds, _SITE_COUNT, _DAY_COUNT
    )
    data_directory = cluster.get_node_directory(node.name).data_directory
    store_generated_history(HistoryStore(data_directory / DIRECTORY_NAME), history)


def record_budget(cluster: LocalCluster, node: Node, models: ModelRecord) -> None:
    """Append what `cerise policy budget` prints for the operator."""
    options = ["--cluster", str(cluster.get_node_directory(node.name).path), "--format", "json"]
    output = subprocess.check_output([sys.executable, "-m", "cerise", "policy", "budget", *options])
    models.budgets.setdefault(node.name, []).append(msgspec.json.decode(output, type=BudgetReading))
