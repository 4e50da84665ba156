"""Hints of what is left of a site's share of a transit line."""

import time
import timeit

import pytest

from cerise.config.sharing import SharingSettings
from cerise.native.reference import create_reference
from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import SetQuota
from cerise.reservations.leader.stages.proposal import add_route_hints
from cerise.reservations.state.hints import encode_hints, is_valid_hint
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, SOUTH, create_change

DISTANT_INTERVAL = START_INTERVAL + 400
SHARE_KW = 100_000


def create_grid(used_kw=SHARE_KW):
    """Return a grid, and the shift by which site 1 holds `used_kw` of north's transit line."""
    grid = ScriptedGrid(sharing=SharingSettings(site_percent=25))
    north, central, south = grid.regions
    shift = grid.book_shift(central, south, used_kw, start_interval=DISTANT_INTERVAL, site_key=1)
    grid.log_hints(north)
    return grid, shift


def book_flexible_shift(grid, power_kw=SHARE_KW, site_key=1, **options):
    """Return the delay of a shift from north, which must be accepted with `power_kw`."""
    request = grid.create_request(
        SOUTH, power_kw, DISTANT_INTERVAL, max_delay_intervals=5, site_key=site_key, **options
    )
    response = grid.decide(grid.regions[0], request)
    assert response[["status", "power_kw"]].item() == (Status.ACCEPTED, power_kw)
    return response["start_interval"] - DISTANT_INTERVAL


@pytest.mark.parametrize("is_restarted", [False, True])
def test_flexible_request_avoids_a_used_site_share(is_restarted):
    grid, _ = create_grid()
    if is_restarted:
        grid.regions[0].restore_snapshot(grid.regions[0].take_snapshot())

    assert [book_flexible_shift(grid, site_key=site_key) for site_key in (1, 2)] == [1, 0]


def test_flexible_request_prefers_a_later_start_to_the_rest_of_a_site_share():
    grid, _ = create_grid(1)

    assert book_flexible_shift(grid, min_power_kw=1) == 1


def test_requests_between_two_hints_use_up_the_site_share():
    grid, _ = create_grid(70_000)
    north, central, south = grid.regions
    grid.book_shift(
        central, south, 70_000, start_interval=DISTANT_INTERVAL + 1, interval_count=5, site_key=1
    )
    grid.log_hints(north)

    assert [book_flexible_shift(grid, 15_000) for _ in range(5)] == [0, 0, 1, 1, 2]


def test_replacement_reuses_the_site_share_of_its_base():
    grid, _ = create_grid(70_000)
    north, _, south = grid.regions
    base = grid.book_shift(north, south, 30_000, start_interval=DISTANT_INTERVAL, site_key=1)
    grid.log_hints(north)

    assert book_flexible_shift(grid, 30_000, replaces=base) == 0


@pytest.mark.parametrize("has_quota", [False, True])
def test_hint_ends_with_a_cancellation_or_a_quota(has_quota):
    grid, shift = create_grid()
    north, central, _ = grid.regions
    if has_quota:
        central.commit(changes=[create_change(SetQuota, operator_index=0, quota_kw=2 * SHARE_KW)])
    else:
        grid.decide(central, shift, Kind.CANCEL)
    grid.log_hints(north)

    assert book_flexible_shift(grid) == 0


def test_hint_of_many_sites_keeps_the_one_that_is_near_its_share():
    grid, _ = create_grid(90_000)
    north, central, _ = grid.regions
    central.commit(
        [grid.create_request(SOUTH, 10, DISTANT_INTERVAL, site_key=key) for key in range(2, 3000)]
    )
    grid.log_hints(north)

    assert book_flexible_shift(grid, 20_000) == 1


@pytest.mark.parametrize(
    ("site_count", "interval_count", "used_kw"), [(505, 500, SHARE_KW), (600, 1, 10_000)]
)
def test_small_shifts_hide_no_larger_use_of_a_site_share(site_count, interval_count, used_kw):
    grid, _ = create_grid(1)
    north, central, south = grid.regions
    window = {"start_interval": START_INTERVAL + 75, "interval_count": interval_count}
    central.commit(
        [grid.create_request(SOUTH, 1, site_key=key, **window) for key in range(site_count)]
    )
    grid.book_shift(central, south, used_kw, start_interval=DISTANT_INTERVAL, site_key=1000)
    grid.log_hints(north)

    assert book_flexible_shift(grid, site_key=1000) == 1


@pytest.mark.parametrize(("power_kw", "expected_mask"), [(30_000, 1), (30_001, 0)])
def test_route_of_a_plain_request_respects_the_site_share(power_kw, expected_mask):
    grid, _ = create_grid(70_000)
    routing = grid.regions[0].machine.routing
    request = grid.create_request(SOUTH, power_kw, DISTANT_INTERVAL, site_key=1)

    add_route_hints(routing.routes, routing.weights, create_reference(routing.hints), request)

    assert request["route_mask"] == expected_mask


def test_site_ranges_are_valid_only_whole_and_from_version_5():
    grid, _ = create_grid()
    (hint,) = encode_hints(grid.regions[1].machine.arrays, [CENTRAL_TO_SOUTH], 1).values()

    assert is_valid_hint(hint, 5)
    assert not is_valid_hint(hint, 4)
    assert not is_valid_hint(hint[:-4], 5)


def measure_hint_seconds(site_count):
    """Return the CPU time of a hint for a full line on which each site has a long shift."""
    grid = ScriptedGrid(sharing=SharingSettings(site_percent=25))
    central = grid.regions[1]
    window = {"start_interval": START_INTERVAL + 80, "interval_count": 490}
    central.commit(
        [
            grid.create_request(SOUTH, 400_000 // site_count, site_key=key, **window)
            for key in range(site_count)
        ]
    )

    def encode_hint():
        encode_hints(central.machine.arrays, [CENTRAL_TO_SOUTH], 1)

    return min(timeit.repeat(encode_hint, timer=time.thread_time, repeat=20, number=1))


def test_hint_of_a_full_line_takes_bounded_time():
    assert measure_hint_seconds(8000) < 5 * measure_hint_seconds(500)
