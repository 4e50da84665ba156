"""What a leader reports to the gateways that watch, whichever responses it sends."""

import pytest

from cerise.protocol.codes import Kind
from cerise.protocol.shift_changes import list_changes
from cerise.protocol.wire import ShiftChange
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import SOUTH

CHANGE = 1, ShiftChange.UNMARKED_CHANGED


def take_changes(region):
    return list_changes(region.machine.take_status_changes(is_recording=True)).tolist()


@pytest.mark.parametrize("kind", [Kind.RESERVE, Kind.CANCEL])
def test_outcome_is_reported_although_its_response_goes_to_a_lookup(kind):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 100)
    if kind == Kind.CANCEL:
        grid.decide(north, request)
    assert take_changes(north) == take_changes(central) == []

    north.submit(request, kind)
    # The line may be freed long before the participants' receipts complete a cancellation.
    assert take_changes(north) == [CHANGE] * (kind == Kind.CANCEL)
    response = grid.decide(north, request, Kind.LOOKUP)

    assert response["kind"] == Kind.LOOKUP
    assert (take_changes(north), take_changes(central)) == ([CHANGE], [])
    grid.decide(north, request, Kind.LOOKUP)
    assert take_changes(north) == []


def test_overflow_is_reported_once(monkeypatch):
    monkeypatch.setattr("cerise.reservations.state.state_machine._MAX_STATUS_CHANGE_COUNT", 2)
    grid = ScriptedGrid()
    north, _, south = grid.regions
    take_changes(north)
    for _ in range(3):
        grid.book_shift(north, south, 100)

    assert north.machine.take_status_changes(is_recording=True) is None
    grid.book_shift(north, south, 100)
    assert take_changes(north) == [CHANGE]
