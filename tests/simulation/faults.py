"""Random, overlapping faults for every group of a simulation."""

from collections import Counter
from collections.abc import Callable, Collection

from cerise.raft.core.resumption import attest_members, list_resumable_incarnation_ids
from cerise.raft.member.member import RaftMember
from tests.simulation.disk import DiskImage
from tests.simulation.node import SimulatedNode
from tests.simulation.simulation import Group, Simulation

DAY_MS = 86_400_000


class RandomFaults:
    """Stays within the fault model: at most a minority of a group has lost data.

    Each run enables a random subset of the fault kinds, so that rare combinations get their turn.
    """

    def __init__(
        self,
        simulation: Simulation,
        mean_gap_seconds: float = 0.1,
        excluded_kinds: Collection[str] = (),
        required_kinds: Collection[str] = (),
    ) -> None:
        self._simulation = simulation
        self._random = simulation.random
        self._mean_gap_seconds = mean_gap_seconds
        self._old_disks: dict[str, list[DiskImage]] = {}
        self._stopping_member_by_name: dict[str, RaftMember] = {}
        self._is_healed = False
        self.counts: Counter[str] = Counter()
        injectors: dict[str, Callable[[SimulatedNode], None]] = {
            "crash": self._crash_node,
            "group_power_loss": self._cut_group_power,
            "pause": self._pause_node,
            "planned_stop": self._stop_node,
            "wiped_disk": self._wipe_disk,
            "old_disk": self._restore_old_disk,
            "corrupt_disk": self._corrupt_disk,
            "slow_disk": self._slow_disk,
            "stalled_disk": self._stall_disk,
            "full_disk": self._fill_disk,
            "clock_jump": self._jump_clock,
            "majority_clock_step": self._step_majority_clocks,
            "second_restart": self._restart_second_member,
            "resumption": self._resume_group,
            "partition": self._partition_group,
            "group_isolation": self._isolate_group,
            "lossy_network": self._degrade_network,
        }
        kinds = [kind for kind in injectors if kind not in excluded_kinds]
        self._kinds = self._random.sample(kinds, self._random.randint(len(kinds) // 3, len(kinds)))
        self._kinds += required_kinds
        self._injectors = injectors

    @property
    def is_healed(self) -> bool:
        return self._is_healed

    def run(self, duration_seconds: float) -> None:
        """Advance the simulation while injecting faults. Some of them last until `heal`."""
        simulation = self._simulation
        self._is_healed = False
        end_time = simulation.now + duration_seconds
        while simulation.now < end_time:
            gap_seconds = self._random.expovariate(1 / self._mean_gap_seconds)
            simulation.run_for(min(gap_seconds, end_time - simulation.now + 1e-6))
            self.inject_random_fault()

    def inject_random_fault(self) -> None:
        group = self._random.choice(self._simulation.groups)
        node = self._random.choice(group.nodes)
        self._old_disks.setdefault(node.name, []).append(node.copy_disk())
        if self._random.random() < 0.5:
            node = group.get_leader() or node
        self._inject_fault(self._random.choice(self._kinds), node)

    def heal(self) -> None:
        """End every fault and start every node."""
        self._is_healed = True
        self._simulation.network.heal()
        for node in self._simulation.nodes:
            self._heal_node(node)

    def _inject_fault(self, kind: str, node: SimulatedNode) -> None:
        self.counts[kind] += 1
        self._injectors[kind](node)

    def _heal_node(self, node: SimulatedNode) -> None:
        node.is_disk_stalled = node.disk.is_full = node.is_disk_nearly_full = False
        node.clock_offset_ms = 0
        node.sync_seconds = min(node.sync_seconds, 0.001)
        if self._stopping_member_by_name.get(node.name) is node.raft:
            # Finish the planned stop now, or its timer would crash the node after healing.
            node.crash()
        node.resume()
        node.start()

    def _undo_later(self, undo: Callable[..., None], *arguments: object) -> None:
        delay_seconds = self._mean_gap_seconds * self._random.choice([0.02, 0.5, 2, 6])
        self._simulation.call_later(delay_seconds * self._random.random(), undo, *arguments)

    def _crash_node(self, node: SimulatedNode) -> None:
        node.crash(is_power_loss=self._random.random() < 0.5)
        self._undo_later(node.start)

    def _cut_group_power(self, node: SimulatedNode) -> None:
        for member in node.group.nodes:
            member.crash(is_power_loss=True)
            self._undo_later(member.start)

    def _pause_node(self, node: SimulatedNode) -> None:
        node.pause()
        self._undo_later(node.resume)

    def _stop_node(self, node: SimulatedNode) -> None:
        if node.is_running:
            node.raft.begin_stop()
            self._stopping_member_by_name[node.name] = node.raft
            node.call_later(0.02, self._crash_node, node)

    def _may_lose_data(self, node: SimulatedNode) -> bool:
        # A corrupted file can go unnoticed for long, so such a node always counts.
        group = node.group
        affected = [n for n in group.nodes if n is node or n.has_lost_data or n.is_corrupted]
        return _is_minority(affected, group)

    def _wipe_disk(self, node: SimulatedNode) -> None:
        if self._may_lose_data(node):
            # Every second one is copied again from the output of `cerise init`.
            is_copy = self.counts["wiped_disk"] % 2
            node.restore_old_disk(node.initial_disk if is_copy else DiskImage())
            self._undo_later(node.start)

    def _restore_old_disk(self, node: SimulatedNode) -> None:
        if self._may_lose_data(node) and node.name in self._old_disks:
            node.restore_old_disk(self._random.choice(self._old_disks[node.name]))
            self._undo_later(node.start)

    def _corrupt_disk(self, node: SimulatedNode) -> None:
        if not self._may_lose_data(node):
            return
        if node.files and self._random.random() < 0.5:
            node.corrupt_file(self._random.choice(sorted(node.files)))
        else:
            node.corrupt_log()
        self._undo_later(node.start)

    def _slow_disk(self, node: SimulatedNode) -> None:
        node.sync_seconds = self._random.choice([0.005, 0.02, 0.1])
        self._undo_later(setattr, node, "sync_seconds", 0.0007)

    def _stall_disk(self, node: SimulatedNode) -> None:
        node.is_disk_stalled = True
        self._undo_later(setattr, node, "is_disk_stalled", False)

    def _fill_disk(self, node: SimulatedNode) -> None:
        node.disk.is_full = True
        self._undo_later(setattr, node.disk, "is_full", False)

    def _jump_clock(self, node: SimulatedNode) -> None:
        # The leader remembers a member's last reported time, so always the same slots jump.
        group = node.group
        jumping_node = group.nodes[node.slot % max(1, group.member_count // 2)]
        if _is_minority([jumping_node], group):
            jumping_node.clock_offset_ms = self._random.choice([-DAY_MS, -5000, 5000, DAY_MS])
            self._undo_later(setattr, jumping_node, "clock_offset_ms", 0)
            if jumping_node.clock_offset_ms == 5000 and "majority_clock_step" in self._kinds:
                # Log time may follow this clock while the others are further off.
                group.checker.max_time_error_ms = 5000

    def _step_majority_clocks(self, _node: SimulatedNode) -> None:
        # Wrong clocks in most groups would confirm each other.
        nodes = self._simulation.groups[0].nodes
        offset_ms = self._random.choice([-DAY_MS, DAY_MS // 24, 10 * DAY_MS])
        stepped_count = self._random.randint(len(nodes) // 2 + 1, len(nodes))
        if not nodes[0].group.options.confirms_own_clock:
            for member in self._random.sample(nodes, stepped_count):
                member.clock_offset_ms = offset_ms
                self._undo_later(setattr, member, "clock_offset_ms", 0)
            if self._random.random() < 0.3:
                self._cut_group_power(nodes[0])

    def _restart_second_member(self, node: SimulatedNode) -> None:
        """Keep `node` away for long enough to be fenced, and meanwhile restart another member."""
        network = self._simulation.network
        absence_seconds = self._random.uniform(0.3, 1.2)
        begin, end = self._random.choice(
            [
                (node.crash, node.start),
                (node.pause, node.resume),
                (lambda: network.isolate([node.name]), network.heal),
                (lambda: network.partition([node.name], network.names, True), network.heal),
            ]
        )
        begin()
        self._simulation.call_later(absence_seconds, end)
        for _ in range(self._random.randint(1, 3)):
            restart = self._random.choice(
                [self._crash_node, self._wipe_disk, self._restore_old_disk]
            )
            second = self._random.choice([n for n in node.group.nodes if n is not node])
            delay_seconds = self._random.uniform(0.18, absence_seconds + 0.1)
            self._simulation.call_later(delay_seconds, self._inject_unless_healed, restart, second)

    def _inject_unless_healed(
        self, inject: Callable[[SimulatedNode], None], node: SimulatedNode
    ) -> None:
        if not self._is_healed:
            inject(node)

    def _resume_group(self, node: SimulatedNode) -> None:
        """Cut the group's power, keep `node` down, and let an operator resume the others."""
        for member in node.group.nodes:
            member.crash(is_power_loss=True)
            self._simulation.call_later(0.7 if member is node else 0.02, member.start)
        delay_seconds = self._random.uniform(0.1, 0.7)
        self._simulation.call_later(delay_seconds, _vouch_if_true, node.group)

    def _partition_group(self, node: SimulatedNode) -> None:
        others = [name for name in node.group.node_names if name != node.name]
        self._random.shuffle(others)
        first = [node.name, *others[: self._random.randrange(max(1, len(others) // 2))]]
        second = others[len(first) - 1 :]
        if self._random.random() < 0.3:
            second = second[:1]
        if self._random.random() < 0.5:
            first, second = second, first
        self._simulation.network.partition(first, second, one_way=self._random.random() < 0.4)
        self._undo_later(self._simulation.network.heal)

    def _isolate_group(self, node: SimulatedNode) -> None:
        self._simulation.network.isolate(node.group.node_names)
        self._undo_later(self._simulation.network.heal)

    def _degrade_network(self, _node: SimulatedNode) -> None:
        network = self._simulation.network
        network.loss_probability = self._random.choice([0.0, 0.02, 0.3])
        network.duplicate_probability = self._random.choice([0.0, 0.05, 0.3])
        network.delay_probability = self._random.choice([0.02, 0.2, 0.6])
        self._undo_later(network.heal)


def _vouch_if_true(group: Group) -> None:
    """Do what `cerise node resume` does, unless a disk is an old copy that looks established."""
    if not any(node.has_lost_data for node in group.nodes):
        for node in group.nodes:
            if (
                node.is_running
                and node.raft.leader_slot is None
                and list_resumable_incarnation_ids(node.raft.state)
            ):
                attest_members(node.raft.state)
                group.checker.counts["vouchers"] += 1
                return


def _is_minority(nodes: Collection[SimulatedNode], group: Group) -> bool:
    """During a growth, they must also be a minority of the old members."""
    old_count = group.checker.old_member_count or len(group.nodes)
    old_nodes = [node for node in nodes if node.slot < old_count]
    return 2 * len(nodes) < len(group.nodes) and 2 * len(old_nodes) < old_count
