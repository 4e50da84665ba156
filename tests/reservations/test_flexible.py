"""Partial fills, flexible starts and alternative destinations."""

import itertools
import random
from collections import Counter

import pytest

from cerise.protocol.codes import INTERVAL_MS, InvalidField, Kind, Reason, Status
from cerise.protocol.control import SetClosed, SetLimit, SetQuota
from cerise.reservations.table.layout import RING_MASK
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    TRIANGLE,
    change_fields,
    create_change,
)

START = START_INTERVAL + 2
GRANT = ["status", "power_kw", "destination", "start_interval"]
REFUSAL = ["status", "reason", "limiting_direction", "free_kw"]


@pytest.fixture
def grid():
    return ScriptedGrid(limit_kw=100)


def test_grant_is_the_least_that_any_line_offers_and_trims_every_hold():
    grid = ScriptedGrid(limit_kw=100, lines=(*CHAIN, (SOUTH, 3)))
    north, central, south, last = grid.regions
    grid.book_shift(north, central, 10)
    grid.book_shift(central, south, 30)
    grid.book_shift(south, last, 61)

    response = grid.decide(north, grid.create_request(3, 100, min_power_kw=39))

    assert response[GRANT].item() == (Status.ACCEPTED, 39, 3, START)
    assert [grid.regions[index].get_reserved_kw(2 * index) for index in range(3)] == [49, 69, 100]


def test_retry_is_recognized_by_the_requested_fields(grid):
    north, central, south = grid.regions
    grid.book_shift(central, south, 100, interval_count=5)
    grid.book_shift(central, north, 100)
    options = {"min_power_kw": 10, "max_delay_intervals": 3, "alternatives": [NORTH]}
    request = grid.create_request(SOUTH, 150, **options)

    for _ in range(2):
        assert grid.decide(central, request)[GRANT].item() == (
            Status.ACCEPTED,
            100,
            NORTH,
            START + 1,
        )
        central.restore_snapshot(central.take_snapshot())
    for fields in (
        {"min_power_kw": 11},
        {"max_delay_intervals": 2},
        {"alternative_count": 0},
        {"power_kw": 100},
        {"start_interval": START + 1},
        {"replaced_id_high": 1},
    ):
        assert (
            central.submit(change_fields(request, **fields))["validation_error"]
            == InvalidField.ID_CONFLICT
        )


def test_grant_and_options_are_restored_after_the_source_has_lost_them(grid):
    north, central, south = grid.regions
    snapshot = north.take_snapshot()
    grid.book_shift(central, south, 70)
    request = grid.create_request(SOUTH, 100, min_power_kw=1)
    north.submit(request)
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    north.send_to(south)

    force_recovery(north, snapshot)
    resend_records(grid)

    assert north.submit(request)[GRANT].item() == (Status.ACCEPTED, 30, SOUTH, START)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 30


def test_options_survive_a_snapshot_between_them_and_their_prepare(grid):
    north, central, south = grid.regions
    grid.book_shift(central, south, 70)
    request = grid.create_request(SOUTH, 100, min_power_kw=1)
    north.submit(request)

    central.commit(chunks=[north.create_chunk(central, max_message_count=1)])
    central.restore_snapshot(central.take_snapshot())

    assert grid.decide(north, request)["power_kw"] == 30


def test_outdated_hint_does_not_reduce_the_grant(grid):
    north, central, south = grid.regions
    for power_kw in (100, 60):
        rival = grid.book_shift(central, south, power_kw)
        grid.log_hints(north)
        grid.decide(central, rival, Kind.CANCEL)
        request = grid.create_request(SOUTH, 90, min_power_kw=1)

        assert grid.decide(north, request)["power_kw"] == 90
        north.submit(request, Kind.CANCEL)
        grid.exchange_messages()


def test_requests_between_two_hints_do_not_choose_the_same_remote_capacity(grid):
    north, central, _ = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=10)])
    grid.log_hints(north)
    north.restore_snapshot(north.take_snapshot())
    requests = [grid.create_request(SOUTH, 10, max_delay_intervals=5) for _ in range(3)]

    north.commit(requests)
    grid.exchange_messages()

    assert [north.get_last_response(each)[GRANT].item() for each in requests] == [
        (Status.ACCEPTED, 10, SOUTH, START + delay) for delay in range(3)
    ]


@pytest.mark.parametrize(
    ("source", "options", "expected_reason"),
    [
        (CENTRAL, {"min_power_kw": 31, "max_delay_intervals": 2}, Reason.CAPACITY),
        (NORTH, {"min_power_kw": 31}, Reason.CAPACITY),
        (NORTH, {"max_delay_intervals": 2}, Reason.CAPACITY),
    ],
)
def test_refusal_is_for_capacity_only_if_bookings_exclude_every_choice(
    grid, source, options, expected_reason
):
    north, central, south = grid.regions
    grid.book_shift(central, south, 70, interval_count=3)
    grid.log_hints(north)

    response = grid.decide(grid.regions[source], grid.create_request(SOUTH, 50, **options))

    assert response[REFUSAL].item() == (Status.REFUSED, expected_reason, CENTRAL_TO_SOUTH, 30)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == grid.count_open_shifts() == 0


