"""Leadership follows the health that the members' applications report."""

import itertools
from types import SimpleNamespace

import pytest

from cerise.config.alliance import Node, Role
from cerise.raft.core.health import Dependency, Health, is_healthier
from cerise.raft.core.timing import WIDE_AREA_OPTIONS
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.log.state import StoredEpoch
from cerise.rounds.records import KeySummary
from tests.raft.scenario import Scenario

OPERATORS = [Node(f"op{index}", Role.OPERATOR, 0, index, "", 0, 0, 0, 0) for index in range(19)]


def report_operators(node, connected_count, member_count=14, epochs=()):
    replica = SimpleNamespace(
        state=SimpleNamespace(epochs=epochs),
        raft=node.raft,
        context=SimpleNamespace(alliance=SimpleNamespace(list_nodes=lambda _role: OPERATORS)),
        roster=SimpleNamespace(active_indexes=range(member_count)),
    )
    LogReplica.update_connections(replica, {each.name for each in OPERATORS[:connected_count]})


@pytest.mark.parametrize(
    ("connected_counts", "expected_index"),
    [((0, 9, 14), 2), ((9, 10, 0), 1), ((10, 14, 14), 0), ((0, 0, 0), 0), ((0, 9, 9), 0)],
)
def test_aggregator_hands_over_only_to_gain_a_quorum(connected_counts, expected_index):
    scenario = Scenario(options=WIDE_AREA_OPTIONS)
    nodes = scenario.list_nodes_leader_first()
    for node, connected_count in zip(nodes, connected_counts, strict=True):
        report_operators(node, connected_count)

    scenario.run_for(20.0)

    assert scenario.get_leader() is nodes[expected_index]
    assert len(scenario.group.checker.leaders) == 1 + (expected_index != 0)


@pytest.mark.parametrize(
    ("holder_indexes", "connected_count", "expected_index"),
    [(range(5, 19), 14, 1), (range(5, 19), 15, 0), (range(14), 11, 1), (range(14), 12, 0)],
)
def test_aggregator_hands_over_to_reach_ten_holders_and_a_quorum_of_endorsers(
    holder_indexes, connected_count, expected_index
):
    others = tuple(index for index in range(19) if index not in holder_indexes)
    epochs = [StoredEpoch(KeySummary(1, 0, tuple(holder_indexes), others), 12, b"")]
    scenario = Scenario(options=WIDE_AREA_OPTIONS)
    nodes = scenario.list_nodes_leader_first()
    for node, count in zip(nodes, (connected_count, 19, 0), strict=True):
        report_operators(node, count, 19, epochs)

    scenario.run_for(20.0)

    assert scenario.get_leader() is nodes[expected_index]


def test_leader_that_reconnects_a_second_after_its_followers_stays():
    scenario = Scenario(options=WIDE_AREA_OPTIONS)
    leader = scenario.get_leader()
    for _ in range(5):
        report_operators(leader, 0)
        scenario.run_for(1.5)
        report_operators(leader, 14)
        scenario.run_for(0.5)

    assert len(scenario.group.checker.leaders) == 1


def test_two_members_never_prefer_each_other_whatever_their_dependencies():
    name_sets = [frozenset(names) for names in ("", "a", "b", "ab")]
    healths = [Health(*fields) for fields in itertools.product([False, True], name_sets)]
    dependencies = [[Dependency(names)] for names in name_sets]

    assert not any(
        is_healthier(first, second, of_second) and is_healthier(second, first, of_first)
        for first, second in itertools.product(healths, repeat=2)
        for of_first, of_second in itertools.product(dependencies, repeat=2)
    )
