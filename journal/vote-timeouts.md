# How long a shift waits for its votes

## Problem
With 15 ms more for each flush, release 0.4.0 made 91% of its decisions late, and with 30 ms it refused 95% with `timeout` (figures from the initial plan).
A shift waited for 150 ms, or for 175 ms if the participant was acknowledging messages, whatever a commit took.

[Protected outcomes](protected-outcomes.md) made that rule worse. A timeout is now committed, applied by another region, and its receipt committed: three commits
and a round trip, like an acceptance. So a timeout at 175 ms was answered after the deadline anyway. It turned a late acceptance into a late refusal.

## Rule
The leader measures its own commit time, and assumes the same of its peers.

- **A participant that acknowledges** gets until `max_vote_delay_ms`, unless a refusal would be timely. That bound stays, because a recovery relies on it:
  the state machine itself refuses a later last vote.
- **A silent one** gets the deadline, less the refusal's three commits and round trip. It never gets less than its vote needs: a round trip, three commit times and 20 ms.

| Option | Assessment |
| --- | --- |
| A longer `prepare_timeout_ms` (considered) | A partition would be refused late on every disk |
| Measure each peer's time to acknowledge (considered) | It covers a single slow region. But an election or a stall inflates it, just before a partition may need the short timeout |
| Add the 20 ms of slack to the silence too | A one-way partition with a round trip of 50 ms was refused after 192 ms, where its test allows 190 |

An idle stream's round trip is overestimated by up to 15 ms, since an echo waits for a heartbeat. With 15 ms for each flush, the 20 ms on top of that made a partition's refusals
late in half of 16 seeds, by up to 6 ms; the test's one seed had hidden it. A peer that sends nothing now gets no slack that alone would make the refusal late.

## Results
Two regions 30 ms apart, 300 requests a second, 30 ms more for each flush, on a busy machine. The last rows are on tmpfs, so that only the added delay counts.
Each row includes those above it, and all have one durable write for each commit.

| Version | Refused with `timeout`, of about 3,000 | Late | Acceptance p99, ms |
| --- | --- | --- | --- |
| This rule | 50, 67, 65, 38 | 441, 279, 211, 447 | 724 to 1,513 |
| Zero-filling a segment for at most 0.2 s | 0, 0, 0 | 11, 483, 4 | 184, 621, 185 |
| Several writes in flight from the first segment on | 0, 0 | 0, 0 | 133, 129 |

At 3,000 a second and 30 ms, three runs refused nothing. Two had no late decision, and one had 393 and two elections, whose cause I did not trace. At 15 ms one run had a p99 of 97 ms.

I expected the timeout to be the whole problem, and it was the smallest part. With several writes in flight, a vote arrives after 90 ms, in time even for the old rule. The
rule matters for slower disks: without it, the simulator refuses shifts at 60 ms for each flush. The refusals came from one stall of 1 to 2 s, in which the log waited for its next segment: 64 synchronous writes of zeros. The
late decisions of the first 4 s came from a limit of one write in flight, which was refreshed only when Python wrote. The simulator has neither segments nor that limit.

## Limits
- **A stalled transit region refuses shifts.** For its first 200 ms, a stall of all its replicas that ends cannot be told from one that lasts. TCP's acknowledgements can tell
  stalled processes from a partition, but not whether they will resume. A lasting stall, like a partition, must be
  refused within the deadline, and the refusal must start about 40 ms before it. So a longer stall is refused too. That is safe, since every hold is released, and the site may ask again at once.
- **With 15 ms for each flush, a partition can make one refusal slightly late** (204 ms in the simulator): that of a shift whose vote was on its way. Detecting silence takes three heartbeats.
- Only the source's commit time is measured. By calculation, shifts through a single region whose commits take over about 60 ms can be refused.

## Details for maintainers

**How long a shift waits.** Committing and protecting a timeout takes about as long as a decision. So the time that a shift waits depends on what its source knows of the participant.

| The participant | The shift waits for |
| --- | --- |
| Is silent, or acknowledges nothing | `prepare_timeout_ms`, less the round trip to a witness, and less still if commits are slow. Never less than the vote needs |
| Acknowledges messages | 1 s. If a refusal needs at most 25 ms, it comes in time instead |
| Is electing a leader | Three times `prepare_timeout_ms` |
| Has had a new leader for under 1 s | 1 s |
