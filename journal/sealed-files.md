# The format of sealed files

## The problem
Files were 80-byte rows in ID order, mapped into memory. These figures come from the review of release
0.1.0 and were not repeated:

- Nine days of the busiest region took 0.9 TB in about 9,000 files, each with two descriptors. A replica
  with 3,000 files died at start under a limit of 4,096.
- A read error ended the process with SIGBUS.
- An export of 21 million shifts scanned every file once for each operator: 4.6 s for `--at`, 28 s for a
  summary. One site that polled its events made the other operators' reads fail.

## The design
One codec bit-packs any record type into 4 KiB pages, by column. Rows, indexes, zone maps, totals and
stream messages all use it, and a new field costs nothing while it is constant. A group of 65,536 rows
covers one range of IDs, so files still merge and page by ID. Within the group, rows are clustered by
operator and start, and an index by site finds a single row in three page reads. A row takes 23.5 bytes
with its index, of which the random bits of its ID are 9.3.

| Considered, not built | Why not |
| --- | --- |
| Parquet | A lookup decodes a whole page set in Python objects, and replicas would import Arrow |
| A general compressor for each block | No access to one row, and IDs do not compress |
| Sorting a file by site | Serves sites and operators, but `--at` would read everything |
| A file for each range of lead times | Serves `--at`, but multiplies the reads of each lookup |
| The same files on every replica | Would allow repair and catch-up by file, but all replicas would seal at one moment, and merges would need the log |
| A cache of descriptors | Opening a file for each read is cheap beside the read, and needs no locking |

Merges no longer drop forgotten rows; only whole files expire. That makes the record of what was deleted
a small zone map, against which a query is checked like against any file. It errs towards refusing.

## What each later change gained
Single runs on a busy 32-core machine. CPU times are of generating 6 million shifts in two regions.

| Change | Before | After |
| --- | --- | --- |
| Prefetching rows in the two gathers, together with the replica's allocator settings: sealing; merging | 8.5 s; 10.3 s | 6.8 s; 7.7 s |
| No copy of recent rows for a page of a line's old events: time on the loop | 5.9 ms | 1.5 ms |
| Overlapping a group's disk reads: cold `--at` of a line over 20 million shifts, with the command's start | 2.4 s | 1.8 s |
| One kernel call for many groups: `--at` for 14 operators | 3.6 s | 1.8 s |
| The same: median of other requests beside it (47 ms when idle) | 70 ms | 49 ms |

Wrong guesses about that last delay: that the delay proxies shared the benchmark's process, and that the
kernel put the busy client on the leader's core. Pinning changed nothing. The query threads held the GIL
for under a fifth of the time, but took it back thousands of times a second, and each time the loop slept.

A merge of 16 recent files first took 448 MB. A few cancellations stretched each file's first group over
the other 15, so all were in memory at once. Giving those rows their own group changed nothing by itself,
because reading ahead then fetched the next one. Reading ahead only in sparse scans as well gave 132 MB.

## What remains
- Sealing costs about 0.55 µs a row on one thread, and each of two merges about as much.
- `--at` reads about one page in twelve of the 48 hours before it, however few rows it returns. Clustering
  over more than one group would need a second copy of the rows or a slower lookup.
- The sealing thread lists all files at each snapshot. That pauses the loop for 2 ms with the 1,400 files of
  nine days, and 8 ms with 9,000.

## Repair
A damaged file used to cost the replica its whole store, and two replicas with one damaged file each cost
the region. Since replicas have different files, the content is now fetched by query: the rows of the
damaged groups' ranges, or the other replica's totals less this one's intact totals at the same stamp.
Fetched rows may be newer than the local state, so they are adopted only once it has caught up. That is
also why a replica whose apply itself needs the page cannot repair it, and takes a snapshot instead.

The simulator found a deadlock in 2 of 600 seeds: after a power loss, a leader with a damaged file needed a
member that needed its snapshot, and a repair needs commits. Such a leader now resigns after 2 s without one.

## Later: `--at` and a wiped replica
On 40 million shifts and 8 cores, scanning one interval for 14 operators with a cold cache took 0.70, 0.73 and 0.67 s, and
then 0.43, 0.41 and 0.43 s. The whole command took 2.2 s and then 1.5 s, in one run each.

