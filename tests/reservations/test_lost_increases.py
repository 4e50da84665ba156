"""Shifts above a limit whose increase a forced recovery lost stay until the owner decides."""

import pytest

from cerise.protocol.codes import Status
from cerise.protocol.control import SetLimit
from tests.reservations.recovery import (
    confirm_direction,
    force_recovery,
    recover_without_loss,
    resend_records,
)
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, create_change


def set_limit(grid, limit_kw, **fields):
    grid.regions[CENTRAL].commit(changes=[create_change(SetLimit, limit_kw=limit_kw, **fields)])


def test_shift_under_a_lost_increase_stays_accepted():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=500_000)])
    request = grid.book_shift(central, south, 500_000)
    force_recovery(central, snapshot)
    resend_records(grid)
    central.run_bulk_work()
    assert central.get_status(request) == Status.ACCEPTED


@pytest.mark.parametrize("source", [NORTH, CENTRAL])
@pytest.mark.parametrize("was_curtailed", [False, True])
@pytest.mark.parametrize("action", ["raise", "confirm", "curtail"])
def test_owner_decides_on_a_shift_under_a_lost_increase(source, was_curtailed, action):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    set_limit(grid, 100, curtail=was_curtailed)
    older = grid.book_shift(grid.regions[source], south, 100)
    snapshot = central.take_snapshot()
    set_limit(grid, 500)
    newer = grid.book_shift(grid.regions[source], south, 400, interval_count=2)
    force_recovery(central, snapshot)
    resend_records(grid)
    recover_without_loss(grid, central)
    resend_records(grid)
    assert grid.regions[source].get_status(newer) == Status.ACCEPTED

    if action == "raise":
        set_limit(grid, 500, curtail=True, end_interval=START_INTERVAL + 3)
        resend_records(grid)
        set_limit(grid, 500, curtail=True)
    if action == "curtail":
        set_limit(grid, 100, curtail=True)
    else:
        confirm_direction(central, CENTRAL_TO_SOUTH)
    resend_records(grid)

    expected = Status.ACCEPTED if action == "raise" else Status.REVOKED
    assert grid.regions[source].get_status(newer) == expected
    assert grid.regions[source].get_status(older) == Status.ACCEPTED


@pytest.mark.parametrize("source", [NORTH, CENTRAL])
def test_pending_curtailment_continues_before_the_confirmation(source):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    request = grid.book_shift(grid.regions[source], south, 400)
    set_limit(grid, 100, curtail=True)
    grid.time_ms += 1000

    recover_without_loss(grid, central)
    resend_records(grid)

    assert grid.regions[source].get_status(request) == Status.REVOKED
