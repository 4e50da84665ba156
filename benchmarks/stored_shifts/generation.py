"""Gives a new cluster a past: the real state machines and files, in simulated time.

Each core books one slice of the period. The slices' ledgers are added up, and their files merged.
"""

import math
import multiprocessing
import os
import shutil
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.protocol.codes import INTERVAL_MS, MAX_POWER_KW, SITE_INDEX_BITS, Kind
from cerise.protocol.control import OfferSink, SetLimit
from cerise.protocol.records import REQUEST_DTYPE, Records, join_records
from cerise.protocol.sink_names import compute_counter, encode_name
from cerise.raft.core.log import HardState
from cerise.raft.core.messages import DiskState, LogPosition
from cerise.raft.interface import Snapshot
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.segments import append_hard_state
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.state.snapshots import restore_machine
from cerise.reservations.store.compaction import merge_files, plan_merges
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.indexing import Indexer
from cerise.reservations.store.sealed_file import FileWriter, SealedFile
from cerise.reservations.store.shift_store import ShiftStore
from tests.reservations.scripted import ScriptedGrid, ScriptedRegion
from tests.reservations.support import create_change

NORTH, SOUTH, EAST = range(3)
OPERATOR_COUNT = 14
SITES_PER_OPERATOR = 543
SHIFTS_PER_SNAPSHOT = 75_000
# Beside those busy sites, each site daemon books one shift in each interval.
DAEMON_COUNT = 1500
FIRST_DAEMON_SITE_INDEX = 100_000
_MAX_DAEMON_SHARE = 0.1
_DAEMON_LEAD_INTERVAL_COUNT = 12
SINK_NAME, SINK_OWNER_INDEX = "hall", 1
_SINK_SHARE = 0.1
NORTH_TO_SOUTH = 0
_CANCELLED_SHARE = 0.1
# The limit of one interval, this far ahead, is lowered by the power of about this many shifts.
_CURTAILED_LEAD_INTERVAL_COUNT = 480
_OPEN_REVOCATION_COUNT = 20_000
_MEAN_POWER_KW = 20
_MAX_SAMPLE_COUNT = 3_200_000
_LOG_INDEX = 1000
# One call of an Indexer covers at least this many rows.
_INDEXED_ROW_COUNT = 2**22
# After its slice, a process sends the cancellations that are still due in this share of steps.
_LATER_STEP_SHARE = 0.25


class _Slice(NamedTuple):
    cluster_path: Path
    # The log time of each step that books shifts, and that at which the history ends.
    times_ms: range
    end_ms: int
    sample_count_per_step: int


class DirectoryRegion(ScriptedRegion):
    """Keeps its files in `directory`, and deletes those that its snapshot no longer names."""

    def __init__(self, grid: ScriptedGrid, index: int, directory: Path) -> None:
        super().__init__(grid, index)
        self.files = DirectoryStorage(directory)
        self.restore_snapshot(self.take_snapshot())
        self.machine.set_gateway_count(0)

    def save_snapshot(self, snapshot: Snapshot) -> None:
        previous_names = self.snapshot.file_names if self.snapshot else ()
        for name in set(previous_names).difference(snapshot.file_names):
            self.files.delete_file(name)
        super().save_snapshot(snapshot)


def create_requests(generator: np.random.Generator, time_ms: int, span_ms: int) -> Records:
    """Most shifts start within 90 minutes, and the others at any time within the horizon."""
    count = SHIFTS_PER_SNAPSHOT

    def draw(limit: int) -> Records:
        return generator.integers(0, limit, count, np.uint64)

    requests = np.zeros(count, REQUEST_DTYPE)
    requests[["kind", "destination", "route_mask"]] = (Kind.RESERVE, SOUTH, 1)
    requests["id_high"] = np.sort(time_ms - draw(min(span_ms, 5000))) << 16 | 0x7000 | draw(4096)
    requests["id_low"] = 2**63 | draw(2**62)
    requests["site_key"] = draw(OPERATOR_COUNT) << SITE_INDEX_BITS | draw(SITES_PER_OPERATOR)
    requests["power_kw"], requests["interval_count"] = 1 + draw(40), 1 + draw(12)
    leads = np.where(generator.random(count) < 0.7, draw(12), draw(540))
    requests["start_interval"] = time_ms // INTERVAL_MS + 6 + leads
    return requests


