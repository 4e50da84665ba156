"""Separates the causes of slow acceptances, with one variant in each round of one long run.

Apply round_causes.patch to 56433c73, and run this as root with `REPEATS VARIANT,... [OPTIONS]`.
A variant joins these with `+`: link, tmpfs, ciphertmpfs, own, idle, ioidle, slice, and a write step
in KiB. Only `link` links unchanged chunks. See journal/round-interference.md.
"""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import random
import re
import struct
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np

from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.shifts import run
from cerise.cli import bench_shifts
from cerise.cli.main import main
from cerise.cluster.admin_client import fetch_page
from cerise.cluster.roles import RESERVATION_ROLES, TRAINING_ROLES
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.schedule import create_schedule

SYS_IOPRIO_SET, SYS_SCHED_SETATTR = 251, 314
WINDOW_SECONDS, STEP_SECONDS, SLOW_SECONDS = 4.6, 0.2, 0.045
GROUPS = ("replica", "gateway", "load_generator", "shift_proxy", "training")
libc = ctypes.CDLL(None)
windows, results, summaries = [], {}, {}


def list_thread_ids(pids):
    return [int(path.name) for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()]


def set_scheduling(thread_id, policy, niceness, slice_ns):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, 0, slice_ns, 0, 0)
    libc.syscall(SYS_SCHED_SETATTR, thread_id, attributes, 0)


