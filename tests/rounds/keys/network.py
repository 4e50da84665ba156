"""Operators, a relay and a round log that exchange serialized messages under simulated time."""

import random
from collections.abc import Callable, Iterable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.training import MAX_HOLDER_COUNT
from cerise.crypto import KeyShare
from cerise.rounds.keys import EpochCertificate, KeyManager, KeyRelay
from cerise.rounds.signing import Roster, Signer

PARAMETER_SET_NAME = "insecure-test"
GRACE_SECONDS = 5.0
PHASE_TIMEOUT_SECONDS = 3.0
ROUND_SECONDS = 60.0
ROTATION_ROUND_COUNT = 3
STEP_SECONDS = 0.25


class KeyNetwork:
    """`paused` operators send nothing. `loss_rate` applies to each request and each reply."""

    def __init__(self, directory: Path, member_count: int = 14, seed: int = 0) -> None:
        self.directory = directory
        self.generator = random.Random(seed)
        self.signers = {i: Signer("test", i, Ed25519PrivateKey.generate()) for i in range(32)}
        self.now_seconds = 0.0
        self.loss_rate = 0.0
        self.version = MAX_CLUSTER_VERSION
        self.paused: set[int] = set()
        self.log: list[EpochCertificate] = []
        self.transcript: list[bytes] = []
        self.set_members(range(member_count))

    @property
    def current_round(self) -> int:
        return int(self.now_seconds // ROUND_SECONDS)

    def set_members(self, members: Iterable[int], max_holder_count: int = MAX_HOLDER_COUNT) -> None:
        """Restart every process with a new roster."""
        public_keys = {i: signer.private_key.public_key() for i, signer in self.signers.items()}
        self.roster = Roster("test", public_keys, tuple(members), max_holder_count=max_holder_count)
        self.managers: dict[int, KeyManager] = {}
        for operator_index in self.roster.active_indexes:
            self.restart_operator(operator_index)
        self.restart_relay()

    def get_directory(self, operator_index: int) -> Path:
        return self.directory / f"operator-{operator_index}"

    def restart_operator(self, operator_index: int) -> None:
        self.managers[operator_index] = KeyManager(
            self.get_directory(operator_index),
            self.roster,
            self.signers[operator_index],
            PARAMETER_SET_NAME,
        )

    def restart_relay(self) -> None:
        self.relay = KeyRelay(
            self.roster,
            grace_seconds=GRACE_SECONDS,
            rotation_round_count=ROTATION_ROUND_COUNT,
            phase_timeout_seconds=PHASE_TIMEOUT_SECONDS,
            version=self.version,
        )

    def send_request(self, operator_index: int, request: bytes) -> bytes:
        latest = self.log[-1] if self.log else None
        reply = self.relay.handle_request(
            operator_index, request, latest, self.current_round, self.now_seconds
        )
        self.transcript += [request, reply]
        if (certificate := self.relay.take_certificate()) is not None:
            self.log.append(EpochCertificate.decode(certificate, self.roster))
        return reply

    def poll_relay(self, operator_index: int) -> None:
        manager = self.managers[operator_index]
        if self.generator.random() >= self.loss_rate:
            reply = self.send_request(operator_index, manager.create_request())
            if self.generator.random() >= self.loss_rate:
                manager.handle_reply(reply, self.current_round)

    def run_step(self) -> None:
        running = sorted(self.managers.keys() - self.paused)
        self.generator.shuffle(running)
        for operator_index in running:
            self.poll_relay(operator_index)
        self.now_seconds += STEP_SECONDS

    def run_for(self, duration_seconds: float) -> None:
        for _ in range(round(duration_seconds / STEP_SECONDS)):
            self.run_step()

    def run_until(self, condition: Callable[[], bool], timeout_seconds: float = 45.0) -> None:
        deadline = self.now_seconds + timeout_seconds
        while not condition():
            assert self.now_seconds < deadline, f"no result within {timeout_seconds} s"
            self.run_step()

    def wait_for_epoch(self, epoch: int) -> EpochCertificate:
        """Run until `epoch` commits and every running operator has had time to learn of it."""
        self.run_until(lambda: bool(self.log) and self.log[-1].epoch >= epoch)
        certificate = self.log[-1]
        loss_rate, self.loss_rate = self.loss_rate, 0.0
        self.run_step()
        self.loss_rate = loss_rate
        return certificate

    def get_key_shares(self, round_number: int) -> dict[int, KeyShare]:
        shares = {i: manager.get_key_share(round_number) for i, manager in self.managers.items()}
        return {i: share for i, share in shares.items() if share is not None}
