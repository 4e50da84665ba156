"""A refused or invalid line change stays so after the loss of its region."""

import time

import pytest
from msgspec.structs import replace

from cerise.errors import InputError, UnavailableError
from cerise.protocol.changes import LimitChange
from cerise.protocol.codes import SINK_COUNTER_BASE, Kind
from cerise.protocol.control import Excess, OfferSink, SetClosed, SetLimit, SetQuota, SetSchedule
from cerise.protocol.sink_names import compute_counter
from cerise.reservations.leader.commands import CommandQueue
from cerise.reservations.node import unconfirmed_changes
from cerise.reservations.state import validation
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_cold_start import (
    copy_disks,
    restart_regions,
    roll_back_central,
)
from tests.reservations.simulation.test_dependent_answers import copy_first_disk
from tests.reservations.simulation.test_line_changes import (
    call_leader,
    create_booked_grid,
    create_range_change,
    get_line_status,
)
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    SOUTH,
    create_change,
    create_new_change,
    create_timed_id,
)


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


def activate_version_7(grid):
    grid.alliance = replace(grid.alliance, active_version=7, revision=grid.alliance.revision + 1)
    for group in grid.groups:
        for node in group.nodes:
            node.application.update_alliance(grid.alliance)


@pytest.mark.parametrize("trigger", ["actor", "reason", "actor in version 6", "recovery"])
def test_refusals_from_before_version_7_stay_refusals(trigger):
    grid, shift = create_booked_grid(active_version=6)
    backup = copy_first_disk(grid, CENTRAL)
    # They need more than one entry.
    changes = [create_change(SetLimit, limit_kw=200_000 + index) for index in range(70)]
    assert {call_leader(grid, change).status for change in changes} == {"refused"}
    invalid = create_change(SetLimit, limit_kw=-1)
    assert isinstance(call_leader(grid, invalid), InputError)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)
    assert call_leader(grid, create_change(SetLimit, limit_kw=5)).status == "applied"

    if trigger != "actor in version 6":
        activate_version_7(grid)
        grid.simulation.run_for(2)
    if trigger == "recovery":
        group = grid.groups[CENTRAL]
        assert not any(x.application.machine.lines.refused_limits for x in group.nodes)
        grid.force_recovery(*backup)
        grid.simulation.run_for(5)
    fields = {} if trigger == "recovery" else {trigger.split()[0]: "other"}

    assert {call_leader(grid, replace(x, **fields)).status for x in changes} == {"refused"}
    assert "was invalid" in str(call_leader(grid, replace(invalid, actor="other")))
    assert get_line_status(grid).intervals[2].limit_kw == 5


def test_old_refusal_is_not_repeated_until_other_regions_store_it(monkeypatch):
    grid, _ = create_booked_grid(active_version=6)
    change = create_change(SetLimit, limit_kw=200_000)
    refusal = call_leader(grid, change)

    with monkeypatch.context() as context:
        context.setattr(CommandQueue, "submit_old_refusals", lambda *_: None)
        activate_version_7(grid)
        grid.simulation.run_for(1)
        assert isinstance(call_leader(grid, change), UnavailableError)
    grid.simulation.run_for(1)

    assert call_leader(grid, change) == refusal


@pytest.mark.parametrize("excess", [INVALID_EXCESS, Excess(START_INTERVAL, 9)])
def test_old_refusal_of_another_token_does_not_hide_an_applied_change(excess):
    """Release 0.5.0 decided each token's copy separately."""
    grid, start = SimulatedGrid(0, active_version=6), START_INTERVAL + 5
    change = create_range_change(grid, LimitChange, start + 0.8, start + 2.2, limit_kw=9)
    assert call_leader(grid, change).status == "applied"
    lines = grid.get_machine(CENTRAL).lines
    stored = change if excess == INVALID_EXCESS else lines.records[change.change_id].change
    for node in grid.groups[CENTRAL].nodes:
        refusals = node.application.machine.lines.refused_limits
        refusals.add_refusal(replace(stored, actor="other"), excess)

    assert call_leader(grid, change).status == "applied"
    activate_version_7(grid)
    grid.simulation.run_for(1)
    assert not lines.refused_limits and call_leader(grid, change).status == "applied"


