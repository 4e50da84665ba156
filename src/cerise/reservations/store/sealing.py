"""Turns a frozen table into files."""

import bisect
from collections.abc import Iterator, Sequence
from itertools import chain, product
from typing import get_args

import numpy as np

from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records
from cerise.reservations.host import FileStorage
from cerise.reservations.store.file_set import FileChange, FileSet
from cerise.reservations.store.kernels.groups import OMITTED_CLASS, RowCategory, classify_rows
from cerise.reservations.store.kernels.pages import Words
from cerise.reservations.store.retention import (
    StoreTimes,
    add_deleted_zones,
    find_expired_files,
    list_unrestored_zones,
)
from cerise.reservations.store.row_files import (
    create_bloom_filter,
    create_filter,
    encode_indexed_rows,
)
from cerise.reservations.store.sealed_file import FileWriter
from cerise.reservations.store.shift_store import FrozenTable
from cerise.reservations.store.totals import TableRecords, compute_table_totals, encode_totals
from cerise.reservations.store.view import sort_by_key
from cerise.reservations.table.index import list_unchanged_rows

_USUAL_ID_AGE_MS = 500
_NO_INDEXES = np.empty(0, np.int64)


def split_rows(
    rows: Records, recent_floor_ms: int, carried_index: int, omitted_indexes: Words = _NO_INDEXES
) -> Iterator[tuple[RowCategory, Words]]:
    """Yield the indexes of each file's `rows`, which have distinct keys, in key order.

    Open rows from `carried_index` on are left out, and the rows at `omitted_indexes`.
    """
    classes, id_highs = classify_rows(rows, recent_floor_ms, carried_index)
    classes[omitted_indexes] = OMITTED_CLASS
    for class_index, (category, _) in enumerate(product(get_args(RowCategory), range(2))):
        if len(indexes := np.flatnonzero(classes == class_index)) > 0:
            yield category, sort_by_key(rows, indexes, id_highs[indexes])


def _separate_old_rows(table: TableRecords, order: Words) -> list[Words]:
    """Split off the rows whose IDs are much older than their table.

    They would stretch a full group over the key ranges of many others, which are then read at once.
    """
    start_id_high = (table.after_timestamp >> TIMESTAMP_COUNTER_BITS) - _USUAL_ID_AGE_MS << 16
    return np.split(
        order, [bisect.bisect_left(order, start_id_high, key=table.rows["id_high"].item)]
    )


def seal_table(
    storage: FileStorage,
    previous: FileSet,
    changes: Sequence[FileChange],
    table: FrozenTable,
    region: int,
    times: StoreTimes,
) -> FileSet:
    """Return the files that follow `previous`: with `table` and `changes`, without the expired."""
    filters = {file: each for file, each in previous.filters.items() if times.is_recent(file.info)}
    records = table.records
    # A lookup or a repeated request loads a row that an earlier file already has.
    unchanged_indexes = list_unchanged_rows(table.table)
    with FileWriter(storage) as writer:
        for category, order in split_rows(
            records.rows, times.recent_floor_ms, table.carried_index, unchanged_indexes
        ):
            old_order, new_order = _separate_old_rows(records, order)
            groups = chain(
                encode_indexed_rows(records.rows, old_order, region, category, are_old=True),
                encode_indexed_rows(records.rows, new_order, region, category),
            )
            if file := writer.write_file(category, groups, times.timestamp):
                filters[file] = create_filter(file, [(records.rows, order)])
                file.bloom_filter = create_bloom_filter(file, [(records.rows, order)])
        writer.write_file("totals", encode_totals(compute_table_totals(records)), times.timestamp)

    expired = find_expired_files(previous, times)
    deleted_zones = [file.info.zone for file in expired]
    deleted_zones += list_unrestored_zones(records.total_messages)
    if table.has_carried_all:
        expired.update(previous.list_files("open"))
    files = dict.fromkeys(file for file in previous.files if file not in expired)
    for change in changes:
        if all(file in files for file in change.removed):
            for file in change.removed:
                del files[file]
            files.update(dict.fromkeys(change.added))
            deleted_zones += change.deleted_zones
        else:
            for file in change.added:
                storage.delete_file(file.name)
    return FileSet(
        [*files, *writer.files],
        times.timestamp,
        add_deleted_zones(previous.deleted_zones, deleted_zones),
        previous.first_total_interval,
        {file: each for file, each in filters.items() if file in files or file in writer.files},
    )
