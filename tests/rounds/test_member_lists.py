"""Operator 0 signs a model without contributing, and its departure is in transit."""

import pytest
from msgspec.structs import replace

from cerise.rounds.aggregator.authorization import verify_command_signature
from cerise.rounds.certificates import (
    MemberList,
    decode_certificate,
    encode_certificate,
    verify_model_certificate,
)
from cerise.rounds.log.commands import AddCertification
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.signing import VerificationError
from tests.rounds.test_signing import ROSTER, SIGNERS, STATEMENT, create_certificate, remove_members

ROUND_NUMBER = STATEMENT.round_number
LATER_ROSTER = remove_members(1, ROUND_NUMBER - 1)


def sign_list(index, first_member_index=0, round_number=ROUND_NUMBER):
    indexes = tuple(range(first_member_index, 11))
    statement = MemberList(round_number=round_number, member_indexes=indexes)
    return SIGNERS[index].sign_statement(statement)


@pytest.mark.parametrize(
    "invalid_list",
    [
        sign_list(0),
        sign_list(4),
        sign_list(5, first_member_index=1),
        sign_list(5, round_number=ROUND_NUMBER - 1),
        replace(sign_list(4), operator_index=5),
    ],
    ids=["former member", "duplicate", "departure known", "earlier round", "forged"],
)
def test_five_members_must_list_the_former_member(invalid_list):
    def verify_with_fifth_list(signed):
        member_lists = (*map(sign_list, range(1, 5)), signed)
        certificate = replace(create_certificate(range(1, 11)), member_lists=member_lists)
        verify_model_certificate(decode_certificate(encode_certificate(certificate)), LATER_ROSTER)

    verify_with_fifth_list(sign_list(5))
    with pytest.raises(VerificationError, match="9 valid signatures"):
        verify_with_fifth_list(invalid_list)


def test_log_waits_for_another_signature_if_most_signers_know_of_the_departure():
    statement = replace(STATEMENT, contributor_indexes=tuple(range(1, 11)))
    active = ActiveRound(None, headers=dict.fromkeys(range(1, 11)), are_member_lists_required=True)
    for index in range(11):
        assert active.find_certificate() is None
        active.certifications[index] = SIGNERS[index].sign_statement(statement)
        active.member_lists[index] = sign_list(index, first_member_index=int(index > 3))

    assert verify_model_certificate(active.find_certificate(), LATER_ROSTER)
    assert b"member_lists" not in encode_certificate(active.find_certificate())


@pytest.mark.parametrize(
    "member_list",
    [sign_list(2), sign_list(1, round_number=ROUND_NUMBER + 1), replace(sign_list(1), payload=b"")],
)
def test_leader_refuses_an_invalid_list(member_list):
    command = AddCertification(SIGNERS[1].sign_statement(STATEMENT), 0, 0, member_list)

    with pytest.raises(VerificationError):
        verify_command_signature(command, ROSTER)
