"""The machines of several regions, their manifests, and the loss and recovery of their disks."""

import math
import sys
from collections import defaultdict
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from cerise.cluster.recovery_plan import is_committed_prefix
from cerise.config.alliance import Alliance, RegionRecovery
from cerise.protocol.codes import Kind, Reason
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import DiskState
from cerise.raft.storage.force_recovery import (
    MAX_CACHED_BYTES,
    choose_next_epoch,
    create_forced_write,
)
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import load_state
from cerise.reservations.node.control_service import get_status
from cerise.reservations.node.log_copies import LogCopy
from cerise.reservations.node.metrics import describe_replica
from cerise.reservations.peers import frame
from cerise.reservations.records import REPLY_MESSAGE_DTYPE
from cerise.reservations.state.entry_codec import decode_commit_record
from cerise.reservations.table.packing import get_unpacked_size, unpack_into
from tests.reservations.simulation.grid import compute_digest
from tests.reservations.simulation.nodes import SimulatedReplica
from tests.simulation.disk import DiskImage, SimulatedDisk

_ENTRIES_PER_COMPARISON = 8


@dataclass
class Manifest:
    alliance: Alliance
    # By region, the group whose addresses this revision has.
    groups: list


class FaultLog:
    """Each fault and each no vote. The checker knows nothing else of the servers."""

    def __init__(self):
        # By group, when it was lost, replaced or rolled back.
        self.loss_seconds = {}
        # By region or by (sender, receiver), the [start, end] of each outage or partition.
        self.outages = defaultdict(list)
        self.rolled_back_regions = set()
        # The groups that started from old copies, and that no peer has contradicted.
        self.rolled_back_groups = set()
        # The `id_low` of each shift against which a region has voted.
        self.opposed_ids = set()

    def record_votes(self, payload):
        is_chunk = payload[:2] == bytes([frame.FRAME_MARKER, frame.FrameType.CHUNK])
        if is_chunk and (size := np.frombuffer(payload, frame.HEADER_DTYPE, 1)["message_size"][0]):
            packed = np.frombuffer(payload, np.uint8, size, frame.HEADER_SIZE).copy()
            unpacked = np.empty(get_unpacked_size(packed), np.uint8)
            assert unpack_into(packed, frame.MESSAGE_SIZE, unpacked) >= 0
            rows = unpacked.view(REPLY_MESSAGE_DTYPE)
            is_no_vote = (rows["kind"] == Kind.VOTE) & (rows["reason"] != Reason.NONE)
            self.opposed_ids.update(rows["id_low"][is_no_vote].tolist())

    def is_recovering(self, region, seconds):
        """Return whether `region` had lost a group and did not serve yet at `seconds`."""
        # An outage until sys.maxsize stands for the faults of single nodes.
        return any(x <= seconds <= y != sys.maxsize for x, y in self.outages[region])

    def is_lost(self, group, seconds=math.inf):
        return group in self.loss_seconds and self.loss_seconds[group] <= seconds

    def has_outage(self, subject, start_seconds=0, end_seconds=math.inf):
        return any(x <= end_seconds and start_seconds <= y for x, y in self.outages[subject])


class DiskCopy:
    """A copy of one replica's disk, and what `cerise region recover` would read from it."""

    def __init__(self, node=None):
        self.image = node.copy_disk() if node else DiskImage()
        self.committed_entries = node.group.checker.entries if node else []
        disk = SimulatedDisk(start_sync=None)
        disk.image = self.image.copy()
        hard_state, log, *_ = load_state(disk, SnapshotStore(disk), MAX_CACHED_BYTES)
        self.snapshot_index = log.base.log_index
        self.truncation = write = create_forced_write(hard_state, log, decode_commit_record)
        log_index = write.previous_index if write.records else self.snapshot_index
        self.log_copy = LogCopy("", hard_state.epoch, log_index)

    def create_founder_image(self, epoch):
        hard_state = replace(self.truncation.hard_state, epoch=epoch, disk_state=DiskState.FORCED)
        image = self.image.copy()
        image.writes.append(replace(self.truncation, hard_state=hard_state))
        return image


