"""Which keys need the disk, and the leader's queue of requests for them."""

import mmap
import os
import resource
from collections import Counter

import numpy as np
import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import (
    ANSWER_DTYPE,
    REQUEST_DTYPE,
    view_bytes,
    view_records,
)
from cerise.reservations.batch import FORMAT_VERSION, Batch
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.cold_requests import ColdRequests
from cerise.reservations.prefetcher import Prefetcher
from cerise.reservations.store.directory import DirectoryStorage
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, change_fields

SHIFT_COUNT = 20_000
MAX_WAIT_SECONDS = 0.1


@pytest.fixture
def grid(tmp_path):
    grid = ScriptedGrid()
    for region in grid.regions:
        region.files = DirectoryStorage(tmp_path)
    return grid


@pytest.fixture
def lookups(grid):
    """Return a lookup for each of many accepted, sealed and old shifts."""
    requests = grid.create_request(CENTRAL, 1).repeat(SHIFT_COUNT)
    requests["id_low"] = requests["tag"] = np.arange(SHIFT_COUNT)
    grid.regions[NORTH].commit([requests])
    grid.exchange_messages()
    for region in grid.regions:
        region.take_snapshot()
    grid.time_ms += 61_000
    grid.exchange_messages()
    return change_fields(requests, kind=Kind.LOOKUP)


def count_major_faults():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_majflt


def evict_file(path):
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@pytest.fixture
def cold_lookups(lookups, tmp_path):
    probe_path = tmp_path / "probe"
    probe_path.write_bytes(b"x")
    for path in tmp_path.iterdir():
        evict_file(path)
    fault_count = count_major_faults()
    with probe_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping.read()
    if count_major_faults() == fault_count:
        pytest.skip("the temporary directory is not on a disk")
    return lookups


def create_batch(chunks=(), directives=(), requests=b""):
    return Batch(FORMAT_VERSION, 0, None, 0, chunks, directives, [], requests)


@pytest.mark.parametrize("part", ["requests", "chunks", "directives"])
@pytest.mark.parametrize("is_prefetched", [False, True])
def test_batch_waits_for_the_disk_unless_prefetched(grid, cold_lookups, part, is_prefetched):
    north, central, _ = grid.regions
    keys = change_fields(cold_lookups[::331], kind=Kind.CANCEL)
    if part == "requests":
        region, content = north, view_bytes(keys)
    elif part == "directives":
        region, content = north, create_directives(Kind.RESEND_AS_SOURCE, CENTRAL, keys)
    else:
        north.commit([keys])
        region, content = central, [north.create_chunk(central)]
    batch = create_batch(**{part: content})
    prefetcher = Prefetcher(region.machine, region)

    groups = prefetcher.find_cold_keys(batch)
    assert [len(cold_keys) for cold_keys, _ in groups] == [len(keys)]
    if is_prefetched:
        prefetcher.read_keys("entries", groups, lambda: None)
    assert len(prefetcher.find_cold_keys(batch)) == (0 if is_prefetched else 1)
    fault_count = count_major_faults()
    region.machine.apply_batch(batch, grid.time_ms)

    assert (count_major_faults() == fault_count) == is_prefetched


@pytest.mark.parametrize("new_count", [0, 3, 500])
def test_one_old_key_is_found_among_new_ones(grid, lookups, new_count):
    north = grid.regions[NORTH]
    prefetcher = Prefetcher(north.machine, north)
    new_keys = grid.create_request(CENTRAL, 1).tobytes() * new_count

    assert not prefetcher.has_old_keys(new_keys)
    assert prefetcher.has_old_keys(new_keys + lookups[:1].tobytes())


