# The busiest leader in batches

## Problem
The target is 1,000,000 decisions a second in batches of 500. One machine decided 533,000 to 659,000, and [the last profile](saturation.md) of the busiest leader was flat.
It was flat partly because `perf` shows a kernel as one address range. `experiments/loop_profile` compiles the kernels with line tables, and attributes each sample to its inlined subroutines.

Two methods are used below. Runs marked * were disturbed.
- *Cluster*: `cerise bench shifts --batch-size 500 --sites 1200 --duration 10` on a dedicated 32-core virtual machine (AMD Zen 3).
- *Leaders alone*: `benchmarks/leader_cost.py --rate 1000000 --duration 9 --entry-ms 2` under the profiler, on a busy shared machine (Zen 5). Costs are in ms of each second, of about 520 in the loops' kernels.

## Kernels
| Cost | Change | Before | After |
| --- | --- | --- | --- |
| Packing and unpacking, a word at a time | One vector shuffle for four words, with the same layout. Alone, packing a message took 18.8 ns and unpacking it 10.0, and now 7.6 and 5.0 | 62 | 37 |
| Each sweep looked up and moved every withheld response | A response remembers its outcome's timestamp and index | 38 | 12 |
| An old key was probed in every frozen table six times, and each lookup walked the filters of up to 60 s of files | Each table has a bit for each millisecond of its IDs. Filters are apart, and bisected | 129 | 100 |
| A key that a sealed table had was also probed in the filters. A bucket of slots spanned two cache lines | Neither happens. The filter that had the last key is probed first | 100 | about 80 |

The busiest leader's loop took 1,135 ns for each request of the alliance before these, and 869 after, with the unchanged sealing at 422 and 396 beside it.

- **A bitmap of keys had lost** ([compiled-apply.md](compiled-apply.md)), because testing it was one more cache miss. The keys of a batch share their millisecond, so this bitmap is in the cache.
- **Wrong guess:** that the filters were slow because the wrong ones were prefetched. Probing the last one first gained nothing alone (13 and 14). The misses were for rows that a sealed table had.
- LLVM has no portable byte shuffle, but turns sixteen `extractelement` into `pshufb`. No target-specific code was needed.

Prefetching the outcomes that cancellations look up took those lookups from 24 to 6. Skipping unused buckets when an acceptance forgets its refused votes gained nothing (8 and 7), and was dropped.

These were not measured alone: prefetching the filters for late new IDs (under overload, probing them took 70 ms of each second on the busiest leader), no slots for merging the batches of a busy leader (18 ms),
scanning a long queue for stalled releases less often (8 ms), and four times as many buckets for outcomes.

## The loop
**A backlog stayed for good.** A step proposed one entry and applied one. Entries that had committed together, as after a slow write, therefore remained a queue for as long as the leader was saturated.
In the simulator a backlog of 20 entries was still 20 after 200 ms. A leader with a backlog now proposes only every 4 ms, and has at most 5 left.

**A saturated leader took its own steps for stalls.** A step over 4 ms late goes to Python, and the rest of that step then ran with the GIL, which the sealing thread needs. That was 0.56 cores.
The step now releases the GIL, and a full step gets twice as long.

**One spill kept Python in every tick.** The busiest stream has about 50,000 messages in flight, so snapshots moved them to files. The test for spilled messages then never became false again. That is the likely cause of a measured 82 Python ticks a second instead of 20, at 0.65 ms each.

