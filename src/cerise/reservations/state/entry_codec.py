"""Converts between the payload of a log entry and a `Batch`, for every readable version."""

import struct
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from cerise.config.version_rules import has_fixed_entry_header
from cerise.errors import CeriseError
from cerise.native.buffers import copy_to_array
from cerise.protocol.codes import NO_REGION
from cerise.protocol.control import LineChange
from cerise.raft.core.messages import MAX_ENTRY_BYTES
from cerise.raft.storage.force_recovery import CommitRecord
from cerise.reservations.entry import writer
from cerise.reservations.entry.layout import (
    CHUNK_DTYPE,
    ENTRY_HEADER_DTYPE,
    ENTRY_HEADER_SIZE,
    ENTRY_MARKER,
    PREFIX_SIZES,
    SECTION_HEADER_SIZE,
    SectionKind,
    align_offset,
    get_entry_header,
)
from cerise.reservations.entry.reader import unpack_entry
from cerise.reservations.legacy import entries as legacy
from cerise.reservations.state.batch import (
    FORMAT_VERSION,
    READ_TIMESTAMP_SIZE,
    Batch,
    Chunk,
    Configuration,
    LeaderCommand,
    Resumption,
    encode_message,
)
from cerise.reservations.state.checkpoints import ENCODED_KINDS
from cerise.reservations.state.refused_limits import Refusal
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes

_MIN_READABLE_FORMAT = 2
_MAX_UNPACKED_SIZE = 2 * MAX_ENTRY_BYTES
_NO_PEER = bytes([NO_REGION])
# SECTION_HEADER_DTYPE, EPOCHS_DTYPE and CHUNK_DTYPE.
_SECTION_HEADER = struct.Struct("<BBBxI")
_EPOCHS = struct.Struct("<qq")
_CHUNK = struct.Struct("<6qQ")


class _RareContent(msgspec.Struct, frozen=True, array_like=True):
    """Fields of `Batch`. The commands follow those of the COMMANDS sections."""

    configuration: Configuration | None = None
    commands: list[LeaderCommand] = []
    changes: list[LineChange] = []
    invalid_changes: list[LineChange] = []
    # Encoded only if there are any, so that an entry of cluster version 6 keeps its bytes.
    old_refusals: list[Refusal] = []


class _VersionPrefix(msgspec.Struct, array_like=True):
    format_version: int


_NO_RARE_CONTENT = _RareContent()
_decode_rare_content = msgspec.msgpack.Decoder(_RareContent).decode


def _check_version(version: int, description: str) -> None:
    if not _MIN_READABLE_FORMAT <= version <= FORMAT_VERSION:
        # Not a StorageError, which would have the data replaced as corrupt.
        raise CeriseError(
            f"{description} has format_version={version}, and this release reads "
            f"{_MIN_READABLE_FORMAT} to {FORMAT_VERSION}; upgrade cerise"
        )


def check_format_version(data: bytes | memoryview, description: str) -> None:
    """Refuse an encoded array whose first element is not a version that this release reads."""
    _check_version(msgspec.msgpack.decode(data, type=_VersionPrefix).format_version, description)


def _has_fixed_header(payload: bytes | memoryview) -> bool:
    return len(payload) >= 2 and payload[0] == ENTRY_MARKER


def create_chunk_record(chunk: Chunk) -> Record:
    """Return the CHUNK_DTYPE record of `chunk`."""
    sequences = chunk.received_sequence, chunk.trimmed_sequence, chunk.first_sequence
    fields = (*chunk.epochs, *sequences, chunk.applied_sequence, chunk.running_hash)
    return np.array([fields], CHUNK_DTYPE)[0]


