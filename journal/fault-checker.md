# An independent checker

## Problem
The simulator and `cerise bench shifts` were written with the servers, so they can share a
misunderstanding with them. Neither covers real disks, real start-up and training at once. The
checker in `bench/faults` was written from the promises and the user docs. It reuses process control,
the delay proxy, the wire constants and the public clients.

## Decisions
**Limits are checked in time, from the sites' side.** Summing the final bookings misses an overload
that a later cancellation hides, and the servers' stamps would have to be trusted. So a shift counts
from the arrival of its acceptance until its site sends a cancellation or an acknowledgement, against
the highest limit that may be in force. That interval is inside the true one, so the check has no
false alarms. It cannot see an overload shorter than a message's transit. A linearizability search
was only considered: a run has up to 9.6 million requests, which the sweep checks in under a minute.

**Disks are read after killing everything under load.** Reading them after a quiet period, or
restarting copies (only considered), shows that data arrives in the end, not that it was there when
the site got its answer. Each ID carries a random marker and a dense number, so the reader parses
frames and manifests and then searches the payloads. It needs no decoder for `Batch`. It shows that a
shift is on a disk, not in which state; the digest of the final snapshots covers the state.

**Separate machines print a digest of their disk.** Copying 18 disks would move gigabytes.

**Faults stay outside the servers.** A `sitecustomize` module wraps the clock and the disk calls. A
small file system, FUSE or a preloaded library would be more faithful, and were only considered:
they need privileges or C. The price is listed under mistakes.

**Shared logic that remains.** `model_sum` recomputes each model with the operators' quantizer and
optimizer, so it tests encryption, addition and opening, not those two. Promise 5 is checked on the
site's `ModelFollower`, not on its planner. Promise 2 cannot be seen from a client.

## Can the checks fail?
Each check has a forged record that fails it. Two bugs are planted in real processes: replicas that
acknowledge log writes before making them (`not_on_majority`, `acceptance_lost`), and gateways that
inflate limits (`limit_exceeded`, `limit_change_lost`).

## Results
No run broke a promise other than those on answer times.

| Where | Commit | Faults | Requests | Models recomputed |
| --- | --- | --- | --- | --- |
| One shared machine, seeds 1 and 2 | 51f7144 | 252 | 260,157 | 114 |
| Seeds 3 and 4 | cb086f2 | 252 | 284,108 | 124 |
| Seed 5 | fdb848d | 252 | 284,764 | 146 |
| Seeds 6 and 7 | 143ea6f | 504 | 579,664 | 206 |
| 18 machines, 6 limit changes a second | 019bbf7 | 17 | 8,133,139 | 17 |
| 18 machines, no limit changes | 143ea6f | 17 | 7,372,521 | 16 |
| 18 machines, 0.5 limit changes a second | 143ea6f | 16 | 9,552,913 | 19 |
| 18 machines, mostly silent leaders | 035c3c6 | 9 | 3,815,042 | 9 |
| One shared machine, seeds 21 to 24 | 5f99c15 | 504 | 1,000,000 | 58 |
| 18 machines, three runs on one cluster | 5f99c15 | 51 | 16,960,316 | 31 |

After each run on 18 machines, all 18 disks had the expected digest. The two replacement machines
reused their predecessors' keys, so `cerise member approve --replace` was not part of it.

## The repeat on the final code
The four local seeds ran at once, at a load average of up to 255. So 74% of first attempts missed the
deadline, against 33% for seeds 6 and 7, and 195 of 257 rounds aborted. That exercises timeouts more,
and acceptances less. Their request counts add up to exactly a million by chance.

On 18 machines, acceptance p99 was 123, 216 and 396 ms in the three successive runs. In the first
minute of the last two, answers were late with no fault in force. The previous run's record was being
analyzed on the load's machine then, which was a mistake, and the generator's lag rose from 44 to 75
and 118 ms. The servers also held the earlier runs' shifts, and late answers continued for a while
after the analysis ended. These causes were not separated. `gateway_deadline` failed for 63,
26,280 and 72,577 requests.

Twice, a machine lost power while its region's wiped replica was still rejoining, and the region stopped
for 12 s. That is the documented limit of three replicas. No machine was destroyed in the repeat; at
143ea6f a replacement rejoined in 7 s.

A change to the reservation simulator's final check was compared with its predecessor on 10 seeds of
10 planted bugs, four of them false answers to lookups. Both caught each bug on the same seeds.

