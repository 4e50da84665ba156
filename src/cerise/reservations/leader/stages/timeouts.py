"""Decides when the source stops waiting for a vote (journal/vote-timeouts.md).

A timeout must still be committed and protected, which takes as long as a decision. So it comes
early if the peer seems cut off, and late if the peer is only slow.
"""

import math
from typing import Any

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import NO_REGION
from cerise.reservations.host import TICK_SECONDS
from cerise.reservations.leader.stages.holds import count_undecided_holds, take_expired_holds
from cerise.reservations.leader.stages.queues import view_items
from cerise.reservations.leader.stages.slow_requests import record_slow_hold
from cerise.reservations.leader.stages.state import LeaderState, SlowCause
from cerise.reservations.peers.channels import (
    MIN_SILENCE_SECONDS,
    get_contact_seconds,
    get_reply_seconds,
    has_channel,
    is_failing_over,
)
from cerise.reservations.peers.layout import Peers

# What a request and its response spend between the site and the leader.
_GATEWAY_SECONDS = 0.01
# A vote is overdue this long after it could have arrived.
_VOTE_SLACK_SECONDS = 0.02


@compile_subroutine
def _get_witness_seconds(leader: LeaderState, peers: Peers) -> Any:
    """Return the round trip to the nearest region that can protect a timeout, or 0 if unknown."""
    peer = peers.responsive_peers[0]
    seconds = 0.0 if peer == NO_REGION else peers.channels[peer].round_trip_seconds
    return seconds if seconds < leader.registers.deadline_seconds else 0.0


@compile_subroutine
def _estimate_refusal_seconds(leader: LeaderState, peers: Peers) -> Any:
    """Return the time from a timeout to its response. Other regions commit like this one."""
    return 3 * leader.registers.commit_seconds + _get_witness_seconds(leader, peers)


@compile_subroutine
def _get_early_seconds(leader: LeaderState, peers: Peers) -> Any:
    """Return the timeout after which a refusal still meets the deadline."""
    left_seconds = leader.registers.deadline_seconds - _estimate_refusal_seconds(leader, peers)
    configured_seconds = peers.control.timeout_seconds - _get_witness_seconds(leader, peers)
    return min(configured_seconds, left_seconds - _GATEWAY_SECONDS)


@compile_cold_subroutine
def _get_timeout_seconds(leader: LeaderState, peers: Peers, peer: int, now: float) -> float:
    """Return how long after its arrival a shift may await the peer's vote, by what is known now."""
    registers, control, channel = leader.registers, peers.control, peers.channels[peer]
    contact_age_seconds = now - peers.inboxes[peer].last_contact_seconds
    # A new leader proves a majority too, and first works off what its predecessor left.
    is_leader_new = now - channel.election_seconds < control.max_vote_delay_seconds
    if is_leader_new and contact_age_seconds < control.recent_progress_seconds:
        return control.max_vote_delay_seconds
    if is_failing_over(peers, peer, now):
        return control.failover_timeout_seconds
    is_measured = channel.round_trip_seconds < math.inf
    # The peer's commit may take twice as long as usual.
    reply_seconds = 2 * registers.commit_seconds
    reply_seconds += channel.round_trip_seconds if is_measured else 0.0
    vote_seconds = min(
        registers.commit_seconds + reply_seconds + _VOTE_SLACK_SECONDS,
        control.max_vote_delay_seconds,
    )
    early_seconds = _get_early_seconds(leader, peers)
    gap_seconds = min(
        max(early_seconds - reply_seconds, MIN_SILENCE_SECONDS),
        control.recent_progress_seconds,
    )
    # These are the gaps that a lost vote leaves by the early timeout.
    progress_age_seconds = now - channel.progress_seconds
    is_silent = now - get_contact_seconds(peers, peer) >= gap_seconds
    # The slack must not be what makes the refusal of a partition late.
    if is_silent and vote_seconds - _VOTE_SLACK_SECONDS <= early_seconds:
        vote_seconds = early_seconds
    is_silent |= progress_age_seconds >= max(gap_seconds, reply_seconds)
    if is_silent and is_measured and _get_witness_seconds(leader, peers) > 0:
        # A distant peer seems silent until its first reply.
        return float(max(early_seconds, vote_seconds, get_reply_seconds(peers, peer)))
    if progress_age_seconds >= max(control.recent_progress_seconds, reply_seconds):
        return max(control.timeout_seconds, vote_seconds)
    # The vote is coming. A refusal that would be late too is worse than a late acceptance.
    left_seconds = registers.deadline_seconds - control.slow_timeout_seconds
    is_refusal_timely = _estimate_refusal_seconds(leader, peers) <= left_seconds
    return control.slow_timeout_seconds if is_refusal_timely else control.max_vote_delay_seconds


@compile_subroutine
def expire_holds(leader: LeaderState, peers: Peers, lost_mask: int, now: float) -> None:
    """Move the holds that have timed out to `expired_keys`, and record the slow ones.

    Python times out every shift that awaits a region in `lost_mask`.
    """
    # A hold ends at the last tick before its timeout, since the refusal must still commit.
    end_seconds = now + TICK_SECONDS
    min_age_seconds = 0.0 if lost_mask != 0 else _get_early_seconds(leader, peers)
    count = count_undecided_holds(leader, end_seconds - min_age_seconds)
    if count == 0:
        return
    late_seconds = end_seconds + _GATEWAY_SECONDS - leader.registers.deadline_seconds
    for hold in view_items(leader.queues.holds)[:count]:
        if hold.awaited_mask & lost_mask != 0:
            record_slow_hold(leader, hold, SlowCause.TIMEOUT.value, now)
        elif hold.arrival_seconds < late_seconds:
            record_slow_hold(leader, hold, SlowCause.VOTES.value, now)
    max_arrivals_seconds = leader.queues.max_arrivals_seconds
    for peer in range(len(max_arrivals_seconds)):
        max_arrivals_seconds[peer] = end_seconds
        if has_channel(peers, peer):
            max_arrivals_seconds[peer] -= _get_timeout_seconds(leader, peers, peer, end_seconds)
    take_expired_holds(leader, count, now)
