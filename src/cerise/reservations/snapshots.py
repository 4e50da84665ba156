"""Takes and restores snapshots.

A snapshot is the small state plus the names of the sealed files. Taking one freezes the live table
and copies the small state; sorting, writing and compressing happen in the background.
"""

import zlib
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from cerise.protocol.control import ChangeRecord
from cerise.protocol.records import (
    Records,
    view_bytes,
)
from cerise.raft.host import is_disk_full_error
from cerise.raft.interface import RaftHandle, Snapshot
from cerise.reservations import version_2
from cerise.reservations.batch import (
    FORMAT_VERSION,
    Configuration,
    check_format_version,
)
from cerise.reservations.host import FileStorage, Host
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.kernels.site_usage import dump_site_rows, load_site_rows
from cerise.reservations.records import (
    ROW_DTYPE,
)
from cerise.reservations.state_machine import StateMachine
from cerise.reservations.store.sealed_file import FileInfo, SealedFile
from cerise.reservations.store.sealing import compact_files, seal_rows
from cerise.reservations.store.shift_store import ShiftStore
from cerise.reservations.streams import StreamImage

# A restore verifies the newest files, up to this many rows, so that restart time stays bounded.
# Every other row is verified when it is read.
_VERIFIED_ROW_COUNT = 4_000_000
_MAX_COMPRESSED_ROW_BYTE_COUNT = 256 << 10


class Image(msgspec.Struct, frozen=True, array_like=True):
    """The content of a snapshot, which is stored as zlib-compressed MessagePack."""

    format_version: int
    configuration: Configuration
    registers: tuple[int, ...]
    initial_limits_kw: list[tuple[int, int]]
    change_records: list[ChangeRecord]
    cells: bytes
    operator_kw: bytes
    streams: list[StreamImage]
    open_rows: bytes
    files: list[FileInfo]
    remote_free_kw: bytes = b""
    site_rows: tuple[bytes, bytes] = (b"", b"")


def create_image(machine: StateMachine, open_rows: Records) -> Image:
    """Copy all state but the settled shifts."""
    lines = machine.lines
    return Image(
        FORMAT_VERSION,
        machine.configuration,
        tuple(machine.register_array.view(np.int64).tolist()),
        list(lines.initial_limits_kw.items()),
        list(lines.records.values()),
        bytes(view_bytes(lines.ledger.cells.reshape(-1))),
        lines.ledger.operator_kw.tobytes(),
        machine.streams.create_images(),
        bytes(view_bytes(open_rows)),
        [],
        machine.routing.remote_free_kw.tobytes(),
        dump_site_rows(lines.ledger),
    )


def restore_machine(region: int, snapshot: Snapshot, storage: FileStorage) -> StateMachine:
    """Return the state in `snapshot`, or raise StorageError if one of its files is damaged."""
    data = zlib.decompress(snapshot.data)
    check_format_version(data, "the snapshot")
    image = msgspec.msgpack.decode(data, type=Image)
    machine = StateMachine(region)
    # Trailing registers that the image lacks stay 0.
    machine.register_array.view(np.int64)[: len(image.registers)] = image.registers
    lines = machine.lines
    lines.current_interval = machine.get_register("current_interval")
    lines.initial_limits_kw = dict(image.initial_limits_kw)
    lines.records = {record.change.change_id: record for record in image.change_records}
    machine.apply_configuration(image.configuration)
    if image.format_version == FORMAT_VERSION:
        open_rows = np.frombuffer(bytearray(image.open_rows), ROW_DTYPE)
        view_bytes(lines.ledger.cells.reshape(-1))[:] = image.cells
        view_bytes(machine.routing.remote_free_kw.reshape(-1))[:] = image.remote_free_kw
    else:
        open_rows = version_2.convert_rows(image.open_rows)
        version_2.load_cells(lines.ledger, image.cells, open_rows, lines.current_interval)
    lines.ledger = load_site_rows(lines.ledger, image.site_rows)
    lines.ledger.operator_kw.reshape(-1).view(np.uint8).data[:] = image.operator_kw
    machine.streams.load_images(image.streams)
    files = [SealedFile(storage, info) for info in image.files]
    _verify_newest_files(files)
    machine.store = ShiftStore(open_rows, files)
    machine.refresh_arrays()
    return machine


