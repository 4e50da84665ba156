"""Noise, accounting, eligibility and the operator's durable budget."""

import dataclasses
import shutil
from collections import Counter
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
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore, SeriesSummary
from cerise.learning.privacy.accounting import (
    calibrate_sampling_rate,
    compute_epsilon,
    compute_group_epsilon,
)
from cerise.learning.privacy.budget import compute_budget
from cerise.learning.privacy.eligibility import BLOCK_HOURS
from cerise.learning.privacy.ledger import LedgerConfirmation, get_ledger_path, load_ledger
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


def test_group_that_is_always_sampled_equals_one_unit_with_less_noise() -> None:
    actual = compute_group_epsilon(PrivacySettings(noise_multiplier=8), [(2, 1.0, 9)])

    assert actual == pytest.approx(compute_epsilon(PrivacySettings(noise_multiplier=4), 1, 9), 0.01)


@pytest.mark.parametrize("round_count", [288, 2304])
def test_calibrated_rate_spends_nearly_all_of_the_budget(round_count: int) -> None:
    settings = PrivacySettings()
    rate = calibrate_sampling_rate(settings, round_count)

    assert 2.9 < compute_epsilon(settings, rate, round_count) <= 3.0


@pytest.mark.parametrize("period_seconds", [3600, 5000, 1234.5])
def test_blocks_are_disjoint_and_retire_within_their_round_count(period_seconds: float) -> None:
    schedule = create_schedule(
        period_seconds, unit="block", backlog_first_round=7, backlog_round_count=30
    )
    round_counts, lifetimes = Counter(), {}
    for round_number in range(6 * schedule.live_round_count):
        for cohort in schedule.list_cohorts(round_number):
            ends = cohort.list_block_ends("a", START_HOUR - 700, START_HOUR + 700)
            round_counts.update(ends)
            lifetimes |= dict.fromkeys(ends, cohort.round_count)

    assert set(np.diff(sorted(round_counts))) == {BLOCK_HOURS}
    assert round_counts == lifetimes
    assert set(lifetimes.values()) == {30, schedule.live_round_count}


def test_importing_older_history_does_not_move_the_blocks() -> None:
    (cohort,) = create_schedule().list_cohorts(0)
    short, long = (
        set(cohort.list_block_ends("a", START_HOUR - hours, START_HOUR)) for hours in (500, 2001)
    )

    assert short and short < long


def test_charges_do_not_grow_with_the_age_of_the_alliance() -> None:
    schedule = create_schedule(unit="block")

    _, live = schedule.list_charges(288 * 3650)

    assert len(live.hours) < 2 * BLOCK_HOURS
    (cohort,) = live.select_cohorts(live.is_eligible)
    assert cohort.last_hour - cohort.after_hour == BLOCK_HOURS


def test_units_are_sampled_independently_at_the_calibrated_rate() -> None:
    schedule, random = create_schedule(unit="block"), SecureRandom(KEY)
    sites = [Span(str(index), START_HOUR - 960, START_HOUR) for index in range(50)]
    samples = [sample_units(sites, schedule, number, random) for number in range(200)]
    counts = [len(sample.units) for sample in samples]

    rate, eligible_count = (
        calibrate_sampling_rate(schedule.settings, 288),
        samples[0].eligible_count,
    )
    assert 200 <= eligible_count <= 250
    assert np.mean(counts) == pytest.approx(eligible_count * rate, rel=0.06)
    assert np.var(counts) == pytest.approx(eligible_count * rate * (1 - rate), rel=0.3)


@pytest.mark.parametrize("unit", ["block", "site"])
@pytest.mark.parametrize("replacement", [1e11, np.nan])
def test_one_unit_moves_the_update_by_at_most_the_clip_norm(unit: str, replacement: float) -> None:
    schedule, meters = create_schedule(unit=unit, **FULL_SAMPLING), create_history()
    (cohort,) = schedule.list_cohorts(0)
    end_hour = cohort.list_block_ends(meters[0].name, meters[0].start_hour, START_HOUR)[1]
    end_index = end_hour - meters[0].start_hour
    span = slice(None) if unit == "site" else slice(end_index - BLOCK_HOURS, end_index)

    def compute_sum(factor: float) -> np.ndarray:
        values = meters[0].values.copy()
        values[span] = factor * np.random.default_rng(0).random(len(values[span]))
        changed = [replace(meters[0], values=values), *meters[1:]]
        operator = SimulatedOperator(changed, schedule, compute_gradient_sum, "")
        operator.quorum.record_activities(0, dict.fromkeys(range(10), 1.0))
        update = operator.compute_update(STATE, 0)
        return update.values * 2 / bounds.get_noise_scale(LAYOUT)

    reference = compute_sum(np.nan if np.isfinite(replacement) else 1.0)
    assert 0.5 < np.linalg.norm(compute_sum(replacement) - reference) <= 1.0001 * CLIP_NORM


