"""The round log on the Raft simulator, with operators that retry, repeat and equivocate."""

import dataclasses
from collections import Counter
from functools import partial
from typing import Any

import msgspec

from cerise.config.training import TrainingSettings
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.log import commands
from cerise.rounds.log.application import Outcome, RoundLog
from cerise.rounds.log.deadlines import find_next_deadline
from cerise.rounds.log.state import ActiveRound, LogState
from cerise.rounds.records import RoundSummary
from cerise.rounds.schedule import RoundSchedule
from cerise.rounds.signing import decode_statement
from cerise.rounds.statements import Header, compute_manifest_digest
from tests.rounds import log_commands
from tests.simulation.events import InvariantError
from tests.simulation.faults import RandomFaults
from tests.simulation.node import START_WALL_TIME_MS, SimulatedNode
from tests.simulation.simulation import SIMULATION_OPTIONS, Simulation

SETTINGS = TrainingSettings(
    period_seconds=0.5,
    collection_timeout_seconds=0.4,
    grace_seconds=0.03,
    completion_timeout_seconds=0.8,
)
SCHEDULE = RoundSchedule(START_WALL_TIME_MS / 1000, SETTINGS.period_seconds)
# As in the product: no other group could confirm the aggregators' time.
OPTIONS = dataclasses.replace(SIMULATION_OPTIONS, confirms_own_clock=True)
DISHONEST_INDEXES = range(10, 14)
_TICK_SECONDS = 0.02


def require(condition: object, message: str) -> None:
    if not condition:
        raise InvariantError(message)


class RoundChecker:
    """Compares what every replica applies, at any time, with the first promise."""

    def __init__(self, simulation: Simulation, schedule: RoundSchedule = SCHEDULE) -> None:
        self._simulation = simulation
        self._schedule = schedule
        self._manifest_by_round: dict[int, bytes] = {}
        self._sealed_headers_by_round: dict[int, dict[int, Any]] = {}
        self.outcome_by_round: dict[int, RoundSummary] = {}
        self.acknowledged_headers: list[tuple[int, Any]] = []

    def check_state(self, state: LogState) -> None:
        latest_round = self._schedule.get_round_number(
            START_WALL_TIME_MS / 1000 + self._simulation.now + 1
        )
        require(state.last_opened_round <= latest_round, "a future round is open")
        if (active := state.active) is not None and active.manifest_digest is not None:
            round_number, digest = active.summary.round_number, active.manifest_digest
            require(len(active.headers) >= 10, "a manifest has fewer than 10 contributions")
            known_digest = self._manifest_by_round.setdefault(round_number, digest)
            require(known_digest == digest, "a round has two manifests")
            known_headers = self._sealed_headers_by_round.setdefault(
                round_number, {**active.headers}
            )
            require(known_headers == active.headers, "a sealed manifest changed")
            is_endorsed = len(active.endorsements) >= 10
            require(is_endorsed or not active.partial_decryptions, "decrypted without endorsement")
        for summary in state.finished[-2:]:
            known = self.outcome_by_round.setdefault(summary.round_number, summary)
            require(known == summary, "a finished round changed its outcome")

    def check_final_state(self, state: LogState) -> None:
        parent = None
        for model in state.models:
            statement = decode_statement(model.certificate.payload, ModelStatement)
            require(len(model.certificate.signatures) >= 10, "a certificate is short")
            require(parent is None or statement.parent_digest == parent.digest, "a wrong parent")
            require(parent is None or model.round_number > parent.round_number, "an older round")
            headers = self._sealed_headers_by_round[model.round_number]
            require(statement.manifest_digest == compute_manifest_digest(headers), "wrong manifest")
            parent = model
        for summary in self.outcome_by_round.values():
            require(summary in state.finished, "a finished round is lost")
        for round_number, signed in self.acknowledged_headers:
            headers = self._sealed_headers_by_round.get(round_number)
            is_kept = headers is None or headers.get(signed.operator_index) == signed
            require(is_kept, "an acknowledged contribution is not in the manifest")


