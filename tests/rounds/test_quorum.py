"""Quorums under any two manifests of random histories of additions, removals and returns."""

import random

import pytest

from cerise.rounds.quorum import is_roster_quorum
from cerise.rounds.signing import Roster


def create_rosters(generator):
    """Return the roster of each manifest of one history."""
    members = set(range(generator.randint(10, 32)))
    history = [tuple(members)]
    for _ in range(generator.randint(1, 4)):
        members = members ^ set(generator.sample(range(32), generator.choice([1, 2, 4, 12])))
        history.append(tuple(members))
    return [Roster("test", {}, each, {}, tuple(history[:i])) for i, each in enumerate(history)]


def find_minimal_quorum(generator, roster):
    indexes = set(roster.active_indexes)
    # Removing the oldest or the newest members first gives the quorums that overlap least.
    order = sorted(
        indexes,
        key=lambda index: (
            sum(index in each for each in roster.earlier_rosters),
            generator.random(),
        ),
        reverse=generator.random() < 0.5,
    )
    for index in order:
        if is_roster_quorum(indexes - {index}, roster, 7):
            indexes.remove(index)
    return indexes


@pytest.mark.parametrize("seed", range(4))
def test_no_four_deviating_operators_give_two_quorums(seed):
    generator = random.Random(seed)
    for _ in range(150):
        rosters = create_rosters(generator)
        first, second = generator.choices(rosters, k=2)
        quorum = find_minimal_quorum(generator, first)
        if not is_roster_quorum(quorum, first, 7):
            continue
        deviating = set(generator.sample(sorted(quorum), 4))
        others = set(second.active_indexes) - (quorum - deviating)
        # One operator that runs on after its removal is tolerated beside the four.
        departed = [
            {index for each in roster.earlier_rosters for index in each} - {*roster.active_indexes}
            for roster in (first, second)
        ]
        if len(departed[0] & others) > 1 or len(departed[1] & quorum) > 1:
            continue

        assert not is_roster_quorum(others, second, 7), (first, second, quorum, others)


def test_any_four_members_may_stop():
    generator = random.Random(0)
    for _ in range(300):
        roster = create_rosters(generator)[-1]
        if (count := max(len(roster.active_indexes) - 4, 10)) <= len(roster.active_indexes):
            assert is_roster_quorum(generator.sample(roster.active_indexes, count), roster, 7)


@pytest.mark.parametrize(("count", "quorum"), [(14, 10), (15, 10), (16, 11), (18, 12), (32, 19)])
def test_quorum_of_an_unchanged_roster(count, quorum):
    roster = Roster("test", {}, tuple(range(count)))

    assert is_roster_quorum(range(quorum), roster, 7)
    assert not is_roster_quorum(range(quorum - 1), roster, 7)
