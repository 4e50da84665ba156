"""Flexible requests that a transit line refuses for its capacity, a quota or a share."""

import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import SetQuota
from tests.reservations import scripted
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)
from tests.reservations.test_site_hints import DISTANT_INTERVAL, SHARE_KW, create_grid

CONTENDED, QUOTA = (Status.REFUSED, Reason.CONTENDED), (Status.REFUSED, Reason.QUOTA)
CAPACITY = (Status.REFUSED, Reason.CAPACITY)
# North reaches south through central, or through a fourth region.
SQUARE = (*CHAIN, (0, 3), (3, SOUTH))
NORTH_TO_FOURTH, FOURTH_TO_SOUTH = 4, 6


def create_request(grid, power_kw=SHARE_KW, site_key=1, max_delay_intervals=5, **options):
    options |= {"site_key": site_key, "max_delay_intervals": max_delay_intervals}
    return grid.create_request(SOUTH, power_kw, DISTANT_INTERVAL, **options)


def request_shift(grid, *arguments, **options):
    """Return the delay of an accepted shift from north, or else its status and reason."""
    response = grid.decide(grid.regions[0], create_request(grid, *arguments, **options))
    if response["status"] == Status.ACCEPTED:
        return int(response["start_interval"]) - DISTANT_INTERVAL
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

    outcomes = [request_shift(grid, 10) for _ in range(4)]

    last_outcome = 0 if restricted_count == 1 else QUOTA
    first_outcome = 0 if has_hints and restricted_count == 1 else CONTENDED
    assert outcomes == [first_outcome, last_outcome] * 2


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


def set_quota(grid, owner, direction, quota_kw):
    change = create_change(SetQuota, direction, operator_index=0, quota_kw=quota_kw)
    grid.regions[owner].commit(changes=[change])


def retry_shift(grid, max_attempt_count=3, **options):
    """Return the first outcome of `request_shift` that is not CONTENDED, or else CONTENDED."""
    outcomes = (request_shift(grid, **options) for _ in range(max_attempt_count))
    return next((each for each in outcomes if each != CONTENDED), CONTENDED)


@pytest.mark.parametrize("has_alternative", [False, True])
def test_vote_corrects_a_remembered_range_that_a_cancellation_has_split(has_alternative):
    grid = create_unhinted_grid([0, 1, 2, 4, 5])
    north, central, south = grid.regions
    shift = grid.book_shift(central, south, SHARE_KW, start_interval=DISTANT_INTERVAL + 3)
    if has_alternative:
        grid.book_shift(north, central, SHARE_KW, start_interval=DISTANT_INTERVAL + 6)
    options = {"max_delay_intervals": 5 + has_alternative}
    assert request_shift(grid, **options) == (CONTENDED if has_alternative else QUOTA)

    grid.decide(central, shift, Kind.CANCEL)

    assert retry_shift(grid, **options) == 3


@pytest.mark.parametrize("first_line", [(NORTH, NORTH_TO_CENTRAL), (CENTRAL, CENTRAL_TO_SOUTH)])
def test_request_after_a_quota_answer_uses_a_raised_quota_on_its_second_route(first_line):
    grid = ScriptedGrid(lines=SQUARE)
    set_quota(grid, *first_line, 1)
    set_quota(grid, 3, FOURTH_TO_SOUTH, 1)
    assert retry_shift(grid) == QUOTA

    set_quota(grid, 3, FOURTH_TO_SOUTH, SHARE_KW)
    grid.log_hints(grid.regions[NORTH])

    assert retry_shift(grid) == 0


@pytest.mark.parametrize(("max_delay_intervals", "expected_outcome"), [(39, QUOTA), (40, 40)])
def test_retries_end_with_more_excluded_ranges_than_a_bucket_has(
    max_delay_intervals, expected_outcome
):
    grid = create_unhinted_grid(range(0, 40, 2))
    for delay in range(1, 40, 2):
        grid.book_shift(*grid.regions[:2], SHARE_KW, start_interval=DISTANT_INTERVAL + delay)

    assert retry_shift(grid, 21, max_delay_intervals=max_delay_intervals) == expected_outcome


