# Elections during a curtailment

## Problem
With the compiled engine, curtailing 600,000 shifts on four saturated cores took 27 to 32 s and caused 2 to 10 elections. Release 0.4.0 took 22 s and caused none.
Each election discards the leader's list of victims, and its successor scans the store again.

## Method
`benchmarks/stored_shifts` with only its curtailment, on four shared cores of a busy machine. All processes used all four, and the ordinary load was 500 requests a second instead of 2,000.
A hook recorded each Python call of the loop with its CPU time, its time in the run queue and its page faults, and each background job. The takeover's `silence_ms` tells a handover from a timeout.

## Causes
| Cause | Evidence | Change |
| --- | --- | --- |
| **A leader took its own scans for a slow machine** | Some takeovers during scans followed a silence under 1 ms, so they were handovers; their reason was not logged, and is inferred. The [detector](degraded-leader.md) ignores the wait for a core above half a core of load, but counted only the loop's thread. One leader's loop had used 6.7 s and its process 27.4 s. Release 0.4.0 counted the process | It counts the process again. Stops and steal time count as before |
| **Each retry of the change started another count** | The answer has the number of victims, which takes a scan. With 3 million shifts, that outlasted the gateway's 4 s. Seven scans ran in a minute, and the caller never got an answer. Neither did it from 0.4.0 | A retry joins the running count. The same call was then answered after 4.8 s (one run) |
| **The change copied the live rows three times in one step** | The longest step had 47 ms of CPU time, 38 of them in one copy, with 7 page faults (probably of huge pages) | One copy; two for a repetition after the count |
| The scan filtered and joined whole rows | 2.7 s of CPU time for 3 million shifts, under the profiler | It first converts each page to victims, a third of the bytes: 2.1 s, with identical commands |

A new leader's start took 12 to 27 ms of CPU time, so one election often led to two more. That was shortened separately, and the runs below include it.

## Wrong guesses
- **That NumPy holds the GIL** while it filters structured arrays. Another thread ran during each of 13 such operations on 3 million records (NumPy 2.4).
- **That long steps starve the heartbeats.** A step with a command of 512 shifts takes about 4.5 ms of CPU time: 2 ms to attach the rows, and 1 ms to apply it. The two steps that were traced before a timeout
  took 64 and 81 ms, of which 57 and 70 were in the run queue.
- **That the fixed timeout alone explains it.** With its timeout patched to a fixed 32 ms, 0.4.0 had no election in two runs. Those were at the lower load below.

## Results
600,000 shifts. The versions alternated, and each cell lists its runs in order. The gains of the changes were not measured separately, except as above.

| Load average | Version | Seconds | Terms | CPU seconds of north's leader; of a follower | Ordinary p99, ms | Late |
| --- | --- | --- | --- | --- | --- | --- |
| 80 to 110 | Before | 21.5 | 5 | | 1,077 | 2,397 |
| | The four changes alone | 20.9, 18.8 | 6, 2 | | 772, 1,185 | 1,234, 1,271 |
| | 0.4.0 | 16.2 | 0 | 7.7; 2.5 | 180 | 30 |
| 40 to 55 | With the shorter start, and the discounted wait for a core | 14.6, 13.7, 14.2 | 0, 0, 0 | 9.6, 8.6, 9.4; 3.2 to 3.8 | 184, 218, 178 | 53, 101, 26 |
| | The same with the hook | 14.1 | 1, before the change | 9.1; 3.3 | 125 | 2 |
| | 0.4.0 | 13.9, 15.1 | 0, 0 | 8.2, 9.6; 2.5 to 3.3 | 119, 141 | 0, 5 |
| | 0.4.0 with a fixed timeout | 16.5, 14.0 | 0, 0 | 9.7, 8.6; 2.4 to 3.4 | 537, 99 | 362, 0 |

One command a tick takes 11.7 s, so both versions are near their pace. In the run with the hook, no Python call of any replica took over 10 ms of CPU time or 30 ms in all.
Two further runs overlapped each other by mistake: the engine took 59 s and 23 terms, and 0.4.0 took 52 s and 10.

## Left
- **The four changes alone did not remove the elections on a starved machine**, and the final code was run there only in the overlapping pair. Where the loop waits over 32 ms for a core, a fixed timeout elects, and 0.4.0 lengthened its own.
- The ordinary p99 was above 0.4.0's in three runs of four. The hook's run did not show why, and no run was on a quiet machine.
- The proposer puts commands into the entry's MessagePack section, so Python applies each of these entries on every replica, for about 0.5 ms more. That is superseded by [compiled-commands.md](compiled-commands.md).
- The one remaining copy of the live rows grows with the table.
- A leader that is deposed finishes its scan, and the count repeats the leader's own scan.
