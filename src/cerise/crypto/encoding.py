"""Fixed-point encoding of an update, with the range and norm accounting of a sum."""

import math
from dataclasses import dataclass, field
from typing import Any, Literal, get_args

import numpy as np
from numpy.typing import NDArray

from cerise.errors import InputError
from cerise.jit import compile_kernel

Layout = Literal["hybrid", "direct"]

MAX_PARAMETER_COUNT = 1 << 28
# A wrong key opens to values uniform over the range, whose root mean square is range / sqrt(3).
# The norm check detects that only if honest updates stay well below it.
MIN_RANGE_OVER_RMS = 4
DEFAULT_RANGE_OVER_RMS = 32
# Squares are below 2**42, so a batch of this size cannot overflow int64.
_NORM_BATCH_SIZE = 1 << 20


@dataclass(frozen=True)
class UpdateFormat:
    """The public shape and bounds of one operator's update.

    `norm_bound` bounds the L2 norm, privacy noise included. Coordinates saturate at
    `coordinate_bound`, by default 32 times the root mean square of an update at `norm_bound`.
    """

    parameter_count: int
    norm_bound: float
    coordinate_bound: float | None = None
    layout: Layout = "hybrid"

    def __post_init__(self) -> None:
        if self.layout not in get_args(Layout):
            raise InputError(f"layout={self.layout!r} must be one of {get_args(Layout)}")
        if not 1 <= self.parameter_count <= MAX_PARAMETER_COUNT:
            raise InputError(
                f"parameter_count={self.parameter_count} must be from 1 to {MAX_PARAMETER_COUNT}"
            )
        if not 1e-30 <= self.norm_bound <= 1e30:
            raise InputError(f"norm_bound={self.norm_bound} must be from 1e-30 to 1e30")
        minimum = MIN_RANGE_OVER_RMS * self.norm_bound / math.sqrt(self.parameter_count)
        if self.coordinate_bound is not None and not minimum <= self.coordinate_bound <= 1e31:
            raise InputError(
                f"coordinate_bound={self.coordinate_bound} must be from {minimum:.6g} to 1e31 for "
                f"norm_bound={self.norm_bound}; change it or lower norm_bound"
            )

    def get_coordinate_bound(self) -> float:
        if self.coordinate_bound is not None:
            return self.coordinate_bound
        root = math.sqrt(self.parameter_count)
        return max(MIN_RANGE_OVER_RMS, min(DEFAULT_RANGE_OVER_RMS, root)) * self.norm_bound / root


@dataclass(frozen=True)
class QuantizedUpdate:
    """An update in grid steps. `was_clipped` is true if it was scaled down to `norm_bound`."""

    values: NDArray[np.int32] = field(repr=False)
    saturated_count: int
    was_clipped: bool


class FixedPointGrid:
    """A grid on which `max_contributor_count` updates add without exceeding `sum_bound`."""

    def __init__(
        self, update_format: UpdateFormat, sum_bound: int, max_contributor_count: int
    ) -> None:
        self._format = update_format
        self.coordinate_limit = sum_bound // max_contributor_count
        self.step = update_format.get_coordinate_bound() / self.coordinate_limit
        # Rounding moves each coordinate by at most half a step.
        rounding_norm = math.sqrt(update_format.parameter_count) / 2
        self.norm_limit = math.ceil(1.000001 * update_format.norm_bound / self.step + rounding_norm)

    def quantize_values(self, values: NDArray[Any]) -> QuantizedUpdate:
        """Clip `values` to the norm bound, round to the grid and saturate."""
        expected_shape = (self._format.parameter_count,)
        if values.shape != expected_shape or values.dtype.kind != "f":
            raise InputError(
                f"update has shape {values.shape} and dtype {values.dtype}; expected a "
                f"floating-point array of shape {expected_shape}"
            )
        dtype = np.float32 if values.itemsize <= 4 else np.float64
        values = np.require(values, dtype, ["C", "W"])
        peak = max(float(values.max()), -float(values.min()))
        if not math.isfinite(peak):
            raise InputError(
                f"update has {np.count_nonzero(~np.isfinite(values))} NaN or infinite values; "
                "correct the trainer or its input"
            )
        # Dividing by the peak keeps the squares finite.
        inverse_peak = 1 / max(peak, 1e-300)
        relative_norm = math.sqrt(_sum_scaled_squares(values, inverse_peak))
        was_clipped = relative_norm > self._format.norm_bound * inverse_peak
        factor = 1 / self.step
        if was_clipped:
            # `inverse_peak` comes last, because `norm_bound * inverse_peak` can be subnormal.
            factor = self._format.norm_bound / self.step / relative_norm * inverse_peak
        output = np.empty(expected_shape, np.int32)
        saturated_count = _round_values(values, factor, self.coordinate_limit, output)
        return QuantizedUpdate(output, saturated_count, was_clipped)

    def is_within_range(self, values: NDArray[np.int32], contributor_count: int) -> bool:
        limit = contributor_count * self.coordinate_limit
        return -limit <= int(values.min()) and int(values.max()) <= limit

    def is_within_norm(self, values: NDArray[np.int32], contributor_count: int) -> bool:
        """Compare the exact L2 norm. The caller has checked `is_within_range`."""
        squared_norm = sum(
            _sum_squares(values[start : start + _NORM_BATCH_SIZE])
            for start in range(0, len(values), _NORM_BATCH_SIZE)
        )
        return squared_norm <= (contributor_count * self.norm_limit) ** 2


@compile_kernel
def _sum_scaled_squares(values: NDArray[Any], factor: float) -> float:
    # Independent accumulators let LLVM vectorize without reordering the additions.
    totals = np.zeros(256)
    for start in range(0, len(values), len(totals)):
        batch = values[start : start + len(totals)]
        for index in range(len(batch)):
            scaled = batch[index] * factor
            totals[index] += scaled * scaled
    # With `totals.sum()`, loading this kernel would import SciPy's BLAS.
    total = 0.0
    for subtotal in totals:
        total += subtotal
    return total


@compile_kernel
def _round_values(
    values: NDArray[Any], factor: float, limit: int, output: NDArray[np.int32]
) -> int:
    saturated_count = 0
    for index in range(len(values)):
        rounded = np.rint(values[index] * factor)
        saturated_count += abs(rounded) > limit
        output[index] = np.int32(min(max(rounded, -limit), limit))
    return saturated_count


@compile_kernel
def _sum_squares(values: NDArray[np.int32]) -> int:
    total = 0
    for index in range(len(values)):
        total += values[index] * values[index]
    return total
