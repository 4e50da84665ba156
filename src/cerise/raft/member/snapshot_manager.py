"""Saves, offers, serves and installs one member's snapshots, and compacts its log."""

from collections.abc import Callable, Iterable
from functools import partial

import structlog
from msgspec.structs import replace

from cerise.raft.core.core import RaftCore
from cerise.raft.core.messages import (
    CHUNK_BYTES,
    ChunkRequest,
    ChunkResponse,
    FileInfo,
    LogPosition,
    SnapshotMetadata,
    SnapshotOffer,
    decode_message,
    encode_message,
)
from cerise.raft.host import ResultT, is_disk_full_error
from cerise.raft.interface import Snapshot
from cerise.raft.kernels.commitment import raise_commit_index
from cerise.raft.member.download import Download, SpaceShortage
from cerise.raft.member.effects import FileJob, LogCompaction, StorageEffect
from cerise.raft.storage.snapshots import (
    METADATA_NAME,
    RESERVED_PREFIX,
    SnapshotStore,
    StoredSnapshot,
    prepare_snapshot,
)

SNAPSHOT_MESSAGE_TYPES = (SnapshotOffer, ChunkRequest, ChunkResponse)
# A peer that has been silent for this many retry intervals holds back neither saves nor compaction.
_ACTIVE_RETRY_COUNT = 8
# A slow transfer must not let the leader's log grow without bound.
_MAX_SAVE_DELAY_SECONDS = 120.0
# For a follower that is catching up, the leader retains this many times the usual limit.
_CATCH_UP_FACTOR = 16
# Longer than the longest election timeout in a region.
_ABSTENTION_SECONDS = 4.0
# No snapshot has this file, so a follower answers a request for it only with its offer. The chunk
# index is 1 if the sender's snapshot is incomplete, and otherwise 0.
_PROBE_NAME = f"{RESERVED_PREFIX}probe"

_logger = structlog.get_logger(__name__)


