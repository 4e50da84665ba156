"""Offers to host load, which the destination books in its vote."""

from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.errors import AuthorizationError, InputError
from cerise.protocol import control
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    NO_DIRECTION,
    SINK_COUNTER,
    SINK_COUNTER_BASE,
    InvalidField,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.sink_names import compute_counter, compute_number
from cerise.reservations.node import sink_service
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.state.validation import MAX_OWNED_SINK_COUNT, check_change
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH_TO_CENTRAL,
    SOUTH,
    change_fields,
    create_alliance,
    create_change,
    shrink_store,
)

NAME, OWNER = "hall", 2
COUNTER = compute_counter(NAME)
START = START_INTERVAL + 2
MWH = control.KW_MS_PER_MWH


@pytest.fixture
def grid():
    grid = ScriptedGrid()
    send_offer(grid, 1000, price=50_000)
    return grid


def send_offer(grid, limit_kw, name=NAME, region=SOUTH, owner_index=OWNER, **fields):
    fields |= {"name": name, "owner_index": owner_index, "limit_kw": limit_kw}
    offer = create_change(control.OfferSink, compute_counter(name), **fields)
    check_change(offer, grid.regions[region].machine.lines)
    (result,) = grid.regions[region].commit(changes=[offer])
    grid.exchange_messages()
    return result


def request_sink(grid, power_kw, sink=NAME, **options):
    return grid.decide(grid.regions[0], grid.create_request(SOUTH, power_kw, sink=sink, **options))


def book_sink(grid, power_kw, **options):
    return grid.book_shift(grid.regions[0], grid.regions[SOUTH], power_kw, sink=NAME, **options)


def settle_sinks(region, caller_index, start=START_INTERVAL):
    """Return the energy in kW ms by (operator, day, price)."""
    shift_filter = control.ShiftFilter(
        direction=SINK_COUNTER_BASE, start_interval=start, caller_index=caller_index
    )
    energies, page = Counter(), control.ShiftPage(b"", b"", True)
    while page.has_more:
        call = control.SettleSinks(filter=shift_filter, cursor=page.next_cursor)
        page = create_job(region.machine, call)()
        for total in page.sink_totals:
            energies[total.site_key >> 24, total.day, total.price] += total.energy_kw_ms
    return energies


def test_sink_is_booked_until_it_is_full_and_other_shifts_pass(grid):
    north, _, south = grid.regions
    request = book_sink(grid, 700)

    refusal = request_sink(grid, 301)

    fields = ["reason", "validation_error", "limiting_direction", "limiting_interval", "free_kw"]
    expected = Reason.SINK_CAPACITY, SINK_COUNTER, CENTRAL_TO_SOUTH, START, 300
    assert refusal[fields].item() == expected
    assert refusal["route"].tolist() == [NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH, *[NO_DIRECTION] * 8]
    assert refusal["reserved"] == compute_number(NAME)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 700
    grid.book_shift(north, south, 5000)
    grid.decide(north, request, Kind.CANCEL)
    book_sink(grid, 1000)


def test_sink_with_the_same_name_in_a_transit_region_is_another_sink(grid):
    north, central, south = grid.regions
    send_offer(grid, 10, region=CENTRAL)

    book_sink(grid, 700)
    grid.book_shift(north, central, 10, sink=NAME)

    assert (central.get_reserved_kw(COUNTER), south.get_reserved_kw(COUNTER)) == (10, 700)
    day = START // 288
    assert settle_sinks(central, OWNER) == {(0, day, 0): 10 * INTERVAL_MS}


def test_unknown_name_is_invalid_even_with_the_number_of_a_sink(grid):
    names = (f"typo{index}" for index in range(10**6))
    colliding_name = next(name for name in names if compute_counter(name) == COUNTER)

    for name in ("other", colliding_name):
        response = request_sink(grid, 1, name)
        assert response[["status", "validation_error"]].item() == (7, InvalidField.SINK)
    with pytest.raises(InputError, match="choose another name"):
        send_offer(grid, 1, colliding_name)


def test_repetition_must_name_the_same_sink(grid):
    request = book_sink(grid, 1)
    plain = change_fields(request, alternative_count=0)

    assert grid.regions[0].submit(request)["status"] == Status.ACCEPTED
    assert grid.regions[0].submit(plain)["validation_error"] == InvalidField.ID_CONFLICT


