# Raft's steady state in kernels

## Problem
In release 0.4.0 the busiest leader spent 71% of its time in the interpreter, and a follower 67% (the initial plan's profile). An entry cost so much that entries had to be
2 to 8 ms apart, which an acceptance pays four times. The aim was that no Python runs for an ordinary frame or entry, with each rule written once, and still run by the simulator.

## One copy of each rule
| Option | Verdict |
| --- | --- |
| A compiled fast path beside the Python classes (only considered) | Two copies of the commit rule, of which the simulator's faults would mostly test the Python one |
| Every function a compiled kernel that Python calls (only considered) | Each is compiled twice, once alone and once inlined, and a planted bug cannot be put into machine code |
| **Plain functions on shared memory, compiled into two entry points** | Chosen. `core/` calls the same functions uncompiled, and a test can mutate their source. All of Raft compiles in 11 s |

The shared memory is ctypes structures (`native/registers.py`). Python reads a field as a plain integer, so elections, fences and clocks kept their code, and kernels
get a NumPy record of the same bytes. The frame stage declines whatever is unusual and changes nothing. It never reports a malformed frame itself: Python's decoder is the only
validator, and a fuzz test checks that the stage takes a subset of the valid frames and leaves the same state as Python would.

## One step
`run_phases` is the only description of a step. A phase that needs Python returns its number, and Python continues the step after it. A Python application is the case in which
the phases `propose` and `apply` always do that, so the aggregators, version 5 and the simulator needed no loop of their own.

## The log
Records have the same bytes in the ring, in an Append and in a log frame, and never wrap, so sending and writing are one copy each. The arrays grow in Python when they are full.
A fixed ring (only considered) would have needed 48 MiB for the largest entry, and a follower that drops entries.

## Spacing
`EntryPacer`, which widened the spacing to 8 ms under load, is gone. A compiled proposal is followed by 1 ms. One that Python made keeps 2 ms, because the initial plan measured
a leader at 0.94 cores with Python entries 1 ms apart.

## Measurements
`python -m benchmarks.raft_commit --duration 8`: three members with TLS and synced writes, 25,000 requests a second, and an application that does nothing. Three alternating runs on four
cores of a machine that other work kept busy, so the processor time is reliable and the latencies are not. It includes the election at the start.

| Variant | Entries a second | Leader's cores | Follower's cores | p50, ms |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | 412, 480, 420 | 0.28, 0.25, 0.28 | 0.15, 0.14, 0.17 | 3.0, 2.6, 3.2 |
| Kernels, application in Python | 486, 490, 478 | 0.26, 0.24, 0.24 | 0.12, 0.11, 0.12 | 1.6, 1.0, 2.3 |
| Stages (`--compiled`), 2 ms apart | 487, 483, 487 | 0.11, 0.10, 0.11 | 0.09, 0.08, 0.09 | 1.7, 2.2, 1.7 |
| **Stages, 1 ms apart** | 947, 831, 958 | 0.15, 0.17, 0.15 | 0.11, 0.13, 0.11 | 1.1, 2.7, 1.0 |
| Stages, 0.5 ms apart | 1,779, 1,554, 1,834 | 0.28, 0.22, 0.25 | 0.18, 0.16, 0.15 | 0.9, 1.6, 0.7 |

- The second row also has the compiled I/O loop and the single durable write, which were not measured apart. Its load generator runs in Python on the leader.
- For 0.4.0 the follower is one of the two, and otherwise their mean. A member's memory grows from 49 to 155 MiB with Numba and the ring; replicas and aggregators already had Numba.
- A further entry costs the leader about 0.1 ms. Halving the spacing again gained about 0.25 ms a commit for 0.1 cores more on the leader and 0.05 on each follower, so it stays at 1 ms.
  The spacing was not compared on a whole alliance.

## The tick
With the kernels in place, a profile of a cluster showed the Python tick as a follower's largest Python cost: 125 calls a second of about 190 µs. A member with nothing to report now
ticks every 48 ms, and any unusual message, stall or disconnection restores the short interval. That is 21 calls a second; the processor time saved was not measured by itself.

## What went wrong
- **A handover relied on luck.** The successor learned that a fence was committed only because a heartbeat happened to be due in the step that sent `TimeoutNow`. With
  the phases in another order, 30 of 30 seeds of a planned stop left the stopped member unable to rejoin. The leader now sends its commit index first.
- **Pending writes pushed entries out of the cache.** With 32 writes in flight and the simulator's cache of 8 entries, a leader read each committed entry back from its slow disk, and
  votes came 300 ms late. I first suspected the vote timeouts. Only durable, committed entries now count toward the cache's limit.
- **The simulator became four times slower.** Half of that was Numba deriving the types of fresh record dtypes whenever an array grew, 2.5 ms each time under the profiler. The dtypes are now cached,
  and the log has a small reference of its own. Forty seeds still take 6.9 s instead of 3.2 s, since every message is converted twice so that tests can inspect it.
- **A download left a healthy source.** Another seed showed it: a new offer reset the timeout, every chunk was requested four times, and the answers to the copies did not count as signs of life.
- **Three tests passed by their seed.** One needed a restarted leader to win a race that it wins in half of 40 seeds, before and after this change. They now arrange what they need.

## Details for maintainers

**What runs where.**

| Part | Runs as | Code in `raft/` |
| --- | --- | --- |
| Appending, acknowledging, fan-out, flow control, heartbeats, the commit rule, log time, the step | Kernels, also in the simulator and on the aggregators | `kernels/` |
| Elections, conflicts, admissions, fences, handovers, clock agreement, reads | Python, on the same arrays | `core/` |
| Snapshots, catch-up from disk, and a check of the member's health every 48 ms, or every 6 ms after anything unusual | Python | `member/` |

The metric `cerise_raft_python_phases_total` counts the phases of a step that needed Python.

**The layout of an Append.** An Append (frame kind 3) and its response (kind 4) start with i64 fields, none of them negative. Eight bytes follow: one for each flag, and zeros. All other messages are MessagePack arrays.

| Message | Fields | Flags | Then |
| --- | --- | --- | --- |
| Append | Epoch, term, slot, incarnation ID, generation, previous index, previous term, commit index, read sequence, replicated index, log clock, its step count, timeout extension in ms | Fence pending, has stop notice | Records, as in a log frame |
| Response | Epoch, term, slot, incarnation ID, generation, match index, read sequence, wall time, saved time, conflict index, conflict term | Has conflict, recovering, eligible, stopping, slow | The member's health as MessagePack |