def _verify_newest_files(files: Sequence[SealedFile]) -> None:
    row_count = 0
    for file in sorted(files, key=lambda file: file.info.max_stamp, reverse=True):
        if row_count < _VERIFIED_ROW_COUNT:
            row_count += sum(map(len, file.iterate_blocks()))


class _FrozenState(NamedTuple):
    log_index: int
    image: Image
    rows: Records
    retained: Selection
    admission_floor_ms: int


def _seal_state(
    storage: FileStorage, state: _FrozenState, previous_files: Sequence[SealedFile]
) -> tuple[Snapshot, list[SealedFile]] | None:
    """Return the snapshot and its files, or None if the disk is full."""
    files = list(previous_files)
    try:
        files = compact_files(storage, files, state.retained)
        for file in seal_rows(storage, state.rows, state.retained, state.admission_floor_ms):
            files.append(file)
    except OSError as error:
        if not is_disk_full_error(error):
            raise
        _delete_new_files(storage, files, previous_files)
        return None
    image = msgspec.structs.replace(state.image, files=[file.info for file in files])
    # The ledger is mostly zeros. Open shifts are mostly random IDs, and many mean high load.
    level = 1 if len(image.open_rows) < _MAX_COMPRESSED_ROW_BYTE_COUNT else 0
    data = zlib.compress(msgspec.msgpack.encode(image), level)
    return Snapshot(state.log_index, data, tuple(file.info.name for file in files)), files


def _delete_new_files(
    storage: FileStorage, files: Sequence[SealedFile], previous_files: Sequence[SealedFile]
) -> None:
    for file in set(files) - set(previous_files):
        storage.delete_file(file.info.name)


class Snapshotter:
    """Seals the frozen tables of one StateMachine, one at a time and in order."""

    def __init__(self, machine: StateMachine, raft: RaftHandle, host: Host) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._queue: deque[_FrozenState] = deque()
        self._is_sealing = self._is_closed = False
        self.last_start_seconds = host.get_monotonic_seconds()

    def start_snapshot(self, log_index: int, next_operation_count: int) -> None:
        """Snapshot the state after `log_index`, and leave room for the next entry's operations."""
        machine = self._machine
        self.last_start_seconds = self._host.get_monotonic_seconds()
        rows = machine.freeze_table(next_operation_count)
        image = create_image(machine, machine.store.live_rows)
        floor_ms = machine.get_register("admission_floor_ms")
        self._queue.append(
            _FrozenState(log_index, image, rows, machine.select_retained(), floor_ms)
        )
        if not self._is_sealing:
            self._seal_oldest()

    def close(self) -> None:
        """Discard the work in progress, because the state has been replaced."""
        self._is_closed = True

    def _seal_oldest(self) -> None:
        self._is_sealing = True
        state, files = self._queue[0], self._machine.store.files
        self._host.run_job(
            "sealing", lambda: _seal_state(self._host.files, state, files), self._finish_seal
        )

    def _finish_seal(self, result: tuple[Snapshot, list[SealedFile]] | None) -> None:
        self._is_sealing = False
        if result is None:
            # The next snapshot tries again. Meanwhile the frozen tables answer lookups.
            return
        snapshot, files = result
        if self._is_closed:
            _delete_new_files(self._host.files, files, self._machine.store.files)
            return
        self._machine.store.replace_oldest_frozen_table(files)
        self._machine.refresh_arrays()
        self._raft.save_snapshot(snapshot)
        self._queue.popleft()
        if self._queue:
            self._seal_oldest()