class SnapshotManager:
    """Adds all file access, and each installed snapshot, to `effects`."""

    def __init__(
        self,
        core: RaftCore,
        store: SnapshotStore,
        metadata: SnapshotMetadata | None,
        effects: list[StorageEffect],
    ) -> None:
        self._core = core
        self._state = core.state
        self._store = store
        self._effects = effects
        # False only if `advance` would do nothing.
        self.has_work = False
        self._stored: StoredSnapshot | None = None
        # The file names of snapshots that were replaced before they were saved, or failed.
        self._unsaved_name_lists: list[Iterable[str]] = []
        # While a file of the stored snapshot awaits its repair: a commit index, and since when.
        self._corruption: tuple[int, float] | None = None
        # Until then, this member does not campaign, because it could not send its snapshot.
        self.abstention_end_time = float("-inf")
        self._pending: Snapshot | None = None
        self._pending_time = 0.0
        self._is_saving = False
        self.is_installing = False
        # The stored snapshot lacks a file. The member replicates and votes, but applies nothing.
        self.is_incomplete = False
        self.installed_count = 0
        self._download: Download | None = None
        # When each member has last offered its snapshot, which shows that it lacks no file.
        self._offer_time_by_slot: dict[int, float] = {}
        # The stored snapshot's files that were deleted to make room for a download.
        self._deleted_files: set[FileInfo] = set()
        self._offer_time = 0.0
        self._transfer_time = self._probe_time = float("-inf")
        self.snapshot_index = 0
        if metadata is not None:
            self._adopt_snapshot(prepare_snapshot(metadata))

    def require_replacement(self, retained_names: Iterable[str]) -> None:
        """Download a later snapshot although the log has its entries. Then delete those files."""
        self.is_incomplete = self.has_work = True
        self._unsaved_name_lists.append(retained_names)

    @property
    def can_replace(self) -> bool:
        return self.is_incomplete and not (self.is_installing or self._deleted_files)

    def install_repaired_snapshot(self, snapshot: Snapshot) -> None:
        self.cancel_download()
        save = self._prepare_save(snapshot)
        self._start_install(lambda: (save(), snapshot), snapshot.file_names)

    def request_save(self, snapshot: Snapshot) -> None:
        if self._pending is None:
            self._pending_time = self._state.now
        elif self._pending.log_index > snapshot.log_index:
            return
        self._unsaved_name_lists.append(snapshot.file_names)
        self._pending, self.has_work = snapshot, True

    def handle_message(self, message: SnapshotOffer | ChunkRequest | ChunkResponse) -> None:
        if isinstance(message, ChunkRequest) and message.file_name == METADATA_NAME:
            if self._core.leader is not None and self.snapshot_index >= message.chunk_index:
                self._send_offer(message.slot)
            elif self._pending is not None and self._pending.log_index >= message.chunk_index:
                # The download that delays this save may in turn await the sender's repair.
                self._pending_time = float("-inf")
        elif isinstance(message, ChunkRequest):
            self._serve_chunk(message)
            if self._core.leader is None and not self._precedes_sender(message):
                # A save may have replaced the snapshot that this member offered as the leader.
                self._send_offer(message.slot)
        elif isinstance(message, ChunkResponse):
            if message.file_name == METADATA_NAME:
                self._offer_time_by_slot[message.slot] = self._state.now
            if self._download is None or message.slot != self._download.offer.slot:
                return
            if message.file_name != METADATA_NAME:
                self._download.handle_chunk(message)
            elif isinstance(offer := decode_message(message.data), SnapshotOffer):
                self.handle_message(replace(offer, slot=message.slot))
        elif not (self._is_saving or self.is_installing) and self._needs_snapshot(message.position):
            self._offer_time_by_slot[message.slot] = self._state.now
            if self._download is None:
                self._download = Download(self._state, self._store, self._effects, message)
                self.has_work = True
            self._download.accept_offer(message)

    def advance(self) -> None:
        if self._download is not None:
            self._advance_download(self._download)
        elif self._pending is not None and not (self._is_saving or self.is_installing):
            self._start_save(self._pending)
        if self.is_incomplete:
            self._request_offer()
        self.has_work = (
            self._download is not None or self._pending is not None or self.is_incomplete
        )

    def offer_snapshot(self) -> None:
        """On the leader: offer the stored snapshot to each follower whose entries are compacted."""
        leader, state = self._core.leader, self._state
        if leader is None:
            return
        if state.now - self._offer_time >= state.options.transfer_retry_seconds:
            for progress in leader.progress_by_slot.values():
                if progress.needs_snapshot and self._is_recent(progress.contact_time):
                    self._offer_time = state.now
                    self._send_offer(progress.slot)

    def _send_offer(self, slot: int) -> None:
        state, stored = self._state, self._stored
        if stored is not None and not self.is_incomplete:
            self._transfer_time = state.now
            offer = SnapshotOffer(
                *state.get_header(), stored.metadata.position, stored.metadata_file
            )
            if self._core.leader is not None:
                state.outbox.append((slot, offer))
            else:
                # The receiver of a plain offer would follow this member.
                data = encode_message(offer)
                state.outbox.append(
                    (slot, ChunkResponse(*state.get_header(), METADATA_NAME, 0, data))
                )

    def _request_offer(self) -> None:
        state, follower = self._state, self._core.follower
        if follower and state.now - self._offer_time >= state.options.transfer_retry_seconds:
            self._offer_time = state.now
            request = ChunkRequest(*state.get_header(), METADATA_NAME, self._get_state_index() + 1)
            state.outbox.append((follower.leader_slot, request))

    def _is_recent(self, time_seconds: float) -> bool:
        limit_seconds = _ACTIVE_RETRY_COUNT * self._state.options.transfer_retry_seconds
        return self._state.now - time_seconds < limit_seconds

    def _get_state_index(self) -> int:
        return max(self.snapshot_index, self._state.applied_index)

    def _needs_snapshot(self, position: LogPosition) -> bool:
        if self.is_incomplete:
            return position.log_index > self._get_state_index()
        return (
            position.log_index > self._state.commit_index
            and self._state.log.get_term(position.log_index) != position.term
        )

    def _start_save(self, snapshot: Snapshot) -> None:
        state = self._state
        if snapshot.log_index <= self.snapshot_index:
            self._pending = None
            return
        # A save deletes files that a follower may be downloading.
        if (
            self._is_recent(self._transfer_time)
            and self._corruption is None
            and state.now - self._pending_time < _MAX_SAVE_DELAY_SECONDS
        ):
            return
        self._pending = None
        self._is_saving = True
        self._effects.append(FileJob(self._prepare_save(snapshot), self._finish_save))

    def _prepare_save(self, snapshot: Snapshot) -> Callable[[], StoredSnapshot]:
        state = self._state
        position = state.log.get_position(snapshot.log_index)
        previous = self._stored.metadata if self._stored else None
        return partial(
            self._store.save_snapshot, state.hard_state.epoch, position, snapshot, previous
        )

    def _finish_save(self, get_stored: Callable[[], StoredSnapshot]) -> None:
        self._is_saving = False
        if (stored := _get_unless_disk_full(get_stored)) is not None:
            self._adopt_snapshot(stored)
            self._compact_log()

    def _compact_log(self) -> None:
        state = self._state
        log = state.log
        max_bytes, padding_bytes = (
            state.options.max_retained_bytes,
            state.options.entry_padding_bytes,
        )
        log_index = max(
            min(state.replicated_index, self.snapshot_index),
            log.find_index_before(self.snapshot_index, max_bytes, padding_bytes),
        )
        if self._core.leader is not None:
            min_index = log.find_index_before(
                self.snapshot_index, _CATCH_UP_FACTOR * max_bytes, padding_bytes
            )
            for progress in self._core.leader.progress_by_slot.values():
                if self._is_recent(progress.match_time) and not progress.needs_snapshot:
                    log_index = min(log_index, max(progress.match_index, min_index))
        log.compact(log_index)
        self._effects.append(LogCompaction(log.base.log_index))

    def _adopt_snapshot(self, stored: StoredSnapshot) -> None:
        name_lists, previous = self._unsaved_name_lists, self._stored
        if previous is not None:
            name_lists.append(previous.file_by_name)
        self._stored, self._corruption = stored, None
        self.snapshot_index = stored.metadata.position.log_index
        pending_names = self._pending.file_names if self._pending else ()
        self._unsaved_name_lists = [pending_names]
        if name_lists:
            delete_files = self._store.delete_obsolete_files
            self._run_cleanup(partial(delete_files, name_lists, stored.file_by_name, pending_names))

    def _run_cleanup(self, function: Callable[[], None]) -> None:
        self._effects.append(FileJob(function, lambda get_result: get_result()))

    def _serve_chunk(self, request: ChunkRequest) -> None:
        stored = self._stored
        if stored is None or self.is_installing or self.is_incomplete:
            return
        file = stored.file_by_name.get(request.file_name)
        if file is None or request.chunk_index >= file.chunk_count:
            return
        self._transfer_time = self._state.now

        def read_chunk() -> bytes | None:
            if file is not stored.metadata_file:
                return self._store.serve_chunk(file, request.chunk_index, request.is_suspect)
            offset = request.chunk_index * CHUNK_BYTES
            return stored.encoded_metadata[offset : offset + CHUNK_BYTES]

        def send_chunk(get_chunk: Callable[[], bytes | None]) -> None:
            if self._stored is not stored or self.is_installing:
                return
            if (chunk := get_chunk()) is None:
                self._handle_corruption()
            else:
                header = self._state.get_header()
                response = ChunkResponse(*header, file.name, request.chunk_index, chunk)
                self._state.outbox.append((request.slot, response))

        self._effects.append(FileJob(read_chunk, send_chunk))

    def _handle_corruption(self) -> None:
        """A repair needs commits. If those need the downloading member, another must lead."""
        state = self._state
        if self._corruption is None or self._corruption[0] != state.commit_index:
            self._corruption = (state.commit_index, state.now)
        elif not self._is_recent(self._corruption[1]) and self._core.leader is not None:
            # Otherwise it can win every election before a restarted member. It may be the only one
            # with a current log, so it campaigns again if no other member has won by then.
            self.abstention_end_time = state.now + _ABSTENTION_SECONDS
            self._corruption = (state.commit_index, self.abstention_end_time)
            self._core.leader.resign()

    def _advance_download(self, download: Download) -> None:
        if not self._needs_snapshot(download.offer.position):
            self.cancel_download()
            return
        # Without `can_request_offer`, a crash before the installation would cost the log too.
        shortage = download.shortage
        if self._store.can_request_offer and shortage and self._is_recent(shortage.time):
            self._make_room(download, shortage)
        download.advance()
        if download.is_complete and download.metadata is not None:
            self._download = None
            metadata = replace(download.metadata, epoch=download.offer.epoch)
            install = partial(self._store.install_download, metadata, download.complete_files)
            self._start_install(install, [file.name for file in metadata.files])
            self._run_cleanup(self._store.delete_downloads)

    def _precedes_sender(self, request: ChunkRequest) -> bool:
        """Of two members with whole snapshots that lack space, the lower slot deletes first."""
        return (
            (request.file_name, request.chunk_index) == (_PROBE_NAME, 0)
            and self._is_recent(self._probe_time)
            and self._state.slot < request.slot
        )

    def _make_room(self, download: Download, shortage: SpaceShortage) -> None:
        """Delete the stored or quarantined snapshot's files, if a majority has whole snapshots.

        A member that has just offered its own keeps it, since another may rely on that offer.
        """
        state, stored = self._state, self._stored
        files = set(stored.metadata.files[1:] if stored else ()) - set(shortage.metadata.files)
        files -= self._deleted_files
        if stored is not None and sum(x.size for x in files) < max(shortage.unwritten_bytes, 1):
            return
        retry_seconds = state.options.transfer_retry_seconds
        if state.now - self._probe_time >= retry_seconds:
            self._probe_time = state.now
            request = ChunkRequest(*state.get_header(), _PROBE_NAME, int(self.is_incomplete))
            slots = set(range(state.member_count)) - {state.slot}
            state.outbox += [(slot, request) for slot in sorted(slots)]
        times = self._offer_time_by_slot.values()
        offer_count = sum(state.now - each < 2 * retry_seconds for each in times)
        if offer_count > state.member_count // 2 and not self._is_recent(self._transfer_time):
            download.discard_plan()
            if stored is None:
                self._run_cleanup(self._store.files.delete_quarantined_files)
                return
            _logger.warning("disk full; deleting the stored snapshot to download the leader's")
            self.is_incomplete = True
            self._deleted_files |= files
            self._run_cleanup(partial(self._store.delete_files, sorted(x.name for x in files)))

    def cancel_download(self) -> None:
        self._download = None
        self._run_cleanup(self._store.delete_downloads)

    def _start_install(
        self, install: Callable[[], tuple[StoredSnapshot, Snapshot]], file_names: Iterable[str]
    ) -> None:
        self.is_installing = True
        self._effects.append(FileJob(install, partial(self._finish_install, file_names)))

    def _finish_install(
        self, file_names: Iterable[str], get_result: Callable[[], tuple[StoredSnapshot, Snapshot]]
    ) -> None:
        self.is_installing = False
        if (result := _get_unless_disk_full(get_result)) is None:
            self._unsaved_name_lists.append(file_names)
            return
        stored, snapshot = result
        self.installed_count += 1
        self.is_incomplete = False
        self._deleted_files.clear()
        self._pending = None
        self._state.log.attach_snapshot(stored.metadata.position)
        raise_commit_index(self._state, snapshot.log_index)
        if self._core.follower is not None:
            self._core.follower.handle_snapshot()
        self._effects.append(snapshot)
        self._adopt_snapshot(stored)
        self._effects.append(LogCompaction(snapshot.log_index))
        _logger.info("snapshot installed", log_index=snapshot.log_index)


def _get_unless_disk_full(get_result: Callable[[], ResultT]) -> ResultT | None:
    try:
        return get_result()
    except OSError as error:
        if not is_disk_full_error(error):
            raise
        _logger.warning("disk full; the previous snapshot stays in use", reason=str(error))
        return None
