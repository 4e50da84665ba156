"""When real leaders answer the outcomes that another region must apply first."""

import pytest

from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import (
    AcknowledgeSite,
    ListShifts,
    ReadTotals,
    ScanShifts,
    SetLimit,
    ShiftFilter,
)
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_simulation import get_outcome, isolate_region
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
    shrink_store,
)

STAR = ((0, 1), (1, 2), (1, 3))


def book_shift(grid, destination=CENTRAL):
    grid.acknowledges_revocations = False
    shift = grid.request_shift(NORTH, destination, 300_000)
    grid.simulation.run_for(0.3)
    assert shift.statuses == {Status.ACCEPTED}
    return shift


def get_held_kw(grid):
    lines = grid.get_machine(NORTH).lines
    return lines.read_cells(NORTH_TO_CENTRAL, START_INTERVAL + 2, START_INTERVAL + 3)["held_kw"][0]


def curtail_first_line(grid):
    change = create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)
    call_leader(grid, change, region=NORTH)
    grid.simulation.run_for(0.5)


@pytest.mark.parametrize("is_one_way", [False, True])
@pytest.mark.parametrize("latency_seconds", [0.015, 0.025])
def test_shifts_into_a_partition_are_refused_within_the_deadline(latency_seconds, is_one_way):
    grid = SimulatedGrid(0)
    network = grid.simulation.network
    network.remote_latency_seconds = latency_seconds
    grid.simulation.run_for(1)
    shifts = []
    for step in range(70):
        if step == 20:
            north, central = (group.node_names for group in grid.groups[:2])
            network.partition(north, central, is_one_way)
        shifts.append(grid.request_shift(NORTH, CENTRAL, 1))
        grid.simulation.run_for(0.005)
    grid.simulation.run_for(0.2)

    assert get_outcome(shifts[20]) == (Status.REFUSED, Reason.TIMEOUT)
    assert max(shift.answer_seconds for shift in shifts) < 0.19
    network.heal()
    grid.check_final_state()


def test_distant_region_gets_its_vote_in():
    grid = SimulatedGrid(0)
    grid.simulation.network.remote_latency_seconds = 0.06
    grid.simulation.run_for(3)
    shifts = []
    for _ in range(5):
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(0.203)

    assert {shift.last_status for shift in shifts} == {Status.ACCEPTED}


@pytest.mark.parametrize("changes_leader", [False, True])
def test_isolated_source_answers_no_timeout_until_any_region_is_reachable(changes_leader):
    grid = SimulatedGrid(0)
    isolate_region(grid, NORTH)
    in_flight = grid.request_shift(NORTH, CENTRAL, 300_000)
    grid.simulation.run_for(0.3)
    if changes_leader:
        grid.groups[NORTH].get_leader().restart()
        grid.simulation.run_for(1)
    later = grid.request_shift(NORTH, CENTRAL, 1)
    grid.simulation.run_for(0.01)
    assert later.last_status is not None
    grid.simulation.run_for(0.19)
    assert (in_flight.statuses, get_held_kw(grid)) == (set(), 300_000)
    assert (later.last_status, later.last_reason) == (Status.REJECTED, Reason.REGION_UNREACHABLE)

    grid.simulation.network.heal()
    isolate_region(grid, CENTRAL)
    grid.simulation.run_for(0.3)

    assert (get_outcome(in_flight), get_held_kw(grid)) == ((Status.REFUSED, Reason.TIMEOUT), 0)
    grid.simulation.network.heal()
    grid.check_final_state()


@pytest.mark.parametrize("silence_seconds", [0, 0.5])
def test_cancellation_for_a_cut_off_first_hop_is_answered_within_the_deadline(silence_seconds):
    grid = SimulatedGrid(0)
    shift = book_shift(grid)
    isolate_region(grid, CENTRAL)
    grid.simulation.run_for(silence_seconds)

    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.02)
    assert shift.statuses == {Status.ACCEPTED}
    grid.simulation.run_for(0.025 if silence_seconds else 0.15)

    assert (shift.last_status, get_held_kw(grid)) == (Status.CANCELLING, 0)
    grid.simulation.network.heal()
    grid.check_final_state()


def test_isolated_source_bounds_its_unprotected_releases(monkeypatch):
    monkeypatch.setattr("cerise.reservations.leader.request_path._MAX_RELEASE_COUNT", 2)
    grid = SimulatedGrid(0)
    shifts = [grid.request_shift(NORTH, CENTRAL, 1) for _ in range(4)]
    grid.simulation.run_for(0.3)
    isolate_region(grid, NORTH)
    for shift in shifts:
        grid.submit(shift, Kind.CANCEL)
        grid.simulation.run_for(0.1)
    later = grid.request_shift(NORTH, CENTRAL, 1)
    grid.simulation.run_for(0.05)

    assert (get_held_kw(grid), shifts[-1].last_status) == (2, Status.REJECTED)
    assert (later.last_status, later.last_reason) == (Status.REJECTED, Reason.REGION_UNREACHABLE)
    grid.simulation.network.heal()
    grid.check_final_state()
    assert {shift.last_status for shift in shifts} == {Status.CANCELLED}


