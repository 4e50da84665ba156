# Late answers on separate machines

## Problem
[The fault check](fault-checker.md#the-repeat-on-the-final-code) found no wrong answer on 18 machines,
but every run failed `--check-times`, with 63 to 72,577 answers over 230 ms. The cause was unknown.

## Method
18 virtual machines of 4 cores, each with a replica and a gateway, 25,000 requests a second, and a round
every 20 s on six more. A wrapper logged each stall of an event loop over 15 ms, with its CPU time and a
stack sample, and each module imported after start-up. Misses, stalls and elections were then put on
one timeline.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The one load machine's network was saturated | It sent 95,000 TCP segments a second. A UDP probe from it took 7 ms at the median, 28-64 at p99 and up to 150, against 3, 6 and 9 when idle | `--window` lets four machines share the load. This changes the measurement, not the product |
| `np.unique` imports `numpy.ma` on its first call | Every gateway stalled once under load, for 22-38 ms, or 45-125 ms without cached bytecode | A node imports it at start |
| A timeout reached the site at 165-198 ms: 150, a tick, a commit and four hops | About 2,000 answers over 160 ms at each cut | It fires at the tick before instead of after. Shifts that await a region end when it becomes unreachable |
| `cancelling` waited for the gateway's deadline, which leaves 10 ms for transit | Such answers arrived at up to 207 ms during a cut | It waits 150 ms |
| A rejoining replica got 8 MiB of entries, or 1 MiB of chunks, at once | A 25 ms stall of the leader in a socket write, with 102 answers over 160 ms | One message of 256 KiB at a time, or twice the log's growth if that is more |

Wrong guesses: accumulated state and page faults in sealed files. No stall in these runs was in a lookup.

## Result
Three alternating pairs of runs of 115 s and 2.26 million new shifts, all with four load machines. Each
has three region cuts and three wiped replicas. The changes act in different phases, which separates
their gains, except that the two for a cut were measured together. Cells are misses / answers over
160 ms / the slowest in ms.

| Phase | Before | After |
| --- | --- | --- |
| First 2 s (import) | 0/33/185; 4/180/208; 9/206/214 | 0/0/140; 0/0/141; 0/0/153 |
| Region cut off (timeouts, `cancelling`) | 1/5,684/206; 27/5,942/205; 20/5,905/205 | 0/919/183; 1/1,197/201; 0/942/189 |
| 2 s after the heal | 28/2,820/219; 8/3,288/199; 15/1,706/204 | 0/1,954/194; 0/967/186; 0/1,309/183 |
| Rejoin (catch-up window) | 23/490/234; 0/100/192; 0/76/190 | 67/542/224; 0/90/178; 0/1/163 |
| Misses in the whole run | 447; 39; 44 | 67; 1; 0 |

The catch-up window shows no gain beyond the noise. It stays because it removed the leader's stall, and
it costs 1 to 4 s of a rejoin here. Its first version never spent the credit for the log's growth, so
the first "after" run paced only snapshots; a unit test found that. Of that run's 67 misses, 37 came about
when a transfer began, and 30 five seconds after the replica was ready.

A review noted that the window also held back a follower without which nothing could commit. Such a
follower now gets entries at full speed. Only the simulator tests that.

## What remains
The hosts took up to 18% of a machine's CPU time from it, and a leader's log write took 2 to 5.5 ms on
average. While one replica of three is down, a delay of either other delays every commit. Some
elections had no stall of any process, so the network paused.

[The fault check that followed](fault-checker.md#the-repeat-with-four-load-machines) met the target for
cut-off regions, but still had 70 to 1,185 answers over 230 ms in each run.

## Tried and dropped
Fewer, larger messages, switched every 1.1 s within one run of 90 s. Figures are for one load machine;
the other three agree within 3 ms.

| Least gap between entries; between a gateway's frames | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| None; 0.9 ms (kept) | 73.5 | 114.6 | 139.9 |
| None; 2.5 ms | 72.0 | 110.6 | 133.1 |
| 4 ms; 0.9 ms | 72.8 | 113.5 | 141.9 |
| 5 ms; 3 ms | 74.1 | 111.1 | 136.6 |

An earlier run had the same medians and a noisier tail. The gain is small, and
[spacing entries costs 2.5 ms](latency.md#suspects-each-by-itself) on a fast machine. Lowering
`prepare_timeout_ms` was only considered: it would refuse shifts during a participant's failover.
