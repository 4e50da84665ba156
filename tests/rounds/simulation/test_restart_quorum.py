"""Operators rejoin a large alliance while more than four of its members are down."""

from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.test_model_recovery import wait_for_publication


def test_two_restarted_operators_rejoin_13_of_18_members():
    """Case `known_restart_waits_for_absent_members`."""
    with simulate_alliance(0, 3, 18) as alliance:
        for operator in alliance.operators[14:]:
            alliance.simulation.call_later(0, operator.crash)
        wait_for_publication(alliance)
        alliance.operators[13].crash()

        for operator in alliance.operators[:2]:
            operator.crash()
            operator.start()

        assert {0, 1} <= set(wait_for_publication(alliance).contributor_indexes)
