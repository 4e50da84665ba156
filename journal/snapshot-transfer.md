# Transferring a large snapshot

By the review of release 0.1.0, a wiped replica refilled at 43 MB/s, 5.6 hours for nine days of history, and
at 2.2 TB the offer exceeded the frame limit. The offer listed a checksum for every 256 KiB, and the receiver
synced each chunk before it requested the next.

- A file now has one checksum, computed from those of its chunks, so the old metadata converts without reading
  a file. The sender can no longer verify a single chunk; a receiver that finds a mismatch asks it to verify the file.
- The offer names the metadata as a file, which is downloaded in chunks like the others.
- Up to eight chunks are in flight, and writes take up to eight. The window shrinks when responses slow down,
  because [chunks delay entries on the leader's link](answer-times.md).

Letting a replica count before it has the history was only considered. It would count in seconds, but a second
lost disk during the refill would leave one copy of the history while the group looked healthy.

What remains: replicas have different files, so one that is away for longer than the retained log downloads
everything, and needs room for both copies. A change of leader restarts the download.

## Later: the window followed jitter
Nine days need 230 MB/s to arrive in 20 minutes. The disk took 370 to 440 MB/s in synced writes of 2 to 4 MiB, and encryption was only 15%
of the leader's loop. Yet on a busy machine, a transfer ran at 100 to 200 MB/s. A trace showed the window at 1 or 2 for three chunks in
four, while the median response took 3.8 to 4.5 ms at every size up to 6. So the delay was the processes' and not the link's.

The window now follows the fastest response of each eight, since a queue delays all of them. In a model with up to 4 ms of jitter, the mean
number in flight rose from 4.1 to 6.9 on a fast link, and stayed at 2.0 on one of 1 Gbit/s and at 1.5 on one of 100 Mbit/s.

0.7 GB between three idle replicas, on four cores of a machine whose load changed between the rows:

| Version | MB/s | The receiver's writing thread, s/GB |
| --- | --- | --- |
| Before | 252, 277, 190; 298, 320, 315 | 1.3 to 3.1 |
| The new window | 173, 238, 219; 164, 179, 261 | 1.9 to 4.3 |
| Dropping written pages from the page cache | 265, 266, 279 | 1.5 to 1.7 |
| Both (chosen) | 318, 330, 318 | 1.2 to 1.3 |
| Serving the requests of one step in one job (dropped) | 117 to 195, against 111 to 200 in turn | |

These runs show no gain from the window alone, because the receiver's first touch of new pages then set the rate. Serving requests together failed
for the same reason as the old window: there was seldom more than one. A separate connection with its own thread was only considered.

With both changes, 5.0 GB took 18, 17 and 33 s between idle replicas. With 13 servers on two cores, at a load average of 20 to 70 and with one change of leader, it took 75 s.

## Later: a replica keeps its history

A replica that was away for longer than the retained log downloaded the whole store. That log is 1 GiB, or a few minutes of the rated load, so a
reboot could cost 290 GB after nine days. A restored backup always did, because a healthy group keeps no log before its snapshots.

| Option | Cost of an absence | |
| --- | --- | --- |
| As before | The store | |
| Retain log in proportion to the store | The absence, but every start replays that log, and its index is in memory | Only considered |
| Seal and merge equal files on all replicas | The absence, but all would seal at the same moment, which [their phases avoid](snapshot-stalls.md) | Only considered |
| Fetch the changed rows by query, like a repair | The absence, but the leader would decode and encode each row | Only considered |
| Keep the own files, and download the later ones | The absence, plus the files that were being merged when it began | Chosen |

The receiver downloads the snapshot's data file first, which describes each sealed file. Let T be the latest `sealed_timestamp` of its own files. It keeps its
`accepted`, `refused` and `overlay` files, omits the sender's that were sealed before T, and takes everything else. No message or format has changed.

Why each shift has its newest copy, if both snapshots are of one epoch:

- A shift that changed after the receiver's snapshot was sealed by the sender at or after T. A merged file has the latest timestamp of its inputs, and a repaired one keeps its own.
- A shift that was settled before is in the receiver's files, unless those have expired. So the zones of deleted rows are merged too.
- An open shift is in the sender's image or its `open` files. T is lowered to their `checked_timestamp`, so that every file which supersedes one of their rows comes along.
  Otherwise a short retention could have deleted the receiver's copy of that.
- Totals would count twice, so all are the sender's. They are under 1 MB for 200 million shifts.
- Readers already accept equal copies in several files, which repairs leave too.

A receiver that lacks a file, or whose snapshot is of another epoch, downloads everything. The cost is the duplicates in the first downloaded files, until they expire.
In `tests/reservations/simulation/test_absent_replica.py`, the download had 302 rows before, and has under 80. Its random absences also passed with 45 seeds.
The first version of that test compared whole rows, and failed on `tag` and `gateway_index`. Those name a waiting request, and differ between any two replicas.
