# Compiling the streams between regions

## Problem
The busiest leader received about 4,000 frames a second and sent 3,100 (figures from the initial plan), most of them stream frames. Each was a MessagePack array that Python decoded, checked, sorted into a list
and joined again, so no engine pass could finish without Python.

## Result
CPU time for one frame, in one process on a shared Xeon. Receiving includes the checks, the inbox and taking the chunk. No row includes a socket.

| Messages in the frame | Receiving | Sending |
| --- | --- | --- |
| 16, release 0.4.0 | 2.9 µs | 7.2 µs |
| 1 | 0.09 µs | 0.12 µs |
| 16 | 0.16 µs | 0.42 µs |
| 1,024, packed | 16 µs | 17 µs |
| 16, through the codec of version 5 | 6.8 µs | 9.6 µs |

The tick of two channels takes 3 µs with its Python wrapper. So before the activation of version 6, a frame costs 6 µs more at its two ends than in 0.4.0. That is
the price of having one data plane.

## Decisions
**The inbox is a ring indexed by sequence.** Frames overlap and arrive out of order, since a lossy link sends each on two connections. A message goes to the position of its sequence, with a mark that
names the sequence and a generation. A new leader of the peer raises the generation, which empties the ring. A follower therefore never has to drop anything: the window follows the applied position.

| Option | Outcome |
| --- | --- |
| A sorted table of frames, as in Python (considered only) | It needs insertion, removal and an allocator for the bytes |
| Keep the frames packed, and copy them into the entry (the initial plan) | Not built. Packing costs about 13 ns for a message, the checks need the plain bytes anyway, and a retransmission may start within a frame |
| Let the receiver compute the hash at any cut (considered only) | Messages would be applied before the sender's hash has covered them. A chunk ends with a frame instead |

The ring has 131,072 messages, half of the former window, and takes up to 9 MB for each peer. A frame has at most 1,024 messages instead of 4,096, so that the frame which overfills an entry is short.

**A chunk carries the peer's latest positions,** not those of the frame that ended it. That removed the stored headers. It is also stricter: the acknowledgement that trims the outbox is now always the one whose hash was compared.

**A different hash is remembered.** Python compared the latest frame at each proposal, and read the hash from a file's segment if the message had left the ring. A kernel cannot read those, and a snapshot may move the message between the
frame and the proposal. So the comparison also runs on arrival and sets a flag, and the stage hands Python any frame that acknowledges a moved message.

**Python sends what has left the ring,** at the tick and only to the peer's leader, through the same kernel.

**Version 5.** The kernels always write fixed headers. Before the activation they write to a second queue, whose frames Python converts. A frame without `receiver_state`, which only release 0.3.0 sent, is now refused.

**A malformed frame goes to Python,** which names the invalid part and closes the connection. A status that closed it in the kernel would have logged no cause.

**The kernels read the cluster versions from registers.** An import would have recompiled them in the tests that build a later release.

## Checks
`tests/reservations/peers` has the sending rules, the inbox under reordering at the ring's end, the codec against literal MessagePack, and 20,000 mutated frames of both versions with bounds checks on.
The simulator offers every frame to the stage first.

## A rebuild waits for every region
This stays a limit. Take two executions in which central loses its disks while south is unreachable. In one, central had accepted 300 MW to south, which only south still stores. In the other it had not. Central and north
have the same state in both. So any answer but a rejection is wrong in one of them: a lookup would deny an accepted shift, and a new request would overload the line.

Serving only the lines to reachable regions (considered only) fails too. A repeated request with several destinations would be accepted a second time, and a lower limit needs the receipts of only half of the regions, so the unreachable one
may alone have it. The region therefore waits, and its status names the region. `tests/reservations/simulation/test_rebuild_waits.py` is the first execution.

An attestation no longer waits its 0.45 s for such a region. A peer that knows this region's leader and still echoes no time is rebuilding or has a cold start, and the answer is `pending` at once.
