"""Wrong results that follow from what a region cannot distinguish."""

import pytest

from cerise.protocol.codes import Status
from cerise.protocol.control import SetLimit
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_vote_timeouts import stall_transit_region
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, SOUTH, create_change
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no other region stored the limit")
def test_recovery_does_not_reopen_a_line_above_its_pending_limit():
    """Case `recovery_drops_pending_limit`."""
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    # No message leaves central from here until its loss.
    central.commit(changes=[create_change(SetLimit, CENTRAL_TO_SOUTH, limit_kw=100_000)])
    assert central.submit(grid.create_request(SOUTH, 300_000))["status"] == Status.REFUSED

    force_recovery(central, None)
    resend_records(grid)

    grid.book_shift(*grid.regions[:2], 1)
    response = grid.decide(central, grid.create_request(SOUTH, 300_000))
    with check_required_behavior():
        assert Status(response["status"]) == Status.REFUSED


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a stall looks like a partition")
def test_stall_of_180_ms_in_a_transit_region_refuses_no_shift_that_fits():
    """Case `short_stall_refuses_fitting_shift`."""
    assert stall_transit_region(SimulatedGrid(0), 0.01).last_status == Status.ACCEPTED

    shift = stall_transit_region(SimulatedGrid(0), 0.18)

    with check_required_behavior():
        assert (shift.last_status, shift.last_reason.name) == (Status.ACCEPTED, "NONE")