class ScriptedLeader:
    """Hosts north's ColdRequests, with a clock and background jobs that the test advances."""

    def __init__(self, grid):
        self._region = grid.regions[NORTH]
        self._now = 0.0
        self._jobs = []
        self.submitted = []
        self.rejected_tags = []
        prefetcher = Prefetcher(self._region.machine, self)
        self.queue = ColdRequests(prefetcher, self, self._submit_requests, MAX_WAIT_SECONDS)

    def get_monotonic_seconds(self):
        return self._now

    def run_job(self, _queue, job, handle_result):
        self._jobs.append((handle_result, job()))

    def send_to_gateway(self, _gateway_index, _kind, payload):
        answers = np.frombuffer(payload, ANSWER_DTYPE)
        assert set(answers[["status", "reason"]].tolist()) == {(Status.REJECTED, Reason.OVERLOADED)}
        self.rejected_tags += answers["tag"].tolist()

    def add_requests(self, requests, gateway_index=0, **fields):
        self.queue.add_requests(gateway_index, change_fields(requests, **fields).tobytes())

    def finish_reads(self, max_count=SHIFT_COUNT):
        for _ in range(max_count):
            if not self._jobs:
                return
            handle_result, result = self._jobs.pop()
            handle_result(result)

    def advance_time(self, duration_seconds):
        self._now += duration_seconds
        self.queue.handle_tick()

    def _submit_requests(self, gateway_index, payload):
        requests = view_records(payload, REQUEST_DTYPE)
        self.submitted += [(gateway_index, tag) for tag in requests["tag"].tolist()]
        self._region.commit([requests])


@pytest.fixture
def leader(grid):
    return ScriptedLeader(grid)


def test_resident_old_keys_are_submitted_at_once(leader, lookups):
    leader.add_requests(lookups[:500])

    assert len(leader.submitted) == 500


def test_resident_key_does_not_overtake_an_earlier_request_for_its_shift(leader, cold_lookups):
    leader.add_requests(cold_lookups[:1], kind=Kind.CANCEL, tag=1)
    leader.add_requests(cold_lookups[:1], gateway_index=1, tag=2)
    leader.add_requests(cold_lookups[:1], gateway_index=0, tag=3)
    leader.add_requests(cold_lookups[:1], gateway_index=1, tag=4)
    assert leader.submitted == []

    leader.finish_reads()

    assert leader.submitted == [(0, 1), (1, 2), (0, 3), (1, 4)]


def test_large_batch_is_shed_and_another_site_joins_the_next_group(leader, cold_lookups):
    leader.add_requests(cold_lookups[:4000])
    leader.add_requests(cold_lookups[-1:], site_key=2, tag=4000)
    assert leader.rejected_tags == list(range(512, 4000))

    leader.finish_reads(max_count=2)
    assert (0, 4000) in leader.submitted

    leader.advance_time(2 * MAX_WAIT_SECONDS)
    leader.finish_reads()
    assert len(leader.submitted) == 48
    assert Counter([tag for _, tag in leader.submitted] + leader.rejected_tags) == Counter(
        range(4001)
    )


def test_requests_of_many_sites_are_bounded_together(leader, cold_lookups):
    leader.add_requests(cold_lookups[:4000], site_key=np.arange(4000))
    leader.finish_reads()

    assert (len(leader.submitted), leader.rejected_tags) == (2048, list(range(2048, 4000)))


def test_slow_read_is_followed_by_a_pause(leader, cold_lookups):
    leader.add_requests(cold_lookups[:32])
    leader.advance_time(0.03)
    leader.finish_reads()
    assert len(leader.submitted) == 16

    leader.advance_time(0.031)
    leader.finish_reads()

    assert len(leader.submitted) == 32


def test_bulk_cancellations_wait_for_the_participant_or_a_timeout(grid, leader, lookups):
    leader.add_requests(lookups[:100], kind=Kind.CANCEL)
    leader.finish_reads()
    leader.advance_time(0.01)
    leader.finish_reads()
    assert len(leader.submitted) == 16

    grid.exchange_messages()
    leader.advance_time(0.01)
    leader.finish_reads()
    assert len(leader.submitted) == 32

    leader.advance_time(2 * MAX_WAIT_SECONDS)
    leader.add_requests(lookups[100:200], kind=Kind.CANCEL)
    leader.finish_reads()
    assert len(leader.submitted) == 48


def test_former_leader_submits_nothing(leader, cold_lookups):
    leader.add_requests(cold_lookups[:100])

    leader.queue.close()
    leader.finish_reads()

    assert leader.submitted == leader.rejected_tags == []
