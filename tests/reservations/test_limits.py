"""Limit changes, curtailment, closures and quotas."""

from unittest import mock

import pytest

from cerise.errors import InputError
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, Flag, Kind, Reason, Status
from cerise.protocol.control import (
    AcknowledgeSite,
    ChangeResult,
    Excess,
    SetClosed,
    SetLimit,
    SetQuota,
)
from cerise.reservations.state import validation
from cerise.reservations.state.lines import MAX_CHANGE_COUNT
from cerise.reservations.state.validation import check_change
from tests.reservations import scripted
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, NORTH_TO_CENTRAL, SOUTH, create_change


@pytest.fixture
def grid():
    return ScriptedGrid()


def commit_change(region, change):
    return region.commit(changes=[change])[0]


def test_lowering_below_the_bookings_is_refused_naming_the_intervals(grid):
    _, central, south = grid.regions
    grid.book_shift(central, south, 300_000, interval_count=2)

    result = commit_change(central, create_change(SetLimit, limit_kw=200_000))

    assert result == ChangeResult(
        "refused", tuple(Excess(START_INTERVAL + offset, 300_000) for offset in (2, 3))
    )
    grid.book_shift(central, south, 100_000)


def test_limit_applies_to_its_range_beyond_the_ring_and_after_a_restart(grid):
    _, central, south = grid.regions
    start = START_INTERVAL + 2000
    commit_change(
        central, create_change(SetLimit, limit_kw=10, start_interval=start, end_interval=start + 1)
    )
    grid.time_ms += 1990 * INTERVAL_MS
    central.restore_snapshot(central.take_snapshot())

    assert central.submit(grid.create_request(SOUTH, 11, start))["free_kw"] == 10
    grid.book_shift(central, south, 11, start_interval=start + 1)


def test_repeated_change_does_not_override_a_later_one(grid):
    _, central, south = grid.regions
    first = create_change(SetLimit, limit_kw=10)
    for change in (first, create_change(SetLimit, limit_kw=20), first):
        assert commit_change(central, change).status == "applied"

    grid.book_shift(central, south, 20)


def test_old_changes_are_dropped_but_the_one_in_force_stays():
    grid = ScriptedGrid(retention_seconds=3600)
    central = grid.regions[1]
    for limit_kw in (30, 20, 10):
        commit_change(central, create_change(SetLimit, limit_kw=limit_kw))
    grid.time_ms += 300 * INTERVAL_MS

    assert central.submit(grid.create_request(SOUTH, 11, START_INTERVAL + 301))["free_kw"] == 10
    assert len(central.machine.lines.records) == 1


def test_curtailment_revokes_newest_first_and_holds_until_the_site_acknowledges(grid):
    north, central, south = grid.regions
    oldest = grid.book_shift(central, south, 100_000)
    central.take_snapshot()
    local = grid.book_shift(central, south, 100_000)
    transit = grid.book_shift(north, south, 100_000)
    elsewhere = grid.book_shift(north, south, 100_000, start_interval=START_INTERVAL + 9)
    change = create_change(SetLimit, limit_kw=150_000, curtail=True)

    assert commit_change(central, change).status == "pending"
    central.run_bulk_work()
    grid.exchange_messages()

    assert (central.get_status(oldest), north.get_status(elsewhere)) == (Status.ACCEPTED,) * 2
    (revocation,) = north.revocations
    assert revocation["id_low"] == transit["id_low"]
    assert revocation[["reason", "limiting_direction"]].item() == (
        Reason.CURTAILED,
        CENTRAL_TO_SOUTH,
    )
    assert revocation["flags"] & Flag.UNACKNOWLEDGED
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 100_000
    assert central.submit(grid.create_request(SOUTH, 1))["status"] == Status.REFUSED

    grid.decide(central, local, Kind.ACKNOWLEDGE_REVOCATION)
    assert commit_change(central, change) == ChangeResult(
        "pending", (Excess(START_INTERVAL + 2, 200_000),)
    )
    for _ in range(2):
        assert north.submit(transit, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.REVOKED
    grid.exchange_messages()

    assert commit_change(central, change).status == "applied"
    assert (north.get_reserved_kw(NORTH_TO_CENTRAL), central.get_reserved_kw(CENTRAL_TO_SOUTH)) == (
        0,
        100_000,
    )
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize(
    ("is_vote_first", "expected_status"), [(True, Status.REVOKED), (False, Status.REFUSED)]
)
def test_owner_keeps_a_curtailed_hold_until_the_source_decides(
    grid, is_vote_first, expected_status
):
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    grid.exchange_messages(excluded=[south])
    commit_change(central, create_change(SetLimit, limit_kw=0, curtail=True))
    central.run_bulk_work()
    if is_vote_first:
        grid.exchange_messages(excluded=[central])
        assert north.get_status(request) == Status.ACCEPTED
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000

    grid.exchange_messages()

    assert north.get_status(request) == expected_status
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == (300_000 if is_vote_first else 0)


def test_unacknowledged_revocation_ends_only_when_its_intervals_have_passed(grid):
    _, central, south = grid.regions
    request = grid.book_shift(central, south, 1000)
    commit_change(central, create_change(SetLimit, limit_kw=0, curtail=True))
    central.run_bulk_work()

    # The last step is the tolerated error of log time.
    for step_ms, expected_open_count in ((INTERVAL_MS, 1),) * 3 + ((30_000, 0),):
        grid.time_ms += step_ms
        central.time_out(request)
        assert grid.count_open_shifts() == expected_open_count


def test_closed_line_refuses_new_shifts_and_keeps_accepted_ones(grid):
    north, central, south = grid.regions
    accepted = grid.book_shift(north, south, 1000)
    commit_change(central, create_change(SetClosed, closed=True))
    request = grid.create_request(SOUTH, 1000)
    north.submit(request)
    central.run_bulk_work()
    grid.exchange_messages()

    assert north.get_last_response(request)["reason"] == Reason.LINE_CLOSED
    assert north.get_status(accepted) == Status.ACCEPTED
    commit_change(central, create_change(SetClosed, closed=False))
    grid.book_shift(north, south, 1000)


def test_quota_counts_earlier_shifts_of_that_operator_only(grid):
    _, central, south = grid.regions
    grid.book_shift(central, south, 600, operator_index=3)
    commit_change(central, create_change(SetQuota, operator_index=3, quota_kw=1000))

    response = central.submit(grid.create_request(SOUTH, 401, operator_index=3))

    assert response[["reason", "free_kw"]].item() == (Reason.QUOTA, 400)
    grid.book_shift(central, south, 5000, operator_index=4)
    commit_change(central, create_change(SetQuota, operator_index=3, quota_kw=None))
    grid.book_shift(central, south, 401, operator_index=3)


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        (create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=1), "direction=0"),
        (create_change(SetLimit, limit_kw=-1), "limit_kw=-1"),
        (create_change(SetLimit, limit_kw=2**31), "limit_kw=2147483648"),
        (create_change(SetClosed, closed=True, end_interval=START_INTERVAL), "end_interval="),
        (create_change(SetClosed, closed=True, start_interval=2**63), "start_interval="),
        (create_change(SetQuota, operator_index=32, quota_kw=1), "operator_index=32"),
    ],
)
def test_invalid_change_names_the_field(grid, change, expected_message):
    with pytest.raises(InputError, match=expected_message):
        check_change(change, grid.regions[1].machine.lines)


