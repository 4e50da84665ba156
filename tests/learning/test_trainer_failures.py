"""A failure of most operators' trainers must not leave one gradient in a decrypted sum."""

import threading

import numpy as np
import pytest

from benchmarks.trainer_failures import measure_rates
from cerise.config.privacy import PrivacySettings
from cerise.learning.custom_trainer import CheckedTrainer, TrainerSettings
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.training.gradient import UpdateMechanism
from cerise.learning.training.gradient_quorum import GradientQuorum, is_sum_decryptable
from cerise.learning.training.sample_counts import SampleCount
from tests.learning.test_update import SITES, STATE, raise_error, return_nan


@pytest.mark.parametrize("clipping", ["cerise", "trainer"])
@pytest.mark.parametrize("failure", ["error", "nan", "timeout"])
def test_default_trainer_replaces_a_failed_one(monkeypatch, failure, clipping):
    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)
    is_released, settings = threading.Event(), PrivacySettings()
    functions = {"error": raise_error, "nan": return_nan, "timeout": lambda *_: is_released.wait()}
    trainer = CheckedTrainer(functions[failure], TrainerSettings("a:b", clipping))
    mechanism, arguments = UpdateMechanism(settings, trainer), (STATE, SITES[:2], SecureRandom())
    expected = UpdateMechanism(settings).compute_update(*arguments)

    *updates, withheld = (
        mechanism.compute_update(*arguments, 0, is_permitted, timeout_seconds=6)
        for is_permitted in (True, True, False)
    )

    is_released.set()
    mechanism._runner._thread.join()
    assert expected.values.any() and not withheld.values.any()
    for update in updates:
        np.testing.assert_allclose(update.values, expected.values, atol=1e-7)
        assert update.sample_count.observed == 0


def test_round_after_a_refused_sum_has_no_gradient():
    quorum = GradientQuorum(PrivacySchedule(PrivacySettings(), 0, 300))
    activities, counts = [0.6] * 10, [SampleCount(0.0, 2.5)] * 9 + [SampleCount(5.0, 2.5)]

    quorum.record_activities(1, dict(enumerate(activities)), counts)

    assert not is_sum_decryptable(activities, counts)
    assert not quorum.is_gradient_permitted(2)


def test_working_trainers_abort_no_round():
    assert measure_rates(14, 643, "none", 2000).aborted == 0


@pytest.mark.parametrize("pattern", ["isolated", "intermittent"])
def test_counts_show_the_failure_of_default_trainers(pattern):
    assert measure_rates(14, 643, pattern, 4000).decrypted < 0.02


@pytest.mark.xfail(
    reason="The noise hides whether the default trainers of small operators have failed.",
    raises=AssertionError,
    strict=True,
)
def test_counts_of_small_operators_show_the_failure_of_default_trainers():
    assert measure_rates(10, 200, "isolated", 4000).decrypted < 0.02


@pytest.mark.parametrize("clipping", ["cerise", "trainer"])
def test_trainer_that_returns_zeros_counts_no_site(monkeypatch, clipping):
    def return_zeros(parameters, *_):
        return {name: np.zeros_like(array) for name, array in parameters.items()}

    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)
    trainer = CheckedTrainer(return_zeros, TrainerSettings("a:b", clipping))
    mechanism = UpdateMechanism(PrivacySettings(), trainer)

    update = mechanism.compute_update(STATE, SITES[:2], SecureRandom())

    assert update.values.any() and update.sample_count.observed == 0
