# An index for the search of old shifts

## The problem
Default traffic cancels and replaces shifts of every age, so the busiest leader searches its sealed files about 5,300 times a second.
A search probed every file whose IDs surround the key's. An `overlay` file holds the later states of one period, so it surrounds nearly every key,
and one of 4 to 8 million rows is never merged again. The usual search, for a shift that still stands, had to prove the key absent from all of them.

Release 0.4.0, with its six leaders in simulated time on one busy core (`benchmarks/leader_cost.py --rate 25000 --batch-size 1 --duration 605`):

| Minute | 1 | 2 | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| `overlay` files | 0 | 22 | 43 | 46 | 49 | 46 |
| µs for a row | 5 | 13 | 23 | 27 | 33 | 30 |

That looks like a plateau, and is none. With the files of two days it was **530 µs and 80 disk pages for one row**: nearly three cores at the rated load.

## Options
| Option | Result |
| --- | --- |
| Search the newest file first, and stop at the first hit | Built, as a test of timestamps: merges and repairs mix periods, so the order of files proves nothing. It spares the reads behind a changed shift. A standing shift is in the oldest file, and gains nothing |
| One filter of all keys that are in two files | From the initial plan: 67 µs became 34. Two days have 900 million such keys, and a hit still searches every file |
| Partition `overlay` files by ID, and merge within a partition | Considered only. The event feed and `--since` read by time. The first page from an old cursor would touch every group of 48 hours, about 100 times today's. With 10 times larger levels, every replica would also rewrite each row about 15 times |
| A bit for each superseded row | Considered only. It needs the old row's position, so followers would have to search too |
| A Bloom filter for every file | Considered only. 2 bytes for each of 4 billion cancellations in nine days |
| **Bloom filters for the files that will still be merged** | Chosen. Those hold a bounded number of rows |
| **Runs of locations for the other `overlay` files** | Chosen. Only an index is partitioned by ID, and the rows stay ordered by time |

A *location* is one word: the ID's time, 16 bits of the key's digest, and the file. It packs into under 4 bytes, a sixth of a row, and merging words is a
plain sort. So runs are merged eagerly, and all but two have at least 128 files. A search reads one page of each run that surrounds its key: at most
four at the rated load. At ten times the load it would be about 15, so the count of files is divided by 128, not removed.

Runs are derived data in their own directory. No snapshot names them, so there is no new format to activate, to transfer or to repair, and 0.4.0 ignores them.
A run names immutable files by their random IDs, so it cannot be stale. If its page is unreadable, that search probes all of the run's files.
An unlinked temporary file would have been simpler still, but after a rolling restart each new leader would have searched slowly for minutes.

A third array maps each range of ID times to its files, so that the 1,400 files of nine days are not scanned either.

## What each part gains
`benchmarks/row_search` writes the busiest region's files. For two days it has a tenth of the rows in as many files, 7.6 GB. Its cancellations reach back
over the whole horizon, which is the worst case. These are single runs of a tight loop on a busy machine, for shifts that stand:

| Store | Search | µs for a row, all pages cached | Disk pages for a row, none cached |
| --- | --- | --- | --- |
| 10 minutes, 81 files | Before | 19 | 5.5 |
| | Ranges and the early end, without filters | 22 | 6.9 |
| | And Bloom filters | 7 | 2.2 |
| 2 days, 494 files | Before | 532 | 80 |
| | Ranges and the early end | 578 | 80 |
| | And Bloom filters | 606 | 79 |
| | And runs | 28 | 6.6 |

The second row lacks the exact filters of recent files, which the old search used. Runs took 370 MB, and filters 19 to 32 MB at the full rate.
In an hour at that rate, filters and runs took 11 s of a replica's background threads, beside 74 s for seals and merges, and a restart takes 0.3 s longer.
What remains after two days is two or three pages of runs, the index of both kinds of `accepted` file, and the row. Few of those are in the leader's own
64 MiB, so each costs a system call and a checksum. The event loop has a budget for that, and threads do the rest.

### The budget is half of the loop's time
It was a tenth, so that a busy leader would leave the rest to threads. At five times the load, on [separate machines](separate-machines-0.5.0.md), the loops reached it at 17,000 to 19,000 rows a second,
and ever more decisions were late. The first guess was that the budget was too large, since it really took 0.22 of the loop there. Two runs changed it every 10 s (08adbf36, both disturbed):

| Offered a second | Budget | Rows a second on south's loop | Its loop; its process, cores | Entries a second | Late or `timeout` in each period of 10 s |
| --- | --- | --- | --- | --- | --- |
| 125,000 | A hundredth | 2,300 | 0.72; 1.30 | 355 | 8,000 to 205,000 |
| | A 25th | 8,000 | 0.76; 1.17 | 376 | 1,200 to 195,000 |
| | A tenth | 19,300 | 0.79; 1.20 | 435 | 19 to 30,000 |
| 150,000 | A tenth | 19,100 | 0.81; 1.28 | 401 | 12,000 to 294,000 |
| | **Half** | 26,000 | 0.79; 1.02 | 509 | 18,000 to 263,000 |

