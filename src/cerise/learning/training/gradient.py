"""One operator's update from its sampled units: clipped, noised and bounded. No I/O."""

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
import structlog

from cerise.config.privacy import PrivacySettings
from cerise.errors import CeriseError
from cerise.learning.features import has_private_gradient
from cerise.learning.model.layout import FloatArray
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import (
    SITE_WINDOW_COUNT,
    Trainer,
    compute_gradient,
    compute_gradient_sum,
)
from cerise.learning.training import bounds
from cerise.learning.training.gradient_quorum import encode_withheld_activity
from cerise.learning.training.optimizer import ModelState
from cerise.learning.training.sample_counts import SampleCount, create_sample_count
from cerise.learning.training.step_size import update_activity
from cerise.learning.training.trainer_process import TrainerProcess

# A unit adds at most CLIP_NORM to the gradient and COUNT_WEIGHT to the count, which is an L2 norm
# of 1 together. Both are therefore one Gaussian mechanism under one budget.
COUNT_WEIGHT = 0.3
CLIP_NORM = math.sqrt(1 - COUNT_WEIGHT**2)
_UNPROTECTED_WINDOW_COUNT = 4
_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, repr=False)
class Update:
    """All that an operator releases of its data in a round. Only `values` is encrypted."""

    values: FloatArray
    activity: float = 1.0
    sample_count: SampleCount | None = None


class TrainingPlan(NamedTuple):
    """The public bounds of a round's work. The default has no padding and no timeout."""

    # At least the size of every sample.
    slot_count: int = 0
    timeout_seconds: float = math.inf
    # The custom trainer, which precedes the default one and takes `custom_seconds` for any sample.
    process: TrainerProcess | None = None
    custom_seconds: float = 0.0


_UNBOUNDED_PLAN = TrainingPlan()


class CountHistory(msgspec.Struct, frozen=True):
    """An operator's own activity and noised count in its latest round of one kind."""

    activity: float = 0.0
    count: float = 0.0


class UpdateMechanism:
    """Turns the samples of one operator's successive rounds into updates.

    journal/sample-independent-training.md has the privacy argument.
    """

    def __init__(
        self,
        settings: PrivacySettings,
        trainer: Trainer = compute_gradient_sum,
        history_by_round_kind: dict[int, CountHistory] | None = None,
    ) -> None:
        """Each noised update is recorded in `history_by_round_kind`, which the caller may store."""
        self._settings = settings
        self._trainer = trainer
        self._has_timed_out = False
        self._history_by_round_kind = {} if history_by_round_kind is None else history_by_round_kind

    def compute_update(
        self,
        state: ModelState,
        units: Sequence[HourlySeries],
        random: SecureRandom,
        round_kind: int = 0,
        is_gradient_permitted: bool = True,
        plan: TrainingPlan = _UNBOUNDED_PLAN,
    ) -> Update | None:
        """Return the update, or None if there is neither noise nor an example.

        An update of zeros would count toward the quorum, and leave fewer updates in the sum.
        The activity is smoothed over the rounds of one `round_kind`. Without
        `is_gradient_permitted`, or after a timeout, a noised update is only noise, and its
        activity declares that.
        """
        if self._settings.unit == "none":
            arguments = (units, _UNPROTECTED_WINDOW_COUNT, CLIP_NORM, random, self._trainer)
            return _normalize_gradient(
                compute_gradient(state.layout, state.parameters, *arguments), state
            )
        # An operator whose trainer keeps timing out must stay inactive while it withholds.
        is_sum_required = is_gradient_permitted or self._has_timed_out
        try:
            gradient, unit_count = self._sum_gradients(state, units, random, plan, is_sum_required)
            self._has_timed_out = False
        except TimeoutError:
            _logger.error(
                "the trainer has timed out, so the gradient is withheld",
                timeout_seconds=plan.timeout_seconds,
                slot_count=plan.slot_count,
                correction="give the operator more processor time, or raise upload_delay_seconds",
            )
            self._has_timed_out, is_gradient_permitted, unit_count = True, False, 0
        if not is_gradient_permitted:
            gradient = np.zeros_like(state.parameters)
        norm = math.sqrt(gradient @ gradient)
        deviation = self._settings.noise_multiplier
        # A projection onto a ball brings no two sums further apart, so the sensitivity stays 1.
        if norm > (max_norm := bounds.MAX_SIGNAL_NORM * deviation):
            gradient *= np.float32(max_norm / norm)
        noised = np.append(gradient, np.float32(COUNT_WEIGHT * unit_count))
        random.add_gaussian_noise(noised, deviation)
        count = float(noised[-1]) / deviation
        previous = self._history_by_round_kind.get(round_kind, CountHistory())
        sample_count = create_sample_count(count, previous.count, previous.activity)
        activity = update_activity(previous.activity, count)
        self._history_by_round_kind[round_kind] = CountHistory(activity, count)
        noised *= np.float32(bounds.get_noise_scale(state.layout) / deviation)
        if not is_gradient_permitted:
            activity = encode_withheld_activity(activity)
        return Update(noised[:-1], activity, sample_count)

    def _sum_gradients(
        self,
        state: ModelState,
        units: Sequence[HourlySeries],
        random: SecureRandom,
        plan: TrainingPlan,
        is_sum_required: bool,
    ) -> tuple[FloatArray, int]:
        """Return the sum, which may be partial without `is_sum_required`, and the unit count."""
        deadline_seconds = time.monotonic() + plan.timeout_seconds
        gradient, unit_count = np.zeros_like(state.parameters), 0
        if plan.process is not None:
            gradient, unit_count, units = plan.process.sum_gradients(
                state, units, CLIP_NORM, plan.slot_count, plan.custom_seconds
            )
        if is_sum_required:
            arguments = (units, SITE_WINDOW_COUNT, CLIP_NORM, random, self._trainer)
            gradient += compute_gradient(
                state.layout, state.parameters, *arguments, plan.slot_count, deadline_seconds
            )
        # The bound of the gradient quorum needs a count of 0 whenever the gradient is 0.
        return gradient, unit_count + sum(map(has_private_gradient, units))


def _normalize_gradient(gradient: FloatArray, state: ModelState) -> Update | None:
    norm = math.sqrt(gradient @ gradient)
    if not math.isfinite(norm):
        raise CeriseError("the gradient contains NaN or infinity; this round gets no update")
    if norm == 0:
        return None
    gradient *= np.float32(0.99 * bounds.UPDATE_NORM_BOUND / norm)
    limit = np.nextafter(np.float32(bounds.get_coordinate_bound(state.layout)), np.float32(0))
    return Update(np.clip(gradient, -limit, limit, out=gradient))
