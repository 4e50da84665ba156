"""An operator that floods a region with long searches delays only its own."""

from collections import Counter

import numpy as np
import pytest

from cerise.protocol.codes import Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.leader.stages.searches import MAX_WORK_NS
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import (
    CENTRAL,
    NORTH,
    SOUTH,
    TRIANGLE,
    change_fields,
    create_request,
)

LONG_SEARCH = {"max_delay_intervals": 560, "alternatives": [CENTRAL]}


def compute_work_ns(requests):
    """Count 2 ns for each searched interval of each route, and 12 ns for each booked interval."""
    durations = requests["interval_count"].astype(int)
    # The triangle has two routes to each destination.
    route_counts = 2 * (1 + requests["alternative_count"].astype(int))
    searched_counts = route_counts * (durations + requests["max_delay_intervals"])
    return int((2 * searched_counts + 12 * durations).sum())


class Flood:
    """Submits operator 1's requests, which never fit, and records their answers and entries."""

    def __init__(self, grid):
        self._grid = grid
        self._replica = replica = grid.groups[NORTH].get_leader().application
        self.outcomes, self.entry_work_ns, self.sent_count = Counter(), [], 0
        self.logged_ids = []
        send_to_gateway, apply_batch = replica.host.send_to_gateway, replica.machine.apply_batch

        def record_responses(gateway_index, kind, payload):
            if kind == FrameKind.ANSWERS:
                responses = np.frombuffer(payload, RESPONSE_DTYPE)
                is_flood = responses["site_key"] >> 24 == 1
                self.outcomes.update(responses[is_flood][["status", "reason"]].tolist())
                payload = responses[~is_flood].tobytes()
            send_to_gateway(gateway_index, kind, payload)

        def record_entry(batch, time_ms):
            requests = np.frombuffer(bytearray(batch.requests), REQUEST_DTYPE)
            self.entry_work_ns.append(compute_work_ns(requests))
            self.logged_ids += requests["id_low"].tolist()
            return apply_batch(batch, time_ms)

        replica.host.send_to_gateway, replica.machine.apply_batch = record_responses, record_entry
        # The apply stage leaves every further entry to `apply_batch`.
        replica.machine.schedule_check(0)
        replica.machine.schedule_check = lambda _: None

    def submit_requests(self, count, **fields):
        time_ms, start = self._grid.get_time_ms(), self._grid.get_current_interval() + 2
        request = create_request(time_ms, SOUTH, 500_000, start, operator_index=1, **LONG_SEARCH)
        ids = np.arange(self.sent_count, self.sent_count + count)
        self._replica.handle_requests(
            0, change_fields(request.repeat(count), id_low=ids, **fields).tobytes()
        )
        self.sent_count += count


@pytest.fixture
def grid():
    return SimulatedGrid(0, lines=TRIANGLE)


def test_flood_is_bounded_and_delays_no_other_operator(grid):
    quiet_shift = grid.request_shift(NORTH, SOUTH, 1, **LONG_SEARCH)
    grid.simulation.run_for(0.2)
    flood, shifts = Flood(grid), []

    for options in ({}, LONG_SEARCH) * 10:
        flood.submit_requests(2000)
        shifts.append(grid.request_shift(NORTH, SOUTH, 1, **options))
        grid.simulation.run_for(0.01)
    grid.simulation.run_for(0.2)

    assert {shift.last_status for shift in shifts} == {Status.ACCEPTED}
    assert max(shift.answer_seconds for shift in shifts) < quiet_shift.answer_seconds + 0.01
    assert max(flood.entry_work_ns) < 1.01 * MAX_WORK_NS
    assert flood.outcomes.keys() == {
        (Status.REFUSED, Reason.CAPACITY),
        (Status.REJECTED, Reason.OVERLOADED),
    }
    assert flood.outcomes.total() == flood.sent_count


def test_batch_of_long_searches_is_decided_over_several_entries(grid):
    flood = Flood(grid)

    flood.submit_requests(2000)
    grid.simulation.run_for(0.1)

    assert flood.outcomes == {(Status.REFUSED, Reason.CAPACITY): 2000}
    assert np.count_nonzero(flood.entry_work_ns) > 1


def test_batch_enters_the_log_in_order(grid):
    flood = Flood(grid)

    flood.submit_requests(1000, interval_count=[480] * 999 + [1], max_delay_intervals=0)
    grid.simulation.run_for(0.1)

    assert np.count_nonzero(flood.entry_work_ns) > 1
    assert flood.logged_ids == list(range(1000))
