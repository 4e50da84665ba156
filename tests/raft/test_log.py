"""The in-memory log agrees with a list of records, while its ring wraps and grows."""

import random

import pytest

from cerise.raft.core import ring
from cerise.raft.core.log import HardState, RaftLog
from cerise.raft.core.messages import Record

MAX_CACHED_BYTES = 20_000


@pytest.mark.parametrize("seed", range(10))
def test_log_agrees_with_a_list(seed):
    generator, log = random.Random(seed), RaftLog()
    # `records[i]` has log index i + 1.
    records = []
    for number in range(2000):
        action = generator.random()
        if action < 0.5:
            payload = generator.randbytes(generator.choice([0, 7, 500, 3000]))
            admissions = ((1, number),) * (action < 0.05)
            records.append(Record(number, 2 * number, payload, admissions))
            log.append(records[-1])
        elif action < 0.7 and ring.count_pending_writes(log.arrays) < 4:
            write = log.take_write(HardState(), 0, 0.0)
            assert write.records == records[write.previous_index :]
        elif action < 0.95 and ring.count_pending_writes(log.arrays):
            ring.finish_write(log.arrays, MAX_CACHED_BYTES)
        elif action > 0.99:
            log.compact(generator.randint(log.base_index, log.durable_index))
        elif action > 0.97:
            del records[max(log.base_index, log.last_index - generator.randrange(5)) :]
            log.truncate(len(records))

        first_index = log.first_cached_index
        assert log.read_records(first_index, log.last_index) == records[first_index - 1 :]
        assert first_index <= log.durable_index + 1
    log_indexes = range(log.base_index + 1, log.last_index + 1)
    assert list(map(log.get_term, log_indexes)) == [x.term for x in records[log.base_index :]]
    assert len(log.arrays.ring) < sum(len(record.payload) for record in records) / 4


def test_write_of_truncated_entries_does_not_make_their_successors_durable():
    log = RaftLog()
    for _ in range(3):
        log.append(Record(1, 0))
    log.take_write(HardState(), 0, 0.0)
    log.truncate(1)
    log.append(Record(2, 0))
    log.take_write(HardState(), 0, 0.0)

    durable_indexes = []
    for _ in range(2):
        ring.finish_write(log.arrays, MAX_CACHED_BYTES)
        durable_indexes.append(log.durable_index)

    assert durable_indexes == [1, 2]
