# Snapshots and sealed rows under load

Superseded in part by [Raft's kernels](raft-kernels.md): the spacing of entries no longer grows with their size.

## Problem
In batches, the late decisions came in the two seconds around each snapshot. With cancellations of old
shifts, far less load was carried than without.

Figures are from two regions on one 8-core virtual machine, with its load generators: `cerise bench shifts
--sites 1200 --batch-size 500`. The machine is nearly saturated, so they show large gains and not small ones.

## What the traces showed
- **Page faults.** Clearing new pages was a fifth of all busy time at the start of a run. The virtual machine returns free memory to
  its host, so a first touch is slow. Each new table cost the loop up to 21 ms at once, and then steps of 15 to 30 ms.
- **All six replicas sealed at once,** each with two more buffers of its table's size.
- **A batch of 500 cancellations is from one site, and all its rows are sealed.** The limit of 8 rows for a site sent
  it to the threads. Queues and deferrals cost Python for each row, and once one message was deferred, for every message.
- **Python was 38% of the busy time** at 150,000 a second, and the kernels 16%. So the fixed cost of an entry still dominated.

## Each change alone
Each row adds to the one above. Real traffic, 130,000 a second for 16 s, alternating.

| Version | Late of 2.08 million | Acceptance p99, ms |
| --- | --- | --- |
| With cheaper sealing only | 629,000, 364,000, 363,000 | 2,338, 1,852, 1,767 |
| Replicas take turns, a thread creates the next table, and lookups are cheaper | 587, 611, 464 | 130, 112, 132 |
| Token buckets for the loop's reads, and cached row pages | 0, 67,500, 0 | 109, 232, 132 |

The run with 67,500 had an election, whose cause was not traced. The second row's changes were not separated. A first rule in it, one more inline row for each ordinary record of the
same frame, rested on a **wrong guess:** that batches mix kinds.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Rows are gathered once, by index, and columns are measured on transposed words | CPU time to seal a row of real traffic, µs | 1.31, 1.23, 1.29 | 0.64, 0.87, 0.67 |
| The same | Young traffic, one run | 0.72 | 0.56 |
| Index pages are searched in place, and files stay open during a call | A random sealed row, µs | 9.4, 9.5, 9.7 | 9.1, 7.1, 7.4 |
| Entries up to 8 ms apart under sustained load | Late at 200,000 a second for 12 s; elections | 1,078,000, 438,000, 305,000; 14, 16, 15 | 234,000, 243,000, 102,000; 5, 4, 0 |
| Tables of at least 131,072 rows, not 32,768 | Late in the first 4 s of 150,000 a second | 28,000, 35,000, 25,500 | 44,700, 7,800, 7,000 |
| The same, with 6 MB of an idle table faulted in. Not kept: simulated tests then took 3.6 GB instead of 2.1 | The same | 105,000, 53,700 | 1,500, 1,900 |

The spacing was timed with each entry's own size; the product uses a mean, so that one batch delays nothing. Cheaper sealing
alone did not reduce the late decisions in one run of young traffic. An [earlier trial](replica-loop.md) of faulting in a table's
pages on a thread had judged it by throughput, and found nothing.

## At ordinary load
15,000 a second in batches of 10, for 21 s. The target is a ratio of 1.1, and it is not established.

| p99, ms | In the second of the leader's snapshot | Otherwise | Ratio |
| --- | --- | --- | --- |
| Before | 68, 66, 62 | 59, 60, 59 | 1.17, 1.09, 1.05 |
| After | 82, 58, 58 | 55, 68, 53 | 1.48, 0.86, 1.10 |

The first later run had a slow period with no long step or write in any replica, and the second a disk stall of 115 ms.
"Otherwise" now includes the other replicas' snapshots. Freezing takes the loop 1 to 4 ms. After it, the sealing, saving and
merging threads still compete with the loop for the GIL, and single commits take 10 to 20 ms.

## Considered only
- **Narrower records.** TLS, sockets and checksums are a third of the leader's busy time, and part of that is for each frame and
  not each byte. The initial plan measured 9 to 11% with AVX-512, for a new format.
- **A sender thread.** The same plan found no gain in throughput, and it needs TLS calls without the GIL.
- **Prefetching the key filters.** Finding the cold keys is 6% of the leader's time.
