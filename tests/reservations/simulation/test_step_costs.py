"""An entry, frame or tick is bounded by the cost of its items, and not only by their count."""

from unittest import mock

import numpy as np
import pytest

from cerise.config.sharing import SharingSettings
from cerise.config.topology import FULL_WEIGHT, Interface
from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.capacity.site_usage import count_site_rows
from cerise.reservations.peers import peer_streams
from cerise.reservations.peers.frame import MESSAGE_SIZE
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


def book_shifts(grid, shift_count, interval_count=1, batch_size=500):
    """Return north's leader and the requests that it has accepted. It sends them no response."""
    replica = grid.groups[NORTH].get_leader().application
    replica.host.send_to_gateway = mock.Mock()
    start_interval = grid.get_current_interval() + 2
    request = create_request(grid.get_time_ms(), CENTRAL, 1, start_interval, interval_count)
    requests = change_fields(request.repeat(shift_count), id_low=np.arange(shift_count))
    for first_index in range(0, shift_count, batch_size):
        replica.handle_requests(0, requests[first_index : first_index + batch_size].tobytes())
        grid.simulation.run_for(0.1)
    assert replica.machine.get_register("accepted_count") == shift_count
    return replica, requests


def test_entry_takes_no_more_long_cancellations_than_long_reservations(monkeypatch):
    """Case `cancellation_batch_stalls_region`. Both change every interval of every counter."""
    disable_apply_stage(monkeypatch)
    grid = SimulatedGrid(0)
    batches = record_batches(grid.get_machine(NORTH))
    replica, requests = book_shifts(grid, 4000, interval_count=570)

    replica.handle_requests(0, change_fields(requests, kind=Kind.CANCEL).tobytes())
    grid.simulation.run_for(1)

    kinds_by_entry = [np.frombuffer(x.requests, REQUEST_DTYPE)["kind"].tolist() for x in batches]
    reservation_count, cancellation_count = (
        max(kinds.count(kind) for kinds in kinds_by_entry) for kind in (Kind.RESERVE, Kind.CANCEL)
    )
    assert 0 < reservation_count < 500 and cancellation_count > 0
    assert cancellation_count <= 2 * reservation_count


def create_interface_grid():
    """Return a grid in which the line from north to central is in 32 interfaces."""
    interfaces = [
        Interface(f"corridor{index}", NORTH, (0,), (FULL_WEIGHT,), 10**6) for index in range(32)
    ]
    return SimulatedGrid(0, interfaces=interfaces)


def record_batches(machine):
    """Return a list that gets each batch that `machine` applies."""
    batches, apply_batch = [], machine.apply_batch

    def record_batch(batch, time_ms):
        batches.append(batch)
        return apply_batch(batch, time_ms)

    machine.apply_batch = record_batch
    return batches


