# One durable write for each commit

## Problem

A commit was a frame and then the [end marker](bugs/replication/corrupt-last-block-loses-limit.md), and the next frame waited for both. An acceptance has three commits,
so it paid six flushes, and on average three more in the queue. That is little on a local SSD, and most of the latency on a network disk.
The marker could not simply go: without it, a corrupt last block looks like a torn write, and an acknowledged entry vanishes unnoticed.

## Options

| Option | Requests; blocks for a frame of k | One corrupt block | A power loss during a write |
| --- | --- | --- | --- |
| Marker after the frame (before) | 2 in sequence; k + 1 | Noticed | Harmless |
| Marker in parallel | 2; k + 1 | Noticed | The log is *uncertain*: 44 of the 64 outcomes of three frames in flight |
| Frame written twice | 1; 2k. Large frames fall back to the marker | Repaired | Harmless |
| **Frame and a parity block** | 1; k + 1 | Repaired | Harmless |

Writers that each submit a frame of 2,000 bytes every millisecond, on one virtual disk of a quiet 32-core EPYC machine (`python -m experiments.log_write_options`).
Cells are p50/p99 in ms, for three runs of 1.5 s. The host withheld CPU time in the second run with 18 writers.

| Option | 3 writers | 18 writers |
| --- | --- | --- |
| Frame only (unsafe) | 0.30/0.55, 0.25/0.60, 0.27/0.56 | 0.44/1.0, 0.55/1.5, 0.47/1.1 |
| Marker after the frame | 0.57/1.01, 0.55/1.01, 0.52/0.90 | 1.7/3.8, 1.9/3.5, 1.9/3.8 |
| Marker in parallel | 0.40/0.74, 0.31/0.63, 0.37/0.67 | 0.85/49, 15/40, 30/60 |
| Written twice | 0.28/0.50, 0.36/0.65, 0.33/0.55 | 0.41/1.3, 0.47/1.1, 0.49/5.4 |
| **Parity block** | 0.28/0.49, 0.39/0.65, 0.24/0.48 | 0.40/1.0, 0.58/1.6, 0.45/1.5 |

With 18 writers the parallel marker's 36,000 requests a second apparently exceed the disk. With frames of 30,000 bytes and 18 writers, p50 was 0.55, 1.14 and 0.67 ms written twice,
and 0.54, 0.71 and 0.56 ms with parity.

The first three come from the initial plan. The parity block is the third with less traffic: for a frame of one block, the XOR *is* a second copy. It needs no size limit,
and so no second rule for large frames. The parallel marker doubles the requests, and also loses on its protocol: only peers can tell whether an uncertain frame was acknowledged,
and after a region's power loss every replica may be uncertain. That needs a new disk state in elections and in `node resume`.
`experiments/log_write_options.py` has the writers of all options, and the parallel marker's classification.

## The whole system

`cerise bench shifts --duration 12` at commit aaf5a6e7, against the same commit with packed frames, alternately on the same machine. The engine was only partly compiled then.

| `--flush-delay-ms`; frames | Acceptance p50, ms | p99, ms | Server cores |
| --- | --- | --- | --- |
| 0; packed | 43.5, 42.4, 43.7 | 57, 53, 54 | 9.9, 9.0, 9.5 |
| 0; parity | 37.0, 38.8, 37.6 | 59, 59, 65 | 8.1, 8.6, 8.5 |
| 3; packed | 78.1, 74.7, 76.6 | 97, 88, 92 | 7.2, 6.6, 7.1 |
| 3; parity | 47.8, 56.8 (disturbed), 48.4 | 64, 89 (disturbed), 108 | 10.6, 11.6, 10.8 |

**The median fell, but the p99 did not, and without a delay it rose.** The cause was not found. Two guesses were tested with nine real logs on a busy machine, for 12 s, twice:
no write waited for a segment, and segments without the zero fill had no better p99 (7.9 to 35 ms, against 3.3 to 8.5). Not tested: that 18 logs on one disk now
delay each other's snapshots and writes, and that the parts still in Python ran for more entries.

## What keeps it safe

- **No two frames share a block,** so no write touches confirmed data, and writes can complete in any order. They are acknowledged in order.
- **Each frame records how many were durable when it was submitted.** A frame after a gap is then either unconfirmed, and dropped, or proof of corruption.
- **The marker stays, but lags.** It is written every 20 ms and at a stop, off the commit's path, to two blocks in turn.
- **A marker names each new segment,** in parallel with its first frame, which waits for both. Otherwise a deleted file would take confirmed frames with it.
  The next change of segment waits until this one has a durable frame, since only a marker that ends in a segment still proves it.

`tests/raft/test_log_crashes.py` runs the real writer and reader. Each block in flight ends as old, new or garbage, and then any one block is corrupt or any one file is missing.
Nine mutations, one for each rule, all failed it.

**What is weaker than before.** Destroying two blocks of one frame, or losing its whole request, goes unnoticed if the node crashed before any marker or frame followed it: about 20 ms.
Before, it took the frame and the marker, at any time. What is stronger: one corrupt block anywhere in the log is now repaired in place of a catch-up from a peer.

## Costs

- An entry takes at least 8 KiB of disk and of write traffic. Segments therefore grew fourfold, not twofold, until they had 16 MiB (superseded by [acceptance-tail.md](acceptance-tail.md), which also explains the p99).
  The log that is kept for an absent member counts 6 KiB more for each entry, so its 1 GiB lasts about two minutes at 1,000 entries a second (computed).
- The checksum is a weighted sum of each block's CRC. With one CRC, finding the corrupt block of a 16 MiB frame would take 4,096 passes over it.
- The frame's offset seeds the CRCs. Otherwise the parity block of a small frame would be a valid frame itself, and a repair could take the next frame's header for a missing one.

## Only considered

- Draining the writes before a segment change. It is simpler, but makes entries wait for a flush every two seconds.
- Rewriting a partly filled block, as packed frames do. Two writes of one block cannot be in flight together.

## Without io_uring, and on a full disk

Threads run a kernel without the GIL, and exchange request numbers with the loop through two pipes. One of them also runs beside the ring, and repeats a write
that io_uring has cancelled for lack of a worker. It starts with the node, because at a task limit no thread can start later.

On btrfs every overwrite needed free space, and `ENOSPC` stopped the replica. Segments and the marker now get the no-copy-on-write flag while they are empty.
Where an overwrite still fails, as after a reflink, the same buffer is written again every 250 ms. Any other error still stops the member.

## Two gaps that stay
Both were only reasoned about.

**Two destroyed blocks in the last frame.** A frame of two blocks then leaves no trace, so only a second durable write before the acknowledgement can reveal it, and that is the cost which this design removed.

| Option | Why not |
| --- | --- |
| A marker more often | Under load the next frame already covers a frame within a millisecond, and an idle log writes its marker at once. Some frame is always the last |
| An unsynced marker before each acknowledgement | It covers only the crash of a process, after which the disk would have to fail before the restart. A buffered write can block the loop, and a mapped one ends the process on a full disk |
| Distrust every damaged tail | Each power loss could leave a whole region unverified, and a frame of zeros still goes unnoticed |

**Lookups on a full disk after a reflink.** A lookup of a recent shift passes through the log, and a leader whose write is stuck resigns. Serving them would need a leader that stays without writing, and would end at the next election, since a vote is a write.
A reserve file frees nothing once a snapshot shares it. The manual states the limit.
