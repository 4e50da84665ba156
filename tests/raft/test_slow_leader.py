"""A leader hands over if its machine is slow, and not if it is busy."""

from functools import partial

import pytest

from cerise.raft.core.timing import RaftOptions
from tests.raft.scenario import Scenario

STOP_SECONDS = 0.018
RUN_SECONDS = 0.009


def create_loaded_scenario(seed: int, member_count: int = 3) -> Scenario:
    scenario = Scenario(seed, member_count, options=RaftOptions())
    scenario.start_load(mean_gap_seconds=0.003)
    scenario.run_for(0.1)
    return scenario


def run_throttled(scenario: Scenario, list_nodes, seconds: float, cpu_share: float = 0) -> None:
    """Stop the nodes of `list_nodes()` for two thirds of the time, too briefly for an election.

    They compute for `cpu_share` of each stop, and then also while they run. For the rest of the
    stop they wait for a core.
    """
    for _ in range(round(seconds / (STOP_SECONDS + RUN_SECONDS))):
        nodes = list_nodes()
        for node in nodes:
            node.pause()
        scenario.run_for(STOP_SECONDS)
        for node in nodes:
            node.cpu_seconds += STOP_SECONDS * cpu_share
            node.queued_seconds += STOP_SECONDS * (1 - cpu_share)
            node.resume()
        for _ in range(9):
            scenario.run_for(RUN_SECONDS / 9)
            for node in nodes:
                node.cpu_seconds += RUN_SECONDS / 9 * (cpu_share > 0)


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("seed", range(5))
def test_slow_leader_hands_over_to_the_only_fast_member(seed: int, member_count: int) -> None:
    scenario = create_loaded_scenario(seed, member_count)
    *slow_nodes, fast_node = scenario.list_nodes_leader_first()

    run_throttled(scenario, lambda: slow_nodes, 0.8)

    assert scenario.get_leader() is fast_node
    assert len(scenario.group.checker.leaders) == 2


def run_at_two_thirds(scenario: Scenario, nodes, seconds: float, load: float, stop_ms=10) -> None:
    """Stop `nodes` for a third of the time. A leader computes for `load` of the rest."""
    for step in range(round(1000 * seconds)):
        for node in nodes:
            if step % (3 * stop_ms) == 0:
                node.pause()
            elif step % (3 * stop_ms) == stop_ms:
                node.resume()
        scenario.run_for(0.001)
        for node in scenario.nodes:
            node.cpu_seconds += 0.001 * load * (node.raft.is_leader and not node.is_paused)


def create_busy_scenario(seed: int) -> Scenario:
    """Its entries are 1 ms apart, as those of a compiled application."""
    scenario = Scenario(seed, options=RaftOptions(entry_interval_seconds=0.001))
    scenario.start_load(mean_gap_seconds=0.0007)
    scenario.run_for(0.1)
    return scenario


@pytest.mark.parametrize("load", [0.3, 1.0])
@pytest.mark.parametrize("seed", range(3))
def test_leader_at_two_thirds_of_its_speed_hands_over_to_the_fast_member(seed, load) -> None:
    scenario = create_busy_scenario(seed)
    *slow_nodes, fast_node = scenario.list_nodes_leader_first()

    run_at_two_thirds(scenario, slow_nodes, 0.7, load)

    assert scenario.get_leader() is fast_node
    assert len(scenario.group.checker.leaders) == 2


@pytest.mark.parametrize("seed", range(3))
def test_slow_leader_stays_if_the_only_fast_member_has_a_slow_disk(seed: int) -> None:
    scenario = create_busy_scenario(seed)
    *slow_nodes, fast_node = scenario.list_nodes_leader_first()
    fast_node.sync_seconds = 0.15

    run_at_two_thirds(scenario, slow_nodes, 1.5, 0.3)

    assert len(scenario.group.checker.leaders) == 1


@pytest.mark.parametrize("seed", range(3))
def test_slow_leader_hands_over_if_every_disk_is_slow(seed: int) -> None:
    scenario = create_busy_scenario(seed)
    leader = scenario.get_leader()
    for node in scenario.nodes:
        node.sync_seconds = 0.015

    run_at_two_thirds(scenario, [leader], 1.0, 0.3)

    assert scenario.get_leader() is not leader


def test_leader_stays_if_it_waits_for_a_core_a_quarter_of_the_time() -> None:
    scenario = create_busy_scenario(0)
    leader = scenario.get_leader()

    for _ in range(60):
        leader.pause()
        scenario.run_for(0.01)
        leader.queued_seconds += 0.01
        leader.resume()
        scenario.run_for(0.03)

    assert len(scenario.group.checker.leaders) == 1


@pytest.mark.parametrize("stop_ms", [6, 10])
@pytest.mark.parametrize("seed", range(3))
def test_leader_stays_if_every_machine_has_two_thirds_of_its_speed(seed, stop_ms) -> None:
    scenario = create_busy_scenario(seed)

    run_at_two_thirds(scenario, scenario.nodes, 2.0, 1.0, stop_ms)

    assert len(scenario.group.checker.leaders) == 1