## The repeat with four load machines
Every run is listed, and none was repeated. No safety check failed, and no node exited without cause.
Local seeds 31 to 34 precede the fixes 0ff53b8 and d0d5fae. Seeds 41 to 44 include them.

| Run | Commit | Faults | Requests | Models | `--check-times` |
| --- | --- | --- | --- | --- | --- |
| One machine, seeds 31 to 34 | 81efe56 | 504 | 562,689 | 198 | Not applied |
| One machine, seeds 41 to 44 | 49d9d1c | 504 | 518,802 | 259 | Not applied |
| Seed 41: wipes, partitions, packet loss | 43105ff | 20 | 7,071,180 | 15 | `gateway_deadline` 70, `late_during_rejoin` 34 |
| Seed 42: leaders, lost quorums, minorities | 43105ff | 19 | 7,696,832 | 16 | `gateway_deadline` 309 |
| Seed 43: everything, regions, a replacement, single nodes | 43105ff | 11 | 4,405,171 | 6 | `gateway_deadline` 1,185 |

Each load machine's seed was ten times the run's, plus its window. Each run had a new cluster, and all
90 digests (18 disks, 5 markers) matched. Only one machine was replaced, with its predecessor's keys,
and three regions lost power in turn while it was away. Minorities were stopped at one instant and then
lost power within 3 s.

1. **A forced recovery changes the settlement export.** A restored shift gets the rebuild's time as
   `decided_at`, so a running shift of 360 MW fell from 81.92 to 79.14 MWh. One that was accepted and
   cancelled in the lost log (2.03 MWh) left the export, although `shift get` has it. To repeat: back up
   a replica, book in the current interval, lose the source region's disks, and recover from the backup.
2. **Losing a follower's machine stopped acceptances in the busiest region for 1.3 s** (seed 43), with
   11,798 misses and no election. The region had had bursts of late answers, up to 590 ms, since its
   power loss a minute before. The unconfirmed guess is that its sites gathered on the gateway of the
   leader's machine: the checker's sites never move back. That would also explain seed 42's second
   minority, in which five regions missed nearly every request for a second.
3. **Without a quorum, answers arrive at 192 ms at the median**, so 1.1% passed 200 ms and 310 passed 230.
4. **Unexplained misses.** Seed 41 had 380 before its first fault, most around an election, and 34 in
   west while a replica of east finished rejoining. In seed 42, coast answered 334 requests with `unknown`
   as south lost its quorum.
5. **A lost limit held.** A line was lowered from 400 to 100 MW after a backup, with 90 MW booked. After
   the forced recovery it refused every shift, also after `line open` and a restart. Once the limit was
   repeated and confirmed, it accepted 10 MW and refused 1 kW more.

**`--window` changes no check or threshold.** Windows share no interval or site, so each record is
complete. Each contended interval gets a quarter of the competing requests, which tests races less, and
nothing fails if every run passes `--no-models`. No test runs two windows at once.

**`not_on_majority` skipped transit regions**, which the architecture includes. It now covers them, and
the four local records pass.

## The repeat with returning sites
All runs used f05c64e. Every run is listed, and none was repeated. No safety check failed.

| Run | Faults | Requests | Models | `--check-times` |
| --- | --- | --- | --- | --- |
| One machine, seeds 51 to 54 at once | 504 | 1,019,514 | 37 | Not applied |
| One machine, seeds 55 to 57 in turn | 378 | 440,182 | 171 | Not applied |
| Seed 51: aggregators, partitions, wipes, packet loss | 18 | 8,989,035 | 19 | `gateway_deadline` 6 |
| Seed 52: single machines, lost quorums, minorities | 16 | 8,001,506 | 17 | `gateway_deadline` 43 |
| Seed 53: a replacement, regions, followers, everything | 11 | 10,122,043 | 21 | `gateway_deadline` 1 |
| Seed 54: 9,000 sites | 5 | 4,529,748 | 10 | Passes |

The first four local runs overloaded the machine: 83% of first attempts missed, and 195 of 237 rounds
aborted. Seeds 55 to 57 were added for that reason, and had 21% and 84 of 258.

Each run on separate machines began with empty disks and ended with every node ready, and all 360
digests matched. The replacement used `member approve --replace`, with the authority's directory on the
new machine, while another region was restarting. Leadership moved between planning and injection, so
three machine faults that were meant for leaders hit followers. The table in the manual uses the roles
that were sampled each second. The sites now [return to their gateway](gateway-balance.md), so miss counts
are not comparable with earlier ones: every gateway has sites to lose.

