"""Open bugs in which a missing or truncated hint reads as free capacity."""

import numpy as np
import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, SITE_INDEX_BITS, Reason, Status
from cerise.reservations.table.layout import RING_MASK
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_cold_start import get_rejection_cause
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    SOUTH,
    change_fields,
)
from tests.reservations.test_hints import FAR
from tests.reservations.test_schedules import commit_change, create_schedule
from tests.reservations.test_sinks import NAME, book_sink, request_sink, send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior

WEST, EAST = 3, 4


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a truncated hint omits the shares")
def test_hint_under_a_quarter_hour_schedule_does_not_exceed_the_operator_share():
    """Case `capacity_wrong_under_schedule`."""
    grid = ScriptedGrid(sharing=SharingSettings(operator_percent=50))
    north, central, _ = grid.regions
    limits_kw = [300_000 + 20_000 * (index % 5) for index in range(HORIZON_INTERVAL_COUNT // 3)]
    commit_change(central, create_schedule(*limits_kw, length=3))
    grid.exchange_messages()

    grid.log_hints(north)

    hints, position = north.machine.routing.hints, FAR & RING_MASK
    free_kw, has_allowance, allowed_kw = (array[CENTRAL_TO_SOUTH] for array in hints[:3])
    hinted_kw = int(free_kw[position])
    if has_allowance[0]:
        hinted_kw = min(hinted_kw, int(allowed_kw[0, position]))
    assert hinted_kw > 0
    response = grid.decide(north, grid.create_request(SOUTH, hinted_kw, FAR))
    with check_required_behavior():
        assert (Status(response["status"]), Reason(response["reason"])) == (
            Status.ACCEPTED,
            Reason.NONE,
        )


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a closed region's hints show room")
def test_shift_avoids_a_transit_region_in_its_cold_start():
    """Case `restarting_transit_blocks_other_routes`."""
    grid = SimulatedGrid(0, lines=(*CHAIN, (NORTH, WEST), (WEST, SOUTH), (CENTRAL, EAST)))

    def request_shifts():
        shifts = []
        for _ in range(4):
            shifts.append(grid.request_shift(NORTH, SOUTH, 1000))
            grid.simulation.run_for(0.25)
        return {shift.last_status for shift in shifts}

    for node in (*grid.groups[CENTRAL].nodes, *grid.groups[EAST].nodes):
        node.crash()
    grid.simulation.run_for(1)
    assert request_shifts() == {Status.ACCEPTED}
    for node in grid.groups[CENTRAL].nodes:
        node.start()
    grid.simulation.run_for(2)
    assert get_rejection_cause(grid) == "cold_start"

    statuses = request_shifts()

    with check_required_behavior():
        assert statuses == {Status.ACCEPTED}


def retry_after_refusals(refusal_count):
    """Return the reason of a retry, before which another operator gets `refusal_count` refusals."""
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    send_offer(grid, 1000)
    book_sink(grid, 1000, interval_count=6)
    assert request_sink(grid, 1000, max_delay_intervals=9)["reason"] == Reason.CONTENDED
    request = grid.create_request(SOUTH, 1, sink=NAME, max_delay_intervals=9)
    for indexes in np.split(np.arange(refusal_count), 12):
        fields = {"id_low": 2**40 + indexes, "site_key": 1 << SITE_INDEX_BITS | indexes}
        north.commit([change_fields(request.repeat(len(indexes)), **fields)])
        grid.exchange_messages()
    return Reason(request_sink(grid, 1000, max_delay_intervals=9)["reason"])


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="all sites share one table of votes")
def test_flexible_request_finds_a_later_start_of_a_sink_beside_other_refusals():
    """Case `evicted_votes_starve_flexible_request`."""
    assert retry_after_refusals(12) == Reason.NONE

    reason = retry_after_refusals(12_000)

    with check_required_behavior():
        assert reason == Reason.NONE
