# Elections on starved cores

## Problem
At 300,000 requests a second, a dedicated machine had [14 to 18 elections in 8 s](saturation.md). Each one adds a backlog to a region that is already behind.

A log of every leader's late timers showed why (three regions at 80,000 a second on five cores). Delays of 20 to 76 ms came many times a second, and were 70 to 100% wait in the kernel's run queue.
The followers' timeout was extended only if the process had been *on* a processor for 75% of the time, so it was nearly always 0. Release 0.4.0 had adapted to any delay.

## Options
| Option | Outcome |
| --- | --- |
| Adapt to every delay again | Considered. A stopped machine then [makes the next failover late](fixed-election-timeout.md) |
| Heartbeats from a second thread | Considered. It shares the TLS connection, and would vouch for a loop that hangs |
| Count all but the time that the loop was stopped | Considered. If a tick reads the counters just after a stop, that stop would pass for load |
| **Count the wait in the run queue like processor time** | Chosen. Linux reports it apart from a stop or steal time |

Three smaller changes came with it, which were not measured alone:

- The extension is three times the delay, less the 24 ms that the timeout already tolerates. So waits of up to 8 ms, which a busy machine always has, delay no real failover. For the leader's own work it is also
  at least twice the delay, as before. My first version dropped that, and a simulated leader whose steps grew from 20 to 60 ms was deposed.
- It follows the longest delay of the last second. Before, when the longest expired, the *next* one replaced it, however short.
- Followers record their delays too, so a successor starts with an extension.

## Result
Alternating runs of 8 s in that setting, on a busy machine. The generators shared the five cores, so the decided rate (33,000 to 61,000 a second in both versions) shows nothing.

| | Elections |
| --- | --- |
| Before | 1, 8, 10 |
| After | 1, 0, 1 |

Both remaining ones were [handovers](degraded-leader.md) in the first second, to a follower that was not yet starved.
