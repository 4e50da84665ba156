"""Messages between the members of a group, and their MessagePack encoding."""

import enum
from typing import Annotated

import msgspec

from cerise.errors import InputError
from cerise.raft.core.health import Health

MAX_ENTRY_BYTES = 16 << 20
CHUNK_BYTES = 256 << 10
# No incarnation draws this incarnation ID, so a slot for which the log admits it counts toward
# nothing.
FENCED_INCARNATION_ID = 0
# No process has these slots. In place of an ID, their admissions have a count (`growth.py`).
MEMBER_COUNT_SLOT, OLD_MEMBER_COUNT_SLOT = 8, 9
FILE_NAME_PATTERN = r"\A[A-Za-z0-9_][A-Za-z0-9._-]{0,199}\Z"
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
FileName = Annotated[str, msgspec.Meta(pattern=FILE_NAME_PATTERN)]


class DiskState(enum.IntEnum):
    """How far a member's disk is trusted in an election that needs recovering voters."""

    # Wiped, corrupt or restored from a backup, with no recovery completed since.
    UNVERIFIED = 0
    # Has voted in the group's first election, or completed a recovery.
    ESTABLISHED = 1
    # Declared authoritative by a forced recovery, until the new epoch's first commit.
    FORCED = 2
    # Created by `cerise init`. That output can be copied again later, so this state counts only
    # in a unanimous election among empty logs.
    NEW = 3


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    """A log entry without its index."""

    term: Count
    time_ms: Count
    payload: bytes = b""
    # (slot, incarnation ID) pairs that this entry admits: one for a Rejoin or a fence, or a
    # winner's voters.
    incarnation_ids: tuple[tuple[Count, Count], ...] = ()
    # The incarnation IDs are those of a winner's voters, which need not wait for the entry's
    # commit.
    is_unanimous: bool = False


