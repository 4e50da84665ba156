"""Open bugs: what a forced recovery cannot tell from the other regions' records."""

from cerise.protocol.codes import Kind, Status
from tests.reservations.recovery import recover_without_loss
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.test_known_line_issues import mark_known_issue


@mark_known_issue("the lost log may have revoked the shift")
def test_acknowledgement_after_a_recovery_revokes_no_accepted_shift():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    recover_without_loss(grid, north)
    assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED
