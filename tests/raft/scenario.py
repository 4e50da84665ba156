"""One simulated group that runs the ledger, and the randomized run of a seed."""

import dataclasses
import functools
from collections import Counter

from cerise.raft.core.messages import CHUNK_BYTES
from cerise.raft.core.timing import WIDE_AREA_OPTIONS, RaftOptions
from tests.raft.compiled_ledger import CompiledLedger
from tests.raft.ledger import Ledger, chain_digest
from tests.simulation.events import InvariantError
from tests.simulation.faults import RandomFaults
from tests.simulation.node import SimulatedNode
from tests.simulation.simulation import SIMULATION_OPTIONS, Simulation

NO_SNAPSHOTS = 10**9
# The aggregators' window, which holds several snapshot chunks.
_LARGE_WINDOW_OPTIONS = dataclasses.replace(
    SIMULATION_OPTIONS, catch_up_window_bytes=WIDE_AREA_OPTIONS.catch_up_window_bytes
)


class Scenario:
    """Starts a group and waits until all of its members have recovered."""

    def __init__(
        self,
        seed: int = 0,
        member_count: int = 3,
        snapshot_interval: int = NO_SNAPSHOTS,
        file_size: int = 100,
        options: RaftOptions = SIMULATION_OPTIONS,
        is_wide_area: bool = False,
        ledger_class: type[Ledger] = Ledger,
    ) -> None:
        self.simulation = Simulation(seed)
        self.network = self.simulation.network
        self.group = self.simulation.add_group(
            "group",
            member_count,
            lambda node: ledger_class(node, snapshot_interval, file_size),
            options,
            is_wide_area,
        )
        self.nodes = self.group.nodes
        self.run_for = self.simulation.run_for
        self.run_until = self.simulation.run_until
        self._is_load_running = False
        self._proposal_count = 0
        self.run_until(self.group.is_converged)

    def get_leader(self) -> SimulatedNode:
        self.run_until(self.group.get_leader)
        leader = self.group.get_leader()
        assert leader is not None
        return leader

    def list_nodes_leader_first(self) -> list[SimulatedNode]:
        leader = self.get_leader()
        return [leader, *(node for node in self.nodes if node is not leader)]

    def is_committed(self, payload: bytes) -> bool:
        return any(payload in entry.payload for entry in reversed(self.group.checker.entries))

    def commit_payload(self, payload: bytes, timeout_seconds: float = 5.0) -> None:
        """Propose `payload` to the current leader once, and wait until it is applied."""
        self.get_leader().application.propose(payload)
        self.run_until(lambda: self.is_committed(payload), timeout_seconds)

    def start_load(self, mean_gap_seconds: float = 0.005) -> None:
        """Send proposals and reads to every member that claims to lead, until `stop_load`."""
        self._is_load_running = True
        self._send_requests(mean_gap_seconds)

    def stop_load(self) -> None:
        self._is_load_running = False

    def check_progress(self) -> None:
        """Require new commits, and then the same state everywhere as a replay of the log gives."""
        entries = self.group.checker.entries
        target_count = len(entries) + 5
        if not self._is_load_running:
            self.start_load()
        self.run_until(lambda: len(entries) >= target_count and self.group.is_healthy())
        self.stop_load()
        self.run_until(self.group.is_converged)
        digest = functools.reduce(chain_digest, (entry.payload for entry in entries), b"")
        for node in self.nodes:
            if node.application.state.digest != digest:
                raise InvariantError(f"seed={self.simulation.seed}: {node.name} has diverged")

    def has_final_state(self, node: SimulatedNode) -> bool:
        """After `check_progress`: whether a learner has the members' state."""
        return node.is_running and node.application.state.digest == (
            self.nodes[0].application.state.digest
        )

    def _send_requests(self, mean_gap_seconds: float) -> None:
        if not self._is_load_running:
            return
        random = self.simulation.random
        for node in (*self.nodes, *self.group.learner_by_slot.values()):
            if node.is_running and node.raft.is_leader:
                self._proposal_count += 1
                payload = b"<%d>" % self._proposal_count + bytes(random.choice([0, 30, 900]))
                node.call_later(0, node.application.propose, payload)
                if random.random() < 0.3:
                    node.call_later(0, node.application.read_state)
        delay_seconds = random.expovariate(1 / mean_gap_seconds)
        self.simulation.call_later(delay_seconds, self._send_requests, mean_gap_seconds)


def run_random_scenario(seed: int) -> Counter[str]:
    """Run load under random faults, heal them and check progress. Return what happened."""
    return run_with_faults(*create_random_scenario(seed), 2.0)


def create_random_scenario(seed: int, member_count: int = 0) -> tuple[Scenario, RandomFaults]:
    """Return a group under load, whose settings and faults depend on `seed`."""
    scenario = Scenario(
        seed,
        member_count=member_count or (5 if seed % 2 else 3),
        snapshot_interval=(7, 30, NO_SNAPSHOTS)[seed % 3],
        file_size=(0, 100, 100, 100, 100, 100, 2 * CHUNK_BYTES + 1)[seed % 7] if seed % 3 else 50,
        options=dataclasses.replace(
            _LARGE_WINDOW_OPTIONS if seed // 18 % 2 else SIMULATION_OPTIONS,
            fence_after_silence_seconds=0.0,
        ),
        ledger_class=CompiledLedger if seed // 4 % 2 else Ledger,
    )
    for node in scenario.nodes:
        # Cluster version 5 permits only one.
        node.disk.max_write_count = (1, 3, *[node.disk.max_write_count] * 3)[seed % 5]
    scenario.start_load(mean_gap_seconds=0.008)
    faults = RandomFaults(scenario.simulation, mean_gap_seconds=(0.03, 0.1, 0.2)[seed // 6 % 3])
    return scenario, faults


def run_with_faults(
    scenario: Scenario, faults: RandomFaults, duration_seconds: float
) -> Counter[str]:
    faults.run(duration_seconds)
    faults.heal()
    scenario.check_progress()
    checker = scenario.group.checker
    return (
        faults.counts
        + checker.counts
        + Counter(entries=len(checker.entries), leaders=len(checker.leaders))
    )
