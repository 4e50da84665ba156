"""What a leader knows of each peer: its acknowledgements, its health, and signs of a rollback."""

import math
from typing import Any

from cerise.config.topology import MAX_REGION_COUNT
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.reservations.peers.inbox import is_current_stream
from cerise.reservations.peers.layout import HEARTBEAT_SECONDS, Peers
from cerise.reservations.recovery.leases import LEASE_SECONDS
from cerise.reservations.statistics import PEER_STAGE, record_latency
from cerise.reservations.table.deferral import get_applied_sequence
from cerise.reservations.table.memory import Record

MIN_SILENCE_SECONDS = 3 * HEARTBEAT_SECONDS
# New shifts avoid a peer that has this many unacknowledged messages, which bounds the outbox.
_MAX_BACKLOG_COUNT = 2**19
# The messages of an old backlog that are in flight: a base, plus a rate for the round trip. Reading
# their rows must leave the two leaders time for their other requests.
_MIN_OLD_WINDOW_COUNT = 384
_MAX_OLD_WINDOW_COUNT = 8192
_OLD_MESSAGES_PER_SECOND = 50_000
# The estimate of a round trip is the least sample, and rises by at most this at each tick.
_ROUND_TRIP_RISE_SECONDS = 0.001


@compile_subroutine
def has_channel(peers: Peers, peer: int) -> Any:
    return peers.control.channel_mask >> peer & 1 != 0


@compile_subroutine
def is_channel_frame(peers: Peers, peer: int, header: Record) -> Any:
    """Return whether `header` has the epochs of the channel."""
    channel = peers.channels[peer]
    return header.sender_epoch == channel.peer_epoch and header.receiver_epoch == channel.own_epoch


@compile_loop_kernel
def count_backlog(peers: Peers, peer: int) -> int:
    """Return how many of this region's messages the peer has not acknowledged."""
    next_sequence = peers.state.outboxes.streams[peer].next_sequence
    return int(next_sequence - peers.channels[peer].acknowledged_sequence)


@compile_subroutine
def get_old_window_count(peers: Peers, peer: int) -> int:
    """Return how many messages may be in flight until `old_end_sequence` is acknowledged."""
    seconds = peers.channels[peer].round_trip_seconds
    count = int(_OLD_MESSAGES_PER_SECOND * seconds) if 0 < seconds < math.inf else 0
    return min(_MIN_OLD_WINDOW_COUNT + count, _MAX_OLD_WINDOW_COUNT)


@compile_subroutine
def record_positions(peers: Peers, peer: int, header: Record, now: float) -> None:
    """Note what a frame of any of the peer's leaders acknowledges."""
    if not is_channel_frame(peers, peer, header):
        return
    channel, next_sequence = peers.channels[peer], peers.state.outboxes.streams[peer].next_sequence
    if header.received_sequence > channel.acknowledged_sequence:
        channel.acknowledged_sequence = min(header.received_sequence, next_sequence)
        channel.progress_seconds = now
        if 0 < channel.timed_sequence <= channel.acknowledged_sequence:
            record_latency(peers.statistics, PEER_STAGE, now - channel.timed_seconds)
            channel.timed_sequence = 0
    if header.applied_sequence > channel.applied_sequence:
        channel.applied_sequence = min(header.applied_sequence, next_sequence)
        channel.applied_seconds = now


@compile_loop_kernel
def is_reachable(peers: Peers, peer: int, now: float) -> bool:
    """Return whether a prepare sent now can be expected to get its vote in time."""
    control, channel = peers.control, peers.channels[peer]
    silence_seconds = now - get_contact_seconds(peers, peer)
    old_count = channel.old_end_sequence - channel.acknowledged_sequence
    return bool(
        (silence_seconds < control.timeout_seconds or is_failing_over(peers, peer, now))
        and now - channel.progress_seconds < control.failover_timeout_seconds
        and peers.state.outboxes.halted_mask[0] >> peer & 1 == 0
        and count_backlog(peers, peer) < _MAX_BACKLOG_COUNT
        and old_count <= get_old_window_count(peers, peer)
    )


@compile_subroutine
def is_responsive(peers: Peers, peer: int, now: float) -> Any:
    """Return whether the peer can be expected to apply a message within a round trip."""
    # A COMMIT waits for a heartbeat, and so does its acknowledgement.
    max_delay_seconds = max(
        get_reply_seconds(peers, peer) + HEARTBEAT_SECONDS, peers.control.recent_progress_seconds
    )
    return (
        is_reachable(peers, peer, now)
        and now - peers.inboxes[peer].last_contact_seconds < MIN_SILENCE_SECONDS
        and now - peers.channels[peer].applied_seconds < max_delay_seconds
    )


@compile_subroutine
def is_failing_over(peers: Peers, peer: int, now: float) -> Any:
    """Return whether most of the peer's replicas have just been without a leader."""
    recent_count = 0
    for notice_seconds in peers.notice_seconds[peer]:
        recent_count += now - notice_seconds < peers.control.timeout_seconds
    return 2 * recent_count > peers.channels[peer].replica_count


@compile_subroutine
def get_contact_seconds(peers: Peers, peer: int) -> Any:
    """Return the time from which the peer's silence counts."""
    return max(peers.inboxes[peer].last_contact_seconds, peers.channels[peer].start_seconds)


