"""A misbehaving contributor, holder or aggregator in a local round.

Each test first shows that the attempt succeeds once the test removes the defence, and then that it
fails against the unmodified code.
"""

from collections.abc import Sequence

import numpy as np
import pytest
from numpy.typing import NDArray

from cerise.crypto import DecryptionError, Layout, ProofError, UpdateFormat
from cerise.crypto import proof as proof_module
from cerise.crypto.body import BodyCipher
from cerise.crypto.chunks import HEADER, RESERVED_COUNT, ChunkKind
from cerise.crypto.opening import SumOpener, compute_round_tag
from cerise.crypto.proof import create_proof, get_proof_size, verify_proof
from cerise.crypto.ring import Residues
from cerise.crypto.sampling import TERNARY_TABLE
from cerise.crypto.shamir import SECRET_POSITION, compute_lagrange_factors, interpolate_shares
from cerise.crypto.tag import TAG_LENGTH
from cerise.crypto.threshold import Ciphertext, Witness, combine_partials, compute_c1
from tests.crypto.harness import LAYOUTS, LocalRound, get_key_shares
from tests.crypto.reference import convert_to_integers, convert_to_residues

both_layouts = pytest.mark.parametrize("layout", LAYOUTS)
VICTIM, DISHONEST = 0, 9


def create_round(layout: Layout, parameter_count: int = 200) -> LocalRound:
    return LocalRound(get_key_shares(), UpdateFormat(parameter_count, 1.0, layout=layout))


def get_ciphertext(local_round: LocalRound, holder: int) -> Ciphertext:
    return local_round.cipher.codec.decode_ciphertext(0, local_round.contributions[holder][0])


def submit_ciphertext(local_round: LocalRound, ciphertext: Ciphertext) -> None:
    """Replace the dishonest operator's ciphertext. It has no witness, so it reuses a proof."""
    header = local_round.cipher.codec.encode_header(ChunkKind.CONTRIBUTION, 0, [DISHONEST])
    proof_size = get_proof_size(local_round.public_key.context.parameters)
    proof = local_round.contributions[VICTIM][0][-proof_size:]
    chunk = header + ciphertext.c0.tobytes() + ciphertext.c1.tobytes() + proof
    local_round.contributions[DISHONEST][0] = chunk


def negate_ciphertexts(local_round: LocalRound, holders: Sequence[int]) -> Ciphertext:
    ring, factors = local_round.public_key.context.ring, [-1] * len(holders)
    terms = [get_ciphertext(local_round, holder) for holder in holders]
    return Ciphertext(
        ring.combine_linearly(factors, [term.c0 for term in terms]),
        ring.combine_linearly(factors, [term.c1 for term in terms]),
    )


def get_partials(local_round: LocalRound) -> dict[int, Residues]:
    codec = local_round.cipher.codec
    return {i: codec.decode_c0(0, chunks[0]) for i, chunks in local_round.partials.items()}


def decrypt_message(local_round: LocalRound) -> NDArray[np.int32]:
    """Combine the partial decryptions without any check, as anybody who sees them can."""
    c0 = local_round.cipher.codec.decode_c0(0, local_round.sums[0])
    return combine_partials(local_round.public_key.context, c0, get_partials(local_round))[0][0]


def decrypt_body(
    local_round: LocalRound, key: NDArray[np.int32], chunk: bytes
) -> NDArray[np.int32]:
    codec = local_round.cipher.codec
    values = np.empty(codec.body_length, np.int32)
    cipher = BodyCipher(local_round.public_key.context.parameters, codec.round_digest, key)
    cipher.decrypt_chunk(1, codec.decode_body(chunk), values)
    return values


def shift_message(local_round: LocalRound, offsets: NDArray[np.int64]) -> None:
    """Alter the dishonest holder's partial so that the current quorum decrypts to + `offsets`."""
    context = local_round.public_key.context
    ring, quorum = context.ring, list(local_round.partials)
    factors = compute_lagrange_factors(quorum, SECRET_POSITION, ring.modulus)
    factor = 2 * context.parameters.scale * pow(factors[quorum.index(DISHONEST)], -1, ring.modulus)
    shift = np.stack([convert_to_residues(ring, row) for row in np.atleast_2d(offsets).tolist()])
    terms = [get_partials(local_round)[DISHONEST], shift]
    header = local_round.partials[DISHONEST][0][: HEADER.size]
    local_round.partials[DISHONEST] = [header + ring.combine_linearly([1, factor], terms).tobytes()]


