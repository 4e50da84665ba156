# A replica's memory

## Problem
With the engine, a replica at 1,000 requests a second had 430 MiB, against 280 in release 0.4.0, and [nobody had broken that down](compiled-leader.md#memory).
At 18,000 a second it had 550 to 580 MiB, and 800 MiB from its first large merge on. The heap never shrinks, [on purpose](batch-throughput.md), so any peak stays.

## Causes
Found with `mallinfo2`, `pmap` and `tracemalloc`. What the allocator had in use, but Python did not know of, was LLVM's.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| **The IR of every cached kernel was parsed and kept.** Numba does that in case a later kernel inlines it | The cache parses it only when such a kernel is compiled | After loading a replica's kernels: 211 to 116 MiB of anonymous memory. That process took 1.9 s instead of 3.6 |
| **A merge kept about ten copies of its current rows,** in generators' variables and in slices of larger arrays | Each copy is freed once the next exists | Peak of a merge: 172 to 96 MiB, and 464 to 262 at ten times the rate |
| **Groups of 65,536 changed rows spanned a minute of IDs,** so a merge held one of each file at once | Those rows get groups of 8,192, like an `overlay` file's | 96 to 74 MiB, and 262 to 89 at ten times the rate |
| **The state machines that load the kernels were frozen as garbage,** with 70 MiB of empty tables that sat in the prefaulted heap | They are collected, and the heap is prefaulted after the loading | Not measured alone |

The merges are those of `benchmarks/row_search`'s history, at 13,000 and 130,000 shifts a second. With two regions at 18,000 requests a second,
the busiest replica had 549 MiB after its first large merge, against 796 (one run each).

## What remains
About 100 MiB are libraries, which a machine's processes share, and 115 MiB are the interpreter and the kernels. The heap holds about five tables of 21 MiB or more, and a merge.
A leader adds up to 64 MiB of index pages, and every replica 24 MiB of log entries. A burst such as a curtailment grows the tables to 83 MiB each, and the process to about 840 MiB.

## Wrong guesses
- That prefaulting after the loading would be enough. The six-region run still had 570 MiB on its quietest replica, which led to the IR.
- That a merge's read-ahead fetched large groups early. It already stops when most rows match.
