"""Requests for old shifts whose pages are not resident, in simulated time."""

from collections import Counter
from functools import partial

import pytest

from cerise.protocol.codes import Kind, Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedReplica, simulate_eviction
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.support import NORTH, SOUTH


@pytest.fixture
def grid():
    with simulate_eviction(0, probability=1.0):
        yield SimulatedGrid(0)


@pytest.fixture
def old_shift(grid):
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(1)
    return shift


def stall_reads(nodes, duration_seconds):
    """For `duration_seconds`, delay each new background job of `nodes` by as much."""
    for node in nodes:
        host = node.application.host
        host.run_job = partial(node.call_later, duration_seconds, host.run_job)
        node.call_later(duration_seconds, delattr, host, "run_job")


def test_new_shift_does_not_wait_for_the_read_of_an_old_one(grid, old_shift):
    stall_reads(grid.groups[NORTH].nodes, 1.0)
    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(0.01)

    new_shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.045)

    assert (old_shift.statuses, new_shift.last_status) == ({Status.ACCEPTED}, Status.ACCEPTED)
    grid.simulation.run_until(lambda: Status.CANCELLING in old_shift.statuses)


def test_participant_defers_a_release_and_keeps_its_leader(grid, old_shift):
    stall_reads(grid.groups[SOUTH].nodes, 1.0)
    members = [node.raft for node in grid.groups[SOUTH].nodes]
    term = members[0].term

    grid.submit(old_shift, Kind.CANCEL)
    grid.simulation.run_for(0.9)

    assert old_shift.statuses == {Status.ACCEPTED, Status.CANCELLING}
    assert {(member.is_deferring, member.term) for member in members} == {(True, term)}
    grid.check_final_state()
    assert old_shift.last_status == Status.CANCELLED


def test_follower_installs_a_snapshot_while_it_defers_a_cancellation(grid, old_shift):
    group, simulation = grid.groups[NORTH], grid.simulation
    follower = next(node for node in group.nodes if not node.raft.is_leader)
    stall_reads([follower], 8.0)
    grid.submit(old_shift, Kind.CANCEL)
    simulation.run_until(lambda: follower.raft.is_deferring)
    simulation.network.partition([follower.name], set(group.node_names) - {follower.name})
    for _ in range(300):
        grid.request_shift(NORTH, SOUTH, 1)
    simulation.run_for(6)

    simulation.network.heal()
    simulation.run_until(lambda: group.checker.counts["restores_in_deferral"] > 0)

    grid.check_final_state()
    assert old_shift.last_status == Status.CANCELLED


def test_promises_hold_when_a_deferral_splits_a_list_of_entries(monkeypatch):
    monkeypatch.delattr(SimulatedReplica, "apply_entries")

    counts = sum(map(run_random_scenario, (6, 7, 8)), Counter())

    assert counts["leadership_changes_in_deferral"] > 0
