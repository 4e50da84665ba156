"""Converts the sealed files of release 0.1.0, and adds up their settlement totals.

Such a file is a header and 80-byte rows in key order, each with its own checksum.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from cerise.errors import StorageError
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    TIMESTAMP_COUNTER_BITS,
    Status,
)
from cerise.protocol.records import SHIFT_DTYPE, Records
from cerise.reservations.host import FileStorage
from cerise.reservations.legacy.version_2 import convert_rows, verify_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import Catalog, FileSet
from cerise.reservations.store.kernels.groups import RowCategory
from cerise.reservations.store.kernels.zones import Zone
from cerise.reservations.store.retention import add_deleted_zones, create_past_zone
from cerise.reservations.store.row_files import encode_rows
from cerise.reservations.store.sealed_file import (
    HEADER,
    FileWriter,
    Key,
    format_file_name,
    read_version,
)
from cerise.reservations.store.totals import add_totals, compute_totals, encode_totals
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.scanning import MAX_INTEGER, REFUSED_MASK, Selection

_BLOCK_ROW_COUNT = 65_536
_FILE_TOTAL_COUNT = 2**20


class OldFileInfo(msgspec.Struct, frozen=True, array_like=True):
    category: RowCategory
    checksum_seed: int
    row_count: int
    min_key: Key
    max_key: Key
    min_timestamp: int
    max_timestamp: int

    @property
    def name(self) -> str:
        return format_file_name(self.category, self.checksum_seed)


def _iterate_rows(storage: FileStorage, info: OldFileInfo) -> Iterator[Records]:
    try:
        with storage.get_path(info.name).open("rb") as file:
            file.seek(HEADER.size)
            for start in range(0, info.row_count, _BLOCK_ROW_COUNT):
                size = min(_BLOCK_ROW_COUNT, info.row_count - start) * SHIFT_DTYPE.itemsize
                data = file.read(size)
                if len(data) != size or not verify_rows(data, np.uint64(info.checksum_seed), start):
                    raise StorageError(f"sealed file {info.name} is damaged")
                yield convert_rows(data)
    except OSError as error:
        raise StorageError(f"cannot read sealed file {info.name}: {error}") from error


def _write_totals(writer: FileWriter, view: StoreView, machine: StateMachine) -> int:
    """Also return the number of the region's own refusals that are stored."""
    refused_count = 0
    parts: list[Records] = []
    timestamp = machine.get_register("timestamp")
    for rows in view.iterate_pages():
        statuses = rows["status"][rows["source"] == machine.region]
        refused_count += int(np.count_nonzero(statuses == Status.REFUSED))
        parts.append(compute_totals(rows, (0, MAX_INTEGER), (0, MAX_INTEGER)))
        if sum(map(len, parts)) > 2 * _FILE_TOTAL_COUNT:
            parts = [add_totals(parts)]
            if len(parts[0]) > _FILE_TOTAL_COUNT // 2:
                writer.write_file("totals", encode_totals(parts.pop()), timestamp)
    writer.write_file("totals", encode_totals(add_totals(parts)), timestamp)
    return refused_count


def convert_files(
    storage: FileStorage,
    infos: list[OldFileInfo],
    open_rows: Records,
    machine: StateMachine,
    created_seconds: int,
) -> FileSet:
    """Return new files with the content of the old ones, which the next snapshot deletes."""
    for info in infos:
        if read_version(storage, info.name) not in (1, 2):
            raise StorageError(f"sealed file {info.name} is missing or has a damaged header")

    def convert_file(info: OldFileInfo) -> None:
        groups = encode_rows(_iterate_rows(storage, info), machine.region, info.category)
        writer.write_file(info.category, groups, info.max_timestamp)

    with FileWriter(storage) as writer:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(convert_file, infos))
        view = StoreView(Selection(), Catalog(writer.files), open_rows)
        refused_count = _write_totals(writer, view, machine)

    # That release kept no record of its deletions, so any shift past retention may be missing.
    zones: list[Zone] = []
    first_interval = machine.get_register("retention_floor_interval") - 1
    if first_interval * INTERVAL_MS <= 1000 * created_seconds:
        first_interval = 0
    else:
        zones.append(create_past_zone(first_interval))
    if refused_count < machine.get_register("refused_count"):
        window_ms = 1000 * machine.configuration.admission_window_seconds
        time_ms = machine.get_register("refusal_floor_ms") + window_ms
        zone = create_past_zone(time_ms // INTERVAL_MS + HORIZON_INTERVAL_COUNT + 1)
        timestamp = time_ms << TIMESTAMP_COUNTER_BITS
        zones.append(
            zone._replace(
                status_mask=REFUSED_MASK, max_decided_timestamp=timestamp, max_ended_timestamp=0
            )
        )
    deleted_zones = add_deleted_zones(FileSet().deleted_zones, zones)
    return FileSet(writer.files, machine.get_register("timestamp"), deleted_zones, first_interval)
