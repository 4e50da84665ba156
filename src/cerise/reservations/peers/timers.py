"""A leader's tick: heartbeats, retransmission, copies for the peers' followers, and health."""

import math

import numpy as np

from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import protects_outcomes
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import NO_REGION
from cerise.reservations.destinations import MAX_SLOT_COUNT
from cerise.reservations.peers.channels import (
    count_backlog,
    get_echoed_seconds,
    get_reply_seconds,
    has_channel,
    is_reachable,
    is_responsive,
    update_progress,
)
from cerise.reservations.peers.chunks import has_messages
from cerise.reservations.peers.layout import HEARTBEAT_SECONDS, SAMPLE_COUNT, Peers
from cerise.reservations.peers.sending import send_outbox, send_to_replica
from cerise.reservations.table.memory import fill_slice

# A longer backlog is a sign of overload, which extra frames would prolong.
_MAX_COPIED_BACKLOG_COUNT = 4096
# A little longer than TCP's shortest retransmission timeout before Linux 6.15.
_SPARE_SECONDS = 0.25


@compile_loop_kernel
def handle_tick(peers: Peers, now: float) -> int:
    """Run every channel's timers. Return a bit for each peer that has just become unreachable."""
    control, unreachable_mask = peers.control, 0
    for peer in range(MAX_REGION_COUNT):
        if has_channel(peers, peer):
            update_progress(peers, peer, now)
            _rewind_if_stalled(peers, peer, now)
            _check_echo(peers, peer, now)
            _send_due_frames(peers, peer, now)
            unreachable_mask |= (not is_reachable(peers, peer, now)) << peer
            # Messages that nobody awaits have requested no entry.
            peers.shared.status.is_proposal_requested |= has_messages(peers, peer)
    lost_mask = unreachable_mask & ~control.unreachable_mask
    # The log may know regions that the manifest lacks.
    unreachable_mask |= -1 << control.region_count
    control.unreachable_mask = unreachable_mask & (1 << len(peers.state.outboxes.epochs)) - 1
    if protects_outcomes(peers.state.registers[0].entry_version):
        _list_responsive_peers(peers, now)
    return int(lost_mask)


@compile_subroutine
def _rewind_if_stalled(peers: Peers, peer: int, now: float) -> None:
    """Have the unacknowledged messages sent again, if the peer is heard but lacks them."""
    channel, inbox = peers.channels[peer], peers.inboxes[peer]
    stall_seconds = now - max(channel.progress_seconds, channel.rewind_seconds)
    is_heard = inbox.last_contact_seconds > channel.rewind_seconds
    is_stalled = count_backlog(peers, peer) > 0 and stall_seconds > peers.control.timeout_seconds
    if is_stalled and is_heard:
        channel.rewind_seconds = now
        peers.sent_sequences[peer, inbox.leader_slot] = 0


@compile_subroutine
def _check_echo(peers: Peers, peer: int, now: float) -> None:
    """Start to use the spare connection if a lost packet blocks the first one.

    The peer then keeps echoing the last frame before that packet.
    """
    channel, inbox = peers.channels[peer], peers.inboxes[peer]
    echo_age_seconds = inbox.last_contact_seconds - get_echoed_seconds(peers, peer)
    is_heard = now - inbox.last_contact_seconds < peers.control.peer_silence_seconds
    is_blocked = is_heard and echo_age_seconds > get_reply_seconds(peers, peer)
    if count_backlog(peers, peer) > _MAX_COPIED_BACKLOG_COUNT:
        channel.spare_end_seconds = -math.inf
    elif is_blocked and now >= channel.spare_end_seconds:
        channel.spare_end_seconds = now + _SPARE_SECONDS
        peers.sent_sequences[peer, inbox.leader_slot] = 0


@compile_subroutine
def _send_due_frames(peers: Peers, peer: int, now: float) -> None:
    channel, inbox = peers.channels[peer], peers.inboxes[peer]
    idle_seconds = now - channel.send_seconds
    is_silent = now - inbox.last_contact_seconds >= peers.control.peer_silence_seconds
    overdue_sequence = _sample_outbox(peers, peer, now)
    for slot in range(MAX_SLOT_COUNT):
        # An old manifest may lack the leader's slot.
        if slot != inbox.leader_slot and channel.slot_mask >> slot & 1 == 0:
            continue
        if is_silent or (slot == inbox.leader_slot and idle_seconds >= HEARTBEAT_SECONDS / 4):
            send_to_replica(peers, peer, slot, idle_seconds >= HEARTBEAT_SECONDS, now)
        elif slot != inbox.leader_slot and count_backlog(peers, peer) <= _MAX_COPIED_BACKLOG_COUNT:
            send_outbox(peers, peer, slot, overdue_sequence, np.bool_(False), now)


@compile_subroutine
def _sample_outbox(peers: Peers, peer: int, now: float) -> int:
    """Record the end of the outbox, and return where it ended `copy_delay_seconds` ago.

    A successor of the peer's leader starts no earlier than an election timeout after that has
    failed. So copies can wait, and most messages are acknowledged meanwhile.
    """
    channel, samples = peers.channels[peer], peers.samples[peer]
    delay_seconds, sequence = peers.control.copy_delay_seconds, 0
    # At this spacing, the oldest sample is older than the delay.
    if now - samples[channel.sample_index].seconds >= 2 * delay_seconds / SAMPLE_COUNT:
        channel.sample_index = (channel.sample_index + 1) % SAMPLE_COUNT
        sample = samples[channel.sample_index]
        sample.seconds, sample.next_sequence = now, peers.state.outboxes.streams[peer].next_sequence
    for sample in samples:
        if now - sample.seconds >= delay_seconds:
            sequence = max(sequence, sample.next_sequence)
    return int(sequence)


@compile_subroutine
def _list_responsive_peers(peers: Peers, now: float) -> None:
    """Fill `peers.responsive_peers`, by insertion."""
    listed, channels, count = peers.responsive_peers, peers.channels, 0
    fill_slice(listed, NO_REGION)
    for peer in range(MAX_REGION_COUNT):
        if has_channel(peers, peer) and is_responsive(peers, peer, now):
            index, seconds = count, channels[peer].round_trip_seconds
            while index > 0 and channels[listed[index - 1]].round_trip_seconds > seconds:
                listed[index] = listed[index - 1]
                index -= 1
            listed[index], count = peer, count + 1
