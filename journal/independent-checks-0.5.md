# Independent checks of the rules of 0.5

A tester, a model that had written none of this code, read each new rule and ran it with new seeds. The machine's load average was 20 to 190, so these runs say nothing about times.

## Findings

| Finding | Reproduction | State |
| --- | --- | --- |
| A rolled-back region ended its cold start and served, and its healthy peer halted the stream. The peer had acknowledged other messages, but the leader skipped the hash, because that part of its outbox was in an unread file | `region-loss-schedules` seed 8500079 on 2f5af972, and `test_acknowledgement_counts_only_once_its_hash_has_been_read` | Fixed: the acknowledgement confirms nothing until the file is read. If the leader changes meanwhile, the region stays in its cold start and needs an administrator |
| A move could lose a committed entry. The retired process keeps running, and reported its *durable* position. If it led, it could finish a slow write and commit after that report, while the successor lacked the entry | `test_successor_needs_the_entries_that_a_retired_leader_is_still_writing` | Fixed: it reports its last entry |
| A fleet's batch returned `accepted` for a shift that had been revoked and acknowledged while the batch awaited another site | `test_batch_reports_a_revocation_during_its_wait_for_another_site` | Fixed |
| A fleet's batch acknowledged a replaced shift before the caller had the replacement | `test_replaced_shift_holds_capacity_until_the_batch_returns` | Fixed |
| A plan with minimum powers blocks the event loop for [1.2 to 2.2 s](equipment-constraints.md), and a fleet's sites share one. That delays the others' revocations and requests, and about 250 such sites would fill a 5-minute interval | Only read and computed | Open, and stated in the manual. The solver belongs on another thread or process |

One of 2,550 region-loss seeds found the first, and reading the others. The random moves had passed before their fix, since their retired process rarely leads with a write in progress.

## Simulators
`python -m benchmarks.simulation --scenario NAME --first-seed SEED --count COUNT`. Only seed 8500079 failed.

| Scenario | First seed | Count | Commit | Events |
| --- | --- | --- | --- | --- |
| `region-loss` | 7100000 | 2,000 | 42e1a6e0 | 4,384 recoveries, 1,788 incremental resends |
| `region-loss-counters` | 7200000; 8400000 | 200; 150 | 42e1a6e0; 2f5af972 | 763 recoveries |
| `region-loss-schedules` | 7300000; 8500000 | 100; 100 | The same two | |
| `region-loss --step 8`, whose outboxes spill to files | 8600007 | 200 | With the first fix | 55 rollbacks |
| `fencing-five` | 7400000 | 1,000 | 42e1a6e0 | 429 resumptions |
| `promotion` | 7500000 | 1,000 | 42e1a6e0 | 3,845 promotions |
| `raft` | 7600000 | 2,000 | 42e1a6e0 | |
| `flexible` | 7700000 | 400 | 42e1a6e0 | |
| `operators` | 7800000 | 60 | 42e1a6e0 | One seed has a committee |
| `run_move_scenario` with `InheritingMove` | 7900000 | 600 | 2f5af972 | 3,711 moves |
| `liveness`; `fencing` | 8000000; 8100000 | 480; 720 | 2f5af972 | |
| `early-answers`; `reservations-liveness` | 8200000; 8300000 | 240; 240 | 2f5af972 | |

## Real processes
`cerise bench faults --sinks --no-models --rate 150 --gap 3`, on three cores: three regions of three replicas, a standby and the four interfaces of `--interfaces`. No run had a violation.
The default topology with training had not finished after 7 minutes on those cores, and its source had changed meanwhile, so that run was stopped and does not count.

| Seed | Commit | Faults | Requests | Caps | Sink grants |
| --- | --- | --- | --- | --- | --- |
| 9102 | 08adbf36 | 6 region losses, forced recoveries and promotions | 34,024 | 301 | 3,165 |
| 9103 | 08adbf36 | 20 of the default kinds | 14,617 | 109 | 1,090 |
| 9104 | 08adbf36 | 10 moves with kills, region losses, slow disks and mass curtailments | 45,799 | 340 | 3,474 |
| 9105, with `--fleets` | 2f5af972 | 14, among them gateway kills, a promotion and mass curtailments | 19,763 | 138 | 1,054 |

`cerise bench shifts --sites 120` with batches, on three regions at dfb72afc, had no violation either. Whether each run reached the leader's sender thread was not recorded.

