"""What the leader answers to line changes, and whether the answers stay true."""

import asyncio
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.cli.client_options import parse_change_window
from cerise.cli.line import _acknowledge_routes
from cerise.client.export import ExportQuery
from cerise.config.units import format_time
from cerise.errors import InputError, UnavailableError
from cerise.protocol.changes import ClosureChange, LimitChange, SiteAcknowledgement, encode_change
from cerise.protocol.codes import Kind
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    ListLines,
    ReadTotals,
    ScanShifts,
    SetClosed,
    SetLimit,
    SetQuota,
    ShiftFilter,
)
from cerise.protocol.lines import describe_lines, describe_result, find_direction
from cerise.protocol.shifts import get_interval_start
from cerise.reservations.node import line_reports
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.state import lines, validation
from cerise.reservations.state.lines import FUTURE_INTERVAL_COUNT
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_NORTH,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)


def call_leader(grid, call, copy_count=1, region=CENTRAL):
    """Send copies of `call` to the region's leader at once, and return the first result."""
    results, node = [], grid.groups[region].get_leader()
    for _ in range(copy_count):
        node.call_later(0, handle_call, node.application, call, results.append)
    grid.simulation.run_until(lambda: len(results) == copy_count)
    return results[0]


def get_line_status(grid, start_interval=None):
    report = call_leader(grid, ListLines(start_interval=start_interval, interval_count=3))
    return describe_lines(grid.alliance.topology, report)[-1]


def create_booked_grid(**options):
    grid = SimulatedGrid(0, **options)
    grid.acknowledges_revocations = False
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.5)
    return grid, shift


def create_range_change(grid, change_type, start, end, **fields):
    change = change_type(start=get_interval_start(start), end=get_interval_start(end), **fields)
    return encode_change(grid.alliance.topology, CENTRAL_TO_SOUTH, change)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_late_copy_of_a_refused_limit_is_refused(changes_leader):
    grid, shift = create_booked_grid()
    change = create_change(SetLimit, limit_kw=200_000)
    refusal = call_leader(grid, change)
    grid.submit(shift, Kind.CANCEL)
    if changes_leader:
        grid.groups[CENTRAL].get_leader().crash()
    grid.simulation.run_for(2)
    assert call_leader(grid, create_change(SetLimit, limit_kw=100)).status == "applied"

    assert refusal.status == "refused" and call_leader(grid, change) == refusal
    assert get_line_status(grid).intervals[2].limit_kw == 100


def test_copy_of_an_uncommitted_limit_does_not_enter_the_log():
    grid, _ = create_booked_grid()

    result = call_leader(grid, create_change(SetLimit, limit_kw=200_000), copy_count=2)

    assert isinstance(result, UnavailableError)


def test_snapshot_keeps_refused_limits():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 300_000)
    change = create_change(SetLimit, limit_kw=1)
    (result,) = central.commit(changes=[change])

    central.restore_snapshot(central.take_snapshot())

    assert central.machine.lines.find_refusal(change) == result.excess[0]


@pytest.mark.parametrize(
    ("limit_kw", "expected_kw"), [(500_000, [400_000, 500_000, 400_000]), (7, [7, 7, 7])]
)
def test_partly_covered_interval_has_the_lower_limit(limit_kw, expected_kw):
    grid, start = SimulatedGrid(0), START_INTERVAL + 5
    change = create_range_change(grid, LimitChange, start + 0.8, start + 2.2, limit_kw=limit_kw)

    assert [call_leader(grid, change).status for _ in range(2)] == ["applied"] * 2
    assert [each.limit_kw for each in get_line_status(grid, start).intervals] == expected_kw


def test_partly_reopened_interval_stays_closed():
    grid, start = SimulatedGrid(0), START_INTERVAL + 5
    for closed in (True, False):
        call_leader(
            grid, create_range_change(grid, ClosureChange, start + 0.8, start + 2.2, closed=closed)
        )
    too_short = create_range_change(grid, ClosureChange, start + 0.2, start + 0.8, closed=False)

    assert isinstance(call_leader(grid, too_short), InputError)
    assert [each.closed for each in get_line_status(grid, start).intervals] == [True, False, True]


