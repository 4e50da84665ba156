"""The event feed of a region, also after it has deleted shifts or refusals."""

import pytest

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Kind
from cerise.protocol.control import ReadEvents, ShiftFilter
from cerise.protocol.events import get_start_positions, merge_pages
from cerise.protocol.shifts import ShiftCodec
from cerise.reservations.queries.jobs import create_job
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH

DISTANT_INTERVAL = START_INTERVAL + 400


def create_grid():
    return ScriptedGrid(
        admission_window_seconds=5, refusal_retention_seconds=5, retention_seconds=5
    )


def read_event(grid, cursor=None, **fields):
    positions = get_start_positions(len(grid.regions), cursor, None)
    pages = {
        each.index: create_job(each.machine, position.create_call(ShiftFilter(**fields), 1))()
        for each, position in zip(grid.regions, positions, strict=True)
    }
    return merge_pages(ShiftCodec(grid.alliance.topology), positions, pages, 1)


def book_retained_shift(grid, region, power_kw, start_interval=DISTANT_INTERVAL):
    grid.book_shift(
        grid.regions[region], grid.regions[SOUTH], power_kw, start_interval=start_interval
    )
    grid.regions[region].take_snapshot()


def delete_past_rows(grid):
    for _ in range(3):
        grid.regions[CENTRAL].take_snapshot()
        grid.time_ms += 10 * INTERVAL_MS
        grid.regions[CENTRAL].commit()


@pytest.mark.parametrize("include_refused", [False, True])
def test_feed_keeps_the_events_of_retained_shifts(include_refused):
    grid = create_grid()
    for power_kw in (1, 2):
        book_retained_shift(grid, CENTRAL, power_kw)
    grid.decide(
        grid.regions[CENTRAL], grid.create_request(SOUTH, 500_000 if include_refused else 3)
    )
    delete_past_rows(grid)

    (first,) = read_event(grid, include_refused=include_refused).events
    (second,) = read_event(grid, first.cursor, include_refused=include_refused).events

    assert (first.shift.power_kw, second.shift.power_kw) == (1, 2)


@pytest.mark.parametrize("first_region", [NORTH, CENTRAL])
@pytest.mark.parametrize("has_earlier_deletion", [False, True])
def test_cursor_is_refused_once_a_later_event_is_deleted(first_region, has_earlier_deletion):
    grid = create_grid()
    book_retained_shift(grid, first_region, 1)
    grid.time_ms += 1000
    if has_earlier_deletion:
        grid.decide(grid.regions[CENTRAL], grid.create_request(SOUTH, 2))
        delete_past_rows(grid)
    grid.decide(
        grid.regions[CENTRAL], grid.create_request(SOUTH, 3, grid.time_ms // INTERVAL_MS + 1)
    )
    cursor = read_event(grid).cursor
    delete_past_rows(grid)

    with pytest.raises(InputError, match="were deleted"):
        read_event(grid, cursor)


def test_cancellation_in_another_region_is_no_event():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    central.submit(grid.book_shift(north, south, 1), Kind.CANCEL)
    assert create_job(central.machine, ReadEvents())().rows == b""


def test_reader_without_a_deletion_mark_can_continue():
    grid = create_grid()
    machine = grid.regions[CENTRAL].machine
    book_retained_shift(grid, CENTRAL, 1)
    grid.decide(grid.regions[CENTRAL], grid.create_request(SOUTH, 2))
    delete_past_rows(grid)
    for power_kw in (3, 4):
        book_retained_shift(grid, CENTRAL, power_kw)

    first_page = create_job(machine, ReadEvents(limit=1))()

    assert create_job(machine, ReadEvents(cursor=first_page.next_cursor))().rows


def test_acceptance_leaves_the_feed_with_its_cancellation():
    grid = create_grid()
    _, central, south = grid.regions
    cancelled = grid.book_shift(central, south, 1)
    grid.book_shift(central, south, 2, start_interval=START_INTERVAL + 30)
    central.take_snapshot()
    grid.decide(central, cancelled, Kind.CANCEL)
    delete_past_rows(grid)

    (event,) = read_event(grid).events

    assert event.shift.power_kw == 2
    assert not read_event(grid, event.cursor).events


def create_replica_grid(deleted_powers_kw):
    """Return a grid with a fixed log, sealed so that the given shifts' terminations are deleted."""
    grid = create_grid()
    _, central, south = grid.regions
    first = grid.book_shift(central, south, 1)
    grid.time_ms += 1000
    second = grid.book_shift(central, south, 2)
    for power_kw, shift in ((2, second), (1, first)):
        book_retained_shift(grid, CENTRAL, 9, START_INTERVAL + 30)
        grid.time_ms += 1000
        grid.decide(central, shift, Kind.CANCEL)
        if power_kw in deleted_powers_kw:
            central.take_snapshot()
    book_retained_shift(grid, CENTRAL, 9, START_INTERVAL + 30)
    delete_past_rows(grid)
    return grid


def test_cursor_is_refused_by_a_replica_that_deleted_another_termination():
    (event,) = read_event(create_replica_grid([1])).events
    assert (event.shift.power_kw, event.shift.status) == (2, "accepted")

    with pytest.raises(InputError, match="were deleted"):
        read_event(create_replica_grid([2]), event.cursor)


def test_cursor_omits_the_same_shifts_on_a_replica_that_deleted_fewer():
    batch, grid = read_event(create_replica_grid([1])), create_replica_grid([])
    powers_kw = []
    while batch.events:
        powers_kw.append(batch.events[0].shift.power_kw)
        batch = read_event(grid, batch.cursor)

    assert powers_kw == [2, 9, 2, 9, 9]
    assert "-" not in batch.cursor