def test_witness_that_is_cut_off_too_is_replaced():
    grid = SimulatedGrid(0, lines=STAR)
    shift = book_shift(grid)
    isolate_region(grid, CENTRAL)
    grid.simulation.run_for(0.5)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.network.should_hold = lambda packet: (
        isinstance(packet.message, tuple) and packet.message[:2] == ("stream", NORTH)
    )
    grid.simulation.run_for(0.01)
    (witness,) = grid.get_machine(NORTH).unprotected.list_outcomes()["witness"]
    isolate_region(grid, witness)
    grid.simulation.network.should_hold = None

    grid.simulation.run_for(0.5)

    assert shift.last_status == Status.CANCELLING


def test_acknowledgement_takes_one_round_trip():
    grid = SimulatedGrid(0)
    shift = book_shift(grid)
    curtail_first_line(grid)
    grid.history.stop_load(shift)

    grid.submit(shift, Kind.ACKNOWLEDGE_REVOCATION)
    grid.simulation.run_for(0.045)

    assert not any(gateway.unanswered for gateway in grid.gateways[NORTH])


def test_lookup_of_a_sealed_release_is_withheld_too(monkeypatch):
    reads, serve_reads = [], StateMachine.serve_reads
    monkeypatch.setattr(StateMachine, "serve_reads", lambda *x: reads.append(x) or serve_reads(*x))
    with shrink_store():
        grid = SimulatedGrid(0, snapshot_interval_seconds=0.2)
        isolate_region(grid, NORTH)
        shift = grid.request_shift(NORTH, CENTRAL, 1)
        grid.simulation.run_for(0.2)
        for gateway in grid.gateways[NORTH]:
            gateway.unanswered.clear()
        grid.groups[NORTH].get_leader().application.host.get_read_budget = lambda: 0
        grid.simulation.run_for(3)
        for _ in range(5):
            grid.submit(shift, Kind.LOOKUP)
        grid.simulation.run_for(0.5)

    assert reads
    assert shift.statuses == set()


@pytest.mark.parametrize("call_type", [ListShifts, ScanShifts, ReadTotals])
def test_listing_and_export_fail_while_they_would_show_an_unprotected_cancellation(call_type):
    grid = SimulatedGrid(0)
    shift = book_shift(grid)
    isolate_region(grid, NORTH)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.05)

    def is_served(**conditions):
        result = call_leader(grid, call_type(filter=ShiftFilter(**conditions)), region=NORTH)
        return not isinstance(result, UnavailableError)

    assert (is_served(), is_served(operator_index=1)) == (False, True)
    grid.simulation.network.heal()
    assert is_served()


def test_revocation_of_an_isolated_source_reaches_its_site_but_no_export():
    grid = SimulatedGrid(0)
    shift = book_shift(grid)
    isolate_region(grid, NORTH)

    curtail_first_line(grid)

    assert Status.REVOKED in shift.statuses
    listing, export = (
        call_leader(grid, call_type(filter=ShiftFilter()), region=NORTH)
        for call_type in (ListShifts, ScanShifts)
    )
    assert listing.rows
    assert isinstance(export, UnavailableError)


def test_acknowledgement_by_the_operator_is_pending_until_a_region_has_it():
    grid = SimulatedGrid(0)
    shift = book_shift(grid)
    curtail_first_line(grid)
    grid.history.stop_load(shift)
    isolate_region(grid, NORTH)
    change = create_change(AcknowledgeSite, NORTH_TO_CENTRAL, site_key=shift.site_key)

    assert [call_leader(grid, change, region=NORTH).status for _ in range(2)] == ["pending"] * 2
    grid.simulation.network.heal()
    assert call_leader(grid, change, region=NORTH).status == "applied"


def test_acknowledgement_that_releases_nothing_is_pending_until_a_region_has_its_record():
    grid = SimulatedGrid(0)
    isolate_region(grid, NORTH)
    change = create_change(AcknowledgeSite, NORTH_TO_CENTRAL, site_key=1)

    assert call_leader(grid, change, region=NORTH).status == "pending"
    grid.simulation.network.heal()
    grid.simulation.run_for(0.5)
    assert call_leader(grid, change, region=NORTH).status == "applied"


def test_isolated_source_answers_its_timeouts_until_the_activation():
    grid = SimulatedGrid(0, active_version=5)
    isolate_region(grid, NORTH)
    shift = grid.request_shift(NORTH, CENTRAL, 1)

    grid.simulation.run_for(0.2)

    assert get_outcome(shift) == (Status.REFUSED, Reason.TIMEOUT)
