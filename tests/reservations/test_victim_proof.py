"""A proven victim is one of a naive model, and the bounds behind it cover every stored shift."""

import numpy as np
import pytest

from cerise.protocol.codes import NO_DIRECTION, Status
from cerise.protocol.records import copy_prefixes, join_records
from cerise.reservations.leader.curtailment import select_overlapping_shifts
from cerise.reservations.leader.victim_proof import VictimProof
from cerise.reservations.records import ROW_DTYPE, VICTIM_DTYPE
from cerise.reservations.store import load_bounds
from cerise.reservations.store.load_bounds import compute_bounds, get_bounds
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH
from tests.reservations.test_curtailment_steps import book_shifts

INTERVAL_COUNT = 50


def create_rows(generator):
    rows = np.zeros(generator.integers(5, 300), ROW_DTYPE)
    rows["status"], rows["route"] = Status.ACCEPTED, NO_DIRECTION
    rows["route"][:, 0], rows["id_low"] = 0, np.arange(len(rows))
    for name, values in (
        ("power_kw", [1, 2, 3, 5, 17, 40, 300]),
        ("start_interval", range(4)),
        ("interval_count", [1, 2, 3, 4, 19, 37]),
    ):
        shares = generator.dirichlet([0.3] * len(values))
        rows[name] = generator.choice(values, len(rows), p=shares)
    return rows


def test_proven_victims_are_those_of_a_naive_model():
    proven_count = victim_count = 0
    for seed in range(1500):
        generator = np.random.default_rng(seed)
        rows = create_rows(generator)
        offsets = np.arange(INTERVAL_COUNT) - rows["start_interval"][:, None].astype(int)
        is_used = (offsets >= 0) & (offsets < rows["interval_count"][:, None])
        loads_kw = is_used * rows["power_kw"][:, None].astype(int)
        shares = generator.choice(generator.uniform(0, 1.3, 3), INTERVAL_COUNT)
        limits_kw = (loads_kw.sum(axis=0) * shares).astype(int)
        room_kw, victim_ids = limits_kw.copy(), set()
        for index, load_kw in enumerate(loads_kw):
            if (load_kw <= room_kw).all():
                room_kw -= load_kw
            else:
                victim_ids.add(index)
        shifts = copy_prefixes(rows, VICTIM_DTYPE)
        shifts["weight"], shifts["pair_index"], shifts["rank"] = 1000, -1, rows["id_low"]
        excess_kw = loads_kw.sum(axis=0) - limits_kw
        intervals, proven_ids = np.flatnonzero(excess_kw > 0), set()

        for index, pivot in enumerate(intervals[:4]):
            bounds = compute_bounds(rows, 0)
            proof = VictimProof(bounds, intervals, limits_kw[intervals], index, excess_kw[pivot])
            candidates = select_overlapping_shifts(shifts, [pivot])
            for batch in np.array_split(candidates, generator.integers(1, 5))[::-1]:
                proven_ids.update(proof.remove_shifts(batch)["id_low"].tolist())

        assert proven_ids <= victim_ids, f"{seed=}"
        proven_count += len(proven_ids)
        victim_count += len(victim_ids)
    assert proven_count > victim_count / 3


def test_paired_shifts_and_equal_ranks_are_never_proven():
    rows = np.zeros(6, ROW_DTYPE)
    rows[["status", "power_kw", "interval_count"]] = Status.ACCEPTED, 1, 1
    rows["route"][:, 1:], rows["id_low"] = NO_DIRECTION, np.arange(6)
    shifts = copy_prefixes(rows, VICTIM_DTYPE)
    shifts["weight"], shifts["pair_index"] = 1000, [-1, -1, 0, -1, -1, -1]
    shifts["rank"] = [0, 1, 2, 3, 3, 4]
    proof = VictimProof(compute_bounds(rows, 0), np.array([0]), np.array([1]), 0, 5)

    assert proof.remove_shifts(shifts)["id_low"].tolist() == [1, 5]


def get_covered_kw(region, floor_interval=START_INTERVAL):
    """Return the bound of the line's load, and the row count of the files that it omits."""
    parts, files = get_bounds(region.machine.store.file_set.rows.files, floor_interval)
    bounds = join_records(parts, load_bounds.BOUND_DTYPE)
    total_kw = bounds["total_kw"][bounds["direction"] == CENTRAL_TO_SOUTH].sum()
    return total_kw, sum(file.info.record_count for file in files)


@pytest.fixture
def grid(monkeypatch):
    """Central has saved the bounds of 10 shifts, and then covered 5 more."""
    monkeypatch.setattr(load_bounds, "_MAX_UNSAVED_ROW_COUNT", 10)
    grid = ScriptedGrid()
    _, central, south = grid.regions
    for count in (10, 5):
        book_shifts(grid, central, south, count)
    return grid


def test_restart_reads_only_the_files_that_the_saved_bounds_omit(grid):
    central = grid.regions[1]

    central.restore_snapshot(central.snapshot)

    assert get_covered_kw(central) == (10, 5)
    central.take_snapshot()
    assert get_covered_kw(central) == (15, 0)


def test_damaged_bounds_are_rebuilt(grid):
    central = grid.regions[1]
    path = central.files.index_directory / load_bounds.FILE_NAME
    path.write_bytes(path.read_bytes()[:-1])

    central.restore_snapshot(central.snapshot)

    assert get_covered_kw(central) == (0, 15)
    central.take_snapshot()
    assert get_covered_kw(central) == (15, 0)


def test_earlier_snapshot_ignores_bounds_that_have_dropped_its_shifts(grid):
    _, central, south = grid.regions
    snapshot = central.snapshot
    grid.time_ms += 3_600_000
    book_shifts(grid, central, south, 10, start_interval=START_INTERVAL + 20)
    assert get_covered_kw(central, START_INTERVAL + 12) == (10, 0)

    central.restore_snapshot(snapshot)

    assert get_covered_kw(central) == (0, 15)


def test_merged_file_is_not_counted_again(grid):
    _, central, south = grid.regions

    for _ in range(20):
        grid.time_ms += 10_000
        book_shifts(grid, central, south, 1, start_interval=START_INTERVAL + 9)
        for _ in range(2):
            central.take_snapshot()

    assert len(central.machine.store.file_set.rows.files) < 20
    assert get_covered_kw(central) == (35, 0)
