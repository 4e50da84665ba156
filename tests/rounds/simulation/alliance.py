"""The operators and aggregators of one alliance in one simulation."""

import asyncio
import contextlib
import dataclasses
import gc
import sys
import tempfile
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import structlog
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.config.alliance import LOOPBACK_HOST, Alliance, Node, Role
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.identity.tls import PeerIdentity, get_node_identity
from cerise.raft.core.timing import WIDE_AREA_OPTIONS
from cerise.rounds.log.application import RoundLog
from cerise.rounds.log.state import LogState
from cerise.rounds.schedule import create_schedule
from cerise.transport.frames import CALL_KIND
from tests.rounds.simulation.adversary import Adversary
from tests.rounds.simulation.checker import PromiseChecker
from tests.rounds.simulation.connections import CALL_HEADER_SIZE, SimulatedLink
from tests.rounds.simulation.event_loop import simulate_environment
from tests.rounds.simulation.memoization import memoize_cryptography
from tests.rounds.simulation.nodes import (
    CheckedModelServer,
    ClientMachine,
    SimulatedAggregator,
    run_operator,
)
from tests.simulation.node import START_WALL_TIME_MS
from tests.simulation.simulation import Simulation

ADMINISTRATOR_NAME = "administrator"
SETTINGS = TrainingSettings(
    period_seconds=4.0,
    collection_timeout_seconds=3.0,
    grace_seconds=0.5,
    completion_timeout_seconds=6.0,
    key_grace_seconds=2.0,
    parameter_set="insecure-test",
    hidden_width=1,
    trainer="regression",
)
# Production timers, with limits so small that short runs transfer snapshots.
_RAFT_OPTIONS = dataclasses.replace(
    WIDE_AREA_OPTIONS, max_cached_bytes=64 << 10, max_retained_bytes=64 << 10
)
_SNAPSHOT_ENTRY_COUNT = 48
_REPORTED_LOG_LINE_COUNT = 40
# A run allocates many futures and timers, so the garbage collector runs less often than by default.
_COLLECTION_THRESHOLD = 100_000


class SimulatedAlliance:
    """Create it with `simulate_alliance`. Every process starts with the first event."""

    def __init__(
        self,
        seed: int,
        directory: Path,
        aggregator_count: int,
        operator_count: int,
        settings: TrainingSettings,
    ) -> None:
        self.simulation = simulation = Simulation(seed)
        self.directory = directory
        self.signing_keys = [
            Ed25519PrivateKey.from_private_bytes(simulation.random.randbytes(32))
            for _ in range(operator_count)
        ]
        self.manifest = _create_manifest(self.signing_keys, aggregator_count, settings)
        self.identity_by_name = {
            node.name: get_node_identity(self.manifest, node) for node in self.manifest.nodes
        }
        self.identity_by_name[ADMINISTRATOR_NAME] = PeerIdentity("simulated", Role.ADMIN, 0, 0)
        self.link_by_names: dict[tuple[str, str], SimulatedLink] = {}
        self.status_callback_by_name: dict[str, Callable[[], dict[str, object]]] = {}
        self.log_lines: deque[str] = deque(maxlen=_REPORTED_LOG_LINE_COUNT)
        self.raises_round_errors = True
        # Covers the time, the sender and the bytes of every call and reply.
        self.traffic_hash = blake3()
        self.checker = PromiseChecker(simulation, self.manifest)
        self.adversary = Adversary(self)
        self.group = simulation.add_group(
            "aggregator",
            aggregator_count,
            partial(SimulatedAggregator, self),
            _RAFT_OPTIONS,
            is_wide_area=True,
        )
        self.operators = [
            ClientMachine(self, node.name, partial(run_operator, self, node.name))
            for node in self.manifest.list_nodes(Role.OPERATOR)
        ]
        self.clients = list(self.operators)
        for operator in self.operators:
            simulation.call_later(0, operator.start)

    def get_leader_state(self) -> LogState:
        """Return the state of the leader, or an empty one while there is none."""
        leader = self.group.get_leader()
        return LogState() if leader is None else leader.application.replica.state

    def get_phase(self) -> str | None:
        """Return the phase of the leader's active round."""
        active = self.get_leader_state().active
        return None if active is None else active.summary.phase

    def get_clock_round(self) -> int:
        now_seconds = START_WALL_TIME_MS // 1000 + self.simulation.now
        return create_schedule(self.manifest).get_round_number(now_seconds)

    def record_frame(self, source_name: str, kind: int, payload: bytes) -> None:
        """Check a frame as it leaves a process, whether or not it arrives."""
        self.traffic_hash.update(f"{self.simulation.now} {source_name}".encode() + payload)
        sender = self.identity_by_name[source_name]
        if kind == CALL_KIND and sender.role is Role.OPERATOR:
            request = payload[CALL_HEADER_SIZE:]
            self.simulation.call_later(0, self.checker.check_call, sender.index, request)

    def record_log_event(self, _logger: object, _level: str, event: dict[str, Any]) -> None:
        name = asyncio.get_running_loop().machine.name if asyncio._get_running_loop() else "raft"
        self.log_lines.append(f"{self.simulation.now:.3f} {name} {event}")
        if event["event"] == "round failed" and self.raises_round_errors:
            # An operator survives the error, but no simulated fault may cause one.
            raise sys.exception()
        raise structlog.DropEvent

    def stop_processes(self) -> None:
        for client in self.clients:
            client.crash()
        for node in self.group.nodes:
            node.is_running = False
            if node.application is not None:
                node.application.loop.stop_process()


