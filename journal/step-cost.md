# The cost of one step

## Problem
A replica elects a new leader after 32 ms of silence, so no iteration of its loop should take 8 ms. Five bugs showed steps that were bounded by a count of items, or not at all.
`benchmarks/step_cost.py` now fills the collections and times every event of the simulator. [Its figures](../docs/performance/operations.md#the-longest-step) are in the manual.

Real processes were considered instead. Their metric is wall time, which on a shared machine shows the machine.

## What it found
The first column ran under cProfile, which roughly doubles the time of Python code. It already had the bounds on entries and the groups of hints.

| Longest step, ms | Before | After | Change |
| --- | --- | --- | --- |
| A manifest with a new line | 2,384 | 7.4, 7.7 | [Only the new counter is sent](bugs/limits/added-line-stalls-regions.md). What remains moves the sinks' rows |
| Any other manifest | 136 | 5.5, 6.1 | Only changed counters are derived |
| First shifts of 9,000 sites | 206 | 53, 56 | The site rows grow in place |
| A new interval | 107 | 11, 13 | All counters are derived together, and 2,048 site rows are checked for emptiness instead of all |
| A new sink | 52 | 6.1, 6.8 | The ledger grows in place |
| Trimming the audit trail | 12 | 2.8, 3.1 | A step function counts its steps by change |
| An idle tick | 12 | 3.9, 4.8 | [Sites are skipped by their peaks](bugs/limits/many-lines-stall-leader.md) |

## What stands in the way
- **A snapshot** copies 240 MB here: 147 of site rows, 57 of cells and 37 of operators' usage. Other regions' allowances can add 33. Dirty marks would not help, since load touches most rows within
  the 5 s between snapshots. Saving a row before its first write would, but needs a hook in every kernel that books, and a missed one corrupts the snapshot. Both were only considered.
- **A site's first shift** on a direction costs about 13 µs, presumably for a page fault and an insertion into a sorted array, and an entry takes 4,096. Charging for it was considered:
  the estimate has no state, so it would charge every request of a new site's first batch, and reject most of them.
- **A new stream** gets all settings in one entry.
- **A region's first entry** touches its whole ledger, once.
- **A listing** of all lines for 48 hours is built in one step.
