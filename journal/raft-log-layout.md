# Raft log layout

## Problem
A replica makes about 1,000 group commits a second, each on the path of a refusal with a 5 ms
budget, and up to 100 MB/s in batch mode. After a crash it must tell a torn write, which is normal,
from damage, which must cost the disk its standing in a unanimous election. Getting that wrong in
one direction loses data, and in the other leaves a region without a leader after a power cut.

## Options
| Option | Result |
| --- | --- |
| A checksum per entry, truncate at the first bad one | Considered only. One group commit spans sectors that reach the disk in any order, so a valid entry after a bad one proves nothing |
| **One checksummed frame per group commit** | Chosen. Frame N+1 is written only after N is durable, so a bad frame with a successor is damage and one without is torn |
| A separate file for term and vote | Considered only: a second sync per election and an ordering rule between two files. Every frame repeats them in about 20 bytes instead |
| Truncating files on a conflict | Considered only. A frame instead replaces everything after its `previous_index`, so the log is append-only and a snapshot installation needs no marker |
| Appending to growing files | The initial plan's figures: 0.4 against 0.2 ms per sync with one writer, 1.3 against 0.7 ms with 18. Segments are zero-filled in steps of 256 KiB, and recycled |
| `O_DIRECT` | Measured on an idle machine, p50 of two runs: 1,500 bytes 213 and 209 µs against 219 and 204 µs buffered; 256 KiB 285 and 255 against 232 and 286 µs. No gain when idle; [adopted later](raft-fsync-placement.md#direct-writes) for its effect under load |

Recycled files are full of old frames with valid checksums. Each segment therefore has a random
salt that starts every frame. It also makes the search for a successor one `bytes.find`, and a
client cannot forge it in a payload. Frame numbers run across segments, which reveals a missing
segment or a bad last frame of an older one. Each start opens a new segment, so a torn frame is never
overwritten in part. CRC-32 took 0.4 µs for 200 bytes and 322 µs per MiB; BLAKE3 1.9 µs and 180 µs.
Small frames are the common case.

Damage to the very last frame cannot be told from a torn write. That is safe, because it equals an
old disk, which recovery handles anyway, except for `cerise node resume` ([review](consensus-review.md)).

Zero-filling pays only for small writes. With frames above 32 KiB on average, segments are merely
allocated, since filling them doubles the disk traffic. At 96 MB/s on a shared machine the median
commit went from 3.6 ms (one run) to 1.8, 1.9, 2.5 and 3.1 ms. The p99 was 131 ms before and 6, 11, 117
and 149 ms after, so the tail there is the machine's and proves nothing.

## Retention
The first rule kept 4,096 entries before the snapshot. That was wrong both ways: with batches it is
over a gigabyte, so no segment was recycled in a short run, and with single requests it is four
seconds, so a restarted replica would download the whole state. Now the leader sends the index that
every member holds. All members compact to it, and retain up to 1 GiB while somebody lacks entries.

## Snapshots
The follower pulls chunks, four at a time, which gives flow control for free and bounds what queues
ahead of a heartbeat. The leader postpones its own snapshots during a transfer. Reference counts on
files were the alternative (considered only); postponing needs no state that can leak. In the
simulator a follower with a disk 14 times slower than the leader's rejoins with one transfer.

At first every start verified every snapshot file. Sealed files reach hundreds of GB and carry their
own row checksums, so a start now checks their sizes and only a transfer or backup reads them.

## Bugs found
- Fuzzing: a frame or manifest with an empty body and a matching checksum raised a decoder error
  instead of counting as damage.
- Simulator, 4 of 12,000 seeds: a full disk between a download and its installation stopped the
  process. The installation is now abandoned and repeated.

## Details for maintainers

**The bytes of a segment, which the fault checker reads by this description.** Integers are little-endian, and checksums are CRC-32.
A segment starts with a block of 4,096 bytes: `CERISLOG`, u32 version, u64 sequence, u64 size, 8 random bytes of salt, u32 checksum, zeros. A frame follows for each
group commit, with the hard state and entries that replace everything after `previous_index`. Frame numbers are consecutive across segments. A frame has these parts:

1. Twelve i64: salt, checksum, size of the records, frame number, number of frames that were durable at its submission, `previous_index`, its term, epoch, term, the vote's slot (or -1) and incarnation, disk state.
2. The records. Each has an i64 term, i64 time, u32 payload size, u16 number of admissions, u16 flag, the payload padded to 8 bytes, and 16 bytes for each admission.
3. Zeros up to a block boundary, and a parity block: the XOR of the frame's other blocks.

The checksum is the sum of `(2i + 1) * crc(i)` over the blocks before the parity block. `crc(i)` covers the part of block `i` from byte 16 of the frame to the end
of the records, and its initial value is the frame's offset divided by 4,096.

`log/end-marker` has two blocks, which are written in turn. Each has the u64 sequence and u64 offset at which the durable frames end, a u32 checksum, the u64 sequence of
a segment that must exist, and its u32 checksum. A missing or invalid marker is ignored. A frame is acknowledged once a marker names its segment, and a marker covers it about 20 ms later.

| At a start | Result |
| --- | --- |
| One block of a frame is invalid | It is restored from the parity block |
| A frame is lost that a marker covers, or that a later frame shows as durable; the named segment is missing | Corruption. The member fetches the rest from a peer |
| Any other frame is invalid | A torn write. It is dropped, with the frames after it |