def test_route_to_a_sink_has_at_most_seven_lines():
    grid = ScriptedGrid(lines=[(index, (index + 1) % 9) for index in range(9)])
    send_offer(grid, 10, region=1)

    def find_hop_count(**options):
        request = grid.create_request(1, 1, **options)
        # Only the detour of 8 lines appears to have room.
        grid.regions[0].submit(request, hint_mask=0b10)
        return sum(grid.decide(grid.regions[0], request)["route"] != NO_DIRECTION)

    assert (find_hop_count(), find_hop_count(sink=NAME)) == (8, 1)


def test_only_the_named_operators_and_the_owner_may_book(grid):
    send_offer(grid, 1000, "private", operator_indexes=(1,))

    reasons = [request_sink(grid, 1, "private", operator_index=x)["reason"] for x in range(3)]

    assert reasons == [Reason.SINK_CAPACITY, Reason.NONE, Reason.NONE]
    machine = grid.regions[SOUTH].machine
    page = sink_service.report_sinks(machine, mock.Mock(), control.ListSinks(caller_index=0))
    assert [sink.name for sink in page.sinks] == [NAME]


def test_flexible_request_is_reduced_or_delayed_and_a_replacement_reuses_the_sink(grid):
    old = book_sink(grid, 700, interval_count=3)

    assert request_sink(grid, 900, min_power_kw=1)["power_kw"] == 300
    assert request_sink(grid, 900, max_delay_intervals=2)["reason"] == Reason.SINK_CAPACITY
    assert request_sink(grid, 900, max_delay_intervals=9)["reason"] == Reason.CONTENDED
    assert request_sink(grid, 900, max_delay_intervals=9)["start_interval"] == START + 3
    assert request_sink(grid, 700, replaces=old)["status"] == Status.ACCEPTED
    assert grid.regions[SOUTH].get_reserved_kw(COUNTER) == 1000


def test_lower_offer_is_refused_or_curtails_only_its_own_shifts(grid):
    north, _, south = grid.regions
    requests = [book_sink(grid, 400), book_sink(grid, 400), grid.book_shift(north, south, 400)]
    south.run_bulk_work()

    assert send_offer(grid, 500).status == "refused"
    assert send_offer(grid, 500, curtail=True).status == "pending"
    south.run_bulk_work()
    grid.exchange_messages()

    statuses = list(map(north.get_status, requests))
    assert statuses == [Status.ACCEPTED, Status.REVOKED, Status.ACCEPTED]
    assert south.get_reserved_kw(COUNTER) == 800


def test_price_is_fixed_while_an_interval_is_booked_and_once_it_has_begun(grid):
    request = book_sink(grid, 100)
    later = {"start_interval": START_INTERVAL + 1}

    assert send_offer(grid, 1000, price=1, **later).excess == (control.Excess(START, 100),)
    assert send_offer(grid, 2000, **later).status == "applied"
    grid.decide(grid.regions[0], request, Kind.CANCEL)
    assert send_offer(grid, 1000, price=1).changes_price
    grid.time_ms += INTERVAL_MS - 50_000
    assert send_offer(grid, 1000, price=1, **later).changes_price
    assert send_offer(grid, 1000, price=1, start_interval=START).status == "applied"


def list_periods(grid, caller_index, start, count=1, name=NAME):
    window = {"start_interval": start, "interval_count": count}
    call = control.ListSinks(caller_index=caller_index, first_name=name, **window)
    machine = grid.regions[SOUTH].machine
    return sink_service.report_sinks(machine, mock.Mock(), call).sinks[0].periods


@pytest.mark.parametrize("withdrawal", [None, {}, {"price": 90_000}])
def test_shift_is_settled_at_the_listed_price_although_the_owner_raises_it(grid, withdrawal):
    (listed,) = list_periods(grid, 0, START)
    if withdrawal is not None:
        assert send_offer(grid, 0, start_interval=START, **withdrawal).status == "applied"

    result = send_offer(grid, 1000, price=90_000, start_interval=START)
    send_offer(grid, 1000, start_interval=START)
    book_sink(grid, 100)

    assert [price for *_, price in settle_sinks(grid.regions[SOUTH], 0)] == [listed.price]
    assert (result.status, result.changes_price) == ("refused", True)


