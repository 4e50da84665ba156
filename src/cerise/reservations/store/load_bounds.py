"""Upper bounds of the stored shifts' load, by line direction, window and size.

They let a curtailment prove victims without reading the older shifts (`leader/victim_proof.py`).
Every accepted copy in a covered file was added, and nothing is subtracted before its window ends.
No snapshot names them, and a curtailment only starts later without them.
"""

import contextlib
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.files import write_file_atomically
from cerise.protocol.codes import NO_DIRECTION, Status
from cerise.protocol.records import Records, join_records
from cerise.reservations.store.row_files import iterate_blocks
from cerise.reservations.store.sealed_file import SealedFile, UnreadableFileError

FILE_NAME = "load.bounds1"
_KEY_FIELDS = [
    # One for every four bits of the power, which keeps a few large shifts apart from the others.
    ("power_class", "u1"),
    ("direction", "u1"),
    # Rounded up to _COUNT_BITS significant bits.
    ("interval_count", "<u2"),
    ("end_interval", "<u4"),
]
BOUND_DTYPE = np.dtype([*_KEY_FIELDS, ("total_kw", "<i8"), ("max_kw", "<i8")])
_COUNT_BITS = 4
_NO_BOUNDS = np.empty(0, BOUND_DTYPE)
# One update reads about this many rows, in two seconds.
_MAX_UPDATE_ROW_COUNT = 2**23
# A restart reads fewer rows than this again.
_MAX_UNSAVED_ROW_COUNT = 2**20


def _count_bits(values: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.asarray(np.frexp(values)[1], np.int64)


def combine_bounds(parts: Sequence[Records]) -> Records:
    """Return one BOUND_DTYPE record for each key of `parts`."""
    bounds = join_records(parts, BOUND_DTYPE)
    keys = bounds.view(np.int64)[:: BOUND_DTYPE.itemsize // 8].copy()
    order = np.argsort(keys)
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    combined = bounds.take(order[starts])
    combined["total_kw"] = np.add.reduceat(bounds["total_kw"][order], starts)
    combined["max_kw"] = np.maximum.reduceat(bounds["max_kw"][order], starts)
    return combined


def compute_bounds(rows: Records, floor_interval: int) -> Records:
    """Return the bounds of the accepted `rows` that use `floor_interval` or a later one."""
    counts, powers_kw = rows["interval_count"].astype(np.int64), rows["power_kw"].astype(np.int64)
    bounds = np.empty(len(rows), BOUND_DTYPE)
    bounds["end_interval"] = rows["start_interval"] + counts
    bounds["total_kw"] = bounds["max_kw"] = powers_kw
    bounds["power_class"] = (_count_bits(powers_kw) + 3) // 4
    dropped_bit_counts = np.maximum(_count_bits(counts) - _COUNT_BITS, 0)
    bounds["interval_count"] = -(-counts >> dropped_bit_counts << dropped_bit_counts)
    is_used = (rows["status"] == Status.ACCEPTED) & (bounds["end_interval"] > floor_interval)
    parts = []
    for hop in range(MAX_ROUTE_LENGTH):
        bounds["direction"] = rows["route"][:, hop]
        is_used &= bounds["direction"] != NO_DIRECTION
        if not is_used.any():
            break
        parts.append(bounds.compress(is_used))
    return combine_bounds(parts)


class LoadBounds:
    """Covers each file whose `load_bounds` it is. Any thread may read `records`."""

    def __init__(self, records: Records = _NO_BOUNDS) -> None:
        self.records = records
        self.saved_file_ids: set[int] = set()


def _may_add_load(file: SealedFile, floor_interval: int) -> bool:
    zone = file.info.zone
    return zone.status_mask >> Status.ACCEPTED & 1 == 1 and zone.end_interval > floor_interval


def get_bounds(
    files: Sequence[SealedFile], floor_interval: int
) -> tuple[list[Records], list[SealedFile]]:
    """Return bounds, and the `files` with load from `floor_interval` on that they may not cover."""
    # A file is marked after `records` has its rows, so the marks must be read first.
    uncovered = [x for x in files if x.load_bounds is None and _may_add_load(x, floor_interval)]
    return [each.records for each in {file.load_bounds for file in files} if each], uncovered


def update_bounds(directory: Path | None, files: Sequence[SealedFile], floor_interval: int) -> None:
    """Cover more of `files`, the newest first. Raise OSError if the result cannot be saved."""
    load_bounds = next((x.load_bounds for x in files if x.load_bounds), None) or LoadBounds()
    records, row_count = load_bounds.records, 0
    _, uncovered = get_bounds(files, floor_interval)
    # A merged file is covered only if all of its sources were.
    added_files = [file for file in files if not _may_add_load(file, floor_interval)]
    for file in sorted(uncovered, key=lambda file: -file.info.sealed_timestamp):
        if row_count < _MAX_UPDATE_ROW_COUNT:
            row_count += file.info.record_count
            with contextlib.suppress(UnreadableFileError):
                records = combine_bounds([records, _read_file_bounds(file, floor_interval)])
                added_files.append(file)
    load_bounds.records = records.compress(records["end_interval"] > floor_interval)
    for file in added_files:
        file.load_bounds = load_bounds
    infos = [file.info for file in files if file.load_bounds is load_bounds]
    unsaved = (x.record_count for x in infos if x.file_id not in load_bounds.saved_file_ids)
    if directory is not None and sum(unsaved) >= _MAX_UNSAVED_ROW_COUNT:
        file_ids = {info.file_id for info in infos}
        content = msgspec.msgpack.encode((floor_interval, file_ids, load_bounds.records.tobytes()))
        directory.mkdir(mode=0o700, exist_ok=True)
        write_file_atomically(directory / FILE_NAME, zlib.compress(content, 1))
        load_bounds.saved_file_ids = file_ids


def _read_file_bounds(file: SealedFile, floor_interval: int) -> Records:
    bounds = _NO_BOUNDS
    for rows, _ in iterate_blocks(file):
        bounds = combine_bounds([bounds, compute_bounds(rows, floor_interval)])
    return bounds


def restore_bounds(directory: Path, files: Sequence[SealedFile], floor_interval: int) -> None:
    """Mark the `files` that the saved bounds cover, if those are intact."""
    with contextlib.suppress(OSError, zlib.error):
        content = zlib.decompress((directory / FILE_NAME).read_bytes())
        saved_floor_interval, file_ids, data = msgspec.msgpack.decode(content)
        # An earlier snapshot has running shifts that the bounds have dropped.
        if saved_floor_interval <= floor_interval:
            load_bounds = LoadBounds(np.frombuffer(data, BOUND_DTYPE))
            load_bounds.saved_file_ids = set(file_ids)
            for file in files:
                if file.info.file_id in load_bounds.saved_file_ids:
                    file.load_bounds = load_bounds
