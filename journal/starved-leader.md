# A leader whose host withholds its cores

The detector is superseded by [degraded-leader.md](degraded-leader.md).

## Problem
Fault checks on virtual machines had bursts of misses that no fault explained. Sampling every machine
each second showed their cause. In one burst of 1,187 misses, all in one region, the host took 1.3 of
the leader's 3 cores, against 0.2 before. In another, 650 misses all came from one of the four load
machines, which says nothing about the servers.

One machine lost a median of 0.54 cores for over half an hour, and led the busiest region in every run. Its
followers lost 0.09 and 0.18. It sent its heartbeats on time, so nothing replaced it.

The earlier 334 `unknown` answers of a bystander region fit this too: for those 0.4 s, that region's local
refusals took 26 to 75 ms and its acceptances on an unaffected route twice as long as before. So a timeout
after 150 ms could not commit by 185. Steal time was not sampled then.

## Options

| Option | Outcome |
| --- | --- |
| **Followers report their steal time, and the leader hands over to one with under half of its own** | Built, and later removed. As a share of demand, it is about the same for a leader and a follower, so leadership does not move back. Processes on one machine agree, so a local cluster never hands over |
| Hand over after slow commits | Considered. It covers slow disks and networks too, but overload would move leadership, and could leave it on the worst machine |
| Compare timer delays or run-queue waits | Considered. Both rise with the leader's own work |
| Scheduling priorities, switched every 1.1 s in one run | Acceptance p99 on the four load machines was 116-120 ms. Replica at nice -10: 109-115; `SCHED_RR`: 114-118; gateway at nice 10 or `SCHED_BATCH`: 116-121. The one gain needs privileges, and is probably against these machines' tunnel process |

## Result
The gain is not established. Three alternating pairs of runs began with the slow machine as leader, but
its host became quiet after the first run.

| Run | Steal time of that machine | Misses of 1.2 million | Answers over 160 ms |
| --- | --- | --- | --- |
| With the handover | 26%; 3%; 3% | 0; 18; 6 | 107; 940; 114 |
| Without | 8%; 2%; 1% | 1,547 (mostly one load machine); 2; 9 | 7,355; 411; 1,424 |

In the first run it handed over after 10 s, and nothing missed. When it had led earlier, with 11 to 34%
and balanced sites, a period of 11 s without faults had 4 to 3,188 misses (nine runs, median 90). One other
region handed over under load, without a miss.

## Mistakes
A review found two. The transfer waited for the follower with less steal time even if its disk was slow,
which stalled a planned stop for 310 ms instead of 32 in the simulator; it now waits one heartbeat. And a
floor on the demand understated an idle follower's share, which could have rotated leadership; a share
of too little demand is now unknown.

A second review found that the heartbeat's wait began at the resignation, so a slow commit used it up
and a more starved follower could take over. It now begins at the last commit. With syncs of 4, 8, 12 and
30 ms, wrong successors in 150 seeds fell from 6, 34, 57 and 64 to 0, 2, 11 and 38. The test in which
steal time follows the leader passes 10,000 seeds, before and after.

Left: if the follower with the least steal time has a slow disk (300 ms) under light load, handovers
repeat, at most every 10 s, with a gap of 70 to 80 ms each. A fix needs a resignation that can be
withdrawn, and the followers' sync times.

## Removed
The handover changed leaders without a fault, its gain was never established, and it had needed three
corrections. It answered a leader that had no slack at any load, which is better fixed in the loop.
`cerise_cpu_steal_ratio` still shows a busy host, and a restart moves the leadership. The code is in
`experiments/steal_handover.patch`.

## A handover on stalls
The problem stayed: a leader that lost 1.5 of 4 cores once made 690,000 decisions late in 74 s (in a review's trial, not repeated here).
Its pauses are shorter than any election timeout.

| Signal | Outcome |
| --- | --- |
| Steal time, as above | Not measured again. Steal time cannot be produced on demand, and a stopped or throttled process has none, so it cannot react to `--fault slow-machine` |
| Commit or write latency | Considered. Overload raises it too, and two pauses in three fall between writes |
| **The time by which the member's timers are late, less the processor time that it used meanwhile** | Chosen. It covers a busy host, a CPU quota and other processes, and not the leader's own work |

A leader hands over once that is a quarter of the last half second, to a follower that reports under 8%. A member that was a slow
leader is no successor for 30 s, so slowness that follows the leadership moves it at most twice.

Two corrections came from tests. A follower's timer was up to 16 ms ahead, so it missed most pauses of 18 ms and looked fast; it is
now at most 10 ms ahead. And under the flood of lookups that ends a benchmark, leadership moved in three of six runs, up to twice in a second in one region. Probably the leader's own traffic kept the machine's other processes busy. A leader that uses over half a core now stays, and no later run had such a handover.

Left: a processor that is merely slower looks like overload, and moves nothing. [failover-budget.md](failover-budget.md) has the results.
