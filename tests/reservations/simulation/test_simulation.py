"""Real replicas with real Raft, in simulated time."""

from collections import Counter

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import ScanShifts
from cerise.protocol.records import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    SHIFT_DTYPE,
    view_records,
)
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.records import convert_to_public
from cerise.reservations.state import snapshotter
from cerise.reservations.state.lines import OwnedLines
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.shift_store import ShiftStore
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    SOUTH,
    TRIANGLE,
    change_fields,
    disable_apply_stage,
)
from tests.simulation.faults import DAY_MS


def get_outcome(shift):
    return shift.first_response[["status", "reason"]].item()


def isolate_region(grid, region):
    others = [
        name
        for group in grid.groups
        for name in group.node_names
        if group is not grid.groups[region]
    ]
    grid.simulation.network.partition(grid.groups[region].node_names, others)


@pytest.mark.parametrize("seed", range(30))
def test_promises_hold_under_random_faults(seed):
    counts = run_random_scenario(seed)

    assert counts["refused_shifts"] > 0


def test_same_seed_gives_the_same_run():
    assert run_random_scenario(1) == run_random_scenario(1)


@pytest.mark.parametrize("seed", range(5))
def test_concurrent_shifts_do_not_exceed_the_line_limit(seed):
    grid = SimulatedGrid(seed)
    shifts = [grid.request_shift(region, SOUTH, 300_000) for region in (NORTH, CENTRAL)]

    grid.simulation.run_for(0.2)

    assert Counter(shift.last_status for shift in shifts) == {Status.ACCEPTED: 1, Status.REFUSED: 1}
    grid.check_final_state()


def test_route_of_two_lines_costs_one_round_trip():
    grid = SimulatedGrid(0)
    shift = grid.request_shift(NORTH, SOUTH, 1)

    grid.simulation.run_for(0.045)

    assert shift.last_status == Status.ACCEPTED


def test_cut_off_region_gives_final_refusals_in_time_and_delays_nobody_else():
    grid = SimulatedGrid(0, lines=TRIANGLE)
    isolate_region(grid, CENTRAL)
    early = grid.request_shift(NORTH, CENTRAL, 1)
    grid.simulation.run_for(0.2)
    later, unaffected = grid.request_shift(NORTH, CENTRAL, 1), grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.045)

    assert get_outcome(early) == (Status.REFUSED, Reason.TIMEOUT)
    assert early.answer_seconds < 0.2
    assert get_outcome(later) == (Status.REFUSED, Reason.REGION_UNREACHABLE)
    assert unaffected.last_status == Status.ACCEPTED
    grid.simulation.network.heal()
    grid.check_final_state()


def test_shifts_that_await_a_region_are_refused_once_it_is_unreachable():
    grid = SimulatedGrid(0, lines=TRIANGLE)
    isolate_region(grid, CENTRAL)
    grid.simulation.run_for(0.1)
    waiting = grid.request_shift(NORTH, CENTRAL, 1)
    unaffected = []
    for _ in range(10):
        unaffected.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(0.01)
    grid.simulation.run_for(0.1)

    assert get_outcome(waiting) == (Status.REFUSED, Reason.TIMEOUT)
    # The witness adds a round trip.
    assert waiting.answer_seconds < 0.09 + 2 * grid.simulation.network.remote_latency_seconds
    assert {shift.last_status for shift in unaffected} == {Status.ACCEPTED}


def test_one_way_partition_stops_the_outbox_from_growing():
    grid = SimulatedGrid(0)
    grid.simulation.network.partition(
        grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names, one_way=True
    )
    grid.request_shift(NORTH, CENTRAL, 1)
    grid.simulation.run_for(0.6)
    shift = grid.request_shift(NORTH, CENTRAL, 1)
    grid.simulation.run_for(0.02)

    assert get_outcome(shift) == (Status.REFUSED, Reason.REGION_UNREACHABLE)


def test_destination_with_a_nearly_full_disk_takes_no_shifts_until_it_has_room():
    grid = SimulatedGrid(0)
    host = grid.groups[SOUTH].get_leader().application.host
    host.has_free_disk = False
    inbound, outbound = grid.request_shift(NORTH, SOUTH, 1), grid.request_shift(SOUTH, NORTH, 1)
    grid.simulation.run_for(0.2)
    assert (inbound.last_status, outbound.last_status) == (Status.REFUSED, Status.REJECTED)

    host.has_free_disk = True
    grid.check_final_state()
    assert outbound.last_status == Status.ACCEPTED


