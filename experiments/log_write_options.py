"""Ways to make a log frame durable and its loss noticeable; see journal/one-durable-write.md.

`python -m experiments.log_write_options` times each on the disk of the working directory, and
counts the power losses after which a parallel marker cannot tell a torn frame from a corrupt one.
It runs on the commit that added it.
"""

import argparse
import itertools
import mmap
import multiprocessing
import os
import select
import tempfile
import time
from collections import Counter, deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cerise.raft.storage.write_queue import WriteQueue, collect_completions, submit_request

BLOCK = 4096
FILE_BYTES = 16 << 20
SLOT_COUNT = 32
OPTIONS = ("frame only", "marker after", "marker in parallel", "written twice", "parity block")
LAGGING_MARKER_SECONDS = 0.02


class ParallelMarker(NamedTuple):
    """Written together with frame `submitted_count - 1`, into a block of its own."""

    durable_count: int
    submitted_count: int


def classify_log(frame_count: int, markers: list[ParallelMarker]) -> str:
    """Judge a log whose first `frame_count` frames are valid. Only peers can settle `uncertain`."""
    if any(frame_count < marker.durable_count for marker in markers):
        return "corrupt"
    if any(frame_count < marker.submitted_count for marker in markers):
        return "uncertain"
    return "intact"


def count_crash_verdicts(in_flight_count: int) -> Counter[str]:
    """Classify every subset of the writes in flight. No block is corrupt in any of them."""
    verdicts: Counter[str] = Counter()
    for outcome in itertools.product([False, True], repeat=2 * in_flight_count):
        has_frames, has_markers = outcome[:in_flight_count], outcome[in_flight_count:]
        markers = [ParallelMarker(0, index + 1) for index in np.flatnonzero(has_markers)]
        verdicts[classify_log((*has_frames, False).index(False), markers)] += 1
    return verdicts


class Writer:
    """Request `slot` writes a frame, and request `SLOT_COUNT + slot` its marker."""

    def __init__(self, option: str, frame_bytes: int, descriptors: list[int]) -> None:
        self.option, self.descriptors, self.queue = option, descriptors, WriteQueue()
        size = frame_bytes + -frame_bytes % BLOCK
        self.size = {"written twice": 2 * size, "parity block": size + BLOCK}.get(option, size)
        self.buffer = np.frombuffer(mmap.mmap(-1, self.size), np.uint8)
        self.buffer[:] = 1
        self.pending: deque[list[float]] = deque()
        self.count, self.marker_time = 0, 0.0

    def start_request(self, index: int, file_index: int, offset: int, size: int) -> None:
        request = self.queue.requests[index]
        request.descriptor, request.offset = self.descriptors[file_index], offset
        request.address, request.size = self.buffer.ctypes.data, size
        submit_request(self.queue.state, index)

    def start_marker(self, slot: int) -> None:
        self.start_request(SLOT_COUNT + slot, 1, slot * BLOCK, BLOCK)

    def start_frame(self, arrival_times: list[float]) -> None:
        slot = self.count % SLOT_COUNT
        self.start_request(slot, 0, self.count % (FILE_BYTES // self.size) * self.size, self.size)
        self.is_marker_due = self.option == "marker after"
        if self.option == "marker in parallel":
            self.start_marker(slot)
        self.pending.append(arrival_times)
        self.count += 1

    def reap_frames(self) -> Iterator[float]:
        """Yield the latency of each entry that may be acknowledged."""
        collect_completions(self.queue.state)
        requests = self.queue.requests
        while self.pending:
            slot = (self.count - len(self.pending)) % SLOT_COUNT
            has_own_marker = self.option.startswith("marker")
            if requests[slot].is_in_flight or (
                has_own_marker and requests[SLOT_COUNT + slot].is_in_flight
            ):
                return
            now = time.monotonic()
            if self.is_marker_due:
                self.is_marker_due = False
                self.start_marker(slot)
                return
            is_lagging = self.option in OPTIONS[3:] and not requests[SLOT_COUNT].is_in_flight
            if is_lagging and now > self.marker_time + LAGGING_MARKER_SECONDS:
                self.marker_time = now
                self.start_marker(0)
            yield from (now - arrival_time for arrival_time in self.pending.popleft())


def measure_writer(option: str, frame_bytes: int, seconds: float, start_time: float) -> list[float]:
    """Submit an entry each millisecond. Entries that find no free request share the next frame."""
    with tempfile.TemporaryFile(dir=".") as log, tempfile.TemporaryFile(dir=".") as markers:
        descriptors = []
        for file, size in ((log, FILE_BYTES), (markers, SLOT_COUNT * BLOCK)):
            os.write(file.fileno(), bytes(size))
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            flags = os.O_WRONLY | os.O_DSYNC | os.O_DIRECT
            descriptors.append(os.open(f"/proc/self/fd/{file.fileno()}", flags))
        writer = Writer(option, frame_bytes, descriptors)
        writer.start_frame([])
        max_count = 1 if option == "marker after" else SLOT_COUNT
        next_time, waiting, latencies = start_time + os.getpid() % 18 / 18_000, [], []
        while (now := time.monotonic()) < start_time + seconds:
            select.select(writer.queue.descriptors, [], [], max(next_time - now, 0))
            latencies += writer.reap_frames()
            if (now := time.monotonic()) >= next_time:
                waiting.append(now)
                next_time = max(next_time + 0.001, now)
            if waiting and len(writer.pending) < max_count:
                writer.start_frame(waiting)
                waiting = []
        writer.queue.close()
        for descriptor in descriptors:
            os.close(descriptor)
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writers", type=int, default=3)
    parser.add_argument("--frame-bytes", type=int, nargs="+", default=[2000, 30_000])
    parser.add_argument("--duration", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    print("parallel marker, 3 frames in flight:", dict(count_crash_verdicts(3)))
    with multiprocessing.Pool(arguments.writers) as pool:
        pool.starmap(measure_writer, [(OPTIONS[0], 1, 0, 0)] * arguments.writers, 1)
        for frame_bytes in arguments.frame_bytes:
            cells: dict[str, list[str]] = {option: [] for option in OPTIONS}
            for option in OPTIONS * arguments.repeats:
                task = option, frame_bytes, arguments.duration, time.monotonic() + 1
                latencies = np.concatenate(
                    pool.starmap(measure_writer, [task] * arguments.writers, 1)
                )
                cells[option].append(
                    "{:.2f}/{:.2f}".format(*np.percentile(latencies, [50, 99]) * 1e3)
                )
            for option, texts in cells.items():
                print(f"{frame_bytes} B, {option}: p50/p99 ms", *texts)


if __name__ == "__main__":
    main()
