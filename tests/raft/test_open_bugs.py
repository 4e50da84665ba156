"""Open bugs of recovery."""

import pytest

from tests.raft.scenario import Scenario
from tests.raft.test_fencing import wait_for_fence


@pytest.mark.xfail(reason="KR24: only a commit ends a fence", raises=AssertionError, strict=True)
def test_fenced_member_rejoins_beside_a_hung_disk() -> None:
    scenario = Scenario()
    _, hung, fenced = scenario.list_nodes_leader_first()
    fenced.crash()
    wait_for_fence(scenario, hung, fenced)
    hung.is_disk_stalled = True

    fenced.start()
    scenario.run_for(10.0)

    assert fenced.raft.is_ready


@pytest.mark.xfail(
    reason="KR25: the silent member has no fence", raises=AssertionError, strict=True
)
def test_member_rejoins_after_a_crash_beside_a_recently_silent_one() -> None:
    scenario = Scenario()
    _, crashed, silent = scenario.list_nodes_leader_first()
    silent.pause()
    scenario.run_for(5.0)

    crashed.restart()
    scenario.run_for(40.0)

    assert crashed.raft.is_ready
