"""After a forced recovery, restored shifts keep the times at which their source decided them."""

import itertools

import pytest

from cerise.protocol.codes import INTERVAL_MS, Flag, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.protocol.events import FeedPosition, merge_pages
from cerise.protocol.shifts import ShiftCodec
from cerise.reservations.queries.events import read_events
from tests.reservations.exports import read_export
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)
from tests.support.known_bugs import KnownBugError, check_required_behavior

pytestmark = pytest.mark.usefixtures("cluster_version")

RUNNING = {"start_interval": START_INTERVAL, "interval_count": 3}


@pytest.fixture
def grid():
    return ScriptedGrid()


@pytest.fixture(params=[4, 5])
def entry_version(request, monkeypatch):
    """Only before version 5 can a site end a shift during a rebuild."""
    monkeypatch.setattr("tests.reservations.scripted.FORMAT_VERSION", request.param)
    return request.param


def exchange_later(grid):
    """Deliver the messages after a delay, so that each region applies them at another time."""
    grid.time_ms += 1000
    grid.exchange_messages()
    grid.time_ms += 1000


def accept_in_north(grid, request):
    """Decide a submitted shift, and deliver no COMMIT."""
    north, *participants = grid.regions
    for participant in participants:
        north.send_to(participant)
        participant.send_to(north)
    assert north.get_last_response(request)["status"] == Status.ACCEPTED


def book_running_shift(grid, request=None):
    request = grid.create_request(SOUTH, 10_000, **RUNNING) if request is None else request
    grid.regions[NORTH].submit(request)
    accept_in_north(grid, request)
    exchange_later(grid)
    return request


def curtail_line(region, direction, limit_kw):
    region.commit(changes=[create_change(SetLimit, direction, limit_kw=limit_kw, curtail=True)])
    region.run_bulk_work()


def read_exports(grid):
    return [read_export(region.machine) for region in grid.regions]


def list_events(grid, region, cursor):
    machine = region.machine
    view = machine.store.create_view(machine.select_retained()._replace(after_timestamp=cursor))
    pages = {0: read_events(view, machine.get_register("timestamp"), 1000)}
    batch = merge_pages(ShiftCodec(grid.alliance.topology), [FeedPosition(cursor)], pages, 100)
    return [(event.shift.status, round(1000 * event.time.timestamp())) for event in batch.events]


@pytest.mark.parametrize("outage_ms", [5000, 600 * INTERVAL_MS])
@pytest.mark.parametrize("lost_indexes", list(itertools.permutations(range(3))), ids=str)
def test_export_is_unchanged_by_the_recovery_of_each_region_in_turn(grid, lost_indexes, outage_ms):
    north = grid.regions[NORTH]
    cancelled_later = book_running_shift(grid)
    undecided = grid.create_request(SOUTH, 10_000, **RUNNING)
    north.submit(undecided)
    north.send_to(grid.regions[CENTRAL])
    snapshots = [region.take_snapshot() for region in grid.regions]
    accept_in_north(grid, undecided)
    _, cancelled, _, acknowledged = (book_running_shift(grid) for _ in range(4))
    for request in (cancelled_later, cancelled):
        north.submit(request, Kind.CANCEL)
        exchange_later(grid)
    curtail_line(north, NORTH_TO_CENTRAL, 20_000)
    exchange_later(grid)
    north.submit(acknowledged, Kind.ACKNOWLEDGE_REVOCATION)
    exchange_later(grid)
    expected = read_export(north.machine)
    assert sorted(row.status for row in expected.values()) == sorted(
        2 * [Status.ACCEPTED, Status.CANCELLED, Status.REVOKED]
    )
    assert all(row.energy_mwh > 0 for row in expected.values())

    for index in lost_indexes:
        grid.time_ms += outage_ms
        force_recovery(grid.regions[index], snapshots[index])
        resend_records(grid)
        grid.regions[index].restore_snapshot(grid.regions[index].take_snapshot())

        assert read_exports(grid) == 3 * [expected]


