"""Tells two meters apart by the directions in which their hourly means change.

Scaling, an offset and rounding preserve the order of two readings. So a load that often rises
while another falls is no such copy of it. Idle hours and a few corrected ones are no evidence.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

# Each hour is compared with the previous one, and with the same hour of the previous day.
_LAG_HOURS = (1, 24)
# The comparisons in which one corrected hour takes part.
_MAX_CORRECTED_COUNT = 2 * len(_LAG_HOURS)
# Rounding at a finer resolution can reverse a small change of an hourly mean.
_MIN_OPPOSITE_FRACTION = 0.1
# With this many opposite changes in one chunk, the other chunks are not compared.
_CONCLUSIVE_OPPOSITE_COUNT = 135
# A rounded copy keeps at least this fraction of the changes.
_MIN_RETAINED_FRACTION = 0.25

# The axes are (rises, falls or both readings present; word of 64 comparisons), then the load.
Masks = NDArray[np.uint64]


def _compute_masks(hours: NDArray[np.float32]) -> Masks:
    changes = np.concatenate([hours[lag:] - hours[:-lag] for lag in _LAG_HOURS])
    flags = np.zeros((3, len(changes) + -len(changes) % 64), np.bool_)
    flags[:, : len(changes)] = changes > 0, changes < 0, np.isfinite(changes)
    return np.packbits(flags, axis=1).view(np.uint64)


def _count_bits(words: Masks) -> NDArray[np.int32]:
    return np.asarray(np.bitwise_count(words).sum(axis=0, dtype=np.int32))


class DirectionIndex:
    """Compares loads by index. `read_hours(index, start)` returns a chunk's hourly means."""

    def __init__(
        self,
        starts_by_index: Sequence[Sequence[int]],
        read_hours: Callable[[int, int], NDArray[np.float32]],
    ) -> None:
        self._starts_by_index = starts_by_index
        self._read_hours = read_hours
        self._masks_by_start: dict[int, Masks] = {}
        self._change_rate_by_index: dict[int, float] = {}

    def is_distinct(
        self, index: int, others: NDArray[np.intp], is_sparse: NDArray[np.bool_]
    ) -> bool:
        """Return whether the readings show that load `index` is none of the loads `others`."""
        counts = np.zeros((5, len(others)), np.int64)
        for start in self._starts_by_index[index]:
            if not len(others):
                return True
            masks = self._read_masks(start)
            words = np.flatnonzero(masks[2, :, index])
            own_rises, own_falls, own_present = masks[:, words, index, None]
            opposite = np.zeros(masks.shape[2], np.uint16)
            for word, rise, fall in zip(words, own_rises, own_falls, strict=True):
                opposite += np.bitwise_count(masks[0, word] & fall | masks[1, word] & rise)
            is_undecided = opposite[others] < _CONCLUSIVE_OPPOSITE_COUNT
            others, counts = others[is_undecided], counts[:, is_undecided]
            rises, falls, present = masks[:, words[:, None], others]
            counts += np.array(
                [
                    opposite[others],
                    _count_bits(rises & own_rises | falls & own_falls),
                    _count_bits((own_rises | own_falls) & present),
                    _count_bits((rises | falls) & own_present),
                    _count_bits(present & own_present),
                ]
            )
        is_undecided = counts[0] <= np.maximum(
            _MAX_CORRECTED_COUNT, _MIN_OPPOSITE_FRACTION * (counts[0] + counts[1])
        )
        for other, row in zip(others[is_undecided], counts.T[is_undecided], strict=True):
            _, equal_count, own_count, other_count, common_count = row
            if common_count == 0:
                # Only the days of such loads can be compared.
                if any(is_sparse[i] or not self._read_change_rate(i) for i in (index, other)):
                    continue
                return False
            change_count = max(own_count, other_count) - _MAX_CORRECTED_COUNT
            if equal_count >= _MIN_RETAINED_FRACTION * change_count:
                return False
            # A constant or switched load differs from a varying one, unless it is unusually idle.
            for each, count in ((index, own_count), (other, other_count)):
                if 2 * count + _MAX_CORRECTED_COUNT < common_count * self._read_change_rate(each):
                    return False
        return True

    def _read_masks(self, start: int) -> Masks:
        if start not in self._masks_by_start:
            indices = range(len(self._starts_by_index))
            masks = [_compute_masks(self._read_hours(index, start)) for index in indices]
            self._masks_by_start[start] = np.stack(masks, axis=2)
        return self._masks_by_start[start]

    def _read_change_rate(self, index: int) -> float:
        """Return the fraction of all comparisons of load `index` that show a change."""
        if index not in self._change_rate_by_index:
            starts = self._starts_by_index[index]
            masks = np.hstack([_compute_masks(self._read_hours(index, each)) for each in starts])
            rise_count, fall_count, count = _count_bits(masks.T).tolist()
            self._change_rate_by_index[index] = (rise_count + fall_count) / max(count, 1)
        return self._change_rate_by_index[index]
