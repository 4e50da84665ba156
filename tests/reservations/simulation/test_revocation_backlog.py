"""Acknowledgements, attestations and line reports that cover many or sealed revocations."""

from unittest.mock import patch

import numpy as np
import pytest

from cerise.protocol.control import AcknowledgeSite, AttestStopped, ListLines, SetLimit
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.leader import (
    background_scans,
    curtailment,
    curtailment_scheduler,
    revocations,
)
from cerise.reservations.node import stopped_loads
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedHost
from tests.reservations.simulation.test_cold_shifts import stall_reads
from tests.reservations.simulation.test_line_changes import call_leader, get_line_status
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import CENTRAL, NORTH, SOUTH, create_change, shrink_store


@pytest.fixture
def grid():
    with shrink_store(), patch.object(SimulatedHost, "get_read_budget", lambda _host: 0):
        grid = SimulatedGrid(0, snapshot_interval_seconds=0.4, admission_window_seconds=1)
        grid.acknowledges_revocations = False
        yield grid


def curtail_line(grid, limit_kw=0):
    call_leader(grid, create_change(SetLimit, limit_kw=limit_kw, curtail=True))
    grid.simulation.run_for(3)


def get_held_kw(grid):
    return get_line_status(grid, START_INTERVAL + 2).intervals[0].held_kw


@pytest.mark.parametrize("is_attestation", [False, True])
def test_applied_declaration_survives_its_leader(grid, is_attestation):
    shift = grid.request_shift(CENTRAL, SOUTH, 5)
    grid.simulation.run_for(0.5)
    curtail_line(grid)
    grid.history.stop_load(shift)
    change = create_change(AcknowledgeSite, site_key=shift.site_key)
    if is_attestation:
        change = create_change(AttestStopped, operator_index=0, site_index=None)
    leader = grid.groups[CENTRAL].get_leader()
    stall_reads([leader], 0.5)
    grid.simulation.call_later(0.501, stall_reads, [leader], 0.5)

    assert call_leader(grid, change).status == "applied"
    leader.crash()
    grid.simulation.run_for(2)

    assert get_held_kw(grid) == 0


def create_sealed_backlog(grid, shift_count):
    for _ in range(shift_count):
        grid.request_shift(CENTRAL, SOUTH, 1)
        grid.simulation.run_for(0.01)
    curtail_line(grid)
    leader = grid.groups[CENTRAL].get_leader()
    grid.simulation.run_until(lambda: leader.application.machine.store.file_set.open_rows.files)
    grid.simulation.run_for(1)
    return leader


def record_replay(replica):
    """Return a list that gets the gateway, kind and IDs of each frame of a replay."""
    frames, send_to_gateway = [], replica.host.send_to_gateway

    def record_frame(gateway_index, kind, payload):
        if kind != FrameKind.LEADERSHIP:
            ids = np.frombuffer(payload, RESPONSE_DTYPE)["id_low"].tolist()
            frames.append((gateway_index, kind, ids))
        send_to_gateway(gateway_index, kind, payload)

    replica.host.send_to_gateway = record_frame
    return frames


@pytest.mark.parametrize("shift_count", [20, 200])
def test_new_leader_sends_the_latest_revocation_first(grid, monkeypatch, shift_count):
    """The old leader may have crashed before it sent that one."""
    monkeypatch.setattr(revocations, "ROWS_PER_TICK", 2)
    leader = create_sealed_backlog(grid, shift_count)
    base = grid.request_shift(CENTRAL, NORTH, 2)
    grid.simulation.run_for(0.5)
    grid.request_shift(CENTRAL, NORTH, 1, replaces=base.request)
    grid.simulation.run_for(0.2)
    followers = [node for node in grid.groups[CENTRAL].nodes if node is not leader]
    frame_lists = [record_replay(node.application) for node in followers]

    leader.crash()
    grid.simulation.run_for(4)

    id_lists = [ids for frames in frame_lists for index, _, ids in frames if index == 0]
    assert id_lists[1] == base.request["id_low"].tolist()
    assert id_lists[0] == id_lists[-1] == []
    assert len({each for ids in id_lists for each in ids}) == shift_count + 1
    assert sum(map(len, id_lists)) == shift_count + 1


def test_successor_continues_a_curtailment_from_the_log(grid, monkeypatch):
    monkeypatch.setattr(curtailment_scheduler, "_CHECKPOINT_VICTIM_COUNT", 1)
    monkeypatch.setattr(curtailment_scheduler, "MAX_SCAN_KEY_COUNT", 1)
    for name in ("_STEP_ROW_COUNT", "_FIRST_SPAN_ROW_COUNT", "_MAX_SPAN_ROW_COUNT"):
        monkeypatch.setattr(curtailment, name, 16)
    for _ in range(200):
        grid.request_shift(CENTRAL, SOUTH, 1)
        grid.simulation.run_for(0.01)
    grid.simulation.run_for(1)
    leader, scan_type = grid.groups[CENTRAL].get_leader(), curtailment.VictimScan
    change = create_change(SetLimit, limit_kw=0, curtail=True)
    leader.call_later(0, handle_call, leader.application, change, lambda _result: None)
    grid.simulation.run_until(lambda: leader.application.machine.get_register("open_count") > 100)

    with patch.object(
        scan_type, "resume_record", autospec=True, side_effect=scan_type.resume_record
    ) as resume:
        leader.crash()
        grid.simulation.run_for(8)

    assert resume.call_args_list[0].args[1].position > (0, 0)
    assert grid.get_machine(CENTRAL).get_register("open_count") == 200


