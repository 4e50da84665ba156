"""Each deviation succeeds once the test removes its defence, and fails against the product."""

import dataclasses
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pytest

from cerise.config.privacy import PrivacySettings
from cerise.crypto import RoundCipher
from cerise.crypto.chunks import HEADER, RESERVED_COUNT
from cerise.crypto.opening import SumOpener
from cerise.crypto.threshold import combine_partials
from cerise.learning.history.store import HistoryStore
from cerise.learning.model.layout import Network
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.ledger import LedgerConfirmation, load_ledger
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.synthetic import generate_history
from cerise.learning.training import update as update_module
from cerise.rounds.certificates import verify_model_certificate
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator import holder
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.signing import Roster, Signed, encode_statement
from cerise.rounds.statements import PartialDecryption
from tests.learning.builders import store_registered
from tests.rounds.scripted_aggregator import (
    OPERATORS,
    ROSTER,
    SIGNERS,
    ScriptedAggregator,
    add_offset,
    get_key_shares,
)
from tests.rounds.scripts import (
    DISHONEST,
    ROUND,
    VICTIM,
    assert_difference_is_victim,
    run_script,
    select_headers,
    with_and_without_defence,
)
from tests.rounds.traffic import find_leaks


def get_certified_digest(active: ActiveRound) -> bytes | None:
    certificate = active.find_certificate()
    return certificate and verify_model_certificate(certificate, ROSTER).training_file.digest


@with_and_without_defence
def test_second_manifest_of_a_round_is_not_decrypted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    if not is_defended:
        monkeypatch.setattr(SigningRecord, "record_choice", lambda *_: None)

    async def script(aggregator: ScriptedAggregator) -> None:
        headers = await aggregator.collect_headers(ROUND)
        first = await aggregator.show_manifest(ROUND, select_headers(headers, range(11)))
        second = await aggregator.show_manifest(ROUND, select_headers(headers, range(1, 11)))
        assert len(first.partial_decryptions) == 14
        if is_defended:
            assert not second.partial_decryptions
        else:
            assert_difference_is_victim(aggregator, first, second)
        # The search of recorded traffic must notice the same thing.
        quantized = [aggregator.get_quantized_update(index, ROUND) for index in OPERATORS]
        updates = [values.astype(np.float32) for values in quantized]
        leaks = find_leaks(b"".join(aggregator.chunks.values()), updates, quantized)
        assert leaks == (set() if is_defended else {"second decrypted manifest"})

    run_script(tmp_path, script)


@with_and_without_defence
def test_manifest_padded_with_forged_headers_is_not_decrypted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    if not is_defended:
        monkeypatch.setattr(Roster, "is_signature_valid", lambda *_: True)

    async def script(aggregator: ScriptedAggregator) -> None:
        headers = await aggregator.collect_headers(ROUND, [VICTIM])
        cipher = aggregator.create_cipher(ROUND)
        zero = cipher.quantize(np.zeros(cipher.update_format.parameter_count, np.float32))
        for operator_index in range(1, 10):
            # Encryption needs the public key and the tag seed, which one colluding operator has.
            key_share = dataclasses.replace(
                get_key_shares()[DISHONEST], operator_index=operator_index
            )
            chunks = list(cipher.encrypt(zero, key_share))
            header = aggregator.store_contribution(operator_index, ROUND, chunks)
            headers[operator_index] = Signed(operator_index, encode_statement(header), bytes(64))

        active = await aggregator.show_manifest(ROUND, headers)

        if is_defended:
            assert not active.endorsements and not active.partial_decryptions
        else:
            expected = aggregator.get_quantized_update(VICTIM, ROUND)
            assert np.array_equal(aggregator.open_manifest(active), expected)

    run_script(tmp_path, script)


