# A member that returns its effects

Superseded by [Raft's kernels](raft-kernels.md): the step is a kernel that returns phases, not a `Ready`.

## Problem
The Raft member called its host (11 methods), its log store (5) and its application (4) from three classes, and the application
called it back through a protocol of 11 more. No place showed the order of a step. At 25,000 requests a second the 18 replicas also used 7 cores
against the floor's 3.5, and leaders changed without a fault. [replica-loop.md](replica-loop.md) has the earlier work.

## Structure
| Option | Outcome |
| --- | --- |
| **The member returns a `Ready`, and one loop performs it** | Chosen. The member calls no interface, only `request_step`. `RaftLoop` calls the host (9), the log store (5) and the application (4) |
| The servers and the simulator each perform a `Ready`, so that there is no host | Considered. The simulator would no longer run the servers' order of effects |
| Requests as inputs of the member | Considered. The application would lose the open batch, which it closes only when the log can take an entry |

The source did not get smaller. `raft/` grew from 5,578 to about 5,790 lines: the effects need types, the changes below need rules,
and about 30 lines give the reasons for older ones.

A first version ran a step after every message. A scripted test then stopped catching its planted bug, because two votes that arrived together were
no longer counted together. Votes and chunks wait for a scheduled step again.

## What an entry costs
Two regions on five cores of a shared machine. A leader spends 57% of its time in the interpreter, 21% in the kernel and 4% in Numba kernels, and a
follower about the same. For each entry, the leader made 6 sends, 5 receives, 4 polls and 1.5 timer changes, and slept twice.

It also executed 12,600 bytecodes, and a follower 3,800. With everything else, that is 100 to 145 ns for each, because the code runs once after a sleep.
The profile is flat: no function has more than about 6% of the bytecodes. So I counted bytecodes, which a busy host does not change.

| Three members without an application | Bytecodes for each entry | Calls |
| --- | --- | --- |
| 74eac43 | 9,933 | 327 |
| With `Ready` | 9,490 | 267 |
| Followers apply together and reuse their drawn timeout; checks once a heartbeat | 8,848 | 240 |
| The leader visits its followers only when something is due | 8,624 | 237 |

A cheaper histogram of the stages removes about 300 more from a leader. It was not timed alone. With the third row in one region and 74eac43
in the other, followers used 0.28 cores against 0.30, and the leaders the same (one run).

## Each change alone
`experiments/replica_loop/slices/run.py` switches every replica to the next variant each second, so that all variants meet the same host. It runs on 51bd2c8.
These are two regions on five cores, with 2,400 requests a second and eight slices for each variant. Cores are those of the loops' threads, and latencies those of the
median slice. Differences under 0.02 cores or 1.5 ms are noise.

| Variant | 2 leaders' cores | 4 followers' cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| As shipped | 1.08 | 0.88 | 41.3 | 49.0 |
| Followers apply each entry | 1.07 | 0.93 | 41.6 | 50.5 |
| Reads are confirmed by messages of their own | 1.08 | 0.87 | 40.8 | 49.9 |
| Checks every half heartbeat | 1.06 | 0.89 | 41.2 | 50.5 |
| Entries 3 ms apart | 0.95 | 0.77 | 41.8 | 52.1 |
| Entries 1.5 ms apart | 1.18 | 0.94 | 40.2 | 48.4 |
| The second follower waits 4 ms for a slow commit, not 2 | 1.07 | 0.82 | 41.1 | 48.8 |

- **Applying together** saves 5% of the followers' time. An earlier attempt found no gain, but compared whole runs, whose noise is larger.
- **Reads on entries** gained nothing at this rate, at which few lookups reach sealed rows. In the simulator, a read for each entry adds under 10% to the messages.
- **3 ms** would save 12%, and cost 3 ms of p99. Latency matters most, so the interval stays.
- **Waiting 4 ms** saves 7% of the followers' time. It was not adopted, because a stalled disk would then delay a commit by 4 ms instead of 2.

| Not built or no gain | Why |
| --- | --- |
| Huge pages for the heap and the libraries (`MADV_COLLAPSE`) | 1.21 cores against 1.25 for the other region, which is about 3% busier anyway |
| No wake-up for the leader's own write | Considered. The kernel wakes the thread anyway, and most of the work must still be done. Estimated at 0.1 cores in all |
| One frame for each gateway and entry, instead of two | Considered. About 2% of a leader, for a millisecond more on each refusal |
| Fewer keepalives and clock readings | Considered. They are 75,000 bytecodes a second on a follower, about 0.2 cores in all |

## Six regions
Three alternating pairs of 10 s at 25,000 requests a second, on a 32-core machine whose host withheld 4 to 10 cores in every run. The earlier version already has `Ready`.

| | Replicas' cores | Busiest | Gateways' cores | p99, ms | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| 1f1cbf3 | 6.9, 7.4, 7.4 | 0.67, 0.74, 0.72 | 3.6, 3.4, 3.6 | 113, 80, 89 | 9.5, 4.5, 5.7 |
| With the changes above | 6.9, 6.3, 7.0 | 0.69, 0.61, 0.71 | 3.5, 3.5, 3.5 | 97, 137, 102 | 6.9, 9.8, 5.2 |

No gain is established there, since more steal time also means fewer entries and so fewer cores. The latencies say nothing. No run had an election or a violation.

In slices of three further runs, the 12 followers spent 0.96 to 1.00 ms for each of their writes when they applied each entry, and 0.86 to 1.00 as shipped. They wrote nearly
every entry, because commits took over 2 ms. Waiting 4 ms took their writes from 1.8 or 1.9 to 1.4 or 1.5 for each of the leaders', and their cores from 2.88, 2.65 and 2.84 to 2.53, 2.48 and 2.64.
A wait that follows the measured commit time is therefore the next thing to try.

The targets are missed, and no change of this size will reach them. What remains is the number of entries, or a follower that is no Python program.

## Leaders that look silent
A burst of 100 times the load left gaps of 28 to 73 ms between a leader's messages, against a timeout of 32 to 64. In most of them it ran for under
15 ms, and waited for a core for the rest. A gap spanned applying an entry, the tick, reading the input and making the next entry.

| Option | Outcome |
| --- | --- |
| **A leader whose timer is late sends its heartbeats before it reads its input** | Built. It splits such a gap, and changes no timeout. A simulated test shows the order. The burst caused no election before it either, so fewer elections are not established |
| Heartbeats from a thread that needs no GIL | Considered. It needs a connection of its own, and a hung loop would be found late |
| A voter that has stalled refuses pre-votes for that long | Considered. It delays a real failover by a retry |

One stall that outlasts the timeout still changes the leader. Nothing tells it from a stopped process.

With these changes, six quiet runs with rounds still had [2 or 3 elections each](round-interference.md). They were not traced, and not compared with 74eac43,
so it is not known whether the changes caused them.
