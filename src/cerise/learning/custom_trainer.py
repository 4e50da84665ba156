"""Loading of an operator's own trainer from `trainer.toml`."""

import math
import pkgutil
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from cerise.errors import InputError
from cerise.learning.features import Examples
from cerise.learning.model.layout import NamedArrays
from cerise.learning.trainer import Trainer, compute_gradient_sum

FILE_NAME = "trainer.toml"
_NORM_TOLERANCE = 1.001


class TrainerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`clipping` has no default, because it decides whose code the privacy guarantee rests on.

    With "cerise" the function is called once per example and Cerise clips each result. With
    "trainer" it is called on batches, which is faster, and must clip each example itself.
    """

    function: str
    clipping: Literal["cerise", "trainer"]
    format_version: Literal[1] = 1


def load_trainer(data_directory: Path) -> Trainer:
    """Return the trainer that `data_directory/trainer.toml` names, or the default trainer."""
    path = data_directory / FILE_NAME
    if not path.exists():
        return compute_gradient_sum
    try:
        settings = msgspec.toml.decode(path.read_bytes(), type=TrainerSettings)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f'{path}: {error}; expected function = "module:function" and '
            'clipping = "cerise" or "trainer"'
        ) from None
    try:
        function = pkgutil.resolve_name(settings.function)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(
            f"{path}: cannot import function={settings.function!r} ({error}); install its module "
            "or add its directory to PYTHONPATH"
        ) from error
    if not callable(function):
        raise InputError(f"{path}: function={settings.function!r} is not callable")
    return CheckedTrainer(function, settings)


class CheckedTrainer:
    """A custom trainer whose results are validated, and clipped if the settings say so."""

    def __init__(self, function: Trainer, settings: TrainerSettings) -> None:
        self._function = function
        self._settings = settings

    def __call__(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None
    ) -> NamedArrays:
        example_count = len(examples.inputs)
        if clip_norm is None:
            return self._call_function(parameters, examples, None)
        if self._settings.clipping == "trainer":
            gradients = self._call_function(parameters, examples, clip_norm)
            if _compute_norm(gradients) > _NORM_TOLERANCE * clip_norm * example_count:
                raise InputError(
                    f"{self._settings.function} did not clip each example to "
                    f'clip_norm={clip_norm}; correct it or set clipping = "cerise"'
                )
            return gradients
        totals = {name: np.zeros_like(array) for name, array in parameters.items()}
        for index in range(example_count):
            example = examples.select_rows(index, index + 1)
            gradients = self._call_function(parameters, example, None)
            norm = _compute_norm(gradients)
            # Failing the round instead would reveal that this example was sampled.
            if math.isfinite(norm):
                for name, total in totals.items():
                    total += gradients[name] * np.float32(clip_norm / max(norm, clip_norm))
        return totals

    def _call_function(
        self, parameters: NamedArrays, examples: Examples, clip_norm: float | None
    ) -> NamedArrays:
        result = self._function(parameters, examples, clip_norm)
        gradients = {name: np.asarray(array, np.float32) for name, array in result.items()}
        actual = {name: array.shape for name, array in gradients.items()}
        expected = {name: array.shape for name, array in parameters.items()}
        if actual != expected:
            raise InputError(
                f"{self._settings.function} returned arrays {actual}; expected {expected}"
            )
        return gradients


def _compute_norm(arrays: NamedArrays) -> float:
    return math.sqrt(sum(float(np.vdot(array, array)) for array in arrays.values()))