1. **The stop of 1.3 s did not recur.** A follower's machine in the busiest region lost power 66 s after
   its region did, and again 66 s after everything did: gaps of 29 and 11 ms, and 730 and 764 misses, none
   of them a late or undecided answer. The second silent minority cost 55 ms instead of 843.
2. **A forced recovery keeps the settlement export.** Through the command line, a source region and then
   a transit region were recovered from backups older than their bookings. The full export, the summary and
   two lines' exports had identical rows before and after, and after a restart. They included a running shift
   (61.796 MWh), one accepted and cancelled in the lost log (1.8785 MWh), and a curtailed one. The line
   refused new shifts until it was confirmed, and the repeated limit then held to the kW.
3. **An HTTP retry books once.** The same body with a relative `start` got the same answer from another
   gateway in the next interval, after the first gateway and the leader were killed. An `unknown` without a
   quorum became one acceptance.
4. **Of the 50 requests that broke `gateway_deadline`, 49 coincide with TCP retransmissions.** In seed 52,
   west missed 510 requests in 0.5 s, with no fault or election. Its leader's machine retransmitted 30
   segments in that second, against 0 or 1 around it, had more idle time than usual, and lost 0.05 cores
   to steal time. In seed 51, all regions slowed twice for 0.4 s, once just before the first fault and once
   during it (45 and 30 misses), while most machines retransmitted. A stall of the tunneled network fits
   both, but is not proved. The last was a request of an idle site, 28 s after its region lost power,
   probably on the dead connection.
5. **57 `unknown` answers came 0.9 s after a heal**, in a region that had not been cut off. It elected a
   new leader, and the old one, which lost 0.7 cores to steal time, learned of that 150 ms later.
6. **Operators sometimes log `coroutine ... was never awaited`** (three times in all runs). `_isolate_step`
   takes a coroutine, which never starts if its task is cancelled first. It had no other effect. It now takes
   the function.
7. **One load machine printed 577 uvloop tracebacks** while its 2,250 sites connected, probably for
   handshakes that passed the checker's timeout of 2 s. The load starts only once every site is connected.

The manual overstated two checks. `unfounded_refusal` trusts the answer's `free_kw` in the contended
intervals, and `unfounded_revocation` allows any revocation there. It also omitted that a `--cluster` run
does not see a node exit, and that three timing checks skip overlapping faults. No cut or wipe overlapped
another fault here.

## The repeat after the fix to `_isolate_step`
All runs used ff15338. Every run is listed, and none was repeated. No safety check failed, all 180 digests
matched, and no node logged an unawaited coroutine.

| Run | Faults | Requests | Models | `--check-times` |
| --- | --- | --- | --- | --- |
| One shared machine, seeds 61 to 64 in turn | 504 | 539,163 | 254 | Not applied |
| Seed 61, 9,000 sites: single machines, cuts, a minority, paused operators | 13 | 6,928,948 | 14 | `gateway_deadline` 12 |
| Seed 62, 9,000 sites: lost quorums, a region, everything, killed operators | 13 | 7,121,824 | 3 | `gateway_deadline` 1 |

1. **Restarting every operator during a round stops training for 120 s.** Faults of training machines were
   timed 1 to 2 s into a round. Twice in seed 62, the round was sealed with 14 contributions but got no
   partial decryption, as the restart rule forbids endorsing it. Each aborted at its deadline, five periods
   got no round, and the next round published. The timeout is shorter than the default period of 300 s.
2. **Answers are late while 9,000 sites reconnect at once.** After everything lost power, 9,117 of 18,070
   undecided answers took over 200 ms, against 65 of 41,961 with 1,800 sites. The generators lagged by up to
   492 ms in that run, and their share of the delay is unknown. `gateway_deadline` exempts that period.
3. **South stalled for 0.25 s in seed 62**, with 458 misses, 117 of them `overloaded`. It had no fault or
   election, and its leader retransmitted nothing. The cause is unknown. The manual's table counts these
   misses under central's leader, which had lost power 14 s earlier.
4. **Seed 61's 12 overdue answers came within 0.1 s, before any fault**, and took at most 269 ms. In that second
   coast elected a leader, and 17 of the 18 machines retransmitted. Seed 62's was an unanswered request of an
   idle site, 21 s after a machine of its region lost power.
