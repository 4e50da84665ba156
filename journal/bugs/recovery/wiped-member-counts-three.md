# Two wiped replicas of five asked for a recovery

An independent tester (a model) found it by reading. It needs a region that has grown, and has no leader.

- **Cause.** An empty log lacks the growth, so its replica took two lost disks for most of three. The status then advised a recovery, although starting the absent members would do.
- **Fix.** An unverified disk counts the manifest's voters.
- **Cost.** None.
- **Test.** `test_wiped_member_of_a_grown_group_counts_the_lost_disks_among_five` in `tests/raft/test_growth.py`
