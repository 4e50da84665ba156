"""Adds up the energy of a page of shifts by sink, site and day, as exact integers.

It is the `energy_mwh` of an export: from the acceptance until a cancellation or revocation.
"""

from collections.abc import Callable, Iterable, Iterator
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
from cerise.protocol.spans import NEVER_MS, compute_spans_ms
from cerise.reservations.queries.redaction import encode_key, round_cursor
from cerise.reservations.state.line_settings import PRICE_SUBJECT, SinkTerms
from cerise.reservations.state.sink_offers import get_price
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import UNBOUNDED_INTERVAL, Step

_DAY_MS = 86_400_000
# Of sink, site and day in one page, whose totals the event loop encodes.
_MAX_KEY_COUNT = 2**15
# `key` has the sink's number, the site key and the day in 16, 32 and 16 bits.
_PART_DTYPE = np.dtype(
    [("key", "<u8"), *((x, "<i8") for x in ("row_index", "power_kw", "start_ms", "end_ms"))]
)

# The first five fields of a SinkTotal.
_Key = tuple[str, int, str, int, int]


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
        page = read_page()
        rows = np.frombuffer(page.rows, SHIFT_DTYPE)
        is_own = rows["site_key"] >> SITE_INDEX_BITS == caller_index
        rows = rows.compress(is_own | np.isin(rows["reserved"], owned_numbers))
        cursor = round_cursor(call.cursor, rows, page.next_cursor)
        # Overlapping losses can leave a shift whose sink no region knows.
        is_known = np.isin(rows["reserved"], [counter - SINK_COUNTER_BASE for counter in sinks])
        rows = rows.compress(is_known & (rows["decided_timestamp"] != 0))
        parts = _split_shifts(rows, start * INTERVAL_MS, end * INTERVAL_MS)
        if len(first_indexes := np.unique(parts["key"], return_index=True)[1]) > _MAX_KEY_COUNT:
            end_index = parts["row_index"][np.sort(first_indexes)[_MAX_KEY_COUNT]]
            parts, cursor = parts[parts["row_index"] < end_index], encode_key(rows[end_index])
        return control.ShiftPage(b"", cursor, bool(cursor), sink_totals=_sum_parts(parts, sinks))

    return settle_page


def add_sink_totals(totals: Iterable[control.SinkTotal]) -> list[control.SinkTotal]:
    """Return sorted totals with the same sums, at most two for each sink, site and day."""
    sums: dict[_Key, tuple[int, int]] = {}
    for each in totals:
        key = each.name, each.owner_index, each.contract, each.site_key, each.day
        energy_kw_ms, amount = sums.get(key, (0, 0))
        sums[key] = energy_kw_ms + each.energy_kw_ms, amount + each.energy_kw_ms * each.price
    return [total for key in sorted(sums) for total in _create_totals(key, *sums[key])]


def _create_totals(key: _Key, energy_kw_ms: int, amount: int) -> Iterator[control.SinkTotal]:
    """Divide the energy between the two prices around its mean, which gives exactly `amount`."""
    price, remainder = divmod(amount, energy_kw_ms)
    yield control.SinkTotal(*key, price, energy_kw_ms - remainder)
    if remainder > 0:
        yield control.SinkTotal(*key, price + 1, remainder)


def _split_shifts(rows: Records, first_ms: int, last_ms: int) -> Records:
    """Return a _PART_DTYPE record for each day on which one of `rows` has energy."""
    start_ms, end_ms = (each.clip(first_ms, last_ms) for each in compute_spans_ms(rows)[:2])
    first_days, has_energy = start_ms // _DAY_MS, (start_ms < end_ms) & (rows["power_kw"] > 0)
    counts = ((end_ms - 1) // _DAY_MS + 1 - first_days) * has_energy
    indexes = np.arange(len(rows)).repeat(counts)
    days = np.arange(len(indexes)) + (first_days + counts - np.cumsum(counts))[indexes]
    parts = np.empty(len(indexes), _PART_DTYPE)
    owners = (rows["reserved"].astype(np.uint64) << 32 | rows["site_key"])[indexes]
    parts["key"] = owners << 16 | days.astype(np.uint64)
    parts["row_index"], parts["power_kw"] = indexes, rows["power_kw"][indexes]
    parts["start_ms"] = np.maximum(start_ms[indexes], days * _DAY_MS)
    parts["end_ms"] = np.minimum(end_ms[indexes], (days + 1) * _DAY_MS)
    return parts


def _integrate_prices(sink: _Sink, parts: Records) -> NDArray[np.int64]:
    """Return the sum of price times ms over each of `parts`, which is below 2**57."""
    edges_ms, prices = [0], [0]
    for step in sink.prices:
        edges_ms += [step.start * INTERVAL_MS, min(step.end * INTERVAL_MS, NEVER_MS)]
        prices += [get_price(step), 0]
    edges, rates = np.array(edges_ms), np.array(prices)
    # These may wrap around, which their differences undo.
    edge_sums = np.append(0, np.cumsum(np.diff(edges) * rates[:-1]))
    times_ms = np.stack([parts["start_ms"], parts["end_ms"]])
    indexes = np.searchsorted(edges, times_ms, "right") - 1
    sums = edge_sums[indexes] + (times_ms - edges[indexes]) * rates[indexes]
    return np.asarray(sums[1] - sums[0])


def _sum_parts(parts: Records, sinks: dict[int, _Sink]) -> list[control.SinkTotal]:
    parts, totals = parts.take(np.argsort(parts["key"])), list[control.SinkTotal]()
    numbers, firsts = np.unique(parts["key"] >> 48, return_index=True)
    for number, block in zip(numbers.tolist(), np.split(parts, firsts[1:]), strict=False):
        sink = sinks[SINK_COUNTER_BASE + number]
        keys, starts = np.unique(block["key"], return_index=True)
        power_kw, integrals = block["power_kw"], _integrate_prices(sink, block)
        energies = np.add.reduceat(power_kw * (block["end_ms"] - block["start_ms"]), starts)
        # An amount can exceed 64 bits, but not its difference from that at a nearby price.
        estimates = np.add.reduceat(power_kw * integrals.astype(float), starts)
        prices = np.rint(estimates / energies).astype(np.int64)
        differences = np.add.reduceat(power_kw * integrals, starts) - prices * energies
        columns = keys >> 16 & 0xFFFFFFFF, keys & 0xFFFF, energies, prices, differences
        terms = sink.terms.name, sink.terms.owner_index, sink.terms.contract
        for site_key, day, energy, price, difference in zip(
            *(x.tolist() for x in columns), strict=True
        ):
            totals += _create_totals((*terms, site_key, day), energy, price * energy + difference)
    return totals
