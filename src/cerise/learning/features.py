"""The forecasting rule, and the conversion of windows to network inputs and targets."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from cerise.errors import InputError
from cerise.learning.model.layout import HISTORY_HOURS, HORIZON_HOURS, INPUT_COUNT, FloatArray

EXAMPLE_HOURS = HISTORY_HOURS + HORIZON_HOURS
_EPOCH_WEEKDAY = 3  # 1970-01-01 was a Thursday; Monday is 0.


@dataclass(frozen=True)
class Features:
    """Network inputs for a batch of windows. A forecast is `baseline + scale * output`."""

    inputs: FloatArray
    baseline: FloatArray
    scale: FloatArray


@dataclass(frozen=True)
class Examples:
    """Training examples: `inputs` is (count, 199) and `targets` is (count, 24)."""

    inputs: FloatArray
    targets: FloatArray

    def select_rows(self, start: int, stop: int) -> "Examples":
        return Examples(self.inputs[start:stop], self.targets[start:stop])


def fill_missing_hours(windows: FloatArray) -> FloatArray:
    """Replace each non-finite hour by the mean of its hour of day, else of its window, else 0."""
    is_present = np.isfinite(windows)
    if is_present.all():
        return windows
    days = np.where(is_present, windows, 0).reshape(len(windows), -1, 24)
    counts = is_present.reshape(days.shape).sum(axis=1)
    totals = days.sum(axis=1)
    window_mean = totals.sum(1, keepdims=True) / np.maximum(counts.sum(1, keepdims=True), 1)
    hour_mean = np.where(counts > 0, totals / np.maximum(counts, 1), window_mean)
    return np.where(is_present, windows, np.tile(hour_mean, days.shape[1])).astype(np.float32)


def compute_features(windows: ArrayLike, start_hours: ArrayLike) -> Features:
    """Normalise (count, 168) `windows`, each of which ends where its forecast starts.

    `start_hours` holds each forecast's first hour since the Unix epoch, or one for all.
    The baseline is the rule: half the seven-day mean, a quarter yesterday, a quarter last week.
    """
    values = np.asarray(windows, np.float32)
    if values.ndim != 2 or values.shape[1] != HISTORY_HOURS:
        raise InputError(f"windows has shape {values.shape}; expected (count, {HISTORY_HOURS})")
    values = fill_missing_hours(values)
    days = values.reshape(-1, 7, 24)
    baseline = 0.5 * days.mean(axis=1) + 0.25 * days[:, -1] + 0.25 * days[:, 0]
    mean = values.mean(axis=1, keepdims=True)
    scale = np.abs(values - mean).mean(axis=1, keepdims=True) + 0.01 * np.abs(mean) + 1e-6
    inputs = np.zeros((len(values), INPUT_COUNT), np.float32)
    inputs[:, :HISTORY_HOURS] = np.arcsinh((values - mean) / scale)
    hours = np.broadcast_to(np.asarray(start_hours, np.int64), len(values))
    rows = np.arange(len(values))
    inputs[rows, HISTORY_HOURS + hours % 24] = 1
    inputs[rows, HISTORY_HOURS + 24 + (hours // 24 + _EPOCH_WEEKDAY) % 7] = 1
    return Features(inputs, baseline, np.asarray(scale, np.float32))


def create_examples(blocks: FloatArray, start_hours: ArrayLike) -> Examples:
    """Turn (count, 192) `blocks` into examples. Each row depends on its own block only.

    `start_hours` is the first hour of each block's last day. Blocks whose last day has a gap,
    or that lack more than half of the week before it, are left out.
    """
    is_present = np.isfinite(blocks)
    is_usable = is_present[:, HISTORY_HOURS:].all(axis=1) & (
        is_present[:, :HISTORY_HOURS].sum(axis=1) >= HISTORY_HOURS // 2
    )
    hours = np.broadcast_to(np.asarray(start_hours, np.int64), len(blocks))
    features = compute_features(blocks[is_usable, :HISTORY_HOURS], hours[is_usable])
    targets = (blocks[is_usable, HISTORY_HOURS:] - features.baseline) / features.scale
    return Examples(features.inputs, targets)
