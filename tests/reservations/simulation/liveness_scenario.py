"""One seeded run in which a minority of every region stays faulty, and shifts must be accepted."""

import itertools
from collections import Counter

from cerise.protocol.codes import Status
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CHAIN, TRIANGLE
from tests.simulation.events import InvariantError
from tests.simulation.liveness import MinorityFaults

_LOAD_SECONDS = 1.5
_ATTEMPT_COUNT = 20
_ATTEMPT_SECONDS = 0.25


def _generate_requests(grid, end_seconds):
    if grid.simulation.now < end_seconds:
        grid.request_shift(*grid.generator.sample(range(len(grid.groups)), 2), 1)
        delay_seconds = grid.generator.expovariate(50)
        grid.simulation.call_later(delay_seconds, _generate_requests, grid, end_seconds)


def _require_acceptances(grid):
    """Require that a new shift, which fits, is accepted between every two regions."""
    pairs = list(itertools.permutations(range(len(grid.groups)), 2))
    for _ in range(_ATTEMPT_COUNT):
        # A real gateway reconnects by itself to a replica that has restarted.
        for gateway in itertools.chain(*grid.gateways):
            gateway.reconnect()
        shift_by_pair = {pair: grid.request_shift(*pair, 1) for pair in pairs}
        grid.simulation.run_for(_ATTEMPT_SECONDS)
        pairs = [pair for pair in pairs if shift_by_pair[pair].last_status != Status.ACCEPTED]
        if not pairs:
            return
    raise InvariantError(f"seed={grid.simulation.seed}: no progress between regions {pairs}")


def run_random_scenario(seed, **options) -> Counter[str]:
    grid = SimulatedGrid(
        seed,
        lines=TRIANGLE if seed % 3 else CHAIN,
        replica_count=5 if seed % 7 == 6 else 3,
        snapshot_interval_seconds=0.4,
        **options,
    )
    _generate_requests(grid, grid.simulation.now + _LOAD_SECONDS)
    faults = MinorityFaults(grid.simulation, mean_gap_seconds=(0.02, 0.06)[seed % 2])
    counts = faults.check_liveness(lambda: _require_acceptances(grid))
    grid.check_final_state()
    return counts
