"""What one update reveals, and what one operator can do to the step."""

import numpy as np
import pytest
from scipy import optimize

from cerise.config.privacy import PrivacySettings
from cerise.learning.model.layout import ModelLayout, Network
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.trainer import compute_gradient, compute_gradient_sum
from cerise.learning.training import bounds, step_size
from cerise.learning.training import gradient as gradient_module
from cerise.learning.training.gradient import CLIP_NORM, UpdateMechanism
from cerise.learning.training.optimizer import apply_update_sum
from cerise.learning.training.step_size import MAX_ACTIVITY, MIN_ACTIVITY, compute_step_size
from tests.learning.builders import LAYOUT, create_history, create_random_state

KEY = bytes(range(32))
STATE = create_random_state()
# Each has one window, so that an observer who knows the readings can compute its gradient.
SITES = create_history(40, day_count=8)


def compute_plain_gradient(units) -> np.ndarray:
    arguments = (units, 1, CLIP_NORM, SecureRandom(KEY), compute_gradient_sum)
    return compute_gradient(LAYOUT, STATE.parameters, *arguments)


def compute_old_update(units, _random) -> np.ndarray:
    """The price update of release 0.1.0: normalised, without noise, and zero without data."""
    gradient = compute_plain_gradient(units)
    return gradient * np.float32(0.7 / np.linalg.norm(gradient)) if units else gradient


def compute_new_update(units, random) -> np.ndarray:
    return UpdateMechanism(PrivacySettings()).compute_update(STATE, units, random).values


def recover_sum(updates) -> np.ndarray:
    """Return the sum of `updates` from two consecutive published models."""
    child = apply_update_sum(STATE, np.sum(updates, axis=0), [1.0] * len(updates))
    return (child.first_moment - 0.9 * STATE.first_moment) * 10 * len(updates)


with_old_and_new_update = pytest.mark.parametrize(
    ("compute_update", "is_recovered"), [(compute_old_update, True), (compute_new_update, False)]
)


@with_old_and_new_update
def test_recovery_of_the_only_operator_with_data(compute_update, is_recovered: bool) -> None:
    random = SecureRandom(KEY)
    update_sum = recover_sum([compute_update(units, random) for units in [SITES[:4]] + [[]] * 13])

    correlation = np.corrcoef(update_sum, compute_plain_gradient(SITES[:4]))[0, 1]

    assert correlation > 0.9999 if is_recovered else abs(correlation) < 0.05


@with_old_and_new_update
def test_recovery_of_every_operator_by_sparse_regression(
    compute_update, is_recovered: bool
) -> None:
    random = SecureRandom(KEY)
    update_sum = recover_sum([compute_update(SITES[i : i + 2], random) for i in range(0, 28, 2)])
    candidates = np.stack([compute_plain_gradient([site]) for site in SITES], axis=1)

    factors, _ = optimize.nnls(candidates.astype(float), update_sum.astype(float))

    # An operator's windows have a common factor.
    pairs = [pair for pair in np.argsort(factors)[-28:].reshape(14, 2) if factors[pair].all()]
    recovered_count = sum(first // 2 == second // 2 < 14 for first, second in pairs)
    assert recovered_count == 14 if is_recovered else recovered_count <= 2


@pytest.mark.parametrize("unit", ["site", "block"])
@pytest.mark.parametrize("site_count", [0, 1, 40])
def test_every_released_value_has_the_full_noise_and_one_unit_moves_all_by_1(
    monkeypatch: pytest.MonkeyPatch, unit: str, site_count: int
) -> None:
    monkeypatch.setattr(gradient_module, "update_activity", lambda _previous, count: count)
    # The worst case: every unit's gradient has the clipping norm and the same direction.
    direction = np.full(LAYOUT.parameter_count, LAYOUT.parameter_count**-0.5, np.float32)
    monkeypatch.setattr(
        gradient_module,
        "compute_gradient",
        lambda _layout, _parameters, units, _count, norm, *_: len(units) * norm * direction,
    )

    def release_values(count: int) -> np.ndarray:
        mechanism, random = UpdateMechanism(PrivacySettings(unit=unit)), SecureRandom(KEY)
        updates = [mechanism.compute_update(STATE, SITES[:1] * count, random) for _ in range(300)]
        assert max(np.linalg.norm(update.values) for update in updates) < bounds.UPDATE_NORM_BOUND
        scale = bounds.get_noise_scale(LAYOUT)
        return 2 * np.array([np.append(each.values / scale, each.activity) for each in updates])

    values, neighbours = release_values(site_count), release_values(site_count + 1)

    np.testing.assert_allclose(values.std(axis=0), 2, rtol=0.2)
    assert values.std(axis=0).mean() == pytest.approx(2, rel=0.01)
    np.testing.assert_allclose(np.linalg.norm(values - neighbours, axis=1), 1, rtol=1e-3)


def test_without_noise_an_operator_with_no_example_abstains() -> None:
    mechanism, random = UpdateMechanism(PrivacySettings(unit="none")), SecureRandom()
    (empty_site,) = create_history(1)
    empty_site.values[:] = np.nan

    assert mechanism.compute_update(STATE, [], random) is None
    assert mechanism.compute_update(STATE, [empty_site], random) is None
    assert 0.5 < np.linalg.norm(mechanism.compute_update(STATE, SITES, random).values) < 1


def test_site_without_readings_is_not_counted() -> None:
    sites = create_history(3)
    sites[0].values[:] = np.nan

    first, second = (
        UpdateMechanism(PrivacySettings()).compute_update(STATE, units, SecureRandom(KEY), 0, False)
        for units in (sites, sites[1:])
    )

    assert first.sample_count == second.sample_count


@pytest.mark.parametrize("seed", range(3))
def test_site_is_counted_exactly_if_it_has_a_gradient(monkeypatch, seed: int) -> None:
    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)
    generator, hours, counts = np.random.default_rng(seed), np.arange(40 * 24), []
    masks = [hours % 24 >= count for count in (11, 12, 13, 24)]
    masks += [hours >= count for count in (1, 83, 168, 169, 200)]
    masks += [generator.random(len(hours)) < share for share in (0.4, 0.5, 0.55, 0.6, 0.7)]
    for site, is_missing in zip(create_history(len(masks)), masks, strict=True):
        site.values[is_missing] = np.nan
        random = SecureRandom(bytes([seed]) * 32)
        update = UpdateMechanism(PrivacySettings()).compute_update(STATE, [site], random)
        counts.append(update.sample_count.observed)

        assert (update.sample_count.observed > 0) == update.values.any()
    assert 0 < np.count_nonzero(counts) < len(counts)