def test_full_audit_trail_blocks_no_other_direction(monkeypatch):
    monkeypatch.setattr(validation, "MAX_CHANGE_COUNT", 1)
    grid = SimulatedGrid(0, active_version=5)
    directions = (CENTRAL_TO_NORTH, CENTRAL_TO_NORTH, CENTRAL_TO_SOUTH)

    results = [
        call_leader(grid, create_change(SetLimit, direction, limit_kw=500_000 + index))
        for index, direction in enumerate(directions)
    ]

    assert [isinstance(result, InputError) for result in results] == [False, True, False]


@pytest.mark.parametrize("version", [5, 6])
def test_direction_with_a_full_audit_trail_can_lower_its_limit(monkeypatch, version):
    for module in (validation, lines):
        monkeypatch.setattr(module, "MAX_CHANGE_COUNT", 1)
    monkeypatch.setattr(validation, "MAX_STEP_COUNT", 1)
    grid, end = SimulatedGrid(0, active_version=version), START_INTERVAL + 9
    call_leader(grid, create_change(SetLimit, limit_kw=1))

    for change in (
        create_change(SetLimit, limit_kw=0, end_interval=end),
        create_change(SetClosed, closed=True, start_interval=end - 1, end_interval=end),
        create_change(SetClosed, closed=True, end_interval=end + 1),
        create_change(SetQuota, operator_index=0, quota_kw=9),
        create_change(SetQuota, operator_index=0, quota_kw=8),
    ):
        assert call_leader(grid, change).status == "applied"

    status = get_line_status(grid)
    assert (status.intervals[0].limit_kw, status.intervals[0].closed) == (0, True)
    assert status.quota_kw_by_operator == {"operator": 8}
    for change in (
        create_change(SetLimit, limit_kw=1, end_interval=end),
        create_change(SetClosed, closed=False, end_interval=end),
    ):
        assert isinstance(call_leader(grid, change), InputError)


def test_limit_stays_pending_after_its_record_has_left_the_audit_trail(monkeypatch):
    monkeypatch.setattr(lines, "MAX_CHANGE_COUNT", 1)
    grid, _ = create_booked_grid()
    call_leader(grid, create_change(SetLimit, limit_kw=7, curtail=True))
    call_leader(grid, create_change(SetLimit, limit_kw=1, start_interval=START_INTERVAL + 9))

    changes = get_line_status(grid).changes

    assert [(each.power_kw, each.pending) for each in changes] == [(7, True), (1, False)]


@pytest.mark.parametrize("offset", [FUTURE_INTERVAL_COUNT - 1, 30 * 288])
def test_distant_limit_stays_readable_after_many_later_changes(monkeypatch, offset):
    monkeypatch.setattr(line_reports, "_REPORTED_CHANGE_COUNT", 1)
    grid, start = SimulatedGrid(0), START_INTERVAL + offset
    call_leader(grid, create_change(SetLimit, limit_kw=7, start_interval=start + 1))
    for limit_kw in (1, 2):
        call_leader(grid, create_change(SetLimit, limit_kw=limit_kw, end_interval=start - 1))

    status = get_line_status(grid, start)

    assert [each.limit_kw for each in status.intervals] == [400_000, 7, 7]
    assert [each.power_kw for each in status.changes] == [7, 2]


def test_window_before_the_ledger_is_refused_with_a_time():
    error = call_leader(SimulatedGrid(0), ListLines(start_interval=START_INTERVAL - 300))

    assert isinstance(error, InputError)
    assert format_time((START_INTERVAL - 256) * 300) in str(error)


def test_limit_stays_pending_after_many_later_changes(monkeypatch):
    monkeypatch.setattr(line_reports, "_REPORTED_CHANGE_COUNT", 1)
    grid, _ = create_booked_grid()
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    call_leader(grid, create_change(SetLimit, limit_kw=1, start_interval=START_INTERVAL + 9))

    assert get_line_status(grid).pending


def test_acknowledgement_on_a_transit_line_counts_no_shift():
    grid, shift = create_booked_grid()
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)

    result = call_leader(grid, create_change(AcknowledgeSite, site_key=shift.site_key))

    assert result.shift_count == 0 and get_line_status(grid).pending


