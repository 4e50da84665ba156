"""Open bugs in which a step is bounded by a count of items, and not by their cost."""

from unittest import mock

import numpy as np
import pytest

from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.peers import peer_streams
from cerise.reservations.state.batch import create_configuration
from tests.reservations.peers.support import Endpoint
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_cold_shifts import record_responses
from tests.reservations.simulation.test_vote_timeouts import DEADLINE_SECONDS
from tests.reservations.support import (
    CENTRAL,
    CHAIN,
    NORTH,
    change_fields,
    create_alliance,
    create_request,
    disable_apply_stage,
)
from tests.reservations.test_schedules import commit_change, create_schedule
from tests.support.known_bugs import KnownBugError, check_required_behavior


def book_shifts(grid, shift_count, interval_count=1):
    """Return north's leader and the requests that it has accepted. It sends them no response."""
    replica = grid.groups[NORTH].get_leader().application
    replica.host.send_to_gateway = mock.Mock()
    start_interval = grid.get_current_interval() + 2
    request = create_request(grid.get_time_ms(), CENTRAL, 1, start_interval, interval_count)
    requests = change_fields(request.repeat(shift_count), id_low=np.arange(shift_count))
    for first_index in range(0, shift_count, 500):
        replica.handle_requests(0, requests[first_index : first_index + 500].tobytes())
        grid.simulation.run_for(0.1)
    assert replica.machine.get_register("accepted_count") == shift_count
    return replica, requests


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="cancellations are charged no work")
def test_entry_takes_no_more_long_cancellations_than_long_reservations(monkeypatch):
    """Case `cancellation_batch_stalls_region`. Both change every interval of every counter."""
    disable_apply_stage(monkeypatch)
    grid = SimulatedGrid(0)
    machine, kinds_by_entry = grid.get_machine(NORTH), []
    apply_batch = machine.apply_batch

    def record_entry(batch, time_ms):
        kinds_by_entry.append(np.frombuffer(bytes(batch.requests), REQUEST_DTYPE)["kind"].tolist())
        return apply_batch(batch, time_ms)

    machine.apply_batch = record_entry
    replica, requests = book_shifts(grid, 4000, interval_count=570)

    replica.handle_requests(0, change_fields(requests, kind=Kind.CANCEL).tobytes())
    grid.simulation.run_for(1)

    reservation_count, cancellation_count = (
        max(kinds.count(kind) for kinds in kinds_by_entry) for kind in (Kind.RESERVE, Kind.CANCEL)
    )
    assert 0 < reservation_count < 500 and cancellation_count > 0
    with check_required_behavior():
        assert cancellation_count <= 2 * reservation_count


def count_messages_for_added_line(step_count):
    """Return how many messages central queues for north in the entry that adds a line."""
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    commit_change(central, create_schedule(*range(1000, 1000 + step_count), length=3))
    grid.exchange_messages()
    first_sequence = central.machine.streams.get_positions(NORTH)[1]
    alliance = create_alliance(lines=(*CHAIN, (CENTRAL, NORTH)), revision=2)
    central.commit(configuration=create_configuration(alliance, CENTRAL))
    return central.machine.streams.get_positions(NORTH)[1] - first_sequence


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a new counter resends all settings")
def test_entry_that_adds_a_line_sends_no_schedule_of_another_line():
    """Case `added_line_stalls_regions`."""
    small_count, large_count = map(count_messages_for_added_line, (10, 1000))

    with check_required_behavior():
        assert large_count <= 2 * small_count


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="one tick encodes every counter")
def test_tick_of_an_idle_leader_encodes_a_bounded_number_of_hints():
    """Case `many_lines_stall_leader`."""
    grid = ScriptedGrid(lines=[(NORTH, CENTRAL)] * 127)
    leader = Endpoint(grid.regions[NORTH].machine, grid.alliance)
    leader.run_tick(0.0)

    with mock.patch.object(peer_streams, "encode_hints", wraps=peer_streams.encode_hints) as encode:
        leader.run_tick(1.0)

    with check_required_behavior():
        assert sum(len(call.args[1]) for call in encode.call_args_list) <= 32


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="prepares queue behind a backlog")
def test_shift_is_decided_in_time_while_a_backlog_drains():
    """Case `old_backlog_refuses_for_minutes`. Each round trip takes 384 old messages."""
    grid = SimulatedGrid(0)
    simulation, shift_count = grid.simulation, 12_000
    replica, requests = book_shifts(grid, shift_count)
    simulation.network.partition(grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names)
    for part in np.split(change_fields(requests, kind=Kind.CANCEL), 12):
        replica.handle_requests(0, part.tobytes())
        simulation.run_for(0.5)
    assert replica.peers.count_backlog(CENTRAL) >= shift_count
    simulation.network.heal()
    simulation.run_until(lambda: replica.peers.count_backlog(CENTRAL) < shift_count - 1000)
    responses = record_responses(replica)
    request = create_request(
        grid.get_time_ms(), CENTRAL, 1, grid.get_current_interval() + 2, id_low=2**40
    )

    replica.handle_requests(0, request.tobytes())
    simulation.run_for(DEADLINE_SECONDS)

    statuses = {Status(each["status"]) for each in responses if each["id_low"] == 2**40}
    backlog_count = replica.peers.count_backlog(CENTRAL)
    with check_required_behavior():
        assert statuses & {Status.ACCEPTED, Status.REFUSED}, f"backlog_count={backlog_count}"
