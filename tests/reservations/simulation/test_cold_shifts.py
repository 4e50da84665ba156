"""Requests for sealed shifts, in simulated time."""

from collections import Counter
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import CONTINUES_BATCH_MASK, FrameKind
from cerise.reservations.store.compaction import MERGE_LIMITS
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedHost
from tests.reservations.support import NORTH, SOUTH, change_fields, shrink_store


@pytest.fixture
def grid():
    with shrink_store():
        yield SimulatedGrid(0, snapshot_interval_seconds=0.4, admission_window_seconds=1)


@pytest.fixture(autouse=True)
def cold_cache(monkeypatch):
    """No page is in memory, so that every sealed row is read in the background."""
    monkeypatch.setattr(SimulatedHost, "get_read_budget", lambda _host: 0)


@pytest.fixture
def old_shift(grid):
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(2.5)
    return shift


def set_read_budget(grid, monkeypatch, budget):
    """A leader asks for it at least every 110 ms."""
    monkeypatch.setattr(SimulatedHost, "get_read_budget", lambda _host: budget)
    grid.simulation.run_for(0.111)


def stall_reads(nodes, duration_seconds):
    """For `duration_seconds`, delay each new background job of `nodes` by as much."""
    for node in nodes:
        host = node.application.host
        host.run_job = partial(node.call_later, duration_seconds, host.run_job)
        node.call_later(duration_seconds, delattr, host, "run_job")


def test_new_shift_does_not_wait_for_the_read_of_an_old_one(grid, old_shift):
    stall_reads(grid.groups[NORTH].nodes, 1.0)
    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(0.01)

    new_shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.045)

    assert (old_shift.statuses, new_shift.last_status) == ({Status.ACCEPTED}, Status.ACCEPTED)
    grid.simulation.run_until(lambda: Status.CANCELLING in old_shift.statuses)


def test_row_in_memory_needs_no_thread(grid, old_shift, monkeypatch):
    set_read_budget(grid, monkeypatch, 100)
    nodes = [node for group in grid.groups for node in group.nodes]
    stall_reads(nodes, 1.0)

    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(0.1)

    assert old_shift.last_status == Status.CANCELLED
    assert {node.application.machine.store.blocking_read_count for node in nodes} == {0}


def test_site_reads_a_large_batch_on_the_loop_but_not_a_flood(grid, old_shift, monkeypatch):
    set_read_budget(grid, monkeypatch, 10_000)
    leader = grid.groups[NORTH].get_leader()
    responses = record_responses(leader.application)
    stall_reads([leader], 1.0)
    lookups = change_fields(old_shift.request.repeat(1000), kind=Kind.LOOKUP)

    for tag in (1, 2):
        requests = change_fields(lookups, tag=tag, id_low=1000 * tag + np.arange(1000))
        leader.application.handle_requests(0, requests.tobytes())
        grid.simulation.run_for(0.04)

    counts = Counter(int(x["tag"]) for x in responses if x["reason"] == Reason.NOT_FOUND)
    assert counts[1] == 1000
    assert 0 < counts[2] < 100


def test_participant_decides_its_own_shifts_while_it_reads_for_a_release(grid, old_shift):
    stall_reads(grid.groups[SOUTH].nodes, 1.0)
    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(0.3)

    new_shift = grid.request_shift(SOUTH, SOUTH - 1, 1)
    grid.simulation.run_for(0.05)

    assert old_shift.statuses == {Status.ACCEPTED, Status.CANCELLING}
    assert new_shift.last_status == Status.ACCEPTED
    grid.check_final_state()
    assert old_shift.last_status == Status.CANCELLED


def test_prepare_passes_a_release_that_awaits_its_row(grid, old_shift):
    stall_reads(grid.groups[SOUTH].nodes, 1.0)
    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(0.3)

    new_shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.05)

    assert (old_shift.last_status, new_shift.last_status) == (Status.CANCELLING, Status.ACCEPTED)
    grid.check_final_state()
    assert old_shift.last_status == Status.CANCELLED


def test_deferred_release_survives_a_snapshot_and_a_restart_of_its_region(grid, old_shift):
    nodes = grid.groups[SOUTH].nodes
    for node in nodes:
        host = node.application.host
        host.run_job = partial(skip_row_jobs, host.run_job)
    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(2)
    assert grid.groups[NORTH].get_leader().application.peers.count_backlog(SOUTH) == 0
    assert old_shift.last_status == Status.CANCELLING

    for node in nodes:
        node.crash()
        node.start()

    grid.check_final_state()
    assert old_shift.last_status == Status.CANCELLED


def skip_row_jobs(run_job, queue, *arguments):
    if queue != "rows":
        run_job(queue, *arguments)


