# Line settings that survive their region

## Problem
Two faults had one cause: a line's limits were the replay of its audit trail, and only its own region had that.

- A recovery lost every change after its backup. The lines stayed closed until each owner had compared records, repeated
  the changes and confirmed, and shifts that a lost increase had admitted were revoked
  (`test_shift_under_a_lost_increase_stays_accepted`).
- The trail had to be complete, so a full one (10,000 changes, about 50 copies of a 48-hour profile in quarter hours)
  refused every further change. A line that could not be set to 0 MW accepted 250 MW.

## Design
- **Steps.** Each direction has a step function for its limit, its closure, each quota and its confirmation. A step carries
  the version of its change, (epoch, timestamp), and each interval keeps the highest. Writes therefore commute and can be
  repeated, and one type serves as a change, a full copy, a peer's report and a snapshot. A whole profile is one update with many steps.
- **The audit trail decides no limit.** It detects repetitions and is shown to the owner, so it can drop its oldest records.
- **Streams.** An owner sends all settings once in each stream, and then each change, cut into 46-byte fragments. They take effect
  on receipt and are never deferred. After a reset, a peer's first message is its copy, so a limit precedes the shifts that it admitted.
- **Receipts.** A peer answers an update with its version. `applied` needs half of the peers, rounded up.

## Options
Only the chosen ones were built. The others were considered.

| Question | Option | Assessment |
| --- | --- | --- |
| What peers store | The records, replayed after a recovery (the initial plan) | The trail would again have to be complete, in every region |
| | The whole state with a sequence number; the highest copy wins | No merge. But after an undetected rollback two histories share numbers, and the longer would erase applied changes of the other |
| | Versioned steps | Chosen |
| How the owner learns that a peer has a change | The peer's stream position (the initial plan) | It lives in the leader and is void after a reset, so `line show` could not mark a change. Nor can a peer withhold it for one message |
| | A receipt message | Chosen. It costs one more commit at the owner, on a path that people drive |
| When lines reopen without a confirmation | Once half of the peers store the state of the activation (the initial plan) | A region with an empty disk cannot know that, only count reports |
| | If any survivor has that state | Chosen. A recovery hears every peer, each stream carries that state before any change, and no later change is `applied` without it |
| State from before the activation | Merge it with the peers' copies | Its records have no epoch, and ties within a millisecond depend on which were dropped. A peer's copy replaces it instead |
| Size on the wire | zlib | Messages are hashed, so replicas with different zlib builds would halt the stream |

## What I had not expected
- **The initial limit is state too.** A manifest revision does not alter an existing line's limit. A region with an empty disk
  would have taken the newest manifest's value, so the initial limit is a step with the lowest version.
- **A restored attestation is not its effect.** The record goes to every region, but the release only to the shift's route. After
  a rebuild every restored row has a new timestamp, so a repetition would have found nothing and said `applied`. The leader
  now reruns attestations by the source's time of each revocation, before it curtails anything.
- **A rerun can reach into the future.** A recovery is also how a region that was hours ahead gets its clock back. Its attestations would
  then have covered the next hours' revocations, and freed loads that still run. A restored declaration is dated no later than its restoration.
- **Waiting for receipts broke a test of slow searches.** Fourteen attestations with searches of 1.5 s no longer finished in 63 s. Most searches were
  repetitions of a finished attestation whose caller had timed out. The leader now remembers those, and searches once.
- **A quota that is `pending` was shown to competitors** in my first version, because listings give everyone the pending changes.

## A repetition of a dropped change
Dropping records first had a price: a repetition of a dropped ID was a new change. In a test, a limit of 1 kW went back to 9 kW. A recovered region has only 500 recent
records for certain, which is 40 minutes of a republished profile. So the trail and its copies keep an 8-byte digest of the last 131,072 dropped IDs of each direction,
at most 1 MiB, and such a repetition is invalid. Answering `applied` was only considered: the digest cannot tell whether the change is the same.

