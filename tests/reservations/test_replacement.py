"""Replacing an accepted shift, in every order that could lose its capacity or overload a line."""

import random
from types import SimpleNamespace

import pytest

from cerise.protocol.codes import INTERVAL_MS, InvalidField, Kind, Reason, Status
from cerise.protocol.control import SetClosed, SetLimit
from tests.reservations.exports import read_export
from tests.reservations.recovery import ONLY_VERSION_5, force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.simulation.settlement import check_replacements
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    TRIANGLE,
    create_change,
)

START = START_INTERVAL + 2
OUTCOME = ["status", "reason"]


@pytest.fixture
def grid():
    return ScriptedGrid(limit_kw=100)


@pytest.fixture
def north(grid):
    return grid.regions[NORTH]


@pytest.fixture
def old(grid, north):
    """An accepted shift of 30 kW on two lines, which another shift fills."""
    grid.book_shift(north, grid.regions[SOUTH], 70)
    request = grid.book_shift(north, grid.regions[SOUTH], 30)
    restart_regions(grid)
    return request


def restart_regions(grid):
    for region in grid.regions:
        region.restore_snapshot(region.take_snapshot())


def get_reserved_kw(grid, interval=START):
    """Return what both lines of the route have reserved, which must be the same."""
    reserved_kw = grid.regions[NORTH].get_reserved_kw(NORTH_TO_CENTRAL, interval)
    assert grid.regions[CENTRAL].get_reserved_kw(CENTRAL_TO_SOUTH, interval) == reserved_kw
    return reserved_kw


def test_old_booking_stays_until_the_site_acknowledges(grid, north, old):
    new = grid.create_request(SOUTH, 20, interval_count=2, replaces=old)

    assert grid.decide(north, new)["status"] == Status.ACCEPTED
    assert north.revocations[-1][OUTCOME].item() == (Status.REVOKED, Reason.REPLACED)
    assert (get_reserved_kw(grid), get_reserved_kw(grid, START + 1)) == (100, 20)

    restart_regions(grid)
    grid.decide(north, old, Kind.ACKNOWLEDGE_REVOCATION)
    assert (get_reserved_kw(grid), get_reserved_kw(grid, START + 1)) == (90, 20)
    assert north.submit(new)["status"] == Status.ACCEPTED
    assert grid.count_open_shifts() == 0


def test_old_shift_stands_after_a_refusal(grid, north, old):
    grid.book_shift(grid.regions[CENTRAL], grid.regions[SOUTH], 100, start_interval=START + 1)

    at_source = grid.decide(north, grid.create_request(SOUTH, 31, replaces=old))
    assert at_source[["reason", "free_kw"]].item() == (Reason.CAPACITY, 30)
    # Each attempt changes the old row twice, which would wrap a revision of one byte.
    for _ in range(127):
        in_transit = grid.decide(north, grid.create_request(SOUTH, 30, START, 2, replaces=old))
        assert in_transit["limiting_direction"] == CENTRAL_TO_SOUTH

    assert (north.get_status(old), get_reserved_kw(grid)) == (Status.ACCEPTED, 100)
    grid.decide(north, old, Kind.CANCEL)
    restart_regions(grid)
    assert (north.get_status(old), get_reserved_kw(grid)) == (Status.CANCELLED, 70)


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize(
    ("version", "expected_status", "expected_kw"),
    [(4, Status.ACCEPTED, 90), (5, Status.REFUSED, 70)],
)
def test_replacement_keeps_its_whole_power_when_the_old_shift_is_cancelled(
    monkeypatch, is_prepared, version, expected_status, expected_kw
):
    monkeypatch.setattr("tests.reservations.scripted.FORMAT_VERSION", version)
    grid = ScriptedGrid(limit_kw=100)
    north, central, south = grid.regions
    grid.book_shift(north, south, 70)
    old = grid.book_shift(north, south, 30)
    restart_regions(grid)
    new = grid.create_request(SOUTH, 20, replaces=old)
    north.submit(new)
    if is_prepared:
        north.send_to(central)

    north.submit(old, Kind.CANCEL)
    north.send_to(central)
    assert get_reserved_kw(grid) == 90
    grid.exchange_messages()

    assert (north.get_status(old), north.get_status(new)) == (Status.CANCELLED, expected_status)
    assert (get_reserved_kw(grid), grid.count_open_shifts()) == (expected_kw, 0)


