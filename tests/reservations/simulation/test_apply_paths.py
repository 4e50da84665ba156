"""Replicas agree whether the compiled stage or `apply_batch` applies an entry."""

import pytest

from tests.reservations.simulation import scenario
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedReplica
from tests.reservations.simulation.region_loss import scenario as region_loss
from tests.reservations.support import NORTH, SOUTH


def disable_stage_of_one_slot(monkeypatch):
    """Otherwise the replicas differ in their path only when a table or an array is full."""
    apply_entries = SimulatedReplica.apply_entries

    def apply_without_stage(replica, entries):
        if replica._node.slot == 1:
            replica.machine.schedule_check = lambda _time_ms: None
        apply_entries(replica, entries)

    monkeypatch.setattr(SimulatedReplica, "apply_entries", apply_without_stage)


@pytest.mark.parametrize("seed", range(3))
def test_replicas_with_different_paths_agree(monkeypatch, seed):
    disable_stage_of_one_slot(monkeypatch)

    scenario.run_random_scenario(seed, is_flexible=True)
    region_loss.run_random_scenario(seed)


def test_state_after_an_entry_of_the_stage_is_compared():
    grid = SimulatedGrid(0)
    node = grid.groups[NORTH].get_leader()
    replica, registers = node.application, node.application.machine.registers
    apply_entries, offsets = replica.apply_entries, []

    def apply_without_offset(entries):
        registers["refused_count"] -= offsets.pop() if offsets else 0
        apply_entries(entries)

    def deliver_with_offset(entry):
        replica.deliver_entry(entry)
        if not offsets:
            registers["refused_count"] += 1
            offsets.append(1)

    # Only an entry of the stage reaches this method, and Python never sees the wrong register.
    node._checked_application.deliver_entry = deliver_with_offset
    replica.apply_entries = apply_without_offset
    grid.request_shift(NORTH, SOUTH, 1)

    with pytest.raises(AssertionError, match="diverge"):
        grid.simulation.run_for(0.5)
