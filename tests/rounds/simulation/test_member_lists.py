"""Some key holders omit the member list that the round log requires."""

import pytest

from cerise.rounds.certificates import verify_model_certificate
from cerise.rounds.log.commands import AddCertification
from cerise.rounds.operator import certifier
from cerise.rounds.roster import create_roster
from tests.rounds.simulation.test_model_recovery import remove_signer_without_an_update


@pytest.mark.parametrize("list_count", [0, 4, 5])
def test_model_stays_valid_if_signers_omit_their_member_lists(monkeypatch, list_count):
    payloads = set()

    def create_certification(signed, margin_bits, saturated_count, member_list):
        payloads.add(signed.payload)
        if len(payloads) <= 2 and signed.operator_index >= list_count:
            member_list = None
        return AddCertification(signed, margin_bits, saturated_count, member_list)

    monkeypatch.setattr(certifier, "AddCertification", create_certification)
    with remove_signer_without_an_update(monkeypatch) as (alliance, model):
        assert verify_model_certificate(model.certificate, create_roster(alliance.manifest))