def test_superseded_changes_make_room_before_retention_ends_in_version_5(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = ScriptedGrid()
    _, central, south = grid.regions
    lines = central.machine.lines
    central.commit(changes=[create_change(SetLimit, limit_kw=10) for _ in range(MAX_CHANGE_COUNT)])
    change = create_change(SetLimit, limit_kw=11)
    check_change(create_change(SetLimit, limit_kw=1), lines)
    with pytest.raises(InputError, match="10000 line changes"):
        check_change(change, lines)

    grid.time_ms += 86_400_000
    central.commit()

    check_change(change, lines)
    start = START_INTERVAL + 290
    assert central.submit(grid.create_request(SOUTH, 11, start))["reason"] == Reason.CAPACITY
    grid.book_shift(central, south, 10, start_interval=start)


def test_acknowledgements_of_one_operator_do_not_fill_the_audit_trail(grid, monkeypatch):
    monkeypatch.setattr(validation, "MAX_CHANGE_COUNT", 2)
    lines = grid.regions[1].machine.lines
    grid.regions[1].commit(
        changes=[create_change(AcknowledgeSite, site_key=1) for _ in range(2000)]
    )

    check_change(create_change(SetLimit, limit_kw=1), lines)
    check_change(create_change(AcknowledgeSite, site_key=1 << SITE_INDEX_BITS), lines)
    check_change(create_change(AcknowledgeSite, site_key=2), lines)


def test_utilization_is_the_highest_of_the_next_hour(grid):
    _, central, south = grid.regions
    for offset, power_kw in ((0, 50_000), (11, 100_000), (12, 400_000)):
        grid.book_shift(central, south, power_kw, start_interval=START_INTERVAL + offset)
    assert central.machine.lines.compute_utilization(CENTRAL_TO_SOUTH) == 0.25

    commit_change(central, create_change(SetLimit, limit_kw=0, curtail=True))
    assert central.machine.lines.compute_utilization(CENTRAL_TO_SOUTH) > 1


def test_new_interval_rewrites_only_its_own_cells(monkeypatch):
    grid = ScriptedGrid()
    central = grid.regions[1]
    lines = central.machine.lines
    for offset, end_offset in ((3, 5), (9, 10), (760, 900), (770, 772), (800, None)):
        window = {
            "start_interval": START_INTERVAL + offset,
            "end_interval": end_offset and START_INTERVAL + end_offset,
        }
        changes = [
            create_change(SetLimit, limit_kw=offset, **window),
            create_change(SetClosed, closed=offset != 770, **window),
        ]
        central.commit(changes=changes)
    write_range = mock.Mock(wraps=lines._compute_columns)
    monkeypatch.setattr(lines, "_compute_columns", write_range)

    lines.advance_interval(lines.current_interval + 1, 0)

    ((directions, start, end),) = [call.args for call in write_range.call_args_list]
    assert (len(directions), end - start) == (2, 1)
    for step_count in (1, 7, 50, 2000):
        lines.advance_interval(lines.current_interval + step_count, 0)
        actual = lines.ledger.cells.copy()
        lines.derive_ledger()
        assert actual.tobytes() == lines.ledger.cells.tobytes()
