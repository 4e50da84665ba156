"""Coordinates one run: the cluster, the load generators and the fault."""

import math
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from cerise.bench.affinity import (
    MIN_CORE_COUNT,
    allocate_cores,
    pin_main_threads,
    restrict_processes,
)
from cerise.bench.faults.hooks import Switch, map_switches, use_hooks
from cerise.bench.load import record
from cerise.bench.load.flood import find_flood_site
from cerise.bench.load.line_state import offer_sinks, read_line_state
from cerise.bench.load.pool import LoadPool
from cerise.bench.load.record import Observations, Record, create_marker
from cerise.bench.load.workload import compute_lead_seconds, compute_site_keys
from cerise.bench.models.run import TARGET_SECONDS, query_sites, start_sites
from cerise.bench.network import WideAreaNetwork
from cerise.bench.resources import ResourceMonitor
from cerise.bench.shifts.checkout import create_cluster, precompile_checkout, use_checkout
from cerise.bench.shifts.eviction import evict_shift_files_until
from cerise.bench.shifts.faults import (
    apply_fault,
    destroy_region,
    get_fault_offset_seconds,
    read_final_state,
)
from cerise.bench.shifts.options import (
    Demand,
    Fault,
    RunOptions,
    size_topology,
)
from cerise.bench.shifts.planning import plan_generators, plan_storm
from cerise.bench.shifts.probes import ServerProbe, find_snapshot_directory, start_machine_probe
from cerise.bench.workers import WorkerProcess
from cerise.cluster.local import LocalCluster
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import Role, load_alliance
from cerise.config.topology import Topology
from cerise.config.topology_file import load_topology
from cerise.errors import UnavailableError
from cerise.protocol.codes import INTERVAL_SECONDS, MAX_POWER_KW
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.client import MAX_LIST_LIMIT

_START_DELAY_SECONDS = 0.5
_DRAIN_TIMEOUT_SECONDS = 60.0
_FIRST_ROUND_TIMEOUT_SECONDS = 300.0
_SITES_PER_DOWNLOADER = 400
# During such a run, Linux would write back the generators' schedules and any recent build at once.
# That stalls the disk which all local replicas share (journal/aged-store.md).
_MIN_SYNCED_RUN_SECONDS = 15.0


def _sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def _list_publication_times(cluster_path: Path) -> list[float]:
    report = call_aggregators(cluster_path, lambda client: client.list_rounds(MAX_LIST_LIMIT), 60)
    return [(each.finished_ms or 0) / 1000 for each in report.rounds if each.phase == "published"]


def _count_downloads(downloaders: Sequence[WorkerProcess]) -> int:
    return sum(progress.verified_count for progress in query_sites(downloaders, 0))


def _wait_for_first_model(downloaders: Sequence[WorkerProcess]) -> None:
    deadline = time.monotonic() + _FIRST_ROUND_TIMEOUT_SECONDS
    while not _count_downloads(downloaders):
        if time.monotonic() > deadline:
            raise UnavailableError(f"no round published in {_FIRST_ROUND_TIMEOUT_SECONDS:g} s")
        time.sleep(0.5)


def _sum_terms(cluster: LocalCluster) -> int:
    """Return the sum of the local leaders' Raft terms, which every election raises."""
    terms: dict[str, int] = {}
    for status in cluster.get_status([Role.REPLICA]):
        terms[status.region] = max(terms.get(status.region, 0), status.details.get("term", 0))
    return sum(terms.values())


def _sort_by_expected_load(cluster: LocalCluster, demand: Demand) -> list[int]:
    """Return the replicas and gateways, those that most need a core of their own first."""
    get_index = cluster.alliance.topology.get_region_index
    statuses = cluster.get_status(RESERVATION_ROLES)
    statuses.sort(key=lambda each: (not each.leader, -demand.peak_rates[get_index(each.region)]))
    return [each.pid for each in statuses if each.pid]


def _start_model_sites(
    stack: ExitStack, cluster_path: Path, topology: Topology, options: RunOptions
) -> list[WorkerProcess]:
    """Start sites that download every model, at the rate that serves all sites within 60 s."""
    share = min(1.0, topology.training.period_seconds / TARGET_SECONDS) / options.shard_count
    site_count = math.ceil(options.workload.site_count * share)
    first_number = options.shard_index * site_count
    numbers = range(first_number, first_number + site_count)
    return start_sites(stack, cluster_path, numbers, math.ceil(site_count / _SITES_PER_DOWNLOADER))


