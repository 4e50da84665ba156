"""Leadership follows the health that the members' applications report."""

import itertools
from types import SimpleNamespace

import pytest

from cerise.config.alliance import Node, Role
from cerise.raft.core.health import Dependency, Health, is_healthier
from cerise.raft.core.timing import WIDE_AREA_OPTIONS
from cerise.rounds.aggregator.replica import LogReplica
from tests.raft.scenario import Scenario

OPERATORS = [Node(f"op{index}", Role.OPERATOR, 0, index, "", 0, 0, 0, 0) for index in range(14)]


def report_operators(node, connected_count):
    replica = SimpleNamespace(
        raft=node.raft,
        context=SimpleNamespace(alliance=SimpleNamespace(list_nodes=lambda _role: OPERATORS)),
        roster=SimpleNamespace(active_indexes=range(len(OPERATORS))),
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
