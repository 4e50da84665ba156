"""A run with seeded faults on a local cluster, or with outside faults on a running one."""

import contextlib
import random
import shutil
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from cerise.bench.checker.disks import compute_booking_digest, read_booking_digest
from cerise.bench.faults.actions import FaultActions
from cerise.bench.faults.budgets import import_history, list_trainers, record_budget
from cerise.bench.faults.catalog import FAULT_KINDS, GROWTH_KINDS
from cerise.bench.faults.hooks import use_hooks
from cerise.bench.faults.injector import FaultInjector
from cerise.bench.faults.membership import list_future_replicas
from cerise.bench.faults.session import ClientSession, RunOptions
from cerise.bench.load.record import Record, save_record
from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import load_topology
from cerise.errors import StorageError, UnavailableError

DEFAULT_TOPOLOGY_PATH = Path(__file__).with_name("topology.toml")
INTERFACES_PATH = Path(__file__).with_name("interfaces.toml")
_ROUND_TRIP_MS = 30.0


class LocalRun:
    """Starts the nodes of an initialized cluster, and the load. Both end with `stack`."""

    def __init__(
        self, stack: ExitStack, cluster_directory: Path, options: RunOptions, kinds: tuple[str, ...]
    ) -> None:
        self._options = options
        self.cluster = cluster = LocalCluster(cluster_directory, may_fork=False)
        for node in list_trainers(cluster):
            import_history(cluster, node)
        future_nodes = list_future_replicas(cluster.alliance) if {*kinds} & {*GROWTH_KINDS} else []
        network = WideAreaNetwork(
            cluster.path, _ROUND_TRIP_MS, has_local_proxies=True, future_nodes=future_nodes
        )
        stack.enter_context(network)
        stack.enter_context(cluster).start()
        self.session = ClientSession(stack, cluster.path, options)
        self._actions = FaultActions(cluster, network, self.session)
        self.injector = FaultInjector(cluster, self._actions, self.session.observations)

    def finish_run(self) -> Record:
        # New requests must also work after the last repair.
        time.sleep(2)
        record = self.session.finish_run()
        record.disk_audits = self._actions.disk_audits
        _read_final_disks(self.cluster, record)
        for node in list_trainers(self.cluster):
            record_budget(self.cluster, node, record.observations.models)
        return _keep_record(record, self._options)


def run_local_faults(
    options: RunOptions,
    topology_path: Path,
    fault_count: int,
    gap_seconds: float,
    kinds: tuple[str, ...] = FAULT_KINDS,
) -> Record:
    with ExitStack() as stack:
        directory = options.record_directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-faults-"))
        )
        if options.has_interfaces:
            text = topology_path.read_text() + INTERFACES_PATH.read_text()
            topology_path = directory / "topology.toml"
            topology_path.write_text(text)
        initialize_cluster(directory / "cluster", load_topology(topology_path))
        shutil.copyfile(topology_path, ClusterDirectory(directory / "cluster").topology_path)
        stack.enter_context(use_hooks())
        run = LocalRun(stack, directory / "cluster", options, kinds)
        run.injector.inject_faults(kinds, fault_count, gap_seconds, options.seed)
        return run.finish_run()


def record_running_cluster(
    options: RunOptions,
    cluster_directory: Path,
    duration_seconds: float,
    *,
    should_curtail: bool = False,
) -> Record:
    """Inject no fault, except one mass curtailment in the middle if `should_curtail`."""
    with ExitStack() as stack:
        session = ClientSession(stack, cluster_directory, options)
        session.observations.has_unrecorded_faults = True
        end_time = time.monotonic() + duration_seconds
        if should_curtail:
            time.sleep(duration_seconds / 2)
            with session.curtail_all_lines(random.Random(options.seed)):
                time.sleep(1)
        time.sleep(max(end_time - time.monotonic(), 0))
        return _keep_record(session.finish_run(), options)


def _keep_record(record: Record, options: RunOptions) -> Record:
    if options.record_directory is not None:
        save_record(record, options.record_directory)
    return record


def _read_final_disks(cluster: LocalCluster, record: Record) -> None:
    """Read each replica's snapshot, allowing it time to take one after the last change."""
    observations = record.observations
    assert record.stored is not None
    interval_seconds = observations.topology.reservations.snapshot_interval_seconds
    for node in cluster.list_nodes([Role.REPLICA]):
        # Reading one disk must not use up the time for the next one's attempts.
        deadline = time.monotonic() + 10 + 3 * interval_seconds
        expected = compute_booking_digest(record.stored, node.region_index)
        raft_directory = cluster.get_node_directory(node.name).raft_directory
        while True:
            # A new snapshot may delete a file of the one that is being read.
            with contextlib.suppress(FileNotFoundError, StorageError, UnavailableError):
                observations.disk_digests[node.name] = read_booking_digest(
                    raft_directory, observations.marker, node.region_index
                )
            if observations.disk_digests.get(node.name) == expected or time.monotonic() > deadline:
                break
            time.sleep(0.5)
