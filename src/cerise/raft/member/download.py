"""The receiving side of a snapshot transfer: requests chunks and stores them in order."""

import zlib
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import structlog

from cerise.errors import StorageError
from cerise.raft.core.messages import (
    CHUNK_BYTES,
    ChunkRequest,
    ChunkResponse,
    FileInfo,
    SnapshotMetadata,
    SnapshotOffer,
)
from cerise.raft.core.state import MemberState
from cerise.raft.host import ResultT, is_disk_full_error
from cerise.raft.member.effects import FileJob, StorageEffect
from cerise.raft.storage.snapshots import DownloadPlan, SnapshotStore

_MAX_REQUESTED_CHUNK_COUNT = 8
_MAX_UNWRITTEN_CHUNK_COUNT = 32
_MAX_CHUNKS_PER_WRITE = 8
# New entries and answers queue behind the chunks on the leader's link. The window is halved when
# even the fastest chunk of a round takes this share of a heartbeat interval longer than the fastest
# of its size ever did. A queue delays every chunk, but a busy event loop or disk only some.
_MAX_QUEUEING_SHARE = 0.3
_ROUND_CHUNK_COUNT = 8
# The leader answers every copy of a request. So the timeout must exceed a chunk's time on the link:
# it is a multiple of the last measured one, and doubles at each retry, up to a multiple of
# `transfer_retry_seconds`.
_TIMEOUT_FACTOR = 3
_MAX_TIMEOUT_FACTOR = 32
# Members' files differ, so another leader's offer would restart the download. A silent source is
# awaited for as long as it has been sending, up to this multiple of `transfer_retry_seconds`.
_MAX_SILENCE_FACTOR = 20

_logger = structlog.get_logger(__name__)


@dataclass(slots=True)
class _Chunk:
    file: FileInfo
    index: int
    request_time: float
    data: bytes | None = None
    is_repeated: bool = False


class _PartialFile(NamedTuple):
    file: FileInfo
    chunk_count: int
    checksum: int


class SpaceShortage(NamedTuple):
    """The last write for which the disk had no space."""

    time: float
    metadata: SnapshotMetadata
    # Of all the missing files.
    unwritten_bytes: int