def test_region_with_a_nearly_full_disk_answers_the_lookups_of_a_frame():
    grid = SimulatedGrid(0)
    booked, new = grid.request_shift(NORTH, SOUTH, 1), grid.create_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.2)
    replica = grid.groups[NORTH].get_leader().application
    replica.host.has_free_disk = False
    responses = []
    replica.host.send_to_gateway = lambda _, kind, payload: responses.extend(
        view_records(bytes(payload), RESPONSE_DTYPE) if kind == FrameKind.ANSWERS else ()
    )

    lookup = change_fields(booked.request, kind=Kind.LOOKUP)
    replica.handle_requests(0, new.request.tobytes() + lookup.tobytes())
    grid.simulation.run_for(0.1)

    assert [response[["kind", "status"]].item() for response in responses] == [
        (Kind.RESERVE, Status.REJECTED),
        (Kind.LOOKUP, Status.ACCEPTED),
    ]


@pytest.mark.parametrize("region", [NORTH, CENTRAL, SOUTH])
@pytest.mark.parametrize("delay_ms", [3, 12, 20, 34])
def test_shift_in_flight_is_accepted_although_a_leader_crashes(region, delay_ms):
    grid = SimulatedGrid(delay_ms)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(delay_ms / 1000)

    grid.groups[region].get_leader().crash()
    grid.simulation.run_for(0.1)

    assert shift.last_status == Status.ACCEPTED


def test_leader_clock_a_day_ahead_does_not_expire_later_requests():
    grid = SimulatedGrid(0)
    grid.groups[NORTH].get_leader().clock_offset_ms = DAY_MS
    grid.simulation.run_for(1)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.2)

    assert shift.last_status == Status.ACCEPTED


def test_limit_stays_pending_while_the_source_is_cut_off():
    grid = SimulatedGrid(0)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.2)
    isolate_region(grid, NORTH)

    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 100_000)
    grid.simulation.run_for(2)
    assert grid.control_room.applied_count == 0
    grid.simulation.network.heal()
    grid.check_final_state()

    assert (grid.control_room.applied_count, shift.last_status) == (1, Status.REVOKED)


def copy_first_disk(grid, region):
    """Return the arguments of `force_recovery` that roll `region` back to this moment."""
    survivor = grid.groups[region].nodes[0]
    return region, survivor, survivor.copy_disk()


@pytest.mark.parametrize("version", [5, 6])
def test_lost_limit_is_not_exceeded_before_or_after_the_confirmation(version):
    grid = SimulatedGrid(0, active_version=version)
    backup = copy_first_disk(grid, CENTRAL)
    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 100_000)
    grid.settle()
    grid.force_recovery(*backup)
    grid.simulation.run_for(3)

    early = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.2)
    grid.control_room.confirm_lines(CENTRAL)
    grid.settle()
    large, small = (grid.request_shift(NORTH, SOUTH, power_kw) for power_kw in (300_000, 100_000))
    grid.check_final_state()

    # From version 6, the other regions return the limit, so the line reopens by itself.
    expected_reason = Reason.LINE_UNCONFIRMED if version == 5 else Reason.CAPACITY
    assert get_outcome(early) == (Status.REFUSED, expected_reason)
    assert get_outcome(large) == (Status.REFUSED, Reason.CAPACITY)
    assert small.last_status == Status.ACCEPTED


def test_limit_is_not_in_force_before_the_lost_bookings_are_rebuilt():
    grid = SimulatedGrid(0)
    backup = copy_first_disk(grid, CENTRAL)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.settle()
    isolate_region(grid, CENTRAL)
    grid.force_recovery(*backup)

    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 100_000)
    grid.simulation.run_for(3)
    assert grid.control_room.applied_count == 0
    grid.simulation.network.heal()
    grid.control_room.confirm_lines(CENTRAL)
    grid.check_final_state()

    assert (grid.control_room.applied_count, shift.last_status) == (1, Status.REVOKED)


def test_export_is_unavailable_until_the_lost_bookings_are_rebuilt():
    grid = SimulatedGrid(0)
    backup = copy_first_disk(grid, NORTH)
    grid.request_shift(NORTH, SOUTH, 300_000)
    grid.settle()
    isolate_region(grid, NORTH)
    grid.force_recovery(*backup)
    results = []

    for _ in range(2):
        grid.simulation.run_for(2)
        handle_call(grid.groups[NORTH].get_leader().application, ScanShifts(), results.append)
        grid.simulation.run_for(0.2)
        grid.simulation.network.heal()

    error, page = results
    assert "rebuilding its bookings" in str(error)
    assert len(page.rows) == SHIFT_DTYPE.itemsize


