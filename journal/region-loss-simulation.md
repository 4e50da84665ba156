# Losing regions in the simulator

## Problem
The rules for the loss of a region had a model without Raft, and scripted tests without leaders. Neither had elections, snapshots, deferred messages or
a cold start during a recovery, and both were written with the rules. `tests/reservations/simulation/region_loss` runs the servers' own code, and judges it by what clients sent and got.

## Result
`python -m benchmarks.simulation --scenario region-loss --count 2000 --processes 4` at commit afeeb7b8: no violation, in 1,085 s on four shared cores.

| Event | Count |
| --- | --- |
| Runs with 2, 3, 4 and 5 regions | 286, 858, 571, 285 |
| Recoveries from an empty disk, a backup and a survivor | 1,945, 1,577, 916 |
| Of those, beside a replaced group that kept running, and during the region's own rebuild | 829, 263 |
| Overlapping losses | 399 |
| Rollbacks, and those that a peer revealed | 605, 513 |
| Answered acceptances, and those that only a recovery's derivation kept | 52,747, 339 |
| Acceptances by a replaced group, and unanswered shifts that a recovery accepted | 72, 415 |
| Running shifts whose source, transit or destination was lost | 2,287, 832, 1,865 |
| Applied limits, closures, quotas and attestations | 9,916, 3,959, 4,114, 713 |
| Exported rows, and totals of an ended period, that were compared afterwards | 23,933, 1,049 |
| Refusals and revocations that a loss undid, as it may | 30,269, 68 |

## Bugs
The first three have regression tests in `tests/reservations/simulation/test_cold_start.py`.

**Most peers cannot confirm a cold start.** The quorum intersected that of line changes, but a vote, a hold or a witnessed release can be in one peer alone.
With four regions and that peer cut off, an old copy served, changed a settled total and answered `revoked` for a cancelled shift. A lost transit vote
frees its line, and the next region's vote does not reveal that. Now every peer must confirm, which deletes the quorum. With two or three regions nothing changes.

**A limit was `applied` during a cold start.** One peer's receipt sufficed, while only the other had the vote for a running shift. That overloaded a line with three regions.
A change now takes effect, but stays `pending` until the log is confirmed.

**An old copy timed out a shift that the lost log had accepted.** The copy had the hold, and the participant lacked the decision. Its `ABORT` then erased the only evidence.
If no later frame of the region reached any peer, nothing shows the rollback at all: the disks equal those of a power loss. That happened in 1 of the first 37 rollbacks.

| Option | Assessment |
| --- | --- |
| Send nothing while unconfirmed or halted (considered only) | The markers must get through, and the copy still has a decision that a recovery from it keeps |
| Decide at the confirmation, and time out a late last vote (considered only) | Fixes the rollbacks that a peer reveals. The others lose an acceptance, and can overload a line |
| The same, but revoke (considered only) | No overload, but the acceptance is not settled, and every power loss sends revocations |
| Decide at the confirmation, and accept with every vote, however late | Chosen. It is the rule of a recovery, and loses no answer |

Its cost is a recovery's too: after a power loss, a shift that was answered `unknown` is settled from its hold until its site cancels it.
A bit in `awaited_mask` keeps the last vote from deciding, so votes and resends need no other rule.

**A peer's inbox mixed two histories.** It had buffered a lost log's messages behind a gap, and joined them to the new leader's. The running hash then halted the stream
at the intact region, while the rolled-back one served. The inbox now keeps only the frames of the peer's latest leader, which sends everything again anyway.
If the lost log reached the same term as the old copy's new leader, the stream can still halt; no answer is wrong then.

**An imported total kept a superseded ending.** A shift was curtailed while its replacement was undecided. The recovery accepted the replacement, which ends the base earlier,
but the peers had already sent their totals. Theirs had one more event for the curtailment, so it won, and `held_mwh` counted the period twice (4 of the first 1,000 seeds).
A region now imports no total whose rows both sides still have. Leaving those out at the sender (considered only) fails if the receiver's retention advances while they are under way.
The test is `test_peer_total_keeps_no_curtailment_that_a_derived_replacement_precedes`.

**An operator's acknowledgement was `applied` before a peer had its record.** It awaited only the protection of its releases, and one that released nothing had none.
A second run of 2,000 seeds found that, after other fixes had changed the timing. It now awaits the receipts like every line change.

