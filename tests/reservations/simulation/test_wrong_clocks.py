"""Wrong wall clocks change nothing, and real outages catch up."""

from collections import Counter

import pytest

from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.raft.core import clock
from cerise.reservations.node import control_service
from cerise.reservations.recovery.losses import compute_unexpirable_id_time_ms, open_loss
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.simulation.clock_scenario import (
    HOUR_MS,
    confirm_time,
    run_clock_scenario,
    set_clocks,
)
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, NORTH_TO_CENTRAL, SOUTH
from tests.simulation.faults import DAY_MS

# The seeds that must pass are those that must find each planted bug.
CLOCK_SEEDS = range(64)


@pytest.fixture
def grid():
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


def get_refusal_reason(grid, start_interval, destination=SOUTH):
    shift = grid.request_shift(NORTH, destination, 1000, start_interval)
    grid.simulation.run_for(0.2)
    assert shift.last_status == Status.REFUSED
    return shift.first_response["reason"]


def adopt_wrong_time(grid, region, offset_ms):
    set_clocks(grid.groups[region].nodes, offset_ms)
    grid.simulation.run_for(0.1)
    assert confirm_time(grid, region, offset_ms)
    grid.simulation.run_for(0.6)


def get_time_error_ms(grid, region=NORTH):
    return grid.get_machine(region).get_register("log_time_ms") - grid.get_time_ms()


def restart_nodes(grid, nodes, outage_seconds=0.1):
    for node in nodes:
        node.crash()
    grid.simulation.run_for(outage_seconds)
    for node in nodes:
        node.start()
    grid.simulation.run_for(1.0)


def confirm_log(grid, region=NORTH):
    """Do what `cerise node resume` does for a restarted region that reaches too few others."""
    grid.groups[region].get_leader().application.leader.cold_start.confirm_log()
    grid.simulation.run_for(0.1)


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
    monkeypatch.setattr(clock, "MAX_TIME_ERROR_MS", 1000)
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


def test_isolated_region_with_slow_clocks_does_not_cancel_a_finished_shift(grid):
    shift = book_shift(grid)
    for node in grid.simulation.nodes:
        node.crash()
    set_clocks(grid.groups[NORTH].nodes, -HOUR_MS)
    restart_nodes(grid, grid.groups[NORTH].nodes, outage_seconds=3600)
    grid.simulation.run_for(1.0)

    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)

    assert shift.last_status not in (Status.CANCELLING, Status.CANCELLED)


@pytest.mark.parametrize("reboot_count", [2, 3])
def test_isolated_region_that_boots_with_slow_clocks_waits_for_the_time(grid, reboot_count):
    nodes = grid.groups[NORTH].nodes
    for node in grid.simulation.nodes:
        node.crash(is_power_loss=node in nodes[:reboot_count])
    set_clocks(nodes[:reboot_count], -HOUR_MS)

    for outage_seconds in (3600, 0.1):
        restart_nodes(grid, nodes, outage_seconds)
        grid.simulation.run_for(2.0)
        assert get_clock_state(grid) == "unknown"

    set_clocks(nodes, 0)
    grid.simulation.run_for(0.2)
    assert confirm_time(grid, NORTH)
    grid.simulation.run_for(0.6)
    restart_nodes(grid, nodes)
    grid.simulation.run_for(0.5)
    assert get_clock_state(grid) == "synchronized"


@pytest.mark.parametrize("node_index", range(9))
def test_one_machine_without_a_reboot_objects_to_slow_clocks(grid, node_index):
    shift, nodes = book_shift(grid), grid.simulation.nodes
    for node in nodes:
        node.crash(is_power_loss=node is not nodes[node_index])
    set_clocks(nodes, -HOUR_MS)
    restart_nodes(grid, nodes, outage_seconds=3600)
    grid.simulation.run_for(1.0)

    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)
    assert shift.last_status == Status.REJECTED

    set_clocks(nodes, 0)
    grid.simulation.run_for(1.0)
    assert shift.last_status == Status.ACCEPTED


def test_running_region_does_not_follow_regions_that_boot_with_slow_clocks(grid):
    nodes = grid.groups[CENTRAL].nodes + grid.groups[SOUTH].nodes
    for node in nodes:
        node.crash(is_power_loss=True)
    set_clocks(grid.simulation.nodes, -HOUR_MS)
    restart_nodes(grid, nodes)
    grid.simulation.run_for(4.0)

    assert [get_clock_state(grid, x) for x in range(3)] == ["provisional", "unknown", "unknown"]


