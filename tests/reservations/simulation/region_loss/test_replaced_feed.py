"""A reader tails the event feed of a group that is cut off, and may have been replaced."""

import numpy as np
import pytest

from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import ReadEvents, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.region_loss.deployment import DiskCopy
from tests.reservations.simulation.region_loss.test_replaced_groups import _send_request
from tests.reservations.simulation.region_loss.test_slower_clocks import send_request, start_run
from tests.reservations.simulation.region_loss.workload import SPARE_INTERVAL
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, SOUTH
from tests.support.known_bugs import KnownBugError, check_required_behavior


def list_statuses(page):
    return np.frombuffer(page.rows, SHIFT_DTYPE)["status"].tolist()


@pytest.mark.parametrize("cursor", [0, None])
def test_cursor_from_a_replaced_group_skips_no_event_of_the_new_one(cursor):
    """Case `replaced_group_cursor_skips_events`."""
    run = start_run(0, 0)
    deployment, pages = run.deployment, []
    old_group = deployment.groups[NORTH]
    deployment.lose_group(old_group, keeps_running=True)
    for group in deployment.groups[NORTH + 1 :]:
        run.simulation.network.partition(old_group.node_names, group.node_names)
    run.simulation.run_for(1)
    deployment.recover_region(NORTH, DiskCopy(), unreachable_groups=[old_group])
    run.simulation.network.partition(old_group.node_names, deployment.groups[NORTH].node_names)
    for gateway in deployment.gateways[NORTH]:
        gateway.follow_group(deployment.groups[NORTH])
    run.wait_until_serving()
    assert send_request(run, 1, 0)[1] == Status.ACCEPTED
    run.simulation.run_for(1)

    node = old_group.get_leader()
    node.call_later(0, handle_call, node.application, ReadEvents(cursor=cursor), pages.append)
    run.simulation.run_until(lambda: pages)

    page = call_leader(deployment, ReadEvents(cursor=pages[0].next_cursor), region=NORTH)
    assert list_statuses(page) == [Status.ACCEPTED]


def test_isolated_region_serves_earlier_events_until_its_leader_changes():
    grid = SimulatedGrid(0)
    grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(1)
    isolate_region(grid, NORTH)
    grid.simulation.run_for(2)
    assert list_statuses(call_leader(grid, ReadEvents(cursor=0), region=NORTH)) == [Status.ACCEPTED]

    grid.groups[NORTH].get_leader().restart()
    grid.simulation.run_for(3)
    assert isinstance(call_leader(grid, ReadEvents(), region=NORTH), UnavailableError)

    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    assert list_statuses(call_leader(grid, ReadEvents(cursor=0), region=NORTH)) == [Status.ACCEPTED]


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a cursor has no epoch")
def test_cursor_from_a_replaced_group_with_one_peer_skips_no_restored_event():
    """Case `leased_old_group_skips_events`. South gives central's old group its lease."""
    run = start_run(0, 0)
    deployment, network, pages = run.deployment, run.simulation.network, []
    north, old_group, south = deployment.groups
    shift = run.sites.create_shift(NORTH, SOUTH, 1, SPARE_INTERVAL + 3)
    assert _send_request(run, deployment.gateways[NORTH][0], shift) == Status.ACCEPTED
    run.simulation.run_for(1)
    deployment.lose_group(old_group, keeps_running=True)
    network.partition(old_group.node_names + south.node_names, north.node_names)
    deployment.gateways[NORTH][0].submit(shift, Kind.CANCEL, lambda _: None)
    run.simulation.run_for(1)
    deployment.recover_region(CENTRAL, DiskCopy(), unreachable_groups=[old_group, south])
    new_group = deployment.groups[CENTRAL]
    network.partition(old_group.node_names + south.node_names, new_group.node_names)
    run.simulation.run_for(5)

    def read_events(cursor):
        return ReadEvents(cursor=cursor, filter=ShiftFilter(direction=CENTRAL_TO_SOUTH))

    node = old_group.get_leader()
    node.call_later(0, handle_call, node.application, read_events(0), pages.append)
    run.simulation.run_until(lambda: pages)
    assert list_statuses(pages[0]) == [Status.ACCEPTED]
    network.heal()
    for node in south.nodes:
        deployment._install_manifest(node, deployment.manifest)
    run.wait_until_serving()
    run.simulation.run_for(3)

    complete, tail = (
        list_statuses(call_leader(deployment, read_events(cursor), region=CENTRAL))
        for cursor in (0, pages[0].next_cursor)
    )
    assert complete[-1] == Status.CANCELLED
    with check_required_behavior():
        assert Status.CANCELLED in tail
