"""A region gives no result that a message which it still lacks may contradict."""

import asyncio
import inspect
from datetime import UTC, datetime
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.cli import line
from cerise.client.export import ExportQuery
from cerise.client.settlement import EnergySummary
from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import (
    ListLines,
    ReadEvents,
    ReadTotals,
    ScanShifts,
    SetLimit,
    ShiftFilter,
)
from cerise.protocol.lines import describe_lines
from cerise.protocol.records import SHIFT_DTYPE
from cerise.protocol.shifts import get_interval_start
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.nodes import withhold_messages
from tests.reservations.simulation.test_line_changes import call_leader, create_booked_grid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)

LINE = ShiftFilter(direction=CENTRAL_TO_SOUTH)


def isolate_replicas(grid, region):
    grid.simulation.network.isolate(grid.groups[region].node_names)


@pytest.mark.parametrize("kind", [Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION])
def test_transit_export_fails_until_it_has_the_termination(kind):
    grid, shift = create_booked_grid()
    if kind == Kind.ACKNOWLEDGE_REVOCATION:
        call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
        grid.simulation.run_for(1)
    grid.simulation.network.partition(
        grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names, True
    )
    grid.history.stop_load(shift)
    grid.submit(shift, kind)
    grid.simulation.run_for(0.05)

    for call in (ReadTotals(filter=LINE), ScanShifts(filter=LINE)):
        assert isinstance(call_leader(grid, call), UnavailableError)
    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    own_totals = call_leader(grid, ReadTotals(), region=NORTH).totals
    assert call_leader(grid, ReadTotals(filter=LINE)).totals == own_totals != []


def test_transit_export_fails_while_the_source_has_a_backlog(monkeypatch):
    grid, shift = create_booked_grid()
    withhold_messages(monkeypatch, grid, NORTH)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_until(lambda: not grid.get_machine(NORTH).unprotected.is_empty)

    assert isinstance(call_leader(grid, ReadTotals(filter=LINE)), UnavailableError)


def test_transit_export_needs_only_the_sources_of_its_shifts():
    grid, _ = create_booked_grid()
    isolate_replicas(grid, SOUTH)
    assert call_leader(grid, ReadTotals(filter=LINE)).totals
    assert call_leader(grid, ScanShifts(filter=LINE)).rows


def test_transit_export_serves_a_period_before_the_partition():
    grid = SimulatedGrid(0)
    grid.request_shift(NORTH, SOUTH, 300, START_INTERVAL)
    while grid.get_current_interval() == START_INTERVAL:
        grid.simulation.run_for(1)
    grid.simulation.run_for(62)
    isolate_replicas(grid, NORTH)
    past = replace(LINE, end_interval=START_INTERVAL + 1)
    assert call_leader(grid, ReadTotals(filter=past)).totals
    assert call_leader(grid, ScanShifts(filter=LINE)).rows


def test_transit_export_serves_a_past_period_of_a_running_shift():
    grid = SimulatedGrid(0)
    grid.request_shift(NORTH, SOUTH, 300, START_INTERVAL, 6)
    grid.simulation.run_for(0.5)
    accepted_seconds = call_leader(grid, ListLines()).current_time_ms / 1000
    grid.simulation.run_for(62)
    isolate_replicas(grid, NORTH)
    for seconds, is_refused in ((0, False), (5, True)):
        end = datetime.fromtimestamp(accepted_seconds + seconds, UTC)
        period = ExportQuery(end=end).create_summary_filter(CENTRAL_TO_SOUTH)
        moment = ExportQuery(moment=end).create_filter(CENTRAL_TO_SOUTH)
        for call in ReadTotals(filter=period), ScanShifts(filter=period):
            assert isinstance(call_leader(grid, call), UnavailableError) == is_refused
        assert isinstance(call_leader(grid, ScanShifts(filter=moment)), UnavailableError)
        increment = ExportQuery(end=end, since=end).create_filter(CENTRAL_TO_SOUTH)
        assert isinstance(call_leader(grid, ScanShifts(filter=increment)), UnavailableError)


def test_rows_of_a_past_period_show_no_outdated_status():
    grid = SimulatedGrid(0)
    shift = grid.request_shift(NORTH, SOUTH, 300, START_INTERVAL, 6)
    while grid.get_current_interval() == START_INTERVAL:
        grid.simulation.run_for(1)
    grid.simulation.run_for(62)
    isolate_replicas(grid, CENTRAL)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_until(lambda: Status.CANCELLING in shift.statuses)
    query = ExportQuery(end=get_interval_start(START_INTERVAL + 1))
    period = query.create_filter(CENTRAL_TO_SOUTH)

    assert isinstance(call_leader(grid, ScanShifts(filter=period)), UnavailableError)
    assert call_leader(grid, ReadTotals(filter=period)).totals
    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    rows = np.frombuffer(call_leader(grid, ScanShifts(filter=period)).rows, SHIFT_DTYPE)
    assert rows["status"].tolist() == [Status.CANCELLED]


