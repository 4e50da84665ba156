# The replica's loop

Superseded by [the engine's loop](engine-loop.md). The spacing, the paused input and the lazy follower remain.

## Problem
Started as users start it, without pinning, and on a busy host, release 0.1.0 had an acceptance p50 of 56 to 66 ms and a p99
of 80 to 95 ms, on 12.5 to 14.3 cores. *The floor* is a plain CPython program with the same processes,
TLS sockets and synced writes, three commits and no logic. It has a p50 of 39 ms and a p99 of 42 ms, on 6
cores. The target was 1.1 times its p99 and 1.35 times its cores.

Unless stated, figures are from a dedicated 32-core virtual machine: 25,000 requests a second for 8 s,
30 ms between regions, one run for each variant. In *italic* runs the host withheld over 5 s of CPU time,
which inflates latencies much more than cores. Differences under 2 ms or 0.3 cores are noise.

## What an entry costs
The floor's busiest leader spends 0.95 ms on an entry, and a follower 0.25 ms. Deciding an entry's 70
requests and messages takes about 0.01 ms. The rest is fixed: 8 frames out, 9 in, one write, 4 wake-ups.
Code that runs after a sleep is also slow here: one function took 58 µs in a loop, 116 µs after sleeping
1 ms and 179 µs after 3 ms. A leader's profile is flat: socket writes have 13% and nothing else over 5%.
So the gains come from fewer entries, frames and wake-ups.

## Each change alone
Each row undoes one change of the finished loop (`experiments/replica_loop/run.py`, whose timers add about
0.1 cores).

| Variant | p50, ms | p99, ms | Replicas' cores | Busiest |
| --- | --- | --- | --- | --- |
| Finished loop, without and with the timers | 41.7, 42.9 | 50.6, 51.8 | 6.2, 6.5 | 0.67, 0.70 |
| An entry whenever the disk is free | 41.8 | 53.6 | 9.5 | 0.94 |
| Entries 3 ms apart, not 2 | 44.3 | 52.6 | 5.4 | 0.58 |
| Waking for every frame | *43.4* | *56.5* | *6.9* | *0.76* |
| Both followers get each entry at once | *45.7* | *58.7* | *7.2* | *0.72* |

- **Spacing** saves a third of the CPU time and costs no latency, because a saturated leader queues as
  long. 2 ms was chosen over 3 since latency matters most.
- **Paused input.** Gateways' and peers' sockets are in an epoll set of their own, which a busy leader
  reads just before it proposes. An interval without input returns the set to the event loop. The timer is
  a timerfd, because uvloop's timers count whole milliseconds.
- **One follower at once.** A commit needs one follower, so the other gets about five entries in one
  frame and write. If the leader's disk or the chosen follower stalls, one commit takes 2 ms longer. The
  follower that acknowledges first takes over.
- [Direct log writes](raft-fsync-placement.md) took about 2 ms off the p50.

These were not measured alone. Each only removes work: no copies of stream messages to a peer's followers
while its leader is heard (a quarter of a leader's frames); outcomes and commit indexes that wait for the
next frame; one search for cold requests for each entry; a step that runs at once after an
acknowledgement; keepalive timers that share a wake-up. A GIL switch interval of 0.2 ms gave a p99 of
49.2 ms in one run, which is within the noise. It was kept because it bounds what a thread can cost a step.

## The tail was the snapshots
With all of the above but direct writes, p50 was 45 ms and p99 still 75 ms. Entries were 2.5 ms apart.

| Variant | p50, ms | p99, ms |
| --- | --- | --- |
| Unchanged | 45.0 | 75.4 |
| All files in tmpfs | 43.0 | 75.1 |
| No new log segments | 44.8 | 78.7 |
| No snapshots | 44.3 | 51.5 |

So it was not the disk. The next guess, the sealing thread's hold on the GIL, was wrong too: it holds the
GIL for 7 ms of its 70. A trace of every background job showed row reads for 0.6 s after each snapshot.
A third of the requests cancel a shift of that age. Once its table was sealed, the leader read the row
from the file on a thread, and every message behind it in that stream waited, although the table was
still in memory. Using that table took p99 from 82 to 50 ms with two regions on a shared machine.

## No gain
| Idea | Result |
| --- | --- |
| Followers apply every 8 ms, just after an acknowledgement | 6.3 and 6.5 cores, against 6.4 when they apply during each write. Removed (commit 39af9e2 has it) |
| Huge pages for the interpreter's heap (`MADV_COLLAPSE`) | The simulator, with sleeps between its steps, took 6% and 0% less CPU time |
| A scheduler slice of 0.1 ms for the loop's thread | p99 53.4, 55.5 and 50.4 ms, against 50.6, 52.0 and 49.9 in turn |
| A thread faults in each new table's pages, since a first touch of a huge page stalled the loop for 10 ms | At 600,000 a second in batches, 419,000 (*first run*), 567,000 and 546,000 were decided, against 569,000, 555,000 and 552,000. Kept as `populate_pages.patch` |
| One kernel call for each entry | Not built. With the state passed by reference a call costs 2.5 µs, so it would save under 1% of a core |
| A core that the application polls, with no calls back | Considered only. The application's calls only set a flag or queue a read for the next step |

## Result
The targets were missed. Runs were 6 or 8 s long, and not alternated with the floor.

| Measure | Release 0.1.0 | Now | Target |
| --- | --- | --- | --- |
| Acceptance p99, ms | *83, 95, 80* | 50.6, 52.0, 49.9 | 46 |
| The same with rounds | *206, 169, 374* | 60.5 | 52 |
| Refusal p99 at the source, ms | *57, 21, 26* | 8.6 | 6 |
| Replicas' and gateways' cores | *14.3, 12.5, 14.0* | 9.9, 9.9, 9.2 | 8.2 |
| The same at 250 requests a second | *5.5, 4.9, 4.9* | 3.4, of an earlier commit with entries 3 ms apart | 2 |
| Decisions a second with 1,200,000 offered in batches | | 657,000, p99 507 ms | 1,700,000 |

What remains:
- A busy leader still spends 1.3 ms on an entry, and a follower twice the floor's time.
- A log write's p99 is 3 ms, with 18 logs and their snapshots on one disk. The floor has no snapshots.
- With almost no load, heartbeats and ticks take 2 cores (on a shared machine). Failover within 200 ms
  depends on their intervals, so they were left alone.
- With batches, the leader spends about twice as long in TLS and sockets as in deciding, and sealing takes
  a further third of a core on every replica. At 150,000 single requests a second, two gateways for each
  region saturated while the busiest replica used 0.78 cores.

## A bug that a test found
When both followers committed an entry before the leader's own write ended, the step tested the old commit
index, proposed nothing, and slept until the next heartbeat: 10 ms instead of 2. Benchmarks hid it in the
tail. A simulated test that stalls each member's disk in turn and bounds every commit showed it at once.

## Against release 0.1.0's servers, alternating
Three runs of 6 s each on one dedicated machine, not pinned. Each commit used its own load generator, and the new
one holds two connections for each site. *Wait* is how long the machine's cores waited for the host's in that run.

| | p50, ms | p99, ms | Cores | Wait, s |
| --- | --- | --- | --- | --- |
| f3604b5 | 51, 53, 50 | 97, 79, 69 | 15.2, 14.6, 15.2 | 23, 65, 17 |
| 98e3083 | 88, 45, 49 | 236, 74, 64 | 9.4, 10.4, 11.1 | 354, 24, 26, with the next row |
| 98e3083, half of the requests flexible | 258, 44, 44 | 832, 64, 54 | 8.4, 11.2, 11.1 | |

The saving of cores is established. A gain in p99 is not: the median of 74 ms lies inside the old range. The first
run of the new code was again by far the worst, with 3,815 and 105,281 late requests. Why the host's wait is so
high in just that run is not known.