### A sender thread
[The engine's loop](engine-loop.md#the-sender-thread) had dropped 0.4.0's thread, since a TLS session cannot be shared. Now the two take turns instead. Applying does no I/O, so the step hands all connections to the thread
while it applies, and takes them back at its end. The thread sends, and then reads and decrypts the paused input. If the next step is due at once, a step's own output waits for it. Below 32 KB nothing changes, so the rated load never uses the thread.
If the thread has not started by the end of the step, the loop sends by itself.

With its sending alone, the thread raised 712,000* to 768,000 a second, in one run each. Its reading was not measured alone.

Only considered: a lock for each connection, which every Python path would have to take; and finding cold rows on a thread, which would read the tables while they change.

## Results
No run had a violation. Each group of rows is from another virtual machine, and the versions were not alternated, so only large differences count.

| Version | Offered | Decided | Acceptance p99, ms | Elections | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| Before ([earlier runs](engine-measurements.md)) | 1,000,000 | 533,000 to 659,000 | 174 to 187 | | |
| The first four changes to kernels | 1,000,000 | 430,000* | 2,021 | 3 | 0.75 |
| And a first sender thread | 1,000,000; 800,000 | 576,000*; 466,000* | 415; 919 | 3; 4 | 2.6; 6.6 |
| And the backlog rule, without the GIL | 800,000; 1,050,000 | 712,000; 768,000 | 176; 170 | 0 | 0.07; 0.03 |
| The same with all files in `tmpfs` | 1,050,000 | 798,000 | 166 | 0 | 0.19 |
| All changes (0504add6) | 1,000,000 | 465,000*, 732,000*, 797,000 | 1,620, 186, 198 | 1, 0, 0 | 10.6, 2.3, 0.07 |
| The same under `perf` | 1,000,000 | 754,000 | 171 | 0 | 0.08 |
| The same | 750,000 | 686,000* | 169 | 0 | 0.67 |
| The same, young traffic | 1,200,000 | 894,000* | 157 | 0 | 1.7 |
| PostgreSQL 18.6 on that machine, 500 for each transaction | Closed loop | 258,000 | 61 | | |

From the fourth row on, 72 GB of memory had been written once, since a virtual machine's first touch of a page waits for the host. In the first run without that, the busiest replica spent 0.16 cores clearing pages.
Some of the gain from the second machine to the third is therefore not the code's.

**Wrong guesses**
- That a loop at 0.9 cores is at its limit. Entries grow as it saturates, so it shows that figure over a wide range. Only full entries show the limit: about 300 a second, of 4,096 records.
- That the disk, its unfilled segments or io_uring's single worker limit batches. `tmpfs` gained 4%, so neither was changed. Writes took 8 ms in the first second, and 4 ms on recycled segments.
- That the last changes (the spill, the stall threshold and the thread's reading) would give 15%. Python fell to 53 ms a second, but the rate rose by only 4%, which the machines' difference may explain.

## What stands in the way
**The target is missed by a fifth, and the loop is about four times its limit.** At 754,000 a second, the busiest leader's loop ran 852 ms of each second, or 1,130 ns for each request of the alliance. The three groups of kernels are approximate.

| Part | ms of each second | Limit at that rate, and how it was counted |
| --- | --- | --- |
| Rules: requests, messages, sweeps and running hashes | 230 | 120: 1.6 records for a request, at [100 ns in the cache](state-machine-speed.md) |
| Finding rows: prefetching, frozen tables, filters and files | 185 | 30: four cache lines for a record, at an estimated 6 ns each when misses overlap |
| Admission, proposal, delivery and packing | 195 | 30: the same bytes moved four times at 10 GB/s (estimated) |
| Linux, copies, TLS and checksums | 185 | 10: the log's checksum, if threads did all I/O |
| Python | 55 | 0 |
| Total | 850 | 190 |

Its sender thread ran 167 ms, its sealing thread 381, and the next two leaders' loops 798 and 776. No subroutine has over 10%.

- **Overload costs about 55 ms of that.** A repeated request has an ID that sealed files cover, so every replica probes their filters.
- **Gateways shed before the loop is full.** At 750,000 offered they rejected 6%, in bursts. Freezing a table stops each replica for 9 to 13 ms about once a second, and a rejection pauses its site for up to 0.5 s. That these cause the bursts was not traced.
- **The store was young.** Searching files took under 0.07 cores, and was still rising when the runs ended.

Only considered: composing the next entry on the sender thread (about 12% of the kernels), a running hash that is no serial chain (5%), a sweep that ends at the first outcome that no peer can have applied (3%), and [several logs](logs-per-region.md).

## The rated load
None of this applies below entries of 32 KB. At 25,000 requests a second, later undisturbed runs had 4.33 and 4.16 cores of replicas, and 6.6 and 6.3 with the gateways, against 6.3 to 6.6 before and the floor's 5.5. One with 0.39 cores of steal had 7.5.

In a disturbed profile, the busiest loop's 546 ms were Linux 297 (88 of them in releasing locks, which is where waking another core shows), kernels 103, TLS 73, Python 43 and libc 25. So the cost is for each entry and frame, and not for each request.
The floor makes an entry every 2 ms, and the product every 1 ms. At 2 ms the product [also uses 5.4 cores](acceptance-tail.md), for 2 ms more latency, so **the CPU target stays missed**.

Only considered: fewer Python ticks (at most 0.15 cores, estimated), and not waking a leader for its own write while it awaits a follower (as much, but it needs `IORING_SETUP_DEFER_TASKRUN`).

Before the activation of version 6, two regions at 4,000 a second on four busy cores used 1.81 cores of replicas against 0.4.0's 1.59, and 2.18 with the gateways against 2.20 (one run each). No conversion has a large share, so none was changed.
