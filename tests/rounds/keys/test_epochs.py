"""Key generation and rotation under absences, restarts and message loss."""

import shutil
import stat
from functools import partial
from pathlib import Path
from unittest import mock

import pytest

from cerise.crypto.parameters import MAX_ROUNDS_PER_EPOCH
from cerise.crypto.serialization import add_checksum
from cerise.errors import StorageError
from cerise.rounds.keys.messages import KeyRequest, Phase, decode_message
from cerise.rounds.keys.store import KeyStore
from cerise.rounds.signing import Certificate
from tests.crypto.harness import assert_key_decrypts
from tests.rounds.keys.network import (
    GRACE_SECONDS,
    PHASE_TIMEOUT_SECONDS,
    ROTATION_ROUND_COUNT,
    ROUND_SECONDS,
    KeyNetwork,
)


def run_until_posting(network: KeyNetwork, operator_index: int, phase: Phase) -> None:
    """Stop when the operator has created its statement of `phase` and has not sent it."""
    while True:
        for index in network.managers:
            network.poll_relay(index)
            request = decode_message(network.managers[operator_index].create_request(), KeyRequest)
            if request.progress is not None and request.progress.phase is phase:
                return


def test_fourteen_operators_generate_a_key_that_no_message_reveals(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path)
    certificate = network.wait_for_epoch(1)

    assert network.now_seconds < GRACE_SECONDS
    assert certificate.public_key.holders == tuple(range(14))
    key_shares = network.get_key_shares(0)
    assert len(key_shares) == 14
    assert_key_decrypts(key_shares)
    transcript = b"".join(network.transcript)
    for key_share in key_shares.values():
        assert key_share.seeds[:32] not in transcript
        assert key_share.tag_seed not in transcript
    (share_path,) = network.get_directory(0).glob("*.share")
    assert stat.S_IMODE(share_path.stat().st_mode) == 0o600
    assert network.managers[0].get_key_share(MAX_ROUNDS_PER_EPOCH) is None


def test_late_operators_join_within_the_grace_period(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 12)
    network.paused = {0, 5}
    network.run_for(GRACE_SECONDS - 1)
    network.paused.clear()

    assert len(network.wait_for_epoch(1).public_key.holders) == 12


def test_four_absent_operators_get_shares_when_they_return(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path)
    network.paused = {0, 3, 8, 13}
    assert len(network.wait_for_epoch(1).public_key.holders) == 10
    assert_key_decrypts(network.get_key_shares(0))

    network.paused.clear()
    certificate = network.wait_for_epoch(2)

    assert certificate.first_round == 1
    assert len(network.get_key_shares(0)) == 10
    assert len(network.get_key_shares(1)) == 14


def test_nine_operators_generate_nothing(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path)
    network.paused = set(range(5))
    network.run_for(4 * GRACE_SECONDS)

    assert network.log == []
    assert list(tmp_path.glob("*/*")) == []


@pytest.mark.parametrize("phase", Phase)
@pytest.mark.parametrize("fault", ["pause", "restart", "relay-restart"])
def test_fault_in_each_phase_still_yields_a_key(tmp_path: Path, phase: Phase, fault: str) -> None:
    network = KeyNetwork(tmp_path, 11)
    run_until_posting(network, 4, phase)
    if fault == "pause":
        network.paused.add(4)
    elif fault == "restart":
        network.restart_operator(4)
    else:
        network.restart_relay()

    network.wait_for_epoch(1)

    key_shares = network.get_key_shares(0)
    assert set(key_shares) == set(range(11)) - network.paused
    assert_key_decrypts(key_shares)


@pytest.mark.parametrize("seed", range(5))
def test_lost_requests_and_replies_are_repeated(tmp_path: Path, seed: int) -> None:
    network = KeyNetwork(tmp_path, 11, seed)
    network.loss_rate = 0.2
    network.wait_for_epoch(1)

    assert_key_decrypts(network.get_key_shares(0))


def test_scheduled_rotation_leaves_no_round_without_a_key(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 10)
    network.wait_for_epoch(1)
    epochs = []
    for round_number in range(2 * ROTATION_ROUND_COUNT + 1):
        network.now_seconds = round_number * ROUND_SECONDS + 10
        key_shares = network.get_key_shares(round_number)
        assert len(key_shares) == 10
        epochs.append(key_shares[0].public_key.epoch)
        network.run_for(5)

    assert epochs == [1, 1, 1, 2, 2, 2, 3]


def test_rotation_on_command_and_erasure_of_the_old_seeds(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 11)
    network.wait_for_epoch(1)
    old_share = network.get_key_shares(0)[0]
    network.restart_relay()
    network.relay.request_rotation()
    network.wait_for_epoch(2)
    network.now_seconds = ROUND_SECONDS
    network.run_for(10)
    assert len(network.log) == 2

    network.restart_operator(0)
    network.managers[0].erase_finished_epochs(0)
    assert network.managers[0].get_key_share(0) == old_share
    network.managers[0].erase_finished_epochs(1)

    assert network.managers[0].get_key_share(0) is None
    stored = [path.read_bytes() for path in network.get_directory(0).iterdir()]
    assert len(stored) == 2
    assert not any(old_share.seeds[:32] in data for data in stored)
    assert_key_decrypts(network.get_key_shares(1))


