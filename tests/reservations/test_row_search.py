"""A search finds a shift's newest copy, and reads no more pages when there are more files."""

import tracemalloc
from unittest.mock import patch

import numpy as np
import pytest

from cerise.native.reference import create_reference
from cerise.protocol.codes import NO_DIRECTION, TIMESTAMP_COUNTER_BITS, Status
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store import compaction, indexing, locations
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.indexing import Indexer, restore_indexes
from cerise.reservations.store.kernels import lookup
from cerise.reservations.store.kernels.groups import MAX_GROUP_ROW_COUNT
from cerise.reservations.store.kernels.page_cache import NO_SHARED_PAGES, WAIT_ON_MISS
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.row_files import encode_rows
from cerise.reservations.store.sealed_file import FileWriter, SealedFile, UnreadableFileError

SHIFT_COUNT = 20_000
# Only the shifts with an even number ever change.
STANDING = slice(1, None, 2)
# Of reading and searching one page.
PAGE_COST = 7
START_MS = 1_800_000_000_000
TIMES = StoreTimes(START_MS << TIMESTAMP_COUNTER_BITS, START_MS, 0, 0, 0)


class Store:
    """One `accepted` file, and `overlay` files that each change shifts of every age."""

    def __init__(self, directory):
        self.storage = DirectoryStorage(directory, directory / "index")
        self.writer, self.indexer = FileWriter(self.storage), Indexer(directory / "index")
        self.generator = np.random.default_rng(0)
        # The difference between the timestamps of consecutive files.
        self.file_span = 0
        self.rows = rows = np.zeros(SHIFT_COUNT, ROW_DTYPE)
        # The IDs span more than the 31 bits of time that a location has.
        rows["id_high"] = START_MS + (np.arange(SHIFT_COUNT) // 4 << 20) << 16
        rows["id_low"], rows["site_key"] = np.arange(SHIFT_COUNT), np.arange(SHIFT_COUNT) % 97
        rows["status"], rows["route"], rows["gateway_index"] = Status.ACCEPTED, NO_DIRECTION, 255
        rows["decided_timestamp"] = 1
        self.write_file("accepted", rows)

    def write_file(self, category, rows):
        timestamp = TIMES.timestamp + len(self.writer.files) * self.file_span
        self.writer.write_file(category, encode_rows([rows], 0, category), timestamp)

    def add_overlays(self, count):
        for _ in range(count):
            indexes = 2 * np.unique(self.generator.integers(0, SHIFT_COUNT // 2, 300))
            self.rows["status"][indexes] = Status.REVOKED
            # Two files in a row have equal timestamps, so that the revision decides.
            self.rows["ended_timestamp"][indexes] = 2 + len(self.writer.files) // 2
            self.rows["revision"][indexes] += 1
            self.write_file("overlay", self.rows.take(indexes))
        self.update_indexes()

    def update_indexes(self):
        self.indexer.update_indexes(self.writer.files, TIMES)

    def restart(self):
        self.writer.files = [SealedFile(self.storage, file.info) for file in self.writer.files]
        self.indexer = Indexer(self.storage.index_directory)
        restore_indexes(self.storage.index_directory, self.writer.files, TIMES)

    def list_runs(self):
        return sorted(self.storage.index_directory.iterdir(), key=lambda x: x.stat().st_size)

    def measure_search(self, selection=slice(None, None, 7)):
        """Check the selected shifts, and return the mean cost of a search in a cold PageCache."""
        expected = self.rows[selection].copy()
        rows = np.zeros(len(expected), ROW_DTYPE)
        for name in ("id_high", "id_low", "site_key"):
            rows[name] = expected[name]
        index, failed_ids = FileSet(self.writer.files).search_index, np.empty(len(rows), np.int64)
        searcher = create_reference(lookup.create_searcher(1, WAIT_ON_MISS, NO_SHARED_PAGES))
        lookup.search_files(searcher, index.address, rows, failed_ids)
        assert set(failed_ids.tolist()) == {lookup.NO_FILE}
        assert rows.tobytes() == expected.tobytes()
        return searcher.cache.state["cost"][0] / len(rows)


@pytest.fixture
def store(tmp_path):
    return Store(tmp_path)


@pytest.fixture
def final_overlays():
    with (
        patch.dict(compaction.MERGE_LIMITS, overlay=(4, 2)),
        patch.object(locations, "_BLOCK_PAGE_COUNT", 2),
    ):
        yield


def test_filters_spare_the_reads_of_files_that_will_be_merged(store):
    base_cost = store.measure_search(STANDING)

    store.add_overlays(40)

    assert store.measure_search(STANDING) < 1.5 * base_cost
    store.measure_search()


@pytest.mark.usefixtures("final_overlays")
def test_search_of_final_files_reads_one_page_for_each_run(store):
    base_cost = store.measure_search(STANDING)

    for count in (1, 6, 1, 30, 112):
        store.add_overlays(count)
        store.measure_search()
        # There are at most three runs, whose pages also evict the cached page of rows.
        assert store.measure_search(STANDING) < base_cost + 4 * PAGE_COST

    assert all(file.bloom_filter is None for file in store.writer.files[1:])
    for _ in range(3):
        store.update_indexes()
    assert len(store.list_runs()) == 3


@pytest.mark.usefixtures("final_overlays")
@pytest.mark.parametrize(
    ("file_minutes", "expected_file_counts"), [(2, [384]), (30, [128, 128, 128])]
)
def test_runs_grow_until_they_span_the_horizon(store, file_minutes, expected_file_counts):
    store.file_span = file_minutes * 60_000 << TIMESTAMP_COUNTER_BITS

    for _ in range(3):
        store.add_overlays(128)

    store.measure_search()
    runs = {file.location_run for file in store.writer.files[1:]}
    assert [len(run.file_ids) for run in runs] == expected_file_counts


def test_merge_keeps_few_copies_of_its_rows(store):
    rows = np.zeros(MAX_GROUP_ROW_COUNT * 3 // 4, ROW_DTYPE)
    rows["status"], rows["route"] = Status.ACCEPTED, NO_DIRECTION
    for index in range(6):
        rows["id_high"] = np.arange(index * len(rows), (index + 1) * len(rows))
        store.write_file("accepted", rows)
    files = store.writer.files[1:]

    tracemalloc.start()
    compaction.merge_files(store.writer, files, FileSet(files), 0)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert store.writer.files[-1].info.record_count == 6 * len(rows)
    assert peak_bytes < 7 * MAX_GROUP_ROW_COUNT * ROW_DTYPE.itemsize


def test_search_ends_at_the_newest_copy(store):
    store.add_overlays(1)
    changed = store.rows["status"] == Status.REVOKED
    store.storage.delete_file(store.writer.files[0].name)

    store.measure_search(changed)
    with pytest.raises(UnreadableFileError):
        FileSet(store.writer.files).search_index.fill_rows(store.rows[1:2].copy())


@pytest.mark.usefixtures("final_overlays")
def test_restart_keeps_the_runs_and_rebuilds_the_filters(store):
    store.add_overlays(20)
    with patch.dict(compaction.MERGE_LIMITS, overlay=(4, 1000)):
        store.add_overlays(5)
        cost = store.measure_search(STANDING)

        store.restart()

    assert store.measure_search(STANDING) == cost


@pytest.mark.usefixtures("final_overlays")
@pytest.mark.parametrize("damage", ["page", "truncation", "deletion", "file_in_its_place"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_damaged_run_costs_only_time(store, damage, is_restarted):
    store.add_overlays(8)
    cost = store.measure_search(STANDING)
    for path in store.list_runs():
        content = path.read_bytes()
        path.unlink()
        if damage == "page":
            path.write_bytes(content[:PAGE_SIZE] + bytes(PAGE_SIZE) + content[2 * PAGE_SIZE :])
        elif damage == "truncation":
            path.write_bytes(content[: 2 * PAGE_SIZE])
    if damage == "file_in_its_place":
        store.storage.index_directory.rmdir()
        store.storage.index_directory.touch()
    if is_restarted:
        store.restart()

    store.measure_search()
    store.add_overlays(8)
    store.measure_search()
    if damage != "file_in_its_place":
        store.update_indexes()
        assert store.measure_search(STANDING) < 1.2 * cost


@pytest.mark.usefixtures("final_overlays")
def test_run_outlives_some_of_its_files_and_is_deleted_after_the_last(store):
    store.add_overlays(7)
    expired = store.writer.files[2:5]
    store.write_file("accepted", store.rows)
    for file in expired:
        store.writer.files.remove(file)
        store.storage.delete_file(file.name)

    store.measure_search()
    store.add_overlays(1)
    store.measure_search()
    assert len(store.writer.files[1].location_run.file_ids) == 5
    store.writer.files = []
    for _ in range(3):
        store.update_indexes()
    assert store.list_runs() == []


@pytest.mark.usefixtures("final_overlays")
def test_indexing_after_an_upgrade_is_spread_over_calls_and_begins_with_the_latest_files(store):
    for timestamp in range(10):
        content = encode_rows([store.rows[:100]], 0, "overlay")
        store.writer.write_file("overlay", content, TIMES.timestamp - timestamp)

    with patch.object(indexing, "_MAX_LOCATED_ROW_COUNT", 300):
        store.update_indexes()

    has_runs = [file.location_run is not None for file in store.writer.files[1:]]
    assert has_runs == 3 * [True] + 7 * [False]
