"""Aggregators that give operators a model, and report its round as aborted."""

import pytest
from msgspec.structs import replace

from cerise.rounds import certificate_history
from cerise.rounds.aggregator.server import CallDispatcher
from cerise.rounds.certificates import ModelStatement, decode_certificate, encode_certificate
from cerise.rounds.log import transitions
from cerise.rounds.signing import decode_statement
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.scenario import wait_for_progress
from tests.rounds.simulation.test_model_recovery import disable_history_checks


@pytest.mark.parametrize("is_omitted", [False, True])
def test_certificate_corrects_a_round_that_is_reported_as_aborted(monkeypatch, is_omitted):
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
        received = alliance.get_leader_state().create_report(20)
        assert {each.phase for each in received.rounds} <= {"aborted", "collecting"}
        if is_omitted:
            received = replace(received, rounds=[])
        statements = certificate_history.read_statements(
            alliance.manifest, [operator.directory], 20
        )
        report = certificate_history.correct_report(received, statements, alliance.manifest, 20)

    (published,) = (each for each in report.rounds if each.phase == "published")
    expected = decode_statement(
        certificate_by_round[published.round_number].payload, ModelStatement
    )
    assert published.round_number == status["model_round"] == report.latest_model_round
    assert (published.model_digest, published.abort_reason) == (
        expected.training_file.digest.hex(),
        None,
    )


def test_only_the_newest_valid_certificates_are_kept_and_used(monkeypatch):
    monkeypatch.setattr(certificate_history, "RETAINED_SUMMARY_COUNT", 3)
    with simulate_alliance(0, 3, 10) as alliance:
        alliance.simulation.run_for(26)
        directory = alliance.operators[0].directory
        truncated, forged, valid = sorted((directory / "rounds" / "certificates").iterdir())
        truncated.write_bytes(b"")
        certificate = decode_certificate(forged.read_bytes())
        signatures = dict.fromkeys(certificate.signatures, bytes(64))
        forged.write_bytes(encode_certificate(replace(certificate, signatures=signatures)))

        statements = certificate_history.read_statements(alliance.manifest, [directory], 20)

    assert list(statements) == [int(valid.stem)] and int(truncated.stem) > 1
