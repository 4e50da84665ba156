"""The same faults in alliances whose contributors, holders and endorsers differ in number."""

import pytest

from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.scenario import wait_for_progress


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

        def get_action(index):
            with operators[index].loop.enter_loop():
                return alliance.status_callback_by_name[operators[index].name]()["action"]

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
            names = [alliance.manifest.topology.operators[index].name for index in sorted(stopped)]
            assert f"start {', '.join(names)}," in get_action(running[0])
            assert get_action(running[1]) is None
            operators[stopped[0]].start()

        wait_for_contributors(alliance, running)
        assert get_action(running[0]) is None