class SimulatedAggregator(RoundLog):
    """The product's application and deadlines. Chunks are taken to be replicated at once."""

    def __init__(self, checker: RoundChecker, node: SimulatedNode) -> None:
        super().__init__(
            node.raft,
            lambda: checker.check_state(self.state),
            node.get_monotonic_seconds,
            snapshot_entry_count=16,
        )
        self._node = node
        node.call_later(_TICK_SECONDS, self._run_leader_duties)

    def handle_message(self, source_name: str, command: commands.ClientCommand) -> None:
        self.submit_command(
            command,
            lambda result: result is Outcome.APPLIED and self._node.send(source_name, command),
        )

    def _run_leader_duties(self) -> None:
        node, state = self._node, self.state
        node.call_later(_TICK_SECONDS, self._run_leader_duties)
        if not node.raft.is_leader:
            return
        now_seconds = self.correct_time(node.get_wall_time_ms() / 1000)
        deadline = find_next_deadline(state, SCHEDULE, SETTINGS, now_seconds)
        if deadline is None:
            self.submit_command(log_commands.activate_epoch(), lambda _: None)
        elif deadline.due_seconds <= now_seconds:
            self.submit_command(deadline.command, lambda _: None)
        elif state.active is not None and state.active.find_certificate() is not None:
            command = commands.PublishModel(state.active.summary.round_number)
            self.submit_command(command, lambda _: None)
        node.send(
            "operators", (node.name, msgspec.msgpack.encode(state.active), state.find_model())
        )


class SimulatedOperators:
    """Each view from a leader makes every operator that is awake send its next command."""

    def __init__(self, simulation: Simulation, checker: RoundChecker) -> None:
        self._random = simulation.random
        self._checker = checker
        self._endpoint = simulation.add_endpoint("operators", self._handle_message)
        self.awake_probability = self._random.choice([0.15, 0.5, 1.0])

    def _handle_message(self, _source_name: str, message: Any) -> None:
        if isinstance(message, commands.AddContribution):
            round_number = decode_statement(message.signed.payload, Header).round_number
            self._checker.acknowledged_headers.append((round_number, message.signed))
        elif isinstance(message, tuple):
            leader_name, encoded_round, model = message
            active = msgspec.msgpack.decode(encoded_round, type=ActiveRound | None)
            parent_digest = log_commands.INITIAL_DIGEST if model is None else model.digest
            for index in range(14) if active is not None else ():
                if self._random.random() < self.awake_probability:
                    for command in self._choose_commands(index, active, parent_digest):
                        self._endpoint.send(leader_name, command)

    def _choose_commands(
        self, index: int, active: ActiveRound, parent_digest: bytes
    ) -> list[commands.ClientCommand]:
        round_number, digest = active.summary.round_number, active.manifest_digest
        is_deviating = index in DISHONEST_INDEXES and self._random.random() < 0.3
        variant = self._random.randbytes(2) if is_deviating else b""
        contribution = log_commands.contribute(index, round_number, parent_digest, 1, variant)
        if digest is None:
            is_needed = is_deviating or index not in active.headers
            return [commands.JoinRound(round_number, index), contribution] if is_needed else []
        model = str(round_number).encode() + variant
        steps = [
            (active.endorsements, partial(log_commands.endorse, index, round_number, digest)),
            (
                active.partial_decryptions,
                partial(log_commands.decrypt, index, round_number, digest),
            ),
            (
                active.certifications,
                partial(log_commands.certify, index, round_number, digest, parent_digest, model),
            ),
        ]
        pending = [create_command for recorded, create_command in steps if index not in recorded]
        if is_deviating:
            return [contribution, *(create_command() for create_command in pending)]
        return [create_command() for create_command in pending[:1]]


def run_random_scenario(seed: int, fault_seconds: float = 2.5) -> Counter[str]:
    """Run one seed with 3 or 5 aggregators. Return the count of rounds by outcome."""
    simulation = Simulation(seed)
    checker = RoundChecker(simulation)
    group = simulation.add_group(
        "aggregator", 3 + seed % 2 * 2, partial(SimulatedAggregator, checker), OPTIONS
    )
    operators = SimulatedOperators(simulation, checker)
    faults = RandomFaults(simulation, mean_gap_seconds=0.25)
    faults.run(fault_seconds)
    faults.heal()
    operators.awake_probability = 1.0

    healed_round = SCHEDULE.get_round_number(START_WALL_TIME_MS / 1000 + simulation.now)
    simulation.run_until(
        lambda: (
            group.is_converged()
            and (model := group.nodes[0].application.state.find_model()) is not None
            and model.round_number > healed_round
        )
    )
    states = [node.application.state for node in group.nodes]
    require(all(state == states[0] for state in states), f"seed={seed}: replicas diverged")
    checker.check_final_state(states[0])
    return Counter(summary.phase for summary in checker.outcome_by_round.values())
