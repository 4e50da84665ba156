"""Settlement totals outlive the rows, and no read silently omits deleted rows."""

import pytest
from msgspec.structs import replace

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.protocol.control import ReadEvents, ScanShifts, SetLimit, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.protocol.shifts import get_interval_start
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.state.batch import create_configuration
from tests.reservations.exports import check_totals, read_totals
from tests.reservations.recovery import force_recovery, recover_without_loss, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
    shrink_store,
)

DAY = 288
ROUTE = (0, (NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH))


def advance_days(grid, day_count):
    grid.time_ms += day_count * DAY * INTERVAL_MS
    for region in grid.regions:
        region.commit()
        region.take_snapshot()


def book_days(grid, day_count):
    """Book 100 MWh from north to south on each day, and cancel as much."""
    north, _, south = grid.regions
    for _ in range(day_count):
        window = {"start_interval": grid.time_ms // INTERVAL_MS + 2, "interval_count": 12}
        grid.book_shift(north, south, 100_000, **window)
        north.submit(grid.book_shift(north, south, 100_000, **window), Kind.CANCEL)
        grid.exchange_messages()
        advance_days(grid, 1)


def count_rows(region, call_type=ScanShifts, cursor=None, **conditions):
    call = call_type(filter=ShiftFilter(**conditions))
    page = create_job(region.machine, call if cursor is None else replace(call, cursor=cursor))()
    return len(page.rows) // SHIFT_DTYPE.itemsize


@pytest.fixture(scope="module")
def month():
    grid = ScriptedGrid()
    book_days(grid, 30)
    return grid


def test_totals_cover_the_days_before_retention(month):
    north, central, _ = month.regions
    north.restore_snapshot(north.take_snapshot())
    last_quarter_hour = {"start_interval": START_INTERVAL + 11, "end_interval": START_INTERVAL + 99}

    with shrink_store():
        assert read_totals(north.machine) == {ROUTE: (60, 3000, 3000)}
    assert read_totals(central.machine, direction=CENTRAL_TO_SOUTH) == {ROUTE: (60, 3000, 3000)}
    assert read_totals(north.machine, **last_quarter_hour) == {ROUTE: (2, 25, 25)}
    assert read_totals(central.machine) == read_totals(north.machine, operator_index=1) == {}


def test_scan_is_refused_if_deleted_shifts_would_match(month):
    north = month.regions[NORTH]
    first_interval = START_INTERVAL + 22 * DAY + 14
    message = f"there is data from {get_interval_start(first_interval):%Y-%m-%dT%H:%M}:00Z"

    for start_interval in (None, first_interval - 1):
        with pytest.raises(InputError, match=message):
            count_rows(north, start_interval=start_interval)
    assert count_rows(north, start_interval=first_interval) == 14
    assert count_rows(north, operator_index=1) == 0
    assert count_rows(north, end_interval=START_INTERVAL) == 0


def test_event_cursor_is_refused_if_deleted_events_follow_it(month):
    north = month.regions[NORTH]

    with pytest.raises(InputError, match=r"events after this cursor were deleted.*data from"):
        count_rows(north, ReadEvents, cursor=1)
    assert count_rows(north, ReadEvents, cursor=0) == 21


def test_export_of_refusals_needs_a_time_since_which_they_are_kept():
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    north.submit(grid.create_request(SOUTH, 500_000))
    timestamp = north.machine.get_register("timestamp")
    north.take_snapshot()
    advance_days(grid, 1)
    north.submit(grid.create_request(SOUTH, 500_000, START_INTERVAL + DAY + 2))

    with pytest.raises(InputError, match=r"refusals .* were deleted.*--since"):
        count_rows(north, include_refused=True)
    assert count_rows(north, include_refused=True, after_timestamp=timestamp) == 1
    assert count_rows(north) == 0


def test_longer_retention_applies_to_the_stored_shifts():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1)
    configuration = create_configuration(grid.alliance, NORTH)
    north.commit(configuration=replace(configuration, revision=2, retention_seconds=30 * 86_400))

    for _ in range(2):
        advance_days(grid, 10)

    assert (north.get_status(request), count_rows(north)) == (Status.ACCEPTED, 1)


@pytest.mark.parametrize("region_index", range(2))
@pytest.mark.parametrize("saved_day_count", [0, 3])
def test_forced_recovery_restores_the_totals_of_forgotten_shifts(region_index, saved_day_count):
    grid = ScriptedGrid()
    region = grid.regions[region_index]
    direction = (NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH)[region_index]
    book_days(grid, saved_day_count)
    backup, contents = region.take_snapshot(), dict(region.files.contents)
    book_days(grid, 15 - saved_day_count)

    region.files.contents.update(contents)
    force_recovery(region, backup)
    resend_records(grid)
    advance_days(grid, 0)

    assert region.machine.get_register("rebuilding_mask") == 0
    for each in grid.regions:
        assert read_totals(each.machine, direction=direction) == {ROUTE: (30, 1500, 1500)}
    with pytest.raises(InputError, match="there is data from"):
        count_rows(region, direction=direction, start_interval=START_INTERVAL + 6 * DAY)
    assert count_rows(region, direction=direction, start_interval=START_INTERVAL + 8 * DAY) == 14


