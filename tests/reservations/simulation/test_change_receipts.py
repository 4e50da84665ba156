"""A line change is `applied` only once other regions have it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import click
import pytest

from cerise.cli import line
from cerise.cli.line_options import format_result
from cerise.client import line_changes
from cerise.errors import UnavailableError
from cerise.protocol.changes import ClosureChange, encode_change
from cerise.protocol.codes import Status
from cerise.protocol.control import ChangeResult, SetClosed, SetLimit, SetQuota
from cerise.protocol.lines import describe_result
from cerise.reservations.node import line_receipts
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.state.line_replication import LineReplication
from tests.reservations.simulation.clock_scenario import HOUR_MS
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import (
    call_leader,
    create_booked_grid,
    get_line_status,
)
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.simulation.test_wrong_clocks import adopt_wrong_time, book_shift
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, CHAIN, NORTH, SOUTH, create_change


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
    text = format_result(describe_result(grid.alliance.topology, change, result))
    assert "too few other regions have confirmed it" in text
    assert get_line_status(grid).pending

    grid.simulation.network.heal()
    grid.simulation.run_for(0.1)
    assert call_leader(grid, change).status == "applied"
    assert not get_line_status(grid).pending


def test_region_that_is_cut_off_replies_without_waiting():
    grid = SimulatedGrid(0)
    isolate_replicas(grid, CENTRAL)
    grid.simulation.run_for(1)
    start_seconds = grid.simulation.now

    assert call_leader(grid, create_change(SetClosed, closed=True)) == ChangeResult("pending")
    assert grid.simulation.now - start_seconds < 0.05


@pytest.mark.parametrize("version", [5, 6])
def test_wait_for_reachable_regions_is_shorter_than_an_attempt_of_a_client(monkeypatch, version):
    grid = SimulatedGrid(0, active_version=version)
    monkeypatch.setattr(LineReplication, "send_receipts", lambda _: None)
    monkeypatch.setattr(PeerStreams, "is_acknowledged", lambda *_: False)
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
    assert shift.statuses == {Status.ACCEPTED, Status.REVOKED}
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
    monkeypatch.setattr(line_receipts, "MAX_PEER_WAIT_TICK_COUNT", 200)
    monkeypatch.setattr(PeerStreams, "is_reachable", lambda *_: True)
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


def test_limit_of_a_caller_that_is_as_far_ahead_is_not_applied():
    grid = SimulatedGrid(0)
    book_shift(grid)
    adopt_wrong_time(grid, CENTRAL, 2 * HOUR_MS)

    with patch.object(grid, "get_time_ms", return_value=grid.get_time_ms() + 2 * HOUR_MS):
        grid.control_room.set_limit(CENTRAL_TO_SOUTH, 0)
    grid.simulation.run_for(0.5)

    assert grid.control_room.applied_count == 0


def test_limit_is_not_applied_in_the_last_seconds_of_a_running_shift():
    grid = SimulatedGrid(0, start_seconds=280.0)
    shift = grid.request_shift(NORTH, SOUTH, 1000, grid.get_current_interval())
    adopt_wrong_time(grid, CENTRAL, 25_000)

    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 0)
    grid.simulation.run_for(0.5)

    assert not (shift.is_running and grid.control_room.applied_count)


@pytest.mark.parametrize("ahead_regions", [[CENTRAL], [NORTH, CENTRAL, SOUTH]])
def test_limit_is_committed_at_once_and_applied_when_its_interval_begins(ahead_regions):
    grid = SimulatedGrid(0, start_seconds=285.0)
    for region in ahead_regions:
        adopt_wrong_time(grid, region, 25_000)

    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 0)
    grid.simulation.run_for(299.5 - grid.simulation.now)

    assert get_line_status(grid).intervals[0].limit_kw == 0
    assert grid.control_room.applied_count == 0
    grid.simulation.run_for(2)
    assert grid.control_room.applied_count == 1


def test_change_needs_half_of_the_peers():
    grid, change = (
        SimulatedGrid(0, lines=(*CHAIN, (SOUTH, 3))),
        create_change(SetClosed, closed=True),
    )
    for region in (NORTH, SOUTH):
        isolate_replicas(grid, region)

    assert call_leader(grid, change).status == "pending"
    grid.simulation.network.heal()
    isolate_replicas(grid, NORTH)
    grid.simulation.run_for(1)
    assert call_leader(grid, change).status == "applied"


def test_command_repeats_a_change_until_it_is_applied(monkeypatch):
    async def change_line(_line, _source, change):
        grid.simulation.run_for(0.3)
        call = encode_change(topology, CENTRAL_TO_SOUTH, change)
        results.append(describe_result(topology, call, call_leader(grid, call)))
        return results[-1]

    monkeypatch.setattr(line_changes, "POLL_SECONDS", 0)
    grid, results = SimulatedGrid(0), []
    topology, client = (
        grid.alliance.topology,
        SimpleNamespace(change_line=change_line, timeout_seconds=60),
    )
    access = SimpleNamespace(
        topology=topology,
        find_token=lambda *_, **__: "",
        run_client=lambda _, use: asyncio.run(use(client)),
    )
    isolate_replicas(grid, CENTRAL)
    grid.simulation.call_later(2, grid.simulation.network.heal)

    with click.Context(line.command):
        line._apply_change(access, "line1", "region1", ClosureChange(closed=True))

    assert [result.status for result in results[-3:]] == ["pending", "pending", "applied"]
    assert len(grid.get_machine(CENTRAL).lines.records) == 1