| Change | Gain alone |
| --- | --- |
| Request the pages of 64 groups at once, and unpack only the zones that may match | 0.63, 0.90 and 0.92 s became 0.44, 0.58 and 0.57 s, with no gain on a warm cache. The wrong guess was that zones were the CPU cost |
| Unpack only a page's candidate rows. Two of three pages lay between two operators and had none | 112 µs for a group became 22, on a busy machine |

Nine days extrapolate to 27 s, so the target of 5 s needs clustering over more than one group.

A wiped replica of that store counted again after 11.9, 11.7 and 11.0 s, and with readahead for the served chunks after 11.5,
11.3 and 13.4 s, so that was dropped. The leader's loop was 97% busy: each 256 KiB chunk costs it two steps and a thread.
Larger requests would need a new message, and were not built.

## Later: repairing pages, not groups
With a different corrupt page on each replica, nothing was ever repaired. A replica dropped the whole group of
up to 65,536 rows and asked one peer for all of it, and every peer failed on its own page. It now keeps the
intact pages, and asks only for the zone of each lost one, from whichever peer can read that. A damaged index or
zone page needs no peer's rows at all. The simulated case made no progress in 20 s before.

A kernel reports a failed `open` and a wrong checksum alike, so a process without free descriptors set an intact
file aside. Returning `errno` from every kernel was considered. Replacing a file needlessly loses nothing, so only
the one destructive step, setting a file aside, now reads it again in Python and requires a wrong page.

For a forced recovery from a disk with a corrupt page, dropping only that page was considered and is unsafe. If
it held a cancellation, the older accepted copy would count again although the ledger has released it, and the
rebuild would release it a second time. `--discard-log` now works on such a disk, and the error names it.

## Later: two files by lead time
A scan of one moment read a page for each operator from every group of the 48 hours before it: for nine days, 630,000 random reads
for 160 MB of matching rows. The virtual disk took 26 µs for each, 15 of them CPU, so no tuning could reach 5 s. Yet in the
benchmark's history, 70% of each group's shifts end within hours.

| Option | Result |
| --- | --- |
| Cluster distant starts before operators | Considered only. Two reads for each group, but an operator's export and feed would read up to 14 times as many pages |
| Larger groups | Considered only. A new format, and merges would need several times the memory |
| Split when merging | Considered only. It needs two writers at once, or a second pass |
| Seal shifts that end within 3 hours of their ID into their own files | Chosen. A merge tells the two kinds apart by their zones, so the format is unchanged, and older files stay mixed |

One thread scanning 30 million shifts for a moment 30 hours ahead, on a busy machine:

| | Read | 14 operators, cold; warm | One line, cold; warm |
| --- | --- | --- | --- |
| Before | 59 MB | 0.58, 0.56, 0.63; 0.36 s | 0.80, 0.68, 0.68; 0.48 s |
| Two kinds of file | 21 MB | 0.34, 0.30, 0.36; 0.15 s | 0.29, 0.28, 0.30; 0.21 s |
| A line's scan also unpacks only candidate rows | 21 MB | 0.39, 0.31, 0.32; 0.17 s | 0.22, 0.21, 0.21; 0.12 s |

The first table rejected this, because it multiplies a lookup's reads. With two kinds, 1,024 cold lookups read 17 MB instead of 12, in the
same time. One operator's whole export did not change. A snapshot writes up to two more files. Files of short lead times now expire two
days sooner, as `retention_seconds` allows. The gain depends on the share of such shifts, and is none if all are booked a day ahead.

What remains: `overlay` groups are clustered by time for the event feed, so each operator's scan reads nearly all their pages. The
benchmark cancels 2% of its shifts. With 25%, that would be most of a scan.

The benchmark's history took 6 µs a shift on one core. Each core now books one slice of the period, and the ledgers are added up.

**The target is still missed.** The 27 s above extrapolated only the scan for a moment 30 hours ahead, with 9 million rows. A present moment has 29 million.
The whole command for such a moment, over two days of 200 million shifts, took 5.4 to 6.7 s for 2.2 million rows on four shared cores. That extrapolates
to about a minute, against a target of 13 to 19 s. The old layout was not run that way. Per row, the replica's scan takes 0.5 µs where rows are dense
and 2 to 3 µs where they are sparse and cold, and the command 0.6 to 0.9 µs to convert and write. A line's scan has one thread, which waits for each page's transfer.

## Details for maintainers

**When and how a replica seals.** A full table, or a full outbox to another region, causes a snapshot at once. A thread prepares the next table in advance.
Shifts that end within 3 hours of their request get their own files, which `--at` mostly skips. No decision depends on a replica's layout.
