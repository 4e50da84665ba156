# The request log took a disk block for each request at low rates

Case `request_log_disk_overhead`, found on real processes by an independent tester (a model). 130 requests in 65 s took 128 inodes and 524 kB. The tester calculated a ceiling of 2.2 GB and 528,000 inodes.

- **Cause:** Each minute and lifetime had a directory with 64 shards, at any rate.
- **Fix:** A directory starts with one file, and goes on to 8, 64, 512 and 4,096 as they fill. A lookup reads one file of each tier. A lifetime has at most 65 directories, so a rare request for a distant window shares one too.
- **Only considered:** One file and then 64, which takes 800 bytes for each request at five a second.
- **Test:** `test_growing_log_takes_few_blocks_and_finds_every_entry` and the two tests beside it in `tests/client/test_request_log.py`.

The case still fails as written, with 378 to 441 bytes for each request against its limit of 160. Its 130 requests have six or seven lifetimes, each of which takes a directory with one file.
That part is bounded: nine lifetimes have at most 65 directories of 8 kB each, or 4.8 MB. The rest was at most 159 bytes for each request, just after a new tier began, and 21 to 22 at 100,000 (batches of 1 to 1,700, entries of 20 bytes).
The manual gave only an entry's size, and now gives both bounds. A first file outside its directory was only considered: it would still take up to 220 bytes for each request in that case.

Cost, in CPU time on a loaded machine, from three alternating runs with up to 118,000 entries in one minute:

| | Before | After |
| --- | --- | --- |
| 130 requests in one minute | 238 to 242 kB, 59 or 60 inodes | 8 kB, 3 inodes |
| Recording one request | 12 to 16 µs | 25 to 33 µs |
| Recording a batch of 500 | 1.6 to 2.3 ms | 1.8 to 2.9 ms |
| Finding a requester | 43 to 68 µs | 92 to 134 µs |
