"""The jobs after a snapshot leave the GIL to the event loop as much as they can."""

import errno

import numpy as np
import pytest

from cerise.protocol.codes import INTERVAL_MS, NO_DIRECTION, Status
from cerise.reservations.store.compaction import plan_merges
from cerise.reservations.store.file_set import Catalog, FileSet
from cerise.reservations.store.kernels.totals import TOTAL_DTYPE
from cerise.reservations.store.sealed_file import FileWriter
from cerise.reservations.store.totals import TotalsView, encode_totals, merge_totals
from cerise.reservations.table.scanning import Selection
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import MemoryStorage


def test_maintenance_waits_until_the_snapshot_is_saved(monkeypatch):
    region, queues = ScriptedGrid().regions[0], []

    def run_job(queue, job, handle_result):
        queues.append(queue)
        handle_result(job())

    monkeypatch.setattr(region, "run_job", run_job)
    region._snapshotter.start_snapshot(7, 0)
    region._snapshotter.start_maintenance_if_due()
    assert region.snapshot.log_index == 7
    assert "maintenance" not in queues

    region.snapshot_index = 7
    region._snapshotter.start_maintenance_if_due()
    region._snapshotter.start_maintenance_if_due()
    assert queues.count("maintenance") == 1


def test_files_are_merged_while_saves_are_delayed():
    grid = ScriptedGrid(admission_window_seconds=2)
    north, central, _ = grid.regions
    for log_index in range(1, 41):
        grid.book_shift(north, central, 1)
        grid.time_ms += 5000
        north._snapshotter.start_snapshot(log_index, 0)
        north._snapshotter.start_maintenance_if_due()

    assert north.snapshot_index == 0
    assert len(north.machine.store.file_set.list_files("totals")) < 10


def test_every_full_group_of_a_tier_is_merged():
    writer = FileWriter(MemoryStorage())
    for timestamp in range(1, 15):
        writer.write_file("totals", encode_totals(create_totals([1])), timestamp)
    times = ScriptedGrid().regions[0].machine.get_store_times()

    groups = list(plan_merges(FileSet(writer.files), times))

    assert groups == [writer.files[start : start + 4] for start in (0, 4, 8)]


@pytest.mark.parametrize("lead_count", [30, 480])
def test_files_that_outlive_a_short_retention_are_merged(lead_count):
    grid = ScriptedGrid(admission_window_seconds=2, retention_seconds=60)
    north, central, _ = grid.regions
    for _ in range(60):
        grid.book_shift(north, central, 1, start_interval=grid.time_ms // INTERVAL_MS + lead_count)
        grid.time_ms += 5000
        north.take_snapshot()

    assert len(north.machine.store.file_set.list_files("accepted")) <= 30


def test_no_further_table_is_frozen_while_the_disk_is_full(monkeypatch):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    store, requests = north.machine.store, []

    def fail_write(*_arguments):
        raise OSError(errno.ENOSPC, "no space left on device")

    def run_intervals(log_indexes):
        for log_index in log_indexes:
            requests.append(grid.book_shift(north, central, 1))
            monkeypatch.setattr(north, "get_monotonic_seconds", lambda x=log_index: 10.0 * x)
            north._snapshotter.start_snapshot_if_due(log_index, 5)

    with monkeypatch.context() as patch:
        patch.setattr(north.files, "write_file", fail_write)
        run_intervals(range(1, 10))
    assert store.frozen_table_count == 1

    run_intervals(range(10, 12))
    assert (store.frozen_table_count, north.snapshot.log_index) == (0, 11)
    north.restore_snapshot(north.snapshot)
    assert {north.get_status(request) for request in requests} == {Status.ACCEPTED}


def create_totals(intervals):
    totals = np.zeros(len(intervals), TOTAL_DTYPE)
    totals["interval"], totals["event_count"], totals["route"] = intervals, 1, NO_DIRECTION
    return totals


def test_small_groups_of_totals_are_written_and_merged_together(monkeypatch):
    storage, part_counts = MemoryStorage(), []
    write_file = storage.write_file

    def count_parts(name, parts):
        part_counts.append(len(parts := list(parts)))
        write_file(name, parts)

    monkeypatch.setattr(storage, "write_file", count_parts)
    files = [
        FileWriter(storage).write_file("totals", encode_totals(create_totals(intervals)), 1)
        for intervals in (np.arange(100_000), np.arange(50_000, 150_000))
    ]

    merged = np.sort(merge_totals(files), order="interval")

    assert files[0].info.group_count > 60
    assert max(part_counts) < 8
    assert merged["event_count"].tolist() == [1] * 50_000 + [2] * 50_000 + [1] * 50_000
    by_groups = TotalsView(Selection(), Catalog(files)).read_totals()
    assert np.array_equal(merged, np.sort(by_groups, order="interval"))