class Download:
    """Fetches the metadata of an offered snapshot, and then its files that are not stored here."""

    def __init__(
        self,
        state: MemberState,
        store: SnapshotStore,
        effects: list[StorageEffect],
        offer: SnapshotOffer,
    ) -> None:
        self._state = state
        self._store = store
        self._effects = effects
        # Complete downloads survive a newer offer, which usually names most of them again.
        self.complete_files: set[FileInfo] = set()
        # So does the written part of one file, which can take longer than an offer lasts.
        self._partial_file: _PartialFile | None = None
        self._mismatched_file: FileInfo | None = None
        self._is_writing = self._has_failed = False
        self._next_chunk_index = 0
        self._window_chunk_count = 1
        self._unwritten_bytes = 0
        self.shortage: SpaceShortage | None = None
        self.offer = offer
        self._start_source()
        self._start_offer(offer)

    @property
    def is_complete(self) -> bool:
        return not (self._missing_files or self._chunks or self._is_writing or self._has_failed)

    def accept_offer(self, offer: SnapshotOffer) -> None:
        is_other_source = (offer.epoch, offer.slot) != (self.offer.epoch, self.offer.slot)
        if self._is_writing or (is_other_source and self._is_source_usable()):
            return
        if is_other_source:
            self._start_source()
        if self._has_failed or offer.metadata_file != self.offer.metadata_file:
            self._start_offer(offer)
        self.offer = offer

    def discard_plan(self) -> None:
        """Plan again at the next offer, because stored files are being deleted."""
        self._has_failed, self.shortage = True, None

    def handle_chunk(self, message: ChunkResponse) -> None:
        # The answer to a repeated request is no progress, but shows that the source is alive.
        now = self._response_time = self._state.now
        for chunk in self._chunks:
            if (chunk.file.name, chunk.index) != (message.file_name, message.chunk_index):
                continue
            self._adjust_window(chunk)
            if chunk.index + 1 < chunk.file.chunk_count and not chunk.is_repeated:
                self._set_timeout(_TIMEOUT_FACTOR * (now - chunk.request_time))
            chunk.data = message.data
            self._progress_time = now
            return

    def advance(self) -> None:
        """Store what has arrived in order, and keep the window of requests full."""
        state = self._state
        if self._has_failed:
            return
        requested = [chunk for chunk in self._chunks if chunk.data is None]
        if not requested:
            self._progress_time = self._response_time = state.now
        elif state.now - self._progress_time > self._timeout_seconds:
            self._progress_time = state.now
            self._set_timeout(2 * self._timeout_seconds)
            for chunk in requested:
                chunk.is_repeated = True
                self._request_chunk(chunk)
        free_count = min(
            self._window_chunk_count - len(requested),
            _MAX_UNWRITTEN_CHUNK_COUNT - len(self._chunks),
        )
        if len(self._chunks) >= _MAX_UNWRITTEN_CHUNK_COUNT:
            # The link is idle while the disk catches up, so the next responses show no queue.
            self._start_round()
        while self._missing_files and free_count > 0:
            chunk = _Chunk(self._missing_files[0], self._next_chunk_index, state.now)
            self._chunks.append(chunk)
            self._request_chunk(chunk)
            self._next_chunk_index, free_count = chunk.index + 1, free_count - 1
            if self._next_chunk_index == chunk.file.chunk_count:
                self._missing_files.popleft()
                self._next_chunk_index = 0
        if not self._is_writing:
            self._write_chunks()

    def _start_source(self) -> None:
        self._source_start_time = self._progress_time = self._response_time = self._state.now
        self._is_source_corrupt = False
        self._set_timeout(0)

    def _is_source_usable(self) -> bool:
        state = self._state
        max_silence_seconds = min(
            self._response_time - self._source_start_time,
            _MAX_SILENCE_FACTOR * state.options.transfer_retry_seconds,
        )
        return (
            not (self._has_failed or self._is_source_corrupt)
            and self.offer.epoch == state.hard_state.epoch
            and state.contact_by_slot[self.offer.slot].reset_time < self._response_time
            and state.now - self._response_time < max_silence_seconds
        )

    def _start_offer(self, offer: SnapshotOffer) -> None:
        self.offer = offer
        self.metadata: SnapshotMetadata | None = None
        self._missing_files = deque([offer.metadata_file])
        self._chunks: deque[_Chunk] = deque()
        self._next_chunk_index = self._checksum = 0
        self._has_failed = self._awaits_combination = False
        # By the bit length of a chunk's size, since a small chunk needs less time on the link.
        self._min_response_seconds: dict[int, float] = {}
        self._start_round()

    def _set_timeout(self, seconds: float) -> None:
        min_seconds = self._state.options.transfer_retry_seconds
        self._timeout_seconds = min(max(seconds, min_seconds), _MAX_TIMEOUT_FACTOR * min_seconds)

    def _start_round(self) -> None:
        self._round_start_time = self._state.now
        self._round_delay_seconds: list[float] = []

    def _adjust_window(self, chunk: _Chunk) -> None:
        state, samples = self._state, self._round_delay_seconds
        size_class = min(chunk.file.size - chunk.index * CHUNK_BYTES, CHUNK_BYTES).bit_length()
        seconds = state.now - chunk.request_time
        min_seconds = min(self._min_response_seconds.get(size_class, seconds), seconds)
        self._min_response_seconds[size_class] = min_seconds
        if chunk.request_time > self._round_start_time:
            samples.append(seconds - min_seconds)
        if len(samples) < _ROUND_CHUNK_COUNT:
            return
        limit_seconds = _MAX_QUEUEING_SHARE * state.options.heartbeat_seconds
        count = self._window_chunk_count
        count = count + 1 if min(samples) < limit_seconds else count // 2
        self._window_chunk_count = min(max(count, 1), _MAX_REQUESTED_CHUNK_COUNT)
        self._start_round()

    def _request_chunk(self, chunk: _Chunk) -> None:
        is_suspect = chunk.file == self._mismatched_file
        if is_suspect:
            self._mismatched_file = None
        request = ChunkRequest(*self._state.get_header(), chunk.file.name, chunk.index, is_suspect)
        self._state.outbox.append((self.offer.slot, request))

    def _write_chunks(self) -> None:
        if not self._chunks or self._chunks[0].data is None:
            return
        first, parts = self._chunks[0], list[bytes]()
        count = min(_MAX_CHUNKS_PER_WRITE, first.file.chunk_count - first.index)
        while len(parts) < count and self._chunks and self._chunks[0].data is not None:
            parts.append(self._chunks.popleft().data or b"")
        self._run_job(
            partial(self._store.write_downloaded_chunks, first.file, first.index, parts),
            partial(self._finish_write, first, len(parts), sum(map(len, parts))),
        )

    def _finish_write(self, first: _Chunk, count: int, size: int, chunk_checksums: bytes) -> None:
        file, self._checksum = first.file, zlib.crc32(chunk_checksums, self._checksum)
        self._unwritten_bytes -= size
        is_partial = first.index + count < file.chunk_count
        if self.metadata is not None and not self._awaits_combination:
            part = _PartialFile(file, first.index + count, self._checksum)
            self._partial_file = part if is_partial else None
        if is_partial:
            return
        checksum, self._checksum = self._checksum, 0
        if checksum != file.checksum:
            _logger.warning("a downloaded snapshot file fails its checksum", name=file.name)
            self._missing_files.append(file)
            self._unwritten_bytes += file.size
            self._mismatched_file = self._mismatched_file or file
            self._is_source_corrupt = True
        elif file == self.offer.metadata_file:
            plan = partial(
                self._store.plan_download, file, self._list_downloads(), self.offer.epoch
            )
            self._run_job(plan, self._start_files)
        else:
            self.complete_files.add(file)
            if self._awaits_combination and self.metadata is not None:
                plan = partial(self._store.plan_combination, self.metadata, self._list_downloads())
                self._run_job(plan, self._start_files)

    def _list_downloads(self) -> set[FileInfo]:
        return self.complete_files | ({self._partial_file.file} if self._partial_file else set())

    def _start_files(self, plan: DownloadPlan) -> None:
        self.metadata, self.complete_files, self._missing_files, self._awaits_combination = plan
        if (part := self._partial_file) and part.file in self.complete_files:
            self.complete_files.remove(part.file)
            if not self._awaits_combination:
                self._missing_files.appendleft(part.file)
                self._next_chunk_index, self._checksum = part.chunk_count, part.checksum
        else:
            self._partial_file = None
        self._unwritten_bytes = sum(file.size for file in self._missing_files)
        self._unwritten_bytes -= self._next_chunk_index * CHUNK_BYTES

    def _record_shortage(self) -> None:
        if self.metadata is not None and not self._awaits_combination:
            self.shortage = SpaceShortage(self._state.now, self.metadata, self._unwritten_bytes)

    def _run_job(self, job: Callable[[], ResultT], callback: Callable[[ResultT], None]) -> None:
        def finish_job(get_result: Callable[[], ResultT]) -> None:
            self._is_writing = False
            try:
                callback(get_result())
            except (OSError, StorageError) as error:
                _logger.warning("cannot store a snapshot chunk", reason=str(error))
                # The next plan deletes the partial file, which may have filled the disk.
                self._has_failed, self._partial_file = True, None
                if isinstance(error, OSError) and is_disk_full_error(error):
                    self._record_shortage()

        self._is_writing = True
        self._effects.append(FileJob(job, finish_job))
