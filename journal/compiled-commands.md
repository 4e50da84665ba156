# Timeouts and curtailments in the compiled stage

## Problem
On four saturated cores, the p99 of other requests during a mass curtailment was 178 to 218 ms, against 119 to 141 in release 0.4.0 ([curtailment-elections.md](curtailment-elections.md)).
A leader's commands went into the entry's MessagePack section. So Python proposed each such entry, and applied it on every replica. The step that attached 512 sealed rows took 2.1 ms of CPU time, and up to 3.9.
A timeout took the same path, just when a stall had left the leader least time.

## Options
| Option | Verdict |
| --- | --- |
| Python writes them as sections (considered) | Followers gain, but the leader keeps its long step, and entries stay 2 ms apart |
| The kernel takes a whole scan, and paces it with a token bucket (considered) | It would also spare Python's tick of 0.3 to 0.6 ms. But the scans' own rules, such as when to scan again, would need a second home |
| **Python loads one command at each tick, and each entry takes a slice of its keys** | Chosen. The pace is unchanged, at 512 keys a tick |

An entry takes 128 keys of a scan, and 1,024 expired holds, which now never reach Python. Only threads read a scan's rows, so it does not use up the loop's budget for sites' cancellations.
Commands that somebody awaits, and those of a recovery, stay in Python. They are now matched with their entry by its number, since version 5 does not tell the two kinds apart.

## Result
`benchmarks/stored_shifts` with 600,000 shifts and only its curtailment, on five cores of a busy machine, three of them for all servers. The versions alternated.

| Version | Ordinary p50; p99, ms | Late | Seconds | Servers' CPU seconds | Steal on all 32 cores |
| --- | --- | --- | --- | --- | --- |
| Before, one run with a tracer | 41; 131 (with 10 s after the curtailment) | 34 | 14 | | 0.04 |
| With slices | 44; 82. 53; 96. 41; 70 | 0, 0, 0 | 15.6, 17.8, 14.1 | 34, 39, 28 | 0.41, 2.4, 0.08 |
| 0.4.0 | 79; 137. 65; 110. 140; 2,328 | 0, 0, 8,311 | 14.8, 13.7, 20.8 | 36, 30, 45 | 0.10, 0.09, 4.0 |

No run had an election. The gain for timeouts was not measured. The leader's peak memory was 716 to 841 MB against 640 to 684.
