"""Parameter sets, and the noise and security budget derived from them.

docs/cryptography.md derives each formula. All tail bounds use the sub-Gaussian inequality
P(|X| > t * sigma) <= 2 * exp(-t**2 / 2).

See Li, Micciancio, Schultz and Sorrell, "Securing Approximate Homomorphic Encryption Using
Differential Privacy" (CRYPTO 2022), for why decryptions need flooding.
"""

import math
from dataclasses import dataclass
from functools import cache

from cerise.crypto.sampling import build_gaussian_table
from cerise.errors import InputError

# Largest modulus, in bits, for 128-bit classical security with a ternary secret and an error of
# sigma 3.2, by ring degree.
MAX_MODULUS_BITS = {1024: 26, 2048: 53, 4096: 106, 8192: 214, 16384: 430}
TABLE_SIGMA = 3.2
STATISTICAL_SECURITY_BITS = 40
SOUNDNESS_BITS = 128
MAX_ROUNDS_PER_EPOCH = 2**20
MAX_HOLDER_COUNT = 32
MAX_SEED_SET_COUNT = 50_000
BODY_MODULUS_BITS = 32
# A coefficient exceeds this many standard deviations with probability below 2**-128.
TAIL_FACTOR = math.sqrt(2 * 129 * math.log(2))


@dataclass(frozen=True)
class ParameterSet:
    """The lattice parameters. `primes[0]` is the plaintext modulus of the threshold layer."""

    name: str
    ring_degree: int = 8192
    # The six largest primes below 2**31 that are 1 modulo 2**14.
    primes: tuple[int, ...] = (
        2147352577,
        2147205121,
        2147074049,
        2146959361,
        2146713601,
        2146418689,
    )
    key_error_sigma: float = 3.2
    encryption_sigma: float = 6.4
    proof_repetition_count: int = 10
    proof_mask_bits: int = 27
    threshold_blocks_per_chunk: int = 8
    body_degree: int = 2048
    body_scale_bits: int = 10
    body_blocks_per_chunk: int = 128

    @property
    def scale(self) -> int:
        """The factor between a plaintext coefficient and its encoding in the threshold layer."""
        return math.prod(self.primes[1:])

    @property
    def encryption_bound(self) -> int:
        """The largest magnitude that the encryption sampler returns."""
        return len(build_gaussian_table(self.encryption_sigma))

    @property
    def sum_bound(self) -> int:
        """The largest magnitude of one coordinate of a sum, in grid steps."""
        return (1 << (BODY_MODULUS_BITS - self.body_scale_bits - 1)) - 1


PARAMETER_SETS = {
    parameters.name: parameters
    for parameters in (
        ParameterSet("secure"),
        ParameterSet("insecure-test", ring_degree=256, body_degree=64),
    )
}


def get_parameter_set(name: str) -> ParameterSet:
    if name not in PARAMETER_SETS:
        raise InputError(f"unknown parameter set {name[:40]!r}; use one of {list(PARAMETER_SETS)}")
    return PARAMETER_SETS[name]


@dataclass(frozen=True)
class NoiseBudget:
    """Bounds on the sum of one ciphertext from every member."""

    # Bound on the L2 norm of the witness that a valid proof implies for the doubled ciphertext.
    proof_slack_bits: float
    # Bound on the L2 norm of the key-dependent noise in one block, dishonest contributors included.
    hidden_noise_bits: float
    # Width of the uniform flooding noise of one seed set.
    flooding_bits: int
    # Bound on one coefficient of the total noise, as a fraction of the scale. Below 1/2.
    noise_bound: float
    # The number of blocks that one round may decrypt at `STATISTICAL_SECURITY_BITS`.
    max_block_count: int
    # Statistical security over a full epoch when each round decrypts one block.
    statistical_security_bits: float


