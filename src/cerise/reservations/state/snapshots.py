"""The content of a snapshot: the small state, and a description of each sealed file."""

import itertools
import struct
import zlib
from collections.abc import Iterator

import msgspec
import numpy as np

from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import (
    applies_version_7_rules,
    stores_line_changes_at_peers,
)
from cerise.protocol.control import ChangeRecord, Excess, LineChange
from cerise.protocol.records import view_bytes
from cerise.raft.interface import Snapshot
from cerise.reservations.capacity.site_usage import load_site_rows
from cerise.reservations.host import FileStorage
from cerise.reservations.legacy import version_2
from cerise.reservations.legacy.version_2_files import OldFileInfo, convert_files
from cerise.reservations.records import BOOKING_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import Configuration
from cerise.reservations.state.entry_codec import check_format_version
from cerise.reservations.state.hints import (
    dump_allowances,
    dump_site_ranges,
    load_allowances,
    load_site_ranges,
)
from cerise.reservations.state.line_replication import LineImage
from cerise.reservations.state.line_settings import LineUpdate
from cerise.reservations.state.outcome_queue import QueueImage, UnprotectedOutcomes
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.streams import StreamImage
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.indexing import restore_indexes
from cerise.reservations.store.kernels.zones import ZONE_DTYPE
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.row_files import read_filters
from cerise.reservations.store.sealed_file import FileInfo, SealedFile
from cerise.reservations.store.shift_store import ShiftStore
from cerise.reservations.table.layout import VERSION_6_REGISTER_COUNT

_MAX_COMPRESSED_ROW_BYTE_COUNT = 256 << 10
_PART_SIZE = 256 << 10
# The fields of an image, and its streams.
_MAX_SPLIT_LENGTH = 64
_ITEMS_PER_PART = 16
# MessagePack's type byte and length for long values.
_LONG_HEADER = struct.Struct(">BI")
_BIN_32, _ARRAY_32, _MAP_32 = 0xC6, 0xDD, 0xDF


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
    # A list of FileInfo, or of OldFileInfo in version 2.
    files: msgspec.Raw
    remote_free_kw: bytes = b""
    backoffs: bytes = b""
    site_rows: tuple[bytes, bytes] = (b"", b"")
    deleted_zones: bytes = b""
    first_total_interval: int = 0
    # By peer, the files of the messages that precede those in `streams`.
    outbox_files: list[list[FileInfo]] = []
    remote_allowances: bytes = b""
    # Snapshots before version 5 may lack the elements from here on.
    refused_limits: list[tuple[LineChange, Excess]] = []
    remote_site_ranges: dict[int, bytes] = {}
    # From version 6: `Recovery.accepted_shifts`.
    recovered_acceptances: bytes = b""
    # From version 6, instead of `change_records`.
    lines: LineImage | None = None
    unprotected: QueueImage = QueueImage()
    cold_region_count: int = 0
    quota_refusals: bytes = b""
    # In the order of their rows, which follow the others in `cells`.
    sink_counters: list[int] = []
    # From version 7.
    uncounted_counters: list[int] = []
    # Releases before 0.6.0 omit it.
    version_5_region_count: int | None = None


def create_image(machine: StateMachine) -> Image:
    """Copy all state but the files. The live table must just have been frozen."""
    lines, registers = machine.lines, machine.register_array.view(np.int64).tolist()
    # A reader of an earlier version fails on further registers.
    if not applies_version_7_rules(machine.log_version):
        del registers[VERSION_6_REGISTER_COUNT:]
    # A replica can take a snapshot before it has applied its first entry of version 6.
    has_line_image = stores_line_changes_at_peers(machine.entry_version)
    counters = lines.list_counters()
    return Image(
        machine.log_version,
        machine.configuration,
        tuple(registers),
        list(lines.initial_limits_kw.items()),
        [] if has_line_image else lines.list_records(),
        bytes(view_bytes(lines.ledger.cells[: len(counters)].reshape(-1))),
        lines.ledger.operator_kw.tobytes(),
        machine.streams.create_images(),
        bytes(view_bytes(machine.store.live_rows)),
        msgspec.Raw(),
        machine.routing.hints.free_kw.tobytes(),
        machine.routing.backoffs.tobytes(),
        machine.site_row_buffer.dump_rows(lines.ledger),
        unprotected=machine.unprotected.create_image(),
        remote_allowances=dump_allowances(machine.routing.hints),
        lines=machine.line_replication.create_image() if has_line_image else None,
        refused_limits=lines.refused_limits.list_refusals(),
        remote_site_ranges=dump_site_ranges(machine.routing.hints),
        quota_refusals=machine.routing.quota_refusals.tobytes().rstrip(b"\0"),
        sink_counters=counters[len(lines.initial_limits_kw) :],
        uncounted_counters=sorted(lines.uncounted_counters),
        cold_region_count=machine.recovery.cold_region_count,
        version_5_region_count=machine.recovery.version_5_region_count,
        recovered_acceptances=machine.recovery.accepted_shifts.tobytes(),
    )


