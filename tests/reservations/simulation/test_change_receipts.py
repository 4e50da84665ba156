"""A line change is `applied` only once another region could reveal its loss."""

import pytest

from cerise.cli.line import _format_result
from cerise.errors import UnavailableError
from cerise.protocol.codes import Status
from cerise.protocol.control import ChangeResult, SetClosed, SetLimit, SetQuota
from cerise.protocol.lines import describe_result
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.node import line_service
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import (
    call_leader,
    create_booked_grid,
    get_line_status,
)
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.support import CENTRAL, NORTH, SOUTH, create_change


@pytest.mark.parametrize(
    ("change_type", "fields"),
    [
        (SetLimit, {"limit_kw": 100}),
        (SetClosed, {"closed": True}),
        (SetQuota, {"operator_index": 0, "quota_kw": 100}),
    ],
)
def test_change_is_pending_until_another_region_has_it(change_type, fields):
    grid, change = SimulatedGrid(0), create_change(change_type, **fields)
    isolate_replicas(grid, CENTRAL)

    for _ in range(2):
        result = call_leader(grid, change)
        assert result == ChangeResult("pending")
    assert change.change_id in grid.get_machine(CENTRAL).lines.records
    text = _format_result(describe_result(grid.alliance.topology, change, result))
    assert "no other region has received it" in text

    grid.simulation.network.heal()
    grid.simulation.run_for(0.1)
    assert call_leader(grid, change).status == "applied"


def test_region_that_is_cut_off_replies_without_waiting():
    grid = SimulatedGrid(0)
    isolate_replicas(grid, CENTRAL)
    grid.simulation.run_for(1)
    start_seconds = grid.simulation.now

    assert call_leader(grid, create_change(SetClosed, closed=True)) == ChangeResult("pending")
    assert grid.simulation.now - start_seconds < 0.05


def test_wait_for_reachable_regions_is_shorter_than_an_attempt_of_a_client(monkeypatch):
    grid = SimulatedGrid(0)
    monkeypatch.setattr(PeerChannel, "is_acknowledged", lambda *_: False)
    start_seconds = grid.simulation.now

    assert call_leader(grid, create_change(SetClosed, closed=True)) == ChangeResult("pending")
    assert grid.simulation.now - start_seconds < 0.5


def test_region_that_is_cut_off_curtails():
    grid = SimulatedGrid(0)
    shift = grid.request_shift(CENTRAL, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    isolate_region(grid, CENTRAL)

    result = call_leader(grid, create_change(SetLimit, limit_kw=100, curtail=True))
    grid.simulation.run_for(1)

    assert (result.status, result.shift_count) == ("pending", 1)
    assert shift.last_status == Status.REVOKED
    assert get_line_status(grid).intervals[2].limit_kw == 100


@pytest.mark.parametrize("version", [5, 6])
def test_change_does_not_wait_for_an_unreachable_region(version):
    grid = SimulatedGrid(0, active_version=version)
    isolate_replicas(grid, SOUTH)
    start_seconds = grid.simulation.now

    assert call_leader(grid, create_change(SetLimit, limit_kw=100)).status == "applied"
    assert grid.simulation.now - start_seconds < 0.5


def test_waiting_change_is_answered_when_leadership_ends(monkeypatch):
    grid, results = SimulatedGrid(0), []
    monkeypatch.setattr(line_service, "MAX_PEER_WAIT_TICK_COUNT", 200)
    monkeypatch.setattr(RegionLeader, "is_reachable", lambda *_: True)
    isolate_replicas(grid, CENTRAL)
    node = grid.groups[CENTRAL].get_leader()
    change = create_change(SetLimit, limit_kw=100)
    node.call_later(0, handle_call, node.application, change, results.append)
    grid.simulation.run_for(0.2)

    grid.simulation.network.isolate([node.name])
    grid.simulation.run_for(3)

    assert list(map(type, results)) == [UnavailableError]


def test_reachable_regions_have_an_applied_change():
    grid, _ = create_booked_grid()

    assert call_leader(grid, create_change(SetLimit, limit_kw=300_000)).status == "applied"

    for peer in (NORTH, SOUTH):
        sent_sequence = grid.get_machine(CENTRAL).streams.get_positions(peer)[1]
        assert grid.get_machine(peer).streams.get_positions(CENTRAL)[2] == sent_sequence
