"""From cluster version 6, a rebuild derives a lost decision from the participants' holds."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.recovery.phases import Phase
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.store import shift_store
from cerise.reservations.table.index import insert_rows
from tests.reservations import scripted
from tests.reservations.exports import check_totals, read_export, read_totals
from tests.reservations.recovery import confirm_direction, force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    TRIANGLE,
    create_change,
)
from tests.reservations.test_uncommitted_entries import collect_votes

RUNNING = {"start_interval": START_INTERVAL, "interval_count": 12}


def get_outcome(region, request):
    return region.submit(request, Kind.LOOKUP)[["status", "reason"]].item()


def get_export_row(region, request):
    return read_export(region.machine)[request["id_low"].item()]


def exchange_vote(source, participant):
    source.send_to(participant)
    participant.send_to(source)


def list_accepted_ids(region):
    return region.machine.recovery.accepted_shifts["id_low"].tolist()


def accept_without_commit(grid, power_kw=300_000, **options):
    """Return a request from north to south whose acceptance only north and its site know."""
    north, request = grid.regions[0], grid.create_request(SOUTH, power_kw, **options)
    north.submit(request)
    grid.time_ms += 40
    collect_votes(grid)
    assert north.get_last_response(request)["status"] == Status.ACCEPTED
    grid.time_ms += 60_000
    return request


def test_acceptance_and_the_termination_of_its_base_have_the_time_of_the_hold():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    base = grid.book_shift(north, south, 1000, **RUNNING)
    request = grid.create_request(SOUTH, 2000, replaces=base, **RUNNING)
    north.submit(request)
    hold_time_ms = grid.time_ms

    grid.time_ms += 700
    grid.exchange_messages()

    for region in grid.regions:
        assert get_export_row(region, request).decided_ms == hold_time_ms
        assert get_export_row(region, base).ended_ms == hold_time_ms
        check_totals(region.machine)


@pytest.mark.parametrize(
    ("deadline_ms", "delay_ms", "expected"),
    [
        (200, 1000, (Status.ACCEPTED, Reason.NONE)),
        (200, 1001, (Status.REFUSED, Reason.TIMEOUT)),
        (10_000, 9000, (Status.ACCEPTED, Reason.NONE)),
    ],
)
def test_late_last_vote_is_a_timeout(deadline_ms, delay_ms, expected):
    grid = ScriptedGrid(deadline_ms=deadline_ms)
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 1000)
    north.submit(request)
    exchange_vote(north, central)

    grid.time_ms += delay_ms
    grid.exchange_messages()

    assert get_outcome(north, request) == expected


@pytest.mark.parametrize("disk", ["empty", "before_hold", "with_hold"])
def test_acceptance_that_no_other_region_received_is_settled(disk):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    backups = {"empty": None, "before_hold": north.take_snapshot()}
    request = grid.create_request(SOUTH, 300_000, **RUNNING)
    north.submit(request)
    backups["with_hold"] = north.take_snapshot()
    grid.time_ms += 40
    collect_votes(grid)
    expected = read_export(north.machine), read_totals(north.machine, direction=CENTRAL_TO_SOUTH)
    grid.time_ms += 60_000

    force_recovery(north, backups[disk])
    resend_records(grid)

    for region in grid.regions:
        region.restore_snapshot(region.take_snapshot())
        totals = read_totals(region.machine, direction=CENTRAL_TO_SOUTH)
        assert (read_export(region.machine), totals) == expected
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 300_000
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000
    assert list_accepted_ids(north) == [request["id_low"].item()]
    assert north.revocations == []
    assert grid.count_open_shifts() == 0


def fill_live_table(region, free_row_count):
    """Insert rows of unknown shifts until only `free_row_count` rows are free."""
    store = region.machine.store
    rows = np.zeros(store.free_row_count - free_row_count, ROW_DTYPE)
    rows["id_high"] = np.arange(len(rows)) << 16
    insert_rows(store.table, rows, np.arange(len(rows)))


def test_rebuild_decides_replacements_of_stored_shifts_in_a_nearly_full_table(monkeypatch):
    monkeypatch.setattr(shift_store, "MAX_CARRIED_ROW_COUNT", 0)
    grid = ScriptedGrid()
    north, central, south = grid.regions
    bases = [grid.book_shift(north, south, 1000, **RUNNING) for _ in range(20)]
    requests = [grid.create_request(SOUTH, 2000, replaces=base, **RUNNING) for base in bases]
    for request in requests:
        north.submit(request)
    north.send_to(central)
    north.send_to(south)
    force_recovery(north, north.take_snapshot())
    grid.exchange_messages()
    for region in grid.regions:
        region.run_bulk_work()
    central.send_to(north)
    next_sequence = south.machine.streams.get_positions(north.index)[1]
    while (chunk := south.create_chunk(north, 1)).end_sequence < next_sequence:
        north.commit(chunks=[chunk])
    north.take_snapshot()
    fill_live_table(north, free_row_count=8)

    grid.exchange_messages()

    assert north.machine.recovery.phase == Phase.SERVING
    assert {north.get_status(request) for request in requests} == {Status.ACCEPTED}


def test_next_recovery_lists_only_its_own_acceptances():
    grid = ScriptedGrid()
    north = grid.regions[0]
    accept_without_commit(grid)
    force_recovery(north, None)
    resend_records(grid)

    force_recovery(north, north.take_snapshot())
    resend_records(grid)

    assert list_accepted_ids(north) == []


@pytest.mark.parametrize("holder_index", [CENTRAL, SOUTH])
@pytest.mark.parametrize("has_hold", [False, True])
def test_shift_that_a_participant_does_not_hold_is_refused(holder_index, has_hold):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    backup = north.take_snapshot() if has_hold else None
    exchange_vote(north, grid.regions[holder_index])

    force_recovery(north, backup)
    resend_records(grid)

    assert get_outcome(north, request) == (Status.REFUSED, Reason.TIMEOUT)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0
    assert list_accepted_ids(north) == []
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("late_index", [CENTRAL, SOUTH])
def test_derived_acceptance_has_the_smallest_grant(late_index):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    grid.book_shift(central, south, 250_000)
    request = accept_without_commit(grid, min_power_kw=1000)
    assert north.get_last_response(request)["power_kw"] == 150_000

    force_recovery(north, None)
    resend_records(grid, excluded=[grid.regions[late_index]])
    resend_records(grid)

    assert north.submit(request)[["status", "power_kw"]].item() == (Status.ACCEPTED, 150_000)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 150_000
    assert get_export_row(south, request) == get_export_row(north, request)


@pytest.mark.parametrize("late_index", [CENTRAL, SOUTH])
@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("is_last_commit_delivered", [False, True])
@pytest.mark.parametrize("has_earlier_id", [False, True])
def test_shift_is_settled_until_its_lost_replacement(
    late_index, has_backup, is_last_commit_delivered, has_earlier_id
):
    grid = ScriptedGrid(lines=TRIANGLE)
    north, central, south = grid.regions
    first = grid.book_shift(north, south, 120_000, **RUNNING)
    backup = north.take_snapshot() if has_backup else None
    second = grid.create_request(SOUTH, 60_000, replaces=first, **RUNNING)
    north.submit(second)
    exchange_vote(north, south)
    north.submit(first, Kind.ACKNOWLEDGE_REVOCATION)
    # South, which is cut off from now on, is no longer needed to release the first shift.
    exchange_vote(north, central)
    grid.time_ms += 30_000
    third = grid.create_request(CENTRAL, 30_000, replaces=second, **RUNNING)
    third["id_high"] -= 40_000 * has_earlier_id << 16
    north.submit(third)
    exchange_vote(north, central)
    assert north.get_last_response(third)["status"] == Status.ACCEPTED
    if is_last_commit_delivered:
        north.send_to(central)
    expected = read_export(north.machine)
    grid.time_ms += 1000

    force_recovery(north, backup)
    resend_records(grid, excluded=[grid.regions[late_index]])
    north.restore_snapshot(north.take_snapshot())
    resend_records(grid)

    assert read_export(north.machine) == expected
    assert read_export(south.machine) | read_export(central.machine) == expected
    for region in grid.regions:
        check_totals(region.machine)


def test_replacement_of_a_cancelled_shift_is_refused():
    grid = ScriptedGrid(lines=TRIANGLE)
    north, central, south = grid.regions
    base = grid.book_shift(north, south, 1000, **RUNNING)
    request = grid.create_request(CENTRAL, 2000, replaces=base, **RUNNING)
    north.submit(request)
    north.send_to(central)
    grid.time_ms += 100
    north.submit(base, Kind.CANCEL)
    grid.exchange_messages(excluded=[central])
    expected = read_export(north.machine)

    force_recovery(north, None)
    resend_records(grid)

    assert north.get_status(request) == Status.REFUSED
    assert read_export(north.machine) == expected


@pytest.mark.parametrize("is_commit_delivered", [False, True])
def test_only_the_later_of_two_replacements_is_accepted(is_commit_delivered):
    grid = ScriptedGrid(lines=TRIANGLE)
    north, central, south = grid.regions
    base = grid.book_shift(north, south, 1000, **RUNNING)
    first = grid.create_request(CENTRAL, 2000, replaces=base, **RUNNING)
    north.submit(first)
    north.send_to(central)
    north.time_out(first)
    second = grid.create_request(SOUTH, 3000, replaces=base, **RUNNING)
    north.submit(second)
    exchange_vote(north, south)
    assert north.get_last_response(second)["status"] == Status.ACCEPTED
    if is_commit_delivered:
        north.send_to(south)
    expected = read_export(north.machine)

    force_recovery(north, None)
    resend_records(grid)

    assert read_export(north.machine) == expected


def test_base_that_passes_during_the_rebuild_does_not_refuse_its_replacement():
    grid = ScriptedGrid(lines=((0, 1), (1, 2), (0, 3)))
    north, central, south, east = grid.regions
    base = grid.book_shift(north, south, 1000, start_interval=START_INTERVAL)
    request = grid.create_request(east.index, 2000, replaces=base, **RUNNING)
    north.submit(request)
    exchange_vote(north, east)
    force_recovery(north, None)
    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    for _ in range(2):
        resend_records(grid, excluded=[east])
    assert north.revocations[-1]["reason"] == Reason.CURTAILED

    grid.time_ms += 2 * INTERVAL_MS
    north.time_out(base)
    resend_records(grid)

    assert north.get_status(request) == Status.ACCEPTED


@pytest.mark.parametrize("is_commit_delivered", [False, True])
def test_revocation_of_a_shift_in_doubt_follows_its_acceptance(is_commit_delivered):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = accept_without_commit(grid, **RUNNING)
    if is_commit_delivered:
        north.send_to(south)
    decided_ms = get_export_row(north, request).decided_ms
    force_recovery(north, None)
    resend_records(grid, excluded=[south])

    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    resend_records(grid, excluded=[south])
    assert north.revocations == []
    ended_ms = grid.time_ms
    resend_records(grid)

    assert get_outcome(north, request) == (Status.REVOKED, Reason.CURTAILED)
    assert north.revocations[-1]["limiting_direction"] == CENTRAL_TO_SOUTH
    for region in grid.regions:
        assert get_export_row(region, request)[3:5] == (decided_ms, ended_ms)


@pytest.mark.parametrize("was_halted", [False, True])
def test_refusal_on_the_disk_stands_unless_its_log_was_rolled_back(was_halted):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    old_disk = north.take_snapshot()
    north.send_to(central)
    north.send_to(south)
    if was_halted:
        collect_votes(grid)
        north.restore_snapshot(old_disk)
    north.time_out(request)
    if was_halted:
        north.machine.recovery.halt()

    force_recovery(north, north.take_snapshot())
    resend_records(grid)

    assert north.get_status(request) == (Status.ACCEPTED if was_halted else Status.REFUSED)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000 * was_halted
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("is_rebuild_started", [False, True])
def test_hold_from_before_the_activation_is_revoked(is_rebuild_started, monkeypatch):
    """Version 5 may have answered `accepted`, or a timeout that no peer has."""
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = ScriptedGrid()
    north, _, south = grid.regions
    request = accept_without_commit(grid)
    if is_rebuild_started:
        force_recovery(north, None)
        resend_records(grid, excluded=[south])

    monkeypatch.undo()
    if not is_rebuild_started:
        force_recovery(north, None)
    resend_records(grid)

    assert get_outcome(north, request) == (Status.REVOKED, Reason.REGION_RECOVERED)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 300_000


@pytest.mark.parametrize("has_reported", [False, True])
def test_overlapping_recoveries_revoke_a_shift_in_doubt(has_reported):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = accept_without_commit(grid)
    force_recovery(north, None)
    if has_reported:
        resend_records(grid, excluded=[south])

    force_recovery(central, None)
    resend_records(grid)

    assert get_outcome(north, request) == (Status.REVOKED, Reason.REGION_RECOVERED)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000
    assert north.machine.recovery.phase == Phase.AWAITING_CONFIRMATION


def test_shift_that_every_region_of_its_route_lost_keeps_its_capacity():
    """No disk has the shift, so its line takes no other until the owner has asked the sites."""
    grid = ScriptedGrid()
    _, central, south = grid.regions
    backups = [(region, region.take_snapshot()) for region in (central, south)]
    grid.book_shift(central, south, 300_000)
    for region, backup in backups:
        force_recovery(region, backup)
    resend_records(grid)

    # A later recovery, which loses nothing itself, must not reopen the line either.
    for _ in range(2):
        response = grid.decide(central, grid.create_request(SOUTH, 300_000))
        assert response[["status", "reason"]].item() == (Status.REFUSED, Reason.LINE_UNCONFIRMED)
        force_recovery(central, None)
        resend_records(grid)

    confirm_direction(central, CENTRAL_TO_SOUTH)
    assert grid.decide(central, grid.create_request(SOUTH, 1000))["status"] == Status.ACCEPTED


def test_rebuild_ends_only_once_every_peer_has_its_decisions():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = accept_without_commit(grid)
    force_recovery(north, None)
    resend_records(grid, excluded=[south])
    for _ in range(2):
        north.send_to(south)
    south.send_to(north)
    south.run_bulk_work()
    north.run_bulk_work()
    south.send_to(north)

    for participant in (central, south):
        assert north.machine.recovery.phase == Phase.REBUILDING
        assert get_outcome(north, request) == (Status.REJECTED, Reason.REBUILDING)
        exchange_vote(north, participant)

    assert north.get_status(request) == Status.ACCEPTED


def keep_running(region):
    """Return a group that continues the present log of `region` after its replacement."""
    replaced = copy.copy(region)
    replaced.responses, replaced.revocations = [], []
    replaced.restore_snapshot(region.take_snapshot())
    return replaced


def test_replaced_group_accepts_only_what_its_successor_accepts():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    held, late = (grid.create_request(SOUTH, 200_000) for _ in range(2))
    north.submit(held)
    for participant in (central, south):
        north.send_to(participant)
    votes = [participant.create_chunk(north) for participant in (central, south)]
    replaced = keep_running(north)
    force_recovery(north, None)
    resend_records(grid)

    replaced.commit(chunks=votes)
    replaced.submit(late)
    for participant in (central, south):
        exchange_vote(replaced, participant)

    assert replaced.get_status(held) == north.get_status(held) == Status.ACCEPTED
    assert replaced.get_status(late) == Status.PENDING
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 200_000


def test_old_copy_takes_no_report_of_a_replaced_peer():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    backup, replaced = north.take_snapshot(), keep_running(south)
    force_recovery(south, None)
    resend_records(grid)
    request = accept_without_commit(grid)

    force_recovery(north, backup)
    grid.regions[SOUTH] = replaced
    resend_records(grid)
    assert north.machine.recovery.phase == Phase.REBUILDING
    grid.regions[SOUTH] = south
    resend_records(grid)

    assert north.get_status(request) == Status.ACCEPTED
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000


def test_peer_drops_the_old_epoch_when_it_gets_the_manifest():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    replaced, request = keep_running(north), grid.create_request(CENTRAL, 1000)
    force_recovery(north, None)

    central.commit(configuration=create_configuration(grid.alliance, CENTRAL))
    replaced.submit(request)
    exchange_vote(replaced, central)

    assert replaced.get_status(request) == Status.PENDING


def test_repeated_prepare_does_not_turn_a_no_vote_into_a_hold():
    """An added region and one with an epoch resend to each other, although neither rebuilds."""
    grid = ScriptedGrid(lines=((0, 1),))
    north, central = grid.regions
    force_recovery(north, None)
    resend_records(grid)
    topology = ScriptedGrid(lines=((0, 1), (0, 2), (2, 3))).alliance.topology
    grid.alliance = replace(grid.alliance, topology=topology, revision=9)
    for region in (north, central):
        region.commit(configuration=create_configuration(grid.alliance, region.index))
    grid.regions += [scripted.ScriptedRegion(grid, index) for index in (2, 3)]
    transit, destination = grid.regions[2:]
    transit.commit(changes=[create_change(SetLimit, 4, limit_kw=0)])
    request = grid.create_request(3, 1000)
    north.submit(request)
    north.send_to(transit)
    transit.commit(changes=[create_change(SetLimit, 4, limit_kw=1000)])
    # North gets the request for a resend, but not yet the vote.
    north.commit(chunks=[transit.create_chunk(north, max_message_count=1)])
    north.run_bulk_work()
    for participant in (destination, transit):
        exchange_vote(north, participant)
    assert north.get_last_response(request)["limiting_direction"] == 4

    force_recovery(north, None)
    resend_records(grid)

    assert north.get_status(request) == Status.REFUSED


def test_peer_total_keeps_no_curtailment_that_a_derived_replacement_precedes():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base = grid.book_shift(north, south, 300_000, **RUNNING)
    replacement = grid.create_request(SOUTH, 1000, START_INTERVAL + 20, replaces=base)
    north.submit(replacement)
    grid.time_ms += 40
    fields = {"limit_kw": 0, "curtail": True, "end_interval": START_INTERVAL + 1}
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, **fields)])
    north.run_bulk_work()
    for participant in central, south:
        north.send_to(participant)
    assert get_export_row(south, base).reason == Reason.CURTAILED
    grid.time_ms += INTERVAL_MS

    force_recovery(north, None)
    resend_records(grid)

    assert get_export_row(north, base).reason == Reason.REPLACED
    for region in grid.regions:
        check_totals(region.machine)
