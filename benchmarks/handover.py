"""Count the late decisions around each kind of leader change, on real processes under load.

Usage: python -m benchmarks.handover --trials pause,stalls --rate 25000 --sites 9000

A stalled machine is a replica and a gateway that are stopped for random times, as by a busy host.
Every answer is checked as in `cerise bench shifts`. See journal/handover-cost.md.
"""

import argparse
import json
import os
import random
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path
from unittest import mock

import numpy as np

from cerise.bench.affinity import restrict_processes
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.faults.membership import MembershipChanges, list_future_replicas
from cerise.bench.load.workload import Mix, Traffic, Workload
from cerise.bench.network import WideAreaNetwork
from cerise.bench.shifts.checkout import use_checkout
from cerise.bench.shifts.options import Fault, RunOptions
from cerise.bench.shifts.run import ShiftRun
from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import DEFAULT_TOPOLOGY_PATH
from cerise.protocol.codes import Reason, Status

_DEADLINE_SECONDS = 0.2
_LEAD_SECONDS = 3.0
_STALL_SECONDS = 3.0
_PAUSE_SECONDS = 1.5
_TRACE_STEP_SECONDS = 0.05


class Trials:
    """Each `run_` method is one kind of trial, in one region."""

    def __init__(self, cluster, membership, region_index, options, seed):
        self._cluster, self._membership, self._options = cluster, membership, options
        self._leader = cluster.wait_for_leader(region_index)
        self._region_index, self._seed = region_index, seed
        alliance = cluster.alliance
        self._replicas = [node.name for node in alliance.list_nodes(Role.REPLICA, region_index)]
        self._gateways = [node.name for node in alliance.list_nodes(Role.GATEWAY, region_index)]
        self._followers = [name for name in self._replicas if name != self._leader]

    def run_none(self):
        """No fault, for comparison."""

    def run_pause(self):
        """The leader's machine goes silent."""
        with self._pause_machine(self._leader):
            time.sleep(_PAUSE_SECONDS)

    def run_stalls(self):
        """The leader's machine stalls."""
        with self._stall_machine(self._leader):
            time.sleep(_STALL_SECONDS)

    def run_preemption(self):
        """The leader waits for a core that another thread takes. Its niceness needs root."""
        pid = self._cluster.get_pid(self._leader)
        cores = os.sched_getaffinity(pid)
        pids = [self._cluster.get_pid(node.name) for node in self._cluster.alliance.nodes]

        def occupy_core(duration_seconds):
            os.sched_setaffinity(0, {max(cores)})
            end_time = time.monotonic() + duration_seconds
            while time.monotonic() < end_time:
                pass

        restrict_processes(pids, cores - {max(cores)})
        os.sched_setaffinity(pid, {max(cores)})
        os.setpriority(os.PRIO_PROCESS, pid, 19)
        with self._repeat_stalls(occupy_core):
            time.sleep(_STALL_SECONDS)
        os.setpriority(os.PRIO_PROCESS, pid, 0)
        os.sched_setaffinity(pid, cores)
        restrict_processes(pids, cores)

    def run_follower_stalls(self):
        """A follower's machine stalls, for comparison."""
        with self._stall_machine(self._followers[0]):
            time.sleep(_STALL_SECONDS)

    def run_stalled_survivor(self):
        """The leader's machine goes silent, while that of the follower in the lower slot stalls."""
        with self._stall_machine(self._followers[0]):
            time.sleep(_STALL_SECONDS / 3)
            self.run_pause()

    def run_restart(self):
        """A planned stop of the leader, and its return."""
        self._cluster.restart_node(self._leader)

    def run_return(self):
        """The leader crashes and returns."""
        self._cluster.kill_node(self._leader)
        time.sleep(_PAUSE_SECONDS)
        self._cluster.start_node(self._leader)

    def run_stalled_return(self):
        """The leader crashes, and its successor's machine stalls until it has returned."""
        self._cluster.kill_node(self._leader)
        with self._stall_machine(self._cluster.wait_for_leader(self._region_index)):
            self._cluster.start_node(self._leader)
            time.sleep(_STALL_SECONDS / 3)

    def run_move(self):
        """The leader moves to another machine."""
        group = [self._cluster.alliance.get_node(x) for x in (self._leader, *self._followers)]
        with self._membership.move_replica(group, None):
            pass

    def run_growth(self):
        """The region grows to five replicas."""
        group = self._cluster.alliance.list_nodes(Role.REPLICA, self._region_index)
        with self._membership.grow_region(group, None):
            pass

    @contextmanager
    def _pause_machine(self, replica_name):
        names = [replica_name]
        if not self._options.spare_gateways:
            names.append(self._gateways[self._replicas.index(replica_name)])
        with ExitStack() as stack:
            for name in names:
                self._cluster.pause_node(name)
                stack.callback(self._cluster.resume_node, name)
            yield

    def _stall_machine(self, replica_name):
        def stop_processes(duration_seconds):
            with self._pause_machine(replica_name):
                time.sleep(duration_seconds)

        return self._repeat_stalls(stop_processes)

    @contextmanager
    def _repeat_stalls(self, stall):
        is_finished, options = threading.Event(), self._options
        stall_seconds = options.stall_ms / 1000
        run_seconds = stall_seconds * (1 - options.stall_share) / options.stall_share

        def stall_repeatedly():
            generator = random.Random(self._seed)
            while not is_finished.wait(generator.expovariate(1 / run_seconds)):
                stall(generator.expovariate(1 / stall_seconds))

        thread = threading.Thread(target=stall_repeatedly)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()


