"""A region is recovered on machines whose clocks are behind those of its old ones."""

import numpy as np
import pytest

from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import ReadEvents
from cerise.protocol.records import SHIFT_DTYPE
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.region_loss.deployment import DiskCopy
from tests.reservations.simulation.region_loss.scenario import RegionLossScenario
from tests.reservations.simulation.region_loss.test_replaced_groups import _send_request
from tests.reservations.simulation.region_loss.workload import LIMIT_KW, SPARE_INTERVAL
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import CENTRAL, CHAIN, NORTH, change_fields
from tests.support.known_bugs import KnownBugError, check_required_behavior

# In ms: the offsets of north's old machines, of its new ones, and of the other regions'.
OFFSETS = [(9000, -9000, 0), (0, -9000, 0), (9000, 0, -9000), (0, 0, 9000), (0, 0, 0)]


def set_clocks(group, offset_ms):
    group.checker.max_time_error_ms = 10_000
    for node in group.nodes:
        node.clock_offset_ms = offset_ms


def start_run(old_offset_ms, peer_offset_ms):
    run = RegionLossScenario(0, CHAIN)
    for region, group in enumerate(run.deployment.groups):
        set_clocks(group, old_offset_ms if region == NORTH else peer_offset_ms)
    run.wait_until_serving()
    run.simulation.run_for(1.2)
    return run


def send_request(run, power_kw, offset_ms):
    shift = run.sites.create_shift(NORTH, CENTRAL, power_kw, SPARE_INTERVAL + 3)
    shift.request["id_high"] = shift.request["id_high"].item() + (offset_ms << 16)
    return shift, _send_request(run, run.deployment.gateways[NORTH][0], shift)


def replace_north(run, offset_ms):
    deployment = run.deployment
    deployment.lose_group(deployment.groups[NORTH])
    # Only the other regions' logs then have north's time.
    for group in deployment.groups[CENTRAL:]:
        group.get_leader().restart()
    deployment.recover_region(NORTH, DiskCopy())
    set_clocks(deployment.groups[NORTH], offset_ms)
    for gateway in deployment.gateways[NORTH]:
        gateway.follow_group(deployment.groups[NORTH])


def wait_until_rebuilt(run):
    def is_rebuilt():
        leader = run.deployment.groups[NORTH].get_leader()
        machine = leader and leader.application.machine
        return machine and machine.streams.epochs[:1] > [0] and not machine.recovery.restoring_mask

    run.simulation.run_until(is_rebuilt)


@pytest.mark.parametrize("recovery_count", [1, 2])
@pytest.mark.parametrize(("old_offset_ms", "new_offset_ms", "peer_offset_ms"), OFFSETS)
def test_recovery_continues_after_the_time_of_the_old_group(
    old_offset_ms, new_offset_ms, peer_offset_ms, recovery_count
):
    """Cases `slower_clock_accepts_refused_id` and `recovered_feed_skips_events`."""
    run = start_run(old_offset_ms, peer_offset_ms)
    cursor = call_leader(run.deployment, ReadEvents(), region=NORTH).next_cursor
    blocker, status = send_request(run, LIMIT_KW, old_offset_ms)
    assert status == Status.ACCEPTED
    refused, status = send_request(run, 1, old_offset_ms)
    assert status == Status.REFUSED
    blocker.request = change_fields(blocker.request, kind=Kind.CANCEL)
    assert _send_request(run, run.deployment.gateways[NORTH][0], blocker) == Status.CANCELLING

    for _ in range(recovery_count):
        replace_north(run, new_offset_ms)
        wait_until_rebuilt(run)
        run.simulation.run_for(0.7)
    rebuilt_seconds = run.simulation.now
    run.wait_until_serving()

    assert _send_request(run, run.deployment.gateways[NORTH][0], refused) == Status.REFUSED
    page = call_leader(run.deployment, ReadEvents(cursor=cursor), region=NORTH)
    statuses = np.frombuffer(page.rows, SHIFT_DTYPE)["status"].tolist()
    assert statuses == [Status.ACCEPTED, Status.CANCELLED]
    # The peers' clocks delay nothing.
    assert run.simulation.now - rebuilt_seconds < (old_offset_ms - new_offset_ms) / 1000 + 1
    assert send_request(run, 1, new_offset_ms)[1] == Status.ACCEPTED


@pytest.mark.parametrize("start", ["first_start", "restart", "recovery"])
def test_cursor_from_a_region_whose_time_was_just_set_skips_no_event(start):
    run = RegionLossScenario(0, CHAIN)
    group = run.deployment.groups[NORTH]
    if start != "first_start":
        run.wait_until_serving()
        run.simulation.run_for(1.2)
    if start == "recovery":
        replace_north(run, 9000)
        wait_until_rebuilt(run)
    else:
        set_clocks(group, 9000)
        for node in group.nodes if start == "restart" else ():
            node.restart()
        run.wait_until_serving()
    cursor = call_leader(run.deployment, ReadEvents(), region=NORTH).next_cursor

    replace_north(run, -9000)
    wait_until_rebuilt(run)
    run.wait_until_serving()

    assert send_request(run, 1, -9000)[1] == Status.ACCEPTED
    page = call_leader(run.deployment, ReadEvents(cursor=cursor), region=NORTH)
    assert np.frombuffer(page.rows, SHIFT_DTYPE)["status"].tolist() == [Status.ACCEPTED]


def test_new_leader_of_an_isolated_region_serves_events_after_a_second():
    grid = SimulatedGrid(0)
    isolate_region(grid, NORTH)
    grid.groups[NORTH].get_leader().crash()
    grid.simulation.run_until(grid.groups[NORTH].get_leader)

    assert isinstance(call_leader(grid, ReadEvents(), region=NORTH), UnavailableError)
    assert call_leader(grid, ReadEvents(), region=NORTH).next_cursor > 0


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="a lease does not await the first lead's receipt"
)
def test_refusal_by_a_region_whose_time_was_just_set_stays_final():
    run = start_run(0, 0)
    blocker, status = send_request(run, LIMIT_KW, 0)
    assert status == Status.ACCEPTED
    set_clocks(run.deployment.groups[NORTH], 9000)
    for node in run.deployment.groups[NORTH].nodes:
        node.restart()
    run.wait_until_serving()
    refused, status = send_request(run, 1, 9000)
    assert status == Status.REFUSED

    replace_north(run, -9000)
    wait_until_rebuilt(run)
    run.wait_until_serving()
    gateway = run.deployment.gateways[NORTH][0]
    blocker.request = change_fields(blocker.request, kind=Kind.CANCEL)
    assert _send_request(run, gateway, blocker) == Status.CANCELLING

    with check_required_behavior():
        assert _send_request(run, gateway, refused) != Status.ACCEPTED
