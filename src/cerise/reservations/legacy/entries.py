"""The entry of cluster versions 2 to 5, which is a `Batch` as a MessagePack array."""

from collections.abc import Callable

import msgspec
from msgspec.structs import astuple, replace

from cerise.config.cluster_version import FIRST_CLUSTER_VERSION
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.legacy import version_2
from cerise.reservations.records import MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import READ_TIMESTAMP_SIZE, Batch, Chunk, encode_message
from cerise.reservations.state.packing import pack_records, unpack_records

_decode_batch = msgspec.msgpack.Decoder(Batch).decode


def _convert_records(batch: Batch, convert: Callable[[memoryview, int], memoryview]) -> Batch:
    stored_rows = batch.stored_rows
    if stored_rows:
        rows = convert(stored_rows[READ_TIMESTAMP_SIZE:], ROW_DTYPE.itemsize)
        stored_rows = memoryview(b"".join([stored_rows[:READ_TIMESTAMP_SIZE], rows]))
    return replace(
        batch,
        chunks=[
            replace(chunk, messages=convert(chunk.messages, MESSAGE_DTYPE.itemsize))
            for chunk in batch.chunks
        ],
        requests=convert(batch.requests, REQUEST_DTYPE.itemsize),
        stored_rows=stored_rows,
    )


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


def encode_entry(batch: Batch) -> bytes:
    if batch.deferred_sequences:
        batch = replace(batch, chunks=_join_chunks(batch.chunks))
    # These versions have no `old_refusals`.
    return encode_message(astuple(_convert_records(batch, pack_records))[:-1])


def decode_entry(payload: bytes | memoryview) -> Batch:
    """The result keeps its version, which selects the rules under which it was first applied."""
    batch = _decode_batch(payload)
    if batch.format_version >= FIRST_CLUSTER_VERSION:
        return _convert_records(batch, unpack_records)
    if batch.format_version != 2:
        return batch
    commands = [replace(each, keys=version_2.convert_keys(each.keys)) for each in batch.commands]
    return replace(batch, requests=version_2.convert_requests(batch.requests), commands=commands)
