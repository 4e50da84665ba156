"""Wrong wall clocks change nothing, and real outages catch up."""

import pytest

from cerise.protocol.codes import Kind, Status
from cerise.raft.core import clock
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid
from tests.simulation.faults import DAY_MS

NORTH, CENTRAL, SOUTH = range(3)
HOUR_MS = DAY_MS // 24


@pytest.fixture
def grid(monkeypatch):
    monkeypatch.setattr(clock, "PERSISTENCE_SECONDS", 1.0)
    return SimulatedGrid(0)


def book_shift(grid, destination=SOUTH):
    shift = grid.request_shift(NORTH, destination, 1000, grid.get_current_interval() + 2)
    grid.simulation.run_for(0.2)
    assert shift.last_status == Status.ACCEPTED
    return shift


def look_up_status(grid, shift):
    grid.submit(shift, Kind.LOOKUP)
    grid.simulation.run_for(0.1)
    return shift.last_status


def set_clocks(nodes, offset_ms):
    for node in nodes:
        node.clock_offset_ms = offset_ms


def restart_nodes(grid, nodes, outage_seconds=0.1):
    for node in nodes:
        node.crash()
    grid.simulation.run_for(outage_seconds)
    for node in nodes:
        node.start()
    grid.simulation.run_for(1.0)


def get_clock_state(grid, region=NORTH):
    return grid.groups[region].get_leader().raft.get_clock_state()


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("offset_ms", [10 * DAY_MS, HOUR_MS, -HOUR_MS])
def test_region_serves_while_most_of_its_clocks_are_wrong(grid, offset_ms, has_restart):
    nodes = grid.groups[NORTH].nodes
    book_shift(grid)
    set_clocks(nodes[:2], offset_ms)
    restart_nodes(grid, nodes if has_restart else [grid.groups[NORTH].get_leader()])
    grid.simulation.run_for(3.0)
    book_shift(grid)
    set_clocks(nodes, 0)
    book_shift(grid)
    grid.check_final_state()


def test_restarted_region_without_a_right_clock_waits_for_one(grid):
    nodes = grid.groups[NORTH].nodes
    shift = book_shift(grid)
    set_clocks(nodes, 10 * DAY_MS)
    restart_nodes(grid, nodes)
    assert get_clock_state(grid) == "unknown"
    assert look_up_status(grid, shift) == Status.REJECTED

    set_clocks(nodes[:1], 0)
    grid.simulation.run_for(0.3)
    book_shift(grid)
    grid.check_final_state()


@pytest.mark.parametrize(("offset_ms", "has_peers"), [(-3000, True), (-4500, False)])
def test_slow_clocks_do_not_hide_an_outage(grid, monkeypatch, offset_ms, has_peers):
    monkeypatch.setattr(clock, "AGREEMENT_MS", 500)
    monkeypatch.setattr(clock, "MAX_UNCONFIRMED_GAP_MS", 1000)
    nodes = grid.groups[NORTH].nodes
    for node in nodes if has_peers else grid.simulation.nodes:
        node.crash()
    set_clocks(nodes, offset_ms)
    restart_nodes(grid, nodes, outage_seconds=3.0)
    grid.simulation.run_for(1.0)
    assert get_clock_state(grid) == "unknown"


def test_region_that_restarts_quickly_needs_no_other(grid):
    for node in grid.simulation.nodes:
        node.crash()
    restart_nodes(grid, grid.groups[NORTH].nodes)
    grid.simulation.run_for(0.5)
    assert get_clock_state(grid) == "synchronized"


def test_two_regions_do_not_confirm_each_other_against_a_third(grid):
    nodes = grid.groups[NORTH].nodes + grid.groups[CENTRAL].nodes
    set_clocks(nodes, DAY_MS)
    grid.simulation.run_for(2.0)
    book_shift(grid)
    restart_nodes(grid, nodes)
    assert get_clock_state(grid) == get_clock_state(grid, CENTRAL) == "unknown"


def test_slow_clock_beside_a_dead_replica_fails_nothing():
    grid = SimulatedGrid(0, admission_window_seconds=1)
    dead, slow, _ = grid.groups[NORTH].nodes
    dead.crash()
    slow.clock_offset_ms = -HOUR_MS
    grid.simulation.run_for(4.0)
    book_shift(grid)


def test_brief_step_of_every_clock_changes_nothing(grid):
    set_clocks(grid.simulation.nodes, 10 * DAY_MS)
    grid.simulation.run_for(0.8)
    assert get_clock_state(grid) == "provisional"
    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(1.0)
    book_shift(grid)


def test_alliance_catches_up_after_days_without_power(grid):
    restart_nodes(grid, grid.simulation.nodes, outage_seconds=3 * 86_400)
    book_shift(grid)


def test_one_running_region_confirms_another_while_the_third_is_down(grid, monkeypatch):
    monkeypatch.setattr(clock, "MAX_UNCONFIRMED_GAP_MS", 1000)
    for node in grid.groups[SOUTH].nodes:
        node.crash()
    restart_nodes(grid, grid.groups[NORTH].nodes, outage_seconds=2.0)
    book_shift(grid, CENTRAL)


def test_operator_confirms_the_time_of_a_region_that_returns_alone(grid):
    shift = book_shift(grid)
    for node in grid.simulation.nodes:
        node.crash()
    restart_nodes(grid, grid.groups[NORTH].nodes, outage_seconds=3600)
    # By the old log time, this would cancel a shift that has run.
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)
    assert shift.last_status == Status.REJECTED

    log_clock = grid.groups[NORTH].get_leader().raft.clock
    assert not log_clock.confirm_by_operator(grid.simulation.now, grid.get_time_ms() + HOUR_MS)
    assert log_clock.confirm_by_operator(grid.simulation.now, grid.get_time_ms() + 60_000)
    grid.simulation.run_for(0.5)
    assert shift.last_status == Status.ACCEPTED


def test_nothing_is_deleted_when_every_clock_stays_wrong(grid):
    shift = book_shift(grid)
    for group in grid.groups:
        group.checker.max_time_error_ms = 10 * DAY_MS
    set_clocks(grid.simulation.nodes, 10 * DAY_MS)
    grid.simulation.run_for(2.5)
    assert grid.get_machine(NORTH).get_register("log_time_ms") > grid.get_time_ms() + 9 * DAY_MS
    assert look_up_status(grid, shift) == Status.ACCEPTED

    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(4.0)
    assert get_clock_state(grid) == "ahead"
    assert look_up_status(grid, shift) == Status.REJECTED


def test_deletion_follows_a_step_after_a_day():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    grid.has_time_steps = True
    grid.time_ms += 10 * DAY_MS
    for _ in range(24 * 60):
        assert north.get_status(request) == Status.ACCEPTED
        grid.time_ms += 60_000
    assert north.get_status(request) == Status.FORGOTTEN