@pytest.mark.parametrize("has_hold", [True, False])
def test_acceptance_that_only_the_last_region_reports_is_restored(grid, has_hold, cluster_version):
    north, _, south = grid.regions
    request = grid.create_request(SOUTH, 10_000, **RUNNING)
    snapshot = north.take_snapshot()
    north.submit(request)
    if has_hold:
        snapshot = north.take_snapshot()
    accept_in_north(grid, request)
    north.send_to(south)
    expected = read_export(north.machine)
    grid.time_ms += 5000

    force_recovery(north, snapshot)
    resend_records(grid, excluded=[south])
    north.time_out(request)
    assert north.get_status(request) == (
        Status.PENDING if cluster_version == 5 else Status.REJECTED
    )
    resend_records(grid)

    assert north.get_last_response(request)["reason"] == Reason.REBUILDING
    assert north.submit(request)["status"] == Status.ACCEPTED
    assert read_exports(grid) == 3 * [expected]
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("outage_ms", [5000, 12 * INTERVAL_MS - 1500, 20 * INTERVAL_MS])
def test_cancellation_during_the_rebuild_keeps_the_lost_acceptance(entry_version, grid, outage_ms):
    north, _, south = grid.regions
    request = grid.create_request(SOUTH, 10_000, START_INTERVAL, interval_count=30)
    north.submit(request)
    snapshot = north.take_snapshot()
    accept_in_north(grid, request)
    north.send_to(south)
    expected = [("accepted", grid.time_ms), ("cancelled", grid.time_ms + outage_ms)]
    grid.time_ms += outage_ms
    force_recovery(north, snapshot)

    north.submit(request, Kind.CANCEL)
    exchange_later(grid)
    cursors = [region.machine.get_register("timestamp") for region in grid.regions]
    for region in grid.regions:
        region.take_snapshot()
    resend_records(grid)
    if entry_version == 5:
        assert north.get_last_response(request)["reason"] == Reason.REBUILDING
        north.submit(request, Kind.CANCEL)
        expected[1] = ("cancelled", grid.time_ms)
        exchange_later(grid)

    assert list_events(grid, north, cursors[NORTH]) == expected
    for export in read_exports(grid):
        (row,) = export.values()
        assert [row.decided_ms, row.ended_ms] == [time_ms for _, time_ms in expected]


@pytest.mark.parametrize("kind", [Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION, Kind.REVOKE])
def test_lost_cancellation_replaces_a_termination_during_the_rebuild(entry_version, grid, kind):
    north, central, south = grid.regions
    request = book_running_shift(grid)
    snapshot = north.take_snapshot()
    north.submit(request, Kind.CANCEL)
    north.send_to(south)
    expected = read_export(south.machine)
    grid.time_ms += 5000
    force_recovery(north, snapshot)
    resend_records(grid, excluded=[south])

    if kind == Kind.REVOKE:
        curtail_line(central, CENTRAL_TO_SOUTH, 0)
    else:
        north.submit(request, kind)
    grid.exchange_messages(excluded=[south])
    assert north.get_status(request) != Status.ACCEPTED
    resend_records(grid)

    assert read_exports(grid) == 3 * [expected]
    assert grid.count_open_shifts() == 0
    assert not any(response["flags"] & Flag.UNACKNOWLEDGED for response in north.revocations[-1:])


def test_unacknowledged_revocation_is_restored_with_its_capacity(cluster_version, grid):
    north, central, _ = grid.regions
    snapshot = north.take_snapshot()
    book_running_shift(grid)
    curtail_line(north, NORTH_TO_CENTRAL, 0)
    exchange_later(grid)
    interval = north.revocations[-1]["limiting_interval"] if cluster_version >= 7 else 0
    north.revocations.clear()

    force_recovery(north, snapshot)
    resend_records(grid)

    (revocation,) = north.revocations
    assert revocation["flags"] & Flag.UNACKNOWLEDGED
    expected = Reason.CURTAILED, interval, 0
    assert revocation[["reason", "limiting_interval", "free_kw"]].item() == expected
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 10_000
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 10_000


@pytest.mark.parametrize("lost_index", [NORTH, CENTRAL])
def test_restored_events_follow_the_cursor_and_have_their_original_times(grid, lost_index):
    north, region = grid.regions[NORTH], grid.regions[lost_index]
    snapshot = region.take_snapshot()
    request = book_running_shift(grid)
    north.submit(request, Kind.CANCEL)
    exchange_later(grid)
    expected, cursor = list_events(grid, north, 0), region.machine.get_register("timestamp")
    assert [status for status, _ in expected] == ["accepted", "cancelled"]

    force_recovery(region, snapshot)
    resend_records(grid)

    assert list_events(grid, region, cursor) == expected
    assert north.submit(request, Kind.LOOKUP)[["limiting_interval", "free_kw"]].item() == (0, 0)


