# Rounds beside the reservation logs

## Disk writes
A round wrote 1.8 GB to the disk that holds the reservation logs (a figure taken before this work), and
acceptances were slower with rounds than without.

| Data | Before, by its size | Now |
| --- | --- | --- |
| Each operator's copy of the model | 675 MB, synced | Written once the model stops changing |
| Two copies of each ciphertext | 361 MB, synced | Not synced, and deleted before writeback |
| Each operator's stored upload | 180 MB, synced | The same |
| Three copies of the model | 153 MB, synced | Unchanged |

`/proc/PID/io` of the 19 processes, over four rounds of the default model with 643 sites each, shows
738 MB written and 570 MB cancelled for a round, so 167 MB reach the disk. A round that stalls for longer
than the kernel's writeback delay writes its ciphertexts after all. A power loss can now cost a round
that it did not cost before.

Three alternating runs of `bench round` on a quiet machine, with the new model and checks as well:

| | Seal to publication (s) | Cryptography (s) | Operator memory (MiB) |
| --- | --- | --- | --- |
| Before | 1.26, 1.07, 1.09 | 0.150, 0.125, 0.126 | 603 to 639 |
| After | 1.27, 1.17, 1.20 | 0.151, 0.162, 0.176 | 485 to 509 |

The likely cause of the added computation is that an operator now decrypts its own body before it
signs. It was not measured alone.

## Unchanged models
Most rounds publish their parent again: a trained alliance learns once a day, and the operators of `bench shifts --rounds` have no history. Each such round still
uploaded the model to three aggregators, the other two fetched it, and all five synced it and deleted the oldest. An aggregator now verifies the previous model's chunks and hard-links them.

| The default model with 14 operators, in three rounds on a busy machine | Before | With links |
| --- | --- | --- |
| MB that the aggregators leave for the disk (`/proc/PID/io`) | 206, 207, 207 | 17, 17, 17 |
| CPU seconds of the aggregators | 4.6, 5.4, 4.6 | 4.9, 4.2, 4.9 |

An earlier run with links gave 276, −34 and 18 MB, presumably because another program's `sync` wrote one round's ciphertexts. The cost is that retained models share their blocks,
so a bad sector damages up to 12 on one aggregator. Every round reads the newest copy, and the other aggregators have their own.

`experiments/model_writes.py` shows what such writes do to a log on this kind of virtual disk, while five processes store 31 MB each. These are medians of five trials on a busy machine.

| The model's chunks are written | Takes, ms | The log's write: p50; p95, ms |
| --- | --- | --- |
| Not at all | | 0.6; 2.2 |
| By eight threads, each with an `fsync` (kept) | 173 | 14.7; 27.3 |
| One at a time | 254 | 3.6; 6.5 |
| One at a time, with a sync for each 256 KiB | 329 | 2.4; 5.4 |
| With `sync_file_range` for each 256 KiB | 162 | 10.4; 22.6 |

I expected `sync_file_range` to help. Presumably the host buffers those writes, and the log's next flush pays for them. Synced steps help, but put 200 syncs in sequence into the round,
which is 2 s on a disk that needs 10 ms for each. They were left out, since a model changes once a day.

## SCHED_IDLE
`SCHED_IDLE` for operators and aggregators starved rounds for minutes on a machine with other work,
before any gain was measured. They stay at nice 10. An I/O priority was only considered.

A later prototype left `SCHED_IDLE` when its threads waited 8 times as long as they ran, which needs root or
`LimitNICE`. Beside a busy loop on its core, on a loaded machine, it took 8 s to do so and stalled for 2 s
meanwhile, longer than an aggregator's election timeout. On 32 quiet cores, at 25,000 requests a second with a
round every 5 s, it lowered acceptance p99 in each of three alternating pairs: from 191 (disturbed), 91 and 84 ms
to 80, 64 and 77. Four rounds were published either way, and sites downloaded up to 17% fewer models. Its stalls
would cost rounds on a full machine, and the core limit below gains about as much without a privilege, so it was deleted.

