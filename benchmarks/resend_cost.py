"""Times a region's rebuild from a recent snapshot, with and without watermarks.

It runs the regions' state machines and files in one process, without Raft or a network.
"""

import argparse
import itertools
import json
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.stored_shifts.generation import SHIFTS_PER_SNAPSHOT, create_requests
from cerise.protocol.control import SetLimit
from cerise.reservations.recovery import watermarks
from cerise.reservations.store.directory import DirectoryStorage
from tests.reservations.recovery import force_recovery
from tests.reservations.scripted import ScriptedGrid, ScriptedRegion
from tests.reservations.support import CENTRAL_TO_SOUTH, SOUTH, create_change

# At 15,000 acceptances a second.
STEP_COUNT = 5
STEP_SHIFT_COUNT = SHIFTS_PER_SNAPSHOT // STEP_COUNT


def seal_region(region: ScriptedRegion) -> None:
    """Take a snapshot, and delete the files that it no longer names."""
    previous_names, snapshot = region.snapshot.file_names, region.take_snapshot()
    for name in set(previous_names).difference(snapshot.file_names):
        region.files.delete_file(name)


def deliver_messages(grid: ScriptedGrid) -> None:
    for sender, receiver in itertools.permutations(grid.regions, 2):
        sender.send_to(receiver)


def book_shifts(grid: ScriptedGrid, generator: np.random.Generator) -> None:
    """Book one second's shifts from central to south."""
    source = grid.regions[1]
    grid.time_ms += 1000
    requests = create_requests(generator, grid.time_ms, 1000)[:STEP_SHIFT_COUNT]
    requests["destination"], requests["power_kw"] = SOUTH, 1
    source.commit([requests])
    for _ in range(3):
        deliver_messages(grid)


def measure_rebuild(directory: Path, shift_count: int) -> dict[str, float]:
    grid, generator = ScriptedGrid(), np.random.default_rng(0)
    for region in grid.regions:
        (path := directory / str(region.index)).mkdir()
        region.files = DirectoryStorage(path)
        region.restore_snapshot(region.take_snapshot())
        region.machine.set_gateway_count(0)
    central = grid.regions[1]
    central.commit(changes=[create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=10**9)])
    while central.machine.get_register("accepted_count") < shift_count:
        for _ in range(STEP_COUNT):
            book_shifts(grid, generator)
        for region in grid.regions[1:]:
            seal_region(region)
    snapshot, stored_count = central.snapshot, central.machine.get_register("accepted_count")
    book_shifts(grid, generator)
    expected_kw = central.machine.lines.ledger.cells["booked_kw"].copy()

    start_seconds = time.perf_counter()
    force_recovery(central, snapshot)
    while central.machine.get_register("rebuilding_mask"):
        for region in grid.regions:
            region.run_bulk_work()
        deliver_messages(grid)
    seconds = time.perf_counter() - start_seconds
    if not np.array_equal(central.machine.lines.ledger.cells["booked_kw"], expected_kw):
        raise AssertionError("the rebuilt ledger differs from the lost one")
    message_count = central.machine.streams.get_positions(SOUTH)[2]
    return {"stored": stored_count, "messages": message_count, "seconds": round(seconds, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shift_counts", type=int, nargs="+")
    parser.add_argument("--full", action="store_true", help="send no watermarks")
    arguments = parser.parse_args()
    if arguments.full:
        watermarks.WATERMARK_INTERVAL_MS = 0
    for shift_count in arguments.shift_counts:
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps(measure_rebuild(Path(directory), shift_count)), flush=True)


if __name__ == "__main__":
    main()
