"""Entries with every kind of section, and a fuzzer for the kernel that reads them."""

import random
import sys

import numpy as np

from cerise.protocol.codes import Kind
from cerise.protocol.control import SetLimit
from cerise.protocol.hints import RUN_DTYPE
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.entry.reader import unpack_entry
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.batch import (
    FORMAT_VERSION,
    Batch,
    Chunk,
    Configuration,
    LeaderCommand,
    Resumption,
)
from tests.reservations.old_formats import encode_batch


def create_records(dtype, count):
    """Return records that differ in their first word, so that packing shortens them."""
    words = np.ones((count, dtype.itemsize // 4), np.uint32)
    words[:, 0] = np.arange(count)
    return memoryview(words.tobytes())


def create_full_batch(version=FORMAT_VERSION, record_count=1):
    change = SetLimit(change_id="1", direction=0, actor="test", reason="test", limit_kw=5)
    messages = create_records(MESSAGE_DTYPE, record_count)
    return Batch(
        version,
        epoch=3,
        configuration=Configuration(7),
        unreachable_mask=1 << 31,
        chunks=[
            Chunk(1, (4, 3), 5, 6, 7, 2**64 - 1, messages, 4),
            Chunk(31, (0, 3), 8, 9, 10, 0, memoryview(b""), 8),
        ],
        commands=[LeaderCommand(Kind.TIME_OUT, 2, create_records(KEY_DTYPE, record_count))],
        changes=[change],
        requests=create_records(REQUEST_DTYPE, record_count),
        hints={200: np.array([(1, 2), (3, 4)], RUN_DTYPE).tobytes()},
        stored_rows=memoryview(bytes(range(8)) + create_records(ROW_DTYPE, record_count)),
        deferred_sequences={1: [7, 9]},
        resumptions=[Resumption(2, (1, 3), [12, 11])],
        starts_term=True,
        invalid_changes=[change],
        commit_index=2**40,
        is_rolled_back=True,
        responsive_peers=bytes([2, 0, 1]),
    )


def mutate_entry(generator, payload):
    data = bytearray(payload)
    for _ in range(generator.choice([1, 1, 2, 8])):
        index = generator.randrange(len(data))
        data[index] = generator.choice([0, 255, data[index] ^ 1, generator.randrange(256)])
    if generator.random() < 0.2:
        del data[generator.randrange(len(data)) :]
    if len(data) >= 8 and generator.random() < 0.5:
        data[4:8] = len(data).to_bytes(4, "little")
    return np.frombuffer(data, np.uint8)


def fuzz_reader(mutation_count):
    """Return how many mutated entries were valid. Each must be the same once unpacked again."""
    generator, valid_count = random.Random(0), 0
    payloads = [encode_batch(create_full_batch(record_count=count)) for count in (1, 6)]
    for _ in range(mutation_count):
        entry = mutate_entry(generator, generator.choice(payloads))
        # The bytes after the buffer show a write beyond it.
        memory = np.full(generator.choice([500, 1000, 4000]) + 64, 0xAA, np.uint8)
        size = unpack_entry(entry, memory[:-64])
        assert (memory[-64:] == 0xAA).all()
        if size >= 0:
            copy = np.full(size, 0xAA, np.uint8)
            assert unpack_entry(memory[:size], copy) == size
            assert copy.tobytes() == memory[:size].tobytes()
            valid_count += 1
    return valid_count


if __name__ == "__main__":
    print(fuzz_reader(int(sys.argv[1])))