@pytest.mark.parametrize("damage", ["empty-disk", "flipped-bit"])
def test_lost_share_starts_a_new_epoch(tmp_path: Path, damage: str) -> None:
    network = KeyNetwork(tmp_path, 11)
    network.wait_for_epoch(1)
    if damage == "empty-disk":
        shutil.rmtree(network.get_directory(2))
    else:
        (path,) = network.get_directory(2).glob("*.share")
        data = bytearray(path.read_bytes())
        data[-100] ^= 1
        path.write_bytes(data)
    network.restart_operator(2)

    network.wait_for_epoch(2)

    assert len(network.get_key_shares(0)) == 10
    assert len(network.get_key_shares(1)) == 11


def test_restart_with_the_share_keeps_the_epoch(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 10)
    network.wait_for_epoch(1)
    network.set_members(range(10))
    network.run_for(2 * GRACE_SECONDS)

    assert len(network.log) == 1
    assert_key_decrypts(network.get_key_shares(0))


def test_join_and_leave_change_the_holders_from_the_next_round(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 11)
    network.wait_for_epoch(1)
    network.set_members([*range(11), 15])
    assert network.wait_for_epoch(2).first_round == 1
    network.now_seconds = ROUND_SECONDS
    network.set_members([*range(1, 11), 15])
    certificate = network.wait_for_epoch(3)

    assert (certificate.first_round, certificate.public_key.holders) == (2, (*range(1, 11), 15))
    assert_key_decrypts(network.get_key_shares(1))
    assert_key_decrypts(network.get_key_shares(2))


def test_round_log_with_empty_disks_does_not_reuse_an_epoch(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 10)
    network.wait_for_epoch(1)
    network.log.clear()
    network.restart_relay()

    assert network.wait_for_epoch(1).epoch == 2


def test_share_of_a_newer_format_is_refused_and_kept(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 10)
    path = network.get_directory(0) / "future.share"
    path.write_bytes(add_checksum(b"\x02future"))

    with pytest.raises(StorageError, match="format version 2"):
        network.restart_operator(0)
    assert path.exists()


@pytest.mark.parametrize("member_count", [10, 11])
def test_failed_write_of_a_share_ends_the_attempt_before_its_timeout(
    tmp_path: Path, member_count: int
) -> None:
    network = KeyNetwork(tmp_path, member_count)
    run_until_posting(network, 0, Phase.CERTIFICATION)
    with mock.patch.object(KeyStore, "save_share", side_effect=OSError("disk full")) as save_share:
        network.poll_relay(1)
    save_share.assert_called_once()

    # The clock does not advance, so no phase can time out.
    for _ in range(30):
        for operator_index in network.managers:
            network.poll_relay(operator_index)

    # With 10 members, the certificate lacks a signature and a second attempt follows.
    expected_indexes = set(range(10)) if member_count == 10 else set(range(11)) - {1}
    assert set(network.get_key_shares(0)) == expected_indexes


def test_holder_with_a_slow_clock_does_not_cause_a_rotation_in_every_round(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, member_count=11)
    network.now_seconds = 10.0
    handle_reply = network.managers[10].handle_reply
    network.managers[10].handle_reply = lambda reply, number: handle_reply(reply, number - 3)

    # Rounds of one second make an epoch due as soon as the relay allows it.
    with (
        mock.patch("tests.rounds.keys.network.ROUND_SECONDS", 1.0),
        mock.patch.object(network.relay, "_rotation_round_count", 1000),
    ):
        network.run_for(18)

    assert len(network.log) == 1
    assert len(network.get_key_shares(network.log[0].first_round)) == 11
    assert 10 not in decode_message(network.log[0].encoded, Certificate).signatures


def test_excluded_operator_becomes_a_holder_if_the_quorum_needs_it(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path, 16)
    network.paused = set(range(10, 16))
    network.wait_for_epoch(1)
    for _ in range(8):
        network.relay._record_failures({10}, network.now_seconds)

    network.paused.remove(10)

    assert network.wait_for_epoch(2).public_key.holders == tuple(range(11))


def report_wait_times(network: KeyNetwork, operator_count: int) -> None:
    """Make the first operators report that they have waited for the whole grace period."""
    for index in range(operator_count):
        manager = network.managers[index]
        manager.create_request = partial(manager.create_request, int(1000 * GRACE_SECONDS))


@pytest.mark.parametrize(("waiting_count", "has_key"), [(9, False), (10, True)])
def test_only_ten_operators_shorten_the_grace_period_of_a_new_relay(
    tmp_path: Path, waiting_count: int, has_key: bool
) -> None:
    network = KeyNetwork(tmp_path)
    network.paused = {12, 13}
    report_wait_times(network, waiting_count)

    network.run_for(1)
    network.paused = {13}
    network.run_for(GRACE_SECONDS - 1)

    assert [each.public_key.holders for each in network.log] == [tuple(range(13))] * has_key


def test_grace_period_after_a_failed_attempt_is_whole(tmp_path: Path) -> None:
    network = KeyNetwork(tmp_path)
    report_wait_times(network, 13)
    run_until_posting(network, 13, Phase.COMMITMENT)
    network.paused = {13}

    network.run_for(PHASE_TIMEOUT_SECONDS + GRACE_SECONDS - 1)
    network.paused = set()

    assert network.wait_for_epoch(1).public_key.holders == tuple(range(14))