def test_rebuilding_region_records_no_change_as_invalid():
    grid, start = SimulatedGrid(0), START_INTERVAL + 5
    backup = copy_first_disk(grid, CENTRAL)
    old, new = (
        create_range_change(grid, LimitChange, first + 0.4, first + 1.4, limit_kw=500_000)
        for first in (start, start + 4)
    )
    for change in (create_change(SetLimit, limit_kw=800_000), old):
        assert call_leader(grid, change).status == "applied"

    isolate_replicas(grid, CENTRAL)
    grid.force_recovery(*backup)
    grid.simulation.run_for(5)
    for change in (old, new):
        error = call_leader(grid, change)
        assert isinstance(error, UnavailableError) and "rebuilding" in str(error)
    grid.simulation.network.heal()
    grid.simulation.run_for(5)

    assert [call_leader(grid, change).status for change in (old, new)] == ["applied"] * 2


def test_unconfirmed_log_records_no_change_as_invalid():
    grid = SimulatedGrid(0)
    isolate_replicas(grid, CENTRAL)
    restart_regions(grid, CENTRAL)
    change = create_new_change(grid.get_time_ms(), SetLimit, limit_kw=-1)

    error = call_leader(grid, change)

    assert isinstance(error, UnavailableError) and "limit_kw=-1" in str(error)
    assert grid.get_machine(CENTRAL).lines.find_refusal(change) is None


@pytest.mark.parametrize("version", [6, 7])
def test_rolled_back_region_commits_no_change_that_its_lost_entries_decided(version):
    grid = SimulatedGrid(0, active_version=version)
    grid.acknowledges_revocations = False
    disks, first = copy_disks(grid), START_INTERVAL + 2

    def create_new(change_type, **fields):
        return create_new_change(grid.get_time_ms(), change_type, **fields)

    def create_document(limit_kw, revision):
        steps = [(first + 1, first + 2, limit_kw)]
        return create_new(SetSchedule, steps=steps, document="ntc", revision=revision, cap=True)

    grid.request_shift(NORTH, SOUTH, 350_000, first)
    grid.simulation.run_for(0.5)
    old_changes = [
        create_new(SetLimit, limit_kw=300_000, start_interval=first, end_interval=first + 1),
        create_new(SetLimit, limit_kw=380_000),
        create_change(SetLimit, limit_kw=370_000, curtail=True),
        create_document(360_000, 1),
        create_new(SetClosed, closed=False),
        create_new(SetQuota, operator_index=0, quota_kw=None),
    ]
    statuses = [call_leader(grid, change).status for change in old_changes]
    assert statuses == ["refused"] + ["applied"] * 5
    for change in (create_new(SetLimit, limit_kw=50, cap=True), create_document(50, 2)):
        assert call_leader(grid, change).stored
    isolate_replicas(grid, CENTRAL)
    roll_back_central(grid, disks)

    future = create_new_change(grid.get_time_ms() + 60_000, SetLimit, limit_kw=360_000)
    for change in (*old_changes, create_document(360_000, 1), future):
        result = call_leader(grid, change)
        if version == 7 and getattr(change, "curtail", False):
            # The recovery must remove it.
            assert result.status == "pending"
        else:
            assert isinstance(result, UnavailableError) and "change_id" in str(result)
    curtailment = create_new(SetLimit, limit_kw=7, start_interval=first + 2, curtail=True)
    assert call_leader(grid, curtailment).status == "pending"
    grid.simulation.run_for(0.5)
    backup = copy_first_disk(grid, CENTRAL)
    grid.simulation.network.heal()
    grid.simulation.run_for(2)
    grid.force_recovery(*backup)
    grid.simulation.run_for(5)

    assert [each.limit_kw for each in get_line_status(grid, first).intervals] == [50, 50, 7]


@pytest.mark.parametrize(("start_offset", "end_offset"), [(0.5, 2), (-1, 0.5)])
def test_rolled_back_region_rounds_no_limit_against_its_old_limits(start_offset, end_offset):
    grid, first = SimulatedGrid(0), START_INTERVAL + 3
    disks = copy_disks(grid)
    assert call_leader(grid, create_change(SetLimit, limit_kw=50, curtail=True)).status == "applied"
    isolate_replicas(grid, CENTRAL)
    roll_back_central(grid, disks)

    def send_limit(start, end):
        change_id = create_timed_id(grid.get_time_ms())
        fields = {"limit_kw": 300_000, "curtail": True, "change_id": change_id}
        change = create_range_change(grid, LimitChange, start, end, **fields)
        return call_leader(grid, replace(change, caller_time_ms=0))

    error = send_limit(first + start_offset, first + end_offset)

    assert isinstance(error, UnavailableError) and "multiples of 5 minutes" in str(error)
    assert send_limit(START_INTERVAL - 0.5, first).status == "pending"