def test_votes_before_an_acceptance_do_not_hide_a_raised_quota():
    grid = ScriptedGrid(lines=SQUARE)
    set_quota(grid, CENTRAL, CENTRAL_TO_SOUTH, 1)
    assert retry_shift(grid, power_kw=10) == 0

    set_quota(grid, CENTRAL, CENTRAL_TO_SOUTH, 10)
    set_quota(grid, 3, FOURTH_TO_SOUTH, 1)

    assert retry_shift(grid, power_kw=10) == 0


def fill_line(grid, source, destination, delays=(0,)):
    """Book the whole line between two adjacent regions for other sites."""
    for delay in delays:
        for site_key in range(2, 6):
            options = {"start_interval": DISTANT_INTERVAL + delay, "site_key": site_key}
            grid.book_shift(grid.regions[source], grid.regions[destination], SHARE_KW, **options)


@pytest.mark.parametrize("has_hints", [False, True])
@pytest.mark.parametrize(
    ("used_delays", "full_delays", "expected_outcome"),
    [
        ([0], [1], QUOTA),
        ([1], [0], QUOTA),
        ([0, 2], [1, 3], QUOTA),
        ([], [0, 1], CAPACITY),
    ],
)
def test_retries_end_if_each_start_is_full_or_excluded_by_a_share(
    used_delays, full_delays, expected_outcome, has_hints
):
    grid = create_unhinted_grid(used_delays)
    fill_line(grid, CENTRAL, SOUTH, full_delays)
    if has_hints:
        grid.log_hints(grid.regions[NORTH])
    start_count = len(used_delays) + len(full_delays)

    assert retry_shift(grid, 5, max_delay_intervals=start_count - 1) == expected_outcome
    assert retry_shift(grid, 5, max_delay_intervals=start_count) == start_count


ROUTE_LINES = [
    [(NORTH, CENTRAL, NORTH_TO_CENTRAL), (CENTRAL, SOUTH, CENTRAL_TO_SOUTH)],
    [(NORTH, 3, NORTH_TO_FOURTH), (3, SOUTH, FOURTH_TO_SOUTH)],
]


@pytest.mark.parametrize("has_hints", [False, True])
@pytest.mark.parametrize("has_quota", [False, True])
@pytest.mark.parametrize("other_hop", [0, 1])
@pytest.mark.parametrize("full_hop", [0, 1])
@pytest.mark.parametrize("full_route", [0, 1])
def test_retries_end_if_one_route_is_full_and_the_other_is_full_or_has_a_quota(
    full_route, full_hop, other_hop, has_quota, has_hints
):
    grid = ScriptedGrid(lines=SQUARE)
    fill_line(grid, *ROUTE_LINES[full_route][full_hop][:2])
    owner, importer, direction = ROUTE_LINES[1 - full_route][other_hop]
    if has_quota:
        set_quota(grid, owner, direction, 1)
    else:
        fill_line(grid, owner, importer)
    if has_hints:
        grid.log_hints(grid.regions[NORTH])

    outcomes = [retry_shift(grid, max_delay_intervals=0, min_power_kw=10) for _ in range(2)]

    assert outcomes == [QUOTA if has_quota else CAPACITY] * 2


def test_remembered_capacity_vote_refuses_nothing():
    grid = create_unhinted_grid([])
    north, central, south = grid.regions
    fill_line(grid, NORTH, CENTRAL, [1])
    window = {"start_interval": DISTANT_INTERVAL}
    rivals = [grid.book_shift(central, south, SHARE_KW, site_key=k, **window) for k in range(2, 6)]
    assert request_shift(grid, max_delay_intervals=1) == CONTENDED

    grid.decide(central, rivals[0], Kind.CANCEL)

    assert request_shift(grid, max_delay_intervals=1) == 0
    assert north.get_reserved_kw(NORTH_TO_CENTRAL, DISTANT_INTERVAL) == SHARE_KW


