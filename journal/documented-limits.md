# The limits that 0.5.0 documented, and what became of each

A reader of 0.5.0's manual and journal (a model) listed 63 documented limits that are really a loss, a wrong answer, a leak or a hang.
Documenting a bug does not fix it, so each needs a fix or an argument. This file has the state in 0.6.0. The arguments come from reading, unless a test is named.
The last two sections are not proofs: a fix is possible there, and was not built.

## Fixed

| Limit of 0.5.0 | Fix |
| --- | --- |
| A rollback beside another region's loss reopened lines without a running shift | [One more command](bugs/recovery/rollback-beside-loss-overloads-line.md) |
| Replaced replicas refused a shift that their successors had accepted | [A refusal needs a lease](bugs/recovery/replaced-group-refuses-accepted-shift.md) |
| A recovery accepted a refused ID, or applied a refused line change | [Final answers](final-answers.md) |
| A recovery undid a revocation that had reached only its site | [Its acknowledgement revokes again](bugs/recovery/recovery-undoes-revocation.md) |
| Overlapping losses repriced a sink's shift | [Offers are forwarded](bugs/recovery/overlapping-losses-reprice-shift.md) |
| A new interface or site share paused its region | [Background recounts](background-recounts.md) |
| Version 5 kept the older recovery's losses | [Nodes no longer run it](retiring-version-5.md) |
| A second program of a site freed a running load | [The request log](request-log.md). The README's known issues have what is left |
| A smaller replacement was refused under an exceeded cap | [One definition of an excess](excess-definition.md) |
| One operator's gradient was decrypted alone | [A bound of 1 in 10,000](gradient-quorum.md) |
| Two certified models for one round | [Quorums from the roster](bugs/rounds/two-models-for-one-round.md) |
| A site returned to a lower model version | [Attestations confirm a model](bugs/sites/slow-clocks-confirm-lower-version.md) |
| A forced recovery dropped published models | [The latest 12 are supplied](bugs/rounds/recovery-drops-published-models.md). Older ones can still be lost |
| A fleet with minimum powers decided late | [No setpoint waits for the optimizer](site-optimizer.md). One worker's death still stops the fleet |

## No fix is possible

Each row names two executions that the survivors cannot tell apart, and that need different answers.

| Limit | The two executions |
| --- | --- |
| A leader that fails while a wiped replica refills stops a region of three | The third replica has every commit, or lacks one that only the other two had |
| So does a crash soon after another replica's silence, and a power loss that leaves a member or region down | A restarted disk is current, or an old copy. Only the absent member or region can tell, and the brief forbids a wrong answer |
| Accepted shifts are lost with the disks of every region of their route | The shift was accepted, or never requested |
| A rebuild needs every other region | The absent region has an acceptance that no other stores, or has none. Opening the directions that it cannot affect is possible, but a new protocol |
| A `pending` limit is lost with its region | The region committed it in isolation, or never received it. Delaying its effect would prevent a curtailment in a partition |
| A whole region's stall gets a shift that fits refused | The region stalls, or is cut off, and then the brief wants a refusal within 200 ms |
| Without a quorum, a request gets `rejected` or `unknown` instead of a refusal | The absent majority has accepted that ID, or has not |
| A shift whose site saw only `unknown` is accepted and settled | The acceptance reached the site, or was lost on its way. The site must cancel it |
| A wrong time that an administrator confirms stays, and so do clocks that all boot slow without a time service | That time is right, or wrong |
| A region stays stopped if no replica can read some shifts | Those pages held acceptances, or nothing that matters |
| Aggregators that are mostly rolled back continue, and operators whose disks and clocks are all rolled back decrypt a second sum | Time passed, or did not |
| A model whose signers were removed no longer verifies | It was published, or removed members forged it |
| Dishonest aggregators can hide a model, or report a certified one as aborted | They lie, or the network lost the messages |
| One operator can bias the model | Its encrypted gradient is false, or comes from unusual data. Telling would need to read it |
| With exactly ten holders, one wrong key share stops training. Five deviating operators void the guarantees | These follow from quorums of 10 of 14, two of which share six operators, and from the brief's four absent ones |
| A budget is spent twice if many operators and the aggregators are restored together | The lost rounds ran, or did not |
| Another program's cancellation frees a line under a running load | A site's token does not say which program cancelled. Holding every cancellation until the load stops needs an acknowledgement that HTTP sites do not send |
| A failing `apply_command` leaves intervals booked, and a later slow call makes a job late | The equipment follows the setpoint, or does not. The next call is fast, or slow |
| Two wrong clocks outvote a site's right one | The site's is wrong, or both others are |
| A silent meter counts as 0 until it resumes | It is silent, or was removed |
| `--accept-mapping` can store generation as a load | The unknown word means generation, or names a site. The importer asks, and the user has answered |

