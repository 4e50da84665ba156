"""Terminations that reach a participant only through a resend, after it has forgotten the shift."""

from cerise.protocol.codes import Kind
from tests.reservations.exports import read_totals
from tests.reservations.recovery import (
    force_recovery,
    recover_without_loss,
    resend_records,
)
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH
from tests.reservations.test_settlement import advance_days, book_running_shift


def test_participant_counts_an_undelivered_termination_that_a_rebuild_repeats():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(book_running_shift(grid, is_commit_delivered=True), Kind.CANCEL)
    grid.exchange_messages(excluded=[central])
    for _ in range(12):
        advance_days(grid, 1)
    expected = read_totals(north.machine, direction=CENTRAL_TO_SOUTH)

    recover_without_loss(grid, north)

    assert read_totals(central.machine, direction=CENTRAL_TO_SOUTH) == expected


def test_participant_counts_a_termination_whose_resend_arrives_after_retention():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    north.submit(book_running_shift(grid, is_commit_delivered=True), Kind.CANCEL)
    expected = read_totals(north.machine, direction=CENTRAL_TO_SOUTH)
    force_recovery(north, north.take_snapshot())
    resend_records(grid, excluded=[central])
    for _ in range(12):
        advance_days(grid, 1)

    resend_records(grid)

    for _ in range(2):
        for region in grid.regions:
            assert read_totals(region.machine, direction=CENTRAL_TO_SOUTH) == expected
            region.restore_snapshot(region.take_snapshot())
        recover_without_loss(grid, north)
