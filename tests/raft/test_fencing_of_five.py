"""A group of five survives the restart of a third member while two are down.

Each trap runs twice: the real rules must survive it, and a named weakening must be caught.
"""

import dataclasses
from functools import partial

import pytest

from cerise.raft.core import absence, fencing, quorum
from cerise.raft.core.messages import Append, VoteResponse
from cerise.raft.core.resumption import attest_members
from tests.raft.fencing_scenario import EAGER_FENCING_OPTIONS, run_random_scenario
from tests.raft.planted_bugs import SAFETY_VIOLATION, mutate_function
from tests.raft.scenario import Scenario
from tests.raft.scripting import finish_scenario
from tests.raft.test_absence import may_exit
from tests.raft.test_fencing import has_fence
from tests.simulation.events import InvariantError


def wait_for_fences(scenario, node, *fenced):
    slots = sorted(each.slot for each in fenced)
    scenario.run_until(lambda: fencing.find_fenced_slots(node.raft.state) == slots, 40.0)


def separate(scenario, *sides):
    scenario.network.heal()
    scenario.network.partition(*([node.name for node in side] for side in sides))


def run_load(scenario, duration_seconds):
    scenario.start_load()
    scenario.run_for(duration_seconds)
    scenario.stop_load()


@pytest.mark.parametrize("restart", ["restart", "wipe_disk"])
@pytest.mark.parametrize("third_index", [0, 1])
@pytest.mark.parametrize(
    ("is_power_loss", "gap_seconds"), [(False, 0.0), (False, 6.0), (True, 0.0)]
)
def test_third_member_restarts_beside_two_dead_ones(
    is_power_loss, gap_seconds, third_index, restart
):
    scenario = Scenario(member_count=5, snapshot_interval=5)
    scenario.list_nodes_leader_first()[-1].crash(is_power_loss)
    scenario.run_for(gap_seconds)
    scenario.get_leader().crash(is_power_loss)
    scenario.run_for(31.0 if is_power_loss else 0.5)
    for number in range(2):
        third = [x for x in scenario.list_nodes_leader_first() if x.is_running][third_index]
        getattr(third, restart)()
        third.start()
        scenario.run_until(lambda third=third: third.raft.is_ready, timeout_seconds=1.0)
        scenario.commit_payload(b"resumed %d." % number)
        scenario.run_for(0.05)
    finish_scenario(scenario)


@pytest.mark.parametrize("stopping_index", [0, 1])
@pytest.mark.parametrize("does_stopped_member_return", [False, True])
def test_planned_stop_fences_two_silent_members(stopping_index, does_stopped_member_return):
    scenario = Scenario(member_count=5)
    *running, first, second = scenario.list_nodes_leader_first()
    first.pause()
    second.pause()
    stopping = running[stopping_index]
    stopping.raft.begin_stop()
    scenario.run_until(partial(may_exit, stopping.raft))
    assert has_fence(running[2], first) and has_fence(running[2], second)

    stopping.crash()
    stopping.start() if does_stopped_member_return else first.resume()
    scenario.run_for(2.0)

    scenario.commit_payload(b"with three members")
    finish_scenario(scenario)


@pytest.mark.parametrize("stopping_index", [0, 1])
def test_one_silent_member_is_not_fenced_and_delays_no_stop(stopping_index):
    scenario = Scenario(member_count=5, options=EAGER_FENCING_OPTIONS)
    *running, silent = scenario.list_nodes_leader_first()
    silent.pause()
    scenario.run_for(2.0)
    raft = running[stopping_index].raft

    raft.begin_stop()

    scenario.run_until(partial(may_exit, raft), timeout_seconds=0.1)
    assert not has_fence(running[2], silent)


def test_random_fencing_preserves_safety_and_progress():
    counts = (run_random_scenario(seed, member_count=5) for seed in range(12))
    assert sum(each["recoveries_without_every_member"] for each in counts) > 3


def start_group():
    options = dataclasses.replace(EAGER_FENCING_OPTIONS, max_retained_bytes=0)
    scenario = Scenario(member_count=5, options=options)
    return scenario, *scenario.list_nodes_leader_first()


