"""The default trainer's work does not depend on the sample, so a timeout can be declared."""

import itertools
from collections import defaultdict
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
from dp_accounting import GaussianDpEvent, PoissonSampledDpEvent, pld
from scipy.stats import binom
from structlog.testing import capture_logs

from cerise.config.privacy import PrivacySettings
from cerise.config.training import TrainingSettings
from cerise.learning import trainer as trainer_module
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy import accounting
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import find_max_sampling_rate
from cerise.learning.synthetic import generate_history
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training import gradient, update
from cerise.learning.training.gradient import TrainingPlan, UpdateMechanism
from cerise.learning.training.gradient_quorum import (
    GradientQuorum,
    decode_activity,
    is_gradient_withheld,
    is_sum_decryptable,
)
from tests.learning.builders import START_SECONDS, create_schedule, store_registered
from tests.learning.test_update import KEY, SITES, STATE

SETTINGS = PrivacySettings()
EXPIRED_PLAN = TrainingPlan(slot_count=20, timeout_seconds=-1)


@pytest.mark.parametrize("site_count", [0, 1, 16, 19, 40])
def test_padding_fixes_the_work_and_leaves_the_update_unchanged(monkeypatch, site_count):
    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)
    trainer, arguments = mock.Mock(side_effect=compute_gradient_sum), (STATE, SITES[:site_count])

    padded = UpdateMechanism(SETTINGS, trainer).compute_update(
        *arguments, SecureRandom(KEY), plan=TrainingPlan(slot_count=40)
    )

    expected = UpdateMechanism(SETTINGS).compute_update(*arguments, SecureRandom(KEY))
    assert [len(call.args[1].inputs) for call in trainer.call_args_list] == [16, 16, 8]
    np.testing.assert_allclose(padded.values, expected.values, atol=1e-7)
    assert (padded.activity, padded.sample_count) == (expected.activity, expected.sample_count)


@pytest.mark.parametrize("timeout_seconds", [0.5, 1.5, 2.5])
def test_timeout_does_not_depend_on_the_sample(monkeypatch, timeout_seconds):
    """Each batch of 16 slots takes 1 s, so the 17th site would cause a timeout without padding."""

    def is_withheld(site_count):
        clock = mock.Mock(monotonic=itertools.count().__next__)
        monkeypatch.setattr(gradient, "time", clock)
        monkeypatch.setattr(trainer_module, "time", clock)
        result = UpdateMechanism(SETTINGS).compute_update(
            STATE, SITES[:site_count], SecureRandom(), plan=TrainingPlan(20, timeout_seconds)
        )
        return is_gradient_withheld(result.activity)

    assert set(map(is_withheld, (0, 16, 17))) == {timeout_seconds < 2}


def test_update_after_a_timeout_is_that_of_an_empty_sample():
    first, second = (
        UpdateMechanism(SETTINGS).compute_update(
            STATE, SITES[:count], SecureRandom(KEY), plan=EXPIRED_PLAN
        )
        for count in (0, 20)
    )

    np.testing.assert_array_equal(first.values, second.values)
    assert (first.activity, first.sample_count) == (second.activity, second.sample_count)


def test_counts_of_small_operators_show_the_failure_of_default_trainers(monkeypatch):
    """Ten operators have 200 sites each. In every tenth round, all trainers but one time out."""

    def compute_gradient(layout, *arguments):
        if arguments[-1] < gradient.time.monotonic():
            raise TimeoutError
        return np.zeros(layout.parameter_count, np.float32)

    monkeypatch.setattr(gradient, "compute_gradient", compute_gradient)
    generator, random = np.random.default_rng(0), SecureRandom(KEY)
    mechanisms = [UpdateMechanism(SETTINGS) for _ in range(10)]
    outcomes = defaultdict(list)
    for number in range(1, 1001):
        is_failing = number % 10 == 0
        plans = [TrainingPlan(), *[EXPIRED_PLAN if is_failing else TrainingPlan()] * 9]
        updates = [
            mechanism.compute_update(
                STATE, SITES[: generator.binomial(200, 0.03)], random, plan=plan
            )
            for mechanism, plan in zip(mechanisms, plans, strict=True)
        ]
        for version in (6, 7):
            outcomes[version, is_failing].append(is_sum_decryptable(updates, 10, version))

    assert not any(outcomes[6, True] + outcomes[7, True]) and np.mean(outcomes[6, False]) > 0.9


@pytest.mark.parametrize("version", [6, 7])
def test_operators_that_keep_timing_out_stop_causing_refused_sums(version):
    quorum, random = GradientQuorum(create_schedule()), SecureRandom(KEY)
    quorum.version = version
    mechanisms, outcomes = [UpdateMechanism(SETTINGS) for _ in range(10)], []
    for number in range(1, 13):
        is_permitted = quorum.is_gradient_permitted(number)
        plans = [TrainingPlan(), *[TrainingPlan(1, -1)] * 9]
        updates = [
            mechanism.compute_update(STATE, SITES, random, 0, is_permitted, plan)
            for mechanism, plan in zip(mechanisms, plans, strict=True)
        ]
        quorum.record_manifest(number, dict(enumerate(updates)), 10, 0)
        outcomes.append(is_sum_decryptable(updates, 10, version))

    assert outcomes.count(False) == 1 and all(outcomes[-6:])


@pytest.mark.parametrize("capacity", [1, 2, 100, 1024, 16_384])
@pytest.mark.parametrize("rate", [0.0, 0.02995, 0.5, 1.0])
def test_slot_count_is_the_least_whose_overflow_fits_into_delta(rate, capacity):
    count = accounting.compute_slot_count(SETTINGS, rate, capacity)

    fewer, actual = binom.sf([count - 2, count - 1], capacity - 1, rate)
    assert actual <= 1e-9 * SETTINGS.delta < fewer


