"""Finds the operator whose ciphertext keeps sums from opening, by leaving out groups of operators.

No single contribution can be checked without decrypting it. Every round has fresh ciphertexts, so
the search opens nothing twice.
"""

from collections.abc import Collection

import msgspec

from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.version_rules import confirms_faults, names_only_proven_faults
from cerise.rounds.certificates import compute_digest
from cerise.rounds.signing import MAX_DISHONEST_COUNT, THRESHOLD

_FIRST_SUSPENSION_ROUND_COUNT = 12
_MAX_SUSPENSION_ROUND_COUNT = 288
# The highest count with which a steady fault among 14 operators is suspended within six rounds.
_MIN_FAILURE_COUNT = 3


class Suspension(msgspec.Struct, frozen=True):
    """An operator is left out of the `round_count` rounds before `end_round`."""

    end_round: int
    round_count: int


class FaultSearch(msgspec.Struct):
    """`suspects` were in every failed sum of the current search, and in no published one."""

    suspects: list[int] = []
    # The smallest group without which a sum of this search was published. It includes `suspects`.
    isolated: list[int] = []
    # An entry remains after its end, until a sum with that operator is published.
    suspensions: dict[int, Suspension] = {}
    # From cluster version 5: how many more sums must fail before an operator is suspended.
    missing_failure_count: int = 0
    # From cluster version 6: the operators that were in every failed sum since the fault began.
    # A publication does not clear one of them, because a fault can be intermittent.
    candidates: list[int] = []

    def select_exclusions(self, round_number: int, contributors: Collection[int]) -> dict[int, str]:
        """Return the contributors to leave out, with the reasons. At least 10 remain."""
        reasons = {
            index: "sums failed to open with its contribution and opened without it; "
            f"it is left out until round {suspension.end_round}"
            for index, suspension in self.suspensions.items()
            if index in contributors and round_number < suspension.end_round
        }
        group = self.suspects[:MAX_DISHONEST_COUNT]
        tested = [
            index for index in self.suspensions if index in contributors and index not in reasons
        ]
        if self.isolated:
            tested = self.suspects[: max(len(self.suspects) // 2, 1)]
            group = [index for index in self.isolated if index not in tested]
        if tested and (self.isolated or not self.suspects):
            # If this sum fails, it clears the candidates that it lacks.
            group += [index for index in self.candidates if index not in tested]
        for index in filter(contributors.__contains__, group):
            reasons.setdefault(index, "left out to find the cause of a sum that failed to open")
        return dict(list(reasons.items())[: max(len(contributors) - THRESHOLD, 0)])

    def record_failure(
        self, round_number: int, contributors: Collection[int], version: int = MAX_CLUSTER_VERSION
    ) -> int | None:
        """Narrow or start a search after a failure. Return an operator that it identifies."""
        if names_only_proven_faults(version):
            candidates = [index for index in self.candidates if index in contributors]
            self.candidates = candidates or sorted(contributors)
        self.suspects = [index for index in self.suspects if index in contributors]
        self.missing_failure_count = max(self.missing_failure_count - 1, 0)
        if not self.suspects:
            self.isolated = []
            # Each search has another order, so that several faulty operators come into one group.
            ordered = sorted(
                contributors, key=lambda index: compute_digest(f"{round_number} {index}".encode())
            )
            suspended = [index for index in ordered if index in self.suspensions]
            self.suspects = suspended or ordered
            is_unconfirmed = confirms_faults(version) and not suspended
            self.missing_failure_count = _MIN_FAILURE_COUNT - 1 if is_unconfirmed else 0
        return self._suspend_last_suspect(round_number, version)

    def record_success(
        self, round_number: int, contributors: Collection[int], version: int = MAX_CLUSTER_VERSION
    ) -> int | None:
        """Narrow the search after a publication. Return an operator that it identifies."""
        for index in contributors:
            self.suspensions.pop(index, None)
        remaining = [index for index in self.suspects if index not in contributors]
        if self.isolated and remaining == self.suspects:
            # The tested suspects are absent. The others must not be left out for as long.
            remaining = []
        isolated = [index for index in self.isolated if index not in contributors] or remaining
        self.suspects, self.isolated = remaining, isolated if remaining else []
        if not self.suspects and not self.suspensions:
            self.candidates = []
        return self._suspend_last_suspect(round_number, version)

    def _suspend_last_suspect(self, round_number: int, version: int) -> int | None:
        if len(self.suspects) != 1 or not self.isolated or self.missing_failure_count:
            return None
        (index,), self.suspects, self.isolated = self.suspects, [], []
        round_count = _FIRST_SUSPENSION_ROUND_COUNT
        if (previous := self.suspensions.get(index)) is not None:
            round_count = min(2 * previous.round_count, _MAX_SUSPENSION_ROUND_COUNT)
        self.suspensions[index] = Suspension(round_number + 1 + round_count, round_count)
        return (
            index if self.candidates == [index] or not names_only_proven_faults(version) else None
        )
