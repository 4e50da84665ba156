"""The network's inputs. Each row depends on its own window alone, and not on its unit."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cerise.learning.model.dimensions import HORIZON_HOURS, WEEK_HOURS
from cerise.learning.model.layout import FloatArray
from cerise.learning.model.rule import compute_baseline, fill_missing_hours

_EPOCH_WEEKDAY = 3  # 1970-01-01 was a Thursday; Monday is 0.
_MAX_DEVIATION = 1e3
_LEADS = np.arange(HORIZON_HOURS, dtype=np.float32)
_DAY_OFFSETS = np.arange(-28, 0)
_RECENCY_WEIGHTS = np.exp(_DAY_OFFSETS / 10).astype(np.float32)


@dataclass(frozen=True)
class Features:
    """`inputs` is (count, 24, feature) and `trunk_inputs` is (count, 192).

    The network's unit is `asinh((value - baseline) / scale)`. The function is increasing, so it
    maps quantiles to quantiles.
    """

    inputs: FloatArray
    trunk_inputs: FloatArray
    baseline: FloatArray
    scale: FloatArray

    def encode_targets(self, values: FloatArray) -> FloatArray:
        """Convert (count, 24) readings to the network's unit."""
        return np.arcsinh((values - self.baseline) / self.scale)

    def decode_quantiles(self, outputs: FloatArray) -> FloatArray:
        """Convert (count, 24, quantile) `outputs` to ascending quantiles in the readings' unit."""
        limit = np.float32(np.arcsinh(_MAX_DEVIATION))
        deviations: FloatArray = np.sinh(np.clip(np.sort(outputs), -limit, limit))
        return self.baseline[..., None] + self.scale[..., None] * deviations


def get_weekdays(hours: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the UTC weekday, with Monday as 0, of `hours` since the Unix epoch."""
    return (hours // 24 + _EPOCH_WEEKDAY) % 7


def compute_features(windows: ArrayLike, start_hours: ArrayLike) -> Features:
    """Return the features of (count, 672) `windows`, each of which ends where its forecast starts.

    `start_hours` holds each forecast's first hour since the Unix epoch, or one for all.
    """
    days = fill_missing_hours(windows)
    first_hours = np.broadcast_to(np.asarray(start_hours, np.int64), len(days))
    hours = first_hours[:, None] + np.arange(HORIZON_HOURS)
    baseline, week = compute_baseline(days), days[:, -7:].reshape(-1, WEEK_HOURS)
    mean = week.mean(axis=1, keepdims=True)
    scale = np.abs(week - mean).mean(axis=1, keepdims=True) + 0.01 * np.abs(mean) + 1e-6
    deviations = (days - baseline[:, None]) / scale[:, None]
    np.clip(deviations, -_MAX_DEVIATION, _MAX_DEVIATION, out=deviations)
    levels = (mean, week.min(axis=1, keepdims=True), week.max(axis=1, keepdims=True))
    columns = [
        *_list_daily_features(deviations),
        *_list_profile_features(deviations, get_weekdays(hours[:, HORIZON_HOURS // 2])),
        *(0.5 * (level - baseline) / scale for level in levels),
        (week[:, -1:] - baseline) / scale * np.exp(-_LEADS),
        *_list_calendar_features(hours),
        np.isnan(windows).mean(axis=1, keepdims=True),
    ]
    inputs = np.empty((len(columns), *hours.shape), np.float32)
    for row, column in zip(inputs, columns, strict=True):
        row[:] = column
        np.arcsinh(row, out=row)
    trunk_inputs = np.hstack(
        [np.arcsinh((week - mean) / scale), np.eye(24, dtype=np.float32)[first_hours % 24]]
    )
    return Features(np.moveaxis(inputs, 0, -1), trunk_inputs, baseline, scale)


def _list_daily_features(deviations: FloatArray) -> list[FloatArray]:
    """The forecast hour on earlier days, and its order statistics over 7 and 28 days."""
    by_hour = np.ascontiguousarray(deviations.transpose(0, 2, 1))
    week, month = np.sort(by_hour[..., -7:]), np.sort(by_hour)
    return [
        *(deviations[:, -age] for age in (1, 2, 3, 4, 5, 6, 7, 8, 14, 21, 28)),
        *(week[..., rank] for rank in (0, 1, 3, 5, 6)),
        *(month[..., rank] for rank in (0, 6, 14, 21, 25, 27)),
    ]


def _list_profile_features(deviations: FloatArray, weekdays: NDArray[np.int64]) -> list[FloatArray]:
    """Three weighted means of earlier days, their spreads, and the latest deviations from them."""
    is_weekend = (weekdays[:, None] + _DAY_OFFSETS) % 7 >= 5
    by_weekday = deviations.reshape(-1, 4, 7, 24).mean(axis=1)
    weekday_distances = np.abs(by_weekday - by_weekday[:, :1]).mean(axis=2)
    # The first day has no day before it, and takes that of one week later.
    preceding = deviations[:, np.r_[6, :27]]
    changes = deviations[:, -1:] - preceding
    day_weights = [
        is_weekend == is_weekend[:, :1],
        np.tile(_convert_to_similarity(weekday_distances), 4),
        _convert_to_similarity(np.abs(changes) @ np.exp((_LEADS - 23) / 6)),
    ]
    weights = np.stack(day_weights, axis=1, dtype=np.float32) * _RECENCY_WEIGHTS
    weights /= weights.sum(axis=2, keepdims=True)
    means, latest_changes = weights @ deviations, weights @ changes
    columns = []
    for index in range(len(day_weights)):
        mean, change = means[:, index], latest_changes[:, index]
        spread = (weights[:, index, None] @ np.abs(deviations - mean[:, None]))[:, 0]
        columns += [
            mean,
            spread,
            spread.mean(axis=1, keepdims=True),
            change,
            change[:, -1:] * np.exp(-_LEADS / 2),
            change[:, -1:] * np.exp(-_LEADS / 10),
            change[:, -4:].mean(axis=1, keepdims=True),
            change.mean(axis=1, keepdims=True),
            np.abs(change).mean(axis=1, keepdims=True),
            (np.roll(mean, 1, axis=1) + np.roll(mean, -1, axis=1)) / 2,
        ]
    return columns


def _convert_to_similarity(distances: FloatArray) -> FloatArray:
    similarity: FloatArray = np.exp(-4 * distances / (distances.mean(1, keepdims=True) + 1e-6))
    return similarity


def _list_calendar_features(hours: NDArray[np.int64]) -> list[FloatArray]:
    angles = (hours % 24).astype(np.float32) * np.float32(2 * np.pi / 24)
    weekdays = get_weekdays(hours)
    return [
        *(
            np.asarray(function(order * angles) / 2, np.float32)
            for function in (np.sin, np.cos)
            for order in (1, 2)
        ),
        *(weekdays == weekday for weekday in range(7)),
        *(np.exp(-_LEADS / decay_hours) for decay_hours in (1, 4, 12)),
    ]
