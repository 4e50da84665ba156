"""The second stage of a request: the leader composes the next log entry.

Python adds rare content between `begin_proposal` and `end_proposal`.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes
from cerise.native.stages import NEEDS_PYTHON
from cerise.protocol.codes import NO_DIRECTION, Kind
from cerise.protocol.records import Records
from cerise.reservations.capacity.hints import appears_to_fit
from cerise.reservations.capacity.work import compute_message_cost
from cerise.reservations.entry import writer
from cerise.reservations.entry.layout import get_entry_header
from cerise.reservations.leader.cold.layout import MAX_ENTRY_ROW_COUNT, Cold
from cerise.reservations.leader.cold.messages import (
    can_take_messages,
    defer_messages,
    resume_messages,
)
from cerise.reservations.leader.cold.prefetch import send_prefetch_keys
from cerise.reservations.leader.cold.reads import begin_entry, end_entry, is_entry_due
from cerise.reservations.leader.cold.requests import delay_requests, resume_requests
from cerise.reservations.leader.stages.commands import ScanCommand, add_commands
from cerise.reservations.leader.stages.frames import finish_frame
from cerise.reservations.leader.stages.lookahead import record_taken_count, start_lookahead
from cerise.reservations.leader.stages.queues import count_items
from cerise.reservations.leader.stages.request_queue import record_proposal, take_requests
from cerise.reservations.leader.stages.responses import reject_queued_request
from cerise.reservations.leader.stages.searches import limit_searches
from cerise.reservations.leader.stages.state import MAX_RECORD_COUNT, LeaderState
from cerise.reservations.peers.channels import detect_rollback, has_channel, has_lease
from cerise.reservations.peers.chunks import (
    NO_CHUNK,
    add_unlogged_hints,
    has_messages,
    take_chunk,
)
from cerise.reservations.peers.layout import Peers
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.table.layout import Hints
from cerise.reservations.table.packing import Bytes
from cerise.reservations.transitions.options import has_options

# Messages come first, since they finish begun work. This much of an entry remains for requests.
_MIN_REQUEST_COUNT = MAX_RECORD_COUNT // 4


class Sources(NamedTuple):
    """Where an entry's content comes from."""

    leader: LeaderState
    peers: Peers
    cold: Cold
    scan: ScanCommand
    # Scratch: sequences of one peer's messages.
    sequences: NDArray[np.int64]


@compile_subroutine
def _check_room(is_added: bool) -> None:
    if not is_added:
        raise OverflowError("an entry exceeds its buffer")


@compile_subroutine
def _add_peer_messages(
    sources: Sources, entry: Bytes, peer: int, max_cost: int, include_empty: bool
) -> Any:
    """Add the peer's resumed messages and its next chunk, about `max_cost` records in all.

    Return by how much the chunk's cost exceeds its count.
    """
    peers, cold, machine = sources.peers, sources.cold, sources.leader.machine
    channel, sequences, extra_cost = peers.channels[peer], sources.sequences, 0
    count = resume_messages(cold, machine, peer, sequences[:max_cost])
    if count > 0:
        epochs = channel.peer_epoch, channel.own_epoch
        _check_room(writer.add_resumption(entry, peer, epochs[0], epochs[1], sequences[:count]))
    can_take = can_take_messages(cold, peer)
    max_cost = max_cost - count if can_take else 0
    count = take_chunk(peers, peer, max_cost, cold.entry_limits[peer], include_empty)
    if count != NO_CHUNK:
        chunk, messages = peers.chunk[0], peers.messages[:count]
        _check_room(writer.add_chunk(entry, peer, chunk, view_bytes(messages)))
    if count > 0:
        for message in messages:
            extra_cost += compute_message_cost(machine, message) - 1
        record_taken_count(cold, peer, count)
        count = defer_messages(cold, machine, peer, chunk.first_sequence, messages, sequences)
        if count > 0:
            _check_room(writer.add_deferrals(entry, peer, sequences[:count]))
    if can_take and has_messages(peers, peer):
        sources.leader.raft.status.is_proposal_requested = True
    return extra_cost