@pytest.mark.parametrize("obstacle", ["hold", "closure", "quota", "outage"])
def test_refusal_names_what_excludes_the_choice_that_bookings_leave(grid, obstacle):
    north, central, _ = grid.regions
    grid.book_shift(central, north, 100)
    if obstacle == "hold":
        central.submit(grid.create_request(SOUTH, 100))
    options, expected_reason = {
        "hold": ({}, Reason.CONTENDED),
        "closure": ({"changes": [create_change(SetClosed, closed=True)]}, Reason.LINE_CLOSED),
        "quota": (
            {"changes": [create_change(SetQuota, operator_index=0, quota_kw=1)]},
            Reason.QUOTA,
        ),
        "outage": ({"unreachable_mask": 1 << SOUTH}, Reason.CONTENDED),
    }[obstacle]

    response = central.submit(grid.create_request(NORTH, 5, alternatives=[SOUTH]), **options)

    assert response[["status", "reason"]].item() == (Status.REFUSED, expected_reason)


@pytest.mark.parametrize(
    ("fields", "expected_validation_error"),
    [
        ({"min_power_kw": 11}, InvalidField.MIN_POWER),
        ({"max_delay_intervals": -1}, InvalidField.LATEST_START),
        ({"max_delay_intervals": 575}, InvalidField.DISTANT_WINDOW),
        ({"alternative_count": 4}, InvalidField.DESTINATIONS),
        ({"alternatives": [CENTRAL, SOUTH]}, InvalidField.DESTINATIONS),
        ({"alternatives": [NORTH]}, InvalidField.SAME_REGION),
        ({"alternatives": [3]}, InvalidField.UNKNOWN_REGION),
    ],
)
def test_invalid_option_is_named_and_changes_nothing(grid, fields, expected_validation_error):
    north = grid.regions[NORTH]
    request = grid.create_request(SOUTH, 10, **fields)

    assert north.submit(request)[["status", "validation_error"]].item() == (
        Status.REJECTED,
        expected_validation_error,
    )
    assert north.submit(request, Kind.LOOKUP)["reason"] == Reason.NOT_FOUND


@pytest.mark.parametrize(("seed", "scale"), [*((seed, 1) for seed in range(6)), (6, 4), (7, 12)])
def test_grants_equal_those_of_an_exhaustive_search(seed, scale):
    """With a larger `scale`, the windows are longer and cross the end of the ring."""
    earliest_start = START if scale == 1 else (START | RING_MASK) - 5 * scale
    generator, grid = random.Random(seed), ScriptedGrid(limit_kw=100, lines=(*TRIANGLE, (SOUTH, 3)))
    grid.time_ms += (earliest_start - START) * INTERVAL_MS
    grid.exchange_messages()
    load_kw, statuses = Counter(), set()
    for _ in range(150):
        source, *destinations = generator.sample(range(4), generator.randint(2, 4))
        power_kw = generator.randint(1, 140)
        min_power_kw = generator.randint(1, power_kw)
        first, delay, count = (
            earliest_start + generator.randrange(8 * scale),
            generator.randint(1, 9 * scale),
            generator.randint(1, 6 * scale),
        )
        region, choices = grid.regions[source], []
        for destination, start in itertools.product(destinations, range(first, first + delay + 1)):
            for route in region.machine.configuration.routes[destination]:
                cells = list(itertools.product(route, range(start, start + count)))
                free_capacity_kw = min(power_kw, *(100 - load_kw[cell] for cell in cells))
                choices.append((free_capacity_kw, destination, start, cells))
        *expected, cells = max(choices, key=lambda choice: choice[0])
        options = {
            "min_power_kw": min_power_kw,
            "max_delay_intervals": delay,
            "alternatives": destinations[1:],
        }
        grid.log_hints(region)

        response = grid.decide(
            region, grid.create_request(destinations[0], power_kw, first, count, **options)
        )

        statuses.add(Status(response["status"]))
        if expected[0] < min_power_kw:
            assert response["status"] == Status.REFUSED
        else:
            assert response[GRANT].item() == (Status.ACCEPTED, *expected)
            load_kw.update(dict.fromkeys(cells, expected[0]))
    assert statuses == {Status.ACCEPTED, Status.REFUSED}


@pytest.mark.parametrize("is_hint_current", [False, True])
def test_starts_back_off_only_while_refusals_contradict_the_hints(grid, is_hint_current):
    north, central, south = grid.regions
    grid.book_shift(central, south, 100, interval_count=4)
    if is_hint_current:
        grid.log_hints(north)
    for _ in range(10):
        assert (
            grid.decide(north, grid.create_request(SOUTH, 1, max_delay_intervals=3))["status"]
            == Status.REFUSED
        )
    grid.log_hints(north)
    north.restore_snapshot(north.take_snapshot())

    def request_start():
        return grid.decide(north, grid.create_request(SOUTH, 1, max_delay_intervals=50))[
            "start_interval"
        ]

    assert (request_start() == START + 4) == is_hint_current
    grid.time_ms += 1000
    assert request_start() == START + 4


def test_acceptances_lower_the_backoff_so_that_rare_collisions_delay_no_start(grid):
    north, central, south = grid.regions
    grid.book_shift(central, south, 100)
    for site_key in range(2, 10):
        grid.log_hints(north)
        rival = grid.book_shift(central, south, 100, start_interval=START + 1)
        request = grid.create_request(SOUTH, 1, max_delay_intervals=50, site_key=site_key)
        collision = grid.decide(north, request)
        assert collision["reason"] == Reason.CONTENDED
        grid.decide(central, rival, Kind.CANCEL)
        requests = [grid.create_request(SOUTH, 1, max_delay_intervals=50) for _ in range(80)]

        north.commit(requests)
        grid.exchange_messages()

        assert {north.get_last_response(each)["start_interval"] for each in requests} == {START + 1}
        north.commit([change_fields(each, kind=Kind.CANCEL) for each in requests])
        grid.exchange_messages()
