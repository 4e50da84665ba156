"""A tariff's expected cost, given the quantiles of the base load."""

from dataclasses import dataclass, replace

import numpy as np

from cerise.learning.history.series import Values
from cerise.learning.model.dimensions import MEDIAN_INDEX, QUANTILE_COUNT, QUANTILE_WEIGHTS
from cerise.learning.planning.program import Indexes, LinearProgram
from cerise.learning.sites import Outlook, Tariff

# The probability of the outcomes that the 0, 1, ... highest quantiles stand for.
_TAIL_PROBABILITIES = np.append(0, QUANTILE_WEIGHTS[::-1].cumsum())
HOME_SEGMENT_COUNT = len(_TAIL_PROBABILITIES)
# Forecast errors persist, so this many hours above the planned peak raise the billed peak once.
PEAK_EVENT_HOURS = 5.0
_NEXT_BILLING_DAYS = 30.0
MAX_PRICE = 1e6
_MAX_LOAD_KW = 1e8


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

    def append_segments(self, costs: Values, capacities_kw: Values) -> "Supply":
        """Return this with further segments, by (period, segment). Later periods get none."""
        padding = ((0, len(self.hours) - len(costs)), (0, 0))
        return replace(
            self,
            costs=np.hstack([self.costs, np.pad(costs, padding)]),
            capacities_kw=np.hstack([self.capacities_kw, np.pad(capacities_kw, padding)]),
        )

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
    power_cap_kw: Values | float,
    billed_shares: Values,
) -> Supply:
    """Return the home segments. Each ends where one more quantile exceeds the subscribed power."""
    bounds_kw = np.zeros((len(prices), HOME_SEGMENT_COUNT + 1))
    bounds_kw[:, -1] = power_cap_kw
    room_kw = tariff.subscribed_kw - load_quantiles_kw[:, ::-1]
    bounds_kw[:, 1:-1] = np.clip(room_kw, 0, bounds_kw[:, -1:])
    costs = prices[:, None] + tariff.overrun_price * _TAIL_PROBABILITIES
    return Supply(costs, np.diff(bounds_kw), hours, tariff, load_quantiles_kw, billed_shares)


def bound_values(values: Values, limit: float) -> Values:
    bounded: Values = np.clip(np.nan_to_num(np.asarray(values, np.float64)), -limit, limit)
    return bounded


def bound_outlook(outlook: Outlook) -> tuple[Outlook, Values]:
    """Return `outlook` within the solver's range, and its load by (interval, quantile)."""
    outlook = replace(
        outlook,
        prices=bound_values(outlook.prices, MAX_PRICE),
        base_load_kw=bound_values(outlook.base_load_kw, _MAX_LOAD_KW),
    )
    loads_kw = np.tile(outlook.base_load_kw[:, None], QUANTILE_COUNT)
    if outlook.load_offsets_kw is not None:
        loads_kw += np.sort(bound_values(outlook.load_offsets_kw, _MAX_LOAD_KW))
    return outlook, loads_kw


class PeriodCosts:
    """An outlook's mean costs between any times, in seconds. The outlook repeats after its end.

    Without one, power costs nothing. Up to `movable_kw` can run at the `remote_costs` instead.
    """

    def __init__(
        self,
        interval_seconds: int,
        outlook: Outlook | None = None,
        tariff: Tariff | None = None,
        remote_costs: Values | None = None,
        movable_kw: float = 0.0,
    ) -> None:
        outlook = outlook or Outlook(interval_seconds, np.zeros(1), np.zeros(1))
        outlook, loads_kw = bound_outlook(outlook)
        remote_costs = outlook.prices if remote_costs is None else remote_costs
        table = np.column_stack([outlook.prices, np.minimum(remote_costs, MAX_PRICE), loads_kw])
        self._table, self._sums = table, np.pad(table.cumsum(axis=0), ((1, 0), (0, 0)))
        self._tariff, self._movable_kw = tariff or Tariff(), movable_kw
        self.bounds: Indexes = interval_seconds * np.arange(len(table) + 1)

    def _compute_means(self, bounds: Indexes) -> tuple[Values, Values, Values]:
        """Return the price, the remote cost and the load quantiles of each period."""
        positions = bounds / self.bounds[1]
        cycles, indexes = np.divmod(positions.astype(np.int64), len(self._table))
        sums = self._sums[indexes] + (positions % 1)[:, None] * self._table[indexes]
        sums += cycles[:, None] * self._sums[-1]
        means = np.diff(sums, axis=0) / np.diff(positions)[:, None]
        return means[:, 0], means[:, 1], np.sort(means[:, 2:])

    def create_supply(self, bounds: Indexes, power_cap_kw: Values) -> Supply:
        prices, remote_costs, loads_kw = self._compute_means(bounds)
        seconds = np.diff(bounds)
        shares = np.clip((86_400 * self._tariff.remaining_days - bounds[:-1]) / seconds, 0, 1)
        supply = create_supply(self._tariff, prices, loads_kw, seconds / 3600, power_cap_kw, shares)
        remote_kw = np.full((len(prices), 1), self._movable_kw)
        return supply.append_segments(remote_costs[:, None], remote_kw)

    def compute_cost_rates(self, bounds: Indexes, power_kw: Values, used_kw: Values) -> Values:
        """Return what `power_kw` on top of `used_kw` costs per hour. This estimates a new peak."""
        prices, remote_costs, loads_kw = self._compute_means(bounds)
        remote_kw = np.clip(self._movable_kw - used_kw, 0, power_kw) * (remote_costs < prices)
        tariff, base_kw = self._tariff, loads_kw[:, MEDIAN_INDEX] + used_kw
        rates = tariff.compute_cost_rate(prices, base_kw, power_kw - remote_kw)
        # The square spreads the jobs evenly once they all exceed the peak.
        excess_kw = np.maximum([base_kw, base_kw + power_kw - remote_kw], tariff.peak_kw)
        growth_kw = np.diff((excess_kw - tariff.peak_kw) ** 2, axis=0)[0] / power_kw.max(initial=1)
        peak_rates = tariff.demand_price * growth_kw / (24 * tariff.remaining_days)
        return np.asarray(rates + remote_costs * remote_kw / 1000 + peak_rates)
