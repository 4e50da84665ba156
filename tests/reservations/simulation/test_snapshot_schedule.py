"""Replicas take their snapshots at different times, and create their next tables in advance."""

from collections import defaultdict
from itertools import chain

import numpy as np
import pytest

from cerise.reservations.state import streams
from cerise.reservations.state.snapshotter import Snapshotter
from cerise.reservations.store import table_pool
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid

NORTH, SOUTH = 0, 2


@pytest.fixture
def snapshots_by_replica(monkeypatch):
    """Record the log index and the log time of each of north's snapshots."""
    records, start_snapshot = defaultdict(list), Snapshotter.start_snapshot

    def record_snapshot(snapshotter, log_index, operation_count):
        if snapshotter._machine.region == NORTH:
            time_ms = snapshotter._machine.get_register("log_time_ms")
            records[snapshotter].append((log_index, time_ms))
        start_snapshot(snapshotter, log_index, operation_count)

    monkeypatch.setattr(Snapshotter, "start_snapshot", record_snapshot)
    return records


def request_shifts(grid, count, interval_seconds):
    for _ in range(count):
        grid.request_shift(NORTH, SOUTH, 1)
        grid.simulation.run_for(interval_seconds)


def test_timed_snapshots_take_turns_and_keep_their_interval(snapshots_by_replica):
    grid = SimulatedGrid(0, snapshot_interval_seconds=1.2)
    request_shifts(grid, 30, 0.05)
    snapshots_by_replica.clear()

    request_shifts(grid, 80, 0.05)

    times_ms = [[time for _, time in each] for each in snapshots_by_replica.values()]
    assert len(times_ms) == 3
    for replica_times_ms in times_ms:
        assert np.diff(replica_times_ms) == pytest.approx(1200, abs=100)
    assert np.diff(sorted(chain(*times_ms))) == pytest.approx(400, abs=100)


def test_replicas_fill_their_tables_at_different_entries(snapshots_by_replica, monkeypatch):
    monkeypatch.setattr(table_pool, "MIN_TABLE_CAPACITY", 64)
    grid = SimulatedGrid(0, snapshot_interval_seconds=1000)

    request_shifts(grid, 64, 0.02)

    assert len({each[0][0] for each in snapshots_by_replica.values()}) == 3


@pytest.mark.parametrize(("operation_count", "uses_spare"), [(1, True), (2**18, False)])
def test_snapshot_takes_the_spare_table_if_the_next_entry_fits(operation_count, uses_spare):
    north = ScriptedGrid().regions[NORTH]
    north.take_snapshot()
    store = north.machine.store
    spare_rows = store.pool.spare_table.rows

    north.machine.freeze_table(operation_count)

    assert (store.table.rows is spare_rows) == uses_spare
    assert store.free_row_count >= operation_count


def test_spare_table_does_not_wait_for_the_seal_and_grows_after_a_full_table(monkeypatch):
    monkeypatch.setattr(table_pool, "MIN_TABLE_CAPACITY", 1024)
    grid = ScriptedGrid()
    north, run_job = grid.regions[NORTH], grid.regions[NORTH].run_job
    north.run_job = lambda queue, *arguments: queue == "tables" and run_job(queue, *arguments)
    store = north.machine.store

    while store.frozen_table_count == 0:
        north.commit([grid.create_request(SOUTH, 0xFFFFFF) for _ in range(10)])

    assert len(store.table.rows) == 1024
    assert len(store.pool.spare_table.rows) > 4 * 1024


def test_full_outbox_moves_to_a_file_instead_of_growing(monkeypatch):
    monkeypatch.setattr(streams, "MIN_OUTBOX_CAPACITY", 256)
    monkeypatch.setattr(streams, "MAX_RING_BACKLOG_COUNT", 64)
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    requests = [grid.create_request(SOUTH, 1) for _ in range(1000)]

    for request in requests:
        north.submit(request)

    assert north.machine.streams.outboxes.messages.shape[1] == 256
    assert any(name.startswith("outbox") for name in north.files.contents)
    grid.exchange_messages()
    assert north.machine.get_register("accepted_count") == len(requests)


def test_snapshot_for_a_full_outbox_leaves_rows_for_the_next_entry(monkeypatch):
    monkeypatch.setattr(streams, "MIN_OUTBOX_CAPACITY", 256)
    monkeypatch.setattr(streams, "MAX_RING_BACKLOG_COUNT", 0)
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    north.submit(grid.create_request(SOUTH, 1))
    monkeypatch.setattr(table_pool, "MIN_TABLE_CAPACITY", 8)

    north.commit([grid.create_request(SOUTH, 1) for _ in range(100)])

    assert north.snapshot is not None
    assert north.machine.get_register("open_count") == 101
