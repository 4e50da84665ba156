# Review of fencing, resumption, log time and direct writes

A reading of the rules by a model that had not written them, with each plausible counterexample scripted in the simulator.

## Faults found
The random simulations had found none of them.

| Execution | Result | Fix |
| --- | --- | --- |
| A start moves damaged segments aside, and ends before its first log write | The next start had 9 of 30 entries and an established disk. `cerise node resume` accepted it and lost a committed entry | A log counts as damaged while `damaged/` exists |
| An operator vouches on B. C returns, and B is cut off before it hears the winner. A and C fence B and compact their logs. Later B meets A without C | A adopted the old vouching and ended the fence behind C. One wiped disk then lost a committed entry | A vouching from before the last leader is ignored |
| The same, with the command just after B's vote, when C already runs | Two leaders in one term, despite that fix | A vouching expires after 10 s |
| A region restarts with slow clocks that are within 30 s of its last entry, or get there by waiting | It was `synchronized` 162 s behind the others, and settled a cancelled shift that had run for that long as 0 MWh | The gap is measured at the start, and another region's time overrules it |

Each script was run again after its fix. Fencing without an operator gave no counterexample: a paused former
leader, a truncated `Rejoin`, successive fences and a commit without the leader's disk were reasoned through.
1,000 new seeds each of the `raft` and `fencing` scenarios passed, before the expiry was added.

## Direct writes
Each write repeats the acknowledged frames of its first block, byte for byte, as the page cache did before. If
every sector ends up old or new, they survive; a test now tries every subset of a write's sectors. Buffered reads
beside direct writes saw nothing stale in 754,000 reads during 22,000 writes (ext4, Linux 6.18).

## Remaining risks
- A disk that destroys the block that it is rewriting loses acknowledged frames unnoticed: with the last block
  zeroed, 27 of 30 entries loaded with no damage reported. Elections tolerate that on a minority, but
  `cerise node resume` does not, and a power loss can hit a majority. A new block for each frame would prevent
  it, at 4 KiB a frame and a new segment version.
- A restarted region that hears no other still adopts clocks within 30 s of its last entry.
- An empty log adopts the wall clocks unconfirmed (from reading the code).
- Admission control is tested for three configurations. A fourth, four gateways at twice a capacity of
  60,000 a second, gave 800 `unknown` of 178,000 answers, and the small operator lost one frame.

## Tests changed since release 0.1.0
| Change | Judgement |
| --- | --- |
| Frame spacing had no test | Replaced, with the time of each frame |
| Nothing tested that a site returns only to a gateway with a leader | Replaced |
| The failover bound included a request's age | Right for the latency (159 ms measured). A new test checks the 90 ms alone |
| The small operator could lose a frame under overload | Restored to none |
| The prefetcher's tests went, although its total bound, expiry and pacing of cancellations remain | Replaced. The new tests fail without the bound or the pacing. The order of concurrent requests for one sealed shift is no longer tested |
| The rounds' planted bugs got a grace of 2 s instead of 0.5 s | They passed one run with 0.5 s |
| A restored acceptance is first answered `rebuilding` | Accepted: the retry and the exports are still checked |
| Pacing bound 2 to 2.5 ms; convergence 8 to 11 ms | Accepted: they follow from the simulated delays and the 10 ms heartbeat |
| Two planted bugs moved from random seeds to scripts; the transfer test damages the newest file | As strict |
| Under 30 sealed files instead of 20 | Accepted: totals add files, and up to 23 were measured |
| The tests of deferral, steal time and format version 1 went | Their code went too |

## On real processes
Three regions, through the command line.

| Case | Result |
| --- | --- |
| A shift past a retention of 20 s | The summary kept its 5.349333 MWh. Rows, `--at` and events failed with exit code 2 and named the first time with data |
| Two of three clocks 10 days or 1 hour ahead, live and across a restart | Bookings stayed, and new shifts were accepted |
| 1,100 MW and three of 30 MW, curtailed to 1,000 MW | Only the first was previewed, revoked and shown as held. The operator's acknowledgement is on the audit trail |
| An empty `data/owner` | The node started |
| The leader's ten sealed files emptied | Repaired without a restart, about one a second. It stayed leader, so for 10 s a lookup was `overloaded` and the summary unavailable |
| Three replicas killed, two started | The status named `cerise node resume`, which resumed the region |

## New seeds on the final code
8,000 Raft, 6,000 fencing, 1,600 reservation and 200 operator seeds passed. The other two simulators did not:

