"""The line report after a step of log time that is longer than the ledger's past."""

from unittest import mock

import pytest

from cerise.protocol.codes import Kind
from cerise.protocol.control import SetLimit
from cerise.reservations.node.line_service import CurtailedSites, _report_direction
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, create_change


def read_pending_state(region):
    machine, start = region.machine, region.machine.lines.current_interval
    sites = CurtailedSites(machine, mock.Mock(get_monotonic_seconds=lambda: 0.0))
    report = _report_direction(machine, sites, CENTRAL_TO_SOUTH, start, start + 1)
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


RECYCLED_CELLS = pytest.mark.xfail(
    reason="KR17: no cell shows which curtailment is unmet", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("step_hours", [6, pytest.param(22, marks=RECYCLED_CELLS)])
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