@pytest.mark.parametrize("is_frozen", [False, True])
def test_scan_of_unrestored_shifts_is_refused_before_the_table_is_sealed(is_frozen):
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    backup = north.take_snapshot()
    book_days(grid, 10)

    force_recovery(north, backup)
    resend_records(grid)
    if is_frozen:
        north.machine.freeze_table(0)

    with pytest.raises(InputError, match="there is data from"):
        count_rows(north)
    with pytest.raises(InputError, match="there is data from"):
        count_rows(north, ReadEvents, cursor=1)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_earlier_termination_from_another_region_replaces_a_counted_one(is_sealed):
    grid = ScriptedGrid()
    north, _, south = grid.regions
    request = grid.book_shift(north, south, 60_000, interval_count=12)
    backup = north.take_snapshot()
    grid.time_ms = (START_INTERVAL + 4) * INTERVAL_MS
    north.submit(request, Kind.CANCEL)
    grid.exchange_messages()

    force_recovery(north, backup)
    grid.time_ms += 4 * INTERVAL_MS
    north.submit(request, Kind.CANCEL)
    if is_sealed:
        north.take_snapshot()
    resend_records(grid)

    assert read_totals(north.machine) == {ROUTE: (1, 10, 50)}
    for region in grid.regions:
        check_totals(region.machine)


def book_running_shift(grid, is_commit_delivered):
    """Return a shift of 60 MW for an hour, 10 minutes after its start."""
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 60_000, interval_count=12)
    north.submit(request)
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    grid.exchange_messages(excluded=() if is_commit_delivered else (central,))
    grid.time_ms = (START_INTERVAL + 4) * INTERVAL_MS
    return request


@pytest.mark.parametrize("day_count", [1, 8, 20])
@pytest.mark.parametrize("is_commit_delivered", [False, True])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_participant_counts_a_termination_that_arrives_after_retention(
    day_count, is_commit_delivered, is_revoked
):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = book_running_shift(grid, is_commit_delivered)
    if is_revoked:
        north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
        north.run_bulk_work()
        grid.time_ms += INTERVAL_MS
    north.submit(request, Kind.CANCEL)
    grid.exchange_messages(excluded=(central,))
    for _ in range(day_count):
        advance_days(grid, 1)

    grid.exchange_messages()

    names = ("shift_count", "energy_mwh", "cancelled_mwh", "held_mwh")
    expected = (1, 10, 0, 5) if is_revoked else (1, 10, 50, 0)
    for _ in range(2):
        for region in grid.regions:
            assert read_totals(region.machine, names, direction=CENTRAL_TO_SOUTH) == {
                ROUTE: expected
            }
        advance_days(grid, 0)
    assert grid.count_open_shifts() == 0


def test_termination_that_a_rebuild_repeats_after_retention_is_counted_once():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(book_running_shift(grid, is_commit_delivered=True), Kind.CANCEL)
    grid.exchange_messages()
    configuration = create_configuration(grid.alliance, NORTH)
    north.commit(configuration=replace(configuration, revision=2, retention_seconds=30 * 86_400))
    for _ in range(2):
        advance_days(grid, 10)

    recover_without_loss(grid, north)

    assert read_totals(central.machine, direction=CENTRAL_TO_SOUTH) == {ROUTE: (1, 10, 50)}


@pytest.mark.parametrize("is_acceptance_lost", [True, False])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_later_terminations_keep_a_recovered_total(is_acceptance_lost, is_revoked):
    grid = ScriptedGrid(retention_seconds=60, refusal_retention_seconds=60)
    north, _, south = grid.regions
    backup = north.take_snapshot()
    forgotten = grid.book_shift(north, south, 300_000)
    running = [grid.book_shift(north, south, 1200, interval_count=24) for _ in range(3)]
    if not is_acceptance_lost:
        backup = north.take_snapshot()
    grid.time_ms = (START_INTERVAL + 2) * INTERVAL_MS + 60_000
    if is_revoked:
        limit = create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=300_000 - 1, curtail=True)
        north.commit(changes=[limit])
        north.run_bulk_work()
        grid.time_ms += 60_000
    grid.decide(north, forgotten, Kind.CANCEL)
    grid.time_ms += 4 * INTERVAL_MS
    grid.exchange_messages()
    names = ("shift_count", "energy_mwh", "cancelled_mwh", "held_mwh")
    window = {"start_interval": START_INTERVAL + 2, "end_interval": START_INTERVAL + 3}
    expected = read_totals(north.machine, names, **window)

    force_recovery(north, backup)
    resend_records(grid)
    for request in running:
        grid.decide(north, request, Kind.CANCEL)

    assert read_totals(north.machine, names, **window) == expected