def _choose_start_seconds(options: RunOptions, topology: Topology) -> float:
    """Return when the timed load starts, which is after the store has been filled."""
    lead_seconds = compute_lead_seconds(options.workload, topology)
    if options.start_unix_seconds is None:
        return time.time() + _START_DELAY_SECONDS + lead_seconds
    if options.start_unix_seconds < time.time():
        raise UnavailableError(
            f"the sites connected {time.time() - options.start_unix_seconds:.1f} s after "
            "--start-at; choose a later time"
        )
    return options.start_unix_seconds + lead_seconds


class ShiftRun:
    """Starts the generators, and a cluster in `directory` unless the options name one.

    The processes end with `stack`.
    """

    def __init__(self, stack: ExitStack, options: RunOptions, directory: Path) -> None:
        self._options = options
        self._owns_cluster = owns_cluster = options.cluster_directory is None
        path = options.cluster_directory or directory / "cluster"
        topology = (
            load_topology(options.topology_path) if owns_cluster else load_alliance(path).topology
        )
        self._demand, plans = plan_generators(options, topology, directory, path)
        self._network = None
        for checkout in filter(None, (options.server_checkout, options.upgrade_checkout)):
            precompile_checkout(checkout)
        # A node that is restarted in somebody else's cluster must outlive this process.
        self._cluster = LocalCluster(
            path, detached=not owns_cluster, may_fork=not options.flush_delay_ms
        )
        if owns_cluster:
            topology = size_topology(topology, self._demand, options)
            create_cluster(path, topology, options.server_checkout)
            if options.round_trip_ms or options.fault is Fault.PARTITION_REGION:
                self._network = stack.enter_context(WideAreaNetwork(path, options.round_trip_ms))
            stack.enter_context(self._cluster)
        self._load = LoadPool(stack, plans)
        self._storm = LoadPool(stack, plan_storm(options, plans[0]))
        if options.flush_delay_ms:
            stack.enter_context(use_hooks())
            for node in self._cluster.alliance.list_nodes(Role.REPLICA):
                switches = map_switches(self._cluster.get_node_directory(node.name).path)
                switches[Switch.WRITE_DELAY_SECONDS] = options.flush_delay_ms / 1000
        if owns_cluster:
            with use_checkout(options.server_checkout):
                self._cluster.start()
        self._downloaders = []
        if options.runs_rounds:
            self._downloaders = _start_model_sites(stack, path, topology, options)
        self._role_by_pid = self._assign_cores(stack)

    def record_load(self) -> Record:
        """Send the load, and return the record once every request has its final answer."""
        options, cluster = self._options, self._cluster
        if self._demand.duration_seconds >= _MIN_SYNCED_RUN_SECONDS:
            os.sync()
        # Reading the lines also waits until every region answers through its gateways.
        if sink_name := options.workload.sink_name:
            offer_sinks(cluster.path, sink_name, MAX_POWER_KW)
        initial_lines = read_line_state(cluster.path, None, sink_name)
        self._load.connect_sites()
        self._storm.connect_sites()
        if options.runs_rounds:
            _wait_for_first_model(self._downloaders)
        initial_term_sum = _sum_terms(cluster)
        snapshot_directory = find_snapshot_directory(cluster, int(self._demand.peak_rates.argmax()))
        start_seconds, offset_seconds = (
            _choose_start_seconds(options, cluster.alliance.topology),
            time.time() - time.monotonic(),
        )
        observations = Observations(
            topology=cluster.alliance.topology,
            active_version=cluster.alliance.active_version,
            marker=create_marker(start_seconds),
            sink_name=sink_name,
            first_interval=int(start_seconds) // INTERVAL_SECONDS + 1,
            unix_offset_seconds=offset_seconds,
            initial_lines=initial_lines,
            start=start_seconds - offset_seconds,
            end=start_seconds - offset_seconds + self._demand.duration_seconds,
            shard_indexes=[options.shard_index],
            shard_count=options.shard_count,
            is_trace=options.trace_path is not None,
            has_unrecorded_faults=not self._owns_cluster,
            details={"skipped_row_count": self._demand.skipped_row_count},
        )
        if options.workload.flood is not None:
            site = np.array(find_flood_site(options.workload, observations.topology))
            operator_count = len(observations.topology.operators)
            observations.flood_site_key = int(compute_site_keys(site, operator_count))
        if options.workload.burst_factor > 1 and not observations.is_trace:
            quiet_seconds = (self._demand.duration_seconds - options.workload.burst_seconds) / 2
            observations.burst_period = (
                quiet_seconds,
                quiet_seconds + options.workload.burst_seconds,
            )
        self._measure_load(observations, snapshot_directory)
        if initial_term_sum:
            observations.details["election_count"] = _sum_terms(cluster) - initial_term_sum
        deadline = time.monotonic() + _DRAIN_TIMEOUT_SECONDS
        is_complete = self._load.wait_for_responses("drain", deadline)
        is_complete = is_complete and self._load.wait_for_responses("verify", deadline)
        if is_complete and self._owns_cluster:
            observations.final_lines = self._load.wait_for_settled_lines(None, deadline)
        observations.generators += self._storm.set_phase("exit")
        result = self._load.collect_record(observations)
        if options.fault is Fault.DESTROY_REGION:
            if not is_complete:
                observations.recovery_failures.append("some shifts got no final answer")
            read_final_state(cluster, result)
        return result

    def _measure_load(self, observations: Observations, snapshot_directory: Path | None) -> None:
        options, details = self._options, observations.details
        start, duration_seconds = observations.start, self._demand.duration_seconds
        self._load.start_load(observations)
        _sleep_until(start - _START_DELAY_SECONDS)
        server_probe = ServerProbe(self._cluster) if options.shard_index == 0 else None
        _sleep_until(start)
        machine_probe = start_machine_probe(observations, snapshot_directory)
        monitor = ResourceMonitor(self._role_by_pid)
        initial_download_count = _count_downloads(self._downloaders)
        with ThreadPoolExecutor() as executor:
            storm = executor.submit(self._start_storm, start + duration_seconds / 4)
            if options.evicts_files:
                eviction = executor.submit(evict_shift_files_until, self._cluster, observations.end)
            if options.fault is not None:
                self._apply_fault(options.fault, observations)
            storm.result()
            if options.evicts_files:
                details["file_eviction_count"] = eviction.result()
        _sleep_until(observations.end)
        observations.usage_by_role = monitor.stop()
        if options.runs_rounds:
            download_count = _count_downloads(self._downloaders)
            details["model_download_count"] = download_count - initial_download_count
            details["published_round_count"] = sum(
                start <= each - observations.unix_offset_seconds <= observations.end
                for each in _list_publication_times(self._cluster.path)
            )
        # A status query occupies a generator, which would delay the last answers.
        _sleep_until(observations.end + _START_DELAY_SECONDS)
        machine_probe.join()
        if server_probe is not None:
            server_probe.record_results(observations)
        self._storm.connect_sites("storm")

    def _start_storm(self, start_time: float) -> None:
        if self._options.storm_site_count:
            _sleep_until(start_time)
            self._storm.set_phase("storm")

    def _apply_fault(self, fault: Fault, observations: Observations) -> None:
        run_seconds = self._demand.duration_seconds
        _sleep_until(observations.start + get_fault_offset_seconds(fault, run_seconds))
        fault_time, region_index = time.monotonic(), int(self._demand.peak_rates.argmax())
        with use_checkout(self._options.upgrade_checkout or self._options.server_checkout):
            if fault is Fault.DESTROY_REGION:
                source = self._options.recovery_source
                entry = destroy_region(region_index, source, self._cluster, observations)
            else:
                entry = apply_fault(fault, region_index, self._cluster, self._network, run_seconds)
        observations.details["fault"] = {"kind": fault, **entry}
        regions = (region_index,) if fault is Fault.DESTROY_REGION else ()
        observations.faults = [
            record.Fault(fault, fault_time, time.monotonic(), entry["target"], regions)
        ]

    def _assign_cores(self, stack: ExitStack) -> dict[int, str]:
        """Reserve cores for all but the servers, and return the role of every process."""
        role_by_pid: dict[int, str] = {
            each.pid: each.role for each in self._cluster.get_status() if each.pid
        }
        generator_pids = self._load.list_pids() + self._storm.list_pids()
        shift_proxy_pids, round_proxy_pids = (
            self._network.list_pids(role) if self._network else []
            for role in (Role.REPLICA, Role.AGGREGATOR)
        )
        downloader_pids = [downloader.pid for downloader in self._downloaders]
        cores = sorted(os.sched_getaffinity(0))
        allocation = allocate_cores(cores, len(generator_pids), bool(downloader_pids))
        if self._owns_cluster and len(cores) >= MIN_CORE_COUNT:
            # A node that a fault restarts inherits the affinity of this process.
            restrict_processes([os.getpid(), *role_by_pid], allocation.servers)
            stack.callback(restrict_processes, [os.getpid()], cores)
            pin_main_threads(generator_pids, allocation.generators)
            pin_main_threads(shift_proxy_pids, allocation.proxies)
            restrict_processes(round_proxy_pids + downloader_pids, allocation.transfers)
        if self._owns_cluster and self._options.pins_cores:
            pin_main_threads(
                _sort_by_expected_load(self._cluster, self._demand), allocation.servers
            )
        return (
            role_by_pid
            | dict.fromkeys(generator_pids, "load_generator")
            | dict.fromkeys(shift_proxy_pids + round_proxy_pids, "delay_proxy")
            | dict.fromkeys(downloader_pids, "model_sites")
        )
