"""Reads the entry of cluster versions 2 to 5, which is a `Batch` as a MessagePack array."""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from cerise.config.cluster_version import FIRST_CLUSTER_VERSION
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.legacy import version_2
from cerise.reservations.records import MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import READ_TIMESTAMP_SIZE, Batch, encode_message
from cerise.reservations.state.packing import unpack_records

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


def encode_empty_entry(batch: Batch) -> bytes:
    """Encode the entry without records with which a recovery ends a copy of a version 5 log."""
    # That version has no `old_refusals`.
    return encode_message(msgspec.structs.astuple(batch)[:-1])


def decode_entry(payload: bytes | memoryview) -> Batch:
    """The result keeps its version, which selects the rules under which it was first applied."""
    batch = _decode_batch(payload)
    if batch.format_version >= FIRST_CLUSTER_VERSION:
        return _convert_records(batch, unpack_records)
    if batch.format_version != 2:
        return batch
    commands = [replace(each, keys=version_2.convert_keys(each.keys)) for each in batch.commands]
    return replace(batch, requests=version_2.convert_requests(batch.requests), commands=commands)
