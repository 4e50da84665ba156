"""Overload an aged store whose servers have few cores, and print what happens in each period.

    python benchmarks/overload.py --rate 15000 --burst-rate 60000 --replica-cores 2

The load generators and proxies get the other cores, so that they can offer twice the capacity.
"""

import argparse
import itertools
import os
import signal
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np

from cerise.bench.affinity import restrict_processes
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.statistics import Outcomes, compute_percentile_ms
from cerise.bench.load.record import Action, Observations, Record, save_record
from cerise.bench.load.workload import Mix, Traffic, Workload
from cerise.bench.resources import read_scheduler_seconds
from cerise.bench.shifts.options import RunOptions
from cerise.bench.shifts.run import ShiftRun
from cerise.cli.common import format_table
from cerise.protocol.codes import Reason

DEADLINE_SECONDS = 0.2
ROLES = ("replica", "gateway", "load_generator")
COLUMNS = (
    *("second", "offered", "timely", "accepted", "rejected", "late", "late cancel", "timeout"),
    *("copies", "p50", "p99", "max cancel", "lag p99", "replica", "gateway", "generator"),
)


class ConfinedRun(ShiftRun):
    """Samples how long each main thread has run or waited for a core."""

    def __init__(
        self, stack: ExitStack, options: RunOptions, directory: Path, arguments: argparse.Namespace
    ) -> None:
        self._cores = sorted(os.sched_getaffinity(0))
        super().__init__(stack, options, directory)
        self._arguments = arguments

    def _measure_load(self, observations: Observations, snapshot_directory: Path | None) -> None:
        """Confine the servers only once they have filled the store, which they would reject."""
        arguments, now = self._arguments, time.monotonic()
        core_counts = arguments.replica_cores, arguments.gateway_cores
        threading.Timer(observations.start - 1 - now, self.confine_processes, core_counts).start()
        if arguments.stall_seconds:
            middle_time = (observations.start + observations.end) / 2
            threading.Timer(middle_time - now, self.stall_replicas).start()
        super()._measure_load(observations, snapshot_directory)

    def stall_replicas(self) -> None:
        pids = [pid for pid, role in self._role_by_pid.items() if role == "replica"]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(self._arguments.stall_seconds)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def confine_processes(self, replica_core_count: int, gateway_core_count: int) -> None:
        cores = self._cores
        server_count = replica_core_count + gateway_core_count
        cores_by_role = {
            "replica": cores[:replica_core_count],
            "gateway": cores[replica_core_count:server_count] or cores[:replica_core_count],
        }
        for pid, role in {**self._role_by_pid, os.getpid(): ""}.items():
            own_cores = cores_by_role.get(role, cores[server_count:])
            restrict_processes([pid], own_cores)
            # That skips the generators and proxies, which ShiftRun has pinned to the first cores.
            os.sched_setaffinity(pid, own_cores)
            if role == "delay_proxy":
                # A proxy that waits for a generator would add to the round trip.
                with suppress(PermissionError):
                    os.setpriority(os.PRIO_PROCESS, pid, -15)

    def sample_threads(self, samples: list[list[float]], stop_event: threading.Event) -> None:
        while not stop_event.wait(0.5):
            seconds = [sum(read_scheduler_seconds(pid)) for pid in self._role_by_pid]
            samples.append([time.monotonic(), *seconds])

    def list_roles(self) -> list[str]:
        """The client library's generator has a fixed rate, and is not a `load_generator` here."""
        return [
            "library" if b"library_sites" in Path(f"/proc/{pid}/cmdline").read_bytes() else role
            for pid, role in self._role_by_pid.items()
        ]


def summarize_period(outcomes: Outcomes, start: float, end: float) -> list[float | None]:
    """Return the rates and latencies of COLUMNS, for the requests scheduled in this period."""
    period = outcomes.select_period(start, end)
    latencies = outcomes.latency[period]
    is_timely = ~outcomes.is_late[period]
    is_timeout = outcomes.is_reservation[period] & (outcomes.reason[period] == Reason.TIMEOUT)
    is_late = latencies > DEADLINE_SECONDS
    is_cancellation = outcomes.action[period] == Action.CANCEL
    requests = outcomes.history.record.requests[outcomes.request_indexes[period]]
    counts = (
        len(latencies),
        (is_timely & ~is_timeout).sum(),
        (is_timely & outcomes.is_accepted[period]).sum(),
        (~is_timely & ~is_late).sum(),
        is_late.sum(),
        (is_late & is_cancellation).sum(),
        is_timeout.sum(),
        requests["copy_count"].sum(),
    )
    accepted_latencies = latencies[outcomes.is_accepted[period]]
    return [
        *(round(count / (end - start)) for count in counts),
        *(compute_percentile_ms(accepted_latencies, percent) for percent in (50, 99)),
        compute_percentile_ms(latencies[is_cancellation], 100),
        compute_percentile_ms(requests["lag_seconds"], 99),
    ]


