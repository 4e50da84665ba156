"""Open bug `totals_files_grow_without_bound`."""

from unittest import mock

import pytest

from cerise.protocol.codes import Kind
from cerise.reservations.store import compaction
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.support.known_bugs import KnownBugError, check_required_behavior


def count_totals_files(max_record_count):
    """Return the number of files after 40 snapshots, whose totals all have the same keys."""
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    with mock.patch.dict(compaction.MERGE_LIMITS, totals=(4, max_record_count)):
        for _ in range(40):
            for offset in range(8):
                request = grid.book_shift(
                    north, central, 1, start_interval=START_INTERVAL + 2 + offset
                )
                grid.decide(north, request, Kind.CANCEL)
            north.take_snapshot()
    return len(north.machine.store.file_set.list_files("totals"))


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a large totals file is never merged")
def test_totals_of_equal_keys_are_merged_whatever_their_number():
    assert count_totals_files(2**20) <= 10

    file_count = count_totals_files(8)

    with check_required_behavior():
        assert file_count <= 10