def run_one_fence_proves_nothing():
    """E is fenced. A, C and D commit without B. Then B meets the empty disks of A and C."""
    scenario, a, b, c, d, e = start_group()
    e.crash()
    scenario.run_until(lambda: fencing.is_fence_committed(b.raft.state, e.slot))
    separate(scenario, [b], [a, c, d])
    scenario.commit_payload(b"kept")
    separate(scenario, [d], [a, b, c])
    for node in (a, c):
        node.wipe_disk()
        node.start()
    scenario.run_for(1.0)
    finish_scenario(scenario)


def run_voter_misses_the_replacement_of_a_stopping_member():
    """A admits D in place of C, which still runs. B votes, and never gets the first entry."""
    scenario, a, b, c, d, e = start_group()
    e.crash()
    d.pause()
    wait_for_fences(scenario, b, d, e)
    c.raft.begin_stop()
    scenario.run_for(0.1)
    term = a.raft.term
    separate(scenario, [c], [a, b, d])
    scenario.network.should_hold = lambda packet: (
        packet.destination == b.name
        and isinstance(packet.message, Append)
        and packet.message.term > term
    )
    d.resume()
    scenario.run_until(lambda: a.raft.core.leader is not None and a.raft.term > term)
    scenario.network.held_packets.clear()
    separate(scenario, [b], [a, c, d])
    run_load(scenario, 0.15)
    separate(scenario, [d], [a, b, c])
    for node in (a, c):
        node.wipe_disk()
        node.start()
    scenario.run_for(1.0)
    finish_scenario(scenario)


def run_stopping_member_votes_for_its_replacement():
    """A, the stopping C and the fenced D miss B. Then B meets the empty disks of A and C."""
    scenario, a, b, c, d, e = start_group()
    e.crash()
    d.pause()
    wait_for_fences(scenario, b, d, e)
    c.raft.begin_stop()
    scenario.run_for(0.1)
    separate(scenario, [b], [a, c, d])
    d.resume()
    scenario.run_for(1.0)
    separate(scenario, [d], [a, b, c])
    for node in (a, c):
        node.wipe_disk()
        node.start()
    scenario.run_for(1.0)
    finish_scenario(scenario)


def run_attested_member_misses_the_resumption():
    """B is down. A, D and E resume while C is cut off. Then C meets B and the empty disk of A."""
    scenario, b, a, c, d, e = start_group()
    d.crash()
    e.crash()
    wait_for_fences(scenario, a, d, e)
    wait_for_fences(scenario, c, d, e)
    b.crash()
    d.start()
    e.start()
    scenario.network.should_hold = lambda packet: (
        isinstance(packet.message, VoteResponse) and packet.destination == c.name
    )
    scenario.run_for(1.0)
    attest_members(a.raft.state)
    separate(scenario, [c], [a, d, e])
    run_load(scenario, 1.0)
    separate(scenario, [d, e], [a, b, c])
    a.wipe_disk()
    a.start()
    b.start()
    scenario.run_for(1.0)
    finish_scenario(scenario)


TRAPS = [
    (
        run_one_fence_proves_nothing,
        (fencing.find_fenced_slots, "len(slots) == state.member_count // 2", "True"),
    ),
    (
        run_voter_misses_the_replacement_of_a_stopping_member,
        (absence._end_fence, "len(fenced_slots) > 1", "False"),
    ),
    (
        run_stopping_member_votes_for_its_replacement,
        (absence._end_fence, "is_quorum(slots)", "is_quorum(granted_by_slot)"),
    ),
    (
        run_attested_member_misses_the_resumption,
        (quorum.tally_votes, "_may_bypass_fence(state, granted_by_slot)", "False"),
    ),
]


@pytest.mark.parametrize(("run_trap", "mutation"), TRAPS)
def test_trap_breaks_only_the_weaker_rule(run_trap, mutation, monkeypatch):
    run_trap()
    mutate_function(monkeypatch, *mutation)
    with pytest.raises(InvariantError, match=SAFETY_VIOLATION):
        run_trap()
