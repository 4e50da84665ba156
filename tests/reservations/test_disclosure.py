"""Two runs that differ only in data that a caller may not see give it equal responses."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.errors import AuthorizationError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS, SINK_COUNTER_BASE, Kind, Reason
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.node.control_service import _identify_caller
from cerise.reservations.node.sink_service import restrict_sink_query
from cerise.reservations.queries import paging
from cerise.reservations.queries.jobs import create_job
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, SOUTH, create_change, create_request, shrink_store
from tests.reservations.test_sinks import COUNTER, OWNER, START, request_sink, send_offer

OUTSIDER, BUYER = 0, 1


@pytest.mark.parametrize(
    "options", [{}, {"min_power_kw": 1}, {"max_delay_intervals": 9}, {"interval_count": 4}]
)
def test_refusal_depends_on_neither_the_offer_nor_the_load_of_a_private_sink(options):
    def list_refusals(limit_kw, booked_kw, offer_start):
        grid = ScriptedGrid()
        window = {"start_interval": offer_start, "end_interval": START + 3}
        send_offer(grid, limit_kw, operator_indexes=(BUYER,), **window)
        grid.book_shift(
            grid.regions[0],
            grid.regions[SOUTH],
            booked_kw,
            sink="hall",
            operator_index=BUYER,
            start_interval=START + 1,
        )
        fields = ["status", "reason", "start_interval", "limiting_interval", "free_kw"]
        return [
            request_sink(grid, power_kw, operator_index=OUTSIDER, start_interval=start, **options)[
                fields
            ].item()
            for power_kw in (1, 500, 5000)
            for start in range(START - 1, START + 4)
        ]

    refusals = list_refusals(1000, 700, START)

    assert refusals == list_refusals(4000, 10, START + 1)
    assert {(each[1], each[4]) for each in refusals} == {(Reason.SINK_CAPACITY, 0)}


OWN_COUNT = 60
SITE_FILTER = control.ShiftFilter(operator_index=OUTSIDER, site_key=1)
SETTLEMENT_FILTER = control.ShiftFilter(
    direction=SINK_COUNTER_BASE, start_interval=START_INTERVAL, caller_index=OUTSIDER
)
CALLS = {
    "listing": (0, control.ListShifts(filter=SITE_FILTER)),
    "limited_listing": (0, control.ListShifts(filter=SITE_FILTER, limit=7)),
    "export": (0, control.ScanShifts(filter=control.ShiftFilter(operator_index=OUTSIDER))),
    "settlement": (SOUTH, control.SettleSinks(filter=SETTLEMENT_FILTER)),
}


def create_busy_grid(foreign_count):
    """Return a grid with `foreign_count` sealed shifts of another operator after each own one."""
    grid, first_ms, foreign_lows = ScriptedGrid(), START_INTERVAL * INTERVAL_MS, set()
    send_offer(grid, 10**6)
    for index, offset in itertools.product(range(OWN_COUNT), range(1 + foreign_count)):
        grid.time_ms = first_ms + 1000 * index + 10 * offset
        id_low = (1000 * index + offset + 1) * 0x9E3779B97F4A7C15 % 2**64
        options = {"sink": "hall", "id_low": id_low, "operator_index": BUYER * (offset > 0)}
        if index % 10 == 9:
            options["min_power_kw"] = 1
        grid.decide(grid.regions[0], create_request(grid.time_ms, SOUTH, 2, START, **options))
        foreign_lows |= {id_low} if offset else set()
    for region in grid.regions:
        region.take_snapshot()
    return grid, foreign_lows


@pytest.fixture(scope="module")
def grids():
    """Yield a grid without the other operator's shifts, and one with them."""
    with shrink_store(), pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr("cerise.reservations.store.view.MAX_READ_PAGE_COUNT", 2)
        monkeypatch.setattr(paging, "_PAGE_ROW_COUNT", 11)
        yield create_busy_grid(0), create_busy_grid(5)


def read_pages(grid, name, step_seconds=0.0, is_available=lambda: True):
    def run_step(call, reply):
        machine = grid.regions[region].machine
        reply(create_job(machine, call)() if is_available() else UnavailableError("no leader"))

    (region, call), pages, clock = CALLS[name], [], itertools.count(0, step_seconds)
    while not pages or pages[-1].has_more:
        results, cursor = [], pages[-1].next_cursor if pages else b""
        reader = paging.PageReader(
            replace(call, cursor=cursor), run_step, clock.__next__, results.append
        )
        reader.read_page()
        pages += [each for each in results if not isinstance(each, UnavailableError)]
        assert len(pages) <= 6 * OWN_COUNT
    return pages


def summarize_pages(pages):
    energy_kw_ms = sum(total.energy_kw_ms for page in pages for total in page.sink_totals)
    return b"".join(page.rows for page in pages), energy_kw_ms


