# Applying an entry without Python

## Problem
At 25,000 requests a second, the busiest region's entries have about 60 records, and the rule kernels need 15 µs for them. The initial
plan measured 67% of a follower's time in the interpreter and NumPy, and 5% in kernels. Decoding the MessagePack entry and some thirty
Python calls cost the same for one request as for a thousand.

## Method
`benchmarks/apply_cost.py` replays the entries of the busiest of six regions, with default traffic and real snapshots, and reports the
thread's CPU time. The machine was busy, so runs differ by up to 30%. *Singles* are 25,000 requests a second, and *batches* 800,000.

| Entries applied by | Singles, µs for each entry | Batches, ns for each record |
| --- | --- | --- |
| `decode_batch` and `apply_batch`, which call the same kernels | 126, 86 | 262 |
| The stage | 17, 16 | 168 to 197 |

Of 20,001 entries of singles, four needed Python: the first, two with line settings, and one that found the table full. A running replica
also gives Python an entry every 100 ms, for its snapshot and storage checks. That needs no timer on a follower, and keeps both paths in use.

A leader checks its storage every 50 ms, since an idle one has an entry only every 500 ms. That change of timing exposed an older race. With one replica wiped and a
damaged file on each of the others, a repair took a step for each idle entry, and Raft took those gaps for a stalled log and resigned. The region then had no leader for
about 3 s, in 5 of 8 seeds, against 1 of 8 before. A leader with a damaged file now proposes an entry at each check, and those repairs take 0.6 to 2.6 s instead of 2.2 to 5.7.

## The format
| Option | Verdict |
| --- | --- |
| A kernel that parses MessagePack (considered) | The leader's kernels would have to write it too, with lengths that are known only afterwards |
| A table of section offsets in the header (considered) | It fixes the order of writing. The leader knows an entry's stored rows last, and they apply first |
| **Self-describing sections in any order, and totals in the header** | The writer needs no state of its own. The stage walks about ten headers once for each kind |

One kernel checks an entry and copies it, unpacked, into a buffer. Python's decoder calls that kernel too, so there is one parser. The
copy also makes the records writable, so deferred messages are cut out in place. Unpacking is 7% of applying in batches.
Arrays are now packed from 256 bytes, not 3 KB, since that limit paid for two calls from Python.

## Two paths, one set of rules
The stage must find everything rare before it changes anything. It therefore scans each chunk for line fragments, and tests each chunk against
the stream positions at the start of the entry. Positions only rise, so that can only send too much to Python. A wrong running hash
cannot be found without hashing twice, so the stage halts that stream itself.

| How Python applies an entry | Verdict |
| --- | --- |
| Convert it to sections, and run the stage step by step (considered) | Epochs, halts and line fragments need Python between the steps of one chunk, and version 3 has hints that no section can hold |
| **Keep `Batch`, and call the stage's own sub-kernels** | Only the order of the steps is written twice |

The recording of release 0.4.0 is replayed through both paths, and the simulator compares replicas that took different ones.
An entry of version 5 costs about 10 µs more than in 0.4.0 (27 against 16 µs for one request in `benchmarks/state_machine.py`), because
each sub-kernel is a call from Python. **Wrong guess:** that the kernel calls were all of it. Copying the registers, as a structured array, took 9 µs under the profiler.

The rules for requests, messages and commands are called through pointers. Otherwise Numba would link and optimize all of them again in the stage.

A kernel can raise only a constant error. So the callback for a blocking read now sets a damaged file aside itself, and logs its name.

## Long iterations
In the replay of batches, which steps from idle to full load:

| Cause | Longest entry, ms | Change | After |
| --- | --- | --- | --- |
| No spare table, or one that was thought too small, so the loop allocated a large one | 23, 14 | The spare is prepared at the freeze, not after the seal. Any spare that fits is used | 9 |
| Doubling all outboxes | 18 | Rings of 131,072 messages in small pages. A full one causes a snapshot, which moves its backlog to a file | None |
| Freezing: finding and inserting the open rows, and copying the image | 7 to 10 | Prefetching in both loops | 5 to 7 |

With singles, a freeze takes 2 to 3 ms. What remains is proportional to one table and to the messages in flight.

**An explicit free list of tables was not built.** After the first 1.5 s, the loop had almost no page fault: the allocator retains freed tables
already. Prefaulting whole small tables would take gigabytes in the simulator ([snapshot stalls](snapshot-stalls.md)).

**No new backpressure was needed.** A leader already refuses new shifts to a peer with a long backlog. Stopping proposals while a ring is full was
rejected, since cancellations for a dead region would then stall every other route.

The callbacks for superseded rows stay callbacks. They need two different endings, releases or acceptances of one shift, and default traffic had none.

## The GIL
**A method that failed:** timing a sleeping thread beside the job blamed kernels that release the GIL, because the machine was busy. Instead a
signal handler called `PyGILState_Check` every 0.1 ms, and a tracer named the line. In sealing, merging and preparing tables, one call held the GIL for long: encoding
the image, for 1.5 ms and at most 5 with batches. It is now encoded in parts. The longest remaining hold was 0.8 ms.

## Deciding
With batches, the busiest region applies 1.6 records for each request of the alliance, so 1,000,000 requests a second take it 0.3 cores. The profile is flat:
the hottest instruction has 3%. About a fifth is probes for old keys, which visit every warm table, since each has some old rows.

**Wrong guess:** that a bitmap of each table's old keys, of 128 KB, would remove those probes' cost (`experiments/old_key_bitmaps.patch`). Run side by side at
1,000,000 requests a second on a very busy machine, applying took 296, 275 and 217 ns for each record with it, against 262, 263 and 219. The busiest leader's
whole loop in `benchmarks/leader_cost.py` took 1,379 and 1,292 ns for each request, against 1,229 and 1,151. Probably the prefetches already overlap the probes,
while a bit must be read before anything can be prefetched.

On a less busy machine that loop took 1,040 ns, without Raft and sockets. Applying is a third of it; proposing and delivering are most of the rest.

## Details for maintainers

**The layout of an entry.** An entry is a header of 88 bytes, followed by sections in any order. `reservations/entry/layout.py` has the fields, which are little-endian. The first byte
is 0xC1 and the second is the version. Before version 6, an entry is a MessagePack array that starts with its version (`reservations/legacy/entries.py`).

A section has its kind, its subject, a command and the size of its data in 8 bytes. A prefix and the data follow, padded to a multiple of 8 bytes.
Sections are applied by kind, and those of one kind in their order.

| Kind | Subject | Prefix | Data |
| --- | --- | --- | --- |
| 0, hint | Line direction | | Runs of free capacity |
| 1, stored rows | | The timestamp of the read | Rows, possibly packed |
| 2, resumption | Peer | Two epochs | The sequences of earlier deferred messages |
| 3, deferrals | Peer, at most once | | The ascending sequences of the messages that wait for their rows |
| 4, chunk | Peer | Two epochs, four sequences and the running hash | Messages, possibly packed |
| 5, commands | The shifts' source | | Keys |
| 6, rare content, at most once | | | MessagePack: the configuration, further commands, line changes and invalid changes |
| 7, requests | | | Requests, possibly packed |
