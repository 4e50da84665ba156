"""Adds up the energy of a page of shifts by sink, site, day and price, as exact integers.

It is the `energy_mwh` of an export: from the acceptance until a cancellation or revocation.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.protocol import control
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    INTERVAL_SECONDS,
    SINK_COUNTER_BASE,
    SITE_INDEX_BITS,
)
from cerise.protocol.records import SHIFT_DTYPE, Records
from cerise.protocol.spans import compute_spans_ms
from cerise.reservations.queries.redaction import round_cursor
from cerise.reservations.state.line_settings import PRICE_SUBJECT, SinkTerms
from cerise.reservations.state.sink_offers import get_price
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import UNBOUNDED_INTERVAL, Step

_DAY_INTERVAL_COUNT = 86_400 // INTERVAL_SECONDS
# A shift is split at each change of price, so this bounds the memory of one step.
_BLOCK_ROW_COUNT = 4096


class _Sink(NamedTuple):
    terms: SinkTerms
    prices: list[Step]


def create_settlement_job(
    machine: StateMachine, call: control.SettleSinks, read_page: Callable[[], control.ShiftPage]
) -> Callable[[], control.ShiftPage]:
    """Return a job that replaces the rows of `read_page` by the caller's totals."""
    lines, caller_index = machine.lines, call.filter.caller_index or 0
    start, end = call.filter.start_interval or 0, call.filter.end_interval or UNBOUNDED_INTERVAL
    if start < (floor := machine.get_schedule_floor(lines.current_interval)):
        raise InputError(
            f"prices are kept only since {format_time(floor * INTERVAL_SECONDS)}; start there or "
            "later"
        )
    end = max(start, min(end, lines.current_interval + 2 * HORIZON_INTERVAL_COUNT))
    sinks = {
        counter: _Sink(terms, lines.settings.list_steps(counter, PRICE_SUBJECT, start, end))
        for counter, terms in lines.settings.sinks.items()
        if terms.is_open_to(caller_index)
    }

    owned_numbers = [
        counter - SINK_COUNTER_BASE
        for counter, sink in sinks.items()
        if sink.terms.owner_index == caller_index
    ]

    def settle_page() -> control.ShiftPage:
        page, totals = read_page(), []
        rows = np.frombuffer(page.rows, SHIFT_DTYPE)
        is_own = rows["site_key"] >> SITE_INDEX_BITS == caller_index
        rows = rows.compress(is_own | np.isin(rows["reserved"], owned_numbers))
        cursor = round_cursor(call.cursor, rows, page.next_cursor)
        rows = rows.compress(rows["decided_timestamp"] != 0)
        rows = rows.take(np.argsort(rows["reserved"], kind="stable"))
        numbers, firsts = np.unique(rows["reserved"], return_index=True)
        for number, part in zip(numbers.tolist(), np.split(rows, firsts[1:]), strict=False):
            # Overlapping losses can leave a shift whose sink no region knows.
            if (sink := sinks.get(SINK_COUNTER_BASE + number)) is not None:
                totals += _settle_sink(part, sink, start, end)
        return control.ShiftPage(b"", cursor, page.has_more, sink_totals=totals)

    return settle_page


def _settle_sink(rows: Records, sink: _Sink, start: int, end: int) -> list[control.SinkTotal]:
    # A segment lies within one day, and has one price.
    days = np.arange(start - start % _DAY_INTERVAL_COUNT, end, _DAY_INTERVAL_COUNT)
    edges = [edge for step in sink.prices for edge in (step.start, step.end)]
    bounds = np.unique(np.clip([*days, *edges, start, end], start, end))
    prices = np.zeros(len(bounds), np.int64)
    for step in sink.prices:
        prices[slice(*np.searchsorted(bounds, [step.start, step.end]))] = get_price(step)
    totals = []
    for first in range(0, len(rows), _BLOCK_ROW_COUNT):
        block = rows[first : first + _BLOCK_ROW_COUNT]
        site_keys, segments, energies = _split_shifts(block, bounds * INTERVAL_MS)
        keys, indexes = np.unique(site_keys * len(bounds) + segments, return_inverse=True)
        sums = np.zeros(len(keys), np.int64)
        np.add.at(sums, indexes, energies)
        site_keys, segments = np.divmod(keys, len(bounds))
        columns = site_keys, bounds[segments] // _DAY_INTERVAL_COUNT, prices[segments], sums
        totals += [
            control.SinkTotal(sink.terms.name, sink.terms.owner_index, sink.terms.contract, *row)
            for row in np.column_stack(columns).tolist()
        ]
    return totals


def _split_shifts(rows: Records, bounds_ms: NDArray[np.int64]) -> tuple[NDArray[np.int64], ...]:
    """Return the site key, the segment and the kW ms of each part of `rows` that has energy."""
    start_ms, end_ms = (
        each.clip(bounds_ms[0], bounds_ms[-1]) for each in compute_spans_ms(rows)[:2]
    )
    firsts = np.searchsorted(bounds_ms, start_ms, "right") - 1
    counts = (np.searchsorted(bounds_ms, end_ms) - firsts) * (start_ms < end_ms)
    indexes = np.arange(len(rows)).repeat(counts)
    segments = np.arange(len(indexes)) + (firsts + counts - np.cumsum(counts))[indexes]
    duration_ms = np.minimum(end_ms[indexes], bounds_ms[segments + 1])
    duration_ms -= np.maximum(start_ms[indexes], bounds_ms[segments])
    site_keys = rows["site_key"][indexes].astype(np.int64)
    return site_keys, segments, duration_ms * rows["power_kw"][indexes]