class TrialRun(ShiftRun):
    """Replaces the fault of `cerise bench shifts` by trials, in the busiest regions in turn."""

    def record_trials(self, options):
        self._trial_options, self.trials = options, []
        return self.record_load()

    def read_log_lines(self):
        for node in self._cluster.alliance.nodes:
            path = self._cluster.get_node_directory(node.name).path / "node.log"
            yield from (json.loads(x) for x in path.read_text().splitlines() if x.startswith("{"))

    def _apply_fault(self, _fault, observations):
        options, observations.has_unrecorded_faults = self._trial_options, True
        regions = np.argsort(-self._demand.peak_rates)[: options.region_count].tolist()
        # `cerise member` compares this file with the manifest.
        text = options.topology.read_text().replace("[[region]]", "[[region]]\ngateway_count = 3")
        training_table = "[training]\nenabled = false\nperiod_seconds = 5\n"
        ClusterDirectory(self._cluster.path).topology_path.write_text(text + training_table)
        self._membership = MembershipChanges(self._cluster, self._network, observations)
        for index, kind in enumerate(options.trials):
            start_time = observations.start + _LEAD_SECONDS + index * options.period_seconds
            time.sleep(max(0, start_time - time.monotonic()))
            region_index = regions[index % len(regions)]
            trials = Trials(self._cluster, self._membership, region_index, options, index)
            self.trials.append((kind, region_index, time.monotonic()))
            with use_checkout(options.servers):
                getattr(trials, "run_" + kind.replace("-", "_"))()


def create_growing_network(path, round_trip_ms):
    future_nodes = list_future_replicas(load_alliance(path))
    return WideAreaNetwork(path, round_trip_ms, future_nodes=future_nodes)


def summarize_period(outcomes, start_time, end_time):
    period = outcomes.select_period(start_time, end_time)
    latencies = outcomes.latency[period]
    is_refused = outcomes.is_reservation[period] & (outcomes.status[period] == Status.REFUSED)
    return {
        "late": int(outcomes.is_late[period].sum()),
        "unknown": int((outcomes.first_status[period] == Status.UNKNOWN).sum()),
        "refused": int((is_refused & (outcomes.reason[period] != Reason.CAPACITY)).sum()),
        "over_120_ms": int((latencies > 0.12).sum()),
        "max_ms": round(1000 * min(latencies.max(initial=0), 99)),
    }


