"""What a check reports."""

from collections.abc import Iterator

import msgspec

from cerise.bench.load.record import Rows


class Violation(msgspec.Struct, frozen=True):
    """`count` cases of the check `check`, which docs/faults.md describes."""

    check: str
    count: int
    detail: str


def report_shifts(check: str, numbers: Rows) -> Iterator[Violation]:
    """Yield one violation for all of the shift `numbers`, unless there are none."""
    if len(numbers):
        yield Violation(check, len(numbers), f"shift numbers {numbers[:5].tolist()}")
