"""Open bugs of curtailment, shares, events and exports."""

import numpy as np
import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import INTERVAL_MS, Kind, Status
from cerise.protocol.control import ReadEvents, ReadTotals, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.search_queues import SearchQueues
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.state.batch import create_configuration
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, create_alliance

DISTANT_INTERVAL = START_INTERVAL + 400


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def list_event_ids(region, **fields):
    page = create_job(region.machine, ReadEvents(filter=ShiftFilter(**fields)))()
    return np.frombuffer(page.rows, SHIFT_DTYPE)["id_low"].tolist()


@mark_known_issue("the feed starts after the latest deleted event")
@pytest.mark.parametrize("include_refused", [False, True])
def test_feed_keeps_the_events_of_a_retained_shift(include_refused):
    grid = ScriptedGrid(
        admission_window_seconds=5, refusal_retention_seconds=5, retention_seconds=5
    )
    _, central, south = grid.regions
    retained = grid.book_shift(central, south, 1, start_interval=DISTANT_INTERVAL)
    central.take_snapshot()
    grid.decide(central, grid.create_request(south.index, 500_000 if include_refused else 1))
    for _ in range(3):
        central.take_snapshot()
        grid.time_ms += 10 * INTERVAL_MS
        central.commit()
    assert retained["id_low"].item() in list_event_ids(central, include_refused=include_refused)


@mark_known_issue("a transit region answers without the shifts whose decision it awaits")
def test_transit_summary_has_an_accepted_shift():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    north.submit(grid.create_request(south.index, 300))
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    call = ReadTotals(filter=ShiftFilter(direction=CENTRAL_TO_SOUTH))
    assert create_job(central.machine, call)() == create_job(north.machine, call)()


def test_cancellation_in_another_region_is_no_event():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    central.submit(grid.book_shift(north, south, 1), Kind.CANCEL)
    assert list_event_ids(central) == []


@mark_known_issue("only shifts that were booked under a site share count toward it")
def test_new_site_share_counts_earlier_shifts():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 200_000, start_interval=DISTANT_INTERVAL)
    alliance = create_alliance(revision=2, sharing=SharingSettings(site_percent=25))
    central.commit(configuration=create_configuration(alliance, central.index))
    request = grid.create_request(south.index, 100_000, DISTANT_INTERVAL)
    assert grid.decide(central, request)["status"] == Status.REFUSED


@mark_known_issue("hints omit a site's share")
def test_flexible_request_avoids_a_used_site_share():
    grid = ScriptedGrid(sharing=SharingSettings(site_percent=25))
    north, central, south = grid.regions
    grid.book_shift(central, south, 100_000, start_interval=DISTANT_INTERVAL)
    grid.log_hints(north)
    request = grid.create_request(south.index, 100_000, DISTANT_INTERVAL, max_delay_intervals=1)
    assert grid.decide(north, request)["status"] == Status.ACCEPTED


@mark_known_issue("an attestation unpairs the shifts in one region only")
def test_replacement_counts_once_after_an_attestation():
    grid = ScriptedGrid()
    north, central, south = grid.regions
    first = grid.book_shift(north, south, 300)
    second = grid.book_shift(north, south, 300, replaces=first)
    north.commit(directives=create_directives(Kind.ATTEST, north.index, first))
    grid.decide(north, grid.create_request(south.index, 300, replaces=second))
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300


@mark_known_issue("held_mwh includes the power that a replacement has taken over")
def test_held_energy_excludes_that_of_the_replacement():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 300, replaces=grid.book_shift(central, south, 300))
    totals = create_job(central.machine, ReadTotals())().totals
    assert sum(total.held_mwh for total in totals) == 0


@mark_known_issue("a cheap request overtakes its site's deferred ones")
def test_batch_enters_the_log_in_order():
    grid = ScriptedGrid()
    north, _, south = grid.regions
    requests = [grid.create_request(south.index, 1, interval_count=n) for n in [480] * 999 + [1]]
    payload = b"".join(request.tobytes() for request in requests)
    admitted = SearchQueues(north.machine, north, 1).exchange_requests(bytearray(payload), 0)
    is_in_order = payload.startswith(admitted)
    assert is_in_order
