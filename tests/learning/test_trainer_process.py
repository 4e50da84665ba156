"""Custom trainers on confidential data: no site affects another's gradient, or the duration."""

import gc
import time
import weakref
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from structlog.testing import capture_logs

from cerise.config.privacy import PrivacySettings
from cerise.learning.custom_trainer import TrainerSettings
from cerise.learning.history.registration import store_generated_history
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.training import bounds
from cerise.learning.training.gradient import COUNT_WEIGHT, TrainingPlan, UpdateMechanism
from cerise.learning.training.gradient_quorum import is_gradient_withheld
from cerise.learning.training.trainer_process import TrainerProcess
from cerise.learning.training.update import UpdateProducer
from tests.learning.builders import LAYOUT, create_random_state, create_schedule
from tests.learning.custom_trainers import BEHAVIOURS
from tests.learning.operators import create_month
from tests.learning.test_update import SITES, STATE, compute_plain_gradient

SETTINGS = PrivacySettings()
# A slot needs about 20 ms.
SLOT_SECONDS = 0.5


@pytest.fixture(autouse=True)
def disable_noise(monkeypatch):
    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)


def create_sites(*behaviours):
    sites = [replace(site, values=site.values.copy()) for site in SITES[: len(behaviours)]]
    for site, behaviour in zip(sites, behaviours, strict=True):
        site.values[len(site.values) - BEHAVIOURS.index(behaviour) :] = np.nan
    return sites


def compute_update(process, sites, slot_seconds=SLOT_SECONDS, is_permitted=True):
    """Return the gradient, the count, and each logged failure's sites and reason."""
    plan = TrainingPlan(len(sites), 600, process, (len(sites) + 3) * slot_seconds)
    with capture_logs() as logs:
        update = UpdateMechanism(SETTINGS).compute_update(
            STATE, sites, SecureRandom(), 0, is_permitted, plan
        )
    assert is_gradient_withheld(update.activity) != is_permitted or not update.activity
    gradient = update.values * SETTINGS.noise_multiplier / bounds.get_noise_scale(LAYOUT)
    count = update.sample_count.observed * SETTINGS.noise_multiplier / COUNT_WEIGHT
    return gradient, round(count), {(log["sites"], log["reason"]) for log in logs}


def wait_until_loaded(process, sites=()):
    """Return the result of the first round in which the trainer has loaded."""
    for _ in range(100):
        result = compute_update(process, sites)
        if ("all", "it is still loading") not in result[2]:
            return result
    raise AssertionError("the trainer has not loaded")


@pytest.fixture
def create_process():
    processes = []

    def create(function, clipping="trainer"):
        settings = TrainerSettings(f"tests.learning.custom_trainers:{function}", clipping)
        processes.append(TrainerProcess(settings))
        return processes[-1]

    yield create
    for process in processes:
        process.stop_process()


@pytest.mark.parametrize("clipping", ["cerise", "trainer"])
def test_default_trainer_replaces_a_failed_one(create_process, clipping):
    process = create_process("compute_by_site", clipping)
    wait_until_loaded(process)
    sites = create_sites("error", "nan", "exit", "crash", "hang", "normal", "large", "normal")

    gradient, count, failures = compute_update(process, sites)

    # The custom trainer negates its gradients, so the sum shows which trainer computed each.
    expected = compute_plain_gradient(sites[:5]) - compute_plain_gradient(sites[5:])
    np.testing.assert_allclose(gradient, expected, atol=1e-4)
    assert count == 8
    assert [sites for sites, _ in failures] == ["some"] * 5
    assert "confidential" not in str(failures)


def test_slow_site_changes_the_update_by_at_most_1(create_process):
    process = create_process("compute_by_site")
    wait_until_loaded(process)
    sites = create_sites("normal", "normal", "normal", "hang")

    (before, before_count, _), (after, after_count, _) = (
        compute_update(process, sample) for sample in (sites[:3], sites)
    )

    change = np.append(after - before, COUNT_WEIGHT * (after_count - before_count))
    assert np.linalg.norm(change) == pytest.approx(1, rel=1e-3)


def test_correct_zero_gradient_is_kept(create_process):
    process, sites = create_process("compute_by_site"), create_sites("zeros", "normal")
    wait_until_loaded(process)

    gradient, count, failures = compute_update(process, sites)

    np.testing.assert_allclose(gradient, -compute_plain_gradient(sites[1:]), atol=1e-4)
    assert (count, failures) == (1, set())


@pytest.mark.parametrize("is_permitted", [True, False])
def test_zeros_for_sampled_sites_only_count_no_site(create_process, is_permitted):
    process = create_process("compute_by_site")
    wait_until_loaded(process)

    gradient, count, _ = compute_update(process, create_sites("zeros"), is_permitted=is_permitted)

    assert not gradient.any() and count == 0


