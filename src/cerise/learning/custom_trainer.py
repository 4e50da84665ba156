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
from cerise.learning.features import Examples
from cerise.learning.model.layout import FloatArray, NamedArrays
from cerise.learning.trainer import Trainer, compute_gradient_sum
from cerise.paths import path_exists

FILE_NAME = "trainer.toml"
# An example's gradient is clipped again, so it may have the rounding errors of bfloat16.
_NORM_TOLERANCE = 1.05
_logger = structlog.get_logger(__name__)


class TrainerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """With `clipping` "trainer" the function receives `clip_norm`, and with "cerise" None."""

    function: str
    clipping: Literal["cerise", "trainer"]
    format_version: Literal[1] = 1


def load_trainer(data_directory: Path) -> Trainer:
    """Return the trainer that `data_directory/trainer.toml` names, or the default trainer."""
    path = data_directory / FILE_NAME
    return read_trainer_file(path) if path_exists(path) else compute_gradient_sum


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


class NonFiniteGradientError(InputError):
    """A custom trainer returned NaN or infinity."""


class CheckedTrainer:
    """Calls a custom trainer once for each example, and validates and clips each result."""

    def __init__(self, function: Trainer, settings: TrainerSettings) -> None:
        self.settings = settings
        self._function = function
        # Simulated operators share the function, which need not be thread-safe.
        self._lock = threading.Lock()

    def __call__(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None
    ) -> NamedArrays:
        """The `Trainer` for data that is not confidential. It skips non-finite gradients."""
        totals = {name: np.zeros_like(array) for name, array in parameters.items()}
        skipped_count = 0
        for index in range(len(examples.inputs)):
            example = examples.select_rows(index, index + 1)
            try:
                for name, array in self.compute_example(parameters, example, clip_norm).items():
                    totals[name] += array
            except NonFiniteGradientError:
                skipped_count += 1
        if skipped_count:
            _logger.warning(
                "the trainer returned NaN or infinity; those examples are skipped",
                function=self.settings.function,
                skipped="all" if skipped_count == len(examples.inputs) else "some",
                correction="compute in float32, or lower the loss scale",
            )
        return totals

    def compute_example(
        self, parameters: NamedArrays, example: Examples, clip_norm: float | None
    ) -> NamedArrays:
        """Return the clipped gradient of a single example, or raise InputError."""
        trainer_clip_norm = clip_norm if self.settings.clipping == "trainer" else None
        gradients = self._call_function(parameters, example, trainer_clip_norm)
        norm = math.sqrt(sum(float(np.vdot(array, array)) for array in gradients.values()))
        if not math.isfinite(norm):
            raise NonFiniteGradientError(f"{self.settings.function} returned NaN or infinity")
        if norm > _NORM_TOLERANCE * (trainer_clip_norm or math.inf):
            raise InputError(
                f"{self.settings.function} did not clip each example to "
                f'clip_norm={clip_norm}; correct it or set clipping = "cerise"'
            )
        factor = np.float32(1 if clip_norm is None else clip_norm / max(norm, clip_norm))
        return {name: factor * array for name, array in gradients.items()}

    def _call_function(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None
    ) -> NamedArrays:
        try:
            with self._lock:
                result: object = self._function(parameters, examples, clip_norm)
        except SystemExit:
            # It would end the operator. Its argument could hold readings.
            raise InputError(f"{self.settings.function} raised SystemExit") from None
        if not isinstance(result, Mapping):
            raise InputError(
                f"{self.settings.function} returned a {type(result).__name__}; expected a mapping "
                "from each name in parameters to its gradient"
            )
        gradients = {name: self._convert_array(name, array) for name, array in result.items()}
        actual = {name: array.shape for name, array in gradients.items()}
        expected = {name: array.shape for name, array in parameters.items()}
        if actual != expected:
            raise InputError(
                f"{self.settings.function} returned arrays {actual}; expected {expected}"
            )
        return gradients

    def _convert_array(self, name: str, value: object) -> FloatArray:
        try:
            array = np.asarray(value)
        except (TypeError, ValueError, RuntimeError) as error:
            raise InputError(
                f"{self.settings.function} returned {name} as a {type(value).__name__} ({error}); "
                "expected a NumPy array"
            ) from error
        if array.dtype.kind != "f":
            raise InputError(
                f"{self.settings.function} returned {name} with dtype {array.dtype}; expected "
                "floating-point gradients, such as float32"
            )
        return array.astype(np.float32, copy=False)