def test_replacement_is_refused_if_its_base_is_curtailed_before_the_last_vote(grid, north, old):
    new = grid.create_request(SOUTH, 20, START + 1, replaces=old)
    north.submit(new)
    change = create_change(
        SetLimit, NORTH_TO_CENTRAL, limit_kw=70, curtail=True, end_interval=START + 1
    )
    north.commit(changes=[change])
    north.run_bulk_work()

    grid.exchange_messages()

    expected = Status.REFUSED, Reason.REPLACED_SHIFT_REVOKED
    assert north.get_last_response(new)[OUTCOME].item() == expected
    assert (get_reserved_kw(grid), get_reserved_kw(grid, START + 1)) == (100, 0)
    assert grid.decide(north, old, Kind.ACKNOWLEDGE_REVOCATION)["reason"] == Reason.CURTAILED
    assert (get_reserved_kw(grid), grid.count_open_shifts()) == (70, 0)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_old_shift_keeps_its_whole_power_when_the_replacement_is_cancelled(
    grid, north, old, is_accepted
):
    new = grid.create_request(SOUTH, 20, replaces=old)
    north.submit(new)
    if is_accepted:
        grid.exchange_messages()

    grid.decide(north, new, Kind.CANCEL)

    assert north.get_status(old) == (Status.REVOKED if is_accepted else Status.ACCEPTED)
    assert get_reserved_kw(grid) == 100


def test_one_replacement_at_a_time_borrows_a_shift(grid, north, old):
    first = grid.create_request(SOUTH, 30, replaces=old)
    north.submit(first)

    for base in (old, first, first):
        response = north.submit(grid.create_request(SOUTH, 30, replaces=base))
        assert response[OUTCOME].item() == (Status.REFUSED, Reason.REPLACEMENT_PENDING)
        if base is first:
            grid.exchange_messages()

    north.submit(old, Kind.ACKNOWLEDGE_REVOCATION)
    grid.book_shift(north, grid.regions[SOUTH], 30, replaces=first)


def test_closed_line_permits_a_reduction_but_no_extension(grid, north, old):
    grid.regions[CENTRAL].commit(changes=[create_change(SetClosed, closed=True)])

    extension = grid.create_request(SOUTH, 10, interval_count=2, replaces=old)

    assert grid.decide(north, extension)["reason"] == Reason.LINE_CLOSED
    grid.book_shift(north, grid.regions[SOUTH], 10, replaces=old)


def test_replacement_does_not_escape_curtailment(grid, north, old):
    central = grid.regions[CENTRAL]
    change = create_change(SetLimit, limit_kw=70, curtail=True)
    central.commit(changes=[change])

    assert (
        grid.decide(north, grid.create_request(SOUTH, 30, replaces=old))["status"] == Status.REFUSED
    )


@pytest.mark.parametrize(("power_kw", "expected_status"), [(70, "ACCEPTED"), (71, "REFUSED")])
def test_shift_that_a_curtailment_spares_is_replaceable_up_to_its_own_power(
    grid, north, power_kw, expected_status
):
    _, central, south = grid.regions
    spared, victim = (grid.book_shift(north, south, each_kw) for each_kw in (70, 20))
    change = create_change(SetLimit, limit_kw=75, curtail=True)
    central.commit(changes=[change])
    central.run_bulk_work()
    grid.exchange_messages()

    response = grid.decide(north, grid.create_request(SOUTH, power_kw, replaces=spared))

    assert (Status(response["status"]).name, get_reserved_kw(grid)) == (expected_status, 90)
    grid.decide(north, victim, Kind.ACKNOWLEDGE_REVOCATION)
    assert central.commit(changes=[change])[0].status == "applied"


