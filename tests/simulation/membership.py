"""Moves a member, grows a group and promotes a standby, in the steps of the commands."""

from cerise.config.alliance import SUCCESSOR_SLOT
from cerise.config.raft import STANDBY_SLOT
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.succession import describe_incarnation
from tests.simulation.disk import DiskImage
from tests.simulation.node import ConnectionReset, SimulatedNode
from tests.simulation.simulation import Group


def add_learner(group: Group, slot: int) -> SimulatedNode:
    """Start a learner on an empty disk. Each running member hears of it a little later."""
    simulation = group.nodes[0].simulation
    learner = group.learner_by_slot[slot] = SimulatedNode(simulation, group, slot)
    learner.disk.image = learner.initial_disk = DiskImage()
    simulation.nodes.append(learner)

    def receive_message(source_name: str, message: object) -> None:
        # The connections of a learner end when it takes another slot.
        if learner.slot == slot:
            learner.receive_message(source_name, message)

    simulation.network.register(learner.name, group.name, receive_message)
    learner.start()
    announce_learners(group)
    return learner


def announce_learners(group: Group) -> None:
    for node in group.nodes:
        node.call_later(0.02 * node.simulation.random.random(), group.configure_member, node)


def add_future_members(group: Group) -> list[SimulatedNode]:
    """Start the two learners of a growth. They count among `group.nodes` at once."""
    group.checker.begin_growth()
    for _ in range(2):
        slot = len(group.nodes)
        add_learner(group, slot)
        group.nodes.append(group.learner_by_slot.pop(slot))
    return group.nodes[-2:]


def begin_growth(group: Group) -> None:
    group.target_member_count = len(group.nodes)
    announce_learners(group)


def add_standby(group: Group) -> SimulatedNode:
    """Start a learner in another zone."""
    standby = add_learner(group, STANDBY_SLOT)
    standby.simulation.network.register(standby.name, "remote", standby.receive_message)
    return standby


def promote_standby(group: Group) -> None:
    """Stop the members and empty their disks, as a new epoch does. The standby must be running."""
    standby = group.learner_by_slot[STANDBY_SLOT]
    epoch = 1 + max(epoch for epoch, _ in group.checker.leaders)
    for node in group.nodes:
        node.wipe_disk()
        node.disk.image.writes.append(LogWrite(HardState(epoch=epoch)))

    def discard_and_check_leader(node: SimulatedNode) -> None:
        del group.checker.check_leader
        group.checker.discard_entries_after(node.raft.core.leader.first_index - 1)
        group.checker.check_leader(node)

    group.checker.check_leader = discard_and_check_leader
    standby.raft.promote_standby(epoch, 0)
    standby.simulation.run_until(lambda: standby.raft.epoch == epoch)


class Move:
    """Construction starts the successor as a learner."""

    def __init__(self, group: Group, slot: int) -> None:
        self._group = group
        self.predecessor = group.nodes[slot]
        self.successor = add_learner(group, SUCCESSOR_SLOT)
        self._final_position = (0, 0)

    def retire_predecessor(self) -> None:
        """End the running predecessor, which then does not start again."""
        self._final_position = self.predecessor.raft.get_durable_position()
        self.predecessor.crash()
        self.predecessor.is_destroyed = True

    def reinstate_predecessor(self) -> None:
        self.predecessor.is_destroyed = False
        self.predecessor.start()

    def is_successor_current(self) -> bool:
        """Whether the successor has every entry that the retired predecessor may have committed."""
        successor = self.successor
        return (
            successor.is_running and successor.raft.get_durable_position() >= self._final_position
        )

    def hand_over(self) -> None:
        group, predecessor, successor = self._group, self.predecessor, self.successor
        simulation = successor.simulation
        for node in group.nodes:
            successor.send(node.name, ConnectionReset())
        del group.learner_by_slot[successor.slot]
        simulation.nodes.remove(predecessor)
        group.nodes[predecessor.slot] = successor
        successor.slot, successor.name = predecessor.slot, predecessor.name
        # For the checker, what the predecessor has synced was on the slot's disk.
        successor.disk.synced_entries |= predecessor.disk.synced_entries
        simulation.network.register(successor.name, group.name, successor.receive_message)
        if successor.is_paused:
            successor.restart()
        elif successor.is_running:
            successor.raft.take_slot(successor.slot)
        announce_learners(group)


class InheritingMove(Move):
    """The predecessor only loses its connections, and the successor continues its incarnation."""

    def retire_predecessor(self) -> None:
        predecessor, group = self.predecessor, self._group
        self._set_retired_slots([predecessor.slot])
        for node in (*group.nodes, self.successor):
            if node is not predecessor:
                predecessor.send(node.name, ConnectionReset())
        predecessor.send_message = lambda *_: None
        predecessor.simulation.network.register(predecessor.name, group.name, lambda *_: None)
        # Messages that are in flight must not change what it has described.
        predecessor._dispatch_message = lambda *_: None
        self._final_position = predecessor.raft.get_final_position()
        self._incarnation = describe_incarnation(predecessor.raft.state)

    def reinstate_predecessor(self) -> None:
        predecessor = self.predecessor
        del predecessor.send_message, predecessor._dispatch_message
        network = predecessor.simulation.network
        network.register(predecessor.name, self._group.name, predecessor.receive_message)
        self._set_retired_slots([])

    def hand_over(self) -> None:
        predecessor = self.predecessor
        predecessor.is_destroyed = True
        predecessor.crash(is_power_loss=True)
        self.successor.raft.predecessor = self._incarnation
        super().hand_over()
        self._set_retired_slots([])

    def _set_retired_slots(self, slots: list[int]) -> None:
        for node in self._group.nodes:
            node.raft.set_retired_slots(slots)
