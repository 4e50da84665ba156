"""A misbehaving holder or relay in key generation, with and without the defence against it."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pytest

from cerise.crypto import RoundCipher, UpdateFormat
from cerise.crypto.chunks import RESERVED_COUNT
from cerise.crypto.keys import KeyContext, combine_public_key_shares, compute_public_key_share
from cerise.crypto.ring import Residues
from cerise.crypto.sampling import TERNARY_TABLE
from cerise.crypto.serialization import encode_record
from cerise.crypto.shamir import SECRET_POSITION, interpolate_shares
from cerise.rounds.keys import EpochCertificate, KeyGenerationError
from cerise.rounds.keys.messages import (
    CommitmentStatement,
    EpochStatement,
    KeyReply,
    KeyRequest,
    Phase,
    RevealStatement,
    SeedStatement,
    decode_message,
)
from cerise.rounds.keys.participant import Participant
from cerise.rounds.signing import Certificate, Signed, Statement, decode_statement
from tests.crypto.harness import assert_key_decrypts, get_key_shares
from tests.crypto.reference import convert_to_integers, convert_to_residues
from tests.rounds.keys.network import KeyNetwork

DISHONEST = 9
Rewrite = Callable[[Sequence[Signed]], Sequence[Statement] | None]


class DishonestNetwork(KeyNetwork):
    """The dishonest operator replaces its statements of `phase`, or delays them on None."""

    def __init__(self, directory: Path, member_count: int, phase: Phase, rewrite: Rewrite) -> None:
        super().__init__(directory, member_count)
        self.phase, self.rewrite = phase, rewrite
        # Everything that passed through the relay, which colludes.
        self.posts: dict[Phase, dict[int, Sequence[Signed]]] = {phase: {} for phase in Phase}

    def send_request(self, operator_index: int, request: bytes) -> bytes:
        decoded = decode_message(request, KeyRequest)
        if (progress := decoded.progress) is not None and progress.statements:
            self.posts[progress.phase][operator_index] = progress.statements
            if operator_index == DISHONEST and progress.phase is self.phase:
                statements = self.rewrite(progress.statements)
                if statements is None:
                    return encode_record(KeyReply(is_generating=True))
                signed = tuple(map(self.signers[DISHONEST].sign_statement, statements))
                progress = msgspec.structs.replace(progress, statements=signed)
                request = encode_record(msgspec.structs.replace(decoded, progress=progress))
        return super().send_request(operator_index, request)


def create_network_that_chooses_b(directory: Path) -> KeyNetwork:
    """The last of 10 holders to reveal picks its share so that b = 0."""

    def choose_share(own: Sequence[Signed]) -> list[Statement] | None:
        statement = decode_statement(own[0].payload, RevealStatement)
        reveals = {
            holder: decode_statement(signed.payload, RevealStatement)
            for holder, (signed,) in network.posts[Phase.REVEAL].items()
        }
        if sum(r.attempt_digest == statement.attempt_digest for r in reveals.values()) < 10:
            return None
        context = get_key_shares()[0].public_key.context
        points = {i: context.decode_polynomial(reveals[i].share, "share") for i in range(9)}
        points[SECRET_POSITION] = np.zeros_like(points[0])
        share = interpolate_shares(context.ring, points, DISHONEST).tobytes()
        return [msgspec.structs.replace(statement, share=share)]

    network = DishonestNetwork(directory, 10, Phase.REVEAL, choose_share)
    return network


def test_last_holder_choosing_b_is_stopped_by_the_commitments(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(Participant, "_check_commitments", lambda *_: None)
        network = create_network_that_chooses_b(tmp_path / "undefended")
        network.wait_for_epoch(1)
    victim_share = network.get_key_shares(0)[0]
    context = victim_share.public_key.context
    cipher = RoundCipher(victim_share.public_key, UpdateFormat(20, 1.0, layout="direct"), 0, b"")
    update = cipher.quantize(np.linspace(-1, 1, 20))
    c0 = cipher.codec.decode_c0(0, next(cipher.encrypt(update, victim_share)))
    message = [
        round(c / context.parameters.scale) for c in convert_to_integers(context.ring, c0[0])
    ]
    assert message[RESERVED_COUNT:] == update.values.tolist()

    network = create_network_that_chooses_b(tmp_path / "defended")
    network.run_for(8)
    assert network.posts[Phase.REVEAL]
    assert network.posts[Phase.CERTIFICATION] == {}
    assert network.log == []


def compute_b(context: KeyContext) -> Residues:
    shares = {i: compute_public_key_share(context, i, get_key_shares()[i].seeds) for i in range(10)}
    return context.decode_polynomial(combine_public_key_shares(context, shares).b, "b")


def test_chosen_a_is_stopped_by_deriving_it(monkeypatch: pytest.MonkeyPatch) -> None:
    key_shares = get_key_shares()
    context = key_shares[0].public_key.context
    ring, label = context.ring, context.derive_label("secret")
    shares = {
        i: key_shares[i].seed_share.share_small(ring, label, TERNARY_TABLE) for i in range(10)
    }
    secret = convert_to_integers(ring, interpolate_shares(ring, shares))

    def read_secret(b: Residues) -> list[int]:
        return [-round(value / 2**40) for value in convert_to_integers(ring, b)]

    chosen_a = convert_to_residues(ring, [2**40] + [0] * (ring.degree - 1))
    with monkeypatch.context() as patch:
        patch.setattr(KeyContext, "derive_a", lambda _: chosen_a)
        assert read_secret(compute_b(context)) == secret

    # The relay's only influence on `a` is the attempt digest, which goes through SHAKE.
    for attempt_digest in (bytes(32), chosen_a.tobytes()[:32]):
        a = msgspec.structs.replace(context, attempt_digest=attempt_digest).derive_a()
        assert min(map(abs, convert_to_integers(ring, a))) > 2**150
    assert min(map(abs, read_secret(compute_b(context)))) > 2**100


def test_same_seeds_under_a_second_a_is_stopped_by_the_labels(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    first = get_key_shares()[0].public_key.context
    second = msgspec.structs.replace(first, attempt_digest=bytes(32))
    ring = first.ring

    def solve_for_secret() -> list[int]:
        """Return (b1 - b2) / (a2 - a1), which is `s` if both keys have the same `s` and `e`."""
        numerator = ring.combine_linearly([1, -1], [compute_b(first), compute_b(second)])
        divisor = ring.combine_linearly([1, -1], [second.derive_a(), first.derive_a()])
        # Every prime splits completely, so the order of a unit divides lcm(prime - 1).
        exponent = int(np.lcm.reduce(np.array([p - 1 for p in ring.primes], object))) - 1
        while exponent:
            multiplier = ring.prepare_multiplier(divisor)
            if exponent & 1:
                numerator = ring.multiply_polynomials(multiplier, numerator)
            divisor, exponent = ring.multiply_polynomials(multiplier, divisor), exponent >> 1
        return convert_to_integers(ring, numerator)

    derive_label = KeyContext.derive_label
    with monkeypatch.context() as patch:
        patch.setattr(
            KeyContext,
            "derive_label",
            lambda self, purpose: derive_label(self if purpose == "a" else first, purpose),
        )
        assert 0 < max(map(abs, solve_for_secret())) < 2002

    assert max(map(abs, solve_for_secret())) > 2**150


def test_relay_that_shows_two_share_lists_gets_no_share_revealed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    class EquivocatingNetwork(DishonestNetwork):
        def send_request(self, operator_index: int, request: bytes) -> bytes:
            reply = decode_message(super().send_request(operator_index, request), KeyReply)
            delivery = reply.delivery
            if operator_index == 0 and delivery and delivery.phase is Phase.COMMITMENT:
                first = decode_statement(delivery.statements[-1].payload, CommitmentStatement)
                second = msgspec.structs.replace(first, share_hash=bytes(32))
                signed = self.signers[DISHONEST].sign_statement(second)
                statements = (*delivery.statements[:-1], signed)
                delivery = msgspec.structs.replace(delivery, statements=statements)
            return encode_record(msgspec.structs.replace(reply, delivery=delivery))

    def count_reveals(name: str) -> int:
        network = EquivocatingNetwork(tmp_path / name, 10, Phase.CERTIFICATION, lambda _: None)
        network.run_for(4)
        assert len(network.posts[Phase.LIST]) == 10
        return len(network.posts[Phase.REVEAL])

    with monkeypatch.context() as patch:
        patch.setattr(Participant, "_require_all", lambda *_: None)
        assert count_reveals("undefended") == 10

    assert count_reveals("defended") == 0


def replace_field(statement_type: type[Statement], **changes: Any) -> Rewrite:
    return lambda own: [
        msgspec.structs.replace(decode_statement(signed.payload, statement_type), **changes)
        for signed in own
    ]


@pytest.mark.parametrize(
    ("phase", "rewrite"),
    [
        (Phase.SEEDS, replace_field(SeedStatement, ciphertext=b"malformed")),
        (Phase.SEEDS, lambda _: None),
        (Phase.COMMITMENT, replace_field(CommitmentStatement, seed_digests=())),
        (Phase.COMMITMENT, replace_field(CommitmentStatement, attempt_digest=bytes(32))),
        (Phase.REVEAL, replace_field(RevealStatement, share=b"")),
        (Phase.REVEAL, lambda _: []),
    ],
)
def test_holder_that_disrupts_every_attempt_is_left_out(
    tmp_path: Path, phase: Phase, rewrite: Rewrite
) -> None:
    network = DishonestNetwork(tmp_path, 11, phase, rewrite)

    assert DISHONEST not in network.wait_for_epoch(1).public_key.holders
    assert_key_decrypts(network.get_key_shares(0))


def test_holder_that_commits_to_a_share_off_the_polynomial_is_left_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def compute_share(context: KeyContext, operator_index: int, seeds: bytes) -> bytes:
        wrong_seeds = seeds[::-1] if operator_index == DISHONEST else seeds
        return compute_public_key_share(context, operator_index, wrong_seeds)

    monkeypatch.setattr("cerise.rounds.keys.participant.compute_public_key_share", compute_share)
    network = KeyNetwork(tmp_path, 12)

    assert DISHONEST not in network.wait_for_epoch(1).public_key.holders
    assert_key_decrypts(network.get_key_shares(0))


def test_certificate_needs_ten_signatures_of_its_holders(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 10)
    certificate = decode_message(network.wait_for_epoch(1).encoded, Certificate)
    nine = {i: certificate.signatures[i] for i in range(9)}
    outsider = network.signers[12].sign_statement(
        decode_statement(certificate.payload, EpochStatement)
    )

    for signatures in (nine, {**nine, 9: nine[0]}, {**nine, 12: outsider.signature}):
        data = encode_record(Certificate(certificate.payload, signatures))
        with pytest.raises(KeyGenerationError, match="invalid epoch certificate"):
            EpochCertificate.decode(data, network.roster)