@pytest.mark.parametrize("reading", [0.0, 7.5])
def test_constant_meter_is_not_counted(monkeypatch, reading: float) -> None:
    monkeypatch.setattr(SecureRandom, "add_gaussian_noise", lambda *_: None)
    (site,) = create_history(1)
    site.values[:] = reading

    update = UpdateMechanism(PrivacySettings()).compute_update(STATE, [site], SecureRandom())

    assert update.sample_count.observed == 0


def test_month_of_noise_after_training_takes_almost_no_step() -> None:
    generator, activities, fractions = np.random.default_rng(0), [0.0] * 14, []
    allowance = step_size.INITIAL_SOLO_ALLOWANCE
    for round_number in range(30 * 288):
        counts = generator.binomial(643 * (round_number < 288), 0.061, 14)
        noised_counts = generator.normal(gradient_module.COUNT_WEIGHT * counts / 2).tolist()
        activities = list(map(step_size.update_activity, activities, noised_counts))
        fraction, allowance = compute_step_size(activities, allowance)
        fractions.append(fraction)

    assert sum(fractions[:288]) > 275
    assert sum(fractions[288:]) < 5
    assert sum(fractions[350:]) < 0.2


@pytest.mark.parametrize("activity", [MIN_ACTIVITY, MAX_ACTIVITY])
def test_one_operator_changes_the_step_by_at_most_its_share(activity: float) -> None:
    assert compute_step_size([0.5] * 13 + [activity], 0.5).fraction == pytest.approx(
        0.5, abs=1 / 14
    )


def test_one_active_operator_trains_a_new_model_but_barely_moves_a_trained_one() -> None:
    def run_rounds(activities: list[float], count: int, allowance: float) -> tuple[float, float]:
        total = 0.0
        for _ in range(count):
            fraction, allowance = compute_step_size(activities, allowance)
            total += fraction
        return total, allowance

    solo_activities, initial = [0.0] * 13 + [MAX_ACTIVITY], step_size.INITIAL_SOLO_ALLOWANCE
    _, trained = run_rounds([1.0] * 14, 288, initial)

    assert run_rounds(solo_activities, 288, initial)[0] == pytest.approx(288 / 14)
    assert 0 < run_rounds(solo_activities, 30 * 288, trained)[0] < 0.6


def test_norm_check_passes_aligned_honest_updates_and_refuses_an_oversized_one() -> None:
    layout = ModelLayout()
    scale, head = bounds.get_noise_scale(layout), layout.get_network_slice(Network.HEAD)
    noise = np.random.default_rng(0).standard_normal(layout.parameter_count, np.float32)

    def check_sum(span: slice, norm: float) -> Network | None:
        update_sum = noise * np.float32(scale * np.sqrt(14))
        update_sum[span] += norm / np.sqrt(len(noise[span]))
        return bounds.find_oversized_network(update_sum, layout, 14)

    assert check_sum(head, 14 * bounds.MAX_SIGNAL_NORM * scale) is None
    assert check_sum(head, 0.25 * bounds.UPDATE_NORM_BOUND) is Network.HEAD
    assert check_sum(slice(None), 0.5 * bounds.UPDATE_NORM_BOUND) is Network.TRUNK
