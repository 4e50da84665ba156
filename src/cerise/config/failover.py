"""The timers that keep a decision within the deadline when a machine goes silent.

Each is a share of `deadline_ms`. The table gives the worst case in ms for the default of 200, with
regions 30 ms apart and a decision that takes 60 ms without a fault (journal/failover-budget.md).

    Silent machine of      Time to the decision                                          Sum
    the source's leader    60 decision + 32 election timeout + 15 election and commit    107
    another region's       the same, since the copies (35 delay + 10 tick) are there     107
    the site's gateway     50 receipt interval + 80 silence + 10 recorded decision       140
      or, before a receipt 80 silence + 60 decision                                      140

The rows overlap when one machine holds both a leader and a gateway, so about 60 ms remain for
queueing and for stalls of the surviving machines.
"""

from typing import NamedTuple

DEFAULT_DEADLINE_MS = 200
MIN_HEARTBEATS_PER_TIMEOUT = 4
MAX_HEARTBEAT_MS = 250
# A site repeats its requests after this many receipt intervals and a round trip without a frame.
RECEIPT_TIMEOUT_FACTOR = 1.6


class FailoverTimers(NamedTuple):
    # The defaults of the `[raft]` table.
    heartbeat_ms: int
    election_timeout_ms: int
    # After this silence of another region's leader, messages go to all of its replicas.
    peer_silence_seconds: float
    # A message that another region has not acknowledged after this time goes to all of them too.
    copy_delay_seconds: float
    # A region that acknowledged a message this recently is slow, and not cut off.
    recent_progress_seconds: float
    # What a refusal needs of the deadline to commit and reach the site.
    refusal_seconds: float
    # The longest time for which a gateway sends nothing to a site that awaits an answer.
    receipt_seconds: float


def derive_failover_timers(deadline_ms: int = DEFAULT_DEADLINE_MS) -> FailoverTimers:
    """Return the timers for `deadline_ms`."""
    # Scheduling delays do not shrink with the deadline, so a shorter one keeps the default timers
    # between servers.
    server_deadline_ms = max(deadline_ms, DEFAULT_DEADLINE_MS)
    heartbeat_ms = min(round(0.04 * server_deadline_ms), MAX_HEARTBEAT_MS)
    return FailoverTimers(
        heartbeat_ms=heartbeat_ms,
        election_timeout_ms=MIN_HEARTBEATS_PER_TIMEOUT * heartbeat_ms,
        peer_silence_seconds=0.175 * server_deadline_ms / 1000,
        copy_delay_seconds=0.175 * server_deadline_ms / 1000,
        recent_progress_seconds=0.45 * deadline_ms / 1000,
        refusal_seconds=0.125 * deadline_ms / 1000,
        receipt_seconds=0.25 * deadline_ms / 1000,
    )
