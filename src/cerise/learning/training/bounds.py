"""Public bounds on one update and on a sum of noised updates.

Norms of signal and noise are in standard deviations of one operator's noise.
"""

import math

from cerise.learning.model.layout import FloatArray, ModelLayout, Network

# The L2 norm of one operator's update, before quantization.
UPDATE_NORM_BOUND = 1.0
# An operator's gradient is scaled down to this L2 norm before the noise is added.
MAX_SIGNAL_NORM = 20.0
_COORDINATE_BOUND_OVER_RMS = 16.0
# The norm of a standard Gaussian vector exceeds its mean by this with probability below exp(-32).
_TAIL = 8.0


def get_coordinate_bound(layout: ModelLayout) -> float:
    """Return the largest magnitude of one coordinate of one update."""
    return _COORDINATE_BOUND_OVER_RMS * UPDATE_NORM_BOUND / math.sqrt(layout.parameter_count)


def get_noise_scale(layout: ModelLayout) -> float:
    """Return the standard deviation of the noise in each coordinate of one update."""
    return UPDATE_NORM_BOUND / _compute_norm_limit(layout.parameter_count, 1)


def find_oversized_network(
    update_sum: FloatArray, layout: ModelLayout, contributor_count: int
) -> Network | None:
    """Return a network whose part of `update_sum` is longer than honest updates can make it."""
    for network in Network:
        part = update_sum[layout.get_network_slice(network)]
        limit = get_noise_scale(layout) * _compute_norm_limit(len(part), contributor_count)
        if math.sqrt(part @ part) > limit:
            return network
    return None


def _compute_norm_limit(coordinate_count: int, contributor_count: int) -> float:
    # Gradients can add linearly. Independent noise adds in quadrature.
    noise_norm = math.sqrt(contributor_count * coordinate_count)
    mean_norm = math.hypot(noise_norm, contributor_count * MAX_SIGNAL_NORM)
    return mean_norm + _TAIL * math.sqrt(contributor_count)
