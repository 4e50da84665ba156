# A planned stop ended the fence of a replica that was still downloading

Case `planned_stop_ends_fence_for_empty_replica`, found by an independent tester (a model). C downloaded a snapshot while B got SIGTERM. If C then failed, or B returned with an empty disk, the region elected no leader. It was a regression of [the fix for a stall during a planned stop](stall-during-planned-stop.md), and was never released.

- **Cause.** The former leader won an election with C's vote, however far behind C was. Its first entry ended the fence, but could not commit before the download ended. So B could rejoin neither through the fence nor through C.
- **Fix.** That vote ends a fence only if the voter's disk is established and it needs no snapshot.
- **Not built.** Requiring the voter to hold its fence would undo the earlier fix, since a stalled member may not have received it.
- **Cost and limits.** Beside a wiped member, or one that needs a snapshot, the group waits for the stopped one, as in release 0.3.0. If a readmitted member fails again, also while it replays the log, the stopped one still needs its return or `node resume`.
- **Tests.** `test_planned_stop_keeps_the_fence_of_a_member_that_downloads` and `test_planned_stop_keeps_the_fence_of_a_wiped_member_that_needs_no_snapshot` in `tests/raft/test_absence.py`.