def test_epsilon_leaves_room_in_delta_for_overflows():
    accountant = pld.PLDAccountant(value_discretization_interval=1e-3)
    accountant.compose(PoissonSampledDpEvent(0.03, GaussianDpEvent(2)), 1282)

    assert accounting.compute_epsilon(SETTINGS, 0.03, 1282) >= accountant.get_epsilon(
        1e-7 - 1282.0 * 0.999e-16
    )


@pytest.mark.parametrize(
    ("settings", "expected_seconds"),
    [
        ({}, 30),
        ({"upload_delay_seconds": 90}, 90),
        ({"collection_timeout_seconds": 60}, 15),
        ({"period_seconds": 160}, 16),
        ({"period_seconds": 60}, 6),
    ],
)
def test_default_upload_delay_fits_the_timeouts(settings, expected_seconds):
    assert TrainingSettings(**settings).get_upload_delay_seconds() == expected_seconds


def test_upload_delay_must_end_before_the_collection():
    with pytest.raises(ValueError, match="below collection_timeout_seconds=120"):
        TrainingSettings(upload_delay_seconds=120)


class Operator:
    """An UpdateProducer with 40 sites, and the samples that reach its mechanism."""

    def __init__(self, directory, **settings):
        self.store = HistoryStore(directory / DIRECTORY_NAME)
        store_registered(self.store, generate_history("a", "north", START_SECONDS, 40, 30))
        self.schedule = create_schedule(**settings)
        self.producer = update.UpdateProducer(
            directory, self.schedule, LedgerConfirmation(True, round_number=10**6)
        )
        self.producer.quorum.is_gradient_permitted = lambda _: True
        self.producer._mechanism = mock.Mock(**{"compute_update.return_value": None})

    def run_round(self, round_number):
        """Return the sampled sites, whether the gradient is permitted, and the slot count."""
        with mock.patch.object(HistoryStore, "read_series", side_effect=AssertionError) as read:
            self.producer.compute_update(STATE, round_number)
        assert not read.called
        self.producer.prepare_sample()
        _, units, _, _, is_permitted, plan = self.producer._mechanism.compute_update.call_args.args
        return units, is_permitted, plan.slot_count


def test_sample_is_read_ahead_at_the_rate_of_the_round_that_uses_it(tmp_path):
    operator = Operator(tmp_path, budget_period="lifetime", backlog_round_count=5)
    (tmp_path / "privacy").mkdir(exist_ok=True)
    (tmp_path / "privacy" / "opt-in").touch()
    rounds = operator.schedule.site_rounds
    rate = accounting.calibrate_sampling_rate(
        operator.schedule.settings, rounds.first_year_round_count
    )
    assert find_max_sampling_rate(operator.schedule) > 5 * rate
    assert operator.run_round(0)[:2] == ([], False)

    results = [operator.run_round(rounds.frequent_interval * index) for index in range(1, 151)]

    assert {result[1:] for result in results} == {(True, results[0][2])}
    expected = 150 * 40 * rate
    assert abs(sum(len(units) for units, *_ in results) - expected) < 6 * expected**0.5


def test_sample_omits_a_removed_site_and_is_cut_to_the_slots(tmp_path, monkeypatch):
    operator = Operator(tmp_path, noise_multiplier=100, budget_period="lifetime")
    operator.run_round(0)
    operator.store.remove_series(["a site 0"])

    assert {unit.name for unit in operator.run_round(1)[0]} == {f"a site {i}" for i in range(1, 40)}
    monkeypatch.setattr(update, "compute_slot_count", lambda *_: 7)
    assert len(operator.run_round(2)[0]) == 7


def test_restart_keeps_the_activity_of_each_round_kind(tmp_path, monkeypatch):
    monkeypatch.setattr(gradient, "update_activity", lambda activity, _: activity + 0.25)
    monkeypatch.setattr(GradientQuorum, "limit_activity", lambda _self, _round, activity: activity)

    def restart_and_train(round_number):
        producer = update.UpdateProducer(tmp_path, create_schedule(), LedgerConfirmation(True))
        return decode_activity(producer.compute_update(STATE, round_number).activity)

    assert list(map(restart_and_train, (288, 289, 290, 576))) == [0.25, 0.25, 0.5, 0.5]


def test_meter_that_cannot_count_is_logged_once(tmp_path):
    operator = Operator(tmp_path, noise_multiplier=100, budget_period="lifetime")
    _, load = generate_history("b", "north", START_SECONDS, 1, 30)

    with capture_logs() as logs:
        operator.run_round(0)
        assert not logs
        store_registered(operator.store, [replace(load, values=np.zeros_like(load.values))])
        operator.run_round(1)
        operator.run_round(2)

    assert ["too many gaps" in log["event"] for log in logs] == [True]


def test_unreadable_site_causes_neither_an_error_nor_a_declaration(tmp_path):
    operator = Operator(tmp_path, noise_multiplier=100, budget_period="lifetime")
    operator.run_round(0)
    with mock.patch.object(HistoryStore, "read_series", side_effect=ValueError):
        operator.producer.prepare_sample()

    units, is_permitted, _ = operator.run_round(1)

    assert len(units) == 40 and is_permitted
    actual, expected = (
        UpdateMechanism(SETTINGS).compute_update(
            STATE, each, SecureRandom(KEY), plan=TrainingPlan(40)
        )
        for each in (units, [])
    )
    assert (actual.values == expected.values).all() and actual.activity == expected.activity
