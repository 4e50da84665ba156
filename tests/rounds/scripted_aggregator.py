"""14 operators running the product's round steps against an aggregator that a test scripts.

The aggregator stands for all five colluding: it shows any view and keeps whatever it is sent.
"""

import asyncio
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any, cast

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from cerise.config.training import TrainingSettings
from cerise.crypto import KeyShare, RoundCipher, generate_local_key_shares
from cerise.crypto.chunks import HEADER
from cerise.errors import UnavailableError
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import create_initial_state
from cerise.rounds import protocol
from cerise.rounds.certificates import compute_digest
from cerise.rounds.log import commands
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator.checkpoints import CheckpointStore
from cerise.rounds.operator.mirror import LogMirror
from cerise.rounds.operator.model_store import ModelStore
from cerise.rounds.operator.models import ModelCache, encode_model
from cerise.rounds.operator.participation import participate_in_round
from cerise.rounds.operator.restart_rule import RestartRule
from cerise.rounds.operator.services import OperatorServices, RoundSession
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.operator.trainers import RegressionTrainer, Trainer
from cerise.rounds.records import RoundSummary
from cerise.rounds.signing import Roster, Signed, Signer, decode_statement
from cerise.rounds.statements import Header, PartialDecryption, compute_manifest_digest
from cerise.rounds.update_format import create_update_format

OPERATORS = tuple(range(14))
SIGNERS = [Signer("test", index, Ed25519PrivateKey.generate()) for index in OPERATORS]


class _CachingPublicKey:
    """Verifies a signature once for all 14 operators. A failure is not cached."""

    def __init__(self, signer: Signer) -> None:
        self.verify = cache(signer.private_key.public_key().verify)


ROSTER = Roster(
    "test",
    {signer.operator_index: cast(Any, _CachingPublicKey(signer)) for signer in SIGNERS},
    OPERATORS,
)


@cache
def get_key_shares() -> dict[int, KeyShare]:
    return generate_local_key_shares(OPERATORS, 10, "insecure-test")


def add_offset(body_sum: bytes) -> bytes:
    """Return a sum chunk whose first coordinate is 1,000 grid steps higher."""
    coefficients = np.frombuffer(body_sum, np.int32, offset=HEADER.size).copy()
    coefficients[:1] += 1000 << 10
    return body_sum[: HEADER.size] + coefficients.tobytes()