class _Machine:
    """One machine's manifest, which outlasts its process. It is a `SimulatedReplica`'s grid."""

    writes_version_4, handle_last_vote = False, None

    def __init__(self, deployment, manifest):
        self.deployment, self.generator = deployment, deployment.generator
        self.alliance, self.groups = manifest.alliance, manifest.groups

    def record_sent_responses(self, _replica, _responses):
        """Only what reaches a site counts."""

    def check_agreement(self, replica):
        if replica.applied_index % _ENTRIES_PER_COMPARISON == 0:
            key = replica.group.name, replica.applied_index
            digest = compute_digest(replica.machine)
            assert self.deployment.digests.setdefault(key, digest) == digest, f"diverged at {key}"


class _Replica(SimulatedReplica):
    def __init__(self, deployment, region, node):
        super().__init__(deployment.machines[node.name], region, node)
        self.group, self._deployment = node.group, deployment

    def handle_message(self, source_name, message):
        if message[0] == "stream":
            deployment, region = self._deployment, self.machine.region
            deployment.fault_log.record_votes(bytes(message[3]))
            listener = deployment.listeners.get(region)
            if listener is not None and listener is not self.group:
                listener.nodes[self._node.slot].receive_message(source_name, message)
            now = deployment.simulation.now
            if deployment.fault_log.has_outage((message[1], region), now, now):
                return
        super().handle_message(source_name, message)