def test_rolled_back_region_keeps_no_refused_change_from_a_clock_that_is_ahead():
    grid, first = SimulatedGrid(0), START_INTERVAL + 2
    disks = copy_disks(grid)
    shift = grid.request_shift(NORTH, SOUTH, 350_000, first)
    grid.simulation.run_for(0.5)
    change = create_new_change(grid.get_time_ms() + 25_000, SetLimit, limit_kw=300_000)
    assert call_leader(grid, change).status == "refused"
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)
    assert call_leader(grid, create_change(SetLimit, limit_kw=50, cap=True)).stored
    isolate_replicas(grid, CENTRAL)
    roll_back_central(grid, disks)

    call_leader(grid, change)
    grid.simulation.run_for(0.5)
    backup = copy_first_disk(grid, CENTRAL)
    grid.simulation.network.heal()
    grid.simulation.run_for(2)
    grid.force_recovery(*backup)
    grid.simulation.run_for(5)

    assert get_line_status(grid, first).intervals[0].limit_kw == 50
    assert call_leader(grid, change).status == "refused"


@pytest.mark.parametrize("clock_lead_ms", [-15_000, 120_000, None])
def test_restarted_region_takes_a_curtailment_with_any_id(clock_lead_ms):
    grid = SimulatedGrid(0)
    isolate_replicas(grid, CENTRAL)
    restart_regions(grid, CENTRAL)
    change = create_change(SetLimit, limit_kw=100, curtail=True)
    if clock_lead_ms is not None:
        change = replace(change, change_id=create_timed_id(grid.get_time_ms() + clock_lead_ms))

    assert call_leader(grid, change).status == "pending"

    grid.simulation.network.heal()
    grid.simulation.run_for(2)
    assert call_leader(grid, change).status == "applied"
    assert get_line_status(grid).intervals[2].limit_kw == 100


def test_restarted_region_takes_what_relaxes_nothing_and_repeats_its_records():
    grid = SimulatedGrid(0)
    recorded = create_change(SetLimit, limit_kw=9)
    assert call_leader(grid, recorded).status == "applied"
    isolate_replicas(grid, CENTRAL)
    restart_regions(grid, CENTRAL)

    for change in (
        recorded,
        create_change(SetLimit, limit_kw=0, curtail=True),
        create_change(SetClosed, closed=True),
        create_change(SetQuota, operator_index=0, quota_kw=0),
    ):
        assert call_leader(grid, change).status == "pending"


def test_default_change_id_has_its_time_behind_the_prefix_of_the_gateway():
    time_ms = time.time_ns() // 1_000_000
    match = unconfirmed_changes._TIMED_ID.match(f"13:{LimitChange(limit_kw=1).change_id}-0")

    assert abs(int(match[1] + match[2], 16) - time_ms) < 600_000


@pytest.mark.parametrize("is_schedule", [False, True])
def test_overwritten_limit_is_listed_as_pending_like_its_repetition(is_schedule):
    grid, _ = create_booked_grid()

    def create_limit(limit_kw):
        if is_schedule:
            steps = [(START_INTERVAL, START_INTERVAL + 9, limit_kw)]
            return create_change(SetSchedule, steps=steps, cap=True)
        return create_change(SetLimit, limit_kw=limit_kw, cap=True)

    # Its gap has the load.
    steps = [(START_INTERVAL + offset, START_INTERVAL + offset + 1, 1) for offset in (0, 99)]
    with_gap = create_change(SetSchedule, steps=steps, cap=True)
    changes = [*map(create_limit, (390_000, 100_000, 150_000)), with_gap]
    for change in changes:
        call_leader(grid, change)

    expected = [False, True, True, False]
    assert [call_leader(grid, change).status == "pending" for change in changes] == expected
    entries = sorted(get_line_status(grid).changes, key=lambda each: each.time)
    assert [each.pending for each in entries] == expected
