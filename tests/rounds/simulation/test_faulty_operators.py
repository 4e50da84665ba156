"""Operators that corrupt their uploads or restart, in simulated time."""

import itertools
import random

import msgspec
import pytest

from cerise.crypto import RoundCipher
from cerise.crypto.keys import compute_public_key_share
from cerise.learning.model.layout import Network
from cerise.learning.training.gradient import Update
from cerise.learning.training.sample_counts import SampleCount
from cerise.learning.training.update import UpdateProducer
from cerise.rounds.log import fault_search
from cerise.rounds.log.fault_search import FaultSearch
from cerise.rounds.operator.backoff import DecryptionBackoff
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.checker import ExpectedModel, PromiseChecker
from tests.rounds.simulation.test_model_recovery import vote_for_initial_model

LONG_TIMEOUTS = msgspec.structs.replace(
    SETTINGS, collection_timeout_seconds=120, completion_timeout_seconds=120
)


def wait_for_rounds(alliance, round_count: int) -> list:
    outcomes = alliance.checker.outcome_by_round
    while len(outcomes) < round_count:
        assert alliance.simulation.now < 100, outcomes
        alliance.simulation.run_for(0.5)
    return [outcomes[number] for number in sorted(outcomes)]


@pytest.mark.parametrize(("version", "round_count"), [(6, 14)])
def test_operator_that_corrupts_every_upload_is_left_out_and_named(
    monkeypatch: pytest.MonkeyPatch, version: int, round_count: int
) -> None:
    encrypt = RoundCipher.encrypt

    def encrypt_with_flipped_bit(cipher, update, key_share):
        *chunks, last = encrypt(cipher, update, key_share)
        return [*chunks, last[:-1] + bytes([last[-1] ^ (key_share.operator_index == 6)])]

    monkeypatch.setattr(RoundCipher, "encrypt", encrypt_with_flipped_bit)
    monkeypatch.setattr(PromiseChecker, "is_search_expected", True)
    # With the default suspensions, the last candidates are cleared after about 45 rounds.
    monkeypatch.setattr(fault_search, "_FIRST_SUSPENSION_ROUND_COUNT", 1)
    with simulate_alliance(0, 3, 14, LONG_TIMEOUTS) as alliance:
        alliance.manifest = msgspec.structs.replace(alliance.manifest, active_version=version)
        rounds = wait_for_rounds(alliance, round_count)

    assert "could not open the sum" in rounds[0].abort_reason
    assert "integrity tag" in rounds[0].abort_reason
    assert rounds[0].finished_ms - rounds[0].sealed_ms < 3000
    assert "published" in [summary.phase for summary in rounds[:5]]
    assert {summary.faulty_operator_index for summary in rounds} == {None, 6}


