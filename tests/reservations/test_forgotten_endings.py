"""Terminations that their source had forgotten before its forced recovery."""

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.protocol.control import (
    DeletionMark,
    OfferSink,
    ReadEvents,
    ScanShifts,
    SetLimit,
    SettleSinks,
    ShiftFilter,
)
from cerise.protocol.records import SHIFT_DTYPE
from cerise.protocol.sink_names import compute_counter
from cerise.reservations.node.line_exports import _create_checked_job
from cerise.reservations.queries.jobs import create_job
from tests.reservations.recovery import force_recovery, recover_without_loss, resend_records
from tests.reservations.scripted import START_INTERVAL
from tests.reservations.support import CENTRAL_TO_SOUTH, NORTH_TO_CENTRAL, create_change
from tests.reservations.test_old_backups import (
    advance_past_retention,
    export_line,
    read_line_totals,
)
from tests.reservations.test_old_backups import grid as grid

pytestmark = pytest.mark.usefixtures("cluster_version")


ONLY_VERSION_7 = pytest.mark.parametrize("cluster_version", [7], indirect=True)


def drop_revocation(grid, is_stopped, **options):
    """Have north revoke and forget a shift, and reset its streams. Return its totals."""
    north, _, south = grid.regions
    request = grid.book_shift(north, south, 300_000, **options)
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.time_ms += 12 * INTERVAL_MS
    for region in [north] if is_stopped else grid.regions:
        region.commit()
    grid.has_time_steps = True
    assert north.get_status(request) == Status.FORGOTTEN
    totals = read_line_totals(grid)[0]
    recover_without_loss(grid, north)
    return totals


def test_stopped_participant_settles_a_forgotten_revocation(grid):
    expected = drop_revocation(grid, is_stopped=True)

    assert read_line_totals(grid) == [expected] * 3


@pytest.mark.parametrize("is_stopped", [False, True])
def test_line_export_fails_after_a_missed_termination(grid, is_stopped):
    central = grid.regions[1]
    drop_revocation(grid, is_stopped)

    for _ in range(2):
        with pytest.raises(InputError, match="retention_seconds"):
            export_line(central)
        central.restore_snapshot(central.take_snapshot())


@pytest.mark.parametrize("is_accepted", [False, True])
def test_line_export_fails_after_a_missed_acceptance_or_release(grid, is_accepted):
    north, central, south = grid.regions
    north.submit(request := grid.create_request(south.index, 300_000))
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    if is_accepted:
        north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
        north.run_bulk_work()
        grid.exchange_messages()
        north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.time_ms += 12 * INTERVAL_MS
    north.commit()
    grid.has_time_steps = True
    expected = read_line_totals(grid)[0]

    recover_without_loss(grid, north)

    assert read_line_totals(grid) == [expected] * 3
    with pytest.raises(InputError, match="retention_seconds"):
        export_line(central)


def test_line_export_succeeds_if_the_imported_totals_are_equal(grid):
    north, central, south = grid.regions
    grid.book_shift(north, south, 5000, interval_count=24)
    advance_past_retention(grid)

    recover_without_loss(grid, north)

    assert export_line(central).rows


@ONLY_VERSION_7
@pytest.mark.parametrize("call_type", [ScanShifts, SettleSinks])
def test_sink_export_fails_after_a_missed_termination(grid, call_type):
    south, counter = grid.regions[2], compute_counter("hall")
    south.commit(changes=[create_change(OfferSink, counter, name="hall", limit_kw=400_000)])
    grid.exchange_messages()
    drop_revocation(grid, is_stopped=False, sink="hall")
    shift_filter = ShiftFilter(direction=counter, start_interval=START_INTERVAL, caller_index=0)

    with pytest.raises(InputError, match="missed the termination"):
        _create_checked_job(south.machine, call_type(filter=shift_filter), {})()


def read_feed(region, cursor, mark=None, limit=100):
    shift_filter = ShiftFilter(direction=CENTRAL_TO_SOUTH)
    fields = {"cursor": cursor, "deletion_mark": mark or DeletionMark(), "limit": limit}
    return create_job(region.machine, ReadEvents(filter=shift_filter, **fields))()


@ONLY_VERSION_7
@pytest.mark.parametrize("is_stopped", [False, True])
def test_line_feed_fails_for_a_cursor_that_would_miss_a_termination(grid, is_stopped):
    central = grid.regions[1]
    cursor = read_feed(central, None).next_cursor
    drop_revocation(grid, is_stopped)

    for _ in range(2):
        with pytest.raises(InputError, match="missed an event"):
            read_feed(central, cursor)
        central.restore_snapshot(central.take_snapshot())
    assert not read_feed(central, read_feed(central, None).next_cursor).rows


@ONLY_VERSION_7
def test_line_feed_from_the_start_omits_a_shift_whose_termination_it_missed(grid):
    _, central, south = grid.regions
    retained = [grid.book_shift(central, south, 1, interval_count=48) for _ in range(2)]
    drop_revocation(grid, is_stopped=False)

    first = read_feed(central, 0, limit=1)
    second = read_feed(central, first.next_cursor, first.deletion_mark)

    events = np.frombuffer(first.rows + second.rows, SHIFT_DTYPE)
    assert events["id_low"].tolist() == [each["id_low"].item() for each in retained]


def test_line_feed_continues_if_the_imported_totals_are_equal(grid):
    north, central, south = grid.regions
    grid.book_shift(north, south, 5000)
    cursor = read_feed(central, None).next_cursor
    advance_past_retention(grid)

    recover_without_loss(grid, north)

    assert not read_feed(central, cursor).rows


def test_old_backup_does_not_revive_a_cancelled_replacement(grid):
    north, _, south = grid.regions
    base = grid.book_shift(north, south, 5000)
    replacement = grid.book_shift(north, south, 5000, replaces=base)
    backup = north.take_snapshot()
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    grid.decide(north, replacement, Kind.CANCEL)
    advance_past_retention(grid)

    force_recovery(north, backup)
    resend_records(grid)

    for kind in (Kind.LOOKUP, Kind.RESERVE, Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION):
        assert north.submit(replacement, kind)["status"] == Status.FORGOTTEN
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    assert grid.count_open_shifts() == 0


def test_cancelled_replacement_is_rejected_while_another_region_is_awaited(grid):
    north, central, south = grid.regions
    base = grid.book_shift(north, central, 5000)
    replacement = grid.book_shift(north, central, 5000, replaces=base)
    backup = north.take_snapshot()
    grid.decide(north, replacement, Kind.CANCEL)
    advance_past_retention(grid)

    force_recovery(north, backup)
    resend_records(grid, excluded=[south])

    assert north.get_status(replacement) == Status.REJECTED


@ONLY_VERSION_7
@pytest.mark.parametrize("first_peer_index", [1, 2])
@pytest.mark.parametrize("is_feed", [False, True])
def test_transit_region_learns_of_a_termination_that_only_the_destination_has(
    grid, first_peer_index, is_feed
):
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 300_000)
    cursor = read_feed(central, None).next_cursor
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
    north.run_bulk_work()
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.exchange_messages(excluded=[central])
    advance_past_retention(grid)
    expected = read_line_totals(grid)[0]

    force_recovery(north, None)
    for _ in range(2):
        resend_records(grid, excluded=[grid.regions[3 - first_peer_index]])
    for _ in range(2):
        resend_records(grid)

    if is_feed:
        assert "missed an event" in read_feed_error(central, cursor)
    else:
        assert read_line_totals(grid) == [expected] * 3


def read_feed_error(region, cursor):
    try:
        read_feed(region, cursor)
    except InputError as error:
        return str(error)
    return ""
