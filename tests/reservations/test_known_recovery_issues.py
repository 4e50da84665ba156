"""Open bugs: what a forced recovery cannot tell from the other regions' records."""

from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import SetLimit
from tests.reservations.recovery import force_recovery, recover_without_loss, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import create_change
from tests.reservations.test_known_line_issues import mark_known_issue


@mark_known_issue("only the lost log has the higher limit")
def test_shift_under_a_lost_increase_stays_accepted():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=500_000)])
    request = grid.book_shift(central, south, 500_000)
    force_recovery(central, snapshot)
    resend_records(grid)
    central.run_bulk_work()
    assert central.get_status(request) == Status.ACCEPTED


@mark_known_issue("the lost log may have revoked the shift")
def test_acknowledgement_after_a_recovery_revokes_no_accepted_shift():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    recover_without_loss(grid, north)
    assert north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)["status"] == Status.ACCEPTED
