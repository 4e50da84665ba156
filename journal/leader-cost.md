# The leader's cost for each request

## Problem
In batches of 500, one 32-core machine decided 491,000 requests a second of the default traffic and 622,000 of
young traffic, against a target of 1,100,000. On 41 servers, the busiest leader's loop was full at 250,000 single requests.

Three methods are used below.
- *Cluster*: `cerise bench shifts --batch-size 500 --sites 1200` for 10 or 13 s on a dedicated 32-core virtual machine, one run
  each. In runs marked *, the host withheld over 0.5 cores.
- *Leaders alone*: `benchmarks/leader_cost.py`, which runs the six leaders in simulated time without sockets or Raft. The variants
  ran side by side on a busy shared machine, so only their ratios mean anything.
- *Two regions*: 170,000 a second in batches of 500, on six cores of that busy machine, with the variants in turn.

## What was the limit
With 600,000 offered, 16 of the 32 cores were idle. The loops of the three busiest leaders ran 93%, 79% and 72% of the time.
All 18 loops used 7.3 cores, their threads 3.2, the gateways 1.5 and the generators 2.4. With all files in `tmpfs`, no more was decided.

| Share of the busiest loop | Default traffic | Young traffic |
| --- | --- | --- |
| Kernels | 36% | 27% |
| Python and NumPy | 20% | 23% |
| Linux | 16% | 18% |
| Copies and allocation | 14% | 16% |
| TLS and checksums | 12% | 14% |

**What the default traffic adds** is mostly in the proposal, where the leader finds and reads sealed rows. With the leaders
alone, the busiest spent 844 ns there for each request of the alliance, against 261 with young traffic. Applying took 691 ns
against 529, and the log had 104 bytes against 83. Single requests at 250,000 a second took 3,000 ns in all, since each
old shift is then on a page of its own. That is three quarters of a core before any I/O. The machine
was busier then than for the table below, where the same code took 1,418 ns.

## Each change
| Cluster, decided a second | Before | All changes, and the cheaper Raft loop |
| --- | --- | --- |
| Default traffic | 488,000 of 600,000; 442,000* of 600,000; 470,000* of 800,000 | 582,000 of 800,000; 530,000* of 650,000; 494,000* of 800,000 |
| Its acceptance p99, ms | 474; 340*; 811* | 308; 376*; 622* |
| Young traffic | 616,000 of 700,000, p99 233 ms | 767,000 of 1,000,000, p99 182 ms |

The undisturbed runs before and after are from two machines, so this is no alternated comparison. The runs that added one change at a
time lost 4 to 6 cores to their host and show nothing: 478,000*, 465,000* and 494,000* of 800,000. These are the gains alone:

| Change | Method | Without | With |
| --- | --- | --- | --- |
| Slots by time, with prefetching | Leaders alone: the busiest loop's ns for each request of the alliance | 1,110, 1,393, 1,328, 1,135, 1,009 | 782, 925, 826, 694, 913 |
| | The same, single requests | 1,418 | 1,249 |
| Totals in one table, and prefetched key filters | Its sealing thread's ns | 456, 557, 561, 582, 556 | 400, 463, 411, 426, 579 |
| Packed records | Its loop's ns, which lack the I/O that packing saves | 782, 925, 826, 694, 913 | 969, 982, 971, 958, 874 |
| | The same, single requests | 1,249 | 1,652 |
| | Two regions: the busier leader's loop, in cores | 0.43, 0.40, 0.43 | 0.43, 0.45, 0.42 |
| | The busiest follower's loop | 0.26, 0.23, 0.26 | 0.23, 0.24, 0.23 |
| | Disk writes of all replicas, MB/s | 133, 141, 133 | 58, 75, 73 |
| Sender thread | Two regions: the busier leader's loop, in cores | 0.47, 0.46, 0.45 | 0.43, 0.45, 0.42 |
| The leader keeps each batch instead of decoding its own entry. **Not kept** | Leaders alone: the busiest loop's ns | 971, 958, 874 | 972, 975, 751 |

### Slots by time
**Wrong guess:** that the kernels waited for rows, and that prefetching slots and rows in blocks would halve them. Alone,
it left the applying as slow as before. `perf` then showed the samples on the prefetch instructions of the slots, and almost none
on those of the rows, which one entry's records share pages for. We read that as TLB misses, which a prefetch does not
hide; the machine has no hardware counters to confirm it.

