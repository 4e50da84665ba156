# Stalls on 18 machines

## Problem
In 10 minutes at 25,000 requests a second without a fault, 59 in 100,000 decisions were late, against a target of 1. Three stalls
that nobody had traced, at 145, 147 and 388 s, made 92% of them ([measurements](measurements-0.3.0.md#18-machines)).

## Method
18 virtual machines of 4 cores, 30 ms between regions, and three that send the load, without rounds. Every machine recorded:

- each loop iteration over 12 ms, with its CPU time, faults, context switches and stacks; threads' jobs, log writes and collections;
- an idle real-time process on each core, which only the host or the kernel can delay, and a datagram every 10 ms from a neighbor;
- `perf` samples at 199 Hz, and steal time, faults and TCP retransmissions every 0.1 s.

This takes about 0.1 cores, so **these latencies are above those of an untraced run**. The runs followed each other on the same
machines, whose hosts changed meanwhile. None was repeated or alternated. Steal is that of the load machines and the busiest
region, and no run was disturbed. No run had a violation. *Late* includes `timeout` refusals.

| Run | Servers and generator | Seconds | Acceptance p50; p99, ms | Late | In 100,000 | Elections | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 74eac43 | 100 | 58; 89 | 255 | 10 | 0 | 0.17 |
| | The floor | 20 | 50; 67 | 0 | 0 | | 0.27 |
| 2 | 74eac43 | 300 | 60; 99 | 1,614 | 22 | 3 | 0.11 |
| 3 | 32cc730 and the generator's blocks, with the variants below | 170 | 61; 105 | 450 | 11 | 1 | 0.21 |
| 4 | And the two changes to the threads | 170 | 68; 114 | 7 | 0.2 | 1 | 0.40 |
| 5 | fedf8f9 with 39e3ea5: all four changes | 300 | 59; 93 | 85 | 1.1 | 1 | 0.15 |

## Causes
| Cause | Evidence | Change |
| --- | --- | --- |
| **The load generator copied its log of responses** | Three bursts of 416 to 498 in run 2 were in every region, from one generator at a time. Its machine had 5,900 to 8,300 page faults, which is 24 to 34 MB, and the samples were in the page allocator. About 1,500 of that run's late requests have this pattern | It logs in blocks of 64 KiB. Runs 3 to 5 had no late request in the generator's stage |
| **Two threads at once starved a leader's loop of the GIL** | All of run 1, and 281 of run 3's 365 late responses. After a seal, the save and the merge started together. An iteration then took 40 to 94 ms with up to 119 context switches, while more frames arrived. Of run 3's 25 iterations over 30 ms, apart from one machine with a slow host, 19 were beside both threads | The merge starts after the save. Both take the GIL less often |
| **A new leader touched 64 MiB of huge pages** | In two of three traced takeovers, the first read of sealed rows took 20 and 34 ms in the kernel, with 3 and 6 huge page faults on the machine | Its page cache uses small pages. None of the next five takeovers had an iteration over 20 ms |

The first merge of 16 files of accepted shifts starts after 145 s, and the next snapshot reads the merged file back. Run 3's
largest stall was that snapshot, at 152 s. So the stalls at 145 and 147 s were probably the same; that run had no trace.

A thread takes the GIL back after every kernel and system call, so many small calls cost the loop more than one long one. Totals
were merged in about 250 groups and written in 64. They are now read by file, small groups are written together, and a snapshot reads
2 MiB at a time. Single merges had 577 to 760 context switches before. From run 3 to run 4, the median fell from 123 to 93 for
all merges, and from 112 to 46 for a save; half of run 3's jobs slept, which adds some.
Run 4 has both changes, so their gains are not separate.

**Not causes.** No collection took over 9 ms. The traced stalls had no major fault and no TCP timeout. The idle process was never
more than 23 ms late, so no host paused a whole machine for long. Slow log writes were nearly all the loop seeing them late.

**The hosts' part.** In each long run, the datagrams of one or several machines stopped for 40 to 153 ms. One leader's iterations took
30 to 45 ms for 20 s with almost no context switch or fault, and made 52 late.

## Tried without gain
The first three switched every 5 s within run 3. The cells are over the 2.5 s after each of a leader's seals.

| Variant | Seals | Mean p99, ms | Mean of the slowest, ms | Sealing takes, ms |
| --- | --- | --- | --- | --- |
| Unchanged | 53 | 88 | 109 | 148 |
| A GIL switch interval of 5 ms instead of 0.2 | 54 | 92 | 119 | 156 |
| Jobs sleep 2 ms after each 0.3 ms (`experiments/paced_jobs.py`) | 48 | 89 | 111 | 791 |
| Both | 43 | 87 | 108 | 827 |

Sleeping did make iterations over 30 ms rarer, but it slows sealing fivefold and needs a profile hook. A process for the merges, and TLS
calls that keep the GIL, were only considered.

## The descriptor table
**Wrong guess:** that the elections which came with [the page thread](leader-cost.md#page-faults-after-a-step-from-idle) were the first cold reads opening a
process's 65th file. Replicas had 45 to 60 descriptors, but most already had a table of 256. The stall itself is real: in a process with a second thread,
opening descriptor 256 took 26 ms and 512 took 31 ms, since Linux waits for an RCU grace period when it doubles the table. Ten of 35 replicas had
a table of 64 or 128, and a gateway passes every power of two as its sites connect. Each process now grows its table to 65,536 before it starts a thread.
Its gain for requests was not measured alone.

## Rolling restart
| Order | Generator | Late |
| --- | --- | --- |
| All regions at once, a node every 11 s | Unchanged | 31,780 of 1.55 million, none during the replicas' restarts |
| The same | At most 1 ms of handshakes in an iteration (`experiments/handshake_budget.patch`) | 39,916. Handshakes timed out in the queue, and sites had no connection. 8 came during the replicas' restarts, beside a network pause |
| After run 5: the replicas of all regions at once, then a gateway every 5 s | Unchanged | 731 of 750,000 for the replicas, 664 of them when six leaders handed over at once. 5,917 of 1.75 million and 549 `timeout` for the gateways, all but 13 in one burst of 2 s |

When six gateways return together, nine generator processes make 9,000 handshakes, and send seconds late. Real sites make one each.
The last row avoids that, so it is another workload. Its two bursts were not traced, and it had six elections besides the handovers.

## Silent machines
A trial cuts a machine off, takes its power after 1.5 s and restarts it after 3 s. Each had a gateway, except the one whose return caused the burst.

| Servers | Late in each trial (f: a follower's machine) | Refused although they fitted | Steal |
| --- | --- | --- | --- |
| As in run 3 | 81, 3 f, 9, 0. The machines did not restart, because their copied files had not been synced. Two further trials are void | Not counted | 0.16 |
| As in run 5 | 0 f, 8, 8, 67, 0, then 0 and a burst of 9,161 on its return; a seventh trial fell into that burst | 0 until the burst, which had 2,877 or more | 0.06-0.33 |

Only 2 of the second row's late requests came at a cut. The others before the burst were nearly all from one region, in which a link lost
datagrams for a minute after its partition.

## Left
- **The burst is not explained.** It lasted from the moment when the busiest region's former leader began to catch up, 52 MB in 2.3 s,
  until it had. The leader's loop and disk had no stall, but 169 commits took over 100 ms, and its machine retransmitted 30 times as
  often as before. Probably the catch-up congests the leader's link, while one follower must acknowledge every entry. A limit on its rate was not tried.
- **The p99 target is missed.** Even with no job on any leader, the p99 was 82 to 107 ms. Two leaders that were sampled used 0.75 and
  0.85 cores, against 0.34 for the floor's busiest, and a commit takes 4 to 10 ms.
- **Run 5 just misses the target**, and no run had 10 minutes. 74 of its 85 came beside a single merge, in an iteration of 63 ms. So one
  thread can still delay a slow machine's leader, most of all when its loop is nearly full.
- Leaders still change without a fault. One change in run 2 followed an iteration of 65 ms.
- One run of 25 s with rounds had a p99 of 165 ms and 2,938 late. The model downloads had saturated a load machine, so it says little.
