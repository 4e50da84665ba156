"""Whole rounds of an alliance whose key is held by a committee."""

from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.scenario import wait_for_model


def test_every_member_contributes_and_four_holders_may_stop():
    with simulate_alliance(0, 3, 20) as alliance:
        models = alliance.checker.model_by_round
        assert models[wait_for_model(alliance)].contributor_indexes == tuple(range(20))
        holders = alliance.get_leader_state().epochs[-1].summary.holder_indexes
        for index in holders[:4]:
            alliance.operators[index].crash()

        contributors = models[wait_for_model(alliance)].contributor_indexes

        assert set(contributors) == set(range(20)) - set(holders[:4])