@pytest.mark.parametrize("name", CALLS)
def test_pages_do_not_depend_on_another_operators_shifts(grids, name):
    expected, actual = (read_pages(grid, name) for grid, _ in grids)

    assert actual == expected
    rows, energy_kw_ms = summarize_pages(actual)
    assert len(rows) // SHIFT_DTYPE.itemsize + energy_kw_ms // (2 * INTERVAL_MS) == OWN_COUNT


@pytest.mark.parametrize("fault", ["slow_steps", "leader_changes"])
@pytest.mark.parametrize("name", CALLS)
def test_interrupted_page_makes_progress_and_names_no_foreign_shift(grids, name, fault):
    grid, foreign_lows = grids[1]
    options = {"is_available": itertools.cycle([True, False, False]).__next__}

    pages = read_pages(grid, name, **({"step_seconds": 1} if fault == "slow_steps" else options))

    assert summarize_pages(pages) == summarize_pages(read_pages(grid, name))
    keys = [control.SCAN_CURSOR.unpack(page.next_cursor) for page in pages[:-1]]
    assert len(keys) > 3
    assert foreign_lows.isdisjoint(key[1] for key in keys)
    assert {key[2] for key in keys} <= {0, SITE_FILTER.site_key}


@pytest.mark.parametrize("call_type", [control.ReadEvents, control.ScanShifts, control.ListShifts])
def test_sink_owner_reads_nothing_of_a_job(call_type):
    def read_page(caller_index, is_flexible):
        grid = ScriptedGrid()
        north, _, south = grid.regions
        send_offer(grid, 1000)
        options = {"sink": "hall", "operator_index": BUYER}
        terms = {"min_power_kw": 321, "max_delay_intervals": 9} if is_flexible else {}
        request = grid.book_shift(
            north, south, 1000 + 2500 * is_flexible, id_low=1, **options | terms
        )
        grid.decide(north, request, Kind.CANCEL)
        # The sink holds this shift until the vote of the transit region refuses it.
        grid.regions[CENTRAL].commit(changes=[create_change(control.SetClosed, closed=True)])
        grid.decide(north, grid.create_request(SOUTH, 400 + 500 * is_flexible, **options))
        grid.regions[CENTRAL].commit(changes=[create_change(control.SetClosed, closed=False)])
        grid.book_shift(north, south, 1000 + 2500 * is_flexible, id_low=2, **options | terms)
        shift_filter = control.ShiftFilter(
            direction=COUNTER, include_refused=True, caller_index=caller_index
        )
        call = restrict_sink_query(south.machine, call_type(filter=shift_filter))
        return create_job(south.machine, call)()

    page = read_page(OWNER, is_flexible=True)

    assert page == read_page(OWNER, is_flexible=False)
    assert set(np.frombuffer(page.rows, SHIFT_DTYPE)["power_kw"]) == {1000}
    assert read_page(BUYER, is_flexible=True).terms


@pytest.mark.parametrize("call_type", [control.ReadEvents, control.ScanShifts, control.ReadTotals])
def test_sink_owner_reads_nothing_of_a_replacement_elsewhere(call_type):
    def read_page(caller_index, power_kw):
        grid = ScriptedGrid()
        north, _, south = grid.regions
        send_offer(grid, 1000)
        options = {"operator_index": BUYER, "start_interval": START}
        old = grid.book_shift(north, south, 1000, id_low=1, sink="hall", **options)
        grid.book_shift(north, south, power_kw, id_low=2, replaces=old, **options)
        shift_filter = control.ShiftFilter(direction=COUNTER, caller_index=caller_index)
        call = restrict_sink_query(south.machine, call_type(filter=shift_filter))
        return create_job(south.machine, call)()

    assert read_page(OWNER, 321) == read_page(OWNER, 444)
    assert read_page(BUYER, 321) != read_page(BUYER, 444)


@pytest.mark.parametrize("fields", [{"operator_index": BUYER}, {"site_key": BUYER << 24 | 1}])
def test_settlement_cannot_select_another_operators_shifts(fields):
    call = control.SettleSinks(filter=replace(SETTLEMENT_FILTER, **fields))

    with pytest.raises(AuthorizationError):
        restrict_sink_query(ScriptedGrid().regions[SOUTH].machine, call)


@pytest.mark.parametrize("direction", [1, COUNTER])
def test_owner_waits_in_its_own_queue_whichever_site_it_selects(direction):
    own_filter = control.ShiftFilter(direction=direction, caller_index=OWNER)
    foreign_filter = replace(own_filter, operator_index=BUYER, site_key=BUYER << 24 | 1)

    assert _identify_caller(foreign_filter) == _identify_caller(own_filter)
    assert _identify_caller(replace(foreign_filter, caller_index=BUYER)).tenant == (BUYER, None)
