"""Takes the frames of other regions, on leaders and followers."""

from typing import Any

import numpy as np

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_record
from cerise.native.stages import NEEDS_PYTHON, OK, call_stage
from cerise.protocol.records import Records
from cerise.reservations.capacity.received_hints import load_hint
from cerise.reservations.destinations import MAX_SLOT_COUNT, get_peer_destination
from cerise.reservations.peers.channels import (
    acknowledges_spilled_message,
    compare_hash,
    has_channel,
    is_reachable,
    record_positions,
)
from cerise.reservations.peers.chunks import is_receipt_awaited
from cerise.reservations.peers.frame import (
    CLOCK_FRAME_DTYPE,
    HEADER_SIZE,
    HINT_HEADER_DTYPE,
    HINT_HEADER_SIZE,
    get_header,
    get_hint_offset,
    get_key_offset,
    is_clock_frame,
)
from cerise.reservations.peers.inbox import add_frame
from cerise.reservations.peers.layout import NO_SLOT, PREFETCH_STAGE, Peers
from cerise.reservations.peers.sending import (
    is_awaited,
    send_frame,
    send_to_replica,
)
from cerise.reservations.peers.validation import restores_unknown_direction, unpack_frame
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes

_NOTICE_INTERVAL_SECONDS = 0.01


@compile_loop_kernel
def handle_frame(peers: Peers, frame: Bytes, source: int, _kind: int, now_ns: int) -> int:
    """The frame stage. Python gets malformed frames too, so that it can name their error."""
    peer, slot = divmod(source, MAX_SLOT_COUNT)
    if len(frame) >= HEADER_SIZE:
        header = get_header(frame)
        is_spilled = has_channel(peers, peer) and acknowledges_spilled_message(peers, peer, header)
        if is_spilled or header.log_version > peers.state.registers[0].entry_version:
            return NEEDS_PYTHON
    return OK if receive_frame(peers, frame, peer, slot, now_ns / 1e9) == OK else NEEDS_PYTHON


@compile_loop_kernel
def receive_frame(peers: Peers, frame: Bytes, peer: int, slot: int, now: float) -> int:
    """Take a frame of the replica `slot` of `peer`. Return OK, or a FrameError and do nothing."""
    if len(frame) == 0:
        peers.notice_seconds[peer, slot] = now
        return OK
    count = unpack_frame(peers, frame, peer)
    if count < 0:
        return count
    if is_clock_frame(frame):
        inbox, reading = peers.inboxes[peer], view_record(frame, 0, CLOCK_FRAME_DTYPE)
        inbox.known_time_ms, inbox.reading_seconds = reading.known_time_ms, now
        inbox.unconfirmed_time_ms = reading.unconfirmed_time_ms
    elif _is_usable(peers, peer, get_header(frame), peers.messages[:count]):
        _receive_chunk(peers, frame, peers.messages[:count], peer, slot, now)
        _send_notice_if_due(peers, peer, slot, now)
    return OK


@compile_subroutine
def _is_usable(peers: Peers, peer: int, header: Record, messages: Records) -> Any:
    registers, epochs = peers.state.registers[0], peers.state.outboxes.epochs
    if peer >= len(epochs) or header.sender_epoch < peers.inboxes[peer].min_epoch:
        return False
    is_rebuild_due = header.receiver_epoch > epochs[registers.region]
    is_restoring = is_rebuild_due or registers.rebuilding_mask | registers.added_mask != 0
    # No ledger could book it. The peer repeats the frame, and gossip brings the manifest.
    direction_count = peers.control.direction_count
    return not (is_restoring and restores_unknown_direction(messages, direction_count))


@compile_subroutine
def _receive_chunk(
    peers: Peers, frame: Bytes, messages: Records, peer: int, slot: int, now: float
) -> None:
    control, header, latest = peers.control, get_header(frame), peers.headers[peer]
    control.log_version = max(control.log_version, header.log_version)
    is_leader_new = (header.sender_epoch, header.term) > (latest.sender_epoch, latest.term)
    was_leader_known = peers.inboxes[peer].leader_slot != NO_SLOT
    add_frame(peers, peer, slot, header, messages, now)
    if not has_channel(peers, peer):
        return
    record_positions(peers, peer, header, now)
    compare_hash(peers, peer)
    if is_awaited(messages) or is_receipt_awaited(peers, peer):
        peers.shared.status.is_proposal_requested = True
    if control.unreachable_mask >> peer & 1 and is_reachable(peers, peer, now):
        control.unreachable_mask &= ~(1 << peer)
    if is_leader_new:
        # The first leader that this replica hears of may have led for a long time.
        if was_leader_known:
            peers.channels[peer].election_seconds = now
        peers.sent_sequences[peer, slot] = 0
        send_to_replica(peers, peer, slot, True, now)
    _load_hints(peers, frame[get_hint_offset(header) :], int(header.log_version))
    if header.key_size > 0:
        keys = frame[get_key_offset(header) : get_hint_offset(header)]
        call_stage(peers.stages, PREFETCH_STAGE, keys, peer)


@compile_subroutine
def _load_hints(peers: Peers, data: Bytes, version: int) -> None:
    offset = 0
    while offset < len(data):
        header = view_record(data, offset, HINT_HEADER_DTYPE)
        direction, start = np.int64(header.direction), offset + HINT_HEADER_SIZE
        offset = start + int(header.size)
        load_hint(peers.hints, direction, data[start:offset], version)  # type: ignore[arg-type]
        size = copy_bytes(peers.unlogged_hints[direction], 0, data[start:offset])
        peers.unlogged_sizes[direction], peers.control.has_unlogged_hints = size, True
        peers.hint_sizes[direction] = size


@compile_subroutine
def _send_notice_if_due(peers: Peers, peer: int, slot: int, now: float) -> None:
    """Tell the sender that this region is about to have a new leader, so that its shifts wait."""
    inbox = peers.inboxes[peer]
    is_failing_over = not peers.control.is_leading and now > peers.shared.status.failover_time
    if is_failing_over and now - inbox.own_notice_seconds >= _NOTICE_INTERVAL_SECONDS:
        inbox.own_notice_seconds = now
        send_frame(peers, get_peer_destination(peer, slot), peers.outgoing[:0])
