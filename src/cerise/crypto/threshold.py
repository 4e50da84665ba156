"""Threshold CKKS with coefficient encoding, restricted to addition.

A block is c0 = b * u + e0 + scale * m and c1 = a * u + e1. `c0` and the partial decryptions keep
only the `width` coefficients that carry a message. The scale is the product of all primes but
the first, so messages add exactly modulo the first prime.

See Cheon, Kim, Kim and Song, "Homomorphic Encryption for Arithmetic of Approximate Numbers"
(ASIACRYPT 2017), with the flooded decryption of Bendlin and Damgård, "Threshold Decryption and
Zero-Knowledge Proofs for Lattice-Based Cryptosystems" (TCC 2010).
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from cerise.crypto.keys import KeyContext, KeyShare, PublicKey
from cerise.crypto.ring import Residues
from cerise.crypto.sampling import RandomStream, build_gaussian_table
from cerise.crypto.shamir import interpolate_shares


@dataclass(frozen=True)
class Ciphertext:
    """`c0` has shape (block_count, prime_count, width), `c1` (block_count, prime_count, N)."""

    c0: Residues
    c1: Residues


@dataclass(frozen=True)
class Witness:
    """The secret randomness of `c1`, each of shape (block_count, N)."""

    u: NDArray[np.int32] = field(repr=False)
    e1: NDArray[np.int32] = field(repr=False)


def compute_c1(public_key: PublicKey, u: NDArray[np.int32], e1: NDArray[np.int32]) -> Residues:
    ring = public_key.context.ring
    product = ring.multiply_polynomials(public_key.a_multiplier, ring.lift_integers(u))
    return ring.add_polynomials(product, ring.lift_integers(e1))


def encrypt_blocks(public_key: PublicKey, message: NDArray[np.int32]) -> tuple[Ciphertext, Witness]:
    """Encrypt `message`, of shape (block_count, width), with fresh randomness."""
    parameters, ring = public_key.context.parameters, public_key.context.ring
    block_count, width = message.shape
    stream, table = RandomStream(), build_gaussian_table(parameters.encryption_sigma)
    u, e1 = stream.sample_symmetric((2, block_count, ring.degree), table)
    e0 = stream.sample_symmetric(message.shape, table)
    mask = ring.multiply_polynomials(public_key.b_multiplier, ring.lift_integers(u))[..., :width]
    c0 = ring.combine_linearly(
        [1, 1, parameters.scale], [mask, ring.lift_integers(e0), ring.lift_integers(message)]
    )
    return Ciphertext(c0, compute_c1(public_key, u, e1)), Witness(u, e1)


def decrypt_blocks_partially(
    key_share: KeyShare, ciphertext: Ciphertext, first_block_index: int
) -> Residues:
    """Return 2 * c1 * share(s) + share(flood). The same arguments give the same result."""
    context = key_share.public_key.context
    ring, width = context.ring, ciphertext.c0.shape[-1]
    floods = []
    for block_index, c1 in enumerate(ciphertext.c1, first_block_index):
        label = context.derive_label("flood", block_index, width, blake3(c1.tobytes()).digest())
        floods.append(
            key_share.seed_share.share_uniform(ring, label, width, context.budget.flooding_bits)
        )
    products = ring.multiply_polynomials(key_share.secret_multiplier, ciphertext.c1)
    return ring.add_polynomials(products[..., :width], np.stack(floods))


def combine_partials(
    context: KeyContext, c0: Residues, partials: Mapping[int, Residues]
) -> tuple[NDArray[np.int32], float]:
    """Return the centered message and the largest noise, as a fraction of the scale.

    `partials` is keyed by holder position and has at least `threshold` entries.
    """
    ring, plaintext_modulus = context.ring, context.ring.primes[0]
    doubled = ring.combine_linearly([2, 1], [c0, interpolate_shares(ring, partials)])
    # By the Chinese remainder theorem, x / scale = sum(y_i * t / q_i) modulo t, where t is the
    # plaintext modulus and y_i = x / (q / q_i) modulo q_i.
    crt_factor = pow(sum(ring.modulus // prime for prime in ring.primes), -1, ring.modulus)
    numerators = ring.combine_linearly([crt_factor], [doubled]).astype(np.int64) * plaintext_modulus
    quotients, remainders = np.divmod(numerators, ring.prime_column)
    fraction = (remainders / ring.prime_column).sum(axis=-2)
    carry = np.rint(fraction)
    doubled_message = (quotients.sum(axis=-2) + carry.astype(np.int64)) % plaintext_modulus
    message = center_residues(doubled_message * pow(2, -1, plaintext_modulus), plaintext_modulus)
    return message, float(np.abs(fraction - carry).max())


def center_residues(values: NDArray[np.int64], modulus: int) -> NDArray[np.int32]:
    """Return the representatives of least magnitude of `values` modulo the odd `modulus`."""
    return ((values + modulus // 2) % modulus - modulus // 2).astype(np.int32)
