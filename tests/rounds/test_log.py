"""The round log's transitions and deadlines."""

import copy

import pytest
from msgspec import UNSET

from cerise.config.training import TrainingSettings
from cerise.rounds.certificates import compute_digest
from cerise.rounds.log import commands
from cerise.rounds.log.deadlines import Deadline, find_next_deadline
from cerise.rounds.log.state import RETAINED_MODEL_COUNT, LogState
from cerise.rounds.log.transitions import apply_command
from cerise.rounds.refusals import RefusedError
from cerise.rounds.schedule import RoundSchedule
from cerise.rounds.signing import Certificate
from tests.rounds.log_commands import (
    INITIAL_DIGEST,
    activate_epoch,
    certify,
    contribute,
    decrypt,
    endorse,
)


def apply_commands(state: LogState, *items: commands.Command, time_ms: int = 0) -> None:
    for command in items:
        apply_command(state, command, time_ms)


def assert_refused(state: LogState, command: commands.Command, message: str) -> None:
    before = copy.deepcopy(state)
    with pytest.raises(RefusedError, match=message):
        apply_command(state, command, 0)
    assert state == before


def seal_round(state: LogState, round_number: int, parent_digest: bytes = INITIAL_DIGEST) -> bytes:
    apply_commands(
        state,
        commands.OpenRound(round_number, "hybrid"),
        *(contribute(index, round_number, parent_digest) for index in range(10)),
        commands.SealRound(round_number),
    )
    return state.active.manifest_digest


def decrypt_round(
    state: LogState, round_number: int, parent_digest: bytes = INITIAL_DIGEST
) -> bytes:
    digest = seal_round(state, round_number, parent_digest)
    for step in (endorse, decrypt):
        apply_commands(state, *(step(index, round_number, digest) for index in range(10)))
    return digest


def publish_round(
    state: LogState, round_number: int, certified_parent: bytes | None = None
) -> None:
    parent_digest = state.models[-1].digest if state.models else INITIAL_DIGEST
    digest = decrypt_round(state, round_number, parent_digest)
    arguments = (round_number, digest, certified_parent or parent_digest, bytes([round_number]))
    certifications = (certify(index, *arguments) for index in range(10))
    apply_commands(state, *certifications, commands.PublishModel(round_number))


@pytest.fixture
def state() -> LogState:
    state = LogState()
    apply_commands(state, activate_epoch())
    return state


@pytest.mark.parametrize("version", [6, 7])
def test_certification_requires_a_decryption(state: LogState, version: int) -> None:
    state.entry_version = version
    digest = seal_round(state, 1)
    apply_commands(state, *(endorse(index, 1, digest) for index in range(10)))

    assert_refused(state, certify(0, 1, digest), "not decrypted")


@pytest.mark.parametrize("version", [6, 7])
def test_version_7_stores_the_opened_version_and_previous_manifest(
    state: LogState, version: int
) -> None:
    state.entry_version = version
    for number, kind in enumerate((1, 0), 1):
        contributions = [contribute(index, number) for index in range(10)]
        apply_commands(state, commands.OpenRound(number, "hybrid", kind), *contributions)
        apply_commands(state, commands.SealRound(number), commands.ExpireRound(number))
    apply_commands(state, commands.OpenRound(3, "hybrid", 1), commands.SealRound(3))
    apply_commands(state, commands.OpenRound(4, "hybrid", 1))

    headers = [contribute(index, 1).signed for index in range(10)]
    expected = (7, headers) if version == 7 else (UNSET, UNSET)
    assert (state.active.opened_version, state.active.previous_headers) == expected
    assert (state.headers_by_round_kind is UNSET) == (version == 6)


def test_manifest_does_not_change_after_the_seal(state: LogState) -> None:
    digest = seal_round(state, 1)

    apply_commands(state, contribute(0, 1), commands.SealRound(1), commands.RetryRound(1))

    assert_refused(state, contribute(10, 1), "already sealed")
    assert_refused(state, contribute(0, 1, ciphertext=b"other"), "already contributed")
    assert state.active.manifest_digest == digest


def test_only_a_changed_model_counts_as_learning(state: LogState) -> None:
    publish_round(state, 1)
    parent_digest = state.models[-1].digest
    arguments = (2, decrypt_round(state, 2, parent_digest), parent_digest, bytes([1]))

    apply_commands(state, *(certify(i, *arguments) for i in range(10)), commands.PublishModel(2))

    report = state.create_report(0)
    assert (report.latest_model_round, report.last_learned_round) == (2, 1)


def test_steps_need_ten_signatures_of_the_previous_step(state: LogState) -> None:
    digest = seal_round(state, 1)
    apply_commands(state, *(endorse(index % 9, 1, digest) for index in range(20)))
    assert_refused(state, endorse(9, 1, bytes(32)), "is not the manifest")
    assert_refused(state, endorse(14, 1, digest), "holds no share")
    assert_refused(state, decrypt(0, 1, digest), "not endorsed")
    apply_commands(state, endorse(9, 1, digest), *(decrypt(i, 1, digest) for i in range(9)))
    assert_refused(state, certify(0, 1, digest), "not decrypted")
    apply_commands(state, decrypt(9, 1, digest), certify(0, 1, digest, model=b"other"))

    apply_commands(state, *(certify(index, 1, digest) for index in range(10)))

    assert_refused(state, commands.PublishModel(1), "no certificate")
    apply_commands(state, certify(10, 1, digest), commands.PublishModel(1))
    assert state.models[-1].digest == compute_digest(b"model")
    assert sorted(state.models[-1].certificate.signatures) == list(range(1, 11))


