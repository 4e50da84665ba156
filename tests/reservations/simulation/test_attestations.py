"""Owners attest for sites that acknowledge late, under random faults and forced recoveries."""

import pytest

from cerise.protocol.codes import Kind
from cerise.reservations.node import stopped_loads
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import CENTRAL_TO_SOUTH, NORTH, SOUTH


def count_attestations(seeds):
    runs = (run_random_scenario(seed, is_flexible=True, has_attestations=True) for seed in seeds)
    return sum(counts["attestations"] for counts in runs)


@pytest.mark.parametrize("seeds", [range(4), (9, 19)], ids=["faults", "forced-recovery"])
def test_promises_hold_with_attestations(seeds):
    assert count_attestations(seeds) > 0


def test_attestation_that_frees_every_line_is_caught(monkeypatch):
    create_directives = stopped_loads.create_directives
    monkeypatch.setattr(
        stopped_loads,
        "create_directives",
        lambda _kind, *arguments: create_directives(Kind.ACKNOWLEDGE_REVOCATION, *arguments),
    )

    with pytest.raises(AssertionError, match=r"overloaded|released while its site runs it"):
        count_attestations(range(10))


def test_attestation_is_pending_while_the_source_is_cut_off():
    grid = SimulatedGrid(0, has_attestations=True)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(0.2)
    grid.history.disconnect_site(shift.site_key, shift.route[0])
    grid.control_room.set_limit(CENTRAL_TO_SOUTH, 100_000)
    grid.simulation.run_until(lambda: grid.attesting_room.calls)
    grid.simulation.run_for(0.02)
    isolate_region(grid, NORTH)

    grid.simulation.run_for(2)
    assert (len(grid.attesting_room.calls), grid.control_room.applied_count) == (1, 0)
    grid.simulation.network.heal()
    grid.check_final_state()

    assert grid.control_room.applied_count == 1
