"""What the leader answers to caps and schedules."""

from cerise.errors import InputError, UnavailableError
from cerise.protocol.codes import Kind
from cerise.protocol.control import SetSchedule
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_line_changes import (
    call_leader,
    create_booked_grid,
    get_line_status,
)
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.support import CENTRAL, create_change


def create_schedule(limit_kw, **fields):
    middle = START_INTERVAL + 10
    steps = (START_INTERVAL, middle, limit_kw), (middle, middle + 1, limit_kw + 1)
    return create_change(SetSchedule, steps=steps, **fields)


def call_leader_at_once(grid, calls):
    results, node = {}, grid.groups[CENTRAL].get_leader()
    for index, call in enumerate(calls):
        node.call_later(
            0, handle_call, node.application, call, lambda x, key=index: results.update({key: x})
        )
    grid.simulation.run_until(lambda: len(results) == len(calls))
    return [results[index] for index in range(len(calls))]


def test_pending_cap_reports_whether_peers_store_it():
    grid, _ = create_booked_grid()
    cap = create_schedule(100, cap=True)
    isolate_replicas(grid, CENTRAL)

    result = call_leader(grid, cap)
    assert (result.status, result.stored, len(result.excess)) == ("pending", False, 1)

    grid.simulation.network.heal()
    grid.simulation.run_for(0.1)
    result = call_leader(grid, cap)
    assert (result.status, result.stored, result.shift_count) == ("pending", True, 0)
    status = get_line_status(grid)
    entry = status.changes[-1]
    assert [each.capped for each in status.intervals] == [False, False, True]
    assert (entry.pending, entry.cap, entry.step_count, entry.power_kw) == (True, True, 2, 100)


def test_preview_lists_shifts_only_for_a_curtailment():
    grid, _ = create_booked_grid()

    results = [
        call_leader(grid, create_schedule(100, preview=True, **fields))
        for fields in ({"cap": True}, {"curtail": True})
    ]

    assert [(each.status, each.shift_count) for each in results] == [("pending", 0), ("pending", 1)]
    assert get_line_status(grid).intervals[0].limit_kw == 400_000


def test_late_copy_of_a_refused_schedule_is_refused():
    grid, shift = create_booked_grid()
    schedule = create_schedule(100)
    assert call_leader(grid, schedule).status == "refused"
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.5)

    assert call_leader(grid, schedule).status == "refused"
    assert call_leader(grid, create_schedule(100)).status == "applied"


def test_entry_has_at_most_one_schedule(monkeypatch):
    grid, counts, apply_batch = SimulatedGrid(0), [], StateMachine.apply_batch

    def count_changes(machine, batch, time_ms):
        counts.append(len(batch.changes))
        return apply_batch(machine, batch, time_ms)

    monkeypatch.setattr(StateMachine, "apply_batch", count_changes)
    results = call_leader_at_once(grid, [create_schedule(each, cap=True) for each in range(20)])

    assert ({each.status for each in results}, max(counts)) == ({"applied"}, 1)


def test_earlier_revision_cannot_overtake_a_later_one():
    grid = SimulatedGrid(0)
    later, earlier = (create_schedule(each, document="a", revision=each) for each in (2, 1))

    results = call_leader_at_once(grid, [later, earlier])

    assert results[0].status == "applied" and isinstance(results[1], UnavailableError)
    assert isinstance(call_leader(grid, earlier), InputError)
    assert get_line_status(grid).intervals[0].limit_kw == 2
