"""The placement of benchmark processes on cores."""

import pytest

from cerise.bench.affinity import allocate_cores


@pytest.mark.parametrize(
    ("generator_count", "has_rounds", "expected_sizes"),
    [(6, False, [6, 3, 0, 23]), (6, True, [6, 3, 2, 21]), (20, True, [11, 2, 2, 17])],
)
def test_servers_share_no_core_with_the_load(generator_count, has_rounds, expected_sizes) -> None:
    allocation = allocate_cores(range(32), generator_count, has_rounds)

    assert [len(cores) for cores in allocation] == expected_sizes
    assert [core for cores in allocation for core in cores] == list(range(32))


def test_small_machine_reserves_nothing() -> None:
    assert set(allocate_cores(range(4), 2, True)) == {range(4)}
