"""Keeps a bank within its bounds, at whichever time it changes to new setpoints."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.learning.sites import BatteryBank
from cerise.site.state import Commitment, PowerRange

# A plan may pass a bound by this share of the capacity through rounding.
_ENERGY_TOLERANCE = 1e-6


def restrict_powers(
    bank: BatteryBank,
    commitments: list[Commitment],
    followed: PowerRange,
    stored_range_kwh: tuple[float, float],
    start: int,
) -> list[Commitment]:
    """Return `commitments`, which begin at or after `start`, with powers that pass no bound.

    The bank's energy at `start` is in `stored_range_kwh`. Its power is in `followed` until it
    changes to the result, which can happen at any time.
    """
    timelines = followed.lowest, followed.highest
    bounds = (
        x for each in (*commitments, *timelines[0], *timelines[1]) for x in (each.start, each.end)
    )
    times = np.unique(np.array([start, *bounds]).clip(start))
    # For each time of the change, the lowest and highest energy after the commitments so far.
    lowest_kwh, highest_kwh = (
        stored_kwh + _sum_changes(bank, timeline, start, times)
        for stored_kwh, timeline in zip(stored_range_kwh, timelines, strict=True)
    )
    max_kwh, restricted = min(bank.max_kwh, bank.capacity_kwh), []
    for each in commitments:
        hours = (each.end - times.clip(each.start, each.end)) / 3600
        changes_kwh = bank.compute_stored_change(each.power_kw, 1) * hours
        margins_kwh = max_kwh - highest_kwh if each.power_kw > 0 else lowest_kwh - bank.min_kwh
        is_exceeded = (times < each.end) & (
            np.abs(changes_kwh) > margins_kwh + _ENERGY_TOLERANCE * bank.capacity_kwh
        )
        shares = np.zeros(len(times))
        np.divide(margins_kwh.clip(0), np.abs(changes_kwh), out=shares, where=changes_kwh != 0)
        share = float(shares[is_exceeded].min(initial=1))
        restricted.append(msgspec.structs.replace(each, power_kw=share * each.power_kw or 0.0))
        lowest_kwh, highest_kwh = (x + share * changes_kwh for x in (lowest_kwh, highest_kwh))
    return restricted


def _sum_changes(
    bank: BatteryBank, timeline: list[Commitment], start: int, times: NDArray[np.int64]
) -> NDArray[np.float64]:
    """Return the energy that `timeline` adds from `start` until each of `times`."""
    changes_kwh = np.zeros(len(times))
    for each in timeline:
        seconds = (np.minimum(times, each.end) - max(each.start, start)).clip(0)
        changes_kwh += bank.compute_stored_change(each.power_kw, 1) * seconds / 3600
    return changes_kwh
