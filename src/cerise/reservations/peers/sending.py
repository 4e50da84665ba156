"""Sends each outbox to the replicas of its peer, with go-back-N retransmission.

A frame is composed in `peers.outgoing`, and then copied to the frame queue.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes
from cerise.native.frames import append_frame
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.capacity.work import compute_message_cost
from cerise.reservations.destinations import get_peer_destination, get_spare_destination
from cerise.reservations.peers.channels import get_old_window_count, has_channel
from cerise.reservations.peers.frame import (
    FRAME_MARKER,
    HEADER_SIZE,
    MESSAGE_SIZE,
    STREAM_FRAME_KIND,
    FrameType,
    get_frame_size,
    get_header,
)
from cerise.reservations.peers.layout import INBOX_CAPACITY, NO_SLOT, Peers
from cerise.reservations.table.deferral import get_applied_sequence
from cerise.reservations.table.memory import clear_record
from cerise.reservations.table.packing import Bytes, pack_into

# It bounds the time that one burst of sends can block the loop.
_MAX_BURST_COUNT = 2**14
# The shifts of a backlog this old are in files at both ends.
_OLD_BACKLOG_SECONDS = 3.0
# A connection with this many unsent bytes is congested.
_MAX_UNSENT_SIZE = 4 << 20


@compile_loop_kernel
def send_frame(peers: Peers, destination: int, frame: Bytes) -> bool:
    """Return False, and send nothing, if the connection is down or congested."""
    connection = peers.frames.destinations[destination]
    if not connection.is_connected or connection.backlog_size >= _MAX_UNSENT_SIZE:
        return False
    return append_frame(peers.frames, destination, STREAM_FRAME_KIND, frame)


@compile_cold_subroutine
def _start_frame(peers: Peers, peer: int, first_sequence: int, now: float) -> None:
    """Compose a frame with this region's positions, and nothing else."""
    registers, outboxes = peers.state.registers[0], peers.state.outboxes
    channel, latest, stream = peers.channels[peer], peers.headers[peer], outboxes.streams[peer]
    header = get_header(peers.outgoing)
    clear_record(header)
    header.marker, header.frame_type = FRAME_MARKER, FrameType.CHUNK.value
    header.sender, header.term = registers.region, peers.control.term
    header.log_version = max(registers.entry_version, peers.control.min_version)
    header.region_count = len(outboxes.epochs)
    header.sender_epoch, header.receiver_epoch = channel.own_epoch, channel.peer_epoch
    header.received_sequence, header.received_hash = stream.received_sequence, stream.received_hash
    header.applied_sequence = get_applied_sequence(outboxes, peer)
    header.trimmed_sequence = stream.acknowledged_sequence
    header.first_sequence, header.next_sequence = first_sequence, stream.next_sequence
    header.known_epoch, header.known_term = latest.sender_epoch, latest.term
    header.sent_ms = int(now * 1000)
    # A third region may still report a lost termination, for which the outbox has no message yet.
    may_lack_messages = (
        registers.rebuilding_mask != 0
        or peers.control.is_cold_start
        or outboxes.halted_mask[0] >> registers.region & 1 != 0
    )
    if peers.inboxes[peer].leader_slot != NO_SLOT:
        header.has_echo = not may_lack_messages
        if header.has_echo or applies_version_7_rules(registers.entry_version):
            header.echoed_ms = latest.sent_ms


@compile_cold_subroutine
def _finish_frame(peers: Peers, peer: int, slot: int, now: float) -> bool:
    """Send the composed frame to `slot`. Return whether a connection has taken it."""
    channel, header = peers.channels[peer], get_header(peers.outgoing)
    if channel.own_epoch < peers.control.epoch:
        # Until the recovery resets the stream, it has the messages of uncommitted entries.
        return False
    frame = peers.outgoing[: get_frame_size(header)]
    is_sent = send_frame(peers, get_peer_destination(peer, slot), frame)
    if slot == peers.inboxes[peer].leader_slot:
        channel.sent_receipt_sequence = header.applied_sequence
        if now < channel.spare_end_seconds:
            send_frame(peers, get_spare_destination(peer, slot), frame)
    return is_sent


@compile_loop_kernel
def find_unsent_range(peers: Peers, peer: int, slot: int, now: float) -> tuple[int, int]:
    """Return the sequences that `slot` is to get next. The range may be empty."""
    outboxes, channel = peers.state.outboxes, peers.channels[peer]
    next_sequence = outboxes.streams[peer].next_sequence
    start = max(peers.sent_sequences[peer, slot], channel.acknowledged_sequence)
    if slot != peers.inboxes[peer].leader_slot:
        start = max(start, outboxes.spilled_sequences[peer])
    if now - channel.progress_seconds > _OLD_BACKLOG_SECONDS:
        channel.old_end_sequence = next_sequence
    is_old = channel.acknowledged_sequence < channel.old_end_sequence
    window_count = get_old_window_count(peers, peer) if is_old else INBOX_CAPACITY
    end = min(next_sequence, channel.acknowledged_sequence + window_count, start + _MAX_BURST_COUNT)
    return start, end


