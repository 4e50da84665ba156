# One durable write for each commit

## Problem

A commit was a frame and then the [end marker](bug-corrupt-last-block-loses-limit.md), and the next frame waited for both. An acceptance has three commits,
so it paid six flushes, and on average three more in the queue. That is little on a local SSD, and most of the latency on a network disk.
The marker could not simply go: without it, a corrupt last block looks like a torn write, and an acknowledged entry vanishes unnoticed.

## Options

| Option | Requests; blocks for a frame of k | One corrupt block | A power loss during a write |
| --- | --- | --- | --- |
| Marker after the frame (before) | 2 in sequence; k + 1 | Noticed | Harmless |
| Marker in parallel | 2; k + 1 | Noticed | The log is *uncertain*: 44 of the 64 outcomes of three frames in flight |
| Frame written twice | 1; 2k. Large frames fall back to the marker | Repaired | Harmless |
| **Frame and a parity block** | 1; k + 1 | Repaired | Harmless |

RESULTS

The first three come from the initial plan. The parity block is the third with less traffic: for a frame of one block, the XOR *is* a second copy. It needs no size limit,
and so no second rule for large frames. The parallel marker lost on its protocol, not on its time: only peers can tell whether an uncertain frame was acknowledged,
and after a region's power loss every replica may be uncertain. That needs a new disk state in elections and in `node resume`.
`experiments/log_write_options.py` has the writers of all options, and the parallel marker's classification.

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

- An entry takes at least 8 KiB of disk and of write traffic. Segments therefore grow fourfold, not twofold, until they have 16 MiB.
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
