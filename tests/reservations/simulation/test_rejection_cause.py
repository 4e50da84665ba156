"""A leader's status says when it rejects every request."""

from cerise.reservations.node.control_service import get_status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH


def test_leader_with_storage_behind_reports_overload(monkeypatch):
    grid = SimulatedGrid(0)
    grid.simulation.run_for(0.5)
    replica = grid.groups[NORTH].get_leader().application
    assert get_status(replica).rejection_cause == ""

    monkeypatch.setattr("cerise.reservations.store.shift_store._MAX_FROZEN_TABLE_COUNT", -1)

    assert get_status(replica).rejection_cause == "overloaded"
