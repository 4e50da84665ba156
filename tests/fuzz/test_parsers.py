"""Seeded mutations of valid input: each parser accepts them or raises its documented error."""

import random

import pytest

from tests.fuzz.targets import TARGET_FACTORIES

MUTATION_COUNT = 400
# MessagePack markers of large integers, long strings, arrays and maps, and deep nesting.
FRAGMENTS = [
    b"\xcf" + b"\xff" * 8,
    b"\xdb\x7f\xff\xff\xff",
    b"\xdd\xff\xff\xff\xff",
    b"\x91" * 5000,
]


def mutate_bytes(data: bytes, generator: random.Random) -> bytes:
    # Structure is concentrated at the two ends of the larger formats.
    offset = generator.randrange(min(len(data), generator.choice([100, len(data)])))
    offset = generator.choice([offset, len(data) - 1 - offset])
    replacement = generator.choice(
        [b"", bytes([data[offset] ^ 1 << generator.randrange(8)]), generator.randbytes(1)] * 3
        + FRAGMENTS
    )
    suffix = data[offset + 1 :] if generator.random() < 0.9 else b""
    return data[:offset] + replacement + suffix


@pytest.mark.parametrize("name", TARGET_FACTORIES)
def test_mutated_input_is_parsed_or_refused(name: str) -> None:
    target, generator = TARGET_FACTORIES[name](), random.Random(name)
    for example in target.examples:
        target.parse(example)

    results = [
        target.is_accepted(mutate_bytes(generator.choice(target.examples), generator))
        for _ in range(MUTATION_COUNT)
    ]
    target.is_accepted(b"")

    assert not all(results)
