"""Adds up the settlement totals of a period, by operator and route."""

from itertools import islice

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, Reason
from cerise.protocol.control import KW_MS_PER_MWH, RouteTotal, TotalsPage
from cerise.protocol.records import Records
from cerise.reservations.store.totals import TotalsView, add_totals, resolve_imports, view_values

_MAX_RANGE_COUNT = 8


def _sum_intervals(totals: Records, first_interval: int) -> list[RouteTotal]:
    # A shift counts once: where it starts, or in the first interval if it started before.
    is_later = totals["interval"] != first_interval
    totals["shift_count"][is_later] = totals["start_count"][is_later]
    totals["interval"] = totals["is_imported"] = 0
    # A sum over many intervals could overflow 64 bits, so each half is added up by itself.
    high_halves = totals.view(np.uint8).copy().view(totals.dtype)
    view_values(high_halves)[:] >>= 32
    view_values(totals)[:] &= 2**32 - 1
    sums = []
    for high, low in zip(add_totals([high_halves]), add_totals([totals]), strict=True):
        count, energy_kw_ms, cancelled_kw_ms = (
            (int(high[name]) << 32) + int(low[name])
            for name in ("shift_count", "energy_kw_ms", "cancelled_kw_ms")
        )
        operator_index, source, destination = low[
            ["operator_index", "source", "destination"]
        ].item()
        directions = tuple(each for each in low["route"].tolist() if each != NO_DIRECTION)
        energy_mwh, cancelled_mwh = energy_kw_ms / KW_MS_PER_MWH, cancelled_kw_ms / KW_MS_PER_MWH
        if low["reason"] == Reason.NONE:
            energies_mwh = energy_mwh, cancelled_mwh, 0.0, 0.0
        else:
            replaced_mwh = cancelled_mwh if low["reason"] == Reason.REPLACED else 0.0
            energies_mwh = 0.0, 0.0, replaced_mwh, energy_mwh
        sums.append(
            RouteTotal(operator_index, source, destination, directions, count, *energies_mwh)
        )
    return sums


def read_totals_page(view: TotalsView, first_interval: int) -> TotalsPage:
    """Return the sums of the view's first intervals, of a period from `first_interval`."""
    sums, next_interval = [], None
    for totals, next_interval in islice(view.iterate_ranges(), _MAX_RANGE_COUNT):  # noqa: B007
        sums += _sum_intervals(resolve_imports(totals), first_interval)
    return TotalsPage(sums, next_interval)
