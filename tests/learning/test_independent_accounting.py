"""Recomputes the documented epsilons without `dp-accounting` or the schedule's own counts."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import norm

from cerise.learning.privacy.accounting import calibrate_sampling_rate
from tests.learning.builders import create_schedule

YEAR_ROUND_COUNT = 365 * 288
LOSS_STEP, LOSS_COUNT = 1e-4, 1 << 19


def compute_loss_spectrum(rate: float, deviation: float, is_removal: bool) -> np.ndarray:
    """Return the Fourier transform of one round's privacy loss distribution."""
    outputs = np.linspace(-10 * deviation, 10 * deviation + 1, 200_001)
    absent = norm.pdf(outputs, 0, deviation)
    present = (1 - rate) * absent + rate * norm.pdf(outputs, 1, deviation)
    density, other = (present, absent) if is_removal else (absent, present)
    # Linear interpolation between grid points keeps the mean loss.
    indexes, fractions = np.divmod(np.log(density / other) / LOSS_STEP, 1)
    masses = sum(
        np.bincount((indexes.astype(int) + offset) % LOSS_COUNT, density * weights, LOSS_COUNT)
        for offset, weights in enumerate((1 - fractions, fractions))
    )
    return np.fft.rfft(masses / masses.sum())


def compute_epsilon(count_by_rate: dict[float, int], deviation: float, delta: float) -> float:
    losses, epsilons = LOSS_STEP * np.arange(LOSS_COUNT // 2), []
    for is_removal in (True, False):
        spectrum = 1
        for rate, count in count_by_rate.items():
            spectrum = spectrum * compute_loss_spectrum(rate, deviation, is_removal) ** count
        masses = np.fft.irfft(spectrum)[: len(losses)]
        tail, other_tail = (
            np.cumsum(each[::-1])[::-1] for each in (masses, masses / np.exp(losses))
        )
        epsilons.append(losses[np.argmax(tail - np.exp(losses) * other_tail <= delta)])
    return max(epsilons)


def test_accountant_matches_the_closed_form_of_the_gaussian_mechanism() -> None:
    # 4 rounds of deviation 2 are one of deviation 1.
    delta = norm.cdf(0.5 - 3) - np.exp(3) * norm.cdf(-0.5 - 3)

    assert compute_epsilon({1.0: 4}, 2, delta) == pytest.approx(3, abs=1e-3)


@pytest.mark.parametrize(
    ("budget_period", "opt_in_round", "expected_epsilons"),
    [
        ("first-year", None, [2.99, 3.41, 4.48, 5.93]),
        ("lifetime", None, [2.98] * 4),
        ("lifetime", 0, [4.02, 4.36, 5.27, 6.58]),
    ],
)
def test_documented_epsilons(budget_period, opt_in_round, expected_epsilons) -> None:
    schedule = create_schedule(budget_period=budget_period)
    schedule = replace(schedule, opt_in_round=opt_in_round, confirmed_round=0)
    count_by_rate, epsilons = {}, []
    for number in range(1, 10 * YEAR_ROUND_COUNT + 1):
        # test_site_rounds.py visits every round. After 100 days this visits each 36th.
        if number < 28_800 or number % 36 == 0:
            if count := schedule.find_calibration_count(1, number):
                rate = calibrate_sampling_rate(schedule.settings, count)
                count_by_rate[rate] = count_by_rate.get(rate, 0) + 1
            if number / YEAR_ROUND_COUNT in (1, 2, 5, 10):
                epsilons.append(compute_epsilon(count_by_rate, deviation=2, delta=1e-7))

    assert epsilons == pytest.approx(expected_epsilons, abs=0.01)
