"""A refused or invalid line change stays so after the loss of its region."""

import pytest
from msgspec.structs import replace

from cerise.errors import InputError, UnavailableError
from cerise.protocol.changes import LimitChange
from cerise.protocol.codes import SINK_COUNTER_BASE, Kind
from cerise.protocol.control import OfferSink, SetLimit
from cerise.protocol.sink_names import compute_counter
from cerise.reservations.state import validation
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_dependent_answers import copy_first_disk
from tests.reservations.simulation.test_line_changes import (
    call_leader,
    create_booked_grid,
    create_range_change,
    get_line_status,
)
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.support import CENTRAL, create_change


@pytest.mark.parametrize("cap", [False, True])
def test_refusal_survives_a_recovery_right_after_its_reply(cap):
    grid, shift = create_booked_grid()
    backup = copy_first_disk(grid, CENTRAL)
    change = create_change(SetLimit, limit_kw=200_000)
    refusal = call_leader(grid, change)

    grid.force_recovery(*backup)
    grid.simulation.run_for(5)
    if cap:
        call_leader(grid, create_change(SetLimit, limit_kw=100, cap=True))
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)

    assert refusal.status == "refused" and call_leader(grid, change) == refusal
    assert get_line_status(grid).intervals[2].limit_kw == (100 if cap else 400_000)


@pytest.mark.parametrize("field", ["actor", "reason"])
def test_refusal_holds_for_another_token_or_reason(field):
    grid, shift = create_booked_grid()
    change = create_change(SetLimit, limit_kw=200_000)
    refusal = call_leader(grid, change)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)

    assert call_leader(grid, replace(change, **{field: "other"})) == refusal
    assert call_leader(grid, replace(change, curtail=True)).status == "applied"


def test_another_token_can_repeat_an_applied_change():
    grid, start = SimulatedGrid(0), START_INTERVAL + 5
    change = create_range_change(grid, LimitChange, start + 0.8, start + 2.2, limit_kw=9)
    for each in (change, create_change(SetLimit, limit_kw=1)):
        assert call_leader(grid, each).status == "applied"

    assert isinstance(call_leader(grid, replace(change, reason="other")), InputError)
    assert call_leader(grid, replace(change, actor="other")).status == "applied"
    assert [each.limit_kw for each in get_line_status(grid, start).intervals] == [1, 1, 1]


def test_invalid_change_stays_invalid_after_a_recovery(monkeypatch):
    grid = SimulatedGrid(0)
    backup = copy_first_disk(grid, CENTRAL)
    change = create_change(SetLimit, limit_kw=500_000, end_interval=START_INTERVAL + 9)
    with monkeypatch.context() as context:
        context.setattr(validation, "MAX_STEP_COUNT", 0)
        assert isinstance(call_leader(grid, change), InputError)
    grid.simulation.run_for(0.5)

    grid.force_recovery(*backup)
    grid.simulation.run_for(5)

    assert isinstance(call_leader(grid, change), InputError)


def test_isolated_region_gives_no_final_refusal_but_previews_and_curtails():
    grid, _ = create_booked_grid()
    change = create_change(SetLimit, limit_kw=200_000)
    isolate_replicas(grid, CENTRAL)

    for _ in range(2):
        error = call_leader(grid, change)
        assert isinstance(error, UnavailableError) and "does not fit" in str(error)
    preview = create_change(SetLimit, limit_kw=200_000, preview=True)
    assert call_leader(grid, preview).status == "refused"
    assert call_leader(grid, create_change(SetLimit, limit_kw=1, curtail=True)).shift_count == 1
    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    assert call_leader(grid, change).status == "refused"


def test_withdrawals_of_unknown_sinks_create_none_and_share_one_table():
    grid = SimulatedGrid(0)

    for name in ("hall-1", "hall-2"):
        fields = {"name": name, "limit_kw": 0, "curtail": True, "caller_index": 0}
        error = call_leader(grid, create_change(OfferSink, compute_counter(name), **fields))
        assert isinstance(error, InputError) and f"no sink='{name}'" in str(error)

    settings = grid.get_machine(CENTRAL).lines.settings
    assert settings.sinks == {}
    assert [key[1] for key, _ in settings.trail.tombstones.list_tables()] == [SINK_COUNTER_BASE]
