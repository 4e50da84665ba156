"""One operator's update for one round: sampled, clipped, noised and bounded. No I/O."""

import math

import numpy as np

from cerise.errors import CeriseError
from cerise.learning.features import EXAMPLE_HOURS
from cerise.learning.model.layout import UPDATE_NORM_BOUND, FloatArray, Network
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import sample_private_units
from cerise.learning.series import TrainingHistory
from cerise.learning.trainer import (
    SITE_WINDOW_COUNT,
    Trainer,
    compute_gradient,
    compute_gradient_sum,
)
from cerise.learning.training.optimizer import ModelState

CLIP_NORM = 1.0
# Without noise, a round draws this many sites, and this many windows of each.
SITE_BATCH_SIZE = 64
BATCH_WINDOW_COUNT = 4
# The expected examples per unit of noise multiplier at which the step has its full size. A round
# with fewer takes a proportionally smaller step, so that noise does not erode a trained model.
FULL_STEP_SIGNAL = 500.0
# The gradient stays under the bound, which leaves room for the step weights.
_NETWORK_NORM = 0.99 * UPDATE_NORM_BOUND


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
    releases at most one update per `round_number`.
    """
    layout, settings = state.layout, schedule.settings
    if settings.unit == "none":
        meters = [meter for meter in history.meters if len(meter.values) >= EXAMPLE_HOURS]
        units = [meters[i] for i in random.draw_integers(SITE_BATCH_SIZE, len(meters)) if meters]
        window_count, step_weight = BATCH_WINDOW_COUNT, len(units) / SITE_BATCH_SIZE
    else:
        sample = sample_private_units(history.meters, schedule, round_number, random)
        units, window_count = sample.units, SITE_WINDOW_COUNT if settings.unit == "site" else 1
        step_weight = sample.expected_count / settings.noise_multiplier / FULL_STEP_SIGNAL
        step_weight *= window_count
    gradient = compute_gradient(
        layout, state.parameters, units, window_count, CLIP_NORM, random, trainer
    )
    if settings.unit != "none":
        random.add_gaussian_noise(gradient, settings.noise_multiplier * CLIP_NORM)
    _normalize_gradient(gradient, layout.coordinate_bound)
    weights = np.full(len(Network), min(1.0, step_weight) * layout.full_step_weight, np.float32)
    return np.concatenate([gradient, weights])


def _normalize_gradient(gradient: FloatArray, coordinate_bound: float) -> None:
    """Give every operator the same weight. After the noise, this costs no privacy."""
    norm = math.sqrt(gradient @ gradient)
    if not math.isfinite(norm):
        raise CeriseError("the gradient contains NaN or infinity; this round gets no update")
    if norm > 0:
        gradient *= np.float32(_NETWORK_NORM / norm)
        limit = np.nextafter(np.float32(coordinate_bound), np.float32(0))
        np.clip(gradient, -limit, limit, out=gradient)
