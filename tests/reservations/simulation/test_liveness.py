"""Regions accept shifts while a minority of each stays faulty."""

import pytest

from tests.raft import planted_bugs
from tests.reservations.simulation.liveness_scenario import run_random_scenario
from tests.simulation.events import InvariantError

SEED_COUNT = 8


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_healthy_majorities_accept_shifts(seed):
    assert run_random_scenario(seed)["returns_without_election"] > 0


def test_fence_after_a_disk_fault_is_caught(monkeypatch):
    planted_bugs.fence_after_disk_fault(monkeypatch)
    with pytest.raises(InvariantError, match="no progress"):
        for seed in range(100):
            run_random_scenario(seed)
