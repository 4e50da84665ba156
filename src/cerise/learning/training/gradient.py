"""One operator's update for one round: sampled, clipped, noised and bounded. No I/O."""

import math

import numpy as np

from cerise.errors import CeriseError
from cerise.learning.features import Examples
from cerise.learning.model.layout import UPDATE_NORM_BOUND, FloatArray, Network
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import sample_private_examples, sample_windows
from cerise.learning.series import TrainingHistory
from cerise.learning.trainer import Trainer, compute_gradient_sum
from cerise.learning.training.optimizer import ModelState

CLIP_NORM = 1.0
WINDOW_BATCH_SIZE = 64
# The expected examples per unit of noise multiplier at which the step has its full size. A round
# with fewer takes a proportionally smaller step, so that noise does not erode a trained model.
FULL_STEP_SIGNAL = 500.0
# The examples that one call of a trainer receives, which bounds its memory.
MAX_CALL_EXAMPLES = 1024
# The two gradients together stay just under the bound, which leaves room for the step weights.
_NETWORK_NORM = 0.7 * UPDATE_NORM_BOUND


def compute_update(
    state: ModelState,
    history: TrainingHistory,
    schedule: PrivacySchedule,
    round_number: int,
    random: SecureRandom,
    trainer: Trainer = compute_gradient_sum,
) -> FloatArray:
    """Return an update within the layout's norm and coordinate bounds.

    The meter gradient is differentially private as `schedule` states, provided that the caller
    releases at most one update per `round_number`. The price gradient depends on market prices
    alone, which all sites of a zone share, and gets no noise.
    """
    layout, settings = state.layout, schedule.settings
    update = np.zeros(layout.update_length, np.float32)
    for network in Network:
        gradient = update[layout.get_network_slice(network)]
        if network is Network.PRICE or settings.unit == "none":
            series_list = history.prices if network is Network.PRICE else history.meters
            examples = sample_windows(series_list, WINDOW_BATCH_SIZE, random)
            _add_gradient(update, state, network, examples, None, trainer)
            step_weight = len(examples.inputs) / WINDOW_BATCH_SIZE
        else:
            sample = sample_private_examples(history.meters, schedule, round_number, random)
            _add_gradient(update, state, network, sample.examples, CLIP_NORM, trainer)
            random.add_gaussian_noise(gradient, settings.noise_multiplier * CLIP_NORM)
            step_weight = sample.expected_count / settings.noise_multiplier / FULL_STEP_SIGNAL
        _normalize_gradient(gradient, layout.coordinate_bound)
        update[layout.get_weight_index(network)] = min(1.0, step_weight) * layout.full_step_weight
    return update


def _add_gradient(
    update: FloatArray,
    state: ModelState,
    network: Network,
    examples: Examples,
    clip_norm: float | None,
    trainer: Trainer,
) -> None:
    parameters = state.layout.get_arrays(state.parameters, network)
    for array in parameters.values():
        array.flags.writeable = False
    totals = state.layout.get_arrays(update, network)
    for start in range(0, len(examples.inputs), MAX_CALL_EXAMPLES):
        gradients = trainer(
            parameters, examples.select_rows(start, start + MAX_CALL_EXAMPLES), clip_norm
        )
        for name, total in totals.items():
            total += gradients[name]


def _normalize_gradient(gradient: FloatArray, coordinate_bound: float) -> None:
    """Give every operator the same weight. After the noise, this costs no privacy."""
    norm = math.sqrt(gradient @ gradient)
    if not math.isfinite(norm):
        raise CeriseError("the gradient contains NaN or infinity; this round gets no update")
    if norm > 0:
        gradient *= np.float32(_NETWORK_NORM / norm)
        limit = np.nextafter(np.float32(coordinate_bound), np.float32(0))
        np.clip(gradient, -limit, limit, out=gradient)
