"""Searches for sealed rows that a thread makes one entry ahead, in simulated time."""

import pytest

from cerise.protocol.codes import Kind, Status
from cerise.reservations.leader.cold import lookahead, rows
from cerise.reservations.leader.cold.rows import MIN_LOOKAHEAD_KEY_COUNT
from cerise.reservations.leader.stages.lookahead import JOB_TIMEOUT_SECONDS
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedHost
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.simulation.test_cold_shifts import (
    record_responses,
    run_jobs_promptly,
    stall_reads,
)
from tests.reservations.support import NORTH, SOUTH, change_fields, shrink_store

SHIFT_COUNT = 4 * MIN_LOOKAHEAD_KEY_COUNT


@pytest.fixture
def grid(monkeypatch):
    monkeypatch.setattr(SimulatedHost, "get_read_budget", lambda _host: 10_000)
    with shrink_store():
        yield SimulatedGrid(0, snapshot_interval_seconds=0.4, admission_window_seconds=1)


@pytest.fixture
def old_shifts(grid):
    shifts = [grid.request_shift(NORTH, SOUTH, 1) for _ in range(SHIFT_COUNT)]
    grid.simulation.run_for(4)
    for group in grid.groups:
        run_jobs_promptly(group.get_leader())
    return shifts


def count_searches(grid, region):
    """Return the rows that the region's leader has found on its loop, and in the lookahead."""
    reader = grid.groups[region].get_leader().application.row_reader
    return reader.header["loop_row_count"], reader.lookahead_header["row_count"]


def send_requests(grid, shifts, kind):
    """Give north's leader one frame, and return the list that gets its responses."""
    leader = grid.groups[NORTH].get_leader().application
    responses = record_responses(leader)
    requests = (change_fields(shift.request, kind=kind, tag=1) for shift in shifts)
    leader.handle_requests(0, b"".join(request.tobytes() for request in requests))
    return responses


def test_no_leader_searches_on_its_loop_for_many_cancellations(grid, old_shifts):
    responses = send_requests(grid, old_shifts, Kind.CANCEL)
    grid.simulation.run_for(0.15)

    assert [each["status"] for each in responses[-SHIFT_COUNT:]] == SHIFT_COUNT * [Status.CANCELLED]
    assert count_searches(grid, NORTH) == count_searches(grid, SOUTH) == (0, SHIFT_COUNT)


def test_few_cancellations_do_not_wait_for_the_thread(grid, old_shifts):
    send_requests(grid, old_shifts[: MIN_LOOKAHEAD_KEY_COUNT - 1], Kind.CANCEL)
    grid.simulation.run_for(0.003)

    assert count_searches(grid, NORTH) == (MIN_LOOKAHEAD_KEY_COUNT - 1, 0)


def test_loop_searches_by_itself_if_the_thread_hangs(grid, old_shifts):
    leader = grid.groups[NORTH].get_leader()
    del leader.application.host.run_job
    stall_reads([leader], 1.0)

    responses = send_requests(grid, old_shifts, Kind.LOOKUP)
    grid.simulation.run_for(JOB_TIMEOUT_SECONDS + 0.02)

    assert [each["status"] for each in responses] == SHIFT_COUNT * [Status.ACCEPTED]
    assert count_searches(grid, NORTH) == (SHIFT_COUNT, 0)


def test_result_is_not_used_once_a_file_has_a_newer_row(grid, old_shifts):
    send_requests(grid, old_shifts, Kind.CANCEL)
    grid.simulation.run_for(4)

    # The lookahead skips a repeated reservation, so nothing replaces the earlier result.
    responses = send_requests(grid, old_shifts[:1], Kind.RESERVE)
    grid.simulation.run_for(0.05)

    assert [each["status"] for each in responses] == [Status.CANCELLED]
    assert count_searches(grid, NORTH) == (1, SHIFT_COUNT)


def test_promises_hold_if_every_old_key_goes_to_the_thread(monkeypatch):
    monkeypatch.setattr(rows, "MIN_LOOKAHEAD_KEY_COUNT", 1)
    run_job, row_counts = lookahead.run_lookahead_job, []

    def count_rows(arrays):
        run_job(arrays)
        row_counts.append(arrays.header["row_count"][0])

    count_rows.compile = run_job.compile
    monkeypatch.setattr(lookahead, "run_lookahead_job", count_rows)

    for seed in (1, 2, 9):
        run_random_scenario(seed, is_flexible=True)

    assert max(row_counts) > 10