def test_aborted_round_stays_aborted(state: LogState) -> None:
    digest = decrypt_round(state, 1)

    apply_commands(state, commands.ExpireRound(1), commands.RetryRound(1))

    assert state.finished[-1].phase == "aborted"
    assert_refused(state, certify(0, 1, digest), "not open")
    assert_refused(state, commands.OpenRound(1, "hybrid"), "cannot open")


def test_model_with_an_older_parent_aborts(state: LogState) -> None:
    publish_round(state, 1)

    publish_round(state, 2, certified_parent=INITIAL_DIGEST)

    assert state.finished[-1].phase == "aborted"
    assert state.find_model().round_number == 1


def test_majority_decides_the_initial_model(state: LogState) -> None:
    apply_commands(
        state,
        commands.OpenRound(1, "hybrid"),
        contribute(0, 1, bytes(32)),
        *(contribute(index, 1) for index in range(1, 11)),
        commands.SealRound(1),
    )

    assert state.active.summary.contributor_indexes == tuple(range(1, 11))
    assert "parent differs" in state.active.summary.refusals[0]


def test_old_models_and_epochs_are_dropped(state: LogState) -> None:
    for round_number in range(20):
        publish_round(state, round_number)
    apply_commands(state, activate_epoch(2, 21), activate_epoch(2, 5))
    publish_round(state, 20)

    apply_commands(state, commands.OpenRound(21, "hybrid"))

    assert [model.round_number for model in state.models] == list(range(21))[-RETAINED_MODEL_COUNT:]
    assert [item.summary.epoch for item in state.epochs] == [state.active.summary.epoch] == [2]
    assert_refused(state, contribute(0, 21, state.models[-1].digest), "names epoch=1")


def test_deadlines_follow_the_contributions(state: LogState) -> None:
    def find_deadline(now_seconds: float = 890) -> Deadline | None:
        return find_next_deadline(state, RoundSchedule(0, 300), TrainingSettings(), now_seconds)

    seal = commands.SealRound(2)
    assert find_deadline(850) == (600, commands.OpenRound(2, "hybrid"))
    apply_commands(state, commands.OpenRound(2, "hybrid"), time_ms=850_000)
    assert find_deadline() == (900, seal)
    apply_commands(state, *(commands.JoinRound(2, index) for index in range(10)))
    assert find_deadline() == (970, seal)
    apply_commands(state, *(contribute(index, 2) for index in range(10)), time_ms=860_000)
    assert find_deadline() == (870, seal)
    apply_commands(state, *(contribute(index, 2) for index in range(10, 14)), time_ms=861_000)
    assert find_deadline() == (0, seal)
    apply_commands(state, seal, time_ms=861_000)
    assert find_deadline() == (981, commands.ExpireRound(2))
    apply_commands(state, commands.RetryRound(2), time_ms=880_000)
    assert find_deadline() == (1000, commands.ExpireRound(2))
    apply_commands(state, commands.ExpireRound(2))
    assert find_deadline(890) == (900, commands.OpenRound(3, "hybrid"))


@pytest.mark.parametrize(("version", "expected_rounds"), [(6, [20]), (7, [*range(9, 21)])])
def test_earlier_models_are_restored_in_order_up_to_the_retained_count(version, expected_rounds):
    state = LogState(entry_version=version)
    apply_commands(state, activate_epoch(), commands.OpenRound(1, "hybrid"), commands.SealRound(1))
    apply_commands(state, commands.OpenRound(2, "hybrid"), commands.SealRound(2))

    for round_number in (20, *range(19, 4, -1), 15):
        certificate = Certificate(certify(0, round_number, bytes(32)).signed.payload, {})
        apply_commands(state, commands.RestoreModel(certificate, "hybrid"))

    assert [model.round_number for model in state.models] == expected_rounds
    assert [summary.round_number for summary in state.finished] == [1, *expected_rounds]


@pytest.mark.parametrize("has_deadline_passed", [False, True])
def test_round_whose_outcome_a_recovery_lost_is_not_reported_as_aborted(has_deadline_passed):
    state = LogState()
    apply_commands(state, activate_epoch(), commands.OpenRound(1, "hybrid"), commands.SealRound(1))
    apply_commands(state, commands.OpenRound(2, "hybrid"))
    if has_deadline_passed:
        apply_commands(state, commands.SealRound(2))
    certificate = Certificate(certify(0, 3, bytes(32)).signed.payload, {})

    apply_commands(state, commands.RestoreModel(certificate, "hybrid"))

    phases = [(each.round_number, each.phase) for each in state.list_summaries()]
    assert phases == [(1, "aborted"), (3, "published")]