def test_entries_take_few_releases_of_long_shifts_in_many_interfaces(monkeypatch):
    """The peer gets them at once, as after a partition."""
    disable_apply_stage(monkeypatch)
    grid = create_interface_grid()
    replica, requests = book_shifts(grid, 300, interval_count=570, batch_size=10)
    source_batches, peer_batches = (record_batches(grid.get_machine(x)) for x in (NORTH, CENTRAL))
    network = grid.simulation.network
    network.partition(grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names)

    for part in np.split(change_fields(requests, kind=Kind.CANCEL), 5):
        replica.handle_requests(0, part.tobytes())
        grid.simulation.run_for(0.1)
    network.heal()
    grid.simulation.run_for(1)

    request_counts = [len(batch.requests) // REQUEST_DTYPE.itemsize for batch in source_batches]
    message_counts = [
        sum(len(chunk.messages) for chunk in batch.chunks if chunk.sender == NORTH) // MESSAGE_SIZE
        for batch in peer_batches
    ]
    assert sum(request_counts) == 300 and max(request_counts) <= 15
    assert sum(message_counts) >= 300 and max(message_counts) <= 50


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


def test_entry_that_adds_a_line_sends_no_schedule_of_another_line():
    """Case `added_line_stalls_regions`."""
    small_count, large_count = map(count_messages_for_added_line, (10, 1000))

    assert large_count <= 2 * small_count


def test_tick_of_an_idle_leader_encodes_a_bounded_number_of_hints():
    """Case `many_lines_stall_leader`."""
    grid = ScriptedGrid(lines=[(NORTH, CENTRAL)] * 127)
    leader = Endpoint(grid.regions[NORTH].machine, grid.alliance)
    leader.run_tick(0.0)

    with mock.patch.object(peer_streams, "encode_hints", wraps=peer_streams.encode_hints) as encode:
        leader.run_tick(1.0)

    assert sum(len(call.args[1]) for call in encode.call_args_list) <= 32


def test_every_counter_gets_its_hint_within_a_few_ticks():
    grid = ScriptedGrid(lines=[(NORTH, CENTRAL)] * 127)
    leader = Endpoint(grid.regions[NORTH].machine, grid.alliance)

    for index in range(10):
        leader.run_tick(index / 100)

    assert leader.peers.copy_hints().keys() == set(range(0, 254, 2))


def create_backlog(grid, replica, requests):
    """Cancel `requests` in a partition, and return once their releases have begun to drain."""
    simulation, shift_count = grid.simulation, len(requests)
    simulation.network.partition(grid.groups[NORTH].node_names, grid.groups[CENTRAL].node_names)
    for part in np.split(change_fields(requests, kind=Kind.CANCEL), 12):
        replica.handle_requests(0, part.tobytes())
        simulation.run_for(0.5)
    assert replica.peers.count_backlog(CENTRAL) >= shift_count
    simulation.network.heal()
    simulation.run_until(lambda: replica.peers.count_backlog(CENTRAL) < shift_count - 1000)


def test_shift_is_decided_in_time_while_a_backlog_drains():
    """Case `old_backlog_refuses_for_minutes`."""
    grid = SimulatedGrid(0)
    simulation, shift_count = grid.simulation, 12_000
    replica, requests = book_shifts(grid, shift_count)
    create_backlog(grid, replica, requests)
    responses = record_responses(replica)
    request = create_request(
        grid.get_time_ms(), CENTRAL, 1, grid.get_current_interval() + 2, id_low=2**40
    )

    replica.handle_requests(0, request.tobytes())
    simulation.run_for(DEADLINE_SECONDS)

    statuses = {Status(each["status"]) for each in responses if each["id_low"] == 2**40}
    backlog_count = replica.peers.count_backlog(CENTRAL)
    assert statuses & {Status.ACCEPTED, Status.REFUSED}, f"backlog_count={backlog_count}"


def test_old_backlog_drains_at_a_rate_that_the_round_trip_does_not_limit():
    grid, shift_count = SimulatedGrid(0), 12_000
    replica, requests = book_shifts(grid, shift_count)
    create_backlog(grid, replica, requests)
    start_seconds, start_count = grid.simulation.now, replica.peers.count_backlog(CENTRAL)

    grid.simulation.run_until(lambda: replica.peers.is_reachable(CENTRAL))

    drained_count = start_count - replica.peers.count_backlog(CENTRAL)
    assert drained_count / (grid.simulation.now - start_seconds) > 25_000


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a new site row is charged no work")
def test_entry_allocates_a_bounded_number_of_site_rows(monkeypatch):
    disable_apply_stage(monkeypatch)
    grid = SimulatedGrid(0, sharing=SharingSettings(site_percent=50, beyond_hours=0))
    replica = grid.groups[NORTH].get_leader().application
    replica.host.send_to_gateway, batches = mock.Mock(), record_batches(replica.machine)
    request = create_request(grid.get_time_ms(), CENTRAL, 1, grid.get_current_interval() + 2)
    requests = change_fields(request.repeat(2000), site_key=np.arange(2000))

    replica.handle_requests(0, requests.tobytes())
    grid.simulation.run_for(0.2)

    assert count_site_rows(replica.machine.lines.ledger) > 0
    with check_required_behavior():
        assert max(len(batch.requests) for batch in batches) <= 600 * REQUEST_DTYPE.itemsize
