"""Gives a new cluster a past: the real state machines and files, in simulated time."""

import os
import shutil
import time
from pathlib import Path

import numpy as np

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, Kind
from cerise.protocol.records import REQUEST_DTYPE, Records, join_records
from cerise.raft.core.log import HardState
from cerise.raft.core.messages import DiskState, LogPosition
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.segments import append_hard_state
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.reservations.store.directory import DirectoryStorage
from tests.reservations.scripted import ScriptedGrid, ScriptedRegion

NORTH, SOUTH, EAST = range(3)
OPERATOR_COUNT = 14
SITES_PER_OPERATOR = 543
SHIFTS_PER_SNAPSHOT = 75_000
_CANCELLED_SHARE = 0.02
_MAX_SAMPLE_COUNT = 3_200_000
_LOG_INDEX = 1000


def _create_requests(generator: np.random.Generator, time_ms: int, span_ms: int) -> Records:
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


def _install_snapshot(cluster: LocalCluster, region: ScriptedRegion, directory: Path) -> None:
    """Hard-link the files into each replica. Only the leader reads them in earnest."""
    snapshot, metadata = region.take_snapshot(), None
    position = LogPosition(_LOG_INDEX, 1, region.grid.time_ms)
    for node in cluster.alliance.list_nodes(Role.REPLICA, region.index):
        member = MemberDirectory(cluster.get_node_directory(node.name).raft_directory)
        member.create()
        # A new disk counts only while it is empty.
        append_hard_state(member.log_directory, HardState(disk_state=DiskState.ESTABLISHED))
        for name in snapshot.file_names:
            os.link(directory / name, member.files_directory / name)
        metadata = SnapshotStore(member).save_snapshot(0, position, snapshot, metadata).metadata
    shutil.rmtree(directory)


def generate_history(cluster: LocalCluster, shift_count: int, span_seconds: float) -> Records:
    """Book shifts from north to south until now. Return a sample of those that stand."""
    generator, grid = np.random.default_rng(0), ScriptedGrid()
    step_count = max(shift_count // SHIFTS_PER_SNAPSHOT, 1)
    step_ms = int(1000 * span_seconds / step_count)
    grid.alliance, grid.time_ms = cluster.alliance, int(1000 * time.time()) - step_count * step_ms
    grid.regions = [ScriptedRegion(grid, index) for index in (NORTH, SOUTH, EAST)]
    directories = [cluster.path / f"generated-{region.index}" for region in grid.regions]
    for region, directory in zip(grid.regions, directories, strict=True):
        directory.mkdir()
        region.files = DirectoryStorage(directory)
        region.restore_snapshot(region.take_snapshot())
        region.machine.set_gateway_count(0)

    north, south, _ = grid.regions
    cancelled_count = int(_CANCELLED_SHARE * SHIFTS_PER_SNAPSHOT)
    samples, cancellations = [], join_records([], REQUEST_DTYPE)
    for _ in range(step_count):
        grid.time_ms += step_ms
        requests = _create_requests(generator, grid.time_ms, step_ms)
        # Each of these is cancelled at a random time before its start.
        remaining_ms = cancellations["start_interval"].astype(int) * INTERVAL_MS - grid.time_ms
        is_due = generator.random(len(cancellations)) * remaining_ms < step_ms
        north.commit([requests, cancellations.compress(is_due)])
        for _ in range(3):
            north.send_to(south)
            south.send_to(north)
        for region, directory in zip((north, south), directories, strict=False):
            names = set(region.take_snapshot().file_names)
            names.update(file.name for x in region._snapshotter._changes for file in x.added)
            for path in directory.iterdir():
                if path.name not in names:
                    path.unlink()
        requests = requests.take(generator.permutation(len(requests)))
        requests["kind"][:cancelled_count] = Kind.CANCEL
        parts = [cancellations.compress(~is_due), requests[:cancelled_count]]
        cancellations = join_records(parts, REQUEST_DTYPE)
        samples.append(requests[cancelled_count:][: _MAX_SAMPLE_COUNT // step_count].copy())
    grid.exchange_messages()
    if north.machine.get_register("accepted_count") != step_count * SHIFTS_PER_SNAPSHOT:
        raise RuntimeError("some generated shifts were not accepted")
    for region, directory in zip(grid.regions, directories, strict=True):
        _install_snapshot(cluster, region, directory)
    sample = join_records(samples, REQUEST_DTYPE)
    return sample.take(generator.permutation(len(sample)))
