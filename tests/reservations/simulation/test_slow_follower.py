"""The source's only running follower has a slow disk."""

import pytest

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH, SOUTH

pytestmark = pytest.mark.parametrize(
    ("sync_seconds", "gap_seconds"), [(0.03, 0.005), (0.04, 0.313)]
)


def request_shifts(sync_seconds, gap_seconds):
    """Return the grid, its dead follower and the shifts."""
    grid = SimulatedGrid(0)
    group = grid.groups[NORTH]
    dead, slow = (node for node in group.nodes if node is not group.get_leader())
    dead.crash()
    slow._draw_sync_seconds = lambda: sync_seconds
    grid.simulation.run_for(2.0)

    shifts = []
    for _ in range(40):
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(gap_seconds)
    grid.simulation.run_for(0.5)
    return grid, dead, shifts


def test_shifts_are_accepted_beside_a_dead_and_a_slow_follower(sync_seconds, gap_seconds):
    grid, dead, shifts = request_shifts(sync_seconds, gap_seconds)

    assert {shift.last_status for shift in shifts} == {Status.ACCEPTED}
    dead.start()
    grid.check_final_state()


def test_acceptances_are_timely_beside_a_dead_and_a_slow_follower(sync_seconds, gap_seconds):
    _, _, shifts = request_shifts(sync_seconds, gap_seconds)

    assert sum(shift.answer_seconds < 0.2 for shift in shifts) >= 36
