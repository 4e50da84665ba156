"""Liveness mode: only a majority of each group is healed, and it must commit without the rest."""

from collections import Counter
from collections.abc import Callable

from tests.simulation.events import InvariantError
from tests.simulation.faults import RandomFaults
from tests.simulation.node import SimulatedNode
from tests.simulation.simulation import Group, Simulation

# A restarted member counts only after its Rejoin, which a bare majority cannot commit. So the
# healed majority gets only the faults that its processes survive.
_TRANSIENT_KINDS = (
    "pause",
    "slow_disk",
    "stalled_disk",
    "full_disk",
    "partition",
    "group_isolation",
    "lossy_network",
)
_EXCLUDED_KINDS = (
    "group_power_loss",
    "second_restart",
    "resumption",
    "clock_jump",
    "majority_clock_step",
)
# Below `fence_before_stop_seconds`, after which a silent member is fenced by design.
_FAULT_SECONDS = 0.9
# Longer than a delayed message, and than the disk stall after which a leader resigns.
_SETTLING_SECONDS = 0.6


class MinorityFaults(RandomFaults):
    """Random faults of which those outside a random majority of each group become permanent."""

    def __init__(self, simulation: Simulation, mean_gap_seconds: float) -> None:
        super().__init__(simulation, mean_gap_seconds, _EXCLUDED_KINDS, required_kinds=("pause",))
        self._minority = [
            node
            for group in simulation.groups
            for node in self._random.sample(group.nodes, len(group.nodes) // 2)
        ]
        self._permanent_faults: list[Callable[[], None]] = []
        self._is_frozen = False

    def check_liveness(self, require_progress: Callable[[], None]) -> Counter[str]:
        """Inject faults and heal the majorities, then the rest. Return the counts of faults.

        `require_progress` must raise unless new requests are decided.
        """
        simulation = self._simulation
        # Most random faults are short. So every minority member also gets one that lasts, and
        # then one member of each majority is paused for longer than any timeout.
        self.run(_FAULT_SECONDS / 4)
        self._permanent_faults = [self._choose_permanent_fault(node) for node in self._minority]
        self._inject_permanent_faults()
        self.run(_FAULT_SECONDS / 4)
        for group in simulation.groups:
            self._random.choice([x for x in group.nodes if x not in self._minority]).pause()
        self.run(_FAULT_SECONDS / 2)
        self._heal_majority()
        healed_terms = [_get_highest_term(group) for group in simulation.groups]
        simulation.run_for(_SETTLING_SECONDS)
        require_progress()
        self._check_return_of_minority(healed_terms)
        return self.counts

    def _inject_fault(self, kind: str, node: SimulatedNode) -> None:
        if node not in self._minority and kind not in _TRANSIENT_KINDS:
            kind = self._random.choice(_TRANSIENT_KINDS)
        super()._inject_fault(kind, node)

    def _undo_later(self, undo: Callable[..., None], *arguments: object) -> None:
        def undo_unless_frozen() -> None:
            if not self._is_frozen:
                undo(*arguments)
                self._inject_permanent_faults()

        super()._undo_later(undo_unless_frozen)

    def _inject_permanent_faults(self) -> None:
        for inject in self._permanent_faults:
            inject()

    def _choose_permanent_fault(self, node: SimulatedNode) -> Callable[[], None]:
        network = self._simulation.network
        peers = [name for name in node.group.node_names if name != node.name]
        peer = self._random.choice(peers)
        return self._random.choice(
            [
                lambda: setattr(node, "is_disk_stalled", True),
                lambda: setattr(node.disk, "is_full", True),
                lambda: setattr(node, "is_disk_nearly_full", True),
                lambda: node.crash(is_power_loss=self._random.random() < 0.5),
                node.pause,
                lambda: network.partition([node.name], peers),
                lambda: network.partition([node.name], peers, one_way=True),
                lambda: network.partition(peers, [node.name], one_way=True),
                lambda: network.partition([node.name], [peer]),
            ]
        )

    def _heal_majority(self) -> None:
        self._is_frozen = True
        simulation, network = self._simulation, self._simulation.network
        blocked_pairs = [
            pair
            for node in self._minority
            for name in node.group.node_names
            for pair in ((node.name, name), (name, node.name))
            if not network.is_reachable(*pair)
        ]
        network.heal()
        for source, destination in blocked_pairs:
            network.partition([source], [destination], one_way=True)
        for node in simulation.nodes:
            if node not in self._minority:
                self._heal_node(node)

    def _check_return_of_minority(self, healed_terms: list[int]) -> None:
        simulation = self._simulation
        simulation.run_until(lambda: all(group.get_leader() for group in simulation.groups))
        term_by_group = {
            group: term
            for group, healed_term in zip(simulation.groups, healed_terms, strict=True)
            # A member that began an election before it was cut off can follow no earlier term.
            # That is the only exemption, so its term must not have risen since.
            if not (term := group.get_leader().raft.term) < healed_term == _get_highest_term(group)
        }
        self.heal()
        simulation.run_until(lambda: all(group.is_healthy() for group in simulation.groups))
        simulation.run_for(_SETTLING_SECONDS)
        for group, term in term_by_group.items():
            if _get_highest_term(group) != term:
                raise InvariantError(
                    f"seed={simulation.seed}: a returning member of {group.name} causes an election"
                )
        self.counts["returns_without_election"] += len(term_by_group)
        self.counts["returns_with_later_term"] += len(simulation.groups) - len(term_by_group)


def _get_highest_term(group: Group) -> int:
    return max(node.raft.state.hard_state.term for node in group.nodes)