**A revocation during a rebuild can precede a restored cancellation** (seed 740, in that second run). This is a limit. The source answered `cancelling` once the destination had the release,
and was lost before the transit region had it. The transit region reported the shift as accepted and curtailed it. The successor pushed `revoked` 118 ms before the destination's report restored the cancellation.

Until that report, the successor has the same input as in a run without a cancellation, where the load still runs over a lowered limit. My first idea was to withhold curtailments until the rebuild ends.
It was only considered: a rebuild waits for every region, so one unreachable region would keep every curtailed load running. Waiting only for the route's regions has the same fault, and misses a witness.
The push asks a site to stop a load that it has already stopped, and the gateways drop it when the cancellation returns. So the product stays, and
`test_rebuild_pushes_a_curtailment_before_every_region_has_reported` runs both executions. The checker allows it only for a pushed curtailment, during the source's recovery, after the site sent its cancellation to a lost group.

## What the checker got wrong
Each of these failed a seed although the product was right.

| First rule | Why it was wrong |
| --- | --- |
| A shift is settled from no earlier than its request | Log time lags after a power loss. A period also counts as ended only by the leader's announced time |
| A timeout is never lost | No peer stores one whose prepare never arrived, or whose participant was lost since. It is required only of a single hop without those |
| A pushed revocation keeps its reason | A derived replacement, or a cancellation that an old copy lacked, can precede it |
| Every request is answered in 0.33 s beside a reachable peer | A participant gets more time for 1 s after an election |
| An `applied` limit is physical at once | After overlapping losses it is from the owner's confirmation, since only the sites know some shifts |
| Any one disk may be wiped | A founder that is wiped before its first commit needs another recovery |

## Removed rules
`test_scenario_fails_without_a_rule` plants each. At first it ran the random scenario, with the seeds of this table. Purely random faults found neither the held capacity nor the restored witness within 25 seeds, so the scenario aims at both.

| Removed | First seed | Violation |
| --- | --- | --- |
| Peers store line changes | 1 | A line is overloaded |
| `applied` awaits their receipts | 7 | An applied change is lost |
| An acceptance has the time of its hold | 12 | The recovery revokes a shift |
| Responses await protection | 5 | A refusal is lost |
| Exports await protection | 52 | An exported ending changes |
| Unprotected releases hold their capacity | 29 | A transit shift is curtailed without a lower limit |
| Witnesses | 5 | No answer beside a reachable peer. Seed 1 already never finishes |
| A recovered witness gets its rows again | 32 | A refusal is lost |
| A recovery accepts what all hold | 0 | An acceptance is lost |
| It refuses the rest | 5 | A line's export differs from its source's |
| An overlap is detected | 61 | A line is overloaded |
| Cold start | 16 | A cancellation is lost. Seed 5 already never serves |

Once limits counted only from the confirmation, 520 seeds found nothing without the detection of overlaps. The workload had cancelled nearly every shift
before both regions were back, so no lost one still ran. The scenario now fills the lines of an interval that no random operation uses, before the losses and again after them.

The first removal of witnesses left the leader asking for one at every tick, which starved each rebuild. Its one "violation" was the checker's mistake about elections.

**Seeds do not survive a change of timing.** Once the request path was compiled, the test searched up to 200 seeds and took 10 minutes, or failed.
Among seeds 0 to 13, none showed the removal of the exports' protection, the held capacity, the restored witness, the overlap's detection or the cold start, and at most 7 showed any other.
The removal of witnesses had also become partial, because a kernel now writes the responsive peers into each entry.

| Option | Assessment |
| --- | --- |
| New known seeds (considered only) | The next change of timing loses them again |
| Options that make each situation frequent in the random scenario (considered only) | Still a search, and its other faults can hide the violation behind another one |
| One script for each situation, with the same clients and checker (`scripts.py`) | Chosen. A script waits for states, not for times. Every seed must pass with the rule, and fail without it |

The random scenario stays for what nobody has thought of. The figures above show that a few dozen of its seeds say little about any one rule.

## Not covered
Wrong clocks, retention, added regions, cluster version 5, corrupt files, the event feed, and a rollback that overlaps another region's loss.
No seed read a total while a shift of its ended period was undecided and then accepted, so the scenario says nothing of that window.
