"""Runs the rated load without rounds, beside one of a round's kinds of work in each period.

Usage: python experiments/round_substitutes.py REPEATS [OPTIONS of `cerise bench shifts`].
Five niced workers on the last five cores compute in registers, copy memory, map new memory, send
over loopback TCP, or store 31 MB each in synced chunks. See journal/round-interference.md.
"""

import contextlib
import mmap
import multiprocessing
import os
import random
import socket
import sys
import tempfile
import time

import numpy as np

from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.shifts import run
from cerise.cli import bench_shifts
from cerise.cli.main import main
from cerise.runtime.steal import read_steal_seconds

VARIANTS = ("none", "compute", "copy", "map", "send", "store")
PERIOD_SECONDS, WARM_UP_SECONDS, WORKER_COUNT = 2.0, 6.0, 5
MIB = 1 << 20
periods, steal_seconds = [], []


def run_worker(cores):
    os.sched_setaffinity(0, cores)
    os.nice(10)
    source, target = np.ones(32 * MIB, np.uint8), np.ones(32 * MIB, np.uint8)
    listener = socket.create_server(("127.0.0.1", 0))
    sender, receiver = socket.create_connection(listener.getsockname()), listener.accept()[0]
    for variant, start in periods:
        run._sleep_until(start)
        if variant == "store":
            with tempfile.TemporaryFile(buffering=0) as file:
                for _ in range(31):
                    file.write(source[:MIB])
                    os.fsync(file.fileno())
        while variant in VARIANTS[1:-1] and time.monotonic() < start + PERIOD_SECONDS - 0.05:
            if variant == "compute":
                sum(range(100_000))
            elif variant == "copy":
                target[:] = source
            elif variant == "map":
                with mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE) as memory:
                    memory.write(source[: 8 * MIB])
            else:
                receiver.recv_into(target, sender.send(source[: MIB // 16]), socket.MSG_WAITALL)


def measure_load(shift_run, observations, directory, original=run.ShiftRun._measure_load):
    order = [each for _ in range(repeat_count) for each in random.sample(VARIANTS, len(VARIANTS))]
    first_time = observations.start + WARM_UP_SECONDS
    periods.extend((each, first_time + i * PERIOD_SECONDS) for i, each in enumerate(order))
    for _ in range(WORKER_COUNT):
        multiprocessing.Process(target=run_worker, args=(training_cores,)).start()
    steal_seconds.append(read_steal_seconds())
    original(shift_run, observations, directory)
    steal_seconds.append(read_steal_seconds())


def print_periods(history):
    outcomes = Outcomes(history, 0.2)
    print("variant: p50 and p99 of all its periods | p99 of each, in ms")
    for variant in VARIANTS:
        slices = [
            outcomes.select_period(start, start + PERIOD_SECONDS - 0.1)
            for each, start in periods
            if each == variant
        ]
        latencies = [1000 * outcomes.latency[each][outcomes.is_accepted[each]] for each in slices]
        pooled = np.percentile(np.concatenate(latencies), (50, 99)).round(1)
        with contextlib.suppress(IndexError):
            print(variant, *pooled, "|", *(f"{np.percentile(each, 99):.0f}" for each in latencies))
    steal = np.diff(steal_seconds)[0] / duration
    print(f"steal {steal:.2f}, late {outcomes.is_late.sum()}", str(find_violations(history))[:200])
    sys.exit(0)


if __name__ == "__main__":
    repeat_count, training_cores = int(sys.argv[1]), sorted(os.sched_getaffinity(0))[-WORKER_COUNT:]
    run.ShiftRun._measure_load, bench_shifts.build_report = measure_load, print_periods
    duration = WARM_UP_SECONDS + PERIOD_SECONDS * len(VARIANTS) * repeat_count
    sys.argv[1:2] = ["bench", "shifts", "--duration", str(duration)]
    main()