def test_alliance_that_restarts_after_an_unreported_pause_catches_up(grid):
    set_clocks(grid.simulation.nodes, 3 * HOUR_MS)
    restart_nodes(grid, grid.simulation.nodes)

    assert abs(get_time_error_ms(grid) - 3 * HOUR_MS) < 1000


@pytest.mark.parametrize("outage_seconds", [0.1, 600])
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_objection_confirms_no_fast_clock(grid, is_rebooted, outage_seconds):
    adopt_wrong_time(grid, NORTH, 2 * HOUR_MS)
    for node in grid.simulation.nodes:
        node.crash(is_power_loss=is_rebooted and node not in grid.groups[NORTH].nodes)
    set_clocks(grid.groups[NORTH].nodes, 0)
    set_clocks(grid.groups[SOUTH].nodes[:1], 2 * HOUR_MS)
    restart_nodes(grid, grid.simulation.nodes, outage_seconds)
    grid.simulation.run_for(2.0)

    if is_rebooted:
        assert get_clock_state(grid, SOUTH) == "unknown"
        assert confirm_time(grid, CENTRAL)
        grid.simulation.run_for(1.0)
    assert abs(get_time_error_ms(grid, SOUTH)) < 1000
    assert get_clock_state(grid, NORTH) == "ahead"


def test_confirmation_overrules_saved_times_that_are_ahead(grid):
    for offset_ms in (DAY_MS, 0):
        set_clocks(grid.simulation.nodes, offset_ms)
        restart_nodes(grid, grid.simulation.nodes)

    assert confirm_time(grid, CENTRAL)
    grid.simulation.run_for(1.0)

    assert {get_clock_state(grid, region) for region in range(3)} == {"ahead"}


@pytest.mark.parametrize("slot", range(3))
def test_one_machine_without_a_reboot_verifies_a_quick_restart(grid, slot):
    nodes = grid.groups[NORTH].nodes
    for node in grid.simulation.nodes:
        node.crash(is_power_loss=node is not nodes[slot])
    restart_nodes(grid, nodes, outage_seconds=20.0)
    grid.simulation.run_for(0.5)
    assert get_clock_state(grid) == "synchronized"


def test_isolated_region_resumes_after_short_suspensions(grid):
    nodes = grid.groups[NORTH].nodes
    for node in grid.groups[CENTRAL].nodes + grid.groups[SOUTH].nodes:
        node.crash()
    for suspension_count in (1, 2, 3):
        suspend_machines(nodes, 20_000)
        set_clocks(nodes, 20_000 * suspension_count)
        grid.simulation.run_for(12.0)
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


def test_step_of_every_clock_changes_nothing(grid, monkeypatch):
    monkeypatch.setattr(clock, "PERSISTENCE_SECONDS", 1.0)
    set_clocks(grid.simulation.nodes, 10 * DAY_MS)
    grid.simulation.run_for(3.0)
    assert get_clock_state(grid) == "provisional"
    book_shift(grid)
    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(1.0)
    book_shift(grid)


def test_alliance_catches_up_after_days_without_power(grid):
    restart_nodes(grid, grid.simulation.nodes, outage_seconds=3 * 86_400)
    book_shift(grid)


def suspend_machines(nodes, duration_ms):
    """Advance the wall clocks and the boot clocks, but not the monotonic ones."""
    set_clocks(nodes, duration_ms)
    for node in nodes:
        node.suspended_seconds += duration_ms / 1000


@pytest.mark.parametrize("seed", range(4))
def test_alliance_catches_up_after_a_suspension(seed):
    grid = SimulatedGrid(seed)
    grid.simulation.run_for(grid.generator.random() / 10)
    suspend_machines(grid.simulation.nodes, 3 * HOUR_MS)
    grid.simulation.run_for(3.5)

    for region in (NORTH, CENTRAL, SOUTH):
        assert get_clock_state(grid, region) == "synchronized"
        assert abs(get_time_error_ms(grid, region) - 3 * HOUR_MS) < 1000


def test_wrong_suspension_of_a_leader_does_not_step_its_region(grid):
    suspend_machines([grid.groups[NORTH].get_leader()], 3 * HOUR_MS)
    grid.simulation.run_for(3.5)

    assert abs(get_time_error_ms(grid)) < 1000
    book_shift(grid)


def test_one_running_region_confirms_another_while_the_third_is_down(grid, monkeypatch):
    monkeypatch.setattr(clock, "MAX_TIME_ERROR_MS", 1000)
    for node in grid.groups[SOUTH].nodes:
        node.crash()
    restart_nodes(grid, grid.groups[NORTH].nodes, outage_seconds=2.0)
    assert get_clock_state(grid) == "synchronized"
    confirm_log(grid)
    book_shift(grid, CENTRAL)