| Failure | Cause | Change |
| --- | --- | --- |
| Rounds, several seeds in 100 | The simulated aggregators lacked the real ones' option to confirm their own time | The test |
| Rounds, 1 in 2,000 | Two resumed aggregators adopted one slow clock, which stopped training for a minute | A start before the last entry is not confirmed |
| Rounds, 6 in 8,000 | A clock 5 s slow set the start, and slewing took minutes | The aggregators step forward to their majority's time. All 8,000 then passed |
| Flexible requests, 1 in 1,600 | A forced recovery revoked a replacement that only the old shift's route had heard of. The site loses both, and is told | The check now requires exactly that outcome |

## Second review: the changes since release 0.2.0
It covered fencing triggers, new disks, duplicates, clocks, deferred messages, page repair and attestations, up to
cfa74e3. Each fault below has a test that failed before its fix. The random simulations had found none.

| Execution | Result | Fix |
| --- | --- | --- |
| A `TimeoutNow` for a former process reaches a disk that was copied again from `cerise init` | It campaigned without a pre-vote, which established its empty disk. `cerise node resume` then lost a committed entry. Scripted; a real connection ends with its process, so this is unlikely there | A recovering member ignores a transfer |
| A leader stops 0.3 s after another member's power loss | It handed over before the new 1 s trigger, no fence followed, and it could not rejoin. Release 0.2.0 could. By reading, a follower also exited after 0.48 s | The leader keeps leading while a fence is pending, and a stop waits up to 1 s longer for it |
| Every clock is 6 h fast, and a region is rebuilt with `--discard-log` | It released a revocation that its site still ran | Restored revocations do not expire for 48 h 11 min of monotonic time. The leader nominates expiries, so no format changed |
| The machine of a whole alliance is suspended for 3 h | Log time stayed 3 h behind until a command. Release 0.2.0 caught up after 60 s | A member that sees `CLOCK_BOOTTIME` pass its monotonic clock discards its time, as in a restart |

Adding the suspended time to log time was considered. The kernel takes it from the hardware clock, so one wrong
machine could then step its region. For 2 s a resumed member also ignores the times in messages, which may have
been queued before the suspension.

### Clock limits that remain
| Limit | Judgement |
| --- | --- |
| A region and its caller are both ahead, where the gateway is the caller for HTTP and 0.2.0 clients | **A wrong answer:** a limit is `applied` without reaching earlier shifts. It needs a step that most regions or an administrator confirmed. To every machine it looks like an outage, so only revoking shifts that may have run could fix it |
| After a step of over 21 h, `line show` marks no change as pending | The revocations stay, and repeating the change is rejected |
| A hypervisor pauses every machine without the kernel noticing | It looks like a wrong time server, and needs `confirm-time` or a restart |

### No counterexample
- **Deferred messages.** The random simulator deferred some in 307 of 411 new seeds, but never dropped one at a
  stream's restart. `test_deferral.py` therefore defers every fourth message, slows the reads and cuts chunks after
  three messages. 162 such seeds passed, 52 of them with dropped messages. It finds a planted bug that ignores the order
  within a shift.
- **Page repair.** In those runs, the query for a lost group returned each of 46,460 sealed rows that had not changed
  since, including 1,235 attestation records. That check was temporary, and used the zones of groups, not of pages.
- **Attestations.** By reading, and in the runs above: the source derives the line from the sender, and every release
  is a difference of one row's usage. A participant that lies in a `REPORT` can still free another line, as before.
- 800 `liveness`, 700 `fencing`, 400 `raft` and 200 clock seeds passed, of which 400, 400, 0 and 200 after the fixes.
  Duplicate processes were only read.
- With the shorter timeouts and the slow leader's handover of df99fea, 1,500 `liveness`, 1,000 `fencing`, 1,000 `raft`
  and 40 `reservations-liveness` seeds passed. That commit's Raft core was read, but not its slowdown detector.

### Tests changed since release 0.2.0
| Change | Judgement |
| --- | --- |
| The planned stop came after 1 s of silence, not 0.3 s | It hid the second fault. Both are tested now |
| A lost replacement could also be `cancelled` | The system was right, since the site had stopped it. The check now requires the site's own cancellation before the rebuild's end, and a script reaches both outcomes |
| Totals without events were skipped | Now only if all their sums are 0 |
| The final checks did not wait for deferred messages | One of the 411 seeds failed for that alone. They now wait, which also requires that each is applied |
| The tests of sealed shifts have no read budget | As strict: release 0.2.0 read every row in a thread, and the random runs mix budgets |
| A revocation expires 30 s later; the other clock tests; hints; half of the wiped disks are initial ones | As strict, or stricter |

