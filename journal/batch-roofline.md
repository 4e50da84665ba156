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

These were not measured alone: prefetching the filters for late new IDs (under overload, probing them took 70 ms of each second on the busiest leader), no slots for merging the batches of a busy leader (18 ms),
scanning a long queue for stalled releases less often (8 ms), and four times as many buckets for outcomes.

## The loop
**A backlog stayed for good.** A step proposed one entry and applied one. Entries that had committed together, as after a slow write, therefore remained a queue for as long as the leader was saturated.
In the simulator a backlog of 20 entries was still 20 after 200 ms. A leader with a backlog now proposes only every 4 ms, and has at most 5 left.

**A saturated leader took its own steps for stalls.** A step over 4 ms late goes to Python, and the rest of that step then ran with the GIL, which the sealing thread needs. That was 56% of the loop's time.
The step now releases the GIL, and a full step gets twice as long.

**One spill kept Python in every tick.** The busiest stream has about 50,000 messages in flight, so snapshots moved them to files. The test for spilled messages then never became false again: 82 Python ticks a second instead of 20, at 0.65 ms each.

### A sender thread
[The engine's loop](engine-loop.md#the-sender-thread) had dropped 0.4.0's thread, since a TLS session cannot be shared. Now the two take turns instead. Applying does no I/O, so the step hands all connections to the thread
while it applies, and takes them back at its end. The thread sends, and then reads and decrypts the paused input. If the next step is due at once, a step's own output waits for it. Below 32 KB nothing changes, so the rated load never uses the thread.
If the thread has not started by the end of the step, the loop sends by itself.

Only considered: a lock for each connection, which every Python path would have to take; and finding cold rows on a thread, which would read the tables while they change.
