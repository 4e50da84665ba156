"""An export costs in proportion to its output, and equals that of a naive model."""

import itertools
import random
from collections import Counter
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.protocol import control
from cerise.protocol.codes import (
    INTERVAL_MS,
    MAX_POWER_KW,
    SINK_COUNTER_BASE,
    SITE_INDEX_BITS,
    Kind,
    Status,
)
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.queries import paging, sink_settlement
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.records import join_rows
from cerise.reservations.store import compaction, retention, shift_store, view
from cerise.reservations.store.kernels import group_scans
from cerise.reservations.store.row_files import iterate_blocks
from cerise.reservations.store.view import select_rows, sort_current_rows
from cerise.reservations.table.scanning import ANY, Selection
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, SOUTH, change_fields, create_change, shrink_store
from tests.reservations.test_listing_costs import book_shifts, count_sealed_rows
from tests.reservations.test_sinks import OWNER, START, book_sink, send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior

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


def create_overlays(grid, file_count):
    """Return 640 shifts, of which each of `file_count` files has 16 scattered cancellations."""
    central = grid.regions[CENTRAL]
    requests = book_shifts(grid, 640, START)
    central.take_snapshot()
    grid.time_ms += 1000
    for index in range(file_count):
        central.commit([change_fields(each, kind=Kind.CANCEL) for each in requests[index::40]])
        grid.exchange_messages()
        central.take_snapshot()
    assert len(central.machine.store.file_set.list_files("overlay")) >= file_count
    return requests


def test_page_takes_only_its_own_rows_from_overlay_files():
    grid = ScriptedGrid()
    with shrink_store(), mock.patch.dict(compaction.MERGE_LIMITS, overlay=(99, 2**20)):
        requests = create_overlays(grid, 20)
        store_view = grid.regions[CENTRAL].machine.store.create_view(Selection())
        start_key = (*requests[320][["id_high", "id_low", "site_key"]].item(), CENTRAL)
        with count_sealed_rows() as row_counts:
            rows, _ = store_view.read_page(start_key)
        later_rows = join_rows([page for page, _ in store_view.iterate_ranges(start_key)])

    assert 0 < sum(row_counts) <= 2 * len(rows) + 20
    assert later_rows[["id_low", "status"]].tolist() == [
        (request["id_low"].item(), Status.CANCELLED if index % 40 < 20 else Status.ACCEPTED)
        for index, request in enumerate(requests[320:])
    ]
    assert rows.tobytes() == later_rows[: len(rows)].tobytes()


@shrink_store()
def test_site_listing_reads_only_the_groups_of_that_site():
    grid, expected_ids = ScriptedGrid(), {site_key: [] for site_key in range(5)}
    central = grid.regions[CENTRAL]
    for site_keys, count in (((1, 2), 900), ((3,), 2), ((1, 2), 900), ((3, 2), 4), ((1,), 9)):
        for request in book_shifts(grid, count, START, site_keys=site_keys):
            expected_ids[request["site_key"].item()].append(request["id_low"].item())
    central.take_snapshot()

    for site_key, ids in expected_ids.items():
        call = control.ListShifts(filter=control.ShiftFilter(operator_index=0, site_key=site_key))
        with mock.patch.object(group_scans, "scan_groups", wraps=group_scans.scan_groups) as scan:
            pages = read_pages(central, call)

        rows = np.frombuffer(b"".join(page.rows for page in pages), SHIFT_DTYPE)
        assert rows["id_low"].tolist() == ids
        assert scan.call_count <= len(ids)


@pytest.mark.parametrize(("site_key", "expected_step_count"), [(1, 1), (None, 2)])
def test_listing_beside_many_live_rows_takes_few_steps(monkeypatch, site_key, expected_step_count):
    monkeypatch.setattr(shift_store, "MAX_CARRIED_ROW_COUNT", 0)
    monkeypatch.setattr(retention, "RECENT_FILE_MS", 300)
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    for _ in range(2):
        book_shifts(grid, 3, START)
        # The last old ID is another operator's, and its time has many set bits.
        grid.time_ms |= 1000
        book_shifts(grid, 1, START, site_keys=(1 << SITE_INDEX_BITS,))
        grid.time_ms += 4096
        central.commit()
        central.take_snapshot()
    book_shifts(grid, 3, START)
    call = control.ListShifts(filter=control.ShiftFilter(operator_index=0, site_key=site_key))

    with mock.patch(f"{__name__}.create_job", wraps=create_job) as run_step:
        (page,) = read_pages(central, call)

    assert (len(page.rows), run_step.call_count) == (9 * SHIFT_DTYPE.itemsize, expected_step_count)


@shrink_store()
def test_scan_equals_a_filter_of_all_shifts():
    grid, generator = ScriptedGrid(), random.Random(0)
    north, _, south = grid.regions
    send_offer(grid, 10_000, price=1)
    for _ in range(6):
        north.commit(
            [
                grid.create_request(
                    SOUTH,
                    1,
                    START + generator.randrange(9),
                    generator.randint(1, 3),
                    operator_index=generator.randrange(3),
                    sink=generator.choice([None, None, "hall"]),
                )
                for _ in range(100)
            ]
        )
        grid.exchange_messages()
        south.take_snapshot()
    store = south.machine.store
    all_rows = sort_current_rows(
        join_rows([rows for file in store.file_set.rows.files for rows, _ in iterate_blocks(file)])
    )
    assert len(all_rows) == 600
    for _ in range(100):
        start, time_ms = START + generator.randrange(9), grid.time_ms - generator.randrange(600)
        selection = south.machine.select_counter(generator.choice([ANY, SINK_COUNTER_BASE]))
        conditions = {
            "operator_index": generator.randrange(3),
            "start_interval": start,
            "end_interval": start + generator.randint(1, 3),
            "min_id_time_ms": time_ms,
            "max_id_time_ms": time_ms + generator.randrange(300),
        }
        selection = selection._replace(**dict(generator.sample(sorted(conditions.items()), 2)))

        rows = join_rows(list(store.create_view(selection).iterate_pages()))

        assert rows.tobytes() == select_rows(all_rows, selection).tobytes()


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no file has totals by site and sink")
@shrink_store()
def test_sink_export_of_one_site_and_day_reads_a_bounded_number_of_rows():
    def count_rows(shift_count):
        grid = ScriptedGrid()
        send_offer(grid, 10_000, price=1)
        grid.regions[0].commit(
            [grid.create_request(SOUTH, 1, sink="hall") for _ in range(shift_count)]
        )
        grid.exchange_messages()
        grid.regions[SOUTH].take_snapshot()
        with count_sealed_rows() as row_counts:
            (page,) = read_pages(grid.regions[SOUTH], SETTLEMENT)
        assert [total.energy_kw_ms for total in page.sink_totals] == [shift_count * INTERVAL_MS]
        return sum(row_counts)

    small_count, large_count = count_rows(100), count_rows(1000)

    with check_required_behavior():
        assert large_count <= 1.5 * small_count
