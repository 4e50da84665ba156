"""Random faults of the operators and of the aggregators' chunks, on top of those of Raft."""

import shutil
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from cerise.rounds.certificates import ModelStatement, compute_digest
from cerise.rounds.signing import decode_statement
from tests.rounds.simulation.alliance import SimulatedAlliance
from tests.rounds.simulation.checker import QUORUM
from tests.rounds.simulation.nodes import ClientMachine, DiskCopy
from tests.simulation.faults import DAY_MS, RandomFaults
from tests.simulation.node import SimulatedNode

MODEL_COPY_COUNT = 3
PERMANENT_FAULT_KINDS = (
    "crash",
    "pause",
    "partition",
    "stalled_disk",
    "full_disk",
    "altered_replies",
)
# The restart rule holds with up to 9 wrong clocks, and rounds publish with up to 4.
_MAX_WRONG_CLOCK_COUNT = 5
_PHASES = ("collecting", "endorsing", "decrypting", "certifying")
_POLL_SECONDS = 0.01


def count_model_copies(alliance: SimulatedAlliance) -> int:
    """Return the fewest intact copies that a chunk of a retained model has."""
    states = [node.application.replica.state for node in alliance.group.nodes]
    copy_counts = [len(states)]
    for model in max(states, key=lambda state: state.last_opened_round).models:
        statement = decode_statement(model.certificate.payload, ModelStatement)
        for digest in (
            statement.training_file.chunk_digests + statement.inference_file.chunk_digests
        ):
            pattern = f"aggregator-*/chunks/model-{model.round_number}/{digest.hex()}"
            paths = alliance.directory.glob(pattern)
            copy_counts.append(sum(compute_digest(path.read_bytes()) == digest for path in paths))
    return min(copy_counts)


def truncate_ciphertexts(alliance: SimulatedAlliance, node: SimulatedNode) -> None:
    for path in (alliance.directory / node.name).glob("chunks/ciphertext-*/*"):
        path.write_bytes(path.read_bytes()[:-1])


def disable_aggregator(alliance: SimulatedAlliance, node: SimulatedNode, kind: str) -> None:
    """Inject one of PERMANENT_FAULT_KINDS."""
    match kind:
        case "crash":
            node.crash(is_power_loss=True)
        case "pause":
            node.pause()
        case "partition":
            # Operators still reach it.
            others = [name for name in alliance.group.node_names if name != node.name]
            alliance.simulation.network.partition([node.name], others)
        case "stalled_disk":
            node.is_disk_stalled = True
        case "full_disk":
            node.disk.is_full = True
        case "altered_replies":
            alliance.adversary.altering_slots.add(node.slot)
        case _:
            raise ValueError(f"kind={kind!r} is not one of {PERMANENT_FAULT_KINDS}")


class AggregatorFaults(RandomFaults):
    """A fault of an aggregator's disk also hits its chunks."""

    def __init__(self, alliance: SimulatedAlliance, mean_gap_seconds: float) -> None:
        super().__init__(alliance.simulation, mean_gap_seconds)
        self._alliance = alliance
        self._damaged_slots: set[int] = set()

    def _wipe_disk(self, node: SimulatedNode) -> None:
        self._damage_disk(node, super()._wipe_disk, shutil.rmtree)

    def _restore_old_disk(self, node: SimulatedNode) -> None:
        self._damage_disk(node, super()._restore_old_disk, self._delete_newest_rounds)

    def _corrupt_disk(self, node: SimulatedNode) -> None:
        self._damage_disk(node, super()._corrupt_disk, self._truncate_chunks)

    def _damage_disk(
        self,
        node: SimulatedNode,
        damage_log: Callable[[SimulatedNode], None],
        damage_chunks: Callable[[Path], None],
    ) -> None:
        # A disk counts toward the minority until its chunks have been replaced.
        state = self._alliance.get_leader_state()
        is_idle = state.last_opened_round >= 0 and state.active is None
        if is_idle and count_model_copies(self._alliance) >= MODEL_COPY_COUNT:
            self._damaged_slots.clear()
        damaged_slots = self._damaged_slots | {node.slot}
        if 2 * len(damaged_slots) < len(node.group.nodes) and self._may_lose_data(node):
            self._damaged_slots = damaged_slots
            damage_log(node)
            if (directory := self._alliance.directory / node.name / "chunks").exists():
                damage_chunks(directory)

    def _delete_newest_rounds(self, directory: Path) -> None:
        last_round = self._random.randint(
            0, max(self._alliance.checker.outcome_by_round, default=0)
        )
        for path in list(directory.iterdir()):
            if int(path.name.partition("-")[2]) > last_round:
                shutil.rmtree(path)

    def _truncate_chunks(self, directory: Path) -> None:
        for path in sorted(directory.glob("*/*")):
            if self._random.random() < 0.5:
                data = path.read_bytes()
                path.write_bytes(data[: self._random.randrange(len(data) + 1)])


