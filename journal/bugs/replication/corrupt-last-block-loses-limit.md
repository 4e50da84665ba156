# A corrupt last block of a log lost an applied limit

Superseded by [one-durable-write.md](../../one-durable-write.md) once cluster version 6 is active.

`storage/corrupt_last_block_loses_limit` and KR3, found by an independent tester (a model). One follower lagged, the region lost power, and the other follower's last log block was zeroed. After `node resume` without the leader, 300 MW were accepted on a line whose limit of 0 kW was `applied`.

- **Cause.** Nothing told a destroyed last frame from a torn write, so the disk still counted as established.
- **Fix.** After each frame is durable, and before it is acknowledged, its end is written to `log/end-marker`. A log that ends before the marker keeps its intact frames, but its disk is unverified, so `node resume` refuses to count it. That also covers a deleted last segment. Release 0.3.0 ignores the file, and a marker that is behind the log is harmless, so it needs no activation.
- **Rejected.** A marker in the frame's own write can become durable before the frame, which makes every torn write look like corruption. A marker that is written after the acknowledgement leaves a window. One at the end of the segment would be newer than the frames in an online backup.
- **Cost and limits.** Each group commit has two sequential durable writes. In two runs each of `benchmarks.raft_commit` on a heavily loaded machine, with io_uring, a log write took 2.1 and 2.7 ms instead of 1.0 and 1.4, and the median commit 3.9 and 4.8 ms instead of 2.6 and 3.0. Corruption of both the last frame and the marker, or an old copy of both, is not detected.
- **Two leads that are no bugs.** A crash can leave a durable frame without its marker, but the restarted member counts only once it has written the entry that admits its new incarnation, whose marker covers that frame. `force-recover` ignores the marker, but prints the end of the intact log, which is what it keeps (`test_dry_run_reports_no_frame_that_only_the_end_marker_records`).
- **Test.** `tests/raft/test_storage.py::test_loss_of_the_last_acknowledged_write_is_detected`. The test of a torn write now interrupts the write, instead of corrupting an acknowledged one.
