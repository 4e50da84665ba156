"""Gives the leader's next entry the peers' messages, positions and hints."""

from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.entry.writer import add_hint
from cerise.reservations.peers.channels import is_channel_frame
from cerise.reservations.peers.inbox import count_frame_messages, has_message, read_messages
from cerise.reservations.peers.layout import NO_SLOT, Peers
from cerise.reservations.table.packing import Bytes

NO_CHUNK = -1
# No outcome is protected by the receipt of these.
_UNCONFIRMED_KINDS = (
    Kind.PREPARE.value,
    Kind.VOTE.value,
    Kind.COMMIT.value,
    Kind.RELEASED.value,
    Kind.OPTIONS.value,
)


@compile_loop_kernel
def has_messages(peers: Peers, peer: int) -> bool:
    """Return whether `take_chunk` would return messages."""
    is_current = is_channel_frame(peers, peer, peers.headers[peer])
    return bool(is_current and has_message(peers, peer, peers.channels[peer].proposed_sequence))


@compile_subroutine
def is_receipt_awaited(peers: Peers, peer: int) -> Any:
    """Return whether an entry with the peer's positions may protect an outcome."""
    channel, queue = peers.channels[peer], peers.state.queue.header[0]
    is_unlogged = channel.applied_sequence > channel.proposed_applied_sequence
    return is_unlogged and queue.first_index != queue.end_index


@compile_loop_kernel
def take_chunk(peers: Peers, peer: int, max_cost: int, max_count: int, include_empty: bool) -> int:
    """Write the peer's next chunk to `peers.chunk` and `peers.messages`. It must enter the log.

    Return its message count, or NO_CHUNK. It has the whole frames that fit both limits, but at
    least one unless a limit is 0. An empty chunk is returned for `include_empty` or for a receipt.
    """
    channel, header, chunk = peers.channels[peer], peers.headers[peer], peers.chunk[0]
    count = 0
    if min(max_cost, max_count) > 0 and has_messages(peers, peer):
        count = count_frame_messages(peers, peer, channel.proposed_sequence, max_cost, max_count)
    is_due = count > 0 or include_empty or is_receipt_awaited(peers, peer)
    if not is_due or peers.inboxes[peer].leader_slot == NO_SLOT:
        return NO_CHUNK
    chunk.sender_epoch, chunk.receiver_epoch = header.sender_epoch, header.receiver_epoch
    chunk.received_sequence = header.received_sequence
    chunk.trimmed_sequence = header.trimmed_sequence
    chunk.applied_sequence = header.applied_sequence
    if is_channel_frame(peers, peer, header):
        # A frame that this one has overtaken may have had a higher one.
        chunk.applied_sequence = max(header.applied_sequence, channel.applied_sequence)
    channel.proposed_applied_sequence = channel.applied_sequence
    if 0 < header.received_sequence <= channel.unverified_sequence:
        # The log would drop the acknowledged messages, whose hash the next leader must compare.
        stream = peers.state.outboxes.streams[peer]
        chunk.received_sequence = min(header.received_sequence, stream.acknowledged_sequence)
    chunk.first_sequence, chunk.running_hash = channel.proposed_sequence, 0
    if count > 0:
        chunk.running_hash = read_messages(peers, peer, channel.proposed_sequence, count)
        channel.proposed_sequence += count
        if _needs_receipt(peers.messages[:count]):
            channel.awaited_receipt_sequence = channel.proposed_sequence
    return count


@compile_subroutine
def _needs_receipt(messages: Records) -> bool:
    for message in messages:  # noqa: SIM110
        if int(message.kind) not in _UNCONFIRMED_KINDS:
            return True
    return False


@compile_loop_kernel
def add_unlogged_hints(peers: Peers, entry: Bytes) -> None:
    """Add the hints that no earlier entry has, as far as they fit."""
    if not peers.control.has_unlogged_hints:
        return
    for direction, size in enumerate(peers.unlogged_sizes):
        if size >= 0:
            if not add_hint(entry, direction, peers.unlogged_hints[direction, :size]):
                return
            peers.unlogged_sizes[direction] = -1
    peers.control.has_unlogged_hints = False
