"""Writes the entries and stream frames of cluster versions up to 5, which nodes only read."""

from msgspec.structs import astuple, replace

from cerise.config.version_rules import has_fixed_entry_header
from cerise.raft.core.clock import ClockReading
from cerise.reservations.legacy.entries import _convert_records
from cerise.reservations.legacy.stream_frames import (
    _CLOCK_FRAME,
    _HEADER,
    ReceiverState,
    StreamFrame,
    StreamProgress,
)
from cerise.reservations.peers.frame import CLOCK_FRAME_SIZE, HEADER_SIZE, split_hints
from cerise.reservations.state import entry_codec
from cerise.reservations.state.batch import Chunk, Configuration, encode_message
from cerise.reservations.state.packing import pack_records

# Below the epochs of any stream and of an empty inbox, so that a clock frame changes neither.
_NO_EPOCHS = (-2, -2)
_VERSION_5_CONFIGURATION_FIELD_COUNT = Configuration.__struct_fields__.index("epochs")


def encode_batch(batch):
    """Return the entry in the format of `batch.format_version`."""
    if has_fixed_entry_header(batch.format_version):
        return entry_codec.encode_batch(batch)
    if batch.deferred_sequences:
        batch = replace(batch, chunks=_join_chunks(batch.chunks))
    if batch.configuration is not None:
        fields = astuple(batch.configuration)[:_VERSION_5_CONFIGURATION_FIELD_COUNT]
        batch = replace(batch, configuration=Configuration(*fields))
    # These versions have no `old_refusals`.
    return encode_message(astuple(_convert_records(batch, pack_records))[:-1])


def _join_chunks(chunks: list[Chunk]) -> list[Chunk]:
    """Join a sender's consecutive chunks, since release 0.4.0 defers messages of only one."""
    joined: list[Chunk] = []
    for chunk in chunks:
        last = joined[-1] if joined else chunk
        is_same_stream = (last.sender, last.epochs) == (chunk.sender, chunk.epochs)
        if joined and is_same_stream and last.end_sequence == chunk.first_sequence:
            joined[-1] = replace(
                chunk,
                first_sequence=last.first_sequence,
                running_hash=(chunk if chunk.messages else last).running_hash,
                messages=memoryview(b"".join([last.messages, chunk.messages])),
            )
        else:
            joined.append(chunk)
    return joined


def convert_to_version_5(payload: bytes, term: int) -> bytes:
    """Reverse `convert_from_version_5`, for a frame of the leader of `term`."""
    if len(payload) == 0:
        return payload
    if len(payload) == CLOCK_FRAME_SIZE:
        _, _, sender, time_ms, unconfirmed_time_ms = _CLOCK_FRAME.unpack(payload)
        chunk = Chunk(sender, _NO_EPOCHS, 0, 0, 0, 0, memoryview(b""))
        reading = ClockReading(max(time_ms, 0), unconfirmed_time_ms)
        frame = StreamFrame(term, chunk, None, reading, objection_time_ms=max(-time_ms, 0))
        return encode_message(frame)
    values = _HEADER.unpack_from(payload)
    sender, log_version, region_count, has_echo, _, message_size, _, term = values[2:10]
    received_sequence, trimmed_sequence, first_sequence, applied_sequence = values[12:16]
    running_hash, received_hash = values[16:18]
    next_sequence, sent_ms, echoed_ms = values[20:]
    hint_offset = HEADER_SIZE + message_size
    chunk = Chunk(
        sender,
        values[10:12],
        received_sequence,
        trimmed_sequence,
        first_sequence,
        running_hash,
        memoryview(payload)[HEADER_SIZE:hint_offset],
        applied_sequence,
    )
    hints = split_hints(payload[hint_offset:]) or None
    state = ReceiverState(received_hash, values[18:20], region_count)
    progress = StreamProgress(next_sequence, sent_ms, echoed_ms if has_echo else None)
    return encode_message(StreamFrame(term, chunk, hints, None, log_version, state, progress))
