"""A response names the limit that was its cause, also after its source's recovery."""

import numpy as np
import pytest

from cerise.config.topology import LAST_INTERFACE_COUNTER, Interface
from cerise.protocol import wire
from cerise.protocol.codes import SINK_COUNTER, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.protocol.records import SHIFT_DTYPE
from cerise.protocol.shifts import ShiftCodec, get_interval_start
from cerise.reservations.records import convert_to_public
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
    shrink_store,
)
from tests.reservations.test_sinks import START, book_sink, request_sink, send_offer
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


def book_and_curtail(grid, counter, **options):
    request = book_sink(grid, 700, interval_count=3, **options)
    window = {"limit_kw": 0, "start_interval": START + 1, "curtail": True}
    if counter == SINK_COUNTER:
        send_offer(grid, **window)
    else:
        owner = grid.regions[grid.alliance.topology.get_direction(counter).source]
        owner.commit(changes=[create_change(SetLimit, counter, **window)])
    for _ in range(2):
        resend_records(grid)
    return request


def lose_regions_in_turn(grid, regions):
    """The others restore each region from rows that they have sealed."""
    for region in regions:
        with shrink_store():
            for each in grid.regions:
                each.take_snapshot()
        force_recovery(region, None)
        for _ in range(2):
            resend_records(grid)


@pytest.fixture
def interface_grid():
    imports = Interface("imports", SOUTH, (CENTRAL_TO_SOUTH,), (1000,), 1000)
    grid = ScriptedGrid(interfaces=(imports,))
    send_offer(grid, 1000, price=50_000)
    return grid


@pytest.mark.parametrize("options", [{}, {"min_power_kw": 1, "max_delay_intervals": 500}])
@pytest.mark.parametrize("is_acknowledged", [False, True])
@pytest.mark.parametrize(
    "counter", [NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH, LAST_INTERFACE_COUNTER, SINK_COUNTER]
)
def test_restored_revocation_keeps_its_line_and_interval(
    interface_grid, counter, is_acknowledged, options
):
    """Case `recovery_changes_revocation_cause`."""
    grid = interface_grid
    request = book_and_curtail(grid, counter, **options)
    if is_acknowledged:
        grid.decide(grid.regions[NORTH], request, Kind.ACKNOWLEDGE_REVOCATION)
    before = get_shift(grid, request)
    assert (before.reason, before.interval) == ("curtailed", get_interval_start(START + 1))
    assert (before.interface is not None) == (counter == LAST_INTERFACE_COUNTER)

    for regions in grid.regions[:1], grid.regions[::-1]:
        lose_regions_in_turn(grid, regions)

        assert get_shift(grid, request) == before
        assert grid.regions[NORTH].submit(request)["reason"] == Reason.CURTAILED


@pytest.mark.parametrize("options", [{}, {"min_power_kw": 600, "max_delay_intervals": 1}])
@pytest.mark.parametrize("is_hold_on_disk", [False, True])
@pytest.mark.parametrize("counter", [CENTRAL_TO_SOUTH, LAST_INTERFACE_COUNTER])
def test_restored_refusal_keeps_its_line_and_free_power(
    interface_grid, counter, is_hold_on_disk, options
):
    grid, north = interface_grid, interface_grid.regions[NORTH]
    owner = grid.regions[grid.alliance.topology.get_direction(counter).source]
    owner.commit(changes=[create_change(SetLimit, counter, limit_kw=123, start_interval=START + 1)])
    north.submit(request := grid.create_request(SOUTH, 700, interval_count=3, **options))
    snapshot = north.take_snapshot() if is_hold_on_disk else None
    grid.exchange_messages()
    before = get_shift(grid, request)
    assert (before.status, before.line, before.free_kw) == ("refused", "line1", 123)

    force_recovery(north, snapshot)
    resend_records(grid)
    assert get_shift(grid, request) == before
    lose_regions_in_turn(grid, grid.regions[::-1])
    assert get_shift(grid, request) == before


def test_participant_exports_no_cause(grid):
    book_and_curtail(grid, SINK_COUNTER)
    assert request_sink(grid, 1, interval_count=3)["status"] == Status.REFUSED
    send_offer(grid, 5, start_interval=START + 9)
    assert request_sink(grid, 6, start_interval=START + 9)["free_kw"] == 5
    rows = grid.regions[CENTRAL].machine.store.live_rows

    public_rows = convert_to_public(rows, SHIFT_DTYPE)

    assert np.count_nonzero(rows["tag"]) == 3
    assert not any(public_rows[name].any() for name in ("tag", "gateway_index", "free_kw"))


@pytest.mark.parametrize("cluster_version", [6], indirect=True)
def test_revocation_from_before_version_7_does_not_blame_a_line_for_a_sink(cluster_version, grid):
    before, after = look_up_across_recovery(grid, withdraw_booked_sink(grid))

    assert "owner of the sink" in before.detail
    assert "or the sink's offer" in after.detail


@pytest.mark.parametrize("cluster_version", [6], indirect=True)
def test_refusal_from_before_version_7_names_no_line_that_does_not_exist(cluster_version, grid):
    north, central, _ = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=0)])
    grid.decide(north, request := grid.create_request(SOUTH, 1))

    before, after = look_up_across_recovery(grid, request)

    assert "line line1 has" in before.detail
    assert after.detail == "a line, interface or sink of the route did not admit the shift"


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_flexible_shift_that_is_revoked_before_its_acceptance_keeps_its_power(is_acknowledged):
    """Case `recovery_changes_revoked_power`."""
    grid = ScriptedGrid(lines=(*CHAIN, (SOUTH, 3)))
    north, central, south, east = grid.regions
    grid.book_shift(central, south, 350_000)
    north.submit(request := grid.create_request(SOUTH, 300_000, min_power_kw=1))
    for participant in central, south:
        north.send_to(participant)
    for region in north, east:
        force_recovery(region, None)
    for _ in range(2):
        resend_records(grid)
    if is_acknowledged:
        grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)
    before = get_shift(grid, request)
    assert (before.reason, before.power_kw) == ("region_recovered", 50_000)

    force_recovery(north, None)
    resend_records(grid, excluded=[central])
    resend_records(grid)

    assert get_shift(grid, request) == before


def test_no_vote_of_a_closed_region_names_no_line_or_interval(grid):
    north, central, _ = grid.regions
    north.submit(request := grid.create_request(SOUTH, 1))
    central.commit(chunks=[north.create_chunk(central)], unreachable_mask=1 << CENTRAL)
    central.send_to(north)

    shift = get_shift(grid, request)

    assert (shift.reason, shift.line, shift.interval) == ("region_unreachable", None, None)