def _create_manifest(
    signing_keys: list[Ed25519PrivateKey], aggregator_count: int, settings: TrainingSettings
) -> Alliance:
    nodes = [
        Node(f"{role}-{index}", role, 0, index, LOOPBACK_HOST, 0, 0, 0, 0)
        for role, count in ((Role.AGGREGATOR, aggregator_count), (Role.OPERATOR, len(signing_keys)))
        for index in range(count)
    ]
    topology = load_topology()
    added_indexes = range(len(topology.operators), len(signing_keys))
    added = [msgspec.structs.replace(topology.operators[0], name=f"op{i}") for i in added_indexes]
    operators = (*topology.operators, *added)
    return Alliance(
        cluster_id="simulated",
        revision=1,
        start_time_seconds=START_WALL_TIME_MS // 1000,
        topology=msgspec.structs.replace(topology, training=settings, operators=operators),
        nodes=tuple(nodes),
        ca_certificate_pem="",
        operator_public_keys=tuple(key.public_key().public_bytes_raw() for key in signing_keys),
        active_version=MAX_CLUSTER_VERSION,
    )


@contextlib.contextmanager
def simulate_alliance(
    seed: int, aggregator_count: int, operator_count: int, settings: TrainingSettings = SETTINGS
) -> Iterator[SimulatedAlliance]:
    """Yield an alliance. An exception gets the seed and the processes' last log lines as notes."""
    with contextlib.ExitStack() as stack:
        stack.callback(gc.set_threshold, *gc.get_threshold())
        gc.set_threshold(_COLLECTION_THRESHOLD)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-")))
        alliance = SimulatedAlliance(seed, directory, aggregator_count, operator_count, settings)
        replacement_by_target = {
            "cerise.rounds.links.Link": partial(SimulatedLink, alliance),
            "cerise.rounds.operator.process.ModelServer": partial(CheckedModelServer, alliance),
            "cerise.rounds.aggregator.replica.RoundLog": partial(
                RoundLog, snapshot_entry_count=_SNAPSHOT_ENTRY_COUNT
            ),
        }
        for target, replacement in replacement_by_target.items():
            stack.enter_context(mock.patch(target, replacement))
        stack.enter_context(simulate_environment(alliance.simulation))
        stack.enter_context(memoize_cryptography())
        stack.enter_context(alliance.checker.observe_cipher())
        stack.callback(structlog.configure, **structlog.get_config())
        structlog.configure(
            processors=[alliance.record_log_event], wrapper_class=structlog.BoundLogger
        )
        stack.callback(alliance.stop_processes)
        try:
            yield alliance
        except Exception as error:
            error.add_note("\n".join([*alliance.log_lines, f"failed with seed={seed}"]))
            raise