class ScriptedAggregator:
    """Implements what operators use of AggregatorLinks. Create it in a running event loop."""

    slot_count = 3

    def __init__(self, directory: Path, layout: str = "hybrid") -> None:
        self.directory = directory
        self.settings = TrainingSettings(hidden_width=4, layout=cast(Any, layout))
        self.parent = encode_model(create_initial_state(ModelLayout(self.settings.hidden_width)))
        self.chunks: dict[bytes, bytes] = {}
        self.challenges: dict[int, bytes] = {}
        self.attestations: dict[int, Signed] = {}
        self.active: ActiveRound | None = None
        self.alter_sum: Callable[[bytes], bytes] = lambda data: data
        self.services: dict[int, OperatorServices] = {}
        self._executor = ThreadPoolExecutor(1)
        asyncio.get_running_loop().set_default_executor(self._executor)
        for operator_index in OPERATORS:
            self.start_operator(operator_index, clock_round=0)
        self.exchange_attestations()

    def start_operator(
        self, operator_index: int, clock_round: int, trainer: Trainer | None = None
    ) -> None:
        """Start or restart an operator from its directory."""
        directory = self.directory / str(operator_index)
        directory.mkdir(exist_ok=True)
        links = cast(Any, self)
        mirror = LogMirror(links, ROSTER)
        self.services[operator_index] = OperatorServices(
            signer=SIGNERS[operator_index],
            links=links,
            mirror=mirror,
            record=SigningRecord(directory / "signed.json"),
            restart_rule=RestartRule(SIGNERS[operator_index], clock_round),
            models=ModelCache(links, mirror, self.parent.state.layout, ModelStore(directory)),
            checkpoints=CheckpointStore(directory, self.parent.state.layout),
            trainer=trainer or RegressionTrainer(operator_index),
            trainer_executor=self._executor,
            upload_path=directory / "upload",
        )

    def exchange_attestations(self, clock_rounds: Sequence[int] = (0,) * 14) -> None:
        """Relay the restart rule's messages until nobody has one to send."""
        for _ in range(2):
            for services, clock_round in zip(self.services.values(), clock_rounds, strict=True):
                contributed_round = services.record.get_latest_round("contribution")
                command = services.restart_rule.find_command(
                    self._create_view(), clock_round, contributed_round
                )
                if command is not None:
                    self._record_command(command)
        for services in self.services.values():
            services.restart_rule.collect_attestations(self._create_view(), ROSTER)

    def create_cipher(self, round_number: int) -> RoundCipher:
        return RoundCipher(
            get_key_shares()[0].public_key,
            create_update_format(self.settings),
            round_number,
            self.parent.training_file.digest,
        )

    def get_quantized_update(self, operator_index: int, round_number: int) -> NDArray[np.int32]:
        """Return an operator's secret, for comparison with what the aggregator learned."""
        update = RegressionTrainer(operator_index).compute_update(self.parent.state, round_number)
        return self.create_cipher(round_number).quantize(update.values).values

    async def collect_headers(
        self, round_number: int, operators: Iterable[int] = OPERATORS
    ) -> dict[int, Signed]:
        """Show `operators` an open round, and return their contributions."""
        return (await self._show_round(round_number, None, operators)).headers

    async def show_manifest(
        self, round_number: int, headers: Mapping[int, Signed], operators: Iterable[int] = OPERATORS
    ) -> ActiveRound:
        """Show `operators` the round as sealed with `headers`, and return all that they signed."""
        return await self._show_round(round_number, dict(headers), operators)

    def store_contribution(
        self, operator_index: int, round_number: int, chunks: Collection[bytes]
    ) -> Header:
        """Store chunks that the test made, and return their unsigned header."""
        self.chunks.update((compute_digest(chunk), chunk) for chunk in chunks)
        public_key = get_key_shares()[0].public_key
        return Header(
            operator_index=operator_index,
            epoch=public_key.epoch,
            public_key_digest=public_key.digest,
            round_number=round_number,
            parent_digest=self.parent.training_file.digest,
            chunk_digests=tuple(map(compute_digest, chunks)),
        )

    def get_chunks(self, signed: Signed, statement_type: Any = Header) -> list[bytes]:
        statement = decode_statement(signed.payload, statement_type)
        return [self.chunks[digest] for digest in statement.chunk_digests]

    def add_manifest(self, active: ActiveRound) -> list[bytes]:
        cipher = self.create_cipher(active.summary.round_number)
        columns = zip(*map(self.get_chunks, active.headers.values()), strict=True)
        return [cipher.add_chunks(*item) for item in enumerate(columns)]

    def open_manifest(self, active: ActiveRound) -> NDArray[np.int32]:
        """Return the sum from the partial decryptions that the aggregator received."""
        partials = {
            holder: self.get_chunks(signed, PartialDecryption)
            for holder, signed in active.partial_decryptions.items()
        }
        cipher = self.create_cipher(active.summary.round_number)
        # The share only supplies the tag seed, which any colluding operator has.
        key_share = get_key_shares()[13]
        return cipher.open_sum(
            key_share, active.headers, self.add_manifest(active), partials
        ).values

    def list_connected_slots(self, rotation: int = 0) -> list[int]:
        return [(rotation + offset) % self.slot_count for offset in range(self.slot_count)]

    async def call_slot(self, _slot: int, call: protocol.Call, _result_type: object) -> object:
        await asyncio.sleep(0)
        match call:
            case protocol.PutChunk():
                self.chunks[call.digest] = bytes(call.data)
            case protocol.GetChunk() if call.digest in self.chunks:
                return self.chunks[call.digest]
            case protocol.InspectChunks():
                return [None] * len(call.digests)
            case protocol.ClaimChunks():
                return []
            case protocol.GetBodySum() if self.active is not None:
                cipher = self.create_cipher(call.round_number)
                signed_headers = self.active.headers.values()
                chunks = [self.get_chunks(signed)[call.chunk_index] for signed in signed_headers]
                return self.alter_sum(cipher.add_chunks(call.chunk_index, chunks))
            case _:
                raise UnavailableError("not stored")
        return None

    async def submit_command(self, command: commands.ClientCommand) -> None:
        self._record_command(command)
        self._broadcast_view()

    def _record_command(self, command: commands.ClientCommand) -> None:
        active = cast(ActiveRound, self.active)
        match command:
            case commands.AddChallenge():
                self.challenges[command.operator_index] = command.nonce
            case commands.AddAttestation():
                self.attestations[command.signed.operator_index] = command.signed
            case commands.AddContribution() if active.manifest_digest is None:
                active.headers[command.signed.operator_index] = command.signed
            case commands.AddEndorsement():
                active.endorsements[command.signed.operator_index] = command.signed
            case commands.AddPartialDecryption():
                active.partial_decryptions[command.signed.operator_index] = command.signed
            case commands.AddModelEndorsement():
                active.model_endorsements[command.signed.operator_index] = command.signed
            case commands.AddCertification():
                active.certifications[command.signed.operator_index] = command.signed

    def _create_view(self) -> protocol.View:
        return protocol.View(0, self.active, None, self.challenges, self.attestations)

    def _broadcast_view(self) -> None:
        for services in self.services.values():
            services.mirror.view = self._create_view()
            services.mirror.changes.notify_waiters()

    async def _show_round(
        self, round_number: int, manifest: dict[int, Signed] | None, operators: Iterable[int]
    ) -> ActiveRound:
        summary = RoundSummary(
            round_number=round_number, phase="collecting", epoch=1, layout="", opened_ms=0
        )
        self.active = active = ActiveRound(summary)
        if manifest is not None:
            active.headers, active.manifest_digest = manifest, compute_manifest_digest(manifest)
        self._broadcast_view()
        cipher = self.create_cipher(round_number)
        sessions = [
            RoundSession(
                self.services[index],
                round_number,
                get_key_shares()[index],
                self.parent,
                self.parent.training_file.digest,
                cipher,
            )
            for index in operators
        ]
        tasks = [asyncio.create_task(participate_in_round(session)) for session in sessions]
        await self._wait_until_idle(active)
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result
        return active

    async def _wait_until_idle(self, active: ActiveRound) -> None:
        """Return once the operators compute nothing, or only retry, and sign nothing new."""
        idle_count, previous_signed_count = 0, -1
        while idle_count < 30:
            # The executor has one thread, so this returns after all work submitted so far.
            await asyncio.to_thread(int)
            await asyncio.sleep(0.003)
            signed = (active.headers, active.endorsements, active.partial_decryptions)
            signed_count = sum(
                map(len, (*signed, active.model_endorsements, active.certifications))
            )
            idle_count = idle_count + 1 if signed_count == previous_signed_count else 0
            previous_signed_count = signed_count
