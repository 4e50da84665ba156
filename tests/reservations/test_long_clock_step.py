"""The line report after a step of log time that is longer than the ledger's past."""

from unittest import mock

import pytest

from cerise.protocol.codes import Kind
from cerise.protocol.control import SetLimit
from cerise.reservations.node.line_service import _report_fitting_change
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from tests.reservations.listings import list_lines
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, create_change


def read_pending_state(region):
    region.grid.exchange_messages()
    start = region.machine.lines.current_interval
    listing = list_lines(region, start_interval=start, interval_count=1)
    report = next(each for each in listing.directions if each.direction == CENTRAL_TO_SOUTH)
    return [record.pending for record in report.changes], report.unacknowledged_site_keys


@pytest.mark.parametrize("step_hours", [6, 22, 240])
def test_limit_is_pending_until_its_revocation_is_acknowledged(step_hours):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=300_000)])
    request = grid.book_shift(central, south, 1000)
    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    central.run_bulk_work()
    grid.has_time_steps = True
    grid.time_ms += step_hours * 3_600_000
    central.commit()

    assert read_pending_state(central) == ([False, True], [request["site_key"].item()])
    grid.decide(central, request, Kind.ACKNOWLEDGE_REVOCATION)
    assert read_pending_state(central) == ([False, False], [])


@pytest.mark.parametrize("step_hours", [6, 22])
def test_acknowledged_curtailment_is_not_pending_beside_a_later_one(step_hours):
    grid = ScriptedGrid()
    _, central, south = grid.regions
    first, second = (grid.book_shift(central, south, 1000) for _ in range(2))
    central.commit(changes=[create_change(SetLimit, limit_kw=1000, curtail=True)])
    central.run_bulk_work()
    grid.decide(central, second, Kind.ACKNOWLEDGE_REVOCATION)
    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    central.run_bulk_work()
    grid.has_time_steps = True
    grid.time_ms += step_hours * 3_600_000
    central.commit()

    assert read_pending_state(central) == ([False, True], [first["site_key"].item()])


def test_curtailment_is_pending_although_only_its_revoked_shift_is_open():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    _, revoked = (grid.book_shift(central, south, 1000) for _ in range(2))
    central.commit(changes=[change := create_change(SetLimit, limit_kw=1000, curtail=True)])
    central.run_bulk_work()
    grid.has_time_steps = True
    grid.time_ms += 22 * 3_600_000
    central.commit()
    leader, results = mock.Mock(curtailed_sites=CurtailedSites(central.machine, None)), []

    _report_fitting_change(central.machine, leader, change, results.append)

    assert [result.status for result in results] == ["pending"]
    assert read_pending_state(central) == ([True], [revoked["site_key"].item()])
