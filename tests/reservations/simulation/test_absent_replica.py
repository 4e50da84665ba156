"""A replica that lacks compacted entries keeps its history, and downloads only the later files."""

from unittest.mock import patch

import pytest

from cerise.protocol.codes import Kind
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.reservations.records import join_rows
from cerise.reservations.store import compaction
from cerise.reservations.table.scanning import Selection
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import generate_requests
from tests.reservations.simulation.test_repair import run_load
from tests.reservations.support import NORTH, shrink_store


def find_follower(grid):
    return next(node for node in grid.groups[NORTH].nodes if not node.raft.is_leader)


def start_and_record_downloads(grid, node):
    """Return the names of the files that `node` downloads to install a snapshot."""
    write_chunks = SnapshotStore.write_downloaded_chunks
    with patch.object(
        SnapshotStore, "write_downloaded_chunks", autospec=True, side_effect=write_chunks
    ) as write:
        node.start()
        grid.simulation.run_until(lambda: node.raft.get_status().installed_snapshot_count)
    return {call.args[1].name for call in write.call_args_list}


def read_rows(node):
    """Return all shifts, and the open ones, which are read from other files."""
    store = node.application.machine.store
    views = (store.create_view(Selection()), store.create_open_view(Selection()))
    tables = [join_rows(list(view.iterate_pages())) for view in views]
    for rows in tables:
        # They name a waiting request, and their changes make no newer copy.
        rows[["kind", "tag", "gateway_index"]] = 0
    return [rows.tobytes() for rows in tables]


def check_equal_rows(grid):
    group = grid.groups[NORTH]
    grid.simulation.run_until(group.is_converged)
    # The open view may include a shift until the table that has settled it is sealed.
    grid.simulation.run_for(1)
    grid.simulation.run_until(group.is_converged)
    first, *others = map(read_rows, group.nodes)
    assert others == [first] * len(others)


def count_stored_rows(node, names):
    files = node.application.machine.store.file_set.rows.files
    return sum(file.info.record_count for file in files if file.name in names)


@pytest.mark.parametrize("is_restored", [False, True], ids=["stopped", "old disk"])
@shrink_store()
@patch.dict(compaction.MERGE_LIMITS, dict.fromkeys(("accepted", "refused", "overlay"), (2, 16)))
def test_download_does_not_grow_with_the_history(is_restored):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    run_load(grid, 300)
    node = find_follower(grid)
    disk = node.copy_disk()
    if not is_restored:
        node.crash()
    run_load(grid, 30)
    grid.simulation.run_for(1)
    if is_restored:
        node.restore_old_disk(disk)

    names = start_and_record_downloads(grid, node)

    assert 0 < count_stored_rows(node, names) < 80
    assert count_stored_rows(node, node.files) > 220
    check_equal_rows(grid)
    grid.check_final_state()


@pytest.mark.parametrize("seed", range(3))
def test_replicas_have_equal_rows_after_absences_in_turn(seed):
    with shrink_store(max_carried_row_count=(0, 2, 100)[seed % 3]):
        grid = SimulatedGrid(seed, limit_kw=1000, snapshot_interval_seconds=0.4)
        grid.acknowledges_revocations = False
        simulation, group = grid.simulation, grid.groups[NORTH]
        for node in grid.generator.sample(group.nodes, 3):
            generate_requests(grid, simulation.now + 1.2, is_flexible=False)
            simulation.run_for(grid.generator.uniform(0.2, 0.8))
            node.crash()
            grid.acknowledges_revocations = grid.generator.random() < 0.3
            simulation.run_for(1.5)
            start_and_record_downloads(grid, node)
            simulation.run_until(group.is_healthy)
            check_equal_rows(grid)
        grid.acknowledges_revocations = True
        grid.check_final_state()


@shrink_store()
def test_replica_that_lacks_a_file_downloads_the_whole_snapshot():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    run_load(grid, 60)
    node = find_follower(grid)
    node.crash()
    old_names = {name for name in node.files if name.endswith(".shifts")}
    del node.files[min(old_names)]
    grid.submit(next(iter(grid.history.shifts.values())), Kind.CANCEL)
    grid.simulation.run_for(2)
    node.is_corrupted = True

    start_and_record_downloads(grid, node)

    stored_names = {file.name for file in node.application.machine.store.file_set.files}
    assert stored_names and not stored_names & old_names
    check_equal_rows(grid)
