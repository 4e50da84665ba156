"""Training rounds in one process, with the operators' own update and model-step code."""

import hashlib
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacySettings
from cerise.config.training import TrainingSettings
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries, TrainingHistory
from cerise.learning.trainer import Trainer, compute_gradient_sum
from cerise.learning.training.gradient import compute_update
from cerise.learning.training.optimizer import apply_update_sum, create_initial_state


@dataclass(frozen=True)
class Quantizer:
    """The fixed-point encoding of the encryption layer. Decryption yields the exact integer sum."""

    quantize_update: Callable[[FloatArray], NDArray[np.int32]]
    step: float


@dataclass(frozen=True)
class Simulation:
    """An alliance that starts at `start_hour`. `seed` fixes all its randomness."""

    layout: ModelLayout
    quantizer: Quantizer
    start_hour: int
    seed: int
    trainer: Trainer = compute_gradient_sum

    def train_model(
        self,
        operators: Sequence[Sequence[HourlySeries]],
        privacy: PrivacySettings,
        executor: Executor,
    ) -> bytes:
        """Return the inference file after the last backlog round, given each operator's sites."""
        schedule = PrivacySchedule(
            privacy, 3600 * self.start_hour, TrainingSettings().period_seconds
        )
        state = create_initial_state(self.layout, f"{self.seed}".encode())
        streams = [
            SecureRandom(hashlib.sha256(f"{self.seed} {index}".encode()).digest())
            for index in range(len(operators))
        ]

        def contribute(sites: Sequence[HourlySeries], random: SecureRandom) -> NDArray[np.int32]:
            history = TrainingHistory(sites)
            update = compute_update(state, history, schedule, round_number, random, self.trainer)
            return self.quantizer.quantize_update(update)

        for round_number in schedule.backlog_rounds:  # noqa: B007
            total = np.zeros(self.layout.update_length, np.int32)
            for values in executor.map(contribute, operators, streams):
                total += values
            state = apply_update_sum(state, total * self.quantizer.step, len(operators))
        return encode_compact_model(state)
