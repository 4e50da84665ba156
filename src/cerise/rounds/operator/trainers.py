"""The trainers that `[training] trainer` selects."""

from pathlib import Path
from typing import Protocol

import numpy as np

from cerise.config.alliance import LOCAL_HOSTS, NEVER_TRAINED_ROUND, Alliance, Role
from cerise.errors import InputError
from cerise.learning.model.layout import FloatArray
from cerise.learning.privacy.accounts import Membership
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.training.bounds import UPDATE_NORM_BOUND
from cerise.learning.training.gradient import Update
from cerise.learning.training.optimizer import ModelState
from cerise.learning.training.update import UpdateProducer
from cerise.rounds.schedule import create_privacy_schedule

# Each operator's observations deviate from the true parameters by this much, relatively.
_OBSERVATION_NOISE = 0.5
_TRUE_PARAMETER_BOUND = 0.05


class Trainer(Protocol):
    """Computes an operator's update. It never sees a ciphertext or a key."""

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        """Return the clipped, noised gradient at `state`, after charging its privacy cost on disk.

        It is called at most once per round, from one thread. None abstains from the round.
        """


class RegressionTrainer:
    """Least-squares estimation of a public random vector from noisy observations of it.

    Its data derives from the operator index and the round, so anybody can recompute its updates.
    It reads no history and adds no privacy noise.
    """

    def __init__(self, operator_index: int) -> None:
        self._operator_index = operator_index

    def compute_update(self, state: ModelState, round_number: int) -> Update:
        layout = state.layout
        true_parameters = create_true_parameters(layout.parameter_count)
        generator = np.random.default_rng([self._operator_index, round_number])
        noise = generator.random(layout.parameter_count, np.float32) * 2 - 1
        gradient = state.parameters - true_parameters * (1 + _OBSERVATION_NOISE * noise)
        norm = float(np.sqrt(np.square(gradient).sum(dtype=np.float64)))
        gradient *= min(1, 0.9 * UPDATE_NORM_BOUND / norm)
        return Update(gradient.astype(np.float32, copy=False))


def create_true_parameters(parameter_count: int) -> FloatArray:
    """Return the vector that RegressionTrainer estimates."""
    uniform = np.random.default_rng(0).random(parameter_count, np.float32)
    return (uniform * 2 - 1) * np.float32(_TRUE_PARAMETER_BOUND)


def create_trainer(
    alliance: Alliance, operator_index: int, data_directory: Path, confirmation: LedgerConfirmation
) -> Trainer:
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
    membership = Membership(
        f"{alliance.cluster_id}/{operator_index}",
        operator_index in alliance.added_operator_indexes,
        any(
            alliance.operator_public_keys[index] and round_number != NEVER_TRAINED_ROUND
            for index, round_number in alliance.departure_rounds.items()
        ),
    )
    schedule = create_privacy_schedule(alliance)
    return UpdateProducer(data_directory, schedule, confirmation, membership)