@compile_subroutine
def get_reply_seconds(peers: Peers, peer: int) -> Any:
    """Return the time after which the reply to a message is overdue."""
    reply_seconds = peers.channels[peer].round_trip_seconds + peers.control.peer_silence_seconds
    return min(reply_seconds, peers.control.slow_timeout_seconds)


@compile_subroutine
def _knows_this_leader(peers: Peers, peer: int) -> Any:
    header, control = peers.headers[peer], peers.control
    is_own = header.known_epoch == control.epoch and header.known_term == control.term
    return is_own and is_channel_frame(peers, peer, header)


@compile_subroutine
def get_echoed_seconds(peers: Peers, peer: int) -> Any:
    """Return the time of this leader that the peer's latest frame echoes, or NaN."""
    header = peers.headers[peer]
    is_valid = header.has_echo and _knows_this_leader(peers, peer)
    return header.echoed_ms / 1000 if is_valid else math.nan


@compile_subroutine
def has_lease(peers: Peers, now: float) -> bool:
    """Return whether a reachable peer has granted the lease of `recovery/leases.py`."""
    reachable_mask = peers.control.channel_mask & ~peers.control.unreachable_mask
    for peer in range(len(peers.state.outboxes.epochs)):
        if reachable_mask >> peer & 1 and _knows_this_leader(peers, peer):
            echoed_ms = peers.headers[peer].echoed_ms
            if echoed_ms != 0 and now - echoed_ms / 1000 < LEASE_SECONDS:
                return True
    return False


@compile_subroutine
def update_progress(peers: Peers, peer: int, now: float) -> None:
    """At each tick, advance the channel's times."""
    channel, stream = peers.channels[peer], peers.state.outboxes.streams[peer]
    echoed_seconds = get_echoed_seconds(peers, peer)
    if not math.isnan(echoed_seconds):
        channel.round_trip_seconds = min(
            peers.inboxes[peer].last_contact_seconds - echoed_seconds,
            channel.round_trip_seconds + _ROUND_TRIP_RISE_SECONDS,
        )
        if channel.checkpoint_sequence < 0:
            channel.checkpoint_sequence = peers.headers[peer].next_sequence
            channel.checkpoint_seconds = echoed_seconds
    # After a reset of the stream, the peer's resend replaces the dropped messages.
    is_reported = peers.state.registers[0].unreported_mask >> peer & 1 == 0
    applied_sequence = get_applied_sequence(peers.state.outboxes, peer)
    if is_reported and 0 <= channel.checkpoint_sequence <= applied_sequence:
        channel.complete_seconds = max(channel.complete_seconds, channel.checkpoint_seconds)
        channel.checkpoint_sequence = -1
    if stream.next_sequence == channel.applied_sequence:
        channel.applied_seconds = now
    if stream.next_sequence == channel.acknowledged_sequence:
        channel.progress_seconds = now


@compile_subroutine
def is_comparable(peers: Peers, peer: int, header: Record) -> Any:
    """Return whether `header` describes the messages that this leader's log has sent."""
    is_current = is_channel_frame(peers, peer, header) and is_current_stream(peers, peer, header)
    return is_current and header.receiver_epoch == peers.control.epoch


@compile_subroutine
def acknowledges_spilled_message(peers: Peers, peer: int, header: Record) -> Any:
    """Return whether the hash that `header` must match has left the ring, for Python to compare."""
    outboxes = peers.state.outboxes
    start, end = outboxes.streams[peer].acknowledged_sequence, outboxes.spilled_sequences[peer]
    return start < header.received_sequence <= end and is_comparable(peers, peer, header)


@compile_loop_kernel
def find_spilled_acknowledgement(peers: Peers, peer: int) -> int:
    """Return `received_sequence` if the latest frame `acknowledges_spilled_message`, or else 0."""
    header = peers.headers[peer]
    return int(header.received_sequence) if acknowledges_spilled_message(peers, peer, header) else 0


@compile_subroutine
def compare_hash(peers: Peers, peer: int) -> None:
    """Record if the peer's latest frame acknowledges other messages than the ring has."""
    outboxes, header = peers.state.outboxes, peers.headers[peer]
    stream, end = outboxes.streams[peer], header.received_sequence
    start = max(stream.acknowledged_sequence, outboxes.spilled_sequences[peer])
    if start < end <= stream.next_sequence and is_comparable(peers, peer, header):
        running_hash = outboxes.hashes[peer, end - 1 & outboxes.hashes.shape[1] - 1]
        peers.channels[peer].has_other_hash |= running_hash != header.received_hash


@compile_loop_kernel
def detect_rollback(peers: Peers) -> bool:
    """Return whether a peer has seen a later term, or other messages than this log has.

    A leader that a successor has deposed also gets True, but can commit no further entry.
    """
    control = peers.control
    for peer in range(MAX_REGION_COUNT):
        if not has_channel(peers, peer):
            continue
        header, stream = peers.headers[peer], peers.state.outboxes.streams[peer]
        compare_hash(peers, peer)
        has_seen_more = is_comparable(peers, peer, header) and (
            header.received_sequence > stream.next_sequence
            or header.trimmed_sequence > stream.received_sequence
        )
        has_later_leader = (header.known_epoch, header.known_term) > (control.epoch, control.term)
        if has_later_leader or has_seen_more or peers.channels[peer].has_other_hash:
            return True
    return False
