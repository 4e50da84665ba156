# Answering on the votes

## Problem
An acceptance waited for three local commits: hold, prepare and outcome. On separate machines a commit
is a round trip and a synced write, and its tail is several milliseconds. The third adds no durability:
when the last yes vote arrives, the hold and every prepare are already on a majority of their regions' disks.
It only fixes the order of the votes against a timeout, a cancellation or a curtailment.

The initial plan's floor had a p99 of 64-98 ms with three commits and 60-70 ms with two, on 18 machines.
Its model had no time, quotas, retention, flexible grants, replacements or recovery of the source.

## Design
The leader answers `accepted` while it builds the entry that holds a shift's last yes vote
(`leader/early_answers.py`). Apply is unchanged for that entry, except that it does not answer twice.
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
  shift even without an acceptance, which before it ignored. If its vote is lost, S is not in the export.

**Replacements are answered on apply,** and so are not inherited. Their site acknowledges the old shift's
revocation at once, and a later leader that lacks E would ignore that.

Old logs replay unchanged: only entries of version 4 start a term's inheritance, and `missing_vote_mask`
takes the two high bytes of the row's `revision`, which count changes and were always 0.

## Costs
- If the source changes its leader while a participant is cut off, the shifts in flight stay `unknown`
  and hold capacity until it heals or is recovered. The source's exports are unavailable for that time.
  Before, those shifts were refused 150 ms after the election.
- One kernel call for each entry, and a second if it has directives. With ten requests and votes,
  `EarlyAnswers.add_batch` takes 3.6 µs without a chunk, 7.7 with one and 9.6 with two (best of 200 loops).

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

RESULTS_SIM

## Measurements
RESULTS_TIMING