@cache
def derive_noise_budget(
    parameters: ParameterSet, holder_count: int, threshold: int, member_count: int = 0
) -> NoiseBudget:
    """Derive the flooding width, or raise `InputError` if any requirement is missed.

    `member_count` operators may contribute. By default those are the holders.
    """
    set_count, member_count = (
        _count_seed_sets(holder_count, threshold),
        member_count or holder_count,
    )
    if member_count > MAX_HOLDER_COUNT:
        raise InputError(f"member_count={member_count} is above {MAX_HOLDER_COUNT}")
    if "insecure" not in parameters.name:
        _check_security(parameters)
    _check_correctness(parameters, member_count)
    degree = parameters.ring_degree

    # The extractor multiplies a difference of two responses by 2 / (X**i - X**j).
    inverse_norm = 1 / math.sin(math.pi / (2 * degree))
    slack = inverse_norm * 2**parameters.proof_mask_bits * math.sqrt(degree)
    # Operator norms of the secret and the key error, each exceeded with probability below 2**-64.
    key_sigma = math.sqrt(set_count) * (math.sqrt(2 / 3) + parameters.key_error_sigma)
    key_norm = key_sigma * math.sqrt(2 * degree * math.log(4 * degree * 2**64))
    hidden_noise = member_count * slack * key_norm

    # A sum of uniform values of half-width 1 is at most this factor, by either bound.
    flooding_factor = 1.001 * min(set_count, TAIL_FACTOR * math.sqrt(set_count / 3))
    available_noise = max(parameters.scale / 2 - hidden_noise, 1)
    flooding_bits = math.floor(math.log2(available_noise / flooding_factor)) + 1
    noise_bound = (flooding_factor * 2.0 ** (flooding_bits - 1) + hidden_noise) / parameters.scale

    # A shift by d moves a uniform distribution of width w by a statistical distance of d / w.
    epoch_shift = MAX_ROUNDS_PER_EPOCH * math.sqrt(degree) * hidden_noise
    security_bits = flooding_bits - math.log2(epoch_shift)
    if security_bits < STATISTICAL_SECURITY_BITS:
        raise InputError(
            f"parameter set {parameters.name!r}: flooding_bits={flooding_bits} leaves "
            f"{security_bits:.1f} bits of statistical security, below "
            f"{STATISTICAL_SECURITY_BITS}; add a prime or reduce proof_mask_bits"
        )
    return NoiseBudget(
        proof_slack_bits=math.log2(slack),
        hidden_noise_bits=math.log2(hidden_noise),
        flooding_bits=flooding_bits,
        noise_bound=noise_bound,
        max_block_count=math.floor(2 ** (security_bits - STATISTICAL_SECURITY_BITS)),
        statistical_security_bits=security_bits,
    )


def _count_seed_sets(holder_count: int, threshold: int) -> int:
    if not 2 <= threshold <= holder_count <= MAX_HOLDER_COUNT:
        raise InputError(
            f"threshold={threshold} and holder_count={holder_count} must satisfy "
            f"2 <= threshold <= holder_count <= {MAX_HOLDER_COUNT}"
        )
    set_count = math.comb(holder_count, threshold - 1)
    if set_count > MAX_SEED_SET_COUNT:
        raise InputError(
            f"threshold={threshold} of holder_count={holder_count} needs {set_count} seed sets, "
            f"above {MAX_SEED_SET_COUNT}; raise the threshold or use fewer holders"
        )
    return set_count


def _check_security(parameters: ParameterSet) -> None:
    prefix = f"parameter set {parameters.name!r}"
    for degree, modulus_bits in (
        (parameters.ring_degree, math.prod(parameters.primes).bit_length()),
        (parameters.body_degree, BODY_MODULUS_BITS),
    ):
        if modulus_bits > MAX_MODULUS_BITS.get(degree, 0):
            raise InputError(
                f"{prefix}: a {modulus_bits}-bit modulus at degree {degree} is outside the "
                f"128-bit security table {MAX_MODULUS_BITS}; raise the degree"
            )
    # Revealing sums of keys and errors halves the effective sigma (Hint-RLWE).
    if min(parameters.key_error_sigma, parameters.encryption_sigma / 2) < TABLE_SIGMA:
        raise InputError(
            f"{prefix}: key_error_sigma must be at least {TABLE_SIGMA} and encryption_sigma at "
            f"least {2 * TABLE_SIGMA}"
        )
    soundness_bits = parameters.proof_repetition_count * math.log2(
        2 * parameters.ring_degree
    ) - math.log2(parameters.threshold_blocks_per_chunk)
    if soundness_bits < SOUNDNESS_BITS:
        raise InputError(
            f"{prefix}: proof_repetition_count={parameters.proof_repetition_count} gives "
            f"{soundness_bits:.0f} bits of soundness, below {SOUNDNESS_BITS}; raise it"
        )


def _check_correctness(parameters: ParameterSet, member_count: int) -> None:
    prefix = f"parameter set {parameters.name!r}"
    body_noise = TAIL_FACTOR * parameters.encryption_sigma * math.sqrt(member_count)
    if body_noise >= 2 ** (parameters.body_scale_bits - 1):
        raise InputError(
            f"{prefix}: the body noise of {member_count} contributors reaches {body_noise:.0f}, "
            f"over half of the scale; raise body_scale_bits={parameters.body_scale_bits}"
        )
    response_count = 2 * parameters.proof_repetition_count * parameters.ring_degree
    shift_bound = parameters.threshold_blocks_per_chunk * parameters.encryption_bound
    # A proof attempt succeeds with probability exp(-abort_exponent).
    abort_exponent = response_count * shift_bound / 2 ** (parameters.proof_mask_bits - 1)
    if abort_exponent > 2:
        raise InputError(
            f"{prefix}: proof_mask_bits={parameters.proof_mask_bits} leaves too little slack for "
            f"an honest prover (success probability exp(-{abort_exponent:.1f})); raise it"
        )