@compile_subroutine
def _get_frame_count(peers: Peers, peer: int, slot: int) -> Any:
    """Return how many messages one frame for `slot` may have."""
    max_size = peers.frames.destinations[get_peer_destination(peer, slot)].max_payload_size
    return min(max((max_size - HEADER_SIZE) // MESSAGE_SIZE, 1), peers.control.max_frame_count)


@compile_subroutine
def _count_affordable_messages(peers: Peers, messages: Records) -> int:
    """Return how many of `messages` one frame takes. Its receiver must apply them in one entry."""
    cost = 0
    for index, message in enumerate(messages):
        if cost >= peers.control.max_frame_count:
            return index
        cost += compute_message_cost(peers.state, message)
    return len(messages)


@compile_loop_kernel
def send_messages(
    peers: Peers,
    peer: int,
    slot: int,
    first_sequence: int,
    messages: Records,
    hashes: NDArray[np.uint64],
    now: float,
) -> bool:
    """Send `messages`, with the running hash after each. Return whether all were sent."""
    channel, frame_count = peers.channels[peer], _get_frame_count(peers, peer, slot)
    start = 0
    while start < len(messages):
        end = start + _count_affordable_messages(peers, messages[start : start + frame_count])
        _start_frame(peers, peer, first_sequence + start, now)
        header, data = get_header(peers.outgoing), view_bytes(messages[start:end])
        header.message_size = pack_into(data, MESSAGE_SIZE, peers.outgoing[HEADER_SIZE:])
        header.running_hash = hashes[end - 1]
        if not _finish_frame(peers, peer, slot, now):
            return False
        peers.sent_sequences[peer, slot] = first_sequence + end
        if slot == peers.inboxes[peer].leader_slot:
            channel.send_seconds = now
            if channel.timed_sequence == 0:
                channel.timed_sequence, channel.timed_seconds = first_sequence + end, now
        start = end
    return True


@compile_subroutine
def is_awaited(messages: Records) -> bool:
    """Return False if all are of Kind.COMMIT, which delays no answer and frees no capacity."""
    for message in messages:  # noqa: SIM110
        if message.kind != Kind.COMMIT:
            return True
    return False


@compile_cold_subroutine
def send_outbox(
    peers: Peers, peer: int, slot: int, max_sequence: int, is_heartbeat_due: Any, now: float
) -> None:
    """Send `slot` its unsent messages before `max_sequence`, or else a heartbeat that is due.

    Messages that nobody awaits wait for a later frame. Python sends those that have left the ring.
    """
    outboxes = peers.state.outboxes
    start, end = find_unsent_range(peers, peer, slot, now)
    count = min(end, max_sequence) - start
    if count > 0 and start >= outboxes.spilled_sequences[peer]:
        ring, hashes = outboxes.messages[peer], outboxes.hashes[peer]
        position = start & len(ring) - 1
        head = ring[position : position + count]
        tail = ring[: count - len(head)]
        is_due = is_heartbeat_due or count > _get_frame_count(peers, peer, slot)
        is_due = is_due or is_awaited(head) or is_awaited(tail)
        if is_due and send_messages(peers, peer, slot, start, head, hashes[position:], now):
            send_messages(peers, peer, slot, start + len(head), tail, hashes, now)
    elif is_heartbeat_due:
        _start_frame(peers, peer, start, now)
        _finish_frame(peers, peer, slot, now)
        peers.channels[peer].send_seconds = now


@compile_subroutine
def send_to_replica(peers: Peers, peer: int, slot: int, is_heartbeat_due: Any, now: float) -> None:
    """Call `send_outbox` for all committed messages."""
    next_sequence = peers.state.outboxes.streams[peer].next_sequence
    send_outbox(peers, peer, slot, next_sequence, np.bool_(is_heartbeat_due), now)


@compile_loop_kernel
def send_new_messages(peers: Peers, now: float) -> None:
    """After entries have been applied, send their messages and receipts to each peer's leader.

    The other replicas wait for the tick even if it is silent. Congestion causes silence too, and a
    frame for each entry and replica would prolong it (journal/gateway-balance.md).
    """
    outboxes = peers.state.outboxes
    for peer in range(MAX_REGION_COUNT):
        if not has_channel(peers, peer):
            continue
        channel, stream = peers.channels[peer], outboxes.streams[peer]
        # An entry can carry an acknowledgement that arrived before the channel existed.
        channel.acknowledged_sequence = max(
            channel.acknowledged_sequence, stream.acknowledged_sequence
        )
        is_receipt_due = channel.sent_receipt_sequence < min(
            get_applied_sequence(outboxes, peer), channel.awaited_receipt_sequence
        )
        has_new_messages = stream.next_sequence != channel.seen_sequence
        channel.seen_sequence, slot = stream.next_sequence, peers.inboxes[peer].leader_slot
        if (has_new_messages or is_receipt_due) and slot != NO_SLOT:
            send_to_replica(peers, peer, slot, is_receipt_due, now)


@compile_loop_kernel
def send_hints(peers: Peers, hints: Bytes, now: float) -> None:
    """Send the result of `join_hints` to each peer's leader."""
    for peer in range(MAX_REGION_COUNT):
        if has_channel(peers, peer) and peers.inboxes[peer].leader_slot != NO_SLOT:
            _start_frame(peers, peer, peers.channels[peer].acknowledged_sequence, now)
            get_header(peers.outgoing).hint_size = len(hints)
            copy_bytes(peers.outgoing, HEADER_SIZE, hints)
            _finish_frame(peers, peer, peers.inboxes[peer].leader_slot, now)


@compile_loop_kernel
def send_keys(peers: Peers, peer: int, keys: Bytes, now: float) -> None:
    """Ask the peer's leader to prefetch the rows of up to MAX_FRAME_KEY_COUNT own shifts."""
    slot = peers.inboxes[peer].leader_slot
    if has_channel(peers, peer) and slot != NO_SLOT:
        _start_frame(peers, peer, peers.channels[peer].acknowledged_sequence, now)
        get_header(peers.outgoing).key_size = len(keys)
        copy_bytes(peers.outgoing, HEADER_SIZE, keys)
        _finish_frame(peers, peer, slot, now)
