"""Above 18 operators, a committee holds the key and the others get only the tag seed."""

from dataclasses import replace

import numpy as np
import pytest

from cerise.crypto import RoundCipher, UpdateFormat, generate_local_key_shares
from cerise.crypto.serialization import encode_record
from cerise.errors import InputError
from cerise.rounds.keys.messages import (
    EpochStatement,
    ExchangeKeyStatement,
    KeyReply,
    KeyRequest,
    compute_roster_digest,
    decode_message,
)
from cerise.rounds.keys.tag_seeds import encrypt_tag_seed
from cerise.rounds.signing import Certificate, decode_statement, encode_statement
from tests.rounds.keys.network import PARAMETER_SET_NAME, ROUND_SECONDS, KeyNetwork


def test_sum_of_32_updates_opens_for_a_member_without_a_share(tmp_path):
    network = KeyNetwork(tmp_path, 32)
    public_key = network.wait_for_epoch(1).public_key
    outsider = public_key.context.non_holders[0]
    network.restart_operator(outsider)
    shares = network.get_key_shares(0)
    cipher = RoundCipher(public_key, UpdateFormat(100, norm_bound=1.0), 0, b"parent")
    update = cipher.quantize(np.eye(100)[0])
    uploads = [list(cipher.encrypt(update, share)) for share in shares.values()]
    sums = [cipher.add_chunks(*item) for item in enumerate(zip(*uploads, strict=True))]
    partials = {
        index: [cipher.decrypt_partially(shares[index], 0, sums[0])]
        for index in public_key.holders[:10]
    }

    opened = cipher.open_sum(shares[outsider], range(32), sums, partials)

    assert np.array_equal(opened.values, 32 * update.values)
    assert [index for index, share in shares.items() if share.seeds] == list(public_key.holders)
    assert len(public_key.holders) == 14
    assert not any(shares[outsider].tag_seed in message for message in network.transcript)
    with pytest.raises(InputError, match="not a key holder"):
        cipher.decrypt_partially(shares[outsider], 0, sums[0])


def test_committee_of_a_partition_still_needs_a_quorum_of_all_members(tmp_path):
    network = KeyNetwork(tmp_path, 32)
    network.paused = set(range(10, 32))

    public_key = network.wait_for_epoch(1).public_key

    assert public_key.holders == tuple(range(10))
    assert public_key.endorsement_quorum == 19


def test_member_that_missed_the_seed_causes_an_epoch_with_another_committee(tmp_path):
    network = KeyNetwork(tmp_path, 19)
    network.paused = {18}
    first_key = network.wait_for_epoch(1).public_key
    network.paused = set()

    second = network.wait_for_epoch(2)
    network.run_for(ROUND_SECONDS)

    assert network.get_key_shares(second.first_round).keys() == set(range(19))
    assert second.public_key.holders != first_key.holders
    assert len(network.log) == 2


def test_18_members_have_no_committee(tmp_path):
    network = KeyNetwork(tmp_path, 18)
    network.paused = set(range(11, 18))

    certificate = network.wait_for_epoch(1)

    assert certificate.public_key.members == tuple(range(11))
    assert b"tag_seeds" not in certificate.encoded


@pytest.mark.parametrize("member_count", [14, 20])
def test_member_gets_no_share_of_a_key_that_former_members_certify(tmp_path, member_count):
    network = KeyNetwork(tmp_path, member_count)
    # Four deviating members and six that left in round 100 date their key before that round.
    former_indexes = range(26, 32)
    holders = (1, 2, 3, 4, *former_indexes)
    network.roster = replace(network.roster, departure_rounds=dict.fromkeys(former_indexes, 100))
    network.restart_operator(0)
    manager = network.managers[0]
    request = decode_message(manager.create_request(), KeyRequest)
    exchange_key = decode_statement(request.exchange_key.payload, ExchangeKeyStatement).exchange_key
    share = generate_local_key_shares(holders, 10, PARAMETER_SET_NAME, non_holders=(0,))[1]
    statement = EpochStatement(
        first_round=50,
        roster_digest=compute_roster_digest(network.roster),
        public_key=share.public_key.to_bytes(),
        tag_seeds=encrypt_tag_seed(share.public_key.context, share.tag_seed, [exchange_key]),
    )
    signatures = {i: network.signers[i].sign_statement(statement).signature for i in holders}
    certificate = encode_record(Certificate(encode_statement(statement), signatures))

    manager.handle_reply(encode_record(KeyReply(certificate=certificate)), 200)

    assert manager.get_key_share(200) is None


def test_lower_holder_limit_replaces_the_key_of_all_members_by_that_of_a_committee(tmp_path):
    network = KeyNetwork(tmp_path, 15)
    assert len(network.wait_for_epoch(1).public_key.holders) == 15

    network.set_members(range(15), max_holder_count=14)
    public_key = network.wait_for_epoch(2).public_key

    assert (len(public_key.holders), public_key.members) == (14, tuple(range(15)))
    assert len(network.get_key_shares(1)) == 15
