"""Short random runs. `python -m benchmarks.simulation --scenario operators` runs many."""

import os
import subprocess
import sys
import uuid

import pytest

from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.faults import AggregatorFaults
from tests.rounds.simulation.scenario import run_faults, run_random_scenario


def compute_traffic_digest() -> str:
    with simulate_alliance(0, 3, 11) as alliance:
        fault_count = 0
        while fault_count < 3:
            fault_count += run_faults(alliance, fault_seconds=4).total()
        assert alliance.checker.chunk_by_digest
        return alliance.traffic_hash.hexdigest()


def test_promises_hold_and_rounds_resume() -> None:
    assert run_random_scenario(1, fault_seconds=6)["published"] >= 2


def test_same_seed_gives_the_same_traffic_in_another_process(pytestconfig: pytest.Config) -> None:
    output = subprocess.check_output(
        [sys.executable, "-c", f"import {__name__} as test; print(test.compute_traffic_digest())"],
        cwd=pytestconfig.rootpath,
        env={**os.environ, "PYTHONHASHSEED": "random"},
        text=True,
    )

    assert output.strip() == compute_traffic_digest()


def test_planned_stop_does_not_crash_an_aggregator_after_healing() -> None:
    with simulate_alliance(0, 3, 10) as alliance:
        faults, node = AggregatorFaults(alliance, mean_gap_seconds=1000), alliance.group.nodes[0]
        alliance.simulation.run_for(0.1)
        stopping_member = node.raft
        faults._stop_node(node)

        faults.heal()
        alliance.simulation.run_for(0.1)

        assert node.is_running and node.raft is not stopping_member


def test_uuid_does_not_consume_the_seeded_entropy() -> None:
    with simulate_alliance(0, 3, 10):
        expected_bytes = os.urandom(16)
    with simulate_alliance(0, 3, 10):
        uuid.uuid4()
        assert os.urandom(16) == expected_bytes
