"""A forced recovery applies a cut-off leader's entries, which its successor had replaced.

That takes a disk from before cluster version 5, whose entries record no commit index.
"""

import contextlib
from unittest.mock import patch

import numpy as np
import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import ReadEvents, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.leader.background_scans import BackgroundScans
from cerise.reservations.queries.jobs import create_job
from tests.reservations import scripted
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


@pytest.fixture(params=[5, 6], autouse=True)
def recovery_version(request, monkeypatch):
    """Such a disk has no shift of version 6, but its recovery can run under that version."""
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 5)
    monkeypatch.setattr(Survivor, "recovery_version", request.param)


@contextlib.contextmanager
def write_version_4():
    """Have scripted regions write entries as release 0.3.0 did, which had no repair scan."""
    with (
        patch("tests.reservations.scripted.FORMAT_VERSION", 4),
        patch.object(BackgroundScans, "_start_routeless_scan"),
    ):
        yield


class Survivor:
    """The disk of a cut-off leader. Entries within its `with` block reach no other disk."""

    recovery_version = None

    def __init__(self, region):
        self._region = region

    def __enter__(self):
        self._committed = self._region.take_snapshot()
        return self

    def __exit__(self, *_):
        with write_version_4():
            self._region.commit()
        self._snapshot = self._region.take_snapshot()
        self._contents = dict(self._region.files.contents)
        self._region.restore_snapshot(self._committed)

    def force_recovery(self):
        self._region.files.contents.update(self._contents)
        if scripted.FORMAT_VERSION == 5 and self.recovery_version is not None:
            scripted.FORMAT_VERSION = self.recovery_version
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


def check_agreement(grid, request):
    assert grid.count_open_shifts() == 0
    shift_id = request["id_low"].item()
    expected = read_export(grid.regions[0].machine)[shift_id]
    for region in grid.regions * 2:
        assert read_export(region.machine)[shift_id] == expected
        page = create_job(region.machine, ReadEvents(filter=ShiftFilter(), cursor=0))()
        events = np.frombuffer(page.rows, SHIFT_DTYPE)
        if expected.status == Status.ACCEPTED:
            assert not events[events["id_low"] == shift_id]["ended_timestamp"].any()
        check_totals(region.machine)
        region.restore_snapshot(region.take_snapshot())


@pytest.mark.parametrize("lost_request", [None, Kind.CANCEL, Kind.RESERVE])
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_withdrawn_replacement_leaves_the_committed_settlement(lost_request, is_interrupted):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    window = {"start_interval": START_INTERVAL, "interval_count": 6}
    base = grid.book_shift(north, south, 300_000, **window)
    replacement = grid.create_request(SOUTH, 1000, replaces=base, **window)
    north.submit(replacement)
    with Survivor(north) as survivor:
        collect_votes(grid)
    north.time_out(replacement)
    grid.exchange_messages()
    grid.time_ms += 60_000
    if lost_request == Kind.RESERVE:
        grid.book_shift(north, central, 2000, replaces=base, **window)
    if lost_request is not None:
        grid.decide(north, base, Kind.CANCEL)
    base_id = base["id_low"].item()
    expected = read_export(north.machine)[base_id], list_reserved_kw(grid)
    north.revocations.clear()

    survivor.force_recovery()
    assert north.submit(base, Kind.CANCEL)["reason"] == Reason.REBUILDING
    if is_interrupted:
        resend_records(grid, excluded=[south])
        force_recovery(north, north.take_snapshot())

    for _ in range(2):
        resend_records(grid)
        grid.decide(north, replacement, Kind.ACKNOWLEDGE_REVOCATION)
        check_agreement(grid, base)
        assert (read_export(north.machine)[base_id], list_reserved_kw(grid)) == expected
        force_recovery(north, north.take_snapshot())
    if lost_request is None:
        assert base_id not in [revocation["id_low"] for revocation in north.revocations]


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("is_transit_recovered", [False, True])
def test_uncontradicted_termination_reaches_every_region(
    is_replaced, is_reported, is_transit_recovered
):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    central_backup = central.take_snapshot()
    base = grid.book_shift(north, south, 300_000)
    with Survivor(north) as survivor:
        if is_replaced:
            north.submit(grid.create_request(SOUTH, 1000, replaces=base))
            collect_votes(grid)
        else:
            north.submit(base, Kind.CANCEL)
        if is_reported:
            north.send_to(south)
        expected = read_export(north.machine)[base["id_low"].item()]
    grid.time_ms += 60_000

    survivor.force_recovery()
    if is_transit_recovered:
        force_recovery(central, central_backup)
    resend_records(grid)

    status = Status.REVOKED if is_replaced else Status.CANCELLED
    assert read_export(central.machine)[base["id_low"].item()] == expected._replace(status=status)
    if is_replaced:
        grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    check_agreement(grid, base)


def test_activation_finishes_a_cancellation_that_a_version_4_rebuild_left_without_a_route():
    with write_version_4():
        grid = ScriptedGrid()
        north, _, south = grid.regions
        request = grid.create_request(SOUTH, 300_000)
        with Survivor(north) as survivor:
            north.submit(request, Kind.CANCEL)
        grid.decide(north, request)
        survivor.force_recovery()
        resend_records(grid)
        assert north.get_status(request) == Status.CANCELLING

    resend_records(grid)

    response = north.submit(request, Kind.LOOKUP)
    assert response[["status", "destination"]].item() == (Status.CANCELLED, south.index)
    assert not any(list_reserved_kw(grid))
    check_agreement(grid, request)


def test_activation_restores_the_route_of_a_revocation_from_a_version_4_rebuild():
    with write_version_4():
        grid = ScriptedGrid()
        north, central, _ = grid.regions
        request = grid.create_request(SOUTH, 300_000)
        with Survivor(north) as survivor:
            grid.time_ms += 5000
            north.submit(request, Kind.CANCEL)
            grid.time_ms -= 5000
        grid.decide(north, request)
        grid.book_shift(north, central, 1000, replaces=request)
        grid.time_ms += 6000
        survivor.force_recovery()
        resend_records(grid)

    resend_records(grid)

    response = north.submit(request, Kind.LOOKUP)
    assert response[["status", "destination"]].item() == (Status.REVOKED, SOUTH)
