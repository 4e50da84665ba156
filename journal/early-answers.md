# Answering on the votes

**Superseded.** A leader answers only after the commit. Only the replay of old logs still has this rule (`reservations/legacy/inheritance.py`).

## Problem
An acceptance waited for three local commits: hold, prepare and outcome. On separate machines a commit
is a round trip and a synced write, and its tail is several milliseconds. The third adds no durability:
when the last yes vote arrives, the hold and every prepare are already on a majority of their regions' disks.
It only fixes the order of the votes against a timeout, a cancellation or a curtailment.

The initial plan's floor had a p99 of 64-98 ms with three commits and 60-70 ms with two, on 18 machines.
Its model had no time, quotas, retention, flexible grants, replacements or recovery of the source.

## Design
The leader answers `accepted` while it builds the entry that holds a shift's last yes vote
(`leader/early_responses.py`). Apply is unchanged for that entry, except that it does not answer twice.
The first entry of each term marks the undecided holds as *inherited* (`kernels/inheritance.py`).

## Why the answer stays true
Let the leader of term T answer for shift S while it appends entry E. Leave out forced recoveries for now.

**Durability.** A prepare is sent only after its hold is applied, and a vote only after its prepare is.
So S holds its power on every line, on a majority in each region. Only the source releases a hold.

**If E commits,** every entry before it is T's own or was applied before T served. So the leader
knows all that precedes E: the applied row, and its unapplied entries. It does not answer if one of
those could change S other than by a yes vote:

| Unapplied, and before the last vote | What the leader does |
| --- | --- |
| A cancellation, any directive (timeout, curtailment, resend), a no vote, a revocation request or a report that names S | Forgets the votes for S, and counts none until that entry is applied |
| A vote, revocation request or report that is deferred or resumed | The same, since it leaves the order of its stream |
| A chunk with other epochs, impossible positions or a wrong hash | Counts no vote at all until that entry is applied. The stream may restart or halt, and drop what follows |
| The term's first entry | The same. It may start a rebuild. Also, until it commits, a replica of 0.2.0 could become leader and time S out |

So E accepts S. The answer has the power that apply computes, since both call `apply_grant` on the same votes.

**If E is lost,** so are T's later entries, and S is undecided when the next term's first entry marks it.
Streams deliver committed messages exactly once, so the same yes votes arrive again. Nothing else refuses S:

| Event | An inherited hold |
| --- | --- |
| Timeout | Ignores it |
| Curtailment | Is revoked, and keeps its lines until the site acknowledges. A refusal would free them under a running load |
| Cancellation | Is cancelled at once |
| Votes after a cancellation or revocation | Still count, in `missing_vote_mask`. The last yes adds the acceptance and tells the participants. A no ends the count. The row stays open meanwhile, so retention keeps it |
| Acceptance time | Is that of the last entry before the new term, which is not after E's. Otherwise settlement would miss what the site ran while the votes were delayed |
| A replacement that names it | Is rejected with `no_leader`, which gateways and clients repeat. `replacement_pending` would deny the acceptance |

Quotas, shares, closures and the rule that no region books a past interval are all checked when the hold
and the prepares are applied. An acceptance checks nothing, so no later change or clock step affects it.
Attestations apply only to revoked rows, and their mask is another field.

**Reads.** A lookup, retry or cancellation that follows the answer enters T's log after E, or reaches a
later leader, where it waits for the votes. A control call waits, after its ReadIndex, until the last
entry with early answers is applied. An export or summary is unavailable while any inherited hold lacks a
vote. A listing shows such a shift as undecided, and the event feed reports the acceptance later.

**A deposed leader** can still get votes and answer. It answers only the request that the applied row
names. That was committed before the next term began, so it precedes every cancellation that the next
leader can confirm. The answer is then like one that the network delayed.

**Forced recoveries.**
- Of the source: S is revoked with `region_recovered` and stays booked, as is any shift that no region
  shows as decided. The time in which an acceptance can be lost from the export grows by one commit.
