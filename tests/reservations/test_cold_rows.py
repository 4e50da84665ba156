"""The leader's cold rows on real files, with jobs that finish when a test says so."""

import random
import select
from unittest.mock import Mock

import numba
import numpy as np
import pytest

from cerise.native.stages import NO_DATA
from cerise.protocol.codes import NO_DIRECTION, Kind, Status
from cerise.protocol.records import REQUEST_DTYPE
from cerise.raft.shared import ClockRegisters, SharedArrays, StatusRegisters
from cerise.reservations.leader.cold import lookahead, reads
from cerise.reservations.leader.cold.layout import (
    FINISHED_END,
    LANE_COUNT,
    MAX_ENTRY_ROW_COUNT,
    READ_SLOT_COUNT,
)
from cerise.reservations.leader.cold.messages import (
    can_take_messages,
    defer_messages,
    resume_messages,
)
from cerise.reservations.leader.cold.reader import RowReader
from cerise.reservations.leader.cold.requests import delay_requests, resume_requests
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.leader.cold.timers import run_cold_timers
from cerise.reservations.leader.cold.wakeup import create_wakeup_stage
from cerise.reservations.records import MESSAGE_DTYPE, ROW_DTYPE
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from cerise.reservations.store.row_files import encode_rows
from cerise.reservations.store.sealed_file import FileWriter
from cerise.reservations.store.shift_store import ShiftStore
from tests.support.clusters import wait_until

PEER = 1
SHIFT_COUNT = 40_000
ID_HIGH = 1000 << 16
NEW_ID_HIGH = 9000 << 16
NO_MESSAGES, NO_REQUESTS = np.empty(0, MESSAGE_DTYPE), np.empty(0, REQUEST_DTYPE)


def create_rows(source, status=Status.ACCEPTED, count=SHIFT_COUNT):
    """A shift's number is its `id_low`, and its power."""
    rows = np.zeros(count, ROW_DTYPE)
    rows["id_low"] = rows["power_kw"] = np.arange(count)
    rows["id_high"], rows["source"], rows["status"] = ID_HIGH, source, status
    rows["site_key"], rows["route"] = rows["id_low"] % 1000, NO_DIRECTION
    rows["decided_timestamp"], rows["ended_timestamp"] = 1, 2 * (status != Status.ACCEPTED)
    return rows


def create_operations(dtype, kind, numbers):
    operations = np.zeros(len(numbers), dtype)
    operations["kind"], operations["id_high"], operations["id_low"] = kind, ID_HIGH, numbers
    operations["site_key"] = operations["id_low"] % 1000
    return operations


class Leader:
    """The host of a ColdRows, whose files have shifts of its own region and of PEER."""

    def __init__(self, directory):
        self.now, self.read_budget, self.jobs, self.responses = 0.0, 0, [], []
        self.storage, self.machine, self.next_sequence = (
            DirectoryStorage(directory),
            StateMachine(0),
            0,
        )
        self.writer = FileWriter(self.storage)
        for source in (0, PEER):
            self.writer.write_file("accepted", encode_rows([create_rows(source)], 0, "accepted"), 5)
        self.machine.store = ShiftStore(np.empty(0, ROW_DTYPE), FileSet(self.writer.files))
        self.machine.registers["timestamp"] = 10
        self.machine.refresh_arrays()
        self.reader = RowReader(self)
        self.cold = ColdRows(self.machine, Mock(), self, self.reader, self.responses.append, 0.1)

    def get_monotonic_seconds(self):
        return self.now

    def get_read_budget(self):
        return self.read_budget

    def run_job(self, _queue, job, _handle_result):
        self.jobs.append(job)

    def run_tick(self):
        """Return the requests that the leader would reject."""
        rejected = np.empty(16384, REQUEST_DTYPE)
        count, _ = run_cold_timers(self.cold.arrays, self.machine.arrays, self.now, rejected)
        self.cold.handle_tick()
        return rejected[:count]

    def finish_jobs(self):
        while self.jobs:
            self.jobs.pop()()

    def propose(self, messages=NO_MESSAGES, requests=NO_REQUESTS):
        """Return the entry's resumed and deferred sequences, its requests and its rows."""
        cold, state, sequences = self.cold.arrays, self.machine.arrays, np.empty(8192, np.int64)
        reads.begin_entry(cold, self.now, MAX_ENTRY_ROW_COUNT)
        resumed = sequences[: resume_messages(cold, state, PEER, sequences[:2048])].tolist()
        count = defer_messages(cold, state, PEER, self.next_sequence, messages, sequences)
        self.next_sequence += len(messages)
        output, requests = np.empty(8192, REQUEST_DTYPE), requests.copy()
        earlier = output[: resume_requests(cold, state, output)].copy()
        kept_count, rejected_count = delay_requests(cold, state, requests, output)
        assert rejected_count == 0
        rows = cold.attached_rows[: reads.end_entry(cold)[1]].copy()
        return resumed, sequences[:count].tolist(), np.append(earlier, requests[:kept_count]), rows

    def read_row(self, number):
        """Return the row that the entry of a release of that shift carries, or None."""
        _, deferred, _, rows = self.propose(
            create_operations(MESSAGE_DTYPE, Kind.RELEASE, [number])
        )
        if deferred:
            self.finish_jobs()
            rows = self.propose()[3]
        return rows[0] if len(rows) > 0 else None


