# The request log takes a disk block for each request at low rates

Case `request_log_disk_overhead`, found on real processes by an independent tester (a model). 130 requests in 65 s took 128 inodes and 524 kB. The tester calculated a ceiling of 2.2 GB and 528,000 inodes.

- **Cause:** Each minute and lifetime has 64 shards, at any rate.
- **Fix:** None yet, and none was tried. Longer periods were only considered: a lookup at a high rate would read up to 64 times as much. Sharding only a file that has grown changes the layout, and needs a test under load.
- **Cost:** None.
- **Test:** The expected failure `test_entries_share_files_at_a_low_request_rate` in `tests/client/test_request_log.py`.