def acknowledge_routes(grid, site_index, silent_source=None):
    topology = grid.alliance.topology

    async def change_line(line, source, change):
        if source == silent_source:
            raise UnavailableError("no answer")
        call = encode_change(topology, find_direction(topology, line, source), change)
        result = call_leader(grid, call, region=topology.get_region_index(source))
        assert not isinstance(result, InputError)
        grid.simulation.run_for(0.2)
        return describe_result(topology, call, result)

    client = SimpleNamespace(alliance=grid.alliance, change_line=change_line, timeout_seconds=3)
    client.have_never_started = mock.AsyncMock(return_value=False)
    return asyncio.run(_acknowledge_routes(client, SiteAcknowledgement(site_index=site_index)))


def test_command_acknowledges_two_lines_of_one_region():
    grid = SimulatedGrid(0)
    grid.acknowledges_revocations = False
    for destination, direction in ((NORTH, CENTRAL_TO_NORTH), (SOUTH, CENTRAL_TO_SOUTH)):
        shift = grid.request_shift(CENTRAL, destination, 5)
        grid.simulation.run_for(0.5)
        call_leader(grid, create_change(SetLimit, direction, limit_kw=0, curtail=True))
        grid.history.stop_load(shift)
    grid.simulation.run_for(1)

    acknowledge_routes(grid, shift.site_key)

    assert grid.get_machine(CENTRAL).get_register("open_count") == 0


def test_attestation_awaits_a_source_that_missed_the_curtailment():
    grid, shift = create_booked_grid()
    isolate_region(grid, NORTH)
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)
    change = create_change(AttestStopped, operator_index=0, site_index=shift.site_key)
    assert call_leader(grid, change).status == "pending"

    grid.simulation.network.heal()
    for _ in range(2):
        grid.simulation.run_for(2)
        result = call_leader(grid, change)

    assert result.status == "applied" and not get_line_status(grid).pending


def test_pending_attestation_covers_no_later_revocation():
    grid, shift = create_booked_grid()
    grid.request_shift(CENTRAL, SOUTH, 50_000, start_interval=START_INTERVAL + 4)
    grid.simulation.run_for(0.5)
    isolate_region(grid, NORTH)
    call_leader(grid, create_change(SetLimit, limit_kw=60_000, curtail=True))
    grid.simulation.run_for(1)
    change = create_change(AttestStopped, operator_index=0, site_index=shift.site_key)
    assert call_leader(grid, change).status == "pending"
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)

    call_leader(grid, change)

    assert get_line_status(grid, START_INTERVAL + 4).intervals[0].held_kw == 50_000


def test_acknowledgement_reports_a_source_that_missed_the_curtailment():
    grid, shift = create_booked_grid()
    isolate_region(grid, NORTH)
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)

    _, errors = acknowledge_routes(grid, shift.site_key)

    assert "not yet revoked" in errors.get("region1", "")


def test_late_copy_of_a_refused_limit_is_rounded_like_the_first():
    grid, shift = create_booked_grid()
    start, end = START_INTERVAL + 2, START_INTERVAL + 3.5
    change = create_range_change(grid, LimitChange, start, end, limit_kw=200_000)
    assert call_leader(grid, change).status == "refused"
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)
    call_leader(grid, create_change(SetLimit, limit_kw=100))

    assert call_leader(grid, change).status == "refused"


def test_curtailment_counts_its_own_shifts_also_when_repeated():
    grid, _ = create_booked_grid()
    grid.request_shift(CENTRAL, SOUTH, 5, start_interval=START_INTERVAL + 4)
    grid.simulation.run_for(0.5)
    call_leader(grid, create_change(SetLimit, limit_kw=6, curtail=True))
    change = create_change(SetLimit, limit_kw=0, curtail=True, start_interval=START_INTERVAL + 4)

    for _ in range(2):
        assert call_leader(grid, change).shift_count == 1
        grid.simulation.run_for(1)


def test_preview_lists_shifts_without_curtail_and_with_a_used_id():
    grid, _ = create_booked_grid()
    call_leader(grid, earlier := create_change(SetLimit, limit_kw=350_000))

    result = call_leader(grid, replace(earlier, limit_kw=1, preview=True))

    assert (result.status, len(result.victims)) == ("refused", 1)


