# Outcomes that await another region

## Problem
A [recovery](derived-decisions.md) accepts every undecided shift that all participants hold, and books every shift whose release it has lost.
So three answers of release 0.4.0 could be reversed, each shown by a test: a timeout, a cancellation and an acknowledgement. Worse, their
capacity was free at once. Central cancelled 300 MW, voted yes on another 300 MW in transit, and lost its disks: the rebuild booked 600 MW on a
400 MW line, and revoked the transit shift.

The initial plan has the rules: answer once a peer has applied the outcome, hold the capacity until then, and send timeouts to a witness too.
This entry is about how they are built, and where the plan was not enough.

## Where the waiting state lives
Only the last was built.

| Option | Assessment |
| --- | --- |
| A new status or flag in the row | The row may be sealed before the peer answers, so an acknowledgement would need disk reads. Every rule that tests a status would change |
| For each peer, the timestamp up to which it has applied everything | No record for each shift, but a later witness needs a new timestamp, which is an event cursor. The held capacity needs records anyway |
| One queue in strict order | A first hop that is changing its leader would delay the answers on every other route |
| A queue beside the rows, with a hash index by key | Chosen. Rows change as before. The leader filters its responses with one kernel call, and only while a release is queued |

The withheld responses are not replicated, because gateways repeat their requests to a new leader. A record has 160 bytes. With 300,000 of them, as in
an isolated region, a receipt's scan took 8 ms, the copy for a snapshot 50 ms, and the slowest entry 144 ms, which would depose the leader. So the leader rejects
releases while 65,536 wait. Revocations cannot be rejected, and add a record each.

## What the plan missed
- **Paired shifts.** A shift and its replacement count as the larger of the two, so the release of one holds only its excess. If the other is then
  freed first, too little is held: 100 MW of a 300 MW base. Holding the whole power would show a line above its limit after every replacement
  (considered). Instead a site's later releases on that line wait for the paired one, and releasing a base refuses its undecided replacement at once.
  In a copy of the plan's model, 8,000 seeds passed with these rules, but so did 4,000 without either. Only scripted tests show them.
- **The witness can be silent too,** and for its first 60 ms a partition looks like a healthy first hop. The leader therefore gives every release
  whose receivers do not respond a new witness.
- **Retention.** A witness forgot a refusal after an hour, while a cut-off participant keeps its hold for good. Such rows are now kept like accepted shifts.
- **The marker after a reset.** The plan awaits REPORTS_FINISHED. But a source then resent no refusals: it aborts each hold that the peer reports, possibly
  after that marker. RESEND_FINISHED follows those replies.
- **A cancellation that overtakes its request.** I first counted it among the refusals that may be lost. The benchmark's checker and a random scenario
  both showed a late copy of the request being accepted after `cancelled`. It now goes to a witness. Likewise a region that voted no applied a cancellation
  without storing anything.
- **Exports.** A recovery that accepts a replacement moves the ending of its base, in any window. So an export also awaits its sites' replacements.
- **Attestations.** At first one freed its line without waiting, because the load has stopped and an owner should be able to attest while the destination
  is cut off. A review showed the cost in the simulator: central attested 300 MW, voted yes on 300 MW in transit, and lost its disks. The recovery booked the stopped
  shift again, and revoked the transit shift. Now the leader omits its own unprotected revocations, and answers `pending`. A witness for them was only considered: it
  would have to keep an unreleased row until the site acknowledges.
- **An attestation's release time.** Two of 2,000 simulated runs exported a shift's release time while its participant was cut off. The source was lost, and the rerun of the
  attestation gave a time 2 s later. Two earlier campaigns had missed it. The attestation of the last line now queues the revocation again, so exports await it. It still frees the line at once.
- **Backdated acceptances.** An export 5 ms after a period's end lacked a shift that was held in the period and accepted after it. An export now starts once the
  source's present holds are decided, if they have begun or replace a shift.

## Consecutive losses
[The independent check](region-loss-check.md) saw five answered timeouts become `not_found`. A scripted test needs only two losses: the participant, and then the source.
A recovered region got its rows as a witness again, but no refusal of its own route. All four protected refusals were lost that way, and a repeat was decided again. Cancellations,
acknowledgements and a witness's rows survived. So did the capacity, because the participant lost its hold together with the refusal.
The timeout that a recovery derives had a second gap: its ABORT stores nothing in a participant without a hold.

| Option | Assessment |
| --- | --- |
| Resend every refusal of the route | Only considered. Most are refusals by the first line, up to 90 million in an hour |
| Store an ABORT that finds no hold | Only considered. It has no terms, so a flexible request's repeat would conflict with the restored row |
| Send the witness's message to the participants | Chosen, for protected refusals, timeouts, and refusals that a rebuild has restored. No format changes |

A source that has lost entries itself resends none, because a hold outranks the refusal on a rolled-back disk. Without that condition, a test turns an acceptance into a refusal.

One timeout can still be forgotten: it has no witness, and every participant that received it had voted no. That is the no vote's refusal under another reason, and no recovery can accept it.

## Refusing a partition in time
The latest answer in ms, among 70 shifts around the start of a partition of their destination. Simulator, three seeds, one-way and two-way:

| Round trip between all regions | 30 ms | 50 ms | 80 ms |
| --- | --- | --- | --- |
| Cluster version 5 | 156 | 156 | 176 |
| Protected, with the old timeouts | 191 | 213 | 261 |
| Earlier timeouts, but receipts wait for the heartbeat | 177 | 192 | 247 |
| As built | 158 | 177 | 236 |

At 80 ms the vote and the witness alone take 160 ms, and the gateway answers `unknown`. On real processes with three regions, 30 ms and 500 requests a second,
the latest of 11 timeouts in the two connected regions took 162 ms. The isolated region answered its 32 holds in flight after the partition, and refused 576 later requests within 68 ms.

Wrong guesses:
- A fixed 90 ms of silence gave 203 ms at a round trip of 50 ms. The gap now shrinks with the round trips, to at least three heartbeats.
- "No acknowledgement for a round trip" refused shifts of a healthy region 120 ms away, because a COMMIT and its acknowledgement each wait for a heartbeat.
  No shift now times out early before its own vote is overdue.
- An unmeasured round trip counted as the whole deadline, so a new leader refused shifts that it should have accepted.
- `cerise line acknowledge` repeated a `pending` result without a bound, and never ended in an isolated region.

The round trip comes from the time that each frame echoes. The existing sample, from a message to its acknowledgement, is missing on an idle stream.

## Cost to acceptances
None that `benchmarks/state_machine.py` resolves on a busy machine. CPU time of the source for each acceptance in batches of 1,000, in three alternating runs:
335, 365 and 353 ns before; 396, 401 and 353 ns after. An acceptance that replaces no shift calls none of the new code.

## Details for maintainers

**What waits for protection.**

| Until an outcome is protected | Result |
| --- | --- |
| Its request, a repeat or a lookup | Waits, and gets `unknown` at the deadline |
| Its capacity on the first line | Stays held. Other shifts get `contended`, and a lower limit is `pending` |
| A listing or export that would show it | Waits for 0.6 s, and then fails as unavailable |
| The event feed | Ends before a refusal or cancellation |
| Further cancellations and acknowledgements | Are rejected as `overloaded` while 65,536 outcomes wait |
