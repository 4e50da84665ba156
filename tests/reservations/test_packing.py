"""Long arrays of records are packed in log entries and stream frames, without any loss."""

import msgspec
import numpy as np
import pytest

from cerise.protocol.records import REQUEST_DTYPE, view_bytes
from cerise.reservations.records import MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import (
    FORMAT_VERSION,
    Batch,
    Chunk,
    encode_message,
)
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.state.packing import pack_records, unpack_records
from tests.reservations.old_formats import encode_batch

RECORD_SIZES = [dtype.itemsize for dtype in (MESSAGE_DTYPE, REQUEST_DTYPE, ROW_DTYPE)]


def create_records(record_size, count, seed=0, zero_share=0.8):
    """Return records whose words differ from the previous record's in any of their bytes."""
    generator = np.random.default_rng(seed)
    changes = generator.integers(0, 256, (count, record_size), np.uint8)
    changes[generator.random(changes.shape) < zero_share] = 0
    return view_bytes(np.bitwise_xor.accumulate(changes))


def unpack_slowly(data, record_size):
    """Decode a packed array as the docstrings of the two `packing` modules describe it."""
    size = int.from_bytes(data[:4], "little")
    words, offset = [0] * (record_size // 4), 4 + size // 16
    for index in range(size // 4):
        length = (0, 1, 2, 4)[data[4 + index // 4] >> 2 * (index % 4) & 3]
        change = int.from_bytes(data[offset : offset + length], "little")
        words.append(words[index] ^ change)
        offset += length
    assert bytes(data[offset:]) in (bytes(4), bytes(5))
    return np.array(words[record_size // 4 :], "<u4").tobytes()


@pytest.mark.parametrize("record_size", RECORD_SIZES)
@pytest.mark.parametrize("zero_share", [0.6, 0.9, 1.0])
def test_packed_records_have_the_documented_layout(record_size, zero_share):
    for count in range(100, 108):
        records = create_records(record_size, count, count, zero_share)

        packed = pack_records(records, record_size)

        assert len(packed) < len(records)
        assert unpack_slowly(packed, record_size) == records
        assert unpack_records(packed, record_size) == records


@pytest.mark.parametrize(("count", "zero_share"), [(0, 1.0), (10, 1.0), (1000, 0.0)])
def test_short_or_random_records_stay_plain(count, zero_share):
    records = create_records(48, count, zero_share=zero_share)

    assert pack_records(records, 48) is records
    assert unpack_records(records, 48) is records


def test_packed_records_with_another_length_or_size_are_refused():
    packed = bytes(pack_records(create_records(48, 100), 48))
    invalid = [packed[:length] for length in range(1, len(packed), 2)] + [packed + bytes(2)]
    invalid += [size.to_bytes(4, "little") + packed[4:] for size in (0, 4816, 9600, 2**32 - 16)]

    for data in invalid:
        with pytest.raises(msgspec.DecodeError, match="packed array"):
            unpack_records(memoryview(data), 48)


@pytest.mark.parametrize("version", [5, FORMAT_VERSION])
def test_entry_is_packed_and_is_measured_by_its_records(version):
    chunks = [Chunk(peer, (0, 0), 1, 2, 3, 4, create_records(48, 70**peer)) for peer in range(3)]
    rows = memoryview((7).to_bytes(8, "little") + create_records(144, 100))
    batch = Batch(version, 0, None, 0, chunks, [], [], create_records(64, 500), {}, rows)

    payload = encode_batch(batch)

    plain_size = len(encode_message(batch))
    assert decode_batch(payload) == batch
    assert len(payload) < 0.6 * plain_size