def test_summary_serves_an_interval_that_outlasts_the_source():
    grid = SimulatedGrid(0)
    grid.request_shift(NORTH, SOUTH, 300, START_INTERVAL, 6)
    grid.simulation.run_for(0.5)
    end = datetime.fromtimestamp(call_leader(grid, ListLines()).current_time_ms / 1000, UTC)
    grid.simulation.run_for(62)

    async def read_totals(_region, shift_filter):
        return call_leader(grid, ReadTotals(filter=shift_filter)).totals

    async def scan_pages(_region, shift_filter):
        yield call_leader(grid, ScanShifts(filter=shift_filter))

    def read_summary():
        summary, client = EnergySummary(), mock.Mock(read_totals=read_totals, scan_pages=scan_pages)
        asyncio.run(summary.add_region(client, "", CENTRAL_TO_SOUTH, ExportQuery(end=end)))
        return summary.create_table(grid.alliance.topology).to_pylist()

    (expected,) = read_summary()
    isolate_replicas(grid, NORTH)
    assert read_summary() == [expected]


def test_totals_of_an_interval_that_outlasts_the_source_are_refused():
    grid = SimulatedGrid(0)
    grid.request_shift(NORTH, SOUTH, 300, START_INTERVAL, 6)
    grid.simulation.run_for(0.5)
    end = datetime.fromtimestamp(call_leader(grid, ListLines()).current_time_ms / 1000, UTC)
    grid.simulation.run_for(62)
    isolate_replicas(grid, NORTH)
    call = ReadTotals(filter=ExportQuery(end=end).create_filter(CENTRAL_TO_SOUTH))
    assert isinstance(call_leader(grid, call), UnavailableError)


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("region", [NORTH, SOUTH])
def test_incremental_export_needs_the_sources_of_earlier_shifts(region, changes_leader):
    grid, _ = create_booked_grid()
    timestamp = grid.get_machine(CENTRAL).get_register("timestamp")
    isolate_replicas(grid, region)
    if changes_leader:
        grid.groups[CENTRAL].get_leader().crash()
        grid.simulation.run_for(2)
    result = call_leader(grid, ScanShifts(filter=replace(LINE, after_timestamp=timestamp)))
    assert isinstance(result, UnavailableError) if region == NORTH else result.rows == b""


def test_transit_export_fails_while_its_source_rebuilds():
    grid, shift = create_booked_grid()
    survivor = grid.groups[NORTH].nodes[0]
    old_disk = survivor.copy_disk()
    names = {region: grid.groups[region].node_names for region in (NORTH, CENTRAL)}
    grid.simulation.network.partition(names[NORTH], names[CENTRAL], True)
    grid.history.stop_load(shift)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)
    isolate_replicas(grid, SOUTH)
    grid.force_recovery(NORTH, survivor, old_disk)
    grid.simulation.network.heal()
    isolate_replicas(grid, SOUTH)
    grid.simulation.run_for(3)
    assert grid.get_machine(NORTH).recovery.awaited_mask == 1 << SOUTH

    for call in (ReadTotals(filter=LINE), ScanShifts(filter=LINE)):
        assert isinstance(call_leader(grid, call), UnavailableError)
    grid.simulation.network.heal()
    grid.simulation.run_for(3)
    rows = np.frombuffer(call_leader(grid, ScanShifts(filter=LINE)).rows, SHIFT_DTYPE)
    assert rows["status"].tolist() == [Status.CANCELLED]


def start_stalled_rebuild(grid, survivor, old_disk):
    isolate_replicas(grid, CENTRAL)
    grid.force_recovery(NORTH, survivor, old_disk)
    grid.simulation.run_for(3)
    assert grid.get_machine(NORTH).recovery.awaited_mask == 1 << CENTRAL


def test_log_time_is_available_during_a_rebuild():
    grid = SimulatedGrid(0)
    survivor = grid.groups[NORTH].nodes[0]
    start_stalled_rebuild(grid, survivor, survivor.copy_disk())
    report = call_leader(grid, ListLines(include_directions=False), region=NORTH)
    assert report.directions == []
    assert report.current_time_ms >= report.log_time_ms > 0


