"""An export costs in proportion to its output, and equals that of a naive model."""

import itertools
import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS, MAX_POWER_KW, SINK_COUNTER_BASE, Kind
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.queries import paging, sink_settlement
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.store import view
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, SOUTH, create_change, shrink_store
from tests.reservations.test_listing_costs import book_shifts, count_sealed_rows
from tests.reservations.test_sinks import OWNER, START, book_sink, send_offer

SETTLEMENT = control.SettleSinks(
    filter=control.ShiftFilter(
        direction=SINK_COUNTER_BASE, start_interval=START_INTERVAL, caller_index=OWNER
    )
)


def read_pages(region, call):
    def run_step(step, reply):
        reply(create_job(region.machine, step)())

    pages = []
    while not pages or pages[-1].has_more:
        next_call = replace(call, cursor=pages[-1].next_cursor if pages else b"")
        paging.PageReader(next_call, run_step, lambda: 0.0, pages.append).read_page()
    return pages


def sum_totals(pages):
    energies, amounts = Counter(), Counter()
    for total in (total for page in pages for total in page.sink_totals):
        energies[total.name, total.site_key, total.day] += total.energy_kw_ms
        amounts[total.name, total.site_key, total.day] += total.energy_kw_ms * total.price
    return dict(energies), dict(amounts)


def test_size_of_a_sink_export_does_not_depend_on_the_number_of_prices():
    """Case `sink_export_fails_with_prices`. One price cannot give every amount, but two can."""
    grid, site_count, price_count = ScriptedGrid(), 20, 48
    send_offer(grid, 1000, price=1000)
    for index in range(price_count):
        start = START + 3 * index
        window = {"start_interval": start, "end_interval": start + 3}
        assert send_offer(grid, 1000, price=index, **window).status == "applied"
    for site_key in range(site_count):
        book_sink(grid, 1, interval_count=3 * price_count, site_key=site_key)

    page = create_job(grid.regions[SOUTH].machine, SETTLEMENT)()

    counts = Counter((total.site_key, total.day) for total in page.sink_totals)
    assert len(counts) >= site_count
    assert max(counts.values()) <= 2
    assert sum(sum_totals([page])[1].values()) == site_count * sum(range(48)) * 3 * INTERVAL_MS


@pytest.mark.parametrize("max_power_kw", [9, MAX_POWER_KW // 40])
@pytest.mark.parametrize("max_key_count", [4, 1000])
@shrink_store()
def test_sink_export_equals_a_sum_over_intervals(max_power_kw, max_key_count, monkeypatch):
    monkeypatch.setattr(sink_settlement, "_MAX_KEY_COUNT", max_key_count)
    monkeypatch.setattr(paging, "_PAGE_TOTAL_COUNT", 2 * max_key_count - 1)
    grid, generator, prices, requests = ScriptedGrid(), random.Random(max_power_kw), {}, []
    central, south = grid.regions[CENTRAL], grid.regions[SOUTH]
    central.commit(changes=[create_change(control.SetLimit, limit_kw=MAX_POWER_KW)])
    for name, start in itertools.product(("hall", "yard"), range(START, START + 560, 20)):
        price = generator.choice([control.MAX_PRICE, -control.MAX_PRICE, generator.randrange(99)])
        window = {"start_interval": start, "end_interval": start + 20}
        assert send_offer(grid, MAX_POWER_KW, name, price=price, **window).status == "applied"
        prices |= {(name, interval): price for interval in range(start, start + 20)}
    for _ in range(40):
        start, name = START + generator.randrange(100), generator.choice(("hall", "yard"))
        options = {"start_interval": start, "interval_count": generator.randint(1, 460)}
        power_kw, options["site_key"] = generator.randint(1, max_power_kw), generator.randrange(5)
        requests.append((name, grid.book_shift(central, south, power_kw, sink=name, **options)))
    south.take_snapshot()
    grid.time_ms = cancelled_ms = (START + 50) * INTERVAL_MS + 1234
    energies, amounts = Counter(), Counter()
    for index, (name, request) in enumerate(requests):
        if is_cancelled := index % 3 == 0 and request["interval_count"] > 60:
            grid.decide(central, request, Kind.CANCEL)
        fields = request[["site_key", "power_kw", "start_interval", "interval_count"]].item()
        site_key, power_kw, start, count = fields
        for interval in range(start, start + count):
            duration_ms = min(cancelled_ms - interval * INTERVAL_MS, INTERVAL_MS)
            if (energy := power_kw * (duration_ms if is_cancelled else INTERVAL_MS)) > 0:
                energies[name, site_key, interval // 288] += energy
                amounts[name, site_key, interval // 288] += energy * prices[name, interval]

    pages = read_pages(south, SETTLEMENT)

    assert sum_totals(pages) == (dict(energies), dict(amounts))
    assert max(len(page.sink_totals) for page in pages) < 4 * max_key_count


def test_pages_of_an_export_read_few_rows_twice(monkeypatch):
    grid = ScriptedGrid()
    with shrink_store():
        requests = book_shifts(grid, 2000, START)
        grid.regions[CENTRAL].take_snapshot()
    monkeypatch.setattr(view, "_PAGE_ROW_COUNT", 130)
    monkeypatch.setattr(paging, "_PAGE_ROW_COUNT", 200)

    with count_sealed_rows() as row_counts:
        pages = read_pages(grid.regions[CENTRAL], control.ScanShifts())

    rows = np.frombuffer(b"".join(page.rows for page in pages), SHIFT_DTYPE)
    assert rows["id_low"].tolist() == [request["id_low"].item() for request in requests]
    assert len(pages) == 10
    # At most two groups of 16 rows for each page.
    assert sum(row_counts) <= 2000 + 10 * 32
