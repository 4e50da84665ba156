"""A planned stop beside a paused member awaits its fence, also if the other two are delayed."""

import time
from functools import partial

import pytest

from cerise.raft.core.messages import AppendResponse
from tests.raft.scenario import Scenario
from tests.raft.test_absence import may_exit
from tests.raft.test_driver import run_with_group
from tests.raft.test_fencing import has_fence


def check_restart(scenario, stopping, other, paused):
    scenario.run_until(partial(may_exit, stopping.raft), timeout_seconds=4.0)
    assert has_fence(other, paused)
    stopping.restart()
    scenario.run_until(lambda: stopping.raft.is_ready)
    scenario.commit_payload(b"without the paused member")


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("stall_seconds", [0.035, 0.3])
@pytest.mark.parametrize("stopping_index", [0, 1])
def test_stop_awaits_the_fence_across_a_stall_of_the_leader(stopping_index, stall_seconds, seed):
    scenario = Scenario(seed)
    *running, paused = scenario.list_nodes_leader_first()
    paused.pause()
    scenario.run_for(0.01)
    running[0].pause()
    running[stopping_index].raft.begin_stop()
    scenario.run_for(stall_seconds)
    running[0].resume()

    check_restart(scenario, running[stopping_index], running[1 - stopping_index], paused)


@pytest.mark.parametrize("stopping_index", [0, 1])
def test_response_from_before_the_stop_does_not_replace_the_fence(stopping_index):
    scenario = Scenario()
    network = scenario.network
    *running, paused = scenario.list_nodes_leader_first()
    network.should_hold = lambda packet: (
        packet.source == paused.name and isinstance(packet.message, AppendResponse)
    )
    scenario.run_until(lambda: network.held_packets)
    paused.pause()
    running[stopping_index].raft.begin_stop()
    scenario.run_for(0.005)
    network.deliver_packets(network.held_packets)

    check_restart(scenario, running[stopping_index], running[1 - stopping_index], paused)


@pytest.mark.parametrize("seed", range(4))
def test_append_from_before_the_stop_does_not_replace_the_fence_of_its_leader(seed):
    scenario = Scenario(seed)
    paused, stopping, other = scenario.list_nodes_leader_first()
    stopping.pause()
    scenario.run_for(0.02)
    paused.pause()
    stopping.raft.begin_stop()
    scenario.run_for(0.025)
    stopping.resume()

    check_restart(scenario, stopping, other, paused)


@pytest.mark.parametrize("stall_seconds", [0.035, 0.15])
def test_stop_awaits_the_fence_of_a_paused_leader_across_stalled_elections(stall_seconds):
    scenario = Scenario()
    paused, stopping, other = scenario.list_nodes_leader_first()
    paused.pause()
    stopping.raft.begin_stop()
    for _ in range(8):
        other.pause()
        scenario.run_for(stall_seconds)
        other.resume()
        scenario.run_for(0.02)
        if not stopping.raft.core.is_stop_pending():
            break

    scenario.run_until(lambda: not stopping.raft.core.is_stop_pending(), timeout_seconds=3.0)

    assert has_fence(other, paused)


@pytest.mark.parametrize("stopping_index", [0, 1])
def test_stop_in_a_healthy_group_ends_promptly_and_fences_nobody(stopping_index):
    scenario = Scenario()
    *running, third = scenario.list_nodes_leader_first()
    raft = running[stopping_index].raft
    raft.begin_stop()

    scenario.run_until(partial(may_exit, raft), timeout_seconds=0.06)

    assert not has_fence(running[1 - stopping_index], third)


def test_member_that_crashes_beside_an_unfenced_paused_one_rejoins_when_that_resumes():
    scenario = Scenario()
    _, crashed, paused = scenario.list_nodes_leader_first()
    paused.pause()
    crashed.restart()
    scenario.run_for(40.0)
    assert not crashed.raft.is_ready

    paused.resume()

    scenario.run_until(lambda: crashed.raft.is_ready, timeout_seconds=1.0)
    scenario.commit_payload(b"with every member")


def test_follower_that_cannot_store_its_term_stops_without_a_notice():
    scenario = Scenario()
    leader, hung, _ = scenario.list_nodes_leader_first()
    hung.is_disk_stalled = True
    leader.raft.core.leader.resign()
    scenario.run_for(1.0)
    assert hung.raft.core.follower and not hung.raft.state.is_hard_state_durable

    hung.raft.begin_stop()

    scenario.run_until(partial(may_exit, hung.raft), timeout_seconds=0.06)


@run_with_group
async def test_driver_stays_while_a_fence_is_pending_for_two_silences(group, _path):
    member = group.members[0]
    fence_time = time.monotonic() + 2 * member.raft.state.options.fence_before_stop_seconds
    member.raft.core.is_stop_pending = lambda: time.monotonic() < fence_time

    await member.stop()

    assert time.monotonic() >= fence_time