Deferring, scanning and resuming a row cost the loop about as much as a search of cached pages, and the threads' time comes on top. Central's process likewise fell from 1.27 to 0.95 cores, with its loop at 0.75.
The second run shows no gain in late decisions: most came from a third region, whose leader shared its machine with a gateway. The late counts are the median load machine's, times 19.

### Prefetching the index page
At five times the load, `benchmarks/leader_cost.py` had a quarter of a search in the cache misses of index pages, each of which awaits the one before. The search now prefetches the whole page.
With ten minutes of files at the full rate and 50 rows in an entry, alternating runs took 6.0 and 5.8 µs for a row instead of 6.5 and 6.2. By calculation that is 2% of a leader's loop at that load.

The rest is flat: a third is Linux's copy of the row's page, and unpacking the row, the page's checksum and the table of recent reads each take at most about a tenth.
Only considered: not recording the loop's own reads in that table, and searching an entry's rows on several threads at once, for which the loop would have to wait.

## Beyond the page cache, and a new leader
The machine has 125 GB of memory, so the benchmark evicts the files instead. At 5,000 rows a second through a new leader's threads:

| Store | Page cache | Disk pages for a row | The loop's search, µs for a row | Threads' CPU, µs | Wait for a row, p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| 10 minutes | Empty at the start | 0.9 | 2.5 | 40 | 0.4; 2.1 |
| | Evicted ten times a second | 1.5 | 2.4 | 63 | 0.5; 2.9 |
| 2 days | Empty at the start | 3.8 | 1.7 | 116 | 0.8; 6.1 |
| | Evicted ten times a second | 5.3 | 1.3 | 151 | 1.0; 7.3 |

So a successor needs no warm cache. It has the filters and runs already, since every replica seals and merges for itself. A restart opens the runs, and
rebuilds the filters of the smallest 4 million rows at once and the others in the background. The two days had 225 million shifts. The real size was not run: it
has the same files with ten times the rows, and would need about 27,000 reads a second from a disk that no cache helps.

## A real cluster
`benchmarks/leader_age.py --topology THREE --rate 12000 --sites 2000`, with three regions in a line, all 21 processes on four cores of a busy machine. One run.
Those cores were saturated at times, so 2% of the decisions were late and leaders changed 34 times. No answer was wrong. The leader with the busiest loop in each minute:

| Minute | 1 | 2 | 3 | 4 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Its loop, cores | 0.25 | 0.26 | 0.26 | 0.23 | 0.27 | 0.26 | 0.26 |
| Rows a second | 1,360 | 2,290 | 2,440 | 2,970 | 3,030 | 2,580 | 2,600 |
| µs for a row, in wall time | 10.5 | 12.1 | 13.3 | 15.3 | 16.6 | 16.4 | 15.6 |

In minutes 5 to 7 no leader lasted, and a row took up to 24 µs. A row costs twice what the tight loop showed, presumably because the processor's caches are cold at each entry.

On the same cores, against 0.4.0 in one run each, a month's summary of 6 million shifts took 1.2 s against 1.3, and `--at` 0.9 s against 1.2. Beside 7,900 cold lookups a second, the other operator's p99
was 71 ms against 188. Curtailing 600,000 shifts took 27 to 32 s against 22, with 2 to 10 elections against none. The old read budget did not help (31 s), and the cause was not traced.

## Wrong guesses
- That searching the newest file first would help the common case. Proving that a key is absent is the cost.
- That ten minutes show the steady state. Merges hold the count of small files level, and the large ones begin only after about 20 minutes.

## Details for maintainers

**Who reads a sealed shift.** A disk read must not delay other requests. So only the leader reads a sealed shift, and puts it into the log entry that needs it. Its event loop
reads cached pages, for about half of its time at most, and threads read the rest. Under a high load [another thread](search-lookahead.md) reads the cached pages. Only requests and messages about that shift, and the rest of
an HTTP batch that replaces it, wait. The regions of a replacement's routes read the replaced shift at the same time.

A search reads a few pages, however many files there are. Files that will still be merged have Bloom filters in memory, and `data/raft/index/` says
which of the other `overlay` files have a shift. That directory takes 4 bytes for each cancellation. A replica rebuilds what it lacks of it in the
background, and searches more slowly until then.

## Runs that grow with the load
A run stopped growing at 128 files, so at ten times the rated load a search would have read about 15 of their pages. Runs now grow further, in two more ranges of counts, until they also span the horizon of 48 hours.
A shift changes only within the horizon, so at any load at most two such runs surround its ID, and one for each range. The rated load is unaffected. In a test, 384 files that are two minutes apart form one run instead of three.
That size was not run with full files: at ten times the load, the largest merge would rewrite about 30 GB, and no other merge runs meanwhile.
Merging all runs regardless of their span was only considered. With a long retention it would rewrite runs that no search reads together.