def print_trace(outcomes, log_lines, start_time, end_time):
    """Print the slow parts of a trial by send time, between the nodes' log lines."""
    offset_seconds, rows = outcomes.history.observations.unix_offset_seconds, []
    for step_time in np.arange(start_time, end_time, _TRACE_STEP_SECONDS):
        summary = summarize_period(outcomes, step_time, step_time + _TRACE_STEP_SECONDS)
        rows += [(step_time, summary)] if summary["over_120_ms"] else []
    for line in log_lines:
        line_time = datetime.fromisoformat(line["timestamp"]).timestamp() - offset_seconds
        # A node writes these lines at a bounded rate, so their times say little.
        if start_time <= line_time < end_time and line["event"] != "slow_request":
            hidden_keys = ("timestamp", "level", "id")
            rows.append((line_time, {k: v for k, v in line.items() if v and k not in hidden_keys}))
    for row_time, row in sorted(rows, key=lambda row: row[0]):
        print(f"{row_time - start_time:7.3f}", *(f"{key}={value}" for key, value in row.items()))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=lambda text: text.split(","), default=["pause", "stalls"])
    parser.add_argument("--period-seconds", type=float, default=6)
    parser.add_argument("--region-count", type=int, default=2, help="the regions that have trials")
    parser.add_argument("--stall-ms", type=float, default=10, help="the mean of one stall")
    parser.add_argument("--stall-share", type=float, default=0.4)
    parser.add_argument("--spare-gateways", action="store_true", help="stop only replicas")
    parser.add_argument("--flush-delay-ms", type=float, default=0)
    parser.add_argument("--rate", type=float, default=25_000)
    parser.add_argument("--sites", type=int, default=9000)
    parser.add_argument("--topology", type=Path, default=DEFAULT_TOPOLOGY_PATH)
    parser.add_argument("--servers", type=Path, help="the checkout whose servers run")
    parser.add_argument("--trace", action="store_true")
    return parser.parse_args()


def main():
    options = parse_options()
    workload = Workload(
        mix=Mix.ACCEPTED,
        rate=options.rate,
        site_count=options.sites,
        duration_seconds=_LEAD_SECONDS + len(options.trials) * options.period_seconds,
        batch_size=1,
        seed=0,
        traffic=Traffic.REAL,
    )
    run_options = RunOptions(
        workload=workload,
        topology_path=options.topology,
        server_checkout=options.servers,
        round_trip_ms=30,
        flush_delay_ms=options.flush_delay_ms,
        fault=Fault.PAUSE_MACHINE,
        gateway_count=3,
    )
    with ExitStack() as stack:
        if "growth" in options.trials:
            target = "cerise.bench.shifts.run.WideAreaNetwork"
            stack.enter_context(mock.patch(target, create_growing_network))
        run = TrialRun(stack, run_options, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        history = ShiftHistory(run.record_trials(options))
        log_lines = list(run.read_log_lines())
    outcomes = Outcomes(history, _DEADLINE_SECONDS)
    for kind, region_index, fault_time in run.trials:
        start_time = fault_time - _DEADLINE_SECONDS
        period = start_time, start_time + options.period_seconds
        region_name = history.observations.topology.regions[region_index].name
        print(kind, region_name, json.dumps(summarize_period(outcomes, *period)))
        if options.trace:
            print_trace(outcomes, log_lines, *period)
    violations = find_violations(history)
    totals = {
        "elections": history.observations.details.get("election_count"),
        "steal_cores": [each.cores for each in history.observations.steal_times],
        "violations": [each.detail for each in violations],
    }
    print(json.dumps(totals))
    raise SystemExit(bool(violations))


if __name__ == "__main__":
    main()