def test_limit_is_pending_until_both_curtailed_partners_are_acknowledged(grid, north, old):
    central = grid.regions[CENTRAL]
    new = grid.create_request(SOUTH, 20, replaces=old)
    north.submit(new)
    grid.exchange_messages(excluded=[central])
    north.send_to(central)
    change = create_change(SetLimit, limit_kw=70, curtail=True)
    central.commit(changes=[change])
    central.run_bulk_work()
    grid.exchange_messages()

    for shift, expected_kw in ((old, 90), (new, 70)):
        assert central.commit(changes=[change])[0].status == "pending"
        assert grid.decide(north, shift, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.REVOKED
        assert get_reserved_kw(grid) == expected_kw
    assert central.commit(changes=[change])[0].status == "applied"


def test_replacing_anything_but_an_own_unfinished_accepted_shift_is_invalid(grid, north, old):
    def get_validation_error(region, base, **options):
        request = grid.create_request(SOUTH, 1, START + 5, replaces=base, **options)
        validation_error = region.submit(request)["validation_error"]
        assert region.submit(request, Kind.LOOKUP)["reason"] == Reason.NOT_FOUND
        return validation_error

    refused = grid.create_request(SOUTH, 1)
    north.submit(refused)

    assert (
        get_validation_error(north, grid.create_request(SOUTH, 1)) == InvalidField.REPLACED_UNKNOWN
    )
    assert get_validation_error(north, old, operator_index=1) == InvalidField.REPLACED_UNKNOWN
    assert get_validation_error(grid.regions[CENTRAL], old) == InvalidField.REPLACED_UNKNOWN
    assert get_validation_error(north, refused) == InvalidField.REPLACED_NOT_ACCEPTED
    grid.time_ms += 3 * INTERVAL_MS
    assert get_validation_error(north, old) == InvalidField.REPLACED_FINISHED
    assert north.get_status(old) == Status.ACCEPTED


def test_running_shift_is_settled_up_to_its_replacement_and_the_new_one_from_then(grid, north):
    old = grid.book_shift(north, grid.regions[SOUTH], 60, interval_count=2)
    grid.time_ms = START * INTERVAL_MS + 60_000 - 1

    new = grid.book_shift(north, grid.regions[SOUTH], 20, interval_count=2, replaces=old)
    grid.time_ms += 60_000
    grid.decide(north, old, Kind.ACKNOWLEDGE_REVOCATION)

    for region in grid.regions:
        export = read_export(region.machine)
        energies_kwh = [1000 * export[each["id_low"].item()].energy_mwh for each in (old, new)]
        assert energies_kwh == pytest.approx([60 * 1 / 60, 20 * 9 / 60])


@pytest.mark.parametrize("is_old_lost", [False, True])
@pytest.mark.parametrize(
    ("old_destination", "new_destination"), [(CENTRAL, SOUTH), (SOUTH, CENTRAL)]
)
def test_restored_replacement_ends_an_old_shift_on_another_route(
    is_old_lost, old_destination, new_destination
):
    grid = ScriptedGrid(lines=TRIANGLE)
    north = grid.regions[NORTH]
    snapshot = north.take_snapshot()
    old = grid.book_shift(north, grid.regions[old_destination], 30)
    snapshot = snapshot if is_old_lost else north.take_snapshot()
    north.submit(grid.create_request(new_destination, 20, replaces=old))
    grid.exchange_messages(excluded=[grid.regions[old_destination]])
    expected = read_export(north.machine)
    grid.time_ms += 1000

    force_recovery(north, snapshot)
    resend_records(grid)

    assert expected[old["id_low"].item()].reason == Reason.REPLACED
    assert read_export(north.machine) == expected


@pytest.mark.parametrize("is_old_lost", [False, True])
@pytest.mark.parametrize("first_reporter", [CENTRAL, SOUTH])
@ONLY_VERSION_5
def test_restored_replacement_ends_the_base_of_a_replacement_whose_acceptance_is_lost(
    is_old_lost, first_reporter, cluster_version
):
    grid = ScriptedGrid(lines=TRIANGLE)
    north, _, south = grid.regions
    snapshot = north.take_snapshot()
    old = grid.book_shift(north, south, 30)
    snapshot = snapshot if is_old_lost else north.take_snapshot()
    middle = grid.create_request(SOUTH, 20, replaces=old)
    north.submit(middle)
    north.send_to(south)
    south.send_to(north)
    north.submit(old, Kind.ACKNOWLEDGE_REVOCATION)
    grid.time_ms += 1000
    new = grid.create_request(CENTRAL, 10, replaces=middle)
    north.submit(new)
    grid.exchange_messages(excluded=[south])
    grid.time_ms += 1000

    force_recovery(north, snapshot)
    resend_records(grid, excluded=[grid.regions[CENTRAL + SOUTH - first_reporter]])
    resend_records(grid)

    expected = Reason.REPLACED, read_export(north.machine)[new["id_low"].item()].decided_ms
    for region in (north, south):
        row = read_export(region.machine)[old["id_low"].item()]
        assert (row.reason, row.ended_ms) == expected


def test_reductions_and_extensions_keep_their_capacity_against_a_rival(grid, north):
    """The rival takes whatever is free, on either line, between any two log entries."""
    generator, (_, central, south) = random.Random(0), grid.regions
    current, load_kw, count = grid.book_shift(north, south, 50), 50, 1
    rival_shifts = []

    def poll_lines(running_kw, running_count):
        for region in (north, central):
            for interval in range(START, START + 3):
                request = grid.create_request(
                    region.index + 1, 100, interval, operator_index=1, min_power_kw=1
                )
                held_kw = region.get_reserved_kw(2 * region.index, interval)
                region.submit(request)
                if taken_kw := region.get_reserved_kw(2 * region.index, interval) - held_kw:
                    rival_shifts.append((region, interval, taken_kw, request))
                rival_kw = sum(each[2] for each in rival_shifts if each[:2] == (region, interval))
                assert rival_kw + running_kw * (interval < START + running_count) <= 100

    poll_lines(load_kw, count)
    outcomes = set()
    for _ in range(1000):
        if generator.random() < 0.3:
            while rival_shifts:
                region, *_, request = rival_shifts.pop()
                region.submit(request, Kind.CANCEL)
            grid.exchange_messages()
        power_kw, new_count = generator.randint(1, 60), generator.randint(1, 3)
        new = grid.create_request(SOUTH, power_kw, START, new_count, replaces=current)
        north.submit(new)
        north.send_to(central)
        poll_lines(load_kw, count)
        grid.exchange_messages()
        poll_lines(load_kw, count)
        is_reduction, status = power_kw <= load_kw and new_count <= count, north.get_status(new)
        outcomes.add((is_reduction, status))
        if status == Status.ACCEPTED:
            north.submit(current, Kind.ACKNOWLEDGE_REVOCATION)
            north.send_to(central)
            current, load_kw, count = new, power_kw, new_count
        poll_lines(load_kw, count)
        assert north.get_status(current) == Status.ACCEPTED

    assert outcomes == {(True, Status.ACCEPTED), (False, Status.ACCEPTED), (False, Status.REFUSED)}


@pytest.mark.parametrize(("version", "sends_cancellation"), [(4, True), (5, False), (5, True)])
def test_replacement_whose_decision_only_the_old_route_heard_is_held_until_its_site_stops(
    version, sends_cancellation, monkeypatch
):
    monkeypatch.setattr("tests.reservations.scripted.FORMAT_VERSION", version)
    is_cancelled = sends_cancellation and version == 4
    grid = ScriptedGrid(limit_kw=100, lines=TRIANGLE)
    north, central, south = grid.regions
    old = grid.book_shift(north, south, 30)
    snapshot = north.take_snapshot()
    new = grid.create_request(CENTRAL, 30, replaces=old)
    north.submit(new)
    for sender, receiver in ((north, central), (central, north), (north, south)):
        sender.send_to(receiver)
    assert north.get_status(new) == Status.ACCEPTED

    force_recovery(north, snapshot)
    resend_records(grid, excluded=[south])
    if sends_cancellation:
        response = north.submit(new, Kind.CANCEL)
        assert response["status"] == (Status.CANCELLING if is_cancelled else Status.REJECTED)
    resend_records(grid)

    expected = (Status.CANCELLED, 0) if is_cancelled else (Status.REVOKED, 30)
    assert (north.get_status(new), north.get_reserved_kw(NORTH_TO_CENTRAL)) == expected
    # The simulator's check must accept both outcomes, but no cancellation that the site never sent.
    replacement = SimpleNamespace(request=new, is_cancelled=is_cancelled)
    shifts = [SimpleNamespace(request=old, source=NORTH, base=None, replacement=replacement)]
    machines = [region.machine for region in grid.regions]
    check_replacements(shifts, machines)
    if is_cancelled:
        replacement.is_cancelled = False
        with pytest.raises(AssertionError, match="a replacement is lost"):
            check_replacements(shifts, machines)


def test_repeated_replacement_of_an_unrecorded_shift_gets_a_final_response(grid, north):
    base = grid.create_request(SOUTH, 1)
    request = grid.create_request(SOUTH, 1, replaces=base)
    assert north.submit(request)["validation_error"] == InvalidField.REPLACED_UNKNOWN

    grid.time_ms += 3000
    expected_outcome = (Status.REFUSED, Reason.REPLACEMENT_PENDING)
    assert north.submit(request)[OUTCOME].item() == expected_outcome
    assert get_reserved_kw(grid) == 0
    restart_regions(grid)
    assert grid.decide(north, base)["status"] == Status.ACCEPTED
    assert north.submit(request)[OUTCOME].item() == expected_outcome


def test_replacement_of_a_shift_that_can_no_longer_arrive_is_invalid_for_good(grid, north):
    base = grid.create_request(SOUTH, 1)
    grid.time_ms += 60_000
    request = grid.create_request(SOUTH, 1, replaces=base)
    grid.time_ms += 3000

    assert north.submit(request)["validation_error"] == InvalidField.REPLACED_NOT_ACCEPTED


def test_refused_replacements_do_not_wrap_the_revision_of_their_base():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base = grid.book_shift(north, south, 300)
    grid.book_shift(central, south, 399_700)
    rows = north.machine.store.live_rows
    rows["revision"][0] = 2**16 - 2

    response = grid.decide(north, grid.create_request(south.index, 400, replaces=base))

    assert response["status"] == Status.REFUSED
    assert north.machine.store.live_rows["revision"][0] >= 2**16 - 2
