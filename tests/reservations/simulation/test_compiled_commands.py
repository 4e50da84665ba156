"""Timeouts and curtailments enter the log in slices, which need no Python."""

from itertools import dropwhile
from unittest.mock import Mock

import numpy as np
import pytest

from cerise.native.buffers import copy_to_array
from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.entry.layout import get_entry_header
from cerise.reservations.leader import curtailment_scheduler
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.entry_codec import decode_batch
from tests.reservations.scripted import START_INTERVAL
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.support import CENTRAL, SOUTH, create_change


def record_proposals(monkeypatch, grid, region):
    """Return a list that gets each payload which the region's leader proposes."""
    replica, payloads = grid.groups[region].get_leader().application, []
    take_proposal = replica.leader.proposer.take_proposal

    def take_and_record():
        if payload := take_proposal():
            payloads.append(payload)
        return payload

    monkeypatch.setattr(replica.leader.proposer, "take_proposal", take_and_record)
    return payloads


def test_curtailment_of_sealed_shifts_enters_the_log_in_slices(monkeypatch):
    grid = SimulatedGrid(0, snapshot_interval_seconds=1, admission_window_seconds=1)
    shifts = [grid.request_shift(CENTRAL, SOUTH, 1) for _ in range(300)]
    grid.simulation.run_for(7)
    payloads = record_proposals(monkeypatch, grid, CENTRAL)

    call_leader(grid, create_change(SetLimit, limit_kw=0, curtail=True))
    grid.simulation.run_for(2)

    payloads = [payload for payload in payloads if decode_batch(payload).commands]
    batches = list(map(decode_batch, payloads))
    key_counts = [len(batch.commands[0].keys) // KEY_DTYPE.itemsize for batch in batches]
    assert (sum(key_counts), max(key_counts)) == (300, 128)
    assert all(batch.stored_rows for batch in batches)
    assert {shift.last_status for shift in shifts} == {Status.REVOKED}
    assert not any(get_entry_header(copy_to_array(x))["has_rare_content"] for x in payloads)


@pytest.mark.parametrize("is_withdrawn", [True, False])
@pytest.mark.parametrize("is_command_loaded", [True, False])
def test_changed_limit_is_followed_by_exactly_its_victims(
    monkeypatch, is_withdrawn, is_command_loaded
):
    monkeypatch.setattr(curtailment_scheduler, "MAX_SCAN_KEY_COUNT", 200)
    grid, first = SimulatedGrid(0), START_INTERVAL + 2
    older = [grid.request_shift(CENTRAL, SOUTH, 1, first, 2) for _ in range(450)]
    grid.simulation.run_for(1)
    for _ in range(450):
        grid.request_shift(CENTRAL, SOUTH, 1, first + 1)
    grid.simulation.run_for(1)
    node, payloads = grid.groups[CENTRAL].get_leader(), record_proposals(monkeypatch, grid, CENTRAL)
    leader = node.application.leader
    for member in grid.groups[CENTRAL].nodes:
        member._draw_sync_seconds = lambda: 0.015

    def submit_limit(limit_kw, start):
        fields = {"start_interval": start, "end_interval": start + 1, "curtail": True}
        change = create_change(SetLimit, limit_kw=limit_kw, **fields)
        node.call_later(0, leader.commands.submit_change, change, lambda _result: None)

    submit_limit(0, first)
    submit_limit(450, first + 1)
    grid.simulation.run_until(lambda: leader.path.has_scan_command)
    grid.simulation.run_until(lambda: leader.path.has_scan_command == is_command_loaded)
    payloads.clear()
    create_scan = Mock(wraps=curtailment_scheduler.VictimScan)
    monkeypatch.setattr(curtailment_scheduler, "VictimScan", create_scan)
    submit_limit(*((1000, first) if is_withdrawn else (1000, first + 9)))
    grid.simulation.run_for(3)

    batches = list(dropwhile(lambda batch: not batch.changes, map(decode_batch, payloads)))
    keys = b"".join(command.keys for batch in batches[1:] for command in batch.commands)
    later_ids = set(np.frombuffer(keys, KEY_DTYPE)["id_low"].tolist())
    older_ids = {shift.request["id_low"].item() for shift in older}
    assert later_ids and (later_ids.isdisjoint if is_withdrawn else later_ids.issubset)(older_ids)
    assert is_withdrawn or {shift.last_status for shift in older} == {Status.REVOKED}
    assert create_scan.call_count == is_withdrawn


@pytest.mark.parametrize("version", [5, 6])
def test_command_is_not_reported_with_an_earlier_entry_of_another(version):
    grid = SimulatedGrid(0, active_version=version)
    node, delivered_counts = grid.groups[CENTRAL].get_leader(), []
    leader = node.application.leader
    registers, keys = leader.path.registers, memoryview(bytes(KEY_DTYPE.itemsize))
    command = LeaderCommand(int(Kind.TIME_OUT), CENTRAL, keys)
    initial_count = registers.proposed_count
    for member in grid.groups[CENTRAL].nodes:
        member._draw_sync_seconds = lambda: 0.02

    node.call_later(0, leader.path.load_scan_command, command)
    grid.simulation.run_until(
        lambda: not leader.path.has_scan_command and registers.proposed_count > initial_count
    )
    earlier_count = registers.proposed_count
    node.call_later(
        0,
        leader.commands.submit_command,
        command,
        lambda _is_committed: delivered_counts.append(registers.delivered_count),
    )
    grid.simulation.run_for(0.5)

    assert delivered_counts == [earlier_count + 1]
