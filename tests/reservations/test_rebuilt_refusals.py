"""A forced recovery restores the refusals that another region has received."""

from unittest.mock import patch

import pytest

from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Reason, Status
from cerise.reservations.table.scanning import REFUSED_MASK, Selection
from cerise.reservations.table.source_times import move_times_to_timestamps
from tests.reservations.exports import check_totals
from tests.reservations.recovery import confirm_direction, force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH_TO_CENTRAL, SOUTH, TRIANGLE
from tests.reservations.test_uncommitted_entries import get_booking, list_reserved_kw

pytestmark = pytest.mark.usefixtures("cluster_version")


@pytest.mark.parametrize("options", [{}, {"min_power_kw": 1, "alternatives": [CENTRAL]}], ids=str)
@pytest.mark.parametrize("has_hold", [False, True])
@pytest.mark.parametrize("receiver_indexes", [[CENTRAL], [SOUTH], [CENTRAL, SOUTH]], ids=str)
def test_rebuild_restores_a_reported_refusal(options, has_hold, receiver_indexes):
    grid = ScriptedGrid()
    north = grid.regions[0]
    backup = north.take_snapshot()
    request = grid.create_request(SOUTH, 300_000, **options)
    north.submit(request)
    if has_hold:
        backup = north.take_snapshot()
    for participant in grid.regions[1:]:
        north.send_to(participant)
    north.time_out(request)
    for index in receiver_indexes:
        north.send_to(grid.regions[index])
        grid.regions[index].restore_snapshot(grid.regions[index].take_snapshot())
    expected = get_booking(north, request), list_refusal_times(north)
    grid.time_ms += 2000

    for _ in range(2):
        force_recovery(north, backup)
        resend_records(grid)
        confirm_direction(north, NORTH_TO_CENTRAL)
        north.restore_snapshot(backup := north.take_snapshot())

        assert (get_booking(north, request), list_refusal_times(north)) == expected
        response = grid.decide(north, request)
        assert response[["status", "reason"]].item() == (Status.REFUSED, Reason.TIMEOUT)
        assert not any(list_reserved_kw(grid))
        assert grid.count_open_shifts() == 0


def list_refusal_times(region):
    (rows,) = region.machine.store.create_view(Selection(status_mask=REFUSED_MASK)).iterate_pages()
    move_times_to_timestamps(rows)
    return (rows["decided_timestamp"] >> TIMESTAMP_COUNTER_BITS).tolist()


def test_reported_refusal_of_a_replacement_leaves_its_base_replaceable():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    base = grid.book_shift(north, south, 300_000)
    replacement = grid.create_request(SOUTH, 1000, replaces=base)
    north.submit(replacement)
    backup = north.take_snapshot()
    north.time_out(replacement)
    grid.exchange_messages()

    force_recovery(north, backup)
    resend_records(grid)
    confirm_direction(north, NORTH_TO_CENTRAL)

    assert north.get_status(replacement) == Status.REFUSED
    second = grid.create_request(SOUTH, 2000, replaces=base)
    assert grid.decide(north, second)["status"] == Status.ACCEPTED


@pytest.mark.parametrize("late_index", [CENTRAL, SOUTH])
@pytest.mark.parametrize("is_commit_delivered", [False, True])
def test_second_decision_outranks_a_reported_refusal(
    late_index, is_commit_delivered, cluster_version
):
    with patch("tests.reservations.scripted.FORMAT_VERSION", 4):
        grid = ScriptedGrid(lines=TRIANGLE)
        north, central, _ = grid.regions
        backup = north.take_snapshot()
        request = grid.create_request(SOUTH, 300_000)
        north.submit(request)
        north.time_out(request)
        grid.exchange_messages()
        force_recovery(north, backup)
        resend_records(grid)
        confirm_direction(north, NORTH_TO_CENTRAL)
    north.commit()
    backup = north.take_snapshot()
    request["destination"] = CENTRAL
    north.submit(request)
    north.send_to(central)
    central.send_to(north)
    assert north.get_status(request) == Status.ACCEPTED
    if is_commit_delivered:
        north.send_to(central)

    force_recovery(north, backup)
    resend_records(grid, excluded=[grid.regions[late_index]])
    north.restore_snapshot(north.take_snapshot())
    resend_records(grid)

    # A hold that replaces a reported refusal shows two attempts, so nothing is derived from it.
    is_accepted = is_commit_delivered or (cluster_version >= 6 and late_index == SOUTH)
    assert north.get_status(request) == (Status.ACCEPTED if is_accepted else Status.REVOKED)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 300_000
    check_totals(north.machine)
