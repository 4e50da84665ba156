"""State that kernels share is freed with its owner."""

import gc

from cerise.native.stages import StageTable
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH, SOUTH


def count_stage_tables():
    gc.collect()
    return sum(type(each) is StageTable for each in gc.get_objects())


def run_grid():
    grid = SimulatedGrid(0)
    grid.request_shift(NORTH, SOUTH, 100)
    grid.simulation.run_for(0.5)


def test_finished_replicas_and_leaders_are_freed():
    run_grid()
    count = count_stage_tables()

    run_grid()

    assert count_stage_tables() == count
