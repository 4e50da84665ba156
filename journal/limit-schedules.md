# Limit schedules and caps

## Problem
A day of quarter hours for six directions took 576 calls. Five were `refused`, and those intervals kept the old, higher limit.
The only alternative, `--curtail`, revokes accepted shifts for a routine rating. A first attempt, whose code is lost, worked on a whole load at once in the
leader's Python: 127 lines took 5.07 s, and caused elections on busy cores.

## Design
- **One call and one log entry for each direction,** with at most 3,000 steps. An entry has at most one schedule, and a client has six calls in progress
  in a region. So one iteration of a replica's loop does about a millisecond of this work.
- **A step has a second value, `tolerated_kw`.** The kernels admit by the limit, and the leader's scan curtails above the larger of the two. No kernel changed.
- **The audit trail keeps a summary:** a `SetLimit` with the range, the lowest limit and a digest. Repetitions, refusals and the listings of 0.4.0 work on it unchanged.
- **The client previews every direction first,** so an invalid row, a wrong token, a superseded revision or a refusal changes nothing anywhere.
- Peers take a payload only with its last fragment, which already made an update atomic.

## Options
Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| What a cap is | A flag that stops curtailment | My first plan. A scheduled load a second after an emergency `--curtail` would end that curtailment halfway, and say only `pending` |
| | An ordinary limit wherever the load already fits | A region that starts from an old disk does not know its load, so its recovery could revoke shifts under a cap |
| | Tolerate any load, except where a curtailment is unfinished | Chosen. Those intervals keep the earlier threshold |
| A repeated file | An ID from the content | Loading A, B and A again would say `applied` and leave B. A refused file could never be loaded again |
| | A new ID, and a check of the document's revision | Chosen. A repetition writes the same values |
| Steps in memory | NumPy arrays | Smaller snapshots, but every single change would copy the whole function. One splice of a list was enough |
| Records of loads | The bounds of other changes | 864 records and up to 1 MiB of dropped IDs for each direction, in every region's snapshot. They have 50, and 1,024 IDs |
| Days in an A61 document | 24 hours | Wrong after a clock change. The reader takes the one European zone in which the period starts and ends at midnight, or asks |

## Measurements
On three cores of a shared machine whose load average was 25 to 100, so all times are high. `benchmarks/limit_load.py`, with 254 directions of 192 steps.

| Regions (processes) | Load, s | Elections | Median shift without; with a load, ms | Not accepted during loads |
| --- | --- | --- | --- | --- |
| 2 (8) | 2.4, 3.0, 4.4 | 0 | 3 to 4; 4 to 10 | 0 of 384 |
| 3 (12) | 1.8, 2.8, 3.3, and later 2.8, 3.2, 3.9 | 0 | 3 to 6; 5 to 12 | 0 of 669 |
| 6 (24) | 12.7, 12.7, 14.4 | 71 to 135, and up to 25 without a load | 5 to 29; 29 to 66 | 7 of 213 |
| 6, later | 11.0, 16.9, 17.3 | 0 | 8 to 72; 32 to 171 | 26 of 195 |

Six regions saturate three cores. They use one when idle, and a load adds 0.3 s of CPU time on each of 18 replicas and 2 s in the client. Every region
stores every line, so that total grows with the regions. Before the last row, the election timeout began to allow for a leader's wait for a core.
**Six regions have not been measured with enough cores.**

The profile also showed that the leader computed each direction's excess every 100 ms, in 4.5% of its samples with 42 directions. One array operation
now selects the directions first. I did not measure that change alone.

| Republishing one direction every 15 minutes, after | 1 day | 7 | 30 | 365 |
| --- | --- | --- | --- | --- |
| CPU time of a load at the owner; a peer, ms | 0.71; 0.30 | 0.77; 0.31 | 0.91; 0.38 | 1.09; 0.48 |
| Settings in a snapshot, bytes | 33,565 | 76,189 | 79,434 | 79,434 |

The state is the same after 30 and 365 days. I attribute the remaining rise to the machine, but ran it only once.

With a week of history for all 254 directions, a snapshot has 8.7 MB instead of 0.09. Encoding takes 247 ms instead of 22 in the background, copying 6 ms on the loop,
and restoring 0.54 s instead of 0.11. The settings are encoded in parts, of which the longest held the GIL for 0.3 ms. Most of the bytes are change IDs. Steps without them would be the next gain.

## Checks
- `region-loss-schedules` passed 900 seeds, 200 of them with interfaces. The first 750 had 1,262 stored caps that were still pending. It fails if peers lose the tolerance, some steps or the whole
  copy, if receipts come early, or if the cells ignore a cap.
- `cerise bench faults` had no violation in one run with 8 faults, region losses among the kinds, and 243 caps. Its three new checks fail on forged records.
- Of 165 variants of three files, as spreadsheets and people write them, 96 gave the expected result, and the others an error that names the cause. That showed that errors masked
  a limit's digits, as they must for meter readings.

## What remained
The kernels did not know the tolerance, and the bounds of the audit trail let old loads apply again. See
[One definition of an exceeded limit](excess-definition.md) and [Tombstones of line changes](tombstones.md).
