"""Compares what operators send, what the log publishes and what clients get with the promises."""

import contextlib
from collections import defaultdict, deque
from collections.abc import Iterator
from typing import Any, NamedTuple
from unittest import mock

import msgspec
import numpy as np
from blake3 import blake3

from cerise.bench.rounds.checker import compute_expected_state, create_grid
from cerise.config.alliance import Alliance
from cerise.crypto import RoundCipher
from cerise.crypto.chunks import HEADER, ChunkKind
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import create_initial_state, encode_state
from cerise.rounds import protocol
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.log import commands
from cerise.rounds.log.state import LogState, PublishedModel
from cerise.rounds.records import RoundSummary
from cerise.rounds.roster import create_roster
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import Certificate, decode_statement
from cerise.rounds.statements import Endorsement
from tests.rounds.simulated_log import RoundChecker, require
from tests.simulation.simulation import Simulation

# Not the product's constant, which a bug could change.
QUORUM = 10
# Two encodings of the updates of about two rounds.
_PLAINTEXT_SAMPLE_COUNT = 56
# Encryption noise is far below this, and some coefficient of a uniform mask is far above.
_MIN_MASK = 1 << 20
_call_decoder = msgspec.msgpack.Decoder(protocol.Call)


class ExpectedModel(NamedTuple):
    """A published model, recomputed without encryption."""

    certificate: Certificate
    contributor_indexes: tuple[int, ...]
    training_data: bytes
    inference_data: bytes


