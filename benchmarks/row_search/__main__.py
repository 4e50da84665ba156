"""Measure the search for one old shift in the busiest region's store.

Usage: python -m benchmarks.row_search --hours 48 --rate 1300

TMPDIR must be on a disk, with 35 bytes free for each shift. The searches go through a leader's
interface. `loop` has every page in the page cache and no limit on the event loop's reads. The other
phases have a new reader, no page in the page cache at their start, and a real leader's budget.
`evicted` also evicts all files ten times a second, as if the page cache held almost none of them.
"""

import argparse
import json
import os
import select
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks.row_search.generation import FULL_RATE, HOUR_MS, History, write_history
from cerise.bench.shifts.eviction import evict_files
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records, copy_prefixes
from cerise.reservations.leader.cold.layout import MAX_ENTRY_ROW_COUNT
from cerise.reservations.leader.cold.messages import (
    can_take_messages,
    defer_messages,
    resume_messages,
)
from cerise.reservations.leader.cold.reader import RowReader
from cerise.reservations.leader.cold.reads import begin_entry, end_entry
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.node.server import READ_BUDGET
from cerise.reservations.records import MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.shift_store import ShiftStore

ENTRY_SECONDS = 0.001
# With 1,000 entries a second, that is the busiest leader's rate.
ROWS_PER_ENTRY = 5
ROWS_PER_PHASE = 25_000


def read_disk_bytes() -> int:
    return int(Path("/proc/self/io").read_text().partition("read_bytes:")[2].split()[0])


def measure_phase(machine: StateMachine, expected: Records, read_budget: int) -> dict[str, float]:
    """Pass a release of each of `expected` through entries, and check the rows that they carry."""
    host = SimpleNamespace(
        get_monotonic_seconds=time.monotonic, get_read_budget=lambda: read_budget
    )
    reader, raft = RowReader(host), SimpleNamespace(request_proposal=lambda: None)
    cold, descriptor = ColdRows(machine, raft, host, reader, print, 0.1), reader.start_threads()
    arrays, state, sequences = cold.arrays, machine.arrays, np.empty(MAX_ENTRY_ROW_COUNT, np.int64)
    messages = copy_prefixes(expected, MESSAGE_DTYPE)
    messages["kind"] = Kind.RELEASE
    waits_seconds, parts, sent_count, row_count = np.zeros(len(messages)), [], 0, 0
    start_seconds, start_bytes = time.monotonic(), read_disk_bytes()
    start_cpu_seconds, start_loop_seconds = time.process_time(), time.thread_time()
    while row_count < len(messages):
        begin_entry(arrays, now := time.monotonic(), MAX_ENTRY_ROW_COUNT)
        waits_seconds[sequences[: resume_messages(arrays, state, 0, sequences)]] += now
        is_due = now >= start_seconds + sent_count / ROWS_PER_ENTRY * ENTRY_SECONDS
        if is_due and can_take_messages(arrays, 0):
            chunk = messages[sent_count : sent_count + ROWS_PER_ENTRY]
            count = defer_messages(arrays, state, 0, sent_count, chunk, sequences)
            waits_seconds[sequences[:count]] -= now
            sent_count += len(chunk)
        parts.append(arrays.attached_rows[: end_entry(arrays)[1]].tobytes())
        row_count += len(parts[-1]) // ROW_DTYPE.itemsize
        if select.select([descriptor], [], [], ENTRY_SECONDS / 2)[0]:
            os.eventfd_read(descriptor)
    thread_seconds = (
        time.process_time() - start_cpu_seconds - (time.thread_time() - start_loop_seconds)
    )
    reader.stop_threads()
    cold.close()
    rows = np.frombuffer(b"".join(parts), ROW_DTYPE)
    if sorted(rows.view(f"V{rows.itemsize}").tolist()) != sorted(
        expected.view(f"V{rows.itemsize}").tolist()
    ):
        raise RuntimeError("the entries carry other rows than the files have")
    return {
        "loop_share": round(reader.header["loop_row_count"] / len(rows), 3),
        "loop_search_us": round(reader.header["loop_ns"] / len(rows) / 1000, 1),
        "other_threads_cpu_us": round(1e6 * thread_seconds / len(rows), 1),
        "disk_pages": round((read_disk_bytes() - start_bytes) / 4096 / len(rows), 2),
        "wait_p50_ms": round(1000 * np.median(waits_seconds), 2),
        "wait_p99_ms": round(1000 * np.quantile(waits_seconds, 0.99), 2),
    }


def measure_store(history: History, directory: Path) -> None:
    machine = StateMachine(1)
    file_set = write_history(history, directory, len(os.sched_getaffinity(0)))
    machine.store = ShiftStore(np.empty(0, ROW_DTYPE), file_set)
    machine.registers["timestamp"] = file_set.sealed_timestamp + 1
    machine.refresh_arrays()
    paths = [path for path in directory.rglob("*") if path.is_file()]
    filters = [file.bloom_filter for file in file_set.files if file.bloom_filter is not None]
    sizes = Counter()
    for path in paths:
        sizes["index_mb" if path.parent != directory else "mb"] += path.stat().st_size / 1e6
    sizes["filter_mb"] = sum(words.nbytes for words in filters) / 1e6
    counts = Counter(file.info.category for file in file_set.files)
    print("store", json.dumps({**counts, **{name: round(size) for name, size in sizes.items()}}))
    numbers = history.draw_standing_numbers(4 * ROWS_PER_PHASE).reshape(4, -1)
    samples = [history.create_rows(part) for part in numbers]
    measure_phase(machine, samples[0], 10**9)
    print("loop", json.dumps(measure_phase(machine, samples[1], 10**9)))
    evict_files(paths)
    print("cold", json.dumps(measure_phase(machine, samples[2], READ_BUDGET)))
    stop_event = threading.Event()

    def evict_repeatedly() -> None:
        while not stop_event.wait(0.1):
            evict_files(paths)

    (thread := threading.Thread(target=evict_repeatedly)).start()
    try:
        print("evicted", json.dumps(measure_phase(machine, samples[3], READ_BUDGET)))
    finally:
        stop_event.set()
        thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=float, default=48)
    parser.add_argument("--rate", type=int, default=FULL_RATE // 10, help="new shifts a second")
    arguments = parser.parse_args()
    history = History(int(arguments.hours * HOUR_MS) // 5000 * 5000, arguments.rate)
    with tempfile.TemporaryDirectory() as directory:
        measure_store(history, Path(directory))


if __name__ == "__main__":
    main()