def _write_sections(entry: Bytes, batch: Batch, commands: Sequence[LeaderCommand]) -> None:
    for direction, hint in batch.hints.items():
        writer.add_hint(entry, direction, copy_to_array(hint))
    if batch.stored_rows:
        read_timestamp = int.from_bytes(batch.stored_rows[:READ_TIMESTAMP_SIZE], "little")
        rows = copy_to_array(batch.stored_rows[READ_TIMESTAMP_SIZE:])
        writer.add_stored_rows(entry, read_timestamp, rows)
    for resumption in batch.resumptions:
        sequences = np.array(resumption.sequences, np.int64)
        writer.add_resumption(entry, resumption.peer, *resumption.epochs, sequences)
    for peer, deferred_sequences in batch.deferred_sequences.items():
        writer.add_deferrals(entry, peer, np.array(deferred_sequences, np.int64))
    for chunk in batch.chunks:
        messages = copy_to_array(chunk.messages)
        writer.add_chunk(entry, chunk.sender, create_chunk_record(chunk), messages)
    for command in commands:
        writer.add_commands(entry, int(command.kind), command.region, copy_to_array(command.keys))
    if batch.requests:
        writer.add_requests(entry, copy_to_array(batch.requests))


def _compute_buffer_size(batch: Batch) -> int:
    """Return a size in which every section of `batch` can be packed."""
    sizes = [len(batch.requests), len(batch.stored_rows), *map(len, batch.hints.values())]
    sizes += [len(chunk.messages) for chunk in batch.chunks]
    sizes += [len(command.keys) for command in batch.commands]
    sizes += [8 * len(resumption.sequences) for resumption in batch.resumptions]
    sizes += [8 * len(sequences) for sequences in batch.deferred_sequences.values()]
    return ENTRY_HEADER_SIZE + 9 * sum(sizes) // 8 + 2 * writer.MAX_SECTION_OVERHEAD * len(sizes)


def encode_batch(batch: Batch) -> bytes:
    entry = np.empty(_compute_buffer_size(batch), np.uint8)
    writer.start_entry(
        entry, batch.format_version, batch.epoch, batch.unreachable_mask, batch.commit_index
    )
    header = entry[:ENTRY_HEADER_SIZE].view(ENTRY_HEADER_DTYPE)
    header["starts_term"], header["is_rolled_back"] = batch.starts_term, batch.is_rolled_back
    header["responsive_peers"][0, : len(batch.responsive_peers)] = list(batch.responsive_peers)
    # Commands keep their order, so either all of them are rare content or none is.
    is_rare = any(
        x.epochs is not None or x.page_key is not None or x.kind in ENCODED_KINDS
        for x in batch.commands
    )
    _write_sections(entry, batch, () if is_rare else batch.commands)
    return finish_entry(
        entry,
        configuration=batch.configuration,
        commands=batch.commands if is_rare else (),
        changes=batch.changes,
        invalid_changes=batch.invalid_changes,
        old_refusals=batch.old_refusals,
    )


def finish_entry(
    entry: Bytes,
    *,
    configuration: Configuration | None = None,
    commands: Sequence[LeaderCommand] = (),
    changes: Sequence[LineChange] = (),
    invalid_changes: Sequence[LineChange] = (),
    old_refusals: Sequence[Refusal] = (),
) -> bytes:
    """Return the payload of what `entry/writer.py` has written to `entry`, and of the rest."""
    content = _RareContent(
        configuration, list(commands), list(changes), list(invalid_changes), list(old_refusals)
    )
    entry = entry[: writer.get_entry_size(entry)]
    if content != _NO_RARE_CONTENT:
        fields = msgspec.structs.astuple(content)
        data = copy_to_array(encode_message(fields if old_refusals else fields[:-1]))
        entry = np.append(entry, np.empty(len(data) + writer.MAX_SECTION_OVERHEAD, np.uint8))
        writer.add_rare_content(entry, data)
    return entry[: writer.get_entry_size(entry)].tobytes()


def _unpack_entry(entry: Bytes) -> Bytes:
    size = get_entry_header(entry)["unpacked_size"] if len(entry) >= ENTRY_HEADER_SIZE else 0
    unpacked = np.empty(min(size, _MAX_UNPACKED_SIZE), np.uint8)
    if unpack_entry(entry, unpacked) < 0:
        raise msgspec.DecodeError(f"a log entry of {len(entry)} bytes is malformed")
    return unpacked


