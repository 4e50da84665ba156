# The tenth minute

## Problem
One undisturbed run of 310 s with `--fault pause-machine` had a p99 of 42.6 ms, but 5,780 late decisions and 3,715 timeouts. Release 0.4.0 had had such a burst in two long runs.
The suspects were the paced zero fill, the gateways' coalescing, merges, snapshots, the paused replica's catch-up and its successor's cold cache.

## Cause: the machine's own writeback
It was none of them. Two repetitions had no late decision. But in one, commits took 60 ms in three regions at once, while the disk that all 18 replicas share wrote 177 MB in 0.1 s, ten times its usual rate.
A replica syncs everything that it writes at least every MiB, so it cannot have that much to write. The build had left 920 MiB of dirty pages, and the load generators' schedules are files too.
That machine writes such pages back after 600 s (`vm.dirty_expire_centisecs`), all at once, so only long runs met them.

| Run, on a quiet 32-core machine | Late | `timeout` |
| --- | --- | --- |
| 16 s, in which another process has 1.5 GB written back. One log write took 437 ms | 12,148 | 284 |
| 605 s with the fault, after a `sync` | 0 | 0 |

`cerise bench shifts` now syncs before a run of 15 s or more. The original burst was not traced, so its cause is inferred. No design here hides a disk that a majority shares:
a flush waits for all that the device has taken before. With a disk for each replica, the other two commit.

`experiments/stall_trace` is the tracer. It records each node's long calls, background jobs and loop iterations, and the disk's stalls.

## Ten minutes
That run of 605 s, at commit 21505ff7, with 0.01 cores of steal time. The floor had a p99 of 41.7 ms afterwards, and 0.42 cores on its busiest leader.
The fault was in minute 6. To save a second run, all replicas' shift files were evicted ten times a second during minute 8.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Acceptance p50, ms | 36.4 | 36.2 | 36.1 | 36.2 | 36.2 | 36.2 | 36.1 | 38.5 | 36.8 | 36.5 |
| p99 | 41.8 | 41.1 | 41.7 | 41.2 | 41.0 | 43.0 | 43.3 | 56.4 | 46.0 | 49.4 |
| p99.9 | 47 | 66 | 50 | 47 | 45 | 93 | 71 | 72 | 66 | 66 |
| Busiest loop, cores | 0.47 | 0.47 | 0.47 | 0.47 | 0.48 | 0.46 | 0.46 | 0.57 | 0.53 | 0.48 |
| Its searches, cores | 0.02 | 0.04 | 0.04 | 0.05 | 0.05 | 0.05 | 0.05 | 0.01 | 0.03 | 0.05 |
| Its mean log write, ms | 0.72 | 0.73 | 0.70 | 0.72 | 0.71 | 0.70 | 0.76 | 1.70 | 0.94 | 0.90 |
| Its iterations over 5 ms; the longest | 13; 10 | 2; 5 | 5; 11 | 1; 5 | 3; 6 | 8; 25 | 1; 8 | 3; 5 | 9; 18 | 5; 10 |

**Sharing the run was a mistake.** The followers' caches stay cold for minutes, so minutes 9 and 10 show neither a warm store nor the cold one. There was no second long run, so
**the tenth minute's target of 1.1 times the floor is unconfirmed.** It was met in minutes 1 to 7, and minute 10 had 1.18.

## Beyond the page cache
Minute 8 had 1.30 times the p99 of minute 7, against a target of 1.25. In minute 10 the leader found nearly all rows in memory again, yet log writes were still slow.
The likely reader is verification: each replica read 8 MiB in one call after each snapshot, which is 3.6 such bursts a second on the shared disk.

| Reading 8 MiB beside a writer, on a busy machine | The slowest write during a read, ms (median of 16; two series) |
| --- | --- |
| One call | 8.3, 3.5 |
| Calls of 256 KiB | 3.7, 3.3 |
| **The same without readahead** (chosen) | 2.3, 2.1 |
| Calls of 64 KiB without readahead | 2.7, 2.9 |

**Its effect on a cluster was not measured.** Cold exports did not suffer: among 30 million shifts, `--at` took 1.9 s twice, against 3.0 and 2.1 s in 0.4.0 on a busier machine.
Merges, and the checksum of a new file, still read 1.5 to 2 MiB at a time.

## At 250,000 requests a second
`benchmarks/leader_cost.py --rate 250000 --batch-size 100 --entry-ms 4 --duration 135` runs the leaders in simulated time, past their first large merges. The busiest needed 0.09 cores to seal,
0.06 to merge and index, and 0.38 on its loop, without sockets or Raft. Merges of merged files had barely begun. Sealing's profile is flat: totals 22%, encoding 20%, filters 16%, writing 12%.
This machine ran no real cluster at that rate for long.

## What stands in the way
| Measure | Measured | Limit, and how it is counted | Obstacle |
| --- | --- | --- | --- |
| p99 | 41 ms | 32 ms: the round trip of 30, and three writes of 0.7 in sequence | The median is 4 ms above it, mostly the waits for the next entry and the hops between processes (reasoned). The tail was not broken down |
| Busiest loop, target 0.4 cores | 0.47 at every age | The floor's 0.42, with 453 entries a second against 1,000 | The cost of each entry, not the store: without any search it would be 0.42. [Entries 2 ms apart](acceptance-tail.md) save a sixth of all CPU time, for 2 ms |
| A search on the loop | 9.6 µs | About 3 µs: one read and checksum of a cached page, by the search's cost model | It also searches filters and two index pages, with cold processor caches (reasoned) |
| Longest iteration, target 5 ms | 5 to 11 ms in a steady minute, and 25 at a takeover | A freeze takes 1.5 to 2.3 ms of CPU time | Of about 330 longer ones on all replicas, 143 overlapped no Python call or job, and so probably waited for a core. 76 overlapped an entry that Python applied, as at a freeze, and 58 its tick |
| Cold cache | 1.30 times | One disk read for each old shift | All 18 replicas share a disk, whose log writes took 2.2 times as long |

A gateway's check of 2,000 tokens took 20 ms 14 times, for no known reason. It now checks 250 at a time.
