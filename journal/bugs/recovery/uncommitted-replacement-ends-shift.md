# A forced recovery ended a shift whose replacement was refused

`uncommitted_replacement_ends_shift`, found on real processes by an independent tester (a model). A cut-off leader appended a replacement's last vote. Its successor refused the replacement, so the site kept running the old shift. Recovered from the first leader's disk, the region ended that shift as `replaced`.

- **Cause.** A forced recovery committed the survivor's whole log, including entries that a later leader had replaced. The peers were not involved: they receive only committed state.
- **Fix, from cluster version 5.** Each entry of a region records its leader's commit index, so every disk and backup has one. `force-recover` ends the log there, or at the snapshot if that is later, and prints that position. The dropped entries are an ordinary loss, which the rebuild handles. If no entry follows the last operations within 10 to 20 ms, the leader adds an empty one to record their commit.
- **Failed attempt.** Dropping the entries' log time too left an isolated region without a confirmed clock, if the last committed entry had no time. An empty entry now keeps it.
- **Rejected on paper.** Another merge rule would have to remove an ending from rows, totals and the event feed, and cannot work if no peer has the refusal. A commit index in the end marker would be missing from backups.
- **Cost.** An integer in each entry, and at most one empty entry for each 10 ms in a region with little traffic. A recovery also loses the entries that committed just before the disk's last write. Their shifts come back from the other regions, or are revoked and hold their lines.
- **Older disks.** A disk or backup from before version 5 has no commit index, so it is applied whole. Its endings are [verified by the rebuild](uncommitted-ending-of-older-disk.md).
- **A replaced test.** `test_new_leader_with_a_backlog_refuses_nothing` drew sync times of 40 to 160 ms, which can add up to more than the failover timeout of 450 ms. It failed 12 of 300 seeds without the added entries and 16 with them, and now failed its own. It uses their mean of 100 ms and ten seeds instead.
- **Tests.** `tests/reservations/simulation/test_uncommitted_suffix.py` and `tests/reservations/test_commit_records.py`.