def test_gateway_that_connects_awaits_no_replay_to_another(grid, monkeypatch):
    monkeypatch.setattr(revocations, "ROWS_PER_TICK", 1)
    frames = record_replay(create_sealed_backlog(grid, 200).application)
    grid.gateways[CENTRAL][0].reconnect()
    grid.simulation.run_for(0.3)

    grid.gateways[CENTRAL][1].reconnect()
    grid.simulation.run_for(6)

    gateway_indexes = [index for index, _, ids in frames if ids]
    assert sorted(gateway_indexes) == [0] * 200 + [1] * 200
    assert gateway_indexes.index(1) < 150


def test_repetitions_of_an_attestation_continue_its_search(grid, monkeypatch):
    monkeypatch.setattr(stopped_loads, "_MAX_COMMAND_KEY_COUNT", 10)
    monkeypatch.setattr(stopped_loads, "STEP_PAGE_COUNT", 1)
    create_sealed_backlog(grid, 200)
    change = create_change(AttestStopped, operator_index=0, site_index=None)

    with patch.object(stopped_loads, "_create_search", wraps=stopped_loads._create_search) as steps:
        results = [call_leader(grid, change)]
        first_count = steps.call_count
        results += [call_leader(grid, change) for _ in range(19)]

    assert (results[0].shift_count, results[0].has_more_shifts) == (200, False)
    assert [each.status for each in results] == ["pending"] * 19 + ["applied"]
    assert get_held_kw(grid) == 0
    # The last repetition reads all shifts again.
    assert first_count > 10
    assert steps.call_count < 2 * first_count + 3 * 19


def test_retry_of_an_attestation_joins_the_running_call(grid):
    leader, results = create_sealed_backlog(grid, 20), []
    change = create_change(AttestStopped, operator_index=0, site_index=None)

    with patch.object(
        stopped_loads, "_search_shifts", wraps=stopped_loads._search_shifts
    ) as search:
        for _ in range(3):
            leader.call_later(0, handle_call, leader.application, change, results.append)
        grid.simulation.run_until(lambda: len(results) == 3)

    assert [(each.status, each.shift_count) for each in results] == [("applied", 20)] * 3
    assert search.call_count == 1


@pytest.mark.parametrize("changes_leader", [False, True])
def test_repetition_completes_an_attestation_of_unrevoked_shifts(grid, monkeypatch, changes_leader):
    if changes_leader:
        monkeypatch.setattr(background_scans, "_KEYS_PER_COMMAND", 1)
    else:
        monkeypatch.setattr(stopped_loads, "_MAX_COMMAND_KEY_COUNT", 4)
    for power_kw in (100, *[1] * 8):
        grid.request_shift(NORTH, SOUTH, power_kw)
        grid.simulation.run_for(0.2)
    isolate_region(grid, NORTH)
    curtail_line(grid, 100)
    change = create_change(AttestStopped, operator_index=0, site_index=None)
    leader = grid.groups[CENTRAL].get_leader()
    leader.call_later(0, handle_call, leader.application, change, lambda _result: None)
    grid.simulation.run_until(lambda: change.change_id in leader.application.machine.lines.records)
    if changes_leader:
        leader.crash()
    grid.simulation.run_for(2)
    # The attestation must not cover the 100 kW that are curtailed after it.
    curtail_line(grid)
    grid.simulation.network.heal()

    results = []
    for _ in range(2):
        grid.simulation.run_for(3)
        results.append(call_leader(grid, change))

    assert ([each.status for each in results], get_held_kw(grid)) == (["pending"] * 2, 100)
    # Its source was cut off, and may have revoked that shift before the attestation.
    assert [[shift.power_kw for shift in each.victims] for each in results] == [[], [100]]
    assert results[1].shift_count == 0


def test_line_report_names_the_current_sites_of_sealed_revocations(grid):
    def list_site_keys():
        return call_leader(grid, ListLines()).directions[-1].unacknowledged_site_keys

    shifts = [grid.request_shift(CENTRAL, SOUTH, 5, site_key=site_key) for site_key in (1, 2)]
    grid.simulation.run_for(0.5)
    curtail_line(grid)
    assert list_site_keys() == [1, 2]

    grid.history.stop_load(shifts[0])
    call_leader(grid, create_change(AcknowledgeSite, site_key=1))

    assert list_site_keys() == [2]


def test_line_report_without_sites_awaits_no_scan(grid):
    grid.request_shift(CENTRAL, SOUTH, 5)
    grid.simulation.run_for(0.5)
    curtail_line(grid)

    with patch.object(SimulatedHost, "run_job"):
        report = call_leader(grid, ListLines(include_sites=False))

    assert [record.pending for record in report.directions[-1].changes] == [True]