def test_relative_times_of_a_change_are_exact():
    earliest = datetime.now(UTC) + timedelta(seconds=1946)

    start, end = parse_change_window("+1946s", None, "7m")

    assert earliest <= start <= datetime.now(UTC) + timedelta(seconds=1946)
    assert (end - start).total_seconds() == pytest.approx(420, abs=1e-3)
    assert parse_change_window("now", None, "5m")[0] is None


def test_transit_export_awaits_the_outcome_of_an_accepted_shift():
    grid = SimulatedGrid(0)
    shift = grid.request_shift(NORTH, SOUTH, 300)
    grid.simulation.run_until(lambda: grid.get_machine(SOUTH).get_register("open_count"))
    grid.simulation.network.partition(
        grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names, True
    )
    grid.simulation.run_until(lambda: shift.is_running)
    line = ShiftFilter(direction=CENTRAL_TO_SOUTH)

    for call in (ReadTotals(filter=line), ScanShifts(filter=line)):
        assert isinstance(call_leader(grid, call), UnavailableError)
    past = ScanShifts(filter=replace(line, end_interval=START_INTERVAL))
    assert call_leader(grid, past).rows == b""
    grid.simulation.call_later(0.1, grid.simulation.network.heal)
    assert len(call_leader(grid, ReadTotals(filter=line)).totals) > 0


def test_export_at_omits_a_shift_only_from_its_attested_line():
    grid, shift = create_booked_grid()
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)
    change = create_change(
        AttestStopped, NORTH_TO_CENTRAL, operator_index=0, site_index=shift.site_key
    )
    call_leader(grid, change, region=NORTH)
    query = ExportQuery(moment=get_interval_start(START_INTERVAL + 2))

    def count_rows(direction, region):
        page = call_leader(grid, ScanShifts(filter=query.create_filter(direction)), region=region)
        return len(query.measure_page(page)[0])

    assert count_rows(NORTH_TO_CENTRAL, NORTH) == 0
    assert count_rows(None, NORTH) == count_rows(CENTRAL_TO_SOUTH, CENTRAL) == 1


def test_acknowledgement_is_pending_while_the_source_does_not_answer():
    grid, shift = create_booked_grid()
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)

    results, _ = acknowledge_routes(grid, shift.site_key, silent_source="region0")

    assert [(each.status, each.shift_count) for each in results] == [("pending", 0)]


@pytest.mark.parametrize("changes_leader", [False, True])
def test_late_copy_of_an_invalid_change_stays_invalid(monkeypatch, changes_leader):
    grid = SimulatedGrid(0)
    change = create_change(SetLimit, limit_kw=500_000, end_interval=START_INTERVAL + 9)
    with monkeypatch.context() as context:
        context.setattr(validation, "MAX_STEP_COUNT", 0)
        assert isinstance(call_leader(grid, change), InputError)
    if changes_leader:
        grid.groups[CENTRAL].get_leader().crash()
        grid.simulation.run_for(2)

    assert isinstance(call_leader(grid, change), InputError)


def test_export_at_lists_a_shift_until_its_attestation():
    grid = SimulatedGrid(0)
    grid.acknowledges_revocations = False
    shift = grid.request_shift(NORTH, SOUTH, 300_000, start_interval=START_INTERVAL)
    grid.simulation.run_for(0.5)
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(2)
    attestation_ms = grid.get_time_ms()
    call_leader(grid, create_change(AttestStopped, operator_index=0, site_index=shift.site_key))
    grid.simulation.run_for(2)
    page = call_leader(grid, ScanShifts(filter=ShiftFilter(direction=CENTRAL_TO_SOUTH)))

    moments = (datetime.fromtimestamp(attestation_ms / 1000 + offset, UTC) for offset in (-1, 1))

    assert [len(ExportQuery(moment=each).measure_page(page)[0]) for each in moments] == [1, 0]


@pytest.mark.parametrize("is_isolated", [False, True])
def test_acknowledgement_is_pending_until_the_transit_line_is_free(is_isolated):
    grid, shift = create_booked_grid()
    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(1)
    grid.history.stop_load(shift)
    if is_isolated:
        isolate_region(grid, NORTH)

    results, errors = acknowledge_routes(grid, shift.site_key)

    assert [each.status for each in results] == ["pending" if is_isolated else "applied"] * 2
    assert bool(errors) == is_isolated
    assert ("region0" in acknowledge_routes(grid, shift.site_key)[1]) == is_isolated
