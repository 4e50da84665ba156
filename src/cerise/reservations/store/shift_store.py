"""Owns the arrays in which the kernels look up shifts, and creates views for background reads."""

import ctypes
import weakref
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import structlog

from cerise.errors import StorageError
from cerise.protocol.codes import SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records
from cerise.reservations.records import ROW_DTYPE, TOTAL_MESSAGE_DTYPE
from cerise.reservations.store.file_set import Catalog, FileSet
from cerise.reservations.store.kernels.zones import Zone, find_matching_zones, merge_zones
from cerise.reservations.store.retention import add_deleted_zones, list_unrestored_zones
from cerise.reservations.store.sealed_file import Key, UnreadableFileError
from cerise.reservations.store.table_pool import TablePool
from cerise.reservations.store.totals import TableRecords, TotalsView
from cerise.reservations.store.view import StoreView, select_rows, widen_selection
from cerise.reservations.table import index as kernels
from cerise.reservations.table.layout import FROZEN_TABLE_DTYPE, Table
from cerise.reservations.table.scanning import ANY, Selection

# A new table takes over the undecided shifts and this many other open ones. The rest are sealed.
MAX_CARRIED_ROW_COUNT = 8192
# Sealed tables stay in memory for this long, and a little longer for entries that are on their way.
WARM_PERIOD_MS = 3000
_MAX_SEALED_TABLE_COUNT = 8
# A cursor is rounded down to at most a multiple of this. A scan would reach any other bound only
# after a step for each of its bits.
CURSOR_STEP_MS = 1024

_Callback = ctypes.PYFUNCTYPE(ctypes.c_int64, ctypes.c_int64, ctypes.c_int64)
# While this many frozen tables wait for the disk, new requests would only add to memory.
_MAX_FROZEN_TABLE_COUNT = 4

_logger = structlog.get_logger(__name__)


class FrozenTable(NamedTuple):
    """A table that takes no more writes."""

    records: TableRecords
    table: Table
    # The open rows from this index on are in the next table.
    carried_index: int
    # Whether the next table holds every open shift of the region.
    has_carried_all: bool

    def describe_table(self, is_sealed: bool) -> tuple[int, ...]:
        header, rows, slots = self.table.header[0], self.table.rows, self.table.slots
        addresses = (
            rows.ctypes.data,
            slots.ctypes.data,
            len(slots),
            self.table.id_times.ctypes.data,
        )
        return (
            *header[["min_id_time_ms", "max_id_time_ms", "hash_seed"]].item(),
            *addresses,
            is_sealed,
        )


def compute_warm_timestamp(timestamp: int, period_factor: float = 1) -> int:
    return timestamp - (int(period_factor * WARM_PERIOD_MS) << TIMESTAMP_COUNTER_BITS)


