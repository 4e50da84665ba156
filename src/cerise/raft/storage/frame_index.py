"""Finds the frames that hold given entries, and reads them back."""

import os
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from cerise.errors import StorageError
from cerise.raft.core.messages import Record
from cerise.raft.core.ring import RECORD_OVERHEAD_BYTES
from cerise.raft.storage.segment_format import HEADER_BYTES, Frame
from cerise.raft.storage.segments import CorruptSegmentError, Segment, decode_any_frame

LOCATION_DTYPE = np.dtype(
    [
        (name, "i8")
        for name in ("offset", "frame_bytes", "body_bytes", "first_index", "record_count")
    ]
)


class IndexedSegment(NamedTuple):
    segment: Segment
    first_number: int
    # A row of LOCATION_DTYPE for each frame.
    locations: Any

    def get_max_index(self) -> int:
        locations = self.locations[self.locations["record_count"] > 0]
        return int((locations["first_index"] + locations["record_count"] - 1).max(initial=0))


def index_frames(segment: Segment, frames: list[Frame]) -> IndexedSegment:
    rows = []
    offset = HEADER_BYTES
    for frame in frames:
        write = frame.write
        body_bytes = sum(len(record.payload) for record in write.records)
        frame_bytes = frame.end_offset - offset
        rows.append((offset, frame_bytes, body_bytes, write.previous_index + 1, len(write.records)))
        offset = frame.end_offset
    return IndexedSegment(segment, frames[0].number, np.array(rows, LOCATION_DTYPE))


def prepare_read(
    newest_first: Iterable[IndexedSegment], durable_count: int, first_index: int, max_bytes: int
) -> Callable[[], list[Record]]:
    """Return a blocking function that reads entries from `first_index` on, in one segment.

    A frame replaces the entries from its first index on. So the last frame that starts at or before
    an entry holds it, and every later frame bounds what is read.
    """
    end_index = np.iinfo(np.int64).max
    for segment, first_number, all_locations in newest_first:
        locations = all_locations[: max(durable_count - first_number, 0)]
        first_indexes = np.where(locations["record_count"] > 0, locations["first_index"], end_index)
        if len(candidates := np.flatnonzero(first_indexes <= first_index)) > 0:
            start = candidates[-1]
            overheads = RECORD_OVERHEAD_BYTES * locations["record_count"][start:]
            sizes = np.cumsum(locations["body_bytes"][start:] + overheads)
            end = start + np.searchsorted(sizes, max_bytes) + 1
            end_index = int(first_indexes[end:].min(initial=end_index))
            extents = locations[["offset", "frame_bytes"]][start:end].tolist()
            return partial(_read_records, segment, extents, first_index, end_index)
        end_index = int(first_indexes.min(initial=end_index))
    raise StorageError(f"no durable frame has the entry at index {first_index}")


def _read_records(
    segment: Segment, extents: list[tuple[int, int]], first_index: int, end_index: int
) -> list[Record]:
    start, end = extents[0][0], sum(extents[-1])
    try:
        with segment.path.open("rb", buffering=0) as file:
            data = os.pread(file.fileno(), end - start, start)
    except OSError as error:
        raise StorageError(f"cannot read the log at index {first_index}: {error}") from error
    records: list[Record] = []
    for offset, size in extents:
        frame = decode_any_frame(
            data[offset - start : offset - start + size], segment.header, offset
        )
        if frame is None:
            raise CorruptSegmentError(segment.path, f"the frame at offset {offset} is damaged")
        if frame.write.records:
            position = frame.write.previous_index + 1 - first_index
            records[max(0, position) :] = frame.write.records[max(0, -position) :]
    return records[: end_index - first_index]
