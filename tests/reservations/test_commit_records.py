"""Recoveries from real log segments whose batches record commit indexes."""

import pytest

from cerise.config.alliance import RegionRecovery
from cerise.config.layout import NodeDirectory
from cerise.raft.core.messages import Record
from cerise.raft.storage.force_recovery import force_recover
from cerise.reservations.node.log_copies import enter_epoch, freeze_copy, verify_copy
from cerise.reservations.state.batch import FORMAT_VERSION, Batch, create_configuration
from cerise.reservations.state.entry_codec import decode_batch, encode_batch
from cerise.reservations.state.state_machine import StateMachine
from tests.raft.storage import SynchronousLog, flip_bit
from tests.reservations.support import NORTH, SOUTH, create_alliance, create_request


def write_log(path, commit_indexes):
    """Write a term's empty entry, a batch for each of `commit_indexes`, and another empty entry."""
    header = FORMAT_VERSION, 0, create_configuration(create_alliance(), NORTH), 0
    requests = memoryview(create_request(1, SOUTH, 1, 1, 1).tobytes())
    payloads = [
        encode_batch(Batch(*header, [], [], [], requests, commit_index=commit_index))
        for commit_index in commit_indexes
    ]
    log = SynchronousLog(path)
    for index, payload in enumerate([b"", *payloads, b""]):
        assert log.write_records((index, min(index, 1)), [Record(1, 1000 * (index + 1), payload)])
    log.close()
    return log


def recover_region_log(directory, epoch):
    frozen = freeze_copy(directory, "raft")
    enter_epoch(directory, RegionRecovery(NORTH, epoch, frozen.founder_id))
    return frozen.copy


def recover_log(path, **options):
    report = force_recover(path, **options)
    return report.last_index, report.last_time_ms


def read_batches(path):
    log = SynchronousLog(path)
    assert log.stored.corruption is None
    records = log.read_records(1, log.stored.log.last_index, 10**6)
    return [decode_batch(record.payload) for record in records if record.payload]


@pytest.mark.parametrize(
    ("commit_indexes", "last_index", "request_count"), [([1, 2, 3, 3], 3, 2), ([1, 1], 1, 0)]
)
def test_dry_run_and_repeated_recoveries_end_at_the_same_entry(
    tmp_path, commit_indexes, last_index, request_count
):
    directory = NodeDirectory(tmp_path)
    write_log(directory.raft_directory, commit_indexes)

    for epoch in (1, 2):
        for copy in (verify_copy(directory, "raft"), recover_region_log(directory, epoch)):
            assert (copy.log_index, copy.time_ms) == (last_index, 1000 * last_index)

    batches = read_batches(directory.raft_directory)
    assert sum(bool(batch.requests) for batch in batches) == request_count


def test_forced_recovery_keeps_every_entry(tmp_path):
    write_log(tmp_path, [0, 0, 0, 0])

    for is_dry_run in (True, False, True, False):
        assert recover_log(tmp_path, is_dry_run=is_dry_run) == (6, 6000)

    assert sum(bool(batch.requests) for batch in read_batches(tmp_path)) == 4


def test_log_whose_first_batch_was_dropped_can_be_applied(tmp_path):
    directory = NodeDirectory(tmp_path)
    write_log(directory.raft_directory, [1])
    recover_region_log(directory, 1)

    (batch,) = read_batches(directory.raft_directory)
    machine = StateMachine(NORTH)
    machine.apply_batch(batch, 1000)

    assert machine.configuration.revision >= 0


def test_dry_run_reports_no_frame_that_only_the_end_marker_records(tmp_path):
    log = write_log(tmp_path, [0, 0])
    flip_bit(log.last_path, sum(log.get_last_frame()) - 1)

    assert recover_log(tmp_path, is_dry_run=True) == recover_log(tmp_path) == (3, 3000)
    assert len(read_batches(tmp_path)) == 2