def test_price_rises_only_where_no_buyer_can_have_listed_it(grid):
    (listed,) = list_periods(grid, 0, START, 1000)
    far = START_INTERVAL + 64 * 12

    assert START + HORIZON_INTERVAL_COUNT <= listed.end_interval < far
    assert send_offer(grid, 1000, price=50_001, start_interval=far - 1).changes_price
    assert send_offer(grid, 1000, price=50_001, start_interval=far).status == "applied"
    assert list_periods(grid, 0, far) == []
    assert [each.price for each in list_periods(grid, OWNER, far)] == [50_001]


def test_withdrawal_does_not_bound_the_price_of_intervals_that_were_never_offered(grid):
    send_offer(grid, 5, "small", price=7, start_interval=START, end_interval=START + 1)
    send_offer(grid, 0, "small")

    assert send_offer(grid, 5, "small", price=8, start_interval=START + 1).status == "applied"


def test_buyer_lists_no_price_that_a_recovery_could_undo(grid):
    south = grid.regions[SOUTH]
    fields = {"name": NAME, "owner_index": OWNER, "limit_kw": 1000, "start_interval": START}
    south.commit(changes=[create_change(control.OfferSink, COUNTER, price=1, **fields)])

    assert list_periods(grid, 0, START) == []
    grid.exchange_messages()
    assert [each.price for each in list_periods(grid, 0, START)] == [1]


def test_offer_without_a_price_keeps_prices_and_extends_the_latest(grid):
    send_offer(grid, 5, "small", price=7, start_interval=START, end_interval=START + 1)
    send_offer(grid, 5, "small", price=-9, start_interval=START + 2, end_interval=START + 3)

    send_offer(grid, 6, "small", start_interval=START, end_interval=START + 4)

    call = control.ListSinks(first_name="small")
    (sink,) = sink_service.report_sinks(grid.regions[SOUTH].machine, mock.Mock(), call).sinks
    assert sink.periods == [
        control.SinkPeriod(START, START + 1, 6, 0, 7),
        control.SinkPeriod(START + 1, START + 4, 6, 0, -9),
    ]


def sum_amounts(energies):
    """Return the energy and the amount by (operator, day), of a result of `settle_sinks`."""
    sums = Counter()
    for (*key, price), energy_kw_ms in energies.items():
        sums.update({(*key, "energy"): energy_kw_ms, (*key, "amount"): energy_kw_ms * price})
    return dict(sums)


def test_both_parties_settle_the_same_energy_by_day_and_price_after_a_recovery(grid):
    north, _, south = grid.regions
    day = START // 288 + 1
    midnight = 288 * day
    send_offer(grid, 1000, price=30_000, start_interval=midnight + 1)
    with shrink_store():
        for operator_index in (0, 1):
            options = {"start_interval": midnight - 1, "interval_count": 4}
            request = book_sink(grid, 100, operator_index=operator_index, **options)
        grid.book_shift(north, south, 999, **options)
        grid.time_ms = (midnight + 1) * INTERVAL_MS + 60_000
        grid.decide(north, request, Kind.CANCEL)
        south.take_snapshot()
        expected = {
            (operator_index, *key): 100 * duration_ms
            for operator_index, last_ms in ((0, 2 * INTERVAL_MS), (1, 60_000))
            for key, duration_ms in (
                ((day - 1, 50_000), INTERVAL_MS),
                ((day, 50_000), INTERVAL_MS),
                ((day, 30_000), last_ms),
            )
        }
        assert sum_amounts(settle_sinks(south, OWNER)) == sum_amounts(expected)

        force_recovery(south, None)
        resend_records(grid)

        assert sum_amounts(settle_sinks(south, OWNER)) == sum_amounts(expected)
        own_energies = {key: x for key, x in expected.items() if key[0] == 1}
        assert sum_amounts(settle_sinks(south, 1)) == sum_amounts(own_energies)
        with pytest.raises(InputError, match="prices are kept only since"):
            settle_sinks(south, OWNER, start=0)


