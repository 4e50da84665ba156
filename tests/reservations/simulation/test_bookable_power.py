"""What a gateway computes from its leader's hints is exactly what the regions then accept."""

import random
from collections import Counter

import pytest

from cerise.config.sharing import SharingSettings
from cerise.config.topology import LAST_INTERFACE_COUNTER, Interface
from cerise.errors import UnavailableError
from cerise.gateway.capacity import CapacitySnapshot
from cerise.protocol.capacity import (
    BOOKABLE_INTERVAL_COUNT,
    ReadCapacity,
    ReadHints,
    compute_window_power,
)
from cerise.protocol.codes import Status
from cerise.protocol.control import SetClosed, SetLimit, SetQuota
from cerise.reservations.peers import sending
from tests.gateway.test_capacity_copy import create_site
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_line_changes import call_leader
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.support import CENTRAL, NORTH, SOUTH, TRIANGLE, create_change

# Powers of two digits are not rounded.
LIMIT_KW = 99


def read_power(grid, source, destination, start, count=1, site_index=0):
    grid.simulation.run_for(0.25)
    snapshot = CapacitySnapshot(
        call_leader(grid, ReadHints(), region=source), grid.alliance.topology
    )
    call = ReadCapacity(destination=destination, start_interval=start, interval_count=count)
    report = snapshot.create_report(create_site(site_index), call)
    return compute_window_power(report.routes[destination])


def is_accepted(grid, *arguments, **options):
    shift = grid.request_shift(*arguments, **options)
    grid.simulation.run_until(lambda: shift.statuses)
    return shift.statuses == {Status.ACCEPTED}


@pytest.mark.parametrize("seed", range(2))
def test_shown_power_is_accepted_and_one_more_kilowatt_is_refused(seed):
    generator, counts = random.Random(seed), Counter()
    lines = (*TRIANGLE, (2, 3))
    directions = [ends[::step] for ends in lines for step in (1, -1)]
    imports = tuple(index for index, ends in enumerate(directions) if ends[1] == SOUTH)
    grid = SimulatedGrid(
        seed,
        limit_kw=LIMIT_KW,
        lines=lines,
        sharing=SharingSettings(operator_percent=80, site_percent=45),
        interfaces=[Interface("imports", SOUTH, imports, (1500, 700, 1000), 120)],
    )
    for _ in range(60):
        source, destination = generator.sample(range(4), 2)
        start = START_INTERVAL + generator.choice([0, 100]) + generator.randrange(4)
        window, site_index = (start, generator.randint(1, 2)), generator.randrange(2)
        if generator.random() < 0.2:
            counter = generator.choice([*range(len(directions)), LAST_INTERFACE_COUNTER])
            period = {"start_interval": start, "end_interval": start + 1}
            change = generator.choice(
                [
                    create_change(SetClosed, counter, closed=True, **period),
                    create_change(SetLimit, counter, limit_kw=30, cap=True, **period),
                    create_change(SetQuota, counter, operator_index=0, quota_kw=60),
                ]
            )
            call_leader(grid, change, region=grid.alliance.topology.get_direction(counter).source)
        power_kw = read_power(grid, source, destination, *window, site_index)

        assert not is_accepted(
            grid, source, destination, power_kw + 1, *window, site_key=site_index
        )
        if power_kw > 0:
            grid.simulation.run_for(0.25)
            booked_kw = generator.choice([power_kw, power_kw, (power_kw + 2) // 3])
            assert is_accepted(grid, source, destination, booked_kw, *window, site_key=site_index)
        counts[power_kw] += 1

    assert counts[0] > 3 and len(counts) > 10


def test_power_is_shown_exactly_for_the_intervals_that_can_be_booked():
    grid, last = SimulatedGrid(0, limit_kw=LIMIT_KW), START_INTERVAL + BOOKABLE_INTERVAL_COUNT - 1
    starts = START_INTERVAL - 30, START_INTERVAL - 1, START_INTERVAL, last, last + 1, last + 30

    powers_kw = [read_power(grid, NORTH, SOUTH, start) for start in starts]

    assert powers_kw == [0, 0, LIMIT_KW, LIMIT_KW, 0, 0]
    assert is_accepted(grid, NORTH, SOUTH, LIMIT_KW, last)


def test_route_through_an_unreachable_region_has_no_power():
    grid = SimulatedGrid(0, limit_kw=LIMIT_KW)
    assert read_power(grid, NORTH, SOUTH, START_INTERVAL) == LIMIT_KW

    isolate_replicas(grid, SOUTH)
    grid.simulation.run_for(1)

    assert [read_power(grid, NORTH, x, START_INTERVAL) for x in (CENTRAL, SOUTH)] == [LIMIT_KW, 0]


def test_leader_without_hints_is_first_unavailable_and_then_shows_no_power(monkeypatch):
    monkeypatch.setattr(sending, "send_hints", lambda *_: None)
    grid = SimulatedGrid(0, limit_kw=LIMIT_KW)

    assert isinstance(call_leader(grid, ReadHints(), region=NORTH), UnavailableError)
    grid.simulation.run_for(1)
    assert [read_power(grid, NORTH, x, START_INTERVAL) for x in (CENTRAL, SOUTH)] == [LIMIT_KW, 0]
