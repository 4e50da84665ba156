"""What a leader reports to the gateways that watch, whichever responses it sends."""

import numpy as np
import pytest

from cerise.protocol.codes import Kind
from cerise.protocol.shift_changes import CHANGE_DTYPE, ChangePosition, list_changes
from cerise.protocol.wire import ShiftChange
from cerise.reservations.node import shift_changes
from cerise.reservations.store import view
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import SOUTH, shrink_store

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


def read_missed_changes(region, timestamp):
    job = shift_changes.create_resumption_job(region.machine, timestamp, ChangePosition(0, 1, 0))
    missed_changes = job().missed_changes
    return missed_changes and np.frombuffer(missed_changes, CHANGE_DTYPE).tolist()


@pytest.mark.parametrize("is_sealed", [False, True])
def test_store_has_the_changes_that_were_reported_after_a_timestamp(is_sealed):
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    requests = [grid.create_request(SOUTH, 100, site_key=site_key) for site_key in range(4)]
    for request in requests[:3]:
        grid.decide(north, request)
    north.take_snapshot()
    take_changes(north)
    timestamp = north.machine.get_register("timestamp")
    grid.decide(north, requests[0], Kind.LOOKUP)
    grid.decide(north, requests[1], Kind.CANCEL)
    grid.decide(north, requests[3])
    grid.decide(north, grid.create_request(SOUTH, 10**9, site_key=4))
    if is_sealed:
        north.take_snapshot()

    changes = read_missed_changes(north, timestamp)

    assert changes == sorted(set(take_changes(north))) == [(1, CHANGE[1]), (3, CHANGE[1])]
    assert not read_missed_changes(central, 0)


@shrink_store()
def test_too_many_missed_changes_are_a_gap(monkeypatch):
    monkeypatch.setattr(view, "_PAGE_ROW_COUNT", 1)
    monkeypatch.setattr(shift_changes, "_MAX_MISSED_RANGE_COUNT", 1)
    grid = ScriptedGrid()
    north, _, south = grid.regions
    for _ in range(2):
        grid.book_shift(north, south, 100)
        north.take_snapshot()

    assert read_missed_changes(north, 0) is None
