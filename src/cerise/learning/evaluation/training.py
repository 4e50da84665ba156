"""Training rounds in one process, with the operators' own update and model-step code."""

import hashlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.learning.forecast import Policy, load_policy
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import TrainingHistory
from cerise.learning.training.gradient import compute_update
from cerise.learning.training.optimizer import ModelState, apply_update_sum, create_initial_state


@dataclass(frozen=True)
class Quantizer:
    """The fixed-point encoding of the encryption layer. Decryption yields the exact integer sum."""

    quantize_update: Callable[[FloatArray], NDArray[np.int32]]
    step: float


def run_rounds(
    histories: Sequence[TrainingHistory],
    layout: ModelLayout,
    schedule: PrivacySchedule,
    quantizer: Quantizer,
    label: str,
    executor: Executor | None = None,
) -> Iterator[ModelState]:
    """Yield the state after each backlog round. `label` seeds all randomness."""
    state = create_initial_state(layout, label.encode())
    streams = [
        SecureRandom(hashlib.sha256(f"{label} {index}".encode()).digest())
        for index in range(len(histories))
    ]

    def contribute(index: int) -> NDArray[np.int32]:
        update = compute_update(state, histories[index], schedule, round_number, streams[index])
        return quantizer.quantize_update(update)

    for round_number in schedule.backlog_rounds:  # noqa: B007
        total = np.zeros(layout.update_length, np.int32)
        for values in (executor.map if executor else map)(contribute, range(len(histories))):
            total += values
        state = apply_update_sum(state, total * quantizer.step, len(histories))
        yield state


def publish_policy(state: ModelState) -> Policy:
    """Return the policy as a site would have it: through the compact form."""
    return load_policy(encode_compact_model(state))
