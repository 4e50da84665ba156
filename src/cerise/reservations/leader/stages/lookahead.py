"""Keeps new operations out of one entry while a thread searches for their sealed rows.

The event loop then only copies those rows. With few of them it searches by itself, and no
operation waits (journal/search-lookahead.md). A queue is the requests, with this region's index,
or the messages of one peer.
"""

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind
from cerise.reservations.leader.cold.cache import take_site_token
from cerise.reservations.leader.cold.layout import MAX_LOOKAHEAD_KEY_COUNT, NO_LIMIT, Cold
from cerise.reservations.leader.cold.lookahead import count_unfinished_keys, stage_key, submit_keys
from cerise.reservations.leader.cold.messages import needs_replaced_shift
from cerise.reservations.leader.stages.queues import view_items
from cerise.reservations.leader.stages.state import MAX_RECORD_COUNT, LeaderState
from cerise.reservations.peers.channels import has_channel
from cerise.reservations.peers.inbox import get_message, has_message
from cerise.reservations.peers.layout import Peers
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import get_id_time_ms

# The event loop waits for a job this long, plus this for each finished key. Then it searches too.
JOB_TIMEOUT_SECONDS = 0.005
KEY_TIMEOUT_SECONDS = 15e-6
# An operation further back in its queue is not in the next two entries.
_MAX_SCANNED_COUNT = 2 * MAX_RECORD_COUNT
# An operation has at most two keys.
_MAX_STAGED_COUNT = MAX_LOOKAHEAD_KEY_COUNT - 2


@compile_subroutine
def _stage_old_key(cold: Cold, state: State, key: Record, source: int, now: float) -> None:
    """Skip a key whose row is probably in memory, and the keys of a site that floods."""
    header = cold.header[0]
    warm_time_ms = state.registers[0].timestamp - header.warm_period >> TIMESTAMP_COUNTER_BITS
    if get_id_time_ms(key) < warm_time_ms and take_site_token(
        cold.reads, cold.reads.lookahead.site_refill_seconds, key, now
    ):
        stage_key(cold.reads, header.staged_count, key, source)
        header.staged_count += 1


@compile_subroutine
def _scan_requests(leader: LeaderState, cold: Cold, now: float) -> None:
    state, region = leader.machine, leader.machine.registers[0].region
    requests = view_items(leader.queues.requests)[:_MAX_SCANNED_COUNT]
    count = min(cold.scanned_counts[region], len(requests))
    while count < len(requests) and cold.header[0].staged_count <= _MAX_STAGED_COUNT:
        request = requests[count]
        if request.kind == Kind.CANCEL or request.kind == Kind.LOOKUP:
            _stage_old_key(cold, state, request, region, now)
        if request.replaced_id_high != 0:
            key = Key(request.replaced_id_high, request.replaced_id_low, request.site_key)
            _stage_old_key(cold, state, key, region, now)
        count += 1
    cold.scanned_counts[region] = count


@compile_subroutine
def _scan_messages(peers: Peers, cold: Cold, peer: int, now: float) -> None:
    count, first_sequence = cold.scanned_counts[peer], peers.channels[peer].proposed_sequence
    while (
        count < _MAX_SCANNED_COUNT
        and cold.header[0].staged_count <= _MAX_STAGED_COUNT
        and has_message(peers, peer, first_sequence + count)
    ):
        message = get_message(peers, peer, first_sequence + count)
        options = get_message(peers, peer, first_sequence + count - 1)
        if message.kind == Kind.RELEASE:
            _stage_old_key(cold, peers.state, message, peer, now)
        elif message.kind == Kind.PREPARE and needs_replaced_shift(
            peers.state, options, message, peer
        ):
            _stage_old_key(cold, peers.state, options, peer, now)
        count += 1
    cold.scanned_counts[peer] = count


@compile_cold_subroutine
def start_lookahead(leader: LeaderState, peers: Peers, cold: Cold, now: float) -> None:
    """Before an entry: submit the keys of the new operations, and set `entry_limits`."""
    header, unfinished_count = cold.header[0], count_unfinished_keys(cold.reads.lookahead)
    if unfinished_count > 0:
        extension_seconds = KEY_TIMEOUT_SECONDS * (header.staged_count - unfinished_count)
        is_waiting = now < header.lookahead_deadline_seconds + extension_seconds
    else:
        header.staged_count = 0
        for queue in range(len(cold.entry_limits)):
            cold.entry_limits[queue] = cold.scanned_counts[queue]
        # Messages come first, since they finish begun work.
        for peer in range(len(leader.machine.outboxes.epochs)):
            if has_channel(peers, peer):
                _scan_messages(peers, cold, peer, now)
        _scan_requests(leader, cold, now)
        is_waiting = header.staged_count >= header.min_staged_count
        if is_waiting:
            submit_keys(cold.reads, header.staged_count)
            header.lookahead_deadline_seconds = now + JOB_TIMEOUT_SECONDS
        if header.staged_count > _MAX_STAGED_COUNT:
            # The job is full. Otherwise one queue's keys could keep the later queues waiting.
            for queue in range(len(cold.entry_limits)):
                if cold.entry_limits[queue] == cold.scanned_counts[queue]:
                    cold.entry_limits[queue] = NO_LIMIT
    if not is_waiting:
        for queue in range(len(cold.entry_limits)):
            cold.entry_limits[queue] = NO_LIMIT


@compile_subroutine
def record_taken_count(cold: Cold, queue: int, count: int) -> None:
    """Note that the first `count` operations have left `queue`."""
    cold.scanned_counts[queue] = max(cold.scanned_counts[queue] - count, 0)
    cold.entry_limits[queue] = max(cold.entry_limits[queue] - count, 0)
