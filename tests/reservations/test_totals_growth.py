"""Settlement totals take space by their keys (case `totals_files_grow_without_bound`)."""

import random
from unittest import mock

from cerise.protocol.codes import Kind
from cerise.reservations.store import compaction, totals
from cerise.reservations.table.scanning import Selection
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid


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


def test_totals_of_equal_keys_are_merged_whatever_their_number():
    assert count_totals_files(2**20) <= 10

    file_count = count_totals_files(8)

    assert file_count <= 10


def test_merges_of_full_files_change_no_total():
    results = []
    for max_record_count in (2**20, 64):
        grid, generator = ScriptedGrid(), random.Random(0)
        north, central, _ = grid.regions
        with (
            mock.patch.dict(compaction.MERGE_LIMITS, totals=(4, max_record_count)),
            mock.patch.multiple(totals, _GROUP_TOTAL_COUNT=8, _RANGE_TOTAL_COUNT=16),
        ):
            for index in range(1500):
                start = START_INTERVAL + 2 + index // 20 + generator.randrange(60)
                options = {"start_interval": start, "operator_index": generator.randrange(2)}
                grid.book_shift(north, central, generator.randint(1, 9), **options)
                if index % 25 == 0:
                    north.take_snapshot()
            stored = north.machine.store.create_totals_view(Selection()).read_totals()
        results.append(sorted(each.tobytes() for each in stored))

    files = north.machine.store.file_set.totals.files
    assert sum(each.info.record_count for each in files) < 5 * len(stored)
    assert results[0] == results[1]