## Changes from the future
A change never covers the intervals before its own. If the region's clock is ahead, shifts still run in such an interval.
The former rule allowed 30 s of error, and so said `applied` up to 30 s early. Now neither rule has a tolerance: a peer sends its
receipt only once the change's interval has begun on its own clock, and the answer is `pending` while the caller's clock is in an earlier one.
The change itself commits at once. With right clocks this delays only a change within milliseconds of a boundary.

## Late revocations
A repeated attestation ordered a revocation by its arrival, and so said `applied` without covering one that a cut-off source had made earlier.
Two regions' clocks can differ by 60 s. So a curtailment more than 60 s before the first call is covered, one more than 60 s after it is not,
and those between keep the answer `pending` and are listed. Another region's replacement is never covered by its time: it is dated
to its hold, and a recovery can accept it much later, while the site still runs the old shift.

## After a long step of the clock
Intervals over 21 hours back have no cell, so every curtailment of them read as `pending` while any site had not acknowledged.
The plan was to sum the open shifts against each change's limit. That omits the accepted shifts: 1 MW accepted and 1 MW revoked would fit a limit of 1 MW.
Instead, a step is pending while a curtailed shift that still holds the line overlaps it.

## A limit: a change that reached no peer
Take two executions. In one, a region commits a lower limit while cut off, and all its disks are then rolled back or lost. In the other, it
never got the change, and restarts. Every surviving disk is the same in both. The second must serve, so the first does too, under the old limit.
What can differ is what the owner was told: never `applied`. So the change reads `pending` in its answer and in `line show`, the
command repeats it, and a repetition after the loss applies it again (`test_change_that_reached_no_peer_is_pending_and_can_be_repeated`).

## Measurements
One run each, with scripted regions and no Raft, on a shared machine. One direction got 192 quarter-hour limits every 15 minutes, for 10 simulated days
with the default retention of 7.

| After day | 1 | 4 | 7 | 8 | 10 |
| --- | --- | --- | --- | --- | --- |
| Steps | 288 | 576 | 864 | 865 | 865 |
| Owner's settings in a snapshot, uncompressed | 2.26 MB | 2.33 MB | 2.40 MB | 2.26 MB | 2.22 MB |
| A peer's copy | 0.24 MB | 0.23 MB | 0.26 MB | 0.24 MB | 0.24 MB |

Nearly all of that is the audit trail, which is why a copy keeps 1,000 records and not 10,000. The recovery from an empty disk then took 0.36 s of CPU time for all
three regions, and 5,300 messages in each direction of a stream.

Under cluster version 5, the ledger, quotas, results and audit trail equalled those of release 0.4.0's class in 400 random sequences with 38,558 changes.

## Model
A randomized model of four regions with partitions, recoveries from any prefix and replaced groups got these receipts, and this order
of the resend. 3,000 seeds with 8,522 recoveries had no violation. Without the wait for a receipt, seeds 16 and 58 lose a limit.
Sending the settings before every peer has reported caused no violation in 1,500 seeds. The product waits anyway: before then, a region
with an empty disk would publish the manifest's initial limit, which the model does not have. It has no steps, activation or clocks either.

## Details for maintainers

**Receipts and bounds.** Every region stores the limits, closures, quotas and confirmations of all the others, and the newest 1,000 changes of each direction.
It answers each change with a receipt, once the change's 5-minute interval has begun on its own clock.

A change is `applied` once the reachable regions, and at least half of all the others, rounded up, have sent that receipt. After 0.45 s, that half is enough.
Otherwise the answer is `pending`. Until cluster version 6 is active, the others only learn that there was a change, and one is enough.

| For each direction | Bound |
| --- | --- |
| Steps of the limit, or of the closure | Each is kept for `retention_seconds` after its end, and at least 21 hours. At 120,000, only single changes that restrict the line or have no end are valid |
| Changes in the audit trail | 10,000. The oldest are dropped, first those that decide no interval any more. Each leaves a [tombstone](tombstones.md) |
| Schedules in the audit trail | 50 |
| Attestations | 10,000, also in a peer's copy |
| Acknowledgements | 10,000 of each operator, for all directions together |