A key's first slot now follows its ID's time, so an entry touches a few dozen pages of the 8 MB index. A client chooses that time,
so a full bucket of 8 slots continues at a secret distance. The samples of the five main kernels fell by 26% in one run, from this step and from prefetching tallies and outboxes.

### Totals
They were 40% of sealing: up to six lookups for a row, in a table for each 32,768 rows, and a pass that merged those. Now a row's
steps are merged first, and one prefetched table takes them.

### Packed records
Each word is XORed with the previous record's, and stored in 0, 1, 2 or 4 bytes. With random IDs, the busiest leader's log shrinks
from 103 to 49 bytes for each request of the alliance, and its streams from 71 to 41. The IDs of `cerise bench shifts` end in a
counter, and pack somewhat better. A message takes 11 to 13 ns each way, and a call 3 µs, so arrays under 3 KB stay plain.
**Wrong guess:** that half the bytes would save the leader a tenth. Packing and unpacking are 9% of its loop, and once a thread
sends, the smaller frames save it only as much. Packing stays because it halves the disk writes and the traffic between replicas, and a
machine's network was a limit [on separate machines](scale.md). Its effect there was not measured.

Kernels, rows and the running hash keep their layouts, so earlier logs replay unchanged. Raft paces entries by their unpacked size.
Considered only:
- **A narrow layout for each kind of message.** It needs no packing pass, but every kernel and the replay of versions 2 and 3 would need both layouts.
- **Votes and commits that name a prepare's sequence.** They would take about a byte, but the receiver would have to keep its prepares as replicated state.
- **Rows of 128 bytes,** two cache lines instead of three. The profile showed no wait for rows.

### A sender thread
Superseded by [the engine's loop](engine-loop.md), which has no such thread.

After a frame of 24 KB, a thread without the GIL encrypts and sends all frames for 20 ms. It uses OpenSSL's public API, which
also reports the `SSL *` of a connection that the `ssl` module creates. Ciphertext that a socket refuses stays in that connection's buffer, so
a slow peer blocks no other. Before the loop reads or closes a connection, it runs that connection's remaining jobs itself.
Sending fell from about 20% of the loop to 4% in the cluster, together with the packing.

A Python thread was considered only: it would take the GIL three times for each frame, from kernels that hold it for milliseconds.

### Page faults after a step from idle
They had been suspected. Two regions on six shared cores got 125,000 requests a second at once, under `perf`. In the first 3 s, the
loops spent up to a quarter of their time in faults on the rows of new tables, 11 ms for each huge page.

A thread then faulted in each new table, for 131,072 rows more than its predecessor had. In one run each, the six loops' time in faults
fell from 810 ms to 220 ms over 7 s, and the elections from 2 to 0. The late answers did not fall, since those cores were saturated.

**It lost, and is now `experiments/populate_tables.patch`.** At 25,000 a second on 32 cores, six undisturbed runs with it had 1 to 3 elections
each, all after 12 s, and the second of a snapshot had a p99 of 80 to 188 ms. Stack dumps of stalled leaders on a busy machine showed the thread in
`madvise` while the loop allocated for the snapshot or started a thread, once for 71 ms. `MADV_POPULATE_WRITE` holds the address space's lock while
the host backs a huge page. The first tables come from the heap that a replica touches at its start, which would explain the 12 s.
[The measurements](measurements-0.3.0.md) have the runs with and without it. Touching the pages with an atomic instruction needs no such lock, and was only considered.

## Several logs for a region
The emulation of [logs per region](logs-per-region.md), which doubles the two busiest regions, was repeated with all these changes.
Of 1,000,000 offered it decided 629,000 a second with a p99 of 172 ms, against 582,000 of 800,000 with one log. It took 14.3
cores for replicas instead of 10.9, and its three busiest loops still ran 75% of the time. It also has one operator, and divides no capacity.
**Real logs were not built.** The third busiest leader is nearly as busy as the first, so the target would need at least three regions
split. That is an estimate.

## What remains
**The target is missed.** The busiest loop now runs 80% of the time at saturation. It spends 29% of that on proposals, 29% on
applying and 12% on reading; by library, 42% is kernels and 31% Python. Why it does not run for the other 20% was not traced.
Narrowing the Python part needs fewer or cheaper steps for each entry. Beyond that, reading sealed rows and decrypting would have to leave the loop too.

## A bug that the simulator found
Packing changes the sizes of entries, and so each seed's history. One of 3,000 seeds then never settled: an idle replica looked for
files to repair only when an entry arrived, and always found a merged file that awaited the next snapshot. A repair now also starts when a seal ends.
