"""Noise, accounting, eligibility and the operator's durable budget."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs
from scipy import optimize, stats

from cerise.config.alliance import load_alliance
from cerise.config.privacy import PrivacySettings
from cerise.errors import AuthorizationError, InputError, StorageError
from cerise.identity.authority import Authority
from cerise.identity.keys import load_tls_key
from cerise.identity.manifests import install_manifest
from cerise.learning.evaluation.training import SimulatedOperator
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.accounting import (
    calibrate_sampling_rate,
    compute_epsilon,
)
from cerise.learning.privacy.ledger import (
    Entrant,
    LedgerConfirmation,
    get_ledger_path,
    load_ledger,
    register_sites,
)
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Span, sample_units
from cerise.learning.synthetic import generate_history
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training import bounds
from cerise.learning.training.gradient import CLIP_NORM, UpdateMechanism
from cerise.learning.training.update import UpdateProducer
from tests.learning.builders import (
    LAYOUT,
    START_HOUR,
    START_SECONDS,
    create_history,
    create_random_state,
    create_schedule,
    store_registered,
)
from tests.support.clusters import create_cluster, format_topology

KEY = bytes(range(32))
STATE = create_random_state()
# With this budget every eligible unit is sampled in the single backlog round.
FULL_SAMPLING = {"backlog_round_count": 1, "epsilon": 5.0, "budget_period": "lifetime"}


def test_noise_is_gaussian_and_never_repeats() -> None:
    keyed, first, second = (np.zeros(100_000, np.float32) for _ in range(3))
    for values, random in ((keyed, SecureRandom(KEY)), (first, SecureRandom())):
        random.add_gaussian_noise(values, 2.0)
    SecureRandom().add_gaussian_noise(second, 2.0)

    assert stats.kstest(keyed, stats.norm(0, 2).cdf).pvalue > 0.01
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.03
    assert len(np.unique(keyed)) > 99_000


def test_accountant_matches_the_analytic_gaussian_mechanism() -> None:
    settings = PrivacySettings(noise_multiplier=4)
    mu = np.sqrt(9) / 4

    def compute_delta_excess(epsilon: float) -> float:
        lower_tail = np.exp(epsilon) * stats.norm.cdf(-epsilon / mu - mu / 2)
        return stats.norm.cdf(-epsilon / mu + mu / 2) - lower_tail - settings.delta

    expected = optimize.brentq(compute_delta_excess, 0, 20)
    assert expected <= compute_epsilon(settings, 1.0, 9) <= expected + 0.01


@pytest.mark.parametrize("round_count", [288, 2304])
def test_calibrated_rate_spends_nearly_all_of_the_budget(round_count: int) -> None:
    settings = PrivacySettings()
    rate = calibrate_sampling_rate(settings, round_count)

    assert 2.9 < compute_epsilon(settings, rate, round_count) <= 3.0


def test_units_are_sampled_independently_at_the_calibrated_rate() -> None:
    sites = [Span(str(index), START_HOUR - 960, START_HOUR) for index in range(225)]
    entrants = [Entrant([site.name], True) for site in sites]
    schedule = register_sites(create_schedule(budget_period="lifetime"), -1, entrants, 0)
    random = SecureRandom(KEY)
    samples = [sample_units(sites, schedule, number, random) for number in range(200)]
    counts = [len(sample.units) for sample in samples]

    rate, eligible_count = (
        calibrate_sampling_rate(schedule.settings, 288),
        samples[0].eligible_count,
    )
    assert eligible_count == 225
    assert np.mean(counts) == pytest.approx(eligible_count * rate, rel=0.06)
    assert np.var(counts) == pytest.approx(eligible_count * rate * (1 - rate), rel=0.3)


@pytest.mark.parametrize("replacement", [1e11, np.nan])
def test_one_unit_moves_the_update_by_at_most_the_clip_norm(replacement: float) -> None:
    schedule, meters = create_schedule(**FULL_SAMPLING), create_history()

    def compute_sum(factor: float) -> np.ndarray:
        values = (factor * np.random.default_rng(0).random(len(meters[0].values))).astype("f4")
        changed = [replace(meters[0], values=values), *meters[1:]]
        operator = SimulatedOperator(changed, schedule, compute_gradient_sum, "")
        operator.quorum.is_gradient_permitted = lambda _: True
        update = operator.compute_update(STATE, 0)
        return update.values * 2 / bounds.get_noise_scale(LAYOUT)

    reference = compute_sum(np.nan if np.isfinite(replacement) else 1.0)
    assert 0.5 < np.linalg.norm(compute_sum(replacement) - reference) <= 1.0001 * CLIP_NORM


def import_history(directory: Path, end: int = START_SECONDS) -> None:
    history = generate_history("a", "north", end, 30, 40)
    store_registered(HistoryStore(directory / DIRECTORY_NAME), history)


def start_producer(directory: Path, **settings) -> UpdateProducer:
    return UpdateProducer(directory, create_schedule(**settings), LedgerConfirmation(True, 10**6))


def is_meter_data_used(producer: UpdateProducer, round_number: int) -> bool:
    update = producer.compute_update(STATE, round_number)
    assert update.values.all()
    return producer.eligible_count > 0


def test_round_is_charged_once_even_across_a_restart(tmp_path: Path) -> None:
    import_history(tmp_path)

    start_producer(tmp_path).compute_update(STATE, 0)
    assert is_meter_data_used(start_producer(tmp_path), 5)

    restarted = start_producer(tmp_path)
    assert [is_meter_data_used(restarted, n) for n in (5, 4, 6)] == [False, False, True]
    assert get_ledger_path(tmp_path).stat().st_mode & 0o777 == 0o600


def test_charge_is_on_disk_before_the_update_is_computed(tmp_path: Path, monkeypatch) -> None:
    import_history(tmp_path)
    ledgers = []
    monkeypatch.setattr(
        UpdateMechanism, "compute_update", lambda *_: ledgers.append(load_ledger(tmp_path))
    )

    start_producer(tmp_path).compute_update(STATE, 9)

    assert [ledger.last_round for ledger in ledgers] == [9]


def test_history_imported_under_a_running_producer_gets_its_initial_rounds(tmp_path: Path) -> None:
    producer = start_producer(tmp_path, backlog_round_count=3)
    assert not any(is_meter_data_used(producer, number) for number in range(5))

    import_history(tmp_path)

    assert [n for n in range(5, 12) if is_meter_data_used(producer, n)] == [6, 7, 8]


def test_changed_schedule_is_refused(tmp_path: Path) -> None:
    import_history(tmp_path)
    start_producer(tmp_path).compute_update(STATE, 0)

    with pytest.raises(InputError, match="budget was spent under"):
        start_producer(tmp_path, backlog_first_round=288).compute_update(STATE, 288)


@pytest.mark.parametrize(
    ("table", "changes"),
    [
        ("privacy", {"backlog_first_round": 288}),
        ("privacy", {"unit": "none"}),
        ("training", {"period_seconds": 600.0}),
        ("training", {"enabled": False}),
    ],
)
def test_operator_without_a_ledger_refuses_a_manifest_with_another_schedule(
    tmp_path: Path, table: str, changes: dict[str, object]
) -> None:
    cluster = create_cluster(tmp_path, format_topology(operator_count=10, settings="[training]"))
    alliance, path = cluster.alliance, cluster.get_node_directory("operator-op0").path
    settings = structs.replace(getattr(alliance.topology, table), **changes)
    topology = structs.replace(alliance.topology, **{table: settings})
    authority = Authority(load_tls_key(tmp_path / "authority.key"), alliance.ca_certificate_pem)
    manifest = authority.sign_manifest(structs.replace(alliance, revision=2, topology=topology))

    with pytest.raises(AuthorizationError, match="second privacy budget"):
        install_manifest(path, manifest, "test")

    assert load_alliance(path) == alliance


def test_damaged_ledger_is_not_taken_for_an_empty_one(tmp_path: Path) -> None:
    import_history(tmp_path)
    start_producer(tmp_path).compute_update(STATE, 0)
    get_ledger_path(tmp_path).write_bytes(b"{")

    with pytest.raises(StorageError, match=r"ledger\.json"):
        start_producer(tmp_path).compute_update(STATE, 1)
