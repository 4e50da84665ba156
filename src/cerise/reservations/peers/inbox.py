"""Buffers each peer's messages until they are in the log. Whatever it drops, the peer sends again.

Frames may arrive twice and in any order, so a message's sequence selects its position in a ring.
Followers buffer too, so that a new leader need not wait a round trip.
"""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.native.buffers import copy_bytes, view_bytes
from cerise.protocol.records import Records
from cerise.reservations.capacity.work import compute_message_cost
from cerise.reservations.peers.frame import MAX_FRAME_MESSAGE_COUNT, MESSAGE_SIZE
from cerise.reservations.peers.layout import INBOX_CAPACITY, Peers
from cerise.reservations.table.memory import Record, copy_prefix

_RING_MASK = INBOX_CAPACITY - 1


@compile_subroutine
def get_origin(header: Record) -> Any:
    """Return the sender's leadership, and the receiver's epoch as the sender knows it."""
    return header.sender_epoch, header.term, header.receiver_epoch


@compile_subroutine
def is_current_stream(peers: Peers, peer: int, header: Record) -> Any:
    """Return whether `header` belongs to the stream that the log has with `peer`."""
    epochs = peers.state.outboxes.epochs
    own_epoch = epochs[peers.state.registers[0].region]
    return header.sender_epoch == epochs[peer] and header.receiver_epoch == own_epoch


@compile_subroutine
def add_frame(
    peers: Peers, peer: int, slot: int, header: Record, messages: Records, now: float
) -> None:
    """Take a valid frame, unless a later leader or epoch has superseded it."""
    inbox, latest = peers.inboxes[peer], peers.headers[peer]
    if get_origin(header) < get_origin(latest):
        return
    if get_origin(header) > get_origin(latest):
        # After a rollback the new leader has other messages at the same sequences.
        inbox.generation += 1
    copy_prefix(latest, header)
    inbox.leader_slot, inbox.last_contact_seconds = slot, now
    start = 0
    if is_current_stream(peers, peer, header):
        start = peers.state.outboxes.streams[peer].received_sequence
    end = header.first_sequence + len(messages)
    if len(messages) > 0 and start < end <= start + INBOX_CAPACITY:
        start = max(start, header.first_sequence)
        _store_messages(peers, peer, start, messages[start - header.first_sequence :])
        last_mark = peers.inbox_marks[peer, end - 1 & _RING_MASK]
        last_mark.is_frame_end, last_mark.running_hash = 1, header.running_hash


@compile_subroutine
def _store_messages(peers: Peers, peer: int, first_sequence: int, messages: Records) -> None:
    ring, position = view_bytes(peers.inbox_messages[peer]), first_sequence & _RING_MASK
    copy_bytes(ring, position * MESSAGE_SIZE, messages[: INBOX_CAPACITY - position])
    copy_bytes(ring, 0, messages[INBOX_CAPACITY - position :])
    generation = peers.inboxes[peer].generation
    for sequence in range(first_sequence, first_sequence + len(messages)):
        # An overlapping frame keeps the earlier frame's end.
        if not has_message(peers, peer, sequence):
            mark = peers.inbox_marks[peer, sequence & _RING_MASK]
            mark.sequence, mark.generation, mark.is_frame_end = sequence, generation, 0


@compile_subroutine
def has_message(peers: Peers, peer: int, sequence: int) -> Any:
    mark = peers.inbox_marks[peer, sequence & _RING_MASK]
    return mark.sequence == sequence and mark.generation == peers.inboxes[peer].generation


@compile_subroutine
def get_message(peers: Peers, peer: int, sequence: int) -> Record:
    """Return an arbitrary message unless `has_message`."""
    return peers.inbox_messages[peer, sequence & _RING_MASK]


@compile_subroutine
def count_frame_messages(
    peers: Peers, peer: int, first_sequence: int, max_cost: int, max_count: int
) -> int:
    """Count the messages from `first_sequence` to the last frame end within both limits.

    If the first frame ends later, count to its end.
    """
    count = cost = 0
    for index in range(MAX_FRAME_MESSAGE_COUNT):
        sequence = first_sequence + index
        is_full = cost >= max_cost or index >= max_count
        if not has_message(peers, peer, sequence) or (count > 0 and is_full):
            break
        cost += compute_message_cost(peers.state, get_message(peers, peer, sequence))
        if peers.inbox_marks[peer, sequence & _RING_MASK].is_frame_end:
            count = index + 1
    return count


@compile_subroutine
def read_messages(peers: Peers, peer: int, first_sequence: int, count: int) -> Any:
    """Copy messages that end with a frame to `peers.messages`, and return their running hash."""
    ring, position = peers.inbox_messages[peer], first_sequence & _RING_MASK
    output = view_bytes(peers.messages)
    size = copy_bytes(output, 0, ring[position : position + count])
    copy_bytes(output, size, ring[: count - size // MESSAGE_SIZE])
    return peers.inbox_marks[peer, first_sequence + count - 1 & _RING_MASK].running_hash
