"""Each planted bug fails the check that is meant to catch it."""

from collections.abc import Callable
from functools import partial
from typing import Any
from unittest import mock

import msgspec
import numpy as np
import pytest

from cerise.crypto import PublicKey, RoundCipher
from cerise.crypto.body import BodyCipher
from cerise.crypto.chunks import HEADER, ChunkCodec
from cerise.rounds.aggregator.chunk_service import ChunkService
from cerise.rounds.certificates import compute_digest
from cerise.rounds.log import application, commands
from cerise.rounds.operator import contributor, holder
from cerise.rounds.protocol import PutChunk
from tests.rounds.simulation.alliance import SETTINGS, SimulatedAlliance, simulate_alliance
from tests.rounds.simulation.scenario import start_administrator, wait_for_model
from tests.simulation.events import InvariantError

Plant = Callable[[pytest.MonkeyPatch], None]
Script = Callable[[SimulatedAlliance], object]


def plant_missing_signing_record(monkeypatch: pytest.MonkeyPatch) -> None:
    target = "cerise.rounds.operator.signing_record.SigningRecord.record_choice"
    monkeypatch.setattr(target, lambda *_: None)


def plant_missing_restart_rule(monkeypatch: pytest.MonkeyPatch) -> None:
    target = "cerise.rounds.operator.restart_rule.RestartRule.is_round_permitted"
    monkeypatch.setattr(target, lambda *_: True)