| Fault | Seed | Rate; batch size | Accepted |
| --- | --- | --- | --- |
| `kill-leader` | 9111 | 600,000; 4,096 | 1,904,640 |
| `pause-leader` | 9112 | The same | 2,300,345 |
| `partition-region` | 9113 | The same | 1,288,210 |
| `destroy-region`, from a survivor | 9114 | 150,000; 1,000 | 783,129 |

One site of a fleet booked 30,000 shifts in one batch and had them revoked. Another site's requests meanwhile took at most 0.26 s, and its revocations were acknowledged after 0.9 s, against 3.6 s for all.

## Equipment
A script, which was not kept, ran 1,000 random sites for 14 hours each, with 3,910 limits, 2,458 relaxed jobs and 12,771 revisions inside an interval. In 998, all 2,977 jobs that stayed admitted finished
within their powers, and those that no change touched kept their run times. The other two stopped at a limit of 15 kW that rounding exceeded by 0.01 W, which is within the planner's tolerance.

## Changed tests and checkers, since 4fc6f81b

| Change | As strict? |
| --- | --- |
| An extra exchange in `test_derived_decisions` and `test_lost_vote_is_not_counted` | Yes. It delivers the request that a resend now needs, and the assertions are the same |
| Other scripted tests that call `run_bulk_work` | A probe listed each direct call that found its resend waiting. One in `test_consecutive_losses` did nothing any more, and is repaired. The other two tests still resend what they need |
| Region-loss tests that add seeds until rare events occur | Yes. Every earlier seed still runs, any violation fails, and the count is bounded |
| The rounds checker | Stricter: it derives the endorsement quorum from the members |
| The Raft checker's sole voter | Yes. It excuses only entries of a promoted standby's term that the standby has synced |
| `test_correction_ends_the_skew` | No: it had stopped checking the bookings' times and power. Repaired, with the tolerance of 2 s kept |
| The benchmark's region losses and session | Yes. They still check the recovery's source and its unconfirmed lines |
| Timeouts of 60 s in the test of a loss during a move's handover | Yes for its assertion. It no longer ensures that the killed replica is a follower |
| `check_line_updates` | Stricter: a pending change that was stored must survive |
| Closures, quotas and refusals in `line_checks.py` | The same without interfaces. A replacement is judged by an interface's most lenient weights |
| `cap_checks.py` | New. Any earlier limit that is no cap explains a revocation, whatever its value, so `revoked_under_cap` can miss one |
| `check_replacements` | Weaker only for a run without a final listing whose generator left requests unresolved |
| `export_changed`, and the simulator's `_may_get_no_vote` | The same without destination counters. With them, they excuse an undecided row and a lost `timeout`, because a no vote stores nothing. They do so wherever such a vote was possible. No acceptance is excused |

