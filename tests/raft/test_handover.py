"""A change of leader stays short while machines stall (journal/handover-cost.md)."""

import pytest

from cerise.raft.core.messages import TimeoutNow
from tests.raft.scenario import Scenario
from tests.raft.test_slow_leader import create_busy_scenario, create_loaded_scenario, run_throttled
from tests.simulation.node import SimulatedNode


def wait_for_core(scenario: Scenario, node: SimulatedNode, wait_seconds: float) -> None:
    node.pause()
    scenario.run_for(wait_seconds)
    node.queued_seconds += wait_seconds
    node.resume()


def count_leaders(scenario: Scenario) -> int:
    return len(scenario.group.checker.leaders)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("stall_seconds", [0.05, 0.15])
def test_late_vote_of_the_former_leader_elects_its_successor(seed, stall_seconds) -> None:
    scenario = create_loaded_scenario(seed)
    leader, successor, absent = scenario.list_nodes_leader_first()
    absent.crash()
    scenario.run_for(0.1)
    term = leader.raft.term

    def stall_after_transfer(packet) -> bool:
        if isinstance(packet.message, TimeoutNow):
            scenario.simulation.call_later(0, leader.pause)
            scenario.simulation.call_later(stall_seconds, leader.resume)
        return False

    scenario.network.should_hold = stall_after_transfer
    assert leader.raft.request_handover([successor.slot])

    scenario.run_until(lambda: successor.raft.is_leader, stall_seconds + 0.02)
    assert successor.raft.term == term + 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_returning", [False, True], ids=["fence", "rejoin"])
def test_leader_appends_nothing_after_naming_its_successor(seed, is_returning) -> None:
    """A longer log would refuse the vote that the successor needs."""
    scenario = create_loaded_scenario(seed)
    leader, successor, absent = scenario.list_nodes_leader_first()
    absent.crash()
    scenario.run_for(0.12)
    scenario.network.should_hold = lambda packet: isinstance(packet.message, TimeoutNow)
    assert leader.raft.request_handover([successor.slot])
    scenario.run_until(lambda: scenario.network.held_packets)
    last_index = leader.raft.state.log.last_index

    if is_returning:
        absent.start()
    scenario.run_for(0.1)
    scenario.network.deliver_packets(scenario.network.held_packets)

    assert leader.raft.state.log.last_index == last_index
    scenario.run_until(lambda: successor.raft.is_leader, 0.02)


