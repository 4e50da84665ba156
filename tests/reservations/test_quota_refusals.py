"""Flexible requests that a transit line refuses for a quota or share which its hint omits."""

import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import SetQuota
from tests.reservations import scripted
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, CHAIN, SOUTH, create_change
from tests.reservations.test_site_hints import DISTANT_INTERVAL, SHARE_KW, create_grid

CONTENDED, QUOTA = (Status.REFUSED, Reason.CONTENDED), (Status.REFUSED, Reason.QUOTA)
# North reaches south through central, or through a fourth region.
SQUARE = (*CHAIN, (0, 3), (3, SOUTH))
FOURTH_TO_SOUTH = 6


def create_request(grid, power_kw=SHARE_KW, site_key=1, max_delay_intervals=5, **options):
    options |= {"site_key": site_key, "max_delay_intervals": max_delay_intervals}
    return grid.create_request(SOUTH, power_kw, DISTANT_INTERVAL, **options)


def request_shift(grid, *arguments, **options):
    """Return the delay of an accepted shift from north, or else its status and reason."""
    response = grid.decide(grid.regions[0], create_request(grid, *arguments, **options))
    if response["status"] == Status.ACCEPTED:
        return response["start_interval"] - DISTANT_INTERVAL
    return response[["status", "reason"]].item()


def create_unhinted_grid(used_delays, **options):
    """Site 1 uses its share of the transit line in these intervals, and north has no hint."""
    grid = ScriptedGrid(sharing=SharingSettings(site_percent=25), **options)
    for delay in used_delays:
        window = {"start_interval": DISTANT_INTERVAL + delay}
        grid.book_shift(grid.regions[CENTRAL], grid.regions[SOUTH], SHARE_KW, **window)
    return grid


@pytest.mark.parametrize("is_restarted", [False, True])
def test_flexible_request_avoids_a_site_share_among_many_equally_used_ones(is_restarted):
    grid, _ = create_grid(10)
    north, central, _ = grid.regions
    central.commit(
        [grid.create_request(SOUTH, 10, DISTANT_INTERVAL, site_key=key) for key in range(2, 600)]
    )
    grid.log_hints(north)

    assert request_shift(grid) == CONTENDED
    grid.log_hints(north)
    if is_restarted:
        north.restore_snapshot(north.take_snapshot())
    assert request_shift(grid) == 1


@pytest.mark.parametrize(
    ("used_delays", "interval_count", "expected_outcomes"),
    [
        (range(5), 1, [CONTENDED, 5]),
        (range(6), 1, [QUOTA, QUOTA]),
        ([1, 3], 2, [CONTENDED, 4]),
        ([1, 3, 5], 2, [QUOTA]),
        ([2, 4], 3, [CONTENDED, 5]),
        ([2, 4, 7], 3, [QUOTA]),
    ],
)
def test_one_vote_excludes_every_start_up_to_the_next_that_fits(
    used_delays, interval_count, expected_outcomes
):
    grid = create_unhinted_grid(used_delays)

    outcomes = [request_shift(grid, interval_count=interval_count) for _ in expected_outcomes]

    assert outcomes == expected_outcomes


def test_vote_also_excludes_earlier_starts():
    grid = create_unhinted_grid(range(6))
    north, central, _ = grid.regions
    grid.book_shift(north, central, SHARE_KW, start_interval=DISTANT_INTERVAL, interval_count=2)

    assert request_shift(grid) == QUOTA


def test_request_above_the_whole_share_learns_quota_at_once():
    grid = create_unhinted_grid([])
    grid.regions[0].commit(changes=[create_change(SetQuota, 0, operator_index=0, quota_kw=10**6)])
    grid.log_hints(grid.regions[0])

    assert request_shift(grid, SHARE_KW + 1, max_delay_intervals=100) == QUOTA


@pytest.mark.parametrize("has_hints", [False, True])
@pytest.mark.parametrize("restricted_count", [1, 2])
def test_retries_end_in_an_acceptance_or_quota_on_several_routes(restricted_count, has_hints):
    grid = ScriptedGrid(lines=SQUARE)
    for region, direction in [(CENTRAL, CENTRAL_TO_SOUTH), (3, FOURTH_TO_SOUTH)][:restricted_count]:
        change = create_change(SetQuota, direction, operator_index=0, quota_kw=1)
        grid.regions[region].commit(changes=[change])
    if has_hints:
        grid.log_hints(grid.regions[0])

    outcomes = [request_shift(grid) for _ in range(3)]

    last_outcome = 0 if restricted_count == 1 else QUOTA
    first_outcome = 0 if has_hints and restricted_count == 1 else CONTENDED
    assert outcomes == [first_outcome, last_outcome, last_outcome]


def test_retry_goes_to_an_alternative_destination():
    grid = create_unhinted_grid(range(6))

    assert [request_shift(grid, alternatives=[CENTRAL]) for _ in range(2)] == [CONTENDED, 0]


def test_concurrent_requests_are_all_contended():
    grid = create_unhinted_grid([0])
    north, requests = grid.regions[0], [create_request(grid, 10) for _ in range(2)]
    north.commit(requests)
    grid.exchange_messages()

    assert [north.get_last_response(each)["reason"] for each in requests] == [Reason.CONTENDED] * 2


def test_retry_avoids_a_refused_start_although_the_first_hold_has_used_up_the_hint():
    grid = create_unhinted_grid([])
    north, central, south = grid.regions
    window = {"start_interval": DISTANT_INTERVAL, "interval_count": 3}
    for site_key in range(2, 5):
        grid.book_shift(central, south, 90_000, site_key=site_key, **window)
    grid.log_hints(north)
    grid.book_shift(central, south, 10, start_interval=DISTANT_INTERVAL)

    outcomes = [request_shift(grid, max_delay_intervals=1, interval_count=2) for _ in range(2)]

    assert outcomes == [CONTENDED, 1]


def test_refusal_affects_no_other_site_or_smaller_request():
    grid, _ = create_grid(10)
    grid.regions[0].commit(hints={CENTRAL_TO_SOUTH: b""})

    assert request_shift(grid) == CONTENDED
    assert [request_shift(grid, site_key=2), request_shift(grid, 10)] == [0, 0]


@pytest.mark.parametrize(
    ("used_count", "elapsed_ms", "expected_delay"), [(1, 0, 1), (1, 60_000, 0), (6, 0, 0)]
)
def test_remembered_vote_expires_and_refuses_nothing(used_count, elapsed_ms, expected_delay):
    grid = create_unhinted_grid([])
    _, central, south = grid.regions
    window = {"start_interval": DISTANT_INTERVAL, "interval_count": used_count}
    shift = grid.book_shift(central, south, SHARE_KW, **window)
    assert request_shift(grid) in (CONTENDED, QUOTA)
    grid.decide(central, shift, Kind.CANCEL)
    grid.time_ms += elapsed_ms

    assert request_shift(grid) == expected_delay


def test_entry_of_version_5_replays_to_quota(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = create_unhinted_grid([0])

    assert [request_shift(grid) for _ in range(2)] == [QUOTA, QUOTA]
