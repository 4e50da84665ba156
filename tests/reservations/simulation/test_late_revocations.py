"""An attestation on a transit line, whose region has yet to hear of a revocation."""

import pytest
from msgspec.structs import replace

from cerise.protocol.control import AttestStopped, SetLimit
from tests.reservations.simulation.clock_scenario import confirm_time, set_clocks
from tests.reservations.simulation.nodes import withhold_messages
from tests.reservations.simulation.test_line_changes import (
    call_leader,
    create_booked_grid,
    get_line_status,
)
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import CENTRAL, NORTH, NORTH_TO_CENTRAL, SOUTH, create_change


def revoke_in_source(grid):
    change = create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)
    call_leader(grid, change, region=NORTH)
    grid.simulation.run_until(lambda: grid.get_machine(NORTH).get_register("open_count") == 1)


def create_attestation(site_index):
    return create_change(AttestStopped, operator_index=0, site_index=site_index)


def check_final_hold(grid, change, expected_kw, uncovered_count=0):
    grid.simulation.network.heal()
    for _ in range(2):
        grid.simulation.run_for(2)
        result = call_leader(grid, change)
    assert result.status == ("pending" if uncovered_count else "applied")
    assert len(result.victims) == uncovered_count
    assert get_line_status(grid).intervals[2].held_kw == expected_kw


@pytest.mark.parametrize("version", [5, 6])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_attestation_is_pending_while_a_source_is_cut_off(changes_leader, version):
    grid, shift = create_booked_grid(active_version=version)
    isolate_region(grid, NORTH)
    revoke_in_source(grid)
    grid.simulation.run_for(1)
    change = create_attestation(shift.site_key)

    assert call_leader(grid, change).status == "pending"
    if changes_leader:
        grid.groups[CENTRAL].get_leader().restart()
    grid.simulation.run_for(70)
    assert call_leader(grid, change).status == "pending"
    grid.simulation.network.heal()
    grid.simulation.run_for(2)
    check_final_hold(grid, replace(change, change_id="second"), 0)


@pytest.mark.parametrize("gap_seconds", [1, 59, 61])
def test_attestation_covers_an_earlier_revocation_of_a_cut_off_source(gap_seconds):
    grid, shift = create_booked_grid()
    isolate_region(grid, NORTH)
    revoke_in_source(grid)
    grid.simulation.run_for(gap_seconds - 0.5)
    change = create_attestation(shift.site_key)
    call_leader(grid, change)

    # The two regions' clocks cannot order the revocation and the call.
    check_final_hold(grid, change, 300_000, uncovered_count=1)
    check_final_hold(grid, replace(change, change_id="second"), 0)


def test_attestation_covers_no_later_revocation_of_a_source_whose_clock_is_behind():
    grid, shift = create_booked_grid()
    set_clocks(grid.groups[NORTH].nodes, -5000)
    # Log time follows the clocks by 10 ms per second.
    grid.simulation.run_for(50)
    change = create_attestation(shift.site_key)
    assert call_leader(grid, change).status == "applied"
    grid.simulation.run_for(0.1)

    revoke_in_source(grid)

    check_final_hold(grid, change, 300_000)


def repeat_after_partition(grid, change):
    """Heal the network, and repeat `change` for two seconds."""
    grid.simulation.network.heal()
    for _ in range(20):
        result = call_leader(grid, change)
        grid.simulation.run_for(0.1)
    return result


def test_region_that_got_ahead_behind_a_partition_frees_no_later_revocation():
    grid, shift = create_booked_grid()
    isolate_region(grid, CENTRAL)
    set_clocks(grid.groups[CENTRAL].nodes, 120_000)
    grid.simulation.run_for(1.2)
    assert confirm_time(grid, CENTRAL, 120_000)
    grid.simulation.run_for(0.6)
    change = create_attestation(shift.site_key)
    assert call_leader(grid, change).status == "pending"
    revoke_in_source(grid)

    result = repeat_after_partition(grid, change)

    assert get_line_status(grid).intervals[2].held_kw == 300_000
    assert (result.status, len(result.victims)) == ("pending", 1)


def test_source_that_catches_up_after_a_pause_has_no_later_revocation_freed():
    """All wall clocks are right. Only north's log time has missed an unreported pause."""
    grid, shift = create_booked_grid()
    isolate_region(grid, NORTH)
    set_clocks(grid.simulation.nodes, 120_000)
    grid.simulation.run_for(1.2)
    assert all(confirm_time(grid, region, 120_000) for region in (CENTRAL, SOUTH))
    grid.simulation.run_for(0.6)
    change = create_attestation(shift.site_key)
    assert call_leader(grid, change).status == "pending"
    revoke_in_source(grid)
    grid.simulation.network.heal()
    grid.simulation.run_for(3)
    assert grid.get_machine(NORTH).get_register("log_time_ms") > grid.get_time_ms() + 110_000

    result = repeat_after_partition(grid, change)

    assert get_line_status(grid).intervals[2].held_kw == 300_000
    assert (result.status, len(result.victims)) == ("pending", 1)


@pytest.mark.parametrize("gap_seconds", [1, 61])
def test_attestation_covers_no_later_revocation_of_a_cut_off_source(gap_seconds):
    grid, shift = create_booked_grid()
    isolate_region(grid, NORTH)
    change = create_attestation(shift.site_key)
    call_leader(grid, change)
    grid.simulation.run_for(gap_seconds)

    revoke_in_source(grid)

    check_final_hold(grid, change, 300_000, uncovered_count=int(gap_seconds < 60))


def test_attestation_awaits_the_backlog_of_a_reachable_source(monkeypatch):
    grid, shift = create_booked_grid()
    withhold_messages(monkeypatch, grid, NORTH)
    revoke_in_source(grid)
    grid.simulation.call_later(0.1, monkeypatch.undo)

    assert call_leader(grid, create_attestation(shift.site_key)).shift_count == 1


def test_wait_for_a_backlog_is_shorter_than_an_attempt_of_a_client(monkeypatch):
    grid, shift = create_booked_grid()
    withhold_messages(monkeypatch, grid, NORTH)
    revoke_in_source(grid)
    # The search that follows the wait would take a random time, of up to 120 ms.
    node = grid.groups[CENTRAL].get_leader()
    node.application.host.run_job = lambda _queue, job, finish: node.call_later(0.01, finish, job())
    start_seconds = grid.simulation.now

    assert call_leader(grid, create_attestation(shift.site_key)).status == "pending"
    assert grid.simulation.now - start_seconds < 0.5


def test_attestation_does_not_wait_for_a_rebuilding_source():
    grid, shift = create_booked_grid()
    survivor = grid.groups[NORTH].nodes[0]
    isolate_region(grid, SOUTH)
    grid.force_recovery(NORTH, survivor, survivor.copy_disk())
    grid.simulation.run_for(3)
    start_seconds = grid.simulation.now

    call_leader(grid, create_attestation(shift.site_key))

    assert grid.simulation.now - start_seconds < 0.2


def test_attestation_needs_only_the_sources_of_its_site():
    grid, shift = create_booked_grid()
    assert call_leader(grid, create_attestation(shift.site_key)).status == "applied"

    isolate_region(grid, NORTH)

    assert call_leader(grid, create_attestation(shift.site_key + 1)).status == "applied"
