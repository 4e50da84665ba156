# Where the log write runs

Superseded by [one durable write](one-durable-write.md): the writer is compiled, with several writes in flight.

## Problem
An acceptance waits for three commits and a refusal for one, so the log write is on every request's
path. The initial plan warned that a busy event loop starves a Python thread. With the first version, a
thread, a saturated leader on separate machines saw 3.4 ms for a write whose raw sync took 0.5 ms.

## Options
All five are built. The losers are in `experiments/raft_syncers.py`.

Raft alone: three processes, TLS, 25,000 requests a second, 200 µs of busy work per entry, 2 s, three
runs on a dedicated 32-core virtual machine whose host was busy.

| Write | Commit p50, ms | Commit p99, ms | Leader's cores |
| --- | --- | --- | --- |
| Inline | 1.35, 1.64, 1.27 | 2.9, 3.6, 2.5 | 0.61-0.70 |
| Thread | 1.64, 1.93, 1.31 | 3.5, 4.1, 2.6 | 0.68-0.74 |
| Child process | 1.39, 1.77, 1.45 | 2.9, 4.1, 2.7 | 0.62-0.65 |
| Linux AIO | 1.39, 1.56, 1.10 | 2.8, 3.4, 2.1 | 0.58-0.70 |
| io_uring | 1.22, 1.25, 1.30 | 3.1, 2.6, 2.6 | 0.74-0.78 |

The ranges overlap: with an unsaturated loop the choice hardly matters. The whole system, at 25,000
shifts a second with 30 ms between regions, has a saturated leader. Acceptance latency in ms, 5 s runs:

| Write | p50, two runs | p99 | With 1 ms between proposals: p50 | p99 | Replicas' cores |
| --- | --- | --- | --- | --- | --- |
| Inline | 86.7, 49.9 | 127, 68 | 86.9, 48.1 | 118, 69 | 5.8-8.4 |
| Thread | 48.6, 62.0 | 64, 91 | 59.0, 56.9 | 88, 81 | 8.4-11.0 |
| io_uring | 43.7, 43.0 | 67, 89 | 68.3, 43.5 | 95, 99 | 7.8-11.8 |

Each second run includes a killed leader. These figures are noisy. The virtual CPUs waited for the
host for 38 to 128 s per run, except in the second inline and io_uring runs (1 s), which are the one
fair comparison: 48-50 against 43-44 ms at p50. In those io_uring runs the load generator itself lagged
by 14 to 46 ms at p99, for a reason that was not found, so their p99 says nothing about the servers.

## Decision
io_uring, with the thread where it is unavailable.

- Inline uses the least CPU, because it forms larger batches. But the leader cannot take requests or
  acknowledgements during a sync, and one slow sync of 60 ms causes an election.
- The thread needs the GIL before and after each write.
- Linux AIO looked best in a first test (40 µs of blocking per write). But a process with an AIO context
  took 36-56 ms from SIGKILL to the reset of its sockets, against 1 ms without and 1.3 ms with io_uring.
- The child process is as good in the first table, but adds a process per replica, and the write to the
  page cache can still block the loop on a hung disk.

The measured io_uring variant wrote to the page cache inline and submitted only the sync. The next
one submitted one write with `RWF_DSYNC`, so the loop never touches the disk. On a shared machine it had
a p50 of 1.85 ms, beside 2.31 ms for the thread and 2.19 ms inline (one run each).

In a profile of a loaded leader, 16% of the samples were Raft's sends and write submissions, mostly
inside system calls, and about 5% the rest of its step. Little is left to gain in the protocol code.

## Wrong guess: fewer entries
A leader makes an entry whenever the previous write ends, so it is nearly saturated even at 2,000
requests a second. A least interval of 1 ms between proposals was built (commit a492c37) and showed no
gain above: a loaded leader's cycle is already longer than that. It was removed.

## Direct writes
With entries 2 ms apart, the write was 1.0 ms of a 1.7 ms commit, and io_uring's worker took a fifth of a
follower's time. Four variants ran in turn on a dedicated 32-core machine, at 25,000 requests a second for 6 s
(`experiments/replica_loop/run.py`). Runs in which the host withheld over 1 s of CPU time are in italics.

| Write | Write p50, ms | Acceptance p50, ms | Replicas' cores |
| --- | --- | --- | --- |
| io_uring worker, through the page cache | *1.0*, 0.9, *1.4* | *45.1*, 43.8, *48.4* | *7.8*, 7.4, *7.8* |
| Thread | 1.1, 1.1, *1.2* | 44.8, 45.2, *46.1* | 7.7, 7.8, *8.0* |
| Thread on leaders, inline on followers | 0.9, 0.9, *1.1* | 43.4, 44.6, *48.0* | 7.2, 7.5, *7.9* |
| **io_uring with `O_DIRECT`, started by the loop's thread** | 0.7, *0.9*, 0.7 | 41.9, *44.4*, 42.2 | 6.5, *7.2*, 6.6 |

The last is now shipped. It saves waking a worker before the write. Part of the saving only moves to a kernel
thread that no process is charged for: the whole machine's CPU time fell from 245 s to 236 and 242 s a run.

Wrong guess: that zero-filling in 256 KiB steps made large folios, which are synced whole. Alone, a synced write
of 5,000 bytes took 294 µs after such a fill, 285 µs after one in pages, and 272 µs with `O_DIRECT`.
