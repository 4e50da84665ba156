"""Open bugs of the round log."""

import pytest
from msgspec.structs import replace

from cerise.rounds.aggregator.server import CallDispatcher
from cerise.rounds.log import transitions
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.scenario import wait_for_progress
from tests.rounds.simulation.test_model_recovery import disable_history_checks


@pytest.mark.xfail(reason="KT15: the outcome is unsigned", raises=AssertionError, strict=True)
def test_operators_refuse_the_model_of_a_round_that_is_reported_as_aborted(monkeypatch):
    watch_log, certificate_by_round = CallDispatcher._watch_log, {}

    def abort_certified_round(state, active, time_ms):
        certificate_by_round[active.summary.round_number] = active.find_certificate()
        transitions._finish_round(state, active, time_ms, phase="aborted", abort_reason="test")

    async def show_aborted_model(dispatcher, version):
        view = await watch_log(dispatcher, version)
        return replace(view, latest_certificate=next(iter(certificate_by_round.values()), None))

    monkeypatch.setattr(transitions, "_publish_model", abort_certified_round)
    monkeypatch.setattr(CallDispatcher, "_watch_log", show_aborted_model)
    with simulate_alliance(0, 3, 10) as alliance:
        disable_history_checks(alliance)
        wait_for_progress(alliance, lambda: None if certificate_by_round else "no certificate", 60)
        alliance.simulation.run_for(2)

        operator = alliance.operators[0]
        with operator.loop.enter_loop():
            status = alliance.status_callback_by_name[operator.name]()
        assert status["model_round"] not in certificate_by_round