@pytest.mark.parametrize(
    ("lost_index", "direction"), [(NORTH, NORTH_TO_CENTRAL), (CENTRAL, CENTRAL_TO_SOUTH)]
)
def test_restored_shifts_are_curtailed_in_the_order_of_acceptance(grid, lost_index, direction):
    region = grid.regions[lost_index]
    snapshot = region.take_snapshot()
    # Records are resent in ID order, which is the opposite.
    newer, older = (grid.create_request(SOUTH, 10_000, **RUNNING) for _ in range(2))
    for request in (older, newer):
        book_running_shift(grid, request)
    force_recovery(region, snapshot)
    resend_records(grid)

    curtail_line(region, direction, 10_000)
    grid.exchange_messages()

    statuses = [grid.regions[NORTH].get_status(request) for request in (older, newer)]
    assert statuses == [Status.ACCEPTED, Status.REVOKED]


def test_rebuild_pushes_no_revocation_of_a_cancelled_shift():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base = grid.book_shift(central, north, 1000)
    snapshot = central.take_snapshot()
    central.submit(grid.create_request(south.index, 1000, replaces=base))
    central.submit(base, Kind.CANCEL)
    grid.time_ms += 10
    grid.exchange_messages()
    force_recovery(central, snapshot)
    resend_records(grid, excluded=[north])
    resend_records(grid)
    assert (central.get_status(base), central.revocations) == (Status.CANCELLED, [])


@pytest.mark.parametrize("cluster_version", [6], indirect=True)
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_rebuild_pushes_a_curtailment_before_every_region_has_reported(grid, is_cancelled):
    """Until south reports, north has the same input whether or not the load still runs."""
    north, central, south = grid.regions
    request = book_running_shift(grid)
    if is_cancelled:
        north.submit(request, Kind.CANCEL)
        grid.exchange_messages(excluded=[central])
    grid.time_ms += 1000
    force_recovery(north, None)
    curtail_line(central, CENTRAL_TO_SOUTH, 0)
    resend_records(grid, excluded=[south])

    assert north.machine.recovery.phase == "rebuilding"
    pushed = north.revocations[-1]
    assert (pushed["status"], pushed["reason"]) == (Status.REVOKED, Reason.CURTAILED)
    assert pushed["flags"] & Flag.UNACKNOWLEDGED

    resend_records(grid)

    assert north.get_status(request) == (Status.CANCELLED if is_cancelled else Status.REVOKED)
    assert bool(north.revocations[-1]["flags"] & Flag.UNACKNOWLEDGED) != is_cancelled


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a curtailment awaits no report")
@pytest.mark.parametrize("cluster_version", [7], indirect=True)
def test_rebuild_pushes_no_curtailment_of_a_cancelled_shift(grid):
    """Case `rebuild_revokes_cancelled_shift`."""
    north, central, south = grid.regions
    request = book_running_shift(grid)
    north.submit(request, Kind.CANCEL)
    grid.exchange_messages(excluded=[central])
    grid.time_ms += 1000
    force_recovery(north, None)
    curtail_line(central, CENTRAL_TO_SOUTH, 0)

    resend_records(grid, excluded=[south])
    resend_records(grid)

    assert north.get_status(request) == Status.CANCELLED
    with check_required_behavior():
        assert north.revocations == []


def test_row_of_format_version_1_is_restored_with_the_time_of_a_participant(grid):
    north, *participants = grid.regions
    snapshot = north.take_snapshot()
    book_running_shift(grid)
    ((shift_id, expected),) = read_export(north.machine).items()
    for participant in participants:
        # No message of version 1 carried the source's times.
        participant.machine.store.live_rows["acceptance_offset_ms"] = 0
    rows = [read_export(participant.machine)[shift_id] for participant in participants]

    force_recovery(north, snapshot)
    resend_records(grid)

    actual = read_export(north.machine)[shift_id]
    assert actual in rows and actual.status == expected.status
    assert actual.decided_ms >= expected.decided_ms