- Of a participant: a repeated prepare could get a no vote, so the resend revokes an inherited hold
  instead. The participant may have lost the hold too. While it rebuilds, it therefore books a revoked
  shift even without an acceptance, which before it ignored. If its vote is lost, the source [asks for it again](late-outcomes.md#a-lost-vote).

**Replacements are answered on apply,** and so are not inherited. Their site acknowledges the old shift's
revocation at once, and a later leader that lacks E would ignore that.

Old logs replay unchanged: only entries of version 4 start a term's inheritance, and `missing_vote_mask`
takes the two high bytes of the row's `revision`, which count changes and were always 0.

## Costs
- If the source changes its leader while a participant is cut off, the shifts in flight stay `unknown`
  and hold capacity until it heals or is recovered. The source's exports are unavailable for that time.
  Before, those shifts were refused 150 ms after the election.
- One kernel call for each entry, and a second if it has directives. With ten requests and votes,
  `EarlyResponses.add_batch` takes 3.6 µs without a chunk, 7.7 with one and 9.6 with two (best of 200 loops).

## Options
All were considered only.

| Option | Why not |
| --- | --- |
| Count votes after every cancellation, and revoke every curtailed hold, as the initial plan does | Within a term the leader knows its own order. Limiting these rules to inherited holds leaves ordinary decisions as they were |
| Delay the cancellation or curtailment of an inherited hold until its votes arrive | No extra field, but an owner could not stop a load while some third region is cut off |
| Accept an inherited hold when it ends | Settles energy for shifts that a participant refused |
| Keep the unapplied votes in the rows | Snapshots and sealed files would differ between replicas. A 768 KiB direct-mapped table on the leader costs an early answer at each collision instead |
| Answer when the vote is received | Also saves the wait for the next entry, but a timeout could still enter the log before the vote |

## Checks
`python -m benchmarks.simulation --scenario early-answers` cuts a leader off from its followers at the
moment of an early answer, often cuts the followers off from participants, and then cancels, curtails and
exports the shift. Every fifth seed has a forced recovery. Every reservation scenario now also checks that
each shift that was answered `accepted` is settled with that power, from no later than the answer, and that no request
sent after an ending is answered `accepted`.

| Run | Result |
| --- | --- |
| 1,560 seeds of that scenario, before the rule for a term's first entry | 36,349 early answers, 4,487 cuts. Two seeds failed, see below |
| 720 more seeds, with all rules | 17,703 early answers, 2,142 cuts. No violation |
| 160 seeds of `flexible`, with its random faults | No violation |
| 12 planted bugs in that scenario | Nine were caught by the first seed, and all within six |
| `cerise bench faults`, 14 pauses, kills, cuts and curtailments; and 6 forced recoveries | No violation |
| The same with 30 faults of both sorts | `event_feed` failed for three shifts. The record was not kept |

Twenty-one planted bugs have a directed test in `test_early_responses.py` or `test_vote_tallies.py`.

In the two failed seeds, a partition kept an acceptance from every other region, and the source then lost
its log. That is the documented loss of a forced recovery, whose window a slow commit now widens. The
[third review](consensus-review.md#third-review-early-answers-and-slow-leaders) corrected both checks, and found a fault in the event feed.

Two faults came from splitting `revision`, and the compatibility tests found both: it added a column to
sealed pages, and rows converted from 0.1.0 kept other bytes in the mask.

## Measurements
18 machines at 25,000 requests a second, in runs of 20 s that alternated with the parent commit.
**Every run was disturbed:** the host withheld 0.9 to 1.9 cores. Runs differed by more than the effect, and
**no gain shows between them.** So the comparison is within each run, with cancellations as the control,
because they still take three commits. No run had a violation. Times are in ms.

| Version | Accepted p50 | Cancelled p50 | Accepted p99 | Cancelled p99 | Lead at p99 | Late |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 81.1 | 81.3 | 128.5 | 128.6 | 0.1 | 0 |
| Before | 65.4 | 65.4 | 97.9 | 98.2 | 0.3 | 0 |
| Before | 74.9 | 75.2 | 149.5 | 150.3 | 0.8 | 1,588 |
| Early answers | 72.2 | 79.2 | 112.7 | 124.0 | 11.3 | 0 |
| Early answers | 80.1 | 87.6 | 157.1 | 178.1 | 21.0 | 1,338 |
| Early answers | 69.7 | 75.9 | 116.9 | 131.3 | 14.4 | 479 |

The floor, run in between, had a p50 of 62.9 and a p99 of 89.1. The control cannot show a cost that
the change adds to both kinds of request.

## Decision
It is the default. The bar was 3 ms at p99, and that no single failure makes a decision late because of it.
Acceptances lead the control by 6 to 8 ms at p50 and 11 to 21 ms at p99. A change of leader alone delays
an inherited hold no more than before, since its votes arrive. That was tested in the simulator, and was
not part of these runs.
