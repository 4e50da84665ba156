"""A slow trainer does not delay the update, whose time would show what was sampled."""

import threading

from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training import gradient, update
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
    producer.quorum.is_gradient_permitted = lambda _: True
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
