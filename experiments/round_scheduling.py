"""Compares ways to schedule the training processes, one in each round of `bench shifts --rounds`.

Run it as root: `python experiments/round_scheduling.py [--tmpfs] VARIANT,... [BENCH OPTIONS]`.
With --tmpfs, the rounds' files stay off the disk. See journal/round-interference.md.
"""

import contextlib
import ctypes
import itertools
import multiprocessing
import os
import random
import struct
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np

from cerise.bench.checker.statistics import Outcomes
from cerise.bench.shifts import run
from cerise.cli import bench_shifts
from cerise.cli.main import main
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import TRAINING_ROLES
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.schedule import create_schedule

SYS_SCHED_SETATTR = 314
STEP_SECONDS = 0.25
STEP_COUNT = 20
ROLES = ("replica", "gateway", "load_generator", "delay_proxy")
libc = ctypes.CDLL(None)
windows, sync_times, summaries = [], [], {}


def list_thread_ids(pid):
    return [int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()]


def apply_variant(variant, pids, cores):
    """A variant joins with `+`: idle, idleworkers, batch, nice19, slice, and a core count."""
    words = variant.split("+")
    core_count = next((int(word) for word in words if word.isdigit()), len(cores))
    for pid in pids:
        for thread_id in list_thread_ids(pid):
            is_idle = "idle" in words or ("idleworkers" in words and thread_id != pid)
            policy = os.SCHED_IDLE if is_idle else os.SCHED_BATCH * ("batch" in words)
            niceness, slice_ns = 19 if "nice19" in words else 10, 20_000_000 * ("slice" in words)
            attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, 0, slice_ns, 0, 0)
            libc.syscall(SYS_SCHED_SETATTR, thread_id, attributes, 0)
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread_id, cores[-core_count:])


def read_counters(role_by_pid):
    """Return the seconds that each role has run and waited, and the machine's softirq and steal."""
    counters = Counter()
    for pid, role in role_by_pid.items():
        for thread_id in list_thread_ids(pid):
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/task/{thread_id}/schedstat").read_bytes().split()
                counters[role, "run"] += int(fields[0]) / 1e9
                counters[role, "wait"] += int(fields[1]) / 1e9
    fields = Path("/proc/stat").read_text().split(maxsplit=10)
    counters["softirq"], counters["steal"] = int(fields[7]) / 100, int(fields[8]) / 100
    return counters


def probe_syncs(end, connection):
    times = []
    with tempfile.TemporaryFile(buffering=0) as file:
        while (start := time.monotonic()) < end:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            times.append((start, time.monotonic() - start))
            time.sleep(0.005)
    connection.send(times)


def switch_variants(shift_run, observations):
    schedule = create_schedule(shift_run._cluster.alliance)
    role_by_pid = shift_run._role_by_pid
    pids = [pid for pid, role in role_by_pid.items() if role in TRAINING_ROLES]
    cores, offset = sorted(os.sched_getaffinity(0)), observations.unix_offset_seconds
    first_number = schedule.get_round_number(observations.start + offset) + 1
    for number, variant in enumerate(random.sample(variants, len(variants)), first_number):
        start = schedule.get_start_seconds(number) - offset
        if start + STEP_COUNT * STEP_SECONDS > observations.end:
            return
        run._sleep_until(start - 0.05)
        if variant != "default":
            apply_variant(variant, pids, cores)
        samples = []
        for step in range(STEP_COUNT + 1):
            run._sleep_until(start - 0.05 + step * STEP_SECONDS)
            samples.append(read_counters(role_by_pid))
        windows.append((variant, number, start, samples))


def measure_load(shift_run, observations, directory, original=run.ShiftRun._measure_load):
    receiver, sender = multiprocessing.Pipe()
    multiprocessing.Process(target=probe_syncs, args=(observations.end, sender)).start()
    thread = threading.Thread(target=switch_variants, args=(shift_run, observations))
    thread.start()
    original(shift_run, observations, directory)
    thread.join()
    sync_times.extend(receiver.recv())
    report = call_aggregators(shift_run._cluster.path, lambda client: client.list_rounds(50), 60)
    summaries.update({summary.round_number: summary for summary in report.rounds})


def create_cluster_on_tmpfs(path, *arguments, original=run.create_cluster):
    original(path, *arguments)
    cluster = LocalCluster(path)
    for node in cluster.list_nodes(TRAINING_ROLES):
        directory = cluster.get_node_directory(node.name).data_directory
        directory.mkdir(exist_ok=True)
        for name in ("chunks", "rounds"):
            (directory / name).symlink_to(tempfile.mkdtemp(dir=memory_directory))


def print_windows(history):
    outcomes, syncs = Outcomes(history, 0.2), np.array(sync_times)

    def compute_ms(values, percent):
        return round(1000 * np.percentile(values, percent)) if len(values) else -1

    def select_latencies(start, seconds):
        period = outcomes.select_period(start, start + seconds)
        return outcomes.latency[period][outcomes.is_accepted[period]]

    def select_syncs(start, seconds):
        return syncs[(start <= syncs[:, 0]) & (syncs[:, 0] < start + seconds), 1]

    def count_training_seconds(counters):
        return sum(counters[role, "run"] for role in TRAINING_ROLES)

    print("variant p50 p99 sync99 | seal publish | waits | training servers softirq steal")
    for variant, number, start, samples in sorted(windows, key=lambda window: window[:2]):
        total, summary = samples[-1] - samples[0], summaries.get(number)
        is_published = summary is not None and summary.phase == "published"
        latencies = select_latencies(start, 5)
        print(
            *(variant, compute_ms(latencies, 50), compute_ms(latencies, 99)),
            *(compute_ms(select_syncs(start, 5), 99), "|"),
            is_published and summary.sealed_ms - summary.opened_ms,
            *(is_published and summary.finished_ms - summary.sealed_ms, "|"),
            *(round(total[role, "wait"], 1) for role in ROLES),
            *("|", round(count_training_seconds(total), 1)),
            round(total["replica", "run"] + total["gateway", "run"], 1),
            *(round(total[name], 1) for name in ("softirq", "steal")),
        )
    for variant, _, start, samples in {each[0]: each for each in windows}.values():
        if variant in variants[:3]:
            starts = start - 0.05 + STEP_SECONDS * np.arange(STEP_COUNT)
            steps = [after - before for before, after in itertools.pairwise(samples)]
            print(variant, *(compute_ms(select_latencies(t, STEP_SECONDS), 99) for t in starts))
            print(" sync", *(compute_ms(select_syncs(t, STEP_SECONDS), 95) for t in starts))
            print(" cpu", *(round(count_training_seconds(each) / STEP_SECONDS) for each in steps))
            print(" wait", *(round(each["replica", "wait"] / STEP_SECONDS) for each in steps))
    latencies = outcomes.latency[outcomes.is_accepted]
    print("all", compute_ms(latencies, 50), compute_ms(latencies, 99), outcomes.is_late.sum())
    sys.exit(0)


if __name__ == "__main__":
    if "--tmpfs" in sys.argv:
        sys.argv.remove("--tmpfs")
        run.create_cluster = create_cluster_on_tmpfs
    variants = sys.argv[1].split(",")
    run.ShiftRun._measure_load, bench_shifts.build_report = measure_load, print_windows
    sys.argv[1:2] = ["bench", "shifts", "--rounds", "--duration", str(5 * len(variants) + 5)]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory:
        main()