def _install_snapshot(cluster: LocalCluster, region: ScriptedRegion) -> None:
    """Index the files, and hard-link them into each replica. Only the leader reads them often."""
    directory = _get_directory(cluster, region.index)
    snapshot, metadata = region.take_snapshot(), None
    position = LogPosition(_LOG_INDEX, 1, region.grid.time_ms)
    files, indexer = region.machine.store.file_set.rows.files, Indexer(directory / "index")
    (directory / "index").mkdir()
    for _ in range(0, sum(file.info.record_count for file in files), _INDEXED_ROW_COUNT):
        indexer.update_indexes(files, region.machine.get_store_times())
    for node in cluster.alliance.list_nodes(Role.REPLICA, region.index, includes_standby=True):
        member = MemberDirectory(cluster.get_node_directory(node.name).raft_directory)
        member.create()
        # A new disk counts only while it is empty.
        append_hard_state(member.log_directory, HardState(disk_state=DiskState.ESTABLISHED))
        for name in snapshot.file_names:
            os.link(directory / name, member.files_directory / name)
        shutil.copytree(directory / "index", member.path / "index")
        metadata = SnapshotStore(member).save_snapshot(0, position, snapshot, metadata).metadata
    shutil.rmtree(directory)


def _create_grid(cluster: LocalCluster, time_ms: int) -> ScriptedGrid:
    grid = ScriptedGrid()
    grid.alliance, grid.time_ms = cluster.alliance, time_ms
    grid.regions = [
        DirectoryRegion(grid, index, _get_directory(cluster, index))
        for index in (NORTH, SOUTH, EAST)
    ]
    return grid


def _get_directory(cluster: LocalCluster, region_index: int) -> Path:
    return cluster.path / f"generated-{region_index}"


def _offer_sink(grid: ScriptedGrid) -> None:
    fields = {"name": SINK_NAME, "owner_index": SINK_OWNER_INDEX, "limit_kw": MAX_POWER_KW}
    offer = create_change(OfferSink, compute_counter(SINK_NAME), price=425_000, **fields)
    grid.regions[SOUTH].commit(changes=[offer])
    grid.exchange_messages()


def _add_sink(requests: Records, generator: np.random.Generator) -> None:
    indexes = np.flatnonzero(generator.random(len(requests)) < _SINK_SHARE)
    requests["alternative_count"][indexes], *code = encode_name(SINK_NAME)
    requests["alternative_destinations"][indexes] = code


def compute_site_keys(indexes: Records, first_site_index: int) -> Records:
    """Spread the sites with `indexes` over the operators."""
    site_indexes, operator_indexes = np.divmod(indexes, OPERATOR_COUNT)
    return operator_indexes << SITE_INDEX_BITS | first_site_index + site_indexes


def _add_daemons(
    requests: Records, generator: np.random.Generator, time_ms: int, span_ms: int
) -> None:
    share = min(DAEMON_COUNT * span_ms / INTERVAL_MS / len(requests), _MAX_DAEMON_SHARE)
    indexes = np.flatnonzero(generator.random(len(requests)) < share)
    daemon_indexes = generator.integers(0, DAEMON_COUNT, len(indexes))
    requests["site_key"][indexes] = compute_site_keys(daemon_indexes, FIRST_DAEMON_SITE_INDEX)
    requests["start_interval"][indexes] = time_ms // INTERVAL_MS + _DAEMON_LEAD_INTERVAL_COUNT


def _revoke_shifts(grid: ScriptedGrid) -> None:
    """Curtail one interval. No site acknowledges, so its revocations stay open."""
    north = grid.regions[NORTH]
    interval = grid.time_ms // INTERVAL_MS + _CURTAILED_LEAD_INTERVAL_COUNT
    excess_kw = _OPEN_REVOCATION_COUNT * _MEAN_POWER_KW
    limit_kw = max(north.get_reserved_kw(NORTH_TO_SOUTH, interval) - excess_kw, 0)
    fields = {"limit_kw": limit_kw, "start_interval": interval, "end_interval": interval + 1}
    north.commit(changes=[create_change(SetLimit, NORTH_TO_SOUTH, curtail=True, **fields)])
    previous_count = None
    while previous_count != (previous_count := north.machine.get_register("open_count")) or (
        previous_count == 0 and north.get_reserved_kw(NORTH_TO_SOUTH, interval) > limit_kw
    ):
        north.run_bulk_work()
        grid.exchange_messages()


