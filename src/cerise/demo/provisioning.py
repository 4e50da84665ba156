"""The demonstration's cluster: the default alliance with short rounds and generated history."""

import math
import os
from dataclasses import dataclass
from pathlib import Path

import msgspec

from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.privacy import PrivacySettings
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.synthetic import generate_history

FULL_SIZE_CORE_COUNT = 16
_HISTORY_DAY_COUNT = 60
# Rounds pass from the cluster's creation until the demonstration begins.
_START_ALLOWANCE_SECONDS = 60


@dataclass(frozen=True)
class Scale:
    """The sizes that depend on the machine. Encryption always uses the secure parameters."""

    hidden_width: int
    period_seconds: float
    history_site_count: int
    site_count: int
    request_rate: int


FULL_SCALE = Scale(TrainingSettings().hidden_width, 4.0, 643, 84, 300)
REDUCED_SCALE = Scale(64, 5.0, 100, 28, 60)


def choose_scale() -> Scale:
    """Return the full scale if this process may use FULL_SIZE_CORE_COUNT cores."""
    return FULL_SCALE if len(os.sched_getaffinity(0)) >= FULL_SIZE_CORE_COUNT else REDUCED_SCALE


def create_demo_cluster(path: Path, scale: Scale, duration_seconds: float) -> None:
    """Create the cluster directory, and fill each operator's private history."""
    training = TrainingSettings(
        period_seconds=scale.period_seconds,
        grace_seconds=scale.period_seconds / 4,
        hidden_width=scale.hidden_width,
    )
    # The history's whole privacy budget is spent over the demonstration's few rounds.
    round_count = math.ceil((duration_seconds + _START_ALLOWANCE_SECONDS) / scale.period_seconds)
    privacy = PrivacySettings(backlog_round_count=round_count)
    topology = msgspec.structs.replace(load_topology(), training=training, privacy=privacy)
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
        HistoryStore(data_directory / DIRECTORY_NAME).append_series(history)
