"""Hold, prepare and outcome, with the log order chosen by the test."""

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import (
    INTERVAL_MS,
    NO_DIRECTION,
    Flag,
    InvalidField,
    Kind,
    Reason,
    Status,
)
from cerise.reservations.state.batch import create_configuration
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_NORTH,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    TRIANGLE,
    change_fields,
    create_alliance,
)


@pytest.fixture
def grid():
    return ScriptedGrid()


def get_outcome(response):
    return Status(response["status"]), Reason(response["reason"])


def get_route(response):
    return [direction for direction in response["route"].tolist() if direction != NO_DIRECTION]


def test_acceptance_waits_for_every_region_on_the_route(grid):
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    assert north.submit(request) is None

    grid.exchange_messages(excluded=[south])
    assert north.responses == []
    grid.exchange_messages()

    (response,) = north.responses
    assert response["status"] == Status.ACCEPTED
    assert get_route(response) == [NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH]
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 300_000
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("is_transit_first", [True, False])
def test_two_requests_for_one_line_give_one_acceptance(grid, is_transit_first):
    north, central, _ = grid.regions
    transit, local = grid.create_request(SOUTH, 300_000), grid.create_request(SOUTH, 300_000)
    north.submit(transit)
    if is_transit_first:
        north.send_to(central)
    central.submit(local)
    grid.exchange_messages()

    responses = [north.get_last_response(transit), central.get_last_response(local)]
    accepted, refused = responses if is_transit_first else responses[::-1]
    assert accepted["status"] == Status.ACCEPTED
    assert get_outcome(refused) == (Status.REFUSED, Reason.CONTENDED)
    details = refused[["limiting_direction", "limiting_interval", "free_kw"]].item()
    assert details == (CENTRAL_TO_SOUTH, START_INTERVAL + 2, 100_000)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == (300_000 if is_transit_first else 0)


def test_capacity_refusal_names_the_first_full_interval(grid):
    north, central, _ = grid.regions
    grid.book_shift(north, central, 350_000, start_interval=START_INTERVAL + 5)

    response = north.submit(grid.create_request(CENTRAL, 50_001, interval_count=10))

    assert get_outcome(response) == (Status.REFUSED, Reason.CAPACITY)
    assert (response["limiting_interval"], response["free_kw"]) == (START_INTERVAL + 5, 50_000)
    grid.book_shift(north, central, 50_000, interval_count=10)


def test_opposite_directions_do_not_net(grid):
    north, central, _ = grid.regions
    grid.book_shift(north, central, 400_000)
    grid.book_shift(central, north, 400_000)

    assert north.submit(grid.create_request(CENTRAL, 1))["status"] == Status.REFUSED
    assert central.get_reserved_kw(CENTRAL_TO_NORTH) == 400_000


def test_first_of_timeout_and_vote_decides(grid):
    north, central, _ = grid.regions
    late = grid.create_request(SOUTH, 1000)
    north.submit(late)
    north.send_to(central)
    north.time_out(late)
    grid.exchange_messages()
    timely = grid.book_shift(north, central, 7)
    north.time_out(timely)

    assert get_outcome(north.submit(late)) == (Status.REFUSED, Reason.TIMEOUT)
    assert north.get_status(timely) == Status.ACCEPTED
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 7
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_route_choice_follows_room_hints_and_reachability():
    grid = ScriptedGrid(lines=TRIANGLE)
    north, _, south = grid.regions
    direct = grid.book_shift(north, south, 400_000)
    detour = grid.book_shift(north, south, 1000)

    hinted_full = north.submit(grid.create_request(SOUTH, 1000), hint_mask=0b01)
    cut_off = north.submit(grid.create_request(SOUTH, 1000), unreachable_mask=1 << CENTRAL)
    unreachable = north.submit(grid.create_request(SOUTH, 1000), unreachable_mask=1 << SOUTH)

    assert get_route(north.get_last_response(direct)) == [NORTH_TO_SOUTH]
    assert get_route(north.get_last_response(detour)) == [NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH]
    assert hinted_full["limiting_direction"] == cut_off["limiting_direction"] == NORTH_TO_SOUTH
    assert get_outcome(unreachable) == (Status.REFUSED, Reason.REGION_UNREACHABLE)


def test_hint_alone_never_refuses(grid):
    north = grid.regions[NORTH]
    request = grid.create_request(SOUTH, 1000)
    north.submit(request, hint_mask=0)
    grid.exchange_messages()

    assert north.get_status(request) == Status.ACCEPTED


def test_transit_region_refuses_a_line_that_it_does_not_know(grid):
    north, central, _ = grid.regions
    extended = create_alliance(lines=(*CHAIN, (CENTRAL, SOUTH)), revision=2)
    north.commit(configuration=create_configuration(extended, NORTH))
    early, later = grid.create_request(SOUTH, 1000), grid.create_request(SOUTH, 1000)

    north.submit(early, hint_mask=0b10)
    grid.exchange_messages()
    central.commit(configuration=create_configuration(extended, CENTRAL))
    north.submit(later, hint_mask=0b10)
    grid.exchange_messages()

    assert get_outcome(north.get_last_response(early)) == (Status.REFUSED, Reason.LINE_CLOSED)
    assert north.get_status(later) == Status.ACCEPTED
    assert central.get_reserved_kw(4) == 1000