def _generate_slice(plan: _Slice) -> tuple[list[Snapshot], Records]:
    """Return each region's snapshot at `plan.end_ms`, and a sample of the shifts that stand."""
    retain_freed_memory()
    times_ms, generator = plan.times_ms, np.random.default_rng(plan.times_ms.start)
    grid = _create_grid(LocalCluster(plan.cluster_path), times_ms.start - times_ms.step)
    north, south, _ = grid.regions
    _offer_sink(grid)
    cancelled_count = int(_CANCELLED_SHARE * SHIFTS_PER_SNAPSHOT)
    samples, cancellations = [], join_records([], REQUEST_DTYPE)
    later_step_count = math.ceil(_LATER_STEP_SHARE * len(times_ms))
    later_times_ms = np.linspace(times_ms[-1], plan.end_ms, later_step_count + 1, dtype=int)[1:]
    for step_index, time_ms in enumerate([*times_ms, *later_times_ms.tolist()]):
        step_ms, grid.time_ms = time_ms - grid.time_ms, time_ms
        # Each of these is cancelled at a random time before its start.
        remaining_ms = cancellations["start_interval"].astype(int) * INTERVAL_MS - time_ms
        is_due = generator.random(len(cancellations)) * remaining_ms < step_ms
        parts, cancellations = [cancellations.compress(is_due)], cancellations.compress(~is_due)
        if step_index < len(times_ms):
            parts.append(requests := create_requests(generator, time_ms, step_ms))
            _add_sink(requests, generator)
            _add_daemons(requests, generator, time_ms, step_ms)
            count = cancelled_count + plan.sample_count_per_step
            requests = requests.take(generator.permutation(len(requests))[:count])
            requests["kind"][:cancelled_count] = Kind.CANCEL
            cancellations = join_records([cancellations, requests[:cancelled_count]], REQUEST_DTYPE)
            samples.append(requests[cancelled_count:])
        north.commit(parts)
        for _ in range(3):
            north.send_to(south)
            south.send_to(north)
        for region in (north, south):
            region.take_snapshot()
    grid.exchange_messages()
    if north.machine.get_register("accepted_count") != len(times_ms) * SHIFTS_PER_SNAPSHOT:
        raise RuntimeError("some generated shifts were not accepted")
    return [x.take_snapshot() for x in grid.regions], join_records(samples, REQUEST_DTYPE)


def _join_slices(region: ScriptedRegion, snapshots: Sequence[Snapshot]) -> None:
    """Give `region` the state of all `snapshots`, with the files that a replica would have."""
    region.restore_snapshot(snapshots[-1])
    machine = region.machine
    ledger, file_set = machine.lines.ledger, machine.store.file_set
    files = list(file_set.files)
    for snapshot in snapshots[:-1]:
        other = restore_machine(region.index, snapshot, region.files)
        ledger.cells["booked_kw"] += other.lines.ledger.cells["booked_kw"]
        ledger.operator_kw[:] += other.lines.ledger.operator_kw
        machine.registers["accepted_count"] += other.get_register("accepted_count")
        timestamp = max(machine.get_register("timestamp"), other.get_register("timestamp"))
        machine.registers["timestamp"] = timestamp
        files += other.store.file_set.files
    times = machine.get_store_times()

    def merge_group(file_set: FileSet, group: list[SealedFile]) -> list[SealedFile]:
        with FileWriter(region.files) as writer:
            merge_files(writer, group, file_set, region.index)
        for file in group:
            region.files.delete_file(file.name)
        return writer.files

    def create_file_set() -> FileSet:
        return FileSet(files, times.timestamp, filters=file_set.filters)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        while groups := list(plan_merges(create_file_set(), times)):
            merges = [executor.submit(merge_group, create_file_set(), x) for x in groups]
            merged_files = set().union(*groups)
            files = [file for file in files if file not in merged_files]
            files += [file for merge in merges for file in merge.result()]
    machine.store = ShiftStore(machine.store.live_rows.copy(), create_file_set())
    machine.refresh_arrays()


def copy_cluster(template_directory: Path, directory: Path) -> None:
    """Copy a stopped cluster. Sealed files never change, so they are hard-linked."""

    def copy_file(source: str, destination: str) -> None:
        is_sealed = source.endswith((".shifts", ".records"))
        (os.link if is_sealed else shutil.copy2)(source, destination)

    shutil.copytree(template_directory, directory, copy_function=copy_file)


def generate_history(cluster: LocalCluster, shift_count: int, span_seconds: float) -> Records:
    """Book shifts from north to south until now. Return a sample of those that stand."""
    step_count = max(shift_count // SHIFTS_PER_SNAPSHOT, 1)
    step_ms, end_ms = int(1000 * span_seconds / step_count), int(1000 * time.time())
    times_ms = range(end_ms - (step_count - 1) * step_ms, end_ms + 1, step_ms)
    slice_length = -(-step_count // len(os.sched_getaffinity(0)))
    create_slice = partial(
        _Slice, cluster.path, end_ms=end_ms, sample_count_per_step=_MAX_SAMPLE_COUNT // step_count
    )
    starts = range(0, step_count, slice_length)
    plans = [create_slice(times_ms[start : start + slice_length]) for start in starts]
    for region_index in (NORTH, SOUTH, EAST):
        _get_directory(cluster, region_index).mkdir()
    with multiprocessing.get_context("spawn").Pool(len(plans)) as pool:
        snapshot_lists, samples = zip(*pool.map(_generate_slice, plans), strict=True)

    grid = _create_grid(cluster, end_ms)
    with ThreadPoolExecutor() as executor:
        list(executor.map(_join_slices, grid.regions, zip(*snapshot_lists, strict=True)))
        _revoke_shifts(grid)
        list(executor.map(partial(_install_snapshot, cluster), grid.regions))
    sample = join_records(samples, REQUEST_DTYPE)
    return sample.take(np.random.default_rng(0).permutation(len(sample)))
