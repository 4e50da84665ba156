"""One operator's update from its sampled units: clipped, noised and bounded. No I/O."""

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
import structlog

from cerise.config.privacy import PrivacySettings
from cerise.errors import CeriseError
from cerise.learning.custom_trainer import CheckedTrainer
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
from cerise.learning.training.timed_runner import TimedRunner

# A unit adds at most CLIP_NORM to the gradient and COUNT_WEIGHT to the count, which is an L2 norm
# of 1 together. Both are therefore one Gaussian mechanism under one budget.
COUNT_WEIGHT = 0.3
CLIP_NORM = math.sqrt(1 - COUNT_WEIGHT**2)
_WINDOW_COUNT_BY_UNIT = {"site": SITE_WINDOW_COUNT, "block": 1, "none": 4}
# After a timeout, the default trainer gets this fraction of the timeout in addition.
_FALLBACK_TIME_FRACTION = 1 / 6
_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, repr=False)
class Update:
    """All that an operator releases of its data in a round. Only `values` is encrypted."""

    values: FloatArray
    activity: float = 1.0
    sample_count: SampleCount | None = None


class UpdateMechanism:
    """Turns the samples of one operator's successive rounds into updates."""

    def __init__(self, settings: PrivacySettings, trainer: Trainer = compute_gradient_sum) -> None:
        self._settings = settings
        self._trainer = trainer
        self._is_batched = False
        if isinstance(trainer, CheckedTrainer) and settings.unit == "block":
            self._trainer = trainer.sum_block_gradients
            self._is_batched = trainer.is_self_clipping
        elif isinstance(trainer, CheckedTrainer) and settings.unit == "site":
            self._trainer = partial(trainer, is_gradient_required=True)
        # Key holders cannot always detect a failure, so the update must hide the other operators'
        # gradients even then. The units that this mechanism computes are not counted.
        self._fallback = None if trainer is compute_gradient_sum else UpdateMechanism(settings)
        self._runner = TimedRunner()
        self._activity_by_round_kind: dict[int, float] = {}
        self._count_by_round_kind: dict[int, float] = {}

    def compute_update(
        self,
        state: ModelState,
        units: Sequence[HourlySeries],
        random: SecureRandom,
        round_kind: int = 0,
        is_gradient_permitted: bool = True,
        timeout_seconds: float | None = None,
    ) -> Update | None:
        """Return the update, or None if there is neither noise nor an example.

        An update of zeros would count toward the quorum, and leave fewer updates in the sum.
        The activity is smoothed over the rounds of one `round_kind`. Without
        `is_gradient_permitted` a noised update is only noise. The trainer still runs, so that its
        failures are logged before the alliance learns. After `timeout_seconds` no unit is
        counted. The default trainer computes the gradients that a custom one did not return.
        """
        if self._settings.unit == "none":
            return _normalize_gradient(self._compute_gradient(state, units, random), state)
        # A call that outlasts its timeout must not share the stream of the noise.
        window_random = random if timeout_seconds is None else SecureRandom()
        start_seconds = time.monotonic()
        result = self._runner.run_call(
            partial(self._sum_gradients, state, units, window_random), timeout_seconds
        )
        if result is None:
            _logger.error(
                "the trainer has not returned in time, so the update counts no site",
                timeout_seconds=timeout_seconds,
                correction="give the operator more processor time, or restart a hung trainer",
            )
        # Counting a unit without a gradient would add this operator to the gradient quorum.
        gradient, unit_count = result or (None, 0)
        if gradient is None and is_gradient_permitted and self._fallback and timeout_seconds:
            deadline_seconds = start_seconds + (1 + _FALLBACK_TIME_FRACTION) * timeout_seconds
            gradient = self._fallback._sum_until_deadline(state, units, deadline_seconds)
        if gradient is None or not is_gradient_permitted:
            gradient = np.zeros_like(state.parameters)
        norm = math.sqrt(gradient @ gradient)
        deviation = self._settings.noise_multiplier
        # A projection onto a ball brings no two sums further apart, so the sensitivity stays 1.
        if norm > (max_norm := bounds.MAX_SIGNAL_NORM * deviation):
            gradient *= np.float32(max_norm / norm)
        noised = np.append(gradient, np.float32(COUNT_WEIGHT * unit_count))
        random.add_gaussian_noise(noised, deviation)
        count = float(noised[-1]) / deviation
        activity = self._activity_by_round_kind.get(round_kind, 0.0)
        previous_count = self._count_by_round_kind.get(round_kind, 0.0)
        sample_count = create_sample_count(count, previous_count, activity)
        self._count_by_round_kind[round_kind] = count
        activity = self._activity_by_round_kind[round_kind] = update_activity(activity, count)
        noised *= np.float32(bounds.get_noise_scale(state.layout) / deviation)
        if not is_gradient_permitted:
            activity = encode_withheld_activity(activity)
        return Update(noised[:-1], activity, sample_count)

    def _sum_until_deadline(
        self, state: ModelState, units: Sequence[HourlySeries], deadline_seconds: float
    ) -> FloatArray | None:
        result = self._runner.run_call(
            partial(self._sum_gradients, state, units, SecureRandom()),
            max(deadline_seconds - time.monotonic(), 0),
        )
        return None if result is None else result[0]

    def _sum_gradients(
        self,
        state: ModelState,
        units: Sequence[HourlySeries],
        random: SecureRandom,
        is_group: bool = False,
    ) -> tuple[FloatArray, int]:
        """Return the sum, and the number of `units` for which the trainer did not fail."""
        if (gradient := self._try_gradient(state, units, random)) is not None:
            return gradient, len(units)
        # A missing update would reveal that the unit which causes the failure was sampled.
        gradient, unit_count = np.zeros_like(state.parameters), 0
        if self._is_batched and not is_group and (group_size := math.isqrt(len(units))) > 1:
            # A call for each unit can time out. Halving would repeat many failing units too often.
            for start in range(0, len(units), group_size):
                group = units[start : start + group_size]
                total, count = self._sum_gradients(state, group, random, is_group=True)
                gradient += total
                unit_count += count
            return gradient, unit_count
        for unit in units:
            if (term := self._try_gradient(state, [unit], random)) is not None:
                gradient += term
                unit_count += 1
            elif self._fallback is not None:
                gradient += self._fallback._sum_gradients(state, [unit], random)[0]
        return gradient, unit_count

    def _try_gradient(
        self, state: ModelState, units: Sequence[HourlySeries], random: SecureRandom
    ) -> FloatArray | None:
        try:
            gradient = self._compute_gradient(state, units, random)
            if math.isfinite(gradient @ gradient):
                return gradient
            reason = "the gradient contains NaN or infinity"
        except Exception as error:
            # A custom trainer's message could hold readings, so only the type is logged.
            reason = str(error) if isinstance(error, CeriseError) else type(error).__name__
        _logger.error("the trainer failed", reason=reason)
        return None

    def _compute_gradient(
        self, state: ModelState, units: Sequence[HourlySeries], random: SecureRandom
    ) -> FloatArray:
        window_count = _WINDOW_COUNT_BY_UNIT[self._settings.unit]
        return compute_gradient(
            state.layout, state.parameters, units, window_count, CLIP_NORM, random, self._trainer
        )


def _normalize_gradient(gradient: FloatArray, state: ModelState) -> Update | None:
    norm = math.sqrt(gradient @ gradient)
    if not math.isfinite(norm):
        raise CeriseError("the gradient contains NaN or infinity; this round gets no update")
    if norm == 0:
        return None
    gradient *= np.float32(0.99 * bounds.UPDATE_NORM_BOUND / norm)
    limit = np.nextafter(np.float32(bounds.get_coordinate_bound(state.layout)), np.float32(0))
    return Update(np.clip(gradient, -limit, limit, out=gradient))