@pytest.fixture
def leader(tmp_path, monkeypatch):
    # With about one random digest seed in fifty, a site's shifts span two pages of the index.
    monkeypatch.setattr("cerise.reservations.store.row_files.os", Mock(urandom=bytes))
    return Leader(tmp_path)


def test_shifts_that_share_a_part_of_their_key_do_not_wait_for_each_other(leader):
    messages = create_operations(MESSAGE_DTYPE, Kind.RELEASE, [5, 5, 5, 5, 5])
    messages["id_high"][1:4] = NEW_ID_HIGH
    messages["site_key"][2] = 6
    messages["kind"][4] = Kind.VOTE

    assert leader.propose(messages)[1] == [0, 4]


@pytest.mark.parametrize("seed", range(4))
def test_every_message_is_applied_once_with_its_row_and_in_the_order_of_its_shifts(leader, seed):
    generator, units, waiting, overtaking_count = random.Random(seed), {}, set(), 0

    def apply_sequences(sequences, rows):
        nonlocal overtaking_count
        carried = set(rows["power_kw"].tolist())
        for sequence in sequences:
            waiting.remove(sequence)
            earlier = [units[x] for x in waiting if x < sequence] if len(waiting) < 300 else []
            overtaking_count += bool(earlier)
            assert all(units[sequence] and units[sequence].isdisjoint(x) for x in earlier)
            assert {number for number in units[sequence] if number < SHIFT_COUNT} <= carried

    for step in range(1200):
        parts, first_sequence = [np.empty(0, MESSAGE_DTYPE)], leader.next_sequence
        # Bursts exceed the rows of an entry, and the messages that are read at a time.
        count = 3000 if step % 300 == 100 else generator.randrange(12) * (step < 1100)
        for _ in range(count * can_take_messages(leader.cold.arrays, PEER)):
            # Numbers from SHIFT_COUNT on are new shifts. Of the old ones, a few are frequent.
            numbers = [
                generator.choice([step // 3, generator.randrange(SHIFT_COUNT + 9000)])
                for _ in range(generator.choice([1, 1, 2]))
            ]
            unit = create_operations(MESSAGE_DTYPE, Kind.PREPARE, numbers)
            unit["id_high"][unit["id_low"] >= SHIFT_COUNT] = NEW_ID_HIGH
            unit["kind"][:-1], unit["destination"] = Kind.OPTIONS, 2
            if generator.random() < 0.01:
                unit, numbers = create_operations(MESSAGE_DTYPE, Kind.RESEND_FINISHED, [2**40]), []
            parts.append(unit)
            first_sequence += len(unit)
            units[first_sequence - 1] = set(numbers)
        new_sequences = [x for x in range(leader.next_sequence, first_sequence) if x in units]
        resumed, deferred, _, rows = leader.propose(np.concatenate(parts, dtype=MESSAGE_DTYPE))
        apply_sequences(resumed, rows)
        waiting.update(new_sequences)
        apply_sequences(sorted(set(new_sequences) - set(deferred)), rows)
        if leader.jobs and generator.random() < 0.8:
            leader.jobs.pop(generator.randrange(len(leader.jobs)))()
        leader.now, leader.read_budget = leader.now + 0.01, generator.choice([0, 0, 20])
        leader.run_tick()

    assert not waiting
    assert overtaking_count > 100
    assert not leader.cold.arrays.messages.keys[PEER]["unit_count"].any()


def test_slow_read_survives_a_whole_cycle_of_later_ones(leader):
    assert leader.propose(create_operations(MESSAGE_DTYPE, Kind.RELEASE, [0]))[1] == [0]
    slow_job = leader.jobs.pop()
    resumed_count = 0

    for start in range(1, READ_SLOT_COUNT + 1000, 400):
        leader.propose(create_operations(MESSAGE_DTYPE, Kind.RELEASE, range(start, start + 400)))
        leader.finish_jobs()
        resumed, _, _, rows = leader.propose()
        assert rows["power_kw"].tolist() == resumed
        resumed_count += len(resumed)
    slow_job()
    resumed, _, _, rows = leader.propose()

    assert resumed_count > READ_SLOT_COUNT
    assert (resumed, rows[["id_low", "status"]].tolist()) == ([0], [(0, Status.ACCEPTED)])
    assert leader.reader.header["thread_row_count"] == resumed_count + 1


def test_earlier_read_is_repeated_only_if_a_later_file_may_have_the_shift(leader):
    leader.read_row(3)
    leader.now += 5
    assert leader.read_row(3)["status"] == Status.ACCEPTED
    assert leader.reader.header["thread_row_count"] == 1

    content = encode_rows([create_rows(PEER, Status.CANCELLED, 10)], 0, "overlay")
    leader.writer.write_file("overlay", content, 20)
    leader.machine.registers["timestamp"], leader.now = 30, leader.now + 5
    leader.machine.freeze_table(0)
    leader.machine.store.replace_oldest_frozen_table(FileSet(leader.writer.files))
    leader.machine.refresh_arrays()

    assert leader.read_row(3)["status"] == Status.CANCELLED


def test_thread_and_event_loop_share_the_index_pages_that_either_has_read(leader):
    assert leader.read_row(500)["power_kw"] == 500
    for file in leader.writer.files:
        first_page, end_page = file.groups[["index_page", "end_page"]].item(0)
        with leader.storage.get_path(file.name).open("r+b") as stream:
            stream.seek(first_page * PAGE_SIZE)
            stream.write(bytes((end_page - first_page) * PAGE_SIZE))

    # The shifts of a site are on one page of the index.
    assert leader.read_row(1500)["power_kw"] == 1500
    # The loop has begun to overwrite each slot.
    cache = leader.reader.reads.searcher.cache
    cache.pages[np.flatnonzero(cache.tags[:, 1]), 0] ^= 1
    assert leader.read_row(2500) is None
    leader.run_tick()
    assert leader.storage.corrupt_names


def test_site_that_floods_does_not_delay_the_read_of_another(leader):
    flood = create_operations(REQUEST_DTYPE, Kind.CANCEL, range(2000))
    flood["site_key"] = 2000
    leader.propose(requests=flood)
    leader.propose(requests=create_operations(REQUEST_DTYPE, Kind.CANCEL, [7]))

    leader.finish_jobs()
    requests = leader.propose()[2]

    assert 7 in requests["site_key"]
    assert leader.reader.header["thread_row_count"] <= 257


def test_request_for_an_unreadable_row_is_rejected(leader):
    leader.storage.delete_file(leader.writer.files[0].name)

    leader.propose(requests=create_operations(REQUEST_DTYPE, Kind.CANCEL, [7]))
    leader.finish_jobs()
    requests = leader.propose()[2]
    rejected = leader.run_tick()

    assert len(requests) == 0
    assert rejected["id_low"].tolist() == [7]
    assert leader.storage.corrupt_names == {leader.writer.files[0].name}


def test_threads_read_rows_and_request_a_proposal(leader):
    descriptor, powers_kw = leader.reader.start_threads(), []
    count, shared = 200 * LANE_COUNT, SharedArrays(StatusRegisters(), ClockRegisters())
    stage = create_wakeup_stage(shared)
    try:
        leader.propose(create_operations(MESSAGE_DTYPE, Kind.RELEASE, range(count)))
        while len(powers_kw) < count:
            assert select.select([descriptor], [], [], 30)[0]
            shared.status.is_proposal_requested = False
            stage(NO_DATA, descriptor)
            assert shared.status.is_proposal_requested
            powers_kw += leader.propose()[3]["power_kw"].tolist()
    finally:
        leader.reader.stop_threads()

    assert sorted(powers_kw) == list(range(count))
    assert not leader.jobs


@numba.njit(_nrt=False)
def search_ahead(row_reads, keys):
    for index, key in enumerate(keys):
        lookahead.stage_key(row_reads, index, key, PEER)
    lookahead.submit_keys(row_reads, len(keys))


def test_lookahead_thread_finds_rows_and_closes_the_files_of_an_earlier_set(leader):
    messages = create_operations(MESSAGE_DTYPE, Kind.RELEASE, range(100))
    cache_state = leader.reader.reads.lookahead.searcher.cache.state[0]
    leader.reader.start_threads()
    try:
        search_ahead(leader.reader.reads, messages)
        wait_until(lambda: leader.reader.reads.lookahead.cursors[FINISHED_END] == 100)
        rows, open_count = leader.propose(messages)[3], cache_state["open_count"]
        leader.reader.set_files(FileSet())
        wait_until(lambda: cache_state["open_count"] == 0)
    finally:
        leader.reader.stop_threads()

    assert open_count > 0
    assert leader.reader.lookahead_header["row_count"] == 100
    assert rows["power_kw"].tolist() == rows["id_low"].tolist()
    # A later key with the same bucket displaces an earlier one, which is then read again.
    assert len(rows) > 90
