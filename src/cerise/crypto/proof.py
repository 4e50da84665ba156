"""A proof of knowledge of short u_j, e_j with c1_j = a * u_j + e_j for every block j of a chunk.

Fiat-Shamir with aborts and monomial challenges. Repetition i commits to a * y_i + y'_i and
responds with y_i + sum(X**c_ij * u_j) and y'_i + sum(X**c_ij * e_j), so the size does not depend
on the block count. A valid proof implies a witness for 2 * c1_j within
`NoiseBudget.proof_slack_bits`. A proof is the 32-byte challenge followed by int32 responses.

See Lyubashevsky, "Fiat-Shamir with Aborts" (ASIACRYPT 2009), and Benhamouda, Camenisch, Krenn,
Lyubashevsky and Neven, "Better Zero-Knowledge Proofs for Lattice Encryption and Their Application
to Group Signatures" (ASIACRYPT 2014).
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from cerise.crypto.errors import ProofError
from cerise.crypto.keys import PublicKey
from cerise.crypto.parameters import ParameterSet
from cerise.crypto.ring import Residues
from cerise.crypto.sampling import SEED_BYTES, RandomStream
from cerise.crypto.threshold import Ciphertext, Witness, center_residues, compute_c1


def get_proof_size(parameters: ParameterSet) -> int:
    return SEED_BYTES + 4 * 2 * parameters.proof_repetition_count * parameters.ring_degree


def create_proof(
    public_key: PublicKey, header: bytes, ciphertext: Ciphertext, witness: Witness
) -> bytes:
    """Prove `ciphertext` for `header`. The responses are uniform whatever the witness is."""
    parameters, ring = public_key.context.parameters, public_key.context.ring
    block_count = len(ciphertext.c1)
    statement = _hash_statement(public_key, header, ciphertext)
    shape = (2, parameters.proof_repetition_count, ring.degree)
    stream = RandomStream()
    while True:
        masks = stream.sample_uniform(shape, parameters.proof_mask_bits)
        challenge = _hash_commitments(statement, compute_c1(public_key, masks[0], masks[1]))
        exponents = _expand_challenge(parameters, challenge, block_count)
        # The responses are far below the first prime, so its residues determine them.
        shifts = np.zeros((*shape[:2], 1, ring.degree), np.uint32)
        for shift, secret in zip(shifts, (witness.u, witness.e1), strict=True):
            ring.add_monomial_multiples(shift, ring.lift_integers(secret)[:, :1], exponents)
        responses = masks + center_residues(shifts[:, :, 0].astype(np.int64), ring.primes[0])
        if _are_responses_short(parameters, responses, block_count):
            return challenge + responses.tobytes()


def verify_proof(
    public_key: PublicKey, header: bytes, ciphertext: Ciphertext, proof: bytes | memoryview
) -> None:
    """Raise `ProofError` unless `proof`, of `get_proof_size` bytes, is valid."""
    parameters, ring = public_key.context.parameters, public_key.context.ring
    block_count = len(ciphertext.c1)
    challenge = bytes(proof[:SEED_BYTES])
    responses = np.frombuffer(proof, np.int32, offset=SEED_BYTES).reshape(2, -1, ring.degree)
    if not _are_responses_short(parameters, responses, block_count):
        raise ProofError("a response in the proof of knowledge exceeds its bound")
    commitments = compute_c1(public_key, responses[0], responses[1])
    # X**N = -1, so adding N to each exponent subtracts the multiples.
    exponents = _expand_challenge(parameters, challenge, block_count) + ring.degree
    ring.add_monomial_multiples(commitments, ciphertext.c1, exponents)
    statement = _hash_statement(public_key, header, ciphertext)
    if _hash_commitments(statement, commitments) != challenge:
        raise ProofError("the proof of knowledge does not match the ciphertext and its header")


def _are_responses_short(
    parameters: ParameterSet, responses: NDArray[np.int32], block_count: int
) -> bool:
    bound = (1 << (parameters.proof_mask_bits - 1)) - block_count * parameters.encryption_bound
    return -bound <= int(responses.min()) and int(responses.max()) < bound


def _hash_statement(public_key: PublicKey, header: bytes, ciphertext: Ciphertext) -> bytes:
    hasher = blake3(public_key.digest, derive_key_context="cerise/1/proof statement")
    hasher.update(blake3(header).digest())
    hasher.update(ciphertext.c0.data.cast("B"))
    hasher.update(ciphertext.c1.data.cast("B"))
    return hasher.digest()


def _hash_commitments(statement: bytes, commitments: Residues) -> bytes:
    return blake3(commitments.data.cast("B"), key=statement).digest()


def _expand_challenge(
    parameters: ParameterSet, challenge: bytes, block_count: int
) -> NDArray[np.int32]:
    """Return exponents uniform modulo 2 * N, of shape (repetition_count, block_count)."""
    shape = (parameters.proof_repetition_count, block_count)
    return RandomStream(challenge).sample_uniform(shape, parameters.ring_degree.bit_length())
