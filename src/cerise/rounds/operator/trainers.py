"""The trainers that `[training] trainer` selects."""

from pathlib import Path
from typing import Protocol

import numpy as np
import structlog
from prometheus_client import CollectorRegistry, Gauge

from cerise.config.alliance import LOCAL_HOSTS, Alliance, Role
from cerise.errors import InputError
from cerise.learning.model.layout import UPDATE_NORM_BOUND, FloatArray, Network
from cerise.learning.training.optimizer import ModelState

# Each operator's observations deviate from the true parameters by this much, relatively.
_OBSERVATION_NOISE = 0.5
_TRUE_PARAMETER_BOUND = 0.05
_logger = structlog.get_logger(__name__)


class Trainer(Protocol):
    """Computes an operator's update. It never sees a ciphertext or a key."""

    def compute_update(self, state: ModelState, round_number: int) -> FloatArray:
        """Return the clipped, noised gradient at `state`, after charging its privacy cost on disk.

        It is called at most once per round, from one thread.
        """


class MonitoredTrainer:
    """Reports the networks without training data in this operator's own log, status and metrics.

    The update is passed on as it is, so aggregators and other operators learn nothing from this.
    """

    def __init__(self, trainer: Trainer, registry: CollectorRegistry) -> None:
        self._trainer = trainer
        # Of the latest update. None before the first.
        self.networks_without_data: list[Network] | None = None
        self._gauge = Gauge(
            "cerise_has_training_data",
            "Whether this operator's latest update had training data for the network.",
            ["network"],
            registry=registry,
        )

    def compute_update(self, state: ModelState, round_number: int) -> FloatArray:
        update = self._trainer.compute_update(state, round_number)
        # A step weight depends on the time spans of the series, never on their readings.
        networks = []
        for network, weight in zip(Network, update[state.layout.parameter_count :], strict=False):
            self._gauge.labels(network).set(int(weight != 0))
            if weight == 0:
                networks.append(network)
        if networks and networks != self.networks_without_data:
            _logger.warning(
                "no training data",
                round=round_number,
                networks=", ".join(networks),
                correction="import prices and recent meter readings with `cerise data import`",
            )
        self.networks_without_data = networks
        return update


class RegressionTrainer:
    """Least-squares estimation of a public random vector from noisy observations of it.

    Its data derives from the operator index and the round, so anybody can recompute its updates.
    It reads no history and adds no privacy noise.
    """

    def __init__(self, operator_index: int) -> None:
        self._operator_index = operator_index

    def compute_update(self, state: ModelState, round_number: int) -> FloatArray:
        layout = state.layout
        true_parameters = create_true_parameters(layout.parameter_count)
        generator = np.random.default_rng([self._operator_index, round_number])
        noise = generator.random(layout.parameter_count, np.float32) * 2 - 1
        gradient = state.parameters - true_parameters * (1 + _OBSERVATION_NOISE * noise)
        norm = float(np.sqrt(np.square(gradient).sum(dtype=np.float64)))
        update = np.zeros(layout.update_length, np.float32)
        # The factor leaves room within the bound for the step weights.
        update[: layout.parameter_count] = gradient * min(1, 0.9 * UPDATE_NORM_BOUND / norm)
        update[[layout.get_weight_index(network) for network in Network]] = layout.full_step_weight
        return update


def create_true_parameters(parameter_count: int) -> FloatArray:
    """Return the vector that RegressionTrainer estimates."""
    uniform = np.random.default_rng(0).random(parameter_count, np.float32)
    return (uniform * 2 - 1) * np.float32(_TRUE_PARAMETER_BOUND)


def create_trainer(alliance: Alliance, operator_index: int, data_directory: Path) -> Trainer:
    """Return the configured trainer of one operator.

    Raises InputError if updates from private data would leave the machine under test parameters.
    """
    settings = alliance.topology.training
    if settings.trainer == "regression":
        return RegressionTrainer(operator_index)
    nodes = [*alliance.list_nodes(Role.OPERATOR), *alliance.list_nodes(Role.AGGREGATOR)]
    if not settings.is_secure and any(node.host not in LOCAL_HOSTS for node in nodes):
        raise InputError(
            f'[training] parameter_set="{settings.parameter_set}" gives no privacy, so '
            f'trainer="{settings.trainer}" may use it only in a local cluster; create the alliance '
            'with parameter_set="secure"'
        )
    # Imported on use: the privacy accountant loads SciPy.
    from cerise.learning.training.update import UpdateProducer

    return UpdateProducer(
        data_directory,
        alliance.topology.privacy,
        alliance.start_time_seconds,
        settings.period_seconds,
    )
