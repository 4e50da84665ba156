"""Previews match the curtailment after a forced recovery has lost an increase of a limit."""

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import Status
from cerise.protocol.control import ConfirmLimits, SetLimit
from tests.reservations.recovery import (
    ONLY_VERSION_5,
    confirm_direction,
    force_recovery,
    recover_without_loss,
    resend_records,
)
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, create_change
from tests.reservations.test_curtailment import StubLeader

pytestmark = pytest.mark.usefixtures("cluster_version")


@ONLY_VERSION_5
def test_changes_of_an_unconfirmed_direction_revoke_only_the_previewed_shifts():
    def list_revoked_ids():
        resend_records(grid)
        central.run_bulk_work()
        return {x["id_low"].item() for x in requests if central.get_status(x) == Status.REVOKED}

    grid, start = ScriptedGrid(), START_INTERVAL + 2
    _, central, south = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=400)])
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=800)])
    requests = [
        grid.book_shift(central, south, 300, start_interval=start + 1),
        grid.book_shift(central, south, 200, start_interval=start, interval_count=2),
        grid.book_shift(central, south, 100, start_interval=start),
        grid.book_shift(central, south, 150, start_interval=start),
    ]
    force_recovery(central, snapshot)
    revoked_ids = list_revoked_ids()
    change = create_change(
        SetLimit, limit_kw=200, curtail=True, start_interval=start, end_interval=start + 1
    )
    leader = StubLeader(central)
    leader.serve_change(replace(change, preview=True))
    leader.finish_jobs()
    previewed_ids = {each.id_low for each in leader.results[0].victims}
    assert previewed_ids

    central.commit(changes=[change])
    assert list_revoked_ids() - revoked_ids == previewed_ids

    confirm_direction(central, CENTRAL_TO_SOUTH)
    assert list_revoked_ids() - revoked_ids == previewed_ids


@ONLY_VERSION_5
def test_confirmation_is_pending_while_a_revoked_shift_exceeds_the_limit():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=500_000)])
    grid.book_shift(central, south, 500_000)
    force_recovery(central, snapshot)
    resend_records(grid)
    central.run_bulk_work()

    lines = central.machine.lines
    change = create_change(ConfirmLimits, recovery_epoch=lines.get_recovery_epoch())
    result = lines.evaluate_change(change, central.machine.get_register("timestamp"))
    assert result.status == "pending"
    central.commit(changes=[change])
    assert not lines.is_unconfirmed(CENTRAL_TO_SOUTH)
    steps = lines.list_overbooked_steps(CENTRAL_TO_SOUTH)
    assert {step.change_id for step in steps} == {change.change_id}


@pytest.mark.parametrize("source", [NORTH, CENTRAL])
def test_pending_curtailment_continues_before_the_confirmation(source):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    request = grid.book_shift(grid.regions[source], south, 400)
    central.commit(changes=[create_change(SetLimit, limit_kw=100, curtail=True)])
    grid.time_ms += 1000

    recover_without_loss(grid, central)
    resend_records(grid)

    assert grid.regions[source].get_status(request) == Status.REVOKED
