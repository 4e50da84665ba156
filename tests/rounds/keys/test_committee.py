"""Above 18 operators, a committee holds the key and the others get only the tag seed."""

import numpy as np
import pytest

from cerise.crypto import RoundCipher, UpdateFormat
from cerise.errors import InputError
from tests.rounds.keys.network import ROUND_SECONDS, KeyNetwork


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
