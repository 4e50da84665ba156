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
