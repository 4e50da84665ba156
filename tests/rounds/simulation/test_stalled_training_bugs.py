"""Open bugs that keep an old key in use, lose published rounds or stop training silently."""

import pytest
from msgspec.structs import replace

from cerise.rounds.log.deadlines import describe_future_round
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates
from tests.rounds.simulation.test_clock_correction import DAY_MS, restart_aggregators
from tests.rounds.simulation.test_model_recovery import (
    disable_history_checks,
    force_recovery,
    set_members,
    wait_for_publication,
)
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="each term restarts the grace period")
def test_key_of_a_removed_operator_is_replaced_while_the_leader_keeps_changing(monkeypatch):
    """Case `known_leader_changes_prevent_rotation`."""
    updates, grace_seconds = ManifestUpdates(monkeypatch), 8.0
    with simulate_alliance(
        0, 3, 12, replace(SETTINGS, key_grace_seconds=grace_seconds)
    ) as alliance:
        set_members(alliance, updates, range(12), {})
        wait_for_publication(alliance)
        set_members(alliance, updates, range(11), {11: alliance.get_clock_round()})
        alliance.simulation.call_later(0, alliance.operators[10].crash)

        def get_holders():
            alliance.simulation.run_until(alliance.group.get_leader)
            return alliance.get_leader_state().epochs[-1].summary.holder_indexes

        for _ in range(5):
            alliance.simulation.run_until(alliance.group.get_leader)
            alliance.group.get_leader().restart()
            alliance.simulation.run_for(0.75 * grace_seconds)
        holder_indexes = get_holders()
        alliance.simulation.run_for(2 * grace_seconds)
        assert 11 not in get_holders()

    with check_required_behavior():
        assert 11 not in holder_indexes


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


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="only a sealed round gives an action")
def test_training_resumes_or_has_an_action_after_five_operators_clocks_were_ahead():
    """Case `partial_clock_error_stops_training`."""
    with simulate_alliance(0, 3, 14) as alliance:
        alliance.group.checker.max_time_error_ms = 2 * DAY_MS
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        for offset_ms in (DAY_MS, 0):
            for operator in alliance.operators[:5]:
                operator.clock_offset_ms = offset_ms
            restart_aggregators(alliance, offset_ms)
            alliance.simulation.run_for(8)
        models = list(alliance.get_leader_state().models)

        alliance.simulation.run_for(20)

        state, now_seconds = (
            alliance.get_leader_state(),
            alliance.simulation.get_true_time_ms() / 1000,
        )
        actions = [
            describe_future_round(alliance.manifest, state.get_last_sealed_round(), now_seconds)
        ]
        for operator in alliance.operators:
            with operator.loop.enter_loop():
                actions.append(alliance.status_callback_by_name[operator.name]().get("action"))
    assert state.finished[-1].round_number > models[-1].round_number
    with check_required_behavior():
        assert state.models != models or any(actions), state.finished[-1].abort_reason