def print_report(record: Record, samples: np.ndarray, roles: list[str], period_count: int) -> bool:
    """Return whether every answer is right. The last columns are the busiest main threads."""
    history, observations = ShiftHistory(record), record.observations
    outcomes = Outcomes(history, DEADLINE_SECONDS)
    duration_seconds = observations.end - observations.start
    start, end = observations.burst_period or (0, duration_seconds)
    bounds = {0, start + 1, *np.linspace(start, end, period_count + 1), end + 2, duration_seconds}
    bounds = sorted(bound for bound in bounds if bound <= duration_seconds)
    rows = []
    for low, high in [*itertools.pairwise(bounds), (start, end)]:
        times = observations.start + np.array([low, high])
        shares = np.array(
            [np.diff(np.interp(times, samples[:, 0], each))[0] for each in samples.T[1:]]
        )
        busiest = [f"{shares[np.equal(roles, x)].max() / (high - low):.2f}" for x in ROLES]
        rows.append([f"{low:g}-{high:g}", *summarize_period(outcomes, *times), *busiest])
    print(format_table(COLUMNS, rows))
    violations = [f"{each.check}: {each.detail}" for each in find_violations(history)]
    print(
        f"elections {observations.details.get('election_count')}, "
        f"steal {observations.steal_times[0].cores}, "
        f"unresolved {sum(each.unresolved_count for each in observations.generators)}, "
        f"violations {violations}"
    )
    return not violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, required=True, help="before and after the burst")
    parser.add_argument("--burst-rate", type=float, required=True)
    parser.add_argument("--burst-seconds", type=float, default=120)
    parser.add_argument("--quiet-seconds", type=float, default=10)
    parser.add_argument("--stored", type=int, default=3_000_000)
    parser.add_argument("--sites", type=int, default=9000)
    parser.add_argument("--batch-size", type=int, default=1)
    parser.add_argument("--topology", type=Path)
    parser.add_argument("--generators", type=int)
    parser.add_argument("--gateways", type=int)
    parser.add_argument("--replica-cores", type=int, required=True)
    parser.add_argument("--gateway-cores", type=int, default=0, help="0 shares the replicas'")
    parser.add_argument("--stall-seconds", type=float, default=0, help="of the replicas, halfway")
    parser.add_argument("--periods", type=int, default=6, help="rows for the burst")
    parser.add_argument("--keep", type=Path, help="directory for the binary history")
    arguments = parser.parse_args()
    workload = Workload(
        mix=Mix.ACCEPTED,
        traffic=Traffic.REAL,
        seed=0,
        rate=arguments.rate,
        site_count=arguments.sites,
        duration_seconds=arguments.burst_seconds + 2 * arguments.quiet_seconds,
        batch_size=arguments.batch_size,
        burst_factor=arguments.burst_rate / arguments.rate,
        burst_seconds=arguments.burst_seconds,
        stored_count=arguments.stored,
    )
    options = RunOptions(
        workload=workload,
        topology_path=arguments.topology,
        round_trip_ms=30,
        generator_count=arguments.generators,
        gateway_count=arguments.gateways,
    )
    samples, stop_event = [], threading.Event()
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-overload-"))
        run = ConfinedRun(stack, options, Path(directory), arguments)
        stack.callback(stop_event.set)
        threading.Thread(target=run.sample_threads, args=(samples, stop_event)).start()
        roles, record = run.list_roles(), run.record_load()
    if arguments.keep:
        arguments.keep.mkdir(exist_ok=True)
        save_record(record, arguments.keep)
    raise SystemExit(not print_report(record, np.array(samples), roles, arguments.periods))


if __name__ == "__main__":
    main()
