"""The arrays that the kernels of this package work on. `PeerStreams` owns them."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.native.frames import FrameQueue
from cerise.native.registers import Registers, define_registers
from cerise.protocol.hints import RUN_DTYPE, SITE_RANGE_DTYPE
from cerise.protocol.records import Records
from cerise.raft.shared import SharedArrays
from cerise.reservations.capacity.hints import MAX_RUN_COUNT
from cerise.reservations.capacity.site_hints import MAX_SITE_RANGE_COUNT
from cerise.reservations.statistics import Statistics
from cerise.reservations.table.layout import Hints, State

HEARTBEAT_SECONDS = 0.02
# The messages that an inbox holds, and so that a sender may have in flight.
INBOX_CAPACITY = 2**17
# The runs, their separator and the site ranges.
MAX_HINT_SIZE = (
    MAX_RUN_COUNT + 1
) * RUN_DTYPE.itemsize + MAX_SITE_RANGE_COUNT * SITE_RANGE_DTYPE.itemsize
# The index in `Peers.stages`.
PREFETCH_STAGE = 0
NO_SLOT = -1

# It tells which message an inbox has at one position of its ring.
MARK_DTYPE = np.dtype(
    [
        ("sequence", "<i8"),
        ("generation", "<i4"),
        # Only the last message of a frame has a `running_hash`, so a chunk must end with one.
        ("is_frame_end", "<i4"),
        ("running_hash", "<u8"),
    ]
)
# The end of an outbox at one tick.
SAMPLE_DTYPE = np.dtype([("seconds", "<f8"), ("next_sequence", "<i8")])
SAMPLE_COUNT = 8


@define_registers
class Control(Registers):
    """What all streams share. Here and below, a time is monotonic."""

    # Those of `config/cluster_version.py`, which kernels do not import.
    first_version: int
    min_version: int
    max_version: int
    # The manifest's.
    region_count: int
    direction_count: int
    # The highest `log_version` of any frame so far.
    log_version: int
    # From here on, the fields have a meaning only while the replica leads.
    is_leading: bool
    epoch: int
    term: int
    is_cold_start: bool
    # One bit for each peer that has a channel, and for each that new shifts should not be sent to.
    channel_mask: int
    unreachable_mask: int
    has_unlogged_hints: bool
    # A frame has at most this many messages, which bounds the work of the entry that takes it.
    max_frame_count: int
    # A message that stays unacknowledged for this long is also sent to the peer's followers.
    copy_delay_seconds: float
    # The settings `prepare_timeout_ms` and `max_vote_delay_ms`, and the `FailoverTimers`.
    timeout_seconds: float
    max_vote_delay_seconds: float
    peer_silence_seconds: float
    recent_progress_seconds: float
    # How long a shift may await a slow peer, and a peer that changes its leader.
    slow_timeout_seconds: float
    failover_timeout_seconds: float


@define_registers
class Inbox(Registers):
    """What a replica in any role has received from one peer. `Peers.headers` has the rest."""

    # The manifest has replaced the peer's groups of lower epochs.
    min_epoch: int
    # The sender of the latest frame, or NO_SLOT.
    leader_slot: int
    last_contact_seconds: float
    # Only the marks with this value are valid.
    generation: int
    # When this replica last sent the peer a failover notice.
    own_notice_seconds: float
    # The peer's latest `ClockReading`, and when it arrived.
    known_time_ms: int
    unconfirmed_time_ms: int
    reading_seconds: float


@define_registers
class Channel(Registers):
    """A leader's side of the stream pair with one peer, for one term and one pair of epochs."""

    peer_epoch: int
    own_epoch: int
    # The peer's voters, and a bit for the slot of each replica that may lead it.
    replica_count: int
    slot_mask: int
    start_seconds: float
    # The end of this region's messages that the peer has committed, and when that last advanced.
    acknowledged_sequence: int
    progress_seconds: float
    # The same for those that it has applied, and the position that the proposed entries record.
    applied_sequence: int
    applied_seconds: float
    proposed_applied_sequence: int
    # The end of the peer's messages in the proposed entries.
    proposed_sequence: int
    # This region's last sent `applied_sequence`, and the one that the peer awaits.
    sent_receipt_sequence: int
    awaited_receipt_sequence: int
    # The end of the outbox at the last `send_new_messages`.
    seen_sequence: int
    # The messages before this sequence are an old backlog.
    old_end_sequence: int
    send_seconds: float
    rewind_seconds: float
    # Until this time, frames for the peer's leader also take the spare connection.
    spare_end_seconds: float
    # Whether the peer's running hash has contradicted this log.
    has_other_hash: bool
    # The acknowledgement whose hash Python has yet to compare with a file, or 0.
    unverified_sequence: int
    # When a new leader of the peer last replaced a known one.
    election_seconds: float
    round_trip_seconds: float
    # The one message whose acknowledgement is being timed: the sequence after it, or 0.
    timed_sequence: int
    timed_seconds: float
    # This region has applied every message that the peer had committed by this time.
    complete_seconds: float
    # `complete_seconds` becomes the time once the sequence is applied. The sequence may be -1.
    checkpoint_sequence: int
    checkpoint_seconds: float
    # The latest one of the peer's `Peers.samples`.
    sample_index: int


class Peers(NamedTuple):
    """Arrays are indexed by peer first, unless a comment says otherwise."""

    control: Control
    state: State
    shared: SharedArrays
    statistics: Statistics
    frames: FrameQueue
    stages: Any
    inboxes: Records
    # The latest frame of the peer's latest known leader. Before the first, its leader is (-1, -1).
    headers: Records
    inbox_messages: Records  # [peer, sequence modulo INBOX_CAPACITY]
    inbox_marks: Records
    # When each of the peer's replicas last sent a failover notice.
    notice_seconds: NDArray[np.float64]  # [peer, slot]
    channels: Records
    sent_sequences: NDArray[np.int64]  # [peer, slot]
    samples: Records  # [peer, sample index]
    # The regions that may be witnesses, nearest first, padded with NO_REGION.
    responsive_peers: NDArray[np.uint8]
    # The peers' latest hints, and by direction the bytes of those that are not in the log, or -1.
    hints: Hints
    unlogged_hints: NDArray[np.uint8]
    unlogged_sizes: NDArray[np.int64]
    # The size of each row of `unlogged_hints` even once it is logged, or -1.
    hint_sizes: NDArray[np.int64]
    # Scratch space: a chunk's positions and its plain messages, and the frame that is being sent.
    chunk: Records
    messages: Records
    outgoing: NDArray[np.uint8]
