"""Training rounds in one process, with the operators' own update and model-step code."""

import hashlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacySettings
from cerise.config.training import TrainingSettings
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.ledger import register_sites
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Span, sample_units
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import Trainer, compute_gradient_sum
from cerise.learning.training.gradient import Update, UpdateMechanism
from cerise.learning.training.optimizer import ModelState, apply_update_sum, create_initial_state


@dataclass(frozen=True)
class Quantizer:
    """The fixed-point encoding of the encryption layer. Decryption yields the exact integer sum."""

    quantize_update: Callable[[FloatArray], NDArray[np.int32]]
    step: float


class SimulatedOperator:
    """An operator whose sites are in memory and all start in the first backlog round."""

    def __init__(
        self, sites: Sequence[HourlySeries], schedule: PrivacySchedule, trainer: Trainer, seed: str
    ) -> None:
        self._site_by_name = {site.name: site for site in sites}
        self._spans = [Span(site.name, site.start_hour, site.end_hour) for site in sites]
        round_number = schedule.backlog_rounds.start - 1
        self._schedule = register_sites(schedule, round_number, self._spans, round_number)
        self._mechanism = UpdateMechanism(schedule.settings, trainer)
        self._random = SecureRandom(hashlib.sha256(seed.encode()).digest())

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        sample = sample_units(self._spans, self._schedule, round_number, self._random)
        units = [
            self._site_by_name[name].select_hours(start, end) for name, start, end in sample.units
        ]
        return self._mechanism.compute_update(state, units, self._random)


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
        first_round = privacy.backlog_first_round
        rounds = range(first_round, first_round + privacy.backlog_round_count)
        (state,) = deque(self.run_rounds(operators, privacy, executor, rounds), maxlen=1)
        return encode_compact_model(state)

    def run_rounds(
        self,
        operators: Sequence[Sequence[HourlySeries]],
        privacy: PrivacySettings,
        executor: Executor,
        round_numbers: Iterable[int],
    ) -> Iterator[ModelState]:
        """Yield the state after each of `round_numbers`."""
        schedule = PrivacySchedule(
            privacy, 3600 * self.start_hour, TrainingSettings().period_seconds
        )
        state = create_initial_state(self.layout, f"{self.seed}".encode())
        members = [
            SimulatedOperator(sites, schedule, self.trainer, f"{self.seed} {index}")
            for index, sites in enumerate(operators)
        ]

        def contribute(member: SimulatedOperator) -> tuple[NDArray[np.int32], float] | None:
            update = member.compute_update(state, round_number)
            return (
                None
                if update is None
                else (self.quantizer.quantize_update(update.values), update.activity)
            )

        for round_number in round_numbers:  # noqa: B007
            total, activities = np.zeros(self.layout.parameter_count, np.int32), []
            for values, activity in filter(None, executor.map(contribute, members)):
                total += values
                activities.append(activity)
            if len(members) == 1:
                # An operator that trains its own model is not limited by the solo allowance.
                activities *= 2
            state = apply_update_sum(state, total * self.quantizer.step, activities)
            yield state
