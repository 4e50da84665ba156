"""Which stalls of the machine coincide with the slowest acceptances (journal/engine-loop.md).

Beside `cerise bench shifts`, one process times a small durable write every 2 ms, and another reads
the steal time. A cause explains the tail if it overlaps most slow acceptances and few others.

Usage: python experiments/tail_causes.py [OPTIONS OF `cerise bench shifts`]
"""

import json
import mmap
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet

_MIN_STALL_SECONDS = 0.004
# An acceptance is slow if it takes this much longer than the median.
_SLOW_MARGIN_SECONDS = 0.008
_STEAL_COLUMN = 8
_REPORT_KEYS = ("accepted_p50_ms", "accepted_p99_ms", "generator_lag_p99_ms", "steal_cores")


def _watch_disk(directory: Path, stalls: multiprocessing.Queue) -> None:
    descriptor = os.open(directory / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC | os.O_DIRECT)
    block = mmap.mmap(-1, 4096)
    while True:
        time.sleep(0.002)
        start_time = time.time()
        os.pwrite(descriptor, block, 0)
        if time.time() - start_time > _MIN_STALL_SECONDS:
            stalls.put(("disk", start_time, time.time()))


def _watch_steal(_directory: Path, stalls: multiprocessing.Queue) -> None:
    """Linux adds the time of a stall when it ends, in ticks of 10 ms."""
    previous_ticks = None
    while True:
        time.sleep(0.005)
        lines = Path("/proc/stat").read_text().splitlines()[1:]
        ticks = np.array([int(x.split()[_STEAL_COLUMN]) for x in lines if x.startswith("cpu")])
        if previous_ticks is not None and (seconds := (ticks - previous_ticks).max() / 100):
            stalls.put(("steal", time.time() - seconds - 0.005, time.time()))
        previous_ticks = ticks


def _read_acceptances(path: Path) -> tuple[np.ndarray, np.ndarray]:
    """Return their send and answer times on the wall clock, whose origin the IDs reveal."""
    filters = [("action", "=", "reserve"), ("status", "=", "accepted")]
    table = pyarrow.parquet.read_table(path, filters=filters)
    send_times, answer_times = table["send_time_s"].to_numpy(), table["answer_time_s"].to_numpy()
    id_times = [
        int(each.replace("-", "")[:12], 16) / 1000 for each in table["id"][:999].to_pylist()
    ]
    origin = np.median(id_times - send_times[: len(id_times)])
    return origin + send_times, origin + answer_times


def main() -> None:
    queue = multiprocessing.Queue()
    with tempfile.TemporaryDirectory() as name:
        watchers = [
            multiprocessing.Process(target=target, args=(Path(name), queue), daemon=True)
            for target in (_watch_disk, _watch_steal)
        ]
        for watcher in watchers:
            watcher.start()
        history_path = Path(name, "history.parquet")
        command = [sys.executable, "-m", "cerise", "bench", "shifts", "--format", "json"]
        output = subprocess.check_output([*command, "--history", history_path, *sys.argv[1:]])
        send_times, answer_times = _read_acceptances(history_path)
        stalls = [queue.get() for _ in range(queue.qsize())]
        for watcher in watchers:
            watcher.terminate()
    report, durations = json.loads(output), answer_times - send_times
    is_slow = durations > np.median(durations) + _SLOW_MARGIN_SECONDS
    print(*(f"{key}={report[key]}" for key in _REPORT_KEYS), f"slow={is_slow.mean():.1%}")
    is_explained = np.zeros(len(durations), bool)
    for cause in ("disk", "steal"):
        overlaps, lengths = np.zeros(len(durations), bool), [0.0]
        for _, start, end in (stall for stall in stalls if stall[0] == cause):
            if send_times.min() < end and start < send_times.max():
                overlaps |= (send_times < end) & (answer_times > start)
                lengths.append(end - start)
        is_explained |= overlaps
        print(
            f"{cause}: {len(lengths) - 1} stalls of up to {1000 * max(lengths):.0f} ms overlap "
            f"{overlaps[is_slow].mean():.0%} of the slow, {overlaps[~is_slow].mean():.0%} of others"
        )
    if not is_explained.all():
        p99_ms = 1000 * np.percentile(durations[~is_explained], 99)
        print(f"p99 of the {1 - is_explained.mean():.0%} outside any stall: {p99_ms:.1f} ms")


if __name__ == "__main__":
    main()