@both_layouts
def test_cancelling_the_other_ciphertexts_is_stopped_by_the_proof(layout: Layout) -> None:
    local_round = create_round(layout)
    others = [holder for holder in range(14) if holder not in (VICTIM, DISHONEST)]
    submit_ciphertext(local_round, negate_ciphertexts(local_round, others))

    local_round.decrypt_partially(range(10))
    recovered = decrypt_message(local_round)[RESERVED_COUNT:]
    if layout == "hybrid":
        recovered = decrypt_body(local_round, recovered, local_round.contributions[VICTIM][1])
    assert np.array_equal(recovered, local_round.updates[VICTIM].values)

    with pytest.raises(ProofError):
        local_round.verify_contributions()


@both_layouts
def test_copying_a_ciphertext_with_its_proof_is_stopped_by_the_header_binding(
    layout: Layout, monkeypatch: pytest.MonkeyPatch
) -> None:
    def submit_copy() -> LocalRound:
        local_round = create_round(layout)
        submit_ciphertext(local_round, get_ciphertext(local_round, VICTIM))
        return local_round

    hash_statement = proof_module._hash_statement
    with monkeypatch.context() as patch:
        patch.setattr(proof_module, "_hash_statement", lambda k, _, c: hash_statement(k, b"", c))
        submit_copy().verify_contributions()

    with pytest.raises(ProofError):
        submit_copy().verify_contributions()


def test_crafted_c1_that_reveals_the_secret_key_is_stopped_by_the_proof() -> None:
    local_round = create_round("direct", 250)
    context = local_round.public_key.context
    ring, scale = context.ring, context.parameters.scale
    negated = negate_ciphertexts(local_round, [i for i in range(14) if i != DISHONEST])
    constant = convert_to_residues(ring, [scale] + [0] * (ring.degree - 1))[None]
    submit_ciphertext(
        local_round, Ciphertext(negated.c0, ring.add_polynomials(negated.c1, constant))
    )

    local_round.decrypt_partially(range(10))
    label = context.derive_label("secret")
    shares = {
        i: local_round.key_shares[i].seed_share.share_small(ring, label, TERNARY_TABLE)
        for i in range(10)
    }
    secret = convert_to_integers(ring, interpolate_shares(ring, shares))
    assert decrypt_message(local_round).tolist() == secret

    with pytest.raises(ProofError):
        local_round.verify_contributions()


