"""Above 15 holders, ten signatures alone do not make a round's model unique."""

import pytest
from msgspec.structs import replace

from cerise.rounds.operator import certifier
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.test_model_recovery import disable_history_checks


@pytest.mark.parametrize(
    ("operator_count", "misled_count", "expected_count"),
    [(16, 5, 11), (16, 6, 0), (19, 7, 12), (19, 8, 0)],
)
def test_holders_sign_only_a_model_that_a_quorum_computed(
    monkeypatch, operator_count, misled_count, expected_count
):
    compute_candidate, signer_indexes = certifier.compute_candidate, set()
    add_certification = certifier.AddCertification

    async def compute_other_candidate(session, *arguments):
        candidate = await compute_candidate(session, *arguments)
        if session.services.signer.operator_index >= misled_count:
            return candidate
        # Six signatures for it, and four deviating holders, would be a second certificate.
        return certifier.Candidate(session.parent, 1.0, 0)

    def record_certification(signed, *arguments):
        signer_indexes.add(signed.operator_index)
        return add_certification(signed, *arguments)

    monkeypatch.setattr(certifier, "compute_candidate", compute_other_candidate)
    monkeypatch.setattr(certifier, "AddCertification", record_certification)
    with simulate_alliance(0, 3, operator_count) as alliance:
        alliance.manifest = replace(alliance.manifest, active_version=6)
        disable_history_checks(alliance)

        alliance.simulation.run_until(lambda: alliance.get_leader_state().finished)

        summary = alliance.get_leader_state().finished[0]
        assert summary.decrypted_ms is not None
        assert len(signer_indexes) == expected_count
        assert (summary.phase == "published") == bool(expected_count)