def encode_image(image: Image, file_set: FileSet, outbox_files: list[list[SealedFile]]) -> bytes:
    image = msgspec.structs.replace(
        image,
        files=msgspec.Raw(msgspec.msgpack.encode([file.info for file in file_set.files])),
        deleted_zones=file_set.deleted_zones.tobytes(),
        first_total_interval=file_set.first_total_interval,
        outbox_files=[[file.info for file in files] for files in outbox_files],
    )
    # The ledger is mostly zeros. Open shifts are mostly random IDs, and many mean high load.
    max_byte_count = max(_MAX_COMPRESSED_ROW_BYTE_COUNT, len(image.site_rows[1]) // 8)
    level = 1 if len(image.open_rows) < max_byte_count else 0
    compressor = zlib.compressobj(level)
    return b"".join([*map(compressor.compress, _encode_in_parts(image)), compressor.flush()])


def _encode_in_parts(value: object) -> Iterator[bytes | memoryview]:
    """Yield the MessagePack of `value`. One call for megabytes would hold the GIL for 1 to 5 ms."""
    if isinstance(value, bytes | memoryview) and len(value) > _PART_SIZE:
        yield _LONG_HEADER.pack(_BIN_32, len(value))
        data = memoryview(value)
        yield from (data[start : start + _PART_SIZE] for start in range(0, len(data), _PART_SIZE))
    elif isinstance(value, Image | StreamImage | LineImage | LineUpdate):
        yield from _encode_in_parts(list(msgspec.structs.astuple(value)))
    elif isinstance(value, list | tuple) and len(value) <= _MAX_SPLIT_LENGTH:
        yield _LONG_HEADER.pack(_ARRAY_32, len(value))
        for item in value:
            yield from _encode_in_parts(item)
    elif isinstance(value, list):
        yield _LONG_HEADER.pack(_ARRAY_32, len(value))
        for start in range(0, len(value), _ITEMS_PER_PART):
            yield b"".join(map(msgspec.msgpack.encode, value[start : start + _ITEMS_PER_PART]))
    elif isinstance(value, dict) and len(value) <= _MAX_SPLIT_LENGTH:
        yield _LONG_HEADER.pack(_MAP_32, len(value))
        for item in itertools.chain.from_iterable(value.items()):
            yield from _encode_in_parts(item)
    else:
        yield msgspec.msgpack.encode(value)


def decode_image(compressed: bytes) -> Image:
    data = zlib.decompress(compressed)
    check_format_version(data, "the snapshot")
    return msgspec.msgpack.decode(data, type=Image)


def restore_machine(
    region: int, snapshot: Snapshot, storage: FileStorage, created_seconds: int = 0
) -> StateMachine:
    """Return the state in `snapshot`, or raise StorageError if its files cannot be converted.

    `created_seconds` is the Unix time at which the alliance began.
    """
    image = decode_image(snapshot.data)
    machine = StateMachine(region)
    # Trailing registers that the image lacks stay 0.
    machine.register_array.view(np.int64)[: len(image.registers)] = image.registers
    lines = machine.lines
    lines.current_interval = machine.get_register("current_interval")
    lines.initial_limits_kw = dict(image.initial_limits_kw)
    lines.load_records(image.change_records)
    if image.lines is not None:
        machine.line_replication.load_image(image.lines)
    for change, excess in image.refused_limits:
        lines.refused_limits.add_refusal(change, excess)
    machine.recovery.version_5_region_count = _get_version_5_region_count(image)
    machine.recovery.was_log_confirmed = image.cold_region_count == 0
    machine.apply_configuration(image.configuration)
    lines.add_sinks(image.sink_counters)
    machine.recovery.cold_region_count = image.cold_region_count
    machine.recovery.accepted_shifts = np.frombuffer(image.recovered_acceptances, BOOKING_DTYPE)
    if image.format_version > 2:
        open_rows = np.frombuffer(bytearray(image.open_rows), ROW_DTYPE)
        view_bytes(lines.ledger.cells.reshape(-1))[: len(image.cells)] = image.cells
        view_bytes(machine.routing.hints.free_kw.reshape(-1))[:] = image.remote_free_kw
        view_bytes(machine.routing.backoffs)[:] = image.backoffs
        refusals = view_bytes(machine.routing.quota_refusals.reshape(-1))
        refusals[: len(image.quota_refusals)] = image.quota_refusals
        load_allowances(machine.routing.hints, image.remote_allowances)
        for direction, ranges in image.remote_site_ranges.items():
            load_site_ranges(machine.routing.hints, direction, ranges)
    else:
        open_rows = version_2.convert_rows(image.open_rows)
        version_2.load_cells(lines.ledger, image.cells, open_rows, lines.current_interval)
    lines.uncounted_counters = set(image.uncounted_counters)
    lines.ledger = load_site_rows(lines.ledger, image.site_rows)
    lines.ledger.operator_kw.reshape(-1).view(np.uint8).data[:] = image.operator_kw
    machine.unprotected = UnprotectedOutcomes(image.unprotected)
    machine.streams.load_images(image.streams)
    for peer, infos in enumerate(image.outbox_files):
        machine.streams.restore_segments(peer, [SealedFile(storage, info) for info in infos])
    if image.format_version > 2:
        file_set = _open_files(image, storage, machine.get_store_times())
    else:
        old_infos = msgspec.msgpack.decode(image.files, type=list[OldFileInfo])
        file_set = convert_files(storage, old_infos, open_rows, machine, created_seconds)
    machine.store = ShiftStore(open_rows, file_set)
    machine.refresh_arrays()
    return machine


def _get_version_5_region_count(image: Image) -> int:
    """Trust an earlier release's log if it served. Its configuration lowers the other result."""
    if image.version_5_region_count is not None:
        return image.version_5_region_count
    is_halted = any(stream.is_halted for stream in image.streams)
    return MAX_REGION_COUNT if is_halted or image.cold_region_count else 0


def _open_files(image: Image, storage: FileStorage, times: StoreTimes) -> FileSet:
    infos = msgspec.msgpack.decode(image.files, type=list[FileInfo])
    files = [SealedFile(storage, info) for info in infos]
    filters = read_filters(
        file for file in files if file.info.category != "totals" and times.is_recent(file.info)
    )
    restore_indexes(storage.index_directory, files, times)
    deleted_zones = np.frombuffer(bytearray(image.deleted_zones), ZONE_DTYPE)
    return FileSet(files, times.timestamp, deleted_zones, image.first_total_interval, filters)
