"""Compares leases from two and from three of three regions, in the region-loss simulator.

See journal/bugs/recovery/replaced-groups-grant-each-other-leases.md. It runs on the commit that
added it, with `python -m experiments.lease_quorums`.
"""

import logging
from collections import Counter

import pytest
import structlog

from cerise.protocol.codes import Status
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.state import state_machine
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.region_loss import test_replaced_groups as scenario
from tests.reservations.support import CENTRAL, NORTH, SOUTH, disable_apply_stage

SEED_COUNT = 5


def require_quorum(monkeypatch: pytest.MonkeyPatch, quorum_size: int) -> None:
    """A region that reaches fewer than `quorum_size` regions, itself included, decides nothing."""
    set_peers = state_machine.set_peers

    def set_peers_with_quorum(state, unreachable_mask, responsive_peers):
        if 3 - (unreachable_mask & 0b111).bit_count() < quorum_size:
            unreachable_mask |= NO_LEASE_BIT | 0b111
        set_peers(state, unreachable_mask, responsive_peers)

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(state_machine, "set_peers", set_peers_with_quorum)


def count_acceptances_beside_outage(seed: int) -> int:
    grid = SimulatedGrid(seed)
    for region in NORTH, CENTRAL:
        grid.simulation.network.partition(
            grid.groups[region].node_names, grid.groups[SOUTH].node_names
        )
    grid.simulation.run_for(1)
    shifts = [grid.request_shift(NORTH, CENTRAL, 1) for _ in range(20)]
    grid.simulation.run_for(0.2)
    return sum(shift.last_status == Status.ACCEPTED for shift in shifts)


def main() -> None:
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.CRITICAL))
    for quorum_size in 2, 3:
        counts: Counter[str] = Counter()
        with pytest.MonkeyPatch.context() as monkeypatch:
            require_quorum(monkeypatch, quorum_size)
            for seed in range(SEED_COUNT):
                run = scenario._replace_two_groups("declaration", seed)
                statuses = scenario._fill_line_twice(*run)
                counts["overloads"] += statuses == (Status.ACCEPTED,) * 2
                counts["acceptances_of_100"] += count_acceptances_beside_outage(seed)
        print(f"quorum_size={quorum_size}: {dict(counts)}")


if __name__ == "__main__":
    main()
