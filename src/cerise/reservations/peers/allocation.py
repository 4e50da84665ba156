"""Creates the arrays of `layout.py`, and resets those of a term or a channel."""

import math
from typing import Any

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT, MAX_REGION_COUNT
from cerise.native.buffers import create_sparse_array
from cerise.native.frames import FrameQueue
from cerise.native.registers import create_dtype, view_as_record
from cerise.native.stages import StageTable
from cerise.protocol.codes import MAX_POWER_KW, NO_DIRECTION, NO_REGION
from cerise.protocol.hints import SITE_RANGE_DTYPE
from cerise.raft.shared import SharedArrays
from cerise.reservations.capacity.site_hints import MAX_SITE_RANGE_COUNT
from cerise.reservations.destinations import MAX_SLOT_COUNT
from cerise.reservations.entry.layout import CHUNK_DTYPE
from cerise.reservations.peers.frame import (
    HEADER_DTYPE,
    HEADER_SIZE,
    HINT_HEADER_SIZE,
    MAX_FRAME_MESSAGE_COUNT,
)
from cerise.reservations.peers.layout import (
    INBOX_CAPACITY,
    MARK_DTYPE,
    MAX_HINT_SIZE,
    NO_SLOT,
    SAMPLE_COUNT,
    SAMPLE_DTYPE,
    Channel,
    Control,
    Inbox,
    Peers,
)
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.statistics import Statistics
from cerise.reservations.table.layout import RING_LENGTH, Hints, State

_INBOX_DTYPE, _CHANNEL_DTYPE = create_dtype(Inbox), create_dtype(Channel)
# The shifts of a longer backlog are in files at both ends.
_MAX_RECENT_BACKLOG_COUNT = 2**18


def _create_sparse(dtype: Any, *shape: int) -> Any:
    return create_sparse_array(math.prod(shape), dtype).reshape(shape)


def create_peers(
    control: Control, state: State, shared: SharedArrays, statistics: Statistics, frames: FrameQueue
) -> Peers:
    """Return the arrays of a replica that has heard of no peer and does not lead."""
    peers = Peers(
        view_as_record(control),
        state,
        shared,
        statistics,
        frames,
        StageTable(1),
        inboxes=np.zeros(MAX_REGION_COUNT, _INBOX_DTYPE),
        headers=np.zeros(MAX_REGION_COUNT, HEADER_DTYPE),
        inbox_messages=_create_sparse(MESSAGE_DTYPE, MAX_REGION_COUNT, INBOX_CAPACITY),
        inbox_marks=_create_sparse(MARK_DTYPE, MAX_REGION_COUNT, INBOX_CAPACITY),
        notice_seconds=np.full((MAX_REGION_COUNT, MAX_SLOT_COUNT), -math.inf),
        channels=np.zeros(MAX_REGION_COUNT, _CHANNEL_DTYPE),
        sent_sequences=np.zeros((MAX_REGION_COUNT, MAX_SLOT_COUNT), np.int64),
        samples=np.zeros((MAX_REGION_COUNT, SAMPLE_COUNT), SAMPLE_DTYPE),
        responsive_peers=np.full(MAX_REGION_COUNT, NO_REGION, np.uint8),
        hints=Hints(
            _create_sparse(np.int32, NO_DIRECTION, RING_LENGTH),
            np.zeros((NO_DIRECTION, MAX_OPERATOR_COUNT), np.bool_),
            _create_sparse(np.int32, NO_DIRECTION, MAX_OPERATOR_COUNT, RING_LENGTH),
            _create_sparse(SITE_RANGE_DTYPE, NO_DIRECTION, MAX_SITE_RANGE_COUNT),
            np.zeros(NO_DIRECTION, np.int64),
        ),
        unlogged_hints=_create_sparse(np.uint8, NO_DIRECTION, MAX_HINT_SIZE),
        unlogged_sizes=np.full(NO_DIRECTION, -1),
        hint_sizes=np.full(NO_DIRECTION, -1),
        chunk=np.zeros(1, CHUNK_DTYPE),
        messages=_create_sparse(MESSAGE_DTYPE, MAX_FRAME_MESSAGE_COUNT),
        outgoing=_create_sparse(
            np.uint8, HEADER_SIZE + NO_DIRECTION * (HINT_HEADER_SIZE + MAX_HINT_SIZE)
        ),
    )
    peers.inboxes["leader_slot"] = NO_SLOT
    for name in ("last_contact_seconds", "own_notice_seconds", "reading_seconds"):
        peers.inboxes[name] = -math.inf
    peers.headers["sender_epoch"] = peers.headers["term"] = peers.headers["known_epoch"] = -1
    return peers


def reset_term(peers: Peers) -> None:
    """Forget the hints and clock readings that a new leader must not use."""
    for array in (peers.hints.has_allowance, peers.hints.site_range_counts):
        array.fill(0)
    peers.hints.free_kw.fill(MAX_POWER_KW)
    peers.unlogged_sizes.fill(-1)
    peers.hint_sizes.fill(-1)
    peers.responsive_peers.fill(NO_REGION)
    peers.inboxes["reading_seconds"] = -math.inf


def reset_channel(peers: Peers, peer: int, now: float) -> None:
    """Start the channel to `peer` from the replicated state of its streams."""
    outboxes, region = peers.state.outboxes, peers.state.registers["region"].item()
    acknowledged_sequence, next_sequence, received_sequence = outboxes.streams.item(peer)[:3]
    is_old = next_sequence - acknowledged_sequence > _MAX_RECENT_BACKLOG_COUNT
    channel = Channel(
        peer_epoch=outboxes.epochs.item(peer),
        own_epoch=outboxes.epochs.item(region),
        start_seconds=now,
        acknowledged_sequence=acknowledged_sequence,
        progress_seconds=now,
        applied_seconds=now,
        proposed_sequence=received_sequence,
        seen_sequence=next_sequence,
        old_end_sequence=next_sequence if is_old else 0,
        send_seconds=-math.inf,
        rewind_seconds=now,
        spare_end_seconds=-math.inf,
        election_seconds=-math.inf,
        round_trip_seconds=math.inf,
        complete_seconds=-math.inf,
        checkpoint_sequence=-1,
    )
    peers.channels[peer : peer + 1].view(np.uint8)[:] = np.frombuffer(channel, np.uint8)  # type: ignore[call-overload]
    peers.sent_sequences[peer], peers.samples[peer] = 0, (-math.inf, 0)
