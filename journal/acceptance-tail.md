# The tail of the acceptance latency

## Problem
With [the engine](engine-loop.md), an acceptance at 25,000 requests a second had a p50 of 36 ms and a p99 of 48 to 52 ms. The floor has 38 and 41.
All runs below are `cerise bench shifts --duration 15` on a dedicated 32-core virtual machine, whose 18 replicas share one ext4 disk.

## Cause
A temporary probe sampled each replica's pending log writes and each process's scheduler state, and timed segment creation and Python callbacks.
The slow acceptances were in the first four seconds. In one run the p99 of each second was 64, 42, 105, 90, 44, 40, 41, 41, 40, 48, 41, 40, 39, 41 and 40 ms.
In two runs, some follower had over four writes pending during 94% and 98% of the slow acceptances, and during 5% and 4% of the others.

- **The zero fill ran at the disk's full speed.** When the load began, all 18 logs filled 16 MiB at once, twice within a second.
- **The fill ended after 0.2 s,** which those fills reached. The rest of the segment was only allocated, and the largest episode began about when the log
  must have reached that part. Without any fill the p99 was 177 and 145 ms, and fell to 41 ms in the last seconds, presumably on recycled segments.

So the tail belongs to a log that grows, as after a start or a rise in load, and a short benchmark overstates it.

## Options
| Variant | p99, ms (steal, cores) |
| --- | --- |
| Before | 51.9 (0.01), 64.8 (0.87) |
| The fill continues until the current segment is 3/4 used | 59.7 (0.02) |
| **The same, paced, with segments that grow twofold instead of fourfold** (chosen) | **42.7 (0.01), 43.7 (0.15), 49.8 (0.37)** |

The p50 (36.4 to 37.9 ms) and the CPU time did not change. Pacing and slower growth were not measured apart, nor with `--flush-delay-ms`.
The fill pauses for 10 ms after each 256 KiB while it is ahead of the log. It does not pause while a write awaits the segment.

The next rows are from before the change, with the probe running. Unchanged, those runs had a p99 of 52 and 84 ms, and 7.0 and 6.8 server cores.

| Variant | p50, ms | p99, ms | Server cores | Steal |
| --- | --- | --- | --- | --- |
| Logs in memory (`TMPDIR=/dev/shm`) | 35.6 | 43.4 | 7.6 | 0.40 |
| The same with `--pin` | 34.6 | 41.2 | 6.0 | 0.03 |
| Entries 0.5 ms apart | 62.8, 84.7 (6 s) | 125, 137 | 8.6, 9.4 | 0.04, 0.62 |
| The same with logs in memory, 6 s | 34.2 | 40.9 | 9.3 | 0.10 |
| Entries 1.5 ms apart | 38.0 | 55.5 | 6.7 | 0.09 |
| Entries 2 ms apart | 38.6 | 45.7 | 5.4 | 0.03 |
| At most 2 writes in flight | 38.2 | 57.1 | 7.5 | 0.46 |
| `NUMPY_MADVISE_HUGEPAGE=0` | 37.6 | 104 | 7.0 | 0.24 |

Entries stay 1 ms apart. At 0.5 ms the shared disk cannot keep up, and 2 ms trades about 2 ms of the median for about one core.

## Wrong guesses
- Huge pages, periodic Python tasks and the delay proxies. None explained the large episodes.
- That a disk stall shows in any file. The write of `experiments/tail_causes.py` stayed under 4 ms while the logs had queues for seconds, so it misses this cause.
- That unfilled segments are harmless ([one-durable-write.md](one-durable-write.md)). One log alone wrote 2,500 frames a second with or without the fill.

## Open
- Why writes queue for each file was not established. The ring has one submission entry, which may limit io_uring to one worker. More workers were not tried.
- Segments for frames above 32 KiB are still not filled.
- Steal time still raises the p99, as the first table shows.
