"""The demonstration's cluster: the default alliance with short rounds and generated history."""

import math
import os
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.privacy import PrivacySettings
from cerise.config.raft import RaftSettings
from cerise.config.topology import Topology
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.learning.history.registration import store_generated_history
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.synthetic import generate_history

FULL_SIZE_CORE_COUNT = 16
_HISTORY_DAY_COUNT = 60
# Rounds pass from the cluster's creation until the demonstration begins.
_START_ALLOWANCE_SECONDS = 60


@dataclass(frozen=True)
class Scale:
    """The sizes that depend on the machine. `note` says what was reduced."""

    topology: Topology
    history_site_count: int
    site_count: int
    request_rate: int
    note: str = ""


def choose_scale() -> Scale:
    """Return the default alliance with secure parameters, at a size that the cores can carry."""
    topology = load_topology()
    core_count = len(os.sched_getaffinity(0))
    if core_count >= FULL_SIZE_CORE_COUNT:
        training = TrainingSettings(period_seconds=4.0, grace_seconds=1.0)
        return Scale(replace(topology, training=training), 643, 84, 300)
    topology = replace(
        topology,
        regions=tuple(replace(region, gateway_count=1) for region in topology.regions),
        raft=RaftSettings(heartbeat_ms=100, election_timeout_ms=1000),
        training=TrainingSettings(period_seconds=6.0, grace_seconds=2.0, hidden_width=64),
    )
    note = (
        f"{core_count} cores are fewer than {FULL_SIZE_CORE_COUNT}, so the model, the histories "
        "and the load are smaller, and a failed leader is detected after 1 s"
    )
    return Scale(topology, 100, 28, 40, note)


def create_demo_cluster(path: Path, scale: Scale, duration_seconds: float) -> None:
    """Create the cluster directory, with a standby for the first region, and fill each history."""
    period_seconds = scale.topology.training.period_seconds
    # The history's whole privacy budget is spent over the demonstration's few rounds.
    round_count = math.ceil((duration_seconds + _START_ALLOWANCE_SECONDS) / period_seconds)
    privacy = PrivacySettings(budget_period="lifetime", backlog_round_count=round_count)
    first, *others = scale.topology.regions
    regions = replace(first, standby_region_index=1), *others
    topology = replace(scale.topology, regions=regions, privacy=privacy)
    alliance = initialize_cluster(path, topology)
    for node in alliance.list_nodes(Role.OPERATOR):
        history = generate_history(
            topology.operators[node.index].name,
            topology.regions[node.region_index].name,
            alliance.start_time_seconds,
            scale.history_site_count,
            _HISTORY_DAY_COUNT,
        )
        data_directory = ClusterDirectory(path).get_node_directory(node.name).data_directory
        store_generated_history(HistoryStore(data_directory / DIRECTORY_NAME), history)
