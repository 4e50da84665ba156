"""Times a log's writes while five processes each store a model, with several write strategies."""

import ctypes
import mmap
import multiprocessing
import os
import shutil
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from cerise.files import sync_directory, write_file_atomically, write_in_steps

CHUNK = os.urandom(1 << 20)
STRATEGIES = ("none", "parallel", "serial", "sync 256", "range 256", "range 128", "range 1024")
libc, lock = ctypes.CDLL(None), threading.Lock()


def write_chunk(strategy, path):
    name, _, step_kib = strategy.partition(" ")
    if name == "none":
        return time.sleep(0.05)
    if name == "parallel":
        return write_file_atomically(path, CHUNK)
    if name == "serial":
        with lock:
            return write_file_atomically(path, CHUNK)
    step = ctypes.c_long(int(step_kib) << 10)
    with path.open("wb", buffering=0) as file:
        if name == "sync":
            with lock:
                write_in_steps(file, [CHUNK], step.value)
        else:
            file.write(CHUNK)
            with lock:
                for start in range(0, len(CHUNK), step.value):
                    libc.sync_file_range(file.fileno(), ctypes.c_long(start), step, 7)
            os.fsync(file.fileno())
    return sync_directory(path.parent)


def store_model(strategy, directory):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: write_chunk(strategy, directory / str(index)), range(31)))


def measure_strategy(strategy, pool, descriptor, root):
    """Return the duration, and the latency of a write that is due every millisecond."""
    arguments = [(strategy, Path(tempfile.mkdtemp(dir=root))) for _ in range(5)]
    block, latencies, start = mmap.mmap(-1, 4096), [], time.monotonic()
    result, due = pool.starmap_async(store_model, arguments), start
    while not result.ready():
        time.sleep(max(0, due - time.monotonic()))
        submitted = max(due, time.monotonic())
        os.pwrite(descriptor, block, 0)
        while due <= submitted:
            latencies.append(time.monotonic() - due)
            due += 0.001
    duration = time.monotonic() - start
    result.get()
    for _, directory in arguments:
        shutil.rmtree(directory)
    time.sleep(0.3)
    return duration, latencies


if __name__ == "__main__":
    results = defaultdict(list)
    with tempfile.TemporaryDirectory() as root, multiprocessing.Pool(5) as pool:
        descriptor = os.open(f"{root}/log", os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        for strategy in STRATEGIES * 5:
            results[strategy].append(measure_strategy(strategy, pool, descriptor, root))
    print("strategy: duration; p50, p95 and maximum of the writes; writes over 3 ms (medians, ms)")
    for strategy, trials in results.items():
        rows = [
            (duration, *np.percentile(times, (50, 95, 100)), sum(t > 0.003 for t in times) / 1000)
            for duration, times in trials
        ]
        print(f"{strategy}:", *np.round(1000 * np.median(rows, axis=0), 1))