def test_sinks_keep_their_loads_through_growth_snapshots_and_a_new_line(grid):
    north, _, south = grid.regions
    book_sink(grid, 700)
    for index in range(MAX_OWNED_SINK_COUNT - 1):
        send_offer(grid, 5, f"hall{index}")
    with pytest.raises(InputError, match="has 32 sinks"):
        send_offer(grid, 5, "extra")
    assert request_sink(grid, 5, "hall30")["status"] == Status.ACCEPTED
    grid.alliance = create_alliance((*CHAIN, (CENTRAL, SOUTH)), revision=2)

    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))
        region.restore_snapshot(region.take_snapshot())

    assert [request_sink(grid, 301, x)["free_kw"] for x in (NAME, "hall29", "hall30")] == [
        300,
        5,
        0,
    ]
    assert south.get_reserved_kw(5) == 0
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 705


def test_recovered_source_knows_the_sink_and_its_shifts(grid):
    north = grid.regions[0]
    request = book_sink(grid, 700)

    force_recovery(north, None)
    resend_records(grid)
    resend_records(grid)

    assert north.submit(request)["reserved"] == compute_number(NAME)
    assert request_sink(grid, 301)["reason"] == Reason.SINK_CAPACITY


@pytest.mark.parametrize("has_earlier_offer", [False, True])
@pytest.mark.parametrize("lost_indexes", [(0, SOUTH), (SOUTH, 0)])
def test_price_survives_with_a_shift_whose_transit_region_never_heard_its_destination(
    has_earlier_offer, lost_indexes
):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    if has_earlier_offer:
        send_offer(grid, 1000, price=90_000)
    fields = {"name": NAME, "owner_index": OWNER, "limit_kw": 1000, "price": 10_000}
    offer = create_change(control.OfferSink, COUNTER, start_interval=START, **fields)
    assert south.commit(changes=[offer])[0].status == "applied"
    south.send_to(north)
    north.submit(request := grid.create_request(SOUTH, 700, sink=NAME))
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    north.send_to(central)
    assert north.get_status(request) == Status.ACCEPTED

    for index in lost_indexes:
        force_recovery(grid.regions[index], None)
    for _ in range(3):
        resend_records(grid)

    assert send_offer(grid, 1000, price=500_000).status == "refused"
    assert {price: x for (*_, price), x in settle_sinks(south, OWNER).items()} == {
        10_000: 700 * INTERVAL_MS
    }
    assert north.get_status(request) == Status.ACCEPTED


def test_sink_that_overlapping_losses_forgot_counts_its_shifts_once_it_is_offered_again(grid):
    north, central, south = grid.regions
    request = book_sink(grid, 700)
    # Only the transit region survives, and lacks the offer, as it can under cluster version 6.
    central.machine.line_replication.copies.pop(SOUTH)
    for region in (north, south):
        force_recovery(region, None)
    for _ in range(3):
        resend_records(grid)
    assert COUNTER not in south.machine.lines.settings.sinks

    send_offer(grid, 1000)

    assert south.get_reserved_kw(COUNTER) == 700
    assert south.machine.lines.is_unconfirmed(COUNTER)
    grid.decide(north, request, Kind.CANCEL)
    assert south.get_reserved_kw(COUNTER) == 0


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"owner_index": 0}, "is taken in this region"),
        ({"operator_indexes": (1,)}, "operators of sink hall cannot change"),
        ({"contract": "A-1"}, "contract of sink hall cannot change"),
        ({"name": "new", "contract": "=1+1"}, "contract is invalid"),
        ({"price": control.MAX_PRICE + 1}, "price=.* is out of range"),
    ],
)
def test_invalid_offer_names_its_field(grid, fields, message):
    with pytest.raises(InputError, match=message):
        send_offer(grid, 1, **fields)


def test_only_the_owner_confirms_a_sink_or_reads_the_shifts_of_others(grid):
    machine = grid.regions[SOUTH].machine
    confirmation = create_change(control.ConfirmLimits, COUNTER, recovery_epoch=0, caller_index=0)
    call = control.ReadEvents(filter=control.ShiftFilter(direction=COUNTER, operator_index=1))

    def find_operator(caller_index, **fields):
        shift_filter = replace(call.filter, caller_index=caller_index, **fields)
        restricted = sink_service.restrict_sink_query(machine, replace(call, filter=shift_filter))
        return restricted.filter.operator_index

    with pytest.raises(AuthorizationError):
        sink_service.authorize_sink_change(machine, confirmation)
    assert [find_operator(0), find_operator(OWNER)] == [0, 1]
    assert find_operator(OWNER, direction=SINK_COUNTER_BASE) == OWNER