@compile_loop_kernel
def begin_proposal(sources: Sources, entry: Bytes, now: float) -> None:
    """Write the entry's header and the peers' messages."""
    leader, peers = sources.leader, sources.peers
    registers, region = leader.registers, leader.machine.registers[0].region
    unreachable_mask = peers.control.unreachable_mask | registers.is_closed << region
    if applies_version_7_rules(registers.entry_version) and not has_lease(peers, now):
        unreachable_mask |= NO_LEASE_BIT
    commit_index = leader.raft.status.commit_index
    writer.start_entry(
        entry, registers.entry_version, peers.control.epoch, unreachable_mask, commit_index
    )
    header = get_entry_header(entry)
    header.starts_term = registers.proposed_count == 0
    header.is_rolled_back = registers.is_halted or detect_rollback(peers)
    copy_bytes(header.responsive_peers[:], 0, peers.responsive_peers)
    begin_entry(sources.cold, now, MAX_ENTRY_ROW_COUNT)
    start_lookahead(leader, peers, sources.cold, now)
    request_count = min(count_items(leader.queues.requests), _MIN_REQUEST_COUNT)
    max_count = MAX_RECORD_COUNT - request_count
    # Each peer is the first in turn, so that a backlog of one cannot keep the others out.
    region_count = max(len(leader.machine.outboxes.epochs), 1)
    for rank in range(region_count):
        peer = (registers.proposed_count + rank) % region_count
        if has_channel(peers, peer):
            count = max(max_count - header.record_count, 0)
            # Without storage the streams stall, so the peers refuse the shifts that need them.
            if registers.has_storage:
                is_due = registers.is_periodic_entry_due
                max_count -= _add_peer_messages(sources, entry, peer, count, is_due)
            elif take_chunk(peers, peer, 0, 0, False) != NO_CHUNK:
                _check_room(writer.add_chunk(entry, peer, peers.chunk[0], entry[:0]))


@compile_loop_kernel
def add_route_hints(
    routes: NDArray[np.uint8], weights: NDArray[np.int32], hints: Hints, requests: Records
) -> bool:
    """Set each request's `route_mask`. Return whether one is flexible, and needs whole hints."""
    needs_hints = False
    for request in requests:
        needs_hints |= has_options(request)
        request.route_mask = 0
        if request.kind == Kind.RESERVE and request.destination < len(routes):
            for route_index in range(routes.shape[1]):
                route = routes[request.destination, route_index]
                if route[0] != NO_DIRECTION and appears_to_fit(hints, weights, route, request):
                    request.route_mask |= 1 << route_index
    return needs_hints


@compile_subroutine
def _select_requests(sources: Sources, max_count: int, now: float) -> tuple[Any, float]:
    """Fill `entry_requests`. Return their count, and the arrival time of the oldest new one."""
    leader, queues = sources.leader, sources.leader.queues
    resumed_count = resume_requests(sources.cold, leader.machine, queues.entry_requests[:max_count])
    requests = queues.entry_requests[resumed_count:]
    region = leader.machine.registers[0].region
    max_count = min(max_count - resumed_count, sources.cold.entry_limits[region])
    count, arrival_seconds = take_requests(leader, requests[:max_count], now)
    record_taken_count(sources.cold, region, count)
    count = limit_searches(leader, requests, count, now)
    count, rejected_count = delay_requests(
        sources.cold, leader.machine, requests[:count], queues.spare_requests
    )
    for request in queues.spare_requests[:rejected_count]:
        reject_queued_request(leader, request, now)
    finish_frame(leader)
    return resumed_count + count, arrival_seconds


@compile_loop_kernel
def end_proposal(sources: Sources, entry: Bytes, has_content: bool, now: float) -> int:
    """Add the commands, requests, rows and hints. Return the entry's size, or 0 if none is due.

    `has_content` tells whether Python will add some.
    """
    leader, registers, header = sources.leader, sources.leader.registers, get_entry_header(entry)
    add_commands(leader, sources.scan, sources.cold, entry)
    max_count = max(MAX_RECORD_COUNT - header.record_count, _MIN_REQUEST_COUNT)
    count, arrival_seconds = _select_requests(sources, max_count, now)
    requests = leader.queues.entry_requests[:count]
    routing = leader.machine.routing
    needs_hints = add_route_hints(routing.routes, routing.weights, sources.peers.hints, requests)
    if count > 0:
        _check_room(writer.add_requests(entry, view_bytes(requests)))
        record_proposal(leader, count, arrival_seconds, now)
    read_timestamp, row_count = end_entry(sources.cold)
    send_prefetch_keys(sources.cold, sources.peers, now)
    if count_items(leader.queues.requests) > 0 or is_entry_due(sources.cold):
        leader.raft.status.is_proposal_requested = True
    is_due = registers.is_periodic_entry_due or registers.awaited_index > registers.proposed_index
    registers.is_periodic_entry_due = False
    if not (is_due or has_content or writer.has_sections(entry)):
        return 0
    if row_count > 0:
        rows = view_bytes(sources.cold.attached_rows[:row_count])
        _check_room(writer.add_stored_rows(entry, read_timestamp, rows))
    if needs_hints:
        add_unlogged_hints(sources.peers, entry)
    registers.proposed_count += 1
    registers.proposed_index = header.commit_index
    registers.commit_record_deadline_seconds = np.inf
    return writer.get_entry_size(entry)


@compile_loop_kernel
def propose_entry(sources: Sources, entry: Bytes) -> int:
    """Raft's `propose` stage."""
    registers, now = sources.leader.registers, sources.leader.raft.status.now
    if registers.has_rare_content:
        return NEEDS_PYTHON
    begin_proposal(sources, entry, now)
    return end_proposal(sources, entry, registers.has_rare_content, now)
