"""What a leader logs of a request that was late or timed out."""

import uuid

import numpy as np
import pytest
from structlog.testing import capture_logs

from cerise.protocol.codes import Kind, Status
from cerise.reservations.leader.slow_request_log import LINE_SECONDS
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.leaders import LeaderProbe
from tests.reservations.simulation.test_vote_timeouts import create_slow_grid
from tests.reservations.support import CENTRAL, NORTH, SOUTH

FIELDS = {"id", "cause", "queue_ms", "commit_ms", "wait_ms", "tick_gap_ms", "awaited_regions"}


def run_and_list_lines(grid, seconds):
    with capture_logs() as lines:
        grid.simulation.run_for(seconds)
    return [line for line in lines if line["event"] == "slow_request"]


def format_id(shift):
    id_high, id_low = shift.request[["id_high", "id_low"]].item()
    return str(uuid.UUID(int=id_high << 64 | id_low))


def pause_regions(grid, *regions):
    for region in regions:
        for node in grid.groups[region].nodes:
            node.pause()


def test_timely_request_is_not_logged():
    grid = create_slow_grid(0, 0.03)
    shift = grid.request_shift(NORTH, SOUTH, 1)

    assert run_and_list_lines(grid, 1) == []
    assert shift.last_status == Status.ACCEPTED


# At the later time, the region becomes unreachable before the shift's own timeout.
@pytest.mark.parametrize("delay_seconds", [0, 0.1])
def test_timeout_names_the_silent_region_and_no_site_or_power(delay_seconds):
    grid = SimulatedGrid(0)
    pause_regions(grid, CENTRAL)
    grid.simulation.run_for(delay_seconds)
    shift = grid.request_shift(NORTH, SOUTH, 1)

    (line,) = run_and_list_lines(grid, 1)

    assert line.keys() == FIELDS | {"event", "log_level", "omitted_count"}
    assert (line["id"], line["cause"]) == (format_id(shift), "timeout")
    assert line["awaited_regions"] == ["region1"]
    assert line["queue_ms"] + line["commit_ms"] < 15 < line["wait_ms"] < 1000 * shift.answer_seconds


def test_late_acceptance_shows_its_commit_and_its_wait():
    grid = create_slow_grid(0, 0.08)
    shift = grid.request_shift(NORTH, CENTRAL, 1)

    (line,) = run_and_list_lines(grid, 1)

    assert shift.last_status == Status.ACCEPTED
    assert (line["id"], line["cause"]) == (format_id(shift), "votes")
    assert line["awaited_regions"] == ["region1"]
    assert min(line["commit_ms"], line["wait_ms"]) > 80


def test_late_entry_names_no_region():
    grid = SimulatedGrid(0)
    probe, shift = LeaderProbe(grid), grid.create_shift(NORTH, SOUTH, 1)
    probe.set_sync_seconds(0.22)
    probe.send_request(0, shift.request, kind=Kind.LOOKUP)

    (line,) = run_and_list_lines(grid, 0.4)

    assert (line["id"], line["cause"], line["awaited_regions"]) == (format_id(shift), "log", [])
    assert line["commit_ms"] >= 220


def test_unprotected_cancellation_names_its_route():
    grid = SimulatedGrid(0)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.2)
    pause_regions(grid, CENTRAL, SOUTH)
    LeaderProbe(grid).send_request(0, shift.request, kind=Kind.CANCEL)

    (line,) = run_and_list_lines(grid, 2)

    assert (line["id"], line["cause"]) == (format_id(shift), "protection")
    assert line["awaited_regions"] == ["region1", "region2"]


def test_burst_is_logged_at_a_bounded_rate_and_counted_in_full():
    grid = SimulatedGrid(0)
    request = grid.create_shift(NORTH, SOUTH, 1).request
    pause_regions(grid, CENTRAL)
    LeaderProbe(grid).send_request(0, request.repeat(1000), id_low=np.arange(1000))

    first_lines, later_lines = run_and_list_lines(grid, 1), run_and_list_lines(grid, 8)

    assert 0 < len(first_lines) <= 1 / LINE_SECONDS
    assert sum(1 + line["omitted_count"] for line in first_lines + later_lines) == 1000
