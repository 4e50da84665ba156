"""Key generation ends despite silent holders, changes of leader and a slow link."""

import msgspec
import pytest

from cerise.crypto.serialization import encode_record
from cerise.rounds.keys.messages import KeyReply, KeyRequest, decode_message
from tests.rounds.keys.network import PHASE_TIMEOUT_SECONDS, KeyNetwork


def drop_proposals(manager):
    """Make an operator poll, but never join an attempt."""
    manager._join_attempt = lambda _proposal: None


def report_suspects(manager, suspects):
    create_request = manager.create_request

    def create_false_request():
        request = decode_message(create_request(), KeyRequest)
        return encode_record(msgspec.structs.replace(request, suspects=suspects))

    manager.create_request = create_false_request


@pytest.mark.parametrize("silent_count", [1, 2])
@pytest.mark.parametrize("term_seconds", [PHASE_TIMEOUT_SECONDS, PHASE_TIMEOUT_SECONDS + 0.5])
def test_silent_holders_are_left_out_while_the_leader_keeps_changing(
    tmp_path, silent_count, term_seconds
):
    network = KeyNetwork(tmp_path, 12)
    for index in range(silent_count):
        drop_proposals(network.managers[index])

    for _ in range(2):
        network.restart_relay()
        network.run_for(term_seconds)

    assert [each.public_key.holders for each in network.log] == [tuple(range(silent_count, 12))]


@pytest.mark.parametrize(
    ("reporter_count", "suspects", "expected_holders"),
    [(4, (11,), range(12)), (5, (11,), range(11)), (12, (9, 10, 11), range(12))],
)
def test_suspects_need_five_reports_and_must_leave_a_quorum(
    tmp_path, reporter_count, suspects, expected_holders
):
    network = KeyNetwork(tmp_path, 12)
    for index in range(reporter_count):
        report_suspects(network.managers[index], suspects)

    assert network.wait_for_epoch(1).public_key.holders == tuple(expected_holders)


def test_honest_suspect_gets_a_share_of_the_next_key(tmp_path):
    network = KeyNetwork(tmp_path, 12)
    drop_proposals(network.managers[0])
    network.run_for(1)
    network.restart_operator(0)
    network.restart_relay()

    assert network.wait_for_epoch(1).public_key.holders == tuple(range(1, 12))
    assert network.wait_for_epoch(2).public_key.holders == tuple(range(12))


def test_no_message_has_suspects_before_version_7(tmp_path):
    network = KeyNetwork(tmp_path, 11)
    network.version = 6
    network.restart_relay()
    drop_proposals(network.managers[0])

    network.wait_for_epoch(1)

    requests, replies = network.transcript[::2], network.transcript[1::2]
    assert not any(decode_message(each, KeyRequest).suspects for each in requests)
    assert not any(b"suspects" in each for each in replies)


def test_key_is_generated_although_each_delivery_outlasts_the_first_timeout(tmp_path):
    """Case `slow_link_prevents_key_generation`."""
    network = KeyNetwork(tmp_path, 11)
    transfer_by_operator = {}

    def poll_over_slow_link(index):
        manager = network.managers[index]
        if index not in transfer_by_operator:
            reply = network.send_request(index, manager.create_request())
            delivery = decode_message(reply, KeyReply).delivery
            delay_seconds = (1.2 + index / 20) * PHASE_TIMEOUT_SECONDS if delivery else 0
            transfer_by_operator[index] = network.now_seconds + delay_seconds, reply
        if transfer_by_operator[index][0] <= network.now_seconds:
            manager.handle_reply(transfer_by_operator.pop(index)[1], network.current_round)

    network.poll_relay = poll_over_slow_link

    assert len(network.wait_for_epoch(1).public_key.holders) == 11
