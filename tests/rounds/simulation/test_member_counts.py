"""The same faults in alliances whose contributors, holders and endorsers differ in number."""

import pytest

from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates
from tests.rounds.simulation.scenario import wait_for_progress
from tests.rounds.simulation.test_model_recovery import set_members
from tests.rounds.simulation.test_unique_models import start_with_rosters
from tests.support.known_bugs import KnownBugError, check_required_behavior


def get_action(alliance, index):
    operator = alliance.operators[index]
    with operator.loop.enter_loop():
        return alliance.status_callback_by_name[operator.name]()["action"]


def format_names(alliance, indexes):
    return ", ".join(alliance.manifest.topology.operators[index].name for index in sorted(indexes))


def wait_for_contributors(alliance, indexes):
    """Run until a new round publishes with all of `indexes`. A stalled operator can miss a seal."""
    models, clock_round = alliance.checker.model_by_round, alliance.get_clock_round()

    def find_problem():
        new_models = (model for number, model in models.items() if number > clock_round)
        is_published = any(set(indexes) <= set(each.contributor_indexes) for each in new_models)
        return None if is_published else f"no new model has updates from {indexes}"

    wait_for_progress(alliance, find_problem, 60)


@pytest.mark.parametrize(("member_count", "quorum"), [(14, 10), (16, 11), (19, 12), (32, 19)])
def test_quorum_publishes_or_an_action_restores_training(member_count, quorum):
    with simulate_alliance(0, 3, member_count) as alliance:
        operators = alliance.operators
        wait_for_contributors(alliance, range(member_count))

        # The holders stop first, so that a committee loses more than four.
        holders = alliance.get_leader_state().epochs[-1].summary.holder_indexes
        indexes = sorted(range(member_count), key=lambda index: index in holders)
        running, stopped = indexes[:quorum], indexes[quorum:]
        for index in stopped:
            operators[index].crash()
        alliance.group.get_leader().crash()
        wait_for_contributors(alliance, running)

        operators[running[0]].crash()
        operators[running[0]].start()
        if member_count > 14:
            alliance.simulation.run_for(31)
            assert f"start {format_names(alliance, stopped)}," in get_action(alliance, running[0])
            assert get_action(alliance, running[1]) is None
            reason = alliance.get_leader_state().finished[-1].abort_reason
            assert reason == f"{quorum - 1} endorsements at the deadline; {quorum} are required"
            operators[stopped[0]].start()

        wait_for_contributors(alliance, running)
        assert get_action(alliance, running[0]) is None


def stop_five_founders(alliance):
    """Grow from 14 to 19 members without operator 0, and stop operators 1 to 5."""
    start_with_rosters(alliance, [range(14), range(1, 20)])
    wait_for_contributors(alliance, range(1, 20))
    for operator in alliance.operators[1:6]:
        operator.crash()


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a quorum must intersect those of an earlier roster"
)
def test_14_of_19_members_publish_without_five_founders():
    with simulate_alliance(0, 3, 20) as alliance:
        stop_five_founders(alliance)
        clock_round = alliance.get_clock_round()
        alliance.simulation.run_for(20)

        with check_required_behavior():
            assert max(alliance.checker.model_by_round) > clock_round


@pytest.mark.parametrize("remedy", ["start", "removal"])
def test_action_names_the_founders_that_a_quorum_lacks(monkeypatch, remedy):
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 20) as alliance:
        stop_five_founders(alliance)
        alliance.simulation.run_until(lambda: alliance.get_leader_state().finished[-1].abort_reason)
        alliance.simulation.run_for(0.5)

        reason = alliance.get_leader_state().finished[-1].abort_reason
        assert reason.startswith("14 endorsements and no") and "earlier roster" in reason
        assert f"start {format_names(alliance, range(1, 6))};" in get_action(alliance, 19)

        if remedy == "start":
            alliance.operators[1].start()
        else:
            departure_rounds = dict.fromkeys(range(1, 6), alliance.get_clock_round())
            set_members(alliance, updates, range(6, 20), departure_rounds)
        wait_for_contributors(alliance, range(6, 20))
        assert get_action(alliance, 19) is None


def start_13_of_18_members(alliance):
    for operator in alliance.operators[:5]:
        alliance.simulation.call_later(0, operator.crash)
    alliance.simulation.run_for(31)


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a first start needs all but four members"
)
def test_new_alliance_publishes_with_13_of_18_members():
    with simulate_alliance(0, 3, 18) as alliance:
        start_13_of_18_members(alliance)

        assert alliance.get_leader_state().epochs
        with check_required_behavior():
            assert alliance.checker.model_by_round


def test_action_names_the_members_that_a_new_alliance_lacks():
    with simulate_alliance(0, 3, 18) as alliance:
        start_13_of_18_members(alliance)

        assert "confirm its start" in alliance.get_leader_state().finished[-1].abort_reason
        assert f"start {format_names(alliance, range(5))}," in get_action(alliance, 17)

        alliance.operators[0].start()
        wait_for_contributors(alliance, range(5, 18))
        assert get_action(alliance, 17) is None
