"""A slow trainer does not delay the update, whose time would show what was sampled."""

import threading

import numpy as np
import pytest

from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training import gradient, update
from cerise.learning.training.gradient_quorum import is_gradient_withheld
from tests.learning.test_privacy import STATE, create_schedule, import_history


def test_update_does_not_wait_for_a_blocked_trainer(tmp_path, monkeypatch):
    is_released, threads = threading.Event(), []

    def block_training(*arguments):
        threads.append(threading.current_thread())
        is_released.wait(20)
        is_released.set()
        return compute_gradient_sum(*arguments)

    monkeypatch.setattr(update, "load_trainer", lambda _: block_training)
    monkeypatch.setattr(gradient, "COUNT_WEIGHT", 1e6)
    monkeypatch.setattr(gradient, "update_activity", lambda _, count: 1.0 + (count > 100))
    import_history(tmp_path)
    schedule = create_schedule(unit="block", noise_multiplier=100)
    producer = update.UpdateProducer(tmp_path, schedule, LedgerConfirmation())
    # This permits the gradient without a probe, so that the trainer blocks on the sample.
    producer.quorum.is_enforced = False
    producer.set_release_interval(0.2)

    updates = [producer.compute_update(STATE, round_number) for round_number in (0, 1)]

    assert not is_released.is_set()
    assert [each.activity for each in updates] == [1.0, 1.0]
    assert all(each.values.all() for each in updates)
    is_released.set()
    producer._mechanism._runner._thread.join()
    assert len(set(threads)) == 1
    producer.set_release_interval(60)
    assert producer.compute_update(STATE, 2).activity == 2.0


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("fails_for_every_input", [False, True])
def test_only_a_failure_that_is_independent_of_the_sample_is_released(
    tmp_path, monkeypatch, is_blocking, fails_for_every_input
):
    is_released, failures = threading.Event(), []

    def compute_gradient(_layout, parameters, units, *_):
        if fails_for_every_input or any(unit.name.startswith("a site") for unit in units):
            failures.append(units)
            is_released.wait(60 * is_blocking)
            raise RuntimeError
        return np.ones_like(parameters)

    monkeypatch.setattr(update, "load_trainer", lambda _: object())
    monkeypatch.setattr(gradient, "compute_gradient", compute_gradient)
    import_history(tmp_path)
    schedule = create_schedule(unit="block", noise_multiplier=100)
    producer = update.UpdateProducer(tmp_path, schedule, LedgerConfirmation())
    producer.quorum.is_gradient_permitted = lambda _: True
    producer.set_release_interval(5)

    updates = [producer.compute_update(STATE, round_number) for round_number in (0, 1)]
    is_released.set()
    producer._mechanism._runner._thread.join()

    assert failures
    assert [is_gradient_withheld(each.activity) for each in updates] == [fails_for_every_input] * 2
