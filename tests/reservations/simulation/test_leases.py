"""A leader denies an unseen ID only while another region knows it as its region's leader."""

import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.reservations.recovery.leases import LEASE_SECONDS
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_cold_start import cut_off_central, restart_regions
from tests.reservations.support import CENTRAL, CHAIN, NORTH, SOUTH

EXCESSIVE_KW = 500_000
ISOLATED = Status.REJECTED, Reason.REGION_UNREACHABLE


def get_timely_answer(grid, shift, kind=Kind.RESERVE, timeout_seconds=0.02):
    grid.submit(shift, kind)
    grid.simulation.run_for(timeout_seconds)
    return shift.last_status, shift.last_reason


@pytest.mark.parametrize(
    ("kind", "start_interval", "age_ms"),
    [
        (Kind.RESERVE, START_INTERVAL + 2, 0),
        (Kind.RESERVE, START_INTERVAL - 1, 0),
        (Kind.RESERVE, START_INTERVAL + 2, 70_000),
        (Kind.LOOKUP, START_INTERVAL + 2, 0),
        (Kind.ACKNOWLEDGE_REVOCATION, START_INTERVAL + 2, 0),
        (Kind.CANCEL, START_INTERVAL + 2, 70_000),
    ],
)
def test_isolated_region_gives_an_unseen_id_no_final_answer(kind, start_interval, age_ms):
    grid = SimulatedGrid(0)
    cut_off_central(grid, NORTH, SOUTH)
    grid.simulation.run_for(0.2)
    shift = grid.create_shift(CENTRAL, SOUTH, 1000, start_interval)
    shift.request["id_high"] -= age_ms << 16

    assert get_timely_answer(grid, shift, kind) == ISOLATED


def test_rejected_id_is_decided_after_the_partition():
    grid = SimulatedGrid(0)
    cut_off_central(grid, NORTH, SOUTH)
    grid.simulation.run_for(0.2)
    assert get_timely_answer(grid, shift := grid.create_shift(CENTRAL, SOUTH, 1000)) == ISOLATED

    cut_off_central(grid)
    grid.simulation.run_for(0.2)

    assert get_timely_answer(grid, shift, timeout_seconds=0.2)[0] == Status.ACCEPTED


def test_isolated_region_repeats_its_earlier_refusals():
    grid = SimulatedGrid(0)
    shift = grid.create_shift(CENTRAL, SOUTH, EXCESSIVE_KW)
    assert get_timely_answer(grid, shift) == (Status.REFUSED, Reason.CAPACITY)
    cut_off_central(grid, NORTH, SOUTH)
    grid.simulation.run_for(2 * LEASE_SECONDS)
    shift.last_status = None

    assert get_timely_answer(grid, shift, Kind.LOOKUP) == (Status.REFUSED, Reason.CAPACITY)


def test_region_that_hears_peers_but_is_not_heard_stops_refusing():
    grid = SimulatedGrid(0)
    senders = grid.groups[CENTRAL].node_names
    receivers = [*grid.groups[NORTH].node_names, *grid.groups[SOUTH].node_names]
    grid.simulation.network.should_hold = lambda packet: (
        packet.source in senders and packet.destination in receivers
    )
    grid.simulation.run_for(LEASE_SECONDS + 0.02)

    grid.submit(shift := grid.create_shift(CENTRAL, SOUTH, EXCESSIVE_KW))
    grid.simulation.run_for(0.2)

    assert shift.statuses == set()


def test_one_reachable_region_grants_the_lease():
    grid = SimulatedGrid(0)
    cut_off_central(grid, SOUTH)
    grid.simulation.run_for(2 * LEASE_SECONDS)

    answer = get_timely_answer(grid, grid.create_shift(CENTRAL, SOUTH, 1000))

    assert answer == (Status.REFUSED, Reason.REGION_UNREACHABLE)


def test_region_in_its_cold_start_grants_the_lease():
    grid = SimulatedGrid(0, lines=CHAIN)
    cut_off_central(grid, SOUTH)
    network = grid.simulation.network
    network.partition(grid.groups[NORTH].node_names, grid.groups[SOUTH].node_names)
    restart_regions(grid, CENTRAL)
    assert grid.groups[CENTRAL].get_leader().application.leader.status.is_unconfirmed()

    answer = get_timely_answer(grid, grid.create_shift(NORTH, CENTRAL, EXCESSIVE_KW))

    assert answer == (Status.REFUSED, Reason.CAPACITY)


@pytest.mark.parametrize("seed", range(5))
def test_new_leader_refuses_within_the_deadline_and_rejects_nothing(seed):
    grid = SimulatedGrid(seed)
    shifts = []
    grid.groups[NORTH].get_leader().crash()
    grid.simulation.run_until(lambda: grid.groups[NORTH].get_leader())
    for _ in range(10):
        shifts.append(grid.request_shift(NORTH, SOUTH, EXCESSIVE_KW))
        grid.simulation.run_for(0.005)
        assert Status.REJECTED not in [shift.last_status for shift in shifts]
    grid.simulation.run_for(0.15)

    assert all(shift.statuses == {Status.REFUSED} for shift in shifts)
    assert max(shift.answer_seconds for shift in shifts) < 0.2


@pytest.mark.parametrize(
    "clock_lead_ms",
    [
        0,
        pytest.param(
            30_000,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="an ID from a clock that leads by more than the outage is above the floor",
            ),
        ),
    ],
)
def test_refused_id_stays_refused_after_a_recovery(clock_lead_ms):
    grid = ScriptedGrid()
    north, _, south = grid.regions
    blocker = grid.book_shift(north, south, 300_000)
    request = grid.create_request(SOUTH, 300_000)
    request["id_high"] += clock_lead_ms << 16
    north.submit(request)
    grid.decide(north, blocker, Kind.CANCEL)

    force_recovery(north, None)
    resend_records(grid)

    assert grid.decide(north, request)["status"] == Status.REFUSED
