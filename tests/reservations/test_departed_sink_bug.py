"""Open bug `departed_owner_sink_stays_bookable`."""

import pytest
from msgspec.structs import replace

from cerise.config.topology import Operator
from cerise.protocol.codes import Status
from cerise.reservations.state.batch import create_configuration
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.test_sinks import OWNER, book_sink, request_sink, send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior


def set_operators(grid, is_owner_active):
    operators = [Operator(f"operator{index}") for index in range(OWNER)]
    operators.append(Operator("owner", active=is_owner_active))
    topology = replace(grid.alliance.topology, operators=tuple(operators))
    grid.alliance = replace(grid.alliance, revision=grid.alliance.revision + 1, topology=topology)
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a sink outlasts its owner")
def test_sink_of_an_inactive_operator_takes_no_shift():
    grid = ScriptedGrid()
    set_operators(grid, is_owner_active=True)
    send_offer(grid, 1000, price=50_000)
    book_sink(grid, 1)

    set_operators(grid, is_owner_active=False)

    response = request_sink(grid, 1)
    with check_required_behavior():
        assert Status(response["status"]) == Status.REFUSED