def plant_unverified_endorsements(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(holder, "is_endorsed", lambda *items: len(items[-1].endorsements) >= 10)


def plant_early_decryption(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(holder, "is_endorsed", lambda *_: True)


def plant_small_sum(monkeypatch: pytest.MonkeyPatch) -> None:
    plant_unverified_endorsements(monkeypatch)
    monkeypatch.setattr("cerise.rounds.operator.checks.THRESHOLD", 9)
    for owner, name in ((RoundCipher, "add_chunks"), (ChunkCodec, "decode_header")):
        lower_threshold = mock.patch.object(PublicKey, "threshold", 9)
        monkeypatch.setattr(owner, name, lower_threshold(getattr(owner, name)))


def plant_update_added_twice(monkeypatch: pytest.MonkeyPatch) -> None:
    add_chunks = RoundCipher.add_chunks

    def add_first_twice(cipher: RoundCipher, index: int, chunks: list[bytes]) -> bytes:
        if index < cipher.threshold_chunk_count:
            chunks = [*chunks[:-1], chunks[-1][: HEADER.size] + chunks[0][HEADER.size :]]
        return add_chunks(cipher, index, chunks)

    monkeypatch.setattr(RoundCipher, "add_chunks", add_first_twice)


def plant_update_weighted_twice(monkeypatch: pytest.MonkeyPatch) -> None:
    encrypt = RoundCipher.encrypt

    def encrypt_doubled(cipher: RoundCipher, update: Any, key_share: Any) -> Any:
        # Doubling the largest values would overflow the sum, which the integrity tag detects.
        is_small = 2 * abs(update.values) <= abs(update.values).max()
        update.values[is_small] *= 2 if key_share.operator_index == 0 else 1
        return encrypt(cipher, update, key_share)

    monkeypatch.setattr(RoundCipher, "_check_update", lambda *_: None)
    monkeypatch.setattr(RoundCipher, "encrypt", encrypt_doubled)


def plant_unchecked_tag(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("cerise.crypto.opening.SumOpener._check_tag", lambda *_: None)


def plant_partial_body_sum(monkeypatch: pytest.MonkeyPatch) -> None:
    add_chunks = ChunkService._add_chunks

    async def add_first_ten(service: ChunkService, manifest: Any, index: int) -> bytes:
        return await add_chunks(service, dict(list(manifest.items())[:10]), index)

    monkeypatch.setattr(ChunkService, "_add_chunks", add_first_ten)


def plant_zero_body_key(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(
        "cerise.crypto.cipher.BodyCipher",
        lambda parameters, digest, key: BodyCipher(parameters, digest, np.zeros_like(key)),
    )


def plant_plaintext_upload(monkeypatch: pytest.MonkeyPatch) -> None:
    async def send_update(session: Any, _upload: object) -> None:
        services = session.services
        data = services.trainer.compute_update(
            session.parent.state, session.round_number
        ).values.tobytes()
        call = PutChunk(session.ciphertext_bucket, compute_digest(data), memoryview(data))
        await services.links.call_slot(0, call, None)

    monkeypatch.setattr(contributor, "send_upload", send_update)


def plant_retry_with_another_model(monkeypatch: pytest.MonkeyPatch) -> None:
    apply_command = application.apply_command

    def apply_and_replace_model(state: Any, command: Any, time_ms: int) -> None:
        apply_command(state, command, time_ms)
        if isinstance(command, commands.RetryRound) and state.models:
            digest = state.models[-1].digest.hex()
            state.finished = [
                msgspec.structs.replace(item, model_digest=digest)
                if item.round_number == command.round_number and item.phase == "published"
                else item
                for item in state.finished
            ]

    monkeypatch.setattr(application, "apply_command", apply_and_replace_model)


def show_round_again(
    contribution_count: int, alliance: SimulatedAlliance, has_old_disk: bool = False
) -> None:
    """After the decryption, show another manifest. Operator 0 can have forgotten the first."""
    simulation, operator = alliance.simulation, alliance.operators[0]
    simulation.run_for(SETTINGS.period_seconds - 0.1)
    old_disk = operator.copy_disk()
    simulation.run_until(
        lambda: (
            alliance.get_phase() == "certifying"
            and len(alliance.get_leader_state().active.headers) > contribution_count
        )
    )
    alliance.adversary.forge_log(contribution_count)
    if has_old_disk:
        operator.restore_disk(old_disk)
        operator.start()
    simulation.run_for(3)


def restart_two_endorsers(alliance: SimulatedAlliance) -> None:
    alliance.simulation.run_until(lambda: alliance.get_phase() == "endorsing")
    for operator in alliance.operators[:2]:
        operator.crash()
        operator.start()
    alliance.simulation.run_for(2)


def alter_all_replies(alliance: SimulatedAlliance) -> None:
    alliance.adversary.altering_slots.update(range(len(alliance.group.nodes)))
    alliance.simulation.run_until(lambda: alliance.get_phase() == "certifying")
    alliance.adversary.altering_slots.clear()
    alliance.simulation.run_until(lambda: alliance.checker.model_by_round)


def retry_rounds(alliance: SimulatedAlliance) -> None:
    wait_for_model(alliance)
    wait_for_model(alliance)
    for operator in alliance.operators:
        operator.crash()
    start_administrator(alliance, mean_gap_seconds=0.05)
    alliance.simulation.run_for(6)


show_second_manifest = partial(show_round_again, 10)
CASES = [
    (plant_missing_signing_record, show_second_manifest, "two endorsements"),
    (plant_missing_signing_record, partial(show_round_again, 0), "two ciphertexts"),
    (
        plant_missing_restart_rule,
        partial(show_second_manifest, has_old_disk=True),
        "operator 0 sends two endorsements",
    ),
    (plant_unverified_endorsements, show_second_manifest, "a second sum"),
    (plant_small_sum, partial(show_round_again, 9), "a sum of 9 updates"),
    (plant_early_decryption, restart_two_endorsers, "without 10 endorsements"),
    (plant_update_added_twice, wait_for_model, "not the sum of its contributors"),
    (plant_update_weighted_twice, wait_for_model, "not the step on the plaintext sum"),
    (plant_unchecked_tag, alter_all_replies, "not the step on the plaintext sum"),
    (plant_partial_body_sum, wait_for_model, "another sum than the manifest's"),
    (plant_zero_body_key, wait_for_model, "an unmasked chunk"),
    (plant_plaintext_upload, wait_for_model, "a plaintext update"),
    (plant_retry_with_another_model, retry_rounds, "changed its outcome|another outcome"),
]


@pytest.mark.parametrize(("plant_bug", "run_script", "message"), CASES)
def test_planted_bug_is_caught(
    monkeypatch: pytest.MonkeyPatch, plant_bug: Plant, run_script: Script, message: str
) -> None:
    plant_bug(monkeypatch)

    with pytest.raises(InvariantError, match=message), simulate_alliance(0, 3, 11) as alliance:
        run_script(alliance)


def test_second_manifest_and_old_disk_reveal_nothing_without_a_planted_bug() -> None:
    with simulate_alliance(0, 3, 11) as alliance:
        show_second_manifest(alliance, has_old_disk=True)

        forged = alliance.adversary.forged_log.active
        endorsers = dict(alliance.checker._endorsers_by_manifest)
        # For a holder that had not yet endorsed the real manifest, the forged one is its first.
        forged_endorsers = endorsers.pop((1, forged.manifest_digest), set())
        (real_endorsers,) = endorsers.values()
        assert 0 in real_endorsers and len(real_endorsers) >= 10
        assert real_endorsers.isdisjoint(forged_endorsers)
