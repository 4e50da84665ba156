# The slowest requests at 25,000 a second

[The replica's loop](replica-loop.md) later revised several of these verdicts, without pinning.

## Problem
Acceptance p99 was 65 to 85 ms against a target of 45 ms, with a p50 of 43 to 50 ms. The suspects were
snapshots, new log segments, garbage collection, hand-offs of the GIL, the leader's tick and Numba's
dispatch. [The launcher](../experiments/latency/README.md) was built to time each and to remove each
by itself.

Unless stated, figures are from 30 cores of a shared virtual machine that was at least 80% idle at the
start of the run, with pinned processes, 30 ms between regions and runs of 10 to 12 s. The published
figures, from a quiet machine, are in [the performance page](../docs/performance/shifts.md).

## Stages
`python experiments/latency/run.py shipped -- --duration 12`, for the busiest leader, in ms. Stage times
are per entry, not per request. The limits assume a synced write of 0.2 ms and no queueing.

| Stage | Limit | Best run: p50 | p99 | Two more runs: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Open batch, three times | 0 | 0.6 | 2.0 | 0.8, 0.8 | 3.1, 3.3 |
| Commit and apply, three times | about 0.4 | 1.4 | 2.7 | 1.8, 1.8 | 4.5, 4.4 |
| Within it, the leader's write until the loop sees it | 0.2 | 0.9 | 2.1 | 1.2, 1.2 | 3.4, 3.7 |
| A peer's acknowledgement, which includes its batch and commit | about 30.4 | 32.9 | 41.9 | 33.9, 34.0 | 44.2, 40.8 |
| Gateway and load generator, as the remainder | about 0.5 | 1.0 | | 2.1, 2.3 | |
| **Acceptance** | **about 32** | **37.9** | **46.2** | **41.2, 41.5** | **55.0, 55.2** |
| **Source refusal**, one run of the refused mix | **about 1** | **3.2** | **12.9** | | |

A fourth run, during which other work started, had a p50 of 46 ms, a p99 of 210 ms and 8 elections.
The busiest leader spends 0.58 of its time in user code and 0.23 in the kernel, for 700 to 970 entries
a second.

## What makes the tail
Mostly waiting for a core. The benchmark runs 42 event loops on one machine.

- Pinning them, with no change to the servers, took p99 from 74-94 ms to 48-51 ms on a quiet machine,
  where one further pinned run had 995 ms, probably from sharing the core that takes disk interrupts.
  That was most of the problem.
- In the best run no step of any replica took more than 5.4 ms, and commit p99 was 2.6 ms over all
  leaders. Yet single gateways and followers stopped for 40 to 47 ms.
- In three runs, 37 gateway ticks came more than 15 ms apart. Of that time 63% was spent in the run
  queue, 32% running, and the rest otherwise. The busiest leader waits only 1 to 2% of the time.

## Suspects, each by itself

| Suspect | Measured | Verdict |
| --- | --- | --- |
| Snapshots, sealing and new segments | With none of them, p50 38.6 and p99 46.7 ms, with as many peaks. Freezing takes 1 ms, and at most 7 | Not the tail |
| Garbage collection | 0.2-0.3 ms, at most 2.5, less than once a second in each process | Not the tail |
| First touch of the gateway's request table | At most 1.1 ms | Not the tail |
| Background threads at niceness 10 | p50 40.0, p99 64 ms (one run) | No gain |
| A time slice of 0.1 ms for every process | p50 43.9, p99 71 ms; a disturbed run 44.6 and 164 | No gain |
| Numba's dispatch | 7.9 µs a call, and 0.4 µs through the compiled entry point. About 3% of a leader's cycle (calculated) | Kept: without the check a wrong type corrupts memory |
| The tick's hints and excess scan | 16 µs, and 12 µs a direction, ten times a second | Negligible |

A shorter GIL switch interval is among the variants, but was not measured on an idle machine. Removing
the background work altogether gained nothing, which bounds it.

The next variants were switched on and off every 0.25 s within one run each. The figure is the median
change of p50 between adjacent windows in ms, with the share of pairs in which the variant was faster.

| Variant | 6 regions, 25,000/s | 2 regions, 10,000/s | Verdict |
| --- | --- | --- | --- |
| [Early prepare](early-prepare.md) | -1.1 (85%) | -0.9 (83%) | Unsafe |
| No stream copies to a peer's followers | -0.8 (66%) | | Kept: a new leader would wait a round trip for them |
| Propose before applying | +0.1 (45%) | -0.3 (71%) | No gain at the target's load |
| The second follower gets entries every 8 ms | -0.1 (52%) | -0.1 (60%) | No gain, and a failed first follower would cost 8 ms |
| One entry in flight | | +1.0 (17%) | Worse |
| At least 1.5 ms between entries | | +2.5 (6%) | Worse |

## Decision
The replica is unchanged, since no safe variant gained more than the noise. Both targets are missed
on one machine. The median is 6 ms above its limit because each of three commits costs about
2 ms in a loop that also serves its gateways and five peers, and the tail is that of 42 loops
on 32 cores. These runs had no training rounds alongside.

## Failures of method
- Whole runs on the busy machine could not be compared: p99 ranged from 46 ms to 39 s. Switching within
  a run resolves about 0.3 ms on a nearly idle machine, and nothing on a starved one.
- Pinning beside other work is worse than not pinning (p99 342 against 110 ms, one run each).

## Two tests that had been changed
- The bound on log time's lag had been raised from 20 to 40 ms when idle followers began to answer only
  every third heartbeat. Its scenario lags by 13 ms, so the bound is 20 ms again. Over all phases of the
  heartbeat the lag is 3 to 32 ms when idle and at most 5 ms under load, which a new test bounds.
- A planted bug in log replay had moved from the random seeds to a script. Only 1 of 600 seeds finds it,
  so the 84 seeds of the suite had found it by chance. The script passes on the real code and fails on
  the planted bug every time, which is stricter.