@pytest.mark.parametrize("can_hand_over", [False, True])
@patch.dict(MERGE_LIMITS, accepted=(16, 2**20))
def test_corrupt_page_delays_only_the_shifts_on_it(grid, old_shift, can_hand_over):
    other_shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(2.5)
    leader = grid.groups[SOUTH].get_leader()
    host = leader.application.host
    # The leader hands over to a follower, whose page is intact, unless its disk is nearly full.
    for node in grid.groups[SOUTH].nodes:
        node.is_disk_nearly_full = not (can_hand_over or node.raft.is_leader)
    grid.simulation.run_for(0.05)
    call_member, host.call_member = host.call_member, lambda _index, _request, reply: reply(None)
    (file,) = (
        file
        for file in host.replica.machine.store.file_set.rows.files
        if file.info.zone.max_id_time_ms == old_shift.request["id_high"][0] >> 16
    )
    host.files.flip_bit(file.name, PAGE_SIZE)

    for shift in (old_shift, other_shift):
        grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.6)
    new_shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.05)

    statuses = [shift.last_status for shift in (old_shift, other_shift, new_shift)]
    old_status = Status.CANCELLED if can_hand_over else Status.CANCELLING
    assert statuses == [old_status, Status.CANCELLED, Status.ACCEPTED]
    host.call_member = call_member
    # After a handover no shift awaits the repair, so `check_final_state` must.
    leader.is_corrupted = can_hand_over
    grid.check_final_state()
    assert old_shift.last_status == Status.CANCELLED


def test_no_replica_reads_a_file_while_it_applies_a_cancellation(grid, old_shift):
    grid.submit(old_shift, Kind.CANCEL)
    grid.check_final_state()

    stores = [node.application.machine.store for group in grid.groups for node in group.nodes]
    assert old_shift.last_status == Status.CANCELLED
    assert {store.blocking_read_count for store in stores} == {0}


@pytest.mark.parametrize("kind", [Kind.LOOKUP, Kind.RESERVE])
def test_lookup_and_retry_of_a_sealed_shift_stay_out_of_the_log(grid, old_shift, kind):
    old_shift.statuses.clear()

    grid.submit(old_shift, kind)
    grid.simulation.run_until(lambda: old_shift.statuses)

    assert old_shift.statuses == {Status.ACCEPTED}
    assert len(grid.get_machine(NORTH).store.live_rows) == 0


def test_deposed_leader_answers_no_lookup(grid, old_shift):
    group = grid.groups[NORTH]
    deposed = group.get_leader()
    responses = record_responses(deposed.application)
    grid.simulation.network.partition([deposed.name], set(group.node_names) - {deposed.name})

    lookup = change_fields(old_shift.request, kind=Kind.LOOKUP)
    deposed.application.handle_requests(0, lookup.tobytes())
    grid.simulation.run_for(1)

    assert Status.ACCEPTED not in {response["status"] for response in responses}


def record_responses(replica):
    responses = []

    def send_to_gateway(_gateway_index, kind, payload):
        if kind == FrameKind.ANSWERS:
            responses.extend(np.frombuffer(bytes(payload), RESPONSE_DTYPE))

    replica.host.send_to_gateway = send_to_gateway
    return responses


@pytest.mark.parametrize("job_seconds", [0.001, 0.01, 0.05])
def test_flood_of_lookups_is_shed_and_another_site_is_served(grid, old_shift, job_seconds):
    run_jobs_promptly(grid.groups[NORTH].get_leader(), job_seconds)
    replica = grid.groups[NORTH].get_leader().application
    responses = record_responses(replica)
    lookup = change_fields(old_shift.request, kind=Kind.LOOKUP, tag=0)
    flood = change_fields(lookup.repeat(4000), site_key=7, tag=np.arange(1, 4001))

    replica.handle_requests(0, flood.tobytes())
    replica.handle_requests(1, lookup.tobytes())
    grid.simulation.run_for(0.5)

    assert Counter(int(response["tag"]) for response in responses) == Counter(range(4001))
    assert [response["status"] for response in responses if response["tag"] == 0] == [
        Status.ACCEPTED
    ]
    assert {response["reason"] for response in responses if response["tag"] > 2048} == {
        Reason.OVERLOADED
    }


def test_recent_shift_needs_no_read_however_many_tables_were_sealed_since():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(2.5)
    nodes = [node for group in grid.groups for node in group.nodes]
    stall_reads(nodes, 1.0)

    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.2)

    assert shift.last_status == Status.CANCELLED
    assert {node.application.machine.store.blocking_read_count for node in nodes} == {0}