@pytest.mark.parametrize("seed", range(3))
def test_group_that_stops_after_a_successor_was_named_awaits_no_fence(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader, *followers = scenario.list_nodes_leader_first()
    scenario.network.should_hold = lambda packet: isinstance(packet.message, TimeoutNow)
    leader.raft.begin_stop()
    scenario.run_until(lambda: scenario.network.held_packets)

    for follower in followers:
        follower.raft.begin_stop()
    scenario.run_for(0.05)

    assert leader.raft.core.leader is not None
    assert not leader.raft.core.is_stop_pending()


@pytest.mark.parametrize("seed", range(5))
def test_leader_names_another_successor_if_the_first_one_stalls(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader, first, second = scenario.list_nodes_leader_first()

    def stall_first_successor(packet) -> bool:
        if isinstance(packet.message, TimeoutNow):
            first.pause()
        return False

    scenario.network.should_hold = stall_first_successor
    assert leader.raft.request_handover([first.slot])

    scenario.run_until(lambda: second.raft.is_leader, 0.06)


@pytest.mark.parametrize("seed", range(5))
def test_followers_do_not_wait_for_a_leader_that_stalls_in_its_handover(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader, successor, _ = scenario.list_nodes_leader_first()
    leader.raft.state.detector.record_overload(scenario.simulation.now, 0.1, is_own_work=True)
    scenario.run_for(0.1)
    scenario.network.should_hold = lambda packet: isinstance(packet.message, TimeoutNow)

    assert leader.raft.request_handover([successor.slot])
    scenario.run_for(0.01)
    leader.pause()

    scenario.run_until(lambda: count_leaders(scenario) == 2, 0.05)


@pytest.mark.parametrize("seed", range(5))
def test_long_wait_for_a_core_costs_little_more_than_a_failover(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader = scenario.get_leader()
    for wait_seconds in (0.022, 0.04, 0.06):
        wait_for_core(scenario, leader, wait_seconds)
        scenario.run_for(0.4)
    assert count_leaders(scenario) == 1

    leader.pause()

    scenario.run_until(lambda: count_leaders(scenario) == 2, 0.1)


@pytest.mark.parametrize("seed", range(5))
def test_stalls_that_the_followers_tolerate_count_in_full(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader = scenario.get_leader()
    wait_for_core(scenario, leader, 0.022)

    for _ in range(5):
        scenario.run_for(0.09)
        wait_for_core(scenario, leader, 0.06)
    scenario.run_for(0.02)

    assert scenario.get_leader() is not leader


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("wait_ms", "background_share", "expected_leader_count"),
    [(28, 0.2, 2), (28, 0.7, 1), (12, 0.2, 1)],
)
def test_busy_leader_hands_over_after_long_waits_unless_it_scans(
    seed, wait_ms, background_share, expected_leader_count
) -> None:
    """The process uses 0.7 cores on average, and its loop waits for 40% of the time."""
    scenario = create_busy_scenario(seed)
    leader = scenario.get_leader()

    for _ in range(2000 // (5 * wait_ms // 2)):
        for _ in range(3 * wait_ms // 2):
            scenario.run_for(0.001)
            leader.cpu_seconds += 0.0012
            leader.background_seconds += 0.0012 * background_share
        wait_for_core(scenario, leader, wait_ms / 1000)

    assert count_leaders(scenario) == expected_leader_count


@pytest.mark.parametrize("seed", range(3))
def test_leader_stays_if_its_followers_wait_as_much_in_shorter_times(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader, *followers = scenario.list_nodes_leader_first()

    for _ in range(50):
        wait_for_core(scenario, leader, 0.018)
        scenario.run_for(0.009)
        for follower in followers:
            follower.queued_seconds += 0.009

    assert count_leaders(scenario) == 1


@pytest.mark.parametrize("seed", range(3))
def test_leader_stays_when_a_stalled_follower_acknowledges_many_entries(seed: int) -> None:
    scenario = create_busy_scenario(seed)
    leader, stalled, absent = scenario.list_nodes_leader_first()
    absent.crash()
    scenario.run_for(0.3)

    for _ in range(3):
        stalled.pause()
        scenario.run_for(0.17)
        stalled.resume()
        # One step then takes all acknowledgements, and has a tick.
        wait_for_core(scenario, leader, 0.01)
        scenario.run_for(0.05)

    assert count_leaders(scenario) == 1


def create_stalled_survivor(seed: int) -> tuple[Scenario, list[SimulatedNode]]:
    """Return the leader, the survivor that its slot favors and that stalls, and the other one."""
    scenario = create_loaded_scenario(seed)
    nodes = scenario.list_nodes_leader_first()
    scenario.stop_load()
    run_throttled(scenario, lambda: [nodes[1]], 1.0)
    return scenario, nodes


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_power_loss", [False, True])
def test_survivor_that_stalls_less_wins_the_election(seed: int, is_power_loss: bool) -> None:
    scenario, (leader, _, punctual) = create_stalled_survivor(seed)

    leader.crash(is_power_loss)

    assert scenario.get_leader() is punctual


@pytest.mark.parametrize("seed", range(2))
def test_former_leader_is_a_successor_again_once_its_machine_has_recovered(seed: int) -> None:
    """The stalls move from one machine to the next, and do not follow the leadership."""
    scenario = create_loaded_scenario(seed)

    for _ in range(3):
        leader = scenario.get_leader()
        run_throttled(scenario, lambda leader=leader: [leader], 2.5)

        assert scenario.get_leader() is not leader