## What takes the time
`experiments/round_scheduling.py` (it runs on 5c6b9cc, with the core limit's interval raised so that it never acts) changes the
scheduling of the training threads at each round of one run, and samples `schedstat` and a probe's `fdatasync`. Six runs used 32
cores, 20 of them for the nodes. The host withheld 4 to 10 cores in most rounds, so the figures below are of the quietest run,
which had the rounds' files on tmpfs. Each is a single round.

| Suspect | Evidence | Result |
| --- | --- | --- |
| Run-queue delay | Replica threads waited for 3 to 7 cores during a round, and 1 between rounds. The p99 of each 250 ms followed: 73 to 145 ms, then 50 to 58 | The cause |
| The rounds' writes and deletions | With their files on tmpfs the p99 was still 97 ms, and the probe's sync p99 5 ms. Three disturbed pairs showed no consistent difference | Not the cause |
| The benchmark's processes | Generators waited for 0.04 cores. All proxies together waited for 0.5 to 0.6, with and without the limit; those of shifts were not counted apart | Not the main cause |
| Softirq work | 1.5 to 1.7 cores under every policy | Constant |
| Model downloads | They run in operators, never in a gateway, and add about 7 of a round's 27 CPU seconds on a loaded machine | Part of the load |
| Autogroups | Two busy loops on one core, at nice 0 and 10, got 90% and 10% in one session, and half each in separate ones. `cluster start` keeps one session | Cancels niceness only for nodes started from separate sessions |

A round takes about 20 CPU seconds, in bursts of up to 11 cores. My reading, not traced in the kernel: a waking replica is not placed
on a core that runs a niced thread, since that core is not idle, so it queues behind another server.

## Scheduling options
The second column is that run. The third is a model: on 4 cores, six processes pass messages through 12 hops of 0.4 ms, beside
real rounds that run back to back. Each option had ten periods of 0.6 s in random order. The model's p99 was 9.3 ms without rounds.

| Training threads | Acceptance p99 in one round, ms | Model's p99, ms; cores that training got |
| --- | --- | --- |
| Nice 10 | 97 | 20.2; 2.9 |
| `SCHED_BATCH` | | 20.4; 2.9 |
| Nice 19 | | 22.8; 2.8 |
| Both | 83 | 18.2; 2.8 |
| A slice of 20 ms, so that servers preempt them | 80 | 20.0; 2.8 |
| All three | 123 | 18.8; 2.8 |
| `SCHED_IDLE` | 81 (disturbed), and the round took twice as long | 17.0; 2.3 |
| `SCHED_IDLE` for worker threads alone | 101 (disturbed) | 16.0; 2.5 |
| Nice 10 on a subset: 6 of 20 cores, or 2 of 4 (chosen) | 73 | 10.6; 2.1 |

I expected the long slice to work, and it gained nothing in the model. Idle workers with a retry at normal priority were not built:
half of a round's time is on the event loops, and a starved worker can hold the GIL.

## The core limit
Twice a second, each operator and aggregator reads the user time of its cores, which excludes niced threads. It leaves
four cores for each that is so used, and runs on the last of the others, but on at least a quarter of all, and at least two.
Those constants are estimates, and were not tuned. A fixed subset was only considered: it would slow rounds on a machine without shifts.

`cerise bench shifts --rounds` on 32 cores at 5c6b9cc, in alternating runs. No answer was wrong.

| | Without the limit | With it |
| --- | --- | --- |
| Acceptance p99, ms | 131 (disturbed), 85, 86 | 68, 70, 65 |
| Late | 823, 0, 0 | 0, 0, 0 |
| Cores for which the replicas' main threads waited | 2.3, 1.9, 1.8 | 1.5, 0.9, 0.8 |
| Rounds published | 4, 4, 4 | 5, 4, 5 |
| Models downloaded | 3,356, 3,545, 3,518 | 3,533, 3,534, 3,714 |
| Steal, cores | 1.41, 0.09, 0.03 | 0.27, 0.16, 0.01 |
| `bench round`, one run: compute; seal to publication, s | 0.151; 0.90 | 0.151; 0.84 |
| A whole round on 4 cores beside 4 busy loops, s | 13.8, 14.0 | 18.6, 18.8 |

The target of 52 ms is still missed. Each of the six runs had 2 or 3 elections without a fault, which were not traced.
The limit was not compared on separate machines.

## A round's CPU time
Its profile is flat: the kernel takes 24% of an operator's time, the interpreter 18%, copies 8%, and TLS 9%. Keeping freed memory
in the allocator cut a round's page faults from 322,000 to 16,000 and an operator's peak from 460 to 358 MiB, but its CPU time
only from 18.8 to 18.2 s (one run each, within the noise). It was left out, since large models were not measured with it.

## After the links
**The target of 1.1 times the floor is still missed, and the links have no measured gain in latency.** These runs are of 56433c73, on one 32-core machine. None had a late or wrong answer. There was no run without rounds on it.

| `bench shifts --rounds`, 20 s | Acceptance p99, ms (steal, cores) | p99 of each 2 s, ms | The next floor's p99, ms |
| --- | --- | --- | --- |
| First | 70.5 (1.83) | 85, 57, 59, 55, 59, 58, 64, 51, 70, 66 | 43.9 |
| Second | 52.4 (0.09) | 61, 52, 50, 48, 48, 49, 50, 50, 46, 46 | 42.7 |
| Third | 82.2 (0.22) | 105, 116, 46, 50, 71, 48, 49, 48, 47, 51 | 42.8 |
| Without links | 77.3 (0.76) | 97, 64, 81, 58, 52, 68, 67, 90, 65, 56 | |
| A model that changes in every round | 101.2 (0.95) | 65, 110, 75, 48, 121, 66, 56, 55, 102, 107 | |

## One variant for each period
`experiments/round_causes.py` gave each variant four periods of 5 s, in random order within one run. It sampled the run queues every 10 ms, and timed a durable write every 3 ms.
The last two columns compare the first 40 ms of the slowest 1% of the acceptances with those of all.

| Variant | p99 of each period, ms (steal) | Mean commit, ms | Cores for which replicas waited | Slowest probe write, median, ms |
| --- | --- | --- | --- | --- |
| Without links | 47 (0.4), 51 (0.4), 58 (0.2), 53 (0.8) | 1.48 | 1.22; 1.00 | 3.3; 1.8 |
| And the chunks on tmpfs | 53 (0.5), 51 (0.6), 63 (2.2), 50 (0.5) | 1.65 | 1.66; 0.97 | 4.5; 2.0 |
| Or the servers kept off the training cores | 56 (0.6), 60 (0.3), 53 (0.6), 50 (0.1) | 1.58 | 1.13; 1.03 | 6.2; 2.0 |
| Or training in the idle I/O class | 62 (0.7), 62 (1.8), 63 (1.3), 79 (0.5) | 2.07 | 0.90; 1.00 | 11.4; 2.4 |
| With links | 87 (1.1), 57 (0.5), 50 (0.6), 51 (0.2) | 1.84 | 0.89; 1.00 | 7.2; 2.1 |
| And the servers kept off the training cores | 96 (0.3), 93 (2.3), 55 (0.3), 56 (0.1) | 1.80 | 2.15; 1.09 | 10.9; 2.0 |
| Or `SCHED_IDLE` | 72 (2.8), 51 (0.2), 64 (0.2), 46 (0.1) | 1.58 | 0.81; 0.98 | 5.9; 1.9 |
| Or a slice of 0.3 ms for the servers | 57 (0.6), 74 (1.2), 67 (0.1), 59 (0.8) | 1.56 | 1.60; 0.99 | 3.2; 1.7 |

No variant differs beyond the noise, and the run has two flaws. The host withheld 0.5 cores or more in most periods. And a round took about 6 s (3.2 to 4.7 s to the seal, 1.9 to 2.4 s after it), so rounds
ran back to back and drifted: the variants of the chunk store, which follow the round's number, fell partly into other periods. The scheduling variants were in their own periods.

What it does show:
- **Training is a constant load here, not a burst.** It used 4 to 5 cores in nearly every 200 ms, against the five that the core limit leaves it. So that limit probably also doubles the time from seal to publication.
- **The replicas wait for about one core at all times,** even with their own cores or with training at `SCHED_IDLE`. So they mostly queue behind each other, not behind a round.
- **The slowest requests coincide with slow disk writes** in every variant, also in those that should write no model, and with longer run queues in about half. A host that withholds time would cause both.
- **The first seconds are the worst,** as [without rounds](acceptance-tail.md) before the fill was paced: 59, 86, 95 and 125 ms in this run. Why was not traced.

**Wrong guess:** that the model's writes were the main cause, as the table of write strategies suggested. The earlier runs on tmpfs had already spoken against it.

**Not tried.** Sites download an unchanged model again in every round, which is about a quarter of a round's CPU time. Skipping that would also take the downloads out of this benchmark.
A repetition should use a period of 10 s, and include periods without a round.

## Substitutes for a round
Is the rise a regression, and which of a round's kinds of work causes it? One undisturbed 32-core machine ran both, and two alternating pairs show no regression: fecac5b2 had a p99 of 55.2 and 49.4 ms, 4b4f1c0f 57.8 and 64.9, and the floor 41.9.

`experiments/round_substitutes.py 5` then ran the rated load without rounds. Each variant had five periods of 2 s in random order, with five workers at nice 10 on the last five cores. Steal time was 0.05 cores, and no answer was late or wrong.

| The workers | Acceptance p50; p99, ms | p99 of each period |
| --- | --- | --- |
| Sleep | 36.7; 43.7 | 44, 46, 44, 43, 41 |
| Send over loopback TCP | 37.0; 47.7 | 50, 46, 44, 48, 49 |
| Map and fill new memory | 37.5; 48.5 | 47, 47, 45, 50, 52 |
| Compute | 38.1; 50.8 | 49, 48, 51, 49, 56 |
| Copy 32 MiB again and again | 39.9; 57.0 | 58, 50, 54, 62, 55 |
| Each store 31 MB once, in synced chunks | 37.0; 69.7 | 65, 64, 66, 78, 72 |

**Every kind alone exceeds the target of 46 ms,** and rounds, at 49 and 55, lie among them. That is why removing one cause at a time had shown nothing. The models' writes do matter when a model changes.
How a computing worker delays a server on another core was not measured: shared hardware threads and caches are likely. On one machine the target needs rounds with much less than five cores, which was not tried.

## What the slow requests wait for
`experiments/round_waits.py` samples the main threads' run and wait times every 10 ms, and times a durable write every 3 ms. Each row is one run of 20 s of 76e20cd2, on one 32-core machine with at most 0.02 cores of steal time.
The floor's p99 was 41.4 ms. The last two columns compare the first 40 ms of the slowest 1% of the acceptances with those of all.

| Variant | Acceptance p50; p99, ms | The replicas' loops, cores | Cores for which they waited | Slowest probe write, median, ms |
| --- | --- | --- | --- | --- |
| No rounds | 36.5; 42.0 | 3.94 | 1.49; 1.27 | 1.5; 1.1 |
| Rounds | 37.2; 46.2 | 4.12 | 1.68; 1.47 | 1.7; 1.2 |
| Rounds on their own cores | 37.2; 46.0 | 4.05 | 1.55; 1.37 | 2.0; 1.3 |
| No rounds, and all files on a tmpfs | 35.0; 38.6 | 3.77 | 1.35; 1.26 | 0 |
| Rounds on their own cores, and all files there | 35.3; 39.9 | 3.94 | 1.46; 1.37 | 0.1; 0 |

- **Not the run queue:** separate cores gain 0.2 ms.
- **Hardly the loops:** they take 3 to 5% more CPU time. With that and every other effect except the disk's, rounds add 1.3 ms.
- **The logs' synced writes:** with them, rounds add 4.0 ms. In [the manual's later runs](../docs/performance/shifts.md#with-training-rounds), the slowest requests met writes of 2.3 and 5.2 ms, against 1.1 and 1.4.
- **Not mainly the rounds' own writes:** with only the training's files on a tmpfs, the p99 was still 46 to 48 ms.

Why a write to this virtual disk is slower while other cores compute was not measured. No small fix follows, so nothing was changed.
