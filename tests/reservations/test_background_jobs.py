"""The jobs after a snapshot leave the GIL to the event loop as much as they can."""

import numpy as np

from cerise.protocol.codes import NO_DIRECTION
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.kernels.totals import TOTAL_DTYPE
from cerise.reservations.store.sealed_file import FileWriter
from cerise.reservations.store.totals import TotalsView, encode_totals, merge_totals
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
