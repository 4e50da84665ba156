"""Replicas that each lack a file of their snapshot repair each other."""

from unittest.mock import patch

import pytest

from cerise.protocol.codes import Kind
from cerise.reservations.store import shift_store, table_pool
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from cerise.reservations.store.maintenance import Maintenance
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH, SOUTH, shrink_store


@pytest.fixture(autouse=True)
def configure_store():
    """A merge would put several shifts into one page, and an entry would carry a cold row."""
    with (
        patch.object(Maintenance, "run_once", return_value=[]),
        patch.object(shift_store, "WARM_PERIOD_MS", 10_000),
    ):
        yield


def save_snapshots(grid, nodes):
    for node in nodes:
        if node.application.applied_index > 0:
            node.application._snapshotter.start_snapshot(node.application.applied_index, 0)
    grid.simulation.run_for(0.3)


def create_sealed_shifts(grid):
    """Return three shifts, of which each has its own file on each replica."""
    shifts = []
    for _ in range(3):
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(0.2)
        save_snapshots(grid, grid.groups[NORTH].nodes)
    return shifts


def crash_with_corrupt_pages(grid, file_indexes):
    """Each replica has a snapshot at another index, and its replay needs a corrupt page."""
    shifts, nodes = create_sealed_shifts(grid), grid.groups[NORTH].nodes
    for node in grid.generator.sample(nodes, 3):
        for _ in range(12):
            grid.request_shift(NORTH, SOUTH, 1)
            grid.simulation.run_for(0.02)
        save_snapshots(grid, [node])
    for shift in grid.generator.sample(shifts, 3):
        grid.submit(shift, Kind.CANCEL)
        grid.simulation.run_for(0.1)
    for index, node in zip(file_indexes, nodes, strict=True):
        file = node.application.machine.store.file_set.list_files("accepted")[index]
        node.application.host.files.flip_bit(file.name, PAGE_SIZE)
        node.is_corrupted = True
        node.crash(is_power_loss=True)


def check_recovery(grid):
    nodes = grid.groups[NORTH].nodes
    grid.simulation.run_until(grid.groups[NORTH].get_leader)
    for _ in range(3):
        save_snapshots(grid, nodes)
        grid.simulation.run_for(1)
    grid.check_final_state()
    for node in nodes:
        names = {file.name for file in node.raft.snapshot_store.read_metadata().files}
        assert names <= set(node.files)
        assert not any(name.endswith(".damaged") for name in node.files)


@pytest.mark.parametrize("seed", range(8))
def test_replicas_with_different_snapshots_repair_each_other_despite_restarts(seed):
    grid = SimulatedGrid(seed, snapshot_interval_seconds=1000)
    nodes = grid.groups[NORTH].nodes
    crash_with_corrupt_pages(grid, (0, 1, 1 + seed % 2))
    for node in nodes:
        node.start()
    grid.simulation.run_until(lambda: all(node.failure for node in nodes))

    # The replay up to another replica's snapshot fills several tables.
    with patch.object(table_pool, "MIN_TABLE_CAPACITY", 8):
        for _ in range(seed % 8):
            grid.simulation.run_for(grid.generator.uniform(0, 0.4))
            grid.generator.choice(nodes).restart()
        check_recovery(grid)


def test_replicas_without_an_intact_copy_keep_running_and_serve_nothing():
    grid = SimulatedGrid(0, snapshot_interval_seconds=1000)
    nodes = grid.groups[NORTH].nodes
    crash_with_corrupt_pages(grid, (0, 0, 0))
    file_counts = [len(node.files) for node in nodes]
    for node in nodes:
        node.start()
    grid.simulation.run_until(lambda: all(node.failure for node in nodes))
    replicas = [node.application for node in nodes]

    grid.simulation.run_for(10)

    assert grid.groups[NORTH].get_leader() is None
    assert [node.application for node in nodes] == replicas
    for node, file_count in zip(nodes, file_counts, strict=True):
        assert len(node.files) == file_count


@shrink_store()
def test_replicas_resume_without_outbox_files_that_the_log_acknowledges():
    grid = SimulatedGrid(0, snapshot_interval_seconds=1000)
    nodes, network = grid.groups[NORTH].nodes, grid.simulation.network
    shifts = create_sealed_shifts(grid)
    other_names = [node.name for node in grid.simulation.nodes if node not in nodes]
    network.partition([node.name for node in nodes], other_names)
    for shift in shifts:
        grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.2)
    save_snapshots(grid, nodes)
    network.heal()
    grid.simulation.run_for(2)

    for node in nodes:
        node.crash()
        del node.files[next(name for name in node.files if name.startswith("outbox"))]
    for node in nodes:
        node.start()

    check_recovery(grid)