def test_lines_are_listed_only_after_the_rebuild():
    grid = SimulatedGrid(0)
    survivor = grid.groups[NORTH].nodes[0]
    old_disk = survivor.copy_disk()
    grid.request_shift(NORTH, CENTRAL, 300)
    grid.simulation.run_for(0.5)
    start_stalled_rebuild(grid, survivor, old_disk)

    call = ListLines(start_interval=START_INTERVAL + 2, interval_count=1)
    assert isinstance(call_leader(grid, call, region=NORTH), UnavailableError)
    grid.simulation.network.heal()
    grid.simulation.run_for(3)
    assert call_leader(grid, call, region=NORTH).directions[0].booked_kw == [300]


@pytest.mark.parametrize("kind", [Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION])
@pytest.mark.parametrize("version", [5, 6])
def test_request_during_a_rebuild_adds_no_second_termination(kind, version):
    grid = SimulatedGrid(0, active_version=version)
    grid.acknowledges_revocations = False
    survivor = grid.groups[NORTH].nodes[0]
    shift = grid.request_shift(NORTH, CENTRAL, 300)
    grid.simulation.run_for(0.5)
    old_disk = survivor.copy_disk()
    change = create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)
    call_leader(grid, change, region=NORTH)
    grid.simulation.run_for(1)
    start_stalled_rebuild(grid, survivor, old_disk)

    grid.history.stop_load(shift)
    grid.submit(shift, kind)
    grid.simulation.run_for(1)
    assert shift.last_status == Status.REJECTED
    grid.simulation.network.heal()
    grid.simulation.run_for(3)
    page = call_leader(grid, ReadEvents(cursor=0), region=NORTH)
    events = np.frombuffer(page.rows, SHIFT_DTYPE)[["status", "reason"]].tolist()
    assert set(events) == {(Status.ACCEPTED, Reason.NONE), (Status.REVOKED, Reason.CURTAILED)}
    assert Status.CANCELLING not in shift.statuses
    assert grid.get_machine(NORTH).get_register("open_count") == 0


@pytest.mark.parametrize("version", [5, 6])
def test_known_revocation_is_acknowledged_during_a_rebuild(version):
    grid, shift = create_booked_grid(active_version=version)
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)
    survivor = grid.groups[NORTH].nodes[0]
    start_stalled_rebuild(grid, survivor, survivor.copy_disk())
    assert grid.get_machine(NORTH).get_register("open_count") == 1

    grid.history.stop_load(shift)
    grid.submit(shift, Kind.ACKNOWLEDGE_REVOCATION)
    grid.simulation.run_for(1)
    if version == 6:
        # It is rejected with `rebuilding`, and the site repeats it.
        assert grid.get_machine(NORTH).get_register("open_count") == 1
        grid.simulation.network.heal()
        grid.simulation.run_for(3)
    assert grid.get_machine(NORTH).get_register("open_count") == 0


@pytest.mark.parametrize("version", [5, 6])
def test_cancelled_shift_does_not_read_cancelling_after_a_recovery(version):
    grid = SimulatedGrid(0, active_version=version)
    survivor = grid.groups[NORTH].nodes[0]
    old_disk = survivor.copy_disk()
    shift, other_shift = (grid.request_shift(NORTH, SOUTH, 300) for _ in range(2))
    grid.simulation.run_for(0.5)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)
    assert shift.last_status == Status.CANCELLED
    start_stalled_rebuild(grid, survivor, old_disk)

    def look_up_statuses():
        statuses = set()
        for _ in range(1000):
            grid.submit(shift, Kind.LOOKUP)
            grid.simulation.run_for(0.001)
            statuses.add(shift.last_status)
        return statuses

    assert Status.CANCELLING not in look_up_statuses()
    assert shift.last_status == Status.REJECTED
    grid.simulation.network.heal()
    assert look_up_statuses() == {Status.REJECTED, Status.CANCELLED}
    isolate_replicas(grid, SOUTH)
    for kind in (Kind.CANCEL, Kind.LOOKUP):
        grid.submit(other_shift, kind)
        grid.simulation.run_for(0.2)
        assert other_shift.last_status == Status.CANCELLING


def test_line_show_prints_the_direction_of_the_available_region(monkeypatch, capsys):
    grid = SimulatedGrid(0)
    topology = grid.alliance.topology
    grid.simulation.run_for(0.5)
    statuses = describe_lines(topology, call_leader(grid, ListLines()))[:1]
    fetch_statuses = mock.Mock(side_effect=[UnavailableError("rebuilding"), statuses])
    monkeypatch.setattr(line, "_fetch_statuses", fetch_statuses)
    show_line = inspect.unwrap(line.show_line.callback)
    with pytest.raises(SystemExit, match="4"):
        show_line(mock.Mock(topology=topology), statuses[0].line, None, None, None, None)
    output = capsys.readouterr()
    assert "from region1 to region0" in output.out
    assert "region region0 is missing" in output.err
