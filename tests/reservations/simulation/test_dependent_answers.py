"""Answers that would be wrong after a later vote, a recovery or many later changes."""

import pytest
from msgspec.structs import astuple, replace

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, Status
from cerise.protocol.control import AttestStopped, ReadTotals, ScanShifts, SetLimit, ShiftFilter
from cerise.reservations.state import audit_trail, line_replication, lines, tombstones
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader, get_line_status
from tests.reservations.simulation.test_simulation import copy_first_disk
from tests.reservations.support import CENTRAL, NORTH, NORTH_TO_CENTRAL, SOUTH, create_change


@pytest.mark.parametrize("call_type", [ReadTotals, ScanShifts])
@pytest.mark.parametrize("direction", [None, NORTH_TO_CENTRAL])
@pytest.mark.parametrize("is_replacement", [False, True])
def test_export_of_an_ended_period_awaits_a_shift_that_was_held_in_it(
    call_type, direction, is_replacement
):
    grid = SimulatedGrid(0, start_seconds=295.0)
    base = grid.request_shift(NORTH, CENTRAL, 1000, START_INTERVAL)
    grid.simulation.network.remote_latency_seconds = 0.04
    end_ms = (START_INTERVAL + 1) * INTERVAL_MS
    grid.simulation.run_for((end_ms - grid.get_time_ms() - 40) / 1000)
    if is_replacement:
        shift = grid.request_shift(NORTH, CENTRAL, 1000, START_INTERVAL + 5, replaces=base.request)
    else:
        shift = grid.request_shift(NORTH, CENTRAL, 300_000, START_INTERVAL, 2)
    grid.simulation.run_for(0.045)
    assert not shift.statuses
    period = ShiftFilter(
        direction=direction, start_interval=START_INTERVAL, end_interval=START_INTERVAL + 1
    )

    first = call_leader(grid, call_type(filter=period), region=NORTH)

    assert shift.statuses == {Status.ACCEPTED}
    grid.simulation.run_for(0.5)
    if call_type is ReadTotals:
        later = call_leader(grid, call_type(filter=period), region=NORTH)
        # The order of a route's partial sums depends on which shifts are sealed.
        assert sorted(map(astuple, first.totals)) == sorted(map(astuple, later.totals))
        assert first.next_interval == later.next_interval


def attest_beside_a_cut_off_route(grid):
    """Revoke and attest a shift of central whose only participant is south."""
    grid.acknowledges_revocations = False
    shift = grid.request_shift(CENTRAL, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    grid.simulation.network.partition(*(grid.groups[x].node_names for x in (CENTRAL, SOUTH)))
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(0.5)
    grid.history.stop_load(shift)
    change = create_change(AttestStopped, operator_index=0, site_index=None)
    return change, call_leader(grid, change)


def test_recovery_revokes_no_shift_that_was_booked_after_an_attestation():
    grid = SimulatedGrid(0)
    backup = copy_first_disk(grid, CENTRAL)
    attest_beside_a_cut_off_route(grid)
    call_leader(grid, create_change(SetLimit, limit_kw=400_000))
    transit = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.5)

    grid.force_recovery(*backup)
    grid.simulation.network.heal()
    grid.simulation.run_for(5)

    assert transit.statuses in ({Status.ACCEPTED}, {Status.REFUSED})


def test_attestation_is_pending_until_the_route_has_the_revocation():
    grid = SimulatedGrid(0)

    change, result = attest_beside_a_cut_off_route(grid)

    assert (result.status, result.shift_count) == ("pending", 1)
    assert get_line_status(grid).intervals[2].held_kw == 300_000
    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    assert call_leader(grid, change).status == "applied"
    assert get_line_status(grid).intervals[2].held_kw == 0


@pytest.mark.parametrize("fault", [None, "restart", "recovery"])
def test_change_that_has_left_the_audit_trail_is_not_applied_again(monkeypatch, fault):
    monkeypatch.setattr(lines, "MAX_CHANGE_COUNT", 4)
    monkeypatch.setattr(line_replication, "MAX_COPIED_RECORD_COUNT", 2)
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    backup = copy_first_disk(grid, CENTRAL)
    changes = [create_change(SetLimit, limit_kw=limit_kw) for limit_kw in range(9, 0, -1)]
    for change in changes:
        assert call_leader(grid, change).status == "applied"
    grid.simulation.run_for(1)
    if fault == "recovery":
        grid.force_recovery(*backup)
    elif fault == "restart":
        for node in grid.groups[CENTRAL].nodes:
            node.restart()
    grid.simulation.run_for(5)

    results = [call_leader(grid, change) for change in reversed(changes)]

    assert get_line_status(grid).intervals[0].limit_kw == 1
    assert results[0].status == "applied"
    assert isinstance(results[-1], InputError) and "was committed" in str(results[-1])
    assert call_leader(grid, replace(changes[0], change_id="new")).status == "applied"


@pytest.mark.parametrize("version", [6, 7])
def test_dropped_ids_are_bounded(monkeypatch, version):
    monkeypatch.setattr(lines, "MAX_CHANGE_COUNT", 1)
    monkeypatch.setattr(audit_trail, "MAX_DROPPED_ID_COUNT", 2)
    monkeypatch.setattr(tombstones, "MAX_TOMBSTONE_COUNT", 2)
    grid = SimulatedGrid(0, active_version=version)
    changes = [create_change(SetLimit, limit_kw=1) for _ in range(5)]
    for change in changes:
        call_leader(grid, change)
        grid.simulation.run_for(1)

    trail = grid.get_machine(CENTRAL).lines.settings.trail

    assert list(map(trail.is_dropped, changes)) == [False, False, True, True, False]
