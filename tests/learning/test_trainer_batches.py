"""Custom trainers that follow the manual of 0.3.0, with privacy noise."""

from unittest import mock

import numpy as np
import pytest

from cerise.config.privacy import PrivacySettings
from cerise.learning.custom_trainer import CheckedTrainer, TrainerSettings
from cerise.learning.features import create_examples
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training.gradient import CLIP_NORM, UpdateMechanism
from tests.learning.test_update import SITES, STATE


@pytest.fixture(autouse=True)
def disable_noise(monkeypatch):
    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)


def compute_update(function=None, units=SITES, unit="block"):
    trainer = compute_gradient_sum
    if function:
        trainer = CheckedTrainer(function, TrainerSettings("a:b", "trainer"))
    mechanism = UpdateMechanism(PrivacySettings(unit=unit), trainer)
    return mechanism.compute_update(STATE, units, SecureRandom())


def create_scaling_trainer(units, factor):
    """Return a function that multiplies the gradient of each of `units` by `factor`."""
    targets = create_examples(units, np.zeros((len(units), 1))).targets

    def compute_sum(parameters, examples, clip_norm):
        totals = dict.fromkeys(parameters, 0)
        for index, row in enumerate(examples.targets):
            scale = factor if any(np.allclose(row, each, atol=1e-5) for each in targets) else 1
            example = examples.select_rows(index, index + 1)
            for name, array in compute_gradient_sum(parameters, example, clip_norm).items():
                totals[name] += scale * array
        return totals

    return compute_sum


def test_blocks_are_computed_in_one_batch():
    batch_sizes = []

    def record_batch_size(parameters, examples, clip_norm):
        batch_sizes.append(len(examples.inputs))
        return compute_gradient_sum(parameters, examples, clip_norm)

    update, expected = compute_update(record_batch_size), compute_update()

    assert batch_sizes == [1, len(SITES)]
    assert update.sample_count == expected.sample_count
    np.testing.assert_allclose(update.values, expected.values, atol=1e-7)


def test_trainer_that_returns_zeros_counts_no_block():
    update = compute_update(lambda arrays, *_: {name: 0 * each for name, each in arrays.items()})

    assert update.values.any() and update.sample_count.observed == 0


@pytest.mark.parametrize(("unit", "factor"), [("site", 0), ("site", np.nan), ("block", np.nan)])
def test_missing_gradient_affects_no_other_unit(unit, factor):
    update = compute_update(create_scaling_trainer(SITES[:1], factor), unit=unit)

    assert update.sample_count == compute_update(units=SITES[1:], unit=unit).sample_count
    np.testing.assert_allclose(update.values, compute_update(unit=unit).values, atol=1e-5)


def test_block_slightly_above_clip_norm_is_rescaled():
    update = compute_update(create_scaling_trainer(SITES, 1.007), SITES[:1])
    expected = compute_update(units=SITES[:1])

    assert update.sample_count == expected.sample_count
    np.testing.assert_allclose(update.values, expected.values, rtol=1e-4)


@pytest.mark.xfail(reason="A batch's sum hides zeros.", raises=AssertionError, strict=True)
def test_zeros_for_sampled_blocks_only_count_no_block():
    assert compute_update(create_scaling_trainer(SITES, 0)).sample_count.observed == 0


@pytest.mark.xfail(reason="A faulty trainer returns zeros too.", raises=AssertionError, strict=True)
def test_correct_zero_gradient_is_kept():
    assert not compute_update(create_scaling_trainer(SITES[:1], 0), SITES[:1], "site").values.any()


def test_one_nonfinite_block_costs_fewer_calls_than_there_are_blocks():
    trainer = mock.Mock(side_effect=create_scaling_trainer(SITES[:1], np.nan))

    compute_update(trainer)

    assert trainer.call_count < len(SITES)


@pytest.mark.parametrize("step", [1, 3, 13])
def test_nonfinite_blocks_affect_no_other_block_of_their_group(step):
    update = compute_update(create_scaling_trainer(SITES[::step], np.nan))

    other_blocks = [site for index, site in enumerate(SITES) if index % step]
    assert update.sample_count == compute_update(units=other_blocks).sample_count
    np.testing.assert_allclose(update.values, compute_update().values, atol=1e-5)


def test_synthetic_block_has_the_clip_norm_of_the_sampled_ones():
    trainer = mock.Mock(side_effect=compute_gradient_sum)

    compute_update(trainer)

    assert [call.args[2] for call in trainer.call_args_list] == [CLIP_NORM, CLIP_NORM]
