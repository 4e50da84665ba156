# The limits that 0.5.0 documented, and what became of each

A reader of 0.5.0's manual and journal (a model) listed 63 documented limits that are really a loss, a wrong answer, a leak or a hang.
Documenting a bug does not fix it, so each needs a fix or an argument. This file has the state in 0.6.0. The arguments come from reading, unless a test is named.
Only the second section claims that no fix is possible. In those after it, one is possible and was not built. A limit with several parts can be in several sections.

An independent reviewer (a model) checked this file. It traced each part of the 63 limits, and of the 45 bugs that 0.5.0's records left open, to a row here, a fix in the changelog or the journal, or the README.
It read the notes, the manual and some of the code behind the rows, tried to refute each argument, and ran the simulated or unit tests of most fixes. It ran no new fault on real processes.
It moved five limits to other sections, corrected others, and added the parts that were missing and the last section.

## Fixed

Most of these need cluster version 7.

| Limit of 0.5.0 | Fix |
| --- | --- |
| A rollback beside another region's loss reopened lines without a running shift | [One more command](bugs/recovery/rollback-beside-loss-overloads-line.md) |
| Replaced replicas refused a shift that their successors had accepted | [A refusal needs a lease](bugs/recovery/replaced-group-refuses-accepted-shift.md). The README's known issues have two replaced groups that hear each other |
| A recovery accepted a refused ID, or applied a refused line change | [Final answers](final-answers.md). The README's known issues have a recovery on slower clocks, and [Kept by choice](#kept-by-choice) an unnoticed rollback |
| A recovery undid a revocation that had reached only its site | [Its acknowledgement revokes again](bugs/recovery/recovery-undoes-revocation.md). The shift is settled until then |
| Overlapping losses repriced a sink's shift | [Offers are forwarded](bugs/recovery/overlapping-losses-reprice-shift.md), unless they precede the activation of version 7 |
| A new interface or site share paused its region | [Background recounts](background-recounts.md). A new import interface is closed meanwhile |
| Version 5 kept the older recovery's losses | [Nodes no longer run it](retiring-version-5.md). A recovery can still forget a timeout or cancellation from before version 6 |
| After a return to 0.4.0, a merged series trained twice, and a trainer of 0.4.0 timed out silently | For the same reason, no operator of 0.4.0 runs beside this release. Going back from a maintenance window leaves training stopped |
| A second program of a site freed a running load | [The request log](request-log.md). The README's known issues have what is left |
| A smaller replacement was refused under an exceeded cap | [One definition of an excess](excess-definition.md) |
| One operator's gradient was decrypted alone | [A bound of 1 in 10,000](gradient-quorum.md). Two to five gradients pass more often |
| Two certified models for one round | [Quorums from the roster](bugs/rounds/two-models-for-one-round.md) |
| A site returned to a lower model version | [Attestations confirm a model](bugs/sites/slow-clocks-confirm-lower-version.md), unless five operators deviate, or have both an old disk and a slow clock |
| A forced recovery dropped published models | [The latest 12 are supplied](bugs/rounds/recovery-drops-published-models.md). Older ones can still be lost |
| A fleet with minimum powers decided late | [No setpoint waits for the optimizer](site-optimizer.md). One worker's death still stops the fleet |
| A restored history backup gave two merged IDs their own budgets | [The ledger links them](privacy-ids.md#merges-in-the-ledger), as it already did in 0.5.0. That needs a round between the merge and the restore |
| HTTP clients did not find a promoted standby | `GET /v1/regions` lists its gateway |
| An operator did not notice a missed round that had aborted, and so aborted the next | [The log hands over that manifest](bugs/rounds/alternating-pauses-abort-rounds.md), and the test of falling activities is gone |

## No fix is possible

Each row names two executions that the survivors cannot tell apart, and that need different answers, or the part of the brief that forces the limit.

| Limit | The two executions |
| --- | --- |
| A leader that fails while a wiped replica refills stops a region of three | The third replica has every commit, or lacks one that only the other two had |
| So does a crash soon after another replica's silence, and a power loss that leaves a member or region down | A restarted disk is current, or an old copy. Only the absent member or region can tell, and the brief forbids a wrong answer. Plain Raft, which trusts every disk, would serve |
| Accepted shifts are lost with the disks of every region of their route | The shift was accepted, or never requested |
| After overlapping losses, an undecided shift is revoked, and is not exported | The regions that lost their disks had voted yes, or no |
| A rebuild needs every other region | The absent region has an acceptance that no other stores, or has none. Opening the directions that it cannot affect is possible, but a new protocol |
| A `pending` limit is lost with its region | The region committed it in isolation, or never received it. Delaying its effect would prevent a curtailment in a partition |
| A whole region's stall gets a shift that fits refused | The region stalls, or is cut off, and then the brief wants a refusal within 200 ms |
| Without a quorum, a request gets `rejected` or `unknown` instead of a refusal | The absent majority has accepted that ID, or has not |
| A shift whose site saw only `unknown` is accepted and settled | The acceptance reached the site, or was lost on its way. The site must cancel it |
| A wrong time that an administrator confirms stays, and so do clocks that all boot slow without a time service. After an unreported pause of all machines, log time stays behind until it is confirmed | That time is right, or wrong |
| A region stays stopped, until it is recovered from the others, if no replica can read some shifts | Those pages held acceptances, or nothing that matters. The README's known issues have the case in which each shift has an intact copy |
| Aggregators that are mostly rolled back continue. Operators decrypt a second sum if their disks and clocks are all rolled back, or a process is restored from a memory snapshot | The lost rounds ran, or did not. Asking the regions for the time would narrow the operators' case, but make training depend on gateways |
| A model whose signers were removed no longer verifies | It was published, or removed members forged it |
| Dishonest aggregators can hide a model, report a certified one as aborted, or give a wiped operator an older one | They lie, or the network lost the messages |
| One operator can bias the model | Its encrypted gradient is false, or comes from unusual data. Telling would need to read it |
| With exactly ten holders, one that repeats a wrong key share stops training | It is faulty or has stopped, and either way nine remain. Naming it would not help, since the brief needs ten |
| Nine colluders leave only an operator's own noise, and members can report false counts | The brief's sum of ten must open, and they know nine of its terms. A count is false, or true of data that nobody else may read |
| A budget is spent twice if many operators and the aggregators are restored together | The lost rounds ran, or did not |
| A failing `apply_command` leaves intervals booked, and a later slow call makes a job late | The equipment follows the setpoint, or does not. The next call is fast, or slow |
| A stopped daemon's replaced shift stays held, and a process that cannot be killed blocks every acknowledgement. Work that a command hands to another service can outlast one | The load has stopped, or still runs ([the argument](bugs/client/replaced-daemon-shift-stays-held.md)) |
| A site that reaches no gateway runs its load at home, but its shifts are settled | To the regions, it runs the shifts or does not. To the site, they are accepted or revoked |
| Two wrong clocks outvote a site's right one | The site's is wrong, or both others are |
| `--accept-mapping` can store generation as a load | The unknown word means generation, or names a site. The importer asks, and the user has answered. `policy evaluate` does not ask, and stores nothing |

## Kept by choice

| Limit | The fix, and why it was not built |
| --- | --- |
| An acknowledged entry is lost unnoticed on one disk if the node crashes within 20 ms and two blocks of that frame are destroyed | A second write for each commit, [which was removed for its latency](one-durable-write.md). It is lost for good only if the other replica that stored it fails too |
| A standby misses a fork that began and ended while it was away. A promoted one is the only copy, needs the command again after a restart, and serves only sites that can have its key proven | A standby with a vote, which would put its distance into every commit |
| A region whose disks are all rolled back decides refused IDs again, if its lost entries reached no other region | It looks restarted. Expiring older IDs after every power loss [would expire each request that waited for the restart](final-answers.md#limits) |
| A rebuild without a standby takes 25 to 55 s for each million shifts | A copy of the log elsewhere, which is what a standby is |
| Shifts through one region whose commits take over about 60 ms are refused. With 15 ms flushes a refusal can take 204 ms, and before Linux 6.15 a lost packet makes a shift late | Longer [vote timeouts](vote-timeouts.md#limits) would make refusals in a partition late. The manual has the kernel's setting |
| HTTP has no key proof, and a gateway can reuse a token | Tokens bound to a key: a new protocol for every HTTP client. The manual's examples pin the key |
| `TOKEN~N` has its fleet's whole authority, and a copied renewal secret goes unnoticed | Derived tokens, and secrets that change at each renewal: features. A site can have its own token, and a revocation ends either |
| A revoked token can be served by an operator's node, for health, beside old disks in two regions, or by a gateway of replaced replicas | A lease at operators would stop models in a partition, and one for health would hide an outage. The others have not heard of the revocation, so their machines must be stopped |
| A lying replica can overload lines | Byzantine agreement. The brief's faults are crashes and partitions |
| Five deviating operators void the training guarantees, and the authority can add five | Two quorums of 10 of 14 share six operators, so only six must void them. The bound is four because 15 members also have a quorum of 10, and [the restart rule](round-protocol.md) and [changes of members](roster-quorums.md) count on it. Larger quorums would not survive four stopped operators. The authority is trusted by design |
| Another program's cancellation frees a line under a running load | Hold each cancellation of a running shift until it is acknowledged, which is a new step for every site. A cancellation with the site's token counts as its statement that the load has stopped |
| A silent meter counts as 0 until it resumes | A command that removes a meter, so that every silence could be a gap. Without one, a removed meter would end the site's history |
| A request for an interval that a sink had not listed has no agreed price | A maximum price in each request, for which [the row has no space](sink-prices.md) |
| A temporary limit covers every interval that it touches. `setpoints.json` shows a change of shifts from 10 s before it | Setpoints are planned for whole intervals. The 10 s are for equipment whose clock is behind |
| Backups are unsigned, keys on disk unencrypted, and the admin port open on loopback | Features. The manual names the remedies |
| A replica on a reflinked or snapshotted volume stops on a full disk | Reserved space does not exist on such a volume. Its peers serve |
| Without any region's majority, a new client cannot read health | It would send its token to a gateway that cannot prove its key |
| A shift cannot be replaced after about 30,000 refused replacements | A wider counter in every sealed file. It can still be cancelled |
| Going back after a maintenance window loses what came after it | Writers of every older format. A rolling upgrade can go back until its activation |
| The sum does not hide an operator with far more sites than all others | More noise from the others, which would stop learning. Each of its sites keeps its own guarantee |
| A departed operator's unerased share counts for its epoch's recorded rounds | Nobody can make it erase. Its removal starts a new key |
| After all clocks were ahead, training waits for `round_offset_days` | An automatic offset would let one fault spend budgets. The status names the value |
| Rounds are charged while a gradient is withheld, and a trained alliance learns once a day | A withholding operator still sends a noised count, and an account that charges only that was not derived. More rounds would need more noise |
| Small alliances do not learn. That got worse: ten operators began to learn at 110 sites each, and now need about 600 to learn reliably | A weaker [gradient quorum](gradient-quorum.md), which exposed single gradients |
| A wrong merge of IDs cannot be undone | Undoing it would also give a real meter its second budget back |
| A meter under two IDs has two budgets, and the import finds only some copies | Comparing uploads in rounds leaked by itself |
| The time of an upload can depend on its sample on a slow machine, or with a custom trainer | Constant-time training, which Python does not give |
| The 128 bits are a table's estimate | An outside audit |
| Rounds raise the p99, and links of 100 Mbit/s cannot publish within 2 s | They share the servers' cores, memory and disk ([measured again](round-interference.md#substitutes-for-a-round)), so operators need machines of their own. The links would need a smaller model |

## Not attempted

These are wrong answers and waits that the journal or the manual records, mostly from reading. Nobody reproduced them for this release, and they have no expected-failure test.

| Where | What |
| --- | --- |
| [Curtailment](bugs/limits/curtailment-revokes-older-shift.md) | A shift that was decided over two admission windows after its ID's time counts as older than it is |
| [Exports](bugs/exports/at-export-bills-cancelled-shift.md) | `--at` can lack the `released_at` of a revoked shift whose source is cut off |
| [Flexible requests](quota-refusals.md) | Beside a quota, retries over 250 ms apart can keep getting `contended` |
| [Dashboard](bugs/dashboard/dashboard-healthy-beside-isolated-member.md) | An isolated aggregator shows as up. It and the HTTP API show [the aggregators' report of rounds](round-attribution.md) uncorrected |
| [Tokens](bugs/identity/full-node-drops-revocation.md) | An unreached node with 2,000 other revocations of an operator drops a further one |
| [Rounds](round-offset.md#limits) | After a round offset, `round list` misdates older rounds, and a running site loses about two models. With a trainer that adds no noise, [a checkpoint's gradient](bugs/rounds/checkpoint-gradient-in-ordinary-sum.md) can enter an ordinary sum |
| [Faulty operators](round-attribution.md) | Colluders can frame an honest operator. One operator can abort rounds by claiming a gradient while the others withhold theirs |
| [Forced recoveries](model-recovery.md) | Up to four operators that store a model which the recovered log lacks do not contribute until the next one, or until a file is deleted |
| [Rollbacks](region-loss-simulation.md) | A stream halts if the lost log reached the same term as the old copy's new leader. A cold start, unlike a recovery, does not list the shifts whose sites saw only `unknown` |
| [Full disks](bugs/storage/snapshot-needs-room-for-two-stores.md) | A replica that deletes its store to download one can delete the last readable copy of rows that are corrupt, unnoticed, on both peers |
| [Resumed copies](bugs/recovery/resumed-rollback-raises-limit.md) | A rolled-back copy of cluster version 5 that was resumed under 0.5.0 is trusted in a later recovery |
| [Event cursors](bugs/recovery/replaced-group-cursor-skips-events.md) | One from the last 0.8 s of a replaced group's lease can skip an event |
| [Old backups](retiring-version-4.md) | A recovery from one before cluster version 5 can omit a cancellation from a cut-off region's totals |
| [Clocks](../docs/clocks.md#rebuild-a-region-that-is-ahead) | A rebuilt line does not count shifts that are over 48 hours ahead |
| [Client](../docs/client.md) | A forked process gets no revocation until its first call |
| [Privacy](privacy-ids.md) | If the ledger and `daily-round` are both lost, the reported epsilon omits the rounds without a ledger |
| [Sites' accounts](site-accounts.md) | A job is credited whole seconds, so it can lack one for each change of power. A clock step can credit one twice |
| [Sites' jobs](equipment-constraints.md) | A nearly full site can refuse a job with a minimum power that fits. [A half-written `jobs.toml`](bugs/sites/rewritten-job-file-yields-to-waiting-job.md) is read after 30 s, and in three other cases. An overbooked site's plan can ignore prices |
| [Import](bugs/import/daily-register-with-dropout.md) | A register with as many wrong runs as resets, or [a very short one](bugs/import/short-register-is-load.md), is stored as a load. [Summer time in an unknown spelling](bugs/import/header-overrides-timezone-option.md) needs `--timezone`, and [under 12 coarser rows](bugs/import/stated-interval-is-ignored.md) are read as gaps |
| [Old clients](independent-checks-0.5.md) | `policy budget` of 0.1.0 and 0.2.0 refuses an upgraded operator's ledger |

## Open in 0.5.0, and not shown to be fixed

These are the open bugs of 0.5.0 that have no fix in the changelog, no row above, and none in the README's known issues. Most are late decisions.

| In 0.5.0 | Now |
| --- | --- |
| 1,092 unexplained statuses at 250,000 requests a second | [A fault of the load generator](bugs/shifts/late-generator-past-window.md) gives the same violation. That it caused those is inferred |
| A collapse at that rate, and missed targets for throughput and latency | Not fixed. An overloaded region [still slows after 100 s](sustained-overload.md#the-collapse-after-100-seconds), presumably through merges, and recovers once the overload ends. [The targets](../docs/performance/README.md) list each miss |
| Late decisions on separate machines, with and without a silent leader | [Handovers are cheaper](handover-cost.md), but no undisturbed run on such machines confirms the targets. The README's limits have the figures |
| Late decisions in a growth, a move, or a former leader's return | None in [three later runs](../docs/performance/faults.md#what-clients-see) on one machine. Their cause was never traced |
| Flushes that are 30 ms slower, or a failover with an 80 ms round trip, make some late | No later run is recorded |
| A leader with a slow processor or slow reads never hands over, and handovers thrash if every machine stalls | One that waits for its cores now hands over. [The rest remains](degraded-leader.md#left), and no later run shows the thrashing gone |
| Clients that ignore their pauses prolong an overload | The fix is still confirmed only in simulation |
| A recovery once gave up after 30 s on a starved machine | [The cause is unproved](promise-check-0.5.md), and the repetition worked |
| An admitted job once lacked 1.5 kWh after a slow revision | [Later fixes](bugs/sites/short-delay-keeps-admission.md) probably cover it. No replay of that seed is recorded |