def apply_variant(words, training_pids, server_pids, cores):
    training_cores = cores[-max(1, len(cores) * 3 // 10) :]
    for thread_id in list_thread_ids(training_pids):
        set_scheduling(thread_id, os.SCHED_IDLE * ("idle" in words), 10, 0)
        libc.syscall(SYS_IOPRIO_SET, 1, thread_id, (3 << 13) * ("ioidle" in words))
    for thread_id in list_thread_ids(server_pids):
        set_scheduling(thread_id, 0, 0, 300_000 * ("slice" in words))
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread_id, set(cores) - set(training_cores * ("own" in words)))


def probe_writes(end, connection):
    """Time a write like a log's, every 3 ms."""
    rows, block = [], mmap.mmap(-1, 4096)
    with tempfile.NamedTemporaryFile() as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        while (start := time.monotonic()) < end:
            os.pwrite(descriptor, block, 0)
            rows.append((start, time.monotonic() - start))
            time.sleep(0.003)
    connection.send(np.array(rows))


def sample_scheduler(end, connection, pids_by_group):
    """Every 10 ms: each group's run-queue delay, training's CPU time, steal and the disk's MB."""
    groups = [
        [os.open(f"/proc/{pid}/schedstat", os.O_RDONLY) for pid in pids_by_group[name]]
        for name in GROUPS[:-1]
    ]
    clocks = [(~pid << 3) | 2 for pid in pids_by_group["training"]]
    disk, rows = os.open("/sys/block/vda/stat", os.O_RDONLY), []
    machine = os.open("/proc/stat", os.O_RDONLY)
    while (now := time.monotonic()) < end:
        waits = [sum(int(os.pread(each, 99, 0).split()[1]) for each in g) / 1e9 for g in groups]
        if len(rows) % 10 == 0:
            cpu = sum(map(time.clock_gettime, clocks))
            steal = int(os.pread(machine, 200, 0).split()[8]) / 100
        fields = os.pread(disk, 300, 0).split()
        rows.append((now, *waits, cpu, steal, int(fields[6]) / 2048, int(fields[13]) / 2048))
        time.sleep(0.01)
    connection.send(np.array(rows))


def read_stages(nodes):
    totals = Counter()
    for node in nodes:
        page = (fetch_page(node.host, node.admin_port, "/metrics") or b"").decode()
        for kind, labels, value in re.findall(
            r"^cerise_stage_seconds_(\w+){(.*)} (.*)", page, re.M
        ):
            stage, bound = re.search(r'stage="(\w+)', labels)[1], re.search(r'le="([^"]+)', labels)
            totals[stage, float(bound[1]) if bound else kind] += float(value)
    return totals


def switch_variants(shift_run, observations, training_pids):
    cluster = shift_run._cluster
    schedule, offset = create_schedule(cluster.alliance), observations.unix_offset_seconds
    server_pids = [pid for pid, role in shift_run._role_by_pid.items() if role in RESERVATION_ROLES]
    nodes = [node for node in cluster.alliance.nodes if node.role == "replica"]
    cores = sorted(os.sched_getaffinity(0))
    first_number = schedule.get_round_number(observations.start + offset + 5) + 1
    order = [each for _ in range(repeat_count) for each in random.sample(variants, len(variants))]
    run._sleep_until(schedule.get_start_seconds(first_number) - offset - 0.35)
    stages = read_stages(nodes)
    for number, variant in enumerate(order, first_number):
        start = schedule.get_start_seconds(number) - offset
        for name in (number, "current"):
            Path(control_directory, f"variant-{name}").write_text(variant)
        apply_variant(variant.split("+"), training_pids, server_pids, cores)
        run._sleep_until(start + WINDOW_SECONDS + 0.05)
        previous, stages = stages, read_stages(nodes)
        windows.append((variant, number, start, stages - previous))
        if number % 8 == 0 or len(windows) == len(order):
            report = call_aggregators(cluster.path, lambda client: client.list_rounds(20), 60)
            summaries.update({each.round_number: each for each in report.rounds})


def measure_load(shift_run, observations, directory, original=run.ShiftRun._measure_load):
    roles = shift_run._role_by_pid
    pids = {name: [pid for pid in roles if roles[pid] == name] for name in GROUPS}
    pids["training"] = [pid for pid in roles if roles[pid] in TRAINING_ROLES]
    pids["shift_proxy"] = shift_run._network.list_pids(RESERVATION_ROLES[0])
    receivers = {}
    for probe, *arguments in ((probe_writes,), (sample_scheduler, pids)):
        receivers[probe], sender = multiprocessing.Pipe()
        multiprocessing.Process(target=probe, args=(observations.end, sender, *arguments)).start()
    arguments = shift_run, observations, pids["training"]
    (thread := threading.Thread(target=switch_variants, args=arguments)).start()
    original(shift_run, observations, directory)
    thread.join()
    results.update({probe: receiver.recv() for probe, receiver in receivers.items()})


def print_windows(history):
    outcomes = Outcomes(history, 0.2)
    writes, samples = results[probe_writes], results[sample_scheduler]
    times, latencies = outcomes.time[outcomes.is_accepted], outcomes.latency[outcomes.is_accepted]

    def format_ms(values, percent):
        return f"{1000 * np.percentile(values, percent):.1f}" if len(values) else "-"

    def select_rows(row_times, starts, seconds):
        return np.concatenate(
            [np.arange(*np.searchsorted(row_times, (t, t + seconds))) for t in starts]
        )

    def compute_rate(column, starts, seconds):
        before, after = (
            np.interp(np.add(starts, t), *samples[:, (0, column)].T) for t in (0, seconds)
        )
        return np.mean(after - before) / seconds

    def describe_requests(indexes):
        """Mean run-queue delays, in cores, and the slowest probe, in the requests' first 40 ms."""
        starts = times[indexes[:: max(1, len(indexes) // 1000)]]
        slowest = [
            writes[select_rows(writes[:, 0], [t - 0.005], 0.045), 1].max(initial=0) for t in starts
        ]
        rates = (f"{compute_rate(column, starts, 0.04):.2f}" for column in range(1, 5))
        disk = (f"{compute_rate(column, starts, 0.04):.0f}" for column in (7, 8))
        return " ".join([*rates, format_ms(slowest, 50), *disk])

    print("variant: each round's p99/steal; p50, p99, slow%, seal, publish, commit mean, >5ms%")
    print(" slowest 1% | all: waits of replicas gateways generators proxies, probe, MB/s, discard")
    profiles = []
    for variant in variants:
        own = [each for each in windows if each[0] == variant]
        starts, stages = [each[2] for each in own], sum((each[3] for each in own), Counter())
        indexes = select_rows(times, starts, WINDOW_SECONDS)
        pooled = latencies[indexes]
        rounds = [summaries.get(each[1]) for each in own]
        rounds = [each for each in rounds if each and each.phase == "published"]
        bound = min(b for _, b in stages if not isinstance(b, str) and b >= 0.005)
        count = stages["commit", "count"]
        cells = (
            f"{format_ms(latencies[select_rows(times, [t], WINDOW_SECONDS)], 99)}/"
            f"{compute_rate(6, [t], WINDOW_SECONDS):.1f}"
            for t in starts
        )
        print(variant + ":", *cells)
        print(
            *(
                "",
                format_ms(pooled, 50),
                format_ms(pooled, 99),
                f"{100 * np.mean(pooled > SLOW_SECONDS):.1f}",
            ),
            format_ms([(each.sealed_ms - each.opened_ms) / 1000 for each in rounds], 50)[:-2],
            format_ms([(each.finished_ms - each.sealed_ms) / 1000 for each in rounds], 50)[:-2],
            f"n={len(rounds)} {1000 * stages['commit', 'sum'] / count:.2f}",
            f"{100 - 100 * stages['commit', bound] / count:.1f}",
        )
        slowest = indexes[pooled >= np.percentile(pooled, 99)]
        print("", describe_requests(slowest), "|", describe_requests(indexes))
        steps = [np.add(starts, t) for t in np.arange(0, WINDOW_SECONDS - 0.01, STEP_SECONDS)]
        medians = (
            np.median(
                [np.percentile(latencies[select_rows(times, [t], STEP_SECONDS)], 95) for t in step]
            )
            for step in steps
        )
        profiles.append(f"{variant} p95 " + " ".join(f"{1000 * each:.0f}" for each in medians))
        if variant in variants[:2]:
            for name, column, scale in (
                ("wait", 1, 10),
                ("cpu", 5, 1),
                ("MB", 7, 1),
                ("trim", 8, 1),
            ):
                rates = (
                    f"{scale * compute_rate(column, step, STEP_SECONDS):.0f}" for step in steps
                )
                profiles.append(f" {name} " + " ".join(rates))
            probes = (writes[select_rows(writes[:, 0], step, STEP_SECONDS), 1] for step in steps)
            profiles.append(" probe " + " ".join(format_ms(each, 95) for each in probes))
    print(*profiles, sep="\n")
    seconds = history.observations.start + np.arange(10)
    print("first", *(format_ms(latencies[select_rows(times, [t], 1)], 99) for t in seconds))
    print(
        "all", format_ms(latencies, 99), outcomes.is_late.sum(), str(find_violations(history))[:200]
    )
    sys.exit(0)


if __name__ == "__main__":
    repeat_count, variants = int(sys.argv[1]), sys.argv[2].split(",")
    run.ShiftRun._measure_load, bench_shifts.build_report = measure_load, print_windows
    duration = 5 * len(variants) * repeat_count + 11
    sys.argv[1:3] = ["bench", "shifts", "--rounds", "--duration", str(duration)]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as control_directory:
        os.environ["ROUND_CONTROL"] = control_directory
        main()