@pytest.mark.parametrize("fault", ["nine", "repeated", "round", "epoch", "parent", "key"])
def test_invalid_manifest_is_not_endorsed(tmp_path: Path, fault: str) -> None:
    changes_by_fault = {
        "round": {"round_number": ROUND - 1},
        "epoch": {"epoch": 2},
        "parent": {"parent_digest": bytes(32)},
        "key": {"public_key_digest": bytes(32)},
    }

    async def script(aggregator: ScriptedAggregator) -> None:
        headers = await aggregator.collect_headers(ROUND, range(10))
        manifest = select_headers(headers, range(9))
        if fault == "repeated":
            manifest[9] = headers[8]
        elif fault != "nine":
            header = aggregator.store_contribution(9, ROUND, aggregator.get_chunks(headers[9]))
            changed = msgspec.structs.replace(header, **changes_by_fault[fault])
            manifest[9] = SIGNERS[9].sign_statement(changed)

        refused = await aggregator.show_manifest(ROUND, manifest)
        assert not refused.endorsements and not refused.partial_decryptions
        assert len((await aggregator.show_manifest(ROUND, headers)).endorsements) == 14

    run_script(tmp_path, script)


@with_and_without_defence
def test_nine_endorsements_release_no_partial_decryption(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    if not is_defended:
        monkeypatch.setattr(holder, "is_endorsed", lambda *_: True)

    async def script(aggregator: ScriptedAggregator) -> None:
        headers = await aggregator.collect_headers(ROUND)
        active = await aggregator.show_manifest(ROUND, headers, range(9))
        assert len(active.endorsements) == 9
        assert len(active.partial_decryptions) == (0 if is_defended else 9)

    run_script(tmp_path, script)


@with_and_without_defence
def test_ciphertext_that_cancels_the_others_is_not_decrypted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    if not is_defended:
        monkeypatch.setattr("cerise.crypto.cipher.verify_proof", lambda *_: None)

    async def script(aggregator: ScriptedAggregator) -> None:
        headers = await aggregator.collect_headers(ROUND)
        cipher = aggregator.create_cipher(ROUND)
        codec, context = cipher.codec, cipher.public_key.context
        chunks = aggregator.get_chunks(headers[DISHONEST])
        others = [
            codec.decode_ciphertext(0, aggregator.get_chunks(headers[index])[0])
            for index in range(1, DISHONEST)
        ]
        negated = b"".join(
            context.ring.combine_linearly([-1] * len(others), terms).tobytes()
            for terms in ([item.c0 for item in others], [item.c1 for item in others])
        )
        chunks[0] = chunks[0][: HEADER.size] + negated + chunks[0][HEADER.size + len(negated) :]
        header = aggregator.store_contribution(DISHONEST, ROUND, chunks)
        headers[DISHONEST] = SIGNERS[DISHONEST].sign_statement(header)

        active = await aggregator.show_manifest(ROUND, headers)

        if is_defended:
            assert not active.endorsements and not active.partial_decryptions
            return
        partials = {
            index: codec.decode_c0(0, aggregator.get_chunks(signed, PartialDecryption)[0])
            for index, signed in list(active.partial_decryptions.items())[:10]
        }
        c0 = codec.decode_c0(0, aggregator.add_manifest(active)[0])
        revealed = combine_partials(context, c0, partials)[0].ravel()[RESERVED_COUNT:]
        expected = aggregator.get_quantized_update(VICTIM, ROUND)[: len(revealed)]
        assert np.array_equal(revealed[: len(expected)], expected)

    run_script(tmp_path, script, layout="direct")


def get_honest_digest(directory: Path) -> bytes | None:
    async def script(aggregator: ScriptedAggregator) -> bytes | None:
        headers = await aggregator.collect_headers(ROUND)
        return get_certified_digest(await aggregator.show_manifest(ROUND, headers))

    directory.mkdir()
    digest = run_script(directory, script)
    assert digest is not None
    return digest


@with_and_without_defence
def test_offset_in_the_sum_is_not_certified(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    if not is_defended:
        monkeypatch.setattr(SumOpener, "_check_tag", lambda *_: None)

    async def script(aggregator: ScriptedAggregator) -> ActiveRound:
        aggregator.alter_sum = add_offset
        return await aggregator.show_manifest(ROUND, await aggregator.collect_headers(ROUND))

    active = run_script(tmp_path, script)

    assert len(active.partial_decryptions) == 14
    if is_defended:
        assert not active.certifications
    else:
        assert get_certified_digest(active) not in (None, get_honest_digest(tmp_path / "honest"))


@with_and_without_defence
def test_wrong_partial_decryption_among_ten_is_not_certified(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    honest_digest = get_honest_digest(tmp_path / "honest")
    decrypt_partially = RoundCipher.decrypt_partially

    def decrypt_wrongly(cipher: RoundCipher, key_share: Any, index: int, own_sum: bytes) -> bytes:
        data = decrypt_partially(cipher, key_share, index, own_sum)
        if key_share.operator_index != DISHONEST:
            return data
        # A multiple of the scale shifts the decrypted key and leaves the noise as it is.
        context = cipher.public_key.context
        partial = cipher.codec.decode_c0(index, data)
        shift = np.zeros((len(partial), partial.shape[-1]), np.int32)
        shift[:, RESERVED_COUNT] = 1
        terms = [partial, context.ring.lift_integers(shift)]
        shifted = context.ring.combine_linearly([1, 2 * context.parameters.scale], terms)
        return data[: HEADER.size] + shifted.tobytes()

    monkeypatch.setattr(RoundCipher, "decrypt_partially", decrypt_wrongly)
    if not is_defended:
        for check in ("_check_key_sum", "_check_norm", "_check_tag"):
            monkeypatch.setattr(SumOpener, check, lambda *_: None)

    async def script(aggregator: ScriptedAggregator) -> ActiveRound:
        headers = await aggregator.collect_headers(ROUND)
        return await aggregator.show_manifest(ROUND, headers, range(4, 14))

    active = run_script(tmp_path, script)

    assert len(active.partial_decryptions) == 10
    if is_defended:
        assert not active.certifications
    else:
        assert get_certified_digest(active) not in (None, honest_digest)


@with_and_without_defence
def test_withheld_round_does_not_isolate_the_victim(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_defended: bool
) -> None:
    start_seconds = 1_767_225_600
    updates: dict[tuple[int, int], Any] = {}

    class RecordingTrainer:
        def __init__(self, operator_index: int) -> None:
            directory = tmp_path / str(operator_index)
            history = generate_history(f"op{operator_index}", "north", start_seconds, 3, 30)
            store_registered(HistoryStore(directory / "history"), history)
            self._operator_index = operator_index
            self._producer = update_module.UpdateProducer(
                directory,
                PrivacySchedule(PrivacySettings(), start_seconds, 300),
                LedgerConfirmation(True, ROUND + 1),
            )
            # The sites are eligible in both rounds.
            self._producer.accounts.charge_round(ROUND - 1, SecureRandom())

        def compute_update(self, state: Any, round_number: int) -> Any:
            with monkeypatch.context() as patch:
                if not is_defended:
                    key = bytes([self._operator_index + 1]) * 32
                    patch.setattr(update_module, "SecureRandom", lambda: SecureRandom(key))
                update = self._producer.compute_update(state, round_number)
            updates[self._operator_index, round_number] = update.values
            return update

    async def script(aggregator: ScriptedAggregator) -> float:
        for operator_index in range(11):
            aggregator.start_operator(operator_index, 0, RecordingTrainer(operator_index))
        aggregator.exchange_attestations()
        headers = await aggregator.collect_headers(ROUND, range(11))
        # The charge is on disk with the upload, whatever becomes of the round.
        assert load_ledger(tmp_path / str(VICTIM)).last_round == ROUND
        withheld = aggregator.open_manifest(await aggregator.show_manifest(ROUND, headers))
        headers = await aggregator.collect_headers(ROUND + 1, range(1, 11))
        following = aggregator.open_manifest(await aggregator.show_manifest(ROUND + 1, headers))
        meter = aggregator.parent.state.layout.get_network_slice(Network.TRUNK)
        difference = (withheld - following)[meter]
        return float(np.corrcoef(difference, updates[VICTIM, ROUND][meter])[0, 1])

    correlation = run_script(tmp_path, script)

    # With fresh noise, the victim's update is one of 21 independent terms of the difference.
    assert correlation < 0.4 if is_defended else correlation > 0.99
