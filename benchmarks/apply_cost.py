"""Replay the busiest region's entries, and report the CPU time of applying them.

Usage:
    python benchmarks/leader_cost.py --rate 800000 --entry-ms 2 --entries-path entries.msgpack
    python benchmarks/apply_cost.py entries.msgpack

Snapshots are real. Their background jobs run on the same thread, and are not timed.
"""

import argparse
import gc
import json
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from cerise.reservations.entry.layout import get_entry_header
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.precompile import load_kernels
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.state.snapshotter import Snapshotter
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.precompile import load_store_kernels

JOB_SECONDS = {"sealing": 0.4, "tables": 0.05, "maintenance": 1.0}
SNAPSHOT_INTERVAL_SECONDS = 10


class ReplayHost:
    """The host and the Raft member of a Snapshotter, in log time."""

    def __init__(self, directory):
        self.files = DirectoryStorage(directory)
        self.now, self.snapshot_index, self._jobs = 0.0, 0, []

    def get_monotonic_seconds(self):
        return self.now

    def run_job(self, queue, job, handle_result):
        self._jobs.append((self.now + JOB_SECONDS[queue], job, handle_result))

    def save_snapshot(self, snapshot):
        self.snapshot_index = snapshot.log_index

    def advance_time(self, now):
        self.now = now
        for due_job in [job for job in self._jobs if job[0] <= now]:
            self._jobs.remove(due_job)
            due_job[2](due_job[1]())


def replay_entries(machine, entries, host, uses_stage):
    """Return the nanoseconds and the record count of each entry."""
    snapshotter, results = Snapshotter(machine, host, host, 0.5), []
    for log_index, (time_ms, payload) in enumerate(entries, 1):
        host.advance_time((time_ms - entries[0][0]) / 1000)
        machine.schedule_check(time_ms + 1)
        data = np.frombuffer(bytearray(payload), np.uint8)
        start_ns = time.thread_time_ns()
        if not (uses_stage and machine.apply_stage(data, log_index, time_ms) == 0):
            batch = decode_batch(payload)
            snapshotter.reserve_room(log_index - 1, batch)
            machine.apply_batch(batch, time_ms)
        results.append((time.thread_time_ns() - start_ns, get_entry_header(data)["record_count"]))
        machine.outputs.response_counts.fill(0)
        machine.outputs.counts.fill(0)
        snapshotter.start_snapshot_if_due(log_index, SNAPSHOT_INTERVAL_SECONDS)
    return np.array(results, np.int64).T


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("entries_path", type=Path)
    parser.add_argument("--without-stage", action="store_true", help="apply through Python")
    arguments = parser.parse_args()
    region, entries = msgspec.msgpack.decode(arguments.entries_path.read_bytes())
    retain_freed_memory()
    load_kernels()
    load_store_kernels()
    gc.freeze()
    machine = StateMachine(region)
    machine.set_gateway_count(2)
    with tempfile.TemporaryDirectory() as directory:
        host = ReplayHost(Path(directory))
        times_ns, counts = replay_entries(machine, entries, host, not arguments.without_stage)
    result = {
        "record_ns": round(times_ns.sum() / counts.sum()),
        "median_entry_us": round(np.median(times_ns) / 1000, 1),
        "longest_entries_ms": (np.sort(times_ns)[::-1][:5] / 1e6).round(1).tolist(),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
