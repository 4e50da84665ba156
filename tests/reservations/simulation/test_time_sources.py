"""Wrong clocks that only another source of time reveals: callers, peers or a time service."""

import pytest

from cerise.protocol.codes import Kind, Status
from cerise.raft.core.clock import MAX_TIME_ERROR_MS, LogClock, TimeServiceStatus
from tests.reservations.simulation.clock_scenario import HOUR_MS, confirm_time, set_clocks
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_wrong_clocks import (
    book_shift,
    get_clock_state,
    get_time_error_ms,
    look_up_status,
    restart_nodes,
)
from tests.reservations.support import CENTRAL, NORTH, SOUTH
from tests.simulation.node import START_WALL_TIME_MS


@pytest.fixture
def grid():
    return SimulatedGrid(0)


def cancel_shift(grid, shift, states_time=True):
    for gateway in grid.gateways[NORTH]:
        gateway.states_cancellation_times = states_time
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)
    return shift.last_status


def boot_after_an_hour(grid, clock_offset_ms, is_synchronized):
    for node in grid.simulation.nodes:
        node.crash(is_power_loss=True)
        node.time_service = TimeServiceStatus(is_synchronized)
    set_clocks(grid.simulation.nodes, clock_offset_ms)
    restart_nodes(grid, grid.simulation.nodes, outage_seconds=3600)
    grid.simulation.run_for(1.0)


@pytest.mark.parametrize(("is_synchronized", "states_time"), [(None, True), (False, False)])
def test_alliance_that_boots_with_slow_clocks_does_not_cancel_a_finished_shift(
    grid, is_synchronized, states_time
):
    shift = book_shift(grid)
    boot_after_an_hour(grid, -HOUR_MS, is_synchronized)

    assert cancel_shift(grid, shift, states_time) == Status.REJECTED


def test_alliance_serves_once_its_time_service_has_corrected_the_clocks(grid):
    boot_after_an_hour(grid, -HOUR_MS, False)
    assert get_clock_state(grid) == "unknown"

    set_clocks(grid.simulation.nodes, 0)
    for node in grid.simulation.nodes:
        node.time_service = TimeServiceStatus(True)
    grid.simulation.run_for(2.0)

    book_shift(grid)


def test_unsynchronized_region_takes_the_time_of_running_regions(grid):
    nodes = grid.groups[NORTH].nodes
    for node in nodes:
        node.crash(is_power_loss=True)
        node.time_service = TimeServiceStatus(False)

    restart_nodes(grid, nodes)
    grid.simulation.run_for(1.0)

    book_shift(grid)


def test_restart_without_a_reboot_needs_no_time_service(grid):
    for node in grid.simulation.nodes:
        node.crash()
        node.time_service = TimeServiceStatus(False)

    restart_nodes(grid, grid.simulation.nodes, outage_seconds=3600)
    grid.simulation.run_for(1.0)

    book_shift(grid)


def pause_without_report(grid, monkeypatch, duration_ms):
    """Advance the wall clocks and the sites' time, but no monotonic clock."""
    get_time_ms = grid.get_time_ms
    set_clocks(grid.simulation.nodes, duration_ms)
    monkeypatch.setattr(grid, "get_time_ms", lambda: get_time_ms() + duration_ms)
    grid.simulation.run_for(3.5)


@pytest.mark.parametrize("states_time", [True, False])
def test_unreported_pause_alerts_and_cancels_no_finished_shift(grid, monkeypatch, states_time):
    shift = book_shift(grid)
    distant_shift = grid.request_shift(NORTH, SOUTH, 1, grid.get_current_interval() + 100)
    grid.simulation.run_for(0.2)

    pause_without_report(grid, monkeypatch, 3 * HOUR_MS)

    assert get_clock_state(grid) == "provisional"
    assert grid.groups[NORTH].get_leader().raft.state.get_clock_error_ms() > 2 * HOUR_MS
    assert cancel_shift(grid, shift, states_time) == Status.REJECTED
    assert look_up_status(grid, shift) == Status.ACCEPTED
    assert cancel_shift(grid, distant_shift, states_time) == Status.CANCELLED


def test_confirmation_after_an_unreported_pause_is_not_disputed(grid):
    set_clocks(grid.simulation.nodes, 3 * HOUR_MS)
    grid.simulation.run_for(1.0)

    assert all(confirm_time(grid, each, 3 * HOUR_MS, hears_peers=True) for each in (NORTH, CENTRAL))
    grid.simulation.run_for(1.0)

    assert abs(get_time_error_ms(grid, SOUTH) - 3 * HOUR_MS) < 1000


def test_wrong_step_of_the_wall_clocks_does_not_stop_a_caller_with_the_right_time(grid):
    shift = book_shift(grid)
    set_clocks(grid.simulation.nodes, 3 * HOUR_MS)
    grid.simulation.run_for(1.0)

    assert cancel_shift(grid, shift) == Status.CANCELLED


def test_time_that_the_other_regions_dispute_is_not_confirmed(grid):
    set_clocks(grid.groups[NORTH].nodes, 2 * HOUR_MS)
    grid.simulation.run_for(0.5)

    assert not confirm_time(grid, NORTH, 2 * HOUR_MS, hears_peers=True)

    book_shift(grid)
    assert abs(get_time_error_ms(grid)) < 1000


@pytest.mark.parametrize("monotonic_rate", [1.0, 1.009])
def test_common_drift_of_the_wall_clocks_is_not_followed(monotonic_rate):
    """A time service that speeds up the wall clock speeds up CLOCK_MONOTONIC too."""
    clock = LogClock(member_count=3, now=0.0)
    for true_seconds in range(7201):
        now, wall_time_ms = monotonic_rate * true_seconds, START_WALL_TIME_MS + 1009 * true_seconds
        clock.record_time_service(now, wall_time_ms, TimeServiceStatus(True, now - true_seconds))
        for slot in range(3):
            clock.record_wall_time(now, slot, wall_time_ms)
        clock.compare_wall_clocks(now, log_time_ms=0)

    assert abs(clock.get_time_ms(now) - START_WALL_TIME_MS - 7_200_000) <= MAX_TIME_ERROR_MS
    assert clock.get_state(now, wall_time_ms, 0) == "provisional"


def test_drift_of_an_oscillator_is_corrected():
    clock = LogClock(member_count=1, now=0.0)
    for true_seconds in range(7201):
        now, wall_time_ms = 0.9996 * true_seconds, START_WALL_TIME_MS + 1000 * true_seconds
        clock.record_wall_time(now, 0, wall_time_ms)
        clock.compare_wall_clocks(now, log_time_ms=0)

    assert abs(clock.get_time_ms(now) - wall_time_ms) <= 10
