"""The receiving side of a snapshot transfer: requests chunks and stores them in order."""

from collections import deque
from collections.abc import Callable
from functools import partial

import structlog

from cerise.raft.host import Host
from cerise.raft.messages import CHUNK_BYTES, ChunkRequest, ChunkResponse, FileInfo, Manifest
from cerise.raft.snapshots import SnapshotStore, is_chunk_valid
from cerise.raft.state import MemberState

_logger = structlog.get_logger(__name__)


class Download:
    """Fetches the files of an offered snapshot that are not already stored here."""

    def __init__(
        self, state: MemberState, host: Host, store: SnapshotStore, wake: Callable[[], None]
    ) -> None:
        self._state = state
        self._host = host
        self._store = store
        self._wake = wake
        self.manifest: Manifest | None = None
        # Complete downloads survive a newer offer, which usually names most of them again.
        self._complete_files: dict[str, FileInfo] = {}
        self._missing_files: deque[FileInfo] = deque()
        self._next_chunk_index = 0
        self._requested: deque[tuple[FileInfo, int]] = deque()
        self._received: dict[tuple[str, int], bytes] = {}
        self._unwritten_count = 0
        self._has_failed = False
        self._progress_time = state.now

    @property
    def is_complete(self) -> bool:
        return not (
            self._missing_files or self._requested or self._unwritten_count or self._has_failed
        )

    def list_downloaded_names(self, manifest: Manifest) -> list[str]:
        return [f.name for f in manifest.files if self._complete_files.get(f.name) == f]

    def accept_offer(self, manifest: Manifest, stored: Manifest | None) -> None:
        """Start or continue with `manifest`. Files that equal those of `stored` are reused."""
        if self._has_failed:
            if self._unwritten_count:
                return
            self._has_failed = False
            self._complete_files.clear()
        elif manifest == self.manifest:
            return
        self.manifest = manifest
        present_files = {*self._complete_files.values(), *(stored.files if stored else ())}
        self._missing_files = deque(file for file in manifest.files if file not in present_files)
        self._next_chunk_index = 0
        self._requested.clear()
        self._received.clear()

    def handle_chunk(self, message: ChunkResponse) -> None:
        for file, chunk_index in self._requested:
            if (file.name, chunk_index) == (message.file_name, message.chunk_index):
                if is_chunk_valid(file, chunk_index, message.data):
                    self._received[file.name, chunk_index] = message.data
                    self._progress_time = self._state.now
                return

    def advance(self, leader_slot: int) -> None:
        """Store what has arrived in order, and keep the window of requests full."""
        state = self._state
        if self._has_failed:
            return
        while self._requested:
            file, chunk_index = self._requested[0]
            chunk = self._received.pop((file.name, chunk_index), None) if file.size else b""
            if chunk is None:
                break
            self._requested.popleft()
            self._write_chunk(file, chunk_index, chunk)
        if state.now - self._progress_time > state.options.transfer_retry_seconds:
            self._progress_time = state.now
            for file, chunk_index in self._requested:
                if (file.name, chunk_index) not in self._received:
                    self._request_chunk(leader_slot, file, chunk_index)
        while self._missing_files and (
            (len(self._requested) + self._unwritten_count) * CHUNK_BYTES
            < state.options.catch_up_window_bytes
        ):
            file = self._missing_files[0]
            self._requested.append((file, self._next_chunk_index))
            self._request_chunk(leader_slot, file, self._next_chunk_index)
            self._next_chunk_index += 1
            if self._next_chunk_index >= file.chunk_count:
                self._missing_files.popleft()
                self._next_chunk_index = 0

    def _request_chunk(self, leader_slot: int, file: FileInfo, chunk_index: int) -> None:
        if file.size:
            request = ChunkRequest(*self._state.get_header(), file.name, chunk_index)
            self._state.outbox.append((leader_slot, request))
        else:
            self._wake()

    def _write_chunk(self, file: FileInfo, chunk_index: int, chunk: bytes) -> None:
        self._unwritten_count += 1
        # Background work runs in order, and a failure discards every file of this download.
        if chunk_index + 1 >= file.chunk_count:
            self._complete_files[file.name] = file
        else:
            self._complete_files.pop(file.name, None)
        self._host.run_in_background(
            partial(self._store.write_downloaded_chunk, file, chunk_index, chunk),
            self._finish_write,
        )

    def _finish_write(self, get_result: Callable[[], None]) -> None:
        self._unwritten_count -= 1
        try:
            get_result()
        except OSError as error:
            _logger.warning("cannot store a snapshot chunk", reason=str(error))
            self._has_failed = True
        self._wake()
