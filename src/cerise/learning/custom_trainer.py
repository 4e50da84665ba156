"""Loading of an operator's own trainer from `trainer.toml`."""

import math
import pkgutil
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import structlog

from cerise.errors import InputError
from cerise.learning.features import Examples, create_examples
from cerise.learning.model.layout import FloatArray, NamedArrays
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import Trainer, compute_gradient_sum

FILE_NAME = "trainer.toml"
_NORM_TOLERANCE = 1.001
# One example's gradient is clipped again, so it may have the rounding errors of bfloat16.
_EXAMPLE_NORM_TOLERANCE = 1.05
_logger = structlog.get_logger(__name__)


class TrainerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`clipping` has no default, because it decides whose code the privacy guarantee rests on.

    With "cerise" the function is called once per example and Cerise clips each result. With
    "trainer" it must clip each example itself, and is called on batches unless the privacy unit is
    "site".
    """

    function: str
    clipping: Literal["cerise", "trainer"]
    format_version: Literal[1] = 1


def load_trainer(data_directory: Path) -> Trainer:
    """Return the trainer that `data_directory/trainer.toml` names, or the default trainer."""
    path = data_directory / FILE_NAME
    return read_trainer_file(path) if path.exists() else compute_gradient_sum


def read_trainer_file(path: Path) -> Trainer:
    """Return the trainer that the settings in `path` name."""
    try:
        settings = msgspec.toml.decode(path.read_bytes(), type=TrainerSettings)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f'{path}: {error}; expected function = "module:function" and '
            'clipping = "cerise" or "trainer"'
        ) from None
    try:
        function = pkgutil.resolve_name(settings.function)
    except (Exception, SystemExit) as error:  # Importing runs the module.
        raise InputError(
            f"{path}: cannot import function={settings.function!r} ({error!r}); install its "
            "module or add its directory to PYTHONPATH"
        ) from error
    if not callable(function):
        raise InputError(f"{path}: function={settings.function!r} is not callable")
    return CheckedTrainer(function, settings)


class CheckedTrainer:
    """A custom trainer whose results are validated, and clipped if the settings say so."""

    def __init__(self, function: Trainer, settings: TrainerSettings) -> None:
        self._function = function
        self._settings = settings
        # Simulated operators share the function, which need not be thread-safe.
        self._lock = threading.Lock()

    @property
    def is_self_clipping(self) -> bool:
        return self._settings.clipping == "trainer"

    def __call__(
        self,
        parameters: NamedArrays,
        examples: Examples,
        clip_norm: float | None,
        is_gradient_required: bool = False,
    ) -> NamedArrays:
        """With `is_gradient_required`, an example's zero or non-finite gradient is an error."""
        # A batch's sum does not show which of its examples have no gradient.
        if not is_gradient_required and (clip_norm is None or self.is_self_clipping):
            gradients, norm = self._compute_batch(parameters, examples, clip_norm, _NORM_TOLERANCE)
            if math.isfinite(norm):
                return gradients
        return self._sum_finite_gradients(parameters, examples, clip_norm, is_gradient_required)

    def sum_block_gradients(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None
    ) -> NamedArrays:
        """Return the sum from one call if possible, since a call for each block can time out."""
        if clip_norm and self.is_self_clipping and self._has_gradient(parameters, clip_norm):
            gradients = self._call_function(parameters, examples, clip_norm)
            norm = _compute_norm(gradients)
            if not math.isfinite(norm):
                raise InputError(f"{self._settings.function} returned NaN or infinity")
            if norm <= _NORM_TOLERANCE * clip_norm * len(examples.inputs):
                return gradients
        return self(parameters, examples, clip_norm, is_gradient_required=True)

    def _has_gradient(self, parameters: NamedArrays, clip_norm: float) -> bool:
        """Return whether a synthetic block has a gradient. No sampled block may affect this."""
        values = np.random.default_rng(0).lognormal(size=8 * 24).astype(np.float32)
        example = create_examples([HourlySeries("synthetic", 0, values)], np.zeros((1, 1)))
        try:
            return 0 < _compute_norm(self._call_function(parameters, example, clip_norm)) < math.inf
        except Exception:  # The function may still work for the sampled blocks.
            return False

    def _compute_batch(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None, tolerance: float
    ) -> tuple[NamedArrays, float]:
        """Return the function's result and its norm, which `clip_norm` must bound if finite."""
        gradients = self._call_function(parameters, examples, clip_norm)
        norm = _compute_norm(gradients)
        max_norm = math.inf if clip_norm is None else clip_norm * len(examples.inputs)
        if math.isfinite(norm) and norm > tolerance * max_norm:
            raise InputError(
                f"{self._settings.function} did not clip each example to "
                f'clip_norm={clip_norm}; correct it or set clipping = "cerise"'
            )
        return gradients, norm

    def _sum_finite_gradients(
        self,
        parameters: NamedArrays,
        examples: Examples,
        clip_norm: float | None,
        is_gradient_required: bool,
    ) -> NamedArrays:
        """Skip non-finite gradients. Failing the round would reveal that one was sampled."""
        totals = {name: np.zeros_like(array) for name, array in parameters.items()}
        is_clipped_by_trainer = is_gradient_required and self.is_self_clipping
        trainer_clip_norm = clip_norm if is_clipped_by_trainer else None
        skipped_count = 0
        for index in range(len(examples.inputs)):
            example = examples.select_rows(index, index + 1)
            gradients, norm = self._compute_batch(
                parameters, example, trainer_clip_norm, _EXAMPLE_NORM_TOLERANCE
            )
            if not math.isfinite(norm):
                if is_gradient_required:
                    raise InputError(f"{self._settings.function} returned NaN or infinity")
                skipped_count += 1
                continue
            if is_gradient_required and norm == 0 and example.weights.any():
                raise InputError(f"{self._settings.function} returned only zeros")
            factor = 1 if clip_norm is None else clip_norm / max(norm, clip_norm)
            for name, total in totals.items():
                total += gradients[name] * np.float32(factor)
        if skipped_count:
            _logger.warning(
                "the trainer returned NaN or infinity; those examples are skipped",
                function=self._settings.function,
                skipped="all" if skipped_count == len(examples.inputs) else "some",
                correction="compute in float32, or lower the loss scale",
            )
        return totals

    def _call_function(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None
    ) -> NamedArrays:
        try:
            with self._lock:
                result: object = self._function(parameters, examples, clip_norm)
        except SystemExit:
            # It would end the operator. Its argument could hold readings.
            raise InputError(f"{self._settings.function} raised SystemExit") from None
        if not isinstance(result, Mapping):
            raise InputError(
                f"{self._settings.function} returned a {type(result).__name__}; expected a mapping "
                "from each name in parameters to its gradient"
            )
        gradients = {name: self._convert_array(name, array) for name, array in result.items()}
        actual = {name: array.shape for name, array in gradients.items()}
        expected = {name: array.shape for name, array in parameters.items()}
        if actual != expected:
            raise InputError(
                f"{self._settings.function} returned arrays {actual}; expected {expected}"
            )
        return gradients

    def _convert_array(self, name: str, value: object) -> FloatArray:
        try:
            array = np.asarray(value)
        except (TypeError, ValueError, RuntimeError) as error:
            raise InputError(
                f"{self._settings.function} returned {name} as a {type(value).__name__} ({error}); "
                "expected a NumPy array"
            ) from error
        if array.dtype.kind != "f":
            raise InputError(
                f"{self._settings.function} returned {name} with dtype {array.dtype}; expected "
                "floating-point gradients, such as float32"
            )
        return array.astype(np.float32, copy=False)


def _compute_norm(arrays: NamedArrays) -> float:
    return math.sqrt(sum(float(np.vdot(array, array)) for array in arrays.values()))
