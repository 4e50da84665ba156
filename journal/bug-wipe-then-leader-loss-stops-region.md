# A region stopped if its leader failed while a wiped replica refilled

KR28, found by a review of the journal and documents (a model). Decisions once took 11 s after these two faults. The test shows that this order stopped a group, but not that it caused that run's delay.

- **Cause.** A restarted member's vote counted only once it held its `Rejoin` itself.
- **Fix.** It also counts if the candidate has that `Rejoin` and knows it to be committed. The candidate then has everything that the voter may have forgotten. The rule applies only while a member is absent, because a unanimous election need not wait for the download.
- **Cost and limits.** The new leader commits nothing until the download ends, and `node resume` does nothing meanwhile. If the leader fails before the `Rejoin` commits, no fix is possible: the other two cannot tell whether it had committed an entry with the wiped disk alone.
- **Test.** `tests/raft/test_absence.py::test_group_elects_a_leader_while_a_wiped_member_downloads`. Its first form required a commit while every chunk was withheld, which only one disk could have stored. It now requires the election then, and a commit after the download.
