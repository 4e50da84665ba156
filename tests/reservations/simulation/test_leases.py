"""A leader denies an unseen ID only while another region knows it as its region's leader."""

import numpy as np
import pytest

from cerise.config.topology import Interface
from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.recovery.leases import LEASE_SECONDS
from cerise.reservations.transitions.protection import find_stalled_releases
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_cold_start import cut_off_central, restart_regions
from tests.reservations.support import CENTRAL, CHAIN, NORTH, NORTH_TO_CENTRAL, SOUTH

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


@pytest.mark.parametrize("clock_lead_ms", [0, 100, 1500, 30_000])
@pytest.mark.parametrize("blocker_source", [NORTH, CENTRAL])
@pytest.mark.parametrize(
    ("is_flexible", "lost_regions"),
    [(False, [NORTH]), (False, [SOUTH, CENTRAL, NORTH]), (True, [NORTH, CENTRAL, SOUTH, NORTH])],
)
def test_refused_id_stays_refused_after_a_recovery(
    clock_lead_ms, blocker_source, is_flexible, lost_regions
):
    """With `blocker_source` CENTRAL, the refusal is a no vote."""
    grid = ScriptedGrid()
    north, _, south = grid.regions
    blocker = grid.book_shift(grid.regions[blocker_source], south, 300_000)
    request = grid.create_request(SOUTH, 300_000, min_power_kw=200_000 * is_flexible)
    request["id_high"] += clock_lead_ms << 16
    assert grid.decide(north, request)["status"] == Status.REFUSED
    grid.decide(grid.regions[blocker_source], blocker, Kind.CANCEL)

    for region in lost_regions:
        force_recovery(grid.regions[region], None)
        resend_records(grid)

    assert grid.decide(north, request)["status"] == Status.REFUSED
    assert [each.machine.unprotected.release_count for each in grid.regions] == [0] * 3
    assert grid.decide(north, grid.create_request(SOUTH, 400_000))["status"] == Status.ACCEPTED


@pytest.mark.parametrize(("silent", "receiver"), [(SOUTH, CENTRAL), (CENTRAL, SOUTH)])
@pytest.mark.parametrize("destination", [CENTRAL, SOUTH])
def test_refusal_of_an_id_that_is_ahead_adds_nothing_to_a_silent_regions_backlog(
    silent, receiver, destination
):
    """Case `fast_clock_prolongs_outage`."""
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    request = grid.create_request(destination, EXCESSIVE_KW)
    request["id_high"] += 30_000 << 16

    north.submit(request, unreachable_mask=1 << silent, responsive_peers=[receiver])

    assert north.machine.streams.get_positions(silent)[1] == 0
    grid.regions[silent].send_to(north)
    assert north.machine.unprotected.release_count == 1
    grid.exchange_messages()
    assert north.machine.unprotected.release_count == 0
    reason = north.get_last_response(request)["reason"]
    force_recovery(north, None)
    resend_records(grid)
    assert grid.decide(north, request)[["status", "reason"]].item() == (Status.REFUSED, reason)


def test_refusal_goes_to_its_returned_destination_if_its_witness_has_stopped():
    """Case `unsent_refusal_stays_unknown`."""
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.create_request(CENTRAL, 1)
    request["id_high"] += 30_000 << 16
    north.submit(request, unreachable_mask=1 << CENTRAL, responsive_peers=[SOUTH])
    keys = np.empty(8, KEY_DTYPE)

    count = find_stalled_releases(north.machine.arrays, 1 << CENTRAL, keys)
    commands = create_commands(Kind.REPLACE_WITNESS, NORTH, keys[:count])
    north.commit(commands=commands, responsive_peers=[CENTRAL])
    north.send_to(central)
    central.send_to(north)

    assert north.machine.unprotected.release_count == 0
    assert central.machine.store.live_rows["status"].tolist() == [Status.REFUSED]


