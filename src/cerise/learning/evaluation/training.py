"""Training rounds in one process, with the operators' own update and model-step code."""

import hashlib
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacySettings
from cerise.config.training import TrainingSettings
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.ledger import Entrant, register_sites
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Span, sample_units
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import Trainer, compute_gradient_sum
from cerise.learning.training.gradient import Update, UpdateMechanism
from cerise.learning.training.gradient_quorum import GradientQuorum, is_sum_decryptable
from cerise.learning.training.optimizer import ModelState, apply_update_sum, create_initial_state


@dataclass(frozen=True)
class Quantizer:
    """The fixed-point encoding of the encryption layer. Decryption yields the exact integer sum."""

    quantize_update: Callable[[FloatArray], NDArray[np.int32]]
    step: float


class SimulatedOperator:
    """An operator whose sites are in memory. Those that it has at first start together."""

    def __init__(
        self, sites: Sequence[HourlySeries], schedule: PrivacySchedule, trainer: Trainer, seed: str
    ) -> None:
        self.schedule = schedule
        self.quorum = GradientQuorum(schedule)
        self._mechanism = UpdateMechanism(schedule.settings, trainer)
        self._random = SecureRandom(hashlib.sha256(seed.encode()).digest())
        self.set_history(sites, schedule.backlog_rounds.start - 1)

    def set_history(self, sites: Sequence[HourlySeries], round_number: int) -> None:
        """Replace the readings during `round_number`, and enter the new sites in the ledger."""
        self._site_by_name = {site.name: site for site in sites}
        self._spans = [Span(site.name, site.start_hour, site.end_hour) for site in sites]
        entrants = [Entrant([span.name], span.has_start_history) for span in self._spans]
        # No simulated disk fails, so every round counts as confirmed.
        self.schedule = register_sites(self.schedule, round_number, entrants, sys.maxsize)

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        sample = sample_units(self._spans, self.schedule, round_number, self._random)
        units = [
            self._site_by_name[name].select_hours(start, end) for name, start, end in sample.units
        ]
        round_kind = self.schedule.get_round_kind(round_number)
        is_permitted = self.quorum.is_gradient_permitted(round_number)
        update = self._mechanism.compute_update(
            state, units, self._random, round_kind, is_permitted
        )
        if update is None or not self.schedule.settings.has_site_ledger:
            return update
        return replace(update, activity=self.quorum.limit_activity(round_number, update.activity))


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
        members = [
            SimulatedOperator(sites, schedule, self.trainer, f"{self.seed} {index}")
            for index, sites in enumerate(operators)
        ]
        for round_number in schedule.backlog_rounds:
            state = self.run_round(members, state, round_number, executor)
        return encode_compact_model(state)

    def run_round(
        self,
        members: Sequence[SimulatedOperator],
        state: ModelState,
        round_number: int,
        executor: Executor,
    ) -> ModelState:
        """Return the state that the round publishes, or `state` if it aborts."""

        def contribute(member: SimulatedOperator) -> tuple[NDArray[np.int32], Update] | None:
            update = member.compute_update(state, round_number)
            return (
                None if update is None else (self.quantizer.quantize_update(update.values), update)
            )

        total, updates = np.zeros(self.layout.parameter_count, np.int32), []
        for values, update in filter(None, executor.map(contribute, members)):
            total += values
            updates.append(update)
        if members[0].schedule.settings.has_site_ledger:
            reports = dict(enumerate(updates))
            for index, member in enumerate(members):
                member.quorum.record_manifest(round_number, reports, len(members), index)
            if not is_sum_decryptable(updates, len(members)):
                return state
        activities = [update.activity for update in updates]
        if len(members) == 1:
            # An operator that trains its own model is not limited by the solo allowance.
            activities *= 2
        return apply_update_sum(state, total * self.quantizer.step, activities)
