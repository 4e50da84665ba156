"""A response names no limit that was not the cause, also after its source's recovery."""

import pytest

from cerise.protocol import wire
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.protocol.shifts import ShiftCodec
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.support import CENTRAL, SOUTH, create_change
from tests.reservations.test_sinks import book_sink, send_offer
from tests.reservations.test_sinks import grid as grid


def get_shift(grid, request):
    response = grid.regions[0].submit(request, Kind.LOOKUP).tobytes()
    fields = wire.RESPONSE_RECORD.unpack(response)
    return ShiftCodec(grid.alliance.topology).decode_response(wire.ShiftResponse(*fields))


def look_up_across_recovery(grid, request):
    before = get_shift(grid, request)
    force_recovery(grid.regions[0], None)
    for _ in range(2):
        resend_records(grid)
    after = get_shift(grid, request)
    assert (after.status, after.reason) == (before.status, before.reason)
    return before, after


@pytest.mark.parametrize(
    ("status", "advice"), [(Status.REJECTED, "the same id"), (Status.REFUSED, "a new id")]
)
def test_only_a_refusal_by_an_unreachable_region_advises_a_new_id(grid, status, advice):
    response = grid.regions[0].submit(book_sink(grid, 700), Kind.LOOKUP).copy()
    response["status"], response["reason"] = status, Reason.REGION_UNREACHABLE

    (shift,) = ShiftCodec(grid.alliance.topology).decode_responses(response.tobytes())

    assert shift.detail.endswith(advice)


def withdraw_booked_sink(grid):
    request = book_sink(grid, 700)
    send_offer(grid, 0, curtail=True)
    resend_records(grid)
    return request


def test_restored_revocation_does_not_blame_a_line_for_a_sink(grid):
    before, after = look_up_across_recovery(grid, withdraw_booked_sink(grid))

    assert "owner of the sink" in before.detail
    assert "or the sink's offer" in after.detail


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the source stores a revocation's limit"
)
def test_restored_revocation_keeps_its_line_and_interval(grid):
    before, after = look_up_across_recovery(grid, withdraw_booked_sink(grid))

    assert (after.line, after.interval) == (before.line, before.interval)


def test_restored_refusal_names_no_line_that_does_not_exist(grid):
    north, central, _ = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=0)])
    grid.decide(north, request := grid.create_request(SOUTH, 1))

    before, after = look_up_across_recovery(grid, request)

    assert "line line1 has" in before.detail
    assert after.detail == "a line, interface or sink of the route did not admit the shift"


def test_no_vote_of_a_closed_region_names_no_line_or_interval(grid):
    north, central, _ = grid.regions
    north.submit(request := grid.create_request(SOUTH, 1))
    central.commit(chunks=[north.create_chunk(central)], unreachable_mask=1 << CENTRAL)
    central.send_to(north)

    shift = get_shift(grid, request)

    assert (shift.reason, shift.line, shift.interval) == ("region_unreachable", None, None)
