# Routine operations on 200 million shifts

An independent tester (a model) timed each routine operation on 100 million shifts, beside 100 requests a second, and several failed. `benchmarks/stored_shifts` now runs them beside the
rated load and the site daemons' listings. [The manual](../docs/performance/operations.md#stored-shifts) has the table.

## The store

The real state machines book the shifts in simulated time, one slice of the period on each core. 200 million took 32 minutes of CPU time, and have 5.5 GB in each region.
The first attempt used twice that, because only explicit snapshots deleted merged files. Replicas share the files by hard links, and so share a page cache, which favours them.

A tenth of the shifts is cancelled, against a quarter of the messages in the rated load. One region carries all 25,000 requests a second, against about 15,000 in the default alliance.

## The listings

| Daemons | Store and load | Result |
| --- | --- | --- |
| 1,500 with 14,000 shifts each | 200 million, 2,000 a second, five busy cores | Most calls failed. [The listing became cheaper](bugs/sites/listings-collapse-large-store.md) |
| 1,485 with about 15 shifts, and 15 with thousands | 20 million, 25,000 a second, quiet | None failed between the first operation and the leader's restart. From then on, about 200 failed each second |
| The same | 200 million | About 200 failed each second from the start, when a replica has no index of sites yet, until the end 5 minutes later |
| 30 without shifts | 200 million, 4,000 a second, five busy cores | None failed, also after four elections |

The wrong guess was that only sites with thousands of shifts matter. A failed listing is repeated after 5 to 30 s, which would be 75 a second. But a call that takes half of a daemon's 2 s closes its
connection, the next connection reports a gap, and a gap is listed within 10 s. With 2.5 s for each attempt, that is the measured 200 a second, at any cost of a listing that keeps the queue full.
`test_slow_listing_causes_no_gap` shows the gap. No fix was tried. The candidates are to keep a connection that still answers, and to let no gap shorten the delay after a failure.

So the first figures for 200 million were those of an overloaded leader. [The trace of its elections](query-isolation.md) led to the fixes.

| With 200 million, quiet, one run each | 20c9205d or 4544c299 | 6ab93f49 | 38455af0 |
| --- | --- | --- | --- |
| Idle: late; elections | 175,395; 16 in 60 s | 0; 0 in 30 s | 0; 0 in 26 s |
| `shift list` of 14,000 rows, s | 42 | 0.60 | 0.59 |
| A restart of the leader: late; elections | 21,089; 5 | 0; 1 | 0; 1 |
| A new interface: s; late | Unfinished after 80 | 54; 0 | 61; 0 |
| A site share and a killed leader: s; late; elections | Not run | 58; 2,333; 2 | 61; 111; 1 |
| 500 sites list without a pause for 10 s, with about 20 and 18,000 shifts each: listings; late | Not run | 214 and 27; 0 | 202 and 28; 0 |
| With 20 million, an encrypted backup; a wipe; a standby: late | 987; 0; 115 | 2,044; 132; 0 | 0; 0; 0 |

The 132 and the 115 were not traced. With 200 million, a new standby had 593. `benchmarks.promotion` with its defaults, on six busy cores, accepted again after 5.4 to 5.7 s, and had no violation in three trials.
A listing's own cost, as thread CPU time on a busy machine:

| Site | 20 million: rows; ms | 200 million: rows; ms |
| --- | --- | --- |
| Without shifts | 0; 0.56 | 0; 0.63 |
| A daemon | 4; 0.83 | 21; 3.3 |
| A busy one | 3,196; 13 | 17,976; 117 |

The busy site's rows each have their own page, and its finished shifts in the same files are read too.

## Other runs

- An earlier run on the quiet machine is void: its build could crash a replica after a merge of totals.
- `--shifts 8000000 --days 9.2 --cold --rate 2500`: a shorter retention deleted 161 of 190 MB. A killed leader, a killed region, two restores, a wipe and a curtailment followed, and no check was violated.
- A promotion with 200 million, at 2,000 a second on busy cores: the standby led 4 s after it had lost its leader, including the benchmark's wait. The three empty replicas then downloaded about 80 MB/s together, and were not awaited.
- At the rated load, the first promotion never began: no term rose. The benchmark filled a lost gateway's backlog with a blocking connection, which the sites had probably filled first. Without that, it works.
- Both curtailments of 12 hours at the rated load ended with `replaced_shift_kept`: the last that a site had heard of a replaced shift was `accepted`. A leader had been killed seconds before, and gateways then get
  every open revocation again, so the record may only have ended too early. Two such runs at lower rates had no violation.
  A third, with 20 million at 06406a09, had 15 of 20,721 replacements, accepted 3 to 10 s before the load's end. A lookup gave `revoked` for all 15, so the store was right. Their notices [did follow, but late](bugs/gateways/notice-waits-for-backlog.md).
- With the 1,700 files of nine days, opening them takes 0.1 s, and each snapshot's file set 3 ms of a background thread.

## What stands in the way

- A flood of listings had little goodput, [until the gateway's queue changed](bugs/sites/listing-flood-has-no-goodput.md). The queries' threads now limit it.
- A gateway's 4 µs of Python for each revocation [leave little reserve](bugs/gateways/replay-saturates-gateway.md) during a curtailment at the rated load.
- A count takes 0.36 µs for each shift: 35% to read it, 38% to sort the rows and drop outdated copies, and 2% to add it. Only totals by route and operator, with their pairs, would avoid the scan.
- A download under the rated load ran at 91 MB/s, against 320 between idle replicas. [Its window](snapshot-transfer.md) shrinks while the leader is busy; that was not traced here.
- A download starts again if its source or its receiver restarts. After an election it continues.
- A recovery from a disk, without a standby, reads that whole disk once for each `region recover`.
