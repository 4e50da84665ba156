"""No choice of an epoch number keeps an operator from later keys."""

import contextlib
from dataclasses import replace

import msgspec
import pytest

from cerise.crypto import generate_local_key_shares
from cerise.crypto.serialization import add_checksum, encode_record
from cerise.rounds.keys import KeyGenerationError
from cerise.rounds.keys.certificate import MAX_EPOCH_LEAD
from cerise.rounds.keys.messages import (
    EpochStatement,
    KeyReply,
    KeyRequest,
    compute_roster_digest,
    decode_message,
)
from cerise.rounds.signing import Certificate, encode_statement
from tests.rounds.keys.network import PARAMETER_SET_NAME, ROUND_SECONDS, KeyNetwork

FORMER_INDEXES = tuple(range(20, 30))


@pytest.fixture
def network(tmp_path):
    """Eleven members with the key of epoch 1, and ten former ones that left in round 0."""
    network = KeyNetwork(tmp_path, 11)
    network.roster = replace(network.roster, departure_rounds=dict.fromkeys(FORMER_INDEXES, 0))
    network.restart_operator(0)
    network.wait_for_epoch(1)
    return network


def create_certificate(network, holders, epoch):
    share = generate_local_key_shares(holders, 10, PARAMETER_SET_NAME, epoch)[holders[0]]
    statement = EpochStatement(
        first_round=0,
        roster_digest=compute_roster_digest(network.roster),
        public_key=share.public_key.to_bytes(),
    )
    signatures = {i: network.signers[i].sign_statement(statement).signature for i in holders}
    return encode_record(Certificate(encode_statement(statement), signatures))


def assert_every_member_gets_the_next_key(network):
    network.now_seconds += ROUND_SECONDS
    network.relay.request_rotation()
    certificate = network.wait_for_epoch(network.log[-1].epoch + 1)
    shares = network.get_key_shares(certificate.first_round)
    assert [share.public_key for share in shares.values()] == [certificate.public_key] * 11


# Honest members sign such a certificate too, since the relay chooses the epoch.
@pytest.mark.parametrize("holders", [FORMER_INDEXES, tuple(range(1, 11))])
@pytest.mark.parametrize("epoch", [MAX_EPOCH_LEAD, MAX_EPOCH_LEAD + 1, 2**62])
def test_certificate_that_only_one_operator_sees_does_not_exclude_it(network, holders, epoch):
    reply = KeyReply(certificate=create_certificate(network, holders, epoch))
    with contextlib.suppress(KeyGenerationError):
        network.managers[0].handle_reply(encode_record(reply), network.current_round)

    assert_every_member_gets_the_next_key(network)


def test_stored_certificate_of_a_high_epoch_does_not_hide_the_stored_key(network):
    certificate = create_certificate(network, FORMER_INDEXES, 2**62)
    (network.get_directory(0) / "forged.certificate").write_bytes(add_checksum(certificate))

    network.restart_operator(0)

    assert network.managers[0].get_key_share(0).public_key == network.log[0].public_key


def test_operator_that_reports_a_high_epoch_blocks_no_key(network, monkeypatch):
    create_request = network.managers[0].create_request

    def create_false_request():
        request = decode_message(create_request(), KeyRequest)
        return encode_record(msgspec.structs.replace(request, known_epoch=2**62 - 1))

    monkeypatch.setattr(network.managers[0], "create_request", create_false_request)

    for _ in range(2):
        network.now_seconds += ROUND_SECONDS
        certificate = network.wait_for_epoch(network.log[-1].epoch + 1)
        assert len(network.get_key_shares(certificate.first_round)) >= 10
