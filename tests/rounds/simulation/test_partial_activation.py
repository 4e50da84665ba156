"""The round log has cluster version 5, and some key holders do not have that manifest yet."""

import pytest
from msgspec.structs import replace

from cerise.rounds.certificates import verify_model_certificate
from cerise.rounds.log.commands import AddCertification
from cerise.rounds.operator import certifier, contributor
from cerise.rounds.roster import create_roster
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates
from tests.rounds.simulation.scenario import wait_for_model
from tests.rounds.simulation.test_model_recovery import remove_signer_without_an_update


@pytest.mark.parametrize("list_count", [0, 4, 5])
def test_model_stays_valid_if_signers_activate_late(monkeypatch, list_count):
    payloads = set()

    def create_certification(signed, margin_bits, saturated_count, member_list):
        payloads.add(signed.payload)
        if len(payloads) <= 2 and signed.operator_index >= list_count:
            member_list = None
        return AddCertification(signed, margin_bits, saturated_count, member_list)

    monkeypatch.setattr(certifier, "AddCertification", create_certification)
    with remove_signer_without_an_update(monkeypatch, 5) as (alliance, model):
        assert verify_model_certificate(model.certificate, create_roster(alliance.manifest))


def test_round_that_spans_the_activation_is_published(monkeypatch):
    create_upload, certify_model = contributor.create_upload, certifier.certify_model
    round_numbers = []

    def upload_unless_first(session):
        return create_upload(session) if session.services.signer.operator_index else None

    async def activate_and_certify(session, *arguments):
        if not round_numbers:
            round_numbers.append(session.round_number)
            updates.apply_changes(alliance, active_version=5)
        if session.services.signer.operator_index != 10:
            await certify_model(session, *arguments)

    monkeypatch.setattr(contributor, "create_upload", upload_unless_first)
    monkeypatch.setattr(certifier, "certify_model", activate_and_certify)
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 11) as alliance:
        alliance.manifest = replace(alliance.manifest, active_version=4)

        assert wait_for_model(alliance) == round_numbers[0]