def plant_acceptance_without_votes(monkeypatch):
    send_stream_messages = RegionLeader.send_stream_messages

    def accept_holds(leader):
        responses = convert_to_public(leader._machine.select_pending_shifts(), RESPONSE_DTYPE)
        responses["status"] = Status.ACCEPTED
        leader._host.send_to_gateway(0, FrameKind.ANSWERS, responses.tobytes())
        send_stream_messages(leader)

    monkeypatch.setattr(RegionLeader, "send_stream_messages", accept_holds)


def plant_double_release(monkeypatch):
    apply_batch = StateMachine.apply_batch

    def release_twice(machine, batch, time_ms):
        booked_kw = machine.lines.ledger.cells["booked_kw"].copy()
        results = apply_batch(machine, batch, time_ms)
        if Kind.CANCEL in view_records(batch.requests, REQUEST_DTYPE)["kind"]:
            cells = machine.lines.ledger.cells
            cells["booked_kw"] -= (booked_kw - cells["booked_kw"]).clip(0)
        return results

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "apply_batch", release_twice)


def plant_routing_on_local_state(monkeypatch):

    apply_batch = StateMachine.apply_batch

    def use_own_view(machine, batch, time_ms):
        is_leader = len(machine.outputs.responses) > 0
        return apply_batch(
            machine, batch if is_leader else replace(batch, unreachable_mask=0), time_ms
        )

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "apply_batch", use_own_view)


def plant_snapshot_without_open_shifts(monkeypatch):
    create_image = snapshotter.create_image
    monkeypatch.setattr(
        snapshotter, "create_image", lambda machine: replace(create_image(machine), open_rows=b"")
    )


def plant_forgetting_of_sealed_ids(monkeypatch):
    replace_table = ShiftStore.replace_oldest_frozen_table

    def skip_refusals(store, file_set):
        files = [file for file in file_set.files if file.info.category != "refused"]
        replace_table(store, FileSet(files, file_set.sealed_timestamp))

    monkeypatch.setattr(ShiftStore, "replace_oldest_frozen_table", skip_refusals)


def plant_limit_in_force_before_acknowledgement(monkeypatch):
    monkeypatch.setattr(OwnedLines, "find_excess", lambda _book, _record: ())


@pytest.mark.parametrize(
    ("plant_bug", "expected_message"),
    [
        (plant_acceptance_without_votes, "two decisions|overloaded"),
        (plant_double_release, "overloaded|ledger"),
        (plant_routing_on_local_state, "diverge"),
        (plant_snapshot_without_open_shifts, "diverge"),
        (
            plant_forgetting_of_sealed_ids,
            "diverge|two decisions|two reasons|an ended shift is booked",
        ),
        (plant_limit_in_force_before_acknowledgement, "overloaded"),
    ],
)
def test_planted_bug_is_caught(plant_bug, expected_message, monkeypatch):
    plant_bug(monkeypatch)

    with pytest.raises(AssertionError, match=expected_message):
        for seed in range(20):
            run_random_scenario(seed)


def test_followers_route_on_the_logged_reachability_only(monkeypatch):
    def request_shift_to_cut_off_region():
        grid = SimulatedGrid(0, lines=TRIANGLE)
        isolate_region(grid, CENTRAL)
        for _ in range(2):
            shift = grid.request_shift(NORTH, CENTRAL, 1)
            grid.simulation.run_for(0.3)
        return get_outcome(shift)

    assert request_shift_to_cut_off_region() == (Status.REFUSED, Reason.REGION_UNREACHABLE)
    plant_routing_on_local_state(monkeypatch)
    with pytest.raises(AssertionError, match="diverge"):
        request_shift_to_cut_off_region()


@pytest.mark.parametrize("version", [5, 6])
def test_booking_against_unconfirmed_limits_is_caught(monkeypatch, version):
    monkeypatch.setattr("cerise.reservations.state.lines.UNCONFIRMED_BIT", 0)
    monkeypatch.setattr(OwnedLines, "restore_settings", lambda _lines, _report: None)

    with pytest.raises(AssertionError, match="overloaded"):
        test_lost_limit_is_not_exceeded_before_or_after_the_confirmation(version)
