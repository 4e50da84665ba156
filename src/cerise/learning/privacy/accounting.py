"""Privacy accounting for the Poisson-sampled Gaussian mechanism, by `dp-accounting`."""

import functools
import math

from cerise.config.privacy import PrivacySettings

# The accountant rounds pessimistically, so a coarser grid can only overstate epsilon.
_LOSS_GRID_STEP = 1e-3
_SMALLEST_RATE = 1e-7
_RATE_TOLERANCE = 1.01
# The part of delta that each eligible round spends on a sample that overflows its slots.
_OVERFLOW_DELTA_FRACTION = 1e-9


def compute_epsilon(settings: PrivacySettings, sampling_rate: float, round_count: int) -> float:
    """Return the epsilon, at `settings.delta`, of a unit eligible in `round_count` rounds."""
    return compose_epsilon(settings, (sampling_rate, round_count))


@functools.lru_cache(maxsize=4096)
def compose_epsilon(settings: PrivacySettings, *phases: tuple[float, int]) -> float:
    """Return the epsilon of one unit over `phases`, each a sampling rate and a round count."""
    if not any(map(all, phases)):
        return 0.0
    # The import takes about a second, and most commands never need it.
    from dp_accounting import GaussianDpEvent, PoissonSampledDpEvent, pld

    accountant = pld.PLDAccountant(value_discretization_interval=_LOSS_GRID_STEP)
    for sampling_rate, round_count in filter(all, phases):
        event = PoissonSampledDpEvent(sampling_rate, GaussianDpEvent(settings.noise_multiplier))
        accountant.compose(event, round_count)
    overflow_fraction = _OVERFLOW_DELTA_FRACTION * sum(round_count for _, round_count in phases)
    return float(accountant.get_epsilon(settings.delta * (1 - overflow_fraction)))


@functools.cache
def compute_slot_count(settings: PrivacySettings, sampling_rate: float, site_capacity: int) -> int:
    """Return the fewest slots that the other sites fill only with the probability in delta."""
    from scipy.special import bdtrc

    max_probability = _OVERFLOW_DELTA_FRACTION * settings.delta
    # bdtrc(k, n, p) is the probability of more than k successes in n trials.
    return next(
        count
        for count in range(1, site_capacity + 1)
        if bdtrc(count - 1, site_capacity - 1, sampling_rate) <= max_probability
    )


@functools.cache
def calibrate_sampling_rate(settings: PrivacySettings, round_count: int) -> float:
    """Return, within 1%, the largest rate at which `round_count` rounds stay within the budget."""

    def is_within_budget(rate: float) -> bool:
        return compute_epsilon(settings, rate, round_count) <= settings.epsilon

    # The accountant's time grows with epsilon, so the search starts near the expected result.
    low = min(1.0, settings.epsilon * settings.noise_multiplier / (6 * math.sqrt(round_count)))
    while not is_within_budget(low):
        low /= 2
        if low < _SMALLEST_RATE:
            return 0.0
    while low < 1 and is_within_budget(min(1.0, 1.25 * low)):
        low = min(1.0, 1.25 * low)
    high = min(1.0, 1.25 * low)
    while high / low > _RATE_TOLERANCE:
        middle = math.sqrt(low * high)
        low, high = (middle, high) if is_within_budget(middle) else (low, middle)
    return low
