"""Keeps the next segment created and open, and retires old ones, all in the background."""

import contextlib
import fcntl
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

import structlog

from cerise.errors import StorageError
from cerise.raft.host import ResultT, is_disk_full_error
from cerise.raft.storage import segments
from cerise.raft.storage.block_buffer import BLOCK_BYTES
from cerise.raft.storage.end_marker import END_MARKER_NAME, allocate_end_marker
from cerise.raft.storage.segment_format import PACKED_VERSION, PARITY_VERSION
from cerise.raft.storage.segments import Segment

# Segments start small and grow, so that an idle or short-lived member takes little space.
MIN_SEGMENT_BYTES = 1 << 20
MAX_SEGMENT_BYTES = 16 << 20
_GROWTH_FACTOR = 2
MAX_SPARE_COUNT = 32
# Above this mean frame size, zero-filling would double the disk traffic and could not keep up.
_LARGE_FRAME_BYTES = 32 << 10
FULL_DISK_RETRY_SECONDS = 0.25

_logger = structlog.get_logger(__name__)


class Scheduler(Protocol):
    """Runs the log's callbacks. An exception in one of them must stop the member."""

    def run_in_background(
        self, function: Callable[[], ResultT], callback: Callable[[Callable[[], ResultT]], None]
    ) -> None: ...

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None: ...


class OpenSegment(NamedTuple):
    segment: Segment
    descriptor: int


class SegmentSupply:
    """Calls `handle_progress` whenever `take_segment` may have a new result.

    The background thread calls `get_used_share`, as `segments.create_segment` describes.
    """

    def __init__(
        self,
        log_directory: Path,
        scheduler: Scheduler,
        uses_parity: Callable[[], bool],
        handle_progress: Callable[[], None],
        get_used_share: Callable[[], float],
    ) -> None:
        self._log_directory = log_directory
        self._scheduler = scheduler
        self._uses_parity = uses_parity
        self._handle_progress = handle_progress
        self._get_used_share = get_used_share
        self.next_sequence = 1
        self.mean_frame_bytes = 0
        # Valid once a segment has been taken.
        self.marker_descriptor = -1
        self._next_size = MIN_SEGMENT_BYTES
        self._prepared: OpenSegment | None = None
        self._descriptors: set[int] = set()
        self._is_preparing = False
        self._is_disk_full = False

    def get_prepared_segment(self) -> Segment | None:
        """Return the next segment, or None if it is not ready."""
        return self._prepared.segment if self._prepared else None

    def get_next_version(self) -> int:
        if self._prepared is not None:
            return self._prepared.segment.header.version
        return PARITY_VERSION if self._uses_parity() else PACKED_VERSION

    def prepare_segment(self, min_size: int) -> None:
        """Have a segment of at least `min_size` bytes prepared, unless one is being prepared."""
        if self._prepared is not None and self._prepared.segment.header.size < min_size:
            (segment, descriptor), self._prepared = self._prepared, None
            self.close_descriptor(descriptor)
            # With no spare file kept, the next segment cannot be made from this one again.
            self.retire_segment(segment, max_spare_count=0)
        if self._is_preparing or self._prepared is not None:
            return
        self._is_preparing = True
        has_large_frames = self.mean_frame_bytes > _LARGE_FRAME_BYTES and not self._is_disk_full
        size = max(MAX_SEGMENT_BYTES if has_large_frames else self._next_size, min_size)
        version = self.get_next_version()
        function = partial(
            self._create_segment, self.next_sequence, size, has_large_frames, version
        )
        self._scheduler.run_in_background(function, self._finish_preparation)

    def take_segment(self) -> OpenSegment:
        """Return the prepared segment, and start on the next."""
        if (prepared := self._prepared) is None:
            raise RuntimeError("no segment is prepared")
        self._prepared = None
        self._next_size = min(_GROWTH_FACTOR * prepared.segment.header.size, MAX_SEGMENT_BYTES)
        self.prepare_segment(0)
        return prepared

    def retire_segment(self, segment: Segment, max_spare_count: int = MAX_SPARE_COUNT) -> None:
        function = partial(segments.retire_segment, segment.path, max_spare_count)
        self._scheduler.run_in_background(function, lambda get_result: get_result())

    def close_descriptor(self, descriptor: int) -> None:
        """Close a segment's descriptor, which no write in flight may use."""
        function = partial(self._close_descriptor, descriptor)
        self._scheduler.run_in_background(function, lambda get_result: get_result())

    def close(self) -> None:
        """Call once the scheduler has stopped."""
        for descriptor in list(self._descriptors):
            self._close_descriptor(descriptor)

    def _close_descriptor(self, descriptor: int) -> None:
        self._descriptors.remove(descriptor)
        os.close(descriptor)

    def _create_segment(
        self, sequence: int, size: int, is_sparse: bool, version: int
    ) -> OpenSegment:
        if self.marker_descriptor < 0:
            allocate_end_marker(self._log_directory)
            self.marker_descriptor = self._open_for_writing(self._log_directory / END_MARKER_NAME)
        segment = segments.create_segment(
            self._log_directory, sequence, size, not is_sparse, version, self._get_used_share
        )
        return OpenSegment(segment, self._open_for_writing(segment.path))

    def _open_for_writing(self, path: Path) -> int:
        descriptor = os.open(path, os.O_WRONLY | os.O_DSYNC)
        self._descriptors.add(descriptor)
        # Not every file system can bypass the page cache (journal/raft-fsync-placement.md).
        # One with larger blocks may have larger sectors, to which a direct write must be aligned.
        with contextlib.suppress(OSError):
            if os.fstatvfs(descriptor).f_bsize <= BLOCK_BYTES:
                fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        return descriptor

    def _finish_preparation(self, get_segment: Callable[[], OpenSegment]) -> None:
        try:
            self._prepared = get_segment()
        except OSError as error:
            if not is_disk_full_error(error):
                raise StorageError(f"cannot create a log segment: {error}") from error
            if not self._is_disk_full:
                _logger.error("disk full; log writes will wait for free space", reason=str(error))
            self._is_disk_full = True
            self._next_size = MIN_SEGMENT_BYTES
            self._scheduler.call_later(FULL_DISK_RETRY_SECONDS, self._resume_preparation)
            return
        self._is_disk_full = False
        self.next_sequence += 1
        self._resume_preparation()

    def _resume_preparation(self) -> None:
        self._is_preparing = False
        self._handle_progress()
        self.prepare_segment(0)