### On real processes
One run each, on a busy machine.

| Case | Result |
| --- | --- |
| 190 MW for 24 h, its operator deactivated, and a curtailment to 100 MW over HTTP | `pending`, then `applied` after the owner's attestation. The next line stayed held |
| One site sends 25,000 flexible requests a second that do not fit, for 20 s | No election, and all 4,260 shifts of other sites were accepted |
| Two disks lost, and one byte of the third's sealed file flipped | `force-recover` names `--discard-log`, which restored all 20 shifts. The line changes are lost with the log |
| A leader or a follower stops 0.25 s after another member is paused | Each stop took 1 s, and the member rejoined |
| Every replica's wall and boot clock advance by 3 h, through a hook | All were `synchronized` after 2.2 s, and a shift was accepted. No machine was really suspended |
| `cerise demo` on four cores | Two full grants, a refusal, a partial grant and a later start |

## Third review: early answers and slow leaders
It covered [early answers](early-answers.md), and the Raft changes from df99fea to e3e4999. No execution was found
in which a site that was told `accepted` is refused, or a line is overloaded.

### The failures that were left open
| Failure | Cause | Change |
| --- | --- | --- |
| `event_feed`, with forced recoveries | The source lost acceptances that no other region had heard of. Seed 41 then passed, with one such shift outside the followed feed. Eight recoveries at 1,500 requests a second (seed 42) lost 14, and the original check failed for two. Each shift was revoked as `region_recovered`, or cancelled by its site | The check. It excuses a shift only if its source was recovered around the time of its acceptance, and stores it without one. 50849bb had excused every `region_recovered`, and no cancellation |
| `event_feed`, without one | An inherited hold's ending appeared before and after its acceptance. The unrecorded run may have had either cause | The system: e2d85be omits the ending while votes are missing |
| New, after that fix | If the count ended with a no vote or a participant's recovery, a cursor that had passed the ending never got it, although the site may have run the shift | The system: the ending gets a new stamp then too. The scenario now compares a reader that follows the feed with one that starts at the end of the run; one of 55 seeds failed before the fix |
| Seed 3000034 of `early-answers` | The source lost a replacement's acceptance during a partition | The check. It allows that only for a shift that no other region's export had at the loss. The seeds with a recovery have their flexible requests again |
| Seed 3000354 | It lost the replaced shift's acceptance | The same |

Later commits changed those two seeds' executions, so they were reproduced on the code of their time, where both pass
the new check. A script now reaches the first loss. It is independent of early answers, since replacements get none.

### Tests changed
| Change | Judgement |
| --- | --- |
| The slow election syncs in 35 ms, not 30 | As strict. With 30 nothing is refused either, but the slowest answer takes 194 ms, and the test requires over 200 |
| An acceptance without votes may also be caught by its settlement time | Accepted: that is a true violation, and other planted bugs need each of the two former messages |
| The planted clock bugs got 64 seeds, and the correct system 16 | Weaker: seed 47 is the first that finds one of them. Both run 64 now |
| No planted bug for a term's first entry, or for replacing an inherited hold | Both added |
| The overloaded leader had one seed instead of three, and another load | Three again. The former test passes too |
| The step of most clocks moved from random seeds to a script | As strict |

### Costs that remain
All are from reading the code.

| Cost | Judgement |
| --- | --- |
| After a change of leader beside a cut-off participant, all of the source's exports are unavailable | Accepted. It takes two faults within about one prepare timeout, the error says what to do, and the alternative is an export that lacks a running shift. Blocking only the intervals of inherited holds was considered |
| Such a hold is settled from before the change, even if its site only ever read `unknown` | As for any lost answer. The site's cancellation ends it |
| A participant on release 0.2.0 does not book a revoked, undecided shift while it rebuilds | It needs a forced recovery and a lost entry during a rolling upgrade |
| Three full entries, each within a second of the last, raise the election timeout to 256 ms | A silent leader then makes decisions late. A site that keeps sending large batches can cause that state |
| A slow leader's handover restarts the 30 s before a fence | It only delays the fence |

The slowdown detector only triggers the ordinary transfer, and a voter's last index is verified by the first Append,
so neither affects safety. New seeds that passed: 300 each of `raft`, `fencing` and `liveness`; 80 each of
`reservations`, `flexible` and `reservations-liveness`; 240 of `early-answers` with both a recovery and flexible
requests. Those preceded the fix of the feed, and 200 more of `early-answers` followed it.
