"""`python -m cerise.reservations.store.precompile` compiles the kernels of the store."""

import gc

import numpy as np

from cerise.native.reference import create_reference
from cerise.protocol.records import view_records
from cerise.reservations.records import ROW_DTYPE
from cerise.reservations.store.kernels import (
    bloom,
    group_scans,
    groups,
    locations,
    pages,
    totals,
    zones,
)
from cerise.reservations.store.search_index import SearchIndex
from cerise.reservations.store.table_pool import create_table
from cerise.reservations.table import index, residency
from cerise.reservations.table.scanning import Selection


def load_store_kernels() -> None:
    """Call every kernel once, on empty arrays of the types that a replica uses."""
    rows, words, live = np.empty(0, ROW_DTYPE), np.empty(0, np.int64), create_table(1)
    index.find_carried_rows(rows, 0, words)
    index.add_to_filter(np.empty(0, np.uint32), 0, rows, words)
    index.list_unchanged_rows(live)
    reference = create_reference(live)
    residency.load_stored_rows(live, view_records(b"", ROW_DTYPE), 0)
    residency.refresh_rows(reference, rows, 0)

    no_pages = pages.encode_pages(words, groups.ROW_COLUMNS)
    no_zones, no_path = zones.create_empty_zones(1), np.zeros(1, np.uint8)
    group, files = np.zeros(1, groups.GROUP_DTYPE), np.empty(0, groups.FILE_DTYPE)
    pages.write_checksums(no_pages, 0, 0)
    pages.read_records(no_path.ctypes.data, 0, (0, 0), groups.ROW_COLUMNS, words)
    groups.classify_rows(rows, 0, 0)
    groups.gather_rows(rows, words, groups.compute_cluster_keys(rows, words, 0, False), 0)
    groups.index_rows(rows, no_pages, words, no_zones)
    groups.get_first_entries(no_pages)
    group_scans.scan_groups(
        (no_path.ctypes.data, 0), group, np.ones(1, np.bool_), Selection(), rows
    )
    locations.compute_locations(rows, words)
    bloom.add_keys(words, 0, rows, words)
    SearchIndex([], files).fill_rows(rows)
    for records in (no_zones, group, files):
        zones.find_matching_zones(records, Selection())

    no_totals = totals.accumulate_steps(totals.compute_steps(rows, (0, 0), (0, 0)))
    totals.extend_zone(
        no_zones, totals.select_totals(totals.combine_totals(no_totals), Selection())
    )


if __name__ == "__main__":
    gc.disable()
    load_store_kernels()