class PromiseChecker(RoundChecker):
    """Adds the checks that need real operators to those of the round log."""

    # Set once an operator or most aggregators have corrupted a sum. Holders cannot tell which.
    is_search_expected = False

    def __init__(self, simulation: Simulation, manifest: Alliance) -> None:
        super().__init__(simulation, create_schedule(manifest))
        self._settings = manifest.topology.training
        self._roster = create_roster(manifest)
        self._expected_state = create_initial_state(ModelLayout(self._settings.hidden_width))
        self.model_by_round: dict[int, ExpectedModel] = {}
        self.served_round_by_operator: dict[int, int] = {}
        # Every ciphertext chunk that an operator has sent.
        self.chunk_by_digest: dict[bytes, bytes] = {}
        self._member_count_by_epoch: dict[int, int] = {}
        # By (what, operator index, round, ...): the only value that the operator may send.
        self._choices: dict[tuple[Any, ...], bytes] = {}
        self._endorsers_by_manifest: defaultdict[tuple[int, bytes], set[int]] = defaultdict(set)
        self._input_by_partial: dict[bytes, tuple[RoundCipher, bytes]] = {}
        self._contributors_by_round: dict[int, list[int]] = {}
        # By round digest.
        self._cipher_by_digest: dict[bytes, RoundCipher] = {}
        self._updates_by_digest: defaultdict[bytes, list[Any]] = defaultdict(list)
        self._plaintext_samples: deque[bytes] = deque(maxlen=_PLAINTEXT_SAMPLE_COUNT)

    @contextlib.contextmanager
    def observe_cipher(self) -> Iterator[None]:
        """Record each plaintext update, and the ciphertext behind each partial decryption."""
        quantize, decrypt_partially = RoundCipher.quantize, RoundCipher.decrypt_partially

        def record_update(cipher: RoundCipher, values: Any) -> Any:
            update = quantize(cipher, values)
            self._updates_by_digest[cipher.codec.round_digest].append(update.values)
            self._cipher_by_digest[cipher.codec.round_digest] = cipher
            samples = values[:8], update.values[:8]
            self._plaintext_samples += [sample.tobytes() for sample in samples if sample.any()]
            return update

        def record_input(cipher: RoundCipher, key_share: Any, index: int, data: bytes) -> bytes:
            partial = decrypt_partially(cipher, key_share, index, data)
            self._input_by_partial[partial] = cipher, data
            return partial

        with mock.patch.multiple(
            RoundCipher, quantize=record_update, decrypt_partially=record_input
        ):
            yield

    def check_state(self, state: LogState) -> None:
        super().check_state(state)
        for epoch in state.epochs:
            self._member_count_by_epoch[epoch.summary.epoch] = len(epoch.summary.member_indexes)
        # The simulated operators are honest, so only a late contribution may be refused.
        for index, reason in state.active.summary.refusals.items() if state.active else ():
            require(
                "already sealed" in reason or (self.is_search_expected and "left out" in reason),
                f"honest operator {index} is refused: {reason}",
            )
        if (model := state.find_model()) is not None:
            if model.round_number not in self.model_by_round:
                self._check_new_model(model)
            expected = self.model_by_round[model.round_number]
            require(model.certificate == expected.certificate, "a round has two models")

    def check_call(self, operator_index: int, request: bytes) -> None:
        """Check what an operator sends. Aggregators may keep it, whatever the log does."""
        require(
            not any(sample in request for sample in self._plaintext_samples),
            f"operator {operator_index} sends a plaintext update",
        )
        match _call_decoder.decode(request):
            case protocol.PutChunk(protocol.Bucket(round_number, "ciphertext"), digest, data):
                self.chunk_by_digest[digest] = bytes(data)
                self._check_chunk(operator_index, round_number, bytes(data))
            case protocol.Submit(commands.AddEndorsement(signed)):
                statement = decode_statement(signed.payload, Endorsement)
                key = statement.round_number, statement.manifest_digest
                self._endorsers_by_manifest[key].add(operator_index)
                self._check_choice("endorsements", operator_index, *key)
            case protocol.Submit(commands.AddCertification(signed)):
                round_number = decode_statement(signed.payload, ModelStatement).round_number
                self._check_choice("model signatures", operator_index, round_number, signed.payload)

    def check_body_sum(self, call: protocol.GetBodySum, data: bytes) -> None:
        """Check that an honest aggregator returns no other sum than that of the whole manifest."""
        terms = [
            self._choices[f"ciphertexts {call.chunk_index}", index, call.round_number]
            for index in self._sealed_headers_by_round[call.round_number]
        ]
        expected = sum(np.frombuffer(term, np.int32, offset=HEADER.size) for term in terms)
        require(
            data[HEADER.size :] == expected.tobytes(),
            f"an aggregator sends another sum than the manifest's in round {call.round_number}",
        )

    def check_served_model(
        self, operator_index: int, certificate: Certificate, data: bytes
    ) -> None:
        """Check what an operator offers to its sites."""
        round_number = decode_statement(certificate.payload, ModelStatement).round_number
        require(round_number in self.model_by_round, "an operator serves an unpublished model")
        require(
            data == self.model_by_round[round_number].inference_data,
            f"operator {operator_index} serves other bytes for round {round_number}",
        )
        require(
            round_number >= self.served_round_by_operator[operator_index],
            f"operator {operator_index} goes back to the model of round {round_number}",
        )
        self.served_round_by_operator[operator_index] = round_number

    def check_retried_round(self, summary: RoundSummary) -> None:
        require(
            summary == self.outcome_by_round[summary.round_number],
            f"a retry of round {summary.round_number} gives another outcome",
        )

    def check_downloaded_model(self, round_number: int, training_data: bytes) -> None:
        require(
            training_data == self.model_by_round[round_number].training_data,
            f"a download of round {round_number} gives other bytes",
        )

    def _check_choice(self, name: str, operator_index: int, round_number: int, data: bytes) -> None:
        require(
            self._choices.setdefault((name, operator_index, round_number), data) == data,
            f"operator {operator_index} sends two {name} for round {round_number}",
        )

    def _is_masked(self, chunk_index: int, data: bytes) -> bool:
        round_digest = HEADER.unpack_from(data)[-1]
        cipher = self._cipher_by_digest[round_digest]
        parameters = cipher.public_key.context.parameters
        if chunk_index < cipher.threshold_chunk_count:
            # The scaled message is zero modulo the last prime, which leaves the mask and the noise.
            residues = cipher.codec.decode_c0(chunk_index, data)[:, -1]
            return bool(np.minimum(residues, parameters.primes[-1] - residues).max() > _MIN_MASK)
        body, span = cipher.codec.decode_body(data), cipher.codec.get_body_slice(chunk_index)
        return all(
            np.abs(body - (update[span] << parameters.body_scale_bits)).max() > _MIN_MASK
            for update in self._updates_by_digest[round_digest]
        )

    def _check_chunk(self, operator_index: int, round_number: int, data: bytes) -> None:
        kind, chunk_index = HEADER.unpack_from(data)[2:4]
        if kind == ChunkKind.CONTRIBUTION:
            self._check_choice(f"ciphertexts {chunk_index}", operator_index, round_number, data)
            require(
                self._is_masked(chunk_index, data),
                f"operator {operator_index} sends an unmasked chunk",
            )
            return
        require(data in self._input_by_partial, f"operator {operator_index} sends an unknown chunk")
        cipher, ciphertext = self._input_by_partial[data]
        mask = HEADER.unpack_from(ciphertext)[4]
        contributors = [item for i, item in enumerate(cipher.public_key.members) if mask >> i & 1]
        prefix = f"operator {operator_index} decrypts, in round {round_number},"
        require(len(contributors) >= QUORUM, f"{prefix} a sum of {len(contributors)} updates")
        require(
            self._contributors_by_round.setdefault(round_number, contributors) == contributors,
            f"{prefix} a second sum",
        )
        # Two such sets share one more operator than the four that may deviate.
        endorser_count = max(QUORUM, (len(cipher.public_key.members) + 6) // 2)
        require(
            any(
                key[0] == round_number and len(endorsers) >= endorser_count
                for key, endorsers in self._endorsers_by_manifest.items()
            ),
            f"{prefix} a sum without {endorser_count} endorsements",
        )
        self._check_choice(f"partial decryptions {chunk_index}", operator_index, round_number, data)
        # A partial decryption depends only on c1, so c1 must be the sum that the header claims.
        terms = [self._choices[f"ciphertexts {chunk_index}", i, round_number] for i in contributors]
        c1_sum = sum(
            cipher.codec.decode_ciphertext(chunk_index, term).c1.astype(np.int64) for term in terms
        )
        require(
            np.array_equal(
                c1_sum % cipher.public_key.context.ring.prime_column,
                cipher.codec.decode_ciphertext(chunk_index, ciphertext).c1,
            ),
            f"{prefix} a ciphertext that is not the sum of its contributors",
        )

    def _check_new_model(self, model: PublishedModel) -> None:
        round_number, certificate = model.round_number, model.certificate
        statement = decode_statement(certificate.payload, ModelStatement)
        contributors = statement.contributor_indexes
        signature_count = sum(
            self._roster.is_signature_valid(index, certificate.payload, signature)
            for index, signature in certificate.signatures.items()
        )
        prefix = f"the model of round {round_number}"
        require(signature_count >= QUORUM, f"{prefix} has {signature_count} signatures")
        require(
            len(contributors) == len(set(contributors)) >= QUORUM,
            f"{prefix} has the contributors {contributors}",
        )
        require(
            contributors == self.outcome_by_round[round_number].contributor_indexes,
            f"{prefix} has other contributors than its manifest",
        )
        require(round_number > max(self.model_by_round, default=-1), f"{prefix} is not the newest")
        grid = create_grid(self._settings, self._member_count_by_epoch[statement.epoch])
        state = compute_expected_state(self._expected_state, round_number, contributors, grid)
        files = encode_state(state), encode_compact_model(state)
        require(
            [blake3(data).digest() for data in files]
            == [statement.training_file.digest, statement.inference_file.digest],
            f"{prefix} is not the step on the plaintext sum",
        )
        self._expected_state = state
        self.model_by_round[round_number] = ExpectedModel(certificate, contributors, *files)