class FileInfo(msgspec.Struct, array_like=True, frozen=True):
    """A snapshot file."""

    name: FileName
    size: Count
    # The CRC-32 of the CRC-32s (4 bytes, little-endian) of each `CHUNK_BYTES` of the file.
    checksum: Count

    @property
    def chunk_count(self) -> int:
        return max(-(-self.size // CHUNK_BYTES), 1)


class LogPosition(msgspec.Struct, array_like=True, frozen=True):
    """What Raft must remember of the entries up to and including `log_index`."""

    log_index: Count = 0
    term: Count = 0
    time_ms: Count = 0
    incarnation_ids: tuple[tuple[Count, Count], ...] = ()


class SnapshotMetadata(msgspec.Struct, array_like=True, frozen=True):
    """A snapshot. The first file holds `Snapshot.data`; the others are the application's."""

    # The group epoch in which this member stored the snapshot, for when its log is unreadable.
    epoch: Count
    position: LogPosition
    files: Annotated[tuple[FileInfo, ...], msgspec.Meta(min_length=1)]


class BaseMessage(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The sender's epoch, term, slot and incarnation ID."""

    epoch: Count
    term: Count
    slot: Count
    incarnation_id: Count


class VoteRequest(BaseMessage, tag=1, frozen=True):
    """Asks for a vote in `term`, or for a pre-vote in `term + 1`."""

    is_pre_vote: bool
    is_recovering: bool
    last_index: Count
    last_term: Count
    # The receiver's incarnation ID as the pre-vote collected it, or 0.
    voter_incarnation_id: Count
    # The incarnations for whose disks an operator has attested, and the term at that time.
    attested_incarnation_ids: tuple[Count, ...] = ()
    attested_term: Count = 0
    # The time since the operator's command, so that forwarding does not extend its lifetime.
    attestation_age_ms: Count = 0


class VoteResponse(BaseMessage, tag=2, frozen=True):
    is_pre_vote: bool
    is_granted: bool
    candidate_incarnation_id: Count
    is_recovering: bool
    disk_state: DiskState
    wall_time_ms: Count
    # The voter's log clock, or 0 while that is unknown.
    clock_time_ms: Count = 0
    # The slot whose fence proves that the voter has every committed entry.
    fenced_slot: Count | None = None
    # Where the winner's first Append should start. It is a hint, which that Append verifies.
    last_index: Count = 0
    # Replaces `is_granted` while the voter's disk is stalled.
    is_granted_in_memory: bool = False
    # `LogClock.get_saved_time_ms`.
    saved_time_ms: Count = 0
    # In a group of five, the proof needs the fence of this slot too.
    second_fenced_slot: Count | None = None

    @property
    def fenced_slots(self) -> set[int]:
        return {slot for slot in (self.fenced_slot, self.second_fenced_slot) if slot is not None}


class Append(BaseMessage, tag=3, frozen=True):
    """Entries that follow `previous_index`. Without entries it is a heartbeat or a probe."""

    # Raised whenever the leader rewinds this follower, so that it can ignore older rejections.
    generation: Count
    previous_index: Count
    previous_term: Count
    commit_index: Count
    read_sequence: Count
    records: list[Record]
    # Every member has the entries up to here, so nobody needs to retain them past a snapshot.
    replicated_index: Count = 0
    clock_time_ms: Count = 0
    clock_step_count: Count = 0
    # A member is absent and has no committed fence, so a stopping follower should wait.
    is_fence_pending: bool = False
    # The leader has read the receiver's `is_stopping`.
    has_stop_notice: bool = True
    # `FailureDetector.get_extension_ms`.
    timeout_extension_ms: Count = 0
    # The leader may soon hand over, so the receiver should notice its own stalls as well.
    is_leader_stalling: bool = False


class AppendResponse(BaseMessage, tag=4, frozen=True):
    generation: Count
    # The last entry that is durable here and known to equal the leader's.
    match_index: Count
    read_sequence: Count
    is_recovering: bool
    wall_time_ms: Count
    # Set on a rejection: index and term of the last entry that might equal the leader's.
    conflict: tuple[Count, Count] | None
    # False if this member is stopping, or its disk is stalled or nearly full.
    is_eligible: bool = True
    is_stopping: bool = False
    # This member's machine would be no better than a slow leader's.
    is_slow: bool = False
    health: Health | None = None
    # `LogClock.get_saved_time_ms`.
    saved_time_ms: Count = 0


class TimeoutNow(BaseMessage, tag=5, frozen=True):
    """Leadership transfer: the receiver starts an election without a pre-vote."""


class IncarnationSuperseded(BaseMessage, tag=6, frozen=True):
    """The sender's log, whose last entry has `term`, does not admit the receiver's incarnation."""

    superseded_incarnation_id: Count


class SnapshotOffer(BaseMessage, tag=7, frozen=True):
    """The entries that the receiver needs are compacted. It should download this snapshot."""

    position: LogPosition
    # The encoded SnapshotMetadata, which is downloaded like the files that it names.
    metadata_file: FileInfo


class ChunkRequest(BaseMessage, tag=8, frozen=True):
    """With `file_name="raft-manifest"`, asks for a SnapshotOffer from log index `chunk_index`."""

    file_name: FileName
    chunk_index: Count
    # The file has failed its checksum after a download, so its owner should verify it.
    is_suspect: bool = False


class ChunkResponse(BaseMessage, tag=9, frozen=True):
    """With `file_name="raft-manifest"`, `data` is the SnapshotOffer of a former leader."""

    file_name: FileName
    chunk_index: Count
    data: bytes


Message = (
    VoteRequest
    | VoteResponse
    | Append
    | AppendResponse
    | TimeoutNow
    | IncarnationSuperseded
    | SnapshotOffer
    | ChunkRequest
    | ChunkResponse
)

encode_message = msgspec.msgpack.Encoder().encode
_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def decode_message(data: bytes) -> Message:
    """Decode and validate one message, or raise InputError."""
    try:
        return _decoder.decode(data)
    except DECODE_ERRORS as error:
        raise InputError(f"invalid Raft message: {error}") from None
