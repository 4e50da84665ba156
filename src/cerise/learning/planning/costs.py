"""A tariff's expected cost, given the quantiles of the base load."""

from dataclasses import dataclass

import numpy as np

from cerise.learning.history.series import Values
from cerise.learning.model.dimensions import MEDIAN_INDEX, QUANTILE_WEIGHTS
from cerise.learning.planning.program import Indexes, LinearProgram
from cerise.learning.sites import Tariff

# The probability of the outcomes that the 0, 1, ... highest quantiles stand for.
_TAIL_PROBABILITIES = np.append(0, QUANTILE_WEIGHTS[::-1].cumsum())
HOME_SEGMENT_COUNT = len(_TAIL_PROBABILITIES)
# Forecast errors persist, so this many hours above the planned peak raise the billed peak once.
PEAK_EVENT_HOURS = 5.0
_NEXT_BILLING_DAYS = 30.0


@dataclass(frozen=True)
class Supply:
    """What power costs. A segment is an amount of power in one period at one price per MWh.

    `costs` and `capacities_kw` are (period, segment). The first HOME_SEGMENT_COUNT segments are
    drawn at home, in ascending order of cost, on top of `load_quantiles_kw`. `billed_shares` is the
    share of each period that precedes the end of the tariff's billing period.
    """

    costs: Values
    capacities_kw: Values
    hours: Values
    tariff: Tariff
    load_quantiles_kw: Values
    billed_shares: Values

    def add_segments(self, program: LinearProgram) -> Indexes:
        """Add the power of each (period, segment) to `program`, with the demand charge on it."""
        segments = program.add_variables(self.costs * self.hours[:, None], self.capacities_kw)
        if (tariff := self.tariff).demand_price:
            for shares, peak_kw, day_count in (
                (self.billed_shares, tariff.peak_kw, tariff.remaining_days),
                (1 - self.billed_shares, 0.0, _NEXT_BILLING_DAYS),
            ):
                if shares.any():
                    self._add_demand_charge(program, segments, shares, peak_kw, day_count)
        return segments

    def _add_demand_charge(
        self,
        program: LinearProgram,
        segments: Indexes,
        shares: Values,
        peak_kw: float,
        day_count: float,
    ) -> None:
        """Choose a planned peak, and charge for it and for the expected excess over it.

        For any level, the expected maximum is at most that level plus the sum of the expected
        excesses (Lai and Robbins 1976). A higher level serves each remaining day of the billing
        period, so this plan bears only its share. The median load never exceeds the level.

        That billing period has `shares` of the periods, `day_count` more days and `peak_kw` so far.
        """
        price, is_billed = 1000 * self.tariff.demand_price, shares > 0
        hours = (self.hours * shares)[is_billed]
        share = min(1, hours.sum() / (24 * day_count))
        upper_kw = self.load_quantiles_kw[is_billed, MEDIAN_INDEX:][:, ::-1]
        peak_kw = max(peak_kw, upper_kw[:, -1].max())
        probabilities = _TAIL_PROBABILITIES[1 : upper_kw.shape[1]]
        excesses = program.add_variables(
            price * probabilities * hours[:, None] / PEAK_EVENT_HOURS, -np.diff(upper_kw)
        )
        limits = program.add_constraints(-np.inf, peak_kw - upper_kw[:, :1])
        program.add_terms(limits, segments[is_billed, :HOME_SEGMENT_COUNT])
        program.add_terms(limits, excesses, -1)
        program.add_terms(limits, program.add_variables(price * share, np.inf), -1)


def create_supply(
    tariff: Tariff,
    prices: Values,
    load_quantiles_kw: Values,
    hours: Values,
    power_cap_kw: float,
    billed_shares: Values,
) -> Supply:
    """Return the home segments. Each ends where one more quantile exceeds the subscribed power."""
    bounds_kw = np.zeros((len(prices), HOME_SEGMENT_COUNT + 1))
    bounds_kw[:, 1:-1] = np.clip(tariff.subscribed_kw - load_quantiles_kw[:, ::-1], 0, power_cap_kw)
    bounds_kw[:, -1] = power_cap_kw
    costs = prices[:, None] + tariff.overrun_price * _TAIL_PROBABILITIES
    return Supply(costs, np.diff(bounds_kw), hours, tariff, load_quantiles_kw, billed_shares)