## Kept by choice

| Limit | The fix, and why it was not built |
| --- | --- |
| An acknowledged entry is lost unnoticed on one disk if the node crashes within 20 ms and two blocks of that frame are destroyed | A second write for each commit, [which was removed for its latency](one-durable-write.md). Another replica has the entry |
| A standby misses a fork that began and ended while it was away, and a promoted one is the only copy | A standby with a vote, which would put its distance into every commit |
| HTTP has no key proof, and a gateway can reuse a token | Tokens bound to a key: a new protocol for every HTTP client. The manual's examples pin the key |
| An operator's node, or a gateway beside old disks, can serve a revoked token | A lease at operators would stop models in a partition |
| A lying replica can overload lines | Byzantine agreement. The brief's faults are crashes and partitions |
| Backups are unsigned, keys on disk unencrypted, and the admin port open on loopback | Features. The manual names the remedies |
| A replica on a reflinked or snapshotted volume stops on a full disk | Reserved space does not exist on such a volume. Its peers serve |
| Without any region's majority, a new client cannot read health | It would send its token to a gateway that cannot prove its key |
| A shift cannot be replaced after about 30,000 refused replacements | A wider counter in every sealed file. It can still be cancelled |
| Going back after a maintenance window loses what came after it | Writers of every older format. A rolling upgrade can go back until its activation |
| The sum does not hide an operator with far more sites than all others | More noise from the others, which would stop learning. Each of its sites keeps its own guarantee |
| A departed operator's unerased share counts for its epoch's recorded rounds | Nobody can make it erase. Its removal starts a new key |
| After all clocks were ahead, training waits for `round_offset_days` | An automatic offset would let one fault spend budgets. The status names the value |
| Rounds are charged while a gradient is withheld, and a trained alliance learns once a day | A withholding operator still sends a noised count, and an account that charges only that was not derived. More rounds would need more noise |
| A meter under two IDs has two budgets, and the import finds only some copies | Comparing uploads in rounds leaked by itself |
| The time of an upload can depend on its sample on a slow machine, or with a custom trainer | Constant-time training, which Python does not give |
| The 128 bits are a table's estimate | An outside audit |
| After a return to 0.4.0, a merged series trains twice | Nodes of this release no longer run beside 0.4.0 |
| Rounds raise the p99 | [Measured again](sustained-overload.md); operators need machines of their own |

## Not attempted

These are small wrong answers that the journal records, mostly from reading. Nobody reproduced them in this round, and they have no expected-failure test.

| Where | What |
| --- | --- |
| [Curtailment](bugs/limits/curtailment-revokes-older-shift.md) | A shift that was decided over two admission windows after its ID's time counts as older than it is |
| [Exports](bugs/exports/at-export-bills-cancelled-shift.md) | `--at` can lack the `released_at` of a revoked shift whose source is cut off |
| [Flexible requests](quota-refusals.md) | Beside a quota, retries over 250 ms apart can keep getting `contended` |
| [Dashboard](bugs/dashboard/dashboard-healthy-beside-isolated-member.md) | An isolated aggregator shows as up. It and the HTTP API show [the aggregators' report of rounds](round-attribution.md) uncorrected |
| [Tokens](bugs/identity/full-node-drops-revocation.md) | An unreached node with 2,000 other revocations of an operator drops a further one |
| [Rounds](bugs/rounds/resumed-operator-aborts-round.md) | A resumed operator can abort one round. After [a round offset](round-offset.md), `round list` misdates older rounds. With a trainer that adds no noise, [a checkpoint's gradient](bugs/rounds/checkpoint-gradient-in-ordinary-sum.md) can enter an ordinary sum |
| [Privacy](privacy-ids.md) | If the ledger and `daily-round` are both lost, the reported epsilon omits the rounds without a ledger |
| [Sites' accounts](site-accounts.md) | A job is credited whole seconds, so it can lack one for each change of power |
| [Sites' jobs](equipment-constraints.md) | A nearly full site can refuse a job with a minimum power that fits. [A half-written `jobs.toml`](bugs/sites/rewritten-job-file-yields-to-waiting-job.md) is read after 30 s |
| [Import](bugs/import/daily-register-with-dropout.md) | A register with as many wrong runs as resets, or [a very short one](bugs/import/short-register-is-load.md), is stored as a load |