def test_repeated_request_books_once_and_other_fields_are_an_error(grid):
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)

    assert north.submit(request)["status"] == Status.ACCEPTED
    assert (
        north.submit(change_fields(request, power_kw=2000))["validation_error"]
        == InvalidField.ID_CONFLICT
    )
    assert north.submit(change_fields(request, site_key=2), Kind.CANCEL)["power_kw"] == 0
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 1000


def test_second_waiter_tells_the_first_to_ask_again(grid):
    north = grid.regions[NORTH]
    request = change_fields(grid.create_request(CENTRAL, 1000), tag=1)
    north.submit(request)
    north.submit(change_fields(request, tag=2, gateway_index=1))
    grid.exchange_messages()

    actual = [
        response[["gateway_index", "tag", "status", "flags"]].item() for response in north.responses
    ]
    assert actual == [
        (0, 1, Status.PENDING, Flag.REPEAT),
        (1, 2, Status.PENDING, 0),
        (1, 2, Status.ACCEPTED, 0),
    ]


def test_cancellation_stays_cancelling_until_every_region_has_released(grid):
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 400_000)

    assert north.submit(request, Kind.CANCEL)["status"] == Status.CANCELLING
    grid.exchange_messages(excluded=[central])
    north.time_out(request)
    assert north.get_status(request) == Status.CANCELLING
    grid.exchange_messages()

    assert north.responses[-1]["status"] == Status.CANCELLED
    assert north.submit(request, Kind.CANCEL)["status"] == Status.CANCELLED
    assert north.submit(request)["status"] == Status.CANCELLED
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


@pytest.mark.parametrize("is_request_first", [True, False])
def test_cancellation_before_the_decision_books_nothing(grid, is_request_first):
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 1000)
    for kind in (Kind.RESERVE, Kind.CANCEL)[:: 1 if is_request_first else -1]:
        north.submit(request, kind)
    grid.exchange_messages()

    assert north.submit(request)["status"] == Status.CANCELLED
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0
    assert grid.count_open_shifts() == 0


def test_finished_shift_cannot_be_cancelled(grid):
    north, central, _ = grid.regions
    request = grid.book_shift(north, central, 1000)
    grid.time_ms += 3 * INTERVAL_MS

    assert get_outcome(north.submit(request, Kind.CANCEL)) == (Status.ACCEPTED, Reason.EXPIRED)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 1000


@pytest.mark.parametrize(
    ("fields", "expected_validation_error"),
    [
        ({"power_kw": 0}, InvalidField.POWER),
        ({"power_kw": 2**31}, InvalidField.POWER),
        ({"destination": 3}, InvalidField.UNKNOWN_REGION),
        ({"destination": NORTH}, InvalidField.SAME_REGION),
        ({"interval_count": 0}, InvalidField.EMPTY_WINDOW),
        ({"start_interval": START_INTERVAL - 1}, InvalidField.PAST_WINDOW),
        ({"start_interval": START_INTERVAL + 577}, InvalidField.DISTANT_WINDOW),
        ({"start_interval": 2**32 - 1, "interval_count": 2**16 - 1}, InvalidField.DISTANT_WINDOW),
        ({"id_high": (START_INTERVAL * INTERVAL_MS) << 16 | 0x4000}, InvalidField.ID_VERSION),
        ({"kind": Kind.COMMIT}, InvalidField.KIND),
    ],
)
def test_invalid_request_names_its_defect_and_stores_nothing(
    grid, fields, expected_validation_error
):
    north = grid.regions[NORTH]
    north.commit([change_fields(grid.create_request(CENTRAL, 1000), **fields)])

    (response,) = north.responses
    assert (*get_outcome(response), response["validation_error"]) == (
        Status.REJECTED,
        Reason.INVALID,
        expected_validation_error,
    )
    assert len(north.machine.store.live_rows) == 0


def test_ring_position_is_empty_when_it_comes_round_again(grid):
    north, central, _ = grid.regions
    grid.book_shift(north, central, 400_000)
    for _ in range(4):
        grid.time_ms += 256 * INTERVAL_MS
        grid.exchange_messages()

    grid.book_shift(north, central, 400_000, start_interval=START_INTERVAL + 2 + 1024)


def test_altered_message_halts_the_stream(grid):
    north, central, _ = grid.regions
    north.submit(grid.create_request(SOUTH, 1000))
    chunk = north.create_chunk(central)
    altered = bytearray(chunk.messages)
    altered[20] ^= 1

    central.commit(chunks=[replace(chunk, messages=memoryview(altered))])
    central.commit(chunks=[chunk])

    assert central.machine.streams.halted_regions == {NORTH}
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_repeated_chunk_is_applied_once(grid):
    north, central, _ = grid.regions
    north.submit(grid.create_request(SOUTH, 1000))
    chunk = north.create_chunk(central)

    central.commit(chunks=[chunk, chunk])

    assert central.machine.streams.get_positions(NORTH) == (0, 1, 1)


def test_region_that_lost_entries_without_a_new_epoch_halts_its_streams(grid):
    north, central, _ = grid.regions
    old_snapshot = central.take_snapshot()
    grid.book_shift(north, central, 1000)
    central.restore_snapshot(old_snapshot)

    north.send_to(central)

    assert central.machine.streams.halted_regions == {NORTH, CENTRAL, SOUTH}
