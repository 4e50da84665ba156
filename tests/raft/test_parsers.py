"""Decoders accept what the encoders produce, and refuse anything else with a typed error."""

import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cerise.errors import InputError, StorageError
from cerise.raft.core import messages
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import FileInfo, LogPosition, Record, SnapshotMetadata
from cerise.raft.storage import snapshots
from cerise.raft.storage.segment_format import decode_frame, encode_frame, seal_frame

SALT = b"saltsalt"
METADATA = SnapshotMetadata(0, LogPosition(5, 2, 99, ((0, 7),)), (FileInfo("raft-data-5", 3, 7),))

quick = settings(max_examples=100, deadline=None, derandomize=True)
counts = st.integers(0, 2**63 - 1)
headers = (counts,) * 4
records = st.lists(
    st.builds(
        Record,
        counts,
        counts,
        st.binary(max_size=20),
        st.lists(st.tuples(counts, counts), max_size=2).map(tuple),
        st.booleans(),
    ),
    max_size=3,
)
conflicts = st.none() | st.tuples(counts, counts)
valid_messages = st.one_of(
    st.builds(messages.Append, *headers, *(counts,) * 5, records),
    st.builds(messages.AppendResponse, *headers, *(counts,) * 3, st.booleans(), counts, conflicts),
    st.builds(messages.VoteRequest, *headers, st.booleans(), st.booleans(), *(counts,) * 3),
    st.builds(
        messages.SnapshotOffer, *headers, st.just(METADATA.position), st.just(*METADATA.files)
    ),
    st.builds(messages.ChunkResponse, *headers, st.just("a.b"), counts, st.binary(max_size=9)),
)


def change_byte(data: bytes | bytearray, offset: int, mask: int) -> bytes:
    changed = bytearray(data)
    changed[offset % len(data)] ^= mask
    return bytes(changed)


@quick
@given(valid_messages, st.integers(0, 500), st.integers(1, 255))
def test_message_round_trips_and_damage_gives_input_error(
    message: messages.Message, offset: int, mask: int
) -> None:
    data = messages.encode_message(message)
    assert messages.decode_message(data) == message
    with pytest.raises(InputError):
        messages.decode_message(data[: offset % len(data)])
    with contextlib.suppress(InputError):
        changed = messages.decode_message(change_byte(data, offset, mask))
        assert min(changed.epoch, changed.term, changed.slot, changed.incarnation_id) >= 0


@pytest.mark.parametrize(
    "fields",
    [
        [99, 0, 0, 0, 0],
        [5, 0, -1, 0, 0],
        [5, 0, 2**63, 0, 0],
        [8, 0, 0, 0, 0, "../node.key", 0],
        [8, 0, 0, 0, 0, "name\n", 0],
        [7, 0, 0, 0, 0, [0, [1, 1, 1, []], []]],
        [7, 0, 0, 0, 0, [0, [1, 1, 1, []], [["name", 2**40, b"1234"]]]],
    ],
)
def test_invalid_field_is_refused(fields: list[object]) -> None:
    with pytest.raises(InputError, match="invalid Raft message"):
        messages.decode_message(msgspec.msgpack.encode(fields))


@quick
@given(records, st.integers(0, 500), st.integers(1, 255))
def test_frame_round_trips_and_any_changed_byte_is_detected(
    frame_records: list[Record], offset: int, mask: int
) -> None:
    write = LogWrite(HardState(1, 2, (0, 3)), 4, 2, frame_records)
    frame = encode_frame(write)
    seal_frame(frame, SALT, 17)
    assert decode_frame(bytes(frame), 0, SALT) == (17, write, len(frame), 17, False)
    assert decode_frame(change_byte(frame, offset, mask) + bytes(300), 0, SALT) is None
    assert decode_frame(bytes(frame[: offset % len(frame)]), 0, SALT) is None


def test_any_changed_or_missing_metadata_byte_is_damage_and_not_a_newer_version() -> None:
    data = snapshots.encode_metadata(METADATA)
    assert snapshots.decode_metadata(data) == METADATA
    for offset in range(len(data)):
        for corrupt in (change_byte(data, offset, 2), data[:offset]):
            with pytest.raises(StorageError) as raised:
                snapshots.decode_metadata(corrupt)
            assert not isinstance(raised.value, snapshots.UnsupportedVersionError)


def test_newer_metadata_version_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(snapshots, "_VERSION", 3)
        data = snapshots.encode_metadata(METADATA)
    with pytest.raises(snapshots.UnsupportedVersionError, match="upgrade this node"):
        snapshots.decode_metadata(data)


def test_invalid_body_with_a_valid_checksum_is_damage() -> None:
    with pytest.raises(StorageError, match="is invalid"):
        snapshots.decode_metadata(snapshots.encode_metadata(METADATA)[:16] + bytes(4))
    frame = encode_frame(LogWrite(HardState()))[:-1]
    seal_frame(frame, SALT, 0)
    with pytest.raises(StorageError, match="is invalid"):
        decode_frame(bytes(frame), 0, SALT)
