"""Turns a frozen table into files."""

import bisect
from collections.abc import Iterator, Sequence
from itertools import chain

import numpy as np

from cerise.protocol.codes import STAMP_COUNTER_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.kernels.scanning import REFUSED_MASK, Selection
from cerise.reservations.node.host import FileStorage
from cerise.reservations.store.file_set import FileChange, FileSet
from cerise.reservations.store.retention import (
    StoreTimes,
    add_deleted_zones,
    find_expired_files,
    list_unrestored_zones,
)
from cerise.reservations.store.row_files import create_filter, encode_rows
from cerise.reservations.store.sealed_file import FileWriter, RowCategory, get_key
from cerise.reservations.store.shift_store import FrozenTable
from cerise.reservations.store.totals import compute_table_totals, encode_totals
from cerise.reservations.store.view import select_rows, sort_current_rows

_USUAL_ID_AGE_MS = 500


def split_rows(
    rows: Records, recent_floor_ms: int, carried_index: int
) -> Iterator[tuple[RowCategory, Records]]:
    """Yield each category's rows in key order, without open rows from `carried_index` on."""
    settled = Selection(include_open=False, status_mask=~REFUSED_MASK)
    selections: dict[RowCategory, Selection] = {
        "accepted": settled._replace(min_id_time_ms=recent_floor_ms),
        "refused": settled._replace(status_mask=REFUSED_MASK),
        "overlay": settled._replace(max_id_time_ms=recent_floor_ms),
        "open": Selection(include_settled=False, status_mask=~(1 << Status.PENDING)),
    }
    for category, selection in selections.items():
        selected = select_rows(rows[:carried_index] if category == "open" else rows, selection)
        if len(selected) > 0:
            yield category, sort_current_rows(selected)


def _separate_old_rows(sorted_rows: Records, table_stamp: int) -> list[Records]:
    """Split off the rows whose IDs are much older than their table.

    They would stretch a full group over the key ranges of many others, which are then read at once.
    """
    start_key = ((table_stamp >> STAMP_COUNTER_BITS) - _USUAL_ID_AGE_MS << 16, 0, 0, 0)
    return np.split(sorted_rows, [bisect.bisect_left(sorted_rows, start_key, key=get_key)])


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
    with FileWriter(storage) as writer:
        for category, rows in split_rows(records.rows, times.recent_floor_ms, table.carried_index):
            parts = _separate_old_rows(rows, records.after_stamp)
            groups = chain.from_iterable(encode_rows([part], region, category) for part in parts)
            if file := writer.write_file(category, groups, times.stamp):
                filters[file] = create_filter(file, [rows])
        writer.write_file("totals", encode_totals(compute_table_totals(records)), times.stamp)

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
        times.stamp,
        add_deleted_zones(previous.deleted_zones, deleted_zones),
        previous.first_total_interval,
        {file: each for file, each in filters.items() if file in files or file in writer.files},
    )
