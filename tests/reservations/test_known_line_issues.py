"""Open bugs of settlement."""

import pytest

from cerise.protocol.control import ReadTotals
from cerise.reservations.queries.jobs import create_job
from tests.reservations.scripted import ScriptedGrid


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@mark_known_issue("held_mwh includes the power that a replacement has taken over")
def test_held_energy_excludes_that_of_the_replacement():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 300, replaces=grid.book_shift(central, south, 300))
    totals = create_job(central.machine, ReadTotals())().totals
    assert sum(total.held_mwh for total in totals) == 0
