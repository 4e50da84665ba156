"""A reader tails the event feed of a group that is cut off, and may have been replaced."""

import numpy as np
import pytest

from cerise.errors import UnavailableError
from cerise.protocol.codes import Status
from cerise.protocol.control import ReadEvents
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.node.control_service import handle_call
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.region_loss.deployment import DiskCopy
from tests.reservations.simulation.region_loss.test_slower_clocks import send_request, start_run
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_simulation import isolate_region
from tests.reservations.support import NORTH, SOUTH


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
