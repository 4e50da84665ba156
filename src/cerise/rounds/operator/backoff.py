"""Limits the sums that holders decrypt on one parent model.

Aggregators that withhold models and vary the contributors could otherwise average many updates of
one operator on the same parent.
"""

FREE_DECRYPTION_COUNT = 8
_MAX_INTERVAL_BITS = 4


class DecryptionBackoff:
    """After 8 decryptions without a publication, permits every 2nd, 4th, 8th, then 16th round."""

    def __init__(self) -> None:
        self._rounds: set[int] = set()

    def record_decryption(self, round_number: int) -> None:
        self._rounds.add(round_number)

    def is_round_permitted(self, round_number: int, published_round: int) -> bool:
        """Return whether to contribute to and endorse the round."""
        self._rounds = {number for number in self._rounds if number > published_round}
        excess_count = len(self._rounds - {round_number}) + 1 - FREE_DECRYPTION_COUNT
        # With powers of two, holders whose counts differ still have rounds in common.
        return round_number % (1 << min(max(excess_count, 0), _MAX_INTERVAL_BITS)) == 0
