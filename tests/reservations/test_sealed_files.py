"""The encoding of sealed files, and what their reads cost."""

import numpy as np
import pytest

from cerise.bench.shifts.eviction import evict_files
from cerise.protocol.codes import NO_DIRECTION, SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Status
from cerise.reservations.records import ROW_DTYPE, join_rows
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.file_set import Catalog, FileSet
from cerise.reservations.store.kernels import pages
from cerise.reservations.store.kernels.groups import ROW_COLUMNS
from cerise.reservations.store.row_files import encode_rows
from cerise.reservations.store.sealed_file import FileWriter
from cerise.reservations.store.view import StoreView, select_rows, sort_current_rows
from cerise.reservations.table.scanning import Selection
from tests.reservations.support import MemoryStorage

ROW_COUNT = 150_000


@pytest.mark.parametrize("seed", range(8))
def test_pages_keep_any_bits(seed):
    generator = np.random.default_rng(seed)
    shape = (int(generator.integers(1, 3000)), ROW_DTYPE.itemsize // 8)
    words = generator.integers(-(2**63), 2**63, shape) >> generator.integers(0, 64, shape[1])
    words *= generator.random(shape) < generator.choice([0, 0.01, 0.5, 1], shape[1])
    decoded, start = np.empty_like(words), 0

    for page in pages.encode_pages(words.reshape(-1), ROW_COLUMNS):
        end = start + int(page[0] & 0xFFFF)
        pages.unpack_records(page, ROW_COLUMNS, 0, decoded[start:end].reshape(-1))
        start = end

    assert np.array_equal(decoded, words)


@pytest.fixture(scope="module")
def rows():
    """Ten seconds of a region with 1,400 sites of 14 operators."""
    generator, rows = np.random.default_rng(0), np.zeros(ROW_COUNT, ROW_DTYPE)

    def draw(limit):
        return generator.integers(0, limit, ROW_COUNT, np.uint64)

    time_ms = 1_800_000_000_000 + draw(10_000)
    rows["id_high"], rows["id_low"] = time_ms << 16 | 0x7000 | draw(4096), 2**63 | draw(2**62)
    rows["decided_timestamp"] = time_ms + draw(80) << TIMESTAMP_COUNTER_BITS | draw(200)
    rows["site_key"] = draw(14) << SITE_INDEX_BITS | draw(100)
    rows["power_kw"], rows["interval_count"] = 1 + draw(20_000), 1 + draw(24)
    rows["start_interval"], rows["destination"] = 6_000_000 + draw(550), 1 + draw(5)
    rows["status"], rows["gateway_index"], rows["route"] = Status.ACCEPTED, 255, NO_DIRECTION
    rows["route"][:, 0], rows["route"][:, 1] = draw(20), draw(20)
    return sort_current_rows(rows)


@pytest.fixture(scope="module")
def file(rows):
    return FileWriter(MemoryStorage()).write_file("accepted", encode_rows([rows], 0, "accepted"), 1)


def test_row_takes_at_most_40_bytes(file):
    assert file.info.page_count * pages.PAGE_SIZE <= 40 * ROW_COUNT


@pytest.mark.parametrize(
    ("conditions", "max_page_share"),
    [
        ({}, 1),
        ({"operator_index": 3}, 0.08),
        ({"site_key": 3 << SITE_INDEX_BITS | 7}, 0.12),
        ({"start_interval": 6_000_300, "end_interval": 6_000_301}, 0.15),
        ({"operator_index": 3, "start_interval": 6_000_300, "end_interval": 6_000_301}, 0.03),
        ({"operator_index": 35, "start_interval": 6_000_300, "end_interval": 6_000_301}, 0),
        ({"direction": 21}, 0.01),
    ],
)
def test_scan_reads_few_pages_beyond_its_rows(rows, file, conditions, max_page_share):
    selection = Selection(**conditions)

    actual = join_rows(list(StoreView(selection, Catalog([file])).iterate_pages()))

    assert actual.tobytes() == select_rows(rows, selection).tobytes()
    page_count = sum(file.scan_group(index, selection)[1] for index in range(len(file.groups)))
    assert page_count <= max_page_share * file.info.page_count


@pytest.mark.parametrize("is_evicted", [False, True])
def test_lookup_finds_exactly_the_stored_keys(rows, tmp_path, is_evicted):
    content = encode_rows([rows], 0, "accepted")
    file = FileWriter(DirectoryStorage(tmp_path)).write_file("accepted", content, 1)
    if is_evicted:
        evict_files(tmp_path.iterdir())
    expected = rows[::97].copy()
    keys = np.zeros(len(expected), ROW_DTYPE)
    for name in ("id_high", "id_low", "site_key"):
        keys[name] = expected[name]
    keys["source"][1::2] = 1

    FileSet([file]).search_index.fill_rows(keys)

    assert keys[::2].tobytes() == expected[::2].tobytes()
    assert not keys["status"][1::2].any()
