"""Adds up the settlement totals of a period, by operator and route."""

from collections import Counter
from itertools import islice, takewhile

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, Reason
from cerise.protocol.control import KW_MS_PER_MWH, RouteTotal, TotalsPage
from cerise.protocol.records import Records
from cerise.reservations.queries.redaction import redact_overlap_totals
from cerise.reservations.store.kernels.totals import ESTIMATE_FLAG, ESTIMATE_SHIFT, OVERLAP_REASON
from cerise.reservations.store.totals import TotalsView, add_totals, resolve_imports, view_values

_MAX_RANGE_COUNT = 8
# A total with a smaller estimate, which is less than 2**60 kW ms, has not wrapped around.
_MIN_WRAPPED_ESTIMATE = 2 ** (60 - ESTIMATE_SHIFT)


def _get_route_key(total: Records) -> tuple[int, bytes, int]:
    reason = int(total["reason"]) & ~ESTIMATE_FLAG
    return int(total["operator_index"]), total["route"].tobytes(), reason


def _count_overflows(totals: Records, estimates: Records) -> Counter[tuple[int, bytes, int]]:
    """Return, by route key, how many times 2**64 the `cancelled_kw_ms` of `totals` lack."""
    estimates = estimates.compress(estimates["cancelled_kw_ms"] >= _MIN_WRAPPED_ESTIMATE)
    values = {
        (_get_route_key(total), int(total["interval"])): int(total["cancelled_kw_ms"])
        for total in totals.compress(np.isin(totals["interval"], estimates["interval"]))
    }
    counts = Counter[tuple[int, bytes, int]]()
    for estimate in estimates:
        key = _get_route_key(estimate)
        value = values.get((key, int(estimate["interval"])), 0)
        difference = (int(estimate["cancelled_kw_ms"]) << ESTIMATE_SHIFT) - value
        counts[key] += max(difference + 2**63 >> 64, 0)
    return counts


def _sum_intervals(totals: Records, first_interval: int) -> list[RouteTotal]:
    is_estimate = totals["reason"] >= ESTIMATE_FLAG
    totals, estimates = totals.compress(~is_estimate), totals.compress(is_estimate)
    overflow_counts = _count_overflows(totals, estimates)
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
        cancelled_kw_ms += overflow_counts[_get_route_key(low)] << 64
        operator_index, source, destination = low[
            ["operator_index", "source", "destination"]
        ].item()
        directions = tuple(takewhile(NO_DIRECTION.__ne__, low["route"].tolist()))
        energy_mwh, cancelled_mwh = energy_kw_ms / KW_MS_PER_MWH, cancelled_kw_ms / KW_MS_PER_MWH
        if low["reason"] == Reason.NONE:
            energies_mwh = energy_mwh, cancelled_mwh, 0.0, 0.0, 0.0
        elif low["reason"] == OVERLAP_REASON:
            energies_mwh = 0.0, 0.0, 0.0, 0.0, energy_mwh
        else:
            replaced_mwh = cancelled_mwh if low["reason"] == Reason.REPLACED else 0.0
            energies_mwh = 0.0, 0.0, replaced_mwh, energy_mwh, 0.0
        sums.append(
            RouteTotal(operator_index, source, destination, directions, count, *energies_mwh)
        )
    return sums


def read_totals_page(
    view: TotalsView, first_interval: int, sink_reader_index: int | None = None
) -> TotalsPage:
    """Return the sums of the view's first intervals, of a period from `first_interval`.

    `sink_reader_index` is the calling operator, if the view is that of a sink.
    """
    sums, next_interval = [], None
    for totals, next_interval in islice(view.iterate_ranges(), _MAX_RANGE_COUNT):  # noqa: B007
        resolved = resolve_imports(totals)
        if sink_reader_index is not None:
            resolved = redact_overlap_totals(resolved, sink_reader_index)
        sums += _sum_intervals(resolved, first_interval)
    return TotalsPage(sums, next_interval)
