"""A whole round in one process, with every intermediate value exposed for tests to alter."""

from collections.abc import Iterable, Mapping
from functools import cache

import numpy as np
from numpy.typing import NDArray

from cerise.crypto import (
    KeyShare,
    Layout,
    OpenedSum,
    RoundCipher,
    UpdateFormat,
    generate_local_key_shares,
)

LAYOUTS: tuple[Layout, ...] = ("hybrid", "direct")


@cache
def get_key_shares(
    holder_count: int = 14, threshold: int = 10, name: str = "insecure-test", epoch: int = 1
) -> dict[int, KeyShare]:
    return generate_local_key_shares(range(holder_count), threshold, name, epoch)


class LocalRound:
    """Contributions of every holder in `updates`; by default Gaussian ones near the norm bound."""

    def __init__(
        self,
        key_shares: Mapping[int, KeyShare],
        update_format: UpdateFormat,
        updates: Mapping[int, NDArray[np.float64]] | None = None,
        round_number: int = 7,
    ) -> None:
        self.key_shares = key_shares
        self.public_key = next(iter(key_shares.values())).public_key
        self.cipher = RoundCipher(self.public_key, update_format, round_number, b"parent")
        if updates is None:
            count = update_format.parameter_count
            sigma = update_format.norm_bound / count**0.5
            generator = np.random.default_rng(round_number)
            updates = {holder: generator.normal(0, sigma, count) for holder in key_shares}
        self.updates = {holder: self.cipher.quantize(values) for holder, values in updates.items()}
        self.contributions = {
            holder: list(self.cipher.encrypt(update, key_shares[holder]))
            for holder, update in self.updates.items()
        }
        self.sums: list[bytes] = []
        self.partials: dict[int, list[bytes]] = {}

    def compute_expected_sum(self) -> NDArray[np.int64]:
        return np.sum([self.updates[holder].values for holder in self.contributions], 0, np.int64)

    def verify_contributions(self) -> None:
        for holder, chunks in self.contributions.items():
            for index, chunk in enumerate(chunks):
                self.cipher.verify_chunk(holder, index, chunk)

    def decrypt_partially(self, holders: Iterable[int] | None = None) -> None:
        """Add the contributions, and collect partial decryptions from `holders` (default: all)."""
        columns = zip(*self.contributions.values(), strict=True)
        self.sums = [self.cipher.add_chunks(*item) for item in enumerate(columns)]
        self.partials = {
            holder: [
                self.cipher.decrypt_partially(self.key_shares[holder], index, self.sums[index])
                for index in range(self.cipher.threshold_chunk_count)
            ]
            for holder in holders or self.key_shares
        }

    def open_sum(self, quorum: Iterable[int] | None = None) -> OpenedSum:
        partials = {holder: self.partials[holder] for holder in quorum or self.partials}
        key_share = next(iter(self.key_shares.values()))
        return self.cipher.open_sum(key_share, self.contributions, self.sums, partials, 60.0)


def assert_key_decrypts(key_shares: Mapping[int, KeyShare]) -> None:
    """Check that all of `key_shares` belong to one working key."""
    local_round = LocalRound(key_shares, UpdateFormat(50, 1.0))
    local_round.decrypt_partially()
    opened = local_round.open_sum()
    assert np.array_equal(opened.values, local_round.compute_expected_sum())
    assert opened.wrong_holders == ()
