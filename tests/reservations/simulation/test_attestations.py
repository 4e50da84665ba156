"""Owners attest for sites that acknowledge late, under random faults and forced recoveries."""

import pytest

from cerise.errors import UnavailableError
from cerise.gateway.replicas import CALL_TIMEOUT_SECONDS
from cerise.protocol.codes import Kind
from cerise.protocol.control import AttestStopped
from cerise.reservations.node import stopped_loads
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import run_random_scenario
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import (
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)


def count_attestations(seeds):
    runs = (run_random_scenario(seed, is_flexible=True, has_attestations=True) for seed in seeds)
    return sum(counts["attestations"] for counts in runs)


@pytest.mark.parametrize("seeds", [range(4), (9, 19)], ids=["faults", "forced-recovery"])
def test_promises_hold_with_attestations(seeds):
    assert count_attestations(seeds) > 0


def test_attestation_that_frees_every_line_is_caught(monkeypatch):
    create_commands = stopped_loads.create_commands
    monkeypatch.setattr(
        stopped_loads,
        "create_commands",
        lambda _kind, *arguments: create_commands(Kind.ACKNOWLEDGE_REVOCATION, *arguments),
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


def repeat_until_applied(grid, region, change, applied_ids):
    """Call like a gateway, which repeats a refusal and ignores a result after its timeout."""
    deadline_seconds = grid.simulation.now + CALL_TIMEOUT_SECONDS
    has_result = False

    def send_call():
        node = grid.groups[region].get_leader()
        node.call_later(0, handle_call, node.application, change, handle_result)

    def handle_result(result):
        nonlocal has_result
        if grid.simulation.now >= deadline_seconds:
            return
        if isinstance(result, UnavailableError):
            send_call()
        elif result.status == "applied":
            has_result = True
            applied_ids.add(change.change_id)

    send_call()
    grid.simulation.call_later(
        CALL_TIMEOUT_SECONDS,
        lambda: has_result or repeat_until_applied(grid, region, change, applied_ids),
    )


@pytest.mark.parametrize("search_seconds", [0.4, 1.5])
def test_concurrent_attestations_finish_although_each_search_is_slow(search_seconds, monkeypatch):
    grid = SimulatedGrid(0, lines=CHAIN[:1])
    host = grid.groups[NORTH].get_leader().application.host
    run_job = host.run_job
    monkeypatch.setattr(
        host,
        "run_job",
        lambda queue, *functions: (
            grid.groups[NORTH]
            .get_leader()
            .call_later(search_seconds * (queue == "queries"), run_job, queue, *functions)
        ),
    )
    applied_ids = set()

    for index in range(14):
        change = create_change(AttestStopped, NORTH_TO_CENTRAL, operator_index=0, site_index=index)
        repeat_until_applied(grid, NORTH, change, applied_ids)

    grid.simulation.run_until(lambda: len(applied_ids) == 14, 14 * 3 * search_seconds)
