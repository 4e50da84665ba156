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