5. **The uvloop tracebacks recurred** on two load machines, 2,020 in all, while seed 61's sites connected.

Seed 62's timeline put its one cut 2.9 s too early, so the two checks of a cut saw only its first half. The
manual's figures for it were recomputed from the exported first attempts: no miss in 123,935 requests.

## Promises outside the checker
Another model checked three of them at c567858 with separate scripts, through the Python client and the
command line. The clusters were local, with at most 500 new shifts a second, no delay and no partition.
Forged records failed each check, as did a real run that confirmed lines without repeating the lost changes.

| Promise | Runs | Faults | Result |
| --- | --- | --- | --- |
| Closures and quotas hold | 2 | 72 | No violation in 90,170 shifts, 186 closures and 278 quotas |
| A forced recovery under load keeps what clients heard | 4 | 46 | The lost logs had 15,673 acceptances and 8,088 cancellations. All survived, no limit was exceeded, and totals and exports agreed |
| The `policy` trainer keeps its quorum and budget | 2 | 54 | 118 rounds published, with at least 10 contributors. Epsilon never fell or passed 3, also after five deleted ledgers |

Twelve shifts were accepted up to 24 ms after a closure had returned. They already held the line, so they are
ordered before the closure, like booked ones. Only the manual changed. In one recovery a shift that had been
`refused` became `revoked` with `region_recovered`, because refusals are not restored; the site runs neither.

## Attestations, page repair and the new fencing rules
Release 0.3.0 promised four things that no fault run exercised.

| Promise | Fault | Check | Planted bug that fails it |
| --- | --- | --- | --- |
| An attestation frees one line of one operator's revoked shifts | `mass-curtailment`, now with slow sites and attesting owners | `released_early`, `attestation_lost`, `unfounded_attestation` | The owner acknowledges instead. The last check has only forged records |
| A replica repairs a corrupt page while it serves | `corrupt-page` | The file is replaced | A repair that starts after the timeout |
| A hung or full disk gets no paused member fenced | `disk-and-pause` | The region commits without that disk | A member that stalls after its pause |
| A message whose row is on disk is deferred | `cold-cache`, which now evicts throughout the fault | All others | None. The run does not count deferrals |

**`limit_exceeded` cannot see an attestation that frees too much.** Under a limit of zero nothing takes the freed
capacity, and the other lines stay `pending` for their own shifts. So each read of a line is now compared with the load
that sites may run. Sites that never acknowledge were only considered: a delay of up to 5 s needed no second kind of site.
A site does not see when it is revoked, so the checker lets an attestation cover every shift of the operator that was
requested before its response and revoked at any time. That misses an attestation which covers a later revocation.

`second-restart` required only a leader, and now requires a commit. Token renewal, the HTTP API and the site daemon are
still outside the load. Retry budgets are inside, because its sites use the client's sessions, but only answer times show them.

The first campaigns found two bugs in the system, and a third in the fix of the first. The other failures were in the checker and the simulators.

1. **The feed reported an ending twice** (3 of 835,000 requests, at 4,000 a second on 8 cores). A shift that a new leader had
   [inherited](early-answers.md) was cancelled before its last vote, which then added the acceptance and stamped the ending again.
   The source's feed now omits an ending while votes are missing. A transit region does not know that they are, so a line's
   feed can still repeat one. Omitting every ending without an acceptance was only considered: an owner needs those revocations.
   A later change stamped the ending again when the votes stopped counting, so that no cursor would skip it. If a forced recovery had
   restored the acceptance meanwhile, **the totals counted that ending twice**: `settlement_total` failed in two runs of six, by up to
   4.8%, as did seed 34700059 of the `reservations` simulator. Only an ending without an acceptance is now omitted or stamped again.
2. **A region stopped for good** (seed 7100081 of the `reservations` simulator). Its leader had a corrupt page, one follower had
   restarted, and the other needed the snapshot. A repair needs commits, so the leader resigned, but it won all 59 following elections.
   It now does not campaign for 4 s. Abstaining until the repair was only considered: it may have the only current log.
3. `event_feed` and `replacement_settlement` required an acceptance that only a lost log had, although a forced recovery is documented to lose it.
4. `closure_ignored` took a replaced shift for 0 kW if its acceptance had not reached the site.
5. The `operators` simulator could not restore a disk with a checkpoint.
6. `faulty-operator` also corrupted the ciphertext with which a starting operator loads its kernels, so that operator exited.
   `corrupt-page` reported the documented exit of a replica that needs the page while it replays its log.
