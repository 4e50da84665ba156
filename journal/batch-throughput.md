# Throughput of a replica in batches

## Problem
The state machine alone applies a request in 0.1 to 0.35 us, which would allow 3M a second on one
leader. The first cluster decided 0.4M a second of 2M offered, with seven elections.

## Limits, accepted mix
| Resource | Cost of one request | Limit on one 32-core machine |
| --- | --- | --- |
| Disk | A request, a prepare, a vote and an outcome of 48 bytes, and an 80-byte row, on 3 replicas in each of about 2.4 regions: about 1.8 KB | 0.7-1.0M a second at the initial plan's 1.2-1.8 GB/s |
| The busiest leader's loop | 60% of the requests, with TLS to two followers and every peer | Measured below |

So 2M a second in the accepted mix needs records of less than half the size, whatever the CPU does.
Votes and outcomes could be 24 bytes, or a bit each against the prepare's sequence number. That was
considered only. The refused mix writes 0.4 KB a request and is not limited by the disk.

## Trials
Two regions on one 8-core virtual machine, 700,000 a second offered, one run each. The machine is
saturated, so these show where time goes and not small gains.

| Change | Decided a second | What the profile showed |
| --- | --- | --- |
| None | 337,000 and 356,000 | 37% in the kernel, 15% of it clearing new pages |
| `mallopt`: keep freed memory | 380,000 | Clearing pages was still first. **Wrong guess:** `perf` call graphs put it in the page cache of written files, not in the heap |

The setting stayed, since it is what makes touching the heap in advance possible. Dropping written
pages from the cache would reuse warm pages, but every cancellation would then read from the disk
inside the loop. Considered only.

Compressing snapshots took 6% of a replica's samples at this rate, because 40,000 open shifts are
mostly random IDs. Such snapshots are now stored uncompressed. Sealing costs 150 ns a row, and 420 ns
if many IDs share their first 64 bits; a merge sort in Numba was estimated at 90 ns and not built.

## Stalls
The limit was not mean CPU time but single steps of 30 to 70 ms, which cause elections.

- An entry could hold 57,000 operations. It is now capped at 8,192 requests and about 4,096 messages
  for each peer, and a retransmission sends four chunks at a time.
- Outboxes were copied field by field when they grew and at every snapshot. They are copied as bytes.
- **The first second under load.** All six cold starts at 250,000 a second on separate machines had
  a gap of 0.9 s or more, and the two warm runs had 71 and 254 ms. The first guesses were a kernel compiling
  for a new signature, and the creation of log segments. A sampled timeline showed ordinary kernels
  taking 50 to 75 ms: the virtual machine backs memory on first touch, and one huge page costs about
  50 ms. A replica now touches 128 MiB before it joins. The next cold start, at half the rate and with
  the leader killed, had a longest gap of 40 ms. The rates differ, so that is evidence and not a
  measured gain.
