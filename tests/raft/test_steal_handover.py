"""Leadership leaves a machine whose host withholds its cores."""

import dataclasses
import os
from pathlib import Path

import pytest

from cerise.runtime.steal import StealMeter
from tests.raft.scenario import Scenario
from tests.simulation.faults import RandomFaults
from tests.simulation.simulation import SIMULATION_OPTIONS

OPTIONS = dataclasses.replace(SIMULATION_OPTIONS, steal_handover_delay_seconds=0.1)


@pytest.mark.parametrize(
    ("percents", "expected_index"),
    [
        ((30, 20, 5), 2),
        ((30, 5, 20), 1),
        ((30, 40, 40, 14, 40), 3),
        ((14, 0, 0), 0),
        ((30, 15, 30), 0),
        ((100, None, None), 0),
        ((None, 0, 0), 0),
    ],
)
def test_leader_hands_over_once_and_only_to_a_much_faster_follower(percents, expected_index):
    scenario = Scenario(member_count=len(percents), options=OPTIONS)
    nodes = scenario.list_nodes_leader_first()
    for node, percent in zip(nodes, percents, strict=True):
        node.steal_percent = percent

    scenario.start_load()
    scenario.run_for(1.0)

    assert scenario.get_leader() is nodes[expected_index]
    assert len(scenario.group.checker.leaders) == (2 if expected_index else 1)


def test_handover_does_not_wait_for_a_faster_follower_with_a_slow_disk():
    scenario = Scenario(options=OPTIONS)
    leader, lagging, other = scenario.list_nodes_leader_first()
    lagging.sync_seconds = 0.3
    scenario.start_load(mean_gap_seconds=0.001)
    scenario.run_for(0.2)
    leader.steal_percent, lagging.steal_percent, other.steal_percent = 30, 0, 30
    scenario.run_for(0.5)
    assert len(scenario.group.checker.leaders) == 1

    leader.raft.begin_stop()
    scenario.run_until(lambda: other.raft.is_leader, timeout_seconds=0.05)


@pytest.mark.parametrize("seed", range(12))
def test_slow_commits_do_not_divert_the_handover_to_a_starved_follower(seed):
    scenario = Scenario(seed, options=OPTIONS)
    leader, faster, starved = scenario.list_nodes_leader_first()
    # A commit takes longer than a heartbeat interval, and no follower lags.
    for node in scenario.nodes:
        node.sync_seconds = 0.008
    scenario.start_load(mean_gap_seconds=0.001)
    scenario.run_for(0.2)

    leader.steal_percent, faster.steal_percent, starved.steal_percent = 30, 0, 60
    scenario.run_until(lambda: faster.raft.is_leader or starved.raft.is_leader)

    assert faster.raft.is_leader


def move_steal_to_leader(scenario):
    for node in scenario.nodes:
        node.steal_percent = 50 if node is scenario.group.get_leader() else 0
    scenario.simulation.call_later(0.01, move_steal_to_leader, scenario)


@pytest.mark.parametrize("seed", range(6))
def test_steal_that_follows_the_leader_causes_bounded_and_safe_handovers(seed):
    scenario = Scenario(seed, member_count=5 if seed % 2 else 3, options=OPTIONS)
    scenario.start_load()
    move_steal_to_leader(scenario)

    scenario.run_for(1.0)
    assert 5 <= len(scenario.group.checker.leaders) <= 12

    faults = RandomFaults(scenario.simulation)
    faults.run(2.0)
    faults.heal()
    scenario.check_progress()


def test_meter_reports_the_stolen_share_of_the_last_window(tmp_path):
    path = tmp_path / "stat"
    meter = StealMeter(path)

    def measure_percent(now, busy_seconds, steal_seconds):
        busy, steal = (int(os.sysconf("SC_CLK_TCK") * s) for s in (busy_seconds, steal_seconds))
        path.write_text(f"cpu  {busy} 0 0 {999 * now} {99 * now} 0 0 {steal} 0 0\ncpu0 1\n")
        return meter.measure_percent(now)

    assert measure_percent(0, 100, 100) is None
    assert measure_percent(4, 101, 101) is None
    assert measure_percent(5, 106, 102) == 25
    assert measure_percent(10, 115, 103) == 10
    # An idle machine, and a counter that a migration has lowered.
    assert measure_percent(15, 115, 103.25) is None
    assert measure_percent(20, 120, 1) == 0


def test_meter_reports_nothing_if_a_sandbox_masks_the_statistics():
    assert StealMeter(Path(os.devnull)).measure_percent(0) is None
