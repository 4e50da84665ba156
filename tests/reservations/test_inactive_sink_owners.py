"""The offers of a sink end while its owner is inactive."""

import pytest
from msgspec.structs import replace

from cerise.config.topology import Operator
from cerise.protocol.codes import Status
from cerise.protocol.control import ListSinks
from cerise.reservations.node.sink_service import report_sinks
from cerise.reservations.state.batch import create_configuration
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import SOUTH
from tests.reservations.test_sinks import OWNER, book_sink, request_sink, send_offer


def set_operators(grid, is_owner_active):
    operators = [Operator(f"operator{index}") for index in range(OWNER)]
    operators.append(Operator("owner", active=is_owner_active))
    topology = replace(grid.alliance.topology, operators=tuple(operators))
    grid.alliance = replace(grid.alliance, revision=grid.alliance.revision + 1, topology=topology)
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))


def list_sinks(grid):
    call = ListSinks(caller_index=0)
    return [each.name for each in report_sinks(grid.regions[SOUTH].machine, None, call).sinks]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_sink_of_an_inactive_operator_takes_no_shift(is_restarted):
    grid = ScriptedGrid()
    north, _, south = grid.regions
    set_operators(grid, is_owner_active=True)
    send_offer(grid, 1000, price=50_000)
    earlier = book_sink(grid, 1)
    names = list_sinks(grid)

    set_operators(grid, is_owner_active=False)
    if is_restarted:
        south.restore_snapshot(south.take_snapshot())

    assert Status(request_sink(grid, 1)["status"]) == Status.REFUSED
    assert names and not list_sinks(grid)
    assert north.get_status(earlier) == Status.ACCEPTED
    set_operators(grid, is_owner_active=True)
    book_sink(grid, 1)