def test_operator_confirms_the_time_of_a_region_that_returns_alone(grid):
    shift = book_shift(grid)
    for node in grid.simulation.nodes:
        node.crash()
    restart_nodes(grid, grid.groups[NORTH].nodes, outage_seconds=3600)
    # By the old log time, this would cancel a shift that has run.
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)
    assert (shift.last_status, get_clock_state(grid)) == (Status.REJECTED, "unknown")

    log_clock = grid.groups[NORTH].get_leader().raft.clock
    assert not log_clock.confirm_by_operator(grid.simulation.now, grid.get_time_ms() + 40_000)
    assert log_clock.confirm_by_operator(grid.simulation.now, grid.get_time_ms() + 20_000)
    confirm_log(grid)
    grid.simulation.run_for(0.5)
    assert shift.last_status == Status.ACCEPTED


def test_nothing_is_deleted_when_every_region_restarts_with_wrong_clocks(grid):
    shift = book_shift(grid)
    set_clocks(grid.simulation.nodes, 10 * DAY_MS)
    restart_nodes(grid, grid.simulation.nodes)
    assert grid.get_machine(NORTH).get_register("log_time_ms") > grid.get_time_ms() + 9 * DAY_MS
    assert look_up_status(grid, shift) == Status.ACCEPTED

    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(0.1)
    assert confirm_time(grid, CENTRAL)
    grid.simulation.run_for(4.0)
    assert get_clock_state(grid) == "ahead"
    assert look_up_status(grid, shift) == Status.REJECTED


def test_deletion_follows_a_step_after_the_booking_horizon():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    grid.has_time_steps = True
    grid.time_ms += 10 * DAY_MS
    for _ in range((48 * 60 + 10) * 6):
        assert north.get_status(request) == Status.ACCEPTED
        grid.time_ms += 10_000
    assert north.get_status(request) == Status.FORGOTTEN


@pytest.mark.parametrize("fast_count", [2, 3])
def test_new_region_does_not_adopt_its_fast_clocks(fast_count):
    grid = SimulatedGrid(0, is_started=False)
    nodes = grid.groups[CENTRAL].nodes
    set_clocks(nodes[:fast_count], 2 * HOUR_MS)
    grid.simulation.run_for(2.0)
    assert get_time_error_ms(grid, CENTRAL) <= 0

    set_clocks(nodes[2:], 0)
    grid.simulation.run_for(1.0)
    book_shift(grid)


def test_transit_region_books_no_interval_that_has_passed_by_its_time(grid):
    adopt_wrong_time(grid, CENTRAL, 2 * HOUR_MS)

    assert get_refusal_reason(grid, grid.get_current_interval() + 2) == Reason.EXPIRED


@pytest.mark.parametrize("destination", [CENTRAL, SOUTH])
def test_region_that_is_ahead_votes_no(grid, destination):
    adopt_wrong_time(grid, CENTRAL, 2 * HOUR_MS)
    set_clocks(grid.simulation.nodes, 0)
    grid.simulation.run_for(4.0)
    assert get_clock_state(grid, CENTRAL) == "ahead"

    start_interval = grid.get_current_interval() + 100
    assert get_refusal_reason(grid, start_interval, destination) == Reason.REGION_UNREACHABLE


def test_limit_is_not_applied_to_a_shift_that_only_the_region_takes_for_past(grid):
    book_shift(grid)
    adopt_wrong_time(grid, CENTRAL, 2 * HOUR_MS)

    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 0)
    grid.simulation.run_for(0.5)

    assert grid.control_room.applied_count == 0


@pytest.mark.parametrize("step_ms", [0, 6 * HOUR_MS])
def test_revocation_expires_by_the_time_that_has_passed_without_steps(step_ms):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    fields = {"change_id": "1", "direction": NORTH_TO_CENTRAL, "actor": "", "reason": ""}
    change = SetLimit(**fields, limit_kw=0, curtail=True)
    north.commit(changes=[change])
    north.run_bulk_work()
    grid.has_time_steps = True
    grid.time_ms += step_ms

    elapsed_seconds = 0
    north.time_out(request)
    while north.get_reserved_kw(NORTH_TO_CENTRAL) > 0:
        assert north.commit(changes=[change])[0].status == "pending"
        grid.time_ms += 10_000
        elapsed_seconds += 10
        north.time_out(request)
        north.send_to(central)
        central.send_to(north)

    end_seconds = (int(request["start_interval"][0]) + 1 - START_INTERVAL) * INTERVAL_MS // 1000
    assert elapsed_seconds == end_seconds + clock.MAX_TIME_ERROR_MS // 1000


