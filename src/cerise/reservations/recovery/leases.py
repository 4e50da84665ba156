"""Keeps a region's old and new group from giving one ID two answers, from cluster version 7.

No other region stores a refusal by the source's own line, or a rejection that is final. So:

- A leader gives those answers only under a *lease*: some peer has echoed a time of this leader
  that is under LEASE_SECONDS old. A peer echoes no group that it knows to be replaced.
- A rebuild needs every peer's current group, so their leases end within LEASE_SECONDS of its end.
  The new group admits only the IDs from ADMISSION_DELAY_MS after that end, and after the old
  group's time when a peer dropped it (`time_leads.py`).
- That does not exclude an ID from a clock that is ahead. So the refusal of such an ID is answered
  only once another region has stored it (`transitions/witnesses.py`).

A hold needs no lease, since its answer awaits a vote or a witness.

Two replaced groups that know of neither replacement would grant each other leases, votes and
witnesses without end. The authority signs no recovery that allows this (`cluster/fencing.py`).
"""

from cerise.config.topology import MAX_REGION_COUNT

LEASE_SECONDS = 0.8
# The rest is a margin for the clocks, and for a peer's leader that is about to step down.
ADMISSION_DELAY_MS = 1000
# In the `unreachable_mask` of an entry that was proposed without a lease.
NO_LEASE_BIT = 1 << MAX_REGION_COUNT
