# A leader that could not write or read its files kept leading

`storage/leader_without_inodes_stops_region` and `storage/corrupt_files_block_reads`, found by an independent tester (a model). Without free inodes, the leader rejected every shift, reported `ready` and logged nothing. With truncated files, it rejected lookups until it had repaired them. Both followers were healthy.

- **Cause.** Eligibility to lead depended only on free bytes and the log write, and `run_file_job` discarded `ENOSPC`.
- **Fix.** A replica reports its storage to Raft. One whose sealing is behind is not eligible. One with a failed seal or a corrupt file is degraded, and hands over to a follower that is not. Followers send this in a trailing field of `AppendResponse`, which 0.3.0 ignores. The errors are logged, a replica that cannot seal is not `ready` and names an `action`, and fewer than 64 free inodes count as a full disk.
- **Limits.** The lookups that discover a corrupt file are still rejected, and must be repeated. If every member's disk is nearly full, the leader stays `ready`, since it answers lookups; `has_free_disk` shows the cause.
- **Tests.** `tests/reservations/simulation/test_leader_health.py`, `tests/raft/test_health.py`