def test_region_that_is_rebuilt_at_a_wrong_time_keeps_its_revocations(grid):
    shift = book_shift(grid)
    grid.acknowledges_revocations = False
    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 0)
    grid.simulation.run_for(0.5)
    assert look_up_status(grid, shift) == Status.REVOKED
    set_clocks(grid.simulation.nodes, 6 * HOUR_MS)
    restart_nodes(grid, grid.simulation.nodes)

    survivor = grid.groups[NORTH].nodes[0]
    grid.force_recovery(NORTH, survivor, survivor.initial_disk)
    grid.simulation.run_for(2.0)
    # A new leader starts a pass over the ended revocations, as each interval does.
    grid.groups[NORTH].get_leader().restart()
    grid.simulation.run_for(1.0)

    assert grid.get_machine(NORTH).get_register("rebuilding_mask") == 0
    assert [grid.get_machine(x).get_register("open_count") for x in range(3)] == [1, 1, 1]


@pytest.mark.parametrize("step_ms", [0, 10 * DAY_MS])
def test_restored_revocations_are_kept_for_the_booking_horizon_without_steps(step_ms):
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    open_loss(north.machine.registers, start_interval=0)
    ceiling_ms = north.machine.get_register("admission_ceiling_ms")
    grid.has_time_steps = True
    grid.time_ms += step_ms

    elapsed_seconds = 0
    north.commit()
    while compute_unexpirable_id_time_ms(north.machine.registers) == ceiling_ms:
        grid.time_ms += 10_000
        elapsed_seconds += 10
        north.commit()

    assert 48 * 60 + 10 <= elapsed_seconds // 60 <= 48 * 60 + 11


def test_operator_confirms_the_closest_clock(grid):
    for node in grid.simulation.nodes:
        node.crash()
    nodes = grid.groups[NORTH].nodes
    set_clocks(nodes, 90_000)
    restart_nodes(grid, nodes, outage_seconds=3600)
    assert not confirm_time(grid, NORTH)

    set_clocks(nodes[2:], 0)
    grid.simulation.run_for(0.1)
    assert confirm_time(grid, NORTH)
    grid.simulation.run_for(0.6)
    assert abs(get_time_error_ms(grid)) < 1000


def test_regions_whose_clocks_are_wrong_in_opposite_directions_confirm_each_other():
    grid = SimulatedGrid(0, lines=[(NORTH, CENTRAL)], is_started=False)
    set_clocks(grid.groups[NORTH].nodes, 9000)
    set_clocks(grid.groups[CENTRAL].nodes, -9000)
    grid.simulation.run_for(1.0)
    restart_nodes(grid, grid.groups[NORTH].nodes)

    assert get_clock_state(grid) == "synchronized"
    book_shift(grid, CENTRAL)


def test_other_regions_confirm_no_step_away_from_their_time(grid):
    set_clocks(grid.groups[NORTH].nodes, 15_000)
    grid.simulation.run_for(1.0)

    assert abs(get_time_error_ms(grid)) < 1000


def test_limits_hold_in_true_time_under_clock_steps():
    counts = sum(map(run_clock_scenario, CLOCK_SEEDS), Counter())

    assert counts["ahead"] > 0 and counts["synchronized"] > 0 and counts["limit_changes"] > 0


def plant_rules_of_version_3(monkeypatch):
    set_register = StateMachine._set_register

    def set_old_version(machine, name, value):
        set_register(machine, name, 3 if name == "entry_version" else value)

    monkeypatch.setattr(StateMachine, "_set_register", set_old_version)


def plant_unchecked_caller_time(monkeypatch):
    monkeypatch.setattr(control_service, "_check_caller_time", lambda *_: None)


@pytest.mark.parametrize(
    ("plant_bug", "active_version"),
    # A snapshot with the planted version omits the state of version 6.
    [(plant_rules_of_version_3, 5), (plant_unchecked_caller_time, 6)],
)
def test_clock_steps_find_a_missing_rule(monkeypatch, plant_bug, active_version):
    plant_bug(monkeypatch)

    with pytest.raises(AssertionError, match=r"overloaded line|released while its site runs it"):
        for seed in CLOCK_SEEDS:
            run_clock_scenario(seed, active_version=active_version)
