"""The public key and the key shares of one epoch. The secret key itself has no type."""

import math
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from itertools import combinations
from typing import Annotated

import msgspec
import numpy as np
from blake3 import blake3

from cerise.crypto.errors import CiphertextError, InconsistentSharesError
from cerise.crypto.parameters import (
    NoiseBudget,
    ParameterSet,
    derive_noise_budget,
    get_parameter_set,
)
from cerise.crypto.prss import SeedShare, list_seed_sets
from cerise.crypto.ring import Residues, Ring, get_ring
from cerise.crypto.sampling import SEED_BYTES, TERNARY_TABLE, build_gaussian_table, derive_seed
from cerise.crypto.serialization import (
    add_checksum,
    decode_record,
    decode_residues,
    encode_record,
    remove_checksum,
)
from cerise.crypto.shamir import compute_fingerprint, find_consistent_groups, interpolate_shares
from cerise.errors import InputError

Seed = Annotated[bytes, msgspec.Meta(min_length=SEED_BYTES, max_length=SEED_BYTES)]
Unsigned = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class KeyContext(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What the holders fix before they generate a key. It determines the polynomial `a`."""

    parameter_set_name: str
    epoch: Unsigned
    # Operator indexes in increasing order.
    holders: tuple[Unsigned, ...]
    threshold: int
    # A digest of the alliance, the roster and this attempt at key generation.
    attempt_digest: Seed
    # The members without a share, if the holders are a committee. They only contribute and sign.
    non_holders: tuple[Unsigned, ...] = ()

    def __post_init__(self) -> None:
        derive_noise_budget(self.parameters, len(self.holders), self.threshold, len(self.members))
        if list(self.holders) != sorted(set(self.holders)):
            raise InputError(f"holders={self.holders} must be distinct and in increasing order")
        if list(self.non_holders) != sorted(set(self.non_holders) - set(self.holders)):
            raise InputError(f"non_holders={self.non_holders} must be other operators, in order")

    @property
    def members(self) -> tuple[int, ...]:
        """The operators that may contribute, in increasing order."""
        return tuple(sorted(self.holders + self.non_holders))

    @property
    def parameters(self) -> ParameterSet:
        return get_parameter_set(self.parameter_set_name)

    @property
    def ring(self) -> Ring:
        return get_ring(self.parameters)

    @property
    def budget(self) -> NoiseBudget:
        counts = len(self.holders), self.threshold, len(self.members)
        return derive_noise_budget(self.parameters, *counts)

    def to_record(self) -> tuple[object, ...]:
        """Return the encoded fields. Without a committee, they omit `non_holders`."""
        fields = msgspec.structs.astuple(self)
        return fields if self.non_holders else fields[:-1]

    def derive_label(self, purpose: str, *parts: bytes | int) -> bytes:
        """Return a label that is unique to this context, `purpose` and `parts`."""
        return derive_seed(purpose, encode_record(self.to_record()), *parts)

    def derive_a(self) -> Residues:
        return self.ring.derive_uniform(self.derive_label("a"))

    def decode_polynomial(self, data: bytes, description: str) -> Residues:
        return decode_residues(
            self.ring, data, (len(self.ring.primes), self.ring.degree), description
        )


def compute_endorsement_quorum(member_count: int, threshold: int) -> int:
    """Return the size at which two quorums share more members than may deviate (4 of 10)."""
    deviating_count = (threshold - 1) // 2
    return max(threshold, (member_count + deviating_count) // 2 + 1)


@dataclass(frozen=True)
class PublicKey:
    """The pair (a, b) with b = e - a * s. `b` holds little-endian uint32 residues."""

    context: KeyContext
    b: bytes = field(repr=False)

    @property
    def epoch(self) -> int:
        return self.context.epoch

    @property
    def holders(self) -> tuple[int, ...]:
        return self.context.holders

    @property
    def members(self) -> tuple[int, ...]:
        return self.context.members

    @property
    def threshold(self) -> int:
        return self.context.threshold

    @property
    def endorsement_quorum(self) -> int:
        return compute_endorsement_quorum(len(self.members), self.threshold)

    @cached_property
    def digest(self) -> bytes:
        return blake3(self.to_bytes()).digest()

    @cached_property
    def a_multiplier(self) -> Residues:
        return self.context.ring.prepare_multiplier(self.context.derive_a())

    @cached_property
    def b_multiplier(self) -> Residues:
        return self.context.ring.prepare_multiplier(self.context.decode_polynomial(self.b, "b"))

    def to_bytes(self) -> bytes:
        return encode_record((self.context.to_record(), self.b))

    @classmethod
    def from_bytes(cls, data: bytes) -> "PublicKey":
        context, b = decode_record(data, tuple[KeyContext, bytes], "public key")
        context.decode_polynomial(b, "public key")
        return cls(context, b)


@dataclass(frozen=True)
class KeyShare:
    """One member's secrets. Only a holder has `seeds`. No aggregator knows `tag_seed`."""

    public_key: PublicKey
    operator_index: int
    seeds: bytes = field(repr=False)
    tag_seed: bytes = field(repr=False)

    @property
    def is_holder(self) -> bool:
        return self.operator_index in self.public_key.holders

    @property
    def seed_share(self) -> SeedShare:
        return _create_seed_share(self.public_key.context, self.operator_index, self.seeds)

    @cached_property
    def secret_multiplier(self) -> Residues:
        """Twice this holder's share of `s`, because holders decrypt the doubled ciphertext."""
        context = self.public_key.context
        share = _share_secret(context, self.seed_share)
        return context.ring.prepare_multiplier(context.ring.add_polynomials(share, share))

    def to_bytes(self) -> bytes:
        fields = (self.public_key.to_bytes(), self.operator_index, self.seeds, self.tag_seed)
        # A damaged seed would otherwise give wrong partial decryptions without an error.
        return add_checksum(encode_record(fields))

    @classmethod
    def from_bytes(cls, data: bytes) -> "KeyShare":
        record = remove_checksum(data, "key share")
        encoded_key, operator_index, seeds, tag_seed = decode_record(
            record, tuple[bytes, int, bytes, Seed], "key share"
        )
        public_key = PublicKey.from_bytes(encoded_key)
        seed_count = math.comb(len(public_key.holders) - 1, public_key.threshold - 1)
        seed_count *= operator_index in public_key.holders
        if operator_index not in public_key.members or len(seeds) != seed_count * SEED_BYTES:
            raise CiphertextError("key share does not match the holders of its public key")
        return cls(public_key, operator_index, seeds, tag_seed)


def _create_seed_share(context: KeyContext, operator_index: int, seeds: bytes) -> SeedShare:
    position = context.holders.index(operator_index)
    return SeedShare(len(context.holders), context.threshold, position, seeds)


def _share_secret(context: KeyContext, seed_share: SeedShare) -> Residues:
    return seed_share.share_small(context.ring, context.derive_label("secret"), TERNARY_TABLE)


def compute_public_key_share(context: KeyContext, operator_index: int, seeds: bytes) -> bytes:
    """Return this holder's Shamir share of b = e - a * s."""
    ring = context.ring
    seed_share = _create_seed_share(context, operator_index, seeds)
    table = build_gaussian_table(context.parameters.key_error_sigma)
    error = seed_share.share_small(ring, context.derive_label("key error"), table)
    product = ring.multiply_polynomials(
        ring.prepare_multiplier(context.derive_a()), _share_secret(context, seed_share)
    )
    return ring.combine_linearly([1, -1], [error, product]).tobytes()


def combine_public_key_shares(context: KeyContext, shares: Mapping[int, bytes]) -> PublicKey:
    """Interpolate `b` from at least `threshold` shares, keyed by operator index.

    Raises `InconsistentSharesError` unless all of them lie on one polynomial.
    """
    if len(shares) < context.threshold:
        raise InputError(f"{len(shares)} public-key shares are below threshold={context.threshold}")
    polynomials = {}
    for holder, share in shares.items():
        try:
            description = f"the public-key share of operator {holder}"
            polynomials[context.holders.index(holder)] = context.decode_polynomial(
                share, description
            )
        except CiphertextError as error:
            raise InconsistentSharesError(str(error), [holder]) from None
    quorum = dict(list(polynomials.items())[: context.threshold])
    for position in polynomials.keys() - quorum.keys():
        expected = interpolate_shares(context.ring, quorum, position)
        if not np.array_equal(expected, polynomials[position]):
            raise InconsistentSharesError(
                "the public-key shares do not lie on one polynomial",
                _find_outliers(context, polynomials),
            )
    return PublicKey(context, interpolate_shares(context.ring, quorum).tobytes())


def _find_outliers(context: KeyContext, shares: Mapping[int, Residues]) -> list[int]:
    """Return the operators outside a group of more than `threshold` consistent shares, if any."""
    ring, seed = context.ring, os.urandom(SEED_BYTES)
    fingerprints = {i: compute_fingerprint(ring, seed, [share]) for i, share in shares.items()}
    group = next(find_consistent_groups(fingerprints, context.threshold, ring.modulus))
    is_confirmed = len(group) > context.threshold
    return [context.holders[i] for i in shares if is_confirmed and i not in group]


def generate_local_key_shares(
    holders: Iterable[int],
    threshold: int,
    parameter_set_name: str,
    epoch: int = 1,
    non_holders: tuple[int, ...] = (),
) -> dict[int, KeyShare]:
    """Generate every share in this process, which makes it a dealer: for tests and benchmarks."""
    context = KeyContext(
        parameter_set_name,
        epoch,
        tuple(sorted(holders)),
        threshold,
        os.urandom(SEED_BYTES),
        non_holders,
    )
    holder_count = len(context.holders)
    seed_by_set = {
        members: os.urandom(SEED_BYTES)
        for members in combinations(range(holder_count), holder_count - threshold + 1)
    }
    seeds = {
        holder: b"".join(map(seed_by_set.__getitem__, list_seed_sets(holder_count, threshold, i)))
        for i, holder in enumerate(context.holders)
    }
    shares = {
        holder: compute_public_key_share(context, holder, seeds[holder])
        for holder in context.holders[:threshold]
    }
    public_key = combine_public_key_shares(context, shares)
    tag_seed = os.urandom(SEED_BYTES)
    return {i: KeyShare(public_key, i, seeds.get(i, b""), tag_seed) for i in context.members}