def test_lookups_of_many_sites_are_bounded_together_and_expire(grid, old_shift):
    leader = grid.groups[NORTH].get_leader()
    responses = record_responses(leader.application)
    stall_reads([leader], 1.0)
    tags = np.arange(6000)
    flood = change_fields(old_shift.request.repeat(6000), kind=Kind.LOOKUP, site_key=tags, tag=tags)

    leader.application.handle_requests(0, flood.tobytes())
    grid.simulation.run_for(0.02)
    shed_count = len(responses)
    grid.simulation.run_for(0.3)

    # 4,096 requests may wait, and 512 may be in a read.
    assert 6000 - 4096 - 512 <= shed_count <= 6000 - 4096
    assert len(responses) >= 6000 - 512
    assert {response["reason"] for response in responses} == {Reason.OVERLOADED}


@pytest.fixture
def small_release_window(monkeypatch):
    monkeypatch.setattr("cerise.reservations.leader.cold.rows._MAX_UNRELEASED_COUNT", 2)


@pytest.mark.usefixtures("small_release_window")
def test_cancellations_wait_for_the_participant_to_release_earlier_ones(grid):
    shifts = [grid.request_shift(NORTH, SOUTH, 1) for _ in range(5)]
    grid.simulation.run_for(2.5)
    stall_reads(grid.groups[SOUTH].nodes, 1.0)
    # A simulated job may take 0.1 s, which is longer than a request may wait.
    leader = grid.groups[NORTH].get_leader()
    leader.application.host.run_job = lambda _queue, job, handle_result: leader.call_later(
        0.01, lambda: handle_result(job())
    )

    streams = leader.application.machine.streams
    first_sequence = streams.get_positions(SOUTH)[1]

    for shift in shifts:
        grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.08)

    assert streams.get_positions(SOUTH)[1] - first_sequence == 2


def run_jobs_promptly(node, job_seconds=0.001):
    """A simulated job may take 0.1 s, which is longer than a request may wait."""
    node.application.host.run_job = lambda _queue, job, handle_result: node.call_later(
        job_seconds, lambda: handle_result(job())
    )


def record_read_indexes(node):
    """Return a list that gets the callback of each ReadIndex that `node` starts."""
    callbacks, request_read = [], node.raft.request_read
    node.raft.request_read = lambda callback: (callbacks.append(callback), request_read(callback))
    return callbacks


@pytest.mark.parametrize(("kind", "site_rate"), [(Kind.LOOKUP, 12_800), (Kind.CANCEL, 3200)])
def test_flood_is_served_at_its_sites_rate_in_few_groups(grid, old_shift, kind, site_rate):
    leader = grid.groups[NORTH].get_leader()
    responses, read_indexes = record_responses(leader.application), record_read_indexes(leader)
    run_jobs_promptly(leader)
    flood = change_fields(old_shift.request.repeat(50), kind=kind, site_key=7, tag=1)
    other = change_fields(old_shift.request, kind=kind, site_key=8, tag=2)

    # One second at 25,000 requests a second.
    for _ in range(500):
        leader.application.handle_requests(0, flood.tobytes())
        grid.simulation.run_for(0.002)
    leader.application.handle_requests(0, other.tobytes())
    grid.simulation.run_for(0.02)
    other_reasons = [x["reason"] for x in responses if x["tag"] == 2]
    grid.simulation.run_for(0.2)

    served_count = sum(x["reason"] != Reason.OVERLOADED for x in responses)
    assert len(responses) == 25_001
    assert site_rate < served_count - 2048 < 1.15 * site_rate
    assert len(read_indexes) < 200
    assert len(other_reasons) == 1 and other_reasons != [Reason.OVERLOADED]


def test_cancellation_of_a_sealed_shift_needs_no_read_index(grid, old_shift):
    leader = grid.groups[NORTH].get_leader()
    read_indexes = record_read_indexes(leader)
    run_jobs_promptly(leader)

    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_until(lambda: Status.CANCELLING in old_shift.statuses)

    assert not read_indexes


def test_lookup_sees_a_cancellation_that_commits_during_its_read_index(grid, old_shift):
    leader, read_indexes = grid.groups[NORTH].get_leader(), []
    responses = record_responses(leader.application)
    leader.raft.request_read = read_indexes.append
    run_jobs_promptly(leader)

    for tag, kind in enumerate((Kind.LOOKUP, Kind.CANCEL)):
        request = change_fields(old_shift.request, kind=kind, tag=tag)
        leader.application.handle_requests(0, request.tobytes())
        grid.simulation.run_for(0.3)
    (confirm_read,) = read_indexes
    confirm_read(True)
    grid.simulation.run_for(0.1)

    assert [x["status"] for x in responses if x["tag"] == 0] == [Status.CANCELLED]