def test_entry_of_version_5_replays_a_capacity_vote_to_contended(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    grid = create_unhinted_grid([])
    fill_line(grid, CENTRAL, SOUTH, [0, 1])

    assert retry_shift(grid, max_delay_intervals=1) == CONTENDED


def obstruct_line(grid, line, reason):
    """Make `line` refuse site 1 for `reason`, and return a function that reverts that."""
    owner, importer = grid.regions[line[0]], grid.regions[line[1]]
    shifts = [
        grid.book_shift(owner, importer, SHARE_KW, start_interval=DISTANT_INTERVAL, site_key=key)
        for key in (range(2, 6) if reason == CAPACITY else [1])
    ]
    return lambda: grid.decide(owner, shifts[0], Kind.CANCEL)


@pytest.mark.parametrize("is_second_hinted", [False, True])
@pytest.mark.parametrize("second_reason", [CAPACITY, QUOTA])
@pytest.mark.parametrize("first_reason", [CAPACITY, QUOTA])
def test_vote_of_abandoned_retries_does_not_hide_a_freed_route(
    first_reason, second_reason, is_second_hinted
):
    grid = ScriptedGrid(lines=SQUARE, sharing=SharingSettings(site_percent=25))
    options = {"max_delay_intervals": 0, "min_power_kw": 10}
    free_first_route = obstruct_line(grid, ROUTE_LINES[0][1], first_reason)
    assert request_shift(grid, **options) == CONTENDED

    free_first_route()
    grid.log_hints(grid.regions[NORTH])
    obstruct_line(grid, ROUTE_LINES[1][1], second_reason)
    if is_second_hinted:
        grid.log_hints(grid.regions[NORTH])
    grid.time_ms += 250

    assert retry_shift(grid, **options) == 0


@pytest.mark.parametrize("second_reason", [CAPACITY, QUOTA])
@pytest.mark.parametrize("first_reason", [CAPACITY, QUOTA])
def test_slow_retries_end_if_the_hints_confirm_their_votes(first_reason, second_reason):
    grid = ScriptedGrid(lines=SQUARE, sharing=SharingSettings(site_percent=25))
    obstruct_line(grid, ROUTE_LINES[0][1], first_reason)
    obstruct_line(grid, ROUTE_LINES[1][1], second_reason)
    outcomes = []
    while len(outcomes) < 3 and outcomes[-1:] in ([], [CONTENDED]):
        grid.time_ms += 10_000
        grid.log_hints(grid.regions[NORTH])
        outcomes.append(request_shift(grid, max_delay_intervals=0, min_power_kw=10))

    assert outcomes[-1] == (QUOTA if QUOTA in (first_reason, second_reason) else CAPACITY)


def test_outdated_vote_does_not_hide_a_start_whose_first_line_is_only_held():
    grid = create_unhinted_grid([])
    north, central, south = grid.regions
    fill_line(grid, NORTH, CENTRAL)
    start, site_keys = DISTANT_INTERVAL + 1, range(2, 6)
    window = {"start_interval": start}
    rivals = [grid.book_shift(central, south, SHARE_KW, site_key=k, **window) for k in site_keys]
    assert request_shift(grid, max_delay_intervals=1) == CONTENDED
    grid.decide(central, rivals[0], Kind.CANCEL)
    grid.log_hints(north)
    grid.time_ms += 250
    north.commit([grid.create_request(CENTRAL, SHARE_KW, start, site_key=k) for k in site_keys])

    request = create_request(grid, max_delay_intervals=1)
    north.commit([request])

    assert north.get_last_response(request)["reason"] == Reason.CONTENDED