@pytest.mark.parametrize(
    ("function", "reason"),
    [("return_zeros", "it returned only zeros"), ("raise_error", "ZeroDivisionError")],
)
def test_failure_on_public_sites_disables_the_trainer(create_process, function, reason):
    gradient, count, failures = wait_until_loaded(create_process(function), SITES[:2])

    np.testing.assert_allclose(gradient, compute_plain_gradient(SITES[:2]), atol=1e-4)
    assert (count, failures) == (2, {("all", reason)})


def test_trainer_that_hangs_while_it_loads_is_replaced(create_process):
    gradient, count, failures = compute_update(create_process("hang"), SITES[:2], 0.1)

    np.testing.assert_allclose(gradient, compute_plain_gradient(SITES[:2]), atol=1e-4)
    assert (count, failures) == (2, {("all", "it is still loading")})


@pytest.mark.parametrize(
    ("function", "has_threads"), [("compute_after_compilation", False), ("compute_in_thread", True)]
)
def test_trainer_with_a_slow_first_call_or_threads_works(create_process, function, has_threads):
    process = create_process(function)
    assert bool(wait_until_loaded(process)[2]) == has_threads
    wait_until_loaded(process)

    gradient, _, failures = compute_update(process, SITES[:1])

    assert not failures
    np.testing.assert_allclose(gradient, -compute_plain_gradient(SITES[:1]), atol=1e-4)


def test_trainer_works_if_the_operator_has_several_openmp_threads(create_process, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "4")

    assert wait_until_loaded(create_process("compute_with_openmp"), SITES[:1])[1:] == (1, set())


def test_calls_draw_different_random_numbers(create_process):
    process = create_process("return_random_values", "cerise")
    wait_until_loaded(process)

    (first, _, failures), (second, *_) = (compute_update(process, SITES[:1]) for _ in range(2))

    assert not failures and not np.allclose(first, second)


def test_empty_sample_occupies_every_slot(create_process):
    process = create_process("compute_by_site")
    wait_until_loaded(process)
    start_seconds = time.monotonic()

    process.sum_gradients(STATE, [], 1.0, 2, 5 * SLOT_SECONDS)

    assert time.monotonic() >= start_seconds + 5 * SLOT_SECONDS


def test_killed_parent_process_is_restarted(create_process):
    process = create_process("compute_by_site")
    wait_until_loaded(process)
    process._process.kill()

    assert compute_update(process, SITES[:1])[1:] == (
        1,
        {("all", "its process has exited or hangs")},
    )
    assert wait_until_loaded(process)[2] == set()


@pytest.fixture
def start_operator(tmp_path, monkeypatch):
    """Start an operator whose one site has gaps, and is sampled in every round from 1 on."""
    monkeypatch.setenv("CALL_DIRECTORY", str(tmp_path))
    store, meter = HistoryStore(tmp_path / DIRECTORY_NAME), create_month("depot")
    meter.values[5::24] = np.nan
    store_generated_history(store, [meter])
    producers = []

    def start(function):
        settings = f'function = "tests.learning.custom_trainers:{function}"\nclipping = "trainer"'
        (tmp_path / "trainer.toml").write_text(settings)
        schedule = create_schedule(noise_multiplier=100, budget_period="lifetime")
        producers.append(
            producer := UpdateProducer(tmp_path, schedule, LedgerConfirmation(True, 9))
        )
        producer._plan = producer._plan._replace(custom_seconds=4 * SLOT_SECONDS)
        producer.quorum.is_gradient_permitted = lambda _: True
        producer.compute_update(STATE, 0)
        return producer

    yield start
    for producer in producers:
        producer._plan.process.stop_process()


def run_rounds(producer):
    """Require three updates with the site's gradient, after which no model is retained."""
    references = []
    for round_number in (1, 2, 3):
        state = create_random_state()
        references.append(weakref.ref(state.parameters))
        producer.prepare_sample()
        update = producer.compute_update(state, round_number)
        assert update.values.any() and update.sample_count.observed > 0
    del state
    gc.collect()
    assert [reference() for reference in references] == [None] * 3


def test_trainer_that_always_hangs_costs_no_round_and_retains_no_model(start_operator):
    run_rounds(start_operator("hang"))


def test_slow_call_on_a_sampled_site_ends_with_its_slot(start_operator, tmp_path):
    producer = start_operator("compute_slowly")
    wait_until_loaded(producer._plan.process)

    run_rounds(producer)

    process_ids = [path.stem for path in tmp_path.glob("*.started")]
    assert process_ids and not list(tmp_path.glob("*.finished"))
    assert not any(Path("/proc", process_id).exists() for process_id in process_ids)