def test_proof_for_a_large_witness_is_stopped_by_the_response_bound(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    local_round = create_round("hybrid")
    public_key = local_round.public_key
    large = np.full((1, public_key.context.ring.degree), 2**28, np.int32)
    ciphertext = Ciphertext(get_ciphertext(local_round, 0).c0, compute_c1(public_key, large, large))

    with monkeypatch.context() as patch:
        patch.setattr(proof_module, "_are_responses_short", lambda *_: True)
        proof = create_proof(public_key, b"header", ciphertext, Witness(large, large))
        verify_proof(public_key, b"header", ciphertext, proof)

    with pytest.raises(ProofError, match="exceeds its bound"):
        verify_proof(public_key, b"header", ciphertext, proof)


@pytest.mark.parametrize("alteration", ["offset", "swap", "saturated-count"])
def test_altered_sum_is_stopped_by_the_tag(
    alteration: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    local_round = create_round("hybrid")
    local_round.decrypt_partially(range(10))
    expected = local_round.compute_expected_sum()
    offsets = np.zeros(200, np.int32)
    if alteration == "offset":
        offsets[17] = 1
    elif alteration == "swap":
        offsets[:2] = expected[1::-1] - expected[:2]
    else:
        width = local_round.cipher.codec.block_width
        shift_message(local_round, np.eye(width, dtype=np.int64)[TAG_LENGTH])
    body = local_round.cipher.codec.decode_body(local_round.sums[1]) + (offsets << 10)
    local_round.sums[1] = local_round.sums[1][: HEADER.size] + body.tobytes()

    with monkeypatch.context() as patch:
        patch.setattr(SumOpener, "_check_tag", lambda *_: None)
        opened = local_round.open_sum()
    assert np.array_equal(opened.values, expected + offsets)
    assert offsets.any() or opened.saturated_count == 1

    with pytest.raises(DecryptionError, match="integrity tag"):
        local_round.open_sum()


@both_layouts
def test_update_counted_twice_is_stopped_by_the_tag(
    layout: Layout, monkeypatch: pytest.MonkeyPatch
) -> None:
    local_round = create_round(layout)
    codec = local_round.cipher.codec
    local_round.contributions[1] = [
        codec.encode_header(ChunkKind.CONTRIBUTION, index, [1]) + chunk[HEADER.size :]
        for index, chunk in enumerate(local_round.contributions[2])
    ]
    local_round.decrypt_partially(range(10))

    with monkeypatch.context() as patch:
        patch.setattr(SumOpener, "_check_tag", lambda *_: None)
        difference = local_round.open_sum().values - local_round.compute_expected_sum()
    assert np.array_equal(difference, local_round.updates[2].values - local_round.updates[1].values)

    with pytest.raises(DecryptionError, match="integrity tag"):
        local_round.open_sum()


@pytest.mark.parametrize(
    ("layout", "key_offset", "message"),
    [("hybrid", 1, "L2 norm"), ("hybrid", 2000, "key sum"), ("direct", 0, "L2 norm")],
)
def test_wrong_partial_with_a_forged_tag_is_stopped_and_another_quorum_recovers(
    layout: Layout, key_offset: int, message: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    local_round = create_round(layout)
    local_round.decrypt_partially()
    spare_partials = {holder: local_round.partials.pop(holder) for holder in range(10, 14)}
    # The last holder to answer knows the true message and the tag seed.
    true_message = decrypt_message(local_round)
    forged_message = true_message.copy()
    if layout == "hybrid":
        forged_message[RESERVED_COUNT] += key_offset
        values = decrypt_body(local_round, forged_message[RESERVED_COUNT:], local_round.sums[1])
    else:
        values = forged_message[RESERVED_COUNT:]
        values[:] = np.random.default_rng(0).integers(-2_000_000, 2_000_000, len(values))
    forged_message[:TAG_LENGTH] = compute_round_tag(
        local_round.key_shares[DISHONEST], local_round.cipher.codec, values, 0, frozenset(range(14))
    )
    shift_message(local_round, forged_message.astype(np.int64) - true_message)

    with monkeypatch.context() as patch:
        patch.setattr(SumOpener, "_check_key_sum", lambda *_: None)
        patch.setattr(SumOpener, "_check_norm", lambda *_: None)
        assert np.array_equal(local_round.open_sum().values, values)
    assert not np.array_equal(values, local_round.compute_expected_sum())

    # A uniform value lands in the few steps above the range of 14 updates about once in 2**18.
    with pytest.raises(DecryptionError, match=f"{message}|exceeds the range"):
        local_round.open_sum()
    local_round.partials[10] = spare_partials[10]
    opened = local_round.open_sum()
    assert np.array_equal(opened.values, local_round.compute_expected_sum())
    assert opened.wrong_holders == (DISHONEST,)


@both_layouts
def test_four_wrong_partials_without_a_spare_share_are_found(layout: Layout) -> None:
    local_round = LocalRound(get_key_shares(), UpdateFormat(2100, 1.0, layout=layout))
    local_round.decrypt_partially()
    for holder in (0, 4, 5, 11):
        chunk = bytearray(local_round.partials[holder][-1])
        np.frombuffer(chunk, np.uint32)[-20:] //= 2
        local_round.partials[holder][-1] = bytes(chunk)

    opened = local_round.open_sum()
    assert np.array_equal(opened.values, local_round.compute_expected_sum())
    assert opened.wrong_holders == (0, 4, 5, 11)


def test_wrong_partial_that_alters_only_the_padding_is_refused() -> None:
    local_round = create_round("direct", 300)
    local_round.decrypt_partially(range(10))
    offsets = np.zeros((2, local_round.cipher.codec.block_width), np.int64)
    offsets[-1, -1] = 1
    shift_message(local_round, offsets)

    with pytest.raises(DecryptionError, match="padding"):
        local_round.open_sum()