class Deployment:
    """Every recovery or rollback makes a new group, so that the previous one can keep running."""

    def __init__(self, simulation, alliance):
        self.simulation, self.generator = simulation, simulation.random
        self.regions = range(len(alliance.topology.regions))
        self.manifest = Manifest(alliance, [])
        self.machines, self.digests = {}, {}
        # By region, a replaced group that also gets the frames for its successor.
        self.listeners = {}
        self.gateways = defaultdict(list)
        # The groups that a recovery has started since all regions last served.
        self.rebuilding_groups = set()
        self.fault_log = FaultLog()
        self.groups.extend(self._add_group(region) for region in self.regions)

    @property
    def groups(self):
        return self.manifest.groups

    def _add_group(self, region):
        group = self.simulation.add_group(
            f"region{region}.{len(self.simulation.groups)}",
            self.manifest.alliance.topology.regions[region].replica_count,
            partial(_Replica, self, region),
        )
        self.machines |= {name: _Machine(self, self.manifest) for name in group.node_names}
        return group

    def _replace_group(self, region, alliance, images, committed_entries):
        self.manifest = Manifest(alliance, list(self.groups))
        self.groups[region] = group = self._add_group(region)
        group.checker.entries = committed_entries
        for node, image in zip(group.nodes, images, strict=True):
            node.disk.image = image
        return group

    def cut_link(self, sender, receiver, duration_seconds):
        now = self.simulation.now
        self.fault_log.outages[sender, receiver].append([now, now + duration_seconds])

    def heal_links(self, links, delay_seconds=0.0):
        for outage in (each for link in links for each in self.fault_log.outages[link]):
            outage[1] = min(outage[1], self.simulation.now + delay_seconds)

    def lose_group(self, group, keeps_running=False):
        if group in self.groups:
            self.fault_log.loss_seconds.setdefault(group, self.simulation.now)
            self.fault_log.outages[self.groups.index(group)].append([self.simulation.now, math.inf])
        for node in () if keeps_running else group.nodes:
            node.is_destroyed = True
            node.crash(is_power_loss=True)

    def end_outages(self):
        """Call when every region serves."""
        self.rebuilding_groups.clear()
        for outage in (each for region in self.regions for each in self.fault_log.outages[region]):
            if outage[1] == math.inf:
                outage[1] = self.simulation.now

    def destroy_replaced_groups(self):
        for group in self.simulation.groups:
            if group not in self.groups:
                self.lose_group(group)

    def is_usable(self, region, copy):
        return is_committed_prefix(copy.log_copy, self.manifest.alliance.list_recoveries(region))

    def recover_region(self, region, copy, unreachable_groups=()):
        """Do what `cerise region recover` does. Only the new group has the revision at first."""
        alliance, source = self.manifest.alliance, copy.log_copy
        time_seconds = self.simulation.get_true_time_ms() / 1000
        epoch = choose_next_epoch(alliance.get_region_epoch(region), time_seconds)
        is_rolled_back = self.get_cause(region) in ("rolled_back", "cold_start")
        if self.get_cause(region) == "rolled_back":
            self.fault_log.rolled_back_groups.discard(self.groups[region])
        source_index = 0 if is_rolled_back else source.log_index
        recovery = RegionRecovery(region, epoch, "", source.epoch, source_index)
        alliance = replace(
            alliance, revision=alliance.revision + 1, recoveries=(*alliance.recoveries, recovery)
        )
        images = [DiskImage([LogWrite(HardState(epoch=epoch))]) for _ in self.groups[region].nodes]
        images[self.generator.randrange(len(images))] = copy.create_founder_image(epoch)
        self._replace_group(region, alliance, images, copy.committed_entries[: source.log_index])
        self.rebuilding_groups.add(self.groups[region])
        for node in self.groups[region].nodes:
            node.has_lost_data = True
        for other in self.regions:
            delay_seconds = self.generator.choice([0.01, 0.1, 0.5])
            is_reached = other != region and self.groups[other] not in unreachable_groups
            for node in self.groups[other].nodes if is_reached else ():
                install = partial(self._install_manifest, node, self.manifest)
                self.simulation.call_later(delay_seconds * self.generator.uniform(0.5, 1), install)
        for gateway in self.gateways[region]:
            delay_seconds = self.generator.choice([0.05, 0.5, 2.0]) * self.generator.random()
            self.simulation.call_later(delay_seconds, gateway.follow_group, self.groups[region])

    def roll_back_region(self, region, copies):
        """Start every machine from its old disk. No manifest records that."""
        self.lose_group(previous := self.groups[region])
        self.fault_log.rolled_back_regions.add(region)
        entries = copies[0].committed_entries[: max(copy.snapshot_index for copy in copies)]
        images = [copy.image.copy() for copy in copies]
        group = self._replace_group(region, self.manifest.alliance, images, entries)
        self.fault_log.rolled_back_groups.add(group)
        for machine in self.machines.values():
            machine.groups[:] = [group if each is previous else each for each in machine.groups]
        for gateway in self.gateways[region]:
            gateway.follow_group(group)

    def _install_manifest(self, node, manifest):
        machine = self.machines[node.name]
        if manifest.alliance.revision > machine.alliance.revision and node.group in self.groups:
            machine.alliance, machine.groups = manifest.alliance, manifest.groups
            node.call_later(0, lambda: node.application.update_alliance(machine.alliance))

    def needs_administrator(self, region):
        """Return whether the status asks whether the region's disks are old copies."""
        leader = self.groups[region].get_leader()
        return self.get_cause(region) == "cold_start" and bool(
            describe_replica(leader.application)["needs_recovery"]
        )

    def has_recovering_peer(self, region):
        """Return whether another region has got a new epoch, and has not served since."""
        return any(
            self.groups[peer] in self.rebuilding_groups for peer in self.regions if peer != region
        )

    def resume_region(self, region):
        """Do what `cerise node resume` does in a cold start."""
        node = self.groups[region].get_leader()
        node.call_later(0, lambda: (x := node.application.leader) and x.cold_start.confirm_log())

    def get_cause(self, region):
        """Return why the region does not serve, as its status shows, or "" if it serves."""
        leader = self.groups[region].get_leader()
        if leader is None:
            return "no_leader"
        machine = leader.application.machine
        if (
            machine.configuration.revision < 0
            or machine.streams.get_own_epoch() < leader.raft.epoch
        ):
            return "rebuilding"
        status = get_status(leader.application)
        is_halted = any(stream.halted for stream in status.streams)
        return "rolled_back" if is_halted else status.rejection_cause