7. Twice, a mass curtailment at 3,000 requests a second did not end within 120 s. The first guess was that each repeated attestation
   had a new `change_id` and so covered new revocations. Keeping the ID did not help. A trace showed 12 concurrent attestations of a line
   timing out in the leader's queue, where abandoned calls still run. The control room then sent one at a time, and that seed passed. Since d6b75eb the servers finish concurrent ones, and it sends them all at once again.
8. The audit of the disks ended the run if it met a page that `corrupt-disk` had overwritten. That disk now counts as complete.
9. The compiled gateway bypassed the method in which a test planted its bug. The test failed, as it should.

A local cluster takes its ports from 10,000 to 32,767, and assumes that ephemeral ports begin above. On machines where they begin at
16,384, the proxies took a node's port in four starts of seven. The campaigns there allocate from 10,000.

### The runs
Each local run had 58 to 64 faults of `--kind all` on its own 8-core machine, at 500 requests a second. Starred seeds had 3,000 to
4,000, which saturates it, and 302 omitted the two optional kinds. Seeds 301, 322, 332, 342 and 352 used the policy trainer.
The numbers in brackets refer to the list above. A seed was repeated only after a fix.

| Commit | Passed | Failed |
| --- | --- | --- |
| c9e0ea3 to c221a3e | 300, 312 | 301 and 315 (6), 316 (3) |
| 2b29dfb | 310, 311, 314, 325 | 302* (1); 313, 322 and 326 (3) |
| e2d85be, 62e724b | 302*, 332 to 337 | 331* (4) |
| 3bdb407 | 343, 346, 347 | 341* and 345 (1), 342 (6), 340* (7) |
| 17251a5 | 341*, 342 to 347 | 340* (7) |
| The servers of 1747ffc | 340*, 351*, 352 to 357, 363 to 367 | 352 at first (8), 361* |

In seed 361, the rebuild and confirmation after a forced recovery took over 120 s, so the run ended without a record. The confirmation
was on the disks afterwards, and the region served after a restart. Why it took so long is not known; other recoveries took 5 to 17 s.
One more run was discarded, because its source changed under it.

On 1747ffc's servers, the simulators passed 2,720 seeds each of `raft` and `fencing`, 4,640 of `liveness`, 800 of `reservations`, 480 of
`flexible`, 320 of `early-answers`, 240 of `reservations-liveness`, 2,080 of `rounds` and 56 of `operators`. `reservations-liveness` once
needed over 4 GB for each process.

**18 machines.** Three load machines sent for 300 s, with a round every 15 s, while 50 faults came about 5 s apart. They included a region that
was down for 70 s and a crash of every process, but no faulty operator. No safety check failed, no node logged an exit with an error, and all 72
digests of this run and the next matched. 11.8% of the requests missed the deadline. `--check-times` failed: `gateway_deadline` for 83,580
requests, `no_refusal_in_time` for 7,493, `late_during_failover` for 5,892 and `late_during_rejoin` for 3,527. Each fault fell into the
aftermath of others, the generators lagged by up to 1.8 s, and the floor was not measured, so these counts describe no single fault.
Two earlier attempts were void: the injection scripts had not synced the nodes' configuration, and then stopped the nodes that they restarted.

A mass curtailment at 25,000 a second followed, from one starved load machine. In 1,189,545 requests, `shift_fields` failed once, for
**a bug in the Python client**: an acceptance that arrived after its replacement's was returned as `revoked` without power, route or times.
It now keeps them. That fix has a unit test, and the run was not repeated. An `unknown` that is overtaken in this way still lacks them.

**The repeat after that fix.** On f9a066b, seeds 901 to 908 ran 512 faults, and 14,384 further simulator seeds passed. Seven runs had no violation.
**Seed 902 failed `hold_left`**: 6 kW stayed held on one direction for two intervals. The record has a shift with that power, period and direction.
It was replaced, and its site acknowledged that once, as its source region's forced recovery began. The region then pushed the revocation again
until the end of the run, so it had lost the acknowledgement. The benchmark's sites acknowledge each shift only once (`revoked_ids` in
`site_driver.py`), whereas the Python client acknowledges every repetition. By this reading the servers were right to keep the hold, and the
benchmark's site is wrong. Its sites now acknowledge a repeated revocation again, but only after a forced recovery. Repeating every time, as the
client does, was considered and rejected: it would hide a server that loses acknowledgements without one.

