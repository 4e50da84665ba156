"""Slow disks and stalls refuse no shift that fits, and a partition is still refused in time."""

import pytest

from cerise.protocol.codes import Reason, Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_participant_failover import request_around_fault
from tests.reservations.support import CENTRAL, NORTH, SOUTH

DEADLINE_SECONDS = 0.2


def create_slow_grid(seed, sync_seconds, regions=(NORTH, CENTRAL, SOUTH), **options):
    """Return a grid in whose `regions` each sync takes 1 to 1.2 times `sync_seconds`."""
    grid = SimulatedGrid(seed, **options)
    for region in regions:
        for node in grid.groups[region].nodes:
            node._draw_sync_seconds = lambda: sync_seconds * grid.generator.uniform(1, 1.2)
    grid.simulation.run_for(0.3)
    return grid


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sync_seconds", [0.015, 0.03])
def test_slow_disks_make_no_decision_late(seed, sync_seconds):
    grid = create_slow_grid(seed, sync_seconds)

    statuses, max_seconds = request_around_fault(grid, lambda: None)

    assert statuses == {Status.ACCEPTED}
    assert max_seconds < DEADLINE_SECONDS


@pytest.mark.parametrize("version", [5, 6])
@pytest.mark.parametrize("gap_seconds", [0.005, 0.25])
@pytest.mark.parametrize("sync_seconds", [0.06, 0.08])
def test_disks_too_slow_for_the_deadline_refuse_nothing(version, gap_seconds, sync_seconds):
    grid, shifts = create_slow_grid(0, sync_seconds, active_version=version), []

    for _ in range(20):
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(gap_seconds)
    grid.simulation.run_for(1)

    assert {shift.last_status for shift in shifts} == {Status.ACCEPTED}
    assert min(shift.answer_seconds for shift in shifts) > DEADLINE_SECONDS


@pytest.mark.parametrize("seed", range(4))
def test_partition_is_refused_in_time_on_slow_disks(seed):
    grid, shifts = create_slow_grid(seed, 0.015), []
    grid.simulation.run_for(1)

    grid.simulation.network.partition(*(grid.groups[each].node_names for each in (NORTH, SOUTH)))
    for _ in range(40):
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(0.005)
    grid.simulation.run_for(0.5)

    assert {shift.last_status for shift in shifts} == {Status.REFUSED}
    assert max(shift.answer_seconds for shift in shifts) < DEADLINE_SECONDS


def stall_transit_region(grid, duration_seconds):
    """Return a shift through central, all of whose replicas stop before they get its prepare."""
    shift = grid.request_shift(NORTH, SOUTH, 1)
    for node in grid.groups[CENTRAL].nodes:
        node.pause()
        grid.simulation.call_later(duration_seconds, node.resume)
    grid.simulation.run_for(duration_seconds + 1)
    return shift


@pytest.mark.parametrize("stall_seconds", [0.02, 0.08])
def test_stall_of_a_transit_region_refuses_no_fitting_shift(stall_seconds):
    assert stall_transit_region(SimulatedGrid(0), stall_seconds).last_status == Status.ACCEPTED


def test_long_stall_of_a_transit_region_is_refused_in_time_like_a_partition():
    grid = SimulatedGrid(0)

    shift = stall_transit_region(grid, 0.2)

    assert shift.first_response[["status", "reason"]].item() == (Status.REFUSED, Reason.TIMEOUT)
    assert shift.answer_seconds < DEADLINE_SECONDS
    grid.check_final_state()
    assert shift.statuses == {Status.REFUSED}
    retry = grid.request_shift(NORTH, SOUTH, 400_000)
    grid.simulation.run_for(DEADLINE_SECONDS)
    assert retry.last_status == Status.ACCEPTED
