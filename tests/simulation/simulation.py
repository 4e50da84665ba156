"""A deterministic simulation of any number of Raft groups and their clients."""

from collections.abc import Callable
from typing import Any

from cerise.raft.core.timing import RaftOptions
from tests.simulation.checker import SafetyChecker
from tests.simulation.events import EventQueue
from tests.simulation.network import Endpoint, MessageHandler, Network
from tests.simulation.node import START_WALL_TIME_MS, SimulatedNode

# Production timers, with limits so small that short runs read from disk and transfer snapshots.
SIMULATION_OPTIONS = RaftOptions(
    max_message_bytes=4096,
    max_inflight_bytes=32_768,
    catch_up_window_bytes=2048,
    max_cached_bytes=8192,
    max_retained_bytes=12_000,
    transfer_retry_seconds=0.05,
    disk_stall_seconds=0.3,
)


class Group:
    """The nodes of one Raft group, named `<group name>-<slot>`."""

    def __init__(
        self,
        simulation: "Simulation",
        name: str,
        member_count: int,
        create_application: Callable[[SimulatedNode], Any],
        options: RaftOptions,
    ) -> None:
        self.name = name
        self.options = options
        self.create_application = create_application
        self.nodes = [SimulatedNode(simulation, self, slot) for slot in range(member_count)]
        self.member_count = self.target_member_count = member_count
        self.learner_by_slot: dict[int, SimulatedNode] = {}
        self.checker = SafetyChecker(self.nodes)

    def configure_member(self, node: SimulatedNode) -> None:
        """Tell a running node what the manifest would."""
        slots = {*range(self.member_count, len(self.nodes)), *self.learner_by_slot}
        node.raft.set_learner_slots(slots - {node.slot})
        node.raft.set_target_member_count(self.target_member_count)

    def get_node(self, slot: int) -> SimulatedNode | None:
        return self.nodes[slot] if slot < len(self.nodes) else self.learner_by_slot.get(slot)

    @property
    def node_names(self) -> list[str]:
        return [node.name for node in self.nodes]

    def get_leader(self) -> SimulatedNode | None:
        """Return the running, unpaused leader with the highest term, if any."""
        leaders = [n for n in self.nodes if n.is_running and not n.is_paused and n.raft.is_leader]
        return max(leaders, key=lambda node: node.raft.term, default=None)

    def is_healthy(self) -> bool:
        """Whether every member is running, has recovered and follows the same leader."""
        leader = self.get_leader()
        return leader is not None and all(
            node.is_running
            and not node.raft.is_recovering
            and (node.raft.leader_slot, node.raft.term) == (leader.slot, leader.raft.term)
            for node in self.nodes
        )

    def is_converged(self) -> bool:
        """Whether the group is healthy and every member has applied the leader's whole log."""
        return self.is_healthy() and all(
            node.raft.applied_index == node.raft.state.log.last_index == len(self.checker.entries)
            for node in self.nodes
        )


class Simulation(EventQueue):
    """The same seed and the same calls give the same run."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.network = Network(self)
        self.groups: list[Group] = []
        self.nodes: list[SimulatedNode] = []

    def get_true_time_ms(self) -> int:
        return START_WALL_TIME_MS + int(1000 * self.now)

    def add_group(
        self,
        name: str,
        member_count: int,
        create_application: Callable[[SimulatedNode], Any],
        options: RaftOptions = SIMULATION_OPTIONS,
        is_wide_area: bool = False,
    ) -> Group:
        """Add a group in the zone `name`, or with a zone for each node if `is_wide_area`.

        Its nodes start with the first event. `create_application` runs at every start of a node.
        """
        group = Group(self, name, member_count, create_application, options)
        self.groups.append(group)
        self.nodes += group.nodes
        for node in group.nodes:
            self.network.register(
                node.name, node.name if is_wide_area else name, node.receive_message
            )
            self.call_later(0, node.start)
        return group

    def add_endpoint(self, name: str, handler: MessageHandler, zone: str = "") -> Endpoint:
        """Add a client whose `handler(source_name, message)` receives what is sent to `name`."""
        self.network.register(name, zone, handler)
        return Endpoint(self.network, name)