class ShiftStore:
    """All shifts of a region. `table` is replaced by every method that changes the layout."""

    def __init__(self, open_rows: Records, file_set: FileSet) -> None:
        self.file_set = file_set
        # Called with each later `file_set`, before a kernel can miss the rows that it has taken.
        self.handle_new_files: Callable[[FileSet], None] | None = None
        self._frozen_tables: list[FrozenTable] = []
        # Replicas freeze at different times. A row that the leader had in memory, and so did not
        # put into an entry, must still be in memory here.
        self._sealed_tables: deque[FrozenTable] = deque(maxlen=_MAX_SEALED_TABLE_COUNT)
        # Rows that an entry needed and did not carry.
        self.blocking_read_count = 0
        self._site_key_count = 0
        self.pool = TablePool()
        self._read_error: Exception | None = None
        store = weakref.proxy(self)
        self._callback = _Callback(lambda *arguments: store._handle_kernel_call(*arguments))
        self._start_table(2 * len(open_rows) + 1, file_set.sealed_timestamp)
        kernels.insert_rows(self.table, open_rows, np.arange(len(open_rows)))
        self._index_stored_rows()

    @property
    def live_rows(self) -> Records:
        return self.table.rows[: self.table.header["row_count"][0]]

    @property
    def free_row_count(self) -> int:
        return len(self.table.rows) - int(self.table.header["row_count"][0])

    @property
    def frozen_table_count(self) -> int:
        return len(self._frozen_tables)

    @property
    def is_sealing_behind(self) -> bool:
        return len(self._frozen_tables) > _MAX_FROZEN_TABLE_COUNT

    @property
    def has_many_live_rows(self) -> bool:
        """Whether copying them all would delay the event loop."""
        return len(self.live_rows) > MAX_CARRIED_ROW_COUNT

    @property
    def has_sealed_open_rows(self) -> bool:
        """Whether an open shift may be missing from the live table."""
        if self._frozen_tables:
            return not self._frozen_tables[-1].has_carried_all
        return bool(self.file_set.open_rows.files)

    def freeze_table(self, spare_row_count: int, timestamp: int, open_count: int) -> FrozenTable:
        """Start a new live table. `timestamp` and `open_count` are the registers."""
        rows, table = self.live_rows, self.table
        indexes = np.empty(min(len(rows), open_count), np.int64)
        count, carried_index = kernels.find_carried_rows(rows, MAX_CARRIED_ROW_COUNT, indexes)
        frozen = FrozenTable(self._collect_records(rows), table, carried_index, count == open_count)
        self._frozen_tables.append(frozen)
        self.pool.record_usage(len(rows), len(table.rows) - spare_row_count)
        self._start_table(2 * (count + spare_row_count), timestamp)
        kernels.insert_rows(self.table, rows, indexes[:count][::-1].copy())
        self._index_stored_rows()
        return frozen

    def replace_oldest_frozen_table(self, file_set: FileSet) -> None:
        """Switch to `file_set`, which holds the earlier files' rows and that table's."""
        tables, kept_timestamp = (
            self._sealed_tables,
            compute_warm_timestamp(self._start_timestamp, 1.25),
        )
        tables.append(self._frozen_tables.pop(0))
        while len(tables) > 1 and tables[1].records.after_timestamp <= kept_timestamp:
            self.pool.retire_table(tables.popleft().table)
        self.file_set = file_set
        self._index_stored_rows()
        if self.handle_new_files is not None:
            self.handle_new_files(file_set)

    def raise_read_error(self) -> None:
        """Raise the cause, if a kernel has failed because a row could not be read."""
        if self._read_error is not None:
            raise self._read_error

    def count_rows(self) -> int:
        """Return the number of rows in the tables and files, with outdated copies."""
        tables = [self.live_rows, *(table.records.rows for table in self._frozen_tables)]
        return sum(map(len, tables)) + sum(x.info.record_count for x in self.file_set.rows.files)

    def create_view(self, selection: Selection) -> StoreView:
        """Return the selected shifts as they are now. Only matching live rows are copied."""
        live_rows = self._select_live_rows(widen_selection(selection))
        frozen_rows = [table.records.rows for table in self._frozen_tables]
        return StoreView(selection, self.file_set.rows, live_rows, frozen_rows)

    def create_page_reader(
        self, selection: Selection, start_key: Key, max_count: int = 0
    ) -> Callable[[], tuple[Records, Key | None]]:
        """Return a job that reads a scan's page. A page of old IDs copies no recent live rows."""
        end_ms = (self.file_set.max_unfiltered_id_time_ms + 1) // CURSOR_STEP_MS * CURSOR_STEP_MS
        selection = selection._replace(min_id_time_ms=start_key[0] >> 16)
        is_wide = self.has_many_live_rows and selection.site_key == ANY
        if not is_wide or selection.min_id_time_ms >= end_ms:
            view = self.create_view(selection)
            return partial(view.read_page_with_attestations, start_key, max_count)
        view = self.create_view(selection._replace(max_id_time_ms=end_ms))

        def read_page() -> tuple[Records, Key]:
            rows, next_key = view.read_page_with_attestations(start_key, max_count)
            return rows, next_key or (end_ms << 16, 0, 0, 0)

        return read_page

    def create_open_view(self, selection: Selection) -> StoreView:
        """Return the selected open shifts as they are now."""
        selection = selection._replace(include_settled=False)
        if not self.has_sealed_open_rows:
            return StoreView(selection, Catalog(), self._select_live_rows(selection))
        # Only a live row with an earlier ID can supersede a sealed or frozen open one.
        times_ms = [file.info.zone.max_id_time_ms for file in self.file_set.list_files("open")]
        times_ms += [int(each.table.header["max_id_time_ms"][0]) for each in self._frozen_tables]
        end_ms = max(times_ms) + 1
        older = selection._replace(max_id_time_ms=min(selection.max_id_time_ms, end_ms))
        newer = selection._replace(min_id_time_ms=max(selection.min_id_time_ms, end_ms))
        live_rows = self._select_live_rows(widen_selection(older), newer)
        frozen_rows = [table.records.rows for table in self._frozen_tables]
        return StoreView(selection, self.file_set.open_rows, live_rows, frozen_rows)

    def create_totals_view(self, selection: Selection) -> TotalsView:
        """Return the totals of the selected operator, source, direction and intervals."""
        recent = widen_selection(selection)._replace(
            after_timestamp=self._start_timestamp, site_key=ANY
        )
        tables = [table.records for table in self._frozen_tables]
        tables.append(self._collect_records(self._select_live_rows(recent)))
        return TotalsView(selection, self.file_set.totals, tables)

    def find_deleted_zone(self, selection: Selection) -> Zone | None:
        """Return a zone that covers the deleted rows which `selection` may match, if any do."""
        zones = self.file_set.deleted_zones
        # The file set has a table's unrestored zones only once that table is sealed.
        unsealed_messages = [table.records.total_messages for table in self._frozen_tables]
        unsealed_messages.append(np.frombuffer(self._total_messages.copy(), TOTAL_MESSAGE_DTYPE))
        for messages in unsealed_messages:
            zones = add_deleted_zones(zones, list_unrestored_zones(messages))
        indexes = find_matching_zones(zones, selection)
        return merge_zones(zones.take(indexes)) if len(indexes) > 0 else None

    def _select_live_rows(self, selection: Selection, *others: Selection) -> Records:
        """Return the rows of disjoint selections, which have the same operator and site."""
        rows = self.live_rows
        if selection.operator_index != ANY or selection.site_key != ANY:
            # A row's site never changes, and a compact copy is much faster to scan.
            site_keys = self._site_keys[: len(rows)]
            site_keys[self._site_key_count :] = rows["site_key"][self._site_key_count :]
            self._site_key_count = len(rows)
            if selection.site_key != ANY:
                rows = rows.compress(site_keys == selection.site_key)
            else:
                rows = rows.compress(site_keys >> SITE_INDEX_BITS == selection.operator_index)
        return select_rows(rows, selection, *others)

    def _collect_records(self, rows: Records) -> TableRecords:
        superseded_rows = np.frombuffer(self._superseded_rows.copy(), ROW_DTYPE)
        messages = np.frombuffer(self._total_messages.copy(), TOTAL_MESSAGE_DTYPE)
        acceptances = np.frombuffer(self._superseded_acceptances.copy(), ROW_DTYPE)
        return TableRecords(self._start_timestamp, rows, superseded_rows, messages, acceptances)

    def _handle_kernel_call(self, call: int, argument: int) -> int:
        if call == kernels.StoreCall.RECORD_SUPERSEDED_ROW:
            self._superseded_rows += ctypes.string_at(argument, ROW_DTYPE.itemsize)
        elif call == kernels.StoreCall.RECORD_SUPERSEDED_ACCEPTANCE:
            self._superseded_acceptances += ctypes.string_at(argument, ROW_DTYPE.itemsize)
        elif call == kernels.StoreCall.IMPORT_TOTAL:
            self._total_messages += ctypes.string_at(argument, TOTAL_MESSAGE_DTYPE.itemsize)
        elif call == kernels.StoreCall.IMPORT_TOTAL_WITHOUT_LOSS:
            message = bytearray(ctypes.string_at(argument, TOTAL_MESSAGE_DTYPE.itemsize))
            np.frombuffer(message, TOTAL_MESSAGE_DTYPE)["has_rows"] = 1
            self._total_messages += message
        else:
            return self._read_row(argument)
        return kernels.StoreResult.DONE

    def _read_row(self, row_index: int) -> int:
        """Fill a live row from the files. Any other result than DONE stops the replica."""
        self.blocking_read_count += 1
        try:
            try:
                self.file_set.search_index.fill_rows(self.table.rows[row_index : row_index + 1])
            except UnreadableFileError as error:
                error.file.discard_corrupt()
        except (StorageError, UnreadableFileError, OSError) as error:
            # No exception can pass through the kernel, which raises a less specific one.
            self._read_error = error
            _logger.error("an entry needs a row that cannot be read", error=str(error))
            is_damaged = isinstance(error, StorageError)
            return kernels.StoreResult.DAMAGED if is_damaged else kernels.StoreResult.UNREADABLE
        return kernels.StoreResult.DONE

    def _start_table(self, min_capacity: int, timestamp: int) -> None:
        self.table = self.pool.take_table(min_capacity)
        self.table.header["callback_address"] = ctypes.c_void_p.from_buffer(self._callback).value
        self._start_timestamp = timestamp
        self._superseded_rows, self._total_messages = bytearray(), bytearray()
        self._superseded_acceptances = bytearray()
        self._site_keys, self._site_key_count = np.empty(len(self.table.rows), np.uint32), 0

    def _index_stored_rows(self) -> None:
        file_set = self.file_set
        descriptors = [table.describe_table(is_sealed=False) for table in self._frozen_tables]
        descriptors += [table.describe_table(is_sealed=True) for table in self._sealed_tables]
        tables, filters = np.array(descriptors, FROZEN_TABLE_DTYPE), file_set.filter_records
        header = self.table.header[0]
        header["max_unfiltered_id_time_ms"] = file_set.max_unfiltered_id_time_ms
        header["max_unfiltered_timestamp"] = file_set.max_unfiltered_timestamp
        id_times_ms = np.append(tables["max_id_time_ms"], filters["max_id_time_ms"])
        header["max_stored_id_time_ms"] = id_times_ms.max(
            initial=file_set.max_unfiltered_id_time_ms
        )
        header["max_sealed_timestamp"] = filters["sealed_timestamp"].max(
            initial=file_set.max_unfiltered_timestamp
        )
        self.table = self.table._replace(frozen_tables=tables, filters=filters)