**A planted bug that was found only in time.** CI once missed `released_early` in the test of wrong attestations. A line that is freed early
shows only in a reading taken after the attestation and before the sites acknowledge, which they did within 5 s of the revocation. In that test
the curtailment overlaps a replica that sleeps for 5 s and a corrupt page, so the window could close first. CI kept no record, and five local
runs found the bug, with readings 1.3 to 2.4 s after the curtailment. With a sleep of 5 s before the attestations, 2 of 2 runs missed it. Now 5 in 11
sites run their revoked shifts until the control room has taken its last reading, and 2 of 2 runs with that sleep found it.
The other sites still race with the attestations. The test now also waits for the state that it needs
([test-time.md](test-time.md#tests-that-depended-on-chance)).

## The repeat after the restructuring of Raft and the packed log
**Review of the changed tests.** The planted bugs now wait for their state, and test clusters have a deadline of 10 s. Each test still asserts
what it did, and the tests of crashes and of a second restart keep the default timers. One excuse in the simulator was
[wider than needed, and one failing seed was a wrong result](late-outcomes.md#a-lost-acceptance-in-a-chain-of-replacements).

**Still unchecked under faults:** the HTTP API, token renewal and revocation, the site daemon's planner, a member's replacement, and the default
shares. Each has tests without random faults. No interval passes during a run, so only the simulators cover expiry and retention. They do not
run the gateway, the client or the sender thread. A client cannot see whether a plaintext update crosses the network; the `operators` simulator and the tests
of rounds inspect that traffic. A local run has too few cores for `--check-times`.

1. **A resend never ended while leaders changed** (seed 1103, at 6,000 requests a second on a saturated machine). 120 s after the load, 14 shifts were
   still `cancelling` and one line held 18 MW. All came from a recovered region's backup, and the final disks had them closed. Only the leader knew how far
   it had resent its records, and that region had a new leader every 16 s on average. The first term of over a minute came just before the end.
   A rebuild waits for such resends, and a region curtails nothing during one. This probably also explains seed 361's recovery of over 120 s, which has no record.
   Each directive of a resend now names its page, and every replica remembers the last. A position in the snapshot was only considered: it changes that format,
   and helps only a leader that has applied no such directive since its start.
2. **The audit of the disks could not see packed records**, because it searched the entries for IDs. It would have failed `not_on_majority` for entries
   of 48 records or more. It now decodes entries with the servers' code. This was found by reading, before a run met it.
3. `closure_ignored` took a replaced shift for 0 kW if its site had cancelled it before the acceptance arrived (seed 1108). That record passes now.
4. In seed 1103, `disks_differ` had no digest for three disks: one timeout covered all disks, and the first ones used it up. Read afterwards, they matched.
5. Seed 1105 published no model in its last 120 s. Four clusters and the test suite shared the machine, at a load average of 195, and all training
   processes are niced and choose the same cores. That starvation is the probable cause, and was not proved. The seed passed on its own five cores.
6. `event_feed` forbade the event of a cancellation that had overtaken its request and was then lost in a forced recovery, although the request may be
   decided again (seed 361). It now allows that if the site was told of the cancellation and the acceptance follows it. That record passes now.
7. **A limit was answered `refused`, and applied** (seed 1117). **This is not fixed.** The call had been repeated throughout an outage of every process. The audit trail has
   its `change_id`, 12 ms before the read that followed the refusal. An applied ID is never refused, so a second copy must have been applied after the first was refused.
   A refusal leaves no record, and bookings can fall between two copies. Such a copy applies only if the bookings fit, but it could override the owner's next change.
   A replicated record of refused IDs would fix it, and changes the snapshot's format. A record in the leader's memory would miss a change of leader. Both were only considered.

### The runs
Each local run had 64 faults of `--kind all`, at 500 requests a second unless a rate follows its seed. Seeds 1102 and 1111 used the policy trainer, and
published only 8 and 4 rounds. Up to five runs shared one 32-core machine with other work, so 17% to 93% of first attempts missed the deadline.

| Commit | Passed | Failed |
| --- | --- | --- |
| 56820fe, 85836b2 | 902, 361 (3,000) | None |
| c7d380f | 1101, 1102, 1104, 1106 (2,000), 1107 | 1103 (6,000; items 1 and 4), 1105 (item 5), 1108 (4,000; item 3) |
| 63f1b14 | 1105 | 361 (3,000; item 6) |
| 17c47ef | 902, 1109 to 1111, 1113, 1114 (2,000), 1115, 1116, 1118, 1119 | 1117 (item 7) |

Two further runs were stopped when their commits were superseded. Seed 1103 was not repeated, so only a scripted test confirms the fix of item 1.
The recoveries at 2,000 to 6,000 a second took up to 112 s before it, and up to 48 s after it, on machines with different loads.

No simulator seed failed. On c7d380f there were 2,400 each of `raft` and `fencing`, 3,600 of `liveness`, 2,040 of `rounds`, 48 of `operators` and 640 of
`reservations`. On 63f1b14 there were 160 each of `reservations` and `flexible`, 320 of `early-answers` and 40 of `reservations-liveness`, which had 60 more on 17c47ef.

**18 machines, on 17c47ef.** Five load machines sent 25,000 requests a second for 305 s, with a round every 15 s. A fault came every 5 s, and 48 of the 50 began
under load. One was a power loss of every server. A run of 30 s followed from one load machine, with a mass curtailment, a killed leader, a paused one and a power loss.
No safety check failed, all 108 digests matched, and no log had a traceback. There was no long outage, forced recovery or faulty operator.

In the first run, 6.7% of the requests missed the deadline, about half of them around the power loss of every server. `--check-times` failed: `gateway_deadline` for 11,155 requests,
`late_during_failover` for 48,306, `late_during_rejoin` for 4,083 and `no_refusal_in_time` for 30. The large counts fall into the aftermath of other faults.
Once, decisions took up to 11 s after south's leader was killed, 30 s after a wipe in that region. The wiped replica may not have rejoined; that was not confirmed.
The floor, on the same machines four minutes later and without faults, had no late request in 749,999, and took at most 112 ms. One server lost 1.6 cores to its host.
The slowest decisions took about 60 s. Those sampled were rejected as `invalid` until their IDs expired, probably as replacements of shifts that the outage had rejected.

## Bugs found
1. **A leader with a nearly full disk stopped its region.** Preallocated segments kept its log
   writable, so it stayed leader and rejected every shift: a fault of 2 s gave a gap of 2,075 ms with
   four healthy followers. Both behaviors were documented, on different pages. It now hands over, and
   the same fault gave 373 ms on a loaded machine.
2. **Frequent curtailment probably delays other answers.** With 6 changes a second, acceptance p99
   was 186 ms and single regions kept missing the deadline between faults; with none it was 149 ms.
   The commits and the hosts' load also differed, so this is not a clean comparison. Each curtailment
   scanned the last six minutes of shifts. It now starts with 2 s; that was not measured here.
3. **A new cluster stalled once under its first load.** 15,464 requests missed in the first 4 s, with
   p99 1.2 s. The next new cluster had none. The cause is unknown.
4. **Answer times are not kept for every request.** [The table](../docs/performance/faults.md#what-clients-see)
   has the current counts. At 143ea6f, isolations and rejoins missed about as often as the time between faults (4 in 10,000),
   so these machines can neither confirm nor refute "no late answer". A silent leader cost 231-334 ms
   in four of five cases, against an election timeout of 60 ms. The timeout rose after stalls. With
   a cap on it, six silent leaders cost 80-135 ms.

## Mistakes in the checker
- The log moved to io_uring, which bypassed the wrapped `os.pwritev`. Seeds 3 and 4 therefore slowed
  only snapshots. The planted bug stopped being found too, and a test now times the log's real writer.
- Recovery was first the time of the last miss. One unrelated miss made it 17 s after a fault that
  nobody noticed. It now ends at the first normal second.
- A check that an isolated region accepts nothing was removed: the start of an outside fault is known
  only to half a second.

## Gaps in the documented formats
The docs give the framing, but refer to the code for the fields of `LogWrite`, `Record` and
`Manifest`, and do not say that a manifest's first file is the state. Those were read from the type
definitions. Line totals and shift listings are read through the public client.

## A review of the last exemptions
A review found two of them too wide, with synthetic histories. A lost cancellation also excused a shift that had been accepted before it, and a
replacement could inherit the power of a shift that its site already knew to be cancelled. Both are narrowed, and tested. The campaigns ran with the
wider checks, and their records were not kept.

## Release 0.4.0

An independent tester (a model) supplied four campaigns with checkers of their own. On f03d451 they injected 699 faults with new seeds, including 17 forced recoveries,
and recorded 2.1 million requests. They do not check the deadline, clock steps, full disks, training or sites. One run reported two things, which a developer (a model) traced in its record:

- An interval ended above its limit. The curtailment came 1 s before that end and was answered `pending`, and the two shifts finished before their revocation. The limit was never in force.
- A transit line still held a replaced shift's 40 kW, 7 s after the acknowledgement was sent. The source had no leader meanwhile and had not confirmed it. The checker allows 5 s after a fault.

Neither breaks a promise. The checker was not changed.

## Details for maintainers

**Every check by name, and what a region's loss excuses.** A violation is reported under the name of its check. The checker shares no logic with the servers, except to decode
snapshots and log entries, and to recompute a model.

| Checks | What must hold |
| --- | --- |
| `contributor_count`, `signature_count`, `small_sum_decrypted` | A published round has 10 distinct contributors and signatures, and no smaller sum is decrypted |
| `model_sum` | The model is a step on the plaintext sum. Needs `trainer = "regression"` |
| `round_outcome`, `model_parent`, `model_bytes` | A round has one outcome, follows the previous model, and has the same bytes everywhere |
| `privacy_budget` | Spent budget stays within its limit and never falls. Needs `--topology benchmarks/policy_faults.toml` |
| `site_version_order`, `site_model_age` | A site's models increase in version, and are at most 3 rounds old |
| `not_on_majority`, `disks_differ` | An acceptance is on a majority of the disks in each region of its route |
| `acceptance_lost`, `cancellation_lost`, `refusal_booked`, `rejection_had_effect` | The final listing agrees with every response |
| `limit_exceeded`, `released_early` | The shifts that sites may be running fit each limit in force, and the line counts them |
| `line_total`, `limit_change_lost`, `closure_ignored`, `quota_exceeded` | Line totals add up, and changes take effect |
| `cap_ignored`, `revoked_under_cap`, `schedule_incomplete` | A stored cap admits nothing above it and revokes nothing, and a schedule is whole |
| `attestation_lost`, `unfounded_attestation` | An attestation covers exactly the revoked shifts on its line |
| `unfounded_refusal`, `unfounded_choice`, `unfounded_revocation` | A shift is refused, reduced, delayed or revoked only if a line could have been full. `refusal_without_fault` covers timeouts |
| `one_decision`, `listed_twice`, `shift_fields` | An ID has one decision, within its request's terms |
| `replaced_by_nothing`, `replaced_shift_kept`, `replaced_twice`, `replacement_settlement` | The old shift ends exactly when its replacement is accepted |
| `event_feed`, `settlement_total` | The feed has each event once, and the totals of each operator and line match the shifts |
| `sink_settlement` | A sink's owner and the buyer export the same, correct energy and amount, and no other operator gets them |
| `export_changed`, `unfounded_listing` | A recovery changes no exported term or time, and each shift that it lists is accepted |
| `stale_answer`, `answer_identity`, `answer_status` | Each request has one well-formed, current response. `rebuilding` comes only in a recovery, or at the end of an outage that follows a fault or the start |
| `unrequested_cancellation`, `ignored_cancellation`, `revocation_not_delivered` | Only the site cancels, and it hears of revocations |
| `hold_left`, `shift_left_open`, `no_recovery` | Everything recovers within 120 s of the last fault |

The loss of one region excuses only its own refusals without a timeout or a transit region's vote, and the `pending` changes and unacknowledged revocations of its last second, or of a fault of replicas or links that lasted until the loss.
Its events may repeat once, and it refuses shifts through its lines, interfaces and sinks while it rebuilds. If two losses overlap, or before this release is activated, the shifts that involve the
region are excused from 1 s before the fault until its end.

`--check-times` adds these, which a machine with too few cores fails:

| Checks | What must hold |
| --- | --- |
| `gateway_deadline` | A gateway without a fault responds within the deadline, plus 30 ms for the network and the client |
| `late_during_failover`, `late_during_rejoin` | No decision is late when one machine fails or a wiped replica rejoins |
| `late_during_membership_change` | Nor when a replica moves or a region grows |
| `refusal_without_fault` | A shift gets `timeout` or `region_unreachable` only during a fault, or within 60 s after it |
| `no_refusal_in_time`, `bystander_latency` | While a region is isolated, its shifts are refused in time, and other routes keep their latency. Its holds in flight get `unknown` in time |
| `unprotected_answer` | An isolated region reports no new timeout or cancellation |
