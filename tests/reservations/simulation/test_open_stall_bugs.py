"""Processes that briefly get no CPU time, as when a host withholds it (journal/bug-stalls.md)."""

import pytest

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH


def stall_nodes(grid, nodes, duration_seconds):
    for node in nodes:
        node.pause()
    grid.simulation.run_for(duration_seconds)
    for node in nodes:
        node.resume()
    grid.simulation.run_for(1.0)


def expect_failure(duration_seconds, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(duration_seconds, marks=mark)


@pytest.mark.parametrize(
    "stall_seconds", [0.02, expect_failure(0.2, "KR33: the vote comes after its timeout")]
)
def test_stall_of_a_transit_region_refuses_no_fitting_shift(stall_seconds):
    grid = SimulatedGrid(0)
    shift = grid.request_shift(NORTH, SOUTH, 1)

    stall_nodes(grid, grid.groups[CENTRAL].nodes, stall_seconds)

    assert shift.last_status == Status.ACCEPTED
