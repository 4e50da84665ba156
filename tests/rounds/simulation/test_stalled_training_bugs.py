"""An open bug that loses published rounds."""

import pytest

from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.test_model_recovery import (
    disable_history_checks,
    force_recovery,
    wait_for_publication,
)
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="only the newest model is restored")
def test_forced_recovery_from_an_old_log_restores_every_published_round():
    """Case `known_recovery_drops_published_rounds`."""
    with simulate_alliance(0, 3, 10) as alliance:
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        alliance.group.nodes[0].crash()
        round_numbers = {wait_for_publication(alliance).round_number for _ in range(3)}
        alliance.simulation.run_for(1)

        force_recovery(alliance)
        wait_for_publication(alliance)

        finished = alliance.get_leader_state().finished
    listed_numbers = {each.round_number for each in finished if each.phase == "published"}
    assert max(round_numbers) in listed_numbers
    with check_required_behavior():
        assert round_numbers <= listed_numbers