class OperatorFaults:
    """Injects faults from construction until `heal`. Half of them wait for a phase of a round.

    Each run enables a random subset of the fault kinds, so that rare combinations get their turn.
    """

    def __init__(self, alliance: SimulatedAlliance, mean_gap_seconds: float) -> None:
        self._alliance = alliance
        self._simulation = alliance.simulation
        self._random = generator = alliance.simulation.random
        self._mean_gap_seconds = mean_gap_seconds
        self._is_healed = False
        self._old_disks: dict[str, list[DiskCopy]] = {}
        self._wrong_clocks = generator.sample(alliance.operators, _MAX_WRONG_CLOCK_COUNT)
        self.counts: Counter[str] = Counter()
        self._injectors: dict[str, Callable[[], None]] = {
            "operator_crash": lambda: self._affect_operators(self._crash_operator),
            "operator_crash_in_write": lambda: self._affect_operators(self._crash_in_write),
            "operator_pause": lambda: self._affect_operators(self._pause_operator),
            "operator_old_disk": lambda: self._affect_operators(self._restore_old_disk),
            "operator_wiped_disk": lambda: self._affect_operators(self._wipe_disk),
            "operator_full_disk": lambda: self._affect_operators(self._fill_disk),
            "operator_partition": lambda: self._affect_operators(self._partition_operator),
            "operator_clock_error": self._set_wrong_clock,
            "altered_replies": self._alter_replies,
            "damaged_ciphertexts": self._damage_ciphertexts,
            "forged_log": lambda: self._wait_for_phase("certifying", self._forge_log),
        }
        kinds = list(self._injectors)
        self._kinds = generator.sample(kinds, generator.randint(len(kinds) // 3, len(kinds)))
        self._copy_disks()
        self._schedule_fault()

    def heal(self) -> None:
        """End every fault and start every operator."""
        self._is_healed = True
        self._alliance.adversary.altering_slots.clear()
        self._alliance.adversary.set_forged_log(None)
        for operator in self._alliance.operators:
            operator.is_disk_full, operator.remaining_sync_count = False, None
            operator.clock_offset_ms = 0
            operator.resume()
            operator.start()

    def _schedule_fault(self) -> None:
        gap_seconds = self._random.expovariate(1 / self._mean_gap_seconds)
        self._simulation.call_later(gap_seconds, self._choose_fault)

    def _choose_fault(self) -> None:
        if self._is_healed:
            return
        self._schedule_fault()
        kind = self._random.choice(self._kinds)
        phase = self._random.choice(_PHASES) if self._random.random() < 0.5 else None
        self._wait_for_phase(phase, lambda: self._inject_fault(kind))

    def _inject_fault(self, kind: str) -> None:
        self.counts[kind] += 1
        self._injectors[kind]()

    def _wait_for_phase(self, phase: str | None, inject_fault: Callable[[], None]) -> None:
        if self._is_healed:
            return
        if phase in (None, self._alliance.get_phase()):
            inject_fault()
        else:
            self._simulation.call_later(_POLL_SECONDS, self._wait_for_phase, phase, inject_fault)

    def _copy_disks(self) -> None:
        if not self._is_healed:
            for operator in self._alliance.operators:
                self._old_disks.setdefault(operator.name, []).append(operator.copy_disk())
            self._simulation.call_later(self._random.uniform(1, 4), self._copy_disks)

    def _undo_later(self, undo: Callable[..., None], *arguments: object) -> None:
        delay_seconds = self._random.choice([0.05, 0.5, 3, 10]) * self._random.random()
        self._simulation.call_later(delay_seconds, undo, *arguments)

    def _affect_operators(self, inject_fault: Callable[[ClientMachine], None]) -> None:
        operators = self._alliance.operators
        spare_count = len(operators) - QUORUM
        counts = [1, 1, 1, 2, spare_count, spare_count, spare_count + 1, len(operators)]
        for operator in self._random.sample(operators, self._random.choice(counts)):
            inject_fault(operator)

    def _crash_operator(self, operator: ClientMachine) -> None:
        operator.crash()
        self._undo_later(operator.start)

    def _crash_in_write(self, operator: ClientMachine) -> None:
        operator.remaining_sync_count = self._random.randrange(6)
        self._restart_after_crash(operator)

    def _restart_after_crash(self, operator: ClientMachine) -> None:
        if operator.remaining_sync_count is None:
            self._undo_later(operator.start)
        else:
            self._simulation.call_later(5 * _POLL_SECONDS, self._restart_after_crash, operator)

    def _pause_operator(self, operator: ClientMachine) -> None:
        operator.pause()
        self._undo_later(operator.resume)

    def _restore_old_disk(self, operator: ClientMachine) -> None:
        operator.restore_disk(self._random.choice(self._old_disks[operator.name]))
        self._undo_later(operator.start)

    def _wipe_disk(self, operator: ClientMachine) -> None:
        operator.restore_disk({})
        self._undo_later(operator.start)

    def _fill_disk(self, operator: ClientMachine) -> None:
        operator.is_disk_full = True
        self._undo_later(setattr, operator, "is_disk_full", False)

    def _partition_operator(self, operator: ClientMachine) -> None:
        names = self._alliance.group.node_names
        sides = [[operator.name], self._random.sample(names, self._random.randint(1, len(names)))]
        self._random.shuffle(sides)
        self._simulation.network.partition(*sides, one_way=self._random.random() < 0.4)
        self._undo_later(self._simulation.network.heal)

    def _set_wrong_clock(self) -> None:
        for operator in self._random.sample(self._wrong_clocks, self._random.randint(1, 4)):
            offset_ms = self._random.choice([500, 5000, 20_000, DAY_MS])
            operator.clock_offset_ms = self._random.choice([-1, 1]) * offset_ms
            if self._random.random() < 0.3:
                self._crash_operator(operator)
            self._undo_later(setattr, operator, "clock_offset_ms", 0)

    def _alter_replies(self) -> None:
        slots = self._alliance.adversary.altering_slots
        for node in self._alliance.group.nodes:
            if self._random.random() < 0.6:
                slots.add(node.slot)
                self._undo_later(slots.discard, node.slot)

    def _damage_ciphertexts(self) -> None:
        node = self._random.choice(self._alliance.group.nodes)
        delay_seconds = self._random.uniform(0, 0.3)
        self._simulation.call_later(delay_seconds, truncate_ciphertexts, self._alliance, node)

    def _forge_log(self) -> None:
        """Show a decrypted round again, also to holders that have forgotten it."""
        alliance, generator = self._alliance, self._random
        count = len(alliance.get_leader_state().active.headers)
        # The manifest has one contribution less, or too few, or the round collects again.
        alliance.adversary.forge_log(generator.choice([count - 1, count - 1, QUORUM - 1, 0]))
        duration_seconds = generator.uniform(1.5, 3)
        self._simulation.call_later(duration_seconds, alliance.adversary.set_forged_log, None)
        period_ms = int(1000 * alliance.manifest.topology.training.period_seconds)
        for operator in generator.sample(self._wrong_clocks, generator.choice([0, 2, 5])):
            operator.restore_disk(generator.choice(self._old_disks[operator.name][-3:]))
            operator.clock_offset_ms = -generator.choice([0, 1, 2]) * period_ms
            operator.start()
            self._simulation.call_later(0.5, setattr, operator, "clock_offset_ms", 0)