@pytest.mark.parametrize("read_budget", [0, 10_000])
@pytest.mark.parametrize("is_corrupt", [False, True])
def test_entry_carries_the_row_of_a_paired_shift(grid, monkeypatch, read_budget, is_corrupt):
    monkeypatch.setattr(SimulatedHost, "get_read_budget", lambda _host: read_budget)
    grid.acknowledges_revocations = False
    base = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.2)
    replacement = grid.request_shift(NORTH, SOUTH, 2, replaces=base.request)
    grid.simulation.run_for(2.5)
    assert replacement.last_status == Status.ACCEPTED
    nodes = [node for group in grid.groups for node in group.nodes]
    stores = [node.application.machine.store for node in nodes]
    counts = [store.blocking_read_count for store in stores]
    for node in grid.groups[NORTH].nodes if is_corrupt else ():
        if not node.raft.is_leader:
            for file in node.application.machine.store.file_set.rows.files:
                node.application.host.files.flip_bit(file.name, PAGE_SIZE)

    grid.submit(replacement, Kind.CANCEL)
    grid.simulation.run_until(lambda: replacement.last_status == Status.CANCELLED)
    grid.simulation.run_for(0.2)

    assert [store.blocking_read_count for store in stores] == counts


def test_new_shift_follows_its_sites_replacement_of_a_sealed_one(grid, old_shift):
    stall_reads(grid.groups[NORTH].nodes, 0.01)
    leader = grid.groups[NORTH].get_leader().application
    responses = record_responses(leader)
    replacement = grid.create_shift(NORTH, SOUTH, 400_000, replaces=old_shift.request)
    new_shift = grid.create_shift(NORTH, SOUTH, 2)
    second_item = change_fields(new_shift.request, route_mask=CONTINUES_BATCH_MASK)

    leader.handle_requests(0, replacement.request.tobytes() + second_item.tobytes())
    grid.simulation.run_for(0.5)

    reasons = {each["power_kw"].item(): each["reason"] for each in responses}
    # The second is shed if the read takes longer than `max_wait_seconds`.
    assert reasons[2] in (Reason.CAPACITY, Reason.CONTENDED, Reason.OVERLOADED)
    assert reasons[400_000] == Reason.NONE


def test_replacement_of_a_sealed_shift_delays_only_the_rest_of_its_batch(grid, old_shift):
    stall_reads(grid.groups[NORTH].nodes, 1.0)
    earlier = grid.create_shift(NORTH, SOUTH, 1)
    replacement = grid.create_shift(NORTH, SOUTH, 2, replaces=old_shift.request)
    leader = grid.groups[NORTH].get_leader().application
    leader.handle_requests(0, earlier.request.tobytes() + replacement.request.tobytes())
    grid.simulation.run_for(0.01)

    later = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.06)

    assert earlier.statuses == later.statuses == {Status.ACCEPTED}


@pytest.mark.parametrize("read_budget", [100, 0])
@shrink_store()
def test_replacement_of_a_sealed_shift_is_timely_on_slow_disks(read_budget, monkeypatch):
    monkeypatch.setattr(SimulatedHost, "get_read_budget", lambda _host: read_budget)
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4, admission_window_seconds=1)
    base = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(4.5)

    def run_job(node, _queue, job, handle_result):
        node.call_later(0.09, lambda: handle_result(job()))

    for node in grid.simulation.nodes:
        node.application.host.run_job = partial(run_job, node)
    replacement = grid.request_shift(NORTH, SOUTH, 2, replaces=base.request)
    grid.simulation.run_for(1.0)

    assert replacement.last_status == Status.ACCEPTED
    assert replacement.answer_seconds < 0.2


def count_sealed_rows(grid, region):
    stores = [node.application.machine.store for node in grid.groups[region].nodes]
    return [sum(file.info.record_count for file in x.file_set.rows.files) for x in stores]


@pytest.mark.parametrize("kind", [Kind.LOOKUP, Kind.RESERVE])
def test_request_that_changes_nothing_seals_no_row(grid, old_shift, monkeypatch, kind):
    set_read_budget(grid, monkeypatch, 100)
    leader = grid.groups[NORTH].get_leader().application
    responses = record_responses(leader)
    assert count_sealed_rows(grid, NORTH) == [1, 1, 1]

    leader.handle_requests(0, change_fields(old_shift.request, kind=kind).tobytes())
    grid.simulation.run_for(2.5)

    assert [each["status"] for each in responses] == [Status.ACCEPTED]
    assert count_sealed_rows(grid, NORTH) == [1, 1, 1]
