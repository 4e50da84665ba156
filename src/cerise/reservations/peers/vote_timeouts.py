"""How long a shift may await a peer's vote, by what is now known of the peer."""

import math
from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.reservations.peers.channels import (
    MIN_SILENCE_SECONDS,
    get_contact_seconds,
    get_reply_seconds,
    is_failing_over,
)
from cerise.reservations.peers.layout import Peers


@compile_loop_kernel
def get_vote_timeout_seconds(peers: Peers, peer: int, now: float, protection_seconds: float) -> Any:
    """`protection_seconds` is the time for which the response to a timeout will be withheld."""
    control, channel = peers.control, peers.channels[peer]
    # A new leader proves a majority too, and first works off what its predecessor left.
    is_leader_new = (
        now - channel.election_seconds < control.max_vote_delay_seconds
        and now - peers.inboxes[peer].last_contact_seconds < control.recent_progress_seconds
    )
    if is_leader_new:
        return control.max_vote_delay_seconds
    if is_failing_over(peers, peer, now):
        return control.failover_timeout_seconds
    early_seconds = control.timeout_seconds - protection_seconds
    is_measured = protection_seconds > 0 and channel.round_trip_seconds < math.inf
    if is_measured and _is_silent(peers, peer, now, early_seconds):
        # A distant peer seems silent until its first reply.
        return max(early_seconds, get_reply_seconds(peers, peer))
    if now - channel.progress_seconds < control.recent_progress_seconds:
        return control.slow_timeout_seconds
    return control.timeout_seconds


@compile_subroutine
def _is_silent(peers: Peers, peer: int, now: float, early_timeout_seconds: float) -> Any:
    """Return whether the peer shows the gap that a lost vote leaves by the early timeout."""
    channel = peers.channels[peer]
    gap_seconds = min(
        max(early_timeout_seconds - channel.round_trip_seconds, MIN_SILENCE_SECONDS),
        peers.control.recent_progress_seconds,
    )
    return now - min(get_contact_seconds(peers, peer), channel.progress_seconds) >= gap_seconds