Three of these checks were [tightened later](promise-check-0.5.md#tightened-checks).

The new tests with real processes or timers passed twice at the lowest priority, the second time at a load average of 180. `test_equipment.py` depended on a solver timeout of four times its need, which it now extends.
`test_process_line_owners.py` took 170 s there.

## Not checked
- Only read: a promotion's choice of process, watermarks beyond the retention, the committee's handling of a dishonest relay, members that do not train, the age of votes behind a final refusal, a document's revisions, sink prices and the handover's pings.
- Not read: a standby's leases and forked logs, the committee's noise bounds, the limit files' readers, and the details of five-member elections.
- Not run: training under faults on real processes, five real replicas, 9,000 sites, rolling upgrades, and `cerise fleet run` under faults.
- No rule was removed to see a changed test fail. Commits after 2f5af972 had only the 200 seeds and the batches above.

## Privacy of the round offset, the committee, line owners and fleets
A second model, which had written none of this code, read it at eeb989f6 and ran single-process tests.

| Finding | Reproduction on eeb989f6 | Fix |
| --- | --- | --- |
| **Former members could give an operator a key of their own.** A member outside the committee took its key from any valid certificate, whose signers choose `first_round`, and so can date it before their departure. Ten keys of former and deviating members, with the aggregators, could then read its noised update. That held with 14 operators too. In 0.4.0 an operator encrypted only under a key that it had helped to generate | `test_member_gets_no_share_of_a_key_that_former_members_certify` shows that the key is adopted. The encryption under it was only read | Take the tag seed only if the key's members are the current roster |
| **A manifest without the new offset acted as a slow clock in the restart rule.** Two operators restored from before the offset, four whose manifest is withheld and four deviating ones could endorse a second manifest. The two sums differ by one update | `test_old_disks_and_manifests_without_the_offset_do_not_allow_a_second_endorsement`, with scripted round numbers | On a new offset, refuse every round up to the current one |
| **Aggregators could run the skipped rounds,** since operators wait only for future ones. A real year could then have more eligible rounds than the manual states. The ledger counts them, so nothing was spent unrecorded | `test_operators_refuse_the_rounds_that_an_offset_skips` | The same |

The tests come with the fixes, in a separate commit.

**Run, with no finding.** Twelve values of a key without a committee are equal in 0.4.0 and eeb989f6: a label, the public key, its digest, a share, the noise budget, the endorsement quorum, a proposal,
its digest, an epoch statement, an attestation, a key summary and a chunk header.

**Read, with no finding.**
- The relay can choose 10 to 18 holders, but not the threshold or the members. Two quorums of one key share five members, and the flooding and both noise bounds count all members.
- The tag seed goes only to keys that current members signed, and each pad depends on the attempt and the recipient.
- The offset cannot fall, and the ledger's schedule ignores it. Any ten signers include an honest one of those that bound `max_model_round`.
- An operator that never trained is in no roster, and aggregators refuse the calls of any that does not train.
- The operator's server refuses a bare fleet token, checks each site's range, operator and revocation, and derives the series from the site. A renewal keeps the generation.

**Not checked.** The derivation of the noise formulas, the proofs, the gradient quorum's statistics with 32 operators, a site's freshness across an offset, fleet streams at the gateway, and anything on real processes.
Former members can still stop an operator's training with a backdated certificate of a high epoch, as in 0.4.0. That was only read, and [fixed afterwards](key-generation.md#an-epoch-that-only-one-operator-knows).

## Key proofs, revocations beside a standby, and sink prices
Another model, which had written none of this code, checked three later rules at 89c42a66. It found no leak and no wrong answer.

| Rule | Check | Result |
| --- | --- | --- |
| [No token without a key proof](key-proofs.md) | New client processes, against real servers: 0.4.0, this release before its activation, one region down, and a promoted standby with a manifest from before its promotion | Each connected. With three regions, a request took at most 0.23 s |
| [`token revoke` beside a promoted standby](standby.md) | The standby's gateway was paused during the command, with the real lease. The lost machines then returned with their old manifest | Confirmed after 46 s. The token was never served again, before, during or after the handback |
| [Sink prices](sink-prices.md) | 300 random schedules of offers, withdrawals, listings, bookings, steps of time and recoveries from empty or old disks: 3,756 listings, 1,060 acceptances and 967 recoveries | No price rose above a listed one. The earlier code fails 23 of 30 schedules |

**Two sentences of the manual were incomplete.** A promoted standby's gateway has no replicas that could prove its key, so a site that reaches no gateway of another region cannot use it.
The deleted fallback needed other regions too. And the security page had lost the exception for stolen keys of most replicas of a region.

**The changed tests are as strict.** `test_outdated_gateways_do_not_confirm_a_replaced_key` and the new price tests fail on the earlier code. So does `test_standby.py`, with either the earlier command or the earlier lease.
The deleted tests of `KeyTrust` concerned only the fallback. The deleted health test protected something real: while no region has most of its replicas, a new process of 0.4.0 could call `get_health`, and now gets `UnavailableError`. The changelog names that break.

**Left as it is.** A client with a revoked token cannot fetch a newer manifest. At a promoted standby it is therefore rejected with `no_gateway`, and not told of the revocation.

## The solver thread, a saturated leader and the fleet's checker
Another model, which had written none of this code, read these at ea6451a4. `tests/site/test_slow_plans.py` reproduces each finding, and failed before its fix.

| Finding | Fix |
| --- | --- |
| **Remote load started unconfirmed, also at a disconnected site.** A plan holds the planning lock while it waits for the solver thread, which a worker's slow sites share. The confirmation 15 s before the start waited for that lock | It has its own task, and after 4 s looks the shifts up without the lock. Doing so at once would take the site's own replacement for a lost shift |
| **A late plan used a confirmation from before its wait,** and its load could start at once | A plan that took over 2 s confirms again |
| **Time counted twice.** A call of `apply_command` that ends during a solve settles time after the plan's start. That energy counted as delivered, and the time as available. With 60 s, an admitted job got 59 of 60 kWh, and a job that did not fit was admitted | The work that remains at a plan's start includes all decided energy after it |
| **An admission ignored the wait for its solves** (reproduced by a third model, like the next). After 50 s, a job lacked 10 of 500 kWh under a new limit. So did a posted job that moved another one forward, or that waited 110 s | A limit makes all admissions provisional, and a plan that is over 5 s late repeats them. A shorter wait is still ignored, like a fast `apply_command`: after 4 s, a job with 1 s to spare lacked 3 of 239 kWh |
| **The lookup without the lock covered only the shifts in use.** At a disconnected site, their load moved to a shift that the waiting plan had just booked | It covers every accepted shift. It can only withdraw an acceptance, so it cannot undo a revocation |

**Only read, and left as it is.**
- A change to all 25 slow sites of a worker queues about a minute of solves, and a decision that is due meanwhile waits behind them. A decision with refused shifts can need four solves, but the spacing covers one.

**Read, with no finding.**
- The key of a reused result has every field that an admission or a plan reads. A job, progress report, limit or revocation during a solve causes a further plan, and a revocation's acknowledgement takes no planning lock.
- Workers that renew together each store a valid successor, and then adopt the file's. They install manifests under a lock.
- A leader drains only after a step that applied an entry, so it cannot stop proposing for good. It sends after a stall under the same condition as before, and `create_stages` compiles that kernel.
- `line attest INTERFACE` sends ordinary attestations of lines, and the server authorizes each.
- The second look for a leader in `region recover` can only prevent a recovery. A new group that has committed and is between two leaders is still recovered again.

| Changed test or checker | As strict? |
| --- | --- |
| `test_fleet.py`, `test_token_renewal.py`, `test_equipment.py` and `test_pacing.py` | Yes. They keep every assertion |
| `job_late` excuses a second for each change of power, instead of 3 s | Stricter for one run, and weaker from four full changes on. The manual did not allow it, and now says so. It also counts changes at a planned second, which have no such error |
| `job_late` excuses the setpoints of a call that outlived its daemon | Weaker, but that is downtime. As before, it also excuses any time without a setpoint, even with no fault, so it cannot find a late decision |
| `ledger_size` allows two sizes in a run with an upgrade | The same in other runs. It does not tie a size to a release |

## Upgrades and installation, as a user
The same model followed the upgrade guide and the README, on three to five cores that other work shared.

Each earlier release, in its own virtual environment, created three regions and ten training operators. It stored accepted, refused, cancelled, revoked and, from 0.2.0, partial and replaced shifts, as well as limits, a closure, a quota, a revoked token,
history, models, a site and backups. Lookups, lines, exports, events and history were compared before the upgrade, before the activation and after it. The release's own command line, Python client and site then used the activated cluster.
Finally its backups restored a replica, an operator and an aggregator, and a region that had lost every disk.

| From, to 239a9ff1 | Result |
| --- | --- |
| 0.1.0, in a window | Equal, except that unacknowledged revocations count as held instead of booked, which a later release fixed |
| 0.2.0, in a window | Equal |
| 0.3.0, in a window, and by rolling through 0.4.0 | Equal |
| 0.4.0, by rolling forward, back and forward | Equal |

No spent privacy budget fell, also after the restore. A recovery from a backup of 0.3.0 or earlier restored every shift, but its line awaited `cerise line confirm`, which the command said.
`policy budget` of 0.1.0 and 0.2.0 refuses the upgraded operator's ledger, and asks for an upgrade.

| Rolling from 0.4.0 to e6d53492, with training and 400 requests a second | Result |
| --- | --- |
| Two regions, with the activation under load | 100,000 requests, no violation, none unresolved, 178 late, acceptance p99 118 ms, 43 published rounds |
| Three regions, while a demo compiled and ran on the same cores | 108,000 requests, no violation, none unresolved, 30,668 late. The load ended before the activation |

A first attempt, with six regions and full-size rounds on three cores, was stopped unfinished after ten minutes.

| Installation | Result |
| --- | --- |
| The README's cluster commands in a fresh clone (239a9ff1) | All succeeded |
| `make demo` in that clone | At first "no model was published in 300 s; free some CPU": about 40 other processes ran on its training cores. On other cores, at e6d53492, all five guarantees held, in 84 s with compiled kernels |
| The demo from a wheel (239a9ff1), and from a `git+file://` URL (e6d53492) | All five held, in 376 s and 509 s, of which 205 s and 285 s were compilation |