def import_history(directory: Path, end: int = START_SECONDS) -> None:
    history = generate_history("a", "north", end, 30, 40)
    HistoryStore(directory / DIRECTORY_NAME).append_series(history)


def start_producer(directory: Path, **settings) -> UpdateProducer:
    return UpdateProducer(
        directory, create_schedule(unit="block", **settings), LedgerConfirmation()
    )


def is_meter_data_used(producer: UpdateProducer, round_number: int) -> bool:
    update = producer.compute_update(STATE, round_number)
    assert update.values.all()
    return producer.eligible_count > 0


def test_round_is_charged_once_even_across_a_restart(tmp_path: Path) -> None:
    import_history(tmp_path)

    assert is_meter_data_used(start_producer(tmp_path), 5)

    restarted = start_producer(tmp_path)
    assert [is_meter_data_used(restarted, n) for n in (5, 4, 6)] == [False, False, True]
    assert get_ledger_path(tmp_path).stat().st_mode & 0o777 == 0o600


def test_charge_is_on_disk_before_the_update_is_computed(tmp_path: Path, monkeypatch) -> None:
    import_history(tmp_path)
    monkeypatch.setattr(UpdateMechanism, "compute_update", lambda *_: load_ledger(tmp_path))

    assert start_producer(tmp_path).compute_update(STATE, 9).last_round == 9


def test_old_disk_empty_disk_and_second_import_refund_nothing(tmp_path: Path) -> None:
    current, backup, empty = (tmp_path / name for name in ("current", "backup", "empty"))
    import_history(current)
    shutil.copytree(current, backup)
    assert is_meter_data_used(start_producer(current), 287)

    for directory in (current, backup, empty):
        import_history(directory)
        assert not is_meter_data_used(start_producer(directory), 288)


def test_running_producer_uses_newly_imported_blocks(tmp_path: Path) -> None:
    import_history(tmp_path)
    producer = start_producer(tmp_path)
    assert not is_meter_data_used(producer, 2000)

    import_history(tmp_path, START_SECONDS + 5 * 86_400)

    assert is_meter_data_used(producer, 2001)
    assert not is_meter_data_used(producer, 288 * 15)


def test_history_imported_after_the_backlog_rounds_trains(tmp_path: Path) -> None:
    producer = start_producer(tmp_path, backlog_round_count=3)
    assert not any(is_meter_data_used(producer, number) for number in range(6))

    import_history(tmp_path)

    assert [is_meter_data_used(producer, n) for n in range(6, 10)] == [True, True, True, False]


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


@pytest.mark.parametrize("round_number", [0, 20, 100, 260, 500])
def test_budget_report_matches_the_rounds_in_which_blocks_were_eligible(round_number: int) -> None:
    schedule = create_schedule(3600, unit="block", backlog_round_count=30)
    span = (START_HOUR - 700, START_HOUR + 700)
    meter = SeriesSummary("a", SeriesKind.LOAD, "kW", "", 3600, 3600 * span[0], 3600 * span[1])
    charges = Counter(
        end_hour
        for number in range(round_number + 1)
        for cohort in schedule.list_cohorts(number)
        for end_hour in cohort.list_block_ends("a", *span)
    )

    budgets = [b for b in compute_budget([meter], schedule, round_number) if b.state != "waiting"]

    reported = [b.charged_round_count for b in budgets for _ in range(b.unit_count)]
    assert sorted(reported) == sorted(charges.values())
    assert all(0 < budget.epsilon_spent <= 3 for budget in budgets)


@pytest.mark.parametrize("lost_name", ["depot", "site-1"])
def test_forwarded_meter_gets_no_budget_if_it_may_be_a_lost_one(
    tmp_path: Path, lost_name: str
) -> None:
    history = generate_history("a", "north", START_SECONDS, 1, 40)
    (meter,) = (series for series in history if series.kind == "load")
    for round_number, name in enumerate((lost_name, "site-7")):
        shutil.rmtree(tmp_path / DIRECTORY_NAME, ignore_errors=True)
        store = HistoryStore(tmp_path / DIRECTORY_NAME)
        store.append_series([dataclasses.replace(meter, name=name)], is_forwarded=name != "depot")
        producer = UpdateProducer(tmp_path, create_schedule(unit="site"), LedgerConfirmation(True))
        producer.compute_update(STATE, round_number)

    assert len(load_ledger(tmp_path).schedule.first_round_by_site) == 1
    assert store.list_unconfirmed_names() == {"site-7"}
    store.confirm_meters(["site-7"])
    producer.compute_update(STATE, 2)
    assert len(load_ledger(tmp_path).schedule.first_round_by_site) == 2