def _iterate_sections(entry: memoryview) -> Iterator[tuple[int, int, int, memoryview, memoryview]]:
    """Yield the kind, subject, command, prefix and data of each section of an unpacked entry."""
    offset = ENTRY_HEADER_SIZE
    while offset < len(entry):
        kind, subject, command, size = _SECTION_HEADER.unpack_from(entry, offset)
        prefix_offset = offset + SECTION_HEADER_SIZE
        start = prefix_offset + PREFIX_SIZES[kind]
        yield kind, subject, command, entry[prefix_offset:start], entry[start : start + size]
        offset = align_offset(start + size)


def _decode_chunk(sender: int, prefix: memoryview, messages: memoryview) -> Chunk:
    sender_epoch, receiver_epoch, *sequences, applied_sequence, running_hash = _CHUNK.unpack(prefix)
    received, trimmed, first = sequences
    epochs = sender_epoch, receiver_epoch
    return Chunk(sender, epochs, received, trimmed, first, running_hash, messages, applied_sequence)


def _decode_entry(entry: Bytes) -> Batch:
    unpacked, content = _unpack_entry(entry), _NO_RARE_CONTENT
    chunks, commands, requests, resumptions = [], [], [], []
    hints, deferred_sequences, rows, read_timestamps = {}, {}, [], []
    for kind, subject, command, prefix, data in _iterate_sections(unpacked.data):
        if kind == SectionKind.CHUNK:
            chunks.append(_decode_chunk(subject, prefix, data))
        elif kind == SectionKind.REQUESTS:
            requests.append(data)
        elif kind == SectionKind.HINT:
            hints[subject] = bytes(data)
        elif kind == SectionKind.STORED_ROWS:
            rows.append(data)
            read_timestamps.append(int.from_bytes(prefix, "little"))
        elif kind == SectionKind.RESUMPTION:
            resumptions.append(Resumption(subject, _EPOCHS.unpack(prefix), data.cast("q").tolist()))
        elif kind == SectionKind.DEFERRALS:
            deferred_sequences[subject] = data.cast("q").tolist()
        elif kind == SectionKind.COMMANDS:
            commands.append(LeaderCommand(command, subject, data))
        else:
            content = _decode_rare_content(data)
    stored_rows = b""
    if rows:
        # A row that cannot have changed since an earlier time cannot have since its own.
        stored_rows = b"".join(
            [min(read_timestamps).to_bytes(READ_TIMESTAMP_SIZE, "little"), *rows]
        )
    _, version, starts_term, is_rolled_back, _, epoch, unreachable_mask, commit_index, peers = (
        get_entry_header(unpacked).item()[:9]
    )
    return Batch(
        version,
        epoch,
        content.configuration,
        unreachable_mask,
        chunks,
        commands + content.commands,
        content.changes,
        requests[0] if len(requests) == 1 else memoryview(b"".join(requests)),
        hints,
        memoryview(stored_rows),
        deferred_sequences,
        resumptions,
        bool(starts_term),
        content.invalid_changes,
        commit_index,
        bool(is_rolled_back),
        peers.tobytes().rstrip(_NO_PEER),
        content.old_refusals,
    )


def decode_batch(payload: bytes | memoryview) -> Batch:
    """Raise DecodeError if `payload` is malformed, and CeriseError if its version is unknown."""
    if _has_fixed_header(payload):
        _check_version(payload[1], "a log entry")
        return _decode_entry(copy_to_array(payload))
    try:
        batch = legacy.decode_entry(payload)
    except msgspec.ValidationError:
        check_format_version(payload, "a log entry")
        raise
    _check_version(batch.format_version, "a log entry")
    return batch


def decode_commit_record(payload: bytes) -> CommitRecord | None:
    """Return what a forced recovery needs of the entry `payload`, if it has a commit index."""
    batch = decode_batch(payload)
    if batch.commit_index == 0:
        return None
    # The dropped entries may include the first one with the epoch or the configuration.
    header = batch.format_version, batch.epoch, batch.configuration, batch.unreachable_mask
    empty_batch = Batch(*header, [], [], [], memoryview(b""), commit_index=batch.commit_index)
    is_legacy = not has_fixed_entry_header(batch.format_version)
    encode = legacy.encode_empty_entry if is_legacy else encode_batch
    return CommitRecord(batch.commit_index, encode(empty_batch))
