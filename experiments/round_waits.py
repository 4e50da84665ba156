"""Runs `cerise bench shifts`, and prints what the acceptances waited for.

Usage: python -m experiments.round_waits shared|separate|tmpfs [OPTIONS]. With `separate`, the
servers keep off the last quarter of their cores, which training uses. With `tmpfs`, the training
nodes' files are in /dev/shm, and with TMPDIR there, all are. See journal/round-interference.md.

The first line has the acceptances' p50 and p99 and a durable write's, in ms, and the steal time.
Then follow the cores for which the main threads of replicas, gateways, generators and proxies ran,
and waited for a core. `slow` and `all` are their waits and the slowest write, in the 40 ms after
the start of the slowest 1% of the acceptances and of all.
"""

import multiprocessing
import os
import shutil
import sys
import tempfile
import time

import numpy as np

from cerise.bench.affinity import restrict_processes
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.shifts import run
from cerise.cli import bench_shifts
from cerise.cli.main import main
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES, TRAINING_ROLES
from cerise.runtime.steal import read_steal_seconds
from experiments.round_causes import probe_writes

WINDOW_SECONDS = 0.04
results = {}


def sample_scheduler(end, connection, pid_groups):
    groups = [[os.open(f"/proc/{x}/schedstat", os.O_RDONLY) for x in pids] for pids in pid_groups]
    rows = []
    while (now := time.monotonic()) < end:
        sums = [
            np.array([os.pread(each, 99, 0).split()[:2] for each in group], float).sum(0) / 1e9
            for group in groups
        ]
        rows.append((now, read_steal_seconds(), *np.transpose(sums).flat))
        time.sleep(0.01)
    connection.send(np.array(rows))


def create_cluster(path, *arguments, original=run.create_cluster):
    original(path, *arguments)
    cluster = LocalCluster(path)
    for node in cluster.list_nodes(TRAINING_ROLES) if variant == "tmpfs" else ():
        data_path = cluster.get_node_directory(node.name).path / "data"
        data_path.mkdir(exist_ok=True)
        data_path.symlink_to(shutil.move(data_path, f"{memory_directory}/{node.name}"))


def measure_load(shift_run, observations, directory, original=run.ShiftRun._measure_load):
    roles, cores = shift_run._role_by_pid, sorted(os.sched_getaffinity(0))
    groups = [[x for x in roles if roles[x] == y] for y in ("replica", "gateway", "load_generator")]
    groups.append(shift_run._network.list_pids(RESERVATION_ROLES[0]))
    if variant == "separate":
        count = max(1, len(cores) // 4)
        restrict_processes([x for x in roles if roles[x] in TRAINING_ROLES], cores[-count:])
        restrict_processes([os.getpid(), *groups[0], *groups[1]], cores[:-count])
    receivers = {}
    for probe, *arguments in ((probe_writes,), (sample_scheduler, groups)):
        receivers[probe], sender = multiprocessing.Pipe()
        multiprocessing.Process(target=probe, args=(observations.end, sender, *arguments)).start()
    original(shift_run, observations, directory)
    results.update({probe: receiver.recv() for probe, receiver in receivers.items()})


def print_waits(history):
    outcomes, observations = Outcomes(history, 0.2), history.record.observations
    writes, samples = results[probe_writes], results[sample_scheduler]
    writes = writes[writes[:, 0] >= observations.start]
    times, latencies = outcomes.time[outcomes.is_accepted], outcomes.latency[outcomes.is_accepted]

    def format_cores(columns, starts, seconds):
        totals = [
            np.interp(starts + seconds, samples[:, 0], each)
            - np.interp(starts, samples[:, 0], each)
            for each in samples.T[columns]
        ]
        return " ".join(f"{np.mean(each) / seconds:.2f}" for each in totals)

    def describe_windows(starts):
        starts = starts[:: max(1, len(starts) // 2000)]
        bounds = np.searchsorted(writes[:, 0], [starts - 0.005, starts + WINDOW_SECONDS]).T
        slowest_ms = 1000 * np.median([writes[a:b, 1].max(initial=0) for a, b in bounds])
        return f"{format_cores(slice(6, 10), starts, WINDOW_SECONDS)} {slowest_ms:.1f}"

    period = observations.start, observations.end - observations.start
    print(
        *(1000 * np.percentile(latencies, (50, 99))).round(1),
        "write",
        *(1000 * np.percentile(writes[:, 1], (50, 99))).round(1),
        f"steal {format_cores([1], *period)} late {outcomes.is_late.sum()}",
        f"rounds {observations.details.get('published_round_count')}",
        [each.check for each in find_violations(history)],
    )
    print(" run", format_cores(slice(2, 6), *period), end=" ")
    print("slow", describe_windows(times[latencies >= np.percentile(latencies, 99)]), end=" ")
    print("all", describe_windows(times))
    sys.exit(0)


if __name__ == "__main__":
    variant, run.create_cluster = sys.argv[1], create_cluster
    run.ShiftRun._measure_load, bench_shifts.build_report = measure_load, print_waits
    sys.argv[1:2] = ["bench", "shifts"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory:
        main()
