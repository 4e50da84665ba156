"""The leader's tick. Python's part of it runs only every 50 ms, or while it has work."""

import math
from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine, register_functions
from cerise.native.frames import append_frame
from cerise.native.stages import NEEDS_PYTHON, OK
from cerise.protocol.codes import NO_REGION
from cerise.protocol.replica_wire import FrameKind
from cerise.raft import shared
from cerise.reservations.destinations import get_gateway_destination
from cerise.reservations.host import TICK_SECONDS
from cerise.reservations.leader.cold.layout import Cold
from cerise.reservations.leader.cold.timers import needs_python_tick, run_cold_timers
from cerise.reservations.leader.stages.commands import has_commands
from cerise.reservations.leader.stages.frames import finish_frame
from cerise.reservations.leader.stages.proposal import Sources
from cerise.reservations.leader.stages.queues import count_items
from cerise.reservations.leader.stages.repeats import release_old_copies
from cerise.reservations.leader.stages.responses import (
    drop_expired_responses,
    reject_queued_request,
)
from cerise.reservations.leader.stages.searches import reject_expired_searches
from cerise.reservations.leader.stages.slow_requests import record_slow_responses
from cerise.reservations.leader.stages.state import LeaderState
from cerise.reservations.leader.stages.timeouts import expire_holds
from cerise.reservations.peers import timers as peer_timers
from cerise.reservations.peers.channels import detect_rollback, has_lease
from cerise.reservations.peers.layout import Peers
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.transitions.protection import find_stalled_releases

register_functions(shared)

# Even an idle region commits this often, to advance log time and record acknowledgements.
_PERIODIC_ENTRY_SECONDS = 0.5
_TICKS_PER_ANNOUNCEMENT = 2
_MAX_SCANNED_COUNT = 1024


@compile_subroutine
def _announce_leadership(leader: LeaderState, now: float) -> None:
    """Send each gateway the `announcement`, with the log time in its last 8 bytes."""
    payload, time_ms = leader.announcement, shared.get_clock_time_ms(leader.raft.clock, now)
    for index in range(8):
        payload[len(payload) - 1 - index] = time_ms >> 8 * index & 0xFF
    for gateway_index in range(len(leader.machine.outputs.responses)):
        destination = get_gateway_destination(gateway_index)
        append_frame(leader.frames, destination, FrameKind.LEADERSHIP.value, payload)


@compile_subroutine
def _request_due_entry(leader: LeaderState, peers: Peers, now: float) -> None:
    registers = leader.registers
    if leader.machine.registers[0].unreachable_mask & NO_LEASE_BIT:
        # A read that enters no entry is served under the last entry's lease.
        registers.is_periodic_entry_due |= has_lease(peers, now)
    registers.is_periodic_entry_due |= now >= registers.commit_record_deadline_seconds
    if now >= registers.periodic_entry_seconds:
        registers.periodic_entry_seconds = now + _PERIODIC_ENTRY_SECONDS
        registers.is_periodic_entry_due = True
    if registers.is_periodic_entry_due or count_items(leader.searches.queue) > 0:
        leader.raft.status.is_proposal_requested = True


@compile_subroutine
def _needs_witness(leader: LeaderState, peers: Peers) -> Any:
    """Return whether `Protection` would find a release whose receivers have stopped responding."""
    responsive_mask = 0
    for peer in peers.responsive_peers:
        responsive_mask |= 0 if peer == NO_REGION else 1 << int(peer)
    machine, keys = leader.machine, leader.queues.stalled_keys
    count = machine.queue.header[0].release_count
    peer_mask = (1 << len(machine.outboxes.epochs)) - 1 & ~(1 << machine.registers[0].region)
    # While every peer responds, a long queue is left to Python's own ticks.
    is_due = count > 0 and (count <= _MAX_SCANNED_COUNT or responsive_mask != peer_mask)
    return is_due and find_stalled_releases(machine, responsive_mask, keys) > 0


@compile_subroutine
def _expire_cold_requests(leader: LeaderState, cold: Cold, now: float) -> None:
    rejected = leader.queues.spare_requests
    count, is_entry_due = run_cold_timers(cold, leader.machine, now, rejected)
    for request in rejected[:count]:
        reject_queued_request(leader, request, now)
    leader.raft.status.is_proposal_requested |= is_entry_due


@compile_loop_kernel
def run_timers(sources: Sources, _data: Any, now_ns: int) -> int:
    """Raft's `timer` stage. After NEEDS_PYTHON, `RegionLeader.finish_tick` does the rest."""
    leader, peers, registers = sources.leader, sources.peers, sources.leader.registers
    now = now_ns / 1e9
    leader.raft.status.timer_time = now + TICK_SECONDS
    previous_seconds = registers.tick_seconds or now
    registers.tick_seconds, registers.tick_gap_seconds = now, now - previous_seconds
    registers.lost_peer_mask |= peer_timers.handle_tick(peers, now)
    expire_holds(leader, peers, registers.lost_peer_mask, now)
    record_slow_responses(leader, previous_seconds, now)
    drop_expired_responses(leader, now)
    release_old_copies(leader, now)
    reject_expired_searches(leader, now)
    _expire_cold_requests(leader, sources.cold, now)
    finish_frame(leader)
    _request_due_entry(leader, peers, now)
    leader.raft.status.is_proposal_requested |= has_commands(leader, sources.scan)
    registers.tick_count += 1
    if registers.tick_count % _TICKS_PER_ANNOUNCEMENT == 0:
        _announce_leadership(leader, now)
    needs_python = (
        now >= registers.python_tick_seconds
        or registers.lost_peer_mask | registers.incomplete_gateway_mask != 0
        or math.isnan(leader.raft.clock.offset_ms)
        or needs_python_tick(sources.cold)
        or _needs_witness(leader, peers)
        or detect_rollback(peers)
    )
    return NEEDS_PYTHON if needs_python else OK
