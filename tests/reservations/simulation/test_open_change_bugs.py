"""Open bugs of line changes."""

from cerise.errors import InputError
from cerise.protocol.control import SetLimit
from cerise.reservations.state import validation
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.support import create_change
from tests.reservations.test_known_line_issues import mark_known_issue


@mark_known_issue("KR51: a direction keeps at most MAX_CHANGE_COUNT changes")
def test_direction_with_a_full_audit_trail_can_lower_its_limit(monkeypatch):
    monkeypatch.setattr(validation, "MAX_CHANGE_COUNT", 1)
    grid = SimulatedGrid(0)
    call_leader(grid, create_change(SetLimit, limit_kw=1))

    result = call_leader(grid, create_change(SetLimit, limit_kw=0))

    assert not isinstance(result, InputError)