def test_update_that_is_concentrated_on_one_network_aborts_the_round(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    compute_update = UpdateProducer.compute_update

    def concentrate_update(producer, state, round_number):
        update = compute_update(producer, state, round_number)
        if producer.accounts._data_directory.name == "operator-0":
            update.values[state.layout.get_network_slice(Network.HEAD)] = 1
        return Update(update.values, 1.0, SampleCount(5.0, 0.0))

    monkeypatch.setattr(UpdateProducer, "compute_update", concentrate_update)
    settings = msgspec.structs.replace(LONG_TIMEOUTS, trainer="policy", hidden_width=160)
    with simulate_alliance(0, 3, 10, settings) as alliance:
        assert "L2 norm of the head" in wait_for_rounds(alliance, 1)[0].abort_reason


def run_search(
    faulty_indexes: set[int], round_count: int, version: int = 6
) -> tuple[list[bool], list[int | None]]:
    search, outcomes, identified = FaultSearch(), [], []
    for number in range(round_count):
        contributors = set(range(14)) - search.select_exclusions(number, range(14)).keys()
        assert len(contributors) >= 10
        outcomes.append(contributors.isdisjoint(faulty_indexes))
        record_round = search.record_success if outcomes[-1] else search.record_failure
        identified.append(record_round(number, contributors, version))
    return outcomes, identified


@pytest.mark.parametrize(("version", "round_count"), [(5, 6), (6, 50)])
def test_search_finds_any_operator(version: int, round_count: int) -> None:
    for index in range(14):
        outcomes, identified = run_search({index}, 1000, version)

        assert any(outcomes[:5]) and all(outcomes[6:16]) and index in identified[:round_count]
        assert set(identified) == {None, index}
        assert sum(outcomes) > 985


@pytest.mark.parametrize("operator_count", range(10, 19))
@pytest.mark.parametrize("failure_rate", [0.1, 0.5, 0.9])
def test_intermittent_fault_blames_no_other_operator(operator_count, failure_rate) -> None:
    generator, operators = random.Random(0), set(range(operator_count))
    for faulty_index in operators:
        search = FaultSearch()
        for number in range(1000):
            contributors = operators - search.select_exclusions(number, operators).keys()
            has_failed = faulty_index in contributors and generator.random() < failure_rate
            record_round = search.record_failure if has_failed else search.record_success
            assert record_round(number, contributors) in (None, faulty_index)


def test_search_also_leaves_out_two_faulty_operators() -> None:
    for indexes in itertools.combinations(range(14), 2):
        outcomes, identified = run_search(set(indexes), 400)

        assert sum(outcomes[200:]) > 150 and set(identified) <= {None, *indexes}


def test_holders_back_off_after_eight_decryptions_without_a_publication() -> None:
    backoff, decrypted = DecryptionBackoff(), []
    for number in range(1, 70):
        if backoff.is_round_permitted(number, published_round=0):
            backoff.record_decryption(number)
            decrypted.append(number)

    assert decrypted == [*range(1, 9), 10, 12, 16, 32, 48, 64]
    assert backoff.is_round_permitted(71, published_round=64)


def test_new_alliance_publishes_its_first_round() -> None:
    with simulate_alliance(0, 3, 10) as alliance:
        assert wait_for_rounds(alliance, 1)[0].phase == "published"


@pytest.mark.parametrize("step", ["joined_indexes", "headers"])
@pytest.mark.parametrize("restart_count", [1, 10])
def test_restart_during_a_round_does_not_delay_the_next(step: str, restart_count: int) -> None:
    with simulate_alliance(0, 3, 10, LONG_TIMEOUTS) as alliance:
        alliance.simulation.run_until(
            lambda: len(getattr(alliance.get_leader_state().active, step, ())) == 10
        )
        for operator in alliance.operators[:restart_count]:
            operator.crash()
            (operator.directory / "rounds" / "upload").unlink(missing_ok=True)
            operator.start()

        first, second = wait_for_rounds(alliance, 2)

    assert (second.round_number, second.phase) == (first.round_number + 1, "published")


def test_key_that_ten_holders_cannot_use_is_replaced(monkeypatch: pytest.MonkeyPatch) -> None:
    def compute_share(context, operator_index: int, seeds: bytes) -> bytes:
        is_wrong = (context.epoch, operator_index) == (1, 9)
        return compute_public_key_share(context, operator_index, seeds[::-1] if is_wrong else seeds)

    monkeypatch.setattr("cerise.rounds.keys.participant.compute_public_key_share", compute_share)
    with simulate_alliance(0, 3, 10) as alliance:
        first, *_, last = wait_for_rounds(alliance, 5)

    assert (first.epoch, first.phase) == (1, "aborted")
    assert (last.epoch, last.phase) == (2, "published")


def list_blamed_indexes(search: FaultSearch, operators: set[int]) -> set[int | None]:
    return {
        search.record_success(
            number, operators - search.select_exclusions(number, operators).keys()
        )
        for number in range(2, 9)
    }


@pytest.mark.parametrize("operator_count", range(10, 19))
def test_single_failure_blames_no_operator(operator_count: int) -> None:
    search, operators = FaultSearch(), set(range(operator_count))
    search.record_failure(1, operators)

    assert list_blamed_indexes(search, operators) == {None}
    assert not search.select_exclusions(9, operators)


def test_two_failures_blame_no_other_operator() -> None:
    search, operators = FaultSearch(), set(range(14))
    search.record_failure(0, operators)
    faulty_index = search.suspects[-1]
    search.record_failure(1, operators - search.select_exclusions(1, operators).keys())

    assert list_blamed_indexes(search, operators) <= {None, faulty_index}


@pytest.mark.parametrize("operator_count", range(10, 19))
def test_second_failure_in_any_round_blames_no_operator(operator_count: int) -> None:
    for failed_round in range(1, 10):
        search, operators = FaultSearch(), set(range(operator_count))
        for number in range(20):
            record = search.record_failure if number in (0, failed_round) else search.record_success
            contributors = operators - search.select_exclusions(number, operators).keys()
            assert record(number, contributors) is None
        assert not search.select_exclusions(20, operators)


def test_three_failures_blame_no_other_operator() -> None:
    search, operators = FaultSearch(), set(range(14))
    for number in range(-1, 2):
        contributors = operators - search.select_exclusions(number, operators).keys()
        search.record_failure(number, contributors)
    faulty_index = search.suspects[-1]

    assert list_blamed_indexes(search, operators) <= {None, faulty_index}


def test_biased_updates_blame_nobody_and_votes_undo_them(monkeypatch: pytest.MonkeyPatch) -> None:
    compute_update = UpdateProducer.compute_update
    biased_rounds = set()

    def record_model(checker, model):
        checker.model_by_round[model.round_number] = ExpectedModel(model.certificate, (), b"", b"")

    def bias_update(producer, state, round_number):
        update = compute_update(producer, state, round_number)
        if producer.accounts._data_directory.name == "operator-6":
            update.values[state.layout.get_network_slice(Network.HEAD)] += update.values.std() / 10
            biased_rounds.add(round_number)
        return Update(update.values, 1.0, SampleCount(5.0, 0.0))

    monkeypatch.setattr(UpdateProducer, "compute_update", bias_update)
    # The checker cannot recompute the policy trainer's models.
    monkeypatch.setattr(PromiseChecker, "_check_new_model", record_model)
    monkeypatch.setattr(PromiseChecker, "check_served_model", lambda *_: None)
    settings = msgspec.structs.replace(LONG_TIMEOUTS, trainer="policy")
    with simulate_alliance(0, 3, 14, settings) as alliance:
        rounds = wait_for_rounds(alliance, 6)
        assert len(biased_rounds) >= 6 and len({summary.model_digest for summary in rounds}) == 6
        assert {summary.faulty_operator_index for summary in rounds} == {None}
        assert alliance.get_leader_state().fault_search == FaultSearch()

        expected_digest = vote_for_initial_model(alliance).hex()

        assert expected_digest in [summary.model_digest for summary in wait_for_rounds(alliance, 8)]
