"""A forced recovery applies a cut-off leader's entries, which its successor had replaced.

That takes a disk from before cluster version 5, whose entries record no commit index.
"""

import pytest

from cerise.protocol.codes import Kind, Reason, Status
from tests.reservations.exports import check_totals, read_export
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    TRIANGLE,
)


class Survivor:
    """The disk of a cut-off leader. Entries within its `with` block reach no other disk."""

    def __init__(self, region):
        self._region = region

    def __enter__(self):
        self._committed = self._region.take_snapshot()
        return self

    def __exit__(self, *_):
        self._snapshot = self._region.take_snapshot()
        self._contents = dict(self._region.files.contents)
        self._region.restore_snapshot(self._committed)

    def force_recovery(self):
        self._region.files.contents.update(self._contents)
        force_recovery(self._region, self._snapshot)


def get_booking(region, request):
    names = ["status", "power_kw", "start_interval", "destination", "route"]
    return str(region.submit(request, Kind.LOOKUP)[names].item())


def list_reserved_kw(grid):
    return [
        region.get_reserved_kw(direction, START_INTERVAL + offset)
        for region in grid.regions
        for direction in region.machine.lines.initial_limits_kw
        for offset in range(2, 6)
    ]


def collect_votes(grid):
    north, *participants = grid.regions
    for participant in participants:
        north.send_to(participant)
        participant.send_to(north)


@pytest.mark.parametrize(
    "options",
    [{}, {"max_delay_intervals": 3}, {"min_power_kw": 1}, {"alternatives": [CENTRAL]}],
    ids=str,
)
@pytest.mark.parametrize("lines", [{}, {"lines": TRIANGLE}], ids=["chain", "triangle"])
def test_acceptance_replaces_an_uncommitted_decision(options, lines):
    grid = ScriptedGrid(**lines)
    north, _, south = grid.regions
    earlier = grid.book_shift(north, south, 300_000)
    request = grid.create_request(SOUTH, 300_000, **options)
    with Survivor(north) as survivor:
        north.submit(request)
    grid.decide(north, earlier, Kind.CANCEL)
    assert grid.decide(north, request)["status"] == Status.ACCEPTED
    expected = get_booking(north, request), list_reserved_kw(grid), read_export(north.machine)

    survivor.force_recovery()
    assert north.submit(request, Kind.LOOKUP)["status"] in (Status.REJECTED, Status.PENDING)
    resend_records(grid)

    for _ in range(2):
        actual = get_booking(north, request), list_reserved_kw(grid), read_export(north.machine)
        assert actual == expected
        assert grid.count_open_shifts() == 0
        for region in grid.regions:
            check_totals(region.machine)
            region.restore_snapshot(region.take_snapshot())


@pytest.mark.parametrize("is_commit_delivered", [True, False])
def test_uncommitted_timeout_does_not_free_an_accepted_shift(is_commit_delivered):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    with Survivor(north) as survivor:
        north.time_out(request)
    collect_votes(grid)
    assert north.get_status(request) == Status.ACCEPTED
    if is_commit_delivered:
        north.send_to(south)

    survivor.force_recovery()
    resend_records(grid)

    expected = (Status.REVOKED, Reason.REGION_RECOVERED)
    if is_commit_delivered:
        expected = (Status.ACCEPTED, Reason.NONE)
    assert north.submit(request, Kind.LOOKUP)[["status", "reason"]].item() == expected
    assert north.get_reserved_kw(NORTH_TO_CENTRAL) == 300_000
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_committed_time_replaces_that_of_an_uncommitted_acceptance(is_cancelled):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000, START_INTERVAL)
    north.submit(request)
    with Survivor(north) as survivor:
        collect_votes(grid)
    grid.time_ms += 60_000
    collect_votes(grid)
    if is_cancelled:
        grid.time_ms += 60_000
        north.submit(request, Kind.CANCEL)
    north.send_to(south)
    expected = read_export(south.machine)

    survivor.force_recovery()
    resend_records(grid, excluded=[south])
    central.take_snapshot()
    resend_records(grid)

    for region in grid.regions:
        assert read_export(region.machine) == expected
        check_totals(region.machine)


def test_undecided_shift_holds_the_route_that_its_participants_hold():
    grid = ScriptedGrid(lines=TRIANGLE)
    north, _, south = grid.regions
    earlier = grid.book_shift(north, south, 300_000)
    request = grid.create_request(SOUTH, 300_000)
    with Survivor(north) as survivor:
        north.submit(request)
    grid.decide(north, earlier, Kind.CANCEL)
    north.submit(request)
    collect_votes(grid)

    survivor.force_recovery()
    resend_records(grid)

    assert north.get_status(request) == Status.REVOKED
    assert north.get_reserved_kw(NORTH_TO_SOUTH) == 300_000
    north.submit(request, Kind.ACKNOWLEDGE_REVOCATION)
    grid.exchange_messages()
    assert not any(list_reserved_kw(grid))
    assert grid.count_open_shifts() == 0


def test_acceptance_keeps_a_cancellation_that_overtook_the_request():
    grid = ScriptedGrid()
    north, _, _ = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    with Survivor(north) as survivor:
        north.submit(request, Kind.CANCEL)
    grid.decide(north, request)

    survivor.force_recovery()
    resend_records(grid)

    assert north.submit(request, Kind.LOOKUP)[["status", "power_kw"]].item() == (
        Status.CANCELLED,
        300_000,
    )
    assert not any(list_reserved_kw(grid))
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_uncommitted_acceptance_of_a_refused_shift_is_not_settled(is_cancelled):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    with Survivor(north) as survivor:
        collect_votes(grid)
        if is_cancelled:
            grid.time_ms += 1000
            north.submit(request, Kind.CANCEL)
    north.time_out(request)
    north.send_to(central)

    survivor.force_recovery()
    for _ in range(3):
        assert north.get_status(request) != Status.ACCEPTED
        for region in (central, south, north):
            grid.exchange_messages()
            assert north.get_status(request) != Status.ACCEPTED
            region.run_bulk_work()
    grid.exchange_messages()

    assert north.get_status(request) == Status.REVOKED
    grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)
    for region in grid.regions:
        assert [row.energy_mwh for row in read_export(region.machine).values()] == [0]
        check_totals(region.machine)
    assert not any(list_reserved_kw(grid))
    assert grid.count_open_shifts() == 0


@pytest.mark.xfail(reason="the earlier ending wins", raises=AssertionError, strict=True)
def test_committed_time_replaces_that_of_an_uncommitted_cancellation():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    request = grid.book_shift(north, south, 300_000, start_interval=START_INTERVAL)
    with Survivor(north) as survivor:
        north.submit(request, Kind.CANCEL)
    grid.time_ms += 60_000
    grid.decide(north, request, Kind.CANCEL)
    expected = read_export(north.machine)

    survivor.force_recovery()
    resend_records(grid)

    assert read_export(north.machine) == expected


@pytest.mark.xfail(reason="no merge removes an ending", raises=AssertionError, strict=True)
def test_uncommitted_acceptance_of_a_refused_replacement_keeps_the_old_shift():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    base = grid.book_shift(north, south, 300_000)
    replacement = grid.create_request(SOUTH, 1000, replaces=base)
    north.submit(replacement)
    with Survivor(north) as survivor:
        collect_votes(grid)
    north.time_out(replacement)
    grid.exchange_messages()

    survivor.force_recovery()
    resend_records(grid)

    assert north.get_status(base) == Status.ACCEPTED
