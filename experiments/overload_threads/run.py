"""Runs benchmarks/overload.py, and prints which of the replicas' threads used the cores.

Usage: [SKIPPED_MERGES=accepted,refused] python -m experiments.overload_threads.run OPTIONS.
See journal/sustained-overload.md.

Rates are in thousands a second, `cancel` is the slowest cancellation in seconds, and cores are in
hundredths. `top` is how long the busiest replica's loop ran and waited for a core, and `sys` the
replicas' time in the kernel. A line for each kind of merge follows: its count, its first and last
start, the longest duration, the sum of the CPU seconds, and the largest count of records.
"""

import itertools
import os
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np

from benchmarks import overload
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.resources import read_scheduler_seconds
from cerise.runtime.steal import read_steal_seconds

thread_samples = []


def sample_threads(run, _samples, stop_event):
    roles = dict(zip(run._role_by_pid, run.list_roles(), strict=True))
    while not stop_event.wait(1):
        seconds = Counter(time=time.monotonic(), steal=read_steal_seconds())
        with suppress(OSError):
            for pid, role in roles.items():
                seconds[role, pid, 0], seconds[role, pid, 1] = read_scheduler_seconds(pid)
                if role not in ("replica", "gateway"):
                    continue
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                if role == "gateway":
                    seconds["gate"] += (int(fields[11]) + int(fields[12])) / 100
                    continue
                seconds["sys"] += int(fields[12]) / 100
                for path in Path(f"/proc/{pid}/task").iterdir():
                    name = "loop" if path.name == str(pid) else (path / "comm").read_text()[:6]
                    run_ns = int((path / "schedstat").read_text().split()[0])
                    seconds["thread", name.strip()] += run_ns / 1e9
            thread_samples.append(seconds)


def compute_cores(key, times):
    series = [[each[name] for each in thread_samples] for name in ("time", key)]
    return round(100 * np.diff(np.interp(times, *series))[0] / np.diff(times)[0])


def print_merges(start_time):
    merges = defaultdict(list)
    for line in Path(os.environ["MERGE_LOG"]).read_text().splitlines():
        category, *values = line.split()
        merges[category].append(list(map(float, values)))
    for category, rows in merges.items():
        starts, seconds, cpu_seconds, record_counts = np.array(rows).T
        print(
            f"{category} {len(rows)} {starts.min() - start_time:.0f}..",
            f"{starts.max() - start_time:.0f} {seconds.max():.1f} {cpu_seconds.sum():.1f}",
            f"{record_counts.max():.0f}",
        )


def print_report(record, _samples, _roles, period_count):
    history, observations = ShiftHistory(record), record.observations
    outcomes = Outcomes(history, overload.DEADLINE_SECONDS)
    duration = observations.end - observations.start
    start, end = observations.burst_period or (0, duration)
    bounds = {0, *np.linspace(start, end, period_count + 1), end + 2, duration}
    last = thread_samples[-1]
    threads = sorted((x for x in last if x[0] == "thread"), key=last.get, reverse=True)[:7]
    print("s timely late p50 cancel|", *(x[1] for x in threads), "|sys gate steal top gen")
    for low, high in itertools.pairwise(sorted(each for each in bounds if each <= duration)):
        times = observations.start + np.array([low, high])
        row = overload.summarize_period(outcomes, *times)
        replica, generator = (
            max(
                (compute_cores(key, times), compute_cores((*key[:2], 1), times))
                for key in last
                if key[0] == role and key[2] == 0
            )
            for role in ("replica", "load_generator")
        )
        print(
            f"{low:.0f} {row[1] / 1000:.0f} {row[4] / 1000:.1f} {row[8] or 0:.0f}",
            f"{(row[10] or 0) / 1000:.1f}|",
            *(compute_cores(key, times) for key in threads),
            "|",
            *(compute_cores(key, times) for key in ("sys", "gate", "steal")),
            "{}+{}".format(*replica),
            sum(generator),
        )
    print_merges(observations.start)
    violations = [each.check for each in find_violations(history)]
    unresolved_count = sum(each.unresolved_count for each in observations.generators)
    print(observations.details.get("election_count"), "elections", unresolved_count, violations)
    return not violations


if __name__ == "__main__":
    overload.ConfinedRun.sample_threads, overload.print_report = sample_threads, print_report
    with tempfile.NamedTemporaryFile() as merge_log:
        os.environ.update(PYTHONPATH=str(Path(__file__).parent), MERGE_LOG=merge_log.name)
        overload.main()