@pytest.mark.parametrize("cpu_share", [0.4, 1.0])
@pytest.mark.parametrize("seed", range(3))
def test_overloaded_leader_stays(seed: int, cpu_share: float) -> None:
    scenario = create_loaded_scenario(seed)
    leader = scenario.get_leader()

    run_throttled(scenario, lambda: [leader], 3.0, cpu_share)

    assert len(scenario.group.checker.leaders) == 1


@pytest.mark.parametrize("seed", range(3))
def test_leader_stays_if_every_machine_is_slow(seed: int) -> None:
    scenario = create_loaded_scenario(seed)

    run_throttled(scenario, lambda: scenario.nodes, 3.0)

    assert len(scenario.group.checker.leaders) == 1


@pytest.mark.parametrize("seed", range(5))
def test_stalled_leader_sends_heartbeats_before_it_reads_its_input(seed: int) -> None:
    scenario = Scenario(seed, options=RaftOptions())
    leader, *followers = scenario.list_nodes_leader_first()
    for payload in (b"starts an entry interval", b"pauses the input"):
        leader.application.propose(payload)
        scenario.run_for(0.0001)
    destination_names, names_at_read = set(), []
    leader.application.handle_message = lambda *_: names_at_read.append(set(destination_names))
    leader.receive_message("gateway", b"request")
    leader.pause()
    scenario.run_for(STOP_SECONDS)
    leader.send_message = lambda slot, _message: destination_names.add(scenario.nodes[slot].name)

    leader.resume()
    scenario.run_until(lambda: names_at_read)

    assert names_at_read == [{follower.name for follower in followers}]


def test_slowness_that_follows_the_leadership_does_not_rotate_it() -> None:
    scenario = create_loaded_scenario(0)

    run_throttled(scenario, lambda: [node for node in scenario.nodes if node.raft.is_leader], 10.0)

    assert len(scenario.group.checker.leaders) == 3


def run_longer_and_longer_steps(scenario: Scenario, cpu_share: float) -> None:
    leader = scenario.get_leader()
    for step_seconds in (0.02, 0.02, 0.04, 0.08, 0.16):
        leader.pause()
        scenario.run_for(step_seconds)
        leader.cpu_seconds += (step_seconds + 0.001) * cpu_share
        leader.resume()
        scenario.run_for(0.001)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("cpu_share", "expected_leader_count"), [(1.0, 1), (0.0, 2)])
def test_long_steps_depose_only_a_leader_that_was_not_working(
    seed: int, cpu_share: float, expected_leader_count: int
) -> None:
    scenario = create_loaded_scenario(seed)

    run_longer_and_longer_steps(scenario, cpu_share)
    scenario.run_for(0.1)

    assert len(scenario.group.checker.leaders) == expected_leader_count


@pytest.mark.parametrize("seed", range(3))
def test_leader_that_waits_for_a_core_is_not_deposed(seed: int) -> None:
    scenario = create_loaded_scenario(seed)
    leader = scenario.get_leader()

    # The longest wait has expired before the last, which the second longest must still cover.
    for wait_seconds, gap_seconds in ((0.022, 0.1), (0.04, 0.8), (0.035, 0.3), (0.06, 0.1)):
        leader.pause()
        scenario.run_for(wait_seconds)
        leader.queued_seconds += wait_seconds
        leader.resume()
        scenario.run_for(gap_seconds)

    assert len(scenario.group.checker.leaders) == 1


def test_short_waits_for_a_core_do_not_delay_a_failover() -> None:
    scenario = create_loaded_scenario(0)
    leader = scenario.get_leader()
    leader.pause()
    scenario.run_for(0.008)
    leader.queued_seconds += 0.008
    leader.resume()
    scenario.run_for(0.01)

    leader.pause()

    scenario.run_until(lambda: len(scenario.group.checker.leaders) == 2, timeout_seconds=0.042)


def test_failover_is_timely_again_soon_after_an_overload() -> None:
    scenario = create_loaded_scenario(0)
    run_longer_and_longer_steps(scenario, cpu_share=1.0)
    scenario.run_for(1.1)

    scenario.get_leader().pause()

    scenario.run_until(scenario.group.get_leader, timeout_seconds=0.05)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("startup_seconds", [0.05, 0.2])
def test_long_startup_of_a_new_leader_causes_no_further_election(seed, startup_seconds) -> None:
    scenario = create_loaded_scenario(seed)
    leader = scenario.get_leader()

    def start_application(node, handle_leadership_change) -> None:
        handle_leadership_change()
        if node.raft.is_leader:
            node.pause()
            scenario.simulation.call_later(startup_seconds, node.resume)

    for node in scenario.nodes:
        handler = node.application.handle_leadership_change
        node.application.handle_leadership_change = partial(start_application, node, handler)

    leader.pause()
    scenario.run_for(0.045)
    leader.resume()
    scenario.run_for(1.0)

    assert len(scenario.group.checker.leaders) == 2
    scenario.get_leader().pause()
    scenario.run_until(lambda: len(scenario.group.checker.leaders) == 3, timeout_seconds=0.05)
