"""Emulates two logs in each of the two busiest regions, as two further regions with the same lines.

Use it with `--topology experiments/latency/split_logs.toml`.
"""

import numpy as np

from cerise.bench.shifts import workload
from cerise.config.topology_file import load_topology

# For each region of split_logs.toml, the region of the default topology that it is a log of.
_ORIGINAL_INDEXES = np.array([0, 1, 2, 3, 4, 5, 1, 2])


def split_pair_shares() -> None:
    """Divide the default workload's traffic equally between the logs of a region."""
    pair_shares, direction_shares = workload.compute_pair_shares(load_topology(None))
    weights = 1 / np.bincount(_ORIGINAL_INDEXES)[_ORIGINAL_INDEXES]
    shares = pair_shares[np.ix_(_ORIGINAL_INDEXES, _ORIGINAL_INDEXES)] * np.outer(weights, weights)
    workload.compute_pair_shares = lambda topology: (
        shares,
        np.full(topology.direction_count, direction_shares.max()),
    )