def test_timeout_of_an_id_that_is_ahead_survives_a_recovery_beside_a_no_vote():
    """Case `future_timeout_is_accepted_after_recovery`. North has no region for a witness."""
    imports = Interface("imports", CENTRAL, (NORTH_TO_CENTRAL,), (1000,), 1)
    grid = ScriptedGrid(lines=CHAIN[:1], interfaces=(imports,))
    north, central = grid.regions
    blocker = grid.book_shift(north, central, 1)
    request = grid.create_request(CENTRAL, 1)
    request["id_high"] += 30_000 << 16
    north.submit(request)
    north.time_out(request)
    grid.exchange_messages()
    grid.decide(north, blocker, Kind.CANCEL)

    force_recovery(north, None)
    resend_records(grid)

    response = grid.decide(north, request)
    assert (response["status"], response["reason"]) == (Status.REFUSED, Reason.TIMEOUT)


def test_flexible_shift_that_is_cancelled_before_its_vote_keeps_its_power_in_a_recovery():
    """Case `recovery_changes_cancelled_power`."""
    imports = Interface("imports", CENTRAL, (NORTH_TO_CENTRAL,), (1000,), 50)
    grid = ScriptedGrid(lines=CHAIN[:1], interfaces=(imports,))
    north = grid.regions[NORTH]
    north.submit(request := grid.create_request(CENTRAL, 300, min_power_kw=10))
    answer = grid.decide(north, request, Kind.CANCEL)[["status", "power_kw"]].item()

    force_recovery(north, None)
    resend_records(grid)

    assert answer == (Status.CANCELLED, 300)
    assert north.submit(request, Kind.LOOKUP)[["status", "power_kw"]].item() == answer


def test_refusal_without_a_route_survives_a_recovery():
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    north.submit(undecided := grid.create_request(SOUTH, 1000))
    request = grid.create_request(SOUTH, 1000, replaces=undecided)
    request["id_high"] += 30_000 << 16
    north.submit(request, responsive_peers=[CENTRAL])
    refusal = grid.decide(north, request)
    assert (refusal["reason"], refusal["route"][0]) == (Reason.REPLACEMENT_PENDING, NO_DIRECTION)

    force_recovery(north, None)
    resend_records(grid)

    response = grid.decide(north, request)
    assert (response["status"], response["reason"]) == (Status.REFUSED, refusal["reason"])


@pytest.mark.parametrize("lines", [CHAIN, CHAIN[:1]])
@pytest.mark.parametrize("clock_lead_ms", [0, 30_000])
def test_only_the_refusal_of_an_id_that_is_ahead_awaits_another_region(lines, clock_lead_ms):
    grid = SimulatedGrid(0, lines=lines)
    grid.simulation.run_for(0.2)
    network, north_names = grid.simulation.network, grid.groups[NORTH].node_names
    peer_names = [name for group in grid.groups[CENTRAL:] for name in group.node_names]
    network.should_hold = lambda x: x.source in north_names and x.destination in peer_names
    shift = grid.create_shift(NORTH, CENTRAL, EXCESSIVE_KW)
    shift.request["id_high"] += clock_lead_ms << 16

    status, _ = get_timely_answer(grid, shift, timeout_seconds=0.05)

    assert (status == Status.REFUSED) == (clock_lead_ms == 0)
    network.should_hold = lambda _packet: False
    grid.simulation.run_for(1)
    assert shift.statuses == {Status.REFUSED}


def test_refusal_of_an_id_that_is_ahead_goes_to_a_witness_if_its_route_is_silent():
    grid = SimulatedGrid(0, lines=CHAIN)
    grid.simulation.run_for(0.2)
    cut_off_central(grid, NORTH)
    shift = grid.create_shift(NORTH, CENTRAL, EXCESSIVE_KW)
    shift.request["id_high"] += 30_000 << 16

    answer = get_timely_answer(grid, shift, timeout_seconds=0.2)

    assert answer == (Status.REFUSED, Reason.CAPACITY)
